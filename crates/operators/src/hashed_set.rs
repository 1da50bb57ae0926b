//! Whether a secret number is in a large public set of scattered ones, by cuckoo hashing (Pagh and Rodler, 2001).
//!
//! The set is put in two to four tables of `2^k` slots, each member in its slot of one of them. Bit `i` of a slot is
//! bit `i` of the number, XOR some of its higher bits. That takes no gate, and the slot with the bits from `k` on
//! says what the number is. So a table need hold only those higher bits:
//!
//! ```text
//! x is a member  =  XOR over tables t:  taken_t[slot_t(x)]  AND  higher_t[slot_t(x)] = x >> k
//! ```
//!
//! A table is read with a decoder for each of two parts of the slot, and then one gate for each bit, so the gates grow
//! as the square root of the set. The hashes do not depend on the set, and sets of like size share their decoders.

use std::collections::BTreeMap;

use num_bigint::BigInt;
use num_traits::{ToPrimitive, Zero};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};

use crate::lookup::{self, Flips};

/// A set with fewer flips than this is cheaper as a function that flips.
const MIN_FLIPS: usize = 32;
/// So is one whose ranges have more members than this, on average.
const MAX_RANGE: u64 = 16;
/// For each number of tables, the percent of their slots that can be filled.
const LOADS: [(usize, usize); 3] = [(2, 45), (3, 87), (4, 94)];
/// A member that has moved so many others is taken to have no place.
const MAX_MOVES: usize = 1000;
/// A set that does not fit, because it is built like the hashes, is tried in so many shapes.
const MAX_TRIES: usize = 4;

/// The size of the tables, and how they are read.
#[derive(Clone, Copy)]
struct Tables {
    count: usize,
    slot_bits: usize,
    /// Those of the slot's bits that have the larger decoder.
    column_bits: usize,
}

/// For each number and set that has been tested, the wire that was kept.
#[derive(Default)]
struct Chosen(BTreeMap<(Vec<Wire>, Vec<u64>), Wire>);

/// The function of `bits` with these flips: by hashing or by [`lookup`], whichever costs less.
pub(crate) fn cheapest_test(c: &mut Circuit, bits: &[Wire], mut flips: Flips) -> Wire {
    // One that is true of all large numbers is the complement of a set, whose test it can share.
    if flips.len() % 2 == 1 && flips.len() > MIN_FLIPS {
        match flips[0].is_zero() {
            true => _ = flips.remove(0),
            false => flips.insert(0, BigInt::ZERO),
        }
        return !cheapest_test(c, bits, flips);
    }
    let Some(members) = members(&flips).filter(|_| bits.len() <= 64) else {
        return lookup::evaluate(c, bits, vec![flips])[0];
    };
    // A second time, both would seem to cost nothing.
    let question = (bits.to_vec(), members.clone());
    if let Some(&chosen) = c.notes::<Chosen>().0.get(&question) {
        return chosen;
    }
    let mark = c.mark();
    let both = [Some(lookup::evaluate(c, bits, vec![flips])[0]), contains(c, bits, &members)];
    let cheapest =
        both.into_iter().flatten().min_by_key(|&wire| c.costs.weigh_counted(c.cost_since(mark, &[wire])));
    let cheapest = cheapest.expect("any set is a function that flips");
    c.notes::<Chosen>().0.insert(question, cheapest);
    cheapest
}

/// The numbers for which the function is true, if they are many and scattered.
fn members(flips: &Flips) -> Option<Vec<u64>> {
    if flips.len() < MIN_FLIPS || flips.len() % 2 == 1 {
        return None;
    }
    let ends: Vec<u64> = flips.iter().map(ToPrimitive::to_u64).collect::<Option<_>>()?;
    let ranges = ends.chunks(2).map(|ends| ends[0]..ends[1]);
    let count: u64 = ranges.clone().map(|range| range.end - range.start).sum();
    (count <= MAX_RANGE * ranges.len() as u64).then(|| ranges.flatten().collect())
}

/// Whether `bits`, at most 64, spell one of the distinct `members`. `None` if they do not fit in tables.
fn contains(c: &mut Circuit, bits: &[Wire], members: &[u64]) -> Option<Wire> {
    let width = word::bits_for(members.iter().max().copied()?.into());
    if width > bits.len() {
        return None;
    }
    let mut shapes: Vec<Tables> =
        Tables::with_room_for(members.len()).filter(|it| it.slot_bits < width).collect();
    shapes.sort_by_key(|tables| tables.cost(width));
    let (tables, slots) = shapes.into_iter().take(MAX_TRIES).find_map(|it| Some((it, it.fill(members)?)))?;
    let found: Vec<Wire> =
        (0..tables.count).map(|table| tables.holds(c, table, &slots[table], bits, width)).collect();
    let (is_found, is_too_large) = (c.xor_all(&found), word::any(c, &bits[width..]));
    Some(c.and(is_found, !is_too_large))
}

impl Tables {
    /// The larger decoder has an even number of bits, unless it is the only one, so that more sets share it.
    fn with_room_for(members: usize) -> impl Iterator<Item = Tables> {
        LOADS.into_iter().flat_map(move |(count, percent)| {
            let slot_bits = word::bits_for((100 * members).div_ceil(percent * count) as u128 - 1).max(1);
            let column_bits = (1..=slot_bits).filter(|&bits| bits % 2 == 0 || bits == slot_bits);
            let best = column_bits.map(|column_bits| Tables { count, slot_bits, column_bits });
            let best = best.min_by_key(|tables| tables.cost(32)).expect("there is a way to read them");
            [best, Tables { slot_bits: slot_bits + 1, ..best }]
        })
    }

