//! A hospital's conversation with one party.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures::future::select_all;
use futures::{StreamExt, TryStreamExt};
use tokio::time::sleep;
use trefoil_store::upload::{Failure, OBJECTS_IN_FLIGHT, PART_BYTES, Part, Reply, Request, SignedReceipt};
use trefoil_store::{Digest, ObjectId};
use trefoil_wire::{Endpoint, PARTIES, Party, Service, SigningKeys, rpc};

use super::Progress;
use super::sharing::SharedBatch;
use crate::persist::persist;

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Enough for one part at 1 Mbit/s.
const PART_TIMEOUT: Duration = Duration::from_secs(90);
const ANNOUNCE_PERIOD: Duration = Duration::from_millis(500);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(2);

/// Waits for a receipt from each party.
///
/// One that has given its own is asked again until the others have too. If it comes back with an old disk before they
/// have heard of its snapshot, it knows nothing of the request, and they would wait for it for ever.
pub(super) async fn collect_receipts<T, F>(ask: impl Fn(Party) -> F) -> Result<Vec<T>, Failure>
where
    F: Future<Output = Result<T, Failure>>,
{
    let (ask, receipts) = (&ask, &Mutex::new([const { None }; PARTIES]));
    let keep_asking = |party: Party| async move {
        loop {
            let receipt = ask(party).await?;
            {
                let mut receipts = receipts.lock().expect("no holder panics");
                receipts[party] = Some(receipt);
                if receipts.iter().all(Option::is_some) {
                    return Ok(receipts.iter_mut().filter_map(Option::take).collect());
                }
            }
            sleep(ASK_AGAIN_AFTER).await;
        }
    };
    select_all((0..PARTIES).map(|party| Box::pin(keep_asking(party)))).await.0
}

pub(super) struct Conversation {
    pub(super) party: Party,
    keys: SigningKeys,
    client: rpc::Client<Request, Result<Reply, Failure>>,
}

impl Conversation {
    pub(super) fn new(endpoint: &Endpoint, party: Party) -> Self {
        let keys = endpoint.network().parties[party].signing_keys();
        Self { party, keys, client: rpc::Client::coordinator(endpoint, party, Service::Storage) }
    }

    /// Keeps saying that a batch is on its way. It is only a hint, so failures do not matter.
    pub(super) async fn keep_announcing(&self) -> std::convert::Infallible {
        loop {
            let _ = self.call(&Request::Announce, CALL_TIMEOUT).await;
            sleep(ANNOUNCE_PERIOD).await;
        }
    }

    /// Offers the batch, sends what the party lacks, and waits for its receipt. `on_left` hears how many bytes
    /// the party still lacks, and `progress` when the batch has to wait for the network's time for merges.
    pub(super) async fn submit(
        &self,
        shared: &Arc<SharedBatch>,
        on_left: &(impl Fn(u64) + Sync),
        progress: &(impl Fn(Progress) + Sync),
    ) -> Result<SignedReceipt, Failure> {
        let (request, least_lacked) = (Request::Submit(shared.batch.clone()), AtomicU64::new(u64::MAX));
        let step = || async {
            let missing = match self.call(&request, CALL_TIMEOUT).await? {
                Reply::Missing(missing) => missing,
                Reply::MergeAt(time_s) => {
                    progress(Progress::Waiting { until_s: time_s });
                    return Ok(None);
                }
                reply => {
                    on_left(0);
                    return self.receipt_in(reply);
                }
            };
            let lacked = missing.iter().map(|id| shared.bytes_of(&id.commitment)).sum();
            let left = AtomicU64::new(lacked);
            let on_sent = |bytes: u64| on_left(left.fetch_sub(bytes, Ordering::Relaxed) - bytes);
            on_left(lacked);
            // Sending can take hours, and then break off. That starts the patience afresh, as long as the
            // party keeps what it is sent: one with a full disk asks for the same again and again.
            let has_gained = lacked < least_lacked.fetch_min(lacked, Ordering::Relaxed);
            match self.send_all(shared, missing, &on_sent).await {
                Err(Failure::Unavailable(_)) if has_gained => Ok(None),
                sent => sent.map(|()| None),
            }
        };
        persist(step).await
    }

