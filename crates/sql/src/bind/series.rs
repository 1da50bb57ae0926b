//! Table functions of constants, written out as VALUES.

use trefoil_schema::Datum;
use trefoil_schema::calendar::{LAST_DAY, civil, day_of, parse_date};

use super::*;

const MAX_ROWS: usize = 10_000;

/// The rows of `generate_series`, of integers or of dates.
pub(super) fn series(arguments: &[FunctionArg]) -> Option<Box<Query>> {
    let arguments: Vec<&Expr> = arguments.iter().map(function::plain_argument).collect::<Option<_>>()?;
    if let Some(unbound) = parameters::series(&arguments) {
        return Some(unbound);
    }
    if arguments
        .iter()
        .all(|it| matches!(bare(it), Expr::Value(it) if constants::quoted_text(&it.value).is_some()))
    {
        return None;
    }
    let rows = integers(&arguments).or_else(|| dates(&arguments))?;
    let text = (1..=MAX_ROWS).contains(&rows.len()).then(|| format!("VALUES ({})", rows.join("), (")))?;
    crate::syntax_tree(&text).ok().map(Box::new)
}

/// The rows of `UNNEST(ARRAY[...])`.
pub(super) fn elements(arrays: &[Expr]) -> Option<Box<Query>> {
    let [array] = arrays else { return None };
    let elements =
        arrays::elements(array).filter(|_| arrays::has_type(array) && !constants::is_null(array))?;
    let mut query = crate::syntax_tree("VALUES (NULL)").ok().filter(|_| !elements.is_empty())?;
    let SetExpr::Values(values) = &mut *query.body else { return None };
    values.rows = vec![values.rows[0].clone(); elements.len()];
    values.rows.iter_mut().zip(elements).for_each(|(row, element)| row[0] = element);
    Some(Box::new(query))
}

impl Binder<'_> {
    /// `SELECT UNNEST(...)` and `SELECT generate_series(...)`, with nothing else, read the function as a table.
    pub(super) fn move_series_to_from(&self, select: &mut Select) -> Result<()> {
        // The rest of the query cannot name the table, since PostgreSQL has none.
        const HIDDEN: &str = "moved series";
        let (item, alias) = match (&select.from[..], &select.projection[..]) {
            ([], [SelectItem::UnnamedExpr(item)]) => (item, None),
            ([], [SelectItem::ExprWithAlias { expr, alias }]) => (expr, Some(alias.clone())),
            _ => return Ok(()),
        };
        let Expr::Function(function) = item else { return Ok(()) };
        let name = self.simple_name(&function.name, "pg_catalog")?;
        if ["unnest", "generate_series"].contains(&name.as_str())
            && synonyms::is_bare(function)
            && let Ok(query) = crate::syntax_tree(&format!("SELECT 1 FROM {item} \"{HIDDEN}\""))
            && let SetExpr::Select(moved) = *query.body
        {
            let expr = Expr::Identifier(quoted(HIDDEN, item.span()));
            let alias = alias.unwrap_or_else(|| quoted(&name, item.span()));
            (select.from, select.projection) = (moved.from, vec![SelectItem::ExprWithAlias { expr, alias }]);
        }
        Ok(())
    }
}

fn integers(arguments: &[&Expr]) -> Option<Vec<String>> {
    let (numbers, are_big): (Vec<i64>, Vec<bool>) =
        arguments.iter().map(|argument| constants::whole_number(argument)).collect::<Option<_>>()?;
    let cast = if are_big.contains(&true) { "::bigint" } else { "" };
    let (first, last, step) = match numbers[..] {
        [first, last] => (first, last, 1),
        [first, last, step] if step > 0 => (first, last, step as usize),
        _ => return None,
    };
    Some((first..=last).step_by(step).take(MAX_ROWS + 1).map(|value| format!("{value}{cast}")).collect())
}

fn dates(arguments: &[&Expr]) -> Option<Vec<String>> {
    let [first, last, step] = arguments else { return None };
    let (first, last) = (parse_date(&constants::date(first)?)?, parse_date(&constants::date(last)?)?);
    let step = crate::interval::Interval::parse(&constants::interval(step)?).ok()?;
    if step.micros != 0 || step.months.min(step.days) < 0 || step.months.max(step.days) == 0 {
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
