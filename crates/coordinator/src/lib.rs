//! A coordinator: takes its party's uploads and queries. It keeps nothing that the catalog or the workers lack.

mod audit;
mod enrolment;
#[cfg(any(test, feature = "testing"))]
pub mod fuzzing;
pub mod jobs;
pub mod ledger;
mod probes;
mod query;
mod revocations;
mod scheduling;
mod self_test;
#[cfg(test)]
mod testing;
#[cfg(test)]
mod tests;
mod vocabularies;

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use tokio::net::TcpListener;
use tokio::sync::OnceCell;
use trefoil_node::monitor::{Condition, Monitor};
use trefoil_node::{Config, CoordinatorConfig, NodeError, RELEASE, monitor};
use trefoil_protocol::schema;
use trefoil_protocol::schema::definition_of;
use trefoil_protocol::status::{SelfTest, Status};
use trefoil_scheduler::SCHEDULING_PARTY;
use trefoil_schema::SchemaVersion;
use trefoil_store::catalog::{self, Catalog, Term};
use trefoil_store::upload::Failure;
use trefoil_store::{Location, ObjectId, RecordedSchema, Scratch, Shares, StoreError};
use trefoil_wire::{Channel, Endpoint, PARTIES, Service, rpc};

use crate::audit::Audit;
use crate::enrolment::Enrolment;
use crate::jobs::Jobs;
use crate::ledger::{Ledger, Parts, Pinned, Schemas};
use crate::probes::{Challenger, Prober};
use crate::query::{Detached, Queries};
use crate::revocations::StoredRevocations;
use crate::scheduling::SchedulerInbox;
use crate::self_test::SelfTests;
use crate::vocabularies::Vocabularies;

/// How long a standby waits for a sign of life before it takes over.
const ELECTION_TIMEOUT: Duration = Duration::from_millis(1500);
const COMPACTION_PERIOD: Duration = Duration::from_secs(10);
/// While its metrics are read, a coordinator tests itself this often.
const SELF_TEST_PERIOD: Duration = Duration::from_secs(10);

struct Coordinator {
    name: String,
    term: Arc<Term>,
    prober: Arc<Prober>,
    self_tests: SelfTests,
    store_warnings: OnceCell<Vec<String>>,
    jobs: Jobs,
    ledger: Arc<Ledger>,
    queries: Arc<Queries>,
    audit: Arc<Audit>,
    enrolment: Arc<Enrolment>,
    /// In the party that schedules.
    scheduler: Option<SchedulerInbox>,
}

/// Waits to be elected, and then runs a coordinator until it is drained or another has taken its place.
pub async fn run(config: &Config, own: &CoordinatorConfig, monitor: &Monitor) -> Result<(), NodeError> {
    let endpoint = config.endpoint()?;
    let store = &config.unlock_store()?;
    let scratch = Scratch::open(store)?;
    let catalog = catalog::open_with_key(&own.catalog, store.key.as_ref()).await?;
    let prober = Arc::new(Prober::new(&endpoint, &own.name));
    let others = (0..PARTIES).filter(|&party| party != endpoint.party());
    tokio::select! {
        never = endpoint.keep_learning_revocations(others) => match never {},
        _ = join(prober.run(&scratch, &*catalog), keep_compacting(&*catalog)) => unreachable!("neither ends"),
        error = trefoil_node::refuse_wrong_key(store) => Err(error),
        ended = stand_and_serve(config, store, own, monitor, &endpoint, catalog.clone(), &prober) => ended,
    }
}

/// Standbys do it too, since nobody can be elected in a catalog that is full.
async fn keep_compacting(catalog: &dyn Catalog) {
    loop {
        if let Err(error) = catalog.compact().await {
            tracing::warn!(%error, "cannot compact the catalog");
        }
        tokio::time::sleep(COMPACTION_PERIOD).await;
    }
}

