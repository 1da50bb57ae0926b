//! One party, in each of the three places, forges every kind of message that it sends, in every way.
//!
//! The kinds are not listed here. They are taken from honest runs, so a new message is attacked as soon as it is sent.

mod arena;
mod forger;
mod loss;
mod trial;
mod witness;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use tokio::task::JoinSet;
use trefoil_wire::PARTIES;

use self::arena::{Arena, FEW_VISITS, MANY_VISITS, Operation};
use self::forger::{Earlier, Way};
use self::trial::{Ending, Mishap, Report, Setting, Target};

const SCENES: [(Operation, Option<Mishap>); 18] = [
    (Operation::DetachedQuery, None),
    (Operation::Query, None),
    (Operation::Query, Some(Mishap::Break)),
    (Operation::Query, Some(Mishap::Cut)),
    (Operation::Upload, None),
    (Operation::Upload, Some(Mishap::Break)),
    (Operation::Upload, Some(Mishap::Amnesia)),
    (Operation::BadUpload, None),
    (Operation::RepeatedKey, None),
    (Operation::Withdrawal, None),
    (Operation::Repair, None),
    (Operation::Correction, None),
    (Operation::Erasure, None),
    (Operation::Undoing, None),
    (Operation::ListedPatient, None),
    (Operation::LostResult, None),
    (Operation::LostTicket, None),
    (Operation::Refresh, None),
];
/// Every batch makes the later merges more expensive.
const BATCHES_PER_ARENA: usize = 12;
/// A query is the main job, and its trials are the cheapest.
const PLAIN_QUERY_WEIGHT: usize = 12;
/// One lane in so many has two chunks.
const LANES_PER_LARGE: usize = 6;
const LARGE_TRIALS_FROM: u64 = 1_000_000;

type Case = (Setting, Target);

/// Trials one after another, each in the arena that the last one left, if that is fit for it.
struct Lane {
    visits: u64,
    last: Option<(Arena, Earlier)>,
}

impl Lane {
    async fn run(&mut self, setting: Setting, target: Option<&Target>, number: u64) -> Report {
        let (mut arena, mut earlier) = match self.last.take() {
            Some(last) => last,
            None => (Arena::open(self.visits).await, Earlier::new()),
        };
        if target.is_some_and(|it| it.way == Way::Replayed) {
            // Something to replay, from a trial whose number no other has.
            let rehearsal = trial::run(&mut arena, &mut earlier, setting, None, number | 1 << 40).await;
            if !rehearsal.may_go_on {
                return rehearsal;
            }
        }
        let report = trial::run(&mut arena, &mut earlier, setting, target, number).await;
        self.last = (report.may_go_on && arena.batches() < BATCHES_PER_ARENA).then_some((arena, earlier));
        report
    }
}

/// Runs each scene with no cheating, and makes a case of each way to forge each kind of message that was sent.
async fn cases() -> Vec<Case> {
    let of_party = async |cheat| {
        let (mut lane, mut cases) = (Lane { visits: FEW_VISITS, last: None }, Vec::new());
        for (number, (operation, mishap)) in (0..).zip(SCENES) {
            let setting = Setting { operation, mishap, cheat };
            let report = lane.run(setting, None, number).await;
            assert_eq!(report.ending, Ending::Right, "{setting:?}, with no cheat");
            for (kind, count) in report.said {
                // These are the same in every scene, and how many there are depends on timing.
                let is_periodic = kind.ends_with("Heartbeat") || kind.ends_with("Log");
                let (count, copies) = match (is_periodic, operation, mishap) {
                    (true, Operation::Upload, None) => (1, 1),
                    (true, ..) => (1, 0),
                    (false, Operation::Query, None) => (count, PLAIN_QUERY_WEIGHT),
                    (false, ..) => (count, 1),
                };
                for way in Way::all_for(&kind) {
                    cases.extend(vec![(setting, Target { kind: kind.clone(), count, way }); copies]);
                }
            }
        }
        cases
    };
    let mut cases = futures::future::join_all((0..PARTIES).map(of_party)).await.concat();
    cases.shuffle(&mut StdRng::seed_from_u64(0));
    cases
}

/// The trials in which the forged message was really sent.
#[derive(Default)]
struct Tally {
    fired: Vec<(Case, Ending)>,
    false_gates: usize,
}

