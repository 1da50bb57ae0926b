//! Which values a column takes, and the types that it gives to those that have none.

use std::collections::BTreeSet;

use postgres_types::Type;
use trefoil_operators::{Heading, Kind};
use trefoil_sandbox as sandbox;
use trefoil_sandbox::planning::{Survey, TableColumn};

use super::{Reading, Table, cast, listed, readable, type_of};
use crate::error::{BAD_QUERY, DATA_EXCEPTION, Error, NOT_NULL_VIOLATION, NOT_SUPPORTED};
use crate::text::Text;
use crate::{types, views};

const INTEGERS: [(Type, u32); 3] = [(Type::INT2, 16), (Type::INT4, 32), (Type::INT8, 64)];
/// Fewer than a query may have.
const COLUMNS_AT_ONCE: usize = 200;

/// Whether a value of one type needs at most a change of its width to have the other.
pub(super) fn are_alike(one: &TableColumn, other: &TableColumn) -> bool {
    let is_integer =
        |column: &TableColumn| types::spelled(&column.ty).is_some_and(|ty| bits_of(&ty).is_some());
    type_of(one) == type_of(other) || is_integer(one) && is_integer(other)
}

fn bits_of(ty: &Type) -> Option<u32> {
    INTEGERS.into_iter().find(|(integer, _)| integer == ty).map(|(_, bits)| bits)
}

/// Only a cast that is written makes a number of a Boolean, or the reverse.
pub(crate) fn needs_cast(one: &Type, other: &Type) -> bool {
    [one, other].contains(&&Type::BOOL) && bits_of(one).or(bits_of(other)).is_some()
}

/// The places of the columns that an `INSERT` fills, if they take the values of its `query`. The table has these `headings`.
pub(super) async fn check_insertion(
    (table, headings): (&Table, &[Heading]),
    names: &[String],
    query: &str,
    reading: &Reading,
) -> Result<Vec<usize>, Error> {
    let places = places_of(table, names, reading.found.columns.len())?;
    check_cells(table, &places, query, reading).await?;
    let mut left_out = table.columns.iter().enumerate().filter(|(place, _)| !places.contains(place));
    if let Some((_, TableColumn { name, .. })) = left_out.find(|(_, column)| column.is_never_null) {
        let why = format!("the column \"{name}\" is NOT NULL, and is given no value");
        return Err(Error::new(NOT_NULL_VIOLATION, why));
    }
    for (given, &place) in reading.found.columns.iter().zip(&places) {
        let own @ TableColumn { name, is_never_null, .. } = &table.columns[place];
        check_assignable(own, given)?;
        if *is_never_null && !given.is_never_null {
            let why = format!("the column \"{name}\" is NOT NULL, and the query does not rule out a NULL");
            return Err(
                Error::new(NOT_SUPPORTED, why).with_hint("add IS NOT NULL to its WHERE, or use COALESCE")
            );
        }
    }
    if !table.is_declared && headings.iter().any(|own| matches!(own.kind, Kind::Decimal { .. })) {
        let (given, _) =
            views::describe(&[], &Text::new(&reading.sql)?, reading.schema.clone(), false).await?;
        places.iter().zip(&given).try_for_each(|(&place, given)| check_scale(&headings[place], given))?;
    }
    Ok(places)
}

fn check_assignable(own: &TableColumn, given: &TableColumn) -> Result<(), Error> {
    if types::spelled(&own.ty)
        .zip(types::spelled(&given.ty))
        .is_some_and(|(own, given)| needs_cast(&own, &given))
    {
        let why =
            format!("column \"{}\" is of type {} but expression is of type {}", own.name, own.ty, given.ty);
        return Err(Error::new(BAD_QUERY, why));
    }
    Ok(())
}

/// The same for each cell of a list, which the `reading` has only after its cast.
async fn check_cells(table: &Table, places: &[usize], list: &str, reading: &Reading) -> Result<(), Error> {
    let all = cells(list).into_iter().flatten().flat_map(|row| row.into_iter().zip(places.iter().copied()));
    let unclear =
        BTreeSet::from_iter(all.filter(|&(cell, place)| !plainly_suits(cell, &table.columns[place])));
    for some in Vec::from_iter(unclear).chunks(COLUMNS_AT_ONCE) {
        let sql = format!(
            "SELECT {}",
            listed(some.iter().enumerate().map(|(at, (cell, _))| format!("({cell}) AS c{at}")))
        );
        // A cell that names a view cannot be read by itself.
        if let Ok(Ok(found)) = sandbox::run(&Survey { schema: reading.schema.clone(), sql }).await {
            some.iter()
                .zip(&found.columns)
                .try_for_each(|(&(_, place), given)| check_assignable(&table.columns[place], given))?;
        }
    }
    Ok(())
}

/// This spares a driver's literals and parameters one more planning for each row.
fn plainly_suits(cell: &str, column: &TableColumn) -> bool {
    let Some(ty) = types::spelled(&column.ty).filter(|ty| *ty == Type::BOOL || bits_of(ty).is_some()) else {
        return true;
    };
    let mut words = Text::new(cell).map(|text| text.words()).unwrap_or_default();
    words.retain(|word| !["", "cast", "as", "null"].contains(&&**word));
    if ty == Type::BOOL {
        return !words.is_empty()
            && words.iter().all(|word| ["true", "false", "bool", "boolean"].contains(&&**word));
    }
    !cell.contains(['<', '=', '>', '~'])
        && words.iter().all(|word| types::spelled(word).is_some_and(|ty| bits_of(&ty).is_some()))
}

