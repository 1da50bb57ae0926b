//! Gives the [`Scheduler`] a clock, and connections to the three coordinators.

use std::time::{Duration, Instant};

use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use trefoil_protocol::schedule::{Report, SchedulerCommand};
use trefoil_scheduler::{SCHEDULING_PARTY, Scheduler};
use trefoil_wire::reconnecting::COORDINATOR_HEARTBEAT;
use trefoil_wire::{Channel, Held, PARTIES, Party, Sender, random_bytes, vital};

use crate::jobs::Jobs;

/// How often lateness is looked for when nothing happens.
const TICK: Duration = Duration::from_millis(25);
/// A coordinator that says nothing for this long is taken to be gone.
const SILENCE: Duration = Duration::from_secs(5);
const MAX_EVENTS: usize = 1 << 16;
/// A stage's placements can be many megabytes, and the first should not wait for the last.
const COMMANDS_PER_MESSAGE: usize = 64;

struct Event {
    party: Party,
    connection: u64,
    sender: Sender,
    /// `None` when the connection has ended.
    report: Option<Report>,
    _held: Option<Held>,
}

/// The way in for coordinators' connections.
#[derive(Clone)]
pub struct SchedulerInbox(mpsc::Sender<Event>);

impl SchedulerInbox {
    /// Passes on one coordinator's reports until it hangs up.
    pub async fn serve(&self, mut channel: Channel) {
        let (party, connection) = (channel.peer.party, u64::from_le_bytes(random_bytes()));
        loop {
            let (report, _held) = channel.receiver.recv_to_hold(SILENCE).await.ok().unzip();
            let (last, sender) = (report.is_none(), channel.sender.clone());
            if self.0.send(Event { party, connection, sender, report, _held }).await.is_err() || last {
                return;
            }
        }
    }
}

/// The scheduler's door, and the future that runs it. Outlines come from `jobs`, which is its own party's.
pub fn start(jobs: Jobs) -> (SchedulerInbox, impl Future<Output = ()>) {
    let (inbox, events) = mpsc::channel(MAX_EVENTS);
    let scheduler = Scheduler::new(u64::from_le_bytes(random_bytes()) >> 1);
    let service = Service { scheduler, jobs, started: Instant::now(), parties: Default::default() };
    // With thousands of attempts, passes follow each other without a pause. In its caller's task they would hold up
    // the heartbeats and the renewal of the lease, and the coordinator would be deposed just when it is busiest.
    let run = async move {
        let runtime = Handle::current();
        let (_running, stopped) = oneshot::channel::<()>();
        let run = async move {
            tokio::select! { () = service.run(events) => {}, _ = stopped => {} }
        };
        _ = tokio::task::spawn_blocking(move || vital::run(|| runtime.block_on(run))).await;
    };
    (SchedulerInbox(inbox), run)
}

struct Service {
    scheduler: Scheduler,
    jobs: Jobs,
    started: Instant,
    parties: [Option<(u64, Sender)>; PARTIES],
}

impl Service {
    async fn run(mut self, mut events: mpsc::Receiver<Event>) {
        let (mut burst, mut last_heartbeat) = (Vec::new(), Instant::now());
        while tokio::time::timeout(TICK, events.recv_many(&mut burst, MAX_EVENTS)).await != Ok(0) {
            burst.drain(..).for_each(|event| self.on_event(event));
            let mut commands = self.scheduler.commands(self.started.elapsed());
            if last_heartbeat.elapsed() >= COORDINATOR_HEARTBEAT {
                commands.push(self.scheduler.heartbeat(self.started.elapsed()));
                commands.extend(self.scheduler.awaits_store().then_some(SchedulerCommand::StoreIsDown));
                last_heartbeat = Instant::now();
            }
            // The far parties first.
            for (_, sender) in self.parties.iter().rev().flatten() {
                commands.chunks(COMMANDS_PER_MESSAGE).for_each(|some| sender.post(&some));
            }
            // So that it notices when it is stopped.
            tokio::task::yield_now().await;
        }
    }

    fn on_event(&mut self, Event { party, connection, sender, report, _held }: Event) {
        let current = &mut self.parties[party];
        if matches!(report, Some(Report::Hello { .. })) {
            *current = Some((connection, sender));
        } else if current.as_ref().is_none_or(|&(newest, _)| newest != connection) {
            // It has been replaced. If its coordinator is still in charge, it will dial again.
            return sender.close();
        }
        let Some(report) = report else {
            *current = None;
            return self.scheduler.disconnect(party);
        };
        let now = self.started.elapsed();
        let opened = match &report {
            Report::Hello { jobs, .. } => jobs.as_slice(),
            Report::Opened(opened) => std::slice::from_ref(opened),
            _ => &[],
        };
        for opened in opened.iter().filter(|_| party == SCHEDULING_PARTY) {
            if let Some(plan) = self.jobs.plan(opened.job) {
                self.scheduler.describe(opened.job, plan.summary.clone(), plan.spec.class.clone(), now);
            }
        }
        self.scheduler.report(party, report, now);
    }
}
