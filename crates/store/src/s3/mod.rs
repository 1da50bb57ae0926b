//! The client of an S3 bucket. The store's address alone says where shares go, whatever the environment holds.

mod erasing;
mod hedging;
mod seaweedfs;
mod transport;

use std::time::Duration;

use object_store::aws::{AmazonS3Builder, Checksum};
use object_store::client::{HttpError, HttpErrorKind};
use object_store::{BackoffConfig, RetryConfig, RetryError};
use reqwest::Url;
use trefoil_wire::stretched;

pub(crate) use self::erasing::{Deletion, S3Bucket};
pub(crate) use self::hedging::{Garbled, put_once};
pub use self::seaweedfs::SeaweedFs;
pub(crate) use self::transport::direct_client;
use crate::StoreError;
use crate::error::causes;

/// After this long without an answer from S3 the caller is told, and decides whether to go on.
const RETRY_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_RETRIES: usize = 30;

const ENDPOINT: &str = "AWS_ENDPOINT_URL_S3";
const BUCKET_IN_HOST: &str = "AWS_VIRTUAL_HOSTED_STYLE_REQUEST";
/// The variables that say how a request is made. The library knows others, which say where it goes.
const SETTINGS: [&str; 9] = [
    "AWS_REGION",
    "AWS_DEFAULT_REGION",
    "AWS_CHECKSUM_ALGORITHM",
    "AWS_DISABLE_BULK_DELETE",
    "AWS_REQUEST_PAYER",
    "AWS_SERVER_SIDE_ENCRYPTION",
    "AWS_SSE_KMS_KEY_ID",
    "AWS_SSE_BUCKET_KEY_ENABLED",
    "AWS_SSE_CUSTOMER_KEY_BASE64",
];
/// Read only if the address has no key. Without any of them, the instance's role applies.
const CREDENTIALS: [&str; 12] = [
    "AWS_ACCESS_KEY_ID",
    "AWS_SECRET_ACCESS_KEY",
    "AWS_SESSION_TOKEN",
    "AWS_WEB_IDENTITY_TOKEN_FILE",
    "AWS_ROLE_ARN",
    "AWS_ROLE_SESSION_NAME",
    "AWS_ENDPOINT_URL_STS",
    "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI",
    "AWS_CONTAINER_CREDENTIALS_FULL_URI",
    "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE",
    "AWS_METADATA_ENDPOINT",
    "AWS_IMDSV1_FALLBACK",
];

pub(crate) fn open(url: &Url) -> Result<S3Bucket, StoreError> {
    let bucket = url.path().trim_matches('/');
    refuse_contradictions(url, bucket)?;
    let backoff = BackoffConfig { max_backoff: Duration::from_secs(1), ..BackoffConfig::default() };
    let builder = AmazonS3Builder::new()
        .with_endpoint(url.origin().ascii_serialization())
        .with_bucket_name(bucket)
        .with_virtual_hosted_style_request(bucket.is_empty())
        .with_allow_http(url.scheme() == "http")
        .with_http_connector(transport::Connector)
        // Objects carry their own hashes, and hashing each twice is slow.
        .with_unsigned_payload(true)
        // Without a checksum, a server may take a write that was broken off for an empty one, over what its second try stored.
        .with_checksum_algorithm(Checksum::CRC64NVME)
        .with_retry(RetryConfig {
            backoff,
            max_retries: MAX_RETRIES,
            retry_timeout: stretched(RETRY_TIMEOUT),
        });
    let decoded = |text| percent_encoding::percent_decode_str(text).decode_utf8_lossy();
    let builder = match url.password() {
        Some(secret) => {
            builder.with_access_key_id(decoded(url.username())).with_secret_access_key(decoded(secret))
        }
        None => with_variables(builder, &CREDENTIALS)?,
    };
    let mut builder = with_variables(builder, &SETTINGS)?;
    if let Some(region) = url.host_str().and_then(region_of) {
        builder = builder.with_region(region);
    }
    S3Bucket::new(builder, url)
}

/// Whether a read has failed because the server is busy, away or unwilling. That says nothing of the object.
pub(crate) fn is_withheld(error: &object_store::Error) -> bool {
    let is_refusal = |reply: &RetryError| {
        reply.status().is_some_and(|status| [401, 403, 408, 429, 502, 503, 504].contains(&status.as_u16()))
            // The service that holds a bucket's keys says so with the status 400.
            || reply.body().is_some_and(|body| body.contains("Throttling"))
    };
    let is_silence =
        |error: &HttpError| matches!(error.kind(), HttpErrorKind::Connect | HttpErrorKind::Timeout);
    causes(error).any(|it| {
        it.downcast_ref().is_some_and(is_refusal)
            || it.downcast_ref().is_some_and(is_silence)
            || it.is::<transport::NoSuchBucket>()
    })
}

/// The region in the name of one of AWS's servers, which takes no other.
fn region_of(host: &str) -> Option<&str> {
    let labels = Vec::from_iter(host.trim_end_matches(".cn").strip_suffix(".amazonaws.com")?.split('.'));
    let service = labels.iter().rposition(|label| label.starts_with("s3"))?;
    labels[service..]
        .iter()
        .map(|label| label.trim_start_matches("s3-"))
        .find(|label| label.matches('-').count() >= 2)
}

