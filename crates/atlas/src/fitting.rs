//! Whether an event has a match that fits into one observation period with it, whichever that is.
//!
//! Of the periods that have begun by the earlier of the two, the one that ends last decides. So a record before the event
//! brings that period's end along, and one after it is compared with the end of the event's longest period.

use crate::matches::{Bound, DAY, Matches, PERIOD_END, PERIOD_START, START};
use crate::periods::reach;
use crate::values::{all, any, plus};
use crate::writer::Writer;

impl Writer<'_> {
    /// The condition on an event `e` in its longest period. The period must last `post_days` beyond the event, and may begin
    /// on its day. `None` if more than one match is wanted, or a bound turns the period round.
    pub(crate) fn fitting(&mut self, matches: &Matches, post_days: i64) -> Option<String> {
        if matches.grows_with_period_end() {
            return Some(matches.sql());
        }
        let (of_period, own): (Vec<Bound>, Vec<Bound>) =
            matches.bounds.iter().partition(|it| it.is_of_period());
        if matches.at_least > 1 || of_period.iter().any(|bound| bound.is_upper != (bound.day == PERIOD_END)) {
            return None;
        }
        let (upper, lower): (Vec<Bound>, Vec<Bound>) = of_period.iter().partition(|bound| bound.is_upper);
        let earliest = if lower == [Bound::FROM_PERIOD] { START } else { EARLIEST };

        let reached = reach(&self.all_periods(), &earliest.replace("a.", "e."));
        let records =
            self.add("reaching", format!("SELECT e.*, {reached} AS reach FROM {} e", matches.records));
        let mut tests =
            vec![matches.own.to_owned(), format!("{earliest} <= {DAY}"), "a.reach IS NOT NULL".to_owned()];
        // A scan can decide one bound that varies, so all that the event's day must not pass become one.
        let mut last_days = vec![plus("a.reach", -post_days.max(0))];
        for bound in &own {
            match (bound.day, bound.is_upper) {
                (DAY, false) => last_days.push(plus(bound.record, -bound.offset)),
                _ => tests.push(bound.sql()),
            }
        }
        tests.push(format!("LEAST({}) >= {DAY}", last_days.join(", ")));
        tests.extend(
            upper.iter().filter(|it| it.record != earliest).map(|it| format!("{} <= a.reach", it.record)),
        );
        let early = Matches { records, ..matches.clone() }.exists(&all(&tests));

        let bounds = matches.bounds.iter().copied().filter(|bound| bound.day != PERIOD_START).collect();
        let late = Matches { bounds, ..matches.clone() }
            .and(Bound { record: earliest, ..Bound::on_start(false, 1) });
        let may_be_late = matches.window().1.is_none_or(|last_day| last_day > 0);
        Some(any([early].into_iter().chain(may_be_late.then(|| late.sql())).collect()))
    }
}

/// The day by which the period must have begun, if a record's end must lie in it too.
const EARLIEST: &str = "LEAST(a.start_date, a.end_date)";
