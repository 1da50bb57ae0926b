//! One connection's statements and settings.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use postgres_types::Type;
use tokio::task::block_in_place;
use trefoil_client::notes::Notes;
use trefoil_client::query::{self, Progress, QueryError};
use trefoil_client::schema::SchemaClient;
use trefoil_client::upload::Failure;
use trefoil_client::{explain, fit};
use trefoil_operators::{Heading, Kind, Rows};
use trefoil_sandbox as sandbox;
use trefoil_sandbox::planning::{TypeParameters, ZoneUse};
use trefoil_schema::{Datum, Schema};
use trefoil_wire::{Endpoint, Profile, stretched};

use crate::answer::Answer;
use crate::catalog::{self, Question};
use crate::command::{self, Action, Command};
use crate::control::Control;
use crate::draft::Draft;
use crate::error::{ACTIVE_TRANSACTION, BAD_QUERY, CANCELLED, Error, FAILED_TRANSACTION, READ_ONLY};
use crate::parameter::Parameter;
use crate::settings::{Setting, Settings};
use crate::syntax::CheckSyntax;
use crate::tables::{self, Leases, Shares, Statement, Tables, zoned};
use crate::text::Text;
use crate::today::Dates;
use crate::transaction::{Status, Transaction};
use crate::views::{self, View, Views};
use crate::with_views::WithViews;
use crate::zone::Zone;
use crate::{hidden, sources, types};

/// How long the parties are waited for, where the schema from the proxy's start would do.
const SCHEMA_TIMEOUT: Duration = Duration::from_secs(3);

/// The messages of one statement each need the schema. A client may also wait between them for as long as it likes.
const SCHEMA_LIFETIME: Duration = Duration::from_secs(1);

/// What all connections share.
pub struct Network {
    /// The researcher's credentials.
    pub profile: Profile,
    /// The tables at the start. They serve only while the parties cannot be asked.
    pub schema: Schema,
    /// Where the lasting views are.
    pub notes: Notes,
}

/// What a statement gives.
pub enum Outcome {
    /// A table.
    Rows(Answer),
    /// Only the command's tag.
    Done(&'static str),
    /// The command's tag, and a warning for each thing that it had to leave undone.
    Warned(&'static str, Vec<String>),
    /// A transaction has ended, with this tag.
    Ended(&'static str),
}

pub(crate) fn read_only() -> Error {
    Error::new(READ_ONLY, "the network's tables are read-only; hospitals add rows with `trefoil upload`")
}

/// What can be gone back to.
type Point = (Settings, Arc<Draft>);

/// Fails the transaction of a statement that does not come to its end.
struct Unfinished<'a>(&'a Session);

impl Drop for Unfinished<'_> {
    fn drop(&mut self) {
        self.0.fail();
    }
}

/// One connection.
pub struct Session {
    network: Arc<Network>,
    settings: Mutex<Settings>,
    views: Views,
    shares: Shares,
    /// Whether a table's statement has run since the last [`Session::settle`].
    is_unsettled: AtomicBool,
    leases: Leases,
    transaction: Mutex<Transaction<Point>>,
    /// Until the next [`Session::sync`].
    fetched: Arc<Mutex<Option<Fetched>>>,
}

#[derive(Clone)]
struct Fetched {
    schema: Arc<Schema>,
    pinned: Option<u64>,
    at: Instant,
}

impl Session {
    /// What a client says when it closes a session that [`Session::has_uncommitted`] changes.
    pub const NO_COMMIT: &str = "ROLLBACK: the transaction had no COMMIT, so its changes are not saved";

    /// With no settings and no temporary views.
    pub fn new(network: Arc<Network>) -> Session {
        let (shares, is_unsettled, settings, leases, transaction, fetched) = Default::default();
        Session {
            views: Views::new(network.notes.clone()),
            network,
            shares,
            is_unsettled,
            settings,
            leases,
            transaction,
            fetched,
        }
    }

    /// One in which nothing lasts: it changes no file, and has the parties keep and compute nothing.
    pub fn rehearsal(network: Arc<Network>) -> Session {
        Session { views: Views::rehearsal(network.notes.clone()), ..Session::new(network) }
    }

