//! The memory that the plans and results of all queries take at a coordinator, whether they wait, run or have ended.
//!
//! A query needs room at all three parties, so one of them leads: it gives out its room in the order of arrival, and the
//! other two give theirs to the queries that have it there. journal/room-for-results.md has the argument.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit, watch};
use tokio::time::{Instant, sleep};
use trefoil_protocol::job::JobId;
use trefoil_scheduler::SCHEDULING_PARTY as LEADER;
use trefoil_store::Digest;
use trefoil_store::upload::Failure;
use trefoil_wire::{PARTIES, Party, stretched};

/// For all researchers, and for one. The largest query is not counted, so one that is larger than these can still run.
const MAX_BYTES: u64 = 384 << 20;
const MAX_BYTES_EACH: u64 = MAX_BYTES / 2;
/// A query that takes less never waits. The bound on the number of queries is enough for these.
const NEGLIGIBLE_BYTES: u64 = 256 << 10;
/// For the plans of all queries that wait. One that does not fit is dropped, and made again when it has room.
const MAX_WAITING_PLAN_BYTES: usize = 64 << 20;
/// The bounds of the pause between two questions to the other parties.
const MIN_PAUSE: Duration = Duration::from_millis(2);
const MAX_PAUSE: Duration = Duration::from_millis(500);
/// How long room stays unused for want of the leader's choice. That party may only be pretending to be full.
const LEADER_TIMEOUT: Duration = Duration::from_secs(20);
/// How often a query that waits looks whether those in its way get on.
const REVIEW_PERIOD: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq)]
enum Pool {
    Regular,
    /// As large again, for queries that have room at another party. It is needed when a takeover has upset the order.
    Spare,
}

struct Place {
    label: Digest,
    job: JobId,
    researcher: String,
    bytes: u64,
    /// How much of its result the client has taken.
    sent_bytes: u64,
    /// `None` while it waits.
    pool: Option<Pool>,
}

struct Places {
    is_leader: bool,
    by_arrival: BTreeMap<u64, Place>,
}

impl Places {
    /// The queries that leave no room for this one, if it has none.
    fn in_the_way_of(&self, number: u64, pool: Pool) -> Option<Vec<&Place>> {
        let new = Some(&self.by_arrival[&number]).filter(|it| it.bytes > NEGLIGIBLE_BYTES)?;
        let beyond = |most: u64, is_chosen: &dyn Fn(&Place) -> bool| {
            // No regular room is given out in the place of spare room, so that soon empties.
            let counts = |it: &&Place| it.pool.is_some_and(|own| pool == Pool::Regular || own == pool);
            let held = self.by_arrival.values().filter(counts).filter(|it| is_chosen(it));
            let sizes = held.clone().map(|it| it.bytes).chain([new.bytes]);
            (sizes.clone().sum::<u64>() - sizes.max().unwrap_or(0) > most).then(|| held.collect())
        };
        beyond(MAX_BYTES_EACH, &|it| it.researcher == new.researcher).or_else(|| beyond(MAX_BYTES, &|_| true))
    }

    fn fits(&self, number: u64, pool: Pool) -> bool {
        self.in_the_way_of(number, pool).is_none()
    }

    fn grant_if_it_fits(&mut self, number: u64, pool: Pool) {
        if self.by_arrival[&number].pool.is_none() && self.fits(number, pool) {
            self.by_arrival.entry(number).and_modify(|it| it.pool = Some(pool));
        }
    }
}

pub struct Room {
    places: watch::Sender<Places>,
    waiting_plan_bytes: Semaphore,
}

/// A place in the queue, and then room. It lasts until it is dropped.
pub struct Reservation {
    places: watch::Sender<Places>,
    number: u64,
    /// The folders of saved tables that the query holds for as long.
    pub(super) tables: Option<Arc<super::tables::Claim>>,
}

impl Room {
    pub fn new(party: Party) -> Self {
        let places = Places { is_leader: party == LEADER, by_arrival: BTreeMap::new() };
        Self {
            places: watch::Sender::new(places),
            waiting_plan_bytes: Semaphore::new(MAX_WAITING_PLAN_BYTES),
        }
    }

    pub fn enqueue(&self, (label, job): (Digest, JobId), researcher: &str, bytes: u64) -> Reservation {
        let mut number = 0;
        self.places.send_if_modified(|places| {
            number = places.by_arrival.last_key_value().map_or(0, |(last, _)| last + 1);
            places.by_arrival.insert(
                number,
                Place { label, job, researcher: researcher.into(), bytes, sent_bytes: 0, pool: None },
            );
            if places.is_leader || bytes <= NEGLIGIBLE_BYTES {
                places.grant_if_it_fits(number, Pool::Regular);
            }
            // Nobody waits for less room.
            false
        });
        Reservation { places: self.places.clone(), number, tables: None }
    }

