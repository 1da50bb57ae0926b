//! Takes messages off incoming connections, on a number of threads that follows the cores and not the peers.

use std::io;
use std::net::{Shutdown, TcpListener};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use tokio::net::TcpStream;
use tokio::time::{Interval, MissedTickBehavior};
use trefoil_bits::Assembly;

use super::inbox::{Inboxes, Message};
use super::records::Records;
use super::threads::Threads;
use super::{Greeting, Header, READER_NICENESS};
use crate::endpoint::{self, HANDSHAKE_TIMEOUT};
use crate::limits::{ConnectionLimits, Guests};
use crate::revocation::RECHECK_PERIOD;
use crate::room::Allowance;
use crate::{Endpoint, Peer, PublicKey, Role, WireError, stretched, tcp, tls, vital};

/// A message of this length goes straight to memory, where its planes can stay.
const LONG_BYTES: usize = 4 << 10;
/// A message that has stood still for so many times [`RECHECK_PERIOD`] gives its room up, and its connection.
const MAX_SILENT_PERIODS: u32 = 120;

/// Accepts connections until the result is dropped, and reads them on so many `threads` for each priority.
pub(super) fn accept(
    endpoint: Endpoint,
    listener: TcpListener,
    guests: Guests,
    inboxes: Weak<Inboxes>,
    threads: usize,
) -> io::Result<Threads> {
    let readers = READER_NICENESS.iter().map(|&niceness| Threads::start("gate reader", threads, niceness));
    let door = Arc::new(Door { endpoint, guests, inboxes, readers: readers.collect::<io::Result<_>>()? });
    listener.set_nonblocking(true)?;
    // Handshakes have a thread of their own, so that strangers hold up no gate.
    let thread = Threads::start("gate listener", 1, 0)?;
    thread.spawn(async || vital::task(door.listen(listener)).await);
    Ok(thread)
}

struct Door {
    endpoint: Endpoint,
    guests: Guests,
    inboxes: Weak<Inboxes>,
    /// For each of [`READER_NICENESS`].
    readers: Vec<Threads>,
}

impl Door {
    async fn listen(self: Arc<Self>, listener: TcpListener) {
        let listener = tokio::net::TcpListener::from_std(listener).expect("a listener can be polled");
        let connection_limits = ConnectionLimits::default();
        loop {
            let accepted = listener.accept().await;
            let with_handle =
                |(socket, from)| Ok((socket2::SockRef::from(&socket).try_clone()?, socket, from));
            let Ok((handle, socket, from)) = accepted.and_then(with_handle) else {
                // Most likely there are no file descriptors left.
                tokio::time::sleep(Duration::from_millis(10)).await;
                continue;
            };
            let seat = connection_limits.enter(from.ip(), move || _ = handle.shutdown(Shutdown::Both));
            let door = self.clone();
            tokio::task::spawn_local(async move {
                match door.admit(socket).await {
                    Ok(()) => {}
                    Err(error) if error.is_transient() => tracing::debug!(%error, "a gate connection failed"),
                    Err(error) => tracing::warn!(%error, "turned a gate connection away"),
                }
                drop(seat);
            });
            // The handshakes that have begun go on between any two arrivals.
            tokio::task::yield_now().await;
        }
    }

    /// Hands a connection to a reader's thread, once it has shown whose it is.
    async fn admit(&self, socket: TcpStream) -> Result<(), WireError> {
        let greeted =
            tokio::time::timeout(stretched(HANDSHAKE_TIMEOUT), Reader::greet(&self.endpoint, socket));
        let (reader, greeting) = greeted.await??;
        let Some(allowance) = self.guests.admit(&reader.peer, self.endpoint.party()) else {
            tracing::debug!(peer = %reader.peer, "too many gate connections");
            return Ok(());
        };
        let Reader { records, socket, endpoint, peer, peer_key, .. } = reader;
        let (socket, inboxes) = (socket.into_std()?, self.inboxes.clone());
        let band = READER_NICENESS.iter().rposition(|&niceness| niceness <= greeting.niceness).unwrap_or(0);
        self.readers[band].spawn(async move || {
            if let Ok(socket) = TcpStream::from_std(socket) {
                let reader =
                    Reader { records, socket, periods: periods(RECHECK_PERIOD), endpoint, peer, peer_key };
                reader.run(&greeting, &allowance, &inboxes).await;
            }
        });
        Ok(())
    }
}

fn periods(period: Duration) -> Interval {
    let mut periods = tokio::time::interval_at(tokio::time::Instant::now() + period, period);
    periods.set_missed_tick_behavior(MissedTickBehavior::Delay);
    periods
}

struct Reader {
    records: Records,
    socket: TcpStream,
    /// A connection on which nothing comes must end too, once its key is revoked.
    periods: Interval,
    endpoint: Endpoint,
    peer: Peer,
    peer_key: PublicKey,
}

