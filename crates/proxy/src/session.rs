//! One connection's statements and settings.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use postgres_types::Type;
use tokio::task::block_in_place;
use trefoil_client::explain;
use trefoil_client::notes::Notes;
use trefoil_client::query::{self, Progress, QueryError};
use trefoil_client::schema::SchemaClient;
use trefoil_client::upload::Failure;
use trefoil_operators::{Heading, Kind, Rows};
use trefoil_sandbox as sandbox;
use trefoil_sandbox::planning::{TypeParameters, ZoneUse};
use trefoil_schema::{Datum, Schema};
use trefoil_wire::{Endpoint, Profile};

use crate::answer::Answer;
use crate::catalog::{self, Question};
use crate::error::{
    ACTIVE_TRANSACTION, BAD_QUERY, CANCELLED, Error, FAILED_TRANSACTION, NOT_SUPPORTED, READ_ONLY,
};
use crate::parameter::Parameter;
use crate::settings::{Settings, check_transaction};
use crate::tables::{self, Leases, Statement, Tables};
use crate::text::Text;
use crate::today::Dates;
use crate::transaction::{Status, Transaction};
use crate::types;
use crate::views::{self, View, Views};
use crate::with_views::WithViews;
use crate::zone::Zone;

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
    /// A transaction has ended, with this tag.
    Ended(&'static str),
}

