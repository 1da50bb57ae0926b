//! The invariant: once a writer's permit is revoked and its folder has been emptied, nothing that it has begun can be read.
//! Writers stand still at random steps, and the server carries out requests late, twice, and after it has refused them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use trefoil_bits::Plane;

use super::*;
use crate::sealed::SEALED_FORMAT;
use crate::{Folder, Object, Shares};

const FOLDER: Folder = Folder::Timelines { snapshot: 1, nonce: 0 };
const SALT: [u8; 32] = *b"this salt stands for all shares.";
const CASES: u64 = 12;
const WRITERS: usize = 24;

/// An S3 server's state.
struct Server {
    files: BTreeMap<String, Vec<u8>>,
    /// The writes that it has yet to carry out.
    late: Vec<(String, Vec<u8>)>,
    /// While it has these, it is unreliable.
    dice: Option<StdRng>,
}

impl Server {
    /// The status, further headers and body of its answer, if it gives one.
    fn answer(&mut self, head: &str, body: Vec<u8>) -> Option<(u16, String, Vec<u8>)> {
        let mut words = head.split(' ');
        let (method, url) =
            (words.next()?, reqwest::Url::parse(&format!("http://s3{}", words.next()?)).ok()?);
        let (path, plain) = (url.path()["/shares".len()..].trim_start_matches('/'), String::new());
        if let Some((_, prefix)) = url.query_pairs().find(|(name, _)| name == "prefix") {
            let entry = |(key, file): (_, &Vec<u8>)| {
                let size = file.len();
                format!(
                    "<Contents><Key>{key}</Key><Size>{size}</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
                )
            };
            let entries =
                String::from_iter(self.files.iter().filter(|(key, _)| key.starts_with(&*prefix)).map(entry));
            return Some((200, plain, format!("<ListBucketResult>{entries}</ListBucketResult>").into()));
        }
        match method {
            "PUT" => {
                let fate = self.dice.as_mut().map_or(9, |dice| dice.random_range(0..10));
                if fate <= 3 {
                    // A client gives up if the server loses both copies of a request.
                    let is_lost = fate == 0 && self.late.iter().all(|(earlier, _)| earlier != path);
                    self.late.push((path.into(), body));
                    return (!is_lost).then_some((503, plain, Vec::new()));
                }
                self.files.insert(path.into(), body);
                Some((200, plain, Vec::new()))
            }
            "POST" => {
                let body = String::from_utf8(body).ok()?;
                let keys = body.split("<Key>").skip(1).filter_map(|rest| rest.split('<').next());
                let deleted = keys.inspect(|&key| _ = self.files.remove(key));
                let deleted =
                    String::from_iter(deleted.map(|key| format!("<Deleted><Key>{key}</Key></Deleted>")));
                Some((200, plain, format!("<DeleteResult>{deleted}</DeleteResult>").into()))
            }
            _ => Some(match (self.files.get(path), header(head, "range: bytes=")) {
                (None, _) => (404, plain, Vec::new()),
                (Some(file), None) => (200, plain, file.clone()),
                (Some(file), Some(range)) => {
                    let (first, last) = range.split_once('-')?;
                    let (first, last) =
                        (first.parse::<usize>().ok()?, (file.len() - 1).min(last.parse().ok()?));
                    (
                        206,
                        format!("Content-Range: bytes {first}-{last}/{}\r\n", file.len()),
                        file[first..=last].into(),
                    )
                }
            }),
        }
    }
}

fn header<'a>(head: &'a str, start: &str) -> Option<&'a str> {
    head.lines().find_map(|line| line.strip_prefix(start))
}

async fn serve(stream: TcpStream, server: Arc<Mutex<Server>>) -> std::io::Result<()> {
    let (mut stream, mut head) = (BufReader::new(stream), String::new());
    while stream.read_line(&mut head).await? > "\r\n".len() {}
    let mut body = vec![0; header(&head, "content-length: ").map_or(0, |it| it.parse().unwrap())];
    stream.read_exact(&mut body).await?;
    let answer = server.lock().answer(&head, body);
    let Some((status, headers, body)) = answer else { return std::future::pending().await };
    let length = body.len();
    let head = format!(
        "HTTP/1.1 {status} \r\nConnection: close\r\nETag: 1\r\n{headers}Content-Length: {length}\r\n\r\n"
    );
    stream.write_all(&[head.as_bytes(), &body].concat()).await
}

