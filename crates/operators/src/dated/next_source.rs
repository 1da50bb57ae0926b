//! The first source after a day that each target names for itself, such as the first visit after a discharge.
//!
//! Every row knows the next source after it. So a target only needs the last row up to its day, and finds that by a binary
//! search if it lies in the target's own block. For the days beyond, a scan brings each block a table with an entry for each
//! [bucket](super::buckets) of 32 days: a flag for each day that has a source, and the first source after the bucket.
//!
//! That source is not known where the entry is written. But each source knows the next, and writes the difference of their dates.
//! The differences up to a bucket then add up to the one between the block's own next source and the bucket's.

use trefoil_circuits::compare::less;
use trefoil_circuits::scan::{self, Direction, Scanned};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};

use super::Timeline;
use super::buckets::{Blocks, Buckets, GATES_FOR_REACH};
use crate::Number;
use crate::segments::{Decoded, Lanes, Op};

/// A bucket has `2^PLACE_BITS` days.
const PLACE_BITS: usize = 5;
const DAYS: usize = 1 << PLACE_BITS;
const MAX_BLOCK_ROWS: usize = 32;
/// With more buckets in reach, the table costs about as much as a sort.
const MAX_CLASSES: usize = 70;

/// The rows at one place of every block.
struct Lane {
    /// The date, and above it a bit for NULL. That never falls along a key.
    date: Vec<Wire>,
    /// The last day that a source must lie after.
    day: Vec<Wire>,
    /// Whether the key has a source in a later row, and the date of the first.
    next: Vec<Wire>,
}

impl Timeline {
    /// Whether each target's key has any of the `sources` after the target's `day`, and the date of the first. That day must be
    /// the target's own or one of the `reach` next. Days count from `first_date`, the least that can be stored.
    /// `None` if the reach is too long.
    pub fn first_after(
        &self,
        c: &mut Circuit,
        sources: Wire,
        day: &Number,
        reach: u128,
        first_date: i128,
    ) -> Option<(Wire, Number)> {
        let dates = (first_date, self.date.len());
        let buckets = Buckets::near_dates(dates, (0, reach.try_into().ok()?), DAYS as u128, 0)?;
        (buckets.classes <= MAX_CLASSES && self.date.len() > PLACE_BITS).then_some(())?;
        let (day, direction) = (buckets.counted_from_base(c, day).bits, Direction::Backward);
        let day = word::resize(&day, day.len().max(self.date.len()));
        let sources = self.days.first_with(c, direction, sources);
        let Scanned { before: next, through } =
            self.keys.so_far(c, direction, Op::First, &[&[sources], &self.date[..]].concat());
        let offers =
            [word::one_hot(c, sources, &self.date[..PLACE_BITS], DAYS), word::xor(c, &next, &through)]
                .concat();

        let per_block = GATES_FOR_REACH + 3 * buckets.classes * offers.len();
        let lanes =
            Lanes::new(c, self.keys, direction, MAX_BLOCK_ROWS, |len| len * next.len() / 2 + per_block / len);
        let reach = Some(buckets.reach(c, &lanes, &self.date));
        let date = [word::resize(&self.date, day.len()), vec![self.no_date]].concat();
        let [dates, days, nexts, offers] = [&date, &day, &next, &offers].map(|word| lanes.of_word(c, word));
        let rows = dates.into_iter().zip(days).zip(nexts).map(|((date, day), next)| Lane { date, day, next });
        let search = Search { blocks: Blocks { lanes, buckets, reach }, rows: rows.collect() };

        let (lanes, table) = (&search.blocks.lanes, search.table(c, &offers));
        let found = lanes
            .side_by_side(c, |c| Vec::from_iter((0..lanes.count()).map(|at| search.found(c, &table, at))));
        let gathered = |bit: usize| lanes.gather(c, found.iter().map(|lane| lane[bit]).collect());
        let found = Vec::from_iter((0..next.len()).map(gathered));
        Some((found[0], Number::unsigned(&found[1..]).offset(first_date)))
    }
}

/// The scan meets a block's last row first, so later rows lie in lower lanes.
struct Search {
    blocks: Blocks,
    rows: Vec<Lane>,
}

impl Search {
    /// The class of a day that is in reach of a block's last row (0), or of that of the block before it (1).
    fn class(&self, c: &mut Circuit, day: &[Wire], block: usize) -> Vec<Wire> {
        let Blocks { buckets, reach, .. } = &self.blocks;
        let class = buckets.wrapped(c, reach.as_ref().map(|reach| &reach[block]), &day[PLACE_BITS..], 1);
        word::resize(&class.bits, buckets.class_bits())
    }