    /// Whether the query with this label has room here.
    pub fn is_granted(&self, label: Digest) -> bool {
        self.places.borrow().by_arrival.values().any(|it| it.label == label && it.pool.is_some())
    }

    /// The right to keep a plan while its query waits.
    pub fn park(&self, plan_bytes: u64) -> Option<SemaphorePermit<'_>> {
        self.waiting_plan_bytes.try_acquire_many(plan_bytes.try_into().ok()?).ok()
    }
}

impl Reservation {
    pub fn is_granted(&self) -> bool {
        self.places.borrow().by_arrival[&self.number].pool.is_some()
    }

    pub fn note_sent(&self, bytes: u64) {
        self.places.send_if_modified(|places| {
            places.by_arrival.entry(self.number).and_modify(|it| it.sent_bytes = it.sent_bytes.max(bytes));
            false
        });
    }

    /// Returns once none of the queries in the way has got on for `max_wait`. One gets on while its job does, while its
    /// client takes its result, and by ending at a time when jobs `can_run`.
    pub async fn standstill(
        &self,
        max_wait: Duration,
        gets_on: impl Fn(JobId) -> bool,
        can_run: impl Fn() -> bool,
    ) -> Failure {
        let holders = || {
            let places = self.places.borrow();
            let all = places.in_the_way_of(self.number, Pool::Regular).into_iter().flatten();
            Vec::from_iter(all.filter(|it| it.bytes > NEGLIGIBLE_BYTES).map(|it| (it.job, it.sent_bytes)))
        };
        let (mut before, mut last_move) = (holders(), Instant::now());
        while last_move.elapsed() < max_wait {
            sleep(REVIEW_PERIOD).await;
            let now = holders();
            if now.iter().any(|&(job, _)| gets_on(job)) || now != before && can_run() {
                last_move = Instant::now();
            }
            before = now;
        }
        let cause = match can_run() {
            true => "those are stuck, as when a client is stopped or a detached result cannot be stored",
            false => "a party is down, or lacks its workers or its store; `trefoil status` says which",
        };
        Failure::Unavailable(format!("the plans and results of other queries leave no room, and {cause}"))
    }

    /// Waits for room. `ask` tells whether the query has room at each other party that answers.
    pub async fn granted<F: Future<Output = [Option<bool>; PARTIES]>>(&self, ask: impl Fn() -> F) {
        let mut changes = self.places.subscribe();
        tokio::select! {
            biased;
            _ = changes.wait_for(|places| places.by_arrival[&self.number].pool.is_some()) => {}
            () = self.follow_others(ask) => {}
        }
    }