    pub(crate) fn is_rehearsal(&self) -> bool {
        self.views.is_rehearsal()
    }

    /// The same session, on the retained snapshot `pinned` if there is one.
    pub fn on(mut self, pinned: Option<u64>) -> Session {
        if let Some(number) = pinned {
            self.settings.get_mut().start_on(number);
        }
        self
    }

    /// The same session, under this `extract` if there is one.
    pub fn under(mut self, extract: Option<&str>) -> Session {
        if let Some(name) = extract {
            self.settings.get_mut().start_under(name);
        }
        self
    }

    /// A query as the parties would be sent it now.
    pub async fn with_views(&self, query: &str) -> Result<WithViews, QueryError> {
        let settings = self.settings.lock().clone();
        self.adopt_tables(query).await?;
        let dated = Dates::in_session(&settings, query);
        let zone_use = self.zone_use(&Text::new(&dated.0)?).await.map_err(Error::without_place)?;
        let whole =
            WithViews::of(&self.network.profile, &self.views_to_read()?, dated, settings.snapshot()).await?;
        Ok(whole.after(&settings, zone_use))
    }

    async fn adopt_tables(&self, query: &str) -> Result<(), Error> {
        if !self.is_rehearsal() {
            tables::adopt(&self.network.profile, &self.network.notes, &self.views_to_read()?, query).await;
        }
        Ok(())
    }

    /// The lasting views, and this session's temporary ones.
    pub fn views(&self) -> Result<Vec<View>, Error> {
        self.views.all()
    }

    /// The same, with the extract that a query is now read under.
    fn views_to_read(&self) -> Result<Vec<View>, Error> {
        tables::under_extract(self.views.all()?, self.settings.lock().extract())
    }

    /// Takes the parameters with which a client connects.
    pub(crate) fn start(&self, parameters: &BTreeMap<String, String>) -> Result<(), Error> {
        *self.settings.lock() = Settings::at_startup(parameters)?;
        Ok(())
    }

    /// The columns that `statement` would return now, if it returns rows. It is not sent to the parties.
    pub(crate) async fn describe(&self, statement: &str) -> Result<Option<Answer>, Error> {
        let (ahead, Command { text, model, .. }) = self.ahead_of(statement)?;
        let rows = ahead.describe_last(text, statement).await?;
        let of_model =
            |model| Rows { columns: fit::columns(&model), rows: Vec::new(), suppression: None }.into();
        Ok(model.map(of_model).or(rows))
    }

    /// Fails if a query in one of the `commands` of a `text` has a syntax error.
    pub(crate) async fn check_syntax(&self, commands: &[Command<'_>], text: &str) -> Result<(), Error> {
        let mut queries = Vec::new();
        for command in commands {
            for query in command.queries()? {
                // The catalog has read its own questions.
                if matches!(self.ask_catalog(&Text::new(&query)?, false).await, Ok(None)) {
                    queries.push(query);
                }
            }
        }
        if queries.is_empty() {
            return Ok(());
        }
        let work = CheckSyntax {
            schema: self.network.schema.clone(),
            queries: queries.iter().map(|it| it.to_string()).collect(),
        };
        let found = sandbox::run(&work).await.map_err(|refusal| Error::of_query(refusal.into(), 0, ""))?;
        found.map_or(Ok(()), |(place, refusal)| match &queries[place] {
            Cow::Borrowed(query) => Err(Error::of_query(refusal.into(), 0, query).within(query, text)),
            Cow::Owned(_) => Err(Error::of_query(refusal.into(), usize::MAX, "")),
        })
    }

    /// A `command`, and a copy of this session with the settings at its start, in which nothing lasts.
    pub(crate) fn ahead_of<'a>(&self, command: &'a str) -> Result<(Session, Command<'a>), Error> {
        let ahead = Session { fetched: self.fetched.clone(), ..Session::rehearsal(self.network.clone()) };
        ahead.go_back(Some(self.point()));
        let mut command = Command::parse(command)?;
        ahead.apply(std::mem::take(&mut command.settings))?;
        Ok((ahead, command))
    }

