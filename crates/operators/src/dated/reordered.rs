//! A timeline in another order within each key: by values that a source and a target must share, and then either by
//! date or by a value that the target bounds. It takes one sort, and one move back.

use trefoil_circuits::add::add;
use trefoil_circuits::scan::Direction;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};

use super::Timeline;
use crate::segments::{KindRanges, Kinds, Op, Regrouped, Segments};
use crate::{Number, Value};

/// A scan for each of more cuts costs more than [`Reordered::sum_band`] does.
const MAX_CUTS_OF_A_SUM: usize = 12;

/// What a source and a target must have in common beside the key.
#[derive(Clone, Debug, Default)]
pub struct Matching {
    /// Equally many bits: those of a row as a source, and as a target.
    pub source: Vec<Wire>,
    pub target: Vec<Wire>,
    /// If no row is both, it is set in all sources and in no target.
    pub is_source: Option<Wire>,
    /// Whether they need not have the key in common.
    pub is_across_keys: bool,
}

impl Matching {
    /// Whether a stored order brings together just the rows that match.
    pub fn has_stored_order(&self, c: &mut Circuit) -> bool {
        self.source == self.target && Regrouped::has_stored_order(c, &self.source)
    }
}

/// The rows in their new order, and the way back.
pub struct Reordered {
    /// The runs of rows that match.
    pub keys: Segments,
    /// The number that each run is in the order of, if it was sorted by one.
    order: Vec<Wire>,
    rows: Regrouped,
    copies: Copies,
}

/// How the rows stand for sources and targets before the sort.
#[derive(Clone, Copy)]
struct Copies {
    shape: Shape,
    /// Whether each row is there twice: as a source, and right after that as a target.
    are_two: bool,
    /// Set in the rows that stand for targets alone.
    is_target: Wire,
}

impl Timeline {
    /// The runs outside which no rows match.
    fn keys_of(&self, matching: &Matching) -> Segments {
        if matching.is_across_keys { Segments::new(self.keys.shape, Wire::ZERO) } else { self.keys }
    }

    /// The timeline whose key has the bits of `matching` too, and the `payload` in its order.
    pub fn by_matches(
        &self,
        c: &mut Circuit,
        matching: &Matching,
        payload: &[Wire],
    ) -> (Timeline, Reordered) {
        let Matching { source, target, is_source, .. } = matching;
        let copies = match source == target {
            true => Copies { shape: self.keys.shape, are_two: false, is_target: Wire::ZERO },
            false => Copies::new(c, self.keys.shape, *is_source),
        };
        let shared = Regrouped::class(copies.either(c, source, target));
        let boundaries = copies.segments(c, self.keys_of(matching)).boundaries(c, &shared);
        let moving = copies.both(c, &[payload, &self.date, &[self.no_date]].concat());
        let moving = [&moving[..], boundaries.wires(), &[copies.is_target]].concat();
        let rows = Regrouped::by_equality(c, copies.shape, &shared, &moving);
        let rows =
            Reordered { keys: rows.segments(c, &boundaries, &shared), order: Vec::new(), rows, copies };

        let date: Vec<Wire> = self.date.iter().map(|&bit| rows.wire(c, bit)).collect();
        let no_date = rows.wire(c, self.no_date);
        let days = rows.keys.split_by(c, &[&date[..], &[no_date]].concat());
        (Timeline { keys: rows.keys, days, date, no_date, derived_columns: Vec::new(), ..self.clone() }, rows)
    }

