//! Conditions between a source and a target other than a window of days, in terms of plain lookups.

use trefoil_operators::Value;
use trefoil_operators::dated::Interval;
use trefoil_sql::{Arithmetic, Comparison, Function, Scalar};

use super::folds::Lookup;
use super::form::{Definition, Fold, Kind, Row, Select};
use super::linear::{Linear, difference_in};
use super::scalars::{guarded, is_true, not_null, or_zero, replaced, rises_with, times};
use super::{Planned, Planner};

/// Up to here, a count in a window is found by stepping from row to row, and not by a merge.
const MAX_STEPS: u128 = 8;

/// The days before the target's own, that day, and the days after.
const BEFORE: Interval = Interval { low: None, high: Some(-1) };
const TODAY: Interval = Interval { low: Some(0), high: Some(0) };
const AFTER: Interval = Interval { low: Some(1), high: None };

type Rule<'a, 'b> = fn(&mut Planner<'a, 'b>, &Lookup) -> Option<Scalar>;

impl<'a, 'b> Planner<'a, 'b> {
    /// The value of a lookup with ties, by the cheapest rule of the first tier that works.
    pub(super) fn untie(&mut self, lookup: &Lookup) -> Planned<Value> {
        if let Ok(value) = self.by_offset(lookup) {
            return Ok(value);
        }
        let tiers: [&[Rule<'a, 'b>]; 3] = [
            &[Self::by_ranges, Self::by_nearest_day, Self::by_choices],
            &[Self::by_extreme, Self::by_halves, Self::by_thirds, Self::by_month_lengths],
            &[Self::by_inequality, Self::by_alternatives, Self::by_terms],
        ];
        for rules in tiers {
            let ways = rules.iter().filter_map(|rule| rule(self, lookup));
            let ways = ways.map(|way| if lookup.kind == Kind::Exists { is_true(way) } else { way }).collect();
            if let Ok(value) = self.cheapest_value(lookup.target, ways) {
                return Ok(value);
            }
        }
        let select = self.select_of(lookup, lookup.days, &lookup.ties);
        self.by_cases(&Fold { select, kind: lookup.kind, argument: lookup.argument.clone() }, lookup.target)
    }

    /// The lookup's fold over all of `selects`, which share no row.
    pub(super) fn over(&mut self, lookup: &Lookup, selects: Vec<Select>) -> Option<Scalar> {
        let parts = selects.into_iter().map(|select| (select, lookup.argument.clone())).collect();
        let is_ordered = matches!(lookup.kind, Kind::First | Kind::Last);
        (!is_ordered).then(|| self.form.fold_all(lookup.kind, lookup.argument.ty(), parts))
    }

    /// Settles the ties that the window and the columns' ranges decide: a stay that began
    /// on an earlier day began before this one ends.
    fn by_ranges(&mut self, lookup: &Lookup) -> Option<Scalar> {
        let ties: Vec<Vec<Scalar>> =
            lookup.ties.iter().map(|tie| self.settled(lookup, tie).unwrap_or(vec![tie.clone()])).collect();
        let ties = Some(ties.concat()).filter(|ties| *ties != lookup.ties)?;
        let select = self.select_of(lookup, lookup.days, &ties);
        self.over(lookup, vec![select])
    }

    fn settled(&mut self, lookup: &Lookup, tie: &Scalar) -> Option<Vec<Scalar>> {
        let [mut slack] = <[Linear; 1]>::try_from(Linear::inequalities(tie)?).ok()?;
        let (theirs, own) = self.form.date(lookup.source).zip(self.form.date(lookup.target))?;
        let days = match (slack.terms.remove(&theirs)?, slack.terms.remove(&own)?) {
            (1, -1) => lookup.days,
            (-1, 1) => lookup.days.negated(),
            _ => return None,
        };
        if let Some(day) = days.low.filter(|&low| days.high == Some(low)) {
            return Some(vec![slack.to_scalar().compare(Comparison::Ge, Scalar::integer(-day))]);
        }
        let (mut least, mut most) = (slack.constant, slack.constant);
        for (term, &coefficient) in &slack.terms {
            let row =
                [lookup.source, lookup.target].into_iter().find(|&row| self.form.reads_only(term, row))?;
            let number =
                Some(term).filter(|term| !term.can_fail()).and_then(|term| self.value_at(row, term).ok())?;
            let number = number.number(&mut self.lowering.circuit);
            let ends = [
                i128::from(i64::try_from(number.low).ok()?) * coefficient,
                i128::from(i64::try_from(number.high).ok()?) * coefficient,
            ];
            (least, most) = (least + ends[0].min(ends[1]), most + ends[0].max(ends[1]));
        }
        if days.high.is_some_and(|high| high + most < 0) {
            return Some(vec![Scalar::FALSE]);
        }
        days.low.is_some_and(|low| low + least >= 0).then(|| slack.terms.into_keys().map(not_null).collect())
    }

