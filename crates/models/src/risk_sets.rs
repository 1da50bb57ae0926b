//! Rows in the order of falling time, so that those at risk are those so far.

use std::collections::BTreeSet;

use trefoil_circuits::scan::{Direction, Scanned, latest, sum_so_far};
use trefoil_circuits::sort::{Rows as Keyed, sort};
use trefoil_circuits::{compare, word};
use trefoil_gates::{Circuit, Route, Shape, Wire};
use trefoil_operators::Table;

use crate::data::{Amount, Data};
use crate::fixed::{EXACT, Fixed};

/// R's tolerance for ties is 2 to the minus this: the root of a float's precision.
const TOLERANCE_BITS: i32 = 26;

/// Shorter columns are scanned in one task.
const LEAST_ROWS_FOR_A_TASK: usize = 1 << 13;

/// The first and the last row of each of some runs of rows.
#[derive(Clone, Copy)]
pub struct Runs {
    pub first: Wire,
    pub last: Wire,
}

/// Sorted rows, of one column or of several end to end.
#[derive(Clone, Copy)]
pub struct RiskSets {
    shape: Shape,
    /// The bits of the number of rows in a column.
    count_bits: i32,
    pub strata: Runs,
    /// The rows of one time that are censored, and then those that have the event.
    pub ties: Runs,
}

/// The key of the strata, and that of the ties.
fn keys(
    c: &mut Circuit,
    data: &mut Data<'_>,
    time: usize,
    strata: &BTreeSet<usize>,
) -> Result<[Vec<Wire>; 2], String> {
    let strata = strata.iter().flat_map(|&variable| data.value(variable).equality_key(c));
    let strata = Vec::from_iter(strata.chain([!data.table.valid]));
    let (event, time) = (data.flag(c, data.formula.response)?, data.amount(c, time)?);
    let ties = [&[event], &word::not(&time.units.bits)[..], &strata].concat();
    Ok([strata, ties])
}

/// Sorts the rows, and cuts them into chunks. The top bit of the `key` is set in those that do not count.
fn sort_by(c: &mut Circuit, data: &mut Data<'_>, key: Vec<Wire>) {
    let (shape, payload) = (data.table.shape, data.table.payload());
    let sorted = sort(c, &Keyed { shape, key, payload: payload.clone() });
    data.table = data.table.rewired(shape, !sorted.key[sorted.key.len() - 1], &payload, &sorted.payload);
    data.rechunk(c);
}

/// As R's `aeqSurv`: a run of times becomes its least, if each gap in it is within the tolerance, either by itself or as a
/// share of the mean size of the distinct times.
fn merge_near_ties(c: &mut Circuit, data: &mut Data<'_>, time: usize) -> Result<(), String> {
    let Amount { units, unit } = data.amount(c, time)?;
    if units.magnitude().max(unit.clone()).bits() <= TOLERANCE_BITS as u64 {
        return Ok(());
    }
    sort_by(c, data, [&units.bits[..], &[!data.table.valid]].concat());
    let (shape, rows, units) = (data.table.shape, data.rows(), data.amount(c, time)?.units);
    let (times, is_top) = (Fixed::of(c, &units), c.rows_below(shape, 1));
    let previous = times.map(|bit| c.shift_rows(shape, bit, 1));
    let gaps = times.minus(c, &previous).doubled(TOLERANCE_BITS);

    let is_same = gaps.is_zero(c);
    let repeats = c.and(is_same, !is_top);
    let is_distinct = c.and(data.table.valid, !repeats);
    let sizes = times.size(c).only(c, is_distinct);
    let [sum, count] = [sizes, Fixed::flag(is_distinct)].map(|column| {
        let total = rows.sum(c, &column);
        rows.broadcast(c, &total, 1)
    });
    let multiples = gaps.times(c, &count, EXACT);
    let tests = [Fixed::of_units(unit, 0).is_less(c, &gaps), sum.is_less(c, &multiples)];
    let is_apart = word::all(c, &tests);
    let starts = word::any(c, &[is_apart, is_top]);

    let own = Table { columns: [(data.ids[time], data.value(time).clone())].into(), ..data.table };
    let least = latest(c, shape, Direction::Forward, starts, &own.payload()).through;
    data.table.columns.extend(own.rewired(shape, own.valid, &own.payload(), &least).columns);
    Ok(())
}

