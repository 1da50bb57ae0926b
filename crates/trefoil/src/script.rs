//! Statements that are run one after another, in a session as the proxy has them.

use std::sync::Arc;
use std::time::Instant;

use trefoil_client::query::QueryError;
use trefoil_proxy::{Outcome, Script as Statements, Session, Text, WithViews};

use crate::failure::{Exit, Failure};
use crate::files::ProfileOption;
use crate::interrupt;
use crate::output::{self, Format};
use crate::query::{CANCELLED, Show, explain_failure, watch};

const REST_CANCELLED: &str = "the statements that were left are cancelled";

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
            let whole = self.query_under(None, sql).await?;
            return Ok(Some((sql, whole.map_err(|error| explain_failure(error, sql))?)));
        }
        if self.format == Some(Format::Parquet) {
            check_one_answer(sql, "Parquet")?;
        }
        let session = self.session().await?;
        let last = self.run(&session, sql).await;
        close(&session).await;
        last
    }

    async fn run<'t>(
        &self,
        session: &Session,
        sql: &'t str,
    ) -> Result<Option<(&'t str, WithViews)>, Failure> {
        let script = Statements::new(session, sql)?;
        let (format, mut is_whole) = (self.format.unwrap_or(Format::Table), true);
        for statement in &script.statements {
            is_whole &= execute(session, statement, format).await?;
        }
        if !is_whole && script.last_query.is_none() {
            return Err(Failure::bad_input(
                "every statement has run, but the tables in the warnings were not repaired",
            ));
        }
        let last = script.last_query.unwrap_or_default();
        let whole = script.ending().await.map_err(|error| explain_failure(error, last))?;
        check_interrupt(session)?;
        Ok(whole.map(|whole| (last, whole)))
    }

    /// One query as it is to be sent, under this `extract` if there is one.
    pub async fn query_under(
        &self,
        extract: Option<&str>,
        sql: &str,
    ) -> Result<Result<WithViews, QueryError>, Failure> {
        Ok(match extract {
            None => WithViews::new(&self.profile.load()?, &self.profile.notes(), sql, self.snapshot).await,
            Some(_) => self.session().await?.under(extract).with_views(sql).await,
        })
    }

    pub async fn session(&self) -> Result<Session, Failure> {
        let network = Arc::new(self.profile.network().await?);
        let session = if self.format.is_some() { Session::new(network) } else { Session::rehearsal(network) };
        Ok(session.on(self.snapshot))
    }
}

/// Refuses a script in which a statement before the last gives rows, for a `holder` that has no place for them.
pub fn check_one_answer(sql: &str, holder: &str) -> Result<(), Failure> {
    for statement in Vec::from_iter(Text::new(sql)?.statements()).into_iter().rev().skip(1) {
        let text = Text::new(statement)?;
        if text.is_query() || ["explain", "show"].contains(&&*text.word(0)) {
            return Err(Failure::bad_input(format!(
                "{holder} holds one answer, which must be that of the last statement"
            )));
        }
    }
    Ok(())
}

/// Refuses a script that has no last query for this `option` to act on.
pub fn check_last_query(sql: &str, option: &str) -> Result<(), Failure> {
    if Text::new(sql)?.statements().last().is_some_and(Statements::is_query) {
        return Ok(());
    }
    Err(Failure::bad_input(format!("with {option}, a script must end with its query")))
}

/// Fails, with the session's transaction, if there has been a Ctrl-C.
fn check_interrupt(session: &Session) -> Result<(), Failure> {
    if interrupt::take() {
        session.fail();
        return Err(Failure::new(Exit::Interrupted, REST_CANCELLED));
    }
    Ok(())
}

/// Ends a session, and says so if that undoes anything.
pub async fn close(session: &Session) {
    if session.has_uncommitted() {
        eprintln!("{}", Session::NO_COMMIT);
    }
    session.close().await;
}

/// Runs one statement with a progress line, and writes its answer. Returns whether it has left nothing undone.
pub async fn execute(session: &Session, statement: &str, format: Format) -> Result<bool, Failure> {
    check_interrupt(session)?;
    let mut is_whole = true;
    let started = Instant::now();
    let execute = async |show: Show<'_>| session.confirm(statement, show).await;
    // The statement may be cancelled before it has begun, and that fails its transaction too.
    let outcome = watch(CANCELLED, execute).await.inspect_err(|_| session.fail())?;
    match outcome.map_err(|error| failure_in(statement, error))? {
        Outcome::Rows(answer) => {
            output::print(&answer.rows, format)?;
            answer.note.inspect(|note| eprintln!("{note}"));
            eprintln!("Time: {:.2} s", started.elapsed().as_secs_f64());
        }
        Outcome::Warned(tag, warnings) => {
            is_whole = warnings.is_empty();
            warnings.iter().for_each(|warning| eprintln!("Warning: {warning}"));
            eprintln!("{tag}");
        }
        Outcome::Done(tag) | Outcome::Ended(tag) => eprintln!("{tag}"),
    }
    tokio::select! {
        () = session.settle() => Ok(is_whole),
        () = interrupt::next() => {
            session.fail();
            Err(Failure::new(Exit::Interrupted, REST_CANCELLED))
        }
    }
}

pub fn failure_in(statement: &str, error: trefoil_proxy::Error) -> Failure {
    match error.code {
        trefoil_proxy::CONNECTION_FAILURE => Failure::new(Exit::Unavailable, error.message),
        trefoil_proxy::DATA_CORRUPTED => Failure::new(Exit::Tampered, error.message),
        _ => Failure::in_text(error.message, error.hint, statement, error.span),
    }
}
