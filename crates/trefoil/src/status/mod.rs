//! `trefoil status`.

mod findings;

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use futures::future::join_all;
use trefoil_node::Config;
use trefoil_protocol::status::{Pace, Probe, SelfTest, Status};
use trefoil_wire::{Endpoint, PARTIES, Profile};

use crate::failure::{Exit, Failure};
use crate::files;
use crate::output::grid;

const TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
#[command(
    after_help = "Each party tries a small query and a write. Exits with 4 if one has an alarm, and otherwise with 3 if one cannot take work."
)]
pub struct Arguments {
    /// Any member's credentials
    #[arg(long, value_name = "FILE", env = "TREFOIL_PROFILE", required_unless_present = "config")]
    profile: Option<PathBuf>,
    /// A node's settings, in place of a profile
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// List each worker too
    #[arg(long)]
    workers: bool,
    /// As JSON, with each worker
    #[arg(long)]
    json: bool,
}

pub async fn run(arguments: Arguments) -> Result<(), Failure> {
    let endpoint = match (&arguments.config, &arguments.profile) {
        (Some(path), _) => files::read_toml::<Config>(path)?.endpoint()?,
        (None, path) => {
            Endpoint::client(&Profile::load(path.as_ref().expect("the command line demands one"))?)?
        }
    };
    let answers = join_all((0..PARTIES).map(|party| Status::test(&endpoint, party, TIMEOUT))).await;
    let statuses: Vec<Option<&Status>> = answers.iter().map(|answer| answer.as_ref().ok()).collect();
    if arguments.json {
        println!("{:#}", serde_json::json!(statuses));
    } else {
        println!("{}", parties(&statuses));
        if arguments.workers {
            println!("{}", workers(&statuses));
        }
        let errors =
            answers.iter().enumerate().filter_map(|(party, answer)| Some((party, answer.as_ref().err()?)));
        errors.for_each(|(party, error)| println!("! Party {party} cannot be asked: {error}"));
        findings::findings(&statuses).iter().for_each(|finding| println!("! {}", plain(finding)));
    }
    let alarms: Vec<String> =
        statuses.iter().flatten().flat_map(|status| &status.alarms).map(|it| plain(it)).collect();
    if !alarms.is_empty() {
        return Err(Failure::new(Exit::Tampered, format!("tampering was detected:\n{}", alarms.join("\n"))));
    }
    if !statuses.iter().all(|status| status.is_some_and(|status| status.ready))
        || findings::other_terms(&statuses).is_some()
    {
        return Err(Failure::new(Exit::Unavailable, "the network cannot take work"));
    }
    Ok(())
}

type Cell<'a> = &'a dyn Fn(&Status) -> String;

/// A column for each party.
fn parties(statuses: &[Option<&Status>]) -> String {
    let newest = statuses.iter().flatten().map(|status| status.snapshot).max().unwrap_or(0);
    let link = |party: usize| move |status: &Status| time(&status.probes.links[party]);
    let lines: [(&str, Cell); _] = [
        ("state", &|status| if status.ready { "ready" } else { "not ready" }.into()),
        ("coordinator", &|status| format!("{} ({})", status.coordinator, status.release)),
        ("workers", &crew),
        ("pace", &|status| pace(status.pace())),
        ("queries", &|status| status.queries.to_string()),
        ("checks and merges", &|status| status.background_jobs.to_string()),
        ("uploads waiting", &|status| match status.uploads {
            0 => "0".into(),
            uploads => format!("{uploads}, for {}", span(status.upload_wait_s)),
        }),
        ("snapshot", &snapshot),
        ("snapshots behind", &|status| (newest - status.snapshot).to_string()),
        ("schema version", &|status| status.schema_version.to_string()),
        ("link to party 0", &link(0)),
        ("link to party 1", &link(1)),
        ("link to party 2", &link(2)),
        ("store", &|status| time(&status.probes.store)),
        ("catalog", &|status| time(&status.probes.catalog)),
        ("revoked keys known", &|status| by_party(&status.revoked_keys)),
        ("objects lent", &|status| by_party(&status.lent_objects)),
        ("test query", &|status| tested(status, |test| &test.query)),
        ("test write to store", &|status| tested(status, |test| &test.store)),
        ("test write to catalog", &|status| tested(status, |test| &test.catalog)),
        ("alarms", &|status| status.alarms.len().to_string()),
    ];
    let rows = lines.into_iter().map(|(title, cell)| {
        let cells = statuses.iter().map(|status| status.map_or("?".into(), |status| plain(&cell(status))));
        std::iter::once(title.to_owned()).chain(cells).collect::<Vec<_>>()
    });
    grid(["", "party 0", "party 1", "party 2"], rows).trim_fmt()
}

fn workers(statuses: &[Option<&Status>]) -> String {
    let rows = statuses.iter().enumerate().flat_map(|(party, status)| {
        status.iter().flat_map(|status| &status.workers).map(move |worker| {
            let numbers = [worker.cores, worker.attempts].map(|number| number.to_string());
            let names = [party.to_string(), worker.address.to_string(), worker.state().into()];
            [&names[..], &numbers, &[pace(worker.pace)]].concat()
        })
    });
    grid(["party", "worker", "state", "cores", "attempts", "pace"], rows).trim_fmt()
}

fn crew(status: &Status) -> String {
    let cores = status.workers.iter().fold(0, |sum, worker| worker.cores.saturating_add(sum));
    format!("{}, with {cores} cores", status.workers.len())
}

fn snapshot(status: &Status) -> String {
    let now_s = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_secs());
    match status.snapshot_time_s {
        Some(time_s) => format!("{}, {} old", status.snapshot, span(now_s.saturating_sub(time_s))),
        None => "none yet".into(),
    }
}

fn pace(pace: Pace) -> String {
    pace.ratio().map_or("idle".into(), |ratio| format!("{ratio:.1} x plan"))
}

fn time(probe: &Probe) -> String {
    match probe {
        None => String::new(),
        Some(Ok(ms)) => format!("{ms:.1} ms"),
        Some(Err(_)) => "down".into(),
    }
}

fn tested(status: &Status, step: fn(&SelfTest) -> &Probe) -> String {
    match status.self_test.as_ref().and_then(|test| step(test).as_ref()) {
        None => "not tried".into(),
        Some(Ok(ms)) => format!("{ms:.1} ms"),
        Some(Err(_)) => "failed".into(),
    }
}

fn span(seconds: u64) -> String {
    indicatif::HumanDuration(Duration::from_secs(seconds)).to_string()
}

/// A count for each of parties 0, 1 and 2.
fn by_party(counts: &[impl ToString]) -> String {
    counts.iter().map(ToString::to_string).collect::<Vec<_>>().join(" / ")
}

/// A party's words must not be able to steer the terminal.
fn plain(text: &str) -> String {
    text.replace(char::is_control, " ")
}
