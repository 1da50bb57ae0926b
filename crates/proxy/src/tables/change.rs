//! Makes, fills and drops saved tables.

use std::collections::BTreeSet;
use std::sync::Arc;

use tokio::task::block_in_place;
use trefoil_client::query::Progress;
use trefoil_client::retention::RetentionClient;
use trefoil_client::upload::Failure;
use trefoil_operators::{Heading, Kind};
use trefoil_sandbox::planning::TableColumn;
use trefoil_schema::Schema;

use super::statement::{Create, Statement};
use super::{
    Leases, Part, Reading, Shares, Table, assignment, cast, dropped, leases, legacy, lineage, listed,
    readable, refresh, type_of, under_extract, zoned,
};
use crate::error::{
    BAD_QUERY, DUPLICATE_TABLE, Error, NOT_NULL_VIOLATION, NOT_SUPPORTED, UNDEFINED_OBJECT, UNDEFINED_TABLE,
};
use crate::session::{Network, Outcome, read_only, schema_of};
use crate::settings::Settings;
use crate::sources;
use crate::text::Text;
use crate::today::Dates;
use crate::views::{self, View, Views};

/// One session's saved tables.
pub struct Tables<'a> {
    pub network: &'a Network,
    pub views: &'a Views,
    pub leases: &'a Leases,
    pub shares: &'a Shares,
    pub settings: Settings,
    /// The tables that the session sees.
    pub schema: Arc<Schema>,
}

