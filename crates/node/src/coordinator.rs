//! A coordinator: takes its party's uploads and queries. It keeps nothing that the catalog or the workers lack.

use trefoil_wire::{Channel, Endpoint, Service};

use crate::jobs::Jobs;
use crate::scheduler::{self, SCHEDULING_PARTY};
use crate::{Config, CoordinatorConfig, NodeError};

/// Runs a coordinator until another has taken its place.
pub async fn run(config: &Config, own: &CoordinatorConfig, endpoint: Endpoint) -> Result<(), NodeError> {
    let jobs = Jobs::new(&endpoint, &config.store)?;
    let listener = crate::asynchronous(crate::listen(own.listen)?.0)?;
    tracing::info!(address = %own.listen, "in charge");

    let (door, schedule) = scheduler::service::start(jobs.clone());
    let schedules = endpoint.party() == SCHEDULING_PARTY;
    let served = jobs.clone();
    let serve = move |service, channel: Channel| {
        let (jobs, door) = (served.clone(), door.clone());
        async move {
            match service {
                Service::Status => channel.sender.post(&jobs.status()),
                Service::Work => jobs.serve_worker(channel).await,
                Service::Schedule if schedules => door.serve(channel).await,
                _ => channel.refuse(format!("no {service:?} service here")).await,
            }
        }
    };
    tokio::select! {
        () = endpoint.listen(listener, serve) => {}
        () = jobs.attend(&endpoint) => {}
        () = schedule, if schedules => {}
    }
    Err(NodeError::Replaced)
}
