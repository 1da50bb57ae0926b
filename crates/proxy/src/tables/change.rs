//! Makes, fills and drops saved tables.

use std::collections::BTreeSet;
use std::sync::Arc;

use tokio::task::block_in_place;
use trefoil_client::query::Progress;
use trefoil_client::retention::RetentionClient;
use trefoil_client::upload::Failure;
use trefoil_schema::Schema;

use super::assignment::{cells, check_distinct, is_list};
use super::bind::Basis;
use super::refresh::Refresh;
use super::statement::{Create, Statement};
use super::version::{Action, Change, Link, Rows, Source};
use super::{Leases, Reading, Shares, Table, dropped, leases, legacy, under_extract};
use crate::error::{BAD_QUERY, DUPLICATE_TABLE, Error, NOT_SUPPORTED, UNDEFINED_OBJECT, UNDEFINED_TABLE};
use crate::session::{Network, Outcome, read_only, schema_of};
use crate::settings::Settings;
use crate::sources::Sources;
use crate::text::Text;
use crate::views::{self, View, Views};
use crate::{names, today};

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
                let mut seen = BTreeSet::new();
                let named = names.iter().filter(|name| seen.insert(*name));
                let tables =
                    named.map(|name| Ok(self.own_or_extract(name)?.0)).collect::<Result<_, Error>>()?;
                let kind = if keeps_sources { Refresh::KeepingSources } else { Refresh::OnPresentSources };
                self.refresh(tables, kind).await.map(|()| tag)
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
                            block_in_place(|| self.views.remove(name, &self.schema))?;
                            self.shares.doubt(&old);
                            if !old.is_temporary {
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

    async fn truncate(&self, (old, table): (View, Table)) -> Result<(), Error> {
        self.empty(&old, Table { changes: Vec::new(), ..table }).await
    }

    /// Replaces the `old` table by one that visibly has no rows. It needs no snapshot, and so has no way back.
    async fn empty(&self, old: &View, table: Table) -> Result<(), Error> {
        let empty = self.view_of(old, Table { way_back: Vec::new(), ..table.without_snapshot() }).await?;
        self.replace(old, View { columns: old.columns.clone(), ..empty })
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
    async fn own_with_zones(&self, name: &str) -> Result<(View, Table), Error> {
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
        let subject = View { name, is_temporary, ..View::default() };
        let mut table = Table {
            max_rows,
            is_extract,
            columns,
            is_declared: query.is_none(),
            is_hiding,
            zone: Some(self.settings.zone_name()),
            is_blank: true,
            ..Table::default()
        };
        let mut is_on_newest = false;
        if let Some(query) = query {
            let mut change = self.written(None, &table, Action::Create { query: query.to_owned() }).await?;
            if is_extract && change.reads_extract && self.settings.extract() == Some(&subject.name) {
                let why = format!("the extract \"{}\" cannot be replaced while it is set", subject.name);
                return Err(Error::new(NOT_SUPPORTED, why).with_hint(
                    "write RESET extract first, or the query would read only its earlier patients",
                ));
            }
            if with_data {
                let reading = self.add(&subject, &mut table, change).await?;
                is_on_newest = reading.snapshot.or(self.settings.snapshot()).is_none();
            } else {
                let reading = self.read(&subject, &table, &mut change, Basis::Session).await?;
                table.take_columns(&reading.found.columns)?;
            }
        }
        check_distinct(&Vec::from_iter(table.columns.iter().map(|column| column.name.clone())))?;
        let chosen = table.snapshot.filter(|_| is_on_newest);
        old.iter().for_each(|old| table.note_replacement(old));
        match (self.stored(&subject, table, progress).await, chosen) {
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
                None => self.views.add_table(view?),
            },
        }
    }

    /// As to drop the `old` table and make a `new` one, but the views that read it stay.
    fn supersede(&self, old: View, new: View) -> Result<(), Error> {
        block_in_place(|| self.views.replace_table(&old, new, Some(&self.schema)))?;
        if !old.is_extract() && !old.is_temporary {
            self.views.in_draft(|draft| dropped::add(&mut draft.dropped, old));
        }
        Ok(())
    }

    /// A new table, which is in shares if it has `max_rows`.
    async fn stored(
        &self,
        subject: &View,
        table: Table,
        progress: impl FnMut(Progress),
    ) -> Result<View, Error> {
        let view = self.view_of(subject, table).await?;
        if let Some(sql) = view.storing().filter(|_| !self.views.is_rehearsal()) {
            self.shares.doubt(&view);
            let stored =
                trefoil_client::query::run(&self.network.profile, &sql, view.snapshot(), progress).await;
            stored.map_err(|error| Error::of_query(error, usize::MAX, ""))?;
        }
        Ok(view)
    }

    /// Puts the `table` on a snapshot, and has that kept. It is the first of those that the statement is `moving`.
    pub(super) async fn keep(
        &self,
        table: &mut Table,
        number: u64,
        may_be_later: bool,
        moving: &[View],
    ) -> Result<(), Error> {
        match self.views.is_rehearsal() {
            true => leases::rehearse(&self.network.profile, table, number).await,
            false => self.leases.keep(self.network, self.views, table, number, may_be_later, moving).await,
        }
    }

    async fn insert(&self, name: &str, columns: &[String], query: &str) -> Result<(), Error> {
        let (old, mut table) = self.own_with_zones(name).await?;
        let action = Action::Insert { columns: columns.to_vec(), query: query.to_owned() };
        let change = self.written(Some(&old), &table, action).await?;
        let (had_snapshot, parts) = (table.snapshot.is_some(), table.parts().len());
        self.add(&old, &mut table, change).await?;
        let list_bytes = table.join_last_lists();
        table.note_insertion(had_snapshot, list_bytes);
        // To plan all rows again for each one more would take quadratic time.
        let new = match table.parts().len() == parts && cells(query).is_some_and(|rows| rows.len() == 1) {
            true => old.with_table(table)?,
            false => self.view_of(&old, table).await?,
        };
        self.replace(&old, new)
    }

    async fn delete(&self, name: &str, condition: &str) -> Result<(), Error> {
        let (old, mut table) = self.own_with_zones(name).await?;
        let change =
            self.written(Some(&old), &table, Action::Delete { condition: condition.to_owned() }).await?;
        self.add(&old, &mut table, change).await.map_err(Error::without_place)?;
        table.forget_deleted(&old);
        if table.is_empty() {
            return self.empty(&old, table).await;
        }
        table.note_deletion(&old);
        self.replace(&old, self.view_of(&old, table).await?)
    }

    /// A statement on the `table`, with what its names, its day, its zone and its extract are in this session. The name of
    /// an `old` table means its rows so far.
    async fn written(&self, old: Option<&View>, table: &Table, action: Action) -> Result<Change, Error> {
        let mut change = Change::new(action, Some(self.settings.zone_name()));
        let query = change.action.query(old.map_or("", |old| &old.name), table)?.into_owned();
        let query = Text::new(&query)?;
        change.day = query.current_dates().next().and_then(|_| today::day_of(&self.settings));
        if is_list(query.text) {
            return Ok(change);
        }
        let views = self.views.defined()?;
        let read = names::read_among(&views, &query).await?;
        let source = |view: &View| match old {
            Some(old) if view.is_named_as(old) => Source::Own,
            _ => Source::Version(Link::to(view)),
        };
        change.sources = read.views.into_iter().map(source).collect();
        if let Some(name) = self.settings.extract() {
            let extract =
                under_extract(self.views.all()?, Some(name))?.into_iter().find(View::is_set_extract);
            (change.extract, change.reads_extract) = (extract.as_ref().map(Link::to), read.has_schema_table);
        }
        Ok(change)
    }

    /// Adds a statement of this session to the `table`, and has the snapshot of its rows kept.
    async fn add(&self, subject: &View, table: &mut Table, change: Change) -> Result<Reading, Error> {
        let reading = self.bind(subject, table, change, Basis::Session).await?;
        let Some(added) = table.changes.last().filter(|change| change.rows == Rows::Own) else {
            return Ok(reading);
        };
        if added.reads_network {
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
            self.keep(table, wanted, may_be_later, std::slice::from_ref(subject)).await?;
        }
        table.is_blank = false;
        table.join_rows =
            table.join_rows.max(self.settings.show("join_rows").ok().and_then(|it| it.parse().ok()));
        Ok(reading)
    }

    /// The `table` under the name of the `subject`, as its snapshot's schema describes it.
    pub(super) async fn view_of(&self, subject: &View, table: Table) -> Result<View, Error> {
        let schema = schema_of(&self.network.profile, table.snapshot).await?;
        let view = subject.with_table(table)?;
        let sources = Sources::of(&view.name, &Text::new(&view.definition)?, &schema, &[]);
        let views = under_extract(vec![view.clone()], view.is_extract().then_some(&view.name))?;
        let described = views::describe(&views, &Text::new(&view.select("*"))?, schema, false).await;
        Ok(View { columns: described.map_err(Error::without_place)?.0, sources, ..view })
    }
}