/// Takes the cases in turn, round and round, until `is_enough`. Each size of arena has its own round.
async fn attack(
    cases: Vec<Case>,
    lanes: usize,
    is_enough: impl Fn(&Tally) -> bool + Send + Sync + 'static,
) -> Tally {
    let needs_chunks = |case: &Case| (Way::MixedAttempts..=Way::RepeatedChunk).contains(&case.1.way);
    let (of_chunks, small): (Vec<_>, Vec<_>) = cases.into_iter().partition(needs_chunks);
    let large =
        of_chunks.iter().cycle().zip(small.iter().rev()).flat_map(|(a, b)| [a.clone(), b.clone()]).collect();
    let rounds: [(Vec<Case>, _); 2] =
        [(small, AtomicU64::new(0)), (large, AtomicU64::new(LARGE_TRIALS_FROM))];
    let (shared, mut running) = (Arc::new((rounds, Mutex::new(Tally::default()), is_enough)), JoinSet::new());
    for is_large in (0..lanes).map(|lane| lane % LANES_PER_LARGE == 0 && !of_chunks.is_empty()) {
        let shared = shared.clone();
        running.spawn(async move {
            let (rounds, tally, is_enough) = &*shared;
            let (cases, next) = &rounds[usize::from(is_large)];
            let mut lane = Lane { visits: if is_large { MANY_VISITS } else { FEW_VISITS }, last: None };
            while !is_enough(&tally.lock()) {
                let number = next.fetch_add(1, Ordering::Relaxed);
                let case = &cases[number as usize % cases.len()];
                let _named = Named(number, case);
                let report = lane.run(case.0, Some(&case.1), number).await;
                tally.lock().add(case, &report);
            }
        });
    }
    running.join_all().await;
    std::mem::take(&mut shared.1.lock())
}

/// Says which trial failed.
struct Named<'a>(u64, &'a Case);

impl Drop for Named<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("in trial {}: {:?}", self.0, self.1);
        }
    }
}

impl Tally {
    fn add(&mut self, case: &Case, report: &Report) {
        self.false_gates += usize::from(report.had_a_false_gate);
        self.fired.extend(report.has_fired.then(|| (case.clone(), report.ending)));
        if report.has_fired && self.fired.len().is_multiple_of(250) {
            eprintln!("{} trials have fired", self.fired.len());
        }
    }

