//! Gate traffic between the workers of different parties.
//!
//! An attempt is a thread, and its [`Line`] to the attempt's other two workers blocks. The thread encrypts and
//! writes its own messages, while they are still in its cache, on any idle connection of a small pool. Messages
//! are numbered, so they may take different connections. A few threads read all incoming connections, and sort them
//! into the lines' inboxes.
//!
//! A tag comes from the scheduler, which can have one used twice. So each line also stamps its messages with a
//! random mark, and a line hears only one line of each peer. Otherwise an honest party's late "accept" from one
//! attempt would pass for its verdict on another.

#[cfg(any(test, feature = "testing"))]
pub(crate) mod fuzzing;
mod inbox;
mod pool;
mod reader;
mod records;
mod threads;

use std::collections::HashMap;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::inbox::{Inbox, Inboxes};
use self::pool::{Dialler, Pools};
use self::threads::Threads;
use crate::limits::Guests;
use crate::{Endpoint, PARTIES, Party, WireError, random_bytes};

/// Messages are in order within a lane, and lanes are independent.
pub const LANES: usize = 2;
/// The longest message.
pub const MAX_MESSAGE_BYTES: usize = 4 << 20;
/// Threads share connections only with threads of like priority, in these bands of niceness. One that seldom runs
/// on a busy machine would otherwise hold a connection that a more urgent one needs.
const BAND_LIMITS: [i32; 2] = [4, 6];
/// Of each band's readers. One that stood far above the writers would be woken for every packet.
const READER_NICENESS: [u8; BAND_LIMITS.len() + 1] = [0, 3, 5];

/// Names one attempt's traffic, the same at its three workers.
pub type Tag = [u8; 16];

/// Tells one line from any other with the same tag.
type Mark = [u8; 8];

/// Where one run of one worker takes gate traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Address {
    /// Drawn when it starts, so that a restarted worker is never taken for the old one.
    pub run: u64,
    /// Its listener.
    pub socket: SocketAddr,
}

/// Lowers the calling thread's priority, and that of the threads that it starts from now on.
pub fn lower_priority(niceness: i32) {
    // Elsewhere the call would slow the whole process. Where it fails, work merely competes as equals.
    if cfg!(target_os = "linux") {
        _ = rustix::process::nice(niceness);
    }
}

/// One worker's connections to the other parties' workers.
pub struct Mesh {
    dialler: Arc<Dialler>,
    _listener: Threads,
    inboxes: Arc<Inboxes>,
    pool_size: usize,
    pools: Mutex<HashMap<(Party, Address), Arc<Pools>>>,
}

impl Mesh {
    /// Starts to accept gate traffic on `listener`, which peers reach as `advertised`. The more
    /// `cores` the worker has, the more connections it keeps to each peer.
    pub fn start(
        endpoint: &Endpoint,
        listener: TcpListener,
        advertised: SocketAddr,
        cores: usize,
    ) -> Result<Self, WireError> {
        let address = Address { socket: advertised, run: u64::from_le_bytes(random_bytes()) };
        let inboxes = Arc::new(Inboxes::default());
        let pool_size = cores.clamp(2, 8);
        // A thread decrypts far more than a core's gates send.
        let readers = cores.div_ceil(2).max(1);
        let _listener =
            reader::accept(endpoint.clone(), listener, Guests::default(), Arc::downgrade(&inboxes), readers)?;
        let thread = Threads::start("gate dialler", 1, 0)?;
        let dialler = Arc::new(Dialler { endpoint: endpoint.clone(), from: address, thread });
        Ok(Self { dialler, _listener, inboxes, pool_size, pools: Mutex::default() })
    }

    /// What peers need in order to reach this worker.
    pub fn address(&self) -> Address {
        self.dialler.from
    }

    /// Breaks all lines to a worker, and gives up the connections to it. Later lines dial afresh.
    pub fn hang_up(&self, party: Party, worker: Address) {
        self.pools.lock().remove(&(party, worker));
        self.inboxes.lost(party, worker);
    }

    /// The memory to set aside for its connections.
    pub fn memory_bytes(&self) -> u64 {
        Pools::usual_bytes(self.pool_size) as u64
    }

