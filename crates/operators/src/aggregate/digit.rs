//! A group's number, which has a digit for each key.

use trefoil_circuits::histogram::Total;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Piece, Route, Shape, Wire};

use crate::number::{Number, Sum};

/// A number below `values`.
#[derive(Clone, Debug)]
pub(super) struct Digit {
    pub code: Vec<Wire>,
    pub values: usize,
}

impl Digit {
    /// The number that any such bits spell.
    pub fn of_bits(code: &[Wire]) -> Digit {
        Digit { code: code.to_vec(), values: 1 << code.len() }
    }

    /// The number that has these digits, the most significant first.
    pub fn joined(c: &mut Circuit, digits: &[Digit]) -> Digit {
        let (mut code, mut values) = (Sum::default(), 1);
        for digit in digits.iter().rev() {
            code = code.plus(&Number::new(&digit.code, 0, digit.values - 1), values);
            values *= digit.values;
        }
        Digit { code: code.finish(c).bits, values }
    }

    /// For each value, the valid rows that have it.
    pub fn one_hot(&self, c: &mut Circuit, valid: Wire) -> Vec<Wire> {
        word::one_hot(c, valid, &self.code, self.values)
    }

    /// In each row of `shape`, the row of `number` that its value names.
    pub fn broadcast(&self, c: &mut Circuit, shape: Shape, number: &[Wire]) -> Vec<Wire> {
        let flags = self.one_hot(c, Wire::ONE);
        let broadcast = |&bit: &Wire| {
            let copies = c.replicate(bit, shape.with_len(self.values));
            let term = |(group, &flag): (usize, &Wire)| {
                let own = c.slice(copies, group, 1);
                (flag, c.spread(own, shape.len))
            };
            let terms: Vec<_> = flags.iter().enumerate().map(term).collect();
            c.dot(&terms)
        };
        number.iter().map(broadcast).collect()
    }
}

/// These rows, in this order, of a table of one chunk.
pub(super) fn picking(from_rows: usize, rows: impl Iterator<Item = usize>) -> Route {
    let mut pieces = Vec::new();
    for row in rows {
        match pieces.last_mut() {
            Some(Piece::Range { start, len, .. }) if *start + *len == row => *len += 1,
            _ => pieces.push(Piece::Range { source: 0, chunk: 0, start: row, len: 1 }),
        }
    }
    Route::new(vec![Shape::single(from_rows)], vec![pieces])
}

/// The rows of `total` that such a `route` picks.
pub(super) fn picked(c: &mut Circuit, route: &Route, total: &Total) -> Total {
    let bits = total.bits.iter().map(|&bit| c.route(route, &[bit])).collect();
    Total { bits, is_nonzero: c.route(route, &[total.is_nonzero]) }
}