    /// If the ties only get easier as one value of the source grows, its greatest decides.
    fn by_extreme(&mut self, lookup: &Lookup) -> Option<Scalar> {
        let mut deciding = lookup.ties.iter().map(|tie| self.deciding(lookup, tie));
        let (value, kind) = deciding.next()??;
        let is_asked = lookup.kind == Kind::Exists || (lookup.kind, &lookup.argument) == (kind, &value);
        if !is_asked || !deciding.all(|other| other == Some((value.clone(), kind))) {
            return None;
        }
        let select = self.select_of(lookup, lookup.days, &[]);
        let best = self.form.fold(select, kind, value.clone());
        let test = |tie: &Scalar| match Linear::inequalities(tie).as_deref() {
            Some([slack]) if slack.split(|term| self.form.reads(term, lookup.source)).0.terms.len() > 1 => {
                let (_, rest) = slack.split(|term| self.form.reads(term, lookup.source));
                rest.to_scalar()
                    .arithmetic(Arithmetic::Add, best.clone())
                    .compare(Comparison::Ge, Scalar::integer(0))
            }
            _ => replaced(tie.clone(), &value, &best),
        };
        let tests: Vec<Scalar> = lookup.ties.iter().map(test).collect();
        Some(if lookup.kind == Kind::Exists { Scalar::all(tests) } else { guarded(tests, best) })
    }

    /// The one value of the source that a tie reads, and whether its greatest or least is best.
    fn deciding(&self, lookup: &Lookup, tie: &Scalar) -> Option<(Scalar, Kind)> {
        let is_theirs = |value: &Scalar| self.form.reads(value, lookup.source);
        let (value, is_rising) = match (Linear::inequalities(tie).as_deref(), tie) {
            (Some([slack]), _) => {
                let (theirs, _) = slack.split(is_theirs);
                match theirs.terms.iter().collect::<Vec<_>>()[..] {
                    [(term, &coefficient)] if coefficient != 0 => (rises_with(term).clone(), coefficient > 0),
                    [] | [_] => return None,
                    _ => (theirs.to_scalar(), true),
                }
            }
            (None, Scalar::Compare(how, a, b)) if is_theirs(a) != is_theirs(b) => {
                let is_greater = match how {
                    Comparison::Gt | Comparison::Ge => true,
                    Comparison::Lt | Comparison::Le => false,
                    _ => return None,
                };
                (rises_with(if is_theirs(a) { a } else { b }).clone(), is_greater == is_theirs(a))
            }
            _ => return None,
        };
        self.form
            .reads_only(&value, lookup.source)
            .then_some((value, if is_rising { Kind::Max } else { Kind::Min }))
    }

