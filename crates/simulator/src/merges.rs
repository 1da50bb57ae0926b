//! Merges of several jobs, while one party after another loses its disks, or one has no worker.
//!
//! The invariant: once a party other than the proposer has taken the step after a job, no party takes an earlier step of that
//! merge, nor one of another merge for the same number. It holds if each party has taken a step again before the next loss.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::seq::IndexedRandom;
use trefoil_chaos::data::{PATIENTS, Row, keys_csv};
use trefoil_node::Duty;
use trefoil_store::commit::PROPOSER;
use trefoil_wire::{PARTIES, Party};

use crate::cluster::{Kind, Node, Shape};
use crate::servers::Contents;
use crate::session::{Ended, Session, content};

const SHAPE: Shape = Shape { hospitals: 1, coordinators: 1, workers: 1, delay: Duration::from_millis(20) };
const VISITS: usize = 3;
const ROWS: usize = 160;
/// A job that is under way begins again when a store is lost, so the losses must end.
const LOSSES_PER_COMMAND: usize = 3;
/// A minute after anybody has last asked about a merge, its shares are kept for this much longer.
const GRACE_S: u32 = 60;
/// It outlasts that, and four tries at a job.
const OUTAGE: Duration = Duration::from_secs(260);
const LOOK_PERIOD: Duration = Duration::from_millis(20);

/// A step of a merge, as a coordinator's log has it.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Step {
    time: String,
    party: Party,
    /// Its folder, which begins with its number.
    merge: String,
    ended_jobs: usize,
}

/// A network with one batch, and the patients that [`withdraw`] names.
fn start(folder: &Path) -> Result<(Session, Vec<Row>)> {
    let session = Session::start(SHAPE, folder, |duty| {
        if let Duty::Coordinator(own) = duty {
            own.timers.grace_s = GRACE_S;
        }
    })?;
    session.upload(1, 1, ROWS)?.succeeds()?;
    let withdrawn = content(0, ROWS).tables(1)[PATIENTS].clone();
    fs::write("patients.csv", keys_csv(PATIENTS, &withdrawn))?;
    Ok((session, withdrawn))
}

fn withdraw(session: Session) -> Result<Ended> {
    session
        .run("hospital-1", &["withdraw", "--name=list", "--patients=patients.csv", "--wait", "--work-dir=."])
}

pub fn without_workers(folder: &Path) -> Result<()> {
    let (session, _) = start(folder)?;
    withdraw(session)?.succeeds()?;
    let (before, upload) = (steps(folder)?.len(), thread::spawn(move || session.upload(1, 2, ROWS)));
    while !steps(folder)?[before..].iter().any(|step| step.party != PROPOSER && step.ended_jobs == 1) {
        ensure!(!upload.is_finished(), "its merge has taken no second step");
        sleep(LOOK_PERIOD);
    }
    session.cluster.nodes_of(1, Kind::Worker)[0].kill();
    sleep(OUTAGE);
    ensure!(!upload.is_finished(), "the upload has not waited");
    session.cluster.repair();
    upload.join().expect("a panic ends the run")?.succeeds()?;
    check_steps(folder)
}

pub fn under_losses(folder: &Path) -> Result<()> {
    let (session, withdrawn) = start(folder)?;
    // The first has a rewrite too. Its list then applies to the batches of the others, which takes a job more.
    let commands: [fn(Session) -> Result<Ended>; 3] =
        [withdraw, |it| it.upload(1, 2, ROWS), |it| it.run("auditor", &["remerge"])];
    let mut losses_of_parts = 0;
    for (command, batches) in commands.into_iter().zip([1, 2, 2]) {
        losses_of_parts += run_under_losses(session, folder, command)?;
        let visits = (1..=batches).flat_map(|batch| content(batch, ROWS).tables(1)[VISITS].clone());
        let left = visits.filter(|row| withdrawn.iter().all(|other| other.patient != row.patient));
        let expected = format!("sum\n{}\n", left.map(|row| row.amount).sum::<u64>());
        let answer = session.query("SELECT SUM(amount) FROM visits")?.succeeds()?;
        ensure!(answer.stdout == expected, "the sum should be {expected:?}: {answer:?}");
    }
    ensure!(losses_of_parts > 0, "no loss has met a job that had ended");
    check_steps(folder)
}

