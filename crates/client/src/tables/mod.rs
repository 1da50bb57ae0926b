//! A researcher's own tables, and the statements that read and change them. docs/tables.md has the rules.
//!
//! `trefoil_tables` says what a statement does to a table's lineage. This module keeps the tables, gives each part a
//! snapshot, and asks the parties.

mod files;
mod script;
mod shared;
mod stored;

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use trefoil_operators::{Heading, Kind, Rows};
use trefoil_schema::{Datum, Schema};
use trefoil_store::upload::Failure;
pub use trefoil_tables::{Command, Name, SqlError, Table, TableError};
use trefoil_tables::{Expansion, Lineage, Part, RowSource, Tables, apply, expand, tables_read};
use trefoil_wire::{Profile, Role};

use crate::notes::Notes;
use crate::query::{self, Answer, Progress, QueryError};
use crate::retention::RetentionClient;
use files::TableFiles;
pub use script::{Output, is_script};
use stored::Stored;

/// How long the snapshot of a new lasting table is retained, so that the next merge does not end the table at once.
const LEASE_DAYS: u32 = 1;

/// The most parts that one statement has the parties store. More could take each other's room.
const MAX_STORED_AT_ONCE: usize = 8;

/// Scripts join each event to its one period, and to itself by its id. A query that reads tables is planned for that,
/// which scans can do. If the data is not so, it fails. Asking again unbidden would tell the parties that it did.
const SINGLE_MATCHES: &str = "SET join_matches = 'single'; ";

