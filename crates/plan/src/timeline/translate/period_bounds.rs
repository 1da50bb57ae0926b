//! Conditions that keep another row within the period of an event.
//!
//! The event's own date lies in that period. So a row before the event cannot be after the period's end, and a row after
//! it cannot be before the period's start. What is left is one bound on each side, which the nearest row decides.

use trefoil_operators::dated::Interval;
use trefoil_sql::{Comparison, Scalar};

use super::{Branch, Translator};
use crate::timeline::logical::form::{Definition, Kind, Row, Select};
use crate::timeline::logical::linear::{Linear, difference};
use crate::timeline::logical::scalars::replaced;

/// The start or the end of the period that has been looked up at an event.
#[derive(Clone)]
pub struct PeriodBound {
    pub is_end: bool,
    /// All the periods.
    pub periods: Select,
    /// The bound, as a value of one of those.
    pub value: Scalar,
}

/// A condition that keeps the date of `other` on the right side of a `bound` of the period of `event`.
struct Confinement {
    term: Scalar,
    bound: Scalar,
    of: PeriodBound,
    event: Row,
    other: Row,
}

impl Translator<'_, '_> {
    fn period_bound(&self, scalar: &Scalar) -> Option<PeriodBound> {
        if let Scalar::Case { branches, otherwise } = scalar {
            let bound = self.period_bound(otherwise)?;
            let is_alike = |other: PeriodBound| {
                (other.is_end, other.periods.rows) == (bound.is_end, bound.periods.rows.clone())
            };
            return branches
                .iter()
                .all(|(_, then)| self.period_bound(then).is_some_and(is_alike))
                .then_some(bound);
        }
        match self.form.definition_of(scalar)? {
            Definition::Moved { value, .. } => self.period_bound(value),
            _ => self.assumptions.period_bounds.get(&scalar.as_column()?).cloned(),
        }
    }

    fn confinement(&self, term: &Scalar) -> Option<Confinement> {
        let (greater, less) = at_least(term)?;
        [(&greater, &less, true), (&less, &greater, false)].into_iter().find_map(|(bound, date, is_end)| {
            let (of, other) = (self.period_bound(bound)?, self.form.date_of(date)?);
            let event = Select { rows: self.form.free(bound), filter: Vec::new() }.only_row()?;
            let confinement = Confinement { term: term.clone(), bound: bound.clone(), of, event, other };
            (confinement.of.is_end == is_end && event != other).then_some(confinement)
        })
    }

    /// The same rows, in branches that each confine a row to one side of a period.
    pub(super) fn with_one_sided_periods(&mut self, branch: Branch) -> Vec<Branch> {
        let all: Vec<Confinement> =
            branch.select.filter.iter().filter_map(|term| self.confinement(term)).collect();
        let pair = all.iter().filter(|start| !start.of.is_end).find_map(|start| {
            Some((
                start,
                all.iter()
                    .find(|end| end.of.is_end && (end.event, end.other) == (start.event, start.other))?,
            ))
        });
        let Some((start, end)) = pair else { return vec![branch] };
        let [Some(day), Some(other_day)] = [start.event, start.other].map(|row| self.form.date(row)) else {
            return vec![branch];
        };
        let windows = branch.select.filter.iter().filter_map(|term| difference(term, &other_day, &day));
        let days = windows.fold(Interval::ALL, Interval::and);
        let without = |is_end: bool, more: Option<Scalar>| {
            let is_dropped =
                |it: &Confinement| (it.of.is_end, it.event, it.other) == (is_end, start.event, start.other);
            let mut half = Branch { select: branch.select.and(more), ..branch.clone() };
            half.select.filter.retain(|term| !all.iter().any(|it| it.term == *term && is_dropped(it)));
            half
        };
        let halves = if days.high.is_some_and(|high| high <= 0) {
            vec![self.within_own_period(without(true, None), start, end)]
        } else if days.low.is_some_and(|low| low >= 0) {
            vec![without(false, None)]
        } else {
            let [before, after] =
                [Comparison::Le, Comparison::Gt].map(|how| other_day.clone().compare(how, day.clone()));
            vec![without(true, Some(before)), without(false, Some(after))]
        };
        halves.into_iter().flat_map(|half| self.with_one_sided_periods(half)).collect()
    }

    /// A stay that began by the event's date, and ends on it or later, lies in the event's period just if it lies in its own.
    fn within_own_period(&mut self, mut branch: Branch, start: &Confinement, end: &Confinement) -> Branch {
        let [Some(day), Some(other_day)] = [start.event, start.other].map(|row| self.form.date(row)) else {
            return branch;
        };
        let terms = &branch.select.filter;
        let reaches_event = |stay_end: &Scalar| {
            let days = |term| difference(term, stay_end, &day).and_then(|days| days.low);
            self.form.reads_only(stay_end, start.other) && terms.iter().filter_map(days).any(|low| low >= 0)
        };
        let is_kept_within = |term: &Scalar| {
            at_least(term).is_some_and(|(bound, stay_end)| bound == end.bound && reaches_event(&stay_end))
        };
        let Some(place) = terms.iter().position(is_kept_within) else { return branch };
        let Some(period_start) = end.of.periods.only_row().and_then(|period| self.form.date(period)) else {
            return branch;
        };
        let begun = end.of.periods.and([period_start.compare(Comparison::Le, other_day)]);
        let own_end = self.form.define_fold(begun, Kind::Last, end.of.value.clone());
        let term = branch.select.filter.remove(place);
        branch.select.filter.retain(|term| *term != start.term);
        branch.select.filter.push(replaced(term, &end.bound, &own_end));
        branch
    }
}

/// `(a, b)`, if `term` says just that `a >= b`.
fn at_least(term: &Scalar) -> Option<(Scalar, Scalar)> {
    let [slack] = &Linear::inequalities(term)?[..] else { return None };
    let (a, b) = slack.as_difference().filter(|_| slack.constant == 0)?;
    Some((a.clone(), b.clone()))
}
