//! Conditions on an index event `e`, which has the `period_start` and `period_end` of its observation period.

use crate::criteria::{Reading, tells_events_apart};
use crate::definition::{Attributes, Correlated, Endpoint, Group, Observed, Occurrence, Quantifier, Window};
use crate::stages::{PeriodOfEvent, Subject, Writer};
use crate::values::{all, plus};
use crate::{DefinitionError, Result};

impl Writer<'_> {
    /// A condition that is never NULL. The person is known to be `observed` so long around the event.
    pub(crate) fn group(&mut self, group: &Group, observed: Observed) -> Result<String> {
        let subject = match (self.subject, group.quantifier) {
            (Subject::Requires, Quantifier::AtMost) => Subject::Forbids,
            (subject, _) => subject,
        };
        let members = self.about(subject, |writer| writer.members(group, observed))?;
        let count = || group.count.ok_or(DefinitionError::Invalid("a group lacks its Count".to_owned()));
        let holding = || {
            members
                .iter()
                .map(|it| format!("CASE WHEN {it} THEN 1 ELSE 0 END"))
                .collect::<Vec<_>>()
                .join("\n  + ")
        };
        Ok(match group.quantifier {
            _ if members.is_empty() => "TRUE".to_owned(),
            Quantifier::All => format!("({})", all(&members)),
            Quantifier::Any => format!("({})", members.join("\n  OR ")),
            Quantifier::AtLeast => format!("({} >= {})", holding(), count()?),
            Quantifier::AtMost => format!("({} <= {})", holding(), count()?),
        })
    }

    fn members(&mut self, group: &Group, observed: Observed) -> Result<Vec<String>> {
        let mut members = Vec::new();
        for correlated in &group.criteria_list {
            members.push(self.correlated(correlated, observed)?);
        }
        for attributes in &group.demographic_criteria_list {
            members.push(self.demographic(attributes)?);
        }
        for inner in &group.groups {
            members.push(self.group(inner, observed)?);
        }
        Ok(members)
    }

    fn demographic(&mut self, attributes: &Attributes) -> Result<String> {
        if let Some(model) = &self.definition.model {
            return crate::tables::demographic(model, attributes);
        }
        let mut conditions = self.conditions("a demographic criterion", &[], attributes)?;
        conditions.require_person();
        // The conditions were written for a record `c`, and have no text of the user's in them.
        Ok(format!("({})", conditions.of_record().replace("c.", "e.")))
    }

    fn correlated(&mut self, correlated: &Correlated, observed: Observed) -> Result<String> {
        let at_least_one = Occurrence { comparison: 2, count: 1, is_distinct: false, count_column: None };
        let occurrence = correlated.occurrence.as_ref().unwrap_or(&at_least_one);
        let (counted, bounds) = (counted(occurrence)?, bounds(correlated, observed));
        // The period that ends last has most records before its end, but need not begin first.
        let wants_more = self.subject == Subject::Requires && occurrence.comparison == 2;
        let suits_longest = |bound: &Bound| {
            !bound.day.starts_with("e.period") || wants_more && bound.is_upper && bound.day == "e.period_end"
        };
        if self.subject != Subject::Limited && !bounds.iter().all(suits_longest) {
            self.tells_periods_apart.set(true);
        }
        let own = if correlated.restrict_visit { SAME_VISIT } else { SAME_PERSON };
        let asks_for_any = matches!((occurrence.comparison, occurrence.count), (2, 0 | 1) | (0 | 1, 0));
        let tells_apart = tells_events_apart(&format!("{counted} {}", matching(own, &bounds)), "a");
        let events = self.events(&correlated.criteria, Reading { tells_apart, counts: !asks_for_any })?;
        let is_counted = if counted == VISITS { " AND a.visit_id IS NOT NULL" } else { "" };
        let parts = self.rows_in_parts(&events, own, &bounds).into_iter();
        let exists: Vec<String> = parts.map(|rows| format!("EXISTS (SELECT 1 {rows}{is_counted})")).collect();
        let (exists, rows) = (format!("({})", exists.join(" OR ")), self.rows(&events, own, &bounds));
        Ok(match (occurrence.comparison, occurrence.count) {
            (2, 0) => "TRUE".to_owned(),
            (2, 1) => exists,
            (0 | 1, 0) => format!("NOT {exists}"),
            (0, count) => format!("(SELECT COUNT({counted}) {rows}) = {count}"),
            (1, count) => format!("(SELECT COUNT({counted}) {rows}) <= {count}"),
            (2, count) => format!("(SELECT COUNT({counted}) {rows}) >= {count}"),
            (other, _) => {
                return Err(DefinitionError::Unsupported(format!("the type of occurrence {other}")));
            }
        })
    }

    /// `FROM` and `WHERE` for those of the `events` that keep to the `bounds`.
    fn rows(&mut self, events: &str, own: &str, bounds: &[Bound]) -> String {
        match covering(bounds).filter(|_| self.period == PeriodOfEvent::Only) {
            Some(covering) => {
                format!("FROM {} a WHERE {own} AND {covering}", self.observed(events, Observed::default()))
            }
            None => format!("FROM {events} a WHERE {}", matching(own, bounds)),
        }
    }

    /// The same rows, in parts of which a scan can tell whether they are empty.
    fn rows_in_parts(&mut self, events: &str, own: &str, bounds: &[Bound]) -> Vec<String> {
        if let Some(halves) = halves(bounds) {
            return halves.iter().map(|half| self.rows(events, own, half)).collect();
        }
        let has_periods = bounds.iter().any(|bound| bound.day.starts_with("e.period"));
        let may_split = !has_periods || self.period == PeriodOfEvent::Only;
        let Some(last_day) = last_late_start(bounds).filter(|_| may_split) else {
            return vec![self.rows(events, own, bounds)];
        };
        let mut parts = vec![self.rows(events, own, &[bounds, &[Bound::on_start(true, 0)]].concat())];
        let events = if has_periods { self.observed(events, Observed::default()) } else { events.to_owned() };
        for day in 1..=last_day {
            parts.push(format!("FROM {events} a WHERE {own} AND {}", beginning_on(day, bounds, has_periods)));
        }
        parts
    }
}

