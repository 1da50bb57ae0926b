//! One connection's statements and settings.

use std::sync::Arc;

use parking_lot::Mutex;
use trefoil_client::explain;
use trefoil_client::notes::Notes;
use trefoil_client::query::Progress;
use trefoil_client::tables::{self, Command, Workspace};
use trefoil_operators::{Heading, Kind, Rows};
use trefoil_schema::{Datum, Schema};
use trefoil_wire::Profile;

use crate::catalog;
use crate::error::{CANCELLED, DUPLICATE_TABLE, Error, NOT_SUPPORTED, READ_ONLY};
use crate::settings::Settings;
use crate::text::Text;
use crate::views::{self, View, Views};

/// What all connections share.
pub struct Network {
    /// The researcher's credentials.
    pub profile: Profile,
    /// The tables in that profile.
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

/// One connection.
pub struct Session {
    network: Arc<Network>,
    settings: Mutex<Settings>,
    views: Views,
    workspace: Workspace,
}

impl Session {
    /// With no settings and no temporary views.
    pub fn new(network: Arc<Network>) -> Session {
        let schema = Some(Arc::new(network.schema.clone()));
        let workspace = Workspace::new(network.profile.clone(), network.notes.clone(), schema);
        Session { views: Views::new(network.notes.clone()), workspace, network, settings: Mutex::default() }
    }

    /// The researcher's own tables.
    pub fn workspace(&self) -> &Workspace {
        &self.workspace
    }

    /// The answer to a question about the catalog, or `None` if `sql` is another.
    fn ask_catalog(&self, sql: &str) -> Option<Result<Rows, Error>> {
        catalog::answer(sql, &self.network.schema, &self.settings.lock(), || {
            Ok((self.views()?, self.workspace.tables()?))
        })
    }

    /// The lasting views, and this session's temporary ones.
    pub fn views(&self) -> Result<Vec<View>, Error> {
        self.views.all()
    }

    /// The columns that `statement` would return. Nothing is sent to the parties.
    pub fn describe(&self, statement: &str) -> Result<Vec<Heading>, Error> {
        let text = Text::new(statement)?;
        match text.word(0).as_str() {
            _ if Command::parse(statement).is_ok_and(|command| command.is_some()) => Ok(Vec::new()),
            "show" if text.word(1) == "tables" => Ok(Workspace::listing_columns()),
            "show" => Ok(self.show(&text)?.columns),
            "explain" => Ok(texts(&["QUERY PLAN"], []).columns),
            "" | "select" | "with" | "values" if !statement.is_empty() => match self.ask_catalog(statement) {
                Some(rows) => Ok(rows?.columns),
                None => views::columns(&self.views()?, &text, &self.network.schema, &self.workspace),
            },
            _ => Ok(Vec::new()),
        }
    }

    /// Runs one statement. Dropping the future cancels it on the cluster.
    pub async fn execute(&self, statement: &str, progress: impl FnMut(Progress)) -> Result<Outcome, Error> {
        let Some(limit) = self.settings.lock().statement_timeout() else {
            return self.run(statement, progress).await;
        };
        let outcome = tokio::time::timeout(limit, self.run(statement, progress)).await;
        outcome.map_err(|_| Error::new(CANCELLED, "canceling statement due to statement timeout"))?
    }

