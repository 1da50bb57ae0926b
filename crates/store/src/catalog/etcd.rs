//! A catalog in etcd, through the JSON gateway that every etcd member serves on its client port.
//!
//! The gRPC client would need `protoc` to build, for the sake of the few calls that are used here.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use reqwest::{Certificate, Client, Identity, Url};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

use super::{Catalog, Cell};
use crate::StoreError;

/// Enough to outlast an election among the members.
const CALL_TIMEOUT: Duration = Duration::from_secs(6);
/// A member that has not answered after this long may be out of reach, so the next is asked as well. It is short
/// enough that a coordinator does not lose its term over one dead link.
const ASK_NEXT_AFTER: Duration = Duration::from_millis(300);
/// The pause after a member has failed.
const PAUSE: Duration = Duration::from_millis(50);
/// Enough to rewrite a database as large as etcd allows.
const DEFRAGMENT_TIMEOUT: Duration = Duration::from_secs(300);
/// It stops a member while it lasts, and is of no use if etcd is full of live values.
const DEFRAGMENT_PERIOD: Duration = Duration::from_secs(600);
const KEYS_PER_PAGE: usize = 256;
/// Names a PEM file with the authority of etcd's certificates.
const AUTHORITY_VARIABLE: &str = "TREFOIL_ETCD_CA";
/// Names a PEM file with this node's certificate and key for etcd.
const IDENTITY_VARIABLE: &str = "TREFOIL_ETCD_IDENTITY";

pub(super) struct Etcd {
    http: Client,
    members: Vec<Url>,
    /// The member that answered last.
    favourite: AtomicUsize,
    /// The revision that was compacted last.
    compacted: AtomicU64,
    defragmented: watch::Sender<Option<Instant>>,
}

/// etcd writes its long numbers as strings, and leaves out those that are zero.
#[derive(Default, Deserialize)]
struct Number(String);

impl Number {
    fn get(&self) -> u64 {
        self.0.parse().unwrap_or(0)
    }
}

#[derive(Deserialize)]
struct Header {
    #[serde(default)]
    revision: Number,
}

#[derive(Deserialize)]
struct StatusReply {
    header: Header,
    /// Alarms, among other things.
    #[serde(default)]
    errors: Vec<String>,
}

#[derive(Deserialize)]
struct AlarmReply {
    #[serde(default)]
    alarms: Vec<Value>,
}

#[derive(Deserialize)]
struct RangeReply {
    #[serde(default)]
    kvs: Vec<Pair>,
    #[serde(default)]
    more: bool,
}

#[derive(Deserialize)]
struct Pair {
    key: String,
    #[serde(default)]
    value: String,
}

#[derive(Deserialize)]
struct TransactionReply {
    #[serde(default)]
    succeeded: bool,
}

impl Etcd {
    pub(super) fn open(members: Vec<Url>) -> Result<Self, StoreError> {
        let mut builder = Client::builder().no_proxy();
        if let Some(pem) = file_named_by(AUTHORITY_VARIABLE)? {
            builder =
                builder.tls_certs_only(Certificate::from_pem_bundle(&pem).map_err(StoreError::catalog)?);
        }
        if let Some(pem) = file_named_by(IDENTITY_VARIABLE)? {
            builder = builder.identity(Identity::from_pem(&pem).map_err(StoreError::catalog)?);
        }
        let http = builder.build().map_err(StoreError::catalog)?;
        Ok(Self {
            http,
            members,
            favourite: AtomicUsize::new(0),
            compacted: AtomicU64::new(0),
            defragmented: watch::Sender::new(None),
        })
    }

    async fn post<T: DeserializeOwned>(
        &self,
        member: usize,
        method: &str,
        body: &Value,
        timeout: Duration,
    ) -> Result<T, StoreError> {
        let url = self.members[member].join(method).map_err(StoreError::catalog)?;
        let reply =
            self.http.post(url).timeout(timeout).json(body).send().await.map_err(StoreError::catalog)?;
        if !reply.status().is_success() {
            return Err(StoreError::catalog(format!(
                "etcd says {}",
                reply.text().await.unwrap_or_default().trim()
            )));
        }
        reply.json().await.map_err(StoreError::catalog)
    }

    /// Asks the members in turn, without giving up on those that are slow, and takes the first answer. So a swap may
    /// arrive twice, or late. That is safe, since each write of a term expects the revision that it replaces.
    async fn call<T: DeserializeOwned>(&self, method: &str, body: &Value) -> Result<T, StoreError> {
        let (first, count) = (self.favourite.load(Ordering::Relaxed), self.members.len());
        let ask = async |turn: usize| {
            let member = (first + turn) % count;
            (member, self.post(member, method, body, CALL_TIMEOUT).await)
        };
        let (mut asked, mut error) =
            (FuturesUnordered::new(), StoreError::catalog("no member answers in time"));
        let deadline = Instant::now() + CALL_TIMEOUT;
        for turn in (0..).take_while(|_| Instant::now() < deadline) {
            asked.push(ask(turn));
            // Each round is longer, so that an etcd that is merely busy is not made busier.
            let patience = ASK_NEXT_AFTER * (1 << (turn / count).min(3));
            match timeout_at(deadline.min(Instant::now() + patience), asked.next()).await {
                Ok(Some((member, Ok(answer)))) => {
                    if member != first {
                        self.favourite.store(member, Ordering::Relaxed);
                    }
                    return Ok(answer);
                }
                Ok(Some((_, Err(failure)))) => {
                    error = failure;
                    sleep(PAUSE * (1 << (turn / count).min(3))).await;
                }
                Ok(None) | Err(_) => {}
            }
        }
        Err(error)
    }

