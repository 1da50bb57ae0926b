//! Whether any source's value lies in a band of fixed width that each target places for itself: a stay within 30 days
//! of a discharge, or a year of birth that makes someone 18 to 64 at a visit.
//!
//! The values are cut into buckets as wide as the band. The band then covers the end of one bucket and the start of
//! the next, so the greatest source of the one and the least of the other decide. A scan carries those two for each
//! bucket, from block to block. Within a block, each source is compared with each target.
//!
//! A bucket may be a little wider, if that makes it a power of two and so saves a division. A band that then lies *inside*
//! one bucket, away from both its ends, has a flag of its own.

use trefoil_circuits::add::{add, add_rippled};
use trefoil_circuits::compare::{equal, in_range, less, less_than_constant};
use trefoil_circuits::greatest::greater;
use trefoil_circuits::scan::{self, Direction};
use trefoil_circuits::word::{self, bits_for};
use trefoil_gates::{Circuit, Wire};

use super::Timeline;
use super::buckets::{Blocks, Buckets, GATES_FOR_REACH};
use crate::Number;
use crate::segments::{Decoded, Lanes, Op};

/// A scan of more bits than this costs about as much as a sort, and takes too long to plan.
const MAX_CARRIED_BITS: usize = 4800;
const MAX_BLOCK_ROWS: usize = 32;
/// More flags for bands inside a bucket cost more than the division that they save.
const MAX_INSIDE: u128 = 2;

/// Whether any of `sources` has `low <= value < low + width`, where `low` is the target's.
#[derive(Clone)]
pub struct Band {
    pub sources: Wire,
    pub value: Number,
    pub low: Number,
    pub width: u128,
    pub bounds: Bounds,
    /// The least date that the timeline can store.
    pub first_date: i128,
    /// Whether `value` is right in all rows, and never falls along a key.
    pub is_ordered: bool,
    /// If set, a source counts only if its first number differs from the target's second. It needs `is_ordered`.
    pub differs: Option<[Vec<Wire>; 2]>,
}

impl Band {
    /// Whether a row is a source that lies in its own band.
    pub fn matches_itself(&self, c: &mut Circuit) -> Wire {
        let distance = self.value.minus(c, &self.low);
        let differs = self.differs.as_ref().map_or(Wire::ONE, |[theirs, own]| !equal(c, theirs, own));
        let tests = [
            self.sources,
            !distance.is_below(c, &0.into()),
            distance.is_below(c, &self.width.into()),
            differs,
        ];
        word::all(c, &tests)
    }
}

/// Where the sources' values lie.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Bounds {
    /// From the first number to the second.
    Fixed(i128, i128),
    /// So many days after the row's own date. So does all of each target's band, and the day before it.
    NearDate(i128, i128),
}

/// The rows at one place of every block. Numbers are counted from [`Buckets::base`].
struct Lane {
    is_source: Wire,
    value: Place,
    /// The number just before the band.
    low: Place,
    differs: [Vec<Wire>; 2],
}

/// A number, with the class of its bucket and its place in that. Those two are right only if it is in reach.
struct Place {
    number: Vec<Wire>,
    class: Vec<Wire>,
    within: Vec<Wire>,
}

impl Timeline {
    /// The band's answer at each target, among the sources that scans in `directions` meet before it. `None` if too
    /// many buckets are in reach, or their scans would add more than about `max_operations` to the circuit.
    pub fn any_in_band(
        &self,
        c: &mut Circuit,
        band: &Band,
        directions: &[Direction],
        max_operations: usize,
    ) -> Option<Wire> {
        let (buckets, mut found) = (self.buckets(band)?, Vec::new());
        let band = &Band { sources: buckets.sources_within(c, band), ..band.clone() };
        for &direction in directions {
            let sweep = Sweep::new(c, self, band, buckets, direction)?;
            let levels = bits_for(sweep.blocks.lanes.shape.rows() as u128);
            // About the operations for one bit at one level of the scan.
            let operations = if band.is_ordered { 6 } else { 30 };
            if directions.len() * buckets.classes * sweep.offers[0].len() * levels * operations
                > max_operations
            {
                return None;
            }
            found.push(sweep.found(c));
        }
        let found = word::any(c, &found);
        // The place of a band that lies outside the buckets means nothing.
        let Bounds::Fixed(_, last) = band.bounds else { return Some(found) };
        let (is_early, is_in_time) =
            (band.low.is_below(c, &(buckets.base + 1).into()), band.low.is_below(c, &(last + 1).into()));
        Some(word::all(c, &[found, !is_early, is_in_time]))
    }

