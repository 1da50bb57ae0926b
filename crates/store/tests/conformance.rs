//! One suite for both kinds of store and both kinds of catalog. The cluster kinds need `etcd` and
//! `weed` on the path, and run with `--include-ignored`.

use std::collections::BTreeSet;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use trefoil_bits::Plane;
use trefoil_store::catalog::{self, Catalog, Term};
use trefoil_store::{
    ChunkSize, Digest, Folder, Log, LogCopy, LogError, LogParts, Object, ObjectId, Scratch, Seed, Servers,
};
use trefoil_store::{Shares, Snapshot, StoreError};
use trefoil_wire::{PrivateKey, SigningKey, SigningKeys};

const SIZE: ChunkSize = ChunkSize { planes: 40, rows: 1 << 20 };
const TIMEOUT: Duration = Duration::from_millis(300);

#[tokio::test]
async fn a_folder_is_a_store() {
    is_a_store(path_of(&TempDir::new().unwrap())).await;
}

#[tokio::test]
async fn s3_is_a_store() {
    let (folder, servers) = (TempDir::new().unwrap(), servers());
    let _server = Server::start(servers.s3(folder.path()));
    let shares = Shares::open(&servers.store()).unwrap().with_seaweedfs(Some(servers.seaweedfs()));
    until_ok(|| shares.folders()).await;
    is_a_store(&servers.store()).await;
    assert!(matches!(&shares.inspect().await[..], [warning] if warning.contains("SeaweedFS")));
}

/// See journal/bugs/S5502.
#[tokio::test]
async fn no_deletion_is_called_erased_in_a_folder_that_cannot_be_synced() {
    for name in ["uploads", "scratch"] {
        let folder = TempDir::new().unwrap();
        let shares = Shares::open(path_of(&folder)).unwrap();
        shares.erase_deleted().await.unwrap();
        std::os::unix::fs::symlink(name, folder.path().join(name)).unwrap();
        shares.erase_deleted().await.unwrap_err();
    }
}