async fn start_server() -> (String, Arc<Mutex<Server>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let server = Arc::new(Mutex::new(Server { files: BTreeMap::new(), late: Vec::new(), dice: None }));
    let (location, state) =
        (format!("http://key:secret@{}/shares", listener.local_addr().unwrap()), server.clone());
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(serve(stream, state.clone()));
        }
    });
    (location, server)
}

fn planes(number: usize) -> Vec<Plane> {
    Vec::from_iter((0..3).map(|plane| Plane::from_fn(5000, |row| (row + plane) % (number + 2) == 0)))
}

fn object(number: usize) -> Object {
    Object::from_planes(0, &SALT, &planes(number))
}

async fn renew(scratch: &Scratch) -> Permit {
    let name = scratch.issue_permit().await.unwrap();
    scratch.revoke_permits_but(name).await.unwrap();
    Permit { name, format: SEALED_FORMAT }
}

/// Lets `write` take up to so many steps, and returns what is left of it. Each step waits for the one before.
async fn pause_after<F: Future + Unpin>(steps: usize, mut write: F) -> Option<F> {
    let mut taken = 0;
    let step = |context: &mut std::task::Context| {
        taken += 1;
        if taken > steps { std::task::Poll::Ready(false) } else { write.poll_unpin(context).map(|_| true) }
    };
    let has_ended = std::future::poll_fn(step).await;
    (!has_ended).then_some(write)
}

/// Writers are paused, and resume after an erasure that keeps the first object of their folder. `erased` is called then.
async fn erase_beside_writers(location: &str, seed: u64, most_steps: usize, erased: impl Fn()) {
    let (shares, scratch) = (&Shares::open(location).unwrap(), &Scratch::open(location).unwrap());
    let (mut dice, permit) = (StdRng::seed_from_u64(seed), renew(scratch).await);
    let kept = shares.put_under(permit, FOLDER, &object(0)).await.unwrap();
    let write = |number: usize| async move {
        _ = match number % 2 {
            0 => shares.put_under(permit, FOLDER, &object(number)).await.map(drop),
            _ => scratch.put_shares("job", &number.to_string(), vec![SALT.to_vec().into()], permit).await,
        }
    };
    // Some end before the erasure, and leave only the requests that the server has yet to carry out.
    let mut steps = || if dice.random_ratio(1, 3) { usize::MAX } else { dice.random_range(0..most_steps) };
    let pauses = (1..=WRITERS).map(|number| pause_after(steps(), write(number).boxed()));
    let paused = join_all(pauses).await;

    // The coordinator goes on until a search finds nothing.
    renew(scratch).await;
    let keep = BTreeSet::from([kept.commitment]);
    while shares.has_more_than(FOLDER, &keep).await.unwrap() {
        shares.retain(FOLDER, &keep).await.unwrap();
    }
    while scratch.delete_job("job").await.is_err() {}

    join_all(paused.into_iter().flatten()).await;
    erased();
    for number in 1..=WRITERS {
        let read = shares.get(&object(number).id_in(FOLDER)).await;
        assert!(matches!(read, Err(StoreError::Damaged(_))), "seed {seed}: object {number} is back");
        let read = scratch.get_unless_lost("job", &number.to_string()).await.unwrap();
        assert!(read.unwrap_or_default().is_empty(), "seed {seed}: checkpoint {number} is back");
    }
    assert!(shares.read(&kept, &[2, 0]).await.unwrap() == [2, 0].map(|plane| planes(0).remove(plane)));
}

