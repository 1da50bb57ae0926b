//! The criteria that are nested in another.
//!
//! Circe's script lists a record once for each observation period that it lies in, and for each row of `person` or another
//! table that its attributes join. But it tells records apart by their ids alone. So a criterion counts the matches of all
//! those copies together, and a group counts each member that holds once for each copy. A record in two periods therefore
//! fails "all of one". That is hardly meant, but it is what ATLAS gives, and so it is what we give.

use crate::Result;
use crate::conditions::{Condition, holding};
use crate::criteria::{EVENT, Records};
use crate::definition::{Group, Observed, Quantifier};
use crate::matches::{Counted, DAY, Matches, PERIOD_END, PERIOD_START};
use crate::periods::reach;
use crate::values::any;
use crate::writer::Writer;

/// What is known of how often Circe lists a record.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Copies {
    One,
    ByPeriods,
    /// Also by its column `copies`.
    ByPeriodsAndJoins,
}

impl Writer<'_> {
    /// The `records` that lie in an observation period, and pass a `condition` from [`Writer::nested`].
    pub(crate) fn passing(&mut self, records: Records, condition: &str) -> Records {
        let observed = self.in_longest_period(&records.table, Observed::default());
        let copies = if records.has_copies { ", copies" } else { "" };
        let table = self.add("nested", format!("SELECT {EVENT}{copies} FROM {observed} e WHERE {condition}"));
        Records { table, ..records }
    }

    /// What a group asks of a record `e` in its longest period.
    pub(crate) fn nested(&mut self, group: &Group, has_copies: bool) -> Result<String> {
        let copies = if has_copies { Copies::ByPeriodsAndJoins } else { Copies::ByPeriods };
        self.nested_group(group, copies)
    }

    fn nested_group(&mut self, group: &Group, copies: Copies) -> Result<String> {
        if copies == Copies::One {
            let condition = self.group(group, Observed::default())?;
            return Ok(self.in_only_period(&condition));
        }
        if matches!(group.quantifier, Quantifier::All) && group.len() == 1 {
            return Ok(format!(
                "({} AND {} = 1)",
                self.nested_group(group, Copies::One)?,
                self.copies(copies, 2)
            ));
        }
        let criteria = self.criteria_of(group, Observed::default())?;
        let mut members: Vec<String> =
            criteria.iter().map(|it| it.sql_with(&mut |it| self.in_all_copies(it, copies))).collect();
        let (empty, groups): (Vec<_>, Vec<_>) = group.groups.iter().partition(|inner| inner.len() == 0);
        for inner in groups {
            members.push(self.nested_group(inner, copies)?);
        }
        let (comparison, wanted) = match group.quantifier {
            Quantifier::Any if empty.is_empty() => return Ok(any(members)),
            Quantifier::Any => return Ok("TRUE".to_owned()),
            Quantifier::All => ("=", group.len() as i64),
            Quantifier::AtLeast => (">=", group.wanted()?),
            Quantifier::AtMost => ("<=", group.wanted()?),
        };
        // An empty group holds once for each copy by itself.
        let copies = self.copies(copies, wanted + 1);
        let of_empty =
            if empty.is_empty() { String::new() } else { format!(" + {} * {copies}", empty.len()) };
        Ok(format!("({copies} * ({}{of_empty}) {comparison} {wanted})", holding(&members)))
    }

    /// A condition on an event that lies in one period, which is so its longest.
    pub(crate) fn in_only_period(&mut self, condition: &Condition) -> String {
        condition.sql_with(&mut |matches| self.fitting(matches, 0).unwrap_or_else(|| matches.sql()))
    }

    fn in_all_copies(&mut self, matches: &Matches, copies: Copies) -> String {
        if let Some(fitting) = (matches.at_least == 1).then(|| self.fitting(matches, 0)).flatten() {
            return fitting;
        }
        let Matches { records, counted, at_least, is_outer, .. } = matches;
        let is_distinct = matches!(counted, Counted::Distinct(_));
        if is_distinct && matches.grows_with_period_end() {
            return matches.sql();
        }
        let (count, test) = (matches.count(), matches.test());
        let mut factors = Vec::new();
        factors.extend((*is_outer && !is_distinct).then(|| self.copies(copies, *at_least)));
        let rows = if matches.reads_period() {
            factors
                .extend((copies == Copies::ByPeriodsAndJoins && !is_distinct).then(|| "e.copies".to_owned()));
            let test = test.replace(PERIOD_START, "o.first_day").replace(PERIOD_END, "o.last_day");
            let (periods, within) = (self.all_periods(), Observed::default().within_period());
            format!("{records} a JOIN {periods} o ON o.person_id = a.person_id WHERE {within} AND {test}")
        } else {
            factors.push(self.copies(copies, *at_least));
            format!("{records} a WHERE {test}")
        };
        factors.push(format!("LEAST((SELECT {count} FROM {rows}), {at_least})"));
        format!("{} >= {at_least}", factors.join(" * "))
    }

    /// How often the record `e` is listed, or some number from `enough` on if it is listed more often.
    fn copies(&mut self, copies: Copies, enough: i64) -> String {
        let (mut spans, mut further) = (self.all_periods(), Vec::new());
        let periods = if enough <= MAX_LAYERS {
            for _ in 1..enough {
                spans = self.overlaps(&spans);
                further.push(format!("{} >= {DAY}", reach(&spans, DAY)));
            }
            format!("(1 + {})", holding(&further))
        } else {
            format!(
                "LEAST((SELECT COUNT(*) FROM {spans} o WHERE {}), {enough})",
                Observed::default().within_period()
            )
        };
        if copies == Copies::ByPeriodsAndJoins {
            format!("({periods} * LEAST(e.copies, {enough}))")
        } else {
            periods
        }
    }
}

/// Each layer of periods takes two scans. Counting them takes a sort.
const MAX_LAYERS: i64 = 4;
