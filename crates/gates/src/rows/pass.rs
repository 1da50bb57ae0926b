//! A shuffle: three passes, each by the two holders of one share, and each uniform over the whole table.
//!
//! A pass deals each chunk's rows into one padded slot for every chunk. A route carries the slots there, and each
//! chunk then takes its rows out of them in a random order. Both moves follow from the pair's seed alone.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use trefoil_bits::{Line, NOWHERE, Plane, Prg, RandomOrder, lines};

use super::lists::{Listing, SEED_BITS};
use super::{Overflow, RowOp, surely_at_most};
use crate::digest::digest;
use crate::{Circuit, Route, Shape, Wire};

/// A secret of the two holders of one share, which is the same in every attempt of a job.
pub type Seed = [u8; 32];

/// One of the two moves of a pass.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pass {
    /// The share whose holders make it.
    pub share: usize,
    pub(super) source: Source,
    /// Of the rows that are mixed. If that is one chunk, every chunk is mixed by itself.
    pub(super) shape: Shape,
    /// The room for the rows that go from one chunk to one chunk.
    pub(super) slot: usize,
    /// Whether it fills the slots, or empties them.
    pub(super) deals: bool,
    /// Whether it takes the rows back from where that move put them.
    pub(super) undoes: bool,
}

/// How the two movers know where the rows go.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum Source {
    /// By their seed of the job, and this name, which tells the job's shuffles apart.
    Job([u8; 32]),
    /// By the seed of a stored move, which is the one control.
    Seed,
    /// By a list of a stored move, which is the one control.
    List(Listing),
}

/// What a pass draws for the whole table. It takes several random bits for every row of every chunk, so it is worth keeping.
pub struct Draw {
    prg: Prg,
    /// How many rows go from each chunk to each chunk.
    counts: Vec<Vec<usize>>,
}

impl Circuit {
    /// The rows of `key` and of `payload` in an order that is uniformly random to every party. The number of
    /// chunks must be a power of two. Each party sends about four bits for each bit.
    ///
    /// The order is named after the key, so that two keys are never compared under one order. Whatever is opened
    /// afterwards must follow from `key` alone.
    pub fn shuffle(&mut self, shape: Shape, key: &[Wire], payload: &[Wire]) -> Vec<Wire> {
        self.passes(shape, key, [key, payload].concat(), false)
    }

    /// Wires that are in the order of [`Circuit::shuffle`] with this `key`, in the order before it. It opens nothing.
    pub fn unshuffle(&mut self, shape: Shape, key: &[Wire], wires: &[Wire]) -> Vec<Wire> {
        self.passes(shape, key, wires.to_vec(), true)
    }

    fn passes(&mut self, shape: Shape, key: &[Wire], wires: Vec<Wire>, undoes: bool) -> Vec<Wire> {
        assert!(shape.chunks.is_power_of_two());
        let slot = surely_at_most(shape.len.div_ceil(shape.chunks)).next_multiple_of(64).min(shape.len);
        let (source, route) = (Source::Job(digest(&(shape, key))), Route::exchange(shape.chunks, slot, slot));
        let shares = if undoes { [2, 1, 0] } else { [0, 1, 2] };
        shares.into_iter().fold(wires, |mut wires, share| {
            let step = |deals| RowOp::Permute(Pass { share, source, shape, slot, deals, undoes });
            if shape.chunks > 1 {
                let dealt = self.on_rows(step(!undoes), &[], shape, &wires);
                wires = dealt.into_iter().map(|wire| self.route(&route, &[wire])).collect();
            }
            self.on_rows(step(undoes && shape.chunks > 1), &[], route.shape(), &wires)
        })
    }

    /// As [`Circuit::shuffle`], but each row stays in its chunk, at half the cost and in one stage.
    /// **Only rows of one chunk may then be compared.**
    pub fn shuffle_chunks(&mut self, shape: Shape, key: &[Wire], payload: &[Wire]) -> Vec<Wire> {
        let (source, each) =
            (Source::Job(digest(&("each chunk alone", shape, key))), Shape::single(shape.len));
        (0..3).fold([key, payload].concat(), |wires, share| {
            let pass = Pass { share, source, shape: each, slot: shape.len, deals: false, undoes: false };
            self.on_rows(RowOp::Permute(pass), &[], shape, &wires)
        })
    }
}

impl Pass {
    /// The passes of a shuffle that spans chunks.
    pub const IN_A_SHUFFLE: u64 = 6;
    /// Of one move. Its proofs take their steps in later flights.
    pub const FLIGHTS: u32 = 1;

