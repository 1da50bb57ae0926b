//! Faults whose tests would take minutes of real time, or would have to hit a moment.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use trefoil_chaos::questions::Question;
use trefoil_node::Duty;
use trefoil_wire::Party;

use crate::cluster::{Disks, Kind, Node, Shape};
use crate::session::Session;
use crate::system::{self, Link};

const SMALL: Shape = Shape { hospitals: 1, coordinators: 1, workers: 1, delay: Duration::from_millis(5) };
const COUNT: &str = "SELECT COUNT(*) FROM visits WHERE code = 3";
const SORTING_JOIN: &str =
    "SELECT a.code, COUNT(*) FROM visits a JOIN drugs b ON a.amount = b.amount GROUP BY 1 ORDER BY 1";
/// Longer than every timeout but that of a job with checkpoints.
const OUTAGE: Duration = Duration::from_secs(150);

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Scenario {
    /// A link between two workers is held to 64 kbit/s, and then another to 1 Mbit/s
    NarrowLink,
    /// While a party is away, short calls fail promptly, and a detached query waits
    ShortCallsInOutage,
    /// A long query waits for a party that is away, and goes on from its checkpoints, but does not wait for ever
    LongQueryInOutage,
    /// Everybody is killed when only two parties have stored a detached query's result
    ResultStoredByTwo,
    /// A query is refused if its checkpoints would not fit, and an upload if the store is full
    NoRoom,
    /// Queries meet commits, and each is charged once
    ChargedOnce,
    /// A coordinator's clock jumps past the retention of its audit log, which stays
    ClockJump,
    /// An old catalog lacks a query that was logged while all clocks were two days behind
    AuditUnderSlowClocks,
    /// A detached query's retained snapshot is rewritten while it runs, and then a coordinator restarts
    RewrittenUnderQuery,
    /// A party is killed in a query that has checkpoints, and a patient then withdraws
    CheckpointsAreErased,
    /// Patients withdraw without a pause, beside queries on a retained snapshot and a refresh
    StreamOfLists,
}

