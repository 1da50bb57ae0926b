//! The threads that take messages off incoming connections.

use std::io;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Weak;
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use trefoil_bits::Assembly;

use super::inbox::{Inboxes, Message};
use super::records::Records;
use super::{Greeting, Header, lower_priority};
use crate::endpoint::{self, HANDSHAKE_TIMEOUT};
use crate::limits::{ConnectionLimits, Guests};
use crate::revocation::RECHECK_PERIOD;
use crate::room::Allowance;
use crate::{Endpoint, Peer, PublicKey, Role, WireError, stretched, tls};

/// A message of this length goes straight to memory, where its planes can stay.
const LONG_BYTES: usize = 4 << 10;
/// A message that has stood still for so many times [`RECHECK_PERIOD`] gives its room up, and its connection.
const MAX_SILENT_PERIODS: u32 = 120;

/// Starts a thread that accepts connections for as long as `inboxes` lives.
pub(super) fn accept(
    endpoint: Endpoint,
    listener: TcpListener,
    guests: Guests,
    inboxes: Weak<Inboxes>,
) -> io::Result<()> {
    let connection_limits = ConnectionLimits::default();
    let accept = move || {
        for socket in listener.incoming().take_while(|_| inboxes.strong_count() > 0) {
            let Ok((handle, socket)) = socket.and_then(|socket| Ok((socket.try_clone()?, socket))) else {
                // Most likely there are no file descriptors left.
                thread::sleep(Duration::from_millis(10));
                continue;
            };
            let Ok(from) = socket.peer_addr() else { continue };
            let seat = connection_limits.enter(from.ip(), move || _ = handle.shutdown(Shutdown::Both));
            let (endpoint, inboxes, guests) = (endpoint.clone(), inboxes.clone(), guests.clone());
            // If no thread can be had the connection is dropped, and the peer's attempt fails.
            _ = thread::Builder::new().name("gate reader".into()).spawn(move || {
                let greeted = Reader::greet(&endpoint, socket);
                drop(seat);
                match greeted {
                    Ok((reader, greeting)) => match guests.admit(&reader.peer, endpoint.party()) {
                        Some(allowance) => reader.run(&greeting, &allowance, &inboxes),
                        None => tracing::debug!(peer = %reader.peer, "too many gate connections"),
                    },
                    Err(error) if error.is_transient() => tracing::debug!(%error, "a gate connection failed"),
                    Err(error) => tracing::warn!(%error, "turned a gate connection away"),
                }
            });
        }
    };
    thread::Builder::new().name("gate listener".into()).spawn(|| crate::vital::run(accept)).map(drop)
}

struct Reader {
    records: Records,
    endpoint: Endpoint,
    peer: Peer,
    peer_key: PublicKey,
}

impl Reader {
    fn greet(endpoint: &Endpoint, socket: TcpStream) -> Result<(Self, Greeting), WireError> {
        let (party, config) = endpoint.server();
        endpoint::configure((&socket).into())?;
        socket.set_read_timeout(Some(stretched(HANDSHAKE_TIMEOUT)))?;
        socket.set_write_timeout(Some(stretched(HANDSHAKE_TIMEOUT)))?;
        let records = Records::accept(config.clone(), socket)?;
        let (peer, peer_key) = tls::authenticated(records.tls())?;
        if peer.role != Role::Worker || peer.party == *party {
            return Err(WireError::Refused(format!("{peer} may not send gates")));
        }
        // A connection on which nothing comes must end too, once its key is revoked.
        records.socket.set_read_timeout(Some(RECHECK_PERIOD))?;
        let mut reader = Self { records, endpoint: endpoint.clone(), peer: peer.clone(), peer_key };
        let len = reader.read(1)?[0];
        let greeting: Greeting = postcard::from_bytes(&reader.read(len.into())?)?;
        match endpoint::mismatch(*party, &peer, greeting.version) {
            None => Ok((reader, greeting)),
            Some(reason) => Err(WireError::Refused(reason)),
        }
    }

    fn run(mut self, greeting: &Greeting, allowance: &Allowance, inboxes: &Weak<Inboxes>) {
        lower_priority(greeting.niceness.into());
        loop {
            let message = self.message(allowance);
            let message = self.check_key().and(message);
            let Some(inboxes) = inboxes.upgrade() else { return };
            let Ok((header, bytes)) = message else { return inboxes.lost(self.peer.party, greeting.from) };
            let due = self.endpoint.shaper.arrival(&self.peer, Header::BYTES + bytes.len());
            inboxes.deliver(self.peer.party, Message { header, due, bytes });
        }
    }

    fn check_key(&self) -> Result<(), WireError> {
        self.endpoint.revocations().check(&self.peer, &self.peer_key)
    }

    fn message(&mut self, allowance: &Allowance) -> Result<(Header, Bytes), WireError> {
        let header = Header::parse(self.read(Header::BYTES)?.try_into().expect("that many bytes were read"))?;
        let len = header.len as usize;
        if len < LONG_BYTES {
            return Ok((header, self.read(len)?.into()));
        }
        // Once it is whole it is dropped, or counts against its line.
        let _room = futures::executor::block_on(allowance.incoming.acquire_many(header.len));
        let mut assembly = Assembly::new(len);
        self.read_pieces(len, MAX_SILENT_PERIODS, |piece| assembly.push(piece))?;
        Ok((header, assembly.finish()))
    }

    fn read(&mut self, len: usize) -> Result<Vec<u8>, WireError> {
        let mut bytes = Vec::with_capacity(len);
        self.read_pieces(len, u32::MAX, |piece| bytes.extend_from_slice(piece))?;
        Ok(bytes)
    }

    fn read_pieces(
        &mut self,
        mut len: usize,
        max_silent_periods: u32,
        mut take: impl FnMut(&[u8]),
    ) -> Result<(), WireError> {
        let mut silent_periods = 0;
        while len > 0 {
            match self.records.read(len, &mut take) {
                Ok(taken) => (len, silent_periods) = (len - taken, 0),
                Err(error) if matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::TimedOut) => {
                    self.check_key()?;
                    silent_periods += 1;
                    if silent_periods == max_silent_periods {
                        return Err(WireError::Timeout);
                    }
                }
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::time::Duration;

    use super::super::Address;
    use super::*;
    use crate::testing::World;

    #[test]
    fn only_a_message_that_stands_still_gives_its_room_up() {
        let (world, listener) = (World::new(vec![]), TcpListener::bind("127.0.0.1:0").unwrap());
        let (sender, socket) = (world.node(0, Role::Worker), listener.local_addr().unwrap());
        let sending = thread::spawn(move || {
            let name = tls::server_name(&Peer { party: 1, role: Role::Worker });
            let tls = rustls::ClientConnection::new(sender.dialling[1].clone(), name).unwrap();
            let mut stream = rustls::StreamOwned::new(tls, TcpStream::connect(socket).unwrap());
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
            Reader::greet(&world.node(1, Role::Worker), listener.accept().unwrap().0).unwrap();
        let allowance = Allowance::of_node();
        reader.message(&allowance).unwrap();
        let _open = sending.join().unwrap().unwrap();
        // So the periods pass quickly.
        reader.records.socket.set_read_timeout(Some(Duration::from_millis(1))).unwrap();
        let room = allowance.incoming.available_permits();
        assert!(matches!(reader.message(&allowance), Err(WireError::Timeout)));
        assert_eq!(allowance.incoming.available_permits(), room);
    }
}
