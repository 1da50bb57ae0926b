//! A researcher's query at one coordinator: pin a snapshot, compile, run the job, and hand over the shares.

mod compile;
mod detached;
mod resumable;
mod retention;
mod room;
mod stewards;
mod turns;

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{OnceCell, watch};
use tokio_util::task::AbortOnDropHandle;
use trefoil_node::Retention;
use trefoil_node::monitor::metrics::{EVENTS, count};
use trefoil_protocol::approval::Basis;
use trefoil_protocol::audit::{Output, Question};
use trefoil_protocol::query::{Admission, Ask, Progress, Reading, Refusal, Reply, Request};
use trefoil_protocol::retention::Ticket;
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, Position};
use trefoil_wire::reconnecting::COORDINATOR_HEARTBEAT;
use trefoil_wire::{Channel, Links, Network, Policy, PublicKey, Role, Sender, Signature};

pub use self::compile::Compile;
pub(crate) use self::detached::Detached;
pub(crate) use self::stewards::WithdrawnStudies;
use crate::audit::{Audit, Trail};
use crate::jobs::{Jobs, View};
use crate::ledger::{Ledger, Pinned};

/// The most queries that run or wait, of all researchers and of one. More are refused as unavailable.
const MAX_QUERIES: usize = 512;
const MAX_QUERIES_EACH: usize = 128;
/// How long a query runs on without its client, who may attach again.
const LINGER: Duration = Duration::from_secs(2);
/// How much longer one with checkpoints does. It is time enough to notice that this whole party is cut off.
const LONG_LINGER: Duration = Duration::from_secs(10);
/// Time to store a detached result. A coordinator that falls before that runs the job again, on the same snapshot.
const PIN_AFTER_END: Duration = Duration::from_secs(5);
/// Time for the largest result to reach a client from all three parties at 1 Mbit/s.
const MAX_STAY_AFTER_END: Duration = Duration::from_secs(3600);
const SUBMIT_TIMEOUT: Duration = Duration::from_secs(30);

/// The queries at one coordinator.
pub(crate) struct Queries {
    jobs: Jobs,
    ledger: Arc<Ledger>,
    audit: Arc<Audit>,
    detached: Detached,
    withdrawn: WithdrawnStudies,
    policy: Policy,
    links: Links,
    planners: turns::Planners,
    room: room::Room,
    by_label: Mutex<HashMap<Digest, Weak<Query>>>,
    /// Of the last coordinator's long queries whose clients have not come back yet.
    inherited: Mutex<resumable::Snapshots>,
}

/// It is cancelled when the last connection that is attached to it lets go.
struct Query {
    /// Covers the researcher, the request and its basis.
    label: Digest,
    arrived: Instant,
    researcher: String,
    request: Request,
    basis: Basis,
    signed: (PublicKey, Signature),
    /// Set before anything else is done for it.
    trail: Mutex<Option<Arc<Trail>>>,
    /// The snapshot that it began on, if it was detached under an earlier coordinator.
    resumed_on: Mutex<Option<Pinned>>,
    started: OnceCell<Result<Started, Refusal>>,
}

struct Started {
    admission: Admission,
    view: watch::Receiver<View>,
    _pin: AbortOnDropHandle<()>,
    _room: room::Reservation,
}

/// Keeps a snapshot only while the job may read it. A client can stay connected for ever, and must not put off
/// the erasure of a withdrawn batch that way.
fn pin_until_ended(snapshot: Pinned, mut view: watch::Receiver<View>) -> AbortOnDropHandle<()> {
    AbortOnDropHandle::new(tokio::spawn(async move {
        _ = view.wait_for(|view| view.ended.is_some()).await;
        tokio::time::sleep(PIN_AFTER_END).await;
        drop(snapshot);
    }))
}