    /// Some source differs from the target if the first one does, or if two neighbours differ.
    fn by_inequality(&mut self, lookup: &Lookup) -> Option<Scalar> {
        let [Scalar::Compare(Comparison::Ne, a, b)] = &lookup.ties[..] else { return None };
        let is_apart = |(theirs, own): &(&Scalar, &Scalar)| {
            self.form.reads_only(theirs, lookup.source) && !self.form.reads(own, lookup.source)
        };
        let (theirs, own) =
            [(&**a, &**b), (b, a)].into_iter().find(is_apart).filter(|_| lookup.kind == Kind::Exists)?;
        let mut lookup = lookup.clone();
        lookup.own.extend([not_null(theirs.clone())].into_iter().chain(self.dated(&lookup)));

        let walk = Walk::through(lookup.days);
        let onward = self.select_of(&lookup, walk.onward, &[]);
        let first = self.form.define_fold(onward.clone(), walk.first, theirs.clone());
        let changes = onward.and([self
            .form
            .neighbour(lookup.source, &lookup.own, theirs, walk.step)
            .compare(Comparison::Ne, theirs.clone())]);
        let has_change = match self.form.date(lookup.source).filter(|_| walk.end != Interval::ALL) {
            Some(date) => {
                let next_date = self.form.neighbour(lookup.source, &lookup.own, &date, walk.step);
                self.ends_after(&lookup, &walk, changes, next_date)
            }
            None => self.form.exists(changes),
        };
        let any = self.select_of(&lookup, lookup.days, &[not_null(own.clone())]);
        let differs = Scalar::any([first.compare(Comparison::Ne, own.clone()), Scalar::all(has_change)]);
        Some(Scalar::all(self.form.exists(any).into_iter().chain([differs])))
    }

    /// The sources on the day of the nearest row of some kind: that row looks at its own day, and passes
    /// on what it saw.
    fn by_nearest_day(&mut self, lookup: &Lookup) -> Option<Scalar> {
        let [tie] = &lookup.ties[..] else { return None };
        let (day, nearest) = self.nearest_day(tie, lookup.source).filter(|_| lookup.days == Interval::ALL)?;
        let nearest = self.lookup(&nearest, nearest.select.only_row()?, lookup.target);
        if !nearest.ties.is_empty() || !self.form.reads_only(&lookup.argument, lookup.source) {
            return None;
        }
        let same_day = self.select_of(&Lookup { target: nearest.source, ..lookup.clone() }, TODAY, &[]);
        let seen = self.form.define_fold(same_day, lookup.kind, lookup.argument.clone());
        let walk = if nearest.kind == Kind::Max {
            Walk::backward(nearest.days)
        } else {
            Walk::forward(nearest.days)
        };
        let onward = self.select_of(&nearest, walk.onward, &[not_null(nearest.argument.clone())]);
        Some(guarded(vec![not_null(day)], self.form.define_fold(onward, walk.first, seen)))
    }

    /// If `tie` says that the date of `row` is the first or last date of some other rows: that date, and
    /// its fold.
    pub(super) fn nearest_day(&self, tie: &Scalar, row: Row) -> Option<(Scalar, Fold)> {
        let Scalar::Compare(Comparison::Eq, a, b) = tie else { return None };
        let (_, day) = [(a, b), (b, a)]
            .into_iter()
            .find(|(own, day)| self.form.date_of(own) == Some(row) && !self.form.reads(day, row))?;
        let Definition::Fold(fold) = self.form.definition_of(day)? else { return None };
        let is_of_others = self
            .form
            .date_of(&fold.argument)
            .is_some_and(|other| other != row && fold.select.only_row() == Some(other));
        (is_of_others && matches!(fold.kind, Kind::Min | Kind::Max)).then(|| ((**day).clone(), fold.clone()))
    }

    /// The least of two values is great enough if both are, and likewise the greatest small enough: the
    /// usual way to write an overlap. A value that is NULL is passed over.
    fn by_choices(&mut self, lookup: &Lookup) -> Option<Scalar> {
        let (place, spelled) = lookup
            .ties
            .iter()
            .enumerate()
            .find_map(|(place, tie)| Some((place, self.for_each_choice(tie)?)))?;
        let mut ties = lookup.ties.clone();
        ties.remove(place);
        let select = self.select_of(lookup, lookup.days, &ties);
        self.over(lookup, spelled.into_iter().map(|terms| select.and(terms)).collect())
    }

