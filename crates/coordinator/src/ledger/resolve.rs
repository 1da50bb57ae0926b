//! An operator's remedy for a log that has forked, or has lost snapshots for good.
//! It runs beside the party's coordinator, with the same settings.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;
use trefoil_node::{Config, CoordinatorConfig};
use trefoil_store::catalog::{self, Catalog, Term};
use trefoil_store::commit::Question;
use trefoil_store::upload::Failure;
use trefoil_store::{LogCopy, LogError, Owner, Position, StoredLog};
use trefoil_wire::{Endpoint, PARTIES, Party, Service, rpc, stretched};

use super::custody::Cut;
use super::parties::{Request, decoded};
use super::sync::Standing;
use crate::audit::now_s;
use crate::continuity::{Gap, Record};

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const SEIZE_TIMEOUT: Duration = Duration::from_secs(30);

/// The three parties' logs, with every signature checked. This party's is read from its catalog and its store.
pub async fn read_logs(
    config: &Config,
    own: &CoordinatorConfig,
) -> Result<[Vec<Position>; PARTIES], Failure> {
    let endpoint = config.endpoint()?;
    let mut logs: [_; PARTIES] = Default::default();
    for (party, log) in logs.iter_mut().enumerate() {
        *log = if party == endpoint.party() {
            read_own(config, own).await?.log
        } else {
            fetch(&endpoint, party).await.map_err(|failure| failure.at(party))?
        };
    }
    Ok(logs)
}

/// What a party's own disks show.
pub struct OwnLog {
    /// Its log.
    pub log: Vec<Position>,
    /// The snapshots of which they have a trace, and that its log lacks.
    pub strays: Vec<Position>,
}

/// Reads this party's catalog and store.
pub async fn read_own(config: &Config, own: &CoordinatorConfig) -> Result<OwnLog, Failure> {
    let (catalog, copy) = open(config, own).await?;
    let stored = StoredLog { catalog: &*catalog, copy: &copy };
    let [log, strays] = stored.positions(&config.network.signing_keys()).await.map_err(in_full)?;
    Ok(OwnLog { log, strays })
}

async fn open(config: &Config, own: &CoordinatorConfig) -> Result<(Arc<dyn Catalog>, LogCopy), Failure> {
    let catalog = catalog::open(&own.catalog).await.map_err(in_full)?;
    owner(config)?.check(&*catalog).await.map_err(in_full)?;
    Ok((catalog, LogCopy::open(&config.store).map_err(in_full)?))
}

fn owner(config: &Config) -> Result<Owner, Failure> {
    Owner::new(config.endpoint()?.party(), config.network.signing_keys(), &config.store).map_err(in_full)
}

/// The party's own operator is told the paths and hosts that are kept from others.
fn in_full(error: impl Into<LogError>) -> Failure {
    match error.into() {
        LogError::Store(error) => Failure::Unavailable(error.to_string()),
        error => error.into(),
    }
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
    let later = |found: &OwnLog| found.log.iter().copied().filter(|it| it.number >= number).collect();
    drop_entries(config, own, later, false).await
}

/// The same for these strays. If they `are_lost`, withdrawals may be among them, and the party must be reopened as after a
/// restore.
pub async fn drop_strays(
    config: &Config,
    own: &CoordinatorConfig,
    strays: &[Position],
    are_lost: bool,
) -> Result<(), Failure> {
    let chosen = |found: &OwnLog| found.strays.iter().copied().filter(|it| strays.contains(it)).collect();
    drop_entries(config, own, chosen, are_lost).await
}

async fn drop_entries(
    config: &Config,
    own: &CoordinatorConfig,
    choose: impl FnOnce(&OwnLog) -> BTreeSet<Position>,
    leaves_gap: bool,
) -> Result<(), Failure> {
    let (catalog, copy) = open(config, own).await?;
    let owner = owner(config)?;
    owner.claim_store().await.map_err(in_full)?;
    owner.claim_catalog(&*catalog).await.map_err(in_full)?;
    let term =
        timeout(stretched(SEIZE_TIMEOUT), Term::seize(catalog, stretched(crate::ELECTION_TIMEOUT))).await;
    let term =
        term.map_err(|_| Failure::Unavailable("the catalog takes no writes; nothing was dropped".into()))?;
    let term = Arc::new(term);
    let dropping = async {
        let found = read_own(config, own).await?;
        let dropped = choose(&found);
        let Some(highest) = dropped.last().map(|position| position.number) else { return Ok(()) };
        let head = found.log.iter().filter(|position| !dropped.contains(position)).count() as u64;
        Cut { head, highest }.record(term.clone(), &config.store).await.map_err(in_full)?;
        let stored = StoredLog { catalog: term.catalog(), copy: &copy };
        if leaves_gap {
            let history = stored.history(&config.network.signing_keys()).await.map_err(in_full)?;
            let gap = Gap { from_s: history.snapshot(head).map_or(0, |it| it.time_s), until_s: now_s() };
            // With a new lineage, no other party can close that gap.
            Record::restore(None, gap, term.clone(), &config.store).await.map_err(in_full)?;
        }
        stored.drop_entries(&term, &dropped).await.map_err(in_full)
    };
    tokio::select! {
        dropped = dropping => dropped?,
        lost = term.hold() => return Err(lost.into()),
    }
    term.resign().await.map_err(in_full)
}
