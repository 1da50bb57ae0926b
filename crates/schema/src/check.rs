//! Narrows the domains of a table's columns by its `CHECK` constraints.

use sqlparser::ast::{BinaryOperator, Expr};

use crate::constant::spelling;
use crate::ddl::column_number;
use crate::{Column, Domain, Rule, Table};

/// Applies one constraint: to the domains as far as they can express it, and otherwise as a [`Rule`].
/// One that is neither is refused, because a rule that is declared and not enforced would mislead.
pub(crate) fn apply(condition: &Expr, table: &mut Table) -> Result<(), String> {
    match condition {
        Expr::Nested(inner) => apply(inner, table),
        Expr::BinaryOp { left, op: BinaryOperator::And, right } => {
            apply(left, table).and_then(|()| apply(right, table))
        }
        _ => narrow(condition, table)
            .or_else(|_| {
                table.columns.iter().try_for_each(inhabited)?;
                table.rules.push(Rule::parse(condition, table)?);
                Ok(())
            })
            .map_err(|why: String| format!("CHECK ({condition}): {why}")),
    }
}

fn narrow(condition: &Expr, table: &mut Table) -> Result<(), String> {
    match condition {
        Expr::Nested(inner) => narrow(inner, table),
        Expr::BinaryOp { left, op: BinaryOperator::And, right } => {
            narrow(left, table).and_then(|()| narrow(right, table))
        }
        Expr::BinaryOp { left, op: BinaryOperator::Or, right } => match (&**left, &**right) {
            // A NULL passes a CHECK anyway, so `x IS NULL OR rule on x` is just the rule.
            (Expr::IsNull(tested), rule) | (rule, Expr::IsNull(tested)) if subject(rule) == Some(tested) => {
                narrow(rule, table)
            }
            _ => Err(unsupported()),
        },
        Expr::BinaryOp { left, op, right } if matches!(**right, Expr::Identifier(_)) => {
            compare(column(right, table)?, &mirror(op), left)
        }
        Expr::BinaryOp { left, op, right } => compare(column(left, table)?, op, right),
        Expr::Between { expr, negated: false, low, high } => {
            let column = column(expr, table)?;
            keep_range(column, ordinal(low, column)?, ordinal(high, column)?)
        }
        Expr::InList { expr, list, negated: false } => keep_list(column(expr, table)?, list),
        Expr::IsNotNull(expr) => column(expr, table).map(|column| column.nullable = false),
        _ => Err(unsupported()),
    }
}

pub(crate) fn unsupported() -> String {
    "a CHECK may only compare columns with constants or with each other, joined by AND, OR and NOT".to_owned()
}

/// The one expression that a condition compares with something, if there is just one.
fn subject(condition: &Expr) -> Option<&Expr> {
    match condition {
        Expr::Nested(inner) => subject(inner),
        Expr::BinaryOp { left, op: BinaryOperator::And, right } => {
            subject(left).filter(|&first| subject(right) == Some(first))
        }
        Expr::BinaryOp { left: expr, .. } | Expr::Between { expr, .. } | Expr::InList { expr, .. } => {
            Some(expr)
        }
        _ => None,
    }
}

fn column<'a>(expr: &Expr, table: &'a mut Table) -> Result<&'a mut Column, String> {
    let Expr::Identifier(ident) = expr else { return Err(unsupported()) };
    let number = column_number(ident, table)?;
    Ok(&mut table.columns[number])
}

fn mirror(op: &BinaryOperator) -> BinaryOperator {
    match op {
        BinaryOperator::Lt => BinaryOperator::Gt,
        BinaryOperator::LtEq => BinaryOperator::GtEq,
        BinaryOperator::Gt => BinaryOperator::Lt,
        BinaryOperator::GtEq => BinaryOperator::LtEq,
        other => other.clone(),
    }
}

fn compare(column: &mut Column, op: &BinaryOperator, constant: &Expr) -> Result<(), String> {
    let (low, high) = match op {
        BinaryOperator::Eq => return keep_list(column, std::slice::from_ref(constant)),
        BinaryOperator::Lt => (i128::MIN, ordinal(constant, column)?.saturating_sub(1)),
        BinaryOperator::LtEq => (i128::MIN, ordinal(constant, column)?),
        BinaryOperator::Gt => (ordinal(constant, column)?.saturating_add(1), i128::MAX),
        BinaryOperator::GtEq => (ordinal(constant, column)?, i128::MAX),
        _ => return Err(unsupported()),
    };
    keep_range(column, low, high)
}

fn keep_range(column: &mut Column, low: i128, high: i128) -> Result<(), String> {
    match &mut column.domain {
        Domain::Range { min, max } => (*min, *max) = (low.max(*min), high.min(*max)),
        Domain::Ordinals(list) => list.retain(|ordinal| (low..=high).contains(ordinal)),
        Domain::Strings(_) | Domain::Text { .. } => unreachable!("text has no ordinals to bound"),
    }
    inhabited(column)
}

fn keep_list(column: &mut Column, constants: &[Expr]) -> Result<(), String> {
    column.domain = if column.ty.ordinals().is_some() {
        let ordinals = constants.iter().map(|constant| ordinal(constant, column));
        Domain::Ordinals(sorted_set(ordinals, |&ordinal| column.domain.has_ordinal(ordinal))?)
    } else {
        Domain::Strings(sorted_set(constants.iter().map(spelling), |text| column.domain.has_text(text))?)
    };
    inhabited(column)
}

fn sorted_set<T: Ord>(
    values: impl Iterator<Item = Result<T, String>>,
    keep: impl Fn(&T) -> bool,
) -> Result<Vec<T>, String> {
    let values: std::collections::BTreeSet<T> = values.collect::<Result<_, _>>()?;
    Ok(values.into_iter().filter(keep).collect())
}

fn inhabited(column: &Column) -> Result<(), String> {
    let empty = match &column.domain {
        Domain::Range { min, max } => min > max,
        Domain::Ordinals(list) => list.is_empty(),
        Domain::Strings(list) => list.is_empty(),
        Domain::Text { .. } => false,
    };
    if empty { Err(format!("it leaves no value that {} could hold", column.name)) } else { Ok(()) }
}

fn ordinal(constant: &Expr, column: &Column) -> Result<i128, String> {
    let datum = column.ty.parse(&spelling(constant)?);
    datum
        .and_then(|datum| column.ty.ordinal(&datum))
        .ok_or(format!("{constant} is not of type {}", column.ty))
}
