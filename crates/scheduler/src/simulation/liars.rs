//! A corrupt party's reports cannot make the scheduler remember more and more. See journal/bugs/B6600.

use trefoil_protocol::schedule::{AttemptName, Opened, Placement, Progress};

use super::*;
use crate::complaints::MAX_DEAD_LINKS;
use crate::{Scheduler, Time};

const LIAR: usize = 1;

fn member(run: u64) -> Member {
    let id = WorkerId { run, socket: ([10, 0, 0, 1], 1).into() };
    Member { id, capacity: CAPACITY, suspected: false, draining: false }
}

#[test]
fn complaints_about_every_pair_of_workers_do_not_pile_up() {
    let (mut scheduler, job, members) =
        (Scheduler::new(0), JobId::default(), Vec::from_iter((0..1100).map(member)));
    let name = |serial| AttemptName { task: 0, serial };
    let attempt = |&Member { id, .. }: &Member| {
        let (name, workers) = (name(id.run), [id; PARTIES]);
        (Placement { name, workers, inputs: Vec::new(), checkpoint: false, cached: false }, Progress::Placed)
    };
    let jobs = vec![Opened { job, attempts: members.iter().map(attempt).collect() }];
    scheduler.report(LIAR, Report::Hello { members, jobs }, Time::ZERO);
    for (reader, input) in (0..1100).flat_map(|reader| (0..1100).map(move |input| (reader, input))) {
        let complaint = Report::Unanswered { job, reader: name(reader), input: name(input) };
        scheduler.report(LIAR, complaint, Time::from_secs(reader.min(3)));
    }
    assert_eq!(scheduler.links.dead_links(), MAX_DEAD_LINKS);
}

#[test]
fn an_attempt_that_is_said_to_settle_again_and_again_is_timed_once() {
    let (mut scheduler, job, mut now) = (Scheduler::new(0), JobId::default(), Time::ZERO);
    scheduler.describe(job, scan(1, 5), researcher("ada"), now);
    for party in 0..PARTIES {
        let (members, jobs) = (vec![member(0)], vec![Opened { job, attempts: Vec::new() }]);
        scheduler.report(party, Report::Hello { members, jobs }, now);
    }
    let placed = scheduler.commands(now).into_iter().find_map(|command| match command {
        crate::SchedulerCommand::Place(_, placement) => Some(placement),
        _ => None,
    });
    let placement = placed.unwrap();
    let settled = Report::Progress(job, placement.name, Progress::Settled);
    (0..PARTIES).for_each(|party| scheduler.report(party, settled.clone(), now));
    for _ in 0..1000 {
        now += Duration::from_millis(1);
        let attempts = vec![(placement.clone(), Progress::Running)];
        scheduler.report(LIAR, Report::Opened(Opened { job, attempts }), now);
        scheduler.commands(now);
        scheduler.report(LIAR, settled.clone(), now);
    }
    assert_eq!(scheduler.jobs[&job].kept_timings(), 1);
}
