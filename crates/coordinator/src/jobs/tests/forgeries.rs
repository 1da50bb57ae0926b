//! Two real parties against a third that forges its messages and its shares, and may be the scheduler too.
//!
//! An honest party's candidate is what it would send to the researcher. With the cheat's own shares, one is enough
//! to open the result. So a candidate must never exist for a wrong one.

use futures::StreamExt;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use trefoil_bits::Plane;
use trefoil_mpc::Peer::{Next, Previous};
use trefoil_mpc::Shared;
use trefoil_protocol::schedule::Placement;
use trefoil_store::{Digest, shares_of};
use trefoil_wire::Party;

use super::puppeteer::{Puppeteer, assert_safe, name};
use super::rig::secret;
use super::rogue::{Forge, ForgingLink, Rogue, Slot};
use super::*;

const ROWS: Shape = Shape { chunks: 1, len: 128 };
const LONG: Duration = Duration::from_secs(60);

/// All that a party sends in an attempt at [`Duel::job`].
const HANDSHAKE: [Slot; 4] = [(Previous, 0, 0), (Next, 0, 0), (Previous, 0, 1), (Next, 0, 1)];
const GATES: [Slot; 2] = [(Previous, 0, 2), (Previous, 0, 3)];
/// Its own two rounds, and its opening and claim as a right verifier.
const PROOFS: [Slot; 4] = [(Previous, 1, 1), (Previous, 1, 3), (Next, 1, 2), (Next, 1, 3)];
/// The hashes and the shares of the two coins.
const COINS: [Slot; 4] = [(Previous, 1, 0), (Previous, 1, 2), (Next, 1, 0), (Next, 1, 1)];
const VERDICTS: [Slot; 2] = [(Previous, 1, 4), (Next, 1, 4)];

struct Duel<'a> {
    scheduler: &'a Puppeteer,
    rogues: Vec<Rogue>,
}

/// One job, at the two honest parties.
struct Trial {
    job: Prepared,
    cheat: Party,
    views: Vec<(Party, watch::Receiver<View>)>,
    link: Arc<ForgingLink>,
}

impl<'a> Duel<'a> {
    async fn new(scheduler: &'a Puppeteer) -> Self {
        let rogues =
            futures::future::join_all((0..PARTIES).map(|party| Rogue::new(&scheduler.rig, party))).await;
        Self { scheduler, rogues }
    }

    /// The product of the first three planes: two rounds, in one task.
    fn job(&self, number: usize) -> Prepared {
        let mut c = Circuit::new();
        let [x, y, z] = [0, 1, 2].map(|plane| c.stored(0, plane, ROWS));
        let pair = c.and(x, y);
        let all = c.and(pair, z);
        let spec = self.scheduler.rig.spec(&c.finish(&[(ROWS, vec![all])]), 0, Class::Query("ada".into()));
        Prepared::new(JobSpec { label: Digest::of("a trial", &number), ..spec })
    }

    async fn begin(&self, number: usize, cheat: Party, timeout: Duration, forge: Forge) -> Trial {
        let (job, mut workers, mut views) = (self.job(number), self.scheduler.workers, Vec::new());
        workers[cheat] = self.rogues[cheat].id();
        let placement =
            Placement { name: name(0, 0), workers, inputs: vec![], checkpoint: false, cached: false };
        let link = self.rogues[cheat].join(job.id, &placement, timeout, forge);
        for party in (0..PARTIES).filter(|&party| party != cheat) {
            views.push((party, self.scheduler.rig.jobs[&party].open(&job).await.unwrap()));
            self.scheduler.order(party, SchedulerCommand::Place(job.id, placement.clone()));
        }
        Trial { job, cheat, views, link }
    }

    async fn run(&self, number: usize, cheat: Party, timeout: Duration, forge: Forge) -> Ending {
        let mut trial = self.begin(number, cheat, timeout, forge).await;
        trial.play(self.rogues[cheat].stored.clone(), timeout).await
    }
}

/// How many honest parties would hand over their shares, and how many have raised the alarm.
#[derive(Debug, PartialEq)]
struct Ending {
    released: usize,
    alarmed: usize,
}

const ANSWERED: Ending = Ending { released: 2, alarmed: 0 };
const CAUGHT: Ending = Ending { released: 0, alarmed: 2 };

impl Ending {
    /// A lost connection can hold a result or an alarm up, but can never bring one about.
    #[track_caller]
    fn assert_is(self, expected: Self, case: &str) {
        let is_no_more = self.released <= expected.released && self.alarmed <= expected.alarmed;
        assert_safe(is_no_more, &format!("{case}: {self:?}, and not {expected:?}"));
        assert_eq!(self, expected, "{case}");
    }
}

