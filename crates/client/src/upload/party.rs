//! A hospital's conversation with one party.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use tokio::time::sleep;
use trefoil_store::recovery::{Answer, Loss, Question, StatedChange};
use trefoil_store::upload::{
    AtStake, Begin, Begun, Effect, Failure, LostSharing, OBJECTS_IN_FLIGHT, PART_BYTES, Part, Places,
    Receipt, Reply, Request, START_PRECISION, SignedReceipt, Stamp, Statement, Superseded, TableMacs, Wait,
};
use trefoil_store::{Batch, Digest, Folder, ObjectId, encode};
use trefoil_wire::{Endpoint, Party, Service, SigningKeys, rpc};

use super::recheck::Recheck;
use super::sharing::SharedBatch;
use crate::persist::persist;

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Enough for one part at 1 Mbit/s.
const PART_TIMEOUT: Duration = Duration::from_secs(90);
const ANNOUNCE_PERIOD: Duration = Duration::from_millis(500);
/// On some links no call is prompt.
const MAX_SLOW_BEGINS: u64 = 2;
/// Of one party's list. Either is enough for a quarter of a million batches.
const MAX_LIST_PAGES: usize = 256;
const MAX_LIST_BYTES: usize = 256 << 20;

/// What a party says in the end of a batch that was offered to it.
#[derive(Clone)]
pub(super) enum Outcome {
    Held(Box<SignedReceipt>, Option<Effect>),
    Lost(LostSharing),
}

/// How a batch is offered.
#[derive(Clone, Copy)]
pub(super) enum Offer {
    At(Stamp),
    /// As a new sharing, in the place of the lost one in this folder.
    Instead(Folder),
}

pub(super) struct Conversation {
    pub(super) party: Party,
    keys: SigningKeys,
    client: rpc::Client<Request, Result<Reply, Failure>>,
    /// Whether a batch has been submitted, after which the party knows of it without being told.
    has_submitted: AtomicBool,
}

impl Conversation {
    pub(super) fn new(endpoint: &Endpoint, party: Party, service: Service) -> Self {
        let keys = endpoint.network().parties[party].signing_keys();
        Self {
            party,
            keys,
            client: rpc::Client::coordinator(endpoint, party, service),
            has_submitted: false.into(),
        }
    }

