//! A researcher's query at one coordinator: pin a snapshot, compile, run the job, and hand over the shares.

mod admission;
mod compile;
mod detached;
mod resumable;
mod retention;
mod room;
mod stewards;
mod tables;
mod turns;

use std::collections::HashMap;
use std::convert::Infallible;
use std::panic::AssertUnwindSafe;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::{SetOnce, watch};
use tokio_util::task::AbortOnDropHandle;
use trefoil_node::Retention;
use trefoil_node::monitor::metrics::{EVENTS, count};
use trefoil_plan::ResultLayout;
use trefoil_protocol::approval::Basis;
use trefoil_protocol::audit::{Proof, Question};
use trefoil_protocol::job::JobId;
use trefoil_protocol::query::{Ask, Confirmation, Progress, Refusal, Request};
use trefoil_protocol::retention::Ticket;
use trefoil_replies::{Admission, Offer, Reply};
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, Position};
use trefoil_wire::reconnecting::COORDINATOR_HEARTBEAT;
use trefoil_wire::{
    Channel, Links, Network, PARTIES, Policy, PublicKey, Receiver, Sender, Signature, WireError, stretched,
};

pub use self::compile::Compile;
pub(crate) use self::detached::Detached;
use crate::audit::{Audit, Trail};
use crate::jobs::{Jobs, View};
use crate::ledger::{Leases, Ledger, Pinned, Repair, Storage};
use crate::vocabularies::Vocabularies;

/// The most queries that run or wait, of all researchers and of one. More are refused as unavailable.
const MAX_QUERIES: usize = 512;
const MAX_QUERIES_EACH: usize = 128;
/// How long a query runs on without its client, who may attach again.
const LINGER: Duration = Duration::from_secs(2);
/// How much longer a patient one does. It is time enough to notice that this whole party is cut off.
const LONG_LINGER: Duration = Duration::from_secs(10);
/// How much longer a stalled one does, once no party is away.
const MAX_STALLED_LINGER: Duration = Duration::from_secs(60);
/// Time to detach a short query, which then has a pin of its own.
const PIN_AFTER_END: Duration = Duration::from_secs(5);
/// Time for the largest result to reach a client from all three parties at 1 Mbit/s.
const MAX_STAY_AFTER_END: Duration = Duration::from_secs(3600);
/// Hundreds of queries may wait, and should cost little meanwhile.
const SLOWEST_HEARTBEAT: Duration = Duration::from_millis(1250);
/// How often it is looked whether a query is stuck on lost shares.
const LOSS_PERIOD: Duration = Duration::from_secs(3);
/// A longer result can take so long to encode that its client would miss the heartbeats, and ask for it again.
const LONG_RESULT_BITS: u64 = 8 << 20;
const MAX_CONFIRMATION_BYTES: usize = 16 << 10;
const SUBMIT_TIMEOUT: Duration = Duration::from_secs(30);

/// The queries at one coordinator.
pub(crate) struct Queries {
    jobs: Jobs,
    ledger: Arc<Ledger>,
    leases: Arc<Leases>,
    repair: Arc<Repair>,
    audit: Arc<Audit>,
    detached: Detached,
    pub vocabularies: Arc<Vocabularies>,
    policy: Policy,
    links: Links,
    planners: turns::Planners,
    room: room::Room,
    peers: detached::Peers,
    tables: tables::Claims,
    by_label: Mutex<HashMap<Digest, Weak<Query>>>,
    /// Of the last coordinator's long queries whose clients have not come back yet.
    inherited: Mutex<resumable::Snapshots>,
    in_charge_since: Instant,
    /// While it is set, new queries wait.
    is_holding: watch::Sender<bool>,
}

/// It is cancelled when the last connection that is attached to it lets go.
struct Query {
    /// Covers the researcher, the request, its basis and its times.
    label: Digest,
    arrived: Instant,
    researcher: String,
    request: Request,
    basis: Basis,
    signed: (PublicKey, Signature),
    /// As in its [`Proof`]. A detached query that is resumed has neither.
    times_s: Option<[u64; PARTIES]>,
    proof: Option<Proof>,
    /// Set before anything else is done for it.
    trail: Mutex<Option<Arc<Trail>>>,
    offer: watch::Sender<Option<Offer>>,
    confirmation: watch::Sender<Option<Confirmation>>,
    /// The task that plans and admits it. All its connections hold that, so one that is replaced loses no work.
    starting: Mutex<Weak<AbortOnDropHandle<()>>>,
    started: SetOnce<Result<Started, Refusal>>,
}