    async fn run(&self, statement: &str, progress: impl FnMut(Progress)) -> Result<Outcome, Error> {
        let (text, schema) = (Text::new(statement)?, &self.network.schema);
        if let Some(command) =
            Command::parse(statement).map_err(|error| Error::of_tables(error, 0, statement))?
        {
            return self.change_tables(command, statement, progress).await;
        }
        let last_word = text.words().pop().unwrap_or_default();
        Ok(match (text.word(0).as_str(), text.word(1).as_str()) {
            ("" | "select" | "with" | "values", _) => Outcome::Rows(self.select(&text, progress).await?),
            ("explain", "analyze" | "analyse") => {
                return Err(Error::new(NOT_SUPPORTED, "write EXPLAIN alone; its bytes and rounds are exact"));
            }
            ("explain", _) => Outcome::Rows(self.explain(&Text::new(text.from(1))?).await?),
            ("show", "tables") => {
                Outcome::Rows(self.workspace.listing().await.map_err(|error| Error::of_tables(error, 0, ""))?)
            }
            ("show", _) => Outcome::Rows(self.show(&text)?),
            ("set" | "reset", _) => self.settings.lock().apply(&text).map(|()| Outcome::Done("SET"))?,
            ("discard", what) => {
                if what == "all" {
                    *self.settings.lock() = Settings::default();
                }
                if matches!(what, "all" | "temp" | "temporary") {
                    self.views.drop_temporary();
                    self.workspace.drop_temporary();
                }
                Outcome::Done("DISCARD")
            }
            // There are no notifications and no locks, but a pool of connections gives them up.
            ("unlisten", _) => Outcome::Done("UNLISTEN"),
            ("begin" | "start", _) => {
                self.workspace.begin();
                Outcome::Began
            }
            ("commit" | "end", _) => {
                self.workspace.commit();
                Outcome::Ended("COMMIT")
            }
            ("rollback", _) if text.words().iter().any(|word| word == "to") => {
                self.workspace
                    .roll_back_to(&last_word)
                    .await
                    .map_err(|error| Error::of_tables(error, 0, ""))?;
                Outcome::Done("ROLLBACK")
            }
            ("rollback" | "abort", _) => {
                self.workspace.roll_back().await.map_err(|error| Error::of_tables(error, 0, ""))?;
                Outcome::Ended("ROLLBACK")
            }
            ("savepoint", _) => {
                self.workspace.savepoint(last_word);
                Outcome::Done("SAVEPOINT")
            }
            ("release", _) => {
                self.workspace.release(&last_word);
                Outcome::Done("RELEASE")
            }
            ("create", _) => {
                self.views.create(&text, schema, &self.workspace).map(|()| Outcome::Done("CREATE VIEW"))?
            }
            ("drop", "view") => {
                self.views.drop(&text, schema, &self.workspace).map(|()| Outcome::Done("DROP VIEW"))?
            }
            ("copy" | "alter" | "drop", _) => {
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

    async fn change_tables(
        &self,
        mut command: Command,
        statement: &str,
        progress: impl FnMut(Progress),
    ) -> Result<Outcome, Error> {
        let (views, mut prefix_len) = (self.views()?, 0);
        if let Command::Create { name, .. } = &command
            && views.iter().any(|view| name.schema.is_none() && view.name == name.table)
        {
            return Err(Error::new(DUPLICATE_TABLE, format!("relation \"{name}\" already exists")));
        }
        if let Some(query) = command.query_mut() {
            (*query, prefix_len) = views::spelled_out(&views, &Text::new(query)?);
        }
        let done = self.workspace.execute(&command, &self.query_settings(), progress).await;
        done.map_err(|error| Error::of_tables(error, prefix_len, statement))?;
        Ok(Outcome::Done(command.tag()))
    }

    async fn select(&self, text: &Text<'_>, progress: impl FnMut(Progress)) -> Result<Rows, Error> {
        if let Some(rows) = self.ask_catalog(text.text) {
            return rows;
        }
        let (sql, prefix_len) = views::spelled_out(&self.views()?, text);
        let answer = self.workspace.query(&sql, &self.query_settings(), progress).await;
        Ok(answer.map_err(|error| Error::of_tables(error, prefix_len, text.text))?.rows)
    }

    async fn explain(&self, text: &Text<'_>) -> Result<Rows, Error> {
        let (sql, _) = views::spelled_out(&self.views()?, text);
        let prepared = self.workspace.prepare(&sql, &self.query_settings()).await;
        let prepared = prepared.map_err(|error| Error::of_tables(error, usize::MAX, ""))?;
        let forecast = explain::run(&self.network.profile, &prepared.sql).await;
        let description = forecast
            .map_err(|error| Error::of_query(error, usize::MAX, ""))?
            .describe(explain::Links::default());
        Ok(texts(&["QUERY PLAN"], description.lines().map(|line| [line.to_owned()])))
    }

    fn query_settings(&self) -> tables::Settings {
        let settings = self.settings.lock();
        tables::Settings { text: settings.before_query(), snapshot: settings.snapshot() }
    }

    fn show(&self, text: &Text<'_>) -> Result<Rows, Error> {
        let (name, settings) = (text.words()[1..].join("_").to_lowercase(), self.settings.lock());
        let name = match name.as_str() {
            "all" => return Ok(texts(&["name", "setting"], settings.all().into_iter().map(Into::into))),
            "transaction_isolation_level" => "transaction_isolation",
            "time_zone" => "timezone",
            other => other,
        };
        Ok(texts(&[name], [[settings.get(name)?]]))
    }
}

fn texts<const N: usize>(names: &[&str; N], rows: impl IntoIterator<Item = [String; N]>) -> Rows {
    let columns = names.map(|name| Heading { name: name.to_owned(), kind: Kind::Text }).into();
    Rows {
        columns,
        rows: rows.into_iter().map(|row| row.map(Datum::Text).into()).collect(),
        suppression: None,
    }
}
