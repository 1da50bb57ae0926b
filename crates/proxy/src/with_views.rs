//! The researcher's lasting views, for the clients that have no session: the command line and the console.

use std::ops::Range;
use std::time::Duration;

use trefoil_client::notes::Notes;
use trefoil_client::query::{self, Answer, Progress, QueryError};
use trefoil_sandbox::planning::ZoneUse;
use trefoil_wire::Profile;

use crate::session::{in_time, schema_of};
use crate::settings::Settings;
use crate::text::Text;
use crate::today::Dates;
use crate::views::{self, View};
use crate::zone::Zone;
use crate::{sources, tables};

/// A query, perhaps after its settings, with the views that it uses and today's date spelled out.
pub struct WithViews {
    /// What the parties are sent. Without either it is the text as it was written, which a steward may have approved.
    pub sql: String,
    /// The retained snapshot that it must be asked on: the one that was named, or that of its saved tables.
    pub snapshot: Option<u64>,
    /// What is to be said beside its answer.
    pub note: Option<String>,
    /// That snapshot, unless it was named.
    of_tables: Option<u64>,
    /// The length of a session's settings, which come before all that follows.
    settings_len: usize,
    /// The bytes that have been put before the query.
    inserted: Range<usize>,
    dates: Dates,
    /// A session's `statement_timeout`.
    timeout: Option<Duration>,
    /// A session's time zone, and what it could change in the answer.
    zone: Option<(Zone, ZoneUse)>,
}

impl WithViews {
    /// For the retained snapshot `pinned`, or else the newest.
    pub async fn new(
        profile: &Profile,
        notes: &Notes,
        sql: &str,
        pinned: Option<u64>,
    ) -> Result<WithViews, QueryError> {
        let views = View::lasting(notes).map_err(crate::Error::from)?;
        tables::adopt(profile, notes, &views, sql).await;
        let whole = WithViews::of(profile, &views, Dates::today(sql), pinned).await?;
        if !whole.inserted.is_empty() {
            let schema = async { Ok(schema_of(profile, whole.snapshot).await?) };
            tables::zoned::check_reading(profile, &views, &Text::new(sql)?, schema, "UTC").await?;
        }
        Ok(whole)
    }

    pub(crate) async fn of(
        profile: &Profile,
        views: &[View],
        (sql, dates): (String, Dates),
        pinned: Option<u64>,
    ) -> Result<WithViews, QueryError> {
        let sql = sql.as_str();
        let unchanged = WithViews {
            sql: sql.into(),
            snapshot: pinned,
            note: None,
            of_tables: None,
            settings_len: 0,
            inserted: 0..0,
            dates,
            timeout: None,
            zone: None,
        };
        // The planner says what is wrong with any other text.
        let Some(place) = Text::new(sql).ok().and_then(|text| text.statement_places().next_back()) else {
            return Ok(unchanged);
        };
        let query = Text::new(&sql[place.clone()])?;
        let used = views::used_by(views, &query);
        if used.is_empty() {
            return Ok(unchanged);
        }
        let snapshot = tables::snapshot_for(profile, views, &query, pinned).await;
        let snapshot = snapshot.map_err(|error| unchanged.locate(error.within(query.text, sql).into()))?;
        let schema = schema_of(profile, snapshot).await?;
        sources::check(views, &query, &schema)?;
        // A column or an alias may have a view's name.
        if snapshot == pinned
            && !used.into_iter().any(|view| view.is_hiding() || view.is_extract())
            && views::describe(&[], &query, schema, false).await.is_ok()
        {
            return Ok(unchanged);
        }
        let (sql, prefix_len) = views::spelled_out(views, &query, &sql[..place.start]);
        Ok(WithViews {
            sql,
            snapshot,
            of_tables: snapshot.filter(|_| pinned.is_none()),
            inserted: place.start..prefix_len,
            ..unchanged
        })
    }

    /// What stores a saved table in shares, if it has `max_rows`.
    pub fn storing(table: &View) -> Option<WithViews> {
        let (sql, dates) = Dates::today(&table.storing()?);
        Some(WithViews {
            settings_len: sql.len(),
            sql,
            snapshot: table.snapshot(),
            note: None,
            of_tables: None,
            inserted: 0..0,
            dates,
            timeout: None,
            zone: None,
        })
    }

    pub(crate) fn after(self, settings: &Settings, zone_use: ZoneUse) -> WithViews {
        let (sent, timeout) = (settings.as_sql(), settings.timeout());
        WithViews {
            sql: format!("{sent}{}", self.sql),
            settings_len: sent.len(),
            note: self.snapshot.and_then(|snapshot| settings.note_on(snapshot)),
            timeout,
            zone: Some((settings.zone(), zone_use)),
            ..self
        }
    }

    /// Asks the parties, under its script's timeout and time zone.
    pub async fn run(&self, profile: &Profile, progress: impl FnMut(Progress)) -> Result<Answer, QueryError> {
        let answer = in_time(self.timeout, query::run(profile, &self.sql, self.snapshot, progress)).await??;
        if let Some((zone, zone_use)) = &self.zone {
            zone.check_answer(zone_use, &answer.rows)?;
        }
        Ok(answer)
    }

    /// Refuses to leave a query to the parties if its script's time zone could change the answer. Whoever fetches that
    /// knows no zone, so any time that the query could show counts.
    pub fn check_detachable(&self) -> Result<(), QueryError> {
        let Some((zone, zone_use)) = &self.zone else { return Ok(()) };
        Ok(zone.check_query(&ZoneUse { reads_hours: true, ..zone_use.clone() })?)
    }

    /// An error in [`WithViews::sql`], with its place in the text as it was written.
    pub fn locate(&self, mut error: QueryError) -> QueryError {
        let Range { start, end } = self.inserted;
        let own_end =
            self.sql.len() - self.settings_len - if start == end { 0 } else { views::AFTER_QUERY.len() };
        if let QueryError::Sql { span, .. } = &mut error {
            let own = |at: usize| at.checked_sub(self.settings_len);
            *span = match span.take().and_then(|span| Some(own(span.start)?..own(span.end)?)) {
                Some(span) if span.start >= end && span.end <= own_end => {
                    Some(span.start + start - end..span.end + start - end)
                }
                before => before.filter(|span| span.end <= start),
            }
            .map(|span| self.dates.written(span));
        }
        tables::with_way_on(error, self.of_tables)
    }
}
