//! A model's columns, as R's `model.matrix` makes them, each brought into the range from 0 to 1.
//!
//! A public domain says little of the values: a count of visits may have 27 bits, and use 6. So each column's least value and
//! scale are found on shares, and stay secret.

use num_bigint::BigInt;
use trefoil_circuits::reduce::reduce_rows;
use trefoil_circuits::{compare, word};
use trefoil_gates::{Circuit, Wire};
use trefoil_operators::Number;

use crate::MAX_TERMS;
use crate::data::{Amount, Data};
use crate::fixed::Fixed;
use crate::float::moved;
use crate::matrix::Space;
use crate::rows::Rows;

const WEIGHT_BITS: i32 = 36;

/// An amount as `(units - origin) * 2^exponent`.
#[derive(Clone)]
pub struct Scaled {
    /// Zero in the rows that are left out.
    pub values: Fixed,
    /// These three have one row.
    pub origin: Fixed,
    pub exponent: Number,
    pub is_zero: Wire,
    pub unit: BigInt,
    /// The rows that are above the least value, and those below the greatest.
    pub sides: [Wire; 2],
}

impl Scaled {
    /// It keeps so many `bits`. The origin is the least value if the amount `may_move`, and otherwise zero.
    pub fn new(c: &mut Circuit, data: &Data<'_>, amount: &Amount, may_move: bool, bits: i32) -> Scaled {
        let (rows, valid, own) = (data.rows(), data.table.valid, &amount.units.bits);
        let (least, greatest) =
            (word::not(&greatest(c, rows, valid, &word::not(own))), greatest(c, rows, valid, own));
        let ends = [&least, &greatest].map(|end| rows.broadcast(c, &Fixed::unsigned(end, 0), 1));
        let sides = [0, 1].map(|side| {
            let is_at_end = compare::equal(c, own, ends[side].digits());
            c.and(valid, !is_at_end)
        });
        let (origin, values) = match may_move {
            true => {
                let origin = Number { bits: least, ..amount.units.clone() };
                let above = Fixed::unsigned(own, 0).minus(c, &ends[0]);
                (Fixed::of(c, &origin), above.cut_unsigned(own.len() as i32, 0))
            }
            false => (Fixed::zero(), Fixed::of(c, &amount.units)),
        };
        let values = values.only(c, valid);
        let size = values.size(c);
        let used = [values.sign()].into_iter().chain(size.digits().iter().copied()).collect();
        let used = Fixed::unsigned(&reduce_rows(c, rows.0, &[used], &word::or), 1);
        let (exponent, values) = if values.top() <= 1 {
            (Number::constant(0), values)
        } else {
            let exponent = used.cut(used.top(), i32::from(values.sign() != Wire::ZERO)).headroom(c);
            let in_rows = moved(&exponent, |bit| rows.everywhere(c, bit));
            (exponent, values.scaled(c, &in_rows, 0, bits))
        };
        Scaled { values, origin, exponent, is_zero: used.is_zero(c), unit: amount.unit.clone(), sides }
    }
}

fn greatest(c: &mut Circuit, rows: Rows, valid: Wire, bits: &[Wire]) -> Vec<Wire> {
    let own = word::mask(c, valid, bits);
    reduce_rows(c, rows.0, &[own], &|c, a, b| {
        let is_less = compare::less(c, a, b);
        word::mux(c, is_less, b, a)
    })
}

/// What has one coefficient.
#[derive(Clone)]
pub struct Column {
    pub name: String,
    pub scaled: Scaled,
    /// One row: whether R would not list it, since it is of a level that no row has, or of the first that one has.
    pub is_absent: Wire,
}

/// Sets of rows that a term tells from the others.
#[derive(Clone)]
pub struct Cells {
    pub term: String,
    pub rows: Vec<Wire>,
}

/// All of a model that does not depend on its response.
#[derive(Clone)]
pub struct Design {
    pub rows: Rows,
    pub valid: Wire,
    /// Whether the first column is the intercept.
    pub has_intercept: bool,
    pub columns: Vec<Column>,
    pub cells: Vec<Cells>,
    pub weights: Scaled,
}

/// A factor of a column.
#[derive(Clone)]
struct Part {
    names: Vec<String>,
    amount: Amount,
    is_absent: Wire,
}

