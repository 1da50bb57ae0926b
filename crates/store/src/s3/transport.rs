//! HTTP to the server in a request's URL, and to no other. A request may take any time while its bytes move.

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody,
    HttpService,
};
use object_store::{ClientConfigKey, ClientOptions};
use reqwest::header::CONTENT_LENGTH;
use reqwest::{Body, Client, ClientBuilder, StatusCode, redirect};
use tokio::sync::watch;
use tokio::time::timeout;
use trefoil_wire::stretched;

use super::hedging::Hedging;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// A body is handed to the connection in pieces, each of which shows that it moves.
const PIECE_BYTES: usize = 256 << 10;

pub(crate) fn direct_client() -> ClientBuilder {
    Client::builder()
        .no_proxy()
        .redirect(redirect::Policy::none())
        .user_agent("trefoil")
        // Several connections carry more than one that is shared.
        .http1_only()
        .connect_timeout(stretched(CONNECT_TIMEOUT))
}

#[derive(Debug)]
pub(super) struct Connector;

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let allows_http =
            options.get_config_value(&ClientConfigKey::AllowHttp).is_some_and(|it| it == "true");
        let client = direct_client().https_only(!allows_http).build();
        let client =
            client.map_err(|error| object_store::Error::Generic { store: "S3", source: error.into() })?;
        Ok(HttpClient::new(Hedging(HttpClient::new(Transport {
            client,
            stall_timeout: stretched(STALL_TIMEOUT),
        }))))
    }
}

#[derive(Debug)]
struct Transport {
    client: Client,
    stall_timeout: Duration,
}

#[async_trait]
impl HttpService for Transport {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let ((mut head, body), limit) = (request.into_parts(), self.stall_timeout);
        let (moved, mut moves) = watch::channel(());
        let mut request = self.client.request(head.method, head.uri.to_string());
        // The library's `is_empty` has it the wrong way round.
        if body.content_length() > 0 {
            head.headers.insert(CONTENT_LENGTH, body.content_length().into());
            let (pieces, moved) = (body.into_data_stream().map_ok(in_pieces).try_flatten(), moved.clone());
            request = request.body(Body::wrap_stream(pieces.inspect(move |_| moved.send_replace(()))));
        }
        let stall = async { while timeout(limit, moves.changed()).await.is_ok() {} };
        let reply = tokio::select! {
            reply = request.headers(head.headers).send() => reply.map_err(|error| failed(error, HttpErrorKind::Request))?,
            () = stall => return Err(stalled()),
        };
        let (status, headers) = (reply.status(), reply.headers().clone());
        let frames = stream::try_unfold(Body::from(reply), move |mut body| async move {
            let frame = timeout(limit, body.frame()).await.map_err(|_| stalled())?.transpose();
            Ok(frame.map_err(|error| failed(error, HttpErrorKind::Interrupted))?.map(|frame| (frame, body)))
        });
        let mut reply = HttpResponse::new(HttpResponseBody::new(StreamBody::new(frames)));
        *reply.status_mut() = status;
        *reply.headers_mut() = headers;
        if status == StatusCode::NOT_FOUND { unless_bucket_is_missing(reply).await } else { Ok(reply) }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("the bucket does not exist (404 NoSuchBucket)")]
pub(super) struct NoSuchBucket;

/// The library takes every 404 for a missing file. One for the whole bucket says nothing of that, and is an outage.
async fn unless_bucket_is_missing(reply: HttpResponse) -> Result<HttpResponse, HttpError> {
    let (head, body) = reply.into_parts();
    let body = body.bytes().await?;
    if String::from_utf8_lossy(&body).contains("<Code>NoSuchBucket</Code>") {
        // The library does not try again after an error of this kind.
        return Err(HttpError::new(HttpErrorKind::Unknown, NoSuchBucket));
    }
    Ok(HttpResponse::from_parts(head, body.into()))
}