/// See journal/bugs/S5400.
#[tokio::test]
async fn seaweedfs_erases_only_when_it_is_made_to() {
    let (folder, servers) = (TempDir::new().unwrap(), servers());
    let _server = Server::start(servers.s3(folder.path()));
    let shares = Shares::open(&servers.store()).unwrap();
    until_ok(|| shares.folders()).await;
    assert!(shares.why_not_erasing().await.unwrap().is_some_and(|why| why.contains("SeaweedFS")));
    let shares = shares.with_seaweedfs(Some(servers.seaweedfs()));
    assert_eq!(shares.why_not_erasing().await.unwrap(), None);

    let folder_for = |nonce| Folder::Timelines { snapshot: 1, nonce };
    let objects = [1, 2].map(|salt| Object::from_planes(0, &[salt; 32], &[Plane::zeros(8)]));
    let is_on_disk = |salt: u8| {
        let files =
            std::fs::read_dir(folder.path()).unwrap().flat_map(|it| std::fs::read(it.unwrap().path()));
        files.into_iter().any(|bytes| bytes.windows(32).any(|it| it == [salt; 32]))
    };
    until_ok(|| shares.put(folder_for(0), &objects[0])).await;
    let kept = shares.put(folder_for(1), &objects[1]).await.unwrap();
    shares.retain(folder_for(0), &BTreeSet::new()).await.unwrap();
    assert!(is_on_disk(1));
    // Other deletions go on, so no volume need ever be without garbage.
    let churn = async {
        loop {
            shares.test_writing("churn").await.unwrap();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        erased = shares.erase_deleted() => erased.unwrap(),
        () = churn => {}
    }
    assert!(!is_on_disk(1) && is_on_disk(2));
    shares.get(&kept).await.unwrap();
}

#[tokio::test]
async fn the_objects_of_many_batches_are_found_among_those_of_others() {
    let (folder, servers, local) = (TempDir::new().unwrap(), servers(), TempDir::new().unwrap());
    let _server = Server::start(servers.s3(folder.path()));
    for location in [&servers.store(), path_of(&local)] {
        let shares = &Shares::open(location).unwrap();
        until_ok(|| shares.folders()).await;
        let folders = Vec::from_iter((0..1500_u64).map(|number| match Digest::of("a folder", &number) {
            id if number % 2 == 0 => Folder::Upload(id),
            id => Folder::Rewrite { snapshot: number % 20, id },
        }));
        // One folder has more objects than a page of a listing, and each seventh is lost.
        let objects =
            (0..).zip(&folders).filter(|(number, _)| number % 7 != 6).flat_map(|(number, &folder)| {
                (0..if number == 0 { 1100_u16 } else { 2 })
                    .map(move |salt| (folder, Digest::of("a salt", &salt)))
            });
        let put = async |(folder, salt): (Folder, Digest)| {
            let id = shares.put(folder, &Object::from_planes(0, &salt.0, &[Plane::zeros(8)])).await.unwrap();
            (folder, id.commitment)
        };
        let stored: BTreeSet<_> =
            futures::stream::iter(objects).map(put).buffer_unordered(16).collect().await;
        for step in [1, 5] {
            let wanted = BTreeSet::from_iter(folders.iter().copied().step_by(step));
            let found = shares.list_all(wanted.clone()).await.unwrap();
            assert!(found.is_subset(&stored));
            assert!(stored.iter().all(|it| found.contains(it) || !wanted.contains(&it.0)), "some are missed");
        }
        let listed = BTreeSet::from_iter(shares.raw_folders().await.unwrap());
        assert!(
            listed.len() > 1000 && listed == stored.iter().map(|it| it.0).collect(),
            "a census has missed some"
        );
        let some = shares.existing(folders[5..7].iter().copied().collect()).await.unwrap();
        assert_eq!(some, [folders[5]].into());

        let files = &trefoil_store::Files::audit_archive(location).unwrap();
        let names = Vec::from_iter((0..1200).map(|number| format!("{number:020}")));
        futures::stream::iter(&names)
            .for_each_concurrent(16, async |it| files.put(it, vec![]).await.unwrap())
            .await;
        for [first, end] in [[0, 3], [100, 1150], [1190, 1199]] {
            let found = BTreeSet::from_iter(files.list_between(&names[first]..&names[end]).await.unwrap());
            assert!(found.iter().eq(&names[first..end]), "from {first} to {end}: {found:?}");
        }
    }
}

/// Passes connections on to `server`, but of the first only the head of its request. Returns once the client has hung up
/// on that one, and the server has dealt with it.
async fn lose_the_first_body(listener: tokio::net::TcpListener, server: &str) -> std::io::Result<()> {
    let (mut client, mut head) = (listener.accept().await?.0, Vec::new());
    while !head.ends_with(b"\r\n\r\n") {
        head.push(client.read_u8().await?);
    }
    let (mut first, server) = (TcpStream::connect(server).await?, server.to_owned());
    first.write_all(&head).await?;
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let mut server = TcpStream::connect(&server).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut client, &mut server).await });
        }
    });
    _ = client.read_to_end(&mut Vec::new()).await;
    first.shutdown().await?;
    first.read_to_end(&mut Vec::new()).await.map(drop)
}

#[tokio::test]
async fn a_write_that_is_broken_off_does_not_empty_what_its_second_copy_has_stored() {
    let (folder, servers) = (TempDir::new().unwrap(), servers());
    let (_server, location) = (Server::start(servers.s3(folder.path())), servers.store());
    let (shares, timelines) = (Shares::open(&location).unwrap(), Folder::Timelines { snapshot: 1, nonce: 0 });
    let object = |share| Object::from_planes(share, &[1; 32], &[Plane::zeros(800)]);
    until_ok(async || shares.put(timelines, &object(0)).await).await;

    let server = location.split(['@', '/']).nth(3).unwrap();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let relayed =
        Shares::open(&location.replace(server, &listener.local_addr().unwrap().to_string())).unwrap();
    let object = object(1);
    let (id, lost) = tokio::join!(relayed.put(timelines, &object), lose_the_first_body(listener, server));
    lost.unwrap();
    shares.get(&id.unwrap()).await.unwrap();
}

#[tokio::test]
async fn sqlite_is_a_catalog() {
    is_a_catalog(path_of(&TempDir::new().unwrap())).await;
}