/// Why a statement fails.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Table(TableError),
    #[error(transparent)]
    Query(#[from] QueryError),
    #[error(transparent)]
    Notes(#[from] std::io::Error),
}

impl From<TableError> for Error {
    fn from(error: TableError) -> Error {
        if let TableError::Sql(error) = error { error.into() } else { Error::Table(error) }
    }
}

impl From<SqlError> for Error {
    fn from(SqlError { message, span, help }: SqlError) -> Error {
        QueryError::Sql { message, span, help }.into()
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Error {
        QueryError::Failed(failure).into()
    }
}

/// For a caller that tells only the kinds of a query's errors apart.
impl From<Error> for QueryError {
    fn from(error: Error) -> QueryError {
        if let Error::Query(error) = error { error } else { Failure::Refused(error.to_string()).into() }
    }
}

/// What a session has set.
#[derive(Clone, Debug, Default)]
pub struct Settings {
    /// The `SET` statements that go before each query.
    pub text: String,
    /// The retained snapshot to read.
    pub snapshot: Option<u64>,
}

/// One session's view of the researcher's tables: those that last, and its own temporary ones.
pub struct Workspace {
    profile: Profile,
    /// Most queries name no table of the researcher's, and need no schema here.
    schema: tokio::sync::OnceCell<Arc<Schema>>,
    files: TableFiles,
    temporary: Mutex<Tables>,
    /// It is there in a transaction.
    undo_log: Mutex<Option<Vec<Undo>>>,
    /// Each with the length that the undo log had.
    savepoints: Mutex<Vec<(String, usize)>>,
}

/// A table's name, whether it is temporary, and what it was before a change.
type Undo = (Name, bool, Option<Table>);

/// A query as it goes to the parties.
pub struct Prepared {
    /// With the settings and the lineages.
    pub sql: String,
    /// The snapshot that it must read, if there is one.
    pub snapshot: Option<u64>,
    /// `None` if it reads no table of a researcher's.
    expansion: Option<Expansion>,
    settings_len: usize,
    /// Where the query begins in the text that the caller has.
    shift: usize,
}

impl Prepared {
    /// An error in [`Prepared::sql`], as one in the query that was written.
    pub fn located(&self, error: QueryError) -> QueryError {
        let QueryError::Sql { message, span, help } = error else { return error };
        let unsettled = |at: usize| at.checked_sub(self.settings_len);
        let span = span.and_then(|span| Some(unsettled(span.start)?..unsettled(span.end)?));
        let span = self.expansion.iter().fold(span, |span, expansion| expansion.place_of(span?));
        QueryError::Sql {
            message,
            span: span.map(|span| self.shift + span.start..self.shift + span.end),
            help,
        }
    }
}

impl Workspace {
    /// The lasting tables are in `notes`. If no `schema` is given, the parties are asked for it when it is needed.
    pub fn new(profile: Profile, notes: Notes, schema: Option<Arc<Schema>>) -> Workspace {
        let (temporary, undo_log, savepoints) = Default::default();
        let schema = tokio::sync::OnceCell::new_with(schema);
        Workspace { profile, schema, files: TableFiles::new(notes), temporary, undo_log, savepoints }
    }

    async fn schema(&self) -> Result<&Arc<Schema>, Failure> {
        let ask = || async { Ok(Arc::new(crate::schema::in_force_or_of_profile(&self.profile).await?.0)) };
        self.schema.get_or_try_init(ask).await
    }

    fn researcher(&self) -> &str {
        if let Role::Researcher(name) = &self.profile.role { name } else { "" }
    }

    /// The lasting tables and the temporary ones, by name.
    pub fn tables(&self) -> std::io::Result<Vec<Table>> {
        let mut tables: Tables =
            self.files.all()?.into_iter().map(|table| (table.name.clone(), table)).collect();
        tables.extend(self.temporary.lock().clone());
        Ok(tables.into_values().collect())
    }

    /// What `SHOW TABLES` gives.
    pub async fn listing(&self) -> Result<Rows, Error> {
        let joined = |items: Vec<String>| Datum::Text(items.join(", "));
        let row = |(name, table): (Name, Table)| {
            let own_kind = if table.is_temporary { "temporary" } else { "lasting" };
            vec![
                Datum::Text(name.to_string()),
                Datum::Text(if name == table.name { own_kind } else { "shared with you" }.into()),
                joined(table.columns.iter().map(|column| column.heading.name.clone()).collect()),
                joined(table.snapshots().iter().map(u64::to_string).collect()),
                joined(table.readers.clone()),
            ]
        };
        let shared = shared::readable(&self.profile, None).await?;
        let own = self.tables()?.into_iter().map(|table| (table.name.clone(), table));
        Ok(Rows {
            columns: Self::listing_columns(),
            rows: own.chain(shared).map(row).collect(),
            suppression: None,
        })
    }

    /// The columns of [`Workspace::listing`].
    pub fn listing_columns() -> Vec<Heading> {
        let heading = |name: &str| Heading { name: name.into(), kind: Kind::Text };
        ["name", "kind", "columns", "snapshot", "shared_with"].map(heading).into()
    }

    /// Those of the `names` that are the researcher's tables. A temporary one hides one that lasts.
    fn own(&self, names: impl IntoIterator<Item = Name>) -> std::io::Result<Tables> {
        let mut tables = Tables::new();
        for name in names {
            let temporary = self.temporary.lock().get(&name).cloned();
            let table = if temporary.is_some() { temporary } else { self.files.read(&name)? };
            tables.extend(table.map(|table| (name, table)));
        }
        Ok(tables)
    }

    /// The same, and those that other researchers have shared.
    async fn readable(&self, names: Vec<Name>) -> Result<Tables, Error> {
        let mut tables = self.own(names.clone())?;
        for name in names {
            let is_unknown = name.schema.is_some() && !tables.contains_key(&name);
            if is_unknown && self.schema().await?.all_tables().all(|table| table.name != name.table) {
                tables.extend(shared::readable(&self.profile, Some(&name)).await?);
            }
        }
        Ok(tables)
    }

    /// Whether the researcher has such a table.
    pub fn has(&self, name: &Name) -> std::io::Result<bool> {
        Ok(!self.own([name.clone()])?.is_empty())
    }

    /// `query` with the lineages of the researcher's own tables, for one who only wants to know its columns.
    pub fn prepare_locally(&self, query: &str) -> Result<Prepared, Error> {
        let tables = self.own(tables_read(query).unwrap_or_default())?;
        prepare(query, &tables, &Settings::default())
    }

    /// `query` as it would go to the parties.
    pub async fn prepare(&self, query: &str, settings: &Settings) -> Result<Prepared, Error> {
        let tables = self.readable(tables_read(query).unwrap_or_default()).await?;
        let text = format!("{}{}", if tables.is_empty() { "" } else { SINGLE_MATCHES }, settings.text);
        prepare(query, &tables, &Settings { text, ..*settings })
    }

    /// Runs a query, which may read tables. Dropping the future cancels it.
    pub async fn query(
        &self,
        query: &str,
        settings: &Settings,
        mut progress: impl FnMut(Progress),
    ) -> Result<Answer, Error> {
        let prepared = self.prepare(query, settings).await?;
        let stored = match (&prepared.expansion, prepared.snapshot) {
            (Some(Expansion { lineage, parts, .. }), Some(snapshot)) => {
                self.store(lineage, parts, snapshot, settings, &mut progress).await?
            }
            _ => String::new(),
        };
        let (first, rest) = prepared.sql.split_at(prepared.settings_len);
        let mut answer =
            query::run(&self.profile, &format!("{first}{stored}{rest}"), prepared.snapshot, &mut progress)
                .await;
        // A stored table may have gone since it was found. An error in the text gets its place this way too.
        let may_be_of_stored =
            matches!(answer, Err(QueryError::Failed(Failure::Unavailable(_)) | QueryError::Sql { .. }));
        if may_be_of_stored && !stored.is_empty() {
            answer = query::run(&self.profile, &prepared.sql, prepared.snapshot, progress).await;
        }
        let answer = answer.map_err(|error| with_advice(prepared.located(error), &prepared))?;
        let mut temporary = self.temporary.lock();
        for (name, read) in prepared.expansion.iter().flat_map(|expansion| &expansion.parts) {
            let parts = temporary.get_mut(name).into_iter().flat_map(|table| &mut table.parts);
            for part in parts.filter(|part| *part == read && part.source == RowSource::AnySnapshot) {
                part.source = RowSource::Snapshot(answer.stats.snapshot);
            }
        }
        Ok(answer)
    }

    /// Has the parties store those of the `parts` that they lack, and returns the setting by which a query reads what
    /// they have of the `lineage`. A temporary table has no snapshot until it has been read, so one that is read only
    /// once is never stored. Nor is any in a study, whose hospitals can change.
    async fn store(
        &self,
        lineage: &Lineage,
        parts: &[(Name, Part)],
        snapshot: u64,
        settings: &Settings,
        mut progress: impl FnMut(Progress),
    ) -> Result<String, Error> {
        if self.profile.study.is_some() {
            return Ok(String::new());
        }
        let mut stored = match Stored::find(&self.profile, lineage, snapshot).await {
            Err(failure @ Failure::Tampered(_)) => return Err(failure.into()),
            Err(_) => return Ok(String::new()),
            Ok(stored) => stored,
        };
        let is_storable = |(_, part): &&(Name, Part)| part.is_storable && part.snapshot() == Some(snapshot);
        let storable: Vec<_> = parts.iter().filter(is_storable).take(MAX_STORED_AT_ONCE).collect();
        for (name, part) in storable {
            if stored.has(&part.id) {
                continue;
            }
            match stored.store(&part.id, &format!("{SINGLE_MATCHES}{}", settings.text), &mut progress).await {
                Err(QueryError::Sql { .. }) => self.note_not_storable(name, part)?,
                Err(error @ QueryError::Failed(Failure::Tampered(_))) => return Err(error.into()),
                _ => {}
            }
        }
        Ok(stored.setting())
    }

    fn note_not_storable(&self, name: &Name, part: &Part) -> std::io::Result<()> {
        if let Some(old) = self.own([name.clone()])?.remove(name) {
            let mut new = old.clone();
            new.parts.iter_mut().filter(|own| *own == part).for_each(|own| own.is_storable = false);
            // If another session has changed the table, the parties will only be asked once more.
            _ = self.replace(name, old.is_temporary, Some(&old), Some(&new));
        }
        Ok(())
    }

    /// Runs a statement about tables. When it returns, a lasting table is on this machine's disk.
    pub async fn execute(
        &self,
        command: &Command,
        settings: &Settings,
        mut progress: impl FnMut(Progress),
    ) -> Result<(), Error> {
        let (mut tables, schema) =
            (self.readable(command.tables_read()?).await?, self.schema().await?.clone());
        tables.extend(self.own(command.targets().to_vec())?);
        let (owned_command, before) = (command.clone(), tables.clone());
        let applied = tokio::task::spawn_blocking(move || apply(&owned_command, &tables, &schema)).await;
        let changes = applied.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))?;
        for (name, mut table) in changes {
            let is_temporary = table.as_ref().or(before.get(&name)).is_some_and(|table| table.is_temporary);
            let before = before.get(&name).filter(|table| table.is_temporary == is_temporary);
            if let Some(table) = &mut table {
                self.give_snapshots(table, settings).await?;
            }
            self.change(&name, is_temporary, before, table.as_ref()).await?;
            if let Some(undo_log) = &mut *self.undo_log.lock() {
                undo_log.push((name, is_temporary, before.cloned()));
            }
            if let Some(table) = table.filter(|_| !is_temporary) {
                self.store_new_parts(&table, before, settings, &mut progress).await?;
            }
        }
        Ok(())
    }

    async fn store_new_parts(
        &self,
        table: &Table,
        before: Option<&Table>,
        settings: &Settings,
        mut progress: impl FnMut(Progress),
    ) -> Result<(), Error> {
        let is_new = |part: &&Part| before.is_none_or(|before| !before.parts.contains(part));
        let new: Vec<_> =
            table.parts.iter().filter(is_new).map(|part| (table.name.clone(), part.clone())).collect();
        let lineage = table.lineage.of(new.iter().map(|(_, part)| &part.id));
        for snapshot in BTreeSet::from_iter(new.iter().filter_map(|(_, part)| part.snapshot())) {
            self.store(&lineage, &new, snapshot, settings, &mut progress).await?;
        }
        Ok(())
    }

    /// Changes a table here and at the parties. If they cannot tell its readers, it stays as it was.
    async fn change(
        &self,
        name: &Name,
        is_temporary: bool,
        old: Option<&Table>,
        new: Option<&Table>,
    ) -> Result<(), Error> {
        self.replace(name, is_temporary, old, new)?;
        let is_shared = old.into_iter().chain(new).any(|table| !table.readers.is_empty());
        if is_shared && let Err(failure) = shared::publish(&self.profile, name, new).await {
            self.replace(name, is_temporary, new, old)?;
            _ = shared::publish(&self.profile, name, old).await;
            return Err(failure.into());
        }
        if let Some(old) = old {
            stored::delete_parts(&self.profile, old, new).await;
        }
        Ok(())
    }

    /// A temporary table waits for its first reader, so that a merge cannot come between the statements of a script.
    async fn give_snapshots(&self, table: &mut Table, settings: &Settings) -> Result<(), Failure> {
        let has_none = |part: &Part| part.source == RowSource::AnySnapshot;
        let number = match settings.snapshot {
            _ if !table.parts.iter().any(has_none) => return Ok(()),
            Some(number) => number,
            None if table.is_temporary => return Ok(()),
            None => self.retain_newest().await?,
        };
        table
            .parts
            .iter_mut()
            .filter(|part| has_none(part))
            .for_each(|part| part.source = RowSource::Snapshot(number));
        Ok(())
    }

    /// The number of the newest snapshot. If the parties have no room to retain it, it lasts until the next merge.
    async fn retain_newest(&self) -> Result<u64, Failure> {
        let retention = RetentionClient::new(&self.profile)?;
        let number = retention.newest().await?;
        match retention.keep_at_least(number, LEASE_DAYS, self.researcher()).await {
            Ok(()) | Err(Failure::Refused(_)) => Ok(number),
            Err(failure) => Err(failure),
        }
    }

    fn replace(
        &self,
        name: &Name,
        is_temporary: bool,
        old: Option<&Table>,
        new: Option<&Table>,
    ) -> Result<(), Error> {
        if !is_temporary {
            return self.files.replace(name, old, new);
        }
        let mut temporary = self.temporary.lock();
        temporary.remove(name);
        temporary.extend(new.map(|table| (name.clone(), table.clone())));
        Ok(())
    }

    /// Begins a transaction. Other sessions see its changes at once, but it can take them back.
    pub fn begin(&self) {
        self.undo_log.lock().get_or_insert_default();
    }

    /// Ends the transaction, and keeps its changes.
    pub fn commit(&self) {
        self.undo_log.lock().take();
        self.savepoints.lock().clear();
    }

    /// Marks a place in the transaction that it can go back to.
    pub fn savepoint(&self, name: String) {
        let length = self.undo_log.lock().get_or_insert_default().len();
        self.savepoints.lock().push((name, length));
    }

    /// Forgets the last savepoint with this name, and all after it.
    pub fn release(&self, name: &str) {
        let mut savepoints = self.savepoints.lock();
        let place = savepoints.iter().rposition(|(own, _)| own == name).unwrap_or(savepoints.len());
        savepoints.truncate(place);
    }

    /// Takes back the changes since the last savepoint with this name.
    pub async fn roll_back_to(&self, name: &str) -> Result<(), Error> {
        let found = self.savepoints.lock().iter().rfind(|(own, _)| own == name).cloned();
        let (name, length) =
            found.ok_or_else(|| Failure::Refused(format!("savepoint \"{name}\" does not exist")))?;
        let changes = self.undo_log.lock().get_or_insert_default().split_off(length);
        self.release(&name);
        self.savepoint(name);
        self.undo(changes).await
    }

    /// Forgets the temporary tables.
    pub fn drop_temporary(&self) {
        self.temporary.lock().clear();
    }

    /// Ends the transaction, and makes each table that it changed what it was before.
    pub async fn roll_back(&self) -> Result<(), Error> {
        let changes = self.undo_log.lock().take().unwrap_or_default();
        self.commit();
        self.undo(changes).await
    }

    async fn undo(&self, changes: Vec<Undo>) -> Result<(), Error> {
        for (name, is_temporary, before) in changes.into_iter().rev() {
            let now = if is_temporary { None } else { self.files.read(&name)? };
            self.change(&name, is_temporary, now.as_ref(), before.as_ref()).await?;
        }
        Ok(())
    }
}

