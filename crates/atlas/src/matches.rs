//! That an event `e` has so many records `a` around it.

use crate::definition::{Correlated, Endpoint, Observed, Window};
use crate::values::{any, plus};

pub(crate) const SAME_PERSON: &str = "a.person_id = e.person_id";
pub(crate) const SAME_VISIT: &str = "a.person_id = e.person_id AND a.visit_id = e.visit_id";
pub(crate) const START: &str = "a.start_date";
pub(crate) const END: &str = "a.end_date";
pub(crate) const DAY: &str = "e.start_date";
pub(crate) const PERIOD_START: &str = "e.period_start";
pub(crate) const PERIOD_END: &str = "e.period_end";

/// Each day on which a stay may begin after the event takes a scan. More of them would cost as much as a sort.
const MAX_LATE_DAYS: i64 = 14;

#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Matches {
    /// The table of the records.
    pub records: String,
    /// [`SAME_PERSON`] or [`SAME_VISIT`].
    pub own: &'static str,
    pub bounds: Vec<Bound>,
    pub counted: Counted,
    /// It is at least 1.
    pub at_least: i64,
    /// Whether Circe finds them by an outer join, which repeats each once more for each copy of a nested record.
    pub is_outer: bool,
}

/// What is counted of the records.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Counted {
    Rows,
    /// Each row as often as its column `copies` says.
    Copies,
    Distinct(&'static str),
}

/// `record <= day` or `record >= day`, where the first is a date of the record, and the second is the event's.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Bound {
    pub record: &'static str,
    pub is_upper: bool,
    pub day: &'static str,
    pub offset: i64,
}

impl Bound {
    pub const FROM_PERIOD: Bound = Bound { record: START, is_upper: false, day: PERIOD_START, offset: 0 };
    pub const TO_PERIOD: Bound = Bound { record: START, is_upper: true, day: PERIOD_END, offset: 0 };

    /// A bound on the record's start, so many days from the event's.
    pub fn on_start(is_upper: bool, offset: i64) -> Bound {
        Bound { record: START, is_upper, day: DAY, offset }
    }

    /// The offset, if it is such a bound.
    pub fn as_on_start(self, is_upper: bool) -> Option<i64> {
        (self == Bound::on_start(is_upper, self.offset)).then_some(self.offset)
    }

    pub fn is_of_period(self) -> bool {
        [PERIOD_START, PERIOD_END].contains(&self.day)
    }

    pub fn sql(self) -> String {
        format!("{} {} {}", self.record, if self.is_upper { "<=" } else { ">=" }, plus(self.day, self.offset))
    }
}

impl Matches {
    pub fn reads_period(&self) -> bool {
        self.bounds.iter().any(|bound| bound.is_of_period())
    }

    /// Whether a period that ends later has all the matches of one that ends sooner, wherever the two begin.
    pub fn grows_with_period_end(&self) -> bool {
        self.bounds.iter().all(|bound| !bound.is_of_period() || bound.is_upper && bound.day == PERIOD_END)
    }

    /// The first and the last day after the event's on which a record may start.
    pub fn window(&self) -> (Option<i64>, Option<i64>) {
        let offsets = |is_upper| self.bounds.iter().filter_map(move |bound| bound.as_on_start(is_upper));
        (offsets(false).max(), offsets(true).min())
    }

    /// The same, among the records that also keep to `bound`.
    pub fn and(&self, bound: Bound) -> Matches {
        Matches { bounds: [&self.bounds[..], &[bound]].concat(), ..self.clone() }
    }

    /// The condition, for an event that has its period's start and end if the bounds read those. It is never NULL.
    pub fn sql(&self) -> String {
        if self.at_least > 1 {
            return format!(
                "(SELECT {} FROM {} a WHERE {}) >= {}",
                self.count(),
                self.records,
                self.test(),
                self.at_least
            );
        }
        let Some(last_day) = self.last_late_start() else { return self.exists(&self.test()) };
        let first_day = self.window().0.unwrap_or(0);
        let early = (first_day <= 0).then(|| self.and(Bound::on_start(true, 0)).test());
        let late = (first_day.max(1)..=last_day).map(|day| self.starting_on(day));
        any(early.into_iter().chain(late).map(|test| self.exists(&test)).collect())
    }

    /// The aggregate that counts the records.
    pub fn count(&self) -> String {
        match self.counted {
            Counted::Rows => "COUNT(*)".to_owned(),
            Counted::Copies => "COALESCE(SUM(a.copies), 0)".to_owned(),
            Counted::Distinct(column) => format!("COUNT(DISTINCT {column})"),
        }
    }

    /// That a record is a match.
    pub fn test(&self) -> String {
        self.bounds.iter().fold(self.own.to_owned(), |sql, bound| format!("{sql} AND {}", bound.sql()))
    }

    pub fn exists(&self, test: &str) -> String {
        format!("EXISTS (SELECT 1 FROM {} a WHERE {test})", self.records)
    }

    /// If a record must last until about the event, and may start a few days after it: how many.
    fn last_late_start(&self) -> Option<i64> {
        self.bounds.iter().find(|bound| (bound.record, bound.day) == (END, DAY))?;
        self.window().1.filter(|last_day| (1..=MAX_LATE_DAYS).contains(last_day))
    }

    /// That a record is a match, and starts so many days after the event. The event's day then follows from the record's.
    fn starting_on(&self, day: i64) -> String {
        let others = self.bounds.iter().filter(|bound| (bound.record, bound.day) != (START, DAY));
        let own = |&bound: &Bound| match bound.day {
            DAY => Bound { day: START, offset: bound.offset - day, ..bound },
            _ => bound,
        };
        let bounds = others.filter(|bound| **bound != Bound::FROM_PERIOD).map(own).collect();
        format!("{} AND {START} = {DAY} + {day}", Matches { bounds, ..self.clone() }.test())
    }
}

/// When a record counts for an event whose person is `observed` so long around it. A bound by the observation period is
/// left out where the window implies it.
pub(crate) fn bounds(correlated: &Correlated, observed: Observed) -> Vec<Bound> {
    let is_in_period = !correlated.ignore_observation_period;
    let mut bounds = Vec::new();
    for (window, of_end) in [(&correlated.start_window, false), (&correlated.end_window, true)] {
        let Some(Window { start, end, use_index_end, use_event_end }) = window else { continue };
        let index = if use_index_end.unwrap_or(false) { "e.end_date" } else { DAY };
        let record = if use_event_end.unwrap_or(of_end) { END } else { START };
        for (&Endpoint { days, coeff }, is_upper) in [(start, false), (end, true)] {
            let (day, offset) = match days {
                Some(days) => (index, i64::from(days) * coeff),
                None if !is_in_period => continue,
                None => (if coeff == -1 { PERIOD_START } else { PERIOD_END }, 0),
            };
            bounds.push(Bound { record, is_upper, day, offset });
        }
    }
    let offsets = |is_upper| bounds.iter().filter_map(move |bound| bound.as_on_start(is_upper));
    let is_after_start = offsets(false).any(|days| days >= -observed.prior_days.max(0));
    let is_before_end = offsets(true).any(|days| days <= observed.post_days.max(0));
    for (is_implied, bound) in [(is_after_start, Bound::FROM_PERIOD), (is_before_end, Bound::TO_PERIOD)] {
        bounds.retain(|other| *other != bound);
        bounds.extend((is_in_period && !is_implied).then_some(bound));
    }
    bounds
}
