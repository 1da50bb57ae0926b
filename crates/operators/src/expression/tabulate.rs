//! An expression of values with few possibilities is a public table.
//!
//! The table is found by building the expression's own circuit on public wires, with a row for each
//! possibility. Those need no gates, so the planner can read the result.

use std::collections::BTreeMap;

use num_bigint::BigInt;
use trefoil_gates::{Circuit, Wire};
use trefoil_sql::{Arithmetic, Constant, DatePart, Function, Numeric, Scalar, Type};

use super::memo::Clear;
use super::{Evaluator, calendar};
use crate::value::numbers_of;
use crate::{Grouping, Listing, Value, lookup};

/// The most possibilities that are tried.
const MAX_ROWS: usize = 1 << 12;

/// Likewise for texts that are joined, such as the parts of a date. Those keep their order, so the table is free.
const MAX_JOINED_ROWS: usize = 1 << 15;
/// A table of numbers that changes more often than this costs more than arithmetic does.
const MAX_RUNS: usize = 64;

/// An expression's result for each possibility of its operands.
struct Tabulation {
    results: Vec<Constant>,
    faults: Vec<(&'static str, Vec<BigInt>)>,
}

impl Evaluator<'_> {
    /// An expression of one column, if it is better looked up than worked out.
    pub(super) fn tabulated(&mut self, scalar: &Scalar) -> Option<Value> {
        let is_free = match scalar {
            Scalar::Column(_) | Scalar::IsNull(_) | Scalar::Not(_) => true,
            Scalar::Call(Function::Extract(DatePart::Year | DatePart::AstronomicalYear), _) => true,
            Scalar::Arithmetic(Arithmetic::Add | Arithmetic::Subtract, _, right) => {
                right.as_number().is_some()
            }
            _ => is_scale(scalar),
        };
        let columns = scalar.columns();
        let id = *columns.first().filter(|_| !is_free && columns.len() == 1)?;
        let (has_powers, mut is_tried) = (has_powers(scalar), false);
        if has_powers && self.shuns_tables_of_powers {
            return None;
        }
        let operand = coarsest(self.c, &self.columns[&id], scalar);
        let table = self.look_up(scalar.ty(), &[operand], MAX_ROWS, has_powers, |c, operands| {
            is_tried = true;
            let columns = BTreeMap::from([(id, operands[0].clone())]);
            let mut evaluator = Evaluator::new(c, &columns, true);
            (evaluator.value(scalar), evaluator.raised)
        });
        self.shuns_tables_of_powers |= has_powers && is_tried && table.is_none();
        table
    }

    /// The top operation of `scalar`, if it takes or makes a text and its operands have few possibilities.
    pub(super) fn tabulated_text(&mut self, scalar: &Scalar, operands: &[Value]) -> Option<Value> {
        if matches!(scalar, Scalar::Compare(..))
            || scalar.ty() != Type::Text && operands[0].ty() != Type::Text
        {
            return None;
        }
        let columns = self.columns;
        let is_joined = matches!(scalar, Scalar::Call(Function::Concat, _)) && are_in_order(self.c, operands);
        self.look_up(
            scalar.ty(),
            operands,
            if is_joined { MAX_JOINED_ROWS } else { MAX_ROWS },
            false,
            |c, operands| {
                let mut evaluator = Evaluator::new(c, columns, true);
                (evaluator.apply(scalar, operands), evaluator.raised)
            },
        )
    }

    fn look_up(
        &mut self,
        ty: Type,
        operands: &[Value],
        max_rows: usize,
        has_powers: bool,
        work: impl FnOnce(&mut Circuit, &[Value]) -> (Value, super::Raised),
    ) -> Option<Value> {
        if self.is_tabulating || ty == Type::Double || Grouping::size_of(operands)? > max_rows {
            return None;
        }
        let grouping = Grouping::new(self.c, operands)?;
        let Clear(clear) = if has_powers { self.c.notes::<Clear>().clone() } else { Clear::default() };
        let Tabulation { results, faults } =
            tabulate(&mut clear.lock().unwrap_or_else(std::sync::PoisonError::into_inner), &grouping, work)?;
        let has_text = ty == Type::Text || operands[0].ty() == Type::Text;
        if !has_text && results.chunk_by(|a, b| a == b).count() > MAX_RUNS {
            return None;
        }
        for (message, rows) in faults {
            let rows = lookup::list(self.c, grouping.code(), rows.into_iter(), 1)[0];
            self.raise(message, rows);
        }
        Some(Value::from_constants(ty, &results, |outputs, width| {
            lookup::list(self.c, grouping.code(), outputs.iter().cloned(), width)
        }))
    }
}