    fn apply(&self, settings: Vec<Setting>) -> Result<(), Error> {
        settings.into_iter().try_for_each(|setting| self.settings.lock().apply(setting))
    }

    /// The query of an `INSERT`, with its table's types. Its parameters take those.
    pub(crate) fn typed_values(&self, statement: &str) -> Result<Option<String>, Error> {
        let text = Text::new(statement)?;
        if text.word(0) == "insert"
            && let Statement::Insert { name, columns, query } = Statement::parse(&text)?
            && let Some(View { table: Some(table), .. }) = views::named(&self.views()?, &name)
        {
            let list = tables::with_typed_cells(table, &columns, query)?;
            return Ok(list.or_else(|| tables::with_typed_parameters(table, &columns, query)));
        }
        Ok(None)
    }

    async fn describe_last(&self, text: Text<'_>, statement: &str) -> Result<Option<Answer>, Error> {
        let marks =
            self.settings.lock().marks_suppression() && self.network.profile.network.policy.rules().is_some();
        let columns = match Action::parse(&text)? {
            Action::Show(name) => self.show(&name)?.columns,
            Action::Explain(_) => one_column("QUERY PLAN", []).columns,
            Action::Query => match self.ask_catalog(&text, false).await? {
                None => {
                    let (dated, dates) = self.dated(&text);
                    self.describe_query(&Text::new(&dated)?, marks)
                        .await
                        .map_err(|error| dates.locate(error, text.text).within(text.text, statement))?
                }
                answer => return Ok(answer),
            },
            _ => return Ok(None),
        };
        Ok(Some(Rows { columns, rows: Vec::new(), suppression: None }.into()))
    }

    /// The parameters of a `query`. Those with no type `declared` get the one that PostgreSQL would give them.
    pub(crate) async fn parameters(
        &self,
        query: &Text<'_>,
        declared: &[Option<Type>],
    ) -> Result<Vec<Parameter>, Error> {
        let known: BTreeMap<usize, Type> =
            (1..).zip(declared).filter_map(|(number, ty)| Some((number, ty.clone()?))).collect();
        if let Some(question) = self.question(query).await?
            && let Some(mut types) = question.parameters(known.clone()).await?
        {
            return Ok((1..=declared.len())
                .map(|number| Parameter::cast(types.remove(&number).unwrap_or(Type::TEXT)))
                .collect());
        }
        let (dated, dates) = self.dated(query);
        let (sql, prefix_len) = views::spelled_out(&self.views()?, &Text::new(&dated)?, "");
        let names = known.into_iter().map(|(number, ty)| (number, ty.name().to_owned())).collect();
        let found =
            sandbox::run(&TypeParameters { schema: self.schema().await?, sql, declared: names }).await;
        let found = found.map_err(|refusal| {
            dates.locate(Error::of_query(refusal.into(), prefix_len, &dated), query.text)
        })?;
        let parameter = |(number, declared): (usize, &Option<Type>)| match (declared, found.get(&number)) {
            (Some(ty), _) => Ok(Parameter::cast(ty.clone())),
            (None, Some(found)) if found.ty.is_some() || found.has_one_use => {
                let ty = found.ty.as_deref().and_then(types::named).unwrap_or(Type::UNKNOWN);
                Ok(Parameter {
                    may_be_bare: ty == Type::TEXT || found.has_one_use && types::element_of(&ty).is_none(),
                    ty,
                })
            }
            _ => Err(Error::new(BAD_QUERY, format!("could not determine data type of parameter ${number}"))
                .with_hint("cast its first use")),
        };
        (1..).zip(declared).map(parameter).collect()
    }

    async fn describe_query(&self, text: &Text<'_>, marks: bool) -> Result<Vec<Heading>, Error> {
        let (schema, views) = (self.schema_for(text).await?, self.views_to_read()?);
        sources::check(&views, text, &schema)?;
        let columns = views::describe(&views, text, schema, marks).await?.0;
        self.zone_use(text).await.map(|_| columns)
    }