    /// Keeps saying during `work` that a batch is on its way, until it is submitted. That is only a hint, so failures do not matter.
    pub(super) async fn announcing<T>(&self, work: impl Future<Output = T>) -> T {
        let announce = async {
            while !self.has_submitted.load(Ordering::Relaxed) {
                let _ = self.call(&Request::Announce, CALL_TIMEOUT).await;
                sleep(ANNOUNCE_PERIOD).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            ended = work => ended,
            never = announce => never,
        }
    }

    pub(super) async fn places(&self) -> Result<Places, Failure> {
        let ask = || async {
            match self.call(&Request::Places, CALL_TIMEOUT).await? {
                Reply::Places(places) => Ok(Some(places)),
                _ => Ok(Some(Places::default())),
            }
        };
        persist(ask).await
    }

    /// Says that a command has started. `age` says how long ago, and is told whether this is the first call.
    pub(super) async fn begin(
        &self,
        name: &str,
        origin: u64,
        age: &(impl Fn(bool) -> Duration + Sync),
    ) -> Result<Begun, Failure> {
        let (is_first_call, slow_calls) = (AtomicBool::new(true), AtomicU64::new(0));
        let ask = || async {
            let (asked, age) = (SystemTime::now(), age(is_first_call.swap(false, Ordering::Relaxed)));
            let begin = Begin { name: name.into(), origin, age_us: age.as_micros() as u64 };
            match self.call(&Request::Begin(begin), CALL_TIMEOUT).await? {
                Reply::Begun(begun) => {
                    let is_prompt = asked.elapsed().is_ok_and(|it| it < START_PRECISION);
                    let is_final = is_prompt || slow_calls.fetch_add(1, Ordering::Relaxed) >= MAX_SLOW_BEGINS;
                    Ok(is_final.then_some(begun))
                }
                _ => Err(self.cheated("sent something other than a place")),
            }
        };
        persist(ask).await
    }

    /// Has the party forget a start. If it does not hear that, the name may be refused later.
    pub(super) async fn cancel(&self, name: &str, origin: u64) {
        _ = self.call(&Request::Cancel(Begin { name: name.into(), origin, age_us: 0 }), CALL_TIMEOUT).await;
    }

    pub(super) async fn check_place(&self, batch: &Batch, stamp: Stamp) -> Result<(), Failure> {
        let request = Request::CheckPlace(batch.clone(), stamp);
        persist(|| async { self.call(&request, CALL_TIMEOUT).await.map(|_| Some(())) }).await
    }

    /// The hospital's superseded batches.
    pub(super) async fn superseded(&self) -> Result<Vec<Superseded>, Failure> {
        let request = |last: Option<&Superseded>| Request::Superseded(last.map(|it| it.name.clone()));
        let read = |reply| Ok(Some(if let Reply::Superseded(page) = reply { page } else { Vec::new() }));
        self.pages(request, read).await
    }

    /// Returns the steps that the party asks for, once it has kept these `losses`.
    pub(super) async fn report(&self, losses: Vec<Loss>) -> Result<Question, Failure> {
        let request = Request::Ask(losses);
        let ask = || async {
            match self.call(&request, CALL_TIMEOUT).await? {
                Reply::Question(question) => Ok(Some(question)),
                _ => Ok(Some(Question::default())),
            }
        };
        persist(ask).await
    }

    pub(super) async fn announce_answer(&self, answer: Answer) -> Result<(), Failure> {
        let request = Request::Answer(answer);
        persist(|| async { self.call(&request, CALL_TIMEOUT).await.map(|_| Some(())) }).await
    }

    pub(super) async fn confirm(&self, last: &StatedChange) -> Result<(), Failure> {
        let request = Request::Confirm(last.clone());
        persist(|| async { self.call(&request, CALL_TIMEOUT).await.map(|_| Some(())) }).await
    }

    /// What the party's log says of each of the hospital's batches.
    pub(super) async fn logged(&self) -> Result<Vec<Receipt>, Failure> {
        let request = |last: Option<&Receipt>| Request::Logged(last.map(|it| it.name.name.clone()));
        self.pages(request, |reply| Ok(Some(if let Reply::Logged(page) = reply { page } else { Vec::new() })))
            .await
    }

    /// The earlier batches with which the rows of the batch `name` are to be compared.
    pub(super) async fn table_macs(&self, name: &str) -> Result<TableMacs, Failure> {
        let request = Request::TableMacs(name.to_owned());
        let ask = || async {
            match self.call(&request, CALL_TIMEOUT).await? {
                Reply::TableMacs(macs) => Ok(Some(macs)),
                _ => Ok(Some(TableMacs::new())),
            }
        };
        persist(ask).await
    }

    pub(super) async fn at_stake(&self, name: &str, replaced: Option<String>) -> Result<AtStake, Failure> {
        let request = Request::AtStake(replaced, Some(name.to_owned()));
        let ask = || async {
            match self.call(&request, CALL_TIMEOUT).await? {
                Reply::AtStake(at_stake) => Ok(Some(at_stake)),
                _ => Ok(Some(AtStake::default())),
            }
        };
        persist(ask).await
    }

    pub(super) async fn mac_secret(&self, nonce: Digest) -> Result<Digest, Failure> {
        let ask = || async {
            match self.call(&Request::MacSecret(nonce), CALL_TIMEOUT).await? {
                Reply::MacSecret(secret) => Ok(Some(secret)),
                _ => Err(self.cheated("sent something other than a secret")),
            }
        };
        persist(ask).await
    }

    /// Offers the batch, sends what the party lacks, and waits for its receipt. `on_left` hears how many bytes
    /// the party still lacks.
    pub(super) async fn submit(
        &self,
        shared: &Arc<SharedBatch>,
        offer: Offer,
        recheck: Option<&Recheck<'_>>,
        on_left: &(impl Fn(u64) + Sync),
        on_wait: &(impl Fn(Wait) + Sync),
    ) -> Result<Outcome, Failure> {
        let least_lacked = AtomicU64::new(u64::MAX);
        self.has_submitted.store(true, Ordering::Relaxed);
        let step = || async {
            let batch = shared.batch.clone();
            let request = match offer {
                Offer::Instead(lost) => Request::Resend { batch, lost },
                Offer::At(stamp) => {
                    Request::SubmitAt(batch, stamp, recheck.map(|it| it.compared_at(self.party)))
                }
            };
            let missing = match self.call(&request, CALL_TIMEOUT).await? {
                Reply::CompareAgain if let Some(recheck) = recheck => {
                    return Ok(recheck.objection().await?.map(Err));
                }
                Reply::Missing(missing) => missing,
                Reply::Lost(sharing) => return Ok(Some(Ok(Outcome::Lost(sharing)))),
                reply => {
                    if let Reply::Waiting(wait) = reply {
                        on_wait(wait);
                    }
                    on_left(0);
                    let effect =
                        if let Reply::Added(_, effect) = &reply { Some(effect.clone()) } else { None };
                    return Ok(self
                        .receipt_in(reply)?
                        .map(|receipt| Ok(Outcome::Held(receipt.into(), effect))));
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
        persist(step).await?
    }

    /// Asks for a batch to be withdrawn, and waits for the receipt.
    pub(super) async fn withdraw(&self, name: &str, stamp: Stamp) -> Result<SignedReceipt, Failure> {
        let request = Request::WithdrawAt(name.to_owned(), stamp);
        persist(|| async { self.receipt_in(self.call(&request, CALL_TIMEOUT).await?) }).await
    }

    /// Waits until the party says that it has erased the patients of this list.
    pub(super) async fn await_erasure(&self, name: &str) -> Result<(), Failure> {
        let request = Request::Erase(name.to_owned());
        persist(|| async {
            Ok(matches!(self.call(&request, CALL_TIMEOUT).await?, Reply::Erased).then_some(()))
        })
        .await
    }

    /// What the party has to say so far of the count of this list.
    pub(super) async fn count(&self, name: &str) -> Result<Reply, Failure> {
        let request = Request::Count(name.to_owned());
        persist(|| async { self.call(&request, CALL_TIMEOUT).await.map(Some) }).await
    }

    /// Fails unless the party says that its store erases what it deletes.
    pub(super) async fn check_erasing(&self) -> Result<(), Failure> {
        persist(|| async { self.call(&Request::CheckErasing, CALL_TIMEOUT).await.map(|_| Some(())) }).await
    }

    /// What the party says of each of the hospital's batches.
    pub(super) async fn list(&self) -> Result<Vec<Statement>, Failure> {
        let is_forged =
            |it: &Statement| matches!(it, Statement::Signed(signed) if !signed.is_signed_by(&self.keys));
        let request = |last: Option<&Statement>| Request::List(last.map(|it| it.receipt().name.name.clone()));
        let read = |reply| match reply {
            Reply::Noted => Ok(None),
            Reply::Receipts(page) if !page.iter().any(is_forged) => Ok(Some(page)),
            _ => Err(self.cheated("sent a list that it had not signed")),
        };
        self.pages(request, read).await
    }

    /// Makes the `request` for what follows the last item, until a page is empty.
    async fn pages<T: serde::Serialize>(
        &self,
        request: impl Fn(Option<&T>) -> Request,
        read: impl Fn(Reply) -> Result<Option<Vec<T>>, Failure>,
    ) -> Result<Vec<T>, Failure> {
        let (mut all, mut bytes) = (Vec::new(), 0);
        for _ in 0..MAX_LIST_PAGES {
            let request = request(all.last());
            let page = persist(|| async { read(self.call(&request, CALL_TIMEOUT).await?) }).await?;
            if page.is_empty() {
                return Ok(all);
            }
            bytes += encode(&page).len();
            if bytes > MAX_LIST_BYTES {
                break;
            }
            all.extend(page);
        }
        Err(self.cheated("sent a list without end"))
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
            Reply::Noted | Reply::Waiting(_) => Ok(None),
            Reply::Done(receipt) | Reply::Added(receipt, _) if receipt.is_signed_by(&self.keys) => {
                Ok(Some(*receipt))
            }
            _ => Err(self.cheated("sent something other than a signed receipt")),
        }
    }

    async fn call(&self, request: &Request, timeout: Duration) -> Result<Reply, Failure> {
        let reply = self.client.call(request, timeout).await.map_err(|error| match request {
            Request::Announce
            | Request::Places
            | Request::Ask(_)
            | Request::Begin(_)
            | Request::Superseded(_)
            | Request::Logged(_)
            | Request::List(_)
            | Request::TableMacs(_) => Failure::from(error),
            // Anybody on the link can refuse a connection, and an earlier one may have carried the change.
            _ => Failure::Unavailable(error.to_string()),
        });
        reply.flatten().map_err(|failure| failure.at(self.party))
    }

    fn cheated(&self, how: &str) -> Failure {
        Failure::Tampered(format!("party {} {how}", self.party))
    }
}
