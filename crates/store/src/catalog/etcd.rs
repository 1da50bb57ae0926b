//! A catalog in etcd, through the JSON gateway that every etcd member serves on its client port.
//!
//! The gRPC client would need `protoc` to build, for the sake of the two calls that are used here.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use reqwest::{Certificate, Client, Identity, Url};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::{Catalog, Cell};
use crate::StoreError;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// Enough tries to outlast an election among the members.
const ROUNDS: usize = 4;
const PAUSE: Duration = Duration::from_millis(150);
const KEYS_PER_PAGE: usize = 256;
/// Names a PEM file with the authority of etcd's certificates.
const AUTHORITY_VARIABLE: &str = "TREFOIL_ETCD_CA";
/// Names a PEM file with this node's certificate and key for etcd.
const IDENTITY_VARIABLE: &str = "TREFOIL_ETCD_IDENTITY";

pub(super) struct Etcd {
    http: Client,
    members: Vec<Url>,
    /// The member that answered last, modulo their number.
    favourite: AtomicUsize,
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
        let mut builder = Client::builder().no_proxy().timeout(CALL_TIMEOUT);
        if let Some(pem) = file_named_by(AUTHORITY_VARIABLE)? {
            builder =
                builder.tls_certs_only(Certificate::from_pem_bundle(&pem).map_err(StoreError::catalog)?);
        }
        if let Some(pem) = file_named_by(IDENTITY_VARIABLE)? {
            builder = builder.identity(Identity::from_pem(&pem).map_err(StoreError::catalog)?);
        }
        let http = builder.build().map_err(StoreError::catalog)?;
        Ok(Self { http, members, favourite: AtomicUsize::new(0) })
    }

    /// Asks the members in turn. Repeating a swap is safe, since it compares again.
    async fn call<T: DeserializeOwned>(&self, method: &str, body: &Value) -> Result<T, StoreError> {
        let mut tries_left = ROUNDS * self.members.len();
        loop {
            let favourite = self.favourite.load(Ordering::Relaxed);
            let url =
                self.members[favourite % self.members.len()].join(method).map_err(StoreError::catalog)?;
            let reply =
                async { self.http.post(url).json(body).send().await?.error_for_status()?.json().await };
            tries_left -= 1;
            match reply.await {
                Err(_) if tries_left > 0 => self.favourite.store(favourite + 1, Ordering::Relaxed),
                result => return result.map_err(StoreError::catalog),
            }
            tokio::time::sleep(PAUSE).await;
        }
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
}
