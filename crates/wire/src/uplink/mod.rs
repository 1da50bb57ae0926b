//! A worker's link to other machines, which its jobs share by rank.
//!
//! What has been written to a socket leaves in whatever order the network likes, and a long queue there delays or drops
//! every round of every job. So a long message, of gates or of outputs, first waits here for a [`Ticket`]. Tickets go to
//! the most urgent job, whenever the bytes that are not yet acknowledged would soon run out (`windows.rs`).
//!
//! Traffic within one machine crosses no link, and is not held up.

mod windows;

use std::io;
use std::net::IpAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Weak, mpsc};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use socket2::{SockRef, Socket};
use tokio::sync::{Notify, oneshot};

use self::windows::{Flight, Windows};
use crate::mesh::threads::Threads;
use crate::{Channel, tcp, vital};

/// A message up to this long delays nobody, and never waits.
pub const SHORT_MESSAGE_BYTES: usize = 16 << 10;
/// Jobs of this rank and beyond are equals.
pub const LAST_RANK: usize = 31;
/// How often the kernel is asked what has been acknowledged, while anything is in flight.
const POLL: Duration = Duration::from_millis(1);
/// How often a thread that waits for a ticket looks whether its attempt was cancelled.
const CANCEL_POLL: Duration = Duration::from_millis(50);
/// A job that has sent nothing for this long needs no short queue.
const RECENT_MS: u64 = 100;

/// One job's place in the order, from 0. A change also moves its messages that wait.
#[derive(Default)]
pub struct Rank(AtomicUsize);

impl Rank {
    /// The place.
    pub fn get(&self) -> usize {
        self.0.load(Relaxed)
    }

    /// Gives it another.
    pub fn set(&self, rank: usize) {
        self.0.store(rank.min(LAST_RANK), Relaxed);
    }
}

/// Room for one message. It is free again when it is dropped, or when the bytes on which it was spent are acknowledged.
pub struct Ticket {
    flight: Arc<Flight>,
    bytes: u64,
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.flight.bytes.fetch_sub(self.bytes, Relaxed);
    }
}

/// A connection to another machine, whose acknowledgments are counted. It stays open for as long as this lasts.
pub struct Watched {
    socket: Socket,
    to: IpAddr,
    flight: Arc<Flight>,
    /// What has been spent here, and is still in flight.
    owed_bytes: AtomicU64,
    /// The kernel's count at the last look.
    acknowledged_bytes: AtomicU64,
}

impl Watched {
    /// The machine at the other end.
    pub fn to(&self) -> IpAddr {
        self.to
    }

    /// To be called just before the ticket's message is written to this connection.
    pub fn spend(&self, mut ticket: Ticket) {
        self.flight.bytes.fetch_add(ticket.bytes, Relaxed);
        self.owed_bytes.fetch_add(ticket.bytes, Relaxed);
        ticket.flight.bytes.fetch_sub(std::mem::take(&mut ticket.bytes), Relaxed);
    }

    fn poll(&self) {
        let owed = self.owed_bytes.load(Relaxed);
        if let Some(delivery) = (owed > 0).then(|| tcp::delivery(&(&self.socket).into())).flatten() {
            // The kernel also counts headers and short messages, so nothing stays owed for ever.
            let before = self.acknowledged_bytes.swap(delivery.acknowledged_bytes, Relaxed);
            let bytes = owed.min(delivery.acknowledged_bytes - before);
            self.owed_bytes.fetch_sub(bytes, Relaxed);
            self.flight.note_acknowledged(bytes, delivery.round_trip);
        }
    }
}

impl Drop for Watched {
    fn drop(&mut self) {
        self.flight.bytes.fetch_sub(*self.owed_bytes.get_mut(), Relaxed);
    }
}

/// One worker's link.
pub struct Uplink {
    shared: Arc<Shared>,
    _thread: Threads,
}

struct Shared {
    started: Instant,
    /// Until then, no lock is taken.
    has_watched: AtomicBool,
    watched: Mutex<Vec<Weak<Watched>>>,
    windows: Mutex<Windows>,
    /// For each rank, until when it counts as sending, in milliseconds since `started`.
    sends_until_ms: [AtomicU64; LAST_RANK + 1],
    asked: Notify,
}

impl Shared {
    fn now_ms(&self) -> u64 {
        self.started.elapsed().as_millis() as u64
    }

    /// The most urgent rank that has lately sent anything.
    fn leader(&self) -> usize {
        let now_ms = self.now_ms();
        self.sends_until_ms.iter().position(|until| until.load(Relaxed) > now_ms).unwrap_or(LAST_RANK)
    }

    async fn keep_polling(&self) {
        loop {
            tokio::time::sleep(POLL).await;
            self.watched.lock().retain(|watched| watched.upgrade().inspect(|it| it.poll()).is_some());
            let is_busy = self.windows.lock().review(self.leader(), Instant::now());
            if !is_busy {
                self.asked.notified().await;
            }
        }
    }
}