    /// The matching rows in the order of the sources' `value` and the targets' `bound`. A scan in `direction` meets
    /// a target after the sources whose value is its bound. Sources of one value keep their order.
    pub fn by_value(
        &self,
        c: &mut Circuit,
        matching: &Matching,
        [value, bound]: [&Number; 2],
        direction: Direction,
        payload: &[Wire],
    ) -> Reordered {
        let copies = Copies::new(c, self.keys.shape, matching.is_source);
        let unified = Number::unify(c, &[value.clone(), bound.clone()]);
        let order = copies.either(c, &unified[0].bits, &unified[1].bits);
        let (keys, shared) = (
            copies.segments(c, self.keys_of(matching)),
            copies.either(c, &matching.source, &matching.target),
        );
        let is_later = copies.is_target.inverted_if(direction == Direction::Backward);
        let payload = [copies.both(c, payload), vec![copies.is_target]].concat();
        let rows = Regrouped::within(c, keys, &[&[is_later], &order[..], &shared].concat(), &payload);
        let order = order.iter().map(|&bit| rows.wire(bit)).collect();
        let changes = rows.runs(c, &shared).first;
        Reordered { keys: Segments::new(copies.shape, c.or(keys.first, changes)), order, rows, copies }
    }
}

impl Reordered {
    /// A wire of the payload, in the new order.
    pub fn wire(&self, c: &mut Circuit, wire: Wire) -> Wire {
        self.rows.wire(self.copies.both(c, &[wire])[0])
    }

    /// A value whose wires are all in the payload, in the new order.
    pub fn value(&self, c: &mut Circuit, value: &Value) -> Value {
        value.map_wires(|wire| self.wire(c, wire))
    }

    /// A flag of the payload, in the new order, and only in the rows that stand for sources.
    pub fn among_sources(&self, c: &mut Circuit, flag: Wire) -> Wire {
        let flag = self.wire(c, flag);
        if self.copies.are_two { c.and(flag, !self.rows.wire(self.copies.is_target)) } else { flag }
    }

    /// After [`Timeline::by_value`] backward: at each target, the fold of the sources whose values are its bound or one of
    /// the next, `width` in all. There are so many ways to cut the values into such bands, and each takes a scan.
    pub fn fold_band(&self, c: &mut Circuit, width: usize, op: Op, bits: &[Wire]) -> Vec<Wire> {
        if op == Op::Sum && width > MAX_CUTS_OF_A_SUM {
            return self.sum_band(c, width, bits);
        }
        let cut = |shift: usize| {
            let (band, place) = Number::unsigned(&self.order).offset(shift).divided_bitwise(c, width as u128);
            (
                !word::any(c, &place),
                self.keys.split_by(c, &band.bits).through(c, Direction::Backward, op, bits),
            )
        };
        let folds = Vec::from_iter((0..width).map(cut));
        word::select(c, &Vec::from_iter(folds.iter().map(|(begins_band, fold)| (*begins_band, &fold[..]))))
    }

    /// The same for a sum, with just one cut. A band has the rest of the target's own bucket, and the start of the next.
    fn sum_band(&self, c: &mut Circuit, width: usize, bits: &[Wire]) -> Vec<Wire> {
        let (bucket, place) = Number::unsigned(&self.order).divided_bitwise(c, width as u128);
        let (bucket, place) = (bucket.binary(c), word::resize(&place, word::bits_for(width as u128)));
        let in_own = self.keys.split_by(c, &bucket).through(c, Direction::Backward, Op::Sum, bits);

        // Buckets can be paired in two ways. The sources of a pair's later bucket count for the targets at greater places.
        let (is_odd, next_place) = (word::bit(&bucket, 0), add(c, &place, &[Wire::ONE], place.len()));
        let ranges = (Kinds { code: &place, count: width }, KindRanges { first: &next_place, end: None });
        let [of_even, of_odd] = [false, true].map(|begins_odd| {
            let pair = add(c, &bucket, &[Wire::constant(begins_odd)], bucket.len() + 1);
            let later = word::mask(c, is_odd.inverted_if(begins_odd), bits);
            self.keys.split_by(c, &pair[1..]).before_in_range(c, Direction::Backward, ranges, &later)
        });
        let in_next = word::mux(c, is_odd, &of_odd, &of_even);
        Op::Sum.combine(c, &in_own, &in_next)
    }