fn prepare(query: &str, tables: &Tables, settings: &Settings) -> Result<Prepared, Error> {
    let expansion = if tables.is_empty() { None } else { Some(expand(query, tables)?) };
    let of_tables = expansion.as_ref().and_then(|expansion| expansion.snapshot.as_ref());
    let snapshot = match (of_tables, settings.snapshot) {
        (Some((table, own)), Some(set)) if *own != set => {
            let why = format!("the table {table} belongs to snapshot {own}, and not to snapshot {set}");
            return Err(Failure::Refused(why).into());
        }
        (Some((_, own)), _) => Some(*own),
        (None, set) => set,
    };
    let sql = settings.text.clone() + &expansion.as_ref().map_or(query.to_owned(), Expansion::sql);
    Ok(Prepared { sql, snapshot, expansion, settings_len: settings.text.len(), shift: 0 })
}

/// Says what to do about a table whose snapshot is gone.
fn with_advice(error: QueryError, prepared: &Prepared) -> QueryError {
    match (error, prepared.expansion.as_ref().and_then(|expansion| expansion.snapshot.as_ref())) {
        (QueryError::Failed(Failure::Refused(why)), Some((table, number))) if why.contains("snapshot") => {
            let message =
                format!("the table {table} belongs to snapshot {number}, which cannot be read ({why})");
            let help = Some(format!("`REFRESH TABLE {table}` makes it again on the newest snapshot"));
            QueryError::Sql { message, span: None, help }
        }
        (error, _) => error,
    }
}