    /// What the session's zone could change in a query's answer. The parties know no zone, so the query is refused here.
    async fn zone_use(&self, text: &Text<'_>) -> Result<ZoneUse, Error> {
        let views = self.views_to_read()?;
        let zone = self.settings.lock().zone_name();
        if !zoned::may_matter(&views, text, &zone) {
            return Ok(ZoneUse::default());
        }
        zoned::check_query(&self.network.profile, &views, text, &self.schema_for(text).await?, &zone).await
    }

    /// Runs a statement that was sent by itself. Dropping the future cancels it on the cluster.
    pub async fn execute(&self, statement: &str, progress: impl FnMut(Progress)) -> Result<Outcome, Error> {
        let outcome = self.confirm(statement, progress).await;
        self.settle().await;
        outcome
    }

    /// The same without [`Session::settle`]. It waits for nothing after a commit, so a statement that is dropped has failed.
    pub async fn confirm(&self, statement: &str, progress: impl FnMut(Progress)) -> Result<Outcome, Error> {
        self.fetched.lock().take();
        let unfinished = Unfinished(self);
        let outcome = self.run(Command::parse(statement)?, progress).await?;
        std::mem::forget(unfinished);
        self.commit_implicit().map(|()| outcome)
    }

    /// Runs one of the statements that end with the next [`Session::commit_implicit`] or [`Session::fail`].
    pub(crate) async fn run(
        &self,
        Command { sql: statement, settings, model, text, action }: Command<'_>,
        progress: impl FnMut(Progress),
    ) -> Result<Outcome, Error> {
        self.check_usable(statement)?;
        self.enter();
        self.apply(settings)?;
        Ok(match action {
            Action::Empty => return Err(Error::new(BAD_QUERY, "the statement is empty")),
            Action::OfConnection(_) => return Err(command::unsupported(&text)),
            Action::Query => {
                let answer = self.in_time(self.select(&text, model, progress)).await;
                Outcome::Rows(answer.map_err(|error| error.within(text.text, statement))?)
            }
            Action::Explain(query) => Outcome::Rows(self.explain(&Text::new(query)?).await?.into()),
            Action::Show(name) => Outcome::Rows(self.show(&name)?.into()),
            Action::Set(setting, tag) => self.settings.lock().apply(setting).map(|()| Outcome::Done(tag))?,
            Action::Transaction(control) => self.control(control)?,
            Action::CreateView(view) => {
                self.check_writable(None)?;
                let schema = self.likely_schema().await;
                block_in_place(|| self.views.create(view, &schema))?;
                Outcome::Done("CREATE VIEW")
            }
            Action::DropView { name, is_optional } => {
                self.check_writable(None)?;
                let schema = self.likely_schema().await;
                let is_qualified = (0..text.token_count()).any(|at| text.after_schema(at) > at);
                block_in_place(|| self.views.drop(&name, is_qualified, is_optional, &schema))?;
                Outcome::Done("DROP VIEW")
            }
            Action::Table(mut change) => {
                if change.qualified_targets(&text).any(|name| self.views.hides(&name)) {
                    return Err(Error::new(READ_ONLY, "a table is read-only while a temporary one hides it"));
                }
                change.spare_temporary(&text, |name| self.views.is_temporary(name))?;
                self.check_writable(match &change {
                    Statement::Insert { name, .. } | Statement::Delete { name, .. } => Some(name),
                    _ => None,
                })?;
                self.is_unsettled.store(true, Ordering::Relaxed);
                let (query, tables) = (change.query().unwrap_or_default(), self.tables().await);
                let outcome = self.in_time(tables.run(change, progress)).await;
                outcome.map_err(|error| error.within(&query, statement))?
            }
            Action::DiscardAll if self.status() != Status::Implicit => {
                return Err(Error::new(
                    ACTIVE_TRANSACTION,
                    "DISCARD ALL cannot run inside a transaction block",
                ));
            }
            Action::DiscardAll => {
                self.views.discard_temporary();
                self.settings.lock().reset("all").map(|()| Outcome::Done("DISCARD ALL"))?
            }
            Action::Needless(tag) => Outcome::Done(tag),
        })
    }

    async fn tables(&self) -> Tables<'_> {
        let Session { network, views, leases, shares, .. } = self;
        let schema = self.likely_schema().await;
        Tables { network, views, leases, shares, settings: self.settings.lock().clone(), schema }
    }

