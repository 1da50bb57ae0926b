//! Long-lived connections to one worker. There are several, so that TLS uses several cores.

use std::io::{IoSlice, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rustls::ClientConnection;
use tokio_rustls::TlsConnector;

use super::threads::Threads;
use super::{Address, BAND_LIMITS, Greeting, Header, READER_NICENESS};
use crate::endpoint::HANDSHAKE_TIMEOUT;
use crate::{Endpoint, Party, Peer, PublicKey, Role, WireError, stretched, tcp, tls};

/// A worker that takes no byte for this long is given up.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
/// How much is encrypted before it is written: little enough to stay in the cache.
const WRITE_BYTES: usize = 256 << 10;
/// How often a thread that waits for a connection looks whether its attempt was cancelled.
const CANCEL_POLL: Duration = Duration::from_millis(50);
/// The connections to a worker are closed when they have not been used for this long, or for the shorter time if there
/// are connections to more than [`USUAL_PEERS`] workers.
const FORGET_AFTER: Duration = Duration::from_secs(3600);
const FORGET_SURPLUS_AFTER: Duration = Duration::from_secs(20);
const USUAL_PEERS: usize = 8;
/// Small messages are soon written, so they need few connections.
const SMALL_POOL_SIZE: usize = 2;
/// The buffers at both ends of a connection.
const CONNECTION_BYTES: usize = 512 << 10;
/// Messages up to this long have connections of their own, so that they never wait behind long ones.
const SMALL_MESSAGE_BYTES: usize = 16 << 10;

/// What all of a worker's pools dial with.
pub(super) struct Dialler {
    pub endpoint: Endpoint,
    pub from: Address,
    pub thread: Threads,
}

/// All connections to one worker: for each band, a pool for long messages and one for small.
pub(super) struct Pools([[Arc<Pool>; 2]; BAND_LIMITS.len() + 1]);

impl Pools {
    pub fn new(dialler: &Arc<Dialler>, (party, to): (Party, Address), size: usize) -> Arc<Self> {
        let pool = |band: usize, size: usize| {
            let state = Mutex::new(State { idle: Vec::new(), count: 0, last_used: Instant::now() });
            let route = Route { party, to, niceness: READER_NICENESS[band] };
            Arc::new(Pool { dialler: dialler.clone(), route, size, state, changed: Condvar::new() })
        };
        let pools = Self(std::array::from_fn(|band| [pool(band, size), pool(band, SMALL_POOL_SIZE)]));
        // A connection takes two round trips, which no urgent gate should wait for.
        for pool in pools.0[..BAND_LIMITS.len()].iter().flatten() {
            pool.fill(&mut pool.state.lock());
        }
        Arc::new(pools)
    }

    /// The pool for a message of `len` bytes from the calling thread.
    pub fn choose(&self, len: usize) -> &Arc<Pool> {
        // On Linux, each thread has its own.
        let niceness = rustix::process::getpriority_process(None).unwrap_or(0);
        &self.0[BAND_LIMITS.partition_point(|&limit| limit <= niceness)]
            [usize::from(len <= SMALL_MESSAGE_BYTES)]
    }

    /// The memory of the connections with the usual number of workers, if pools have this `size`.
    pub fn usual_bytes(size: usize) -> usize {
        USUAL_PEERS * (BAND_LIMITS.len() + 1) * (size + SMALL_POOL_SIZE) * CONNECTION_BYTES
    }

    /// Closes the idle connections, and tells the other end that nothing is amiss.
    pub fn part(&self) {
        for pool in self.0.iter().flatten() {
            let mut state = pool.state.lock();
            state.count -= state.idle.len();
            for mut connection in state.idle.drain(..) {
                // If the peer has stopped reading, it is lost in any case.
                _ = connection.socket.set_nonblocking(true);
                _ = connection.write(&Header::FAREWELL.to_bytes(), &[]);
            }
        }
    }

    /// Returns the number of connections.
    #[cfg(test)]
    pub fn await_all_dials(&self) -> usize {
        self.0.iter().flatten().inspect(|pool| pool.await_dials()).map(|pool| pool.size).sum()
    }

    /// Whether to close these connections, while there are some to so many `peers`.
    pub fn are_forgotten(pools: &Arc<Self>, peers: usize) -> bool {
        let limit = if peers > USUAL_PEERS { FORGET_SURPLUS_AFTER } else { FORGET_AFTER };
        // Every attempt begins with a small message at its worker's own priority.
        Arc::strong_count(pools) == 1 && pools.choose(0).state.lock().last_used.elapsed() > limit
    }
}

struct Route {
    party: Party,
    to: Address,
    /// Of the reader.
    niceness: u8,
}

impl Route {
    fn peer(&self) -> Peer {
        Peer { party: self.party, role: Role::Worker }
    }
}

pub(super) struct Pool {
    dialler: Arc<Dialler>,
    route: Route,
    size: usize,
    state: Mutex<State>,
    changed: Condvar,
}

struct State {
    idle: Vec<Connection>,
    /// Idle, in use or being made.
    count: usize,
    last_used: Instant,
}

impl Pool {
    fn fill(self: &Arc<Self>, state: &mut State) {
        for _ in state.count..self.size {
            let pool = self.clone();
            self.dialler.thread.spawn(async move || pool.give_back(Connection::dial(&pool).await.ok()));
            state.count += 1;
        }
    }

    #[cfg(test)]
    pub fn await_dials(self: &Arc<Self>) {
        let mut state = self.state.lock();
        self.fill(&mut state);
        self.changed.wait_while(&mut state, |state| state.idle.len() < state.count);
    }

    pub fn send(
        self: &Arc<Self>,
        head: &[u8],
        body: &[&[u8]],
        cancelled: impl Fn() -> bool,
    ) -> Result<(), WireError> {
        let mut connection = self.borrow(cancelled)?;
        let trusted = self.dialler.endpoint.revocations().check(&self.route.peer(), &connection.peer_key);
        let written = trusted.and_then(|()| connection.write(head, body));
        if written.is_err() {
            // Whatever broke this one has broken the others, and each would cost an attempt to find that out.
            let mut state = self.state.lock();
            state.count -= std::mem::take(&mut state.idle).len();
        }
        self.give_back(written.is_ok().then_some(connection));
        written
    }

    fn borrow(self: &Arc<Self>, cancelled: impl Fn() -> bool) -> Result<Connection, WireError> {
        let mut state = self.state.lock();
        if state.idle.is_empty() {
            self.fill(&mut state);
        }
        while state.count > 0 && !cancelled() {
            // The one used last has the widest TCP window.
            if let Some(connection) = state.idle.pop() {
                return Ok(connection);
            }
            self.changed.wait_for(&mut state, CANCEL_POLL);
        }
        Err(WireError::Closed)
    }

    /// Returns a connection, or tells that one is no more.
    fn give_back(&self, connection: Option<Connection>) {
        let mut state = self.state.lock();
        state.last_used = Instant::now();
        match connection {
            Some(connection) => state.idle.push(connection),
            None => state.count -= 1,
        }
        drop(state);
        self.changed.notify_one();
    }
}

/// It carries messages one way only, so the writer needs no lock against a reader.
struct Connection {
    tls: ClientConnection,
    socket: TcpStream,
    peer_key: PublicKey,
}

impl Connection {
    async fn dial(pool: &Pool) -> Result<Self, WireError> {
        let Dialler { endpoint, from, .. } = &*pool.dialler;
        let (peer, address) = (pool.route.peer(), pool.route.to.socket);
        if !endpoint.network().parties[peer.party].may_have_worker_at(address.ip()) {
            tracing::warn!(%address, party = peer.party, "told to dial outside the party's worker networks");
            return Err(WireError::Refused(format!("{peer} cannot be at {address}")));
        }
        let handshake = async {
            let socket = tokio::net::TcpStream::connect(address).await?;
            tcp::configure_for_gates((&socket).into())?;
            TlsConnector::from(endpoint.dialling[peer.party].clone())
                .connect(tls::server_name(&peer), socket)
                .await
        };
        let (socket, mut tls) =
            tokio::time::timeout(stretched(HANDSHAKE_TIMEOUT), handshake).await??.into_inner();
        let socket = socket.into_std()?;
        socket.set_nonblocking(false)?;
        socket.set_write_timeout(Some(stretched(WRITE_TIMEOUT)))?;
        // Otherwise a connection that was cut with bytes in flight would swallow messages for a quarter of an hour.
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&socket).set_tcp_user_timeout(Some(stretched(WRITE_TIMEOUT)))?;
        let (_, peer_key) = tls::authenticated(&tls)?;
        let admitted = endpoint.revocations().admit(&peer, &peer_key);
        admitted.inspect_err(|error| tracing::warn!(%address, %error, "no gates are sent there"))?;
        tls.set_buffer_limit(None);
        tokio::time::sleep_until(endpoint.shaper.connected(&peer).into()).await;

        let mut connection = Self { tls, socket, peer_key };
        let greeting = Greeting { version: crate::engine(), from: *from, niceness: pool.route.niceness };
        let greeting = postcard::to_stdvec(&greeting)?;
        // The socket's buffer is empty, so this does not block.
        connection.write(&[greeting.len() as u8], &[&greeting])?;
        Ok(connection)
    }

    fn write(&mut self, head: &[u8], body: &[&[u8]]) -> Result<(), WireError> {
        let (mut pieces, mut bytes) = (vec![IoSlice::new(head)], 0);
        for piece in body.iter().flat_map(|part| part.chunks(WRITE_BYTES)) {
            if bytes + piece.len() > WRITE_BYTES {
                self.write_at_once(&std::mem::take(&mut pieces))?;
                bytes = 0;
            }
            pieces.push(IoSlice::new(piece));
            bytes += piece.len();
        }
        self.write_at_once(&pieces)
    }

    fn write_at_once(&mut self, pieces: &[IoSlice<'_>]) -> Result<(), WireError> {
        let taken = self.tls.writer().write_vectored(pieces)?;
        assert_eq!(
            taken,
            pieces.iter().map(|piece| piece.len()).sum::<usize>(),
            "the TLS buffer has no limit"
        );
        while self.tls.wants_write() {
            match self.tls.write_tls(&mut self.socket) {
                Err(error) if error.kind() != std::io::ErrorKind::Interrupted => return Err(error.into()),
                _ => {}
            }
        }
        Ok(())
    }
}
