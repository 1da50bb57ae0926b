//! Statements that are run one after another, in a session as the proxy has them.

use std::sync::Arc;
use std::time::Instant;

use trefoil_proxy::{Outcome, Script as Statements, Session, WithViews};

use crate::failure::{Exit, Failure};
use crate::files::ProfileOption;
use crate::output::{self, Format};
use crate::query::{CANCELLED, Show, explain_failure, watch};

/// How a command runs a text.
pub struct Script<'a> {
    pub profile: &'a ProfileOption,
    /// The retained snapshot that it begins on.
    pub snapshot: Option<u64>,
    /// How answers are written. With none it is only rehearsed: nothing is asked, and nothing lasts.
    pub format: Option<Format>,
}

impl Script<'_> {
    /// Runs `sql` until its first error, as psql runs a file. If it ends with a query, that is left to the caller, who gets
    /// its text as it was written and as it is to be sent.
    pub async fn up_to_last_query<'t>(&self, sql: &'t str) -> Result<Option<(&'t str, WithViews)>, Failure> {
        if !Statements::needs_session(sql) {
            let whole =
                WithViews::new(&self.profile.load()?, &self.profile.notes(), sql, self.snapshot).await;
            return Ok(Some((sql, whole.map_err(|error| explain_failure(error, sql))?)));
        }
        let session = self.session().await?;
        let script = Statements::new(&session, sql)?;
        for statement in &script.statements {
            if self.format == Some(Format::Parquet) && Statements::is_query(statement) {
                return Err(Failure::bad_input(
                    "Parquet holds one answer, which must be that of the last statement",
                ));
            }
            execute(&session, statement, self.format.unwrap_or(Format::Table)).await?;
        }
        let last = script.last_query.unwrap_or_default();
        let whole = script.ending().await.map_err(|error| explain_failure(error, last))?;
        Ok(whole.map(|whole| (last, whole)))
    }

    pub async fn session(&self) -> Result<Session, Failure> {
        let network = Arc::new(self.profile.network().await?);
        let session =
            if self.format.is_some() { Session::new(network) } else { Session::rehearsal(network)? };
        Ok(session.on(self.snapshot).await?)
    }
}

/// Runs one statement with a progress line, and writes its answer.
pub async fn execute(session: &Session, statement: &str, format: Format) -> Result<(), Failure> {
    let started = Instant::now();
    let execute = async |show: Show<'_>| session.execute(statement, show).await;
    match watch(CANCELLED, execute).await?.map_err(|error| failure_in(statement, error))? {
        Outcome::Rows(answer) => {
            output::print(&answer.rows, format)?;
            eprintln!("Time: {:.2} s", started.elapsed().as_secs_f64());
        }
        Outcome::Done(tag) | Outcome::Ended(tag) => eprintln!("{tag}"),
    }
    Ok(())
}

pub fn failure_in(statement: &str, error: trefoil_proxy::Error) -> Failure {
    match error.code {
        trefoil_proxy::CONNECTION_FAILURE => Failure::new(Exit::Unavailable, error.message),
        trefoil_proxy::DATA_CORRUPTED => Failure::new(Exit::Tampered, error.message),
        _ => Failure::in_text(error.message, error.hint, statement, error.span),
    }
}