#[tokio::test]
async fn etcd_is_a_catalog_even_with_a_member_down() {
    let (folder, servers) = (TempDir::new().unwrap(), servers());
    let _members = [1, 2].map(|member| Server::start(servers.etcd(member, folder.path())));
    let catalog = open(&servers.catalog()).await;
    until_ok(|| catalog.get("anything")).await;
    is_a_catalog(&servers.catalog()).await;
}

#[tokio::test]
async fn etcd_that_is_full_of_old_values_recovers_and_stays_small() {
    let (folder, servers) = (TempDir::new().unwrap(), servers());
    let _members = [0, 1, 2].map(|member| small_etcd(&servers, member, &folder));
    let (catalog, value) = (open(&servers.catalog()).await, vec![7; 20_000]);
    let write = async || catalog.swap(&[], &[("pulse", Some(&value))]).await;
    until_ok(write).await;
    while write().await.is_ok() {}
    until_ok(|| async { catalog.compact().await.and(write().await) }).await;
    for _ in 0..30 {
        catalog.compact().await.unwrap();
        // etcd compacts in the background.
        sleep(TIMEOUT).await;
        for _ in 0..10 {
            write().await.unwrap();
        }
    }
}

#[tokio::test]
async fn a_full_etcd_recovers_while_a_member_is_down() {
    let (folder, servers) = (TempDir::new().unwrap(), servers());
    let _members = [1, 2].map(|member| small_etcd(&servers, member, &folder));
    let (catalog, value) = (open(&servers.catalog()).await, vec![7; 20_000]);
    let write = async || catalog.swap(&[], &[("pulse", Some(&value))]).await;
    until_ok(write).await;
    while write().await.is_ok() {}
    catalog.compact().await.and(write().await).unwrap();
}

#[tokio::test]
async fn a_full_etcd_recovers_though_a_member_is_slow_to_compact() {
    let (folder, servers) = (TempDir::new().unwrap(), servers());
    // The third joins last, so that it does not lead.
    let _members = [0, 1].map(|member| small_etcd(&servers, member, &folder));
    let (catalog, value) = (open(&servers.catalog()).await, vec![7; 20_000]);
    let write = async || catalog.swap(&[], &[("pulse", Some(&value))]).await;
    until_ok(write).await;
    let mut slow = servers.etcd(2, folder.path());
    // It drops one old value at a time, with a pause after each.
    slow.args(["--quota-backend-bytes=4000000", "--experimental-compaction-batch-limit=1"]);
    let _slow = Server::start(slow);
    let of_slow = open(servers.catalog().rsplit(',').next().unwrap()).await;
    until_ok(|| of_slow.get("pulse")).await;
    while write().await.is_ok() {}
    until_ok(|| async { catalog.compact().await.and(write().await) }).await;
    let bytes = folder.path().join("etcd-2/member/snap/db").metadata().unwrap().len();
    assert!(
        bytes < 1_000_000,
        "it was defragmented with {bytes} bytes of old values, and is soon full again"
    );
}

fn small_etcd(servers: &Servers, member: usize, folder: &TempDir) -> Server {
    let mut command = servers.etcd(member, folder.path());
    command.arg("--quota-backend-bytes=4000000");
    Server::start(command)
}

#[tokio::test]
async fn a_listing_of_etcd_is_of_one_moment_and_takes_large_values() {
    let (folder, servers) = (TempDir::new().unwrap(), servers());
    let _members = [0, 1].map(|member| Server::start(servers.etcd(member, folder.path())));
    let (catalog, large) = (open(&servers.catalog()).await, vec![7; 1_000_000]);
    for number in 0..300 {
        let (key, value) = (format!("k/{number:03}"), if number < 20 { &large[..] } else { b"1" });
        until_ok(async || catalog.swap(&[], &[(&key, Some(value))]).await).await;
    }
    let write_both_ends = async |count: u32| {
        let value = count.to_le_bytes();
        catalog.swap(&[], &[("k/", Some(&value)), ("k/last", Some(&value))]).await.unwrap();
    };
    write_both_ends(0).await;
    let keep_writing = async {
        for count in 1.. {
            write_both_ends(count).await;
        }
    };
    let cells = tokio::select! {
        () = keep_writing => unreachable!(),
        cells = catalog.list("k/") => cells.unwrap(),
    };
    assert_eq!((cells.len(), &cells[0].1), (302, &cells[301].1));
}

