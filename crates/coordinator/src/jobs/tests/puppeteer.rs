//! A corrupt scheduler.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, panic_any, resume_unwind};

use futures::FutureExt;
use tokio::sync::mpsc;
use trefoil_protocol::schedule::{AttemptName, Placement, Progress, Report, WorkerId};
use trefoil_wire::reconnecting::REDIAL;
use trefoil_wire::{Channel, Party, Receiver, Sender};

use super::*;

const MAX_VOID_RUNS: usize = 8;

/// Three real parties of one worker each, whose scheduler is the test.
pub struct Puppeteer {
    parties: Arc<Mutex<Parties>>,
    endings: mpsc::UnboundedReceiver<Ending>,
    pub workers: [WorkerId; PARTIES],
    pub rig: Rig,
}

/// Whether an attempt has settled at a party, or has failed there.
type Ending = (Party, AttemptName, bool);

#[derive(Default)]
struct Parties {
    /// On each one's newest connection. A coordinator dials again whenever this process has stood still for a moment.
    senders: BTreeMap<Party, Sender>,
    workers: BTreeMap<Party, WorkerId>,
    jobs: BTreeSet<JobId>,
    hellos: usize,
}

/// The panic of [`assert_safe`].
struct Breach;

/// Asserts what no lost connection can excuse, such as that a cheat has got nothing out.
#[track_caller]
pub fn assert_safe(holds: bool, otherwise: &str) {
    if !holds {
        eprintln!("{otherwise}");
        panic_any(Breach);
    }
}

pub fn name(task: usize, serial: u64) -> AttemptName {
    AttemptName { task, serial }
}

/// It runs where the connections are accepted, as a real scheduler does. So whenever a dial gets through, so do the
/// heartbeats, and a busy machine seldom makes a coordinator leave its connection.
async fn serve(channel: Channel, parties: Arc<Mutex<Parties>>, endings: mpsc::UnboundedSender<Ending>) {
    let Channel { peer, sender, receiver, .. } = channel;
    let beat = async {
        loop {
            let active = Some(parties.lock().jobs.iter().copied().collect());
            sender.post(&vec![SchedulerCommand::Heartbeat { active, sent_at: Duration::ZERO }]);
            tokio::time::sleep(REDIAL).await;
        }
    };
    tokio::select! {
        () = beat => {}
        () = listen(peer.party, (receiver, &sender), &parties, endings) => {}
    }
}

async fn listen(
    party: Party,
    (mut receiver, sender): (Receiver, &Sender),
    parties: &Mutex<Parties>,
    endings: mpsc::UnboundedSender<Ending>,
) {
    while let Ok(report) = receiver.recv().await {
        let mut parties = parties.lock();
        match report {
            Report::Hello { members, jobs } => {
                parties.senders.insert(party, sender.clone());
                parties.workers.extend(members.iter().map(|member| (party, member.id)));
                parties.jobs.extend(jobs.iter().map(|opened| opened.job));
                parties.hellos += 1;
            }
            Report::Member(member) => _ = parties.workers.insert(party, member.id),
            Report::Opened(opened) => _ = parties.jobs.insert(opened.job),
            Report::Closed(job) => _ = parties.jobs.remove(&job),
            Report::Progress(_, name, Progress::Settled) => _ = endings.send((party, name, true)),
            Report::Failed(_, name) => _ = endings.send((party, name, false)),
            _ => {}
        }
    }
}

impl Puppeteer {
    pub async fn new(shape: Shape) -> Self {
        let (parties, (ended, endings)) = (Arc::<Mutex<Parties>>::default(), mpsc::unbounded_channel());
        let (mut rig, shared) = (Rig::new(shape).await, parties.clone());
        rig.false_scheduler =
            Some(Arc::new(move |channel| serve(channel, shared.clone(), ended.clone()).boxed()));
        let rig = rig.start([1; PARTIES], AMPLE_MIB);
        eventually(async || parties.lock().workers.len() == PARTIES).await;
        let workers = [0, 1, 2].map(|party| parties.lock().workers[&party]);
        Self { parties, endings, workers, rig }
    }

    pub fn order(&self, party: Party, order: SchedulerCommand) {
        self.parties.lock().senders[&party].post(&vec![order]);
    }

    /// Runs `trial` on parties of its own. If the machine stands still for so long that one of their connections is
    /// given up, orders are lost with it, which a real scheduler would give again. Such a run cannot show that
    /// anything gets done, so another begins. A failure of [`assert_safe`] counts in every run.
    pub async fn undisturbed(shape: Shape, trial: impl AsyncFn(&mut Self)) {
        for _ in 0..MAX_VOID_RUNS {
            let mut this = Self::new(shape).await;
            let (parties, jobs) = (this.parties.clone(), this.rig.jobs.clone());
            let connections = || {
                let of_workers = jobs.values().map(|jobs| jobs.job_table.lock().sessions_begun_and_open());
                (parties.lock().hellos, of_workers.collect::<Vec<_>>())
            };
            let before = connections();
            let disturbance = async {
                while connections() == before {
                    tokio::time::sleep(REDIAL).await;
                }
            };
            tokio::select! {
                ended = AssertUnwindSafe(trial(&mut this)).catch_unwind() => match ended {
                    Ok(()) => return,
                    Err(panic) if panic.is::<Breach>() || connections() == before => resume_unwind(panic),
                    Err(_) => {}
                },
                () = disturbance => {}
            }
        }
        panic!("every run lost a connection");
    }

    /// Places an attempt that must settle nowhere.
    pub async fn place_in_vain(
        &mut self,
        job: JobId,
        name: AttemptName,
        inputs: impl Fn(Party) -> Vec<AttemptName>,
    ) {
        let settled = self.place(job, name, inputs).await;
        assert_safe(settled == [false; PARTIES], &format!("{name:?} has settled: {settled:?}"));
    }

    /// Places an attempt with the inputs that `inputs` gives for each party. Returns where it settled.
    pub async fn place(
        &mut self,
        job: JobId,
        name: AttemptName,
        inputs: impl Fn(Party) -> Vec<AttemptName>,
    ) -> [bool; PARTIES] {
        let mut settled = [false; PARTIES];
        for party in 0..PARTIES {
            let placement = Placement {
                name,
                workers: self.workers,
                inputs: inputs(party),
                checkpoint: false,
                cached: false,
            };
            self.order(party, SchedulerCommand::Place(job, placement));
        }
        let mut ended = BTreeSet::new();
        while ended.len() < PARTIES {
            let (party, which, outcome) = self.endings.recv().await.unwrap();
            if which == name && ended.insert(party) {
                settled[party] = outcome;
                if !outcome {
                    // The others may wait for it for ever.
                    break;
                }
            }
        }
        settled
    }
}
