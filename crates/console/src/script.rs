//! The statements of a text that come before its last query, such as those that save a cohort.

use trefoil_client::query::{Progress, QueryError};
use trefoil_proxy::{Network, Script, Session, WithViews};

use crate::api::Api;
use crate::problem::Problem;

#[derive(Clone, Copy)]
pub enum Effect {
    Lasting,
    /// Nothing is asked, and nothing lasts.
    Rehearsal,
}

/// What a text leaves to be asked of the parties.
pub struct LastQuery<'a> {
    pub whole: WithViews,
    written: &'a str,
    sql: &'a str,
}

impl LastQuery<'_> {
    pub fn problem(&self, error: QueryError) -> Problem {
        Problem::of_query(self.whole.locate(error), self.written, self.sql)
    }
}

impl Api {
    /// Each text has a session of its own.
    pub async fn up_to_last_query<'a>(
        &self,
        sql: &'a str,
        pinned: Option<u64>,
        effect: Effect,
        mut progress: impl FnMut(Progress),
    ) -> Result<Option<LastQuery<'a>>, Problem> {
        if !Script::needs_session(sql) {
            let Network { profile, notes, .. } = &*self.network;
            let whole = WithViews::new(profile, notes, sql, pinned).await;
            let whole = whole.map_err(|error| Problem::of_query(error, sql, sql))?;
            return Ok(Some(LastQuery { whole, written: sql, sql }));
        }
        let unplaced =
            |error: trefoil_proxy::Error| Problem::of_query(error.without_place().into(), sql, sql);
        let session = match effect {
            Effect::Lasting => Session::new(self.network.clone()),
            Effect::Rehearsal => Session::rehearsal(self.network.clone()),
        };
        let session = &session.on(pinned);
        let script = Script::new(session, sql).map_err(unplaced)?;
        if script.statements.iter().any(|it| Script::is_query(it)) {
            return Err(Problem::bad_input(
                "the page shows one answer, so only the last statement can be a query",
            ));
        }
        for statement in &script.statements {
            let outcome = session.execute(statement, &mut progress).await;
            if let Err(error) = outcome {
                session.close().await;
                return Err(Problem::of_query(error.into(), statement, sql));
            }
        }
        let written = script.last_query.unwrap_or_default();
        let (whole, is_undone) = (script.ending().await, session.has_uncommitted());
        session.close().await;
        if is_undone {
            return Err(Problem::bad_input(Session::NO_COMMIT));
        }
        let whole = whole.map_err(|error| Problem::of_query(error, written, sql))?;
        Ok(whole.map(|whole| LastQuery { whole, written, sql }))
    }
}