impl RiskSets {
    /// Sorts the rows, and [cuts them into chunks](Data::rechunk).
    pub fn sort(
        c: &mut Circuit,
        data: &mut Data<'_>,
        time: usize,
        strata: &BTreeSet<usize>,
    ) -> Result<RiskSets, String> {
        merge_near_ties(c, data, time)?;
        let [_, key] = keys(c, data, time, strata)?;
        sort_by(c, data, key);
        let shape = data.table.shape;
        let [strata, ties] = keys(c, data, time, strata)?.map(|key| {
            let previous = Vec::from_iter(key.iter().map(|&bit| c.shift_rows(shape, bit, 1)));
            let (is_same, is_top) = (compare::equal(c, &key, &previous), c.rows_below(shape, 1));
            let goes_on = c.and(is_same, !is_top);
            Runs { first: !goes_on, last: !c.shift_rows(shape, goes_on, -1) }
        });
        Ok(RiskSets { shape, count_bits: word::bits_for(shape.rows() as u128) as i32, strata, ties })
    }

    /// What `scans` make of each of some `columns`, as lanes. Each column is moved to one task, where a scan ends no stage.
    pub fn along<const N: usize>(
        &self,
        c: &mut Circuit,
        columns: &[Fixed],
        scans: impl FnOnce(&mut Circuit, &RiskSets, &Fixed) -> [Fixed; N],
    ) -> [Fixed; N] {
        let (count, rows) = (columns.len(), self.shape.rows());
        let shape =
            if rows < LEAST_ROWS_FOR_A_TASK { Shape::single(count * rows) } else { Shape::new(count, rows) };
        let there = Route::append(&vec![self.shape; count], shape);
        let [strata, ties] = [self.strata, self.ties].map(|runs| {
            let [first, last] = [runs.first, runs.last].map(|flag| c.route(&there, &vec![flag; count]));
            Runs { first, last }
        });
        let long = Fixed::join(columns, |wires| c.route(&there, wires));
        let starts =
            (0..rows).step_by(self.shape.len).flat_map(|row| (0..count).map(move |lane| lane * rows + row));
        let pieces = starts.flat_map(|start| Route::rows_of(0, shape, start..start + self.shape.len));
        let back = Route::packed(vec![shape], pieces, self.shape.with_len(count * self.shape.len));
        scans(c, &RiskSets { shape, strata, ties, ..*self }, &long)
            .map(|it| it.map(|bit| c.route(&back, &[bit])))
    }

    /// The sums in each run before each row, and with it. No value is negative.
    pub fn so_far(&self, c: &mut Circuit, runs: Runs, direction: Direction, values: &Fixed) -> [Fixed; 2] {
        let (start, width) =
            (direction.ordered(runs.first, runs.last).0, values.digits().len() + self.count_bits as usize);
        let Scanned { before, through } = sum_so_far(c, self.shape, direction, start, values.digits(), width);
        [before, through].map(|sums| Fixed::unsigned(&sums, values.point))
    }

    /// In all rows of a tie, the value of the one that comes first in this direction. No value is negative.
    pub fn in_whole_tie(&self, c: &mut Circuit, direction: Direction, values: &Fixed) -> Fixed {
        let start = direction.ordered(self.ties.first, self.ties.last).0;
        Fixed::unsigned(&latest(c, self.shape, direction, start, values.digits()).through, values.point)
    }

    /// The sums in each tie up to and with each row, and of the whole tie.
    pub fn in_ties(&self, c: &mut Circuit, columns: &[Fixed]) -> [Fixed; 2] {
        self.along(c, columns, |c, sets, values| {
            let [_, through] = sets.so_far(c, sets.ties, Direction::Forward, values);
            [through.clone(), sets.in_whole_tie(c, Direction::Backward, &through)]
        })
    }

    /// The sums over the rows at risk: without a row's own tie, and with it.
    pub fn at_risk(&self, c: &mut Circuit, columns: &[Fixed]) -> [Fixed; 2] {
        self.along(c, columns, |c, sets, values| {
            let [before, through] = sets.so_far(c, sets.strata, Direction::Forward, values);
            [
                sets.in_whole_tie(c, Direction::Forward, &before),
                sets.in_whole_tie(c, Direction::Backward, &through),
            ]
        })
    }
}