    fn buckets(&self, band: &Band) -> Option<Buckets> {
        let most_inside = if band.is_ordered && band.differs.is_none() { MAX_INSIDE } else { 0 };
        let slack = Some(band.width.checked_next_power_of_two()? - band.width);
        let slack = slack.filter(|&slack| slack <= 1 + most_inside.min(band.width / 8)).unwrap_or(0);
        let width = band.width + slack;
        match band.bounds {
            Bounds::Fixed(first, last) => {
                let base =
                    (first - i128::try_from(band.width).ok()?).max(i128::try_from(&band.low.low).ok()? - 1);
                let last = (last.min(i128::try_from(&band.low.high).ok()?) - 1).max(base);
                let count = last.abs_diff(base) / width + 2;
                let classes = usize::try_from(count).ok()?;
                Some(Buckets { base, width, slack, count, classes, first_classes: classes - 1 })
            }
            Bounds::NearDate(first, last) => {
                Buckets::near_dates((band.first_date, self.date.len()), (first, last), width, slack)
            }
        }
    }
}

impl Buckets {
    /// The sources that lie in a bucket. No band covers any other.
    fn sources_within(self, c: &mut Circuit, band: &Band) -> Wire {
        let Bounds::Fixed(first, last) = band.bounds else { return band.sources };
        let end = self.base + (self.count * self.width) as i128;
        let is_early = if first < self.base { band.value.is_below(c, &self.base.into()) } else { Wire::ZERO };
        let is_in_time = if last >= end { band.value.is_below(c, &end.into()) } else { Wire::ONE };
        word::all(c, &[band.sources, !is_early, is_in_time])
    }
}

/// What the sources say of their buckets: nothing is all zeros.
struct Offers {
    /// For bands that begin in the bucket, and for those that end in it.
    ends: [Vec<Wire>; 2],
    /// The bits of a place in a bucket.
    place_bits: usize,
    /// A flag for each band that lies inside the bucket.
    inside: Vec<Wire>,
}

/// One scan over the blocks.
struct Sweep {
    blocks: Blocks,
    rows: Vec<Lane>,
    /// Each lane's [`Offers::ends`], of so many bits each, and then its [`Offers::inside`].
    offers: Vec<Vec<Wire>>,
    end_bits: usize,
    place_bits: usize,
    is_ordered: bool,
    /// In so many bits, no other difference of a value and a low end looks like one within the band.
    difference_bits: usize,
}

impl Sweep {
    fn new(
        c: &mut Circuit,
        timeline: &Timeline,
        band: &Band,
        buckets: Buckets,
        direction: Direction,
    ) -> Option<Sweep> {
        let [value, low] = [&band.value, &band.low.offset(-1)].map(|it| buckets.counted_from_base(c, it));
        let (bucket, within) = value.divided_bitwise(c, buckets.width);
        let Offers { ends, place_bits, inside } =
            Offers::new(c, timeline, band, buckets, [&bucket.bits, &within]);
        let (end_bits, offers) = (ends[0].len(), [ends.concat(), inside].concat());
        let carried =
            buckets.first_classes.checked_mul(offers.len()).filter(|&bits| bits <= MAX_CARRIED_BITS)?;
        let differs = band.differs.clone().unwrap_or_default();
        let difference_bits = value.high.clone().max(&low.high + band.width).bits() as usize;
        let per_pair = (2 * difference_bits + differs[0].len() + 1) * if band.is_ordered { 2 } else { 3 };
        let is_near_date = matches!(band.bounds, Bounds::NearDate(..));
        let for_reach = if is_near_date { GATES_FOR_REACH + 4 * buckets.classes } else { 0 };
        let per_block = for_reach + carried * if band.is_ordered { 3 } else { 8 };
        let lanes = Lanes::new(c, timeline.keys, direction, MAX_BLOCK_ROWS, |len| {
            (len - 1) * per_pair / 4 + per_block / len
        });

        let reach = is_near_date.then(|| buckets.reach(c, &lanes, &timeline.date));
        let [own, next] = [0, 1].map(|block| reach.as_ref().map(|reach| &reach[block]));
        let sources = lanes.of(c, band.sources);
        let [values, in_buckets, withins, lows, theirs, owns] =
            [&value.bits, &bucket.bits, &within, &low.bits, &differs[0], &differs[1]]
                .map(|it| lanes.of_word(c, it));
        let lane = |c: &mut Circuit, at: usize| {
            let place = |number: &[Wire], (class, within): (Number, Vec<Wire>)| Place {
                number: number.to_vec(),
                class: word::resize(&class.bits, buckets.class_bits()),
                within,
            };
            Lane {
                is_source: sources[at],
                value: place(
                    &values[at],
                    (buckets.wrapped(c, next, &in_buckets[at], 1), withins[at].clone()),
                ),
                low: place(
                    &lows[at],
                    buckets.wrapped(c, own, &lows[at], buckets.width).divided_bitwise(c, buckets.width),
                ),
                differs: [theirs[at].clone(), owns[at].clone()],
            }
        };
        let rows = lanes.side_by_side(c, |c| (0..lanes.count()).map(|at| lane(c, at)).collect());
        let (offers, is_ordered) = (lanes.of_word(c, &offers), band.is_ordered);
        let blocks = Blocks { lanes, buckets, reach };
        Some(Sweep { blocks, rows, offers, end_bits, place_bits, is_ordered, difference_bits })
    }