    /// For each class, the days of its bucket that have a source in the later blocks, and then the first source after them.
    fn table(&self, c: &mut Circuit, offers: &[Vec<Wire>]) -> Vec<Vec<Wire>> {
        let Blocks { lanes, buckets: Buckets { classes, .. }, reach } = &self.blocks;
        let place = |c: &mut Circuit, at: usize| {
            let date = &self.rows[at].date[..self.rows[at].day.len()];
            let tests = [lanes.passes(c, at, lanes.count()), self.blocks.is_in_reach(c, date, 1)];
            let (is_passed_on, class) = (word::all(c, &tests), self.class(c, date, 1));
            Decoded::in_full(c, is_passed_on, &class, *classes)
        };
        let places = lanes.side_by_side(c, |c| Vec::from_iter((0..lanes.count()).map(|at| place(c, at))));
        let leaving = Decoded::scatter(c, &places, offers, *classes);
        let elements = self.blocks.resets(c).into_iter().zip(leaving);
        let elements = Vec::from_iter(elements.map(|(reset, entry)| [vec![reset], entry].concat()));
        let arriving = scan::xor_before_of_each(c, lanes.shape, lanes.direction, &elements);

        // The buckets begin after the first class, which is empty, and go round.
        let [own, _] = reach.as_ref().expect("not all days are in reach");
        let is_first = word::one_hot(c, Wire::ONE, &own.class, *classes);
        let mut sums: Vec<Vec<Wire>> = Vec::new();
        for entry in &arriving {
            sums.push(word::xor(c, sums.last().map_or(&[], Vec::as_slice), &entry[1 + DAYS..]));
        }
        let before =
            word::select(c, &Vec::from_iter(is_first.iter().copied().zip(sums.iter().map(Vec::as_slice))));
        let (start, mut has_turned) = (word::xor(c, &self.rows[0].next, &before), Wire::ONE);
        let entry = |class: usize| {
            has_turned = c.xor(has_turned, is_first[class]);
            let round = word::mask(c, has_turned, &sums[classes - 1]);
            let sum = word::xor(c, &round, &sums[class]);
            [&arriving[class][1..=DAYS], &word::xor(c, &start, &sum)].concat()
        };
        (0..*classes).map(entry).collect()
    }

    /// In a lane: whether there is a source after the row's day, and the date of the first.
    fn found(&self, c: &mut Circuit, table: &[Vec<Wire>], target: usize) -> Vec<Wire> {
        let (day, is_last) = (&self.rows[target].day, self.last_row(c, target));
        let class = self.class(c, day, 0);
        let entry = Decoded::in_full(c, Wire::ONE, &class, table.len()).select(c, table);
        let (has_source, after_bucket) = entry.split_at(DAYS);
        let (is_in_bucket, place) = first_above(c, has_source, &day[..PLACE_BITS]);
        let in_bucket =
            word::resize(&[&[Wire::ONE], &place[..], &day[PLACE_BITS..]].concat(), after_bucket.len());
        // The block's last row need not be the last up to the day.
        let is_in_bucket = c.and(is_last[0], is_in_bucket);
        let mut choices =
            vec![(is_in_bucket, &in_bucket[..]), (c.xor(is_last[0], is_in_bucket), after_bucket)];
        choices.extend((1..=target).map(|lane| (is_last[lane], &self.rows[lane].next[..])));
        word::select(c, &choices)
    }

    /// For each lane up to the target's, whether it has the block's last row of the key that is no later than the target's day.
    fn last_row(&self, c: &mut Circuit, target: usize) -> Vec<Wire> {
        let (mut is_last, mut open) = (vec![Wire::ZERO; target + 1], vec![(Wire::ONE, 0, target)]);
        loop {
            for (flag, lane, _) in open.extract_if(.., |(_, low, high)| low == high) {
                is_last[lane] = flag;
            }
            if open.is_empty() {
                return is_last;
            }
            let middle = |&(_, low, high): &(Wire, usize, usize)| usize::midpoint(low, high);
            // A row of another key lies beyond every day.
            let probes = Vec::from_iter(open.iter().map(middle).map(|lane| {
                [&self.rows[lane].date[..], &[!self.blocks.lanes.passes(c, lane, target)]].concat()
            }));
            let probe = match &probes[..] {
                [only] => only.clone(),
                _ => word::select(
                    c,
                    &Vec::from_iter(open.iter().zip(&probes).map(|(it, row)| (it.0, &row[..]))),
                ),
            };
            let is_beyond = less(c, &self.rows[target].day, &probe);
            let halves = |range @ &(flag, low, high): &(Wire, usize, usize)| {
                let is_earlier = c.and(flag, is_beyond);
                [(c.xor(flag, is_earlier), low, middle(range)), (is_earlier, middle(range) + 1, high)]
            };
            open = open.iter().flat_map(halves).collect();
        }
    }
}