    /// A table in Markdown, with a row for each name that `row` gives.
    fn print(&self, heading: &str, row: impl Fn(&Case) -> String) {
        let mut rows = BTreeMap::<String, [usize; 10]>::new();
        for (case, ending) in &self.fired {
            for name in [row(case), "~ all".into()] {
                let counts = rows.entry(name).or_default();
                counts[(case.1.way as usize).min(6)] += 1;
                counts[7 + *ending as usize] += 1;
            }
        }
        println!(
            "\n| {heading} | altered | cut short | dropped | doubled | replayed | reordered | schemes | right | alarm | stopped |"
        );
        println!("{}|", "| --- ".repeat(11));
        for (name, counts) in rows {
            println!(
                "| {} | {} |",
                name.trim_start_matches("~ "),
                counts.map(|count| count.to_string()).join(" | ")
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_few_cheats_give_no_wrong_answer() {
    // One for each way, and one for each kind of message that carries a share or a signature.
    let mut chosen = BTreeMap::new();
    for case in cases().await.into_iter().filter(|(setting, _)| setting.mishap.is_none()) {
        let Target { kind, way, .. } = &case.1;
        let weighty = kind.starts_with("mesh")
            || ["Shares", "Check", "Keys", "Sign", "Fetch", "Done"].iter().any(|it| kind.ends_with(it));
        if (weighty && *way == Way::Altered) || (kind == "mesh: gate") || *way > Way::Reordered {
            chosen.insert((kind.clone(), *way), (case.0, Target { count: 1, ..case.1 }));
        }
    }
    let trials = chosen.len();
    let is_enough = move |tally: &Tally| tally.fired.len() >= trials && tally.false_gates > 0;
    attack(chosen.into_values().collect(), 4, is_enough).await;
}

/// Each party in turn alters the first message of this `kind` that it sends in each of the `operations`.
async fn alter_first(kind: &str, operations: &[Operation]) {
    let target = Target { kind: kind.into(), count: 1, way: Way::Altered };
    let of_party = async |cheat| {
        let mut lane = Lane { visits: FEW_VISITS, last: None };
        for (number, &operation) in (0..).zip(operations) {
            let report = lane.run(Setting { operation, mishap: None, cheat }, Some(&target), number).await;
            assert!(report.has_fired, "party {cheat} in {operation:?}");
        }
    };
    futures::future::join_all((0..PARTIES).map(of_party)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_false_share_of_a_key_s_verdict_lets_a_repeat_in_or_deletes_a_batch() {
    alter_first("reply: Keys", &[Operation::Upload, Operation::RepeatedKey, Operation::Undoing]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_false_gate_gets_past_the_check_of_keys_or_a_standing_list() {
    alter_first("mesh: gate", &[Operation::Undoing, Operation::ListedPatient]).await;
    alter_first("reply: Keys", &[Operation::ListedPatient]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_false_share_changes_the_count_of_a_list() {
    alter_first("to hospital: Counted", &[Operation::Erasure]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_false_gate_or_verdict_spoils_a_refresh() {
    alter_first("mesh: gate", &[Operation::Refresh]).await;
    alter_first("reply: Check", &[Operation::Refresh]).await;
}

/// The entry that discards what a refresh has superseded comes after the refresh's own.
#[tokio::test(flavor = "multi_thread")]
async fn a_query_after_a_refresh_reads_the_snapshot_that_the_arena_knows() {
    let mut lane = Lane { visits: FEW_VISITS, last: None };
    for (number, operation) in (0..).zip([Operation::Refresh, Operation::Query]) {
        let report = lane.run(Setting { operation, mishap: None, cheat: 0 }, None, number).await;
        assert_eq!(report.ending, Ending::Right);
        let (arena, _) = lane.last.as_mut().unwrap();
        let known = arena.newest.position();
        arena.await_upkeep().await;
        assert_eq!(arena.newest.position(), known, "a late entry: {:?}", arena.newest.change);
    }
}

/// Each party forges its first reply to this `errand`. A slow party may not be asked, and then the trial is repeated.
async fn lie_after_a_loss(operation: Operation, errand: &str, way: Way) {
    let target = Target { kind: format!("errand's reply: {errand}"), count: 1, way };
    let of_party = async |cheat: usize| {
        let mut lane = Lane { visits: FEW_VISITS, last: None };
        for number in (cheat as u64..).take(5) {
            if lane.run(Setting { operation, mishap: None, cheat }, Some(&target), number).await.has_fired {
                return;
            }
        }
        panic!("party {cheat} never replied to {errand}");
    };
    futures::future::join_all((0..PARTIES).map(of_party)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_false_loan_of_a_result_is_stored() {
    lie_after_a_loss(Operation::LostResult, "Lend", Way::FalseShare).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_false_receipt_or_ticket_changes_a_borrowed_result() {
    lie_after_a_loss(Operation::LostResult, "Receipt", Way::Altered).await;
    lie_after_a_loss(Operation::LostTicket, "Record", Way::Altered).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes a quarter of an hour"]
async fn ten_thousand_cheats_give_no_wrong_answer() {
    _ = crate::testing::COUNTS_EVERY_PANIC.set(());
    let setting = |name, usual| std::env::var(name).map_or(usual, |value| value.parse().unwrap());
    let (mut cases, only) = (cases().await, std::env::var("OPERATIONS").unwrap_or_default());
    cases.retain(|(setting, _)| format!("{:?}", setting.operation).starts_with(&only));
    println!("{} cases", cases.len());
    let (trials, began, max_s) =
        (setting("TRIALS", 10_000), Instant::now(), setting("MOST_SECONDS", usize::MAX));
    let is_enough =
        move |tally: &Tally| tally.fired.len() >= trials || began.elapsed().as_secs() as usize > max_s;
    let tally = attack(cases, setting("LANES", 24), is_enough).await;
    tally.print("message", |(_, target)| target.kind.clone());
    tally.print("errand", |(setting, _)| format!("{:?} {:?}", setting.operation, setting.mishap));
    tally.print("cheat", |(setting, _)| format!("party {}", setting.cheat));
    tally.print("way", |(_, target)| format!("{:?}", target.way));
    println!(
        "\n{} trials had a false or missing gate, and none of those attempts was settled",
        tally.false_gates
    );
}
