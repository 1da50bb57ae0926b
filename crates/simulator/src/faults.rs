//! One run of the fault suite's clients against a simulated network, and the check of their record.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::RngExt;
use serde_json::Value;
use trefoil_chaos::check::check;
use trefoil_chaos::load::{self, Load};
use trefoil_chaos::record::{self, Call, Entry, Outcome, Reply};
use trefoil_chaos::summary::judge;
use trefoil_wire::PARTIES;

use crate::cluster::{Cluster, Shape, SimulatedCommand};
use crate::nemesis::{Nemesis, succeeds_in_time};
use crate::session::Session;

const HOSPITALS: u32 = 2;
const PACE_MS: u64 = 3000;
/// One run in so many ends with drains, of so many nodes.
const DRAINS_ONE_IN: u32 = 4;
const DRAINS: usize = 2;
/// Coordinators compare their audit logs when they start, and every five minutes.
const AUDIT_TIMEOUT: Duration = Duration::from_secs(320);

/// Says whether every promise was kept.
pub fn run(seed: u64, faults: usize, folder: &Path) -> Result<bool> {
    let mut random = rand::rng();
    let shape = Shape {
        hospitals: HOSPITALS,
        coordinators: random.random_range(1..=2),
        workers: random.random_range(1..=2),
        delay: Duration::from_millis(random.random_range(5..=25)),
    };
    println!("{shape:?}");
    let cluster = Cluster::start(shape, folder, |_| ())?;
    let options =
        load::Options { seed, hospitals: HOSPITALS, researchers: 1, rows: 400, calm_s: 1, timeout_s: 120 };
    let record = folder.join("record.jsonl");
    let load = Load::new(&options, SimulatedCommand, &cluster.profiles, &record)?;
    ensure!(succeeds_in_time(&load, &Call::Status)?, "the network did not start");
    let mut nemesis = Nemesis::new(cluster, &load, PACE_MS);
    load.run(|| nemesis.rage(faults))?;
    if random.random_ratio(1, DRAINS_ONE_IN) {
        load.run_again(|| nemesis.drain(DRAINS))?;
    }
    Ok(judge(&record)? & is_audited(Session { cluster }, &record::read(&record)?)?)
}

/// Every kind of fault once, with the network, the load and the limits of the test of that name on real processes.
pub fn never_let_up(folder: &Path) -> Result<()> {
    let shape = Shape { hospitals: 3, coordinators: 2, workers: 2, delay: Duration::from_millis(5) };
    let cluster = Cluster::start(shape, folder, |_| ())?;
    let options =
        load::Options { seed: 1, hospitals: 3, researchers: 1, rows: 1500, calm_s: 1, timeout_s: 120 };
    let record = folder.join("record.jsonl");
    let load = Load::new(&options, SimulatedCommand, &cluster.profiles, &record)?;
    ensure!(succeeds_in_time(&load, &Call::Status)?, "the network did not start");
    let mut nemesis = Nemesis::new(cluster, &load, 2000);
    load.run(|| nemesis.never_let_up())?;
    load.run_again(|| nemesis.drain(3))?;
    ensure!(judge(&record)?, "a promise was broken");
    ensure!(check(&record::read(&record)?).twins_compared > 0, "no traffic was compared");
    Ok(())
}

/// Whether the audit logs come to agree, and each to have at least as many of each query as the clients had answered.
fn is_audited(session: Session, record: &[Entry]) -> Result<bool> {
    let mut answered = BTreeMap::<(String, u64), usize>::new();
    for entry in record {
        if let (Call::Query(question) | Call::Pinned(_, question), Outcome::Done(Reply::Answer(answer))) =
            (&entry.call, &entry.outcome)
        {
            *answered.entry((question.sql(), answer.snapshot)).or_default() += 1;
        }
    }
    let check = || -> Result<()> {
        let report = session.audit()?;
        for ((sql, snapshot), count) in &answered {
            let is_everywhere =
                |query: &Value| (0..PARTIES).all(|party| query["accounts"][party] != "Missing");
            let is_it = |query: &&Value| {
                query["sql"] == **sql && query["snapshot"] == *snapshot && is_everywhere(query)
            };
            let logged = report["queries"].as_array().into_iter().flatten().filter(is_it).count();
            ensure!(
                logged >= *count,
                "{count} answers on snapshot {snapshot}, and {logged} in the logs, of {sql}"
            );
        }
        Ok(())
    };
    let began = Instant::now();
    while let Err(error) = check() {
        if began.elapsed() > AUDIT_TIMEOUT {
            println!("BROKEN Audited: {error}");
            return Ok(false);
        }
        std::thread::sleep(AUDIT_TIMEOUT / 16);
    }
    Ok(true)
}