async fn stand_and_serve(
    config: &Config,
    store: &Location,
    own: &CoordinatorConfig,
    monitor: &Monitor,
    endpoint: &Endpoint,
    catalog: Arc<dyn Catalog>,
    prober: &Arc<Prober>,
) -> Result<(), NodeError> {
    let schema = RecordedSchema::new(SchemaVersion::first(definition_of(&config.network))?);
    let schemas = Schemas::open(store, schema)?;
    let shares = Shares::open(store)?;
    let mut challenger = Challenger::default();
    let challenge = |note: &[u8]| challenger.should_take_over(prober, note);
    let term = tokio::select! {
        term = Term::contest(catalog, &own.name, ELECTION_TIMEOUT, challenge) => Arc::new(term),
        () = monitor.keep_noting(|| Condition::Standby(prober.probes())) => unreachable!("it notes for ever"),
        () = monitor.drain_by(async {}) => return Ok(()),
    };

    let jobs = Jobs::new(endpoint, store)?;
    let serve = async {
        term.check_format().await?;
        catalog::check_key(term.catalog(), store.key.as_ref()).await?;
        while let Err(error) = store.check_key().await.and(shares.folders().await) {
            tracing::warn!(%error, "waiting for the object store");
            tokio::time::sleep(ELECTION_TIMEOUT / 3).await;
        }
        if let Err(error) = store.record_key().await {
            tracing::warn!(%error, "cannot note in the store which key it has");
        }
        if let Some(key) = &store.key
            && let Err(error) = term.adopt_key(key).await
        {
            tracing::warn!(%error, "cannot encrypt what the catalog has from before");
        }
        let revocations = StoredRevocations::load(&term, endpoint).await?;
        let enrolment = Enrolment::new(endpoint, own, term.clone());
        let audit = Audit::open(term.clone(), store, own.quota.clone(), own.retention.audit_days).await?;
        let withdrawn = query::WithdrawnStudies::open(term.clone()).await?;
        let detached = Detached::open(term.clone(), store, own.retention.clone()).await?;
        let tables =
            query::StoredTables::open(endpoint.party(), term.clone(), store, own.retention.clone()).await?;
        let (endpoint, term, signing_key) = (endpoint.clone(), term.clone(), own.signing_key.clone());
        let vocabularies =
            Vocabularies::new(own.vocabularies.clone(), endpoint.clone(), schemas.of_network_file());
        let parts = Parts {
            endpoint: endpoint.clone(),
            term: term.clone(),
            shares: shares.clone(),
            schemas,
            signing_key,
            jobs: jobs.clone(),
            merge_window: own.merge_window,
            refresh_days: own.refresh_days,
        };
        let ledger = Ledger::open(parts, store).await?;
        // Only the coordinator in charge listens, which is how everyone finds it.
        let listener = trefoil_node::asynchronous(trefoil_node::listen(own.listen)?.0)?;
        prober.note_listening();
        tracing::info!(address = %own.listen, "in charge");

        let (inbox, schedule) = scheduling::start(jobs.clone());
        let scheduler = (endpoint.party() == SCHEDULING_PARTY).then_some(inbox);
        let queries = Queries::new(
            jobs.clone(),
            ledger.clone(),
            audit.clone(),
            (detached, tables),
            withdrawn,
            vocabularies,
            &config.network,
        );
        queries.resume_detached().await;
        queries.inherit_resumable(&term).await?;
        let coordinator = Arc::new(Coordinator {
            name: own.name.clone(),
            term: term.clone(),
            prober: prober.clone(),
            self_tests: SelfTests::default(),
            store_warnings: OnceCell::new(),
            jobs: jobs.clone(),
            ledger,
            queries,
            audit,
            enrolment,
            scheduler,
        });
        tokio::select! {
            () = coordinator.work(&endpoint, listener, schedule, &shares, monitor) => {}
            never = revocations.keep_storing(&term, &endpoint) => match never {},
            () = monitor.drain_by(coordinator.finish()) => {}
        }
        Ok::<_, NodeError>(())
    };
    tokio::select! {
        lost = term.hold() => return Err(lost.into()),
        () = prober.lead(&term, &jobs, challenger.report) => return Err(StoreError::Fenced.into()),
        drained = serve => drained?,
    }
    // A standby takes over anyway, a moment later.
    _ = tokio::time::timeout(ELECTION_TIMEOUT, term.resign()).await;
    Ok(())
}

impl Coordinator {
    /// All that a coordinator in charge does, for ever.
    async fn work(
        self: &Arc<Self>,
        endpoint: &Endpoint,
        listener: TcpListener,
        schedule: impl Future,
        shares: &Shares,
        monitor: &Monitor,
    ) {
        let coordinator = self.clone();
        tokio::join!(
            endpoint.listen(listener, move |service, channel| coordinator.clone().serve(service, channel)),
            self.jobs.attend(endpoint),
            self.jobs.keep_records(&self.term),
            self.jobs.watch_store_room(self.queries.retention().checkpoints_mib),
            schedule,
            self.ledger.run(),
            self.queries.vocabularies.keep_sound(),
            self.audit.keep_writing(),
            self.audit.keep_archiving(),
            audit::keep_restoring(&self.audit, endpoint),
            self.queries.sweep_detached(),
            self.queries.sweep_tables(),
            self.queries.keep_learning_withdrawals(endpoint),
            self.queries.record_resumable(&self.term),
            monitor.keep_noting(|| self.condition()),
            self.keep_testing(monitor),
            self.store_warnings.get_or_init(|| shares.inspect()),
        );
    }

