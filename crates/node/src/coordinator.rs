//! A coordinator: takes its party's uploads and queries. It keeps nothing that the catalog or the workers lack.

use std::sync::Arc;
use std::time::Duration;

use trefoil_schema::Schema;
use trefoil_store::catalog::{self, Term};
use trefoil_store::upload::Failure;
use trefoil_store::{ObjectId, Shares};
use trefoil_wire::{Channel, Endpoint, Service, rpc};

use crate::audit::Audit;
use crate::jobs::Jobs;
use crate::ledger::{Ledger, Parts, Pinned};
use crate::query::{Detached, Queries};
use crate::scheduler::service::Door;
use crate::scheduler::{self, SCHEDULING_PARTY};
use crate::{Config, CoordinatorConfig, NodeError, Status};

/// How long a standby waits for a sign of life before it takes over.
const ELECTION_PATIENCE: Duration = Duration::from_millis(1500);

struct Coordinator {
    jobs: Jobs,
    ledger: Arc<Ledger>,
    queries: Arc<Queries>,
    audit: Arc<Audit>,
    /// In the party that schedules.
    scheduler: Option<Door>,
}

/// Waits to be elected, and then runs a coordinator until another has taken its place.
pub async fn run(config: &Config, own: &CoordinatorConfig, endpoint: Endpoint) -> Result<(), NodeError> {
    let hospitals = config.network.hospitals.iter().copied().max().unwrap_or(0);
    let schema = Schema::parse(&config.network.schema, hospitals);
    let schema = Arc::new(schema.map_err(|error| NodeError::Schema(error.to_string()))?);
    let (shares, catalog) = (Shares::open(&config.store)?, catalog::open(&own.catalog).await?);
    let term = Arc::new(Term::win(catalog, &own.name, ELECTION_PATIENCE).await);

    let serve = async {
        let audit = Audit::open(term.clone(), own.quota.clone()).await?;
        let detached = Detached::open(term.clone(), &config.store, own.retention.clone()).await?;
        let jobs = Jobs::new(&endpoint, &config.store)?;
        let (endpoint, term, signing_key) = (endpoint.clone(), term.clone(), own.signing_key.clone());
        let parts = Parts {
            endpoint: endpoint.clone(),
            term: term.clone(),
            shares,
            schema: schema.clone(),
            signing_key,
            jobs: jobs.clone(),
        };
        let ledger = Ledger::open(parts).await?;
        // Only the coordinator in charge listens, which is how everyone finds it.
        let listener = crate::asynchronous(crate::listen(own.listen)?.0)?;
        tracing::info!(address = %own.listen, "in charge");

        let (door, schedule) = scheduler::service::start(jobs.clone());
        let scheduler = (endpoint.party() == SCHEDULING_PARTY).then_some(door);
        let policy = config.network.policy;
        let queries = Queries::new(jobs.clone(), ledger.clone(), audit.clone(), detached, schema, policy);
        queries.resume_detached().await;
        let coordinator = Arc::new(Coordinator {
            jobs: jobs.clone(),
            ledger: ledger.clone(),
            queries: queries.clone(),
            audit: audit.clone(),
            scheduler,
        });
        let listen =
            endpoint.listen(listener, move |service, channel| coordinator.clone().serve(service, channel));
        let (attend, roster) = (jobs.attend(&endpoint), jobs.keep_roster(&term));
        tokio::join!(
            listen,
            attend,
            roster,
            schedule,
            ledger.run(),
            audit.keep_writing(),
            queries.sweep_detached()
        );
        Ok(())
    };
    tokio::select! {
        () = term.hold() => Err(NodeError::Replaced),
        stopped = serve => stopped,
    }
}

impl Coordinator {
    async fn serve(self: Arc<Self>, service: Service, channel: Channel) {
        match (service, &self.scheduler) {
            (Service::Status, _) => channel.sender.post(&self.status()),
            (Service::Query, _) => self.queries.serve(channel).await,
            (Service::Keep, _) => self.queries.serve_errands(channel).await,
            (Service::Storage, _) => self.ledger.clone().serve(channel).await,
            (Service::Work, _) => self.jobs.serve_worker(channel).await,
            (Service::Mend, _) => {
                let mend = |object: ObjectId| {
                    let ledger = self.ledger.clone();
                    async move { ledger.mend(object).await }
                };
                rpc::serve(channel, mend).await;
            }
            (Service::Audit, _) => {
                let read = |page: u64| {
                    let audit = self.audit.clone();
                    async move { audit.page(page).await.map_err(Failure::from) }
                };
                rpc::serve(channel, read).await;
            }
            (Service::Schedule, Some(scheduler)) => scheduler.serve(channel).await,
            (Service::Schedule | Service::Fetch, _) => {
                channel.refuse(format!("no {service:?} service here")).await
            }
        }
    }

    fn status(&self) -> Status {
        let status = self.jobs.status();
        let Pinned { position, sizes, .. } = self.ledger.newest_known();
        let ready = status.ready && self.ledger.is_caught_up();
        Status { ready, snapshot: position.number, table_rows: sizes.table_rows, ..status }
    }
}
