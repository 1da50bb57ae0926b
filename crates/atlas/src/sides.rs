//! A condition as tests on one end of the observation period each.
//!
//! A window is cut at the event. The period has enough of the records before the event if it begins early enough, and of
//! those after it if it ends late enough. So each test is passed by the periods on one side of some day. Of several tests
//! of one [`Side`], the periods that pass the strictest pass them all.

use crate::conditions::Condition;
use crate::matches::{Bound, Counted, DAY, Matches, PERIOD_END, PERIOD_START, SAME_PERSON, START};
use crate::values::{all, any, plus};
use crate::writer::{Facts, Writer};

/// A count on both sides of the event is tried in each way that it can be shared between them.
const MAX_SHARED_COUNT: i64 = 4;
/// And so many of a group in each way that they can be chosen.
const MAX_CHOICES: usize = 20;

/// A condition without a NOT.
#[derive(Clone, PartialEq, Eq)]
pub(crate) enum Formula {
    /// SQL that reads no period.
    Fact(String),
    Test(Test),
    All(Vec<Formula>),
    Any(Vec<Formula>),
}

/// That a period has these matches, or has not.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Test {
    pub matches: Matches,
    pub holds: bool,
    /// Set if all that counts is the day on which a record starts.
    pub half: Option<Half>,
}

/// The records of a person on one side of a day.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Half {
    pub is_before: bool,
    /// That day is so long after the event's, and belongs to the half.
    pub offset: i64,
    /// If several are counted, each has the days on which it and its neighbours make up the count: `counted_from` and `counted_to`.
    pub records: String,
    are_several: bool,
}

/// The periods that pass a test.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Side {
    BeginEarly,
    BeginLate,
    EndLate,
    EndEarly,
}

impl Test {
    /// `None` if it reads both ends of the period.
    pub fn side(&self) -> Option<Side> {
        match (self.half.as_ref().is_some_and(|half| half.is_before), self.holds) {
            (true, true) => Some(Side::BeginEarly),
            (true, false) => Some(Side::BeginLate),
            (false, _) if !self.matches.grows_with_period_end() => None,
            (false, true) => Some(Side::EndLate),
            (false, false) => Some(Side::EndEarly),
        }
    }
}

impl Half {
    /// Going away from `day` on this side of it, the day on which the count is reached.
    pub fn counted_from(&self, day: &str, is_before: bool) -> String {
        let (extreme, column, comparison) =
            if is_before { ("MAX", "a.counted_from", "<=") } else { ("MIN", "a.counted_to", ">=") };
        let value = format!("{extreme}({})", if self.are_several { column } else { START });
        format!("(SELECT {value} FROM {} a WHERE {SAME_PERSON} AND {START} {comparison} {day})", self.records)
    }
}

impl Formula {
    /// The side of all its tests, if they have one.
    pub fn side(&self) -> Option<Side> {
        match self {
            Formula::Fact(_) => None,
            Formula::Test(test) => test.side(),
            Formula::All(members) | Formula::Any(members) => {
                let mut sides = members.iter().filter(|member| member.has_test()).map(Formula::side);
                let first = sides.next()?;
                first.filter(|_| sides.all(|side| side == first))
            }
        }
    }

    pub fn has_test(&self) -> bool {
        match self {
            Formula::Fact(_) => false,
            Formula::Test(_) => true,
            Formula::All(members) | Formula::Any(members) => members.iter().any(Formula::has_test),
        }
    }

    /// Its SQL for an event in one period. All that can be is worked out before, among the `facts` of the event alone.
    pub fn in_one_period(&self, facts: &mut Facts) -> String {
        let mut each = |members: &[Formula]| Vec::from_iter(members.iter().map(|it| it.in_one_period(facts)));
        match self {
            Formula::Fact(sql) => sql.clone(),
            Formula::All(members) => format!("({})", all(&each(members))),
            Formula::Any(members) => any(each(members)),
            Formula::Test(Test { matches, holds, half }) => {
                let has_matches = half.as_ref().map_or_else(
                    || matches.sql(),
                    |half| {
                        let day = facts.of(half.counted_from(&plus(DAY, half.offset), half.is_before));
                        if half.is_before {
                            format!("{day} >= {PERIOD_START}")
                        } else {
                            format!("{day} <= {PERIOD_END}")
                        }
                    },
                );
                format!("({has_matches}) IS {}TRUE", if *holds { "" } else { "NOT " })
            }
        }
    }

    fn all_if(is_all: bool, members: Vec<Formula>) -> Formula {
        if is_all { Formula::All(members) } else { Formula::Any(members) }
    }
}