/// What a statement does, by its first words.
enum Command {
    Query,
    Explain,
    Show,
    Set(&'static str),
    Transaction,
    CreateView,
    DropView,
    Table,
    DiscardAll,
    /// There is nothing here for it to act on. It has this tag.
    Needless(&'static str),
}

impl Command {
    fn of(text: &Text<'_>) -> Result<Command, Error> {
        Ok(match (text.word(0).as_str(), text.word(1).as_str()) {
            _ if text.is_query() => Command::Query,
            ("explain", _) => Command::Explain,
            ("show", _) => Command::Show,
            ("set", _) => Command::Set("SET"),
            ("reset", _) => Command::Set("RESET"),
            ("begin" | "start" | "commit" | "end" | "rollback" | "abort" | "savepoint" | "release", _) => {
                Command::Transaction
            }
            _ if Statement::begins(text) => Command::Table,
            ("analyze", _) => Command::Needless("ANALYZE"),
            ("create", _) => Command::CreateView,
            ("drop", "view") => Command::DropView,
            ("discard", "all") => Command::DiscardAll,
            ("discard", "plans") => Command::Needless("DISCARD PLANS"),
            ("unlisten", _) => Command::Needless("UNLISTEN"),
            ("update" | "delete" | "alter" | "drop", _) => {
                return Err(
                    read_only().with_hint("a saved table takes INSERT, DELETE, TRUNCATE and DROP TABLE")
                );
            }
            (other, _) if sqlparser::keywords::ALL_KEYWORDS.contains(&&*other.to_uppercase()) => {
                return Err(Error::new(NOT_SUPPORTED, format!("{} is not supported", other.to_uppercase())));
            }
            (other, _) => {
                return Err(Error::new(BAD_QUERY, format!("syntax error: no statement begins with {other}")));
            }
        })
    }
}

pub(crate) fn read_only() -> Error {
    Error::new(READ_ONLY, "the network's tables are read-only; hospitals add rows with `trefoil upload`")
}

/// What can be gone back to: the settings, and the number of changes of views.
type Point = (Settings, usize);

/// One connection.
pub struct Session {
    network: Arc<Network>,
    settings: Mutex<Settings>,
    views: Views,
    leases: Leases,
    transaction: Mutex<Transaction<Point>>,
    /// Until the next [`Session::sync`].
    fetched: Mutex<Option<Fetched>>,
}

#[derive(Clone)]
struct Fetched {
    schema: Arc<Schema>,
    pinned: Option<u64>,
    at: Instant,
}

impl Session {
    /// With no settings and no temporary views.
    pub fn new(network: Arc<Network>) -> Session {
        let (settings, leases, transaction, fetched) = Default::default();
        Session { views: Views::new(network.notes.clone()), network, settings, leases, transaction, fetched }
    }

    /// One in which nothing lasts: it changes no file, and has the parties keep and compute nothing.
    pub fn rehearsal(network: Arc<Network>) -> Result<Session, Error> {
        Ok(Session { views: Views::rehearsal(&network.notes)?, ..Session::new(network) })
    }

    pub(crate) fn is_rehearsal(&self) -> bool {
        self.views.is_rehearsal()
    }

    /// The same session, on the retained snapshot `pinned` if there is one.
    pub async fn on(self, pinned: Option<u64>) -> Result<Session, Error> {
        if let Some(number) = pinned {
            self.execute(&format!("SET snapshot = {number}"), drop).await?;
        }
        Ok(self)
    }

    /// A query as the parties would be sent it now.
    pub async fn with_views(&self, query: &str) -> Result<WithViews, QueryError> {
        let settings = self.settings.lock().clone();
        let whole = WithViews::of(&self.network.profile, &self.views()?, query, settings.snapshot()).await?;
        Ok(whole.after(&settings.as_sql()))
    }

    /// The lasting views, and this session's temporary ones.
    pub fn views(&self) -> Result<Vec<View>, Error> {
        self.views.all()
    }

    /// Takes the parameters with which a client connects.
    pub(crate) fn start(&self, parameters: &BTreeMap<String, String>) -> Result<(), Error> {
        *self.settings.lock() = Settings::at_startup(parameters)?;
        Ok(())
    }

    /// The columns that `statement` would return now, if it returns rows. It is not sent to the parties.
    pub(crate) async fn describe(&self, statement: &str) -> Result<Option<Answer>, Error> {
        let mut settings = self.settings.lock().clone();
        let text = settings.apply_leading(statement)?;
        let marks = settings.marks_suppression() && self.network.profile.network.policy.rules().is_some();
        let columns = match Command::of(&text)? {
            Command::Show => self.show(&text)?.columns,
            Command::Explain => one_column("QUERY PLAN", []).columns,
            Command::Query => match self.ask_catalog(&text, false).await? {
                None => {
                    let (dated, dates) = self.dated(&text);
                    self.describe_query(&Text::new(&dated)?, marks)
                        .await
                        .map_err(|error| dates.locate(error, text.text).within(text.text, statement))?
                        .0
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

    /// The parties know no zone, so a query that may depend on it is refused here.
    async fn describe_query(&self, text: &Text<'_>, marks: bool) -> Result<(Vec<Heading>, ZoneUse), Error> {
        let (schema, views) = (self.schema_for(text).await?, self.views()?);
        views::check(&views, text, &schema)?;
        let (columns, zone_use) = views::describe(&views, text, schema, marks).await?;
        self.zone().check_query(&zone_use).map(|()| (columns, zone_use))
    }

    /// What the session's zone could change in a query of the tables. Nothing, in UTC.
    async fn zone_use(&self, text: &Text<'_>) -> Result<ZoneUse, Error> {
        let sql = views::spelled_out(&self.views()?, text, "").0.to_lowercase();
        let may_depend = ["trunc", "series", "age", "to_char"].iter().any(|name| sql.contains(name));
        if !may_depend || self.zone() == Zone::Utc {
            return Ok(ZoneUse::default());
        }
        Ok(self.describe_query(text, false).await?.1)
    }

    /// Runs a statement that was sent by itself. Dropping the future cancels it on the cluster.
    pub async fn execute(&self, statement: &str, progress: impl FnMut(Progress)) -> Result<Outcome, Error> {
        let outcome = self.run(statement, progress).await;
        if outcome.is_err() {
            self.fail()?;
        }
        self.sync().await;
        outcome
    }

    /// Runs one of the statements that end with the next [`Session::sync`] or [`Session::fail`].
    pub(crate) async fn run(
        &self,
        statement: &str,
        progress: impl FnMut(Progress),
    ) -> Result<Outcome, Error> {
        self.check_usable(statement)?;
        self.transaction.lock().enter(self.point());
        let text = self.settings.lock().apply_leading(statement)?;
        Ok(match Command::of(&text)? {
            Command::Query => {
                let answer = self.in_time(self.select(&text, progress)).await;
                Outcome::Rows(answer.map_err(|error| error.within(text.text, statement))?)
            }
            Command::Explain => Outcome::Rows(self.explain(&Text::new(text.from(1))?).await?.into()),
            Command::Show => Outcome::Rows(self.show(&text)?.into()),
            Command::Set(tag) => self.settings.lock().apply(&text).map(|()| Outcome::Done(tag))?,
            Command::Transaction => self.control_transaction(&text)?,
            Command::CreateView => {
                let schema = self.likely_schema().await;
                block_in_place(|| self.views.create(&text, &schema))?;
                Outcome::Done("CREATE VIEW")
            }
            Command::DropView => {
                let schema = self.likely_schema().await;
                block_in_place(|| self.views.drop(&text, &schema))?;
                Outcome::Done("DROP VIEW")
            }
            Command::Table => {
                let (change, schema) = (Statement::parse(&text)?, self.likely_schema().await);
                let (query, settings) = (change.query().unwrap_or_default(), self.settings.lock().clone());
                let tables = Tables {
                    network: &self.network,
                    views: &self.views,
                    leases: &self.leases,
                    settings,
                    schema,
                };
                let tag = self.in_time(tables.run(change, progress)).await;
                Outcome::Done(tag.map_err(|error| error.within(&query, statement))?)
            }
            Command::DiscardAll if self.status() != Status::Implicit => {
                return Err(Error::new(
                    ACTIVE_TRANSACTION,
                    "DISCARD ALL cannot run inside a transaction block",
                ));
            }
            Command::DiscardAll => {
                self.views.discard_temporary();
                self.settings.lock().reset("all").map(|()| Outcome::Done("DISCARD ALL"))?
            }
            Command::Needless(tag) => Outcome::Done(tag),
        })
    }

    async fn in_time<T>(&self, work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        let timeout = self.settings.lock().timeout().unwrap_or(Duration::MAX);
        let ended = tokio::time::timeout(timeout, work).await;
        ended.map_err(|_| Error::new(CANCELLED, "canceling statement due to statement timeout"))?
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

    pub(crate) fn status(&self) -> Status {
        self.transaction.lock().status()
    }

    pub(crate) fn reported_settings(&self) -> Vec<(String, String)> {
        self.settings.lock().reported()
    }

    fn point(&self) -> Point {
        (self.settings.lock().clone(), self.views.changes_made())
    }

    fn go_back(&self, (settings, changes): Point) -> Result<(), Error> {
        *self.settings.lock() = settings;
        block_in_place(|| self.views.undo_since(changes))
    }

    /// A statement has failed. An implicit transaction is undone at once, and another can only be rolled back.
    pub(crate) fn fail(&self) -> Result<(), Error> {
        let start = self.transaction.lock().fail();
        start.map_or(Ok(()), |start| self.go_back(start))
    }

    /// Undoes a transaction that has not ended, if there is one.
    pub fn roll_back(&self) -> Result<(), Error> {
        let start = self.transaction.lock().end();
        start.map_or(Ok(()), |start| self.go_back(start))
    }

    /// The statements that were sent together have ended, and so has an implicit transaction.
    pub(crate) async fn sync(&self) -> Status {
        self.fetched.lock().take();
        if self.status() == Status::Implicit {
            self.transaction.lock().end();
            // What the parties are not told now runs out by itself.
            if !self.views.commit().is_empty() || self.leases.is_unsettled() {
                self.leases.settle(&self.network, &self.views.all().unwrap_or_default()).await;
            }
        }
        self.status()
    }

    /// No row is ever written, so all that a transaction can undo is settings and changes of views and saved tables.
    fn control_transaction(&self, text: &Text<'_>) -> Result<Outcome, Error> {
        let (words, mut transaction) = (text.words(), self.transaction.lock());
        let (has, last) = (|word: &str| words.iter().any(|it| it == word), text.word(words.len() - 1));
        let (now, go_back) = (self.point(), |point| self.go_back(point));
        match words[0].as_str() {
            "begin" | "start" => {
                check_transaction(text).map(|()| transaction.begin()).map(|()| Outcome::Done("BEGIN"))
            }
            "savepoint" => transaction.save(last, now).map(|()| Outcome::Done("SAVEPOINT")),
            "release" => transaction.release(&last).map(|()| Outcome::Done("RELEASE")),
            "rollback" if has("to") => {
                go_back(transaction.back_to(&last)?).map(|()| Outcome::Done("ROLLBACK"))
            }
            _ if has("prepared") || has("chain") && !has("no") => {
                Err(Error::new(NOT_SUPPORTED, "write a plain COMMIT or ROLLBACK"))
            }
            "commit" | "end" if transaction.status() != Status::Failed => {
                transaction.end();
                Ok(Outcome::Ended("COMMIT"))
            }
            _ => transaction.end().map_or(Ok(()), go_back).map(|()| Outcome::Ended("ROLLBACK")),
        }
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
        tables::snapshot_for(&self.network.profile, &self.views()?, query, pinned).await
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
        match tokio::time::timeout(SCHEMA_TIMEOUT, self.schema()).await {
            Ok(Ok(schema)) => schema,
            _ => Arc::new(self.network.schema.clone()),
        }
    }

    async fn question(&self, text: &Text<'_>) -> Result<Option<Question>, Error> {
        if !catalog::may_concern(text) {
            return Ok(None);
        }
        let (schema, views) = (self.likely_schema().await, self.views()?);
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

    /// The text with its settings and its views, the length of all that comes before its own, and its snapshot.
    async fn spelled_out(&self, text: &Text<'_>) -> Result<((String, usize), Option<u64>), Error> {
        let (views, pinned) = (self.views()?, self.settings.lock().snapshot());
        let pinned = tables::snapshot_for(&self.network.profile, &views, text, pinned).await?;
        if !views::used_by(&views, text).is_empty() {
            views::check(&views, text, &*self.schema_on(pinned).await?)?;
        }
        Ok((views::spelled_out(&views, text, &self.settings.lock().as_sql()), pinned))
    }

    async fn select(&self, text: &Text<'_>, progress: impl FnMut(Progress)) -> Result<Answer, Error> {
        if let Some(rows) = self.ask_catalog(text, true).await? {
            return Ok(rows);
        }
        let (dated, dates) = self.dated(text);
        self.ask_parties(&Text::new(&dated)?, progress).await.map_err(|error| dates.locate(error, text.text))
    }

    fn dated(&self, text: &Text<'_>) -> (String, Dates) {
        Dates::in_session(&self.settings.lock(), text.text)
    }

    async fn ask_parties(&self, text: &Text<'_>, progress: impl FnMut(Progress)) -> Result<Answer, Error> {
        let ((sql, prefix_len), pinned) = self.spelled_out(text).await?;
        let zone_use = self.zone_use(text).await?;
        let answer = query::run(&self.network.profile, &sql, pinned, progress).await;
        let of_tables = pinned.filter(|_| self.settings.lock().snapshot().is_none());
        let answer = answer.map_err(|error| tables::with_way_on(error, of_tables));
        let rows = answer.map_err(|error| Error::of_query(error, prefix_len, text.text))?.rows;
        self.zone().check_answer(&zone_use, &rows).map(|()| rows.into())
    }

    async fn explain(&self, text: &Text<'_>) -> Result<Rows, Error> {
        let ((sql, _), pinned) = self.spelled_out(&Text::new(&self.dated(text).0)?).await?;
        let forecast = explain::run_on(&self.network.profile, &sql, pinned).await;
        let description = forecast
            .map_err(|error| Error::of_query(error, usize::MAX, ""))?
            .describe(explain::Links::default());
        Ok(one_column("QUERY PLAN", description.lines()))
    }

    fn show(&self, text: &Text<'_>) -> Result<Rows, Error> {
        let name = text.words()[1..].join("_");
        Ok(one_column(&name, [self.settings.lock().show(&name)?.as_str()]))
    }
}

/// The tables of the retained snapshot `pinned`, or else of the newest.
pub async fn schema_of(profile: &Profile, pinned: Option<u64>) -> Result<Arc<Schema>, Failure> {
    Ok(SchemaClient::new(&Endpoint::client(profile)?).snapshot(pinned).await?.1.version.schema)
}

fn one_column<'a>(name: &str, lines: impl IntoIterator<Item = &'a str>) -> Rows {
    let rows = lines.into_iter().map(|line| vec![Datum::Text(line.to_owned())]).collect();
    Rows { columns: vec![Heading { name: name.to_owned(), kind: Kind::Text }], rows, suppression: None }
}
