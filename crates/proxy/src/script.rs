//! Statements that a client runs one after another, up to the first error, as psql runs a file.

use trefoil_client::query::QueryError;

use crate::{Error, Session, Text, WithViews};

/// The client executes the `statements`, and then asks the [`Script::ending`] as it asks any query.
pub struct Script<'s, 'a> {
    session: &'s Session,
    /// All but a last query. A rehearsal has no queries here.
    pub statements: Vec<&'a str>,
    /// The last statement, if it is a query, with the `FIT` before it.
    pub last_query: Option<&'a str>,
    /// The definitions of the views that were there at the start.
    before: Vec<String>,
}

impl<'s, 'a> Script<'s, 'a> {
    /// Any other text goes to the parties as it was written, since a steward may have approved it so.
    pub fn needs_session(sql: &str) -> bool {
        let needs_one = |text: Text<'_>| match text.word(0).as_str() {
            "create" | "drop" | "insert" | "delete" | "truncate" | "refresh" | "repair" | "revert"
            | "analyze" | "begin" | "start" => true,
            "set" => ["snapshot", "extract", "time", "timezone"].contains(&&*text.word(1)),
            _ => false,
        };
        Text::new(sql).is_ok_and(|text| text.statements().any(|it| Text::new(it).is_ok_and(needs_one)))
    }

    /// The text without a `SET snapshot` at its start, which a client obeys and does not send.
    pub fn without_snapshot(sql: &str) -> &str {
        let text = Text::new(sql).ok().filter(|text| text.word(0) == "set" && text.word(1) == "snapshot");
        text.and_then(|text| text.statement_places().nth(1)).map_or(sql, |next| &sql[next.start..])
    }

    /// Nothing is run yet.
    pub fn new(session: &'s Session, sql: &'a str) -> Result<Self, Error> {
        let mut statements = Text::new(sql)?.statements_with_models();
        let last_query = statements.pop_if(|last| Script::is_query(last));
        statements.retain(|it| !session.is_rehearsal() || !Script::is_query(it));
        let before = session.views()?.into_iter().map(|view| view.definition).collect();
        Ok(Script { session, statements, last_query, before })
    }

    /// Whether a statement gives rows of the network's, or a model of them.
    pub fn is_query(statement: &str) -> bool {
        let last = Text::new(statement).ok().and_then(|text| text.statements().last());
        last.is_some_and(|last| Text::new(last).is_ok_and(|text| text.is_query()))
    }

    /// What is still to be sent: the last query, or else the storing of a last table, which a rehearsal leaves undone.
    pub async fn ending(&self) -> Result<Option<WithViews>, QueryError> {
        if let Some(query) = self.last_query {
            return self.session.with_views(query).await.map(Some);
        }
        let table = self.session.views()?.pop().filter(|view| !self.before.contains(&view.definition));
        Ok(table.filter(|_| self.session.is_rehearsal()).and_then(|table| WithViews::storing(&table)))
    }
}