fn in_pieces(bytes: Bytes) -> impl futures::Stream<Item = Result<Bytes, HttpError>> {
    let starts = (0..bytes.len()).step_by(PIECE_BYTES);
    stream::iter(starts.map(move |start| Ok(bytes.slice(start..bytes.len().min(start + PIECE_BYTES)))))
}

fn failed(error: reqwest::Error, otherwise: HttpErrorKind) -> HttpError {
    let kind = match (error.is_connect(), error.is_timeout()) {
        (true, _) => HttpErrorKind::Connect,
        (_, true) => HttpErrorKind::Timeout,
        _ => otherwise,
    };
    HttpError::new(kind, error.without_url())
}

fn stalled() -> HttpError {
    HttpError::new(HttpErrorKind::Timeout, std::io::Error::from(std::io::ErrorKind::TimedOut))
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpSocket;
    use tokio::time::sleep;

    use super::*;

    const LIMIT: Duration = Duration::from_secs(3);
    const STEPS: usize = 48;

    /// See journal/bugs/B2618.
    #[tokio::test]
    async fn a_missing_bucket_does_not_pass_for_a_missing_file() {
        for (code, is_lost) in [("NoSuchKey", true), ("NoSuchBucket", false)] {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let location = format!("http://key:secret@{}/shares", listener.local_addr().unwrap());
            tokio::spawn(async move {
                while let Ok((mut stream, _)) = listener.accept().await {
                    let mut request = Vec::new();
                    while !request.ends_with(b"\r\n\r\n")
                        && stream.read_buf(&mut request).await.is_ok_and(|len| len > 0)
                    {}
                    let head = "HTTP/1.1 404 Not Found\r\nConnection: close\r\n\r\n";
                    _ = stream
                        .write_all(format!("{head}<Error><Code>{code}</Code></Error>").as_bytes())
                        .await;
                }
            });
            let read = crate::Scratch::open(&location).unwrap().get_unless_lost("job", "file").await;
            assert_eq!(matches!(read, Ok(None)), is_lost, "{read:?}");
            if let Err(error) = read.map_err(|error| error.to_string()) {
                assert!(
                    error.contains("the bucket does not exist") && !error.contains("Forbidden"),
                    "{error}"
                );
            }
        }
    }

    /// The server takes a MiB after each `pause`, and then gives a byte after each.
    async fn write_slowly(pause: Duration) -> Result<Bytes, HttpError> {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(1 << 18).and(socket.bind(([127, 0, 0, 1], 0).into())).unwrap();
        let mut request = HttpRequest::new(vec![0; STEPS << 20].into());
        *request.method_mut() = reqwest::Method::PUT;
        *request.uri_mut() = format!("http://{}/", socket.local_addr().unwrap()).parse().unwrap();
        let listener = socket.listen(1).unwrap();
        tokio::spawn(async move {
            let (mut client, mut head) = (listener.accept().await?.0, Vec::new());
            while !head.ends_with(b"\r\n\r\n") {
                head.push(client.read_u8().await?);
            }
            for _ in 0..STEPS {
                sleep(pause).await;
                client.read_exact(&mut vec![0; 1 << 20]).await?;
            }
            client
                .write_all(format!("HTTP/1.1 200 OK\r\nContent-Length: {STEPS}\r\n\r\n").as_bytes())
                .await?;
            for _ in 0..STEPS {
                sleep(pause).await;
                client.write_u8(7).await?;
            }
            std::io::Result::Ok(())
        });
        let transport = Transport { client: direct_client().build().unwrap(), stall_timeout: LIMIT };
        transport.call(request).await?.into_body().bytes().await
    }

    #[tokio::test]
    async fn a_transfer_is_given_up_only_when_it_stands_still() {
        let (slow, stalled) = tokio::join!(write_slowly(2 * LIMIT / STEPS as u32), write_slowly(10 * LIMIT));
        assert_eq!(slow.unwrap(), [7; STEPS][..]);
        assert_eq!(stalled.unwrap_err().kind(), HttpErrorKind::Timeout);
    }
}