/// Whether any of the `flags` above a `place` is set, and the place of the first.
fn first_above(c: &mut Circuit, flags: &[Wire], place: &[Wire]) -> (Wire, Vec<Wire>) {
    let (mut is_looking, mut first) = (Wire::ZERO, word::resize(&[], place.len()));
    for ((at, &flag), begins) in (0..).zip(flags).zip(word::one_hot(c, Wire::ONE, place, flags.len())) {
        let is_first = c.and(is_looking, flag);
        let found = word::mask(c, is_first, &word::constant(at, place.len()));
        (is_looking, first) = (c.xor_all(&[is_looking, is_first, begins]), word::xor(c, &first, &found));
    }
    (!is_looking, first)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use trefoil_gates::Shape;
    use trefoil_gates::plain::Bench;

    use super::*;
    use crate::segments::Segments;

    const ROWS: usize = 1024;
    const LAST_DATE: u128 = 2047;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(24))]

        /// Some keys fill many blocks within the reach, and some end in rows without a date.
        #[test]
        fn the_first_source_after_a_day_is_found_however_many_rows_lie_before_it(
            reach in prop_oneof![0..70_u128, 60..400_u128, 1020..1030_u128],
            (step, rarity, key_rows) in (1..40_u128, 1..60_u128, prop_oneof![2..20_u128, 20..600_u128]),
            len in prop::sample::select(vec![2, 8, 32, 32, 512]),
            draws in prop::collection::vec(any::<[u16; 5]>(), ROWS),
        ) {
            let (shape, mut bench) = (Shape::new(ROWS / len, len), Bench::default());
            let draw = |row: usize, which: usize, bound: u128| u128::from(draws[row][which]) % bound;
            let (mut keys, mut dates) = (vec![0], vec![0]);
            for row in 1..ROWS {
                let begins = draw(row, 0, key_rows) == 0;
                let gap = draw(row, 1, if begins || draw(row, 2, 40) == 0 { 1200 } else { step + 1 });
                keys.push(keys[row - 1] + usize::from(begins));
                dates.push(if begins { gap } else { dates[row - 1] + gap });
            }
            let has_date = |row: usize| dates[row] <= LAST_DATE;
            let is_source = |row: usize| has_date(row) && draw(row, 3, rarity) == 0;
            let stored = Vec::from_iter((0..ROWS).map(|row| if has_date(row) { dates[row] } else { 0 }));
            let days = Vec::from_iter((0..ROWS).map(|row| stored[row] + draw(row, 4, 2 * reach + 1).min(reach)));

            let runs = Segments::new(shape, bench.bit(shape, |row| row > 0 && keys[row] != keys[row - 1]));
            let (date, no_date) = (bench.number(shape, 11, &stored), bench.bit(shape, |row| !has_date(row)));
            let (sources, day) = (bench.bit(shape, is_source), Number::unsigned(&bench.number(shape, 12, &days)));
            let c = &mut bench.circuit;
            let same_day = runs.split_by(c, &[&date[..], &[no_date]].concat());
            let (tables, derived_columns) = (Vec::new(), Vec::new());
            let timeline = Timeline { keys: runs, days: same_day, date, no_date, tables, undated: 0, derived_columns };
            let (is_found, first) = timeline.first_after(c, sources, &day, reach, 0).unwrap();
            let found = bench.run(&[(shape, vec![is_found]), (shape, first.bits)]);

            for target in (0..ROWS).filter(|&row| has_date(row)) {
                let later = (target..ROWS).filter(|&row| keys[row] == keys[target] && is_source(row));
                let expected = later.map(|row| dates[row]).find(|&date| date > days[target]);
                prop_assert_eq!((found[0][target] == 1).then_some(found[1][target]), expected, "row {}", target);
            }
        }
    }
}