/// Each day on which a stay may begin after the event takes a scan. More of them would cost as much as a sort.
const MAX_LATE_DAYS: i64 = 14;

const SAME_PERSON: &str = "a.person_id = e.person_id";
const SAME_VISIT: &str = "a.person_id = e.person_id AND a.visit_id = e.visit_id";
const VISITS: &str = "DISTINCT a.visit_id";

fn counted(occurrence: &Occurrence) -> Result<&'static str> {
    Ok(match occurrence.count_column.as_deref().map(str::to_uppercase).as_deref() {
        _ if !occurrence.is_distinct => "*",
        None | Some("DOMAIN_CONCEPT" | "DOMAIN_CONCEPT_ID") => "DISTINCT a.concept_id",
        Some("START_DATE") => "DISTINCT a.start_date",
        Some("END_DATE") => "DISTINCT a.end_date",
        Some("VISIT_ID" | "VISIT_OCCURRENCE_ID") => VISITS,
        Some(other) => {
            return Err(DefinitionError::Unsupported(format!("counting distinct values of {other}")));
        }
    })
}

/// `record <= day` or `record >= day`, where the first is a date of the record `a`, and the second is the event's.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Bound {
    record: &'static str,
    is_upper: bool,
    day: &'static str,
    offset: i64,
}

impl Bound {
    const FROM_PERIOD: Bound =
        Bound { record: "a.start_date", is_upper: false, day: "e.period_start", offset: 0 };
    const TO_PERIOD: Bound = Bound { record: "a.start_date", is_upper: true, day: "e.period_end", offset: 0 };

    /// A bound on the record's start, so many days from the event's.
    fn on_start(is_upper: bool, offset: i64) -> Bound {
        Bound { record: "a.start_date", is_upper, day: "e.start_date", offset }
    }

    /// The offset, if it is such a bound.
    fn as_on_start(self, is_upper: bool) -> Option<i64> {
        (self == Bound::on_start(is_upper, self.offset)).then_some(self.offset)
    }

    fn sql(self) -> String {
        format!("{} {} {}", self.record, if self.is_upper { "<=" } else { ">=" }, plus(self.day, self.offset))
    }
}

fn matching(own: &str, bounds: &[Bound]) -> String {
    bounds.iter().fold(own.to_owned(), |sql, bound| format!("{sql} AND {}", bound.sql()))
}

