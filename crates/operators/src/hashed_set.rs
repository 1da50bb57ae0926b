//! Whether a secret number is in a large public set of scattered ones, by hashing and displacing (Pagh, 1999).
//!
//! The number is first mixed by a linear bijection, which takes no gate. Some of its high bits name a *bucket*, and a first
//! table says what to XOR into its low bits, so that each member lands in a slot of its own. The slot and the bits above it
//! say what the number is, so a second table need hold only those:
//!
//! ```text
//! slot = (x XOR displacement[bucket(x)]) mod 2^k        x is a member  =  taken[slot] AND higher[slot] = x >> k
//! ```
//!
//! A table is read with a decoder for each of two parts of its index, and then one gate for each bit, so the gates grow
//! as the square root of the set.

use std::collections::BTreeMap;

use num_bigint::BigInt;
use num_traits::{ToPrimitive, Zero};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Cost, CostModel, Wire};

use crate::lookup::{self, Flips};

/// A set whose flips have fewer bits than this together is cheaper as a function that flips.
const MIN_FLIP_BITS: usize = 320;
/// So is one whose ranges have more members than this, on average.
const MAX_RANGE: u64 = 16;
/// Buckets with more members than this, on average, seldom all find room.
const MAX_BUCKET: usize = 6;
/// Two members of one bucket may have the same low bits. So many ways of mixing are tried for each size of the tables.
const MAX_TRIES: u64 = 16;

/// The bits of a mixed number, and what they are for.
#[derive(Clone, Copy)]
struct Sizes {
    width: usize,
    slot_bits: usize,
    bucket_bits: usize,
}

/// A set, in its two tables.
struct Tables {
    /// For each bit of the mixed number, the bits whose XOR it is.
    mixing: Vec<u64>,
    displacements: Vec<u64>,
    /// Zero if it is empty. Otherwise a 1, and above that the higher bits of its member.
    slots: Vec<u64>,
}

/// For each number and set that has been tested, the wire that was kept.
#[derive(Default)]
struct Chosen(BTreeMap<(Vec<Wire>, Vec<u64>), Wire>);