    /// Opens the line of the attempt `tag` to `workers`, one of each party. A peer that gets more than
    /// `ahead_bytes` ahead of what was read breaks it.
    pub fn open(&self, tag: Tag, workers: [Address; PARTIES], ahead_bytes: usize) -> Line {
        let own = self.dialler.endpoint.party();
        let mut pools = self.pools.lock();
        let peers = pools.len();
        pools.extract_if(|_, pools| Pools::are_forgotten(pools, peers)).for_each(|(_, pools)| pools.part());
        let mut pools_to = |party| {
            let new = || Pools::new(&self.dialler, (party, workers[party]), self.pool_size);
            pools.entry((party, workers[party])).or_insert_with(new).clone()
        };
        Line {
            tag,
            mark: random_bytes(),
            pools: std::array::from_fn(|party| (party != own).then(|| pools_to(party))),
            sent: Default::default(),
            inbox: self.inboxes.open(tag, workers, ahead_bytes),
            inboxes: self.inboxes.clone(),
        }
    }
}

/// One attempt's messages to and from its two peers.
pub struct Line {
    tag: Tag,
    mark: Mark,
    /// For each other party.
    pools: [Option<Arc<Pools>>; PARTIES],
    sent: [[AtomicU32; LANES]; PARTIES],
    inbox: Arc<Inbox>,
    inboxes: Arc<Inboxes>,
}

impl Line {
    /// Sends a message. It waits only while every connection to that worker is busy.
    pub fn send(&self, to: Party, lane: u8, message: &[u8]) -> Result<(), WireError> {
        self.send_joined(to, lane, &[message])
    }

    /// The same for a message that is `parts`, end to end.
    pub fn send_joined(&self, to: Party, lane: u8, parts: &[&[u8]]) -> Result<(), WireError> {
        let len: usize = parts.iter().map(|part| part.len()).sum();
        assert!(len <= MAX_MESSAGE_BYTES);
        let pools = self.pools[to].as_ref().expect("a party sends nothing to itself");
        let number = self.sent[to][usize::from(lane)].fetch_add(1, Ordering::Relaxed);
        let header = Header { tag: self.tag, mark: self.mark, lane, number, len: len as u32 };
        pools.choose(len).send(&header.to_bytes(), parts, || self.inbox.is_closed())
    }

    /// Waits for the next message on a lane, for at most `timeout`.
    pub fn recv(&self, from: Party, lane: u8, timeout: Duration) -> Result<Bytes, WireError> {
        self.inbox.take(from, lane, timeout)
    }

    /// Whether [`Line::recv`] would find a message at once.
    pub fn has_next(&self, from: Party, lane: u8) -> bool {
        self.inbox.has_next(from, lane)
    }

    /// Waits for the last of the next so many messages, for at most `timeout`. The earlier ones do not wake the thread.
    pub fn wait(&self, from: Party, lane: u8, messages: u32, timeout: Duration) {
        self.inbox.wait(from, lane, messages, timeout);
    }

    /// Whether it has been closed, or has broken.
    pub fn is_closed(&self) -> bool {
        self.inbox.is_closed()
    }

    /// Makes every `send` and `recv` fail, those that are waiting too.
    pub fn close(&self) {
        self.inbox.close();
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        self.inboxes.remove(&self.tag, &self.inbox);
    }
}

/// The first thing on a connection.
#[derive(Serialize, Deserialize)]
struct Greeting {
    version: u32,
    from: Address,
    /// How far the reader should lower its priority.
    niceness: u8,
}

/// What comes before each message.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Header {
    pub tag: Tag,
    pub mark: Mark,
    pub lane: u8,
    pub number: u32,
    pub len: u32,
}

impl Header {
    pub const BYTES: usize = 33;
    /// The last on a connection that is closed for being idle. No message has been lost, so no line breaks.
    pub const FAREWELL: Self = Self { tag: [0; 16], mark: [0; 8], lane: 0, number: u32::MAX, len: 0 };