    fn found(&self, c: &mut Circuit) -> Wire {
        let arriving = self.arriving(c);
        let found = |c: &mut Circuit, target: usize| {
            let mut found: Vec<Wire> = (0..target).map(|source| self.matches(c, source, target)).collect();
            found.push(self.found_in_table(c, &arriving, target));
            word::any(c, &found)
        };
        let found =
            self.blocks.lanes.side_by_side(c, |c| (0..self.rows.len()).map(|at| found(c, at)).collect());
        self.blocks.lanes.gather(c, found)
    }

    /// Whether one row of a block is a source for a later one. It has all the rounds of the scan for that.
    fn matches(&self, c: &mut Circuit, source: usize, target: usize) -> Wire {
        let (s, t) = (&self.rows[source], &self.rows[target]);
        let less_low = word::not(&word::resize(&t.low.number, self.difference_bits));
        let between = add_rippled(c, &s.value.number, &less_low, Wire::ZERO, self.difference_bits);
        let is_near = less_than_constant(c, &between, self.blocks.buckets.width - self.blocks.buckets.slack);
        let differs =
            if s.differs[0].is_empty() { Wire::ONE } else { !equal(c, &s.differs[0], &t.differs[1]) };
        let tests = [s.is_source, self.blocks.lanes.passes(c, source, target), is_near, differs];
        word::all(c, &tests)
    }

    /// Whether a source of an earlier block lies in a target's band.
    fn found_in_table(&self, c: &mut Circuit, table: &[Vec<Wire>], target: usize) -> Wire {
        let (Lane { low, differs, .. }, half) = (&self.rows[target], self.end_bits);
        // How many places of the next bucket the band covers.
        let less_slack = word::constant(1_u128.wrapping_sub(self.blocks.buckets.slack), self.place_bits);
        let in_next = &add(c, &low.within, &less_slack, self.place_bits);
        let entry = |class: usize| {
            [
                &table[class][..half],
                &table[(class + 1) % table.len()][half..2 * half],
                &table[class][2 * half..],
            ]
            .concat()
        };
        let entries: Vec<Vec<Wire>> = (0..self.blocks.buckets.first_classes).map(entry).collect();
        let class = &low.class[..bits_for(entries.len() as u128 - 1)];
        let entry = Decoded::new(c, class, entries.len(), entries[0].len()).select(c, &entries);
        let inside = &entry[2 * half..];
        let is_inside = word::one_hot(c, Wire::ONE, &low.within, inside.len());
        let has_ends = !c.xor_all(&is_inside);
        let mut found = Vec::new();
        for is_end in [false, true] {
            let (place, rest) = entry[usize::from(is_end) * half..][..half].split_at(self.place_bits);
            let is_covered = |c: &mut Circuit, place: &[Wire]| match is_end {
                false => less(c, &low.within, place),
                true => less(c, &word::not(place), in_next),
            };
            let mut is_found = is_covered(c, place);
            if !rest.is_empty() {
                let (change, theirs) = rest.split_at(self.place_bits);
                let (is_same, has_two) = (equal(c, theirs, &differs[1]), is_covered(c, change));
                let is_other = c.and(is_found, !is_same);
                is_found = c.or(is_other, has_two);
            }
            let flags = is_inside.iter().copied().zip(inside.iter().copied()).filter(|_| !is_end);
            found.push(c.dot(&Vec::from_iter(flags.chain([(has_ends, is_found)]))));
        }
        let tests = [
            word::any(c, &found),
            self.blocks.lanes.passes(c, 0, target),
            self.blocks.is_in_reach(c, &low.number, 0),
        ];
        word::all(c, &tests)
    }