/// See journal/bugs/X2603.
#[tokio::test]
async fn a_listing_of_etcd_outlasts_compactions_and_is_still_of_one_moment() {
    let (folder, servers) = (TempDir::new().unwrap(), servers());
    let _members = [0, 1].map(|member| Server::start(servers.etcd(member, folder.path())));
    let catalog = open(&servers.catalog()).await;
    for keys in Vec::from_iter((0..2000).map(|number| format!("k/{number:04}"))).chunks(100) {
        let cells = Vec::from_iter(keys.iter().map(|key| (&key[..], Some(key.as_bytes()))));
        until_ok(|| catalog.swap(&[], &cells)).await;
    }
    let (mut listing, mut count) = (catalog.list("k/"), 0_u32);
    let cells = 'listed: loop {
        count += 1;
        let (value, gone) = (count.to_le_bytes(), format!("k/{count:04}"));
        catalog.swap(&[], &[("k/", Some(&value)), (&gone, None), ("k/last", Some(&value))]).await.unwrap();
        for _ in 0..2 {
            until_ok(|| catalog.compact()).await;
        }
        // Each poll gets it at most one round trip further, and it needs twelve.
        for _ in 0..8 {
            if let std::task::Poll::Ready(cells) = futures::poll!(&mut listing) {
                break 'listed cells.unwrap();
            }
            for _ in 0..4 {
                catalog.get("k/").await.unwrap();
            }
        }
    };
    let [first, between @ .., last] = &cells[..] else { panic!("{cells:?}") };
    let deleted = u32::from_le_bytes(first.1[..].try_into().unwrap());
    assert!(deleted > 1 && first.1 == last.1 && between.len() == 2000 - deleted as usize);
    assert!(between.iter().all(|(key, value)| key.as_bytes() == value));
}

/// The variables that name the certificates belong to a process, so the test runs itself as a child.
#[tokio::test]
async fn etcd_may_know_its_clients_by_certificate_and_have_one_for_servers_only() {
    const CATALOG: &str = "TREFOIL_TEST_CATALOG";
    if let Ok(location) = std::env::var(CATALOG) {
        // See journal/bugs/X5401. The file first has a certificate that etcd refuses, and is then renewed.
        std::fs::copy("server", "identity").unwrap();
        let catalog = open(&location).await;
        catalog.get("key").await.unwrap_err();
        std::fs::copy("root", "identity").unwrap();
        swaps_all_or_nothing(&*catalog).await;
        return catalog.compact().await.unwrap();
    }
    let (folder, members) = (TempDir::new().unwrap(), servers().catalog());
    let [url, peer, _] = members.split(',').collect::<Vec<_>>()[..] else { panic!("{members}") };
    let url = url.replace("http:", "https:");
    let command = |line: String| {
        let mut words = line.split_whitespace();
        let mut command = Command::new(words.next().unwrap());
        command.args(words).current_dir(&folder);
        command
    };
    let run = |line| assert!(command(line).output().unwrap().status.success());
    let certify = |name, more: &str| {
        run(format!("openssl req -x509 -newkey rsa:2048 -nodes -out {name} -subj /CN={name} {more}"))
    };
    certify("ca", "-keyout ca.key");
    let leaf = "-CA ca -CAkey ca.key -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1";
    certify("server", &format!("{leaf} -keyout server -addext extendedKeyUsage=serverAuth"));
    certify("root", &format!("{leaf} -keyout root -addext extendedKeyUsage=clientAuth"));
    let _server = Server::start(command(format!(
        "etcd --listen-client-urls {url} --advertise-client-urls {url} --listen-peer-urls {peer}
         --initial-advertise-peer-urls {peer} --initial-cluster default={peer}
         --cert-file server --key-file server --client-cert-auth --trusted-ca-file ca"
    )));
    for request in ["user add root:unused", "user grant-role root root", "auth enable"] {
        run(format!(
            "etcdctl --endpoints {url} --cacert ca --cert root --key root --command-timeout 60s {request}"
        ));
    }
    let mut child = Command::new(std::env::current_exe().unwrap());
    child.arg("etcd_may_know_its_clients").current_dir(&folder);
    let ended = child
        .envs([(CATALOG, &*url), ("TREFOIL_ETCD_CA", "ca"), ("TREFOIL_ETCD_IDENTITY", "identity")])
        .output();
    let said = String::from_utf8(ended.unwrap().stdout).unwrap();
    assert!(said.contains("1 passed"), "{said}");
}