    /// The rows in a chunk after the move.
    pub fn result_len(&self) -> usize {
        let to = if let Source::List(listing) = self.source { listing.to } else { self.shape };
        match (self.deals, self.undoes) {
            (true, false) => to.chunks * self.slot,
            (false, false) => to.len,
            (false, true) => self.shape.chunks * self.slot,
            (true, true) => self.shape.len,
        }
    }

    /// The seed to [draw](Pass::draw) from, given the movers' seed `of_job` and their share of the `controls`.
    /// `None` if the pass is [listed](Pass::listed).
    pub fn seed(&self, of_job: Option<&Seed>, controls: &[&Plane]) -> Option<Seed> {
        match self.source {
            Source::Job(_) => Some(*of_job.expect("a job that shuffles has seeds")),
            Source::Seed => {
                let mut seed = Seed::default();
                seed[..SEED_BITS / 8].copy_from_slice(controls[0].as_bytes());
                Some(seed)
            }
            Source::List(_) => None,
        }
    }

    /// As [`Pass::destinations`], for a pass that follows a `list`.
    pub fn listed(&self, list: &Plane) -> Vec<u32> {
        let Source::List(listing) = self.source else { unreachable!("the pass has a seed") };
        let places = if self.deals { listing.dealt(list) } else { listing.collected(list) };
        if self.undoes { self.origins(places) } else { places }
    }

    /// The inverse of the `destinations` of the move that this one undoes.
    fn origins(&self, destinations: Vec<u32>) -> Vec<u32> {
        let mut origins = vec![NOWHERE; Pass { undoes: false, ..self.clone() }.result_len()];
        for (place, row) in destinations.into_iter().zip(0..) {
            if place != NOWHERE {
                origins[place as usize] = row;
            }
        }
        origins
    }

    /// What the moves of all chunks have in common. **Snapshots store seeds, so what one stands for changes only with
    /// [`StoredMove::VERSION`](super::StoredMove::VERSION).**
    pub fn draw(&self, seed: &Seed) -> Result<Draw, Overflow> {
        let name = if let Source::Job(name) = self.source { name } else { [0; 32] };
        let key = blake3::Hasher::new_keyed(seed).update(&name).update(&[self.share as u8]).finalize();
        let prg = Prg::new(key.as_bytes().first_chunk().expect("a hash is longer than a key"));
        let counts = counts(&mut Dice::new(&prg, 0), self.shape);
        if counts.iter().flatten().any(|&count| count > self.slot) {
            return Err(Overflow);
        }
        Ok(Draw { prg, counts })
    }

    /// For each row of a chunk, its place after the move. The padding of slots is made as zeros, and has no place after.
    pub fn destinations(&self, draw: &Draw, chunk: usize) -> Vec<u32> {
        let (Draw { prg, counts }, Shape { chunks, len }) = (draw, self.shape);
        let stream = 1 + 2 * chunk as u64 + u64::from(self.deals);
        let count =
            |other: usize| if self.deals { counts[chunk][other] } else { counts[other][chunk % chunks] };
        let filled = Vec::from_iter((0..chunks).map(|at| at * self.slot..at * self.slot + count(at)));
        if self.deals {
            let slots = slots_of_rows(prg, stream, &filled);
            let starts = filled.iter().map(|places| places.start as u32).collect();
            return if self.undoes {
                undealt(&slots, starts, chunks * self.slot)
            } else {
                dealt(&slots, starts)
            };
        }
        let (order, mut list) = (RandomOrder { prg, stream }, Vec::with_capacity(chunks * self.slot));
        if self.undoes {
            filled.iter().for_each(|places| list.extend(places.start as u32..places.end as u32));
            order.undo(&mut list);
            return list;
        }
        order.numbers(len, &mut list);
        list.resize(chunks * self.slot, NOWHERE);
        filled.iter().rfold(len, |end, places| {
            list.copy_within(end - places.len()..end, places.start);
            list[places.end..places.start + self.slot].fill(NOWHERE);
            end - places.len()
        });
        list
    }
}

/// For each row, the next place in its slot, of which `next` has the first.
fn dealt(slots: &[u16], mut next: Vec<u32>) -> Vec<u32> {
    let next = &mut next[..];
    let place = |&slot: &u16| {
        let next = &mut next[usize::from(slot)];
        std::mem::replace(next, next.wrapping_add(1))
    };
    slots.iter().map(place).collect()
}

