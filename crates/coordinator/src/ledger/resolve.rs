//! An operator's remedy for a forked log. It runs beside the party's coordinator, with the same settings.

use std::time::Duration;

use trefoil_node::{Config, CoordinatorConfig};
use trefoil_store::catalog::{self, Term};
use trefoil_store::commit::Question;
use trefoil_store::upload::Failure;
use trefoil_store::{LogCopy, Position, StoredLog};
use trefoil_wire::{Endpoint, PARTIES, Party, Service, rpc};

use super::parties::{Request, decoded};
use super::sync::Standing;

const CALL_TIMEOUT: Duration = Duration::from_secs(10);

/// The three parties' logs, with every signature checked. This party's is read from its catalog and its store.
pub async fn read_logs(
    config: &Config,
    own: &CoordinatorConfig,
) -> Result<[Vec<Position>; PARTIES], Failure> {
    let endpoint = config.endpoint()?;
    let (catalog, copy) = (catalog::open(&own.catalog).await?, LogCopy::open(&config.store)?);
    let mut logs: [_; PARTIES] = Default::default();
    for (party, log) in logs.iter_mut().enumerate() {
        *log = if party == endpoint.party() {
            StoredLog { catalog: &*catalog, copy: &copy }.positions(&config.network.signing_keys()).await?
        } else {
            fetch(&endpoint, party).await.map_err(|failure| failure.at(party))?
        };
    }
    Ok(logs)
}

async fn fetch(endpoint: &Endpoint, party: Party) -> Result<Vec<Position>, Failure> {
    let (client, mut log) = (rpc::Client::coordinator(endpoint, party, Service::Storage), Vec::new());
    loop {
        let request = Request::Log(Question { after: log.len() as u64, is_recovering: false });
        let Standing { excerpt, .. } = decoded(client.call(&request, CALL_TIMEOUT).await?)?;
        let answer = excerpt.check(party, &endpoint.network().signing_keys())?;
        if answer.entries.is_empty() {
            return Ok(log);
        }
        if answer.base != log.last().copied() {
            return Err(Failure::Tampered("it showed two different logs".into()));
        }
        log.extend(answer.entries);
    }
}

/// Drops this party's entries from `number` on. That takes the term from its coordinator, which must be restarted.
pub async fn give_way(config: &Config, own: &CoordinatorConfig, number: u64) -> Result<(), Failure> {
    let term = Term::win(catalog::open(&own.catalog).await?, &own.name, crate::ELECTION_TIMEOUT).await;
    let copy = LogCopy::open(&config.store)?;
    let truncate = StoredLog { catalog: term.catalog(), copy: &copy }.truncate(&term, number - 1);
    tokio::select! {
        truncated = truncate => truncated?,
        lost = term.hold() => return Err(lost.into()),
    }
    Ok(term.resign().await?)
}
