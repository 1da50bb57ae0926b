//! The three pages that probes and Prometheus read. They change nothing, and hold nothing secret.

use std::io;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use trefoil_node::Monitor;
use trefoil_wire::stretched;

const MAX_CONNECTIONS: usize = 64;
const MAX_REQUEST_BYTES: usize = 8 << 10;
const TIMEOUT: Duration = Duration::from_secs(5);

/// Answers one request on each connection, for ever.
pub async fn serve(listener: TcpListener, monitor: Monitor) {
    let mut connections = JoinSet::new();
    loop {
        if connections.len() == MAX_CONNECTIONS {
            connections.join_next().await;
        }
        match listener.accept().await {
            Ok((stream, _)) => {
                _ = connections
                    .spawn(tokio::time::timeout(stretched(TIMEOUT), answer(stream, monitor.clone())))
            }
            // Most likely there are no file descriptors left.
            Err(_) => tokio::time::sleep(Duration::from_millis(50)).await,
        }
    }
}

async fn answer(mut stream: TcpStream, monitor: Monitor) -> io::Result<()> {
    let verdict = |verdict| match verdict {
        Ok(words) => ("200 OK", format!("{words}\n")),
        Err(words) => ("503 Service Unavailable", format!("{words}\n")),
    };
    let (status, body) = match path_asked_for(&mut stream).await?.as_deref() {
        Some("/healthz") => verdict(monitor.health()),
        Some("/readyz") => verdict(monitor.readiness()),
        Some("/metrics") => ("200 OK", monitor.metrics()),
        Some(_) => ("404 Not Found", "There are /healthz, /readyz and /metrics.\n".into()),
        None => ("400 Bad Request", "Only GET is served.\n".into()),
    };
    let head = format!(
        "HTTP/1.1 {status}\r\nContent-Type: text/plain; version=0.0.4\r\nContent-Length: {}\r\nConnection: close",
        body.len()
    );
    stream.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).await?;
    stream.shutdown().await
}

/// `None` for anything but a well-formed GET.
async fn path_asked_for(stream: &mut TcpStream) -> io::Result<Option<String>> {
    let mut bytes = Vec::new();
    while bytes.len() < MAX_REQUEST_BYTES && stream.read_buf(&mut bytes).await? > 0 {
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut request = httparse::Request::new(&mut headers);
        match request.parse(&bytes) {
            Ok(httparse::Status::Partial) => {}
            Ok(_) if request.method == Some("GET") => {
                return Ok(request.path.and_then(|target| target.split('?').next()).map(str::to_owned));
            }
            _ => break,
        }
    }
    Ok(None)
}