/// The inverse list, of `len` places.
fn undealt(slots: &[u16], mut next: Vec<u32>, len: usize) -> Vec<u32> {
    let mut origins = vec![NOWHERE; len];
    for (row, &slot) in slots.iter().enumerate() {
        let next = &mut next[usize::from(slot)];
        origins[std::mem::replace(next, next.wrapping_add(1)) as usize] = row as u32;
    }
    origins
}

/// A slot for each row of a chunk, so that each slot has just the rows for its `filled` places.
///
/// Every row first gets a random slot, about uniformly. Rows are then drawn at random, and each whose slot has too many goes to one with too
/// few. No step tells one row from another, so all ways to fill the slots are equally likely.
fn slots_of_rows(prg: &Prg, stream: u64, filled: &[Range<usize>]) -> Vec<u16> {
    let (len, mut dice) = (filled.iter().map(Range::len).sum(), Dice::new(prg, stream));
    assert!(filled.len() <= 1 << 16, "a slot's number has 16 bits");
    let (mut slots, mut held) = (Vec::<u16>::with_capacity(len), vec![0; filled.len()]);
    while slots.len() < len {
        let drawn: &[u16] = bytemuck::cast_slice(dice.words(len - slots.len()));
        let held = &mut held[..];
        slots.extend(drawn.iter().take(len - slots.len()).map(|&bits| {
            let slot = (usize::from(bits) * held.len()) >> 16;
            held[slot] = usize::wrapping_add(held[slot], 1);
            slot as u16
        }));
    }
    for (slot, places) in filled.iter().enumerate() {
        while held[slot] < places.len() {
            let own = &mut slots[dice.below(len)];
            if held[usize::from(*own)] > filled[usize::from(*own)].len() {
                held[usize::from(*own)] -= 1;
                (*own, held[slot]) = (slot as u16, held[slot] + 1);
            }
        }
    }
    slots
}

/// How many rows a uniform permutation takes from each chunk to each chunk.
///
/// Every row first goes to a random chunk. A chunk with too many turns some out at random, and those take the free
/// places at random. No step tells one row from another, so all ways to fill the chunks are equally likely.
fn counts(dice: &mut Dice<'_>, shape: Shape) -> Vec<Vec<usize>> {
    let mut spray = || {
        // Coins choose among a power of two of chunks. The rows that they send beyond the last are sent again.
        let (mut sent, mut left) = (vec![0; shape.chunks], shape.len);
        while left > 0 {
            let counts = (0..shape.chunks.next_power_of_two().ilog2()).fold(vec![left], |counts, _| {
                counts
                    .into_iter()
                    .map(|rows| (rows, dice.heads(rows)))
                    .flat_map(|(n, k)| [k, n - k])
                    .collect()
            });
            sent.iter_mut().zip(&counts).for_each(|(sent, count)| *sent += count);
            left = counts[shape.chunks..].iter().sum();
        }
        sent
    };
    let mut counts: Vec<Vec<usize>> = (0..shape.chunks).map(|_| spray()).collect();
    let (mut turned_out, mut free) = (Vec::new(), Vec::new());
    for to in 0..shape.chunks {
        let arrived: usize = counts.iter().map(|counts| counts[to]).sum();
        free.extend(std::iter::repeat_n(to, shape.len.saturating_sub(arrived)));
        for rows in (shape.len + 1..=arrived).rev() {
            let (mut row, mut from) = (dice.below(rows), 0);
            while row >= counts[from][to] {
                (row, from) = (row - counts[from][to], from + 1);
            }
            counts[from][to] -= 1;
            turned_out.push(from);
        }
    }
    dice.shuffled(turned_out).into_iter().zip(free).for_each(|(from, to)| counts[from][to] += 1);
    counts
}

/// Exactly uniform draws from a key stream, in integers, so that all machines agree on them.
struct Dice<'a> {
    prg: &'a Prg,
    stream: u64,
    lines: [Line; Dice::LINES],
    drawn: usize,
}

impl<'a> Dice<'a> {
    const LINES: usize = 64;

    fn new(prg: &'a Prg, stream: u64) -> Self {
        Dice { prg, stream, lines: [Line::ZERO; Dice::LINES], drawn: 0 }
    }

    /// At least one word, and at most so many.
    #[inline]
    fn words(&mut self, most: usize) -> &[u64] {
        let at = self.drawn % (8 * Dice::LINES);
        if at == 0 {
            self.prg.fill(self.stream, self.drawn as u64 / 8, &mut self.lines);
        }
        let count = most.min(8 * Dice::LINES - at);
        self.drawn += count;
        &bytemuck::cast_slice(&self.lines)[at..at + count]
    }