impl Trial {
    /// Plays the cheat's part, and checks that whatever the others release opens to the right answer.
    async fn play(&mut self, stored: Vec<Shared>, timeout: Duration) -> Ending {
        let outputs = self.link.clone().play(&self.job, stored).await;
        let mut ending = Ending { released: 0, alarmed: 0 };
        for (party, view) in &mut self.views {
            let is_decided = |view: &View| view.ended.is_some() || !view.candidates.is_empty();
            _ = tokio::time::timeout(timeout, view.wait_for(is_decided)).await;
            let view = view.borrow();
            ending.alarmed += usize::from(matches!(view.ended, Some(Err(JobError::Tampered(_)))));
            for candidate in &view.candidates {
                let Delivery::Shares(shares) = &candidate.groups[0][0] else { panic!("nothing is stored") };
                let [first, second] = shares.each_ref().map(|share| share.planes().unwrap().remove(0));
                let lacking = shares_of(self.cheat).iter().position(|&share| share == (*party + 2) % PARTIES);
                assert_safe(outputs.is_some(), "a result got out without the cheat's gates");
                let third = outputs.as_ref().unwrap()[0].shares()[lacking.unwrap()];
                let [x, y, z] = [0, 1, 2].map(|plane| secret(plane, 0, ROWS.len));
                let opened = Plane::xor_all(&[&first, &second, third]);
                assert_safe(opened == &(&x & &y) & &z, "a wrong result got out");
                ending.released += 1;
            }
        }
        ending
    }
}

fn honest() -> Forge {
    Box::new(|_, message| vec![message])
}

fn flip(target: Slot, bit: usize) -> Forge {
    Box::new(move |slot, mut message| {
        let at = bit / 8 % message.len();
        message[at] ^= u8::from(slot == target) << (bit % 8);
        vec![message]
    })
}