impl Tables<'_> {
    /// Returns the command's tag. It has no number of rows, since that is secret.
    pub async fn run(
        &self,
        statement: Statement<'_>,
        progress: impl FnMut(Progress),
    ) -> Result<Outcome, Error> {
        let tag = match statement {
            Statement::Create(create) => {
                let tag = match create.query {
                    _ if create.is_extract => "CREATE EXTRACT",
                    Some(_) => "CREATE TABLE AS",
                    None => "CREATE TABLE",
                };
                let lasting = (!create.is_temporary && !create.is_extract).then(|| create.name.clone());
                match (self.create(create, progress).await, lasting) {
                    (Err(error), Some(name)) => Err(self.with_way_back(&name, error)),
                    (created, _) => created.map(|()| tag),
                }
            }
            Statement::Insert { name, columns, query } => {
                let inserted = self.insert(&name, &columns, query).await;
                inserted.map(|()| "INSERT").map_err(|error| self.with_way_back(&name, error))
            }
            Statement::Delete { name, condition: None } => {
                self.truncate(self.own(&name)?).await.map(|()| "DELETE")
            }
            Statement::Delete { name, condition: Some(condition) } => {
                self.delete(&name, condition).await.map(|()| "DELETE")
            }
            Statement::Refresh { names, keeps_sources, tag } => {
                self.refresh(names, keeps_sources).await.map(|()| tag)
            }
            Statement::Repair => return self.repair().await,
            Statement::DropExtract { names, is_optional } => {
                for name in BTreeSet::from_iter(names) {
                    match self.own_extract(&name) {
                        Err(error) if is_optional && error.code == UNDEFINED_OBJECT => {}
                        extract => {
                            self.shares.doubt(&extract?);
                            block_in_place(|| self.views.remove(&name, &self.schema))?;
                        }
                    }
                }
                Ok("DROP EXTRACT")
            }
            Statement::Revert(name) => self.revert(&name).await.map(|()| "REVERT TABLE"),
            Statement::Index(name) => self.own(&name).map(|_| "CREATE INDEX"),
            Statement::Truncate(names) => {
                for name in names {
                    self.truncate(self.own(&name)?).await?;
                }
                Ok("TRUNCATE TABLE")
            }
            Statement::Drop { names, is_optional } => {
                // A repeated name would find the table that the dropped one hid.
                let mut seen = BTreeSet::new();
                for name in &names {
                    if !seen.insert(name) {
                        continue;
                    }
                    match self.own(name) {
                        Err(error) if is_optional && error.code == UNDEFINED_TABLE => {}
                        own => {
                            let (old, _) = own?;
                            let is_lasting = !self.views.is_temporary(name);
                            block_in_place(|| self.views.remove(name, &self.schema))?;
                            self.shares.doubt(&old);
                            if is_lasting {
                                self.views.in_draft(|draft| dropped::add(&mut draft.dropped, old));
                            }
                        }
                    }
                }
                Ok("DROP TABLE")
            }
        };
        tag.map(Outcome::Done)
    }

    fn with_way_back(&self, name: &str, error: Error) -> Error {
        dropped::with_way_back(&self.network.notes, self.views, name, error)
    }

    pub(super) async fn truncate(&self, (old, table): (View, Table)) -> Result<(), Error> {
        let empty = self.view_of(&old.name, Table { parts: Vec::new(), ..table.without_snapshot() }).await?;
        self.replace(&old, View { columns: old.columns.clone(), ..empty })
    }

    /// Fails unless the table is still the `old` one that the statement has read.
    pub(super) fn replace(&self, old: &View, new: View) -> Result<(), Error> {
        self.views.replace_table(old, new, None).map(|()| self.shares.doubt(old))
    }

    pub fn own(&self, name: &str) -> Result<(View, Table), Error> {
        let (view, table) = self.own_or_extract(name)?;
        if view.is_extract() {
            return Err(Error::new(BAD_QUERY, format!("\"{name}\" is an extract, and not a table"))
                .with_hint("an extract takes REFRESH EXTRACT and DROP EXTRACT"));
        }
        Ok((view, table))
    }

    pub(super) fn own_or_extract(&self, name: &str) -> Result<(View, Table), Error> {
        match self.views.all()?.into_iter().find(|view| view.name == name) {
            Some(view) => match view.table.clone() {
                Some(table) => Ok((view, table)),
                None => Err(Error::new(BAD_QUERY, format!("\"{name}\" is a view, and not a table"))),
            },
            None if self.schema.all_tables().any(|table| table.name == name) => Err(read_only()),
            None => Err(Error::new(UNDEFINED_TABLE, format!("table \"{name}\" does not exist"))),
        }
    }

    /// The same for a statement that changes its definition, which must keep each column's type.
    pub(super) async fn own_with_zones(&self, name: &str) -> Result<(View, Table), Error> {
        let (view, table) = self.own(name)?;
        Ok((view, legacy::with_zones(&self.network.profile, name, table).await?))
    }

    async fn create(&self, create: Create<'_>, progress: impl FnMut(Progress)) -> Result<(), Error> {
        let Create {
            name,
            is_extract,
            replaces,
            is_temporary,
            is_optional,
            columns,
            max_rows,
            query,
            with_data,
        } = create;
        if replaces && is_optional {
            return Err(Error::new(BAD_QUERY, "write either OR REPLACE or IF NOT EXISTS"));
        }
        let is_alike =
            |old: &View| old.is_extract() == is_extract && self.views.is_temporary(&name) == is_temporary;
        let old = replaces.then(|| self.own_or_extract(&name).ok()).flatten().map(|it| it.0).filter(is_alike);
        old.iter().for_each(|old| self.shares.doubt(old));
        let free = self.views.check_free(&name, &self.schema);
        let is_hiding = old.as_ref().is_some_and(View::is_hiding)
            || is_temporary
                && !self.views.is_temporary(&name)
                && free.as_ref().is_err_and(|error| error.code == DUPLICATE_TABLE);
        match free {
            _ if is_hiding || old.is_some() => {}
            // A script would take a temporary table for its lasting one.
            Err(error)
                if is_optional
                    && error.code == DUPLICATE_TABLE
                    && is_temporary == self.views.is_temporary(&name)
                    && is_extract == self.own_extract(&name).is_ok() =>
            {
                return Ok(());
            }
            checked => checked?,
        }
        let (snapshot, digest, join_rows, parts, steps) = Default::default();
        let mut table = Table {
            snapshot,
            digest,
            max_rows,
            is_extract,
            is_set: false,
            join_rows,
            columns,
            is_declared: query.is_none(),
            is_hiding,
            zone: Some(self.settings.zone_name()),
            parts,
            steps,
            is_blank: true,
            marks_temporary_sources: true,
            predecessor: None,
        };
        let mut is_on_newest = false;
        if let Some(query) = query {
            let reading = self.read(query).await?;
            is_on_newest = reading.snapshot.or(self.settings.snapshot()).is_none();
            if table.columns.len() > reading.found.columns.len() {
                return Err(Error::new(BAD_QUERY, "too many column names were specified"));
            }
            let mut names = std::mem::take(&mut table.columns).into_iter().map(|column| column.name);
            table.columns = Vec::from_iter(reading.found.columns.iter().cloned().map(|given| TableColumn {
                name: names.next().unwrap_or(given.name),
                is_never_null: false,
                ..given
            }));
            let reading = if is_extract { self.of_extract(reading, &mut table).await? } else { reading };
            if with_data {
                let targets = table.own_targets();
                self.add(&mut table, reading, targets, is_temporary).await?;
            }
        }
        check_distinct(&Vec::from_iter(table.columns.iter().map(|column| column.name.clone())))?;
        let chosen = table.snapshot.filter(|_| is_on_newest);
        match (self.stored(&name, table, progress).await, chosen) {
            // A withdrawal has erased it since, which is no fault of the statement's.
            (Err(error), Some(number))
                if error.code == BAD_QUERY
                    && error.message.contains(&format!("snapshot {number} "))
                    && RetentionClient::new(&self.network.profile)?.is_replaced(number).await? =>
            {
                Err(Failure::Unavailable(format!(
                    "the newest snapshot has just changed; try again: {}",
                    error.message
                ))
                .into())
            }
            (view, _) => match old {
                Some(old) => self.supersede(old, view?),
                None => self.views.add_table(view?, is_temporary),
            },
        }
    }

    /// As to drop the `old` table and make a `new` one, but the views that read it stay.
    fn supersede(&self, old: View, new: View) -> Result<(), Error> {
        block_in_place(|| self.views.replace_table(&old, new, Some(&self.schema)))?;
        if !old.is_extract() && !self.views.is_temporary(&old.name) {
            self.views.in_draft(|draft| dropped::add(&mut draft.dropped, old));
        }
        Ok(())
    }

    /// A new table, which is in shares if it has `max_rows`.
    async fn stored(&self, name: &str, table: Table, progress: impl FnMut(Progress)) -> Result<View, Error> {
        let view = self.view_of(name, table).await?;
        if let Some(sql) = view.storing().filter(|_| !self.views.is_rehearsal()) {
            self.shares.doubt(&view);
            let stored =
                trefoil_client::query::run(&self.network.profile, &sql, view.snapshot(), progress).await;
            stored.map_err(|error| Error::of_query(error, usize::MAX, ""))?;
        }
        Ok(view)
    }

    pub(super) async fn keep(
        &self,
        table: &mut Table,
        number: u64,
        may_be_later: bool,
        is_temporary: bool,
    ) -> Result<(), Error> {
        match self.views.is_rehearsal() {
            true => leases::rehearse(&self.network.profile, table, number).await,
            false => {
                self.leases.keep(self.network, self.views, table, number, may_be_later, is_temporary).await
            }
        }
    }

    async fn insert(&self, name: &str, names: &[String], query: &str) -> Result<(), Error> {
        let (old, mut table) = self.own_with_zones(name).await?;
        let reading = match with_typed_cells(&table, names, query)? {
            Some(typed) => self.read(&typed).await.map_err(Error::without_place)?,
            None => self.read_to_change(name, query).await?,
        };
        let places = places_of(&table, names, reading.found.columns.len())?;
        assignment::check_cells(&table, &places, query, &reading).await?;
        let mut left_out = table.columns.iter().enumerate().filter(|(place, _)| !places.contains(place));
        if let Some((_, TableColumn { name, .. })) = left_out.find(|(_, column)| column.is_never_null) {
            return Err(Error::new(
                NOT_NULL_VIOLATION,
                format!("the column \"{name}\" is NOT NULL, and is given no value"),
            ));
        }
        let mut targets = Vec::new();
        for (source, &place) in reading.found.columns.iter().zip(&places) {
            let TableColumn { name, is_never_null, .. } = &table.columns[place];
            assignment::check_assignable(&table.columns[place], source)?;
            if *is_never_null && !source.is_never_null {
                let why =
                    format!("the column \"{name}\" is NOT NULL, and the query does not rule out a NULL");
                return Err(
                    Error::new(NOT_SUPPORTED, why).with_hint("add IS NOT NULL to its WHERE, or use COALESCE")
                );
            }
            targets.push((place, type_of(source)));
        }
        zoned::check_insertion(name, &table, &places, &reading, &self.settings.zone_name())?;
        if !table.is_declared {
            let (given, _) =
                views::describe(&[], &Text::new(&reading.sql)?, reading.schema.clone(), false).await?;
            places
                .iter()
                .zip(&given)
                .try_for_each(|(&place, given)| check_scale(&old.columns[place], given))?;
        }
        let before = table.clone();
        self.add(&mut table, reading, targets, self.views.is_temporary(name)).await?;
        table.note_insertion(&before);
        // To plan all rows again for each one more would take quadratic time.
        let new = match table.parts.len() == before.parts.len()
            && cells(query).is_some_and(|rows| rows.len() == 1)
        {
            true => View {
                definition: readable::sendable(table.definition(name))?,
                table: Some(table),
                ..old.clone()
            },
            false => self.view_of(name, table).await?,
        };
        self.replace(&old, new)
    }

    async fn read(&self, query: &str) -> Result<Reading, Error> {
        self.read_among(self.views.all()?, query).await
    }

    /// A query that will be a part of the table `name`. The table's earlier rows are then no stored table of their own:
    /// they have no shares, and need not fit `max_rows`.
    pub(super) async fn read_to_change(&self, name: &str, query: &str) -> Result<Reading, Error> {
        let mut views = self.views.all()?;
        if let Some(View { definition, table: Some(table), .. }) =
            views.iter_mut().find(|view| view.name == name)
        {
            table.max_rows = None;
            *definition = table.definition(name);
        }
        self.read_among(views, query).await
    }

    /// The session's extract becomes a part of the query only if that reads a table under it. A list of codes has no snapshot.
    async fn read_among(&self, views: Vec<View>, query: &str) -> Result<Reading, Error> {
        if let Some(extract) = self.settings.extract().filter(|_| cells(query).is_none()) {
            let reading = self.read_dated(under_extract(views.clone(), Some(extract))?, query).await?;
            if reading.found.saved.iter().any(|name| name == extract) {
                return Ok(reading);
            }
        }
        self.read_dated(views, query).await
    }

    /// A table has the date of the day on which it was filled.
    async fn read_dated(&self, views: Vec<View>, query: &str) -> Result<Reading, Error> {
        let views = lineage::marked(views, self.views);
        // A list of constants needs no word from the parties.
        let known = cells(query).map(|_| &self.schema);
        let marked = refresh::with_dates_marked(&lineage::unlike_copies(query)?)?;
        let dated = Dates::in_session(&self.settings, &marked).0;
        let reading = Reading::of(
            &self.network.profile,
            &views,
            &Text::new(&dated)?,
            (self.settings.snapshot(), known),
        )
        .await;
        let reading = reading.map_err(|error| if dated == query { error } else { error.without_place() })?;
        sources::check(&views, &Text::new(&dated)?, &reading.schema)?;
        let (profile, zone) = (&self.network.profile, self.settings.zone_name());
        let zone_use = zoned::check_query(profile, &views, &Text::new(&dated)?, &reading.schema, &zone).await;
        Ok(Reading { zone_use: zone_use.map_err(Error::without_place)?, ..reading })
    }

    /// Adds a query's rows, and has their snapshot kept.
    pub(super) async fn add(
        &self,
        table: &mut Table,
        reading: Reading,
        targets: Vec<(usize, String)>,
        is_temporary: bool,
    ) -> Result<(), Error> {
        if reading.found.has_schema_table || reading.snapshot.is_some() {
            let chosen = reading.snapshot.or(self.settings.snapshot());
            let wanted = match chosen {
                Some(number) => number,
                None => RetentionClient::new(&self.network.profile)?.newest().await?,
            };
            if let Some(own) = table.snapshot.filter(|&own| own != wanted) {
                let why = format!("the table is of snapshot {own}, and these rows are of snapshot {wanted}");
                return Err(Error::new(NOT_SUPPORTED, why)
                    .with_hint(format!("write SET snapshot = {own} first, or REFRESH TABLE it")));
            }
            let may_be_later = chosen.or(table.snapshot).is_none();
            leases::verify_table(&self.network.profile, "the table", table).await?;
            self.keep(table, wanted, may_be_later, is_temporary).await?;
        } else {
            let part = Part { query: reading.sql.clone(), targets: targets.clone(), is_list: false };
            readable::check_constants(reading.schema.clone(), table.operand(&part)).await?;
            assignment::check_ranges(table, &targets, &reading).await?;
        }
        (table.is_blank, table.predecessor) = (false, None);
        table.zone = Some(self.settings.zone_name());
        table.join_rows =
            table.join_rows.max(self.settings.show("join_rows").ok().and_then(|it| it.parse().ok()));
        // A driver may insert a code list row by row.
        let is_alike = |part: &&mut Part| part.targets == targets && part.is_list;
        match (table.parts.iter_mut().find(is_alike), cells(&reading.sql)) {
            (Some(part), Some(_)) => part.query += &format!(", {}", Text::new(&reading.sql)?.from(1)),
            (_, rows) => table.parts.push(Part { is_list: rows.is_some(), query: reading.sql, targets }),
        }
        Ok(())
    }

    pub(super) async fn view_of(&self, name: &str, table: Table) -> Result<View, Error> {
        let schema = schema_of(&self.network.profile, table.snapshot).await?;
        let view = View::of_table(name, readable::sendable(table.definition(name))?, table, &schema)?;
        let (views, select) =
            (under_extract(vec![view.clone()], view.is_extract().then_some(name))?, view.select("*"));
        let described = views::describe(&views, &Text::new(&select)?, schema, false).await;
        Ok(View { columns: described.map_err(Error::without_place)?.0, ..view })
    }
}

fn check_distinct(names: &[String]) -> Result<(), Error> {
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