impl Queries {
    pub fn new(
        jobs: Jobs,
        ledger: Arc<Ledger>,
        audit: Arc<Audit>,
        detached: Detached,
        withdrawn: WithdrawnStudies,
        network: &Network,
    ) -> Arc<Self> {
        let planners = turns::Planners::new(std::thread::available_parallelism().map_or(1, usize::from));
        Arc::new(Self {
            jobs,
            ledger,
            audit,
            detached,
            withdrawn,
            policy: network.policy.clone(),
            links: network.links,
            planners,
            room: room::Room::default(),
            by_label: Mutex::default(),
            inherited: Mutex::default(),
        })
    }

    pub fn retention(&self) -> &Retention {
        &self.detached.limits
    }

    /// Serves one query to one client.
    pub async fn serve(&self, mut channel: Channel) {
        let Role::Researcher(researcher) = channel.peer.role.clone() else { return };
        let Ok(Ask::Submit(request, signature, basis)) = channel.receiver.recv_within(SUBMIT_TIMEOUT).await
        else {
            return;
        };
        if !request.is_signed(&channel.peer_key, &signature) {
            return channel.refuse("the query's signature is false".into()).await;
        }
        let query = match self.attach(researcher, request, basis, (channel.peer_key, signature)) {
            Ok(query) => query,
            Err(failure) => {
                count(&EVENTS.queries, "failed");
                return channel.sender.post(&Reply::Refused(failure.into()));
            }
        };
        let heartbeat = async {
            loop {
                tokio::time::sleep(COORDINATOR_HEARTBEAT).await;
                channel.sender.post(&Reply::Progress(query.progress()));
            }
        };
        let refusal = tokio::select! {
            refusal = self.answer(&query, &channel.sender) => refusal,
            never = heartbeat => never,
            () = query.outstayed() => Failure::Unavailable("the result was not collected in time".into()).into(),
            asked = channel.receiver.recv::<Ask>() => {
                if asked.is_err() {
                    query.await_client().await;
                }
                return;
            }
        };
        query.trail().inspect(|trail| trail.note_refusal(&refusal.to_string()));
        let has_failed = matches!(refusal, Refusal::Failed(Failure::Unavailable(_) | Failure::Tampered(_)));
        count(&EVENTS.queries, if has_failed { "failed" } else { "refused" });
        channel.sender.post(&Reply::Refused(refusal));
    }

    /// Waits until the queries that are open now have ended, and a moment more for their shares to leave.
    pub async fn see_out(&self) {
        let mut open: Vec<_> = self.by_label.lock().values().cloned().collect();
        while !open.is_empty() {
            open.retain(|query| query.upgrade().is_some_and(|query| !query.has_ended()));
            tokio::time::sleep(COORDINATOR_HEARTBEAT).await;
        }
    }

    /// Finds the query, or adds it.
    fn attach(
        &self,
        researcher: String,
        request: Request,
        basis: Basis,
        signed: (PublicKey, Signature),
    ) -> Result<Arc<Query>, Failure> {
        let label = Digest::of("trefoil query", &(&researcher, &request, &basis));
        let mut by_label = self.by_label.lock();
        by_label.retain(|_, query| query.strong_count() > 0);
        if let Some(query) = by_label.get(&label).and_then(Weak::upgrade) {
            return Ok(query);
        }
        let open: Vec<_> =
            by_label.values().filter_map(Weak::upgrade).filter(|query| !query.has_ended()).collect();
        let own = open.iter().filter(|query| query.researcher == researcher).count();
        if open.len() >= MAX_QUERIES || own >= MAX_QUERIES_EACH {
            return Err(Failure::Unavailable(format!(
                "{} queries are waiting, {own} of them yours",
                open.len()
            )));
        }
        tracing::info!(researcher, query = ?label, sql = request.sql, "asked");
        let query = Arc::new(Query {
            label,
            arrived: Instant::now(),
            researcher,
            request,
            basis,
            signed,
            trail: Mutex::new(None),
            resumed_on: Mutex::new(None),
            started: OnceCell::new(),
        });
        by_label.insert(label, Arc::downgrade(&query));
        Ok(query)
    }

