//! Faults whose tests would take minutes of real time, or would have to hit a moment.

use std::fs::File;
use std::path::Path;
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use trefoil_chaos::questions::Question;
use trefoil_node::Duty;
use trefoil_wire::Party;

use crate::cluster::{CLIENTS, Disks, Kind, Node, Shape};
use crate::session::{Ended, Session, upload_arguments};
use crate::system::{self, Link, Process};

const SMALL: Shape = Shape { hospitals: 1, coordinators: 1, workers: 1, delay: Duration::from_millis(5) };
const COUNT: &str = "SELECT COUNT(*) FROM visits WHERE code = 3";
const SORTING_JOIN: &str =
    "SELECT a.code, COUNT(*) FROM visits a JOIN drugs b ON a.amount = b.amount GROUP BY 1 ORDER BY 1";
/// Longer than every timeout but that of a long job.
const OUTAGE: Duration = Duration::from_secs(150);
/// How long the guarantees say that an upload waits for a party.
const PATIENCE: Duration = Duration::from_secs(15 * 60);

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Scenario {
    /// While a party is away, short calls fail promptly, and a detached query and an upload wait
    ShortCallsInOutage,
    /// A long query waits for a party that is away, and goes on from its checkpoints
    LongQueryInOutage,
    /// So does a query of a minute that has no room for checkpoints, and had a new coordinator when it was young
    OldQueryInOutage,
    /// It does not wait for ever
    LongQueryInEndlessOutage,
    /// Everybody is killed when only two parties have stored a detached query's result
    ResultStoredByTwo,
    /// Queries meet commits, and each is charged once
    ChargedOnce,
    /// An old catalog lacks a query that was logged while all clocks were two days behind
    AuditUnderSlowClocks,
    /// A second table is stored while two parties' clocks are two days behind
    TableUnderSlowClocks,
    /// An upload is killed while it has its work folder locked, and is repeated
    UploadKilledInItsTurn,
    /// Every kind of fault follows the last without a wait for a commit, under load
    FaultsNeverLetUp,
    /// Merges go on from their ended jobs, while the parties lose their disks at random
    MergesUnderLosses,
    /// A merge keeps its ended jobs while a party has no worker for minutes
    MergeWithoutWorkers,
}

impl Scenario {
    pub fn run(self, folder: &Path) -> Result<()> {
        match self {
            Self::ShortCallsInOutage => short_calls_in_outage(folder),
            Self::LongQueryInOutage => long_query_in_outage(folder),
            Self::OldQueryInOutage => old_query_in_outage(folder),
            Self::LongQueryInEndlessOutage => long_query_in_endless_outage(folder),
            Self::ResultStoredByTwo => result_stored_by_two(folder),
            Self::ChargedOnce => charged_once(folder),
            Self::AuditUnderSlowClocks => audit_under_slow_clocks(folder),
            Self::TableUnderSlowClocks => table_under_slow_clocks(folder),
            Self::UploadKilledInItsTurn => upload_killed_in_its_turn(folder),
            Self::FaultsNeverLetUp => crate::faults::never_let_up(folder),
            Self::MergesUnderLosses => crate::merges::under_losses(folder),
            Self::MergeWithoutWorkers => crate::merges::without_workers(folder),
        }
    }
}

fn loaded(shape: Shape, folder: &Path, adjust: fn(&mut Duty)) -> Result<Session> {
    let session = Session::start(shape, folder, adjust)?;
    session.upload(1, 1, 400)?.succeeds()?;
    Ok(session)
}

fn kill_party(session: Session, party: Party) {
    session.cluster.nodes.iter().filter(|node| node.party == party).for_each(Node::kill);
}

/// It has many rounds on few rows.
fn chain_of_sorts(sorts: usize) -> String {
    let regroup = |rows, _| format!("SELECT MAX(b) AS a, a AS b FROM ({rows}) t GROUP BY a");
    let rows = (0..sorts).fold("SELECT amount AS a, 65535 - amount AS b FROM visits".to_owned(), regroup);
    format!("SELECT SUM(a), SUM(b) FROM ({rows}) t")
}

/// A network on which [`chain_of_sorts`] is long enough to have checkpoints.
fn distant(folder: &Path) -> Result<Session> {
    let session = loaded(Shape { delay: Duration::from_millis(20), ..SMALL }, folder, |_| ())?;
    session.upload(1, 2, 4000)?.succeeds()?;
    Ok(session)
}

