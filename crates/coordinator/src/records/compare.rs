//! Comparing records with each other party, once a second. The two are asked apart, so neither can hide the other.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use trefoil_protocol::retention::{RetentionReply, RetentionRequest};
use trefoil_records::{Ballot, RecordId, Votes};
use trefoil_store::Digest;
use trefoil_store::upload::Failure;
use trefoil_wire::{PARTIES, Service, decode_untrusted, rpc};

use super::Records;

const PERIOD: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(8);
/// With a pause after each, so that a party which has pages without end takes only a share of one processor.
pub(super) const PAGE_BALLOTS: usize = 64;
const PAGE_PAUSE: Duration = Duration::from_millis(20);

/// The clocks of the next party and of the one after it, at the last complete comparison with each.
#[derive(Default)]
pub(super) struct Peers(watch::Sender<[Option<u64>; 2]>);

impl Peers {
    fn earlier_clock_s(&self) -> u64 {
        let [one, other] = *self.0.borrow();
        one.min(other).unwrap_or(0)
    }
}

struct Peer(rpc::Client<RetentionRequest, RetentionReply>);

impl Peer {
    async fn ask<T: DeserializeOwned>(&self, request: &RetentionRequest) -> Result<T, Failure> {
        let reply = self.0.call(request, CALL_TIMEOUT).await??;
        decode_untrusted(&reply).map_err(|_| Failure::Unavailable("it sent a malformed reply".into()))
    }
}

impl Records {
    /// For another party: this one's time, and a digest of its records and votes.
    pub(crate) fn summary(&self) -> (u64, Digest) {
        (self.clock.now_s(), self.known.lock().fingerprint)
    }

    /// For another party: the next ballots that would add to what it has.
    pub(crate) fn page(&self, after: Option<RecordId>, theirs: &BTreeMap<RecordId, Votes>) -> Vec<Ballot> {
        let known = self.known.lock();
        let news = known.set.inventory().filter(|(id, votes)| {
            Some(*id) > after && theirs.get(id).is_none_or(|theirs| theirs.with(*votes) != *theirs)
        });
        news.take(PAGE_BALLOTS).map(|(id, _)| known.ballots[&id].clone()).collect()
    }

    /// Returns once this party has compared its records with both others' since it started.
    pub(crate) async fn await_caught_up(&self) -> Result<(), Failure> {
        let mut clocks = self.peers.0.subscribe();
        let caught_up = timeout(CATCH_UP_TIMEOUT, clocks.wait_for(|clocks| !clocks.contains(&None))).await;
        let why = "it has yet to compare its records with both other parties'";
        caught_up.map(drop).map_err(|_| Failure::Unavailable(why.into()))
    }

    /// A time that has come by this party's clock and by another's. So one clock that is ahead ends no term.
    pub(crate) fn seconded_time_s(&self) -> u64 {
        self.peers.0.borrow().iter().flatten().max().map_or(u64::MAX, |&it| it).min(self.clock.now_s())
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
        futures::future::join(self.keep_comparing_with(0), self.keep_comparing_with(1)).await.0
    }

    async fn keep_comparing_with(&self, index: usize) -> Infallible {
        let party = (self.endpoint.party() + 1 + index) % PARTIES;
        let (peer, mut compared) = (Peer(rpc::Client::coordinator(&self.endpoint, party, Service::Keep)), None);
        loop {
            let clock_s = self.compare(&peer, &mut compared).await;
            self.store_all().await;
            match &clock_s {
                Ok(clock_s) => self.peers.0.send_modify(|clocks| clocks[index] = Some(*clock_s)),
                Err(failure) => tracing::debug!(party, %failure, "cannot compare records"),
            }
            let has_compared = self.peers.0.borrow()[index].is_some();
            sleep(if has_compared { PERIOD } else { RETRY_PAUSE }).await;
        }
    }

    /// Returns the other party's time. Nothing is fetched if the two fingerprints have been `compared` already.
    async fn compare(&self, peer: &Peer, compared: &mut Option<[Digest; 2]>) -> Result<u64, Failure> {
        let ((clock_s, theirs), (_, own)) = (peer.ask(&RetentionRequest::Summary).await?, self.summary());
        let mut after = None;
        while theirs != own && *compared != Some([theirs, own]) {
            let known = self.known.lock().set.inventory().filter(|(id, _)| Some(*id) > after).collect();
            let mut page: Vec<Ballot> = peer.ask(&RetentionRequest::Ballots { after, known }).await?;
            page.truncate(PAGE_BALLOTS);
            after = page.get(PAGE_BALLOTS - 1).map(|last| last.proposal.id());
            self.take(page);
            match after {
                Some(_) => sleep(PAGE_PAUSE).await,
                None => *compared = Some([theirs, own]),
            }
        }
        Ok(clock_s)
    }
}