impl Writer<'_> {
    /// That a condition `holds`, or does not. `None` if a group can hold in too many ways.
    pub(crate) fn formula(
        &mut self,
        condition: &Condition,
        holds: bool,
        facts: &mut Facts,
    ) -> Option<Formula> {
        match condition {
            Condition::Not(inner) => self.formula(inner, !holds, facts),
            Condition::Matches(matches) if matches.reads_period() => {
                Some(self.in_halves(matches, holds, facts))
            }
            Condition::AtLeast(count, members) if *count > 0 && condition.reads_period() => {
                let members = members.iter().map(|member| self.formula(member, holds, facts));
                let members: Vec<Formula> = members.collect::<Option<_>>()?;
                let wanted = if holds { *count } else { members.len() as i64 - count + 1 };
                let ways = choices(&members, wanted.max(0) as usize)?;
                Some(Formula::Any(ways.into_iter().map(Formula::All).collect()))
            }
            Condition::AtLeast(..=0, _) => Some(Formula::all_if(holds, Vec::new())),
            _ => Some(fact(condition.sql(), holds, facts)),
        }
    }

    fn in_halves(&mut self, matches: &Matches, holds: bool, facts: &mut Facts) -> Formula {
        let (first_day, last_day) = matches.window();
        let is_of_starts = |bound: &Bound| {
            (bound.record, bound.day) == (START, DAY)
                || [Bound::FROM_PERIOD, Bound::TO_PERIOD].contains(bound)
        };
        let is_simple = matches.own == SAME_PERSON
            && matches.bounds.iter().all(is_of_starts)
            && (matches.at_least == 1
                || [Counted::Rows, Counted::Distinct(START)].contains(&matches.counted));
        let has_early = matches.bounds.contains(&Bound::FROM_PERIOD);
        let has_late = !has_early || last_day.is_none_or(|last_day| last_day > 0);
        if !is_simple || has_early && has_late && matches.at_least > MAX_SHARED_COUNT {
            return Formula::Test(Test { matches: matches.clone(), holds, half: None });
        }
        let early = matches.and(Bound::on_start(true, 0));
        let late = if has_early { matches.and(Bound::on_start(false, 1)) } else { matches.clone() };
        let offsets = [last_day.unwrap_or(0).min(0), if has_early { 1 } else { first_day.unwrap_or(1) }];
        let counts_before =
            if has_late { 0 } else { matches.at_least }..=if has_early { matches.at_least } else { 0 };
        let ways = counts_before.map(|before| {
            let halves =
                [(&early, true, offsets[0], before), (&late, false, offsets[1], matches.at_least - before)];
            let halves =
                halves.into_iter().filter(|half| half.3 > 0).map(|(matches, is_before, offset, at_least)| {
                    self.half(Matches { at_least, ..matches.clone() }, is_before, offset, holds, facts)
                });
            Formula::all_if(holds, halves.collect())
        });
        Formula::all_if(!holds, ways.collect())
    }

    /// That the window has enough records, and the period enough of the nearest.
    fn half(
        &mut self,
        matches: Matches,
        is_before: bool,
        offset: i64,
        holds: bool,
        facts: &mut Facts,
    ) -> Formula {
        let own_end = if is_before { Bound::FROM_PERIOD } else { Bound::TO_PERIOD };
        let bounds = |keeps: &dyn Fn(&Bound) -> bool| matches.bounds.iter().copied().filter(keeps).collect();
        let in_window = Matches { bounds: bounds(&|bound| !bound.is_of_period()), ..matches.clone() };
        let in_window = fact(in_window.sql(), holds, facts);
        if !matches.bounds.contains(&own_end) {
            return in_window;
        }
        let matches =
            Matches { bounds: bounds(&|bound| !bound.is_of_period() || *bound == own_end), ..matches };
        let are_several = matches.at_least > 1;
        let records = if are_several { self.counted(&matches) } else { matches.records.clone() };
        let half = Some(Half { is_before, offset, records, are_several });
        Formula::all_if(holds, vec![in_window, Formula::Test(Test { matches, holds, half })])
    }

    fn counted(&mut self, Matches { records, counted, at_least, .. }: &Matches) -> String {
        let neighbour = |function| {
            format!(
                "{function}(start_date, {}) OVER (PARTITION BY person_id ORDER BY start_date)",
                at_least - 1
            )
        };
        let days = if *counted == Counted::Rows { "" } else { " GROUP BY person_id, start_date" };
        let (from, to) = (neighbour("LAG"), neighbour("LEAD"));
        self.add("counted", format!("SELECT person_id, start_date, {from} AS counted_from, {to} AS counted_to FROM {records}{days}"))
    }
}

fn fact(sql: String, holds: bool, facts: &mut Facts) -> Formula {
    Formula::Fact(format!("{}{}", if holds { "" } else { "NOT " }, facts.of(sql)))
}

/// Each way to choose so many of the `members`.
fn choices(members: &[Formula], count: usize) -> Option<Vec<Vec<Formula>>> {
    match members {
        _ if count == 0 => Some(vec![Vec::new()]),
        _ if count == 1 => Some(members.iter().map(|member| vec![member.clone()]).collect()),
        [first, others @ ..] if count <= members.len() => {
            let mut ways = choices(others, count - 1)?;
            ways.iter_mut().for_each(|way| way.push(first.clone()));
            ways.extend(choices(others, count)?);
            (ways.len() <= MAX_CHOICES).then_some(ways)
        }
        _ => Some(Vec::new()),
    }
}