fn short_calls_in_outage(folder: &Path) -> Result<()> {
    let session = loaded(SMALL, folder, |_| ())?;
    let sort = Question::TopClaims.sql();
    let right = session.query(&sort)?.succeeds()?.stdout;
    let ticket = session.run("researcher", &["query", "--detach", &sort])?.succeeds()?.stdout;
    kill_party(session, 2);
    session.query(COUNT)?.is_unavailable(20, "party 2")?;
    session.upload_with(&["--patience-s=0"], 1, 2, 16)?.is_unavailable(20, "")?;
    let waiting = thread::spawn(move || session.upload(1, 2, 16));
    sleep(OUTAGE);
    session.cluster.repair();
    let waited = waiting.join().expect("a panic ends the run")?.succeeds()?;
    ensure!(waited.taken < OUTAGE + Duration::from_secs(30), "it has not gone on at once: {waited:?}");
    let fetched = session.run("researcher", &["fetch", "--format=csv", ticket.trim()])?.succeeds()?;
    ensure!(fetched.stdout == right, "the detached query gave {fetched:?}");

    kill_party(session, 1);
    let given_up = session.upload(1, 3, 16)?;
    ensure!(given_up.taken >= PATIENCE, "it has given up too soon: {given_up:?}");
    given_up.is_unavailable(PATIENCE.as_secs() + 20, "party 1")?;
    session.cluster.repair();
    session.upload(1, 3, 16)?.succeeds().map(drop)
}

/// How a query ended, and its statistics.
type Sorted = (Ended, Value);

/// Runs a long query twice: undisturbed, and with `party` away for as long as `outage` takes.
fn calm_and_interrupted(folder: &Path, party: Party, outage: impl FnOnce()) -> Result<[Sorted; 2]> {
    let session = distant(folder)?;
    let sort = move || -> Result<_> {
        let ended = session.run("researcher", &["query", "--stats=stats.json", &chain_of_sorts(12)])?;
        Ok((ended, serde_json::from_slice::<Value>(&std::fs::read("stats.json")?)?))
    };
    let (calm, calm_stats) = sort()?;
    let calm = calm.succeeds()?;
    ensure!(calm_stats["rounds"].as_u64() > Some(1000), "the sort is too short to have checkpoints");
    let asking = thread::spawn(sort);
    sleep(calm.taken * 2 / 3);
    kill_party(session, party);
    outage();
    session.cluster.repair();
    Ok([(calm, calm_stats), asking.join().expect("a panic ends the run")?])
}

fn long_query_in_outage(folder: &Path) -> Result<()> {
    let [(calm, calm_stats), (waited, stats)] = calm_and_interrupted(folder, 0, || sleep(OUTAGE))?;
    println!("The sort takes {:.1?}, and {:.1?} with an outage of {OUTAGE:?}.", calm.taken, waited.taken);
    ensure!(
        waited.stdout == calm.stdout && stats["bytes_sent"] == calm_stats["bytes_sent"],
        "it gave {waited:?}"
    );
    ensure!(waited.taken < OUTAGE + calm.taken * 3 / 2, "it began again");
    Ok(())
}

/// See journal/bugs/B5200.
fn old_query_in_outage(folder: &Path) -> Result<()> {
    let no_room = |duty: &mut Duty| {
        if let Duty::Coordinator(coordinator) = duty {
            coordinator.retention.checkpoints_mib = Some(0);
        }
    };
    let session = loaded(Shape { delay: Duration::from_millis(40), ..SMALL }, folder, no_room)?;
    session.upload(1, 2, 4000)?.succeeds()?;
    let sort = move || session.query(&chain_of_sorts(12))?.succeeds();
    let calm = sort()?;
    let minute = Duration::from_secs(60);
    ensure!(calm.taken > minute + Duration::from_secs(5), "the sort is too short: {:?}", calm.taken);
    let asking = thread::spawn(sort);
    sleep(minute / 2);
    session.cluster.nodes_of(1, Kind::Coordinator)[0].kill();
    session.cluster.repair();
    sleep(minute / 2);
    kill_party(session, 0);
    sleep(OUTAGE);
    session.cluster.repair();
    let waited = asking.join().expect("a panic ends the run")?;
    ensure!(waited.stdout == calm.stdout && waited.taken > minute + OUTAGE, "it gave {waited:?}");
    Ok(())
}

fn long_query_in_endless_outage(folder: &Path) -> Result<()> {
    let [(calm, _), (given_up, _)] = calm_and_interrupted(folder, 2, || {
        sleep(Duration::from_secs(20));
        system::suspend_for(Duration::from_secs(15 * 60));
        sleep(Duration::from_secs(20));
    })?;
    given_up.is_unavailable(calm.taken.as_secs() + 16 * 60, "")
}

fn result_stored_by_two(folder: &Path) -> Result<()> {
    let session = loaded(SMALL, folder, |_| ())?;
    let (cluster, sort) = (session.cluster, Question::TopClaims.sql());
    let right = session.query(&sort)?.succeeds()?.stdout;
    let ticket = session.run("researcher", &["query", "--detach", &sort])?.succeeds()?.stdout;
    cluster.disks[1].store.lock().is_full = true;
    sleep(Duration::from_secs(20));
    let has_result = |disks: &Disks| disks.store.lock().values.keys().any(|key| key.starts_with("results/"));
    ensure!(cluster.disks.each_ref().map(has_result) == [true, false, true], "the moment was missed");
    cluster.nodes.iter().for_each(Node::kill);
    cluster.repair();
    let fetched = session.run("researcher", &["fetch", "--format=csv", ticket.trim()])?.succeeds()?;
    ensure!(fetched.stdout == right, "the detached query gave {fetched:?}");
    Ok(())
}