    pub fn to_bytes(&self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        bytes[..16].copy_from_slice(&self.tag);
        bytes[16..24].copy_from_slice(&self.mark);
        bytes[24] = self.lane;
        bytes[25..29].copy_from_slice(&self.number.to_le_bytes());
        bytes[29..].copy_from_slice(&self.len.to_le_bytes());
        bytes
    }

    pub fn parse(bytes: [u8; Self::BYTES]) -> Result<Self, WireError> {
        let [tag @ .., m0, m1, m2, m3, m4, m5, m6, m7, lane, n0, n1, n2, n3, l0, l1, l2, l3] = bytes;
        let (number, len) = (u32::from_le_bytes([n0, n1, n2, n3]), u32::from_le_bytes([l0, l1, l2, l3]));
        if usize::from(lane) >= LANES || len as usize > MAX_MESSAGE_BYTES {
            return Err(WireError::Malformed(format!("{len} bytes on lane {lane}")));
        }
        Ok(Self { tag, mark: [m0, m1, m2, m3, m4, m5, m6, m7], lane, number, len })
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;
    use crate::testing::World;
    use crate::{Peer, PublicKey, Role, Shaping};

    const LONG: Duration = Duration::from_secs(60);

    fn three() -> ([Mesh; PARTIES], [Address; PARTIES]) {
        let world = World::new(vec![]);
        let meshes: [_; PARTIES] = std::array::from_fn(|party| {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let address = listener.local_addr().unwrap();
            Mesh::start(&world.node(party, Role::Worker), listener, address, 4).unwrap()
        });
        let addresses = meshes.each_ref().map(Mesh::address);
        (meshes, addresses)
    }

    #[test]
    fn lanes_keep_their_order_across_connections() {
        let (meshes, addresses) = three();
        let message = |attempt: u8, n: usize| vec![attempt ^ n as u8; [0, 7, 300_000][n % 3]];
        std::thread::scope(|scope| {
            for (attempt, party) in (0..8).flat_map(|attempt| (0..PARTIES).map(move |party| (attempt, party)))
            {
                let mesh = &meshes[party];
                scope.spawn(move || {
                    let (next, previous) = ((party + 1) % PARTIES, (party + 2) % PARTIES);
                    lower_priority(3 * i32::from(attempt));
                    let line = mesh.open([attempt; 16], addresses, 1 << 30);
                    line.send(previous, 0, b"here").unwrap();
                    line.recv(next, 0, LONG).unwrap();
                    (0..20).for_each(|n| line.send(next, 1, &message(attempt, n)).unwrap());
                    (0..20)
                        .for_each(|n| assert_eq!(line.recv(previous, 1, LONG).unwrap(), message(attempt, n)));
                });
            }
        });
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_worker_has_no_more_threads_for_many_peers_than_for_two() {
        let ([a, b, _c], mut addresses) = three();
        let threads = || std::fs::read_dir("/proc/self/task").unwrap().count();
        let before = threads();
        let greet = |run: u8| {
            // To the sender, each run is another worker, which gets connections of its own.
            addresses[1].run = run.into();
            let lines = [&a, &b].map(|mesh| mesh.open([run; 16], addresses, 1000));
            lines[0].send(1, 0, &[run]).unwrap();
            assert_eq!(lines[1].recv(0, 0, LONG).unwrap(), [run][..]);
            lines
        };
        let _open = Vec::from_iter((0..12).map(greet));
        assert_eq!(threads(), before);
    }

    /// See journal/bugs/X4600.
    #[test]
    fn closing_idle_connections_breaks_no_line_that_the_peer_has_just_opened() {
        let guests = Guests::default();
        let (_listening, inbox, line) = counted(&guests);
        let (pools, connections) = (line.pools[1].clone().unwrap(), guests.admit(&SENDER, 1).unwrap());
        let dialled = pools.await_all_dials();
        // The count has this test's own place and the table's too.
        let await_open = |count: usize| {
            while Arc::strong_count(&connections) != count + 2 {
                std::thread::sleep(Duration::from_millis(5));
            }
        };
        await_open(dialled);
        pools.part();
        await_open(0);
        line.send(1, 0, b"again").unwrap();
        assert_eq!(inbox.take(0, 0, LONG).unwrap(), &b"again"[..]);
    }

    #[test]
    fn a_line_hears_one_line_of_each_peer() {
        let ([a, b, _c], addresses) = three();
        let listener = b.open([1; 16], addresses, 1000);
        for (lane, message) in [(1, b"stale"), (0, b"fresh")] {
            a.open([1; 16], addresses, 0).send(1, lane, message).unwrap();
        }
        assert_eq!(listener.recv(0, 0, LONG).unwrap(), &b"fresh"[..]);
        assert!(matches!(listener.recv(0, 1, LONG), Err(WireError::Closed)));
    }

    /// Party 2's worker, which reads revocations from `list`, and a worker of party 1 with its key.
    fn honest_and_thief(world: &World, list: &Path) -> ([Mesh; 2], [Address; PARTIES], PublicKey) {
        let stolen = world.credential(1, Role::Worker);
        let nodes = [(world.credential(2, Role::Worker), Some(list.to_owned())), (stolen.clone(), None)];
        let meshes = nodes.map(|(credential, list)| {
            let endpoint =
                Endpoint::node_with_revocations(&world.network, &credential, Shaping::default(), list);
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let address = listener.local_addr().unwrap();
            Mesh::start(&endpoint.unwrap(), listener, address, 2).unwrap()
        });
        let nobody = Address { run: 0, socket: ([127, 0, 0, 1], 1).into() };
        let addresses = [nobody, meshes[1].address(), meshes[0].address()];
        (meshes, addresses, stolen.key.public())
    }

    /// A line on which gates have passed both ways, and whose end at party 1 has been revoked since.
    fn revoked_in_use(check: impl FnOnce(&Mesh, [Address; PARTIES], Line, Line)) {
        let (world, list) = (World::new(vec![]), tempfile::NamedTempFile::new().unwrap());
        let ([honest, thief], addresses, stolen) = honest_and_thief(&world, list.path());
        let (line, thiefs_line) =
            (honest.open([1; 16], addresses, 1000), thief.open([1; 16], addresses, 1000));
        // The connection that carries this is then used next, and not one that is still being made.
        thiefs_line.pools[2].as_ref().unwrap().choose(0).await_dials();
        line.send(1, 0, b"before").unwrap();
        thiefs_line.send(2, 0, b"before").unwrap();
        assert!(thiefs_line.recv(2, 0, LONG).is_ok() && line.recv(1, 0, LONG).is_ok());
        std::fs::write(&list, world.revoke(1, stolen).to_string()).unwrap();
        while !honest.dialler.endpoint.revocations().is_revoked(1, &stolen) {
            std::thread::sleep(Duration::from_millis(20));
        }
        check(&honest, addresses, line, thiefs_line);
    }

    #[test]
    fn no_gate_is_sent_to_a_revoked_worker() {
        revoked_in_use(|honest, mut addresses, line, _| {
            // Past the line, which breaks anyway as soon as the thief's own connections are closed.
            let sent =
                line.pools[1].as_ref().unwrap().choose(0).send(&[], &[b"on an open connection"], || false);
            assert!(matches!(sent, Err(WireError::Revoked(_))));
            // The scheduler names the thief as another run of party 1's worker.
            addresses[1].run += 1;
            assert!(honest.open([2; 16], addresses, 1000).send(1, 0, b"on a new connection").is_err());
        });
    }

    #[test]
    fn no_gate_is_taken_from_a_revoked_worker() {
        revoked_in_use(|_, _, line, thiefs_line| {
            // It fails only if the connection has been closed already, for being idle.
            _ = thiefs_line.send(2, 0, b"on an open connection");
            assert!(matches!(line.recv(1, 0, LONG), Err(WireError::Closed)));
        });
    }

    #[test]
    fn an_idle_connection_from_a_revoked_worker_is_closed() {
        revoked_in_use(|_, _, line, _thiefs_line| {
            assert!(matches!(line.recv(1, 0, LONG), Err(WireError::Closed)));
        });
    }

    #[test]
    fn nothing_is_dialled_outside_a_partys_worker_networks() {
        let (mut world, list) = (World::new(vec![]), tempfile::NamedTempFile::new().unwrap());
        world.network.parties[1].worker_networks = vec!["198.51.100.0/24".parse().unwrap()];
        let ([honest, _], mut addresses, _) = honest_and_thief(&world, list.path());
        let inner_service = TcpListener::bind("127.0.0.1:0").unwrap();
        addresses[1].socket = inner_service.local_addr().unwrap();
        assert!(honest.open([1; 16], addresses, 0).send(1, 0, b"gate").is_err());
        inner_service.set_nonblocking(true).unwrap();
        assert!(inner_service.accept().is_err());
    }

    /// The inbox of an attempt at party 1, behind a listener that counts in `guests`; and party 0's line to it.
    fn counted(guests: &Guests) -> (impl Sized + use<>, Arc<Inbox>, Line) {
        let (world, inboxes) = (World::new(vec![]), Arc::new(Inboxes::default()));
        let [near, far] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let [from, to] = [&near, &far].map(|listener| listener.local_addr().unwrap());
        let sender = Mesh::start(&world.node(0, Role::Worker), near, from, 2).unwrap();
        let listener =
            reader::accept(world.node(1, Role::Worker), far, guests.clone(), Arc::downgrade(&inboxes), 1);
        let nobody = Address { run: 0, socket: ([127, 0, 0, 1], 1).into() };
        let addresses = [sender.address(), Address { run: 0, socket: to }, nobody];
        let inbox = inboxes.open([1; 16], addresses, 1 << 30);
        ((inboxes, listener.unwrap()), inbox, sender.open([1; 16], addresses, 0))
    }

    const SENDER: Peer = Peer { party: 0, role: Role::Worker };

    #[test]
    fn a_gate_listener_turns_away_a_party_that_has_too_many_connections() {
        let guests = Guests::default();
        let _all: Vec<_> = (0..100_000).filter_map(|_| guests.admit(&SENDER, 1)).collect();
        let (_inboxes, inbox, line) = counted(&guests);
        // A writer learns only from a later write that it has been hung up on.
        while line.send(1, 0, b"gate").is_ok() {
            assert!(inbox.take(0, 0, Duration::from_millis(10)).is_err());
        }
        assert!(inbox.take(0, 0, Duration::ZERO).is_err());
    }

    #[test]
    fn long_gate_messages_on_their_way_in_share_their_party_s_room() {
        let guests = Guests::default();
        let room = guests.admit(&SENDER, 1).unwrap().incoming.clone();
        let (_inboxes, inbox, line) = counted(&guests);
        let (all, long) = (room.available_permits(), [7; 32 << 10]);
        let others = room.try_acquire_many(all as u32 - 1).unwrap();
        line.send(1, 0, &long).unwrap();
        // One that waits for room takes what there is.
        while room.available_permits() > 0 {
            assert!(inbox.take(0, 0, Duration::from_millis(10)).is_err());
        }
        line.send(1, 1, b"short").unwrap();
        assert!(inbox.take(0, 1, LONG).is_ok() && inbox.take(0, 0, Duration::ZERO).is_err());
        drop(others);
        assert_eq!(inbox.take(0, 0, LONG).unwrap(), &long[..]);
        assert_eq!(room.available_permits(), all);
    }

    #[test]
    fn a_flood_or_a_lost_peer_breaks_the_line() {
        let ([a, b, c], addresses) = three();
        let (flooder, flooded) = (a.open([1; 16], addresses, 0), b.open([1; 16], addresses, 1000));
        flooder.send(1, 0, &[0; 2000]).unwrap();
        assert!(matches!(flooded.recv(0, 1, LONG), Err(WireError::Closed)));

        let (leaver, left) = (c.open([2; 16], addresses, 0), b.open([2; 16], addresses, 1000));
        leaver.send(1, 0, b"last words").unwrap();
        assert!(left.recv(2, 0, LONG).is_ok());
        drop((leaver, c));
        assert!(matches!(left.recv(2, 0, LONG), Err(WireError::Closed)));
    }
}