    fn find(&self, researcher: &str, ticket: Ticket) -> Option<Arc<Query>> {
        let queries: Vec<_> = self.by_label.lock().values().filter_map(Weak::upgrade).collect();
        queries.into_iter().find(|query| query.researcher == researcher && query.request.ticket() == ticket)
    }

    /// Tells the client all that there is to tell. Returns only if there will be no result.
    async fn answer(&self, query: &Query, client: &Sender) -> Refusal {
        let started = match query.started.get_or_init(|| self.start(query)).await {
            Ok(started) => started,
            Err(refusal) => return refusal.clone(),
        };
        client.post(&Reply::Admitted(started.admission.clone()));
        let (mut view, mut sent) = (started.view.clone(), 0);
        loop {
            let (new, error) = {
                let view = view.borrow_and_update();
                (view.candidates[sent..].to_vec(), view.ended.clone().and_then(Result::err))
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
                if let Err(failure) = query.trail().expect("it has started").clear_for_answer().await {
                    return failure.into();
                }
                if let Err(error) = client.send(&Reply::Shares(outcome)).await {
                    return Failure::Unavailable(format!("the result cannot be sent: {error}")).into();
                }
            }
            if view.changed().await.is_err() {
                return Failure::Unavailable("the coordinator is stopping".into()).into();
            }
        }
    }

    async fn snapshot_for(&self, query: &Query) -> Result<Pinned, Failure> {
        let newest = self.ledger.pin_newest().await?;
        let inherited = self.inherited.lock().get(&query.label).copied();
        let resumed_on = query.resumed_on.lock().clone().or_else(|| self.ledger.pin_again(inherited?));
        match (resumed_on, query.request.reading) {
            (Some(snapshot), _) => Ok(snapshot),
            (None, Reading::Newest { at_least }) if newest.position.number >= at_least => Ok(newest),
            (None, Reading::Newest { at_least }) => self.ledger.pin(at_least).await,
            (None, Reading::Retained(number)) => self.ledger.pin_retained(number).await,
        }
    }

    async fn start(&self, query: &Query) -> Result<Started, Refusal> {
        let snapshot = self.snapshot_for(query).await?;
        // A start that was cut short with its connection is begun again, perhaps on a newer snapshot.
        let trail = Arc::new(self.audit.admit(query.question(snapshot.position))?);
        *query.trail.lock() = Some(trail.clone());
        let permit = query.basis.permit(&self.policy_in_force(), &query.researcher, &query.request.sql)?;
        self.withdrawn.check(permit.study.as_ref())?;
        let (job, layout, room) = self.compile(query, &snapshot, permit.clone()).await?;
        let output = Output { study: permit.study, bits: layout.output_bits() };
        trail.note_output(output, permit.budget.map(|budget| budget.day_bits))?;
        let view = self.jobs.open(&job).await.map_err(Failure::from)?;
        query.resumed_on.lock().take();
        Ok(Started {
            admission: Admission { snapshot: snapshot.position, job: job.id, layout },
            _pin: pin_until_ended(snapshot, view.clone()),
            _room: room,
            view,
        })
    }
}

impl Query {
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

    /// The snapshot that it was admitted on.
    fn snapshot(&self) -> Option<Position> {
        Some(self.admission()?.snapshot)
    }

    fn view(&self) -> Option<watch::Ref<'_, View>> {
        Some(self.started.get()?.as_ref().ok()?.view.borrow())
    }

    fn progress(&self) -> Progress {
        let Some(view) = self.view() else { return Progress::default() };
        Progress {
            done: view.tasks.0,
            total: view.tasks.1,
            queued_behind: view.queued_behind,
            has_checkpoints: view.has_checkpoints,
        }
    }

    /// Gives a client whose connection has broken the time to attach again.
    async fn await_client(&self) {
        if self.progress().has_checkpoints {
            tokio::time::sleep(LONG_LINGER).await;
            while self.view().is_some_and(|view| view.is_stalled && view.ended.is_none()) {
                tokio::time::sleep(LONG_LINGER).await;
            }
        }
        tokio::time::sleep(LINGER).await;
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