fn variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}

fn with_variables(mut builder: AmazonS3Builder, names: &[&str]) -> Result<AmazonS3Builder, StoreError> {
    for name in names {
        let key = name.to_lowercase().parse()?;
        if let Some(value) = variable(name) {
            builder = builder.with_config(key, value);
        }
    }
    Ok(builder)
}

/// Other S3 clients obey these variables, so the operator may mean either place.
fn refuse_contradictions(url: &Url, bucket: &str) -> Result<(), StoreError> {
    let is_elsewhere = |endpoint: String| !Url::parse(&endpoint).is_ok_and(|it| it.origin() == url.origin());
    let is_in_host = variable(BUCKET_IN_HOST).is_some_and(|value| !value.eq_ignore_ascii_case("false"));
    let contradiction = |name| {
        format!(
            "{name} contradicts the store's address. Unset it, and let the address say where the shares are"
        )
    };
    Err(StoreError::Configuration(match (bucket.is_empty(), is_in_host) {
        _ if variable(ENDPOINT).is_some_and(is_elsewhere) => contradiction(ENDPOINT),
        (false, true) => contradiction(BUCKET_IN_HOST),
        // The server would take each object's first folder for the name of a bucket.
        (true, false) => {
            format!("the store's address names no bucket. If its host's name does, set {BUCKET_IN_HOST}=true")
        }
        _ => return Ok(()),
    }))
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpListener;
    use std::process::Command;
    use std::sync::mpsc::{Receiver, channel};

    use super::*;

    const STORE: &str = "TREFOIL_TEST_STORE";

    /// Its address, and the start of each request that it gets.
    pub(super) fn server(answer: String) -> (String, Receiver<String>) {
        let (listener, (seen, requests)) = (TcpListener::bind("127.0.0.1:0").unwrap(), channel());
        let address = listener.local_addr().unwrap().to_string();
        std::thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                let mut request = [0; 4096];
                let length = stream.read(&mut request).unwrap();
                _ = seen.send(String::from_utf8_lossy(&request[..length]).into_owned());
                _ = write!(stream, "HTTP/1.1 {answer}\r\nConnection: close\r\nContent-Length: 0\r\n\r\n");
            }
        });
        (address, requests)
    }

    #[test]
    fn the_library_knows_every_variable() {
        with_variables(AmazonS3Builder::new(), &[&SETTINGS[..], &CREDENTIALS].concat()).unwrap();
    }

    #[test]
    fn the_region_is_read_from_the_name_of_the_server() {
        for host in [
            "s3.eu-west-2",
            "s3-eu-west-2",
            "s3-a-b-1.s3.dualstack.eu-west-2",
            "b.vpce-1-2.s3.eu-west-2.vpce",
        ] {
            assert_eq!(region_of(&format!("{host}.amazonaws.com")), Some("eu-west-2"));
        }
        assert_eq!(["a-b-1.s3.amazonaws.com", "s3.a-b-1.example.org"].map(region_of), [None; 2]);
    }

    #[test]
    fn an_address_without_a_bucket_is_refused() {
        let refusal = open(&"http://key:secret@127.0.0.1:1".parse().unwrap()).unwrap_err();
        assert!(refusal.to_string().contains("names no bucket"), "{refusal}");
    }

    /// The environment belongs to a process, so the test runs itself as a child for each variable.
    #[tokio::test]
    async fn neither_a_variable_nor_a_redirect_sends_a_write_elsewhere() {
        if let Some(location) = variable(STORE) {
            let write = async { crate::Scratch::open(&location)?.put("job", "file", vec![]).await };
            return println!("{}", write.await.unwrap_err());
        }
        let (other, strays) = server("403 Forbidden".into());
        let other = format!("http://{other}");
        let (named, requests) = server(format!("307 Temporary Redirect\r\nLocation: {other}/shares/file"));
        let ignored =
            ["HTTP_PROXY", "http_proxy", "ALL_PROXY", "AWS_PROXY_URL", "AWS_ENDPOINT_URL", "AWS_BUCKET"];
        let refused = [(ENDPOINT, &*other), (BUCKET_IN_HOST, "true")];
        for (name, value) in ignored.map(|name| (name, &*other)).into_iter().chain(refused) {
            let mut child = Command::new(std::env::current_exe().unwrap());
            child.args(["--nocapture", "neither_a_variable_nor_a_redirect"]).env_clear().env(name, value);
            let said = child.env(STORE, format!("http://key:secret@{named}/shares")).output().unwrap().stdout;
            assert_eq!(strays.try_recv().ok(), None, "{name}");
            let writes = requests.try_iter().filter(|it| it.starts_with("PUT /shares/")).count();
            let is_refused = String::from_utf8(said).unwrap().contains(name);
            assert_eq!(
                (writes > 0, is_refused),
                (ignored.contains(&name), !ignored.contains(&name)),
                "{name}"
            );
        }
    }
}
