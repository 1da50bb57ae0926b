//! The rows of a model, and its variables as numbers or factors.

use num_bigint::BigInt;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_operators::{Faults, Number, Sum, Table, Value};
use trefoil_schema::Datum;
use trefoil_sql::{ColumnId, Constant, Type};

use crate::fixed::Fixed;
use crate::float::Float;
use crate::formula::{Formula, Reading};
use crate::rows::Rows;
use crate::{MAX_TERMS, logarithm};

/// A table is cut into so many chunks, so that every core has one, unless they would be shorter than the least.
const USUAL_CHUNKS: usize = 32;
const LEAST_CHUNK_LEN: usize = 512;
/// A chunk's rows times the square of the bits in a row. A task's memory grows with that.
const MAX_CHUNK_WORK: usize = 1 << 28;
/// The least difference between two logarithms is known to so many bits.
const DIFFERENCE_BITS: i32 = 24;
/// R's logarithms have no more bits after the point.
const DOUBLE_BITS: i32 = 56;

/// The exact number `units / unit`.
#[derive(Clone)]
pub struct Amount {
    pub units: Number,
    pub unit: BigInt,
}

impl Amount {
    pub fn flag(rows: Wire) -> Amount {
        Amount { units: Number::unsigned(&[rows]).narrowed(), unit: 1.into() }
    }

    pub fn times(&self, c: &mut Circuit, other: &Amount) -> Amount {
        Amount { units: self.units.times(c, &other.units), unit: &self.unit * &other.unit }
    }

    pub fn plus(&self, c: &mut Circuit, other: &Amount, sign: i8) -> Amount {
        let units =
            Sum::default().plus(&self.units, other.unit.clone()).plus(&other.units, &self.unit * sign);
        Amount { units: units.finish(c), unit: &self.unit * &other.unit }
    }

    pub fn fixed(&self, c: &mut Circuit, point: i32) -> Fixed {
        let units = Fixed::of(c, &self.units);
        Float::ratio(&1.into(), &self.unit).scale(c, &units, units.top() + 1 - self.unit.bits() as i32, point)
    }
}

/// A level's label, and its rows.
pub type Level = (String, Wire);

/// A table with a column for each variable of a formula.
pub struct Data<'a> {
    pub formula: &'a Formula,
    pub ids: &'a [ColumnId],
    pub table: Table,
    /// What is wrong with single rows.
    pub faults: &'a mut Faults,
}

