//! One connection's statements and settings.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use trefoil_client::explain;
use trefoil_client::notes::Notes;
use trefoil_client::query::{self, Progress};
use trefoil_operators::{Heading, Kind, Rows};
use trefoil_schema::{Datum, Schema};
use trefoil_wire::Profile;

use crate::catalog::{self, SERVER_VERSION};
use crate::error::{BAD_QUERY, Error, NOT_SUPPORTED, READ_ONLY, UNDEFINED_OBJECT};
use crate::text::Text;
use crate::views::{self, View, Views};

/// The settings that are sent along with each query. Drivers set many others, which change nothing here.
const QUERY_SETTINGS: [&str; 4] = ["join_rows", "small_cells", "patient_counts", "sort_method"];
/// The number of the retained snapshot that queries read. It is no part of their text, but is signed with it.
const SNAPSHOT: &str = "snapshot";
const FIXED_SETTINGS: [(&str, &str); 9] = [
    ("client_encoding", "UTF8"),
    ("datestyle", "ISO, YMD"),
    ("max_identifier_length", "63"),
    ("search_path", "public"),
    ("server_version", SERVER_VERSION),
    ("standard_conforming_strings", "on"),
    ("timezone", "UTC"),
    // Each query reads its own snapshot.
    ("transaction_isolation", "read committed"),
    ("transaction_isolation_level", "read committed"),
];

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
    /// A transaction has begun, which changes nothing.
    Began,
    /// It has ended, with this tag.
    Ended(&'static str),
}

/// One connection.
pub struct Session {
    network: Arc<Network>,
    settings: Mutex<BTreeMap<String, String>>,
    views: Views,
}

impl Session {
    /// With no settings and no temporary views.
    pub fn new(network: Arc<Network>) -> Session {
        Session { views: Views::new(network.notes.clone()), network, settings: Mutex::default() }
    }

    /// The lasting views, and this session's temporary ones.
    pub fn views(&self) -> Result<Vec<View>, Error> {
        self.views.all()
    }

    /// The columns that `statement` would return. Nothing is sent to the parties.
    pub fn describe(&self, statement: &str) -> Result<Vec<Heading>, Error> {
        let text = Text::new(statement)?;
        match text.word(0).as_str() {
            "show" => Ok(self.show(&text)?.columns),
            "explain" => Ok(one_column("QUERY PLAN", []).columns),
            "" | "select" | "with" | "values" if !statement.is_empty() => {
                let (schema, views) = (&self.network.schema, self.views()?);
                match catalog::answer(statement, schema, &views) {
                    Some(rows) => Ok(rows?.columns),
                    None => views::columns(&views, &text, schema),
                }
            }
            _ => Ok(Vec::new()),
        }
    }

    /// Runs one statement. Dropping the future cancels it on the cluster.
    pub async fn execute(&self, statement: &str, progress: impl FnMut(Progress)) -> Result<Outcome, Error> {
        let (text, schema) = (Text::new(statement)?, &self.network.schema);
        Ok(match (text.word(0).as_str(), text.word(1).as_str()) {
            ("" | "select" | "with" | "values", _) => Outcome::Rows(self.select(&text, progress).await?),
            ("explain", _) => Outcome::Rows(self.explain(&Text::new(text.from(1))?).await?),
            ("show", _) => Outcome::Rows(self.show(&text)?),
            ("set" | "reset", _) => self.set(&text)?,
            ("begin" | "start", _) => Outcome::Began,
            ("commit" | "end", _) => Outcome::Ended("COMMIT"),
            ("rollback", "to") => Outcome::Done("ROLLBACK"),
            ("rollback" | "abort", _) => Outcome::Ended("ROLLBACK"),
            ("savepoint", _) => Outcome::Done("SAVEPOINT"),
            ("release", _) => Outcome::Done("RELEASE"),
            ("deallocate", _) => Outcome::Done("DEALLOCATE"),
            ("create", _) => self.views.create(&text, schema).map(|()| Outcome::Done("CREATE VIEW"))?,
            ("drop", "view") => self.views.drop(&text, schema).map(|()| Outcome::Done("DROP VIEW"))?,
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

    async fn select(&self, text: &Text<'_>, progress: impl FnMut(Progress)) -> Result<Rows, Error> {
        let views = self.views()?;
        if let Some(rows) = catalog::answer(text.text, &self.network.schema, &views) {
            return rows;
        }
        let (sql, prefix_len) = views::spelled_out(&views, text, &self.settings_text());
        let pinned = self.settings.lock().get(SNAPSHOT).and_then(|number| number.parse().ok());
        let answer = query::run(&self.network.profile, &sql, pinned, progress).await;
        Ok(answer.map_err(|error| Error::of_query(error, prefix_len, text.text))?.rows)
    }

    async fn explain(&self, text: &Text<'_>) -> Result<Rows, Error> {
        let (sql, _) = views::spelled_out(&self.views()?, text, &self.settings_text());
        let forecast = explain::run(&self.network.profile, &sql).await;
        let description = forecast
            .map_err(|error| Error::of_query(error, usize::MAX, ""))?
            .describe(explain::Links::default());
        Ok(one_column("QUERY PLAN", description.lines()))
    }

    fn settings_text(&self) -> String {
        let settings = self.settings.lock();
        let sent = settings.iter().filter(|(name, _)| *name != SNAPSHOT);
        sent.map(|(name, value)| format!("SET {name} = {value}; ")).collect()
    }

    /// `SET [SESSION] name = value`, or `RESET name`.
    fn set(&self, text: &Text<'_>) -> Result<Outcome, Error> {
        let at = if matches!(text.word(1).as_str(), "session" | "local") { 2 } else { 1 };
        let (name, value, mut settings) = (text.word(at), text.from(at + 2), self.settings.lock());
        // A slip here must not leave a query on another snapshot than was meant.
        if name == SNAPSHOT && text.word(0) == "set" && text.word(at + 2) != "default" {
            let number = value.trim_matches('\'').parse::<u64>().ok().filter(|_| text.word(1) != "local");
            let number =
                number.ok_or_else(|| Error::new(BAD_QUERY, "write SET snapshot = N, or RESET snapshot"))?;
            settings.insert(name, number.to_string());
        } else if value.is_empty() || text.word(at + 2) == "default" {
            settings.retain(|known, _| *known != name && name != "all");
        } else if QUERY_SETTINGS.contains(&name.as_str()) {
            settings.insert(name, value.to_owned());
        }
        Ok(Outcome::Done("SET"))
    }

    fn show(&self, text: &Text<'_>) -> Result<Rows, Error> {
        let (name, settings) = (text.words()[1..].join("_"), self.settings.lock());
        let fixed = FIXED_SETTINGS.iter().find(|setting| setting.0 == name).map(|setting| setting.1);
        let value = fixed.or(settings.get(&name).map(|value| value.trim_matches('\'')));
        let value = value
            .ok_or_else(|| Error::new(UNDEFINED_OBJECT, format!("the setting \"{name}\" is not set")))?;
        Ok(one_column(&name, [value]))
    }
}

fn one_column<'a>(name: &str, lines: impl IntoIterator<Item = &'a str>) -> Rows {
    let rows = lines.into_iter().map(|line| vec![Datum::Text(line.to_owned())]).collect();
    Rows { columns: vec![Heading { name: name.to_owned(), kind: Kind::Text }], rows, suppression: None }
}
