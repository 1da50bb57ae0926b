//! Binds one statement to its sources, a schema and a day. Making, changing, refreshing and repairing a table all come
//! here, so a refresh makes each check and each choice again.

use std::sync::Arc;

use trefoil_sandbox::planning::TableColumn;
use trefoil_schema::Schema;

use super::assignment::{self, is_list};
use super::version::{Action, Change, Part, Rows, Source};
use super::{Reading, Table, Tables, common_snapshot, readable, type_of, zoned};
use crate::error::{BAD_QUERY, Error, NOT_SUPPORTED};
use crate::text::Text;
use crate::today::Dates;
use crate::views::View;
use crate::{hidden, sources};

/// What a statement is read on.
#[derive(Clone, Copy)]
pub(super) enum Basis<'a> {
    /// It has just been written. Its snapshot is that of its saved tables, or else the session's.
    Session,
    /// It is repeated, and its saved tables are computed under this schema too.
    Repeated { schema: &'a Arc<Schema>, has_new_sources: bool },
}

impl Tables<'_> {
    /// Adds the `change` to the `table`, which is to be the next version of the `subject`.
    pub(super) async fn bind(
        &self,
        subject: &View,
        table: &mut Table,
        mut change: Change,
        basis: Basis<'_>,
    ) -> Result<Reading, Error> {
        let reading = self.read(subject, table, &mut change, basis).await?;
        let given = &reading.found.columns;
        let places = match (&change.action, basis) {
            (Action::Create { .. }, Basis::Session) => table.take_columns(given).map(|()| None)?,
            (Action::Delete { condition }, _) => {
                let condition = Dates::on(change.day, condition).0;
                change.rows = table.delete(subject, &change, &condition, &reading.schema).await?;
                None
            }
            (_, Basis::Repeated { has_new_sources, .. })
                if given.len() != change.given.len()
                    || has_new_sources && !table.fits(&change.given, given) =>
            {
                return Err(Error::new(NOT_SUPPORTED, "it would get other columns"));
            }
            (Action::Insert { columns, query }, _) => {
                let query = Dates::on(change.day, query).0;
                let places =
                    assignment::check_insertion((table, &subject.columns), columns, &query, &reading).await?;
                zoned::check_insertion(&subject.name, table, &places, &reading, change.zone())?;
                Some(places)
            }
            _ => None,
        };
        if change.rows == Rows::Own {
            let places = places.unwrap_or_else(|| (0..given.len()).collect());
            let targets = places.into_iter().zip(given.iter().map(type_of)).collect();
            change.part = Part { query: reading.sql.clone(), targets, is_list: is_list(&reading.sql) };
            if !change.reads_network {
                readable::check_constants(reading.schema.clone(), table.operand(&change.part)).await?;
                assignment::check_ranges(table, &change.part.targets, &reading).await?;
            }
            table.zone.clone_from(&change.zone);
        }
        match change.part.is_list && change.day.is_none() {
            true => change.action = Action::List,
            false => change.given.clone_from(given),
        }
        table.changes.push(change);
        Ok(reading)
    }

    /// Reads the query of a `change` to the `table`, and notes in it what that has shown.
    pub(super) async fn read(
        &self,
        subject: &View,
        table: &Table,
        change: &mut Change,
        basis: Basis<'_>,
    ) -> Result<Reading, Error> {
        let mut views = hidden::visible(change.sources.iter().map(|source| match source {
            Source::Own => own_rows(subject, table),
            Source::Version(link) => View::clone(link),
        }))?;
        let query = change.action.query(&subject.name, table)?;
        let dated = Dates::on(change.day, &query).0;
        let is_as_written = matches!(query, std::borrow::Cow::Borrowed(query) if query == dated);
        let locate = |error: Error| if is_as_written { error } else { error.without_place() };
        let query = Text::new(&dated)?;
        if let Some(extract) = change.extract.as_ref().filter(|_| change.reads_extract) {
            let mut extract = View::clone(extract);
            extract.table.iter_mut().for_each(|table| table.is_set = true);
            views.push(extract);
        }
        let profile = &self.network.profile;
        // A list of constants needs no reply from the parties.
        let (pinned, known) = (self.settings.snapshot(), is_list(&dated).then_some(&self.schema));
        let mut reading = loop {
            let reading = match basis {
                Basis::Session => Reading::of(profile, &views, &query, (pinned, known)).await,
                Basis::Repeated { schema, .. } => Reading::under(schema, &views, &query).await,
            };
            let reading = reading.map_err(locate)?;
            // The extract is a part of the query only if that reads a table under it.
            match views.pop_if(|last| last.is_set_extract() && !reading.found.saved.contains(&last.name)) {
                Some(_) => change.reads_extract = false,
                None => break reading,
            }
        };
        // With the same sources, only the schema can change what a view means, and the whole table is checked for that.
        if !matches!(basis, Basis::Repeated { has_new_sources: false, .. }) {
            sources::check(&views, &query, &reading.schema)?;
        }
        let zone_use = zoned::check_query(profile, &views, &query, &reading.schema, change.zone()).await;
        reading.zone_use = zone_use.map_err(Error::without_place)?;
        // An extract reads the network's tables even if its query does not.
        if table.is_extract && !change.reads_extract && matches!(basis, Basis::Session) {
            common_snapshot(
                profile,
                &Vec::from_iter(views.iter().filter(|view| view.table.is_some())),
                pinned,
                true,
            )
            .await?;
        }
        let mut read = views.iter().flat_map(|view| &view.table);
        change.reads_network = table.is_extract
            || reading.found.has_schema_table
            || read.any(|source| source.snapshot.is_some() || source.reads_network());
        Ok(reading)
    }
}

impl Change {
    fn zone(&self) -> &str {
        self.zone.as_deref().expect("only a frozen part lacks it")
    }
}

/// The `table` as its own statement reads it. Its earlier rows are no stored table: they have no shares, and need not
/// fit `max_rows`.
fn own_rows(subject: &View, table: &Table) -> View {
    let table = Table { max_rows: None, ..table.clone() };
    View { definition: table.definition(&subject.name), table: Some(table), ..subject.clone() }
}

impl Table {
    /// Gives a new table the columns of its query. Those that it has so far are only names for the first ones.
    pub(super) fn take_columns(&mut self, given: &[TableColumn]) -> Result<(), Error> {
        if self.is_extract && given.len() != 1 {
            return Err(Error::new(BAD_QUERY, "an extract's query must give one column, the patient"));
        } else if self.columns.len() > given.len() {
            return Err(Error::new(BAD_QUERY, "too many column names were specified"));
        }
        let own = std::mem::take(&mut self.columns).into_iter().map(|column| column.name);
        let mut names = own.chain(self.is_extract.then(|| "patient".to_owned()));
        self.columns = Vec::from_iter(given.iter().cloned().map(|given| TableColumn {
            name: names.next().unwrap_or(given.name),
            is_never_null: false,
            ..given
        }));
        Ok(())
    }

    /// Whether a query that gave the columns of `then` could have given those of `now`.
    fn fits(&self, then: &[TableColumn], now: &[TableColumn]) -> bool {
        let needs_values = self.columns.iter().any(|column| column.is_never_null);
        then.iter().zip(now).all(|(then, now)| {
            then.name == now.name
                && assignment::are_alike(then, now)
                && (now.is_never_null || !then.is_never_null || !needs_values)
        })
    }
}