impl Uplink {
    pub(crate) fn start() -> io::Result<Self> {
        let (has_watched, watched, sends_until_ms, asked) = Default::default();
        let (started, thread) = (Instant::now(), Threads::start("uplink", 1, 0)?);
        let windows = Mutex::new(Windows::new(started));
        let shared = Arc::new(Shared { started, has_watched, watched, windows, sends_until_ms, asked });
        let polled = shared.clone();
        thread.spawn(async move || vital::task(polled.keep_polling()).await);
        Ok(Self { shared, _thread: thread })
    }

    /// For a connection of [`crate::Service::Fetch`] that was accepted. `None` if it crosses no link.
    pub fn watch_answers(&self, channel: &mut Channel) -> Option<Arc<Watched>> {
        self.watch((&channel.socket.take()?).into())
    }

    pub(crate) fn watch(&self, socket: SockRef) -> Option<Arc<Watched>> {
        let (from, to) =
            (socket.local_addr().ok()?.as_socket()?.ip(), socket.peer_addr().ok()?.as_socket()?.ip());
        if from == to || to.is_loopback() { None } else { self.watch_as(to, socket) }
    }

    fn watch_as(&self, to: IpAddr, socket: SockRef) -> Option<Arc<Watched>> {
        let (delivery, socket) = (tcp::delivery(&socket)?, socket.try_clone().ok()?);
        let flight = self.shared.windows.lock().flight_to(to);
        flight.note_acknowledged(0, delivery.round_trip);
        let (owed_bytes, acknowledged_bytes) = (0.into(), delivery.acknowledged_bytes.into());
        let watched = Arc::new(Watched { socket, to, flight, owed_bytes, acknowledged_bytes });
        let mut all = self.shared.watched.lock();
        all.retain(|other| other.strong_count() > 0);
        all.push(Arc::downgrade(&watched));
        self.shared.has_watched.store(true, Relaxed);
        Some(watched)
    }

    /// Waits until a job of `rank` may send `bytes` to the machine at `to`. It gives `None` if the message needs no ticket.
    pub async fn ticket(&self, to: IpAddr, rank: &Arc<Rank>, bytes: usize) -> Option<Ticket> {
        let (give, given) = self.needs_ticket(rank, bytes).then(oneshot::channel)?;
        self.ask(to, rank, bytes, move |ticket| _ = give.send(ticket));
        given.await.ok()
    }

    /// The same on a thread that may block. If it has to, it calls `goes_on` first, and then now and again.
    pub fn ticket_blocking(
        &self,
        to: IpAddr,
        rank: &Arc<Rank>,
        bytes: usize,
        goes_on: impl Fn() -> bool,
    ) -> Option<Ticket> {
        let (give, given) = self.needs_ticket(rank, bytes).then(|| mpsc::sync_channel(1))?;
        self.ask(to, rank, bytes, move |ticket| _ = give.send(ticket));
        let mut wait = Duration::ZERO;
        loop {
            match given.recv_timeout(wait) {
                Err(mpsc::RecvTimeoutError::Timeout) if goes_on() => wait = CANCEL_POLL,
                ticket => return ticket.ok(),
            }
        }
    }

    /// It also notes that the job sends.
    fn needs_ticket(&self, rank: &Rank, bytes: usize) -> bool {
        let crosses_links = self.shared.has_watched.load(Relaxed);
        if crosses_links {
            self.shared.sends_until_ms[rank.get()].store(self.shared.now_ms() + RECENT_MS, Relaxed);
        }
        crosses_links && bytes > SHORT_MESSAGE_BYTES
    }

    fn ask(&self, to: IpAddr, rank: &Arc<Rank>, bytes: usize, give: impl FnOnce(Ticket) + Send + 'static) {
        let (leader, now) = (self.shared.leader(), Instant::now());
        self.shared.windows.lock().ask(to, rank, (bytes as u64, Box::new(give)), leader, now);
        self.shared.asked.notify_one();
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn room_comes_back_as_the_kernel_counts_and_goes_to_the_most_urgent() {
        let (uplink, listener) = (Uplink::start().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        let mut near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut far, message) = (listener.accept().unwrap().0, vec![0; 200_000]);
        assert!(uplink.watch((&near).into()).is_none(), "it stays within this machine");
        let to = IpAddr::from([10, 0, 0, 1]);
        let watched = uplink.watch_as(to, (&near).into()).unwrap();
        let ranked = |rank: usize| Arc::new(Rank(rank.into()));
        let first = uplink.ticket_blocking(to, &ranked(3), message.len(), || panic!("the link is idle"));
        assert!(uplink.ticket_blocking(to, &ranked(3), 100, || panic!("it is short")).is_none());
        assert!(
            uplink.ticket_blocking(to, &ranked(0), message.len(), || false).is_none(),
            "it was cancelled"
        );

        let (give, given) = mpsc::channel();
        for rank in [2, 1] {
            let give = give.clone();
            uplink.ask(to, &ranked(rank), message.len(), move |_| give.send(rank).unwrap());
        }
        watched.spend(first.unwrap());
        std::thread::scope(|scope| {
            scope.spawn(|| far.read_exact(&mut message.clone()).unwrap());
            near.write_all(&message).unwrap();
        });
        assert!(given.iter().take(2).eq([1, 2]));
        while watched.flight.bytes.load(Relaxed) > 0 {
            std::thread::sleep(POLL);
        }
    }
}
