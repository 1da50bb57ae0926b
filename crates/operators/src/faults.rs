//! Errors that depend on the data. They stay secret until the researcher opens the result.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_circuits::compare::less_than_constant;
use trefoil_circuits::reduce::{any_row, count_rows};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};

use crate::Table;

/// What a query fails with if a merge has left rows out of a structure that it reads.
const FALSE_BOUND: &str =
    "a stored bound on this snapshot's rows is false, so the answer could lack some; tell the operators";

/// In one row, whether a `flag` is set in more than so many `rows`.
fn are_more_than(c: &mut Circuit, shape: Shape, flag: Wire, rows: u64) -> Wire {
    let count = count_rows(c, shape, &[flag]);
    !less_than_constant(c, &count, u128::from(rows) + 1)
}

/// [Claims](Circuit::claim) that a `flag` is set in at most so many `rows`.
pub fn claim_at_most(c: &mut Circuit, shape: Shape, flag: Wire, rows: usize) {
    let check = |c: &mut Circuit| (rows < shape.rows()).then(|| are_more_than(c, shape, flag, rows as u64));
    c.claim("a bound on a table's rows", &[flag], check);
}

/// The errors that a query can end in, each with the rows that raise it.
#[derive(Clone, Debug, Default)]
pub struct Faults {
    raised: BTreeMap<String, BTreeMap<Shape, Vec<Wire>>>,
    /// The messages of those that are raised on the way into an aggregate.
    in_aggregates: BTreeSet<String>,
    blamed_first: Option<String>,
}

impl Faults {
    /// Fails the query with `message` if any of `rows` is set. Rows that do not count must be clear.
    pub fn raise(&mut self, shape: Shape, rows: Wire, message: &str) {
        if rows != Wire::ZERO {
            self.raised.entry(message.to_owned()).or_default().entry(shape).or_default().push(rows);
        }
    }

    /// Fails the query with `message` if `table` has more than so many `rows`.
    pub fn raise_if_longer(&mut self, c: &mut Circuit, table: &Table, rows: u64, message: &str) {
        self.raise(Shape::single(1), are_more_than(c, table.shape, table.valid, rows), message);
    }

    /// Fails the query if a structure's plane `has_overflowed` is set. It is the same in all rows.
    pub fn raise_false_bound(&mut self, c: &mut Circuit, has_overflowed: Wire) {
        let (row, shape) = (c.slice(has_overflowed, 0, 1), Shape::single(1));
        let flag = c.shape(row).map_or(row, |from| c.rechunk(from, row, shape));
        self.raise(shape, flag, FALSE_BOUND);
    }

    /// Adds other faults.
    pub fn add(&mut self, faults: Faults) {
        for (message, shapes) in faults.raised {
            let known = self.raised.entry(message).or_default();
            shapes.into_iter().for_each(|(shape, wires)| known.entry(shape).or_default().extend(wires));
        }
        self.in_aggregates.extend(faults.in_aggregates);
    }

    /// Says that these are the faults of an aggregate and of all that it reads.
    pub fn mark_as_of_aggregate(&mut self) {
        // No row can raise a false bound, since each batch has proved its own.
        self.in_aggregates.extend(self.raised.keys().filter(|message| *message != FALSE_BOUND).cloned());
    }

    /// The rows that raise them.
    pub fn wires(&self) -> impl Iterator<Item = Wire> {
        self.raised.values().flat_map(BTreeMap::values).flatten().copied()
    }

    /// The messages of the faults that rows can raise before they are aggregated.
    pub fn in_aggregates(&self) -> impl Iterator<Item = &str> {
        self.in_aggregates.iter().map(String::as_str)
    }

    /// Whether the query cannot fail.
    pub fn is_empty(&self) -> bool {
        self.raised.is_empty()
    }

    /// Gives the faults that have one of the `old` messages the `new` one.
    pub fn rename<'m>(&mut self, old: impl Iterator<Item = &'m str>, new: &str) {
        for (shape, wires) in Vec::from_iter(old.filter_map(|it| self.raised.remove(it)).flatten()) {
            wires.into_iter().for_each(|rows| self.raise(shape, rows, new));
        }
    }

    /// Has [`Faults::merged`] list this `message` first.
    pub fn blame_first(&mut self, message: String) {
        self.blamed_first = Some(message);
    }

    /// The same faults under one message, which does not say which of them was raised. It lists the `likely` one before
    /// all others, unless one is blamed first. A false bound keeps its own.
    pub fn merged(mut self, likely: &str) -> Faults {
        let of_bounds = self.raised.remove_entry(FALSE_BOUND);
        let mut messages: Vec<_> = self.raised.keys().rev().map(String::as_str).collect();
        messages.sort_by_key(|&message| (Some(message) != self.blamed_first.as_deref(), message != likely));
        let (mut message, mut merged) = (messages.join("\nor else: "), Faults::default());
        if messages.len() > 1 {
            message.insert_str(0, "probably ");
        }
        for (&shape, wires) in self.raised.values().flatten() {
            wires.iter().for_each(|&rows| merged.raise(shape, rows, &message));
        }
        merged.raised.extend(of_bounds);
        merged
    }

    /// Each message, and one row that says whether it was raised.
    pub fn flags(&self, c: &mut Circuit) -> Vec<(String, Wire)> {
        let mut flags = Vec::new();
        for (message, shapes) in &self.raised {
            let in_shape = |(&shape, wires): (&Shape, &Vec<Wire>)| {
                let rows = word::any(c, wires);
                any_row(c, shape, &[rows])
            };
            let raised: Vec<Wire> = shapes.iter().map(in_shape).collect();
            flags.push((message.clone(), word::any(c, &raised)));
        }
        flags
    }
}

#[cfg(test)]
mod tests {
    use trefoil_gates::plain::Bench;

    use super::*;

    /// See journal/bugs/U16.
    #[test]
    fn a_false_bound_on_rows_is_noticed() {
        for (bound, is_false) in [(9, true), (10, false)] {
            let (mut bench, shape) = (Bench::default(), Shape::new(2, 64));
            let [valid, unused] = [10, 99].map(|rows| bench.bit(shape, |row| row < rows));
            bench.circuit.keep_claims();
            [valid, unused]
                .into_iter()
                .for_each(|flag| claim_at_most(&mut bench.circuit, shape, flag, bound));
            let [claim] = &bench.circuit.claims_under(&[valid])[..] else { panic!("one wire is used") };
            assert_eq!(bench.run(&[(claim.shape, vec![claim.is_broken])]), [[u128::from(is_false)]]);
        }
    }
}
