//! A table with an entry for each bucket of numbers, which a scan carries from block to block.
//!
//! Dates have too many buckets. But if the numbers lie near their rows' own dates, only a few are in reach of any row.
//! Buckets are then dealt into so many *classes* that no two of a class are in reach at once.

use trefoil_circuits::add::{add, subtract};
use trefoil_circuits::compare::{less, less_than_constant};
use trefoil_circuits::scan::Direction;
use trefoil_circuits::word::{self, bits_for};
use trefoil_gates::{Circuit, Wire};

use crate::Number;
use crate::segments::Lanes;

/// About what it takes for each block to find the buckets that are in its reach.
pub(super) const GATES_FOR_REACH: usize = 300;

/// How numbers are cut into buckets.
#[derive(Clone, Copy)]
pub(super) struct Buckets {
    /// The first number of bucket 0.
    pub base: i128,
    pub width: u128,
    /// By how much that is more than the band's.
    pub slack: u128,
    pub count: u128,
    pub classes: usize,
    /// A band can begin in so many of the first classes.
    pub first_classes: usize,
}

/// The buckets that a table has where a block begins: one of each class.
pub(super) struct Reach {
    /// The bucket of the date there, and the first class.
    pub bucket: Vec<Wire>,
    pub class: Vec<Wire>,
    /// The first bucket, and the next one after it that is of class 0.
    pub first: Number,
    pub turn: Number,
}

/// The blocks of one scan, and their buckets.
pub(super) struct Blocks {
    pub lanes: Lanes,
    pub buckets: Buckets,
    /// See [`Buckets::reach`]. Not set if all buckets are in reach.
    pub reach: Option<[Reach; 2]>,
}

impl Buckets {
    /// For numbers that lie `first..=last` days after their rows' dates, which have so many bits and count from `first_date`.
    pub fn near_dates(
        (first_date, date_bits): (i128, usize),
        (first, last): (i128, i128),
        width: u128,
        slack: u128,
    ) -> Option<Buckets> {
        // One class stays empty, so that both buckets of a band are in reach if either has a source.
        let classes = (last.abs_diff(first) + slack).div_ceil(width) + 2;
        let (count, classes) = ((1 << date_bits) / width + classes, usize::try_from(classes).ok()?);
        Some(Buckets { base: first_date + first, width, slack, count, classes, first_classes: classes })
    }

    pub fn counted_from_base(self, c: &mut Circuit, number: &Number) -> Number {
        let last = (self.count * self.width - 1).min(u128::try_from(&number.high - self.base).unwrap_or(0));
        number.offset(-self.base).within(c, 0, last)
    }

    pub fn class_bits(self) -> usize {
        bits_for(self.classes as u128 - 1)
    }

    /// What is in reach of each block's first row, and of the next block's.
    pub fn reach(self, c: &mut Circuit, lanes: &Lanes, date: &[Wire]) -> [Reach; 2] {
        let bucket = Number::unsigned(&lanes.of_word(c, date)[0]).divided_bitwise(c, self.width).0;
        let own = [bucket.bits.clone(), bucket.divided_bitwise(c, self.classes as u128).1];
        let mut shifted = |&wire: &Wire| match wire.as_constant() {
            Some(_) => wire,
            None => c.shift_rows(lanes.shape, wire, -lanes.direction.step()),
        };
        let next = own.each_ref().map(|word| word.iter().map(&mut shifted).collect());
        [own, next].map(|[bucket, class]| {
            let first = Number::unsigned(&bucket).offset(lanes.direction.ordered(0, -1).0);
            let turn = first.minus(c, &Number::unsigned(&class)).offset(self.classes);
            Reach { bucket, class, first, turn }
        })
    }

    /// For a `number` in reach, of which a bucket has so many `units`: how far it is from the bucket of class 0.
    pub fn wrapped(self, c: &mut Circuit, reach: Option<&Reach>, number: &[Wire], units: u128) -> Number {
        let all = self.classes as u128 * units;
        let Some(Reach { turn, .. }) = reach else { return Number::unsigned(number) };
        let (turn, bits) = (turn.scaled(c, units).binary(c), bits_for(all - 1));
        let past_turn = subtract(c, number, &turn, bits + 1);
        let round = word::mask(c, past_turn[bits], &word::constant(all, bits));
        Number::new(&add(c, &past_turn, &round, bits), 0, all - 1)
    }
}

impl Blocks {
    /// Whether a number that is in reach of a block's row is so of its first row (0), or of the next block's (1).
    pub fn is_in_reach(&self, c: &mut Circuit, number: &[Wire], block: usize) -> Wire {
        let Some(reach) = &self.reach else { return Wire::ONE };
        let is_forward = self.lanes.direction == Direction::Forward;
        let can_be_late = (block == 0) == is_forward;
        let buckets = if can_be_late { self.buckets.classes - usize::from(is_forward) } else { 0 };
        let bound = reach[block].first.offset(buckets);
        let is_negative = bound.is_below(c, &0.into());
        let bound = bound.scaled(c, self.buckets.width).binary(c);
        let is_before = less(c, number, &bound);
        c.and(is_before, !is_negative).inverted_if(!can_be_late)
    }

    /// For each class, whether the next block has another key, or another bucket of it in reach.
    pub fn resets(&self, c: &mut Circuit) -> Vec<Wire> {
        let (classes, is_cut) = (self.buckets.classes, !self.lanes.passes(c, 0, self.lanes.count()));
        let Some([own, next]) = &self.reach else { return vec![is_cut; classes] };
        let (earlier, later) =
            if self.lanes.direction == Direction::Forward { (own, next) } else { (next, own) };
        let distance = subtract(c, &later.bucket, &earlier.bucket, later.bucket.len());
        let is_near = less_than_constant(c, &distance, classes as u128);
        let all_change = c.or(is_cut, !is_near);
        // The classes from the earlier row's up to the later's have gone out of reach.
        let mut changes = less(c, &later.class, &earlier.class);
        let [from, to] = [earlier, later].map(|place| word::one_hot(c, Wire::ONE, &place.class, classes));
        let reset = |(from, to): (Wire, Wire)| {
            changes = c.xor_all(&[changes, from, to]);
            c.or(all_change, changes)
        };
        from.into_iter().zip(to).map(reset).collect()
    }
}