#[tokio::test]
async fn a_ruined_catalog_file_gives_way_to_an_empty_one() {
    let folder = TempDir::new().unwrap();
    std::fs::write(folder.path().join("catalog.db"), [0x5a; 10_000]).unwrap();
    assert_eq!(open(path_of(&folder)).await.list("").await.unwrap(), []);
}

async fn is_a_store(location: &str) {
    let shares = Shares::open(location).unwrap();
    let (upload, timelines) = (Folder::Upload(Digest([1; 32])), Folder::Timelines { snapshot: 7, nonce: 8 });
    let seed = Seed([3; 16]);
    let planes: Vec<Plane> =
        (0..SIZE.planes as u64).map(|index| seed.planes().plane(index, SIZE.rows)).collect();
    let written = shares.put(timelines, &Object::from_planes(0, &[1; 32], &planes)).await.unwrap();
    let seeded = shares.put(timelines, &Object::from_seed(1, &[2; 32], &seed, SIZE)).await.unwrap();
    let raw = shares.put(upload, &shares.get(&seeded).await.unwrap()).await.unwrap();
    for id in [written, seeded, raw] {
        assert!(
            shares.read(&id, &[39, 0, 7]).await.unwrap() == [39, 0, 7].map(|index| planes[index].clone())
        );
        assert!(shares.read(&id, &[]).await.unwrap().is_empty());
        assert_eq!(shares.get(&id).await.unwrap().commitment(), id.commitment);
    }
    assert_eq!(BTreeSet::from_iter(shares.folders().await.unwrap()), [upload, timelines].into());
    let many = (0..=u8::MAX).map(|byte| Folder::Upload(Digest([byte; 32])));
    for folders in [[upload, timelines].into(), many.chain([timelines]).collect()] {
        let all = [written, seeded, raw].map(|id| (id.folder, id.commitment));
        assert_eq!(shares.list_all(folders).await.unwrap(), all.into());
    }
    notices_damage(location, &shares, written).await;

    shares.retain(timelines, &[seeded.commitment].into()).await.unwrap();
    assert_eq!(shares.list(timelines).await.unwrap(), [seeded.commitment].into());
    shares.retain(upload, &BTreeSet::new()).await.unwrap();
    assert_eq!(shares.list(upload).await.unwrap(), BTreeSet::new());
    assert!(matches!(shares.read(&raw, &[0]).await, Err(StoreError::Damaged(_))));
    shares.test_writing("test").await.unwrap();
    has_scratch_space(&Scratch::open(location).unwrap()).await;
}

async fn notices_damage(location: &str, shares: &Shares, id: ObjectId) {
    let sound = shares.get(&id).await.unwrap();
    let mut flipped = sound.bytes().to_vec();
    *flipped.last_mut().unwrap() ^= 1;
    let cut = |length: usize| sound.bytes()[..length].to_vec();
    for bytes in [flipped, cut(sound.bytes().len() - 1), cut(3000), cut(10), cut(0)] {
        overwrite(location, &id, bytes).await;
        assert!(matches!(shares.read(&id, &[0, 39]).await, Err(StoreError::Damaged(_))));
        assert!(matches!(shares.get(&id).await, Err(StoreError::Damaged(_))));
    }
    shares.put(id.folder, &sound).await.unwrap();
    assert!(shares.get(&id).await.is_ok());
}

async fn overwrite(location: &str, id: &ObjectId, bytes: Vec<u8>) {
    use object_store::ObjectStoreExt;
    let Ok(url) = reqwest::Url::parse(location) else {
        return std::fs::write(format!("{location}/{id}"), bytes).unwrap();
    };
    let s3 = object_store::aws::AmazonS3Builder::new()
        .with_endpoint(url.origin().ascii_serialization())
        .with_bucket_name(&url.path()[1..])
        .with_access_key_id(url.username())
        .with_secret_access_key(url.password().unwrap())
        .with_allow_http(true);
    s3.build().unwrap().put(&id.to_string().into(), bytes.into()).await.unwrap();
}

