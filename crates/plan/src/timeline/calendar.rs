//! Ties by the calendar: a window of months or years, and two rows in the same month or year.

use std::ops::RangeInclusive;

use trefoil_operators::dated::Interval;
use trefoil_operators::segments::Segments;
use trefoil_sql::{Arithmetic, Comparison, Function, Scalar};

use super::Planner;
use super::folds::Lookup;
use super::form::Kind;
use super::linear::Linear;
use super::scalars::{replaced, rises_with};

/// The calendar repeats after so many months.
const MONTHS_IN_CYCLE: usize = 400 * 12;

impl Planner<'_, '_> {
    /// So many months are one of a few numbers of days, and each of those makes a plain window.
    pub(super) fn by_month_lengths(&mut self, lookup: &Lookup) -> Option<Scalar> {
        let mut found = None;
        for tie in &lookup.ties {
            tie.walk(&mut |node| {
                if let Scalar::Call(Function::AddMonths(months), of) = node
                    && self.form.date_of(&of[0]).is_some()
                {
                    found = Some((node.clone(), of[0].clone(), *months));
                }
            });
        }
        let (later, date, months) = found.filter(|_| !lookup.ties.iter().any(Scalar::can_fail))?;
        let mut selects = Vec::new();
        for days in days_in(i128::from(months))? {
            let same = date.clone().arithmetic(Arithmetic::Add, Scalar::integer(days));
            let ties: Vec<_> = lookup.ties.iter().map(|tie| replaced(tie.clone(), &later, &same)).collect();
            let length = later.clone().arithmetic(Arithmetic::Subtract, date.clone());
            let is_case = length.compare(Comparison::Eq, Scalar::integer(days));
            selects.push(self.select_of(lookup, lookup.days, &ties).and([is_case]));
        }
        // A row with no date is of no case, so it must have been of no use either.
        let whole = self.over(lookup, selects).filter(|_| self.needs_date(lookup, &later, &date))?;
        Some(if let Kind::CountTo(cap) = lookup.kind { self.capped(whole, cap) } else { whole })
    }

    /// Whether the ties cannot be true where `date`, and so `later`, is NULL.
    fn needs_date(&self, lookup: &Lookup, later: &Scalar, date: &Scalar) -> bool {
        let mut sums = lookup.ties.iter().filter_map(Linear::inequalities).flatten();
        self.form.is_never_null(date) || sums.any(|sum| sum.terms.contains_key(later))
    }

    /// If the only tie is that both rows lie in one period, such as a month, those periods.
    pub(super) fn shared_periods(&mut self, lookup: &Lookup) -> Option<Segments> {
        let [Scalar::Compare(Comparison::Eq, a, b)] = &lookup.ties[..] else { return None };
        let (theirs, own) = self.form.date(lookup.source).zip(self.form.date(lookup.target))?;
        let (period, _) = [(a, b), (b, a)]
            .into_iter()
            .find(|&(a, b)| *rises_with(a) == theirs && replaced((**a).clone(), &theirs, &own) == **b)?;
        let is_plain = lookup.days == Interval::ALL && self.form.reads_only(&lookup.argument, lookup.source);
        is_plain.then(|| self.periods(self.timeline.keys, period, lookup.source).ok()?)?
    }
}

/// The days that adding `months` can move a date. Where a month is too short for the day, the move is
/// between those from the first of its own month and from the first of the next.
fn days_in(months: i128) -> Option<RangeInclusive<i128>> {
    let count = usize::try_from(months.abs()).ok().filter(|count| (1..MONTHS_IN_CYCLE).contains(count))?;
    let length = |month: usize| {
        let year = month / 12;
        let is_leap = year.is_multiple_of(4) && (!year.is_multiple_of(100) || year.is_multiple_of(400));
        [31, 28 + i128::from(is_leap), 31, 30, 31, 30, 31, 31, 30, 31, 30, 31][month % 12]
    };
    let mut days: i128 = (0..count).map(length).sum();
    let (mut least, mut most) = (days, days);
    for first in 0..MONTHS_IN_CYCLE {
        days += length(first + count) - length(first);
        (least, most) = (least.min(days), most.max(days));
    }
    Some(if months > 0 { least..=most } else { -most..=-least })
}

#[cfg(test)]
mod tests {
    use super::days_in;

    #[test]
    fn months_are_a_few_numbers_of_days() {
        assert_eq!(days_in(1), Some(28..=31));
        assert_eq!(days_in(-6), Some(-184..=-181));
        assert_eq!(days_in(12), Some(365..=366));
    }
}