impl Design {
    /// Each column keeps so many `bits`.
    pub fn new(c: &mut Circuit, data: &mut Data<'_>, bits: i32) -> Result<Design, String> {
        let (formula, valid) = (data.formula, data.table.valid);
        // A baseline hazard stands in for the intercept.
        let (may_move, has_intercept) = (
            formula.has_intercept || formula.time.is_some(),
            formula.has_intercept && formula.time.is_none(),
        );
        let whole = Part { names: Vec::new(), amount: Amount::flag(Wire::ONE), is_absent: Wire::ZERO };
        let (mut columns, mut cells, mut has_baseline) = (Vec::new(), Vec::new(), may_move);
        if has_intercept {
            let scaled = Scaled { is_zero: Wire::ZERO, ..Scaled::new(c, data, &whole.amount, false, bits) };
            columns.push(Column { name: "(Intercept)".to_owned(), scaled, is_absent: Wire::ZERO });
        }
        for (at, term) in formula.terms.iter().enumerate() {
            let (mut parts, mut rows) = (vec![whole.clone()], vec![valid]);
            for &variable in term {
                let is_baseline = data.is_factor(variable) && !std::mem::replace(&mut has_baseline, true);
                let (own, sets) =
                    parts_of(c, data, variable, formula.has_reference(at, variable) && !is_baseline)?;
                if columns.len() + own.len() * parts.len() > MAX_TERMS
                    || sets.len() * rows.len() > 4 * MAX_TERMS
                {
                    return Err(format!(
                        "a model may have {MAX_TERMS} terms, counting each level of a factor"
                    ));
                }
                parts = crossed(&parts, &own, |a, b| Part {
                    names: [&a.names[..], &b.names].concat(),
                    amount: a.amount.times(c, &b.amount),
                    is_absent: c.or(a.is_absent, b.is_absent),
                });
                rows = crossed(&rows, &sets, |&a, &b| c.and(a, b));
            }
            for Part { names, amount, is_absent } in parts {
                let scaled = Scaled::new(c, data, &amount, may_move, bits);
                rows.extend(scaled.sides.into_iter().filter(|_| amount.units.bits.len() > 1));
                columns.push(Column { name: names.join(":"), scaled, is_absent });
            }
            cells.push(Cells { term: Vec::from_iter(term.iter().map(|&it| data.name(it))).join(":"), rows });
        }
        if columns.is_empty() {
            return Err("the model has no term".to_owned());
        }
        let weights = formula.weights.map_or(Ok(whole.amount), |variable| data.amount(c, variable))?;
        let mut weights = Scaled::new(c, data, &weights, false, WEIGHT_BITS);
        weights.values = Fixed::unsigned(weights.values.digits(), weights.values.point);
        Ok(Design { rows: data.rows(), valid, has_intercept, columns, cells, weights })
    }

    pub fn space(&self) -> Space {
        Space(self.columns.len())
    }

    pub fn values(&self) -> Vec<Fixed> {
        self.columns.iter().map(|column| column.scaled.values.clone()).collect()
    }

    /// The vector of some flag of each column.
    pub fn flags(&self, c: &mut Circuit, flag: impl Fn(&Column) -> Wire) -> Wire {
        c.concat(1, &Vec::from_iter(self.columns.iter().map(|column| (flag(column), 1))))
    }
}

/// Each pair, with the first varying fastest.
fn crossed<T>(first: &[T], second: &[T], mut join: impl FnMut(&T, &T) -> T) -> Vec<T> {
    second.iter().flat_map(|b| first.iter().map(move |a| (a, b))).map(|(a, b)| join(a, b)).collect()
}

/// A variable's columns, and the sets into which it divides the rows.
fn parts_of(
    c: &mut Circuit,
    data: &mut Data<'_>,
    variable: usize,
    has_reference: bool,
) -> Result<(Vec<Part>, Vec<Wire>), String> {
    let name = data.name(variable).to_owned();
    if !data.is_factor(variable) {
        let amount = data.amount(c, variable)?;
        let sets = Scaled::new(c, data, &amount, true, 0).sides.to_vec();
        return Ok((vec![Part { names: vec![name], amount, is_absent: Wire::ZERO }], sets));
    }
    let (levels, rows) = (data.levels(c, variable)?, data.rows());
    let (mut parts, mut follows_reference) = (Vec::new(), Wire::constant(!has_reference));
    for (label, own) in &levels {
        let is_there = rows.any(c, *own);
        if follows_reference != Wire::ZERO {
            let is_kept = rows.everywhere(c, follows_reference);
            let (amount, is_absent) =
                (Amount::flag(c.and(*own, is_kept)), !c.and(is_there, follows_reference));
            parts.push(Part { names: vec![format!("{name}{label}")], amount, is_absent });
        }
        follows_reference = c.or(follows_reference, is_there);
    }
    Ok((parts, levels.into_iter().map(|level| level.1).collect()))
}
