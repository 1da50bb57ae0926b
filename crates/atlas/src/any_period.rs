//! Whether an event passes a condition in any of its observation periods, without listing it once for each.
//!
//! Some period passes an OR if some period passes one of its terms. And some period passes an AND of tests of one
//! [`Side`] if for each of them some period does, since that holds for the strictest. What is left are questions with at
//! most one test of each side. For those, each period *serves* one span of days: an event on any of them passes in it.

use crate::conditions::Condition;
use crate::definition::Observed;
use crate::matches::{DAY, PERIOD_END, SAME_PERSON, START};
use crate::periods::reach;
use crate::sides::{Formula, Half, Side, Test};
use crate::values::{all, any, plus};
use crate::writer::{Facts, Writer};

/// A query that names many more tables is refused as too long. Listing the pairs takes fewer.
const MAX_TABLE_USES: usize = 200;
const MAX_STEPS: usize = 5000;
const SIDES: [Side; 4] = [Side::BeginEarly, Side::BeginLate, Side::EndLate, Side::EndEarly];

impl Writer<'_> {
    /// For each of the `conditions`, that it and all before it hold in one period. That is SQL on the table that is
    /// returned, which has the `events`. These are in their longest periods. `None` if only the pairs can tell.
    pub(crate) fn in_any_period(
        &mut self,
        events: &str,
        conditions: &[Condition],
        observed: Observed,
    ) -> Option<(String, Vec<String>)> {
        let mut search = Search { writer: self.clone(), observed, facts: Facts::default(), steps: 0 };
        let (mut so_far, mut passes) = (Vec::new(), Vec::new());
        for condition in conditions {
            so_far.push(search.writer.formula(condition, true, &mut search.facts)?);
            passes.push(search.passes(so_far.clone())?);
        }
        *self = search.writer;
        Some((search.facts.attach(events, self), passes))
    }
}

struct Search<'a> {
    writer: Writer<'a>,
    observed: Observed,
    facts: Facts,
    steps: usize,
}

