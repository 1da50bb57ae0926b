//! One connection's statements, settings and temporary views.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use trefoil_client::explain;
use trefoil_client::query::{self, Progress, QueryError};
use trefoil_operators::{Heading, Kind, Rows};
use trefoil_schema::{Datum, Schema};
use trefoil_sql::SqlError;
use trefoil_wire::Profile;

use crate::catalog::{Catalog, SERVER_VERSION};
use crate::error::{DUPLICATE_TABLE, Error, NOT_SUPPORTED, READ_ONLY, UNDEFINED_OBJECT};
use crate::text::Text;

/// The settings that are sent along with each query. Drivers set many others, which change nothing here.
const QUERY_SETTINGS: [&str; 2] = ["join_rows", "small_cells"];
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
    pub profile: Profile,
    pub schema: Schema,
    pub catalog: Catalog,
}

pub enum Outcome {
    Rows(Rows),
    /// With the command's tag.
    Done(&'static str),
    Began,
    Ended(&'static str),
}

pub struct Session {
    network: Arc<Network>,
    settings: Mutex<BTreeMap<String, String>>,
    /// Each view's name and its text as a common table expression, oldest first.
    views: Mutex<Vec<(String, String)>>,
}

impl Session {
    pub fn new(network: Arc<Network>) -> Session {
        Session { network, settings: Mutex::default(), views: Mutex::default() }
    }

    /// The columns that `statement` would return. Nothing is sent to the parties.
    pub fn describe(&self, statement: &str) -> Result<Vec<Heading>, Error> {
        let text = Text::new(statement)?;
        match text.word(0).as_str() {
            "show" => Ok(self.show(&text)?.columns),
            "explain" => Ok(one_column("QUERY PLAN", []).columns),
            "" | "select" | "with" | "values" if !statement.is_empty() => {
                match self.network.catalog.answer(statement) {
                    Some(rows) => Ok(rows?.columns),
                    None => self.columns(&text),
                }
            }
            _ => Ok(Vec::new()),
        }
    }

    pub async fn execute(&self, statement: &str, progress: impl FnMut(Progress)) -> Result<Outcome, Error> {
        let text = Text::new(statement)?;
        Ok(match (text.word(0).as_str(), text.word(1).as_str()) {
            ("" | "select" | "with" | "values", _) => Outcome::Rows(self.select(&text, progress).await?),
            ("explain", _) => Outcome::Rows(self.explain(&Text::new(text.from(1))?).await?),
            ("show", _) => Outcome::Rows(self.show(&text)?),
            ("set" | "reset", _) => self.set(&text),
            ("begin" | "start", _) => Outcome::Began,
            ("commit" | "end", _) => Outcome::Ended("COMMIT"),
            ("rollback", "to") => Outcome::Done("ROLLBACK"),
            ("rollback" | "abort", _) => Outcome::Ended("ROLLBACK"),
            ("savepoint", _) => Outcome::Done("SAVEPOINT"),
            ("release", _) => Outcome::Done("RELEASE"),
            ("deallocate", _) => Outcome::Done("DEALLOCATE"),
            ("create", "temp" | "temporary") if text.word(2) == "view" => self.create_view(&text)?,
            ("create", _) => {
                return Err(Error::new(NOT_SUPPORTED, "only CREATE TEMPORARY VIEW is supported"));
            }
            ("drop", "view") => self.drop_view(&text)?,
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
        if let Some(rows) = self.network.catalog.answer(text.text) {
            return rows;
        }
        let (sql, prefix_len) = self.spelled_out(text, self.settings_text());
        let answer = query::run(&self.network.profile, &sql, None, progress).await;
        Ok(answer.map_err(|error| Error::of_query(error, prefix_len, text.text))?.rows)
    }

    async fn explain(&self, text: &Text<'_>) -> Result<Rows, Error> {
        let (sql, _) = self.spelled_out(text, self.settings_text());
        let forecast = explain::run(&self.network.profile, &sql).await;
        let description = forecast
            .map_err(|error| Error::of_query(error, usize::MAX, ""))?
            .describe(explain::Links::default());
        Ok(one_column("QUERY PLAN", description.lines()))
    }

    fn columns(&self, text: &Text<'_>) -> Result<Vec<Heading>, Error> {
        let (sql, prefix_len) = self.spelled_out(text, String::new());
        let parsed =
            trefoil_sql::parse(&self.network.schema, &sql).map_err(|SqlError { message, span, help }| {
                Error::of_query(QueryError::Sql { message, span, help }, prefix_len, text.text)
            });
        Ok(parsed?.fields.iter().map(Heading::of).collect())
    }

    /// The query with the views that it may use, and the length of all that comes before its own text.
    fn spelled_out(&self, query: &Text<'_>, settings: String) -> (String, usize) {
        let (mut words, mut used) = (query.words(), Vec::new());
        for (name, definition) in self.views.lock().iter().rev() {
            if words.contains(name) {
                words.extend(Text::new(definition).iter().flat_map(Text::words));
                used.insert(0, definition.clone());
            }
        }
        let (open, close) = if used.is_empty() {
            (String::new(), "")
        } else {
            (format!("WITH {} (", used.join(", ")), "\n)")
        };
        (format!("{settings}{open}{}{close}", query.text), settings.len() + open.len())
    }

    fn settings_text(&self) -> String {
        self.settings.lock().iter().map(|(name, value)| format!("SET {name} = {value}; ")).collect()
    }

    fn set(&self, text: &Text<'_>) -> Outcome {
        let (name, value, mut settings) = (text.word(1), text.from(3), self.settings.lock());
        if value.is_empty() || text.word(3) == "default" {
            settings.retain(|known, _| *known != name && name != "all");
        } else if QUERY_SETTINGS.contains(&name.as_str()) {
            settings.insert(name, value.to_owned());
        }
        Outcome::Done("SET")
    }

    fn show(&self, text: &Text<'_>) -> Result<Rows, Error> {
        let (name, settings) = (text.words()[1..].join("_"), self.settings.lock());
        let fixed = FIXED_SETTINGS.iter().find(|setting| setting.0 == name).map(|setting| setting.1);
        let value = fixed.or(settings.get(&name).map(|value| value.trim_matches('\'')));
        let value = value
            .ok_or_else(|| Error::new(UNDEFINED_OBJECT, format!("the setting \"{name}\" is not set")))?;
        Ok(one_column(&name, [value]))
    }

    /// `CREATE TEMPORARY VIEW name [(columns)] AS query`.
    fn create_view(&self, text: &Text<'_>) -> Result<Outcome, Error> {
        let (name, keyword) = (text.word(3), text.words().iter().position(|word| word == "as").unwrap_or(0));
        if self.views.lock().iter().any(|view| view.0 == name)
            || self.network.schema.table_number(&name).is_some()
        {
            return Err(Error::new(DUPLICATE_TABLE, format!("relation \"{name}\" already exists")));
        }
        let (head, query) = (text.from(3), text.from(keyword + 1));
        let definition = format!("{} ({query}\n)", head.strip_suffix(query).unwrap_or_default());
        self.columns(&Text::new(&format!(
            "WITH {definition} SELECT * FROM \"{}\"",
            name.replace('"', "\"\"")
        ))?)?;
        self.views.lock().push((name, definition));
        Ok(Outcome::Done("CREATE VIEW"))
    }

    /// `DROP VIEW [IF EXISTS] name`.
    fn drop_view(&self, text: &Text<'_>) -> Result<Outcome, Error> {
        let is_optional = text.word(2) == "if";
        let (name, mut views) = (text.word(if is_optional { 4 } else { 2 }), self.views.lock());
        if views.extract_if(.., |view| view.0 == name).count() == 0 && !is_optional {
            return Err(Error::new(UNDEFINED_OBJECT, format!("view \"{name}\" does not exist")));
        }
        Ok(Outcome::Done("DROP VIEW"))
    }
}

fn one_column<'a>(name: &str, lines: impl IntoIterator<Item = &'a str>) -> Rows {
    let rows = lines.into_iter().map(|line| vec![Datum::Text(line.to_owned())]).collect();
    Rows { columns: vec![Heading { name: name.to_owned(), kind: Kind::Text }], rows }
}
