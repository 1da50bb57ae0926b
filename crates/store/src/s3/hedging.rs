//! Hedged requests to S3: one that gets no answer is sent a second time, and the earlier answer counts.
//!
//! A server may lose one request while it answers all others, so no probe shows it. The first copy is not broken off
//! until the second is answered, since it may only be slow. Either may take effect late, like a write of a coordinator that
//! has been replaced, but only whole: each write has a checksum.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use object_store::client::{HttpClient, HttpError, HttpRequest, HttpResponse, HttpService};
use object_store::path::Path;
use object_store::{ObjectStore, PutOptions};
use reqwest::Method;

use crate::StoreError;

/// For the head of an answer. Its body may take longer.
const SILENCE: Duration = Duration::from_secs(2);
/// A request's own body has its time at this rate besides, so that no large one is doubled on a slow link.
const MIN_BYTES_PER_S: f64 = 65536.0;

/// Marks a write whose body is to be replaced after its checksum has been taken, to see whether the server notices.
#[derive(Clone)]
pub(crate) struct Garbled;

/// Counts how often the library has sent a write, which is not hedged.
#[derive(Clone, Default)]
struct Sends(Arc<AtomicUsize>);

/// Writes a small file of which no copy can arrive later: one that was sent once, and answered. So each further try has a
/// `fresh` file, with a path of its own. Returns the one that counts.
pub(crate) async fn put_once<T>(
    objects: &dyn ObjectStore,
    fresh: impl Fn() -> (T, Bytes),
    path_of: impl Fn(&T) -> Path,
) -> Result<T, StoreError> {
    let put = || async {
        for _ in 0..super::MAX_RETRIES {
            let ((file, bytes), sends, mut options) = (fresh(), Sends::default(), PutOptions::default());
            options.extensions.insert(sends.clone());
            objects.put_opts(&path_of(&file), bytes.into(), options).await?;
            if sends.0.load(Ordering::SeqCst) <= 1 {
                return Ok(file);
            }
        }
        Err(StoreError::Inconsistent("takes no new file at the first try"))
    };
    let hedge = |silences| {
        Box::pin(async move {
            tokio::time::sleep(SILENCE * silences).await;
            put().await
        })
    };
    tokio::select! {
        biased;
        written = put() => written,
        Ok((file, _)) = futures::future::select_ok([1, 3, 7].map(hedge)) => Ok(file),
    }
}

#[derive(Debug)]
pub(super) struct Hedging(pub(super) HttpClient);