/// Checks the invariant on the nodes' logs.
fn check_steps(folder: &Path) -> Result<()> {
    let mut reached = BTreeMap::<String, Step>::new();
    for step in steps(folder)? {
        let number = step.merge.split('-').next().context("no folder")?.to_owned();
        if let Some(before) = reached.get(&number) {
            let goes_on = step.merge == before.merge && step.ended_jobs >= before.ended_jobs;
            ensure!(goes_on, "{step:?} has come after {before:?}");
        }
        if step.party != PROPOSER && step.ended_jobs > 0 {
            reached.insert(number, step);
        }
    }
    Ok(())
}

/// Repeats `command` until it succeeds. Returns how many losses have come after a job of its merge had ended.
fn run_under_losses(session: Session, folder: &Path, command: fn(Session) -> Result<Ended>) -> Result<usize> {
    let disks_of =
        |party: Party| [&session.cluster.disks[party].store, &session.cluster.disks[party].catalog];
    let backups = [0, 1, 2].map(|party| disks_of(party).map(|disk| disk.lock().clone()));
    let running = thread::spawn(move || {
        loop {
            match command(session)? {
                Ended { code: 3, .. } => sleep(Duration::from_secs(1)),
                ended => return ended.succeeds(),
            }
        }
    });
    let await_step = |seen: usize, is_wanted: &dyn Fn(&Step) -> bool| -> Result<()> {
        while !running.is_finished() && !steps(folder)?[seen..].iter().any(is_wanted) {
            sleep(LOOK_PERIOD);
        }
        Ok(())
    };
    let (before, mut losses_of_parts) = (steps(folder)?.len(), 0);
    for _ in 0..LOSSES_PER_COMMAND {
        let ended_jobs = rand::random_range(0..2);
        await_step(before, &|step| step.party != PROPOSER && step.ended_jobs >= ended_jobs)?;
        sleep(Duration::from_millis(
            *[0, 0, 50, rand::random_range(0..3000)].choose(&mut rand::rng()).context("none")?,
        ));
        if running.is_finished() {
            break;
        }
        let (party, lost, is_old) =
            (rand::random_range(0..PARTIES), rand::random_range(0..3), rand::random());
        let lost = [0..1, 1..2, 0..2][lost].clone();
        tracing::info!(party, ?lost, is_old, "fault: a party loses its store (0) or its catalog (1)");
        session.cluster.nodes.iter().filter(|node| node.party == party).for_each(Node::kill);
        for disk in lost {
            *disks_of(party)[disk].lock() =
                if is_old { backups[party][disk].clone() } else { Contents::default() };
        }
        let taken = steps(folder)?;
        losses_of_parts += usize::from(taken.last().is_some_and(|step| step.ended_jobs > 0));
        session.cluster.repair();
        await_step(taken.len(), &|step| step.party == party)?;
    }
    running.join().expect("a panic ends the run")?;
    // A party lists batches only once it has fetched the objects that it lacked when it started.
    while session.run("hospital-1", &["batches"])?.code == 3 {
        sleep(Duration::from_secs(1));
    }
    Ok(losses_of_parts)
}

/// All that have been taken, earliest first. A party takes one only once it holds all of the merge's parts.
fn steps(folder: &Path) -> Result<Vec<Step>> {
    let mut steps = Vec::new();
    for party in 0..PARTIES {
        for line in fs::read_to_string(folder.join(format!("party-{party}-coordinator-0.log")))?.lines() {
            let Some((time, fields)) = line.split_once("a merge takes a step merge=") else { continue };
            let (merge, ended_jobs) = fields.split_once(" ended_jobs=").context("no count of jobs")?;
            steps.push(Step {
                time: time.into(),
                party,
                merge: merge.into(),
                ended_jobs: ended_jobs.parse()?,
            });
        }
    }
    steps.sort();
    Ok(steps)
}