    /// A value at the targets, in the timeline's order.
    pub fn back(&self, c: &mut Circuit, value: &Value) -> Value {
        let value = self.rows.back(c, value);
        if self.copies.are_two { value.map_wires(|wire| c.unzip(wire, 1).1) } else { value }
    }
}

impl Copies {
    fn new(c: &mut Circuit, shape: Shape, is_source: Option<Wire>) -> Copies {
        if let Some(is_source) = is_source {
            return Copies { shape, are_two: false, is_target: !is_source };
        }
        let shape = shape.with_len(2 * shape.len);
        Copies { shape, are_two: true, is_target: c.row_index_bit(shape, 0) }
    }

    /// The bits `source` in the rows that stand for sources, and `target` in the others.
    fn either(self, c: &mut Circuit, source: &[Wire], target: &[Wire]) -> Vec<Wire> {
        if !self.are_two {
            // With the roles exchanged, the gates are the same.
            return match self.is_target < !self.is_target {
                true => word::mux(c, self.is_target, target, source),
                false => word::mux(c, !self.is_target, source, target),
            };
        }
        let half = self.shape.with_len(self.shape.len / 2);
        source.iter().zip(target).map(|(&source, &target)| c.zip(half, source, target, 1)).collect()
    }

    /// The same segments, with the copies.
    fn segments(self, c: &mut Circuit, segments: Segments) -> Segments {
        if !self.are_two {
            return segments;
        }
        Segments::new(self.shape, self.either(c, &[segments.first], &[Wire::ZERO])[0])
    }

    /// The same bits in every copy of a row.
    fn both(self, c: &mut Circuit, wires: &[Wire]) -> Vec<Wire> {
        self.either(c, wires, wires)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use trefoil_gates::plain::Bench;

    use super::*;

    const SHAPE: Shape = Shape::new(2, 64);

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]

        #[test]
        fn each_row_sums_the_values_in_its_own_band(
            (width, key_rows) in (1..=32_usize, prop_oneof![1..8_u8, 30..200_u8]),
            rows in prop::collection::vec((any::<u8>(), 0..100_u128, 0..100_u128, 0..4_u128), SHAPE.rows()),
        ) {
            let begins = |row: usize| rows[row].0 % key_rows == 0;
            let mut bench = Bench::default();
            let keys = Segments::new(SHAPE, bench.bit(SHAPE, begins));
            let columns: [Vec<u128>; 3] = [0, 1, 2].map(|at| rows.iter().map(|it| [it.1, it.2, it.3][at]).collect());
            let [value, low, term] = columns.map(|column| bench.number(SHAPE, 7, &column));
            let (date, tables, derived_columns) = Default::default();
            let timeline = Timeline { keys, days: keys, date, no_date: Wire::ZERO, tables, undated: 0, derived_columns };
            let (c, ends) = (&mut bench.circuit, [&value, &low].map(|bits| Number::unsigned(bits)));
            let payload = [&term[..2], &[Wire::ONE]].concat();
            let sorted = timeline.by_value(c, &Matching::default(), ends.each_ref(), Direction::Backward, &payload);
            let terms = Vec::from_iter(term[..2].iter().map(|&bit| sorted.among_sources(c, bit)));
            let sums = sorted.fold_band(c, width, Op::Sum, &word::resize(&terms, 9));
            let sums = sorted.back(c, &Value::exact(trefoil_sql::Type::Integer, Number::unsigned(&sums))).number(c).bits;

            let expected = |target: usize| {
                let is_near = |&row: &usize| (row.min(target) + 1..=row.max(target)).all(|row| !begins(row));
                let band = rows[target].2..rows[target].2 + width as u128;
                (0..rows.len()).filter(is_near).filter(|&row| band.contains(&rows[row].1)).map(|row| rows[row].3).sum()
            };
            prop_assert_eq!(bench.run(&[(SHAPE, sums)]), [Vec::<u128>::from_iter((0..rows.len()).map(expected))]);
        }
    }
}