#[tokio::test]
async fn no_write_to_a_folder_outlasts_an_erasure() {
    for seed in 0..4 * CASES {
        let root = tempfile::tempdir().unwrap();
        erase_beside_writers(root.path().to_str().unwrap(), seed, 7, || {}).await;
        let files = |folder: &str| std::fs::read_dir(root.path().join(folder)).map_or(0, Iterator::count);
        assert_eq!([files(&FOLDER.to_string()), files("scratch/job")], [1, 0], "seed {seed}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_write_to_s3_outlasts_an_erasure_however_late_the_server_is() {
    let case = |seed| async move {
        let (location, server) = start_server().await;
        server.lock().dice = Some(StdRng::seed_from_u64(seed));
        let land = || {
            let Server { files, late, dice } = &mut *server.lock();
            files.extend(std::mem::take(late));
            *dice = None;
        };
        erase_beside_writers(&location, seed, 12, land).await;
        let files = &server.lock().files;
        assert!(files.values().all(|file| !file.windows(SALT.len()).any(|it| it == SALT)), "seed {seed}");
        files.iter().filter(|(name, file)| file.starts_with(b"trefoilK") && !name.contains(".key-")).count()
            - 1
    };
    let late_files: usize = join_all((0..CASES).map(case)).await.into_iter().sum();
    assert!(late_files > 0, "no write has come late");
}

/// See journal/bugs/L6700.
#[tokio::test(flavor = "multi_thread")]
async fn no_late_write_harms_an_object_that_has_been_deleted_and_written_again() {
    let case = |seed| async move {
        let (location, server) = start_server().await;
        let (shares, permit) =
            (Shares::open(&location).unwrap(), renew(&Scratch::open(&location).unwrap()).await);
        server.lock().dice = Some(StdRng::seed_from_u64(seed));
        let (objects, mut ids) = (Vec::from_iter((0..4).map(object)), Vec::new());
        for _ in 0..2 {
            shares.retain(FOLDER, &BTreeSet::new()).await.unwrap();
            ids = join_all(objects.iter().map(|it| shares.put_under(permit, FOLDER, it))).await;
            server.lock().dice = None;
        }
        let late = std::mem::take(&mut server.lock().late);
        let replaced = late.iter().filter(|(name, _)| !name.contains(".key-")).count();
        server.lock().files.extend(late);
        for (number, id) in ids.into_iter().map(Result::unwrap).enumerate() {
            assert!(shares.get(&id).await.unwrap().bytes() == objects[number].bytes(), "seed {seed}");
            assert!(shares.read(&id, &[0, 1, 2]).await.unwrap() == planes(number), "seed {seed}");
        }
        replaced
    };
    assert!(join_all((0..CASES).map(case)).await.into_iter().sum::<usize>() > 0, "no write has come late");
}

#[tokio::test]
async fn a_sealed_object_is_read_by_a_header_from_before_its_repair_and_is_damaged_without_its_key() {
    let (location, server) = start_server().await;
    let (shares, permit) =
        (Shares::open(&location).unwrap(), renew(&Scratch::open(&location).unwrap()).await);
    let id =
        shares.put_under(Permit { format: SEALED_FORMAT - 1, ..permit }, FOLDER, &object(0)).await.unwrap();
    assert!(server.lock().files[&id.to_string()] == object(0).bytes()[..], "a rollback could not read it");

    let dataset = [crate::Dataset { folder: FOLDER, size: id.size, chunks: vec![[id.commitment; 3]] }];
    let is_missing = async || shares.missing(0, &dataset).await.unwrap().contains(&id);
    assert!(!is_missing().await);

    let header = shares.header(&id).await.unwrap();
    for _ in 0..2 {
        shares.put_under(permit, FOLDER, &object(0)).await.unwrap();
        assert!(shares.read_by(&id, header.clone(), &[0, 1, 2]).await.unwrap() == planes(0));
        assert!(shares.get(&id).await.unwrap().bytes() == object(0).bytes());
    }
    assert_eq!(shares.list(FOLDER).await.unwrap(), [id.commitment].into());
    let harms: [fn(&mut Vec<u8>); 2] = [|key| *key.last_mut().unwrap() ^= 1, |key| key.truncate(9)];
    for harm in harms {
        server
            .lock()
            .files
            .iter_mut()
            .filter(|(name, _)| name.contains(".key-") && !name.ends_with(".spare"))
            .for_each(|(_, key)| harm(key));
        assert!(matches!(shares.get(&id).await, Err(StoreError::Damaged(_))));
        assert!(matches!(shares.read(&id, &[0]).await, Err(StoreError::Damaged(_))));
    }
    assert!(!is_missing().await);
    server.lock().files.retain(|name, _| !name.contains(".key-") || name.ends_with(".spare"));
    assert!(is_missing().await && matches!(shares.get(&id).await, Err(StoreError::Damaged(_))));
}

#[tokio::test]
async fn a_checkpoint_s_key_goes_with_it() {
    let (location, server) = start_server().await;
    let scratch = Scratch::open(&location).unwrap();
    scratch.put_shares("job", "a", vec!["two ".into(), "parts".into()], renew(&scratch).await).await.unwrap();
    assert_eq!(scratch.get("job", "a").await.unwrap(), "two parts");
    scratch.delete_shares("job", "a").await.unwrap();
    assert!(server.lock().files.keys().all(|name| name.starts_with(PERMITS)));
}
