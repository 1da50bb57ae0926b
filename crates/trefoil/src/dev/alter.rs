//! `trefoil dev alter`: what three operators would do to change the schema. Each checks the new network file, and
//! restarts its coordinators with it. The parties do the rest.

use std::fs::File;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use futures::future::join_all;
use rustix::process::Signal;
use trefoil_client::schema::SchemaClient;
use trefoil_node::Config;
use trefoil_protocol::schema::{SchemaChange, definition_of};
use trefoil_protocol::status::Status;
use trefoil_schema::Definition;
use trefoil_wire::{Endpoint, PARTIES, Profile};

use super::folder::{Folder, Member};
use super::settings::{Options, Settings};
use super::{POLL, READY_TIMEOUT, STATUS_TIMEOUT, existing, lock, up};
use crate::failure::{Blame, Exit, Failure};
use crate::files;
use crate::progress::Line;

/// A coordinator gets this long to see its queries out. Its successor carries on those that take longer.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);
const STATUS_PERIOD: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Arguments {
    /// The network's folder
    #[arg(long)]
    dir: PathBuf,
    /// The whole new schema, as CREATE TABLE and CREATE INDEX statements
    #[arg(long, value_name = "FILE", required_unless_present = "hospitals")]
    schema: Option<PathBuf>,
    /// The new number of member hospitals
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=1000))]
    hospitals: Option<u32>,
}

pub async fn run(Arguments { dir, schema, hospitals }: Arguments) -> Result<(), Failure> {
    let folder = existing(&dir)?;
    let ddl = schema.as_deref().map(files::read_text).transpose()?;
    let _turn = take_turn(&folder)?;
    let before = Settings::read(&folder)?.definition();
    let wanted = Definition {
        ddl: ddl.unwrap_or(before.ddl.clone()),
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
fn take_turn(folder: &Folder) -> Result<File, Failure> {
    let turn = File::create(folder.0.join("alter.lock")).and_then(|file| file.lock().map(|()| file));
    turn.or_bad_input(folder.0.display())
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
        if began.elapsed() > DRAIN_TIMEOUT {
            process.signal(Signal::KILL).or_unavailable(node)?;
        }
        tokio::time::sleep(POLL).await;
    }
    Ok(())
}

/// Waits for as long as the parties are at work, until no party's change is pending or one has come to nothing.
async fn await_outcome(endpoint: &Endpoint) -> Result<SchemaChange, Failure> {
    let (_line, mut last_ready) = (Line::new("The parties are re-encoding the data"), Instant::now());
    while last_ready.elapsed() < READY_TIMEOUT {
        let statuses = join_all((0..PARTIES).map(|party| Status::ask(endpoint, party, STATUS_TIMEOUT))).await;
        let ready = statuses.into_iter().flatten().filter(|status| status.ready);
        let changes: Vec<SchemaChange> = ready.map(|status| status.schema_change).collect();
        if changes.len() == PARTIES {
            last_ready = Instant::now();
            let is_over =
                |change: &&SchemaChange| matches!(change, SchemaChange::Failed(_) | SchemaChange::Refused(_));
            match changes.iter().find(is_over) {
                Some(outcome) => return Ok(outcome.clone()),
                None if !changes.contains(&SchemaChange::Pending) => return Ok(SchemaChange::None),
                None => {}
            }
        }
        tokio::time::sleep(STATUS_PERIOD).await;
    }
    let why = "some nodes are down; the change is signed, and goes on when `trefoil dev up` has started them";
    Err(Failure::new(Exit::Unavailable, why))
}