    async fn describe(self: Arc<Self>, request: schema::Request) -> Result<schema::Reply, Failure> {
        match request {
            schema::Request::Newest => self.ledger.describe_newest().await.map(schema::Reply::Newest),
            schema::Request::Record(id) => self.ledger.schema_record(id).await.map(schema::Reply::Record),
            schema::Request::Vocabulary { id, offset } => self.queries.vocabularies.piece(id, offset).await,
        }
    }

    async fn serve(self: Arc<Self>, service: Service, channel: Channel) {
        match (service, &self.scheduler) {
            (Service::Status, _) => channel.sender.post(&self.status(None)),
            (Service::SelfTest, _) => channel.sender.post(&self.status(Some(self.test().await))),
            (Service::Ping, _) => self.prober.serve(channel, &self.jobs).await,
            (Service::Schema, _) => rpc::serve(channel, |request| self.clone().describe(request)).await,
            (Service::Remerge, _) => rpc::serve(channel, |after| self.ledger.clone().remerge(after)).await,
            (Service::Refresh, _) => rpc::serve(channel, |after| self.ledger.clone().refresh(after)).await,
            (Service::Studies, _) => {
                let read = |(): ()| {
                    let ledger = self.ledger.clone();
                    async move { ledger.opt_ins(None).await }
                };
                rpc::serve(channel, read).await;
            }
            (Service::Query | Service::Totals, _) => self.queries.serve(channel).await,
            (Service::Enrol, _) => self.enrolment.clone().serve(channel).await,
            (Service::Keep, _) => self.queries.serve_retention(channel).await,
            (Service::Storage, _) => self.ledger.clone().serve(channel).await,
            (Service::Work, _) => self.jobs.serve_worker(channel).await,
            (Service::Repair, _) => {
                let repair = |object: ObjectId| {
                    let queries = self.queries.clone();
                    async move { queries.repair(object).await }
                };
                rpc::serve(channel, repair).await;
            }
            (Service::Audit, _) => {
                let read = |page: u64| {
                    let audit = self.audit.clone();
                    async move { audit.page(page).await }
                };
                rpc::serve(channel, read).await;
            }
            (Service::Schedule, Some(scheduler)) => scheduler.serve(channel).await,
            (Service::Schedule | Service::Fetch | Service::Revocations, _) => {
                channel.refuse(format!("no {service:?} service here")).await
            }
        }
    }

    /// Sees out the queries that it has now. Later ones are taken too, since a refusal would fail them: a successor
    /// carries them on from what the workers hold, as it does with uploads and merges.
    async fn finish(&self) {
        self.queries.see_out().await;
        self.audit.flush().await;
    }

    async fn test(&self) -> SelfTest {
        self.self_tests.run(&self.ledger, &self.term, self.status(None).ready).await
    }

    async fn keep_testing(&self, monitor: &Monitor) {
        loop {
            if monitor.is_watched()
                && self.self_tests.last(SELF_TEST_PERIOD).is_none_or(|it| !it.has_passed())
            {
                self.test().await;
            }
            tokio::time::sleep(4 * monitor::PERIOD).await;
        }
    }

    fn condition(&self) -> Condition {
        Condition::InCharge(Arc::new(self.status(self.self_tests.last(3 * SELF_TEST_PERIOD))))
    }

    fn status(&self, self_test: Option<SelfTest>) -> Status {
        let (mut status, probes) = (self.jobs.status(), self.prober.probes());
        status.alarms.extend(self.ledger.conflict());
        let Pinned { position, manifest, .. } = self.ledger.newest_known();
        let is_tested = self_test.as_ref().is_none_or(SelfTest::has_passed);
        let ready = status.ready && self.ledger.is_caught_up() && probes.are_answered() && is_tested;
        let (uploads, upload_wait) = self.ledger.backlog();
        Status {
            coordinator: self.name.clone(),
            release: RELEASE.into(),
            ready,
            snapshot: position.number,
            snapshot_time_s: self.ledger.time_of(position.number),
            packing: manifest.sizes.packing,
            table_rows: manifest.sizes.table_rows,
            schema_version: manifest.schema.version,
            schema_change: self.ledger.schema_change(manifest.schema),
            uploads,
            revoked_keys: self.ledger.endpoint().revocations().counts(),
            lent_objects: self.ledger.lent_objects(),
            upload_wait_s: upload_wait.as_secs(),
            probes,
            standbys: self.prober.standbys(),
            self_test,
            store_warnings: self.store_warnings.get().cloned().unwrap_or_default(),
            ..status
        }
    }
}
