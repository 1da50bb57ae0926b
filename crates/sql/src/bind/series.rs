//! Table functions of constants, written out as VALUES.

use datafusion_common::arrow::compute::kernels::cast_utils::parse_interval_month_day_nano;
use trefoil_schema::Datum;
use trefoil_schema::calendar::{LAST_DAY, civil, day_of, parse_date};

use super::*;

const MAX_ROWS: usize = 10_000;

/// The rows of `generate_series`, of integers or of dates.
pub(super) fn series(arguments: &[FunctionArg]) -> Option<Box<Query>> {
    let rows = integers(arguments).or_else(|| dates(arguments))?;
    let text = (1..=MAX_ROWS).contains(&rows.len()).then(|| format!("VALUES ({})", rows.join("), (")))?;
    crate::syntax_tree(&text).ok().map(Box::new)
}

/// The rows of `UNNEST(ARRAY[...])`.
pub(super) fn elements(arrays: &[Expr]) -> Option<Box<Query>> {
    let [Expr::Array(Array { elem: elements, .. })] = arrays else { return None };
    let mut query = crate::syntax_tree("VALUES (NULL)").ok().filter(|_| !elements.is_empty())?;
    let SetExpr::Values(values) = &mut *query.body else { return None };
    values.rows = vec![values.rows[0].clone(); elements.len()];
    values.rows.iter_mut().zip(elements).for_each(|(row, element)| row[0] = element.clone());
    Some(Box::new(query))
}

/// `SELECT UNNEST(...)` and `SELECT generate_series(...)`, with nothing else, read the function as a table.
pub(super) fn move_to_from(select: &mut Select) {
    let ([], [SelectItem::UnnamedExpr(item) | SelectItem::ExprWithAlias { expr: item, .. }]) =
        (&select.from[..], &mut select.projection[..])
    else {
        return;
    };
    let name = heading(item);
    if matches!(item, Expr::Function(_))
        && ["unnest", "generate_series"].contains(&name.as_str())
        && let Ok(query) = crate::syntax_tree(&format!("SELECT 1 FROM {item}"))
        && let SetExpr::Select(moved) = *query.body
    {
        (select.from, *item) = (moved.from, Expr::Identifier(quoted(&name, item.span())));
    }
}

fn integers(arguments: &[FunctionArg]) -> Option<Vec<String>> {
    let numbers: Vec<i32> =
        arguments.iter().map(|argument| argument.to_string().parse().ok()).collect::<Option<_>>()?;
    let (first, last, step) = match numbers[..] {
        [first, last] => (first, last, 1),
        [first, last, step] if step > 0 => (first, last, step as usize),
        _ => return None,
    };
    Some((first..=last).step_by(step).take(MAX_ROWS + 1).map(|value| value.to_string()).collect())
}

fn dates(arguments: &[FunctionArg]) -> Option<Vec<String>> {
    let texts: Vec<String> = arguments
        .iter()
        .map(|argument| match argument {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(argument)) => spelled(argument),
            _ => None,
        })
        .collect::<Option<_>>()?;
    let [first, last, step] = &texts[..] else { return None };
    let (first, last, step) =
        (parse_date(first)?, parse_date(last)?, parse_interval_month_day_nano(step).ok()?);
    if step.nanoseconds != 0 || step.months.min(step.days) < 0 || step.months.max(step.days) == 0 {
        return None;
    }
    // Each step starts from the one before, so a day that a short month cut stays cut.
    let next = |&day: &i32| {
        let (year, month, day) = civil(day)?;
        let months = (year * 12 + month as i32 - 1).checked_add(step.months)?;
        let moved = (1..=day).rev().find_map(|day| day_of(months / 12, months as u32 % 12 + 1, day))?;
        moved.checked_add(step.days)
    };
    let days = std::iter::successors(Some(first), next).take_while(|&day| day <= last.min(LAST_DAY));
    Some(days.take(MAX_ROWS + 1).map(|day| format!("DATE '{}'::timestamp", Datum::Date(day))).collect())
}

/// The text of a constant date or interval.
fn spelled(constant: &Expr) -> Option<String> {
    match constant {
        Expr::Value(value) | Expr::TypedString(TypedString { value, .. }) => match &value.value {
            Value::SingleQuotedString(text) | Value::Number(text, _) => Some(text.clone()),
            _ => None,
        },
        Expr::Cast { expr, .. } => spelled(expr),
        Expr::Interval(Interval { value, leading_field: None, .. }) => spelled(value),
        Expr::Interval(Interval { value, leading_field: Some(unit), last_field: None, .. }) => {
            Some(format!("{} {unit}", spelled(value)?))
        }
        _ => None,
    }
}
