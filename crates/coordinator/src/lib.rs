//! A coordinator: takes its party's uploads and queries. It keeps nothing that the catalog or the workers lack.

mod audit;
#[cfg(any(test, feature = "testing"))]
pub mod fuzzing;
pub mod jobs;
pub mod ledger;
mod probes;
mod query;
mod revocations;
mod scheduling;
#[cfg(test)]
mod testing;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::net::TcpListener;
use trefoil_node::monitor::{Condition, Monitor};
use trefoil_node::{Config, CoordinatorConfig, NodeError, RELEASE, monitor};
use trefoil_protocol::schema::definition_of;
use trefoil_protocol::status::{Probes, Status};
use trefoil_scheduler::SCHEDULING_PARTY;
use trefoil_schema::SchemaVersion;
use trefoil_store::catalog::{self, Term};
use trefoil_store::{ObjectId, RecordedSchema, Scratch, Shares};
use trefoil_wire::{Channel, Endpoint, Service, rpc};

use crate::audit::Audit;
use crate::jobs::Jobs;
use crate::ledger::{Ledger, Parts, Pinned, Schemas};
use crate::probes::keep_probing;
use crate::query::{Detached, Queries};
use crate::revocations::StoredRevocations;
use crate::scheduling::SchedulerInbox;

/// How long a standby waits for a sign of life before it takes over.
const ELECTION_TIMEOUT: Duration = Duration::from_millis(1500);

struct Coordinator {
    name: String,
    probes: Mutex<Probes>,
    jobs: Jobs,
    ledger: Arc<Ledger>,
    queries: Arc<Queries>,
    audit: Arc<Audit>,
    /// In the party that schedules.
    scheduler: Option<SchedulerInbox>,
}

/// Waits to be elected, and then runs a coordinator until it is drained or another has taken its place.
pub async fn run(config: &Config, own: &CoordinatorConfig, monitor: &Monitor) -> Result<(), NodeError> {
    let endpoint = config.endpoint()?;
    let schema = RecordedSchema::new(SchemaVersion::first(definition_of(&config.network))?);
    let schemas = Schemas::open(&config.store, schema)?;
    let (shares, scratch) = (Shares::open(&config.store)?, Scratch::open(&config.store)?);
    let stand = async {
        let catalog = catalog::open(&own.catalog).await?;
        monitor.note(Condition::Standby);
        Ok::<_, NodeError>(Term::win(catalog, &own.name, ELECTION_TIMEOUT).await)
    };
    let term = tokio::select! {
        term = stand => Arc::new(term?),
        () = monitor.drain_by(async {}) => return Ok(()),
    };

    let serve = async {
        term.check_format().await?;
        let revocations = StoredRevocations::load(&term, &endpoint).await?;
        while let Err(error) = shares.folders().await {
            tracing::warn!(%error, "waiting for the object store");
            tokio::time::sleep(ELECTION_TIMEOUT / 3).await;
        }
        let audit = Audit::open(term.clone(), &config.store, own.quota.clone()).await?;
        let withdrawn = query::WithdrawnStudies::open(term.clone()).await?;
        let detached = Detached::open(term.clone(), &config.store, own.retention.clone()).await?;
        let jobs = Jobs::new(&endpoint, &config.store)?;
        let (endpoint, term, signing_key) = (endpoint.clone(), term.clone(), own.signing_key.clone());
        let parts = Parts {
            endpoint: endpoint.clone(),
            term: term.clone(),
            shares,
            schemas,
            signing_key,
            jobs: jobs.clone(),
        };
        let ledger = Ledger::open(parts, &config.store).await?;
        // Only the coordinator in charge listens, which is how everyone finds it.
        let listener = trefoil_node::asynchronous(trefoil_node::listen(own.listen)?.0)?;
        tracing::info!(address = %own.listen, "in charge");

        let (inbox, schedule) = scheduling::start(jobs.clone());
        let scheduler = (endpoint.party() == SCHEDULING_PARTY).then_some(inbox);
        let policy = config.network.policy.clone();
        let queries = Queries::new(jobs.clone(), ledger.clone(), audit.clone(), detached, withdrawn, policy);
        queries.resume_detached().await;
        let coordinator = Arc::new(Coordinator {
            name: own.name.clone(),
            probes: Mutex::default(),
            jobs,
            ledger,
            queries,
            audit,
            scheduler,
        });
        tokio::select! {
            () = coordinator.work(&endpoint, listener, schedule, &scratch, &term, monitor) => {}
            never = revocations.keep_current(&term, &endpoint) => match never {},
            () = monitor.drain_by(coordinator.finish()) => {}
        }
        Ok::<_, NodeError>(())
    };
    tokio::select! {
        lost = term.hold() => return Err(lost.into()),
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
        scratch: &Scratch,
        term: &Term,
        monitor: &Monitor,
    ) {
        let coordinator = self.clone();
        tokio::join!(
            endpoint.listen(listener, move |service, channel| coordinator.clone().serve(service, channel)),
            self.jobs.attend(endpoint),
            self.jobs.keep_records(term),
            schedule,
            self.ledger.run(),
            self.audit.keep_writing(),
            self.audit.keep_archiving(),
            audit::keep_restoring(&self.audit, endpoint),
            self.queries.sweep_detached(),
            self.keep_reporting(monitor),
            keep_probing(&self.probes, endpoint, scratch, term),
        );
    }

    async fn serve(self: Arc<Self>, service: Service, channel: Channel) {
        match (service, &self.scheduler) {
            (Service::Status, _) => channel.sender.post(&self.status()),
            (Service::Ping, _) => rpc::serve(channel, async |(): ()| ()).await,
            (Service::Schema, _) => {
                rpc::serve(channel, |request| self.ledger.clone().describe(request)).await
            }
            (Service::Query, _) => self.queries.serve(channel).await,
            (Service::Keep, _) => self.queries.serve_retention(channel).await,
            (Service::Storage, _) => self.ledger.clone().serve(channel).await,
            (Service::Work, _) => self.jobs.serve_worker(channel).await,
            (Service::Repair, _) => {
                let repair = |object: ObjectId| {
                    let ledger = self.ledger.clone();
                    async move { ledger.repair(object).await }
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

    async fn keep_reporting(&self, monitor: &Monitor) {
        loop {
            monitor.note(Condition::InCharge(Arc::new(self.status())));
            tokio::time::sleep(4 * monitor::PERIOD).await;
        }
    }

    fn status(&self) -> Status {
        let mut status = self.jobs.status();
        status.alarms.extend(self.ledger.conflict());
        let Pinned { position, manifest, .. } = self.ledger.newest_known();
        let ready = status.ready && self.ledger.is_caught_up();
        let (uploads, upload_wait) = self.ledger.backlog();
        Status {
            coordinator: self.name.clone(),
            release: RELEASE.into(),
            ready,
            snapshot: position.number,
            snapshot_time_s: self.ledger.time_of(position.number),
            table_rows: manifest.sizes.table_rows,
            schema_version: manifest.schema.version,
            schema_change: self.ledger.schema_change(manifest.schema),
            uploads,
            revoked_keys: self.ledger.endpoint().revocations().counts(),
            lent_objects: self.ledger.lent_objects(),
            upload_wait_s: upload_wait.as_secs(),
            probes: self.probes.lock().clone(),
            ..status
        }
    }
}
