//! Many statements in one text, as `trefoil query` and the console take them.

use std::ops::Range;

use trefoil_operators::Rows;
use trefoil_tables::{Command, statements};

use super::{Error, Prepared, Settings, Workspace};
use crate::query::{self, Answer, Progress, QueryError};

/// The statements that a script's own session answers, other than `SET`.
const SESSION_VERBS: [&str; 6] = ["begin", "start", "commit", "end", "rollback", "show"];

/// What a statement of a script gives.
pub enum Output {
    /// A query's answer.
    Answer(Answer),
    /// Rows that the client has by itself.
    Rows(Rows),
    /// Only the command's tag.
    Done(&'static str),
}

/// A text that is one query, and the `SET` statements before it.
struct LoneQuery {
    settings: Settings,
    place: Range<usize>,
}

impl Workspace {
    /// Runs each statement in turn, and stops at the first that fails. `output` gets what each gives.
    pub async fn run_script(
        &self,
        script: &str,
        snapshot: Option<u64>,
        mut progress: impl FnMut(Progress),
        mut output: impl FnMut(Output),
    ) -> Result<(), Error> {
        if self.is_plain_query(script).await? {
            output(Output::Answer(query::run(&self.profile, script, snapshot, progress).await?));
            return Ok(());
        }
        let mut settings = Settings { text: String::new(), snapshot };
        for place in statements(script)? {
            let ending = self.run_statement(&script[place.clone()], &mut settings, &mut progress).await;
            match ending {
                Ok(given) => output(given),
                Err(error) => return self.roll_back().await.and(Err(within(error, place))),
            }
        }
        Ok(())
    }

    /// Whether `script` is for the parties as it stands. A steward may have signed just those words.
    async fn is_plain_query(&self, script: &str) -> Result<bool, Error> {
        Ok(!is_script(script) && self.prepare_text(script, None).await?.expansion.is_none())
    }

    async fn run_statement(
        &self,
        statement: &str,
        settings: &mut Settings,
        progress: impl FnMut(Progress),
    ) -> Result<Output, Error> {
        if let Some(command) = Command::parse(statement)? {
            return self.execute(&command, settings, progress).await.map(|()| Output::Done(command.tag()));
        }
        Ok(match verb(statement).as_str() {
            "set" => {
                settings.text += &format!("{statement}; ");
                Output::Done("SET")
            }
            "begin" | "start" => {
                self.begin();
                Output::Done("BEGIN")
            }
            "commit" | "end" => {
                self.commit();
                Output::Done("COMMIT")
            }
            "rollback" if !statement.to_lowercase().contains("to") => {
                self.roll_back().await.map(|()| Output::Done("ROLLBACK"))?
            }
            "show" if statement[4..].trim().eq_ignore_ascii_case("tables") => {
                Output::Rows(self.listing().await?)
            }
            _ => Output::Answer(self.query(statement, settings, progress).await?),
        })
    }

    /// A text of one query, with any settings before it, as it would go to the parties. Any other text stays as it is.
    pub async fn prepare_text(&self, text: &str, snapshot: Option<u64>) -> Result<Prepared, Error> {
        if let Some(LoneQuery { settings, place }) = LoneQuery::of(text, snapshot) {
            let prepared = self.prepare(&text[place.clone()], &settings).await?;
            if prepared.expansion.is_some() {
                return Ok(Prepared { shift: place.start, ..prepared });
            }
        }
        Ok(Prepared { sql: text.to_owned(), snapshot, expansion: None, settings_len: 0, shift: 0 })
    }
}

/// Whether `text` has statements other than one query and its settings.
pub fn is_script(text: &str) -> bool {
    statements(text).is_ok_and(|places| !places.is_empty()) && LoneQuery::of(text, None).is_none()
}

impl LoneQuery {
    fn of(text: &str, snapshot: Option<u64>) -> Option<LoneQuery> {
        let mut places = statements(text).ok()?;
        let place = places.pop()?;
        let is_query = !SESSION_VERBS.contains(&verb(&text[place.clone()]).as_str())
            && matches!(Command::parse(&text[place.clone()]), Ok(None));
        let settings = Settings { text: text[..place.start].to_owned(), snapshot };
        (is_query && places.into_iter().all(|place| verb(&text[place]) == "set"))
            .then_some(LoneQuery { settings, place })
    }
}

fn verb(statement: &str) -> String {
    statement.chars().take_while(char::is_ascii_alphabetic).collect::<String>().to_lowercase()
}

/// The error of a statement, as one of the script in which it has this `place`.
fn within(error: Error, place: Range<usize>) -> Error {
    let (message, span, help) = match error {
        Error::Query(QueryError::Sql { message, span, help }) => (message, span, help),
        Error::Table(error) => (error.to_string(), None, None),
        other => return other,
    };
    let span = span.filter(|span| span.end <= place.len()).unwrap_or(0..1);
    QueryError::Sql { message, span: Some(place.start + span.start..place.start + span.end), help }.into()
}
