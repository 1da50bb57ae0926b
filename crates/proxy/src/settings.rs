//! One connection's settings.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::error::{Error, INVALID_VALUE, UNDEFINED_OBJECT};
use crate::text::Text;

/// The PostgreSQL whose catalog this is a part of.
pub const SERVER_VERSION: &str = "15.0";

/// The settings that are sent along with each query.
const QUERY_SETTINGS: [&str; 5] =
    ["join_rows", "join_matches", "small_cells", "patient_counts", "sort_method"];

/// The number of the retained snapshot that queries read. It is no part of their text, but is signed with it.
const SNAPSHOT: &str = "snapshot";
const STATEMENT_TIMEOUT: &str = "statement_timeout";

/// PostgreSQL's settings that have one value here. Each may be set to a text that begins with its first word.
const FIXED: [(&str, &str); 9] = [
    ("client_encoding", "UTF8"),
    ("datestyle", "ISO, YMD"),
    ("integer_datetimes", "on"),
    ("max_identifier_length", "63"),
    ("max_index_keys", "32"),
    ("server_encoding", "UTF8"),
    ("server_version", SERVER_VERSION),
    ("server_version_num", "150000"),
    ("standard_conforming_strings", "on"),
];

/// Those that drivers set, with their defaults. None of them can change an answer here: there is one schema, no
/// type has a time zone, and each query reads its own snapshot.
const WITHOUT_EFFECT: [(&str, &str); 17] = [
    ("application_name", ""),
    ("bytea_output", "hex"),
    ("client_min_messages", "notice"),
    ("default_transaction_isolation", "read committed"),
    ("default_transaction_read_only", "off"),
    ("extra_float_digits", "1"),
    ("geqo", "on"),
    ("idle_in_transaction_session_timeout", "0"),
    ("intervalstyle", "postgres"),
    ("jit", "off"),
    ("lock_timeout", "0"),
    ("row_security", "on"),
    ("search_path", "public"),
    ("timezone", "UTC"),
    ("transaction_isolation", "read committed"),
    ("transaction_read_only", "off"),
    ("work_mem", "4MB"),
];

/// What has been set, without quotes.
#[derive(Clone, Default)]
pub struct Settings(BTreeMap<String, String>);

impl Settings {
    /// `SET [SESSION | LOCAL] name {= | TO} value`, `RESET name`, and their other spellings.
    pub fn apply(&mut self, text: &Text<'_>) -> Result<(), Error> {
        let at = if matches!(text.word(1).as_str(), "session" | "local") { 2 } else { 1 };
        let (name, value_at) = match text.word(at).as_str() {
            "transaction" | "characteristics" => return Ok(()),
            "time" => ("timezone".to_owned(), at + 2),
            "names" => ("client_encoding".to_owned(), at + 1),
            "schema" => ("search_path".to_owned(), at + 1),
            name => (name.to_lowercase(), at + 2),
        };
        if text.word(0) == "reset" || text.word(value_at) == "default" {
            return self.reset(&name);
        }
        // A slip here must not leave a query on another snapshot than was meant.
        if name == SNAPSHOT && text.word(1) == "local" {
            return Err(Error::new(INVALID_VALUE, "write SET snapshot = N, or RESET snapshot"));
        }
        self.set(name, text.from(value_at).trim_matches('\''))
    }

    fn set(&mut self, name: String, value: &str) -> Result<(), Error> {
        let invalid = |help: &str| Err(Error::new(INVALID_VALUE, format!("cannot set {name}: {help}")));
        match (name.as_str(), default_in(&FIXED, &name)) {
            (_, Some(fixed)) if is_spelling_of(fixed, value) => return Ok(()),
            (_, Some(fixed)) => return invalid(&format!("it is always {fixed}")),
            (SNAPSHOT, _) if value.parse::<u64>().is_err() => {
                return invalid("write SET snapshot = N, or RESET snapshot");
            }
            (STATEMENT_TIMEOUT, _) if duration(value).is_none() => {
                return invalid("give milliseconds, or a time such as '30s' or '5min'");
            }
            _ => check_known(&name)?,
        }
        self.0.insert(name, value.to_owned());
        Ok(())
    }

    fn reset(&mut self, name: &str) -> Result<(), Error> {
        if name == "all" {
            self.0.clear();
            return Ok(());
        }
        self.0.remove(name);
        check_known(name)
    }

