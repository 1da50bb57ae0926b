//! What a query would cost on the network as it is now. Its text does not leave this machine.

use std::time::Duration;

use futures::future::try_join_all;
use trefoil_node::Status;
pub use trefoil_node::query::Explanation;
use trefoil_schema::{Schema, Sizes};
use trefoil_store::upload::Failure;
use trefoil_wire::{Endpoint, PARTIES, Profile};

use crate::query::QueryError;

const STATUS_TIMEOUT: Duration = Duration::from_secs(8);

/// An explanation, and the state of the network that it holds for.
pub struct Forecast {
    /// The plan and its cost.
    pub explanation: Explanation,
    /// The snapshot whose sizes it was planned for.
    pub snapshot: u64,
    /// The processors of the party that has the fewest.
    pub cores: usize,
}

/// Asks the parties for the public sizes, and plans `sql` for them.
pub async fn run(profile: &Profile, sql: &str) -> Result<Forecast, QueryError> {
    let endpoint = &Endpoint::client(profile).map_err(Failure::from)?;
    let ask = |party| async move {
        let status = Status::ask(endpoint, party, STATUS_TIMEOUT).await;
        status.map_err(|error| Failure::from(error).at(party))
    };
    let mut statuses = try_join_all((0..PARTIES).map(ask)).await?;
    let cores_of =
        |status: &Status| status.workers.iter().map(|worker| worker.cores).fold(0, usize::saturating_add);
    let cores = statuses.iter().map(cores_of).min().unwrap_or(0);
    // The middle one is an honest party's, or lies between two that are.
    statuses.sort_by_key(|status| status.table_rows.iter().fold(0, |sum, &rows| rows.saturating_add(sum)));
    let Status { snapshot, table_rows, .. } = statuses.swap_remove(1);

    let network = &profile.network;
    let schema = Schema::parse(&network.schema, network.hospitals.iter().copied().max().unwrap_or(0));
    let schema = schema.map_err(|error| Failure::Refused(error.to_string()))?;
    if table_rows.len() != schema.tables.len() {
        return Err(Failure::Refused("the parties have another schema than this profile".into()).into());
    }
    let (sql, policy) = (sql.to_owned(), network.policy);
    let explain = move || Explanation::of(&schema, &Sizes::new(&schema, table_rows), &sql, policy);
    let explained = tokio::task::spawn_blocking(explain).await;
    let explanation = explained.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))?;
    Ok(Forecast { explanation, snapshot, cores })
}
