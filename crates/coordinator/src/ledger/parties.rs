//! What the three coordinators say to each other.

use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, select_all};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use trefoil_store::backup::{FIRST_SNAPSHOT_KEY, Inventory, PeerBackup};
use trefoil_store::commit::{PROPOSER, Question};
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, ObjectId, SchemaId, encode};
use trefoil_wire::{Endpoint, PARTIES, Party, Service, WireError, decode_untrusted, rpc, stretched};

use super::check::CheckCommand;
use super::matches::CountCommand;
use super::merge::MergeCommand;
use super::test_query::TestCommand;
use super::{Ledger, POLL, RETRY_PAUSE, Storage};

pub(super) const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Enough for a part of an object on a slow, busy link.
const FETCH_TIMEOUT: Duration = Duration::from_secs(120);

/// Each may be repeated. Those that take long answer `None` until they are done. A `round` changes
/// when the work is to be tried again.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Request {
    /// The log's entries after some number.
    Log(Question),
    /// Part of an object that both parties hold.
    Fetch { object: ObjectId, offset: usize },
    /// Run the check of a batch, and give the shares of its bit.
    Check { order: CheckCommand, round: u64 },
    /// Run the query of a self-test.
    TestQuery(TestCommand),
    /// To the proposer: both copies of a part of this snapshot's timelines are lost.
    Remerge(u64),
    /// From the proposer: has the hospital's wish with this digest arrived in full?
    Leases(Digest),
    /// From the proposer: open the bit of a check, and remember it.
    Judge { order: CheckCommand, round: u64 },
    /// From the proposer: take this step of a merge.
    Merge { order: MergeCommand, round: u64 },
    /// From the proposer: sign the snapshot of that merge, with this time.
    Sign { order: MergeCommand, time_s: u64 },
    /// From the proposer: which of these pending changes have not passed here?
    NotPassed(Vec<Digest>),
    /// From the proposer: has what that merge made been lost here? It is still wanted.
    HasLost(MergeCommand),
    /// The record of the job that came after so many `earlier` ones, in the merge with this first label.
    JobRecord { merge: Digest, earlier: usize },
    /// From the proposer: which merge and which revision were under way?
    KeptOrders,
    /// From the proposer: that merge will never be signed.
    Abandon(MergeCommand),
    /// From the proposer: there is a new entry to fetch.
    Learn,
    /// The record of a schema that the log names.
    SchemaRecord(SchemaId),
    /// From the proposer: which version of the schema does this party's network file ask for next?
    WantedSchema,
    /// The number of the newest snapshot, once its timelines have been read here and found sound.
    NewestHeld,
    /// The batches of which this party and their other holder have lost a share.
    LostBatches,
    /// Shares wait here for an entry with this number, so one that changes nothing will do.
    EmptyEntry(u64),
    /// The time, in seconds since 1970.
    Clock,
    /// Have this party and their other holder lost a share of this snapshot's timelines?
    HasLostSnapshot(u64),
    /// To the proposer: a researcher asks for this kept snapshot, which patients have left.
    Revise(u64),
    /// Does this party wait for that hospital's answer to a restore or a loss?
    Awaits(u32),
    /// Which restores has the steward of this name been asked about, and which has that steward answered?
    StewardRecord(String),
    /// What does this party know of all hospitals, or of this one, beyond the log?
    Knowledge(Option<u32>),
    /// What has the asker told this party of that?
    Deposit,
    /// From this party's operator: read every file now, and repair what is damaged. Gives the number of share objects.
    Scrub(Digest),
    /// Which sharings does this party's last backup have?
    Backup,
    /// Run the check of the keys that a merge adds, and give the shares of its bits.
    Keys { order: MergeCommand, round: u64 },
    /// From the proposer: count the patients of a list, keep the shares, and give their lineage.
    Count(CountCommand),
    /// From the proposer: which superseded batches would this party discard?
    Discardable,
    /// The latest stored format that this party knows all three to have voted for.
    FinalizedFormat,
}

impl Request {
    pub(super) fn has_large_answer(&self) -> bool {
        matches!(self, Self::Fetch { .. } | Self::SchemaRecord(_) | Self::JobRecord { .. })
    }
}

/// The encoding of whatever the request's handler returns.
type Reply = Result<Bytes, Failure>;

pub(super) fn decoded<T: DeserializeOwned>(reply: Reply) -> Result<T, Failure> {
    decode_untrusted(&reply?).map_err(|_| Failure::Unavailable("it sent a malformed reply".into()))
}