#[async_trait]
impl HttpService for Hedging {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.extensions().get::<Garbled>().is_some() {
            *request.body_mut() = vec![0; request.body().content_length()].into();
        }
        if let Some(Sends(count)) = request.extensions().get() {
            count.fetch_add(1, Ordering::SeqCst);
            return self.0.execute(request).await;
        }
        let copy = request.clone();
        let hedge = async {
            let sending = Duration::from_secs_f64(copy.body().content_length() as f64 / MIN_BYTES_PER_S);
            tokio::time::sleep(SILENCE + sending).await;
            let (method, path) = (copy.method(), copy.uri().path());
            // Probes have a line of their own, and come four times a second.
            if method != Method::HEAD {
                tracing::warn!(%method, path, "the store has not answered a request yet");
            }
            // A deletion that took effect late could take away what has been written since.
            if ![Method::GET, Method::HEAD, Method::PUT].contains(method) {
                return None;
            }
            self.0.execute(copy).await.ok().filter(|answer| !answer.status().is_server_error())
        };
        tokio::select! {
            biased;
            answer = self.0.execute(request) => answer,
            Some(answer) = hedge => Ok(answer),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
    use tokio::net::{TcpListener, TcpStream};
    use tokio::time::{sleep, timeout};

    use super::*;
    use crate::catalog::Term;
    use crate::{Mirrored, Scratch, Versioned};

    /// Short of the time after which the library gives a request up.
    const SOON: Duration = Duration::from_secs(20);
    const NEVER: Duration = Duration::from_secs(3600);
    const FILE: &str = "HTTP/1.1 200 OK\r\nConnection: close\r\nETag: \"1\"\r\nContent-Length: 4\r\n\r\nfile";
    const NO_FILES: &str =
        "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n<ListBucketResult></ListBucketResult>";
    /// It does as a file, as a listing and as the result of a deletion.
    const ANYTHING: &str = "HTTP/1.1 200 OK\r\nConnection: close\r\nETag: \"1\"\r\nContent-Length: 60\r\n\r\n\
                            <DeleteResult><Deleted><Key>a</Key></Deleted></DeleteResult>";
    const BUSY: &str = "HTTP/1.1 503 Slow Down\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";

    /// How late the server answers a request, and with what, by the number of earlier ones and by its first line.
    type Rule = dyn Fn(usize, &str) -> (Duration, &'static str) + Send + Sync;

    async fn answer(stream: TcpStream, number: usize, rule: Arc<Rule>) -> std::io::Result<()> {
        let (mut stream, mut line, mut body_bytes) = (BufReader::new(stream), String::new(), 0);
        stream.read_line(&mut line).await?;
        let (delay, answer) = rule(number, &std::mem::take(&mut line));
        while stream.read_line(&mut line).await? > "\r\n".len() {
            if let Some(length) = std::mem::take(&mut line).strip_prefix("content-length:") {
                body_bytes = length.trim().parse().unwrap();
            }
        }
        stream.read_exact(&mut vec![0; body_bytes]).await?;
        sleep(delay).await;
        stream.write_all(answer.as_bytes()).await
    }

    /// Its location, and how many requests it has had.
    async fn server(rule: Arc<Rule>) -> (String, Arc<AtomicUsize>) {
        let (listener, requests) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::default());
        let location = format!("http://key:secret@{}/shares", listener.local_addr().unwrap());
        let count: Arc<AtomicUsize> = Arc::clone(&requests);
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(answer(stream, count.fetch_add(1, Ordering::SeqCst), rule.clone()));
            }
        });
        (location, requests)
    }

    /// A store that answers its first request after `delay`, and all `later` ones at once.
    async fn store(delay: Duration, later: &'static str) -> (Scratch, Arc<AtomicUsize>) {
        let rule = move |number, _: &str| if number == 0 { (delay, FILE) } else { (Duration::ZERO, later) };
        let (location, requests) = server(Arc::new(rule)).await;
        (Scratch::open(&location).unwrap(), requests)
    }

    /// One page of a whole listing costs as much as a thousand single ones. See journal/bugs/X4661.
    #[tokio::test]
    async fn a_job_s_batches_are_looked_for_without_a_listing_of_the_others() {
        let wide = Arc::new(AtomicUsize::new(0));
        let count = wide.clone();
        let rule = move |_, request: &str| {
            count.fetch_add(
                usize::from(request.contains("uploads%2F&") || request.contains("uploads%2F ")),
                Ordering::SeqCst,
            );
            (Duration::ZERO, NO_FILES)
        };
        let shares = crate::Shares::open(&server(Arc::new(rule)).await.0).unwrap();
        let batch = |number: u32| {
            let folder = crate::Folder::Upload(crate::Digest::of("a batch", &number));
            crate::Dataset { folder, chunks: vec![Default::default()], ..crate::Dataset::empty() }
        };
        let batches = Vec::from_iter((0..300).map(batch));
        assert_eq!((shares.missing(0, &batches).await.unwrap().len(), wide.load(Ordering::SeqCst)), (600, 0));
        assert_eq!(shares.missing_of_all(0, &batches).await.unwrap().len(), 600);
        assert!(wide.load(Ordering::SeqCst) > 0);
    }

    #[tokio::test]
    async fn a_record_is_written_though_the_store_loses_the_deletion_of_its_old_file() {
        let rule = |_, request: &str| match &request[..3] {
            "GET" => (Duration::ZERO, NO_FILES),
            "PUT" => (Duration::ZERO, FILE),
            _ => (NEVER, FILE),
        };
        let ((location, _), folder) = (server(Arc::new(rule)).await, tempfile::tempdir().unwrap());
        let catalog = crate::catalog::open(folder.path().to_str().unwrap()).await.unwrap();
        let term = Arc::new(Term::win(catalog, "a", Duration::from_secs(1)).await);
        let records = Mirrored::open(term, &location, "numbers/").await.unwrap();
        for number in 0..2_u8 {
            let put = records.put("a", Versioned::after(records.get("a").as_ref(), number));
            timeout(SOON, put).await.unwrap().unwrap();
        }
    }

    #[tokio::test]
    async fn a_server_that_ignores_checksums_is_noticed() {
        const BAD_DIGEST: &str = "HTTP/1.1 400 Bad Request\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";
        for (later_writes, is_noticed) in [(FILE, true), (BAD_DIGEST, false)] {
            let rule = move |number, request: &str| match (number, &request[..3]) {
                (0, _) => (Duration::ZERO, FILE),
                (_, "PUT") => (Duration::ZERO, later_writes),
                _ => (Duration::ZERO, ANYTHING),
            };
            let (location, _) = server(Arc::new(rule)).await;
            let warnings = crate::Shares::open(&location).unwrap().inspect().await;
            assert_eq!(warnings.iter().any(|why| why.contains("checksum")), is_noticed, "{warnings:?}");
        }
    }

    #[tokio::test]
    async fn no_party_claims_a_bucket_that_keeps_versions() {
        for (answer, objection) in [
            ("HTTP/1.1 200 OK\r\n\r\n<Status>Enabled</Status>", Some("had versioning")),
            ("HTTP/1.1 200 OK\r\n\r\n<Status>Suspended</Status>", Some("had versioning")),
            ("HTTP/1.1 403 Forbidden\r\n\r\n", Some("s3:GetBucketVersioning")),
            ("HTTP/1.1 200 OK\r\n\r\n<VersioningConfiguration/>", None),
            ("HTTP/1.1 501 Not Implemented\r\n\r\n", None),
            (
                "HTTP/1.1 200 OK\r\nX-GUploader-UploadID: 1\r\n\r\n<VersioningConfiguration/>",
                Some("soft delet"),
            ),
        ] {
            // A bucket's policy may forbid presigned URLs.
            let rule = move |_, request: &str| match request {
                _ if request.contains("X-Amz-Signature") => {
                    (Duration::ZERO, "HTTP/1.1 403 Forbidden\r\n\r\n")
                }
                _ => (Duration::ZERO, if request.contains("versioning") { answer } else { ANYTHING }),
            };
            let (location, _) = server(Arc::new(rule)).await;
            let owner =
                crate::Owner::new(0, [(); 3].map(|()| trefoil_wire::SigningKeys(Vec::new())), &location)
                    .unwrap();
            let refusal = owner.claim_store().await.err().map(|error| error.to_string());
            let warnings = crate::Shares::open(&location).unwrap().inspect().await;
            assert_eq!(refusal.is_some(), objection.is_some(), "{refusal:?}");
            // A server that is not known gets shares, and confirms no erasure.
            let (warning, words) =
                (warnings.into_iter().find(|why| why.contains("eras")), objection.unwrap_or("may keep"));
            assert!(refusal.into_iter().chain([warning.unwrap()]).all(|said| said.contains(words)));
        }
    }

    /// See journal/bugs/B5404.
    #[tokio::test]
    async fn the_question_about_versioning_is_asked_again_of_a_busy_server() {
        let rule = |number, _: &str| match number {
            0 => (Duration::ZERO, "HTTP/1.1 503 Slow Down\r\n\r\n"),
            _ => (Duration::ZERO, "HTTP/1.1 200 OK\r\n\r\n<VersioningConfiguration/>"),
        };
        let (location, _) = server(Arc::new(rule)).await;
        crate::Shares::open(&location).unwrap().0.refuse_versions("backup").await.unwrap();
    }

    #[tokio::test]
    async fn many_folders_of_a_slow_store_are_searched_at_once() {
        let (location, _) = server(Arc::new(|_, _| (Duration::from_millis(500), NO_FILES))).await;
        let folders =
            (0..100).map(|number| (crate::Folder::Upload(crate::Digest([number; 32])), Default::default()));
        let shares = crate::Shares::open(&location).unwrap();
        assert!(!timeout(SOON, shares.any_has_more_than(folders.collect())).await.unwrap().unwrap());
    }

    /// AWS throttles by prefix, so the probe of the store is answered meanwhile.
    #[tokio::test]
    async fn a_file_that_is_throttled_or_forbidden_is_not_damaged() {
        const FORBIDDEN: &str = "HTTP/1.1 403 Forbidden\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";
        const TOO_MANY: &str = "HTTP/1.1 429 Too Many\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";
        const BROKEN: &str = "HTTP/1.1 500 Internal Error\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";
        let is_damaged = async |answer| {
            let rule = move |_, request: &str| {
                (Duration::ZERO, if request.contains("/probe/") { FILE } else { answer })
            };
            let rule = move |number, request: &str| {
                if request.starts_with("POST") { (Duration::ZERO, FILE) } else { rule(number, request) }
            };
            let (location, _) = server(Arc::new(rule)).await;
            let (shares, files) =
                (crate::Shares::open(&location).unwrap(), crate::Files::results(&location).unwrap());
            let object = crate::Object::from_planes(0, &[1; 32], &[trefoil_bits::Plane::zeros(8)]);
            let id = object.id_in(crate::Folder::Timelines { snapshot: 1, nonce: 0 });
            let (share, file) = tokio::join!(shares.get(&id), files.get("a"));
            [matches!(share, Err(crate::StoreError::Damaged(_))), matches!(file, Ok(None))]
        };
        let verdicts = futures::future::join_all([BUSY, TOO_MANY, FORBIDDEN, BROKEN].map(is_damaged)).await;
        assert_eq!(verdicts, [[false; 2], [false; 2], [false; 2], [true; 2]]);
    }

    #[tokio::test]
    async fn a_read_or_a_write_that_the_store_has_lost_is_sent_again() {
        let ((reader, _), (writer, _)) = (store(NEVER, FILE).await, store(NEVER, FILE).await);
        let both = async { tokio::try_join!(reader.get("job", "file"), writer.renew_token()) };
        assert_eq!(timeout(SOON, both).await.unwrap().unwrap().0, "file");
    }

    #[tokio::test]
    async fn a_slow_answer_is_waited_for_though_the_second_request_fails() {
        let (store, _) = store(2 * SILENCE, BUSY).await;
        assert_eq!(store.get("job", "file").await.unwrap(), "file");
    }

    #[tokio::test]
    async fn a_slow_large_write_and_a_deletion_are_sent_once() {
        let ((writer, writes), (deleter, deletions)) =
            (store(2 * SILENCE, FILE).await, store(2 * SILENCE, FILE).await);
        let large = vec![vec![0; 4 << 20].into()];
        tokio::join!(writer.put("job", "file", large), deleter.delete("job", "file")).0.unwrap();
        assert_eq!([writes, deletions].map(|requests| requests.load(Ordering::SeqCst)), [1, 1]);
    }
}