    /// Asks for a batch to be withdrawn, and waits for the receipt.
    pub(super) async fn withdraw(&self, name: &str) -> Result<SignedReceipt, Failure> {
        let request = Request::Withdraw(name.to_owned());
        persist(|| async { self.receipt_in(self.call(&request, CALL_TIMEOUT).await?) }).await
    }

    /// The party's receipts for all of the hospital's batches.
    pub(super) async fn list(&self) -> Result<Vec<SignedReceipt>, Failure> {
        let mut all: Vec<SignedReceipt> = Vec::new();
        loop {
            let request = Request::List(all.last().map(|last| last.receipt.name.name.clone()));
            match persist(|| async { self.call(&request, CALL_TIMEOUT).await.map(Some) }).await? {
                Reply::Receipts(page) if page.is_empty() => return Ok(all),
                Reply::Receipts(page) if page.iter().all(|one| one.is_signed_by(&self.keys)) => {
                    all.extend(page)
                }
                _ => return Err(self.cheated("sent a list that it had not signed")),
            }
        }
    }

    /// The names of the hospital's latest batches, and the MACs of their tables.
    pub(super) async fn table_macs(&self) -> Result<Vec<(String, Vec<Digest>)>, Failure> {
        match persist(|| async { self.call(&Request::TableMacs, CALL_TIMEOUT).await.map(Some) }).await? {
            Reply::TableMacs(macs) => Ok(macs),
            _ => Err(self.cheated("sent something other than the MACs of tables")),
        }
    }

    async fn send_all(
        &self,
        shared: &Arc<SharedBatch>,
        missing: Vec<ObjectId>,
        on_sent: &(impl Fn(u64) + Sync),
    ) -> Result<(), Failure> {
        let send = |id: ObjectId| async move {
            let (shared, party) = (shared.clone(), self.party);
            let object = tokio::task::spawn_blocking(move || shared.object_for(party, &id.commitment)).await;
            let object = object.map_err(|error| Failure::Unavailable(error.to_string()))??;
            self.send(
                id,
                object.ok_or_else(|| self.cheated("asked for a share that is not its own"))?,
                on_sent,
            )
            .await
        };
        futures::stream::iter(missing).map(Ok).try_for_each_concurrent(OBJECTS_IN_FLIGHT, send).await
    }

    async fn send(&self, id: ObjectId, whole: Bytes, on_sent: &(impl Fn(u64) + Sync)) -> Result<(), Failure> {
        for offset in (0..whole.len()).step_by(PART_BYTES) {
            let end = whole.len().min(offset + PART_BYTES);
            let part = Part { object: id, offset, bytes: whole.slice(offset..end), last: end == whole.len() };
            self.call(&Request::Put(part), PART_TIMEOUT).await?;
            on_sent((end - offset) as u64);
        }
        Ok(())
    }

    fn receipt_in(&self, reply: Reply) -> Result<Option<SignedReceipt>, Failure> {
        match reply {
            Reply::Noted => Ok(None),
            Reply::Done(receipt) if receipt.is_signed_by(&self.keys) => Ok(Some(*receipt)),
            _ => Err(self.cheated("sent something other than a signed receipt")),
        }
    }

    async fn call(&self, request: &Request, timeout: Duration) -> Result<Reply, Failure> {
        let reply = self.client.call(request, timeout).await.map_err(Failure::from).flatten();
        reply.map_err(|failure| failure.at(self.party))
    }

    fn cheated(&self, how: &str) -> Failure {
        Failure::Tampered(format!("party {} {how}", self.party))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_party_that_has_given_its_receipt_is_asked_again_while_the_others_wait_for_it() {
        let (asked, watched) = tokio::sync::watch::channel(0);
        let ask = async |party| {
            asked.send_modify(|count| *count += usize::from(party == 0));
            if party != 0 {
                watched.clone().wait_for(|&count| count > 1).await.unwrap();
            }
            Ok(*watched.borrow())
        };
        assert_eq!(collect_receipts(ask).await, Ok(vec![2; PARTIES]));
    }
}