/// What `party` says of its last backup. An operator's command asks this, and needs no coordinator of its own for it.
pub(crate) async fn ask_for_backup(endpoint: &Endpoint, party: Party) -> PeerBackup {
    let client = rpc::Client::<Request, Reply>::coordinator(endpoint, party, Service::Storage);
    // No bytes in transit draw this out, since the backup waits for it.
    let reply =
        tokio::time::timeout(stretched(CALL_TIMEOUT), client.call(&Request::Backup, CALL_TIMEOUT)).await;
    match reply.map(|reply| reply.map(decoded::<Option<Inventory>>)) {
        Ok(Ok(Ok(inventory))) => inventory.map_or(PeerBackup::Absent, PeerBackup::Known),
        _ => PeerBackup::Unknown,
    }
}

/// Has this party's own coordinator read all its files, for an operator's command. Returns how many objects are sound.
pub(crate) async fn ask_for_scrub(endpoint: &Endpoint) -> Result<usize, Failure> {
    let client = rpc::Client::<Request, Reply>::coordinator(endpoint, endpoint.party(), Service::Storage);
    let request = Request::Scrub(Digest(trefoil_wire::random_bytes()));
    loop {
        if let Some(objects) = decoded(client.call(&request, CALL_TIMEOUT).await?)? {
            return Ok(objects);
        }
    }
}

pub(super) struct Parties {
    /// A party asks itself without a connection.
    own: Weak<Storage>,
    clients: [rpc::Client<Request, Reply>; PARTIES],
    /// Objects go on connections of their own, so that nothing urgent queues behind them.
    bulk_clients: [rpc::Client<Request, Reply>; PARTIES],
}

impl Parties {
    pub(super) fn new(endpoint: &Endpoint, own: Weak<Storage>) -> Self {
        let clients =
            || std::array::from_fn(|party| rpc::Client::coordinator(endpoint, party, Service::Storage));
        Self { own, clients: clients(), bulk_clients: clients() }
    }
}

impl Storage {
    /// Releases before this format left no note of a backup, so a party of their time cannot say that it has none.
    const NOTED_BACKUPS_FORMAT: u32 = 3;

    /// Only a catalog that is as old as the log knows that there is none.
    async fn last_backup(&self) -> Result<Option<Inventory>, Failure> {
        let catalog = self.ledger.parts.term.catalog();
        if let Some(inventory) = Inventory::read(catalog).await? {
            return Ok(Some(inventory));
        }
        let first = self.ledger.log.history().snapshot(1).map(|it| (it.position(), it.manifest.clone()));
        if let Some((position, manifest)) = first
            && catalog.get(FIRST_SNAPSHOT_KEY).await? == Some(encode(&position))
            && self.ledger.schema_of(&manifest).await?.format() >= Self::NOTED_BACKUPS_FORMAT
        {
            return Ok(None);
        }
        Err(Failure::Unavailable("it may have a backup of which its catalog has no note".into()))
    }

