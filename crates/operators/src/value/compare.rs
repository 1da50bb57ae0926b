//! Comparing values, and the keys by which rows are sorted and matched.

use num_bigint::BigInt;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};
use trefoil_schema::calendar;
use trefoil_sql::{Comparison, Type};

use super::{Form, Set, Value};
use crate::number::Number;
use crate::{hashed_set, lookup};

impl Value {
    /// `self <comparison> other`, for two values of one type.
    pub fn compare(&self, c: &mut Circuit, comparison: Comparison, other: &Value) -> Value {
        let null = c.or(self.null, other.null);
        let truth = match comparison {
            Comparison::Eq => self.equals(c, other),
            Comparison::Ne => !self.equals(c, other),
            Comparison::Lt => self.is_less(c, other),
            Comparison::Ge => !self.is_less(c, other),
            Comparison::Gt => other.is_less(c, self),
            Comparison::Le => !other.is_less(c, self),
            Comparison::NotDistinct => {
                let equal = self.equals(c, other);
                return Value::boolean(c.dot(&[(equal, !null), (self.null, other.null)]));
            }
        };
        Value::boolean(truth).or_null(c, null)
    }

    fn equals(&self, c: &mut Circuit, other: &Value) -> Wire {
        if self.ty == Type::Double {
            let (ours, theirs) = (self.ratio(c), other.ratio(c));
            return ours.equals(c, &theirs);
        }
        let [ours, theirs] = self.comparable(c, other);
        ours.equals(c, &theirs)
    }

    /// `self < other`, where neither is NULL.
    pub(crate) fn is_less(&self, c: &mut Circuit, other: &Value) -> Wire {
        if self.ty == Type::Double {
            let (ours, theirs) = (self.ratio(c), other.ratio(c));
            return ours.is_less(c, &theirs);
        }
        let [ours, theirs] = self.comparable(c, other);
        ours.is_less(c, &theirs)
    }

    /// Two numbers in the same order as the values.
    fn comparable(&self, c: &mut Circuit, other: &Value) -> [Number; 2] {
        if self.ty != Type::Text {
            return [self.number(c), other.number(c)];
        }
        let texts = Value::unify(c, &[self.clone(), other.clone()]);
        [0, 1].map(|side| Number::unsigned(&texts[side].ordered(c).0))
    }

    /// Whether a value that is neither NULL nor a double is in `set`.
    pub(crate) fn is_in(&self, c: &mut Circuit, set: &Set) -> Wire {
        match &self.form {
            Form::Dictionary { code, entries } => {
                lookup::list(c, code, entries.iter().map(|entry| BigInt::from(set.contains(entry))), 1)[0]
            }
            Form::Bytes(bits) => lookup::evaluate(c, bits, vec![set.flips_among_texts(bits.len() / 8)])[0],
            // A date's year has half its bits.
            Form::Exact { year: Some(year), .. } if let Some(years) = set.renumbered(year_beginning_on) => {
                Value::exact(Type::Integer, year.clone()).is_in(c, &years)
            }
            Form::Exact { .. } | Form::Ratio(_) => {
                let Number { bits, low, high } = self.number(c);
                hashed_set::cheapest_test(c, &bits, set.flips_among_numbers(&low, &high))
            }
        }
    }

    /// An unsigned number in the order of the values that are not NULL, and a value like this one
    /// whose only wires, but for the NULL flag, are that number.
    ///
    /// A mean that has not been rounded yet is ordered by its count and then its sum, which serves only to break ties.
    pub(crate) fn ordered(&self, _: &mut Circuit) -> (Vec<Wire>, Value) {
        let value = self.without_derived_columns();
        let mut bits = value.wires();
        bits.pop();
        (bits, value)
    }

    /// The bits of [`Value::ordered`], zero where the value is NULL.
    pub(crate) fn zeroed(&self, c: &mut Circuit) -> Vec<Wire> {
        let (bits, value) = self.ordered(c);
        if value.is_zeroed() { bits } else { word::mask(c, !self.null, &bits) }
    }

    /// An unsigned number that ascends in this order. Equal values, and all NULLs, have equal keys.
    /// The keys of unified values compare with each other; the top bit is constant if none is NULL.
    pub fn sort_key(&self, c: &mut Circuit, descending: bool, nulls_first: bool) -> Vec<Wire> {
        let bits = self.zeroed(c).into_iter().map(|bit| bit.inverted_if(descending));
        bits.chain([self.null.inverted_if(nulls_first)]).collect()
    }

    /// Bits that are equal exactly where the values are not distinct.
    pub fn equality_key(&self, c: &mut Circuit) -> Vec<Wire> {
        self.sort_key(c, false, false)
    }

    /// The value that has `key` as its [`Value::sort_key`], so that a sort need not move both.
    pub fn with_sort_key(&self, c: &mut Circuit, key: &[Wire], descending: bool, nulls_first: bool) -> Value {
        let flip = |place: usize| if place + 1 == key.len() { nulls_first } else { descending };
        let wires: Vec<Wire> =
            key.iter().enumerate().map(|(place, bit)| bit.inverted_if(flip(place))).collect();
        self.ordered(c).1.with_wires(&wires).known_zeroed()
    }
}

fn year_beginning_on(day: &BigInt) -> Option<i32> {
    let (year, month, day) = calendar::civil(day.try_into().ok()?)?;
    ((month, day) == (1, 1)).then_some(year)
}