struct Started {
    admission: Admission,
    charged_bits: u64,
    view: watch::Receiver<View>,
    _pin: AbortOnDropHandle<()>,
    room: Arc<room::Reservation>,
}

impl Queries {
    pub fn new(
        jobs: Jobs,
        storage: &Storage,
        audit: Arc<Audit>,
        detached: Detached,
        vocabularies: Arc<Vocabularies>,
        network: &Network,
    ) -> Arc<Self> {
        let planners = turns::Planners::new(std::thread::available_parallelism().map_or(1, usize::from));
        Arc::new(Self {
            jobs,
            ledger: storage.ledger.clone(),
            leases: storage.leases.clone(),
            repair: storage.repair.clone(),
            audit,
            detached,
            vocabularies,
            policy: network.policy.clone(),
            links: network.links,
            planners,
            room: room::Room::new(storage.ledger.endpoint().party()),
            peers: detached::Peers::new(storage.ledger.endpoint()),
            tables: tables::Claims::default(),
            by_label: Mutex::default(),
            inherited: Mutex::default(),
            in_charge_since: Instant::now(),
            is_holding: watch::Sender::new(false),
        })
    }

    pub fn retention(&self) -> &Retention {
        &self.detached.limits
    }

    /// Keeps a snapshot only while the job may read it. A client can stay connected for ever, and must not put off
    /// the erasure of a withdrawn batch that way.
    fn pin_until_ended(
        &self,
        snapshot: Pinned,
        job: JobId,
        mut view: watch::Receiver<View>,
    ) -> AbortOnDropHandle<()> {
        let (erasure_due, jobs) =
            (self.ledger.await_erasure_due(snapshot.position.number), self.jobs.clone());
        let loss = await_loss(self.repair.clone(), snapshot.position.number, view.clone());
        AbortOnDropHandle::new(tokio::spawn(async move {
            tokio::select! {
                why = loss => jobs.give_up(job, why),
                _ = view.wait_for(|view| view.ended.is_some()) => {}
                () = erasure_due => jobs.give_up(job, Refusal::SnapshotGone(snapshot.position.number).to_string()),
            }
            tokio::time::sleep(PIN_AFTER_END).await;
            drop(snapshot);
        }))
    }

    /// Serves one query to one client.
    pub async fn serve(self: &Arc<Self>, mut channel: Channel) {
        let Some(researcher) = channel.peer.role.asker() else { return };
        let Ok(Ask::Submit(request, signature, basis, proof)) =
            channel.receiver.recv_within(SUBMIT_TIMEOUT).await
        else {
            return;
        };
        if !request.is_signed(&channel.peer_key, &signature) {
            return channel.refuse("the query's signature is false".into()).await;
        }
        let label = Digest::of("trefoil query", &(&researcher, &request, &basis, proof.times_s));
        let mut query = Query::new(label, researcher, request, basis, (channel.peer_key, signature));
        query.times_s = Some(proof.times_s);
        // Without one it cannot be confirmed either, but it is still recorded.
        let network = self.ledger.endpoint().network();
        query.proof =
            Some(*proof).filter(|proof| proof.holds(&query.question(Position::default()), None, network));
        let query = match self.attach(query) {
            Ok(query) => query,
            Err(failure) => {
                count(&EVENTS.queries, "failed");
                return channel.sender.post(&Reply::Refused(failure.into()));
            }
        };
        let (_starting, attached) = (self.keep_starting(&query), Instant::now());
        let heartbeat = async {
            loop {
                // It slows down gradually, and the client's patience grows with it.
                tokio::time::sleep((attached.elapsed() / 20).clamp(COORDINATOR_HEARTBEAT, SLOWEST_HEARTBEAT))
                    .await;
                channel.sender.post(&Reply::Progress(query.progress()));
                if let Some(Ok(started)) = query.started.get() {
                    started.room.note_sent(channel.sender.bulk_bytes_written());
                }
            }
        };
        let refusal = tokio::select! {
            refusal = self.answer(&query, &channel.sender) => refusal,
            never = heartbeat => never,
            () = query.outstayed() => Failure::Unavailable("the result was not collected in time".into()).into(),
            left = query.listen(&mut channel.receiver) => {
                if left.is_err() {
                    query.await_client(|| self.jobs.status().ready).await;
                }
                return;
            }
        };
        let refusal = if query.is_outdated() { Refusal::Switched } else { refusal };
        query.trail().inspect(|trail| trail.note_refusal(&refusal.to_string()));
        let has_failed = matches!(refusal, Refusal::Failed(Failure::Unavailable(_) | Failure::Tampered(_)));
        count(&EVENTS.queries, if has_failed { "failed" } else { "refused" });
        channel.sender.post(&Reply::Refused(refusal));
    }

