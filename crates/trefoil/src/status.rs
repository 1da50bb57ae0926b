//! `trefoil status`.

use std::time::{Duration, Instant};

use futures::future::join_all;
use trefoil_node::Status;
use trefoil_wire::{Endpoint, PARTIES};

use crate::failure::{Exit, Failure};
use crate::files::ProfileOption;
use crate::output::grid;

const TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
#[command(after_help = "Exits with 4 if a party has an alarm, and otherwise with 3 if one cannot take work.")]
pub struct Arguments {
    #[command(flatten)]
    profile: ProfileOption,
    /// As JSON, with each worker
    #[arg(long)]
    json: bool,
}

pub async fn run(arguments: Arguments) -> Result<(), Failure> {
    let (endpoint, started) = (&Endpoint::client(&arguments.profile.load()?)?, Instant::now());
    let ask = |party| async move {
        (Status::ask(endpoint, party, TIMEOUT).await.map_err(|error| error.to_string()), started.elapsed())
    };
    let (statuses, waits): (Vec<_>, Vec<_>) = join_all((0..PARTIES).map(ask)).await.into_iter().unzip();
    if arguments.json {
        println!(
            "{:#}",
            serde_json::json!(statuses.iter().map(|status| status.as_ref().ok()).collect::<Vec<_>>())
        );
    } else {
        let headings =
            ["party", "state", "answered in", "snapshot", "workers", "suspected", "queries", "merges"];
        let rows = (0..PARTIES).map(|party| row(party, &statuses[party], waits[party]));
        println!("{}", grid(headings, rows).trim_fmt());
    }
    let alarms: Vec<String> = statuses.iter().flatten().flat_map(|status| status.alarms.clone()).collect();
    if !alarms.is_empty() {
        return Err(Failure::new(Exit::Tampered, format!("tampering was detected:\n{}", alarms.join("\n"))));
    }
    if !statuses.iter().all(|status| status.as_ref().is_ok_and(|status| status.ready)) {
        return Err(Failure::new(Exit::Unavailable, "the network cannot take work"));
    }
    Ok(())
}

fn row(party: usize, status: &Result<Status, String>, wait: Duration) -> Vec<String> {
    let status = match status {
        Ok(status) => status,
        Err(why) => return vec![party.to_string(), why.clone()],
    };
    vec![
        party.to_string(),
        if status.ready { "ready" } else { "not ready" }.to_owned(),
        format!("{} ms", wait.as_millis()),
        status.snapshot.to_string(),
        status.workers.len().to_string(),
        status.workers.iter().filter(|worker| worker.suspected).count().to_string(),
        status.queries.to_string(),
        status.background_jobs.to_string(),
    ]
}
