//! A corrupt party's workers, and its scheduler.

use std::collections::BTreeMap;

use tokio::sync::mpsc;
use trefoil_wire::{Channel, Party};

use super::*;
use crate::scheduler::{AttemptName, Placement, Progress, Report, WorkerId};

const TWO_CHUNKS: Shape = Shape { chunks: 2, len: 100 };

/// Tasks 0 and 1 do a gate each, on other planes if `cheating`. Task 2 gathers them, and does no gate.
fn gathered_products(cheating: bool) -> Graph {
    let mut c = Circuit::new();
    let [a, b] = [0, 1 + usize::from(cheating)].map(|plane| c.stored(0, plane, TWO_CHUNKS));
    let product = c.and(a, b);
    let all = c.gather(TWO_CHUNKS, product);
    c.finish(&[(Shape::single(TWO_CHUNKS.rows()), vec![all])])
}

fn prepare(rig: &Rig, cheating: bool, label: u8) -> Prepared {
    Prepared::new(rig.spec(&gathered_products(cheating), label, Class::Query("ada".into())))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_false_gate_in_an_earlier_task_ends_the_job_for_good_and_releases_nothing() {
    let rig = Rig::new(TWO_CHUNKS).await.start([1; PARTIES], AMPLE_MIB);
    for cheat in 0..PARTIES {
        let honest = prepare(&rig, false, cheat as u8);
        let crooked = Prepared { id: honest.id, ..prepare(&rig, true, cheat as u8) };
        let open =
            rig.jobs.iter().map(|(&party, jobs)| jobs.open(if party == cheat { &crooked } else { &honest }));
        let views = try_join_all(open).await.unwrap();
        let alarmed =
            || views.iter().position(|view| matches!(view.borrow().ended, Some(Err(JobError::Tampered(_)))));
        eventually(async || alarmed().is_some()).await;
        assert!(views.iter().all(|view| view.borrow().candidates.is_empty()));
        let jobs = &rig.jobs[&alarmed().unwrap()];
        assert!(matches!(jobs.open(&honest).await, Err(JobError::Tampered(_))));
        assert!(!jobs.status().alarms.is_empty());
    }
}

/// The test as scheduler of one job.
struct Puppeteer {
    job: JobId,
    views: Vec<watch::Receiver<View>>,
    channels: BTreeMap<Party, Channel>,
    workers: [WorkerId; PARTIES],
    _rig: Rig,
}

fn name(task: usize, serial: u64) -> AttemptName {
    AttemptName { task, serial }
}

impl Puppeteer {
    async fn new() -> Self {
        let (door, mut connections) = mpsc::unbounded_channel();
        let mut rig = Rig::new(TWO_CHUNKS).await;
        rig.false_scheduler = Some(door);
        let rig = rig.start([1; PARTIES], AMPLE_MIB);
        let (mut channels, mut workers) = (BTreeMap::new(), BTreeMap::new());
        while channels.len() < PARTIES {
            let mut channel: Channel = connections.recv().await.unwrap();
            let sender = channel.sender.clone();
            tokio::spawn(async move {
                while sender.send(&vec![Order::Heartbeat { active: None }]).await.is_ok() {
                    tokio::time::sleep(REDIAL).await;
                }
            });
            let worker = loop {
                match channel.receiver.recv().await.unwrap() {
                    Report::Member(member) => break member.id,
                    Report::Hello { members, .. } if !members.is_empty() => break members[0].id,
                    _ => {}
                }
            };
            workers.insert(channel.peer.party, worker);
            channels.insert(channel.peer.party, channel);
        }
        let job = prepare(&rig, false, 0);
        let views = try_join_all(rig.jobs.values().map(|jobs| jobs.open(&job))).await.unwrap();
        Self { job: job.id, views, channels, workers: [0, 1, 2].map(|party| workers[&party]), _rig: rig }
    }

    fn order(&self, party: Party, order: Order) {
        self.channels[&party].sender.post(&vec![order]);
    }

    /// Places an attempt with the inputs that `inputs` gives for each party. Returns where it settled.
    async fn place(
        &mut self,
        name: AttemptName,
        inputs: impl Fn(Party) -> Vec<AttemptName>,
    ) -> [bool; PARTIES] {
        let mut settled = [false; PARTIES];
        for party in 0..PARTIES {
            let placement =
                Placement { name, workers: self.workers, inputs: inputs(party), checkpoint: false };
            self.order(party, Order::Place(self.job, placement));
        }
        let mut endings = futures::stream::select_all(self.channels.iter_mut().map(|(&party, channel)| {
            Box::pin(futures::stream::once(async move {
                loop {
                    match channel.receiver.recv().await.unwrap() {
                        Report::Progress(_, which, Progress::Settled) if which == name => {
                            return (party, true);
                        }
                        Report::Failed(_, which) if which == name => return (party, false),
                        _ => {}
                    }
                }
            }))
        }));
        while let Some((party, outcome)) = futures::StreamExt::next(&mut endings).await {
            settled[party] = outcome;
            if !outcome {
                // The others may wait for it for ever.
                break;
            }
        }
        settled
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scheduler_cannot_mix_attempts_skip_or_repeat_a_chunk_or_declare_a_job_done() {
    let mut cheat = Puppeteer::new().await;
    let (first, again, second) = (name(0, 0), name(0, 1), name(1, 2));
    for attempt in [first, again, second] {
        assert_eq!(cheat.place(attempt, |_| vec![]).await, [true; PARTIES]);
    }
    let mixed = |party| vec![if party == 2 { again } else { first }, second];
    assert_eq!(cheat.place(name(2, 3), mixed).await, [false; PARTIES]);
    assert_eq!(cheat.place(name(2, 4), |_| vec![first]).await, [false; PARTIES]);
    assert_eq!(cheat.place(name(2, 5), |_| vec![first, again]).await, [false; PARTIES]);
    assert_eq!(cheat.place(name(9, 6), |_| vec![]).await, [false; PARTIES]);
    for winners in [vec![], vec![first], vec![name(2, 3)]] {
        (0..PARTIES).for_each(|party| cheat.order(party, Order::Finish(cheat.job, winners.clone())));
    }
    assert_eq!(cheat.place(name(2, 7), |_| vec![again, second]).await, [true; PARTIES]);
    assert!(
        cheat.views.iter().all(|view| view.borrow().candidates.len() == 1 && view.borrow().ended.is_none())
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_party_counts_tries_itself() {
    let mut cheat = Puppeteer::new().await;
    for serial in 0..40 {
        let placement =
            Placement { name: name(0, serial), workers: cheat.workers, inputs: vec![], checkpoint: false };
        cheat.order(1, Order::Place(cheat.job, placement));
        cheat.order(1, Order::Drop(cheat.job, name(0, serial)));
    }
    let view = cheat.views[1].wait_for(|view| view.ended.is_some()).await.unwrap();
    assert!(matches!(&view.ended, Some(Err(JobError::Unavailable(why))) if why.contains("too often")));
}