    /// Waits until the queries that are open now have ended, and a moment more for their shares to leave.
    pub async fn see_out(&self) {
        let mut open: Vec<_> = self.by_label.lock().values().cloned().collect();
        let mut detached = self.detached.under_way();
        while !open.is_empty() || !detached.is_empty() {
            detached = &detached & &self.detached.under_way();
            open.retain(|query| query.upgrade().is_some_and(|query| !query.has_ended()));
            tokio::time::sleep(COORDINATOR_HEARTBEAT).await;
        }
    }

    /// Makes new queries wait, or lets them go on.
    pub fn hold(&self, is_holding: bool) {
        self.is_holding.send_replace(is_holding);
    }

    /// Waits until every query that has got past [`Queries::hold`] is over, and its client has left with all its shares.
    pub async fn await_idle(&self) {
        let has_begun = || {
            let open = Vec::from_iter(self.by_label.lock().values().filter_map(Weak::upgrade));
            open.iter().any(|query| query.trail().is_some())
        };
        while has_begun() || !self.detached.under_way().is_empty() {
            tokio::time::sleep(COORDINATOR_HEARTBEAT).await;
        }
    }

    /// Finds the query, or adds it.
    fn attach(&self, new: Query) -> Result<Arc<Query>, Failure> {
        let mut by_label = self.by_label.lock();
        by_label.retain(|_, query| query.strong_count() > 0);
        if let Some(query) = by_label.get(&new.label).and_then(Weak::upgrade) {
            return Ok(query);
        }
        let open: Vec<_> =
            by_label.values().filter_map(Weak::upgrade).filter(|query| !query.has_ended()).collect();
        let own = open.iter().filter(|query| query.researcher == new.researcher).count();
        if open.len() >= MAX_QUERIES || own >= MAX_QUERIES_EACH {
            return Err(Failure::Unavailable(format!(
                "{} queries are waiting, {own} of them yours; the most are {MAX_QUERIES} and {MAX_QUERIES_EACH}",
                open.len()
            )));
        }
        let query = Arc::new(new);
        by_label.insert(query.label, Arc::downgrade(&query));
        Ok(query)
    }

    /// Has the query planned and admitted, for as long as anybody holds the result.
    fn keep_starting(self: &Arc<Self>, query: &Arc<Query>) -> Arc<AbortOnDropHandle<()>> {
        let mut starting = query.starting.lock();
        let (queries, query) = (self.clone(), query.clone());
        let start = async move {
            if !query.started.initialized() {
                let started = AssertUnwindSafe(queries.start(&query)).catch_unwind().await;
                let panicked =
                    |_| Err(Failure::Unavailable("its coordinator has failed on the query".into()).into());
                _ = query.started.set(started.unwrap_or_else(panicked));
            }
        };
        let task = starting.upgrade().unwrap_or_else(|| AbortOnDropHandle::new(tokio::spawn(start)).into());
        *starting = Arc::downgrade(&task);
        task
    }

    fn find(&self, researcher: &str, ticket: Ticket) -> Option<Arc<Query>> {
        let queries: Vec<_> = self.by_label.lock().values().filter_map(Weak::upgrade).collect();
        let is_it = |query: &Arc<Query>| query.researcher == researcher && query.request.ticket() == ticket;
        queries.into_iter().filter(is_it).find(|query| query.admission().is_some())
    }

