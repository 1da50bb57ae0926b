//! A typed secret column, and the public facts that say what its wires mean.

mod compare;
mod domain;
mod encoding;
mod saved;
mod set;
mod unify;

use std::sync::Arc;

use num_bigint::BigInt;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_schema::{Column, Domain, Field};
use trefoil_sql::{Constant, Type};

use crate::lookup;
use crate::number::{Number, Ratio, power_of_ten};
pub use domain::Listing;
pub(crate) use domain::MAX_LISTED;
pub(crate) use encoding::{Clear, Encoding, numbers_of};
pub use set::Set;

/// Of a longer list of evenly spaced numbers, one is worked out in fewer gates than it is looked up.
const MAX_LOOKED_UP_MULTIPLES: usize = 128;

/// One SQL value in each row of a table. Where it is NULL, its other wires mean nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Value {
    /// Set where the value is NULL.
    pub null: Wire,
    ty: Type,
    pub(crate) form: Form,
    /// Rows in which the form's wires are known to be zero. It saves masking them under a NULL.
    zeroed: Wire,
    /// What a constraint or a filter has left of the form's values, in the rows that count.
    possible: Option<Arc<Set>>,
    /// If a filter has made some bits of a text constant: its wires after that, and before.
    unrestricted: Option<Arc<[Vec<Wire>; 2]>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Form {
    /// An integer, a decimal's units, a date's days, or a Boolean. A stored date brings its year, and may bring the
    /// bits of its [month and day](trefoil_schema::DerivedColumn::MonthAndDay).
    Exact { number: Number, year: Option<Number>, month_and_day: Vec<Wire> },
    /// Every double.
    Ratio(Ratio),
    /// A place in an ascending list of one or more constants, none of them NULL.
    Dictionary { code: Vec<Wire>, entries: Arc<[Constant]> },
    /// Text padded with zero bytes, as a big-endian number.
    Bytes(Vec<Wire>),
}

impl Value {
    pub(crate) fn new(ty: Type, form: Form) -> Value {
        Value { null: Wire::ZERO, ty, form, zeroed: Wire::ZERO, possible: None, unrestricted: None }
    }

    /// A value of any type but text, in the type's units.
    pub fn exact(ty: Type, number: Number) -> Value {
        match ty {
            Type::Double => Value::double(Ratio::decimal(number, 0)),
            _ => Value::new(ty, Form::Exact { number, year: None, month_and_day: Vec::new() }),
        }
    }

    /// A Boolean that is never NULL.
    pub fn boolean(wire: Wire) -> Value {
        Value::exact(Type::Boolean, Number::new(&[wire], 0, 1))
    }

    pub(crate) fn double(ratio: Ratio) -> Value {
        Value::new(Type::Double, Form::Ratio(ratio))
    }

    pub(crate) fn dictionary(ty: Type, code: &[Wire], entries: Arc<[Constant]>) -> Value {
        let code = word::resize(code, word::bits_for(entries.len() as u128 - 1));
        Value::new(ty, Form::Dictionary { code, entries })
    }

    /// The same constant in every row.
    pub fn constant(constant: &Constant, ty: Type) -> Value {
        match constant {
            Constant::Number(number) => Value::exact(ty, Number::constant(*number)),
            Constant::Text(_) => Value::dictionary(ty, &[], [constant.clone()].into()),
            Constant::Null => {
                let filler =
                    if ty == Type::Text { Constant::Text(String::new()) } else { Constant::Number(0) };
                Value { null: Wire::ONE, ..Value::constant(&filler, ty) }
            }
        }
    }