    /// For each class, what the earlier blocks of its key say of the bucket that is in reach of a block's first row.
    fn arriving(&self, c: &mut Circuit) -> Vec<Vec<Wire>> {
        let leaving = self.blocks.lanes.side_by_side(c, |c| self.leaving(c));
        let (half, elements) = (self.end_bits, self.blocks.resets(c).into_iter().zip(leaving));
        let elements = Vec::from_iter(elements.map(|(reset, entry)| [vec![reset], entry].concat()));
        let combine = |c: &mut Circuit, met: &[Wire], next: &[Wire]| {
            let mut both = vec![c.or(met[0], next[0])];
            let ends = met[1..].chunks(half).zip(next[1..].chunks(half));
            both.extend(ends.flat_map(|(earlier, later)| greater(c, !next[0], earlier, later)));
            both
        };
        let Lanes { shape, direction, .. } = self.blocks.lanes;
        let before = match self.is_ordered {
            true => scan::xor_before_of_each(c, shape, direction, &elements),
            false => scan::before_of_each(c, shape, direction, &elements, &combine),
        };
        before.into_iter().map(|entry| entry[1..].to_vec()).collect()
    }

    /// For each class, what a block's own sources say to the next block.
    fn leaving(&self, c: &mut Circuit) -> Vec<Vec<Wire>> {
        let (count, classes, bits) = (self.rows.len(), self.blocks.buckets.classes, self.offers[0].len());
        let passes_on = |(at, row): (usize, &Lane)| {
            let tests = [
                row.is_source,
                self.blocks.lanes.passes(c, at, count),
                self.blocks.is_in_reach(c, &row.value.number, 1),
            ];
            word::all(c, &tests)
        };
        let passed: Vec<Wire> = self.rows.iter().enumerate().map(passes_on).collect();
        let (mut places, mut offers) = (Vec::new(), Vec::new());
        for (at, row) in self.rows.iter().enumerate() {
            let place = Decoded::new(c, &row.value.class, classes, bits);
            if self.is_ordered {
                offers.push(self.offers[at].clone());
                places.push(place.only_where(c, passed[at]));
            } else {
                let ends = self.offers[at].chunks(self.end_bits).zip(self.is_extreme(c, &passed, at));
                offers.push(ends.flat_map(|(end, counts)| word::mask(c, counts, end)).collect());
                places.push(place);
            }
        }
        Decoded::scatter(c, &places, &offers, classes)
    }

    /// Whether a lane is the greatest of its bucket among those that are `passed` on, and whether it is the least.
    fn is_extreme(&self, c: &mut Circuit, passed: &[Wire], at: usize) -> [Wire; 2] {
        let mut tests = [vec![passed[at]], vec![passed[at]]];
        for other in (0..passed.len()).filter(|&other| other != at) {
            let (earlier, later) = (&self.rows[at.min(other)].value, &self.rows[at.max(other)].value);
            // Two buckets that are in reach together differ in their classes.
            let same = [equal(c, &earlier.class, &later.class), passed[at.min(other)], passed[at.max(other)]];
            let (is_rival, falls) = (word::all(c, &same), less(c, &later.within, &earlier.within));
            let is_beaten = c.and(is_rival, falls);
            let is_beaten = if at > other { is_beaten } else { c.xor(is_rival, is_beaten) };
            tests[0].push(!is_beaten);
            tests[1].push(!c.xor(is_rival, is_beaten));
        }
        tests.map(|tests| word::all(c, &tests))
    }
}