    /// The ways, no two of them at once, in which a bound on the `LEAST` or `GREATEST` of two rows' values holds.
    fn for_each_choice(&self, tie: &Scalar) -> Option<Vec<Vec<Scalar>>> {
        let [slack] = <[Linear; 1]>::try_from(Linear::inequalities(tie).filter(|_| !tie.can_fail())?).ok()?;
        let choices = slack.terms.iter().filter_map(|(term, coefficient)| match (term, coefficient) {
            (Scalar::Call(Function::Least, of), 1) | (Scalar::Call(Function::Greatest, of), -1) => {
                Some((term, *coefficient, <&[Scalar; 2]>::try_from(&of[..]).ok()?))
            }
            _ => None,
        });
        let are_dates = |both: &[Scalar; 2]| {
            !self.form.is_date_nullable && both.iter().all(|value| self.form.date_of(value).is_some())
        };
        let (term, sign, both @ [a, b]) = choices
            .filter(|(term, ..)| self.form.free(term).len() > 1)
            .min_by_key(|(.., both)| !are_dates(both))?;
        let holds = |choice: &Scalar| slack.with_term_as(term, choice).at_least_zero();
        // Which of two dates is chosen is a window of days, and a window costs less than a second tie.
        if are_dates(both) {
            let is_a = a.clone().compare(if sign > 0 { Comparison::Le } else { Comparison::Ge }, b.clone());
            return Some(vec![vec![holds(b), self.form.not_true(is_a.clone())], vec![holds(a), is_a]]);
        }
        let alone = [(a, b), (b, a)].into_iter().filter(|(_, other)| !self.form.is_never_null(other));
        let alone = alone.map(|(choice, other)| vec![holds(choice), other.clone().is_null()]);
        Some([vec![holds(a), holds(b)]].into_iter().chain(alone).collect())
    }

    /// A tie with an OR.
    fn by_alternatives(&mut self, lookup: &Lookup) -> Option<Scalar> {
        let place = lookup.ties.iter().position(|tie| matches!(tie, Scalar::Or(_)))?;
        // A row that meets two of the alternatives would be added twice.
        matches!(lookup.kind, Kind::Exists | Kind::Min | Kind::Max).then_some(())?;
        let mut ties = lookup.ties.clone();
        let alternatives = ties.remove(place).into_disjuncts();
        let select = self.select_of(lookup, lookup.days, &ties);
        self.over(lookup, alternatives.into_iter().map(|alternative| select.and([alternative])).collect())
    }

    /// A total of differences, such as the days between two rows: the target's term counts once for each source.
    fn by_terms(&mut self, lookup: &Lookup) -> Option<Scalar> {
        let is_total = matches!(lookup.kind, Kind::Total | Kind::CountTo(_)) && !lookup.argument.can_fail();
        let sum = Linear::of(&lookup.argument).filter(|_| is_total)?;
        let (theirs, own) = sum.split(|term| self.form.reads(term, lookup.source));
        let has_both = !theirs.terms.is_empty() && !own.terms.is_empty();
        let (theirs, own) = (theirs.to_scalar(), own.to_scalar());
        if !has_both || !self.form.reads_only(&theirs, lookup.source) || self.form.free(&own).is_empty() {
            return None;
        }
        let select = self.select_of(lookup, lookup.days, &lookup.ties).and([not_null(theirs.clone())]);
        let [count, total] =
            [Scalar::integer(1), theirs].map(|term| self.form.fold(select.clone(), Kind::Total, term));
        Some(or_zero(total).arithmetic(Arithmetic::Add, times(or_zero(count), own)))
    }

    /// Two intervals overlap if either begins within the other.
    fn by_halves(&mut self, lookup: &Lookup) -> Option<Scalar> {
        self.by_periods(lookup, &[Interval { high: Some(0), ..BEFORE }, AFTER])
    }

    /// Likewise for intervals that may be empty, and for a tie that two dates differ. It also spares
    /// the rows of the target's own day, which may lie on either side of it, a wide scan of their own.
    fn by_thirds(&mut self, lookup: &Lookup) -> Option<Scalar> {
        let (theirs, own) = self.form.date(lookup.source).zip(self.form.date(lookup.target))?;
        let differ =
            [theirs.clone().compare(Comparison::Ne, own.clone()), own.compare(Comparison::Ne, theirs)];
        if !lookup.ties.iter().any(|tie| differ.contains(tie)) {
            return self.by_periods(lookup, &[BEFORE, TODAY, AFTER]);
        }
        let ties: Vec<_> = lookup.ties.iter().filter(|tie| !differ.contains(tie)).cloned().collect();
        let selects = [BEFORE, AFTER].map(|period| self.select_of(lookup, lookup.days.and(period), &ties));
        self.over(lookup, selects.into())
    }