    /// A stored column. `plane` gives the wire of a plane of its dataset.
    pub fn stored(column: &Column, field: &Field, ty: Type, mut plane: impl FnMut(usize) -> Wire) -> Value {
        let bits: Vec<Wire> = field.value.clone().map(&mut plane).collect();
        let year = field.year.as_ref().map(|year| {
            Number::new(&year.planes.clone().map(&mut plane).collect::<Vec<_>>(), year.first, year.last)
        });
        let texts = |texts: &[String]| texts.iter().cloned().map(Constant::Text).collect::<Vec<_>>();
        let form = match &column.encoding {
            _ if let Some(fraction) = &column.fraction => Form::Ratio(saved::ratio(fraction, &bits)),
            &trefoil_schema::Encoding::Offset { min, max } => {
                Form::Exact { number: Number::new(&bits, min, max), year, month_and_day: Vec::new() }
            }
            trefoil_schema::Encoding::Dictionary(list) => {
                Form::Dictionary { code: bits, entries: texts(list).into() }
            }
            trefoil_schema::Encoding::Bytes(_) => Form::Bytes(bits),
        };
        let possible = match &column.domain {
            &Domain::Range { min, max } => Some(Set::between(min.into(), max.into())),
            Domain::Ordinals(list) => Some(Set::listed(list.iter().copied().map(Constant::Number))),
            Domain::Strings(list) => Some(Set::listed(texts(list))),
            Domain::Text { .. } => None,
        };
        let null = field.null.filter(|_| column.nullable).map_or(Wire::ZERO, plane);
        Value { null, ty, form, zeroed: null, possible: possible.map(Arc::new), unrestricted: None }
    }

    /// The SQL type.
    pub fn ty(&self) -> Type {
        self.ty
    }

    /// Everything that has to move with the row; the last is [`Value::null`]. Values that have been
    /// through [`Value::unify`] together have equally many.
    pub fn wires(&self) -> Vec<Wire> {
        let mut wires = Vec::new();
        self.map_wires(|wire| {
            wires.push(wire);
            wire
        });
        wires
    }

    /// The same kind of value on other wires, which hold rows of [`Value::wires`], or of the wires
    /// of a value unified with this one.
    pub fn with_wires(&self, wires: &[Wire]) -> Value {
        let mut wires = wires.iter();
        let value = self.map_wires(|_| *wires.next().expect("a value gets as many wires as it had"));
        assert_eq!(wires.len(), 0, "a value gets as many wires as it had");
        Value { zeroed: Wire::ZERO, ..value }
    }

    /// The value after the same move of each of its wires.
    pub fn map_wires(&self, mut change: impl FnMut(Wire) -> Wire) -> Value {
        let mut value = self.clone();
        let words = match &mut value.form {
            Form::Exact { number, year, month_and_day } => {
                [Some(&mut number.bits), Some(month_and_day), year.as_mut().map(|year| &mut year.bits)]
            }
            Form::Ratio(ratio) => [Some(&mut ratio.numerator.bits), Some(&mut ratio.divisor.bits), None],
            Form::Dictionary { code: bits, .. } | Form::Bytes(bits) => [Some(bits), None, None],
        };
        for wire in words.into_iter().flatten().flatten().chain([&mut value.null]) {
            *wire = change(*wire);
        }
        value.zeroed = if self.is_zeroed() && self.null != Wire::ZERO { value.null } else { Wire::ZERO };
        value
    }

    /// A value of one row, in every row of `shape`.
    pub fn in_every_row(&self, c: &mut Circuit, shape: Shape) -> Value {
        self.map_wires(|wire| {
            let copies =
                if wire.as_constant().is_some() { wire } else { c.replicate(wire, shape.with_len(1)) };
            c.spread(copies, shape.len)
        })
    }

    /// The value without the wires that only make some functions of it cheaper.
    pub fn without_derived_columns(&self) -> Value {
        match &self.form {
            Form::Exact { number, .. } => {
                Value { form: Value::exact(self.ty, number.clone()).form, ..self.clone() }
            }
            _ => self.clone(),
        }
    }

    /// A stored date, with the planes of its month and day.
    pub fn with_month_and_day(mut self, planes: Vec<Wire>) -> Value {
        if let Form::Exact { year: Some(_), month_and_day, .. } = &mut self.form {
            *month_and_day = planes;
        }
        self
    }

    pub(crate) fn has_year(&self) -> bool {
        matches!(self.form, Form::Exact { year: Some(_), .. })
    }

    pub(crate) fn has_month_and_day(&self) -> bool {
        matches!(&self.form, Form::Exact { month_and_day, .. } if !month_and_day.is_empty())
    }

    /// NULL where `null` is set, and this value elsewhere.
    pub fn or_null(&self, c: &mut Circuit, null: Wire) -> Value {
        Value { null: c.or(self.null, null), ..self.clone() }
    }