impl Offers {
    /// A greater offer is in more bands. Of ordered sources, only the last and the first of a bucket make one.
    fn new(
        c: &mut Circuit,
        timeline: &Timeline,
        band: &Band,
        buckets: Buckets,
        [bucket, within]: [&[Wire]; 2],
    ) -> Offers {
        let place_bits = bits_for(band.width);
        let place = word::resize(within, place_bits);
        let places = [place.clone(), word::not(&place)];
        if !band.is_ordered {
            return Offers { ends: places, place_bits, inside: Vec::new() };
        }
        let runs = timeline.keys.split_by(c, bucket);
        let mut end = |direction: Direction, place: &[Wire]| {
            let outermost = runs.first_with(c, direction, band.sources);
            let mut offer = word::mask(c, outermost, place);
            // If two neighbours in a band differ, one of them differs from the target.
            if let Some([theirs, _]) = &band.differs {
                let met = runs.before(
                    c,
                    direction,
                    Op::nearest(direction),
                    &[&[band.sources], &theirs[..]].concat(),
                );
                let is_same = equal(c, &met[1..], theirs);
                let changes = word::all(c, &[band.sources, met[0], !is_same]);
                let first_change = runs.first_with(c, direction, changes);
                offer.extend([word::mask(c, first_change, place), word::mask(c, outermost, theirs)].concat());
            }
            offer
        };
        let ends = [end(Direction::Backward, &places[0]), end(Direction::Forward, &places[1])];
        let inside = |first: u128| {
            let is_covered = in_range(c, &place, first, first + band.width - 1);
            let is_covered = c.and(band.sources, is_covered);
            runs.first_with(c, Direction::Backward, is_covered)
        };
        Offers { ends, place_bits, inside: (1..buckets.slack).map(inside).collect() }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use trefoil_gates::Shape;
    use trefoil_gates::plain::Bench;

    use super::*;
    use crate::segments::Segments;

    const ROWS: usize = 1024;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(96))]

        /// Sources are about a band's width apart, so that each of its ends often decides.
        #[test]
        fn a_band_near_the_date_has_just_its_own_sources(
            width in prop_oneof![1..34u128, 28..33u128, 13..17u128],
            (most, is_ordered) in (1..200u128, any::<bool>()),
            draws in prop::collection::vec(any::<[u16; 5]>(), ROWS),
        ) {
            let (shape, mut bench) = (Shape::new(2, ROWS / 2), Bench::default());
            let draw = |row: usize, which: usize, bound: u128| u128::from(draws[row][which]) % bound;
            let (mut keys, mut dates) = (vec![0], vec![0]);
            for row in 1..ROWS {
                let date = dates[row - 1] + draw(row, 0, if draw(row, 1, 20) == 0 { 400 } else { width + 1 });
                keys.push(keys[row - 1] + date / 1024);
                dates.push(date % 1024);
            }
            let after = |which, bound| Vec::from_iter((0..ROWS).map(|row| dates[row] + draw(row, which, bound)));
            let (values, before) = (after(2, if is_ordered { 1 } else { most }), after(3, most + 1));
            let is_source = |row| draw(row, 4, 2) == 0;

            let runs = Segments::new(shape, bench.bit(shape, |row| row > 0 && keys[row] != keys[row - 1]));
            let (date, tables, derived_columns) = (bench.number(shape, 10, &dates), Vec::new(), Vec::new());
            let timeline = Timeline { keys: runs, days: runs, date, no_date: Wire::ZERO, tables, undated: 0, derived_columns };
            let [value, low] = [&values, &before].map(|numbers| Number::unsigned(&bench.number(shape, 11, numbers)));
            let (sources, bounds) = (bench.bit(shape, is_source), Bounds::NearDate(0, (most + width) as i128));
            let band = Band { sources, value, low: low.offset(1), width, bounds, first_date: 0, is_ordered, differs: None };
            let found = timeline.any_in_band(&mut bench.circuit, &band, &[Direction::Forward, Direction::Backward], usize::MAX);

            let has_source = |target: usize| {
                let is_in_band = |row: usize| (before[target] + 1..=before[target] + width).contains(&values[row]);
                (0..ROWS).any(|row| row != target && keys[row] == keys[target] && is_source(row) && is_in_band(row))
            };
            let expected = Vec::from_iter((0..ROWS).map(has_source).map(u128::from));
            prop_assert!(bench.run(&[(shape, vec![found.unwrap()])])[0] == expected);
        }
    }
}
