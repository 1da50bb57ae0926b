//! Where a function of one whole number changes its value, such as an age in years with the days since birth.
//!
//! The expression's own circuit is run on public wires, with a row for each number. So nothing is assumed of the function.

use std::collections::BTreeMap;

use trefoil_circuits::word::bits_for;
use trefoil_gates::{Circuit, Shape};
use trefoil_sql::{ColumnId, Constant, Scalar};

use super::Evaluator;
use crate::{Number, Value};

/// The most numbers that are tried. So many days are seven centuries.
const MAX_NUMBERS: usize = 1 << 18;
/// The most operations times rows. It bounds the memory.
const MAX_BITS: usize = 1 << 31;
const BITS_PER_STEP: usize = 1 << 10;

/// The values of a function.
pub struct Steps {
    /// Each run of numbers with one value: its first number, and that value.
    pub runs: Vec<(i128, Constant)>,
    pub of_null: Constant,
}

impl Steps {
    /// Those of `scalar`, which reads only `column`, an integer or a date, from `low` to `high`. `None` if it can fail there, is a
    /// double, or has more than `max_runs`.
    pub fn of(
        scalar: &Scalar,
        column: ColumnId,
        (low, high): (i128, i128),
        max_runs: usize,
    ) -> Option<Steps> {
        let numbers = usize::try_from(high - low + 1).ok().filter(|it| (1..=MAX_NUMBERS).contains(it))?;
        // The last row is for NULL.
        let (c, shape) = (&mut Circuit::new(), Shape::single(numbers + 1));
        let bit = |place| c.each_chunk(shape, |row| (row % numbers) >> place & 1 == 1);
        let bits = Vec::from_iter((0..bits_for(numbers as u128 - 1)).map(bit));
        let null = c.each_chunk(shape, |row| row == numbers);
        let columns = BTreeMap::from([(
            column,
            Value::exact(column.ty(), Number::new(&bits, low, high)).with_null(null),
        )]);
        let mut evaluator = Evaluator::new(c, &columns, true);
        let value = evaluator.value(scalar);
        let faults = Vec::from_iter(evaluator.raised.iter().map(|(_, rows)| *rows));
        let work = Some(c.size() * shape.len).filter(|&bits| bits <= MAX_BITS)?;
        trefoil_budget::spend(work / BITS_PER_STEP);
        if c.public_planes(&faults, shape.len)?.iter().any(|plane| (0..shape.len).any(|row| plane.get(row))) {
            return None;
        }

        let planes = c.public_planes(&value.without_derived_columns().wires(), shape.len)?;
        let (null, bits) = planes.split_last()?;
        let changes = |&row: &usize| {
            row == 0
                || null.get(row) != null.get(row - 1)
                || !null.get(row) && bits.iter().any(|plane| plane.get(row) != plane.get(row - 1))
        };
        let firsts = Vec::from_iter((0..numbers).filter(changes).take(max_runs + 1));
        (firsts.len() <= max_runs).then_some(())?;
        let mut values = value.constants(c, shape.len, firsts.iter().copied().chain([numbers]))?;
        let of_null = values.pop()?;
        Some(Steps { runs: firsts.into_iter().map(|row| low + row as i128).zip(values).collect(), of_null })
    }
}
