//! One connection's settings. Whatever could change an answer is honoured or refused, and never ignored.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use crate::catalog::SERVER_VERSION;
use crate::control;
use crate::error::{BAD_QUERY, Error, NOT_SUPPORTED, UNDEFINED_OBJECT};
use crate::text::{Text, is_fit};
use crate::words::Words;
use crate::zone::Zone;

/// These are sent along with each query.
const QUERY_SETTINGS: [&str; 5] = ["row_sets", "join_rows", "small_cells", "patient_counts", "sort_method"];
/// The number of the retained snapshot that queries read. It is no part of their text, but is signed with it.
const SNAPSHOT: &str = "snapshot";
/// The name of the extract that queries are read under. Its definition is sent with them.
const EXTRACT: &str = "extract";
/// JDBC sends its machine's, so any is taken. It is not sent on: a query whose answer may depend on it is refused.
const TIME_ZONE: &str = "timezone";
const TIMEOUT: &str = "statement_timeout";
/// Whether the transaction is read-only, and whether later ones begin so.
const READ_ONLY: &str = "transaction_read_only";
const DEFAULT_READ_ONLY: &str = "default_transaction_read_only";
/// What `SHOW` gives for these until they are set.
const DEFAULTS: [(&str, &str); 5] = [
    (DEFAULT_READ_ONLY, "off"),
    ("application_name", ""),
    ("jit", "off"),
    (TIMEOUT, "0"),
    (TIME_ZONE, "UTC"),
];
/// Each query reads its own snapshot, which is what PostgreSQL does at both of these levels.
const ISOLATION: &[&str] = &["read committed", "read uncommitted"];

/// Settings with one value: the first is shown, and the others mean the same.
const FIXED: [(&str, &[&str]); 16] = [
    ("array_nulls", &["on", "true"]),
    // With SQL_ASCII a client asks for the bytes as they are.
    ("client_encoding", &["UTF8", "utf-8", "unicode", "sql_ascii"]),
    // The order matters only to dates that do not begin with their year, and those are refused.
    ("datestyle", &["ISO, YMD", "iso", "iso, mdy", "iso, dmy"]),
    ("default_table_access_method", &["heap"]),
    ("default_transaction_isolation", ISOLATION),
    // With fewer, PostgreSQL rounds a float to 15 digits or less.
    ("extra_float_digits", &["1", "2", "3"]),
    ("max_identifier_length", &["63"]),
    ("max_index_keys", &["32"]),
    ("search_path", &["public", "$user, public", "public, pg_catalog", "pg_catalog, public"]),
    ("server_encoding", &["UTF8"]),
    ("server_version", &[SERVER_VERSION]),
    ("server_version_num", &["150000"]),
    ("standard_conforming_strings", &["on", "true"]),
    ("transaction_isolation", ISOLATION),
    ("transaction_isolation_level", ISOLATION),
    ("transform_null_equals", &["off", "false"]),
];

/// Drivers and scripts set these, by these names or with these beginnings. No answer depends on them: there are no
/// intervals or bytes in an answer.
const HARMLESS: [&str; 21] = [
    "application_name",
    "bytea_output",
    "client_connection_check_interval",
    "client_min_messages",
    "default_transaction_deferrable",
    "enable_",
    "escape_string_warning",
    "geqo",
    "idle_",
    "intervalstyle",
    "jit",
    "lc_messages",
    "lock_timeout",
    "log_",
    "max_parallel_",
    "random_page_cost",
    "row_security",
    "synchronous_commit",
    "tcp_",
    "transaction_deferrable",
    "work_mem",
];