    /// Cuts the window into `periods`, if that settles a tie in one of them.
    fn by_periods(&mut self, lookup: &Lookup, periods: &[Interval]) -> Option<Scalar> {
        let periods = periods.iter().map(|&period| lookup.days.and(period)).filter(|days| !days.is_empty());
        let periods: Vec<Lookup> = periods.map(|days| Lookup { days, ..lookup.clone() }).collect();
        let mut settles = |period: &Lookup| lookup.ties.iter().any(|tie| self.settled(period, tie).is_some());
        if periods.len() < 2 || !periods.iter().any(&mut settles) {
            return None;
        }
        let selects =
            periods.iter().map(|period| self.select_of(lookup, period.days, &lookup.ties)).collect();
        self.over(lookup, selects)
    }

    /// A lookup with no ties that only the sources nearest to one end of its window can decide.
    pub(super) fn by_nearest(&mut self, lookup: &Lookup) -> Option<Scalar> {
        let date = self.form.date(lookup.source)?;
        let is_closed = lookup.days.low.zip(lookup.days.high).is_some_and(|(low, high)| low < high);
        let walk = match lookup.kind {
            Kind::Min if lookup.argument == date => Walk::forward(lookup.days),
            Kind::Max if lookup.argument == date => Walk::backward(lookup.days),
            Kind::CountTo(..=MAX_STEPS) if is_closed && lookup.argument == Scalar::integer(1) => {
                Walk::through(lookup.days)
            }
            _ => return None,
        };
        let mut lookup = lookup.clone();
        lookup.own.extend(self.form.conjuncts([not_null(date.clone())]));
        let onward = self.select_of(&lookup, walk.onward, &[]);
        let Kind::CountTo(cap) = lookup.kind else {
            let first = self.form.define_fold(onward.clone(), walk.first, date.clone());
            return Some(guarded(self.ends_after(&lookup, &walk, onward, date), first));
        };
        let mut count = Scalar::integer(0);
        for steps in 0..cap as i64 {
            let reached = if steps == 0 {
                date.clone()
            } else {
                self.form.neighbour(lookup.source, &lookup.own, &date, steps * walk.step)
            };
            let is_inside = Scalar::all(self.ends_after(&lookup, &walk, onward.clone(), reached));
            count = is_inside.choose(Scalar::integer(i128::from(steps) + 1), count);
        }
        Some(count)
    }

    /// That the source has a date, if the lookup has a window.
    fn dated(&mut self, lookup: &Lookup) -> Option<Scalar> {
        self.form.date(lookup.source).filter(|_| lookup.days != Interval::ALL).map(not_null)
    }

    /// That the window has not ended by `date`, which is taken at the first row of `select` on the walk.
    fn ends_after(&mut self, lookup: &Lookup, walk: &Walk, select: Select, date: Scalar) -> Vec<Scalar> {
        let date = self.form.define_fold(select, walk.first, date);
        self.form.date(lookup.target).map(|own| difference_in(walk.end, &date, &own)).unwrap_or_default()
    }
}

/// A way through a window, from one end towards the other.
struct Walk {
    /// The window without the other end.
    onward: Interval,
    /// The other end alone.
    end: Interval,
    /// The fold that gives the first row on the way.
    first: Kind,
    /// The offset from one row to the next.
    step: i64,
}

impl Walk {
    fn forward(days: Interval) -> Walk {
        Walk {
            onward: Interval { high: None, ..days },
            end: Interval { low: None, ..days },
            first: Kind::First,
            step: 1,
        }
    }

    fn backward(days: Interval) -> Walk {
        Walk {
            onward: Interval { low: None, ..days },
            end: Interval { high: None, ..days },
            first: Kind::Last,
            step: -1,
        }
    }

    /// From the end that is open, if the other is far from the target's day; otherwise from the nearer.
    fn through(days: Interval) -> Walk {
        let from_low = days.low.map_or(0, |low| (2 * low - 1).abs() - 1);
        let from_high = days.high.map_or(0, |high| (2 * high + 1).abs() - 1);
        let is_forward = (from_low, days.low.is_none()) <= (from_high, days.high.is_none());
        if is_forward { Walk::forward(days) } else { Walk::backward(days) }
    }
}
