//! The researcher's lasting views, for the clients that have no session: the command line and the console.

use std::ops::Range;

use trefoil_client::notes::Notes;
use trefoil_client::query::QueryError;
use trefoil_wire::Profile;

use crate::error::Error;
use crate::session::schema_of;
use crate::text::Text;
use crate::today::Dates;
use crate::views::{self, View};

/// A query, perhaps after its settings, with the views that it uses and today's date spelled out.
pub struct WithViews {
    /// What the parties are sent. Without either it is the text as it was written, which a steward may have approved.
    pub sql: String,
    /// The bytes that have been put before the query.
    inserted: Range<usize>,
    dates: Dates,
}

impl WithViews {
    /// For the retained snapshot `pinned`, or else the newest.
    pub async fn new(
        profile: &Profile,
        notes: &Notes,
        sql: &str,
        pinned: Option<u64>,
    ) -> Result<WithViews, QueryError> {
        let refusal = |error: Error| QueryError::Sql { message: error.message, span: None, help: error.hint };
        let (sql, dates) = Dates::today(sql);
        let sql = sql.as_str();
        let (views, unchanged) = (
            View::lasting(notes).map_err(|error| refusal(error.into()))?,
            WithViews { sql: sql.into(), inserted: 0..0, dates },
        );
        // The planner says what is wrong with any other text.
        let Some(place) = Text::new(sql).ok().and_then(|text| text.statement_places().next_back()) else {
            return Ok(unchanged);
        };
        let query = Text::new(&sql[place.clone()]).map_err(refusal)?;
        if views::used_by(&views, &query).is_empty() {
            return Ok(unchanged);
        }
        let schema = schema_of(profile, pinned).await?;
        views::check(&views, &query, &schema).map_err(refusal)?;
        // A column or an alias may have a view's name.
        if views::describe(&[], &query, schema, false).await.is_ok() {
            return Ok(unchanged);
        }
        let (sql, prefix_len) = views::spelled_out(&views, &query, &sql[..place.start]);
        Ok(WithViews { sql, inserted: place.start..prefix_len, ..unchanged })
    }

    /// An error in [`WithViews::sql`], with its place in the text as it was written.
    pub fn locate(&self, mut error: QueryError) -> QueryError {
        let Range { start, end } = self.inserted;
        let own_end = self.sql.len() - if start == end { 0 } else { views::AFTER_QUERY.len() };
        if let QueryError::Sql { span, .. } = &mut error {
            *span = match span.take() {
                Some(span) if span.start >= end && span.end <= own_end => {
                    Some(span.start + start - end..span.end + start - end)
                }
                before => before.filter(|span| span.end <= start),
            }
            .map(|span| self.dates.written(span));
        }
        error
    }
}