/// What a `SET` or a `RESET` says.
pub enum Setting {
    /// With no `value`, it is reset.
    Value { name: String, value: Option<String>, is_local: bool },
    /// `TRANSACTION modes`, or `CHARACTERISTICS AS TRANSACTION modes`.
    Modes { name: &'static str, is_read_only: Option<bool> },
}

impl Setting {
    /// `SET [SESSION | LOCAL] name = value` and its other spellings, or `RESET name`.
    pub fn parse(text: &Text<'_>) -> Result<Setting, Error> {
        let mut words = Words { text, at: 1 };
        let is_local = !words.take(&["session"]) && words.take(&["local"]);
        let name = if words.take(&["characteristics", "as"]) { DEFAULT_READ_ONLY } else { READ_ONLY };
        if words.take(&["transaction"]) || name == DEFAULT_READ_ONLY {
            return Ok(Setting::Modes { name, is_read_only: control::modes(&mut words)? });
        }
        let (name, needs_sign) = match words.word()?.as_str() {
            "time" if words.take(&["zone"]) => (TIME_ZONE.to_owned(), false),
            "names" => ("client_encoding".to_owned(), false),
            "schema" => ("search_path".to_owned(), false),
            name => (name.to_lowercase(), true),
        };
        let usage = || Error::new(BAD_QUERY, format!("write SET {name} = VALUE"));
        let is_reset = text.word(0) == "reset";
        if !is_reset && needs_sign && !words.take_sign('=') && !words.take(&["to"]) {
            return Err(usage());
        }
        let value = if is_reset || words.take(&["default"]) || name == TIME_ZONE && words.take(&["local"]) {
            words.finish().map(|()| None)?
        } else {
            Some(text.list_from(words.at).ok_or_else(usage)?)
        };
        Ok(Setting::Value { name, value, is_local })
    }
}

#[derive(Clone, Default)]
pub struct Settings {
    /// Those that have been set, by name.
    values: BTreeMap<String, String>,
    /// As the connection began. `RESET` goes back to these.
    initial: BTreeMap<String, String>,
    /// Of the transaction.
    pub is_read_only: bool,
    /// From `SET LOCAL`, until the transaction ends.
    local_timeout: Option<String>,
}

impl Settings {
    /// From the parameters of a startup message, with the switches in its `options`.
    pub fn at_startup(parameters: &BTreeMap<String, String>) -> Result<Settings, Error> {
        let mut settings = Settings::default();
        for (name, value) in switches(parameters.get("options").map_or("", String::as_str))? {
            settings.assign(&name.to_lowercase().replace('-', "_"), &value)?;
        }
        let is_setting =
            |name: &str| !["user", "database", "options"].contains(&name) && !name.starts_with("_pq_.");
        for (name, value) in parameters.iter().filter(|(name, _)| is_setting(name)) {
            settings.assign(&name.to_lowercase(), value)?;
        }
        settings.initial = settings.values.clone();
        Ok(settings)
    }

    /// Begins on a retained snapshot, to which `RESET` goes back.
    pub fn start_on(&mut self, snapshot: u64) {
        self.values.insert(SNAPSHOT.to_owned(), snapshot.to_string());
        self.initial = self.values.clone();
    }

    /// Begins under an extract.
    pub fn start_under(&mut self, extract: &str) {
        self.values.insert(EXTRACT.to_owned(), extract.to_owned());
        self.initial = self.values.clone();
    }

    pub fn open_transaction(&mut self) {
        self.is_read_only = self.values.get(DEFAULT_READ_ONLY).is_some_and(|value| value == "on");
    }

    pub fn end_transaction(&mut self) {
        self.local_timeout = None;
    }

    /// The retained snapshot that queries read, if it is not the newest.
    pub fn snapshot(&self) -> Option<u64> {
        self.values.get(SNAPSHOT).map(|number| number.parse().expect("it was checked"))
    }

    /// The extract that queries are read under.
    pub fn extract(&self) -> Option<&str> {
        self.values.get(EXTRACT).map(String::as_str)
    }

    /// An extract moves queries to its snapshot, so each answer says which that was.
    pub fn note_on(&self, snapshot: u64) -> Option<String> {
        self.extract().map(|_| format!("This answer is of snapshot {snapshot}."))
    }

    pub fn zone(&self) -> Zone {
        self.values.get(TIME_ZONE).map_or(Zone::Utc, |name| Zone::named(name))
    }

    /// As it was set, or `UTC` for any name of that zone.
    pub fn zone_name(&self) -> String {
        let name = self.values.get(TIME_ZONE).filter(|_| self.zone() != Zone::Utc);
        name.map_or("UTC", String::as_str).to_owned()
    }

    pub fn marks_suppression(&self) -> bool {
        self.values.get("small_cells").is_some_and(|how| how.eq_ignore_ascii_case("mark"))
    }

    /// What goes before each query.
    pub fn as_sql(&self) -> String {
        let sent = self.values.iter().filter(|(name, _)| QUERY_SETTINGS.contains(&name.as_str()));
        let literal = |value: &str| match value.parse::<u64>() {
            Ok(number) => number.to_string(),
            Err(_) => format!("'{}'", value.replace('\'', "''")),
        };
        sent.map(|(name, value)| format!("SET {name} = {}; ", literal(value))).collect()
    }