    pub(super) fn answer(self: Arc<Self>, asker: Party, request: Request) -> BoxFuture<'static, Reply> {
        fn reply(answer: Result<impl Serialize, Failure>) -> Reply {
            answer.map(|answer| encode(&answer).into())
        }
        let answer = async move {
            match request {
                Request::Log(question) => reply(self.ledger.standing(question).await),
                Request::Fetch { object, offset } => reply(self.repair.lend(asker, object, offset).await),
                Request::Check { order, round } => reply(self.uploads.poll_check(order, round).await),
                Request::Keys { order, round } => reply(self.commit.poll_keys(order, round).await),
                Request::TestQuery(command) => reply(self.run_test_query(asker, command).await),
                Request::SchemaRecord(id) => reply(self.ledger.parts.schemas.record(id).await),
                Request::JobRecord { merge, earlier } => reply(self.ledger.job_record(merge, earlier).await),
                Request::Remerge(snapshot) => reply(self.commit.clone().remerge(snapshot).await),
                Request::NewestHeld => reply(self.repair.poll_newest_held().await),
                Request::Clock => reply(Ok(self.ledger.clock_s())),
                Request::Backup => reply(self.last_backup().await),
                Request::Awaits(hospital) => reply(self.ledger.awaits(hospital)),
                Request::StewardRecord(name) => reply(Ok(self.ledger.continuity().steward_record(&name))),
                Request::Knowledge(only) => reply(self.ledger.knowledge(only).await),
                Request::Deposit => reply(Ok(self.ledger.continuity().deposits.of(asker))),
                Request::Scrub(name) if asker == self.ledger.party => reply(self.poll_scrub(name).await),
                Request::Scrub(_) => Err(Failure::Refused("only its own operator may ask for that".into())),
                Request::FinalizedFormat => reply(Ok(self.ledger.parts.finalized_format.now())),
                Request::LostBatches => reply(Ok(self.repair.lost_batches())),
                Request::HasLostSnapshot(number) => reply(Ok(self.repair.has_lost_snapshot(number))),
                Request::EmptyEntry(number) => {
                    self.ledger.note_empty_entry_wanted(number);
                    reply(Ok(()))
                }
                Request::Revise(number) => {
                    self.commit.want_revision(number);
                    reply(Ok(()))
                }
                _ if asker != PROPOSER => Err(Failure::Refused("only the proposer may ask for that".into())),
                Request::Leases(pending) => reply(Ok(self.ledger.intake.await_arrival(&pending).await)),
                Request::Judge { order, round } => reply(self.uploads.poll_verdict(order, round).await),
                Request::Count(order) => reply(self.commit.poll_count(order).await),
                Request::Merge { order, round } => reply(self.commit.poll_merge(order, round).await),
                Request::Sign { order, time_s } => reply(self.commit.sign(&order, time_s).await),
                Request::NotPassed(pending_changes) => {
                    reply(Ok(self.ledger.intake.not_passed(pending_changes)))
                }
                Request::HasLost(order) => {
                    self.ledger.custodian.note_asked_about(&order);
                    reply(Ok(self.commit.has_lost_draft(&order)))
                }
                Request::KeptOrders => reply(self.ledger.kept_orders().await),
                Request::Abandon(order) => reply(self.commit.abandon(&order).await),
                Request::Discardable => reply(self.commit.discardable().await),
                Request::WantedSchema => reply(self.ledger.wanted_schema().await),
                Request::Learn => reply(self.ledger.fetch_log().await.map(drop)),
            }
        };
        answer.boxed()
    }
}

impl Ledger {
    /// Asks one party, which may be this one. The outer error means that it could not be reached.
    async fn reach<T: DeserializeOwned>(
        self: &Arc<Self>,
        party: Party,
        request: &Request,
    ) -> Result<Result<T, Failure>, WireError> {
        let reply = match request {
            _ if party == self.party => {
                let Some(own) = self.parties.own.upgrade() else {
                    return Ok(Err(Failure::Unavailable("the coordinator is stopping".into())));
                };
                return Ok(decoded(own.answer(party, request.clone()).await));
            }
            _ if request.has_large_answer() => {
                self.parties.bulk_clients[party].call(request, FETCH_TIMEOUT).await?
            }
            _ => self.parties.clients[party].call(request, CALL_TIMEOUT).await?,
        };
        Ok(decoded(reply).map_err(|failure| failure.at(party)))
    }

    /// Asks one party once.
    pub(crate) async fn ask<T: DeserializeOwned>(
        self: &Arc<Self>,
        party: Party,
        request: &Request,
    ) -> Result<T, Failure> {
        self.reach(party, request).await.map_err(|error| Failure::Unavailable(error.to_string()).at(party))?
    }

    /// Asks all three until each is done or one has failed. A party that is out of reach is waited
    /// for: nothing can be done without it, and hospitals notice its absence for themselves.
    ///
    /// A party that is done is asked again until the others are. If it has restarted meanwhile, it
    /// knows nothing of a job that they still need it for, and only the question tells it.
    pub(super) async fn poll_all<T: DeserializeOwned>(
        self: &Arc<Self>,
        request: &Request,
    ) -> Result<[T; PARTIES], Failure> {
        let answers = &parking_lot::Mutex::new([const { None }; PARTIES]);
        let poll = |party: Party| async move {
            loop {
                let Ok(answer) = self.reach::<Option<T>>(party, request).await else {
                    tokio::time::sleep(RETRY_PAUSE).await;
                    continue;
                };
                let is_done = {
                    let mut answers = answers.lock();
                    answers[party] = answer?;
                    if answers.iter().all(Option::is_some) {
                        return Ok(answers.each_mut().map(|answer| answer.take().expect("all are there")));
                    }
                    answers[party].is_some()
                };
                if is_done {
                    tokio::time::sleep(POLL).await;
                }
            }
        };
        select_all((0..PARTIES).map(|party| Box::pin(poll(party)))).await.0
    }

    /// The other two parties.
    pub(crate) fn peers(&self) -> [Party; 2] {
        [(self.party + 1) % PARTIES, (self.party + 2) % PARTIES]
    }
}