/// When a record counts for the event. A bound by the observation period is left out where the window implies it.
fn bounds(correlated: &Correlated, observed: Observed) -> Vec<Bound> {
    let is_in_period = !correlated.ignore_observation_period;
    let mut bounds = Vec::new();
    for (window, of_end) in [(&correlated.start_window, false), (&correlated.end_window, true)] {
        let Some(Window { start, end, use_index_end, use_event_end }) = window else { continue };
        let index = if use_index_end.unwrap_or(false) { "e.end_date" } else { "e.start_date" };
        let record = if use_event_end.unwrap_or(of_end) { "a.end_date" } else { "a.start_date" };
        for (&Endpoint { days, coeff }, is_upper) in [(start, false), (end, true)] {
            let (day, offset) = match days {
                Some(days) => (index, i64::from(days) * coeff),
                None if !is_in_period => continue,
                None => (if coeff == -1 { "e.period_start" } else { "e.period_end" }, 0),
            };
            bounds.push(Bound { record, is_upper, day, offset });
        }
    }
    let has = |bounds: &[Bound], is_upper, is_near: &dyn Fn(i64) -> bool| {
        bounds.iter().filter_map(|bound| bound.as_on_start(is_upper)).any(is_near)
    };
    let is_after_start = has(&bounds, false, &|days| days >= -observed.prior_days.max(0));
    let is_before_end = has(&bounds, true, &|days| days <= observed.post_days.max(0));
    for (is_implied, bound) in [(is_after_start, Bound::FROM_PERIOD), (is_before_end, Bound::TO_PERIOD)] {
        if is_in_period && !is_implied && !bounds.contains(&bound) {
            bounds.push(bound);
        }
    }
    bounds
}

/// If a window of starts lies around the event and may pass both ends of its period: the part before the event, and the
/// rest. Each then has one bound that varies, and a scan for the nearest record decides it.
fn halves(bounds: &[Bound]) -> Option<[Vec<Bound>; 2]> {
    let is_around = |bound: &Bound| match bound.as_on_start(bound.is_upper) {
        Some(offset) => offset != 0 && bound.is_upper == (offset > 0),
        None => [Bound::FROM_PERIOD, Bound::TO_PERIOD].contains(bound),
    };
    if !bounds.iter().all(is_around)
        || !bounds.contains(&Bound::FROM_PERIOD) && !bounds.contains(&Bound::TO_PERIOD)
    {
        return None;
    }
    let (upper, lower): (Vec<Bound>, Vec<Bound>) = bounds.iter().partition(|bound| bound.is_upper);
    Some([
        [lower, vec![Bound::on_start(true, -1)]].concat(),
        [upper, vec![Bound::on_start(false, 0)]].concat(),
    ])
}

/// If a record must last until about the event, and may begin a few days after it: how many.
fn last_late_start(bounds: &[Bound]) -> Option<i64> {
    bounds.iter().find(|bound| (bound.record, bound.day) == ("a.end_date", "e.start_date"))?;
    let last_day = bounds.iter().filter_map(|bound| bound.as_on_start(true)).min()?;
    (1..=MAX_LATE_DAYS).contains(&last_day).then_some(last_day)
}

/// That a record begins so many days after the event, and keeps to the `bounds`. The event's day then follows from the
/// record's, and so does its period.
fn beginning_on(day: i64, bounds: &[Bound], has_periods: bool) -> String {
    let mut conditions = vec![format!("a.start_date = e.start_date + {day}")];
    conditions.extend(has_periods.then(|| format!("a.period_start <= a.start_date - {day}")));
    let own = |bound: &Bound| match bound.day {
        "e.start_date" => Bound { day: "a.start_date", offset: bound.offset - day, ..*bound },
        "e.period_start" => Bound { day: "a.period_start", ..*bound },
        "e.period_end" => Bound { day: "a.period_end", ..*bound },
        _ => *bound,
    };
    conditions.extend(bounds.iter().map(|bound| own(bound).sql()));
    conditions.join(" AND ")
}

/// If a record must begin in the event's period, no later than the event, and last until about then: the same, with one
/// bound on the event's day. The record has its own `period_end`, which reaches the event if the two share a period.
fn covering(bounds: &[Bound]) -> Option<String> {
    let begins_before = bounds.iter().filter_map(|bound| bound.as_on_start(true)).any(|offset| offset <= 0);
    if !begins_before
        || !bounds.contains(&Bound::FROM_PERIOD)
        || bounds.iter().all(|it| it.record != "a.end_date")
    {
        return None;
    }
    let (mut conditions, mut reaches) = (Vec::new(), Vec::new());
    for bound in bounds {
        match (bound.day, bound.is_upper) {
            ("e.start_date", false) => reaches.push(plus(bound.record, -bound.offset)),
            _ if bound.as_on_start(true).is_some() => conditions.push(bound.sql()),
            _ if *bound == Bound::FROM_PERIOD => reaches.push("a.period_end".to_owned()),
            ("e.period_start", _) => conditions.push(Bound { day: "a.period_start", ..*bound }.sql()),
            ("e.period_end", _) => conditions.push(Bound { day: "a.period_end", ..*bound }.sql()),
            _ => return None,
        }
    }
    conditions.push(format!("LEAST({}) >= e.start_date", reaches.join(", ")));
    Some(conditions.join(" AND "))
}
