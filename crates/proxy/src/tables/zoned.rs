//! The columns of saved tables that are a `timestamptz` in PostgreSQL, as `DATE_TRUNC` of a date is.
//!
//! Such a column holds the local times of the zone in which its table was filled. In any other zone the same moments
//! have other local times, so the column is read and filled only in that one.

use std::sync::Arc;

use trefoil_sandbox as sandbox;
use trefoil_sandbox::planning::{TableColumn, ZoneUse};
use trefoil_schema::Schema;
use trefoil_wire::Profile;

use super::{Reading, Table, legacy, quoted};
use crate::error::{BAD_QUERY, Error};
use crate::names::{self, FindColumns};
use crate::text::Text;
use crate::views::{self, View};
use crate::zone::Zone;

fn is_utc(zone: &str) -> bool {
    zone == "UTC"
}

/// Whether the table's zone or the session's `zone` may not be UTC.
fn involves_a_zone(table: &Table, zone: &str) -> bool {
    let has_times = table.columns.iter().any(|column| column.is_zoned || column.ty == "timestamp");
    has_times && !(is_utc(zone) && table.zone.as_deref().is_some_and(is_utc))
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
    let reads_zoned_time = check_reading(profile, views, query, async { Ok(schema.clone()) }, zone).await?;
    check_use(views, query, schema, zone, reads_zoned_time).await
}

/// The same, once it is known whether the query `reads_zoned_time` from a table.
async fn check_use(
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
    schema: impl Future<Output = Result<Arc<Schema>, Error>>,
    zone: &str,
) -> Result<bool, Error> {
    let is_concerned = |view: &&View| view.table.as_ref().is_some_and(|table| involves_a_zone(table, zone));
    if !views::used_by(views, query).iter().any(is_concerned) {
        return Ok(false);
    }
    let (read, mut named) = (names::read_by(views, query).await?, Vec::new());
    let between =
        read.views.iter().filter(|view| view.table.is_none()).map(|view| Text::new(&view.definition));
    let between = between.collect::<Result<Vec<_>, _>>()?;
    for View { name, table, .. } in read.views.iter().copied().filter(is_concerned) {
        let Some(table) = table else { continue };
        let takes_all = between.iter().chain([query]).any(|text| text.takes_all_columns(name));
        let may_read = |column: &TableColumn| takes_all || read.columns.contains(&column.name);
        let table = legacy::with_zones(profile, name, table.clone()).await?;
        let is_named = |&place: &usize| table.columns[place].is_zoned && may_read(&table.columns[place]);
        named.push((name, Vec::from_iter((0..table.columns.len()).filter(is_named)), table));
    }
    if named.iter().all(|(_, places, _)| places.is_empty()) {
        return Ok(false);
    }
    // A word or a `*` may be another table's. Where the planner cannot say, as in a `FIT`, it is taken for this one's.
    let last = query.statement_places().next_back().unwrap_or_default();
    let sql = views::spelled_out(views, &Text::new(&query.text[last])?, "").0;
    let bound = sandbox::run(&FindColumns { schema: schema.await?, sql }).await.ok().flatten();
    let mut reads_any = false;
    for (name, places, table) in named {
        let read = bound.as_ref().and_then(|tables| tables.get(name));
        for place in places.into_iter().filter(|place| read.is_none_or(|read| read.contains(place))) {
            check_column(name, &table, &table.columns[place], zone)?;
            reads_any = true;
        }
    }
    Ok(reads_any)
}

/// Fills a table of an unknown zone again in the session's `zone`, as a refresh does.
pub(super) async fn adopt(
    name: &str,
    table: &mut Table,
    schema: &Arc<Schema>,
    zone: &str,
) -> Result<(), Error> {
    *table = legacy::with_zoned_columns(name, table.clone(), schema).await?;
    if table.columns.iter().any(|column| column.is_zoned) {
        for change in table.changes.iter_mut().filter(|change| change.zone.is_none()) {
            check_use(&[], &Text::new(&change.part.query)?, schema, zone, false)
                .await
                .map_err(Error::without_place)?;
            change.zone = Some(zone.to_owned());
        }
    }
    table.zone = Some(zone.to_owned());
    Ok(())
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
    let own = match &table.zone {
        _ if table.is_empty() => return Ok(()),
        Some(own) if own.eq_ignore_ascii_case(zone) => return Ok(()),
        Some(own) => own,
        None => {
            let why = "has the times of a time zone that an earlier release did not note";
            let pin = table.snapshot.map_or(String::new(), |number| format!("SET snapshot = {number}; "));
            return Err(Error::new(BAD_QUERY, format!("the column \"{}\" of \"{name}\" {why}", column.name)).with_hint(format!(
                "SET TIME ZONE to the zone in which it was filled, and then write {pin}REFRESH TABLE {} KEEP SOURCES",
                quoted(name)
            )));
        }
    };
    let why = format!(
        "the column \"{}\" of \"{name}\" has the times of the time zone {own}, and the session's zone is {zone}",
        column.name
    );
    Err(Error::new(BAD_QUERY, why).with_hint(format!(
        "write SET TIME ZONE '{own}' first. A table serves in every zone if it saves such a column as a date or a timestamp"
    )))
}
