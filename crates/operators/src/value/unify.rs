//! Bringing values of one type to one encoding, and choosing between them.

use std::collections::BTreeSet;
use std::sync::Arc;

use num_bigint::BigInt;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};
use trefoil_sql::{Constant, Type};

use super::{Form, Set, Value};
use crate::lookup;
use crate::number::{Number, Ratio};

impl Value {
    /// The same values, all of one type, in one encoding: their wires mean the same.
    pub fn unify(c: &mut Circuit, values: &[Value]) -> Vec<Value> {
        // A NULL constant has no values to make room for.
        let known: Vec<&Value> = values.iter().filter(|value| value.null != Wire::ONE).collect();
        let known = if known.is_empty() { values.iter().take(1).collect() } else { known };
        let sets: Option<Vec<Set>> = known.iter().map(|value| value.possible.as_deref().cloned()).collect();
        let possible = sets.map(|sets| Arc::new(Set::shared_by(&sets, 1)));
        let forms = common_forms(c, &known);
        let mut unified = known.iter().zip(&forms).map(|(value, form)| Value {
            possible: possible.clone(),
            unrestricted: None,
            zeroed: if value.form == *form { value.zeroed } else { Wire::ZERO },
            ..Value::new(known[0].ty, form.clone())
        });
        let blank = unified.clone().next().map(|value| value.map_wires(|_| Wire::ZERO));
        let unify = |value: &Value| {
            let form = if value.null == Wire::ONE { blank.clone() } else { unified.next() };
            Value { null: value.null, ..form.expect("every value has a form") }
        };
        values.iter().map(unify).collect()
    }

    /// `one` where `choice` is set, and `zero` elsewhere.
    pub fn choose(c: &mut Circuit, choice: Wire, one: &Value, zero: &Value) -> Value {
        Value::select(c, &[(choice, one.clone())], zero)
    }

    /// The value whose flag is set, or `otherwise` if none is. At most one may be.
    pub fn select(c: &mut Circuit, choices: &[(Wire, Value)], otherwise: &Value) -> Value {
        let mut choices: Vec<(Wire, Value)> = choices.to_vec();
        let any = c.xor_all(&choices.iter().map(|choice| choice.0).collect::<Vec<_>>());
        choices.push((!any, otherwise.clone()));
        let (flags, values): (Vec<Wire>, Vec<Value>) =
            choices.into_iter().filter(|choice| choice.0 != Wire::ZERO).unzip();
        let values = Value::unify(c, &values);
        let last = values[values.len() - 1].wires();
        let changes: Vec<Vec<Wire>> =
            values.iter().map(|value| word::xor(c, &value.wires(), &last)).collect();
        let change =
            word::select(c, &flags.into_iter().zip(changes.iter().map(|x| &x[..])).collect::<Vec<_>>());
        let chosen = values[0].with_wires(&word::xor(c, &last, &change));
        if values.iter().all(Value::is_zeroed) { chosen.known_zeroed() } else { chosen }
    }

    /// The code and the entries of a dictionary, or of a constant.
    fn as_dictionary(&self) -> Option<(&[Wire], Arc<[Constant]>)> {
        match &self.form {
            Form::Dictionary { code, entries } => Some((code, entries.clone())),
            Form::Exact { number, .. } if self.ty != Type::Boolean => {
                Some((&[], [Constant::Number(number.as_constant()?.try_into().ok()?)].into()))
            }
            _ => None,
        }
    }
}

fn common_forms(c: &mut Circuit, values: &[&Value]) -> Vec<Form> {
    if values.len() <= 1 {
        return values.iter().map(|value| value.form.clone()).collect();
    }
    if let Some(dictionaries) = values.iter().map(|value| value.as_dictionary()).collect::<Option<Vec<_>>>() {
        return common_dictionary(c, &dictionaries);
    }
    match values[0].ty {
        Type::Text => {
            let texts: Vec<Vec<Wire>> = values.iter().map(|value| value.bytes(c)).collect();
            let width = texts.iter().map(Vec::len).max().unwrap_or(0);
            texts
                .into_iter()
                .map(|bits| Form::Bytes([vec![Wire::ZERO; width - bits.len()], bits].concat()))
                .collect()
        }
        Type::Double => {
            let ratios: Vec<Ratio> = values.iter().map(|value| value.ratio(c)).collect();
            Ratio::unify(c, &ratios).into_iter().map(Form::Ratio).collect()
        }
        _ => common_numbers(c, values),
    }
}

fn common_dictionary(c: &mut Circuit, dictionaries: &[(&[Wire], Arc<[Constant]>)]) -> Vec<Form> {
    let all: BTreeSet<&Constant> = dictionaries.iter().flat_map(|(_, entries)| entries.iter()).collect();
    let entries: Arc<[Constant]> = all.into_iter().cloned().collect();
    let recode = |(code, own): &(&[Wire], Arc<[Constant]>)| {
        let place = |entry| BigInt::from(entries.partition_point(|other| other < entry));
        let code = lookup::list(c, code, own.iter().map(place), word::bits_for(entries.len() as u128 - 1));
        Form::Dictionary { code, entries: entries.clone() }
    };
    dictionaries.iter().map(recode).collect()
}

fn common_numbers(c: &mut Circuit, values: &[&Value]) -> Vec<Form> {
    let numbers: Vec<Number> = values.iter().map(|value| value.number(c)).collect();
    let numbers = Number::unify(c, &numbers);
    let years = values.iter().map(|value| match &value.form {
        Form::Exact { year, .. } => year.clone(),
        _ => None,
    });
    let years = years.collect::<Option<Vec<_>>>().map(|years| Number::unify(c, &years));
    let mut years = years.into_iter().flatten();
    let months = values.iter().map(|value| match &value.form {
        Form::Exact { month_and_day, .. } if !month_and_day.is_empty() => Some(month_and_day.clone()),
        _ => None,
    });
    let mut months = months.collect::<Option<Vec<_>>>().into_iter().flatten();
    let form =
        |number| Form::Exact { number, year: years.next(), month_and_day: months.next().unwrap_or_default() };
    numbers.into_iter().map(form).collect()
}
