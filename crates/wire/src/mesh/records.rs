//! The receiving end of a TLS connection. Records are decrypted where the socket has put them: rustls's usual reader
//! would first copy them, 4 KiB at a time, into a buffer that it clears each time.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, UnbufferedStatus};
use rustls::{CommonState, ServerConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::WireError;

const BUFFER_BYTES: usize = 128 << 10;
/// No record is longer.
const RECORD_BYTES: usize = 17 << 10;

pub(super) struct Records {
    tls: UnbufferedServerConnection,
    buffer: Box<[u8]>,
    /// The part of `buffer` that rustls has yet to finish with.
    unread: Range<usize>,
    /// What is left of the last record's plaintext.
    rest: Vec<u8>,
    /// What rustls has to say to the peer.
    unsent: Vec<u8>,
}

impl Records {
    /// Returns when the handshake has ended.
    pub async fn accept(config: Arc<ServerConfig>, socket: &mut TcpStream) -> Result<Self, WireError> {
        let tls = UnbufferedServerConnection::new(config).map_err(WireError::credentials)?;
        let buffer = vec![0; BUFFER_BYTES].into();
        let mut records = Self { tls, buffer, unread: 0..0, rest: Vec::new(), unsent: Vec::new() };
        loop {
            let step = records.advance(0, |_| ()).inspect_err(|_| records.encode_alert());
            let sent = socket.write_all(&std::mem::take(&mut records.unsent)).await;
            let went_on = step?.is_some();
            sent?;
            if !records.tls.is_handshaking() {
                return Ok(records);
            } else if !went_on {
                records.fill(socket).await?;
            }
        }
    }

    pub fn tls(&self) -> &CommonState {
        &self.tls
    }

    /// Gives `take` the next bytes, `most` at most, and returns their number. That may be zero. With `None`, call
    /// [`Records::fill`] first.
    pub fn read(&mut self, most: usize, take: impl FnOnce(&[u8])) -> io::Result<Option<usize>> {
        if self.rest.is_empty() {
            // The other end reads nothing after the handshake.
            self.unsent.clear();
            return self.advance(most, take);
        }
        let taken = self.rest.drain(..most.min(self.rest.len()));
        take(taken.as_slice());
        Ok(Some(taken.len()))
    }

    /// Lets rustls take one step. Returns how many bytes `take` got, or `None` if more must come from the socket first.
    fn advance(&mut self, most: usize, take: impl FnOnce(&[u8])) -> io::Result<Option<usize>> {
        let UnbufferedStatus { discard, state } =
            self.tls.process_tls_records(&mut self.buffer[self.unread.clone()]);
        self.unread.start += discard;
        match state.map_err(invalid)? {
            ConnectionState::ReadTraffic(mut traffic) => {
                if let Some(record) = traffic.next_record().transpose().map_err(invalid)? {
                    let (taken, rest) = record.payload.split_at(most.min(record.payload.len()));
                    take(taken);
                    self.rest.extend_from_slice(rest);
                    self.unread.start += record.discard;
                    return Ok(Some(taken.len()));
                }
            }
            ConnectionState::EncodeTlsData(mut data) => {
                let mut record = vec![0; RECORD_BYTES];
                let len = data.encode(&mut record).map_err(invalid)?;
                self.unsent.extend_from_slice(&record[..len]);
            }
            ConnectionState::TransmitTlsData(data) => data.done(),
            ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => return Ok(None),
            _ => return Err(io::ErrorKind::UnexpectedEof.into()),
        }
        Ok(Some(0))
    }

    /// Reads from the socket once. Nothing is lost if it is cancelled.
    pub async fn fill(&mut self, socket: &mut TcpStream) -> io::Result<()> {
        // A busy connection lets the others on its thread go first.
        if self.unread.end == self.buffer.len() {
            tokio::task::yield_now().await;
        }
        self.buffer.copy_within(self.unread.clone(), 0);
        self.unread = 0..self.unread.len();
        match socket.read(&mut self.buffer[self.unread.end..]).await? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            len => self.unread.end += len,
        }
        Ok(())
    }

    /// Prepares to tell the peer why its handshake has failed.
    fn encode_alert(&mut self) {
        while self.tls.wants_write() && self.advance(0, |_| ()).is_ok() {}
    }
}

fn invalid(error: impl std::error::Error + Send + Sync + 'static) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::TcpListener;

    use super::*;
    use crate::testing::World;
    use crate::{Peer, Role, tls};

    #[test]
    fn bytes_come_in_order_across_records_and_new_keys_until_one_is_altered() {
        let (world, listener) = (World::new(vec![]), TcpListener::bind("127.0.0.1:0").unwrap());
        let (sender, address) = (world.node(0, Role::Worker), listener.local_addr().unwrap());
        let sent = Vec::from_iter((0..1_000_000).map(|place| (place % 251) as u8));
        let send = || {
            let name = tls::server_name(&Peer { party: 1, role: Role::Worker });
            let mut tls = rustls::ClientConnection::new(sender.dialling[1].clone(), name).unwrap();
            let (mut socket, mut wire) = (std::net::TcpStream::connect(address).unwrap(), Vec::new());
            tls.complete_io(&mut socket).unwrap();
            for piece in sent.chunks(50_001).chain([&b"altered"[..]]) {
                tls.refresh_traffic_keys().unwrap();
                tls.writer().write_all(piece).unwrap();
                while tls.write_tls(&mut wire).unwrap() > 0 {}
            }
            *wire.last_mut().unwrap() ^= 1;
            wire.chunks(777).for_each(|piece| socket.write_all(piece).unwrap());
            socket
        };
        std::thread::scope(|scope| {
            let _sending = scope.spawn(send);
            let config = world.node(1, Role::Worker).server().1.clone();
            let (socket, mut read) = (listener.accept().unwrap().0, Vec::new());
            socket.set_nonblocking(true).unwrap();
            let error = tokio::runtime::Runtime::new().unwrap().block_on(async {
                let mut socket = TcpStream::from_std(socket).unwrap();
                let mut records = Records::accept(config, &mut socket).await.unwrap();
                let mut lens = [1, 33, 5000, 40_000].into_iter().cycle();
                loop {
                    match records.read(lens.next().unwrap(), |piece| read.extend_from_slice(piece)) {
                        Ok(Some(_)) => {}
                        Ok(None) => records.fill(&mut socket).await.unwrap(),
                        Err(error) => return error,
                    }
                }
            });
            assert!(read == sent && error.kind() == io::ErrorKind::InvalidData);
        });
    }
}
