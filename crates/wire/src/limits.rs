//! Bounds on connections, so that nobody can keep others out by opening many or by being slow.

use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::channel::MAX_FRAME_BYTES;
use crate::room::Allowance;
use crate::{Held, Party, Peer, Role};

/// The most connections that have yet to show a certificate.
const MAX_HANDSHAKES: usize = 1024;
/// One for each query that a researcher may have waiting, with room for those that are being replaced.
const MAX_RESEARCHER_CONNECTIONS: usize = 512;
/// A hospital may send years of batches side by side, and each upload has connections of its own.
const MAX_HOSPITAL_CONNECTIONS: usize = 1024;
/// For the requests that are in progress on those. An upload that waits for its turn has two parts among them.
const MAX_HOSPITAL_REQUEST_BYTES: usize = 12 * MAX_FRAME_BYTES;
const MAX_OTHER_CLIENT_CONNECTIONS: usize = 64;
/// The most bytes of one client's messages that arrive or wait, on all its connections together.
const MAX_CLIENT_INCOMING_BYTES: usize = 32 << 20;
/// The same for all clients together. Short messages do not count, and so never wait for others' long ones.
const MAX_INCOMING_BYTES: usize = 32 * MAX_CLIENT_INCOMING_BYTES;
/// How many stored results or pages are read for one client at once, and how many share objects of one hospital arrive.
const READERS_TURNS: usize = 2;
const HOSPITALS_TURNS: usize = 8;
const MAX_CLIENT_CALLS: usize = 8;
/// Each can hold a part of an object while it waits for a turn. An uploader sends two at a time.
const MAX_HOSPITAL_CALLS: usize = 4;
/// Of another party's coordinators, and again of its workers. A coordinator has one for each detached query that runs.
/// A worker has up to 30 to each that it has lately worked with.
const MAX_PARTY_CONNECTIONS: usize = 8192;
/// So that one message of the greatest length leaves room for all others.
const MAX_PARTY_BYTES: usize = 2 * MAX_FRAME_BYTES;
const PARTIES_TURNS: usize = 8;
const MAX_PARTY_CALLS: usize = 1024;

type HangUp = Box<dyn FnOnce() + Send>;

/// Where strangers wait. When it is full, the address that has most in it loses its oldest connection. So a flood
/// pushes out its own, and the listener never stops accepting.
#[derive(Clone, Default)]
pub(crate) struct ConnectionLimits(Arc<Mutex<Waiting>>);

#[derive(Default)]
struct Waiting {
    by_source: HashMap<IpAddr, BTreeMap<u64, HangUp>>,
    count: usize,
    arrivals: u64,
}

/// A place in the lobby, which is given up when this is dropped.
pub(crate) struct Seat {
    connection_limits: ConnectionLimits,
    source: IpAddr,
    number: u64,
}

impl ConnectionLimits {
    /// `hang_up` is called if the connection has to make room.
    pub fn enter(&self, from: IpAddr, hang_up: impl FnOnce() + Send + 'static) -> Seat {
        let (mut waiting, source) = (self.0.lock(), source_of(from));
        if waiting.count == MAX_HANDSHAKES {
            let busiest = waiting.by_source.iter().max_by_key(|(_, seats)| seats.len());
            let oldest = busiest.and_then(|(&source, seats)| Some((source, *seats.keys().next()?)));
            if let Some(hang_up) = oldest.and_then(|(source, number)| waiting.remove(source, number)) {
                hang_up();
            }
        }
        let number = waiting.arrivals;
        waiting.by_source.entry(source).or_default().insert(number, Box::new(hang_up));
        (waiting.count, waiting.arrivals) = (waiting.count + 1, number + 1);
        Seat { connection_limits: self.clone(), source, number }
    }
}

impl Waiting {
    fn remove(&mut self, source: IpAddr, number: u64) -> Option<HangUp> {
        let seats = self.by_source.get_mut(&source)?;
        let hang_up = seats.remove(&number)?;
        if seats.is_empty() {
            self.by_source.remove(&source);
        }
        self.count -= 1;
        Some(hang_up)
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.connection_limits.0.lock().remove(self.source, self.number);
    }
}

/// One machine can have all the addresses of an IPv6 subnet.
fn source_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        other => other,
    }
}

/// Counts the connections of each client, and of each other party's nodes.
#[derive(Clone)]
pub(crate) struct Guests {
    allowances: Arc<Mutex<HashMap<Peer, Arc<Allowance>>>>,
    incoming_of_clients: Arc<Semaphore>,
}

impl Default for Guests {
    fn default() -> Self {
        Self { allowances: Arc::default(), incoming_of_clients: Semaphore::new(MAX_INCOMING_BYTES).into() }
    }
}