    async fn follow_others<F: Future<Output = [Option<bool>; PARTIES]>>(&self, ask: impl Fn() -> F) {
        let (began, mut last_full) = (Instant::now(), Instant::now());
        loop {
            let has_room = ask().await;
            self.places.send_if_modified(|places| {
                if has_room[LEADER] == Some(true) || places.is_leader && has_room.contains(&Some(true)) {
                    places.grant_if_it_fits(self.number, Pool::Regular);
                    places.grant_if_it_fits(self.number, Pool::Spare);
                } else if !places.fits(self.number, Pool::Regular) {
                    last_full = Instant::now();
                } else if has_room[LEADER].is_none() || last_full.elapsed() > stretched(LEADER_TIMEOUT) {
                    // The client's and the job's limits on an absent party then apply.
                    places.grant_if_it_fits(self.number, Pool::Regular);
                }
                false
            });
            if self.is_granted() {
                return;
            }
            sleep((began.elapsed() / 8).clamp(MIN_PAUSE, MAX_PAUSE)).await;
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.places.send_modify(|places| {
            places.by_arrival.remove(&self.number);
            if places.is_leader {
                for number in Vec::from_iter(places.by_arrival.keys().copied()) {
                    places.grant_if_it_fits(number, Pool::Regular);
                }
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::timeout;

    use super::*;

    /// One researcher has room for one of these.
    const HUGE: u64 = MAX_BYTES_EACH + 1;
    const RUN: Duration = Duration::from_secs(600);

    fn rooms() -> [Room; PARTIES] {
        std::array::from_fn(Room::new)
    }

    async fn reserve(rooms: &[Room; PARTIES], party: Party, query: u8) -> Reservation {
        let label = Digest([query; 32]);
        let reservation = rooms[party].enqueue((label, label), "ada", HUGE);
        let answers =
            || std::array::from_fn(|other| (other != party).then(|| rooms[other].is_granted(label)));
        reservation.granted(|| std::future::ready(answers())).await;
        reservation
    }

    #[tokio::test(start_paused = true)]
    async fn queries_together_take_no_more_than_the_room() {
        let (room, large) = (Room::new(LEADER), MAX_BYTES_EACH / 2);
        let enqueue = |researcher, bytes| room.enqueue(Default::default(), researcher, bytes);
        let fill = |researcher| {
            std::iter::repeat_with(|| enqueue(researcher, large))
                .take_while(Reservation::is_granted)
                .collect()
        };
        let [mut eves, adas, bobs]: [Vec<_>; 3] = ["eve", "ada", "bob"].map(fill);
        assert_eq!([eves.len(), adas.len(), bobs.len()], [3, 2, 0]);
        assert!(enqueue("bob", NEGLIGIBLE_BYTES).is_granted());

        let waiting = [(); 2].map(|()| enqueue("bob", large));
        timeout(RUN, waiting[0].standstill(Duration::from_millis(1), |_| false, || true)).await.unwrap();
        eves.pop();
        assert_eq!(waiting.each_ref().map(Reservation::is_granted), [true, false]);
    }

    /// See journal/bugs/X3201.
    #[tokio::test(start_paused = true)]
    async fn a_query_waits_for_as_long_as_one_in_its_way_gets_on() {
        let (room, patience) = (Room::new(LEADER), RUN / 10);
        let [own, bobs, small, waiting] = [0, 1, 2, 3].map(|it| Digest([it; 32]));
        let enqueue = |job, researcher, bytes| room.enqueue((job, job), researcher, bytes);
        let held = [enqueue(own, "ada", HUGE), enqueue(bobs, "bob", HUGE), enqueue(small, "ada", 1)];
        let waiting = enqueue(waiting, "ada", HUGE);
        let beside =
            |running, can_run| waiting.standstill(patience, move |job| job == running, move || can_run);
        timeout(RUN, beside(own, true)).await.unwrap_err();
        assert!(timeout(RUN, beside(bobs, true)).await.unwrap().to_string().contains("are stuck"));
        assert!(timeout(RUN, beside(small, false)).await.unwrap().to_string().contains("is down"));

        let download = async {
            for bytes in 1..20 {
                held[0].note_sent(bytes);
                sleep(patience / 2).await;
            }
        };
        tokio::select! {
            () = download => {}
            failure = beside(bobs, true) => panic!("{failure}"),
        }
    }

    /// See journal/bugs/X2601 and X2602.
    #[tokio::test(start_paused = true)]
    async fn queries_run_one_after_another_in_whatever_order_the_parties_have_planned_them() {
        for seed in 0..20 {
            let rooms = &rooms();
            let run = async |query: u8| {
                let plan_and_reserve = async |party| {
                    sleep(Duration::from_millis(Digest::of("delay", &(seed, query, party)).0[0].into()))
                        .await;
                    reserve(rooms, party, query).await
                };
                let _held = join_all((0..PARTIES).map(plan_and_reserve)).await;
                sleep(RUN).await;
            };
            let began = Instant::now();
            timeout(4 * (RUN + 2 * MAX_PAUSE), join_all((0..4).map(run))).await.unwrap();
            assert!(began.elapsed() >= 4 * RUN);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_leader_that_has_chosen_another_query_still_takes_the_one_that_runs() {
        let mut rooms = rooms();
        let _running = join_all((0..PARTIES).map(|party| reserve(&rooms, party, 0))).await;
        rooms[LEADER] = Room::new(LEADER);
        let _other = reserve(&rooms, LEADER, 1).await;
        timeout(MAX_PAUSE, reserve(&rooms, LEADER, 0)).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_leader_that_lies_neither_fills_the_memory_nor_leaves_it_unused() {
        for (answer, expected) in [(Some(true), 2), (Some(false), 1), (None, 1)] {
            let room = Room::new(LEADER + 1);
            let waiting = [(); 5].map(|()| room.enqueue(Default::default(), "ada", HUGE));
            let all = join_all(waiting.iter().map(|it| it.granted(|| std::future::ready([answer; PARTIES]))));
            timeout(RUN, all).await.unwrap_err();
            assert_eq!(waiting.iter().filter(|it| it.is_granted()).count(), expected);
        }
    }
}