    /// An etcd that has reached its quota takes no writes until its files have been rewritten and its alarm lifted.
    async fn recover_from_full(&self) -> Result<(), StoreError> {
        tracing::warn!("etcd is full of old values; freeing their room");
        for member in 0..self.members.len() {
            self.post::<Value>(member, "/v3/maintenance/defragment", &json!({}), DEFRAGMENT_TIMEOUT).await?;
        }
        let raised: AlarmReply = self.call("/v3/maintenance/alarm", &json!({ "action": "GET" })).await?;
        for mut alarm in raised.alarms.into_iter().filter(|alarm| alarm["alarm"] == "NOSPACE") {
            alarm["action"] = "DEACTIVATE".into();
            self.call::<Value>("/v3/maintenance/alarm", &alarm).await?;
        }
        self.defragmented.send_replace(Some(Instant::now()));
        Ok(())
    }
}

fn file_named_by(variable: &str) -> Result<Option<Vec<u8>>, StoreError> {
    let read = std::env::var_os(variable).map(std::fs::read).transpose();
    read.map_err(|error| StoreError::Configuration(format!("cannot read the file in {variable}: {error}")))
}

fn unbase(text: &str) -> Result<Vec<u8>, StoreError> {
    STANDARD.decode(text).map_err(StoreError::catalog)
}

fn comparison((key, value): &Cell<'_>) -> Value {
    let key = STANDARD.encode(key);
    match value {
        Some(value) => json!({ "key": key, "target": "VALUE", "value": STANDARD.encode(value) }),
        None => json!({ "key": key, "target": "VERSION", "version": "0" }),
    }
}

fn operation((key, value): &Cell<'_>) -> Value {
    let key = STANDARD.encode(key);
    match value {
        Some(value) => json!({ "request_put": { "key": key, "value": STANDARD.encode(value) } }),
        None => json!({ "request_delete_range": { "key": key } }),
    }
}

#[async_trait::async_trait]
impl Catalog for Etcd {
    async fn list(&self, prefix: &str) -> Result<Vec<(String, Vec<u8>)>, StoreError> {
        let end = STANDARD.encode(format!("{prefix}{}", char::MAX));
        let mut cells: Vec<(String, Vec<u8>)> = Vec::new();
        loop {
            let from = cells.last().map_or(prefix.to_owned(), |(key, _)| format!("{key}\0"));
            let request = json!({ "key": STANDARD.encode(from), "range_end": end, "limit": KEYS_PER_PAGE });
            let page: RangeReply = self.call("/v3/kv/range", &request).await?;
            for Pair { key, value } in page.kvs {
                cells.push((String::from_utf8_lossy(&unbase(&key)?).into_owned(), unbase(&value)?));
            }
            if !page.more {
                return Ok(cells);
            }
        }
    }

    async fn get(&self, key: &str) -> Result<Option<Vec<u8>>, StoreError> {
        let reply: RangeReply = self.call("/v3/kv/range", &json!({ "key": STANDARD.encode(key) })).await?;
        reply.kvs.first().map(|pair| unbase(&pair.value)).transpose()
    }

    async fn swap(&self, expected: &[Cell<'_>], writes: &[Cell<'_>]) -> Result<bool, StoreError> {
        let compare: Value = expected.iter().map(comparison).collect();
        let success: Value = writes.iter().map(operation).collect();
        let request = json!({ "compare": compare, "success": success });
        Ok(self.call::<TransactionReply>("/v3/kv/txn", &request).await?.succeeded)
    }

    /// Nothing reads an old revision, and the election alone makes four a second.
    async fn compact(&self) -> Result<(), StoreError> {
        let status: StatusReply = self.call("/v3/maintenance/status", &json!({})).await?;
        let revision = status.header.revision.get();
        if self.compacted.swap(revision, Ordering::Relaxed) != revision {
            let (member, request) =
                (self.favourite.load(Ordering::Relaxed), json!({ "revision": revision, "physical": true }));
            match self.post::<Value>(member, "/v3/kv/compaction", &request, CALL_TIMEOUT).await {
                // Another coordinator has done it, or etcd itself.
                Err(error) if error.to_string().contains("has been compacted") => {}
                Err(error) => {
                    self.compacted.store(0, Ordering::Relaxed);
                    return Err(error);
                }
                Ok(_) => {}
            }
        }
        let is_full = status.errors.iter().any(|error| error.contains("NOSPACE"));
        let is_due = self.defragmented.borrow().is_none_or(|when| when.elapsed() > DEFRAGMENT_PERIOD);
        if is_full && is_due { self.recover_from_full().await } else { Ok(()) }
    }
}