#[tokio::test(flavor = "multi_thread")]
async fn an_altered_gate_or_proof_message_releases_nothing_wrong() {
    Puppeteer::undisturbed(ROWS, async |scheduler| {
        let (duel, mut numbers) = (Duel::new(scheduler).await, 0..);
        for cheat in 0..PARTIES {
            let mut run = |forge| duel.run(numbers.next().unwrap(), cheat, LONG, forge);
            run(honest()).await.assert_is(ANSWERED, "no forgery");
            for slot in GATES.into_iter().chain(PROOFS).chain(COINS) {
                run(flip(slot, 77)).await.assert_is(CAUGHT, &format!("{slot:?} of party {cheat}"));
            }
            // These stop a party whose gates were right.
            for slot in VERDICTS {
                run(flip(slot, 0)).await.assert_is(Ending { released: 1, alarmed: 1 }, "a false verdict");
            }
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_altered_stored_share_releases_nothing() {
    Puppeteer::undisturbed(ROWS, async |scheduler| {
        let duel = Duel::new(scheduler).await;
        for (number, (cheat, side)) in (0..PARTIES).flat_map(|party| [(party, 0), (party, 1)]).enumerate() {
            let stored = duel.rogues[cheat].with_false_share(side);
            let mut trial = duel.begin(number, cheat, LONG, honest()).await;
            trial.play(stored, LONG).await.assert_is(CAUGHT, "a false share");
        }
    })
    .await;
}

/// A researcher has a job opened twice, and the scheduler gives its attempt the same name both times. The first
/// time the cheat is honest, and has its verifier's "accept" reach the third party late. The second time it
/// sends a false last gate, and keeps its verifier waiting. Only that verifier can tell: a false share would spoil
/// the third party's own check too, and this test would then pass whatever became of the old verdict.
#[tokio::test(flavor = "multi_thread")]
async fn an_earlier_attempts_verdict_does_not_count_for_a_later_one() {
    Puppeteer::undisturbed(ROWS, async |scheduler| {
        let (duel, timeout) = (Duel::new(scheduler).await, Duration::from_millis(700));
        let (cheat, third) = (0, 1);
        let withheld = Arc::new(Mutex::new(Vec::new()));
        let withholding = |mut forge: Forge| -> Forge {
            let withheld = withheld.clone();
            Box::new(move |slot, message| match slot {
                (Previous, 1, 3..) => (withheld.lock().push(message), Vec::new()).1,
                _ => forge(slot, message),
            })
        };

        let mut first = duel.begin(0, cheat, timeout, withholding(honest())).await;
        first.play(duel.rogues[cheat].stored.clone(), Duration::ZERO).await;
        duel.scheduler.order(third, SchedulerCommand::Drop(first.job.id, name(0, 0)));
        tokio::time::sleep(timeout / 4).await;
        withheld.lock().drain(..).for_each(|message| first.link.send_as_it_is(Previous, 1, &message));
        tokio::time::sleep(timeout / 4).await;
        drop(first);
        eventually(async || duel.scheduler.rig.jobs.values().all(|jobs| jobs.status().queries == 0)).await;

        let mut second = duel.begin(0, cheat, timeout, withholding(flip(GATES[1], 77))).await;
        let ending = second.play(duel.rogues[cheat].stored.clone(), timeout / 4).await;
        assert_safe(ending.released == 0, "the old verdict has counted");
    })
    .await;
}

/// The cheat has all the challenges, sees that its proof will fail, and has the attempt dropped.
#[tokio::test(flavor = "multi_thread")]
async fn a_proof_that_is_broken_off_stays_counted_as_a_guess() {
    Puppeteer::undisturbed(ROWS, async |scheduler| {
        let (duel, cheat, verifier) = (Duel::new(scheduler).await, 1, 0);
        let (knows, known) = tokio::sync::watch::channel(false);
        let withholding = Box::new(move |slot, message| match slot {
            (Previous, 1, 3..) => (knows.send_replace(true), Vec::new()).1,
            _ => vec![message],
        });
        let trial = duel.begin(0, cheat, LONG, withholding).await;
        let (jobs, account) = (&duel.scheduler.rig.jobs[&verifier], trial.job.plan.spec.account);
        let break_off = async {
            eventually(async || *known.borrow()).await;
            duel.scheduler.order(verifier, SchedulerCommand::Drop(trial.job.id, name(0, 0)));
            eventually(async || jobs.status().workers.iter().all(|worker| worker.attempts == 0)).await;
            trial.link.hang_up();
        };
        tokio::join!(trial.link.clone().play(&trial.job, duel.rogues[cheat].stored.clone()), break_off);
        // A later attempt in the same account is taken off again, after any word about the first.
        duel.run(1, cheat, LONG, honest()).await.assert_is(ANSWERED, "no forgery");
        assert_safe(jobs.job_table.lock().accounts.count(account) >= 1, "the guess was free");
    })
    .await;
}

const WAYS: [&str; 6] = ["altered", "cut short", "dropped", "sent twice", "replayed", "reordered"];

/// Forges one message in one of the [`WAYS`]. `seen` has each message of an earlier attempt.
fn forgery(way: usize, target: Slot, bit: usize, seen: &[(Slot, Vec<u8>)]) -> Forge {
    let (mut flip, mut held) = (flip(target, bit), None);
    let earlier = seen.iter().find(|(slot, _)| *slot == target).expect("it was sent").1.clone();
    Box::new(move |slot, message| match WAYS[way] {
        _ if slot == (target.0, target.1, target.2 + 1) => [message].into_iter().chain(held.take()).collect(),
        _ if slot != target => vec![message],
        "altered" => flip(slot, message),
        "cut short" => vec![message[..bit % message.len()].to_vec()],
        "dropped" => vec![],
        "sent twice" => vec![message.clone(), message],
        "replayed" => vec![earlier.clone()],
        _ => (held = Some(message), vec![]).1,
    })
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes minutes"]
async fn ten_thousand_forgeries_release_nothing_wrong() {
    forge_at_random(10_000, 48).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hundred_forgeries_release_nothing_wrong() {
    forge_at_random(100, 8).await;
}

async fn forge_at_random(trials: usize, lanes: usize) {
    let scheduler = Puppeteer::new(ROWS).await;
    let (duel, seen) = (Duel::new(&scheduler).await, Arc::new(Mutex::new(Vec::new())));
    let log = seen.clone();
    let recording =
        Box::new(move |slot, message: Vec<u8>| (log.lock().push((slot, message.clone())), vec![message]).1);
    assert_eq!(duel.run(usize::MAX, 0, LONG, recording).await, ANSWERED);
    let (duel, seen) = (&duel, &seen.lock().clone());
    assert_eq!(seen.len(), [&HANDSHAKE[..], &GATES, &PROOFS, &COINS, &VERDICTS].concat().len());

    let trial = |number: usize| async move {
        let mut random = StdRng::seed_from_u64(number as u64);
        let (way, target) = (random.random_range(0..WAYS.len()), seen[random.random_range(0..seen.len())].0);
        let forge = forgery(way, target, random.random_range(0..1 << 20), seen);
        let ending = duel.run(number, number % PARTIES, Duration::from_millis(300), forge).await;
        // A last gate that is sent twice leaves a message that nobody reads.
        let is_harmless = target == GATES[1] && WAYS[way] == "sent twice";
        assert!(!GATES.contains(&target) || is_harmless || ending.released == 0, "{target:?} {}", WAYS[way]);
        (way, ending)
    };
    let mut counts = [[0; 3]; WAYS.len()];
    let mut endings = futures::stream::iter(0..trials).map(trial).buffer_unordered(lanes);
    while let Some((way, Ending { released, alarmed })) = endings.next().await {
        counts[way][if alarmed > 0 {
            0
        } else if released > 0 {
            1
        } else {
            2
        }] += 1;
    }
    for (way, [alarmed, answered, broken]) in WAYS.iter().zip(counts) {
        println!("{way}: {alarmed} raised the alarm, {answered} gave the right answer, {broken} broke off");
    }
}
