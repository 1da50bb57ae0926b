//! A corrupt scheduler.

use std::collections::BTreeMap;

use tokio::sync::mpsc;
use trefoil_protocol::schedule::{AttemptName, Placement, Progress, Report, WorkerId};
use trefoil_wire::reconnecting::REDIAL;
use trefoil_wire::{Channel, Party};

use super::*;

/// Three real parties of one worker each, whose scheduler is the test.
pub struct Puppeteer {
    channels: BTreeMap<Party, Channel>,
    pub workers: [WorkerId; PARTIES],
    pub rig: Rig,
}

pub fn name(task: usize, serial: u64) -> AttemptName {
    AttemptName { task, serial }
}

impl Puppeteer {
    pub async fn new(shape: Shape) -> Self {
        let (inbox, mut connections) = mpsc::unbounded_channel();
        let mut rig = Rig::new(shape).await;
        rig.false_scheduler = Some(inbox);
        let rig = rig.start([1; PARTIES], AMPLE_MIB);
        let (mut channels, mut workers) = (BTreeMap::new(), BTreeMap::new());
        while channels.len() < PARTIES {
            let mut channel: Channel = connections.recv().await.unwrap();
            let sender = channel.sender.clone();
            tokio::spawn(async move {
                while sender
                    .send(&vec![SchedulerCommand::Heartbeat { active: None, sent_at: Default::default() }])
                    .await
                    .is_ok()
                {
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
        Self { channels, workers: [0, 1, 2].map(|party| workers[&party]), rig }
    }

    pub fn order(&self, party: Party, order: SchedulerCommand) {
        self.channels[&party].sender.post(&vec![order]);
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