    pub fn apply(&mut self, setting: Setting) -> Result<(), Error> {
        let (name, value, is_local) = match setting {
            Setting::Modes { name, is_read_only } => {
                return is_read_only.map_or(Ok(()), |is_on| self.assign(name, on_or_off(is_on)));
            }
            Setting::Value { name, value, is_local } => (name, value, is_local),
        };
        value.iter().try_for_each(|value| check_interval_style(&name, value))?;
        if is_local && name == TIMEOUT {
            let mut local = self.clone();
            local.apply(Setting::Value { name, value, is_local: false })?;
            return local.show(TIMEOUT).map(|value| self.local_timeout = Some(value));
        } else if is_local && (name == DEFAULT_READ_ONLY || is_harmless(&name)) {
            return Ok(());
        } else if is_local && is_honoured(&name) {
            return Err(Error::new(NOT_SUPPORTED, format!("SET LOCAL is not supported; write SET {name}")));
        }
        self.local_timeout.take_if(|_| name == TIMEOUT || name == "all");
        match value {
            Some(value) => self.assign(&name, &value),
            None => self.reset(&name),
        }
    }

    pub fn timeout(&self) -> Option<Duration> {
        duration(self.local_timeout.as_ref().or(self.values.get(TIMEOUT))?)
            .filter(|timeout| !timeout.is_zero())
    }

    pub fn all(&self) -> BTreeMap<String, String> {
        let unset = FIXED.iter().map(|(name, values)| (*name, values[0])).chain(DEFAULTS);
        let unset = unset.chain([(READ_ONLY, on_or_off(self.is_read_only))]);
        let local = self.local_timeout.clone().map(|value| (TIMEOUT.to_owned(), value));
        unset
            .map(|(name, value)| (name.to_owned(), value.to_owned()))
            .chain(self.values.clone())
            .chain(local)
            .collect()
    }

    /// Those of which a client keeps a copy.
    pub fn reported(&self) -> Vec<(String, String)> {
        let all = self.all();
        ["application_name", "TimeZone"]
            .map(|name| (name.to_owned(), all[&name.to_lowercase()].clone()))
            .into()
    }

    pub fn show(&self, name: &str) -> Result<String, Error> {
        let unset = || Error::new(UNDEFINED_OBJECT, format!("the setting \"{name}\" is not set"));
        self.all().remove(name).ok_or_else(unset)
    }

    pub fn reset(&mut self, name: &str) -> Result<(), Error> {
        if name == "all" {
            self.values = self.initial.clone();
        } else if name == READ_ONLY {
            self.open_transaction();
        } else if is_honoured(name) || is_harmless(name) {
            self.values.remove(name);
            self.values.extend(self.initial.get(name).map(|value| (name.to_owned(), value.clone())));
        } else if FIXED.iter().all(|setting| setting.0 != name) {
            return Err(unknown(name));
        }
        Ok(())
    }

    fn assign(&mut self, name: &str, value: &str) -> Result<(), Error> {
        check_interval_style(name, value)?;
        if name == SNAPSHOT && value.parse::<u64>().is_err() {
            return Err(Error::new(BAD_QUERY, "write SET snapshot = N, or RESET snapshot"));
        }
        if name == TIMEOUT && duration(value).is_none() {
            return Err(Error::new(BAD_QUERY, format!("write SET {TIMEOUT} = '30s', or 0 for none")));
        }
        if name == READ_ONLY {
            return boolean(name, value).map(|is_on| self.is_read_only = is_on);
        }
        let value = if name == DEFAULT_READ_ONLY { on_or_off(boolean(name, value)?) } else { value };
        if is_honoured(name) || is_harmless(name) {
            let value = if name == TIME_ZONE && value == "utc" { "UTC" } else { value };
            self.values.insert(name.to_owned(), value.to_owned());
            return Ok(());
        }
        let plain = |text: &str| text.to_lowercase().replace([' ', '"', '\''], "");
        match FIXED.iter().find(|setting| setting.0 == name) {
            Some((_, values)) if values.iter().any(|known| plain(known) == plain(value)) => Ok(()),
            Some((_, values)) => Err(Error::new(NOT_SUPPORTED, format!("{name} can only be {}", values[0]))),
            None => Err(unknown(name)),
        }
    }
}

/// The statements of `text`, but a query is one command with the query settings and the `FIT` before it, as it is on the command line.
/// Drivers give their callers only the first result of a text, or prepare only a text of one command.
pub fn commands<'a>(text: &Text<'a>) -> Result<Vec<&'a str>, Error> {
    // ADBC puts its caller's whole text into a COPY.
    if (&*text.word(0), &*text.word(2)) == ("copy", "set")
        && let Some((_, end)) = text.list(1)
        && let [options] = &Vec::from_iter(Text::new(text.from(end))?.statement_places())[..]
    {
        return Ok(vec![&text.text[..text.text.len() - text.from(end).len() + options.end]]);
    }
    let (mut commands, mut is_query) = (Vec::<Range<usize>>::new(), false);
    for place in text.statement_places().rev() {
        let statement = Text::new(&text.text[place.clone()])?;
        let is_setting = statement.word(0) == "set"
            && QUERY_SETTINGS.iter().chain([&SNAPSHOT, &EXTRACT]).any(|name| *name == statement.word(1));
        match commands.last_mut() {
            Some(query) if is_query && (is_setting || is_fit(statement.text)) => query.start = place.start,
            _ => {
                is_query = statement.is_query();
                commands.push(place);
            }
        }
    }
    Ok(commands.into_iter().rev().map(|place| &text.text[place]).collect())
}

