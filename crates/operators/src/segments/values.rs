//! SQL values through a fold of bits.
//!
//! Each function takes some rows, and a [`Reach`] that says which of them come together.
//! It gives `None` if the reach cannot do the operation.

use num_bigint::BigInt;
use trefoil_circuits::compare::less_than_constant;
use trefoil_circuits::word::{self, bits_for};
use trefoil_gates::{Circuit, Wire};
use trefoil_sql::Type;

use super::Op;
use crate::{Fold, Number, Partial, Value};

/// Folds, for each row, the bits of the rows that count for it.
pub type Reach<'a> = &'a dyn Fn(&mut Circuit, Op, &[Wire]) -> Option<Vec<Wire>>;

/// The state of an aggregate over the `valid` rows in reach, which are no more than `max_rows`.
pub fn aggregate(
    c: &mut Circuit,
    partial: &Partial,
    valid: Wire,
    max_rows: usize,
    reach: Reach<'_>,
) -> Option<Partial> {
    let mut totals = Vec::new();
    for part in &partial.parts {
        let bits = part.masked(c, valid);
        totals.push(match part.fold {
            _ if bits.is_empty() => bits,
            Fold::Max => reach(c, Op::Max, &bits)?,
            Fold::Sum => {
                let more = bits_for(max_rows as u128) - usize::from(bits.len() == 1 && max_rows > 0);
                let sum = reach(c, Op::Sum, &word::resize(&bits, bits.len() + more))?;
                c.claim("a bound on the rows that a scan adds up", &sum, |c| {
                    let rows = c.shape(valid)?.rows();
                    let count = reach(c, Op::Sum, &word::resize(&[valid], bits_for(rows as u128)))?;
                    Some(!less_than_constant(c, &count, max_rows as u128 + 1))
                });
                sum
            }
        });
    }
    Some(partial.with_totals(totals))
}

/// The number of rows if that is below `cap`, and otherwise some number that is not.
pub(super) fn count_to(c: &mut Circuit, when: Wire, cap: u128, reach: Reach<'_>) -> Option<Value> {
    total_to(c, &Value::exact(Type::Integer, Number::constant(1)), when, cap, reach)
}

/// Likewise the sum of an exact number, in which NULL counts as zero. `None` too if it can be negative.
pub fn total_to(c: &mut Circuit, value: &Value, when: Wire, cap: u128, reach: Reach<'_>) -> Option<Value> {
    let number = value.ty().scale().map(|_| value.number(c)).filter(|number| number.low >= BigInt::ZERO)?;
    let (bits, width) = (number.binary(c), bits_for(cap.max(1) - 1));
    let is_large = word::any(c, &bits[width.min(bits.len())..]);
    let when = c.and(when, !value.null);
    let term = word::mask(c, when, &[word::resize(&bits, width), vec![is_large]].concat());
    let total = reach(c, if width == 0 { Op::Max } else { Op::Saturating }, &term)?;
    Some(Value::exact(value.ty(), Number::unsigned(&total)))
}

/// The value in the [`Op::First`] or [`Op::Last`] row, or NULL if there is none.
pub fn one_row(c: &mut Circuit, value: &Value, when: Wire, op: Op, reach: Reach<'_>) -> Option<Value> {
    carried(c, value, |c, wires| reach(c, op, &[&[when], wires].concat()))
}

/// The value after a move that says first whether anything arrived. If not, it is NULL.
pub(super) fn carried(
    c: &mut Circuit,
    value: &Value,
    carry: impl FnOnce(&mut Circuit, &[Wire]) -> Option<Vec<Wire>>,
) -> Option<Value> {
    let secret: Vec<Wire> = value.wires().into_iter().filter(|wire| wire.as_constant().is_none()).collect();
    let moved = carry(c, &secret)?;
    let mut arrived = moved[1..].iter();
    let value = value.map_wires(|wire| {
        if wire.as_constant().is_some() { wire } else { *arrived.next().expect("each was carried") }
    });
    Some(value.or_null(c, !moved[0]))
}
