//! A coordinator: takes its party's uploads and queries. It keeps nothing that the catalog or the workers lack.

mod audit;
pub mod backup;
mod clock;
mod continuity;
pub mod enrolment;
#[cfg(any(test, feature = "testing"))]
pub mod fuzzing;
mod inventory;
pub mod jobs;
pub mod ledger;
mod legacy;
mod ownership;
mod probes;
mod query;
mod records;
mod revocations;
mod scheduling;
mod self_test;
mod starting;
#[cfg(test)]
mod testing;
#[cfg(test)]
mod tests;
pub mod upgrades;
mod vocabularies;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use parking_lot::Mutex;
use tokio::net::TcpListener;
use trefoil_node::monitor::{Condition, Monitor};
use trefoil_node::{Config, CoordinatorConfig, NodeError, monitor};
use trefoil_protocol::audit::{Incomplete, Page};
use trefoil_protocol::schema::{self, definition_of};
use trefoil_protocol::status::{SelfTest, Status};
use trefoil_scheduler::SCHEDULING_PARTY;
use trefoil_schema::SchemaVersion;
use trefoil_store::catalog::{self, Catalog, Term};
use trefoil_store::upload::Failure;
use trefoil_store::{ObjectId, Owner, RecordedSchema, Scratch, Shares, StoreError};
use trefoil_wire::{Channel, Endpoint, PARTIES, Release, Service, rpc, stretched, vital};

use crate::audit::Audit;
use crate::clock::Clock;
use crate::continuity::Continuity;
use crate::enrolment::Enrolment;
use crate::inventory::Inventory;
use crate::jobs::Jobs;
use crate::ledger::{Ledger, Parts, Pinned, Schemas, Storage};
use crate::probes::{Challenger, Prober};
pub use crate::query::Compile;
use crate::query::{Detached, Queries};
use crate::records::Records;
use crate::revocations::StoredRevocations;
use crate::scheduling::SchedulerInbox;
use crate::self_test::SelfTests;
use crate::upgrades::Upgrades;
use crate::vocabularies::Vocabularies;

/// How long a standby waits for a sign of life before it takes over.
const ELECTION_TIMEOUT: Duration = Duration::from_millis(1500);
const PORT_TIMEOUT: Duration = Duration::from_secs(10);
const PORT_RETRY_PAUSE: Duration = Duration::from_millis(25);
const VERSIONING_PERIOD: Duration = Duration::from_secs(10);
const COMPACTION_PERIOD: Duration = Duration::from_secs(10);
/// While its metrics are read, a coordinator tests itself this often.
const SELF_TEST_PERIOD: Duration = Duration::from_secs(10);
/// How long queries have to end before a switch of releases, and how long new ones wait for all parties after it.
const SWITCH_DRAIN: Duration = Duration::from_secs(15);
const SWITCH_HOLD: Duration = Duration::from_secs(20);

struct Coordinator {
    name: String,
    term: Arc<Term>,
    prober: Arc<Prober>,
    self_tests: SelfTests,
    store_warnings: Mutex<Vec<String>>,
    jobs: Jobs,
    ledger: Arc<Ledger>,
    storage: Arc<Storage>,
    queries: Arc<Queries>,
    audit: Arc<Audit>,
    inventory: Arc<Inventory>,
    upgrades: Upgrades,
    enrolment: Arc<Enrolment>,
    /// In the party that schedules.
    scheduler: Option<SchedulerInbox>,
}