impl Reader {
    async fn greet(endpoint: &Endpoint, mut socket: TcpStream) -> Result<(Self, Greeting), WireError> {
        let (party, config) = endpoint.server();
        tcp::configure_for_gates((&socket).into())?;
        let records = Records::accept(config.clone(), &mut socket).await?;
        let (peer, peer_key) = tls::authenticated(records.tls())?;
        if peer.role != Role::Worker || peer.party == *party {
            return Err(WireError::Refused(format!("{peer} may not send gates")));
        }
        let (periods, endpoint) = (periods(RECHECK_PERIOD), endpoint.clone());
        let mut reader = Self { records, socket, periods, endpoint, peer: peer.clone(), peer_key };
        let len = reader.read(1).await?[0];
        let greeting: Greeting = postcard::from_bytes(&reader.read(len.into()).await?)?;
        match endpoint::mismatch(*party, &peer, greeting.version) {
            None => Ok((reader, greeting)),
            Some(reason) => Err(WireError::Refused(reason)),
        }
    }

    async fn run(mut self, greeting: &Greeting, allowance: &Allowance, inboxes: &Weak<Inboxes>) {
        loop {
            let message = self.message(allowance).await;
            let message = self.check_key().and(message);
            let Some(inboxes) = inboxes.upgrade() else { return };
            let Ok((header, bytes)) = message else { return inboxes.lost(self.peer.party, greeting.from) };
            if header == Header::FAREWELL {
                return;
            }
            let due = self.endpoint.shaper.arrival(&self.peer, Header::BYTES + bytes.len());
            inboxes.deliver(self.peer.party, Message { header, due, bytes });
        }
    }

    fn check_key(&self) -> Result<(), WireError> {
        self.endpoint.revocations().check(&self.peer, &self.peer_key)
    }

    async fn message(&mut self, allowance: &Allowance) -> Result<(Header, Bytes), WireError> {
        let header =
            Header::parse(self.read(Header::BYTES).await?.try_into().expect("that many bytes were read"))?;
        let len = header.len as usize;
        if len < LONG_BYTES {
            return Ok((header, self.read(len).await?.into()));
        }
        // Once it is whole it is dropped, or counts against its line.
        let _room = allowance.incoming.acquire_many(header.len).await;
        let mut assembly = Assembly::new(len);
        self.read_pieces(len, MAX_SILENT_PERIODS, |piece| assembly.push(piece)).await?;
        Ok((header, assembly.finish()))
    }

    async fn read(&mut self, len: usize) -> Result<Vec<u8>, WireError> {
        let mut bytes = Vec::with_capacity(len);
        self.read_pieces(len, u32::MAX, |piece| bytes.extend_from_slice(piece)).await?;
        Ok(bytes)
    }

    async fn read_pieces(
        &mut self,
        mut len: usize,
        max_silent_periods: u32,
        mut take: impl FnMut(&[u8]),
    ) -> Result<(), WireError> {
        let mut silent_periods = 0;
        while len > 0 {
            if let Some(taken) = self.records.read(len, &mut take)? {
                len -= taken;
                continue;
            }
            tokio::select! {
                biased;
                filled = self.records.fill(&mut self.socket) => silent_periods = filled.map(|()| 0)?,
                _ = self.periods.tick() => {
                    self.check_key()?;
                    silent_periods += 1;
                    if silent_periods == max_silent_periods {
                        return Err(WireError::Timeout);
                    }
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::thread;

    use super::super::Address;
    use super::*;
    use crate::testing::World;

    #[tokio::test]
    async fn only_a_message_that_stands_still_gives_its_room_up() {
        let (world, listener) =
            (World::new(vec![]), tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap());
        let (sender, socket) = (world.node(0, Role::Worker), listener.local_addr().unwrap());
        let sending = thread::spawn(move || {
            let name = tls::server_name(&Peer { party: 1, role: Role::Worker });
            let tls = rustls::ClientConnection::new(sender.dialling[1].clone(), name).unwrap();
            let mut stream = rustls::StreamOwned::new(tls, std::net::TcpStream::connect(socket).unwrap());
            let greeting =
                Greeting { version: crate::engine(), from: Address { run: 0, socket }, niceness: 0 };
            let greeting = postcard::to_stdvec(&greeting).unwrap();
            let header = Header { tag: [1; 16], mark: [0; 8], lane: 0, number: 0, len: 4 << 20 };
            let (header, body) = (header.to_bytes(), vec![0; 4 << 20]);
            stream
                .write_all(&[&[greeting.len() as u8], &greeting[..], &header, &body, &header].concat())
                .unwrap();
            stream.flush().map(|()| stream)
        });
        let (mut reader, _) =
            Reader::greet(&world.node(1, Role::Worker), listener.accept().await.unwrap().0).await.unwrap();
        let allowance = Allowance::of_node();
        reader.message(&allowance).await.unwrap();
        let _open = sending.join().unwrap().unwrap();
        // So the periods pass quickly.
        reader.periods = periods(Duration::from_millis(1));
        let room = allowance.incoming.available_permits();
        assert!(matches!(reader.message(&allowance).await, Err(WireError::Timeout)));
        assert_eq!(allowance.incoming.available_permits(), room);
    }
}