    /// NULL exactly where `null` is set, whatever it was before.
    pub fn with_null(&self, null: Wire) -> Value {
        Value { null, ..self.clone() }
    }

    /// Whether the form's wires are known to be zero where the value is NULL.
    pub(crate) fn is_zeroed(&self) -> bool {
        self.null == Wire::ZERO || self.null == self.zeroed
    }

    /// The same value, whose maker has zeroed the form's wires where it is NULL.
    fn known_zeroed(self) -> Value {
        Value { zeroed: self.null, ..self }
    }

    /// Where a Boolean is true, and so not NULL.
    pub fn is_true(&self, c: &mut Circuit) -> Wire {
        let truth = self.truth(c);
        c.and(truth, !self.null)
    }

    /// A Boolean's bit, where it is not NULL.
    pub(crate) fn truth(&self, c: &mut Circuit) -> Wire {
        self.number(c).within(c, 0, 1).bits[0]
    }

    /// An exact number's units, a date's days, or a Boolean's 0 or 1.
    pub fn number(&self, c: &mut Circuit) -> Number {
        match &self.form {
            Form::Exact { number, .. } => number.clone(),
            Form::Dictionary { code, entries } => {
                let numbers: Vec<BigInt> = entries.iter().map(ordinal).collect();
                let (low, high) = (&numbers[0], &numbers[numbers.len() - 1]);
                if numbers.len() > MAX_LOOKED_UP_MULTIPLES
                    && let step = &numbers[1] - low
                    && numbers.windows(2).all(|pair| &pair[1] - &pair[0] == step)
                {
                    return Number::new(code, 0, numbers.len() - 1).scaled(c, step).offset(low.clone());
                }
                let bits = lookup::list(
                    c,
                    code,
                    numbers.iter().map(|number| number - low),
                    (high - low).bits() as usize,
                );
                Number::new(&bits, low.clone(), high.clone())
            }
            Form::Ratio(_) | Form::Bytes(_) => unreachable!("a {:?} is not an exact number", self.ty),
        }
    }

    /// Any number, as a fraction.
    pub(crate) fn ratio(&self, c: &mut Circuit) -> Ratio {
        match &self.form {
            Form::Ratio(ratio) => ratio.clone(),
            _ => Ratio::decimal(self.number(c), self.ty.scale().unwrap_or(0)),
        }
    }

    /// Any value but a text, as a secret number over a public one.
    pub fn fraction(&self, c: &mut Circuit) -> (Number, BigInt) {
        (self.shortened().ratio(c).numerator, self.unit())
    }

    /// Stops the planner at a fraction whose bits are not its value.
    pub(crate) fn assert_rounded(&self) {
        let is_rounded = !matches!(&self.form, Form::Ratio(ratio) if !ratio.has_public_denominator());
        assert!(is_rounded, "a quotient is rounded before it is aggregated or shown");
    }

    /// What the bits of a number that is [`Value::ordered`] are divided by.
    pub(crate) fn unit(&self) -> BigInt {
        match &self.form {
            Form::Ratio(ratio) => {
                self.assert_rounded();
                &ratio.unit * ratio.divisor.positive_range().0
            }
            _ => power_of_ten(self.ty.scale().unwrap_or(0)),
        }
    }

    /// A text's padded bytes, as a big-endian number.
    pub(crate) fn bytes(&self, c: &mut Circuit) -> Vec<Wire> {
        match &self.form {
            Form::Bytes(bits) => bits.clone(),
            Form::Dictionary { code, entries } => {
                let len = entries.iter().map(|entry| text(entry).len()).max().unwrap_or(0);
                lookup::list(c, code, entries.iter().map(|entry| set::padded(text(entry), len)), 8 * len)
            }
            Form::Exact { .. } | Form::Ratio(_) => unreachable!("a {:?} is not a text", self.ty),
        }
    }
}

fn ordinal(constant: &Constant) -> BigInt {
    let Constant::Number(number) = constant else { unreachable!("{constant:?} is not a number") };
    (*number).into()
}

fn text(constant: &Constant) -> &[u8] {
    let Constant::Text(text) = constant else { unreachable!("{constant:?} is not a text") };
    text.as_bytes()
}
