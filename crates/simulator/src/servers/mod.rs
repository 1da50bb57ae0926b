//! A party's S3 server and its etcd, as far as Trefoil uses them. Trefoil's own clients reach them over simulated links.

pub mod etcd;
pub mod s3;

use std::collections::BTreeMap;
use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;

use anyhow::Result;
use http_body_util::{BodyExt, Full};
use hyper::body::{Bytes, Incoming};
use hyper::server::conn::{http1, http2};
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use parking_lot::Mutex;
use tokio::net::TcpListener;
use url::Url;

pub const PORT: u16 = 80;

/// What a server keeps. It outlasts the server's process, and every write is durable at once.
pub type Disk = Arc<Mutex<Contents>>;
type Values = BTreeMap<String, Arc<[u8]>>;

#[derive(Clone, Copy)]
pub enum Server {
    S3,
    Etcd,
}

#[derive(Clone, Default)]
pub struct Contents {
    pub values: Values,
    /// The old revisions at which an etcd can still be read.
    revisions: BTreeMap<i64, Values>,
    /// Whether the server refuses to store more.
    pub is_full: bool,
}

pub struct Request {
    method: String,
    url: Url,
    range: Option<String>,
    body: Vec<u8>,
}

pub struct Response {
    status: u16,
    /// Whole lines.
    headers: String,
    body: Vec<u8>,
}

impl Response {
    fn new(status: u16, body: impl Into<Vec<u8>>) -> Self {
        Self { status, headers: String::new(), body: body.into() }
    }
}

/// Serves for ever.
#[tokio::main(flavor = "current_thread")]
pub async fn serve(disk: Disk, server: Server) -> io::Result<()> {
    let listener = TcpListener::bind((Ipv4Addr::UNSPECIFIED, PORT)).await?;
    loop {
        let (connection, disk) = (TokioIo::new(listener.accept().await?.0), disk.clone());
        let service = service_fn(move |request| answer(request, disk.clone(), server));
        match server {
            Server::S3 => {
                tokio::spawn(http1::Builder::new().half_close(true).serve_connection(connection, service))
            }
            Server::Etcd => {
                tokio::spawn(http2::Builder::new(TokioExecutor::new()).serve_connection(connection, service))
            }
        };
    }
}

async fn answer(
    request: hyper::Request<Incoming>,
    disk: Disk,
    server: Server,
) -> Result<hyper::Response<Full<Bytes>>> {
    let request = Request {
        method: request.method().to_string(),
        url: Url::parse("http://server")?.join(&request.uri().to_string())?,
        range: request.headers().get("range").and_then(|range| range.to_str().ok()).map(str::to_owned),
        body: request.collect().await?.to_bytes().into(),
    };
    let Response { status, headers, body } = match server {
        Server::S3 => s3::handle(&request, &mut disk.lock()),
        Server::Etcd => etcd::handle(&request, &mut disk.lock()),
    };
    let mut response = hyper::Response::builder().status(status).header("content-length", body.len());
    for (name, value) in headers.lines().filter_map(|line| line.split_once(": ")) {
        response = response.header(name, value);
    }
    Ok(response.body(body.into())?)
}
