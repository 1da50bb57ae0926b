//! One gRPC call to one member of etcd: a POST over HTTP/2, with one message each way.

use std::time::Duration;

use http_body_util::BodyExt;
use parking_lot::Mutex;
use prost::Message;
use reqwest::{Body, Certificate, Client, Identity, Url, redirect};
use trefoil_wire::stretched;

use super::messages::Call;
use crate::StoreError;
use crate::error::causes;

/// Names a PEM file with the authority of etcd's certificates.
const AUTHORITY_VARIABLE: &str = "TREFOIL_ETCD_CA";
/// Names a PEM file with this node's certificate and key for etcd.
const IDENTITY_VARIABLE: &str = "TREFOIL_ETCD_IDENTITY";
/// All calls to a member share one connection, which is replaced when it has been dead for this long.
const LINK_TIMEOUT: Duration = Duration::from_secs(3);
/// etcd hangs up on a client that pings more often than every five seconds.
const PING_PERIOD: Duration = Duration::from_secs(6);
/// A byte that says "not compressed", and the length.
const PREFIX_BYTES: usize = 5;
const OUT_OF_RANGE: &str = "11";

#[derive(Debug, thiserror::Error)]
pub enum CallError {
    #[error("etcd no longer has that revision")]
    Compacted,
    #[error("{0}")]
    Other(String),
}

impl From<reqwest::Error> for CallError {
    fn from(error: reqwest::Error) -> Self {
        Self::Other(Vec::from_iter(causes(&error).map(ToString::to_string)).join(": "))
    }
}

impl From<CallError> for StoreError {
    fn from(error: CallError) -> Self {
        Self::catalog(error)
    }
}

/// What the files in the two variables hold.
#[derive(PartialEq)]
struct Pems {
    authority: Option<Vec<u8>>,
    identity: Option<Vec<u8>>,
}

impl Pems {
    fn read() -> Result<Self, StoreError> {
        Ok(Self {
            authority: file_named_by(AUTHORITY_VARIABLE)?,
            identity: file_named_by(IDENTITY_VARIABLE)?,
        })
    }

    fn client(&self) -> Result<Client, StoreError> {
        let mut builder = Client::builder()
            .no_proxy()
            .redirect(redirect::Policy::none())
            .connect_timeout(stretched(LINK_TIMEOUT))
            .http2_prior_knowledge()
            .http2_keep_alive_interval(PING_PERIOD)
            .http2_keep_alive_timeout(stretched(LINK_TIMEOUT));
        #[cfg(target_os = "linux")]
        {
            builder = builder.tcp_user_timeout(stretched(LINK_TIMEOUT));
        }
        if let Some(pem) = &self.authority {
            builder = builder.tls_certs_only(Certificate::from_pem_bundle(pem).map_err(CallError::from)?);
        }
        if let Some(pem) = &self.identity {
            builder = builder.identity(Identity::from_pem(pem).map_err(CallError::from)?);
        }
        Ok(builder.build().map_err(CallError::from)?)
    }
}

pub struct Grpc(Mutex<(Pems, Client)>);

impl Grpc {
    pub fn new() -> Result<Self, StoreError> {
        let pems = Pems::read()?;
        let client = pems.client()?;
        Ok(Self(Mutex::new((pems, client))))
    }

    /// After a failure, the next call has the certificates that are now in the files.
    pub async fn call<C: Call>(
        &self,
        member: &Url,
        call: &C,
        timeout: Duration,
    ) -> Result<C::Reply, CallError> {
        let reply = self.post(member, call, timeout).await;
        if let Err(CallError::Other(_)) = reply
            && let Err(error) = self.renew()
        {
            tracing::warn!(%error, "the certificates for etcd cannot be read again, so the old ones stay");
        }
        reply
    }

    fn renew(&self) -> Result<(), StoreError> {
        let (pems, mut current) = (Pems::read()?, self.0.lock());
        if pems != current.0 {
            let client = pems.client()?;
            *current = (pems, client);
            tracing::info!("took the renewed certificates for etcd");
        }
        Ok(())
    }

    async fn post<C: Call>(&self, member: &Url, call: &C, timeout: Duration) -> Result<C::Reply, CallError> {
        let body = [&[0][..], &(call.encoded_len() as u32).to_be_bytes(), &call.encode_to_vec()].concat();
        let request = self.0.lock().1.post(member.origin().ascii_serialization() + C::METHOD);
        let request = request.header("content-type", "application/grpc").header("te", "trailers");
        let reply = request.timeout(timeout).body(body).send().await?.error_for_status()?;
        let headers = reply.headers().clone();
        let body = Body::from(reply).collect().await?;
        let field = |name| body.trailers().unwrap_or(&headers).get(name)?.to_str().ok();
        match field("grpc-status") {
            Some("0") => {
                let reply =
                    body.to_bytes().get(PREFIX_BYTES..).and_then(|bytes| C::Reply::decode(bytes).ok());
                reply.ok_or_else(|| CallError::Other("etcd's reply is malformed".into()))
            }
            Some(OUT_OF_RANGE) => Err(CallError::Compacted),
            _ => Err(CallError::Other(format!("etcd says {}", field("grpc-message").unwrap_or("nothing")))),
        }
    }
}

fn file_named_by(variable: &str) -> Result<Option<Vec<u8>>, StoreError> {
    let read = std::env::var_os(variable).map(std::fs::read).transpose();
    read.map_err(|error| StoreError::Configuration(format!("cannot read the file in {variable}: {error}")))
}