/// Whether two texts have the order of their concatenation, since all values of the first are equally long.
fn are_in_order(c: &mut Circuit, texts: &[Value]) -> bool {
    let length = |entry: &Constant| if let Constant::Text(text) = entry { text.len() } else { 0 };
    let is_even =
        |listing: Listing| listing.entries.windows(2).all(|pair| length(&pair[0]) == length(&pair[1]));
    texts.iter().all(|text| text.null == Wire::ZERO) && texts[0].listing(c).is_some_and(is_even)
}

/// The operand of `scalar`; or, if that reads only some fields of a date, a date with fewer possibilities and the same fields.
fn coarsest(c: &mut Circuit, operand: &Value, scalar: &Scalar) -> Value {
    let (mut reads, mut of_year, mut of_month, mut of_both) = (0, 0, 0, 0);
    scalar.walk(&mut |part| match part {
        Scalar::Column(_) => reads += 1,
        Scalar::Call(function, of) if of.len() == 1 && of[0].as_column().is_some() => match function {
            Function::Extract(DatePart::Year | DatePart::AstronomicalYear)
            | Function::DateTrunc(DatePart::Year) => of_year += 1,
            Function::Extract(DatePart::Quarter | DatePart::Month) => of_month += 1,
            Function::DateTrunc(DatePart::Quarter | DatePart::Month) => of_both += 1,
            _ => {}
        },
        _ => {}
    });
    let mut dates = vec![operand.clone()];
    if operand.has_year() && of_year == reads {
        dates.push(calendar::truncate(c, operand, DatePart::Year));
    } else if operand.has_month_and_day() && of_year + of_month + of_both == reads {
        dates.extend((of_month == reads).then(|| calendar::month_of_some_year(c, operand)));
        dates.push(calendar::truncate(c, operand, DatePart::Month));
    }
    let coarsest = dates.into_iter().min_by_key(|date| date.domain_size().unwrap_or(usize::MAX));
    coarsest.expect("there is the operand").with_null(operand.null)
}

/// Whether this is the scale of a number. That comes nearly free with the number, and is often not needed.
fn is_scale(scalar: &Scalar) -> bool {
    match scalar {
        Scalar::Call(Function::Scale(_) | Function::RowScale, _) => true,
        Scalar::Call(Function::Numeric(_) | Function::QuotientText, _) => false,
        _ => scalar.ty() == Type::Integer && scalar.children().into_iter().any(is_scale),
    }
}

fn has_powers(scalar: &Scalar) -> bool {
    match scalar {
        Scalar::Call(Function::Ln | Function::Exp | Function::Power, _) => true,
        Scalar::Call(Function::Numeric(Numeric::Ln | Numeric::Log | Numeric::Exp | Numeric::Power), _) => {
            true
        }
        _ => scalar.children().into_iter().any(has_powers),
    }
}

fn tabulate(
    clear: &mut Circuit,
    grouping: &Grouping,
    work: impl FnOnce(&mut Circuit, &[Value]) -> (Value, super::Raised),
) -> Option<Tabulation> {
    let rows = grouping.size();
    let operands = grouping.keys(clear);
    let (result, raised) = work(clear, &operands);
    let fault = |(message, wire): (&'static str, Wire)| {
        Some((message, numbers_of(&clear.public_planes(&[wire], rows)?, 0..rows)))
    };
    let faults = raised.into_iter().map(fault).collect::<Option<_>>()?;
    Some(Tabulation { results: result.constants(clear, rows, 0..rows)?, faults })
}