impl Guests {
    /// What a connection to a node of `own_party` must hold for as long as it lasts, or `None` if `peer` has too many.
    pub fn admit(&self, peer: &Peer, own_party: Party) -> Option<Arc<Allowance>> {
        let client = |turns| Allowance {
            incoming_of_all: Some(self.incoming_of_clients.clone()),
            ..Allowance::new(MAX_CLIENT_INCOMING_BYTES, MAX_FRAME_BYTES, turns, MAX_CLIENT_CALLS)
        };
        let (most, new) = match peer.role {
            Role::Coordinator | Role::Worker if peer.party == own_party => {
                return Some(Arc::new(Allowance::of_node()));
            }
            Role::Coordinator | Role::Worker => (
                MAX_PARTY_CONNECTIONS,
                Allowance {
                    decoded: Some(Held::new_room()),
                    ..Allowance::new(MAX_PARTY_BYTES, MAX_PARTY_BYTES, PARTIES_TURNS, MAX_PARTY_CALLS)
                },
            ),
            Role::Researcher(_) => (MAX_RESEARCHER_CONNECTIONS, client(READERS_TURNS)),
            Role::Hospital(_) => (
                MAX_HOSPITAL_CONNECTIONS,
                Allowance {
                    max_calls: MAX_HOSPITAL_CALLS,
                    decoded: Some(Semaphore::new(MAX_HOSPITAL_REQUEST_BYTES).into()),
                    ..client(HOSPITALS_TURNS)
                },
            ),
            Role::Auditor(_) | Role::Steward(_) | Role::Invitee(_) => {
                (MAX_OTHER_CLIENT_CONNECTIONS, client(READERS_TURNS))
            }
        };
        let mut guests = self.allowances.lock();
        let held = guests.entry(peer.clone()).or_insert_with(|| new.into());
        (Arc::strong_count(held) <= most).then(|| held.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_pushes_out_its_own_connections() {
        let (connection_limits, lost) = (ConnectionLimits::default(), Arc::new(Mutex::new(Vec::new())));
        let enter = |from: String, number: usize| {
            let lost = lost.clone();
            connection_limits.enter(from.parse().unwrap(), move || lost.lock().push(number))
        };
        let honest = enter("10.0.0.1".into(), 0);
        let flood: Vec<_> = (1..3000).map(|number| enter(format!("2001:db8::{number:x}"), number)).collect();
        assert!(lost.lock().iter().copied().eq(1..=3000 - MAX_HANDSHAKES));
        drop((honest, flood));
        assert!(connection_limits.0.lock().by_source.is_empty());
    }

    #[test]
    fn each_client_has_a_limit_of_its_own() {
        let (guests, hospital) =
            (Guests::default(), |number| Peer { party: 0, role: Role::Hospital(number) });
        let mut held: Vec<_> = std::iter::from_fn(|| guests.admit(&hospital(1), 0)).collect();
        assert_eq!(held.len(), MAX_HOSPITAL_CONNECTIONS);
        assert!(guests.admit(&hospital(2), 0).is_some());
        held.pop();
        assert!(guests.admit(&hospital(1), 0).is_some());
    }

    /// See journal/bugs/U19.
    #[test]
    fn all_clients_long_messages_together_are_bounded_and_hold_up_no_short_one() {
        const LONG_BYTES: usize = 4 << 20;
        let guests = Guests::default();
        let room_of = |number| {
            let allowance = guests.admit(&Peer { party: 0, role: Role::Hospital(number) }, 0).unwrap();
            crate::room::Room::new(&allowance.incoming, LONG_BYTES).within(allowance.incoming_of_all.clone())
        };
        let flood = |room: crate::room::Room| std::iter::from_fn(move || room.try_take(LONG_BYTES).unwrap());
        let mut held = Vec::from_iter((1..=100).map(room_of).flat_map(flood));
        assert!((MAX_INCOMING_BYTES / 2..=MAX_INCOMING_BYTES).contains(&(held.len() * LONG_BYTES)));
        let (room, mut context) = (room_of(101), std::task::Context::from_waker(std::task::Waker::noop()));
        let mut long = std::pin::pin!(room.take(LONG_BYTES));
        assert!(long.as_mut().poll(&mut context).is_pending() && room.try_take(1000).unwrap().is_some());
        held.pop();
        assert!(long.poll(&mut context).is_ready());
    }

    /// See journal/bugs/U19.
    #[test]
    #[should_panic(expected = "bytes of answers wait")]
    fn known_issue_clients_unread_answers_have_no_common_bound() {
        let guests = Guests::default();
        let answer = |number: u32| {
            let allowance =
                guests.admit(&Peer { party: 0, role: Role::Researcher(format!("r{number}")) }, 0)?;
            crate::room::Room::new(&allowance.outgoing, MAX_FRAME_BYTES).try_take(MAX_FRAME_BYTES).unwrap()
        };
        let bytes = (0..100).filter_map(answer).collect::<Vec<_>>().len() * MAX_FRAME_BYTES;
        assert!(bytes <= 4 << 30, "{bytes} bytes of answers wait");
    }

    #[test]
    fn another_party_s_connections_are_counted_and_share_their_room() {
        let (guests, node) = (Guests::default(), |party, role| Peer { party, role });
        let held: Vec<_> =
            (0..100_000).filter_map(|_| guests.admit(&node(1, Role::Coordinator), 0)).collect();
        assert_eq!(held.len(), MAX_PARTY_CONNECTIONS);
        assert!(Arc::ptr_eq(&held[0].incoming, &held[1].incoming));
        assert!(
            [node(1, Role::Worker), node(2, Role::Coordinator)]
                .iter()
                .all(|it| guests.admit(it, 0).is_some())
        );
        assert!(guests.admit(&node(1, Role::Coordinator), 1).is_some());
    }
}
