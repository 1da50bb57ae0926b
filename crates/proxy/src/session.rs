//! One connection's statements and settings.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::task::block_in_place;
use trefoil_client::explain;
use trefoil_client::notes::Notes;
use trefoil_client::query::{self, Progress};
use trefoil_client::schema::SchemaClient;
use trefoil_client::upload::Failure;
use trefoil_operators::{Heading, Kind, Rows};
use trefoil_protocol::planning::ZoneUse;
use trefoil_schema::{Datum, Schema};
use trefoil_wire::{Endpoint, Profile};

use crate::catalog::{self, CatalogQuery};
use crate::error::{Error, FAILED_TRANSACTION, NOT_SUPPORTED, READ_ONLY};
use crate::settings::{Settings, check_transaction};
use crate::text::Text;
use crate::transaction::{Status, Transaction};
use crate::views::{self, View, Views};
use crate::zone::Zone;

/// How long the parties are waited for, where the schema from the proxy's start would do.
const SCHEMA_TIMEOUT: Duration = Duration::from_secs(3);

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
    Rows(Rows),
    /// Only the command's tag.
    Done(&'static str),
    /// A transaction has begun.
    Began,
    /// It has ended, with this tag.
    Ended(&'static str),
}

/// What can be gone back to: the settings, and the number of changes of views.
type Point = (Settings, usize);

/// One connection.
pub struct Session {
    network: Arc<Network>,
    settings: Mutex<Settings>,
    views: Views,
    transaction: Mutex<Transaction<Point>>,
}

impl Session {
    /// With no settings and no temporary views.
    pub fn new(network: Arc<Network>) -> Session {
        let (settings, transaction) = Default::default();
        Session { views: Views::new(network.notes.clone()), network, settings, transaction }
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

    /// The columns that `statement` would return now. It is not sent to the parties.
    pub async fn describe(&self, statement: &str) -> Result<Vec<Heading>, Error> {
        let mut settings = self.settings.lock().clone();
        let text = settings.apply_leading(statement)?;
        let marks = settings.marks_suppression() && self.network.profile.network.policy.rules().is_some();
        match text.word(0).as_str() {
            "show" => Ok(self.show(&text)?.columns),
            "explain" => Ok(one_column("QUERY PLAN", []).columns),
            "" | "select" | "with" | "values" if !statement.is_empty() => {
                match self.ask_catalog(&text).await? {
                    Some(rows) => Ok(rows.columns),
                    None => Ok(self.describe_query(&text, marks).await?.0),
                }
            }
            _ => Ok(Vec::new()),
        }
    }

    /// The parties know no zone, so a query that may depend on it is refused here.
    async fn describe_query(&self, text: &Text<'_>, marks: bool) -> Result<(Vec<Heading>, ZoneUse), Error> {
        let (schema, views) = (self.schema().await?, self.views()?);
        views::check(&views, text, &schema)?;
        let (columns, zone_use) = views::describe(&views, text, schema, marks).await?;
        self.zone().check_query(&zone_use).map(|()| (columns, zone_use))
    }

    /// What the session's zone could change in a query of the tables. Nothing, in UTC.
    pub(crate) async fn zone_use(&self, text: &Text<'_>) -> Result<ZoneUse, Error> {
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
        self.sync();
        outcome
    }

    /// Runs one of the statements that end with the next [`Session::sync`] or [`Session::fail`].
    pub(crate) async fn run(
        &self,
        statement: &str,
        progress: impl FnMut(Progress),
    ) -> Result<Outcome, Error> {
        let text = Text::new(statement)?;
        let ends = ["commit", "end", "rollback", "abort"].contains(&text.word(0).as_str());
        if self.transaction.lock().status() == Status::Failed && !ends {
            let why = "current transaction is aborted, commands ignored until end of transaction block";
            return Err(Error::new(FAILED_TRANSACTION, why));
        }
        self.transaction.lock().enter(self.point());
        let text = self.settings.lock().apply_leading(statement)?;
        Ok(match (text.word(0).as_str(), text.word(1).as_str()) {
            ("" | "select" | "with" | "values", _) => Outcome::Rows(self.select(&text, progress).await?),
            ("explain", _) => Outcome::Rows(self.explain(&Text::new(text.from(1))?).await?),
            ("show", _) => Outcome::Rows(self.show(&text)?),
            ("set" | "reset", _) => self.settings.lock().apply(&text).map(|()| Outcome::Done("SET"))?,
            ("begin" | "start" | "commit" | "end" | "rollback" | "abort" | "savepoint" | "release", _) => {
                self.control_transaction(&text)?
            }
            ("deallocate", _) => Outcome::Done("DEALLOCATE"),
            ("create", _) => {
                let schema = self.likely_schema().await;
                block_in_place(|| self.views.create(&text, &schema))?;
                Outcome::Done("CREATE VIEW")
            }
            ("drop", "view") => {
                let schema = self.likely_schema().await;
                block_in_place(|| self.views.drop(&text, &schema))?;
                Outcome::Done("DROP VIEW")
            }
            ("insert" | "update" | "delete" | "copy" | "truncate" | "alter" | "drop", _) => {
                return Err(Error::new(
                    READ_ONLY,
                    "the tables are read-only; hospitals add rows with `trefoil upload`",
                ));
            }
            (other, _) => {
                return Err(Error::new(NOT_SUPPORTED, format!("{} is not supported", other.to_uppercase())));
            }
        })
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

    /// The statements that were sent together have ended, and so has an implicit transaction.
    pub(crate) fn sync(&self) -> Status {
        let mut transaction = self.transaction.lock();
        if transaction.status() == Status::Implicit {
            transaction.end();
        }
        transaction.status()
    }

    /// No row is ever written, so all that a transaction can undo is settings and changes of views.
    fn control_transaction(&self, text: &Text<'_>) -> Result<Outcome, Error> {
        let (words, mut transaction) = (text.words(), self.transaction.lock());
        let (has, last) = (|word: &str| words.iter().any(|it| it == word), text.word(words.len() - 1));
        let (now, go_back) = (self.point(), |point| self.go_back(point));
        match words[0].as_str() {
            "begin" | "start" => {
                check_transaction(text).map(|()| transaction.begin()).map(|()| Outcome::Began)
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
        let ask = async {
            let endpoint = Endpoint::client(&self.network.profile)?;
            Ok::<_, Failure>(SchemaClient::new(&endpoint).snapshot(pinned).await?.1.version.schema)
        };
        ask.await.map_err(|failure| Error::of_query(failure.into(), 0, ""))
    }

    /// Those tables if the parties answer soon. No answer to a query may rest on it.
    async fn likely_schema(&self) -> Arc<Schema> {
        match tokio::time::timeout(SCHEMA_TIMEOUT, self.schema()).await {
            Ok(Ok(schema)) => schema,
            _ => Arc::new(self.network.schema.clone()),
        }
    }

    /// The answer, if `text` is a question about the catalog.
    async fn ask_catalog(&self, text: &Text<'_>) -> Result<Option<Rows>, Error> {
        let Some(question) = CatalogQuery::of(text) else { return Ok(None) };
        let (schema, views) = (self.likely_schema().await, self.views()?);
        let settings = self.settings.lock().clone();
        tokio::task::spawn_blocking(move || catalog::answer(&question, &schema, &views, &settings))
            .await
            .unwrap_or_else(|error| Err(Error::new(NOT_SUPPORTED, error)))
    }

    pub(crate) fn zone(&self) -> Zone {
        self.settings.lock().zone()
    }

    /// The text with its settings and its views, and the length of all that comes before its own.
    async fn spelled_out(&self, text: &Text<'_>) -> Result<(String, usize), Error> {
        let views = self.views()?;
        if !views::used_by(&views, text).is_empty() {
            views::check(&views, text, &*self.schema().await?)?;
        }
        Ok(views::spelled_out(&views, text, &self.settings.lock().as_sql()))
    }

    async fn select(&self, text: &Text<'_>, progress: impl FnMut(Progress)) -> Result<Rows, Error> {
        if let Some(rows) = self.ask_catalog(text).await? {
            return Ok(rows);
        }
        let (sql, prefix_len) = self.spelled_out(text).await?;
        let zone_use = self.zone_use(text).await?;
        let pinned = self.settings.lock().snapshot();
        let answer = query::run(&self.network.profile, &sql, pinned, progress).await;
        let rows = answer.map_err(|error| Error::of_query(error, prefix_len, text.text))?.rows;
        self.zone().check_answer(&zone_use, &rows).map(|()| rows)
    }

    async fn explain(&self, text: &Text<'_>) -> Result<Rows, Error> {
        let (sql, _) = self.spelled_out(text).await?;
        let pinned = self.settings.lock().snapshot();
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

fn one_column<'a>(name: &str, lines: impl IntoIterator<Item = &'a str>) -> Rows {
    let rows = lines.into_iter().map(|line| vec![Datum::Text(line.to_owned())]).collect();
    Rows { columns: vec![Heading { name: name.to_owned(), kind: Kind::Text }], rows, suppression: None }
}