fn boolean(name: &str, value: &str) -> Result<bool, Error> {
    match &*value.to_lowercase() {
        "on" | "true" | "t" | "yes" | "y" | "1" => Ok(true),
        "off" | "false" | "f" | "no" | "n" | "0" => Ok(false),
        _ => Err(Error::new(BAD_QUERY, format!("write SET {name} = on, or off"))),
    }
}

fn on_or_off(is_on: bool) -> &'static str {
    if is_on { "on" } else { "off" }
}

fn is_honoured(name: &str) -> bool {
    [SNAPSHOT, EXTRACT, TIME_ZONE, TIMEOUT, DEFAULT_READ_ONLY].contains(&name)
        || QUERY_SETTINGS.contains(&name)
}

pub fn is_harmless(name: &str) -> bool {
    HARMLESS.iter().any(|known| name == *known || known.ends_with('_') && name.starts_with(known))
}

/// Under `sql_standard`, PostgreSQL reads a leading minus as that of all an interval's fields.
pub fn check_interval_style(name: &str, value: &str) -> Result<(), Error> {
    if name == "intervalstyle"
        && !["postgres", "postgres_verbose", "iso_8601"].contains(&&*value.to_lowercase())
    {
        return Err(Error::new(
            NOT_SUPPORTED,
            "intervalstyle can only be postgres, postgres_verbose or iso_8601",
        ));
    }
    Ok(())
}

fn unknown(name: &str) -> Error {
    Error::new(UNDEFINED_OBJECT, format!("unrecognized configuration parameter \"{name}\""))
        .with_hint("Trefoil's own are small_cells, snapshot, extract, join_rows, row_sets and sort_method")
}

/// A number, and one of PostgreSQL's units.
fn duration(text: &str) -> Option<Duration> {
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    let units =
        [("us", 1e-6), ("", 1e-3), ("ms", 1e-3), ("s", 1.0), ("min", 60.0), ("h", 3600.0), ("d", 86_400.0)];
    let (_, unit_s) = units.into_iter().find(|(name, _)| *name == unit.trim())?;
    Duration::try_from_secs_f64(number.trim().parse::<f64>().ok()? * unit_s).ok()
}

/// The names and values in `-c name=value` and `--name=value`. A backslash escapes a space.
fn switches(options: &str) -> Result<Vec<(String, String)>, Error> {
    let (mut words, mut characters) = (vec![String::new()], options.chars());
    while let Some(character) = characters.next() {
        let word = words.last_mut().expect("there is always one");
        match character {
            '\\' => word.extend(characters.next()),
            space if space.is_whitespace() => words.push(String::new()),
            other => word.push(other),
        }
    }
    let (mut words, mut switches) = (words.iter().filter(|word| !word.is_empty()), Vec::new());
    while let Some(word) = words.next() {
        let switch = match word.as_str() {
            "-c" => words.next().map(String::as_str),
            other => other.strip_prefix("-c").or(other.strip_prefix("--")),
        };
        let unsupported =
            || Error::new(NOT_SUPPORTED, format!("in the options, write -c NAME=VALUE for {word}"));
        let (name, value) = switch.and_then(|it| it.split_once('=')).ok_or_else(unsupported)?;
        switches.push((name.to_owned(), value.to_owned()));
    }
    Ok(switches)
}