    /// Tells the client all that there is to tell. Returns only if there will be no result.
    async fn answer(&self, query: &Query, client: &Sender) -> Refusal {
        let started = tokio::select! {
            started = query.started.wait() => started,
            never = query.keep_offering(client) => match never {},
        };
        let started = match started {
            Ok(started) => started,
            Err(refusal) => return refusal.clone(),
        };
        client.post(&Reply::Admitted(started.admission.clone()));
        let (mut view, mut sent) = (started.view.clone(), 0);
        loop {
            let (new, error) = {
                let view = view.borrow_and_update();
                // Of a table, the client gets only commitments: those of the outcome that all three have.
                let outcomes = match (&view.ended, started.admission.layout == ResultLayout::NONE) {
                    (Some(Ok(outcome)), true) => std::slice::from_ref(outcome),
                    (_, true) => &[],
                    (_, false) => &view.candidates,
                };
                (outcomes[sent..].to_vec(), view.ended.clone().and_then(Result::err))
            };
            if let Some(error) = error {
                return Failure::from(error).into();
            }
            if sent == 0 && !new.is_empty() {
                count(&EVENTS.queries, "answered");
                EVENTS.query_seconds.observe(query.arrived.elapsed().as_secs_f64());
            }
            sent += new.len();
            // A result that is for release leaves only from the store, when a steward has said so.
            for outcome in new.into_iter().filter(|_| !matches!(query.basis, Basis::Release)) {
                if let Err(failure) = self.clear_for_answer(query).await {
                    return failure.into();
                }
                let sent = match started.admission.layout.output_bits() > LONG_RESULT_BITS {
                    true => client.send_long(Reply::Shares(outcome)).await,
                    false => client.send(&Reply::Shares(outcome)).await,
                };
                if let Err(error) = sent {
                    return Failure::Unavailable(format!("the result cannot be sent: {error}")).into();
                }
            }
            if view.changed().await.is_err() {
                return Failure::Unavailable("the coordinator is stopping".into()).into();
            }
        }
    }

    async fn clear_for_answer(&self, query: &Query) -> Result<(), Failure> {
        self.check_still_allowed(&query.basis, None)?;
        query.trail().expect("it has started").clear_for_answer().await
    }
}

/// Returns why, once a job only fails on the store while shares of its snapshot are lost. It may read none of those.
async fn await_loss(repair: Arc<Repair>, number: u64, view: watch::Receiver<View>) -> String {
    let counts = || {
        let view = view.borrow();
        (view.tasks.0, view.store_faults)
    };
    loop {
        let (done_before, faults_before) = counts();
        tokio::time::sleep(LOSS_PERIOD).await;
        let (done, faults) = counts();
        if done == done_before && faults > faults_before && repair.has_lost_snapshot(number) {
            return format!(
                "both holders of a share of snapshot {number} have lost it; see `trefoil status`"
            );
        }
    }
}

fn progress_of(view: &View) -> Progress {
    let ((done, total), (queued_behind, waits_for)) = (view.tasks, view.queued.unzip());
    Progress { done, total, queued_behind, has_checkpoints: view.is_patient, waits_for, charge: None }
}

impl Query {
    fn new(
        label: Digest,
        researcher: String,
        request: Request,
        basis: Basis,
        signed: (PublicKey, Signature),
    ) -> Self {
        Self {
            label,
            arrived: Instant::now(),
            researcher,
            request,
            basis,
            signed,
            times_s: None,
            proof: None,
            trail: Mutex::new(None),
            offer: watch::Sender::new(None),
            confirmation: watch::Sender::new(None),
            starting: Mutex::default(),
            started: SetOnce::new(),
        }
    }

    /// Takes the client's confirmation. Returns when it leaves, or with an error when its connection breaks.
    async fn listen(&self, client: &mut Receiver) -> Result<(), WireError> {
        while let Ask::Confirm(confirmation) = client.recv().await? {
            // It is kept unchecked for as long as the query waits to be planned.
            if trefoil_store::encode(&confirmation).len() > MAX_CONFIRMATION_BYTES {
                break;
            }
            self.confirmation.send_modify(|first| _ = first.get_or_insert(*confirmation));
        }
        Ok(())
    }

    async fn keep_offering(&self, client: &Sender) -> Infallible {
        let mut offers = self.offer.subscribe();
        loop {
            offers.borrow_and_update().iter().for_each(|offer| client.post(&Reply::Offered(offer.clone())));
            offers.changed().await.expect("the sender is ours");
        }
    }

    fn trail(&self) -> Option<Arc<Trail>> {
        self.trail.lock().clone()
    }

    fn question(&self, snapshot: Position) -> Question {
        let (key, signature) = self.signed.clone();
        Question {
            researcher: self.researcher.clone(),
            key,
            request: self.request.clone(),
            signature,
            snapshot,
        }
    }

    fn admission(&self) -> Option<&Admission> {
        Some(&self.started.get()?.as_ref().ok()?.admission)
    }

