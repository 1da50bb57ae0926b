//! Comparing records with each other party, once a second. The two are asked apart, so neither can hide the other.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use futures::future::{join_all, join3};
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use trefoil_protocol::retention::{Inventory, RetentionReply, RetentionRequest};
use trefoil_records::Ballot;
use trefoil_store::Digest;
use trefoil_store::upload::Failure;
use trefoil_wire::{PARTIES, Service, decode_untrusted, rpc, stretched};

use super::Records;

const PERIOD: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(8);
/// With a pause after each, so that a party which has pages without end takes only a share of one processor.
pub(super) const PAGE_BALLOTS: usize = 64;
const PAGE_IDS: usize = 4096;
const PAGE_PAUSE: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Peers {
    /// Those of the next party and of the one after it, at the last complete comparison with each.
    clocks: watch::Sender<[Option<u64>; 2]>,
    have_told_revocations: watch::Sender<bool>,
}

impl Peers {
    /// Until both have, a key that seems to be in force may have been revoked since this party's disk was copied.
    pub fn have_told_revocations(&self) -> bool {
        *self.have_told_revocations.borrow()
    }

    fn earlier_clock_s(&self) -> u64 {
        let [one, other] = *self.clocks.borrow();
        one.min(other).unwrap_or(0)
    }
}

pub(crate) struct Peer(rpc::Client<RetentionRequest, RetentionReply>);

impl Peer {
    pub async fn ask<T: DeserializeOwned>(&self, request: &RetentionRequest) -> Result<T, Failure> {
        let reply = self.0.call(request, CALL_TIMEOUT).await??;
        decode_untrusted(&reply).map_err(|_| Failure::Unavailable("it sent a malformed reply".into()))
    }
}

impl Records {
    /// For another party: this one's time, and a digest of its records and votes.
    pub(crate) fn summary(&self) -> (u64, Digest) {
        (self.clock.now_s(), self.known.lock().fingerprint)
    }

    /// For another party: the first ballots in its range that would add to what it has.
    pub(crate) fn page(&self, Inventory { after, last, votes: theirs }: &Inventory) -> Vec<Ballot> {
        let known = self.known.lock();
        let in_range = known.set.inventory(*after).take_while(|(id, _)| last.is_none_or(|last| *id <= last));
        let news = in_range.filter(|(id, votes)| votes.add_to(theirs.get(id).copied()));
        news.take(PAGE_BALLOTS).map(|(id, _)| known.ballots[&id].clone()).collect()
    }

    /// Returns once this party has compared its records with both others' since it started.
    pub(crate) async fn await_caught_up(&self) -> Result<(), Failure> {
        let mut clocks = self.peers.clocks.subscribe();
        let caught_up =
            timeout(stretched(CATCH_UP_TIMEOUT), clocks.wait_for(|clocks| !clocks.contains(&None))).await;
        let why = "it has yet to compare its records with both other parties'";
        caught_up.map(drop).map_err(|_| Failure::Unavailable(why.into()))
    }

    pub(crate) fn knows_revocations(&self) -> bool {
        self.peers.have_told_revocations()
    }

    /// Must return before a client's key is judged.
    pub(crate) async fn await_revocations(&self) -> Result<(), Failure> {
        let mut told = self.peers.have_told_revocations.subscribe();
        let told = timeout(stretched(CATCH_UP_TIMEOUT), told.wait_for(|&told| told)).await;
        let why = "it has yet to hear from both other parties which keys are revoked";
        told.map(drop).map_err(|_| Failure::Unavailable(why.into()))
    }

    /// A time that has come by this party's clock and by another's. So one clock that is ahead ends no term.
    pub(crate) fn seconded_time_s(&self) -> u64 {
        self.peers.clocks.borrow().iter().flatten().max().map_or(u64::MAX, |&it| it).min(self.clock.now_s())
    }

    /// The time by this party's clock, unless both others say that it is later.
    pub(crate) fn latest_time_s(&self) -> u64 {
        self.peers.earlier_clock_s().max(self.clock.now_s())
    }

    /// A time that has come by all three clocks.
    pub(crate) fn unanimous_time_s(&self) -> u64 {
        self.peers.earlier_clock_s().min(self.clock.now_s())
    }

    pub(crate) async fn keep_comparing(&self) -> Infallible {
        let learn = async {
            let others = (0..PARTIES).filter(|&party| party != self.endpoint.party());
            join_all(others.map(|party| self.endpoint.learn_revocations(party))).await;
            self.peers.have_told_revocations.send_replace(true);
        };
        join3(self.keep_comparing_with(0), self.keep_comparing_with(1), learn).await.0
    }

    pub(crate) fn peer(&self, index: usize) -> Peer {
        let party = (self.endpoint.party() + 1 + index) % PARTIES;
        Peer(rpc::Client::coordinator(&self.endpoint, party, Service::Keep))
    }

    async fn keep_comparing_with(&self, index: usize) -> Infallible {
        let (peer, mut compared) = (self.peer(index), None);
        loop {
            let judges_keys = self.peers.have_told_revocations();
            let clock_s = self.compare(&peer, &mut compared).await;
            self.store_all().await;
            match &clock_s {
                // It may have passed over endings that have only their authors' signatures.
                Ok(_) if !judges_keys => {
                    compared = None;
                    _ = timeout(PERIOD, self.await_revocations()).await;
                    continue;
                }
                Ok(clock_s) => self.peers.clocks.send_modify(|clocks| clocks[index] = Some(*clock_s)),
                Err(failure) => tracing::debug!(%failure, "cannot compare records"),
            }
            let has_compared = self.peers.clocks.borrow()[index].is_some();
            sleep(if has_compared { PERIOD } else { RETRY_PAUSE }).await;
        }
    }

    /// Returns the other party's time. Nothing is fetched if the two fingerprints have been `compared` already.
    pub(super) async fn compare(
        &self,
        peer: &Peer,
        compared: &mut Option<[Digest; 2]>,
    ) -> Result<u64, Failure> {
        let ((clock_s, theirs), (_, own)) = (peer.ask(&RetentionRequest::Summary).await?, self.summary());
        let mut after = None;
        while theirs != own && *compared != Some([theirs, own]) {
            let votes = BTreeMap::from_iter(self.known.lock().set.inventory(after).take(PAGE_IDS));
            let last = votes.keys().nth(PAGE_IDS - 1).copied();
            let mut page: Vec<Ballot> =
                peer.ask(&RetentionRequest::Ballots(Inventory { after, last, votes })).await?;
            page.truncate(PAGE_BALLOTS);
            after = page.get(PAGE_BALLOTS - 1).map(|ballot| ballot.proposal.id()).or(last);
            self.take(page);
            match after {
                Some(_) => sleep(PAGE_PAUSE).await,
                None => *compared = Some([theirs, own]),
            }
        }
        Ok(clock_s)
    }
}