/// The function of `bits` with these flips: by hashing or by [`lookup`], whichever costs less.
pub(crate) fn cheapest_test(c: &mut Circuit, bits: &[Wire], mut flips: Flips) -> Wire {
    if flips.len() * bits.len() < MIN_FLIP_BITS || bits.len() > 64 {
        return lookup::evaluate(c, bits, vec![flips])[0];
    }
    // One that is true of all large numbers is the complement of a set, whose test it can share.
    if flips.len() % 2 == 1 {
        match flips[0].is_zero() {
            true => _ = flips.remove(0),
            false => flips.insert(0, BigInt::ZERO),
        }
        return !cheapest_test(c, bits, flips);
    }
    let Some(members) = members(&flips) else {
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

/// The numbers for which the function is true, if they are scattered. It has an even number of flips.
fn members(flips: &Flips) -> Option<Vec<u64>> {
    let ends: Vec<u64> = flips.iter().map(ToPrimitive::to_u64).collect::<Option<_>>()?;
    let ranges = ends.chunks(2).map(|ends| ends[0]..ends[1]);
    let count: u64 = ranges.clone().map(|range| range.end - range.start).sum();
    (count <= MAX_RANGE * ranges.len() as u64).then(|| ranges.flatten().collect())
}

/// Whether `bits`, at most 64, spell one of the distinct `members`. `None` if they do not fit in tables.
fn contains(c: &mut Circuit, bits: &[Wire], members: &[u64]) -> Option<Wire> {
    let width = word::bits_for(members.iter().max().copied()?.into());
    if width > bits.len() || width == 64 {
        return None;
    }
    let mut choices: Vec<Sizes> = Sizes::with_room_for(members.len(), width).collect();
    choices.sort_by_key(|sizes| sizes.cost(c.costs));
    let fill = |sizes: Sizes| Some((sizes, (0..MAX_TRIES).find_map(|seed| sizes.fill(members, seed))?));
    let (sizes, Tables { mixing, displacements, slots }) = choices.into_iter().find_map(fill)?;

    let mixed: Vec<Wire> = mixing.iter().map(|&mask| xor_of(c, bits, mask)).collect();
    let (low, (slot, higher)) = (sizes.displaced_bits(), mixed.split_at(sizes.slot_bits));
    let displacement = read(c, &mixed[low..low + sizes.bucket_bits], &displacements, low);
    let slot = word::xor(c, slot, &displacement);
    let stored = read(c, &slot, &slots, 1 + higher.len());
    let mut faults = word::xor(c, &stored[1..], higher);
    faults.extend(bits[width..].iter().copied().chain([!stored[0]]));
    Some(!word::any(c, &faults))
}

impl Sizes {
    fn with_room_for(members: usize, width: usize) -> impl Iterator<Item = Sizes> {
        let [slots, buckets] =
            [members, members.div_ceil(MAX_BUCKET)].map(|it| word::bits_for(it as u128 - 1));
        let with = move |slot_bits| {
            (buckets..slot_bits).map(move |bucket_bits| Sizes { width, slot_bits, bucket_bits })
        };
        (slots..width.min(slots + 2)).flat_map(with)
    }

    /// The bucket lies above these. It may share bits with the slot.
    fn displaced_bits(self) -> usize {
        self.slot_bits.min(self.width - self.bucket_bits)
    }

    fn cost(self, costs: CostModel) -> u64 {
        let reads =
            [(self.bucket_bits, self.displaced_bits()), (self.slot_bits, 1 + self.width - self.slot_bits)];
        reads.into_iter().map(|(index_bits, width)| cheapest_read(costs, index_bits, width).0).sum()
    }

    /// The largest buckets are placed first, each by the first displacement that finds all its members room.
    fn fill(self, members: &[u64], seed: u64) -> Option<Tables> {
        trefoil_budget::spend(members.len());
        let (mixing, low) = (mixing(self.width, seed), self.displaced_bits());
        let mut buckets = vec![Vec::new(); 1 << self.bucket_bits];
        let slot_of = |number: u64| number as usize % (1 << self.slot_bits);
        for &member in members {
            let number = mixing
                .iter()
                .rfold(0, |number, mask| 2 * number + u64::from((mask & member).count_ones() % 2));
            let bucket = &mut buckets[(number >> low) as usize % (1 << self.bucket_bits)];
            if bucket.iter().any(|&other| slot_of(other) == slot_of(number)) {
                return None;
            }
            bucket.push(number);
        }
        let (mut displacements, mut slots) = (vec![0; buckets.len()], vec![0; 1 << self.slot_bits]);
        let mut order = Vec::from_iter(buckets.iter().zip(&mut displacements));
        order.sort_by_key(|(bucket, _)| std::cmp::Reverse(bucket.len()));
        for (bucket, displacement) in order {
            *displacement =
                (0..1 << low).find(|by| bucket.iter().all(|number| slots[slot_of(number ^ by)] == 0))?;
            trefoil_budget::spend(*displacement as usize / 16);
            bucket.iter().for_each(|number| {
                slots[slot_of(number ^ *displacement)] = 2 * (number >> self.slot_bits) + 1
            });
        }
        Some(Tables { mixing, displacements, slots })
    }
}

/// A bijection on numbers of this width. Each step XORs into one bit some of the others, which can be undone.
fn mixing(width: usize, seed: u64) -> Vec<u64> {
    let mut masks = Vec::from_iter((0..width).map(|bit| 1_u64 << bit));
    for step in 0..2 * width {
        let (bit, drawn) = (step % width, mixed(seed << 8 | step as u64));
        let others = (0..width).filter(|&other| other != bit && drawn >> other & 1 == 1);
        masks[bit] = others.fold(masks[bit], |mask, other| mask ^ masks[other]);
    }
    masks
}

/// The least cost of reading so many bits from a table, and the bits of its index that then have the larger decoder.
fn cheapest_read(costs: CostModel, index_bits: usize, width: usize) -> (u64, usize) {
    let cost = |column_bits: usize| {
        let (columns, rows, width) = (1 << column_bits, 1 << (index_bits - column_bits), width as u64);
        let (gates, products) = (columns + rows + width, columns + rows + width * rows);
        (costs.weigh_counted(Cost { gates, products, ..Cost::default() }), column_bits)
    };
    (index_bits / 2..=index_bits).map(cost).min().expect("there is a way to read it")
}

/// The lowest `width` bits of the entry that `index` spells.
fn read(c: &mut Circuit, index: &[Wire], table: &[u64], width: usize) -> Vec<Wire> {
    let (low, high) = index.split_at(cheapest_read(c.costs, index.len(), width).1);
    let [columns, rows] = [low, high].map(|part| word::one_hot(c, Wire::ONE, part, 1 << part.len()));
    let bit = |place: usize| {
        let lines = table.chunks(columns.len()).map(|line| bit_of_chosen(c, &columns, line, place));
        let terms: Vec<(Wire, Wire)> = rows.iter().copied().zip(lines).collect();
        c.dot(&terms)
    };
    (0..width).map(bit).collect()
}

/// One bit of the entry whose flag is set. Sums of four flags are made once, and serve all lines.
fn bit_of_chosen(c: &mut Circuit, flags: &[Wire], line: &[u64], place: usize) -> Wire {
    let mask = |entries: &[u64]| entries.iter().rfold(0, |mask, entry| 2 * mask + (entry >> place & 1));
    let sums = Vec::from_iter(
        flags.chunks(4).zip(line.chunks(4)).map(|(flags, entries)| xor_of(c, flags, mask(entries))),
    );
    c.xor_all(&sums)
}

fn xor_of(c: &mut Circuit, wires: &[Wire], mask: u64) -> Wire {
    let chosen = wires.iter().enumerate().filter(|(place, _)| mask >> place & 1 == 1);
    chosen.fold(Wire::ZERO, |sum, (_, &wire)| c.xor(sum, wire))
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
        let sets: [BTreeSet<u64>; 6] = [
            scattered(1100, 1 << BITS),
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