fn charged_once(folder: &Path) -> Result<()> {
    let session = loaded(SMALL, folder, |_| ())?;
    // Party 2 hears of each commit late.
    let [from, to] = [0, 2].map(|party| session.cluster.nodes_of(party, Kind::Coordinator)[0].host);
    system::set_link(from, to, Link { delay: Duration::from_millis(150), ..Link::default() });
    let uploads = thread::spawn(move || {
        (2..6).try_for_each(|number| session.upload(1, number, 16)?.succeeds().map(drop))
    });
    let mut queries = Vec::new();
    while !uploads.is_finished() {
        queries.push(thread::spawn(move || session.query(COUNT)?.succeeds()));
        sleep(Duration::from_millis(150));
    }
    uploads.join().expect("a panic ends the run")?;
    let answered = queries.len();
    queries.into_iter().try_for_each(|query| query.join().expect("a panic ends the run").map(drop))?;
    sleep(Duration::from_secs(1));

    let report = session.audit()?;
    let bits: Vec<_> = report["queries"]
        .as_array()
        .context("no list")?
        .iter()
        .map(|query| query["output_bits"].as_u64())
        .collect();
    let charged = bits.iter().filter(|bits| **bits > Some(0)).count();
    println!("{answered} queries were answered; {} were logged, and {charged} charged.", bits.len());
    ensure!(bits.len() == answered, "a query is listed twice");
    ensure!(charged == answered, "the charges differ from the answers");

    // The other two parties could answer a query that this one has begun, so cancelling it gives nothing back.
    let ticket = session.run("researcher", &["query", "--detach", SORTING_JOIN])?.succeeds()?.stdout;
    sleep(Duration::from_millis(300));
    session.run("researcher", &["discard", ticket.trim()])?.succeeds()?;
    let report = session.audit()?;
    let cancelled = report["queries"].as_array().and_then(|queries| queries.last()).context("no query")?;
    ensure!(cancelled["output_bits"].as_u64() > Some(0), "a query that had begun was not charged");
    Ok(())
}

fn audit_under_slow_clocks(folder: &Path) -> Result<()> {
    let session = loaded(SMALL, folder, |_| ())?;
    let (cluster, backup) = (session.cluster, session.cluster.disks[2].catalog.lock().clone());
    cluster.nodes.iter().for_each(|node| system::set_clock_error(node.host, -2 * 24 * 3600));
    session.query(COUNT)?.succeeds()?;
    sleep(Duration::from_secs(3));
    kill_party(session, 2);
    *cluster.disks[2].catalog.lock() = backup;
    cluster.repair();
    sleep(Duration::from_secs(10));
    session.audit().map(drop)
}

fn table_under_slow_clocks(folder: &Path) -> Result<()> {
    let session = loaded(SMALL, folder, |_| ())?;
    let store = |code: u32| {
        let table = format!("TABLE WITH (max_rows = 1024) (SELECT * FROM visits WHERE code = {code})");
        let sql = format!("WITH t{code} AS {table} SELECT COUNT(*) FROM t{code}");
        session.run("researcher", &["query", "--snapshot=1", &sql])?.succeeds()
    };
    session.run("researcher", &["snapshots", "keep", "1"])?.succeeds()?;
    store(1)?;
    let slow = session.cluster.nodes.iter().filter(|node| node.party < 2);
    slow.for_each(|node| system::set_clock_error(node.host, -2 * 24 * 3600));
    sleep(Duration::from_secs(30));
    store(2).map(drop)
}

fn upload_killed_in_its_turn(folder: &Path) -> Result<()> {
    let (session, work) = (loaded(SMALL, folder, |_| ())?, tempfile::tempdir()?);
    let arguments = upload_arguments(work.path(), 1, 2, 16)?;
    let command_line =
        [vec!["trefoil".into()], arguments.clone(), vec![session.profile_option("hospital-1")]].concat();
    let upload = Process::spawn(CLIENTS, None, || {
        trefoil::run(command_line.into_iter().map(std::ffi::OsString::from))
    });
    let is_locked = || File::open(work.path()).map(|folder| folder.try_lock().is_err());
    while !is_locked()? {
        ensure!(upload.wait(Duration::from_millis(1)).is_none(), "the upload took no turn");
    }
    upload.set_paused(true);
    session.query(COUNT)?.succeeds()?;
    ensure!(is_locked()?, "a pause, or another process's end, has freed the lock");
    upload.kill();
    session.run("hospital-1", &Vec::from_iter(arguments.iter().map(String::as_str)))?.succeeds().map(drop)
}