impl Search<'_> {
    /// That some period passes all the `terms`.
    fn passes(&mut self, mut terms: Vec<Formula>) -> Option<String> {
        self.steps += 1;
        if self.steps > MAX_STEPS || self.writer.table_uses() + self.facts.table_uses() > MAX_TABLE_USES {
            return None;
        }
        let (mut known, mut open) = (Vec::new(), Vec::new());
        while let Some(term) = terms.pop() {
            match term {
                Formula::All(members) => terms.extend(members),
                Formula::Any(members) if members.len() == 1 => terms.extend(members),
                _ if !term.has_test() => known.push(term.in_one_period(&mut self.facts)),
                _ if open.contains(&term) => {}
                _ => open.push(term),
            }
        }
        let is_shared = |side: &Side| open.iter().filter(|term| term.side() == Some(*side)).count() > 1;
        if let Some(side) = SIDES.into_iter().find(is_shared) {
            let (of_side, others): (Vec<_>, Vec<_>) =
                open.into_iter().partition(|term| term.side() == Some(side));
            known.extend(self.each_with(of_side, &others)?);
        } else if let Some(place) = open.iter().position(|term| matches!(term, Formula::Any(_))) {
            let Formula::Any(ways) = open.remove(place) else { unreachable!("it was just found") };
            known.push(any(self.each_with(ways, &open)?));
        } else if !open.is_empty() {
            let tests = open
                .into_iter()
                .filter_map(|term| if let Formula::Test(test) = term { Some(test) } else { None });
            known.push(self.served(&tests.collect::<Vec<_>>())?);
        }
        Some(format!("({})", all(&known)))
    }

    fn each_with(&mut self, terms: Vec<Formula>, others: &[Formula]) -> Option<Vec<String>> {
        terms.into_iter().map(|term| self.passes([others, &[term]].concat())).collect()
    }

    /// That some period passes these tests, of which no two have one side.
    fn served(&mut self, tests: &[Test]) -> Option<String> {
        let Observed { prior_days, post_days } = self.observed;
        if tests.iter().any(|test| test.side().is_none()) {
            let [Test { matches, holds: true, .. }] = tests else { return None };
            let fitting = self.writer.fitting(matches, post_days).filter(|_| prior_days <= 0)?;
            return Some(self.facts.of(fitting));
        }
        let [begin_early, begin_late, end_late, end_early] =
            SIDES.map(|side| tests.iter().find(|test| test.side() == Some(side)));
        // Two tests can be made from the event's side, which spares a sort each: a record can bring along the furthest day
        // of the periods before it, and that day may be the end of a period.
        let brought = begin_early.filter(|test| test.matches.at_least == 1 && end_early.is_none());
        let compared = end_late.filter(|_| begin_late.is_none() && end_early.is_none());
        let others = tests.iter().filter(|&test| ![brought, compared].contains(&Some(test)));
        let (spans, first_day) = self.spans(others)?;

        let mut furthest = reach(&spans, &first_day);
        if let Some(Half { offset, records, .. }) = brought.and_then(|test| test.half.as_ref()) {
            let records = self
                .writer
                .add("reaching", format!("SELECT e.*, {} AS reach FROM {records} e", reach(&spans, DAY)));
            let nearest = format!(
                "(SELECT MAX(a.reach) FROM {records} a WHERE {SAME_PERSON} AND {START} <= {})",
                plus(DAY, *offset)
            );
            // The two are the furthest days of some first periods, so the lesser is that of those which both have.
            furthest = match -offset >= prior_days {
                true => nearest,
                false => format!(
                    "CASE WHEN {nearest} > {furthest} THEN {furthest} WHEN {furthest} IS NOT NULL THEN {nearest} END"
                ),
            };
        }
        let furthest = self.facts.of(furthest);
        let mut conditions = vec![format!("({furthest} >= {}) IS TRUE", self.observed.last_day())];
        conditions
            .extend(compared.map(|test| self.facts.of(test.matches.sql().replace(PERIOD_END, &furthest))));
        Some(all(&conditions))
    }

    /// The periods, cut down so that an event passes the `tests` in those that have begun by the day that is returned, and
    /// last until [`Observed::last_day`].
    fn spans<'t>(&mut self, tests: impl Iterator<Item = &'t Test>) -> Option<(String, String)> {
        let (prior_days, post_days) = (self.observed.prior_days.max(0), self.observed.post_days.max(0));
        let (mut columns, mut needed) = (String::new(), Vec::new());
        let (mut firsts, mut lasts) = (vec!["first_day".to_owned()], vec!["last_day".to_owned()]);
        for (number, Test { holds, half, .. }) in tests.enumerate() {
            let (half, name) = (half.as_ref()?, format!("counted_{number}"));
            // The count is reached on this day, going from that end of the period towards the event.
            let day =
                half.counted_from(if half.is_before { "e.first_day" } else { "e.last_day" }, !half.is_before);
            columns += &format!(",\n  {day} AS {name}");
            needed.extend(holds.then(|| format!("{name} IS NOT NULL")));
            let beyond = i64::from(!holds);
            match half.is_before == *holds {
                true => firsts.push(plus(&name, -half.offset + beyond - prior_days)),
                false => lasts.push(plus(&name, -half.offset - beyond + post_days)),
            }
        }
        let (periods, day) = (self.writer.all_periods(), self.observed.first_day());
        if columns.is_empty() {
            return Some((periods, day));
        }
        let first =
            if let [only] = &firsts[..] { only.clone() } else { format!("GREATEST({})", firsts.join(", ")) };
        let query = format!(
            "SELECT person_id, {first} AS first_day, LEAST({}) AS last_day\nFROM (SELECT e.*{columns}\nFROM {periods} e) e WHERE {}",
            lasts.join(", "),
            all(&needed)
        );
        Some((self.writer.add("serving", query), day))
    }
}