    /// Whether this is one of PostgreSQL's settings that drivers set, and that change nothing here.
    pub fn has_no_effect(name: &str) -> bool {
        default_in(&WITHOUT_EFFECT, &name.to_lowercase()).is_some()
    }

    /// Every setting that has a value, by name.
    pub fn all(&self) -> BTreeMap<String, String> {
        let defaults = FIXED.iter().chain(&WITHOUT_EFFECT).chain(&[(STATEMENT_TIMEOUT, "0")]);
        defaults.map(|&(name, value)| (name.to_owned(), value.to_owned())).chain(self.0.clone()).collect()
    }

    /// A setting's value, which is `default` for one of Trefoil's own that has not been set.
    pub fn get(&self, name: &str) -> Result<String, Error> {
        check_known(name)?;
        Ok(self.all().remove(name).unwrap_or_else(|| "default".to_owned()))
    }

    /// The statements that go before each query.
    pub fn before_query(&self) -> String {
        let statement = |(name, value): (&String, &String)| match value.parse::<u64>() {
            Ok(number) => format!("SET {name} = {number}; "),
            Err(_) => format!("SET {name} = '{}'; ", value.replace('\'', "''")),
        };
        self.0.iter().filter(|(name, _)| QUERY_SETTINGS.contains(&name.as_str())).map(statement).collect()
    }

    pub fn snapshot(&self) -> Option<u64> {
        self.0.get(SNAPSHOT)?.parse().ok()
    }

    /// How long a statement may take, if there is a limit.
    pub fn statement_timeout(&self) -> Option<Duration> {
        duration(self.0.get(STATEMENT_TIMEOUT)?).filter(|limit| !limit.is_zero())
    }
}

fn default_in(settings: &[(&str, &'static str)], name: &str) -> Option<&'static str> {
    settings.iter().find(|setting| setting.0 == name).map(|setting| setting.1)
}

fn check_known(name: &str) -> Result<(), Error> {
    let is_ours = QUERY_SETTINGS.contains(&name) || [SNAPSHOT, STATEMENT_TIMEOUT].contains(&name);
    if is_ours || default_in(&FIXED, name).or(default_in(&WITHOUT_EFFECT, name)).is_some() {
        return Ok(());
    }
    let mut error = Error::new(UNDEFINED_OBJECT, format!("unrecognized configuration parameter \"{name}\""));
    error.hint = Some(format!("Trefoil's own are {} and {SNAPSHOT}", QUERY_SETTINGS.join(", ")));
    Err(error)
}

fn is_spelling_of(fixed: &str, value: &str) -> bool {
    let value = value.to_lowercase().replace('-', "").replace("unicode", "utf8");
    fixed.split(',').next().is_some_and(|first| value.starts_with(&first.to_lowercase()))
}

fn duration(text: &str) -> Option<Duration> {
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    let unit_s = match unit {
        "" | "ms" => 0.001,
        "s" => 1.0,
        "min" => 60.0,
        "h" => 3600.0,
        "d" => 86_400.0,
        _ => return None,
    };
    Duration::try_from_secs_f64(number.trim().parse::<f64>().ok()? * unit_s).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_known_settings_and_values_are_taken() {
        let mut settings = Settings::default();
        let mut apply = |sql| settings.apply(&Text::new(sql).unwrap()).map_err(|error| error.code);
        for sql in [
            "SET DateStyle = 'ISO'",
            "SET NAMES 'utf-8'",
            "SET TIME ZONE 'Europe/Oslo'",
            "SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY",
            "SET small_cells TO suppress",
            "SET statement_timeout = '1.5s'",
        ] {
            assert_eq!(apply(sql), Ok(()), "{sql}");
        }
        assert_eq!(apply("SET small_cell = 'suppress'"), Err(UNDEFINED_OBJECT));
        assert_eq!(apply("RESET snapshots"), Err(UNDEFINED_OBJECT));
        assert_eq!(apply("SET datestyle = German"), Err(INVALID_VALUE));
        assert_eq!(apply("SET statement_timeout = -1"), Err(INVALID_VALUE));
        assert_eq!(settings.before_query(), "SET small_cells = 'suppress'; ");
        assert_eq!(settings.statement_timeout(), Some(Duration::from_millis(1500)));
    }
}