async fn has_scratch_space(scratch: &Scratch) {
    for name in ["a", "b"] {
        scratch.put("job", name, vec!["two ".into(), "parts".into()]).await.unwrap();
    }
    assert_eq!(scratch.get_ranges("job", "a", &[2..6, 0..1]).await.unwrap(), ["o pa", "t"]);
    assert_eq!(scratch.jobs().await.unwrap(), ["job"]);
    for _ in 0..2 {
        scratch.delete("job", "a").await.unwrap();
    }
    assert_eq!(scratch.list("job").await.unwrap(), ["b"]);
    scratch.delete_job("job").await.unwrap();
    assert!(scratch.list("job").await.unwrap().is_empty());
}

async fn is_a_catalog(location: &str) {
    swaps_all_or_nothing(&*open(location).await).await;
    let term = elects_one_and_fences_the_rest(location).await;
    keeps_a_log_and_repairs_it(location, term).await;
    notices_that_it_has_gone_back(location).await;
}

async fn swaps_all_or_nothing(catalog: &dyn Catalog) {
    let (one, two) = (Some(&b"1"[..]), Some(&b"2"[..]));
    assert!(catalog.swap(&[("k/a", None)], &[("k/b", two), ("k/a", one), ("l", one)]).await.unwrap());
    for wrong in [("k/a", None), ("k/a", two), ("k/c", one)] {
        assert!(!catalog.swap(&[("k/b", two), wrong], &[("k/b", None)]).await.unwrap());
    }
    assert_eq!(catalog.list("k/").await.unwrap(), [("k/a".into(), b"1".into()), ("k/b".into(), b"2".into())]);
    assert!(catalog.swap(&[("k/a", one)], &[("k/b", None)]).await.unwrap());
    assert_eq!(catalog.get("k/b").await.unwrap(), None);

    let keys: Vec<_> = (0..600).map(|number| format!("many/{number:03}")).collect();
    for some in keys.chunks(100) {
        catalog.swap(&[], &some.iter().map(|key| (&key[..], one)).collect::<Vec<_>>()).await.unwrap();
    }
    assert!(catalog.list("many/").await.unwrap().into_iter().map(|(key, _)| key).eq(keys));
}

async fn elects_one_and_fences_the_rest(location: &str) -> Arc<Term> {
    let (never, write) = (Duration::from_secs(3600), [("fenced", Some(&b"1"[..]))]);
    let first = Term::win(open(location).await, "a", never).await;
    assert!(timeout(TIMEOUT, Term::win(open(location).await, "b", never)).await.is_err());
    first.write(&write).await.unwrap();

    let restarted = Term::win(open(location).await, "a", never).await;
    let standby = Term::win(open(location).await, "b", TIMEOUT).await;
    for old in [first, restarted] {
        assert!(matches!(old.write(&write).await, Err(StoreError::Fenced)));
        assert!(matches!(old.confirm().await, Err(StoreError::Fenced)));
    }
    standby.write(&write).await.unwrap();
    Arc::new(standby)
}

async fn notices_that_it_has_gone_back(location: &str) {
    let (catalog, write) = (open(location).await, [("lost", Some(&b"1"[..]))]);
    let term = Term::win(catalog.clone(), "b", Duration::from_millis(300)).await;
    let backup = catalog.list("election/").await.unwrap();
    term.write(&write).await.unwrap();
    let restore: Vec<_> = backup.iter().map(|(key, value)| (&key[..], Some(&value[..]))).collect();
    assert!(catalog.swap(&[], &restore).await.unwrap());
    assert!(matches!(term.confirm().await, Err(StoreError::WentBack)));
    assert!(matches!(term.write(&write).await, Err(StoreError::WentBack)));
    assert!(matches!(term.hold().await, StoreError::WentBack));
}

