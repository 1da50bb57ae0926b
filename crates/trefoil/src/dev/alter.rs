//! `trefoil dev alter`: what three operators would do to change the schema. Each checks the new network file, and
//! restarts its coordinators with it. The parties do the rest.

use std::fs::{File, TryLockError};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use futures::future::join_all;
use rustix::process::Signal;
use trefoil_client::schema::SchemaClient;
use trefoil_node::Config;
use trefoil_protocol::schema::{SchemaChange, definition_of};
use trefoil_protocol::status::Status;
use trefoil_schema::{Definition, TokenCheck};
use trefoil_wire::{Endpoint, PARTIES, Profile, stretched};

use super::folder::{Folder, Member};
use super::settings::{Options, Settings};
use super::{POLL, READY_TIMEOUT, STATUS_TIMEOUT, existing, lock, up};
use crate::failure::{Blame, Exit, Failure};
use crate::files;
use crate::progress::Line;
use crate::vocabulary::next_schema;

/// A coordinator gets this long to see its queries out. Its successor carries on those that take longer.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);
const STOP_TIMEOUT: Duration = Duration::from_secs(30);
const STATUS_PERIOD: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Arguments {
    /// The network's folder
    #[arg(long)]
    dir: PathBuf,
    /// The whole new schema, as CREATE TABLE and CREATE INDEX statements
    #[arg(long, value_name = "FILE", required_unless_present_any = ["hospitals", "vocabulary", "token_check"])]
    schema: Option<PathBuf>,
    /// The rows of its vocabulary's tables, from `trefoil vocabulary build`
    #[arg(long, value_name = "FILE")]
    vocabulary: Option<PathBuf>,
    /// The check value of the hospitals' token key, from `trefoil token --check-value`
    #[arg(long, value_name = "VALUE")]
    token_check: Option<TokenCheck>,
    /// The new number of member hospitals
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=1000))]
    hospitals: Option<u32>,
    /// Stop waiting after this long, with exit 3
    #[arg(long, value_name = "SECONDS", default_value_t = 3600)]
    wait_seconds: u32,
}

pub async fn run(arguments: Arguments) -> Result<(), Failure> {
    let seconds = arguments.wait_seconds;
    let why = format!("queries do not see the change after {seconds} s; the same call carries it on");
    let ended = tokio::time::timeout(Duration::from_secs(seconds.into()), alter(arguments)).await;
    ended.map_err(|_| Failure::new(Exit::Unavailable, why))?
}

async fn alter(
    Arguments { dir, schema, vocabulary, token_check, hospitals, .. }: Arguments,
) -> Result<(), Failure> {
    let folder = existing(&dir)?;
    let _turn = take_turn(&folder).await?;
    let before = Settings::read(&folder)?.definition();
    let wanted = Definition {
        ddl: next_schema(&before.ddl, schema.as_deref(), vocabulary.as_deref(), token_check)?,
        hospitals: hospitals.unwrap_or(before.hospitals),
        capacities: Vec::new(),
    };
    let tables = wanted.parse().or_bad_input("the new schema")?;
    tables.check_declarations().or_bad_input("the new schema")?;

    // An earlier call may have been interrupted, and its change decides what this one follows.
    let endpoint = Endpoint::client(&Profile::load(&folder.profile("researcher"))?)?;
    deploy(&folder, &endpoint, &before).await?;
    let (newest, in_force) = SchemaClient::new(&endpoint).newest().await?;
    match in_force.version.definition.changes_to(&wanted) {
        Ok(changes) => changes.iter().for_each(|change| eprintln!("{change}")),
        Err(_) if newest.snapshot == 0 => eprintln!("Nothing is stored yet, so the schema is replaced."),
        Err(error) => return Err(Failure::bad_input(error.to_string())),
    }

    if let Some(file) = &vocabulary {
        folder.install_vocabulary(file).or_bad_input(dir.display())?;
    }
    match deploy(&folder, &endpoint, &wanted).await? {
        SchemaChange::None | SchemaChange::Pending => eprintln!("Queries see the new schema."),
        SchemaChange::Failed(why) => {
            let why = format!("the data has not followed yet, and the parties will try again: {why}");
            return Err(Failure::new(Exit::Unavailable, why));
        }
        // The first batch was merged just after the check.
        SchemaChange::Refused(why) => {
            deploy(&folder, &endpoint, &before).await?;
            return Err(Failure::bad_input(why));
        }
    }
    Ok(())
}