    #[inline]
    fn word(&mut self) -> u64 {
        self.words(1)[0]
    }

    fn below(&mut self, bound: usize) -> usize {
        loop {
            if let Some(number) = scaled_below(self.word(), bound) {
                return number;
            }
        }
    }

    /// How many of so many coins show heads.
    fn heads(&mut self, coins: usize) -> usize {
        let odd_ones = self.word() & ((1 << (coins % 64)) - 1);
        let (mut heads, end) = (odd_ones.count_ones() as usize, self.drawn + coins / 64);
        while self.drawn < end {
            heads += lines::count_ones(self.words(end - self.drawn));
        }
        heads
    }

    /// Fisher and Yates's method.
    fn shuffled<T>(&mut self, mut items: Vec<T>) -> Vec<T> {
        (1..items.len()).for_each(|last| items.swap(last, self.below(last + 1)));
        items
    }
}

/// Lemire's method (TOMACS 2019). It refuses the few words that would make some numbers likelier than others.
#[inline]
fn scaled_below(word: u64, bound: usize) -> Option<usize> {
    let bound = bound as u64;
    let product = u128::from(word) * u128::from(bound);
    if (product as u64) < bound && (product as u64) < bound.wrapping_neg() % bound {
        return None;
    }
    Some((product >> 64) as usize)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    /// Where one pass takes each row of the table.
    fn permutation(shape: Shape, slot: usize, seed: u32) -> Result<Vec<usize>, Overflow> {
        let seed = *blake3::hash(&seed.to_le_bytes()).as_bytes();
        let moves = |deals| -> Result<Vec<Vec<u32>>, Overflow> {
            let pass = Pass { share: 0, source: Source::Seed, shape, slot, deals, undoes: false };
            let draw = pass.draw(&seed)?;
            Ok((0..shape.chunks).map(|chunk| pass.destinations(&draw, chunk)).collect())
        };
        let (dealt, taken) = (moves(true)?, moves(false)?);
        let destination = |row: usize| {
            let (from, place) = (row / shape.len, dealt[row / shape.len][row % shape.len] as usize);
            place / slot * shape.len + taken[place / slot][from * slot + place % slot] as usize
        };
        Ok((0..shape.rows()).map(destination).collect())
    }

    #[test]
    fn one_pass_makes_every_order_of_the_whole_table_equally_often() {
        for (shape, orders) in [(2, 3, 720), (4, 1, 24), (2, 2, 24), (3, 2, 720), (5, 1, 120)]
            .map(|(chunks, len, orders)| (Shape::new(chunks, len), orders))
        {
            let mut seen = BTreeMap::<Vec<usize>, f64>::new();
            for seed in 0..40 * 720 {
                *seen.entry(permutation(shape, shape.len, seed).unwrap()).or_default() += 1.0;
            }
            assert_eq!(seen.len(), orders);
            let (orders, expected) = (orders as f64, 40.0 * 720.0 / orders as f64);
            let chi_square: f64 = seen.values().map(|count| (count - expected).powi(2) / expected).sum();
            assert!(chi_square < orders + 5.0 * (2.0 * orders).sqrt(), "{chi_square} for {shape:?}");
        }
    }

    #[test]
    fn each_move_is_undone_by_its_inverse() {
        let (shape, slot) = (Shape::new(8, 5000), surely_at_most(625));
        for deals in [true, false] {
            let [there, back] = [false, true].map(|undoes| {
                let pass = Pass { share: 0, source: Source::Seed, shape, slot, deals, undoes };
                pass.destinations(&pass.draw(&[7; 32]).unwrap(), 3)
            });
            for (one, other) in [(&there, &back), (&back, &there)] {
                let moved = Vec::from_iter(one.iter().zip(0..).filter(|(to, _)| **to != NOWHERE));
                assert!(
                    moved.len() == shape.len && moved.iter().all(|&(&to, row)| other[to as usize] == row)
                );
            }
        }
    }

    #[test]
    fn no_row_is_lost_and_a_full_slot_is_an_error() {
        let shape = Shape::new(16, 4000);
        let mut rows = permutation(shape, surely_at_most(250), 0).unwrap();
        rows.sort_unstable();
        assert!(rows.into_iter().eq(0..shape.rows()));
        assert_eq!(permutation(shape, 260, 0), Err(Overflow));
    }
}