/// The catalog under test is the proposer's. It commits two entries, and then has the first damaged.
async fn keeps_a_log_and_repairs_it(location: &str, term: Arc<Term>) {
    let keys = [(); 3].map(|()| PrivateKey::generate());
    let listed =
        keys.each_ref().map(|key| SigningKeys(vec![SigningKey { key: key.public(), last_snapshot: None }]));
    let folders = [(); 3].map(|()| TempDir::new().unwrap());
    let log = |party: usize, term| {
        let copy = LogCopy::open(path_of(&folders[party])).unwrap();
        Log::open(LogParts { term, copy, party, key: keys[party].clone(), keys: listed.clone() })
    };
    let mut logs = vec![log(0, term.clone()).await.unwrap()];
    for (party, folder) in (1..).zip(&folders[1..]) {
        logs.push(
            log(party, Term::win(open(path_of(folder)).await, "a", TIMEOUT).await.into()).await.unwrap(),
        );
    }
    assert!(matches!(logs[1].sign(&Snapshot::default()).await, Err(LogError::Refused(_))));
    for _ in 0..2 {
        exchange(&logs).await;
        let snapshot = Snapshot { parent: logs[0].history().head(), ..Snapshot::default() };
        let [first, second] =
            [logs[1].sign(&snapshot).await.unwrap(), logs[2].sign(&snapshot).await.unwrap()];
        let forged = logs[0].propose(async { Ok((snapshot.clone(), [first.clone(), first.clone()])) }).await;
        assert!(matches!(forged, Err(LogError::Forged(_))));
        logs[0].propose(async { Ok::<_, LogError>((snapshot, [first, second])) }).await.unwrap();
    }
    exchange(&logs).await;
    let head = logs[2].history().head();
    assert_eq!((head.number, log(0, term.clone()).await.unwrap().history().head()), (2, head));

    let (key, mut bytes) = open(location).await.list("log/").await.unwrap().remove(0);
    *bytes.last_mut().unwrap() ^= 1;
    term.write(&[(&key, Some(&bytes))]).await.unwrap();
    logs[0] = log(0, term.clone()).await.unwrap();
    assert_eq!(logs[0].history().head().number, 0);
    exchange(&logs).await;
    assert_eq!(log(0, term.clone()).await.unwrap().history().head(), head);

    // However long the log gets, the catalog keeps little of it, and a page that is lost comes back.
    for _ in 0..200 {
        let snapshot = Snapshot { parent: logs[0].history().head(), ..Snapshot::default() };
        let signatures = [logs[1].sign(&snapshot).await.unwrap(), logs[2].sign(&snapshot).await.unwrap()];
        logs[0].propose(async { Ok::<_, LogError>((snapshot, signatures)) }).await.unwrap();
        exchange(&logs).await;
    }
    let head = logs[0].history().head();
    for _ in 0..2 {
        logs[0].archive().await.unwrap();
        assert_eq!(open(location).await.list("log/").await.unwrap().len(), 202 - 128);
        assert_eq!(log(0, term.clone()).await.unwrap().history().head(), head);
        std::fs::write(folders[0].path().join("log-pages/1/content"), "damage").unwrap();
        logs[0] = log(0, term.clone()).await.unwrap();
        assert_eq!(logs[0].history().head().number, 64);
        while logs[0].history().head() != head {
            run_round(&logs, 0).await;
        }
    }
}

async fn exchange(logs: &[Log]) {
    for party in [0, 1, 2, 0, 1, 2] {
        assert!(run_round(logs, party).await);
    }
}

async fn run_round(logs: &[Log], party: usize) -> bool {
    let ask = async |question| {
        let [a, b] = [1, 2].map(|step| (party + step) % 3);
        Ok::<_, LogError>([(a, logs[a].excerpt(question).await?), (b, logs[b].excerpt(question).await?)])
    };
    logs[party].run_round(ask).await.unwrap()
}

async fn open(location: &str) -> Arc<dyn Catalog> {
    catalog::open(location).await.unwrap()
}

fn path_of(folder: &TempDir) -> &str {
    folder.path().to_str().unwrap()
}

fn servers() -> Servers {
    Servers::new(&trefoil_wire::ports::this_process()).unwrap()
}

async fn until_ok<T, F: Future<Output = Result<T, StoreError>>>(attempt: impl Fn() -> F) {
    let retrying = async {
        while attempt().await.is_err() {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(Duration::from_secs(120), retrying).await.expect("the server did not start");
}

struct Server(Child);

impl Server {
    fn start(mut command: Command) -> Self {
        Self(
            command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().expect("the server is not installed"),
        )
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