impl Scenario {
    pub fn run(self, folder: &Path) -> Result<()> {
        match self {
            Self::NarrowLink => narrow_link(folder),
            Self::ShortCallsInOutage => short_calls_in_outage(folder),
            Self::LongQueryInOutage => long_query_in_outage(folder),
            Self::ResultStoredByTwo => result_stored_by_two(folder),
            Self::NoRoom => no_room(folder),
            Self::ChargedOnce => charged_once(folder),
            Self::AuditUnderSlowClocks => audit_under_slow_clocks(folder),
            Self::ClockJump => clock_jump(folder),
            Self::RewrittenUnderQuery => rewritten_under_query(folder),
            Self::CheckpointsAreErased => checkpoints_are_erased(folder),
            Self::StreamOfLists => stream_of_lists(folder),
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

fn narrow_link(folder: &Path) -> Result<()> {
    let session = loaded(Shape { workers: 2, ..SMALL }, folder, |_| ())?;
    let (cluster, right) = (session.cluster, session.query(COUNT)?.succeeds()?.stdout);
    for (far_party, kbit_s) in [(1, 64), (0, 1000)] {
        let (from, to) =
            (cluster.nodes_of(0, Kind::Worker)[0].host, cluster.nodes_of(far_party, Kind::Worker)[1].host);
        system::set_link(from, to, Link { kbit_s: Some(kbit_s), ..cluster.sound_link(from, to) });
        let names_it = |line: &str| {
            [&format!("{from}:"), &format!("{to}:"), "narrow"].iter().all(|it| line.contains(it))
        };
        let taken = session.await_status(20, |status| status.stdout.lines().any(names_it))?;
        println!("A link of {kbit_s} kbit/s was named after {taken:.1?}.");
        let sort = session.query(&Question::TopClaims.sql())?.succeeds()?;
        ensure!(
            sort.taken.as_secs() < 5 && session.query(COUNT)?.stdout == right,
            "work did not go round it"
        );
        let metrics = cluster.nodes_of(0, Kind::Coordinator)[0].metrics();
        let raises_alert =
            |line: &str| line.starts_with("trefoil_impaired_link{") && names_it(line) && line.ends_with(" 1");
        ensure!(metrics.lines().any(raises_alert), "no metric names it: {metrics}");
        cluster.repair();
        session.await_status(30, |status| !status.stdout.contains("narrow"))?;
    }
    Ok(())
}

fn short_calls_in_outage(folder: &Path) -> Result<()> {
    let session = loaded(SMALL, folder, |_| ())?;
    let sort = Question::TopClaims.sql();
    let right = session.query(&sort)?.succeeds()?.stdout;
    let ticket = session.run("researcher", &["query", "--detach", &sort])?.succeeds()?.stdout;
    kill_party(session, 2);
    session.query(COUNT)?.is_unavailable(20, "party 2")?;
    session.upload(1, 2, 16)?.is_unavailable(20, "")?;
    sleep(OUTAGE);
    session.cluster.repair();
    let fetched = session.run("researcher", &["fetch", "--format=csv", ticket.trim()])?.succeeds()?;
    ensure!(fetched.stdout == right, "the detached query gave {fetched:?}");
    session.upload(1, 2, 16)?.succeeds().map(drop)
}

fn long_query_in_outage(folder: &Path) -> Result<()> {
    let session = distant(folder)?;
    let sort = move || -> Result<_> {
        let ended = session.run("researcher", &["query", "--stats=stats.json", &chain_of_sorts(12)])?;
        Ok((ended, serde_json::from_slice::<Value>(&std::fs::read("stats.json")?)?))
    };
    let (calm, calm_stats) = sort()?;
    let calm = calm.succeeds()?;
    ensure!(calm_stats["rounds"].as_u64() > Some(1000), "the sort is too short to have checkpoints");
    let interrupted = |party, outage: &dyn Fn()| {
        let asking = thread::spawn(sort);
        sleep(calm.taken * 2 / 3);
        kill_party(session, party);
        outage();
        session.cluster.repair();
        asking.join().expect("a panic ends the run")
    };

    let (waited, stats) = interrupted(0, &|| sleep(OUTAGE))?;
    println!("The sort takes {:.1?}, and {:.1?} with an outage of {OUTAGE:?}.", calm.taken, waited.taken);
    ensure!(
        waited.stdout == calm.stdout && stats["bytes_sent"] == calm_stats["bytes_sent"],
        "it gave {waited:?}"
    );
    ensure!(waited.taken < OUTAGE + calm.taken * 3 / 2, "it began again");

    let (given_up, _) = interrupted(2, &|| {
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

fn no_room(folder: &Path) -> Result<()> {
    let session = loaded(SMALL, folder, |duty| match duty {
        Duty::Coordinator(own) => own.retention.checkpoints_mib = Some(0),
        Duty::Worker(own) => own.memory_mib = 1,
    })?;
    session.upload(1, 2, 40_000)?.succeeds()?;
    session.query(SORTING_JOIN)?.is_unavailable(2, "in the store while it runs")?;
    let right = session.query(COUNT)?.succeeds()?.stdout;

    session.cluster.disks[1].store.lock().is_full = true;
    session.upload(1, 3, 16)?.is_unavailable(90, "party 1")?;
    ensure!(session.query(COUNT)?.stdout == right, "a full store has stopped a query");
    session.cluster.repair();
    session.upload(1, 3, 16)?.succeeds().map(drop)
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
    ensure!(bits.len() > answered, "no query met a commit");
    ensure!(charged == answered, "the charges differ from the answers");

    // The other two parties could answer a query that this one has begun, so cancelling it gives nothing back.
    let ticket = session.run("researcher", &["query", "--detach", SORTING_JOIN])?.succeeds()?.stdout;
    sleep(Duration::from_millis(300));
    session.run("researcher", &["discard", ticket.trim()])?.succeeds()?;
    // Its ending is logged when its first client has had the time to come back.
    sleep(Duration::from_secs(5));
    let report = session.audit()?;
    let cancelled = report["queries"].as_array().and_then(|queries| queries.last()).context("no query")?;
    ensure!(cancelled["accounts"][1]["Ended"] == "Abandoned", "it was not cancelled in time: {cancelled}");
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

fn clock_jump(folder: &Path) -> Result<()> {
    let session = loaded(SMALL, folder, |duty| {
        if let Duty::Coordinator(own) = duty {
            own.retention.audit_days = 90;
        }
    })?;
    (0..30).try_for_each(|_| session.query(COUNT)?.succeeds().map(drop))?;
    let pages = || {
        session.cluster.disks[1].store.lock().values.keys().filter(|key| key.starts_with("audit/")).count()
    };
    ensure!(pages() == 1, "no page has been archived");
    let coordinator = session.cluster.nodes_of(1, Kind::Coordinator)[0];
    system::set_clock_error(coordinator.host, 100 * 24 * 3600);
    // It compares its log with the others' when it starts, and then deletes what has expired.
    coordinator.kill();
    coordinator.start();
    session.await_status(20, |status| status.code == 0)?;
    sleep(Duration::from_secs(10));
    ensure!(pages() == 1, "one wrong clock has deleted a page of the audit log");
    Ok(())
}

fn rewritten_under_query(folder: &Path) -> Result<()> {
    let (session, sql) = (distant(folder)?, chain_of_sorts(4));
    session.run("researcher", &["snapshots", "keep"])?.succeeds()?;
    let number = format!("--snapshot={}", session.newest_snapshot()?);
    // The second query reads shares that are a rewrite's already.
    for (person, has_changed) in [(1, false), (2, true)] {
        let right = session.run("researcher", &["query", "--format=csv", &number, &sql])?.succeeds()?.stdout;
        let ticket = session.run("researcher", &["query", "--detach", &number, &sql])?.succeeds()?.stdout;
        session.withdraw_patient(person, &[])?.succeeds()?;
        let count = session.run("researcher", &["query", &number, COUNT])?.succeeds()?;
        ensure!(count.stderr.contains("has changed"), "the snapshot was not rewritten: {count:?}");
        let tickets = session.run("researcher", &["tickets"])?.stdout;
        ensure!(tickets.contains('%'), "the moment was missed: {tickets}");
        session.cluster.nodes_of(1, Kind::Coordinator)[0].kill();
        session.cluster.repair();
        let fetched = session.run("researcher", &["fetch", "--format=csv", ticket.trim()])?.succeeds()?;
        ensure!(fetched.stdout == right, "the detached query gave {fetched:?}");
        let says_changed = fetched.stderr.contains("has changed");
        ensure!(says_changed == has_changed && fetched.stderr != count.stderr, "it said {fetched:?}");
    }
    Ok(())
}

fn checkpoints_are_erased(folder: &Path) -> Result<()> {
    let session = distant(folder)?;
    let has_checkpoints =
        || session.cluster.disks[1].store.lock().values.keys().any(|key| key.starts_with("scratch/"));
    let kill_at_checkpoint = || {
        for _ in 0..6000 {
            if has_checkpoints() {
                sleep(Duration::from_millis(300));
                kill_party(session, 1);
                return Ok(());
            }
            sleep(Duration::from_millis(10));
        }
        anyhow::bail!("no checkpoint was written")
    };
    let ticket = session.run("researcher", &["query", "--detach", &chain_of_sorts(12)])?.succeeds()?.stdout;
    kill_at_checkpoint()?;
    // Nobody can open the job again: this party forgets it, and the others are told to.
    session.cluster.disks[1].catalog.lock().values.retain(|key, _| !key.contains("detached/"));
    session.cluster.repair();
    session.run("researcher", &["discard", ticket.trim()])?.succeeds()?;
    sleep(Duration::from_secs(70));
    ensure!(has_checkpoints(), "checkpoints were deleted that a query could still have used");
    session.withdraw_patient(1, &["--wait"])?.succeeds()?;
    sleep(Duration::from_secs(5));
    ensure!(!has_checkpoints(), "a query's checkpoints have outlasted the erasure");
    Ok(())
}

fn stream_of_lists(folder: &Path) -> Result<()> {
    static IS_OVER: AtomicBool = AtomicBool::new(false);
    let session = loaded(SMALL, folder, |_| ())?;
    session.run("researcher", &["snapshots", "keep"])?.succeeds()?;
    let number = format!("--snapshot={}", session.newest_snapshot()?);
    let lists = thread::spawn(move || {
        let mut people = (100..).take_while(|_| !IS_OVER.load(Ordering::Relaxed));
        people.try_for_each(|person| session.withdraw_patient(person, &[])?.succeeds().map(drop))
    });
    let others = thread::spawn(move || -> Result<_> {
        sleep(Duration::from_secs(5));
        let erasure = session.withdraw_patient(1, &["--wait"])?.succeeds()?;
        Ok((erasure.taken, session.run("auditor", &["refresh"])?.succeeds()?.taken))
    });
    let mut longest = Duration::ZERO;
    while !others.is_finished() && longest.as_secs() < 60 {
        longest = longest.max(session.run("researcher", &["query", &number, COUNT])?.succeeds()?.taken);
    }
    IS_OVER.store(true, Ordering::Relaxed);
    lists.join().expect("a panic ends the run")?;
    let (erasure, refresh) = others.join().expect("a panic ends the run")?;
    println!("The longest query took {longest:.1?}, an erasure {erasure:.1?}, and a refresh {refresh:.1?}.");
    ensure!(longest.max(erasure).max(refresh).as_secs() < 60, "some work was put off");
    Ok(())
}