/// Waits until no other change of the network file is under way.
async fn take_turn(folder: &Folder) -> Result<File, Failure> {
    let turn = File::create(folder.0.join("alter.lock")).or_bad_input(folder.0.display())?;
    loop {
        match turn.try_lock() {
            Err(TryLockError::WouldBlock) => tokio::time::sleep(POLL).await,
            locked => return locked.map(|()| turn).or_bad_input(folder.0.display()),
        }
    }
}

/// Gives all coordinators a network file with `definition`, one at a time, and waits for what comes of it.
async fn deploy(
    folder: &Folder,
    endpoint: &Endpoint,
    definition: &Definition,
) -> Result<SchemaChange, Failure> {
    let settings = {
        let _lock = lock(folder)?;
        Settings::read(folder)?.redefine(folder, definition)?
    };
    up(&folder.0, &Options::default()).await?;
    for node in settings.nodes().iter().filter(|node| node.role == "coordinator") {
        let config: Config = files::read_toml(&folder.config(node))?;
        if definition_of(&config.network) != *definition {
            stop(folder, node).await?;
            up(&folder.0, &Options::default()).await?;
        }
    }
    await_outcome(endpoint).await
}

async fn stop(folder: &Folder, node: &Member) -> Result<(), Failure> {
    let (_lock, process, began) = (lock(folder)?, folder.process(node), Instant::now());
    process.signal(Signal::TERM).or_unavailable(node)?;
    while process.pid().or_unavailable(node)?.is_some() {
        if began.elapsed() > stretched(STOP_TIMEOUT) {
            return Err(Failure::new(
                Exit::Unavailable,
                format!("{node} does not end, though it has been killed"),
            ));
        }
        if began.elapsed() > DRAIN_TIMEOUT {
            process.signal(Signal::KILL).or_unavailable(node)?;
        }
        tokio::time::sleep(POLL).await;
    }
    Ok(())
}

/// Waits for as long as the parties are at work, until no party's change is pending or one has come to nothing.
async fn await_outcome(endpoint: &Endpoint) -> Result<SchemaChange, Failure> {
    let (_line, mut last_work) = (Line::new("The parties are re-encoding the data"), Instant::now());
    loop {
        let statuses = join_all((0..PARTIES).map(|party| Status::ask(endpoint, party, STATUS_TIMEOUT))).await;
        let ready = Vec::from_iter(statuses.into_iter().flatten().filter(|status| status.ready));
        let changes = || ready.iter().map(|status| &status.schema_change);
        let is_over =
            |change: &&SchemaChange| matches!(change, SchemaChange::Failed(_) | SchemaChange::Refused(_));
        match (changes().find(is_over), obstacle(&ready)) {
            (Some(outcome), _) if ready.len() == PARTIES => return Ok(outcome.clone()),
            _ if changes().eq([&SchemaChange::None; PARTIES]) => return Ok(SchemaChange::None),
            (_, None) => last_work = Instant::now(),
            (_, Some(why)) if last_work.elapsed() > READY_TIMEOUT => {
                return Err(Failure::new(
                    Exit::Unavailable,
                    format!("the change is signed, and waits: {why}"),
                ));
            }
            _ => {}
        }
        tokio::time::sleep(STATUS_PERIOD).await;
    }
}

/// Why the parties that are `ready` do not get on with a change.
fn obstacle(ready: &[Status]) -> Option<&str> {
    if ready.len() < PARTIES {
        return Some("some nodes are down, and `trefoil dev up` starts them");
    }
    let is_idle = ready.iter().any(|status| status.background_jobs == 0);
    let stated = ready.iter().find_map(|status| status.obstacles.first()).map(String::as_str);
    stated.or(is_idle.then_some("no merge is running, and `trefoil status` may say why"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parties_that_are_only_ready_are_not_at_work() {
        let with_jobs =
            |background_jobs| [(); PARTIES].map(|()| Status { background_jobs, ..Status::default() });
        assert!(obstacle(&with_jobs(0)).is_some() && obstacle(&with_jobs(1)).is_none());
    }
}
