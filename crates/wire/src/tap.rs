//! A relay for tests that holds the keys of both ends of a connection, and so can record or change every frame.
//! Never in the shipped binary.

use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::channel::{REFUSAL, SIGNALS};
use crate::mesh::{Header, Tag};
use crate::{Endpoint, Peer, Service, WireError, random_bytes, tcp, tls};

/// The way that a frame is going.
#[derive(Clone)]
pub struct Path {
    /// Its sender.
    pub from: Peer,
    /// Its receiver.
    pub to: Peer,
    /// What the connection is for, unless it carries gates.
    pub service: Option<Service>,
    /// Whether the sender is the end that dialled.
    pub from_caller: bool,
    /// Tells the connection from all others. It is the same in both directions.
    pub connection: u64,
    out: mpsc::UnboundedSender<Vec<u8>>,
}

/// One message, in the clear.
#[derive(Clone)]
pub struct Frame {
    header: Option<Header>,
    /// What the sender's code handed over.
    pub body: Vec<u8>,
}

impl Frame {
    /// For gate traffic: the attempt, the lane, and how many came before it there.
    pub fn place(&self) -> Option<(Tag, u8, u32)> {
        self.header.as_ref().map(|header| (header.tag, header.lane, header.number))
    }

    /// Another message in this one's place.
    pub fn with_body(&self, body: Vec<u8>) -> Self {
        Self { header: self.header.clone(), body }
    }
}

impl Path {
    /// Passes a frame to the receiver.
    pub fn send(&self, Frame { header, body }: Frame) {
        let len = body.len() as u32;
        let head = header.map_or(len.to_le_bytes().to_vec(), |it| Header { len, ..it }.to_bytes().to_vec());
        // The connection may have ended.
        _ = self.out.send([head, body].concat());
    }
}

type Keys = Arc<dyn Fn(&Peer) -> Option<Endpoint> + Send + Sync>;
type Handler = Arc<dyn Fn(&Path, Frame) + Send + Sync>;

/// Stands before one listener of one node.
pub struct Relay {
    /// The node.
    pub node: Peer,
    /// Where it really listens.
    pub address: SocketAddr,
    /// Whether that is for gates.
    pub gates: bool,
    /// The credentials of the node, or of a caller.
    pub keys: Keys,
    /// Gets every frame. Only what it sends on arrives.
    pub handle: Handler,
    /// The connections. Clear it to cut them.
    pub connections: Arc<Mutex<JoinSet<Result<(), WireError>>>>,
}

impl Relay {
    /// Relays what comes to `listener`, for ever.
    pub async fn run(self, listener: TcpListener) {
        let relay = Arc::new(self);
        while let Ok((stream, _)) = listener.accept().await {
            let mut connections = relay.connections.lock();
            while connections.try_join_next().is_some() {}
            connections.spawn(relay.clone().connection(stream));
        }
    }

    fn keys_of(&self, peer: &Peer) -> Result<Endpoint, WireError> {
        (self.keys)(peer).ok_or(WireError::Closed)
    }

    async fn connection(self: Arc<Self>, front: TcpStream) -> Result<(), WireError> {
        let back = TcpStream::connect(self.address).await?;
        [&front, &back].into_iter().try_for_each(|stream| tcp::configure_for_gates(stream.into()))?;
        let mut front = TlsAcceptor::from(self.keys_of(&self.node)?.server().1.clone()).accept(front).await?;
        let (caller, _) = tls::authenticated(front.get_ref().1)?;
        let connector = TlsConnector::from(self.keys_of(&caller)?.dialling[self.node.party].clone());
        let mut back = connector.connect(tls::server_name(&self.node), back).await?;

        let (greeting, service) = if self.gates {
            let len = front.read_u8().await?;
            ([vec![len], read(&mut front, len.into()).await?].concat(), None)
        } else {
            // The version and the service: two frames of one byte.
            let bytes = read(&mut front, 10).await?;
            let service = postcard::from_bytes(&bytes[9..])?;
            (bytes, Some(service))
        };
        back.write_all(&greeting).await?;
        back.flush().await?;
        let ((from_front, to_front), (from_back, to_back)) =
            (tokio::io::split(front), tokio::io::split(back));
        let connection = u64::from_le_bytes(random_bytes());
        let path = |from: &Peer, to: &Peer, from_caller| {
            let (out, queued) = mpsc::unbounded_channel();
            (Path { from: from.clone(), to: to.clone(), service, from_caller, connection, out }, queued)
        };
        tokio::select! {
            end = self.pass(from_front, to_back, path(&caller, &self.node, true)) => end,
            end = self.pass(from_back, to_front, path(&self.node, &caller, false)) => end,
        }
    }

    /// One direction of a connection. An empty piece in the queue ends it.
    async fn pass(
        &self,
        mut input: impl AsyncRead + Unpin,
        mut output: impl AsyncWrite + Unpin,
        (path, mut queued): (Path, mpsc::UnboundedReceiver<Vec<u8>>),
    ) -> Result<(), WireError> {
        let reading = async {
            while let Ok(frame) = self.frame(&mut input, &path).await {
                (self.handle)(&path, frame);
            }
            _ = path.out.send(Vec::new());
            std::future::pending().await
        };
        let writing = async {
            while let Some(bytes) = queued.recv().await.filter(|bytes| !bytes.is_empty()) {
                output.write_all(&bytes).await?;
                output.flush().await?;
            }
            Ok(output.shutdown().await?)
        };
        tokio::select! { never = reading => never, end = writing => end }
    }

    async fn frame(&self, input: &mut (impl AsyncRead + Unpin), path: &Path) -> Result<Frame, WireError> {
        if self.gates {
            let header =
                Header::parse(read(input, Header::BYTES).await?.try_into().expect("it is that long"))?;
            return Ok(Frame { body: read(input, header.len as usize).await?, header: Some(header) });
        }
        let mut len = input.read_u32_le().await?;
        while SIGNALS.contains(&len) {
            _ = path.out.send(len.to_le_bytes().to_vec());
            len = input.read_u32_le().await?;
        }
        let body = read(input, (len & !REFUSAL) as usize).await?;
        if len & REFUSAL != 0 {
            _ = path.out.send([len.to_le_bytes().to_vec(), body].concat());
            return Err(WireError::Closed);
        }
        Ok(Frame { header: None, body })
    }
}

async fn read(input: &mut (impl AsyncRead + Unpin), len: usize) -> Result<Vec<u8>, WireError> {
    let mut bytes = vec![0; len];
    input.read_exact(&mut bytes).await?;
    Ok(bytes)
}