/// Refuses constants that are too large for their integer columns. A cast of a column does not.
pub(super) async fn check_ranges(
    table: &Table,
    targets: &[(usize, String)],
    reading: &Reading,
) -> Result<(), Error> {
    let bits = |ty: &str| bits_of(&types::spelled(ty)?);
    let columns = listed(targets.iter().map(|(place, _)| format!("c{place}")));
    for (place, given) in targets {
        let ty = &table.columns[*place].ty;
        let Some(own) = bits(ty).filter(|&own| bits(given).is_none_or(|given| given > own)) else { continue };
        let limit = 1_i128 << (own - 1);
        let is_beyond = format!("CAST(c{place} AS {ty}) NOT BETWEEN -{limit} AND {}", limit - 1);
        let sql = format!(
            "WITH part({columns}) AS TABLE ({}\n) SELECT 1 FROM part WHERE {is_beyond} LIMIT 1",
            reading.sql
        );
        if readable::check_constants(reading.schema.clone(), sql).await.is_ok_and(|rows| rows > 0) {
            return Err(Error::new(DATA_EXCEPTION, format!("{ty} out of range")));
        }
    }
    Ok(())
}

/// A `SELECT` in which each parameter that is a whole column is cast to that of the table, if it has any.
pub(crate) fn with_typed_parameters(table: &Table, names: &[String], query: &str) -> Option<String> {
    let text = Text::new(query).ok().filter(|text| text.word(0) == "select")?;
    let enclosed = format!("({}\n)", text.from(1));
    let mut items = Vec::from_iter(Text::new(&enclosed).ok()?.list(0)?.0.into_iter().map(str::to_owned));
    let mut has_any = false;
    for (at, item) in items.iter_mut().enumerate() {
        let column = match names.get(at) {
            Some(name) => table.columns.iter().find(|column| column.name == *name)?,
            None => table.columns.get(at)?,
        };
        let text = Text::new(item).ok()?;
        let is_last = text.words().contains(&"from".to_owned());
        let is_whole = text.token_count() == 1 || ["from", "where"].contains(&&*text.word(1));
        if is_whole && item.starts_with('$') {
            *item = format!("CAST({} AS {}) {}", text.between(0..1), column.ty, text.from(1));
            has_any = true;
        }
        if is_last {
            break;
        }
    }
    has_any.then(|| format!("SELECT {}", items.join(", ")))
}

pub(super) fn check_distinct(names: &[String]) -> Result<(), Error> {
    match (0..names.len()).find(|&at| names[..at].contains(&names[at])) {
        Some(at) => Err(Error::new(BAD_QUERY, format!("column \"{}\" specified more than once", names[at]))),
        None => Ok(()),
    }
}

/// The places of the columns that so many values go to.
fn places_of(table: &Table, names: &[String], values: usize) -> Result<Vec<usize>, Error> {
    check_distinct(names)?;
    let place_of = |name: &String| {
        let place = table.columns.iter().position(|column| column.name == *name);
        place.ok_or_else(|| Error::new(BAD_QUERY, format!("the table has no column \"{name}\"")))
    };
    let places: Vec<usize> = match names {
        [] => (0..values.min(table.columns.len())).collect(),
        _ => names.iter().map(place_of).collect::<Result<_, _>>()?,
    };
    if places.len() != values {
        return Err(Error::new(
            BAD_QUERY,
            format!("INSERT has {values} values for {} columns", places.len()),
        ));
    }
    Ok(places)
}

/// PostgreSQL would round, or not, by where the table's column has come from.
fn check_scale(own: &Heading, given: &Heading) -> Result<(), Error> {
    let is_exact = match (own.kind, given.kind) {
        (Kind::Decimal { scale }, Kind::Decimal { scale: theirs }) => theirs == scale,
        (Kind::Decimal { .. }, _) => false,
        _ => true,
    };
    let why =
        || format!("the column \"{}\" takes only numbers with as many decimal places as it has", own.name);
    is_exact.then_some(()).ok_or_else(|| {
        Error::new(NOT_SUPPORTED, why()).with_hint("cast them, or declare the table's columns")
    })
}

/// A list of `VALUES` with each cast to its column's type, since a quoted literal has none of its own.
pub(crate) fn with_typed_cells(
    table: &Table,
    names: &[String],
    query: &str,
) -> Result<Option<String>, Error> {
    let Some(rows) = cells(query) else { return Ok(None) };
    let typed = |row: Vec<&str>| {
        let places = places_of(table, names, row.len())?;
        let cells = row.into_iter().zip(places).map(|(cell, place)| cast(cell, &table.columns[place]));
        Ok(format!("({})", listed(cells)))
    };
    Ok(Some(format!("VALUES {}", rows.into_iter().map(typed).collect::<Result<Vec<_>, Error>>()?.join(", "))))
}

/// The rows of a query that is `VALUES` and no more.
pub(super) fn cells(sql: &str) -> Option<Vec<Vec<&str>>> {
    let text = Text::new(sql).ok().filter(|text| text.word(0) == "values")?;
    let (mut rows, mut end) = (Vec::new(), 0);
    while end == 0 || text.from(end).starts_with(',') {
        let row;
        (row, end) = text.list(end + 1)?;
        rows.push(row);
    }
    text.from(end).is_empty().then_some(rows)
}

/// Whether a query is `VALUES` and no more. The planner takes only constants there.
pub(super) fn is_list(sql: &str) -> bool {
    cells(sql).is_some()
}