/// Waits to be elected, and then runs a coordinator until it is drained or another has taken its place.
pub async fn run(config: &Config, own: &CoordinatorConfig, monitor: &Monitor) -> Result<(), NodeError> {
    let endpoint = config.endpoint()?;
    let scratch = Scratch::open(&config.store)?;
    let catalog = catalog::open(&own.catalog).await?;
    let prober = Arc::new(Prober::new(&endpoint, &own.name, &own.catalog));
    let others = (0..PARTIES).filter(|&party| party != endpoint.party());
    tokio::select! {
        never = endpoint.keep_learning_revocations(others) => match never {},
        _ = join(prober.run(&scratch, &*catalog), keep_compacting(&*catalog)) => unreachable!("neither ends"),
        replaced = ownership::await_replacement(&*catalog) => Err(replaced.into()),
        ended = stand_and_serve(config, own, monitor, &endpoint, catalog.clone(), &prober) => ended,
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

/// A child that the last coordinator was just starting has a copy of its socket, until it runs its own program.
async fn listen_when_free(address: SocketAddr) -> Result<std::net::TcpListener, NodeError> {
    let deadline = tokio::time::Instant::now() + stretched(PORT_TIMEOUT);
    loop {
        match trefoil_node::listen(address) {
            Err(NodeError::Listen(_, error))
                if error.kind() == std::io::ErrorKind::AddrInUse
                    && tokio::time::Instant::now() < deadline =>
            {
                tokio::time::sleep(PORT_RETRY_PAUSE).await
            }
            bound => return Ok(bound?.0),
        }
    }
}

async fn stand_and_serve(
    config: &Config,
    own: &CoordinatorConfig,
    monitor: &Monitor,
    endpoint: &Endpoint,
    catalog: Arc<dyn Catalog>,
    prober: &Arc<Prober>,
) -> Result<(), NodeError> {
    let schema = RecordedSchema::first(SchemaVersion::first(definition_of(&config.network))?);
    let vocabularies = Vocabularies::new(own.vocabularies.clone(), endpoint.clone(), &schema.version.schema);
    let schemas = Schemas::open(&config.store, schema)?;
    let shares = Shares::open(&config.store)?.with_seaweedfs(own.seaweedfs.clone());
    let mut challenger = Challenger::default();
    let challenge = |note: &[u8]| challenger.should_take_over(prober, note);
    let owner = Arc::new(Owner::new(endpoint.party(), config.network.signing_keys(), &config.store)?);
    let elected = async {
        ownership::await_answer(|| owner.claim_catalog(&*catalog)).await?;
        Ok::<_, StoreError>(
            Term::contest(catalog.clone(), &own.name, stretched(ELECTION_TIMEOUT), challenge).await,
        )
    };
    let term = tokio::select! {
        term = elected => Arc::new(term?),
        () = monitor.keep_noting(|| Condition::Standby(prober.probes())) => unreachable!("it notes for ever"),
        () = monitor.drain_by(async {}) => return Ok(()),
    };

    let jobs = Jobs::new(endpoint, &config.store)?;
    let serve = async {
        let elected = tokio::time::Instant::now();
        term.check_format().await?;
        let claim = ownership::await_answer(|| owner.claim_store());
        let ((), revocations) = tokio::try_join!(claim, StoredRevocations::load(&term, endpoint))?;
        let scratch = Scratch::open(&config.store)?;
        let open = async {
            let upgrades = Upgrades::open(term.clone(), &config.store, endpoint, &own.signing_key).await?;
            if let Some(release) = upgrades.due() {
                return Err(NodeError::Superseded(release));
            }
            let renew_token = async {
                if let Err(error) = scratch.renew_token().await {
                    tracing::warn!(%error, "the store keeps its old token for workers");
                }
                Ok(())
            };
            let clock = Clock::default();
            // Clients wait meanwhile, and each of these takes several round trips to the catalog and the store.
            let ((), keep_alarms, audit, records, enrolment, detached, continuity) = tokio::try_join!(
                renew_token,
                jobs.open_alarms(&term, &config.store),
                Audit::open(term.clone(), &config.store, own.quota.clone()),
                Records::open(term.clone(), &config.store, endpoint, own, clock.clone()),
                Enrolment::open(term.clone(), &config.store, endpoint, own),
                Detached::open(term.clone(), &config.store, own.retention.clone()),
                Continuity::open(term.clone(), &config.store),
            )?;
            let parts = Parts {
                finalized_format: upgrades.finalized_format(),
                endpoint: endpoint.clone(),
                term: term.clone(),
                shares: shares.clone(),
                schemas,
                signing_key: own.signing_key.clone(),
                jobs: jobs.clone(),
                timers: own.timers,
                retention: own.retention.clone(),
                records,
                continuity,
                clock,
            };
            let storage = Storage::open(parts, &config.store).await?;
            Ok((upgrades, keep_alarms, audit, enrolment, detached, storage))
        };
        let (upgrades, keep_alarms, audit, enrolment, detached, storage) = tokio::select! {
            opened = Box::pin(open) => opened?,
            // This crate's own tests take a coordinator that listens for one that has started.
            never = starting::keep_clients_waiting(endpoint, own.listen, elected), if !cfg!(test) => match never {},
        };
        let endpoint = endpoint.clone();
        // Only the coordinator in charge listens, which is how everyone finds it.
        let listener = trefoil_node::asynchronous(listen_when_free(own.listen).await?)?;
        prober.note_listening();
        tracing::info!(address = %own.listen, "in charge");

        let (inbox, schedule) = scheduling::start(jobs.clone());
        let scheduler = (endpoint.party() == SCHEDULING_PARTY).then_some(inbox);
        let queries =
            Queries::new(jobs.clone(), &storage, audit.clone(), detached, vocabularies, &config.network);
        queries.hold(upgrades.has_certificate());
        queries.resume_detached();
        queries.inherit_resumable(&term).await?;
        let inventory = Inventory::new(owner.clone(), term.clone(), &storage, audit.clone(), queries.clone());
        let coordinator = Arc::new(Coordinator {
            name: own.name.clone(),
            term: term.clone(),
            prober: prober.clone(),
            self_tests: SelfTests::default(),
            store_warnings: Mutex::default(),
            jobs: jobs.clone(),
            ledger: storage.ledger.clone(),
            storage,
            queries,
            audit,
            inventory,
            upgrades,
            enrolment,
            scheduler,
        });
        let rebuild = || coordinator.inventory.note_loss();
        tokio::select! {
            () = Box::pin(coordinator.work(&endpoint, listener, schedule, monitor)) => {}
            never = coordinator.inspect_storage(&shares, &own.catalog) => match never {},
            foreign = ownership::keep_marking(&owner, &scratch, rebuild) => return Err(foreign.into()),
            () = keep_alarms => unreachable!("it keeps them for ever"),
            never = revocations.keep_storing(&term, &endpoint) => match never {},
            release = coordinator.serve_until_switch() => return Err(NodeError::Superseded(release)),
            () = monitor.drain_by(coordinator.finish()) => {}
        }
        Ok::<_, NodeError>(())
    };
    let ended = tokio::select! {
        lost = term.hold() => return Err(lost.into()),
        () = prober.lead(&term, &jobs, challenger.report) => return Err(StoreError::Fenced.into()),
        ended = serve => ended,
    };
    // After a failed start too: the next start would take the term back before a standby had missed it.
    _ = tokio::time::timeout(stretched(ELECTION_TIMEOUT), term.resign()).await;
    ended
}

impl Coordinator {
    /// All that a coordinator in charge does, for ever.
    async fn work(
        self: &Arc<Self>,
        endpoint: &Endpoint,
        listener: TcpListener,
        schedule: impl Future,
        monitor: &Monitor,
    ) {
        let coordinator = self.clone();
        let knows_revocations = || self.ledger.records().knows_revocations();
        let is_caught_up = || self.ledger.is_caught_up() && !self.audit.is_restoring();
        tokio::join!(
            endpoint.listen(listener, move |service, channel| coordinator.clone().serve(service, channel)),
            self.jobs.attend(endpoint),
            self.jobs.keep_records(&self.term),
            self.jobs.watch_store_room(self.queries.retention().checkpoints_mib),
            self.jobs.watch_logs(&self.term, || self.audit.flush()),
            schedule,
            self.storage.run(),
            self.audit.keep_writing(),
            self.audit.keep_archiving(),
            self.audit.keep_counting(),
            audit::keep_restoring(
                &self.audit,
                endpoint,
                self.ledger.signing_key(),
                self.ledger.result_days(),
                knows_revocations
            ),
            self.inventory.keep_whole(),
            self.queries.sweep_detached(),
            self.queries.sweep_tables(),
            self.queries.keep_mending(),
            self.queries.vocabularies.keep_sound(),
            self.ledger.records().keep_comparing(),
            self.upgrades.keep_taking(),
            self.ledger.continuity().keep_tracking(&self.ledger, &self.storage.repair, is_caught_up),
            self.queries.record_resumable(&self.term),
            monitor.keep_noting(|| self.condition()),
            self.keep_testing(monitor),
        );
    }

    async fn inspect_storage(&self, shares: &Shares, catalog: &str) -> std::convert::Infallible {
        let mut warnings = shares.inspect().await;
        warnings.extend(trefoil_store::inspect_catalog(catalog));
        loop {
            let known = std::mem::replace(&mut *self.store_warnings.lock(), warnings.clone());
            warnings.iter().filter(|it| !known.contains(it)).for_each(|it| tracing::warn!("the {it}"));
            tokio::time::sleep(VERSIONING_PERIOD).await;
            shares.inspect_erasing(&mut warnings).await;
        }
    }

    async fn serve(self: Arc<Self>, service: Service, channel: Channel) {
        // A caller must take a replaced coordinator for one that has crashed, and turn to its successor.
        channel.sender.silence_when(self.term.is_lost());
        self.enrolment.note_caller(&channel);
        match (service, &self.scheduler) {
            (Service::Status, _) => {
                let mut status = self.status(None);
                if let trefoil_wire::Role::Researcher(name) = &channel.peer.role {
                    status.spent_bits = self.audit.spent_bits(name);
                }
                channel.sender.post(&status);
            }
            (Service::SelfTest, _) => channel.sender.post(&self.tested_status().await),
            (Service::Ping, _) => self.prober.serve(channel, &self.jobs).await,
            (Service::Schema, _) => rpc::serve(channel, |request| self.clone().describe(request)).await,
            (Service::Remerge, _) => {
                let since = tokio::time::Instant::now();
                rpc::serve(channel, |after| self.storage.uploads.clone().remerge(after, since.elapsed()))
                    .await
            }
            (Service::Releases, _) => self.upgrades.serve(channel).await,
            (Service::Enrol, _) => self.enrolment.clone().serve(channel).await,
            (Service::Query, _) => self.queries.serve(channel).await,
            (Service::Keep, _) => self.queries.serve_retention(channel).await,
            (Service::Storage | Service::Starts, _) => self.storage.clone().serve(channel).await,
            (Service::Work, _) => vital::task(self.jobs.serve_worker(channel)).await,
            (Service::Repair, _) => {
                let repair = |object: ObjectId| {
                    let (repair, queries) = (self.storage.repair.clone(), self.queries.clone());
                    async move {
                        match object.folder {
                            trefoil_store::Folder::Table { .. } => queries.lose_table(object.folder).await,
                            _ => repair.repair(object).await,
                        }
                    }
                };
                rpc::serve(channel, repair).await;
            }
            (Service::Audit, _) => {
                rpc::serve_in_turns(channel, |_| true, |number| self.clone().audit_page(number)).await
            }
            (Service::Schedule, Some(scheduler)) => scheduler.serve(channel).await,
            (Service::Schedule | Service::Fetch | Service::Revocations, _) => {
                channel.refuse(format!("no {service:?} service here")).await
            }
        }
    }

    async fn describe(self: Arc<Self>, request: schema::Request) -> Result<schema::Reply, Failure> {
        match request {
            schema::Request::Newest => self.ledger.describe(None).await,
            schema::Request::Snapshot(number) => self.ledger.describe(Some(number)).await,
            schema::Request::Record(id) => self.ledger.schema_record(id).await,
            schema::Request::Vocabulary { id, offset } => self.queries.vocabularies.piece(id, offset).await,
        }
    }

    async fn audit_page(self: Arc<Self>, number: u64) -> Result<Page, Failure> {
        let mut page = self.audit.complete_page(number).await?;
        if page.is_lost(number) && self.storage.repair.lacks_newest().await? {
            page.incomplete = Some(Incomplete::StoreAway);
        }
        Ok(page)
    }

    /// Sees out the queries that it has now. Later ones are taken too, since a refusal would fail them: a successor
    /// carries them on from what the workers hold, as it does with uploads and merges.
    async fn finish(&self) {
        self.queries.see_out().await;
        self.audit.flush().await;
    }

    /// Admits queries from when all parties are ready until they agree on another release. Returns that once it has drained.
    async fn serve_until_switch(&self) -> Release {
        let admit = async {
            let deadline = tokio::time::Instant::now() + SWITCH_HOLD;
            while !self.status(None).ready && tokio::time::Instant::now() < deadline {
                tokio::time::sleep(4 * PORT_RETRY_PAUSE).await;
            }
            self.queries.hold(false);
            std::future::pending().await
        };
        let release =
            tokio::select! { release = self.upgrades.await_due() => release, never = admit => never };
        tracing::info!(%release, "draining for a switch");
        self.queries.hold(true);
        tokio::select! {
            _ = tokio::time::timeout(SWITCH_DRAIN, self.queries.await_idle()) => {}
            () = self.upgrades.await_another_on(&release) => {}
        }
        _ = tokio::time::timeout(stretched(ELECTION_TIMEOUT), self.audit.flush()).await;
        release
    }

    async fn test(&self) -> SelfTest {
        self.self_tests.run(&self.storage, &self.term, self.status(None).ready).await
    }

    /// What `trefoil status` shows. The store is listed after the question, so that a missing file is noticed.
    async fn tested_status(&self) -> Status {
        let listed = tokio::time::timeout(stretched(SelfTest::TIMEOUT), self.inventory.take_stock());
        let (test, listed) = tokio::join!(self.test(), listed);
        let mut status = self.status(Some(test));
        match listed {
            Ok(Ok(true)) => {}
            Ok(Err(error)) => {
                status.ready = false;
                status.obstacles.push(format!("its store is not listed: {}", probes::withheld(error)));
            }
            Ok(Ok(false)) | Err(_) => {
                let why = "the store could not be listed in time, so only `trefoil scrub` can tell whether it has all its files";
                status.obstacles.push(why.into());
            }
        }
        status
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
        status.obstacles.extend(self.ledger.shortfall());
        status.obstacles.extend(self.ledger.overdue_erasure());
        status.obstacles.extend(self.upgrades.obstacles());
        status.obstacles.extend(self.queries.vocabularies.obstacle());
        let gap = self.ledger.continuity().obstacle().or_else(|| self.inventory.rebuilding());
        let gap = gap.or_else(|| self.ledger.why_newest_is_withheld());
        status.ready &= gap.is_none();
        status.obstacles.extend(gap);
        let Pinned { position, manifest, .. } = self.ledger.newest_known();
        let is_tested = self_test.as_ref().is_none_or(SelfTest::has_passed);
        let ready = status.ready && self.ledger.is_caught_up() && probes.are_answered() && is_tested;
        let (uploads, upload_wait) = self.storage.uploads.backlog();
        Status {
            coordinator: self.name.clone(),
            release: Release::own().into(),
            engine: trefoil_wire::engine(),
            ready,
            snapshot: position.number,
            snapshot_time_s: self.ledger.time_of(position.number),
            table_rows: manifest.sizes.table_rows,
            schema_version: manifest.schema.version,
            schema_change: self.ledger.schema_change(manifest.schema),
            uploads,
            planning_terms: self.queries.planning_terms(),
            revoked_keys: self.ledger.endpoint().revocations().counts(),
            revocation_faults: self.ledger.endpoint().revocations().faults(),
            lent_objects: self.storage.repair.lent_objects(),
            losses: self.storage.repair.losses(),
            upload_wait_s: upload_wait.as_secs(),
            probes,
            standbys: self.prober.standbys(),
            self_test,
            store_warnings: self.store_warnings.lock().clone(),
            ..status
        }
    }
}
