//! A party's S3 server and its etcd, as far as Trefoil uses them. Trefoil's own clients reach them over simulated links.

pub mod etcd;
pub mod s3;

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::sync::Arc;

use parking_lot::Mutex;
use url::Url;

pub const PORT: u16 = 80;

/// What a server keeps. It outlasts the server's process, and every write is durable at once.
pub type Disk = Arc<Mutex<Contents>>;
/// How a server answers.
pub type Handler = fn(&Request, &mut Contents) -> Response;

#[derive(Clone, Default)]
pub struct Contents {
    pub values: BTreeMap<String, Arc<[u8]>>,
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

/// Serves HTTP for ever.
pub fn serve(disk: Disk, handle: Handler) -> io::Result<()> {
    for connection in TcpListener::bind((Ipv4Addr::UNSPECIFIED, PORT))?.incoming() {
        let (connection, disk) = (connection?, disk.clone());
        std::thread::spawn(move || converse(&connection, &disk, handle));
    }
    Ok(())
}

fn converse(mut connection: &TcpStream, disk: &Disk, handle: Handler) -> io::Result<()> {
    let mut reader = BufReader::new(connection);
    loop {
        let request = read_request(&mut reader)?;
        let Response { status, headers, body } = handle(&request, &mut disk.lock());
        let head = format!("HTTP/1.1 {status} \r\n{headers}content-length: {}\r\n\r\n", body.len());
        connection
            .write_all(&[head.as_bytes(), if request.method == "HEAD" { &[] } else { &body }].concat())?;
    }
}

fn read_request(reader: &mut BufReader<&TcpStream>) -> io::Result<Request> {
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        if reader.read_until(b'\n', &mut head)? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    let mut headers = [httparse::EMPTY_HEADER; 32];
    let mut parsed = httparse::Request::new(&mut headers);
    parsed.parse(&head).map_err(io::Error::other)?;
    let header = |name: &str| {
        let found = parsed.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name))?;
        String::from_utf8(found.value.into()).ok()
    };
    let mut body = vec![0; header("content-length").and_then(|length| length.parse().ok()).unwrap_or(0)];
    reader.read_exact(&mut body)?;
    let url =
        Url::parse(&format!("http://server{}", parsed.path.unwrap_or("/"))).map_err(io::Error::other)?;
    Ok(Request { method: parsed.method.unwrap_or_default().into(), url, range: header("range"), body })
}
