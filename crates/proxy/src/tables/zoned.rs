//! The columns of saved tables that are a `timestamptz` in PostgreSQL, as `DATE_TRUNC` of a date is.
//!
//! Such a column holds the local times of the zone in which its table was filled. In any other zone the same moments
//! have other local times, so the column is read and filled only in that one.

use std::sync::Arc;

use trefoil_sandbox::planning::{TableColumn, ZoneUse};
use trefoil_schema::Schema;
use trefoil_wire::Profile;

use super::{Reading, Table, legacy};
use crate::error::{BAD_QUERY, Error};
use crate::text::Text;
use crate::views::{self, View};
use crate::zone::Zone;

fn is_utc(zone: &str) -> bool {
    zone == "UTC"
}

/// Whether the table's zone or the session's `zone` is not UTC.
fn involves_a_zone(table: &Table, zone: &str) -> bool {
    !is_utc(zone) || !table.zone.as_deref().is_none_or(is_utc)
}

/// Whether [`check_query`] could find anything. It costs no planning.
pub(crate) fn may_matter(views: &[View], query: &Text<'_>, zone: &str) -> bool {
    let tables = || views::used_by(views, query).into_iter().flat_map(|view| &view.table);
    let has_call = || {
        let sql = views::spelled_out(views, query, "").0.to_lowercase();
        ["trunc", "series", "age", "to_char"].iter().any(|name| sql.contains(name))
    };
    (!is_utc(zone) || tables().any(|table| involves_a_zone(table, zone))) && has_call()
}

/// Refuses a query whose answer could be another in PostgreSQL in this `zone`. Returns what is left to [`Zone::check_answer`].
pub(crate) async fn check_query(
    profile: &Profile,
    views: &[View],
    query: &Text<'_>,
    schema: &Arc<Schema>,
    zone: &str,
) -> Result<ZoneUse, Error> {
    let reads_zoned_time = check_reading(profile, views, query, zone).await?;
    check_use(views, query, schema, zone, reads_zoned_time).await
}

/// The same, once it is known whether the query `reads_zoned_time` from a table.
pub(super) async fn check_use(
    views: &[View],
    query: &Text<'_>,
    schema: &Arc<Schema>,
    zone: &str,
    reads_zoned_time: bool,
) -> Result<ZoneUse, Error> {
    if is_utc(zone) {
        return Ok(ZoneUse::default());
    }
    let mut zone_use = views::describe(views, query, schema.clone(), false).await?.1;
    zone_use.makes_zoned_time |= reads_zoned_time;
    Zone::named(zone).check_query(&zone_use).map(|()| zone_use)
}

/// Refuses a query that may read a column of another `zone`. Returns whether it may read one of this zone, if that is not UTC.
pub(crate) async fn check_reading(
    profile: &Profile,
    views: &[View],
    query: &Text<'_>,
    zone: &str,
) -> Result<bool, Error> {
    let (used, mut reads_any) = (views::used_by(views, query), false);
    for View { name, table, .. } in &used {
        let Some(table) = table.as_ref().filter(|table| involves_a_zone(table, zone)) else { continue };
        let between = used.iter().filter(|view| view.table.is_none()).map(|view| Text::new(&view.definition));
        let between = between.collect::<Result<Vec<_>, _>>()?;
        let may_read = |column: &TableColumn| {
            between
                .iter()
                .chain([query])
                .any(|text| text.takes_all_columns(name) || text.words().contains(&column.name))
        };
        let table = legacy::with_zones(profile, name, table.clone()).await?;
        for column in table.columns.iter().filter(|column| column.is_zoned && may_read(column)) {
            check_column(name, &table, column, zone)?;
            reads_any = true;
        }
    }
    Ok(reads_any)
}

/// Refuses rows for these `places` of a table, if it would mix two zones, or if giving or taking a zone could move a time.
pub(super) fn check_insertion(
    name: &str,
    table: &Table,
    places: &[usize],
    rows: &Reading,
    zone: &str,
) -> Result<(), Error> {
    for column in table.columns.iter().filter(|column| column.is_zoned) {
        check_column(name, table, column, zone)?;
    }
    let mut zone_use = rows.zone_use.clone();
    for (given, own) in rows.found.columns.iter().zip(places.iter().map(|&place| &table.columns[place])) {
        zone_use.reads_hours |= given.is_zoned && !own.is_zoned && own.ty != "date";
        if own.is_zoned && !given.is_zoned {
            zone_use.makes_zoned_time = true;
            zone_use.counts_hours |= zone_use.has_time_of_day;
        }
    }
    Zone::named(zone).check_query(&zone_use)
}

fn check_column(name: &str, table: &Table, column: &TableColumn, zone: &str) -> Result<(), Error> {
    let Some(own) =
        table.zone.as_ref().filter(|own| !own.eq_ignore_ascii_case(zone) && !table.parts.is_empty())
    else {
        return Ok(());
    };
    let why = format!(
        "the column \"{}\" of \"{name}\" has the times of the time zone {own}, and the session's zone is {zone}",
        column.name
    );
    Err(Error::new(BAD_QUERY, why).with_hint(format!(
        "write SET TIME ZONE '{own}' first. A table serves in every zone if it saves such a column as a date or a timestamp"
    )))
}
