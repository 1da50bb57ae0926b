//! Deals the tasks of one stage to each party's workers, so that all should end together and few bytes move.
//!
//! A task has a *place*: the worker that has most of what it reads, or else its chunk's home. It stays there unless that worker
//! would end later than the others by more than moving the task costs. Each party is dealt by itself, since fetches stay within
//! a party.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use trefoil_protocol::schedule::WorkerId;
use trefoil_protocol::summary::TaskCost;
use trefoil_wire::{PARTIES, Party};

use super::{Crew, Fleet, Trio, Worker};

/// A byte that is sent or fetched costs a worker as much as so many units of work.
const BYTE_EFFORT: f64 = 16.0;
/// The part of a task's outputs that its worker will usually have to send to another.
const SENT_ON: f64 = 0.25;
/// A slow machine adds to each round, whatever its load. So a round counts as this much work for each core.
const ROUND_EFFORT: f64 = 1e6;
/// A task computes on one core, and waits for its own bytes. Alone it takes this many times as long as its work.
const ALONE_FACTOR: f64 = 1.7;
/// A worker may end so many times later than it need, and this much work later still, before tasks are moved.
const TOLERANCE: (f64, f64) = (1.05, 1e7);
/// A task leaves its home for its inputs if that saves this part of its effort.
const WORTH_LEAVING: f64 = 0.1;

/// What a task costs each of its workers, in units of work.
pub fn effort(cost: TaskCost) -> f64 {
    cost.work as f64 + BYTE_EFFORT * (cost.sent_bytes as f64 + SENT_ON * cost.output_bytes as f64)
}

/// A task that is to be dealt.
pub struct Card {
    pub chunk: usize,
    /// What it reads of planes that its chunk's home has in the cache.
    pub cached_bytes: u64,
    /// Its larger inputs: who has them in memory, and their bytes.
    pub inputs: Vec<(Trio, u64)>,
}

/// The tasks of one stage that have no attempt.
pub struct Hand {
    pub cost: TaskCost,
    /// The number of all its tasks.
    pub chunks: usize,
    /// A query's [seat](crate::job::Job::seat).
    pub seat: Option<usize>,
    pub cards: Vec<Card>,
    /// The workers of its tasks that are placed, and the part of each task that is taken to be left.
    pub placed: Vec<(Trio, f64)>,
}

impl Card {
    /// Its place at one party, and the effort that it saves there.
    fn place(&self, party: Party, home: WorkerId, effort: f64) -> (WorkerId, f64) {
        let saved_at = |worker: WorkerId| {
            let held = self.inputs.iter().filter(|(holders, _)| holders[party] == worker);
            let bytes =
                held.map(|(_, bytes)| bytes).sum::<u64>() + self.cached_bytes * u64::from(worker == home);
            (worker, BYTE_EFFORT * bytes as f64)
        };
        let (at_home, holders) =
            (saved_at(home), self.inputs.iter().map(|(holders, _)| saved_at(holders[party])));
        let most = holders.max_by(|a, b| a.1.total_cmp(&b.1));
        most.filter(|(_, saved)| saved - at_home.1 > WORTH_LEAVING * effort).unwrap_or(at_home)
    }
}

/// One worker, in a deal.
struct Player {
    id: WorkerId,
    speed: f64,
    effort: f64,
    /// Even a single task takes as long as this effort would. So a very slow worker gets none.
    least_effort: f64,
}

impl Player {
    fn new(worker: &Worker, cost: TaskCost) -> Self {
        let effort = f64::from(cost.rounds) * ROUND_EFFORT * worker.cores();
        let least_effort = effort + cost.work as f64 * ALONE_FACTOR * worker.cores();
        Self { id: worker.member.id, speed: worker.speed(), effort, least_effort }
    }

    /// When it would end, with so much more to do. Even tasks that have a core each share the link.
    fn end_with(&self, more: f64) -> f64 {
        let effort = self.effort + more;
        (effort + 0.9 * (self.least_effort - effort).max(0.0)) / self.speed
    }
}