    /// As in PostgreSQL, a read-only transaction may change only the `rows_of` a temporary table.
    fn check_writable(&self, rows_of: Option<&str>) -> Result<(), Error> {
        if self.settings.lock().is_read_only && !rows_of.is_some_and(|name| self.views.is_temporary(name)) {
            return Err(Error::new(READ_ONLY, "cannot change a table or a view in a read-only transaction"));
        }
        Ok(())
    }

    /// Refuses a `COPY` into a table that takes no rows, before the client sends them.
    pub(crate) async fn check_insertion(&self, name: &str) -> Result<(), Error> {
        self.enter();
        self.check_writable(Some(name))?;
        self.tables().await.own(name).map(drop)
    }

    async fn in_time<T>(&self, work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        let timeout = self.settings.lock().timeout();
        in_time(timeout, work).await?
    }

    /// A failed transaction takes only the statements that end it.
    pub(crate) fn check_usable(&self, statement: &str) -> Result<(), Error> {
        let ends = |text: Text<'_>| {
            statement.is_empty() || ["commit", "end", "rollback", "abort"].contains(&&*text.word(0))
        };
        if self.status() == Status::Failed && !ends(Text::new(statement)?) {
            let why = "current transaction is aborted, commands ignored until end of transaction block";
            return Err(Error::new(FAILED_TRANSACTION, why));
        }
        Ok(())
    }

    /// Gives a new cursor `WITH HOLD` its number.
    pub(crate) fn hold_cursor(&self) -> u64 {
        self.views.in_draft(|draft| draft.held_cursors += 1);
        self.held_cursors()
    }

    /// A cursor with a higher number has been rolled back.
    pub(crate) fn held_cursors(&self) -> u64 {
        self.views.draft().held_cursors
    }

    /// Says how to get the earlier rows back, if a driver has dropped the table that it has now failed to fill.
    pub(crate) fn with_way_back(&self, name: &str, error: Error) -> Error {
        tables::dropped::with_way_back(&self.network.notes, &self.views, name, error)
    }

    pub(crate) fn status(&self) -> Status {
        self.transaction.lock().status()
    }

    pub(crate) fn reported_settings(&self) -> Vec<(String, String)> {
        self.settings.lock().reported()
    }

    fn point(&self) -> Point {
        (self.settings.lock().clone(), self.views.draft())
    }

    fn go_back(&self, point: Option<Point>) {
        if let Some((settings, draft)) = point {
            *self.settings.lock() = settings;
            self.views.go_back(draft);
        }
    }

    /// Opens a transaction, unless one is open.
    fn enter(&self) {
        let mut transaction = self.transaction.lock();
        if !transaction.is_open() {
            self.settings.lock().open_transaction();
            transaction.open(self.point());
        }
    }

    /// A statement has failed. An implicit transaction is undone at once, and another can only be rolled back.
    pub fn fail(&self) {
        self.go_back(self.transaction.lock().fail());
    }

    fn roll_back(&self) {
        self.go_back(self.transaction.lock().end());
    }

    /// A transaction that cannot be committed is rolled back.
    fn commit(&self) -> Result<(), Error> {
        let start = self.transaction.lock().end();
        self.settings.lock().end_transaction();
        self.views.commit().inspect_err(|_| self.go_back(start))
    }

    /// Commits the statements that were sent together, unless a `BEGIN` has come before.
    pub(crate) fn commit_implicit(&self) -> Result<(), Error> {
        if self.status() == Status::Implicit { self.commit() } else { Ok(()) }
    }

    /// Whether its transaction has changed a lasting view or table.
    pub fn has_uncommitted(&self) -> bool {
        self.views.has_uncommitted()
    }

    /// Rolls back a transaction that has not ended. To drop the session does that too, but tells the parties nothing.
    pub async fn close(&self) {
        self.roll_back();
        self.settle().await;
    }

    /// Between transactions, gives up the shares and leases that no table needs. What the parties are not told expires.
    pub async fn settle(&self) {
        self.fetched.lock().take();
        let is_due = !self.transaction.lock().is_open()
            && (self.is_unsettled.swap(false, Ordering::Relaxed) || self.leases.is_unsettled());
        if is_due
            && !self.is_rehearsal()
            && let Ok(views) = self.views()
        {
            self.shares.settle(&self.network.profile, &views).await;
            self.leases.settle(&self.network, &views).await;
        }
    }

    /// The statements that were sent together have been committed, or have failed, or wait for a `COMMIT`.
    pub(crate) async fn sync(&self) -> Status {
        self.settle().await;
        self.status()
    }

    fn control(&self, control: Control) -> Result<Outcome, Error> {
        Ok(match control {
            Control::Begin { is_read_only } => {
                self.transaction.lock().begin();
                if let Some(is_read_only) = is_read_only {
                    self.settings.lock().is_read_only = is_read_only;
                }
                Outcome::Done("BEGIN")
            }
            Control::Savepoint(name) => {
                self.transaction.lock().save(name, self.point()).map(|()| Outcome::Done("SAVEPOINT"))?
            }
            Control::Release(name) => {
                self.transaction.lock().release(&name).map(|()| Outcome::Done("RELEASE"))?
            }
            Control::RollbackTo(name) => {
                self.go_back(Some(self.transaction.lock().back_to(&name)?));
                Outcome::Done("ROLLBACK")
            }
            Control::Commit if self.status() != Status::Failed => {
                self.commit().map(|()| Outcome::Ended("COMMIT"))?
            }
            Control::Commit | Control::Rollback => {
                self.roll_back();
                Outcome::Ended("ROLLBACK")
            }
        })
    }

    /// The tables of the snapshot that a query would read now.
    async fn schema(&self) -> Result<Arc<Schema>, Error> {
        let pinned = self.settings.lock().snapshot();
        self.schema_on(pinned).await
    }

    async fn schema_for(&self, query: &Text<'_>) -> Result<Arc<Schema>, Error> {
        self.schema_on(self.snapshot_for(query).await?).await
    }

    async fn snapshot_for(&self, query: &Text<'_>) -> Result<Option<u64>, Error> {
        let pinned = self.settings.lock().snapshot();
        tables::snapshot_for(&self.network.profile, &self.views_to_read()?, query, pinned).await
    }

    async fn schema_on(&self, pinned: Option<u64>) -> Result<Arc<Schema>, Error> {
        let fetched = self.fetched.lock().clone();
        if let Some(fetched) = fetched.filter(|it| it.pinned == pinned && it.at.elapsed() < SCHEMA_LIFETIME) {
            return Ok(fetched.schema);
        }
        let schema = schema_of(&self.network.profile, pinned).await?;
        *self.fetched.lock() = Some(Fetched { schema: schema.clone(), pinned, at: Instant::now() });
        Ok(schema)
    }

    /// Those tables if the parties answer soon. No answer to a query may rest on it.
    async fn likely_schema(&self) -> Arc<Schema> {
        match tokio::time::timeout(stretched(SCHEMA_TIMEOUT), self.schema()).await {
            Ok(Ok(schema)) => schema,
            _ => Arc::new(self.network.schema.clone()),
        }
    }

    async fn question(&self, text: &Text<'_>) -> Result<Option<Question>, Error> {
        if !catalog::may_concern(text) {
            return Ok(None);
        }
        let (schema, mut views) = (self.likely_schema().await, self.views()?);
        // The catalog finds a table by its name alone, so it leaves out one that a temporary one hides.
        views = views
            .iter()
            .filter(|view| !hidden::is_hidden(view, &views) && !view.is_extract())
            .cloned()
            .collect();
        views.retain(|view| !view.is_hiding() || schema.all_tables().all(|table| table.name != view.name));
        Ok(Some(Question {
            sql: text.text.to_owned(),
            schema,
            views,
            settings: self.settings.lock().clone(),
        }))
    }

    /// The answer, if `text` is a question about the catalog.
    async fn ask_catalog(&self, text: &Text<'_>, with_rows: bool) -> Result<Option<Answer>, Error> {
        let Some(question) = self.question(text).await? else { return Ok(None) };
        question.answer(with_rows).await
    }

    pub(crate) fn zone(&self) -> Zone {
        self.settings.lock().zone()
    }

    /// The text with its settings, its `model` and its views, the length of all that comes before its own, and its snapshot.
    async fn spelled_out(
        &self,
        text: &Text<'_>,
        model: Option<&fit::Request>,
    ) -> Result<((String, usize), Option<u64>), Error> {
        let views = self.views_to_read()?;
        let pinned = self.settings.lock().snapshot();
        let pinned = tables::snapshot_for(&self.network.profile, &views, text, pinned).await?;
        if !views::used_by(&views, text).is_empty() {
            sources::check(&views, text, &*self.schema_on(pinned).await?)?;
        }
        let before =
            self.settings.lock().as_sql() + &model.map_or(String::new(), |model| format!("{model}\n"));
        Ok((views::spelled_out(&views, text, &before), pinned))
    }

    async fn select(
        &self,
        text: &Text<'_>,
        model: Option<fit::Request>,
        progress: impl FnMut(Progress),
    ) -> Result<Answer, Error> {
        if model.is_none()
            && let Some(rows) = self.ask_catalog(text, true).await?
        {
            return Ok(rows);
        }
        let (dated, dates) = self.dated(text);
        self.ask_parties(&Text::new(&dated)?, model, progress)
            .await
            .map_err(|error| dates.locate(error, text.text))
    }

    fn dated(&self, text: &Text<'_>) -> (String, Dates) {
        Dates::in_session(&self.settings.lock(), text.text)
    }

    async fn ask_parties(
        &self,
        text: &Text<'_>,
        model: Option<fit::Request>,
        progress: impl FnMut(Progress),
    ) -> Result<Answer, Error> {
        self.adopt_tables(text.text).await?;
        let ((sql, prefix_len), pinned) = self.spelled_out(text, model.as_ref()).await?;
        let zone_use = self.zone_use(text).await?;
        let answer = query::run(&self.network.profile, &sql, pinned, progress).await;
        let of_tables = pinned.filter(|_| self.settings.lock().snapshot().is_none());
        let answer = answer.map_err(|error| tables::with_way_on(error, of_tables));
        let query::Answer { mut rows, stats } =
            answer.map_err(|error| Error::of_query(error, prefix_len, text.text))?;
        self.zone().check_answer(&zone_use, &rows)?;
        if let Some(model) = model {
            fit::add_tests(&mut rows, model.family);
        }
        Ok(Answer { note: self.settings.lock().note_on(stats.snapshot), ..rows.into() })
    }

    async fn explain(&self, text: &Text<'_>) -> Result<Rows, Error> {
        let ((sql, _), pinned) = self.spelled_out(&Text::new(&self.dated(text).0)?, None).await?;
        let forecast = explain::run_on(&self.network.profile, &sql, pinned).await;
        let description = forecast
            .map_err(|error| Error::of_query(error, usize::MAX, ""))?
            .describe(explain::Links::default());
        Ok(one_column("QUERY PLAN", description.lines()))
    }

    fn show(&self, name: &str) -> Result<Rows, Error> {
        Ok(one_column(name, [self.settings.lock().show(name)?.as_str()]))
    }
}

pub(crate) async fn in_time<T>(timeout: Option<Duration>, work: impl Future<Output = T>) -> Result<T, Error> {
    let ended = tokio::time::timeout(timeout.unwrap_or(Duration::MAX), work).await;
    ended.map_err(|_| Error::new(CANCELLED, "canceling statement due to statement timeout"))
}

/// The tables of the retained snapshot `pinned`, or else of the newest.
pub async fn schema_of(profile: &Profile, pinned: Option<u64>) -> Result<Arc<Schema>, Failure> {
    Ok(SchemaClient::new(&Endpoint::client(profile)?).snapshot(pinned).await?.1.version.schema)
}

fn one_column<'a>(name: &str, lines: impl IntoIterator<Item = &'a str>) -> Rows {
    let rows = lines.into_iter().map(|line| vec![Datum::Text(line.to_owned())]).collect();
    Rows { columns: vec![Heading { name: name.to_owned(), kind: Kind::Text }], rows, suppression: None }
}