    fn charged_bits(&self) -> Option<u64> {
        Some(self.started.get()?.as_ref().ok()?.charged_bits)
    }

    /// The snapshot that it was admitted on.
    fn snapshot(&self) -> Option<Position> {
        Some(self.admission()?.snapshot)
    }

    fn view(&self) -> Option<watch::Ref<'_, View>> {
        Some(self.started.get()?.as_ref().ok()?.view.borrow())
    }

    fn progress(&self) -> Progress {
        self.view().map(|view| progress_of(&view)).unwrap_or_default()
    }

    fn is_patient(&self) -> bool {
        self.view().is_some_and(|view| view.is_patient)
    }

    /// Gives a client whose connection has broken the time to attach again.
    async fn await_client(&self, all_parties_are_there: impl Fn() -> bool) {
        if self.is_patient() {
            tokio::time::sleep(LONG_LINGER).await;
            // With all three there, the job is stalled because a new coordinator has not heard from the client either.
            let mut lingered = Duration::ZERO;
            while lingered < MAX_STALLED_LINGER
                && self.view().is_some_and(|view| view.is_stalled && view.ended.is_none())
            {
                tokio::time::sleep(LONG_LINGER).await;
                lingered = if all_parties_are_there() { lingered + LONG_LINGER } else { Duration::ZERO };
            }
        }
        tokio::time::sleep(stretched(LINGER)).await;
    }

    /// Returns when the query has been over for so long that its client must give up the memory of its result.
    async fn outstayed(&self) {
        while !self.has_ended() {
            tokio::time::sleep(LONG_LINGER).await;
        }
        tokio::time::sleep(MAX_STAY_AFTER_END).await;
    }

    fn has_ended(&self) -> bool {
        self.view().is_some_and(|view| view.ended.is_some())
    }
}

#[cfg(test)]
mod tests {
    use trefoil_node::dev::DevNetwork;
    use trefoil_protocol::query::{MAX_OUTAGE, Reading};
    use trefoil_wire::{PrivateKey, Role};

    use super::*;

    #[tokio::test]
    async fn a_swollen_confirmation_is_not_kept() {
        let keys = DevNetwork::generate(String::new(), 1, Policy::Open, 1).unwrap();
        let mut profile = keys.profile(Role::Researcher("ada".into())).unwrap();
        let request = Request { nonce: Digest::default(), sql: String::new(), reading: Reading::Retained(0) };
        let signed = (profile.key.public(), request.sign(&profile.key));
        for padding in [0, 3 << 20] {
            let query = Query::new(
                Digest::default(),
                "ada".into(),
                request.clone(),
                Basis::SelfService,
                signed.clone(),
            );
            profile.certificates[0] += &" ".repeat(padding);
            let (snapshot, job, votes, engine) = Default::default();
            let proof = Proof::new(&profile, &query.question(snapshot), None, [0; PARTIES]);
            let ask = trefoil_store::encode(&Ask::Confirm(
                Confirmation { snapshot, job, proof, votes, engine }.into(),
            ));
            let frame = [&(ask.len() as u32).to_le_bytes()[..], &ask].concat();
            _ = query
                .listen(&mut trefoil_wire::fuzzing::channel(profile.role.clone(), &frame).receiver)
                .await;
            assert_eq!(query.confirmation.borrow().is_some(), padding == 0);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_stalled_query_waits_for_its_client_only_while_a_party_is_away() {
        let key = PrivateKey::generate();
        let request = Request { nonce: Digest::default(), sql: String::new(), reading: Reading::Retained(0) };
        let signed = (key.public(), request.sign(&key));
        let query = Query::new(Digest::default(), "ada".into(), request, Basis::SelfService, signed);
        let (_job, view) = watch::channel(View { is_patient: true, is_stalled: true, ..View::default() });
        _ = query.started.set(Ok(Started {
            charged_bits: 0,
            admission: trefoil_store::decode(&[0; 128]).unwrap(),
            view,
            _pin: AbortOnDropHandle::new(tokio::spawn(async {})),
            room: room::Room::new(0).enqueue(Default::default(), "ada", 0).into(),
        }));
        assert!(tokio::time::timeout(MAX_OUTAGE, query.await_client(|| false)).await.is_err());
        assert!(tokio::time::timeout(2 * MAX_STALLED_LINGER, query.await_client(|| true)).await.is_ok());
    }
}