fn find(players: &[Player], id: WorkerId) -> Option<usize> {
    players.binary_search_by_key(&id, |player| player.id).ok()
}

/// When the last would end, if so many tasks of this `effort` were dealt with no regard to their inputs.
fn best_end(players: &[Player], tasks: usize, effort: f64) -> Option<f64> {
    // Numbers that are not negative are ordered as their bits are.
    let with = |player: usize, count: u32| {
        Reverse((players[player].end_with(f64::from(count) * effort).to_bits(), player, count))
    };
    let (mut next, mut end) = (BinaryHeap::from_iter((0..players.len()).map(|player| with(player, 1))), 0);
    for _ in 0..tasks {
        let Reverse((bits, player, count)) = next.pop()?;
        next.push(with(player, count + 1));
        end = bits;
    }
    Some(f64::from_bits(end))
}

impl Crew {
    /// A worker for each card. `partners` says which of the first party's workers each has, by their order. A task that
    /// moves keeps to that number if it can, since each new pair of workers costs a dozen connections.
    fn deal(&mut self, party: Party, hand: &Hand, partners: &[usize]) -> Option<Vec<WorkerId>> {
        let home = |card: &Card| match hand.seat {
            Some(seat) => self.home_for_seat(card.chunk, hand.chunks, seat),
            None => self.home(card.chunk, hand.chunks),
        };
        let (homes, effort) = (hand.cards.iter().map(home).collect::<Option<Vec<_>>>()?, effort(hand.cost));
        let mut players = Vec::from_iter(self.available().map(|worker| Player::new(worker, hand.cost)));
        for (workers, left) in &hand.placed {
            find(&players, workers[party]).inspect(|&player| players[player].effort += effort * left);
        }
        let end = best_end(&players, hand.cards.len(), effort)? * TOLERANCE.0 + TOLERANCE.1;
        let (mut dealt, saved): (Vec<_>, Vec<_>) =
            hand.cards.iter().zip(&homes).map(|(card, &home)| card.place(party, home, effort)).unzip();

        // Those that save least are moved. If each party moves other tasks, a laggard's partners change and can clear their names.
        let mut moving = Vec::from_iter(0..dealt.len());
        moving.rotate_left(if self.has_laggard { party * dealt.len() / PARTIES } else { 0 });
        moving.sort_by(|&a, &b| saved[b].total_cmp(&saved[a]));
        moving.retain(|&card| {
            let place =
                find(&players, dealt[card]).filter(|&it| players[it].end_with(effort - saved[card]) <= end);
            place.inspect(|&place| players[place].effort += effort).is_none()
        });
        for card in moving {
            let place = find(&players, dealt[card]);
            let effort_at = |player| if Some(player) == place { effort } else { effort + saved[card] };
            let end_at = |player: usize| players[player].end_with(effort_at(player));
            let known =
                [find(&players, homes[card]), partners.get(card).map(|number| number % players.len())];
            let earliest =
                || place.into_iter().chain(0..players.len()).min_by(|&a, &b| end_at(a).total_cmp(&end_at(b)));
            let player =
                known.into_iter().flatten().find(|&player| end_at(player) <= end).or_else(earliest)?;
            players[player].effort += effort_at(player);
            dealt[card] = players[player].id;
        }
        Some(dealt)
    }
}

impl Fleet {
    /// The workers for each of the hand's cards, unless some party has none to offer.
    pub fn deal(&mut self, hand: &Hand) -> Option<Vec<Trio>> {
        let [a, b, c] = &mut self.crews;
        let first = a.deal(0, hand, &[])?;
        let ids = Vec::from_iter(a.available().map(|worker| worker.member.id));
        let partners = Vec::from_iter(first.iter().map(|id| ids.partition_point(|other| other < id)));
        let dealt = [first, b.deal(1, hand, &partners)?, c.deal(2, hand, &partners)?];
        Some((0..hand.cards.len()).map(|card| dealt.each_ref().map(|workers| workers[card])).collect())
    }
}