    /// Gates and products together, for members of so many bits.
    fn cost(self, width: usize) -> usize {
        let (columns, rows) = (1 << self.column_bits, 1 << (self.slot_bits - self.column_bits));
        let to_read = if rows == 1 { 0 } else { rows };
        self.count * (2 * (columns + rows) + width.saturating_sub(self.slot_bits) * (to_read + 2))
    }

    fn slot(self, table: usize, member: u64) -> usize {
        (0..self.slot_bits)
            .map(|bit| ((hash_mask(table, bit) & member).count_ones() as usize & 1) << bit)
            .sum()
    }

    /// Each table's slots. A member that finds all of its own taken moves another out.
    fn fill(self, members: &[u64]) -> Option<Vec<Vec<Option<u64>>>> {
        let (mut slots, mut draws) = (vec![vec![None; 1 << self.slot_bits]; self.count], 0..);
        for &member in members {
            let (mut homeless, mut moves) = (Some(member), 0..MAX_MOVES);
            while let Some(member) = homeless {
                moves.next()?;
                trefoil_budget::spend(self.slot_bits);
                let free = (0..self.count).find(|&table| slots[table][self.slot(table, member)].is_none());
                let table = free.unwrap_or(mixed(draws.next()?) as u32 as usize % self.count);
                homeless = slots[table][self.slot(table, member)].replace(member);
            }
        }
        Some(slots)
    }

    /// Whether the table has, in the slot of `bits`, a member that agrees with them below `width`.
    fn holds(
        self,
        c: &mut Circuit,
        table: usize,
        slots: &[Option<u64>],
        bits: &[Wire],
        width: usize,
    ) -> Wire {
        let slot: Vec<Wire> = (0..self.slot_bits).map(|bit| xor_of(c, bits, hash_mask(table, bit))).collect();
        let (low, high) = slot.split_at(self.column_bits);
        let [columns, rows] = [low, high].map(|part| word::one_hot(c, Wire::ONE, part, 1 << part.len()));
        let read = |c: &mut Circuit, wanted: &dyn Fn(u64) -> bool| {
            let lines = slots.chunks(columns.len()).map(|line| any_chosen(c, &columns, line, wanted));
            let terms: Vec<(Wire, Wire)> = rows.iter().copied().zip(lines).collect();
            c.dot(&terms)
        };
        let mut conditions = vec![read(c, &|_| true)];
        for (place, &bit) in bits.iter().enumerate().take(width).skip(self.slot_bits) {
            let stored = read(c, &|member| member >> place & 1 == 1);
            conditions.push(!c.xor(stored, bit));
        }
        word::all(c, &conditions)
    }
}

/// Whether the one flag that is set is that of a wanted member. Sums of four flags are made once, and serve all lines.
fn any_chosen(c: &mut Circuit, flags: &[Wire], line: &[Option<u64>], wanted: &dyn Fn(u64) -> bool) -> Wire {
    let sums = flags.chunks(4).zip(line.chunks(4)).map(|(flags, members)| {
        xor_of(
            c,
            flags,
            members.iter().rfold(0, |mask, member| 2 * mask + u64::from(member.is_some_and(wanted))),
        )
    });
    let sums: Vec<Wire> = sums.collect();
    c.xor_all(&sums)
}

fn xor_of(c: &mut Circuit, wires: &[Wire], mask: u64) -> Wire {
    let chosen = wires.iter().enumerate().filter(|(place, _)| mask >> place & 1 == 1);
    chosen.fold(Wire::ZERO, |sum, (_, &wire)| c.xor(sum, wire))
}

/// The bits of a number whose XOR is one bit of its slot: that bit, and some above it.
fn hash_mask(table: usize, bit: usize) -> u64 {
    (mixed((64 * table + bit) as u64) | 1) << bit
}

/// The output function of SplitMix64.
fn mixed(seed: u64) -> u64 {
    let mut state = (seed + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    for (shift, factor) in [(30, 0xbf58_476d_1ce4_e5b9), (27, 0x94d0_49bb_1331_11eb)] {
        state = (state ^ state >> shift).wrapping_mul(factor);
    }
    state ^ state >> 31
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use trefoil_gates::Shape;
    use trefoil_gates::plain::Bench;

    use super::*;

    #[test]
    fn exactly_the_members_are_found_among_all_numbers() {
        const BITS: usize = 14;
        let scattered = |count: u64, below: u64| (0..count).map(|seed| mixed(seed) % below).collect();
        let sets: [BTreeSet<u64>; 5] = [
            scattered(9, 1 << BITS),
            scattered(700, 1 << BITS),
            scattered(90, 3000),
            (0..99).map(|it| it << 6).collect(),
            (900..1200).collect(),
        ];
        for set in sets {
            let (mut bench, shape, all) =
                (Bench::default(), Shape::single(1 << BITS), Vec::from_iter(0..1 << BITS));
            let bits = bench.number(shape, BITS, &all);
            let found = contains(&mut bench.circuit, &bits, &Vec::from_iter(set.iter().copied())).unwrap();
            let wanted: Vec<u128> = all.iter().map(|&number| set.contains(&(number as u64)).into()).collect();
            assert_eq!(bench.run(&[(shape, vec![found])])[0], wanted);
        }
    }
}