impl Data<'_> {
    pub fn rows(&self) -> Rows {
        Rows(self.table.shape)
    }

    pub fn value(&self, variable: usize) -> &Value {
        &self.table.columns[&self.ids[variable]]
    }

    pub fn name(&self, variable: usize) -> &str {
        &self.formula.variables[variable].name
    }

    /// Fails the model if it has any of these `rows`, since a variable `is` so there.
    pub fn forbid(&mut self, c: &mut Circuit, rows: Wire, variable: usize, is: &str) {
        let message = format!("`{}` is {is} in some row", self.name(variable));
        self.faults.raise(self.table.shape, c.and(self.table.valid, rows), &message);
    }

    /// Leaves out the rows that have a NULL, as R does, or no weight.
    pub fn keep_complete_rows(&mut self, c: &mut Circuit) -> Result<(), String> {
        let known = self.ids.iter().map(|id| !self.table.columns[id].null);
        self.table.valid = word::all(c, &Vec::from_iter(known.chain([self.table.valid])));
        if let Some(variable) = self.formula.weights {
            let weights = self.amount(c, variable)?;
            let weights = Fixed::of(c, &weights.units);
            self.forbid(c, weights.sign(), variable, "negative");
            let is_zero = weights.is_zero(c);
            self.table.valid = c.and(self.table.valid, !is_zero);
        }
        Ok(())
    }

    /// Cuts the rows into chunks that suit the work on each.
    pub fn rechunk(&mut self, c: &mut Circuit) {
        let bits = |&variable: &usize| match self.is_factor(variable) {
            true => self.value(variable).domain_size().unwrap_or(1),
            false => self.value(variable).wires().len(),
        };
        let of_term = |term: &crate::formula::Term| term.iter().map(bits).sum::<usize>().min(MAX_TERMS);
        let row_bits = 100 + self.formula.terms.iter().map(of_term).sum::<usize>();
        let rows = self.table.shape.rows();
        let len = (rows / USUAL_CHUNKS)
            .min(MAX_CHUNK_WORK / row_bits.pow(2))
            .max(LEAST_CHUNK_LEN)
            .next_power_of_two();
        self.table = self.table.rechunk(c, Shape::new(rows.div_ceil(len), len));
    }

    pub fn is_factor(&self, variable: usize) -> bool {
        match self.formula.variables[variable].reading {
            Reading::ByType => matches!(self.value(variable).ty(), Type::Text | Type::Boolean),
            Reading::Logarithm(_) => false,
            Reading::Factor { .. } => true,
        }
    }

    pub fn amount(&mut self, c: &mut Circuit, variable: usize) -> Result<Amount, String> {
        let (value, reading) = (self.value(variable), &self.formula.variables[variable].reading);
        if value.ty() == Type::Text || matches!(reading, Reading::Factor { .. }) {
            return Err(format!("`{}` must be a number or a condition", self.name(variable)));
        }
        let (units, unit) = value.fraction(c);
        // R counts a timestamp in seconds.
        let (units, unit) = match (self.formula.variables[variable].is_timestamp, value.ty()) {
            (false, _) => (units, unit),
            (true, Type::Date) => (units.scaled(c, 86_400), unit),
            (true, _) => (units, unit * 1_000_000),
        };
        let &Reading::Logarithm(factor) = reading else { return Ok(Amount { units, unit }) };
        let is_bad = units.is_below(c, &1.into());
        self.forbid(c, is_bad, variable, "the logarithm of zero or less");
        // Two values differ by a unit at least, and so their logarithms by one over the larger one's units.
        let units = Fixed::of(c, &units);
        let point = (units.top() + DIFFERENCE_BITS).min(DOUBLE_BITS);
        let [over, under] = [units, Fixed::of_units(unit, 0)].map(|it| logarithm::natural(c, &it, point));
        let factor = Fixed::constant(factor / std::f64::consts::LN_2);
        let logarithm = over.minus(c, &under).times(c, &factor, point);
        Ok(Amount { units: logarithm.number(), unit: BigInt::from(1) << logarithm.point })
    }

    /// A variable that must be 0 or 1. It is 0 in the rows that are left out.
    pub fn flag(&mut self, c: &mut Circuit, variable: usize) -> Result<Wire, String> {
        let Amount { units, unit } = self.amount(c, variable)?;
        let [is_zero, is_one] = [BigInt::ZERO, unit].map(|it| units.equals(c, &Number::constant(it)));
        let is_either = c.xor(is_zero, is_one);
        self.forbid(c, !is_either, variable, "neither 0 nor 1");
        Ok(c.and(self.table.valid, is_one))
    }

    /// The sum of the offsets.
    pub fn offset(&mut self, c: &mut Circuit) -> Result<Amount, String> {
        let mut sum = Amount::flag(Wire::ZERO);
        for &variable in &self.formula.offsets {
            sum = self.amount(c, variable)?.plus(c, &sum, 1);
        }
        Ok(sum)
    }

    /// All the levels that the public domain allows, in R's order.
    pub fn levels(&self, c: &mut Circuit, variable: usize) -> Result<Vec<Level>, String> {
        let (value, name) = (self.value(variable).with_null(Wire::ZERO), self.name(variable));
        let listing = value.domain_size().filter(|&size| size <= MAX_TERMS).and_then(|_| value.listing(c));
        let listing = listing.ok_or_else(|| {
            format!("`{name}` could have over {MAX_TERMS} levels: list them, as in `factor(x, levels = c(1, 2, 3))`")
        })?;
        let (labels, reference) = match &self.formula.variables[variable].reading {
            Reading::Factor { labels, reference } => (labels.as_ref(), reference.as_ref()),
            Reading::Logarithm(_) => {
                return Err(format!(
                    "`{name}` cannot name groups: leave out the logarithm, which gives the same groups"
                ));
            }
            Reading::ByType => (None, None),
        };
        let label = |entry: &Constant| match (entry, labels, value.ty()) {
            (&Constant::Number(place), Some(labels), _) => labels.get(place as usize).cloned(),
            (&Constant::Number(truth), _, Type::Boolean) => Some((truth != 0).to_string().to_uppercase()),
            (&Constant::Number(days), _, Type::Date) => Some(Datum::Date(days as i32).to_string()),
            (&Constant::Number(micros), ..) if self.formula.variables[variable].is_timestamp => {
                Some(Datum::Timestamp(micros as i64).to_string())
            }
            (&Constant::Number(units), _, ty) => {
                format!("{units}e-{}", ty.scale().unwrap_or(0)).parse().ok().map(|it: f64| it.to_string())
            }
            (Constant::Text(text), ..) => Some(text.clone()),
            (Constant::Null, ..) => None,
        };
        let rows = word::one_hot(c, self.table.valid, &listing.code, listing.entries.len());
        let levels = listing.entries.iter().zip(rows).filter_map(|(entry, rows)| Some((label(entry)?, rows)));
        let mut levels = Vec::from_iter(levels);
        if let Some(reference) = reference {
            // The labels of a `CHAR(n)` are padded.
            let padded = || levels.iter().position(|level| level.0.trim_end_matches(' ') == reference);
            let at = levels.iter().position(|level| level.0 == *reference).or_else(padded);
            levels[..=at.ok_or_else(|| format!("`{name}` has no level {reference}"))?].rotate_right(1);
        }
        Ok(levels)
    }
}
