//! Expressions that choose between the values of several rows, and conditions between rows that are no conjunction.
//!
//! No scan computes those. But a fold over them is the same fold over a few parts, in each of which every choice is made.
//! What is left between the rows of a part are plain comparisons, for which the rules are.

use trefoil_sql::{Arithmetic, Comparison, Function, Scalar, Type, simplify};

use super::form::{Fold, Form, Kind, Rows, Select};
use super::linear::Linear;
use super::scalars::{as_is_true, is_null, replaced, zero};

/// Each part takes scans of its own, and more parts than this cost more than a sort.
const MAX_PARTS: usize = 32;

/// Likewise for the branches of one choice, each of which is a fold that may have further ones.
const MAX_BRANCHES_OUTSIDE: usize = 2;

/// The branches of a `CASE`, and its `ELSE`.
pub type Branches = (Vec<(Scalar, Scalar)>, Scalar);

/// Sets of conditions, of which one must hold in full.
type Ways = Vec<Vec<Scalar>>;

/// Which `LEAST` and `GREATEST` count as choices.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Extremes {
    /// Those of two rows' dates, between which a window of days decides.
    OfDates,
    All,
}

/// The expression as a `CASE` that makes its outermost choice between several rows: `f(ABS(x))` is
/// `CASE WHEN x >= 0 THEN f(x) ELSE f(-x) END`.
pub fn as_case(form: &Form, scalar: &Scalar, extremes: Extremes) -> Option<Branches> {
    if scalar.can_fail() {
        return None;
    }
    let (choice, (branches, otherwise)) = outermost_choice(form, scalar, extremes)?;
    let with = |value: &Scalar| simplify(replaced(scalar.clone(), choice, value));
    Some((branches.into_iter().map(|(when, then)| (when, with(&then))).collect(), with(&otherwise)))
}

fn outermost_choice<'s>(
    form: &Form,
    scalar: &'s Scalar,
    extremes: Extremes,
) -> Option<(&'s Scalar, Branches)> {
    if form.free(scalar).len() < 2 {
        return None;
    }
    let below = || scalar.children().into_iter().find_map(|child| outermost_choice(form, child, extremes));
    // A double may be a fraction that is not rounded yet, and its branches need not be so alike.
    let own = branches_of(form, scalar, extremes).filter(|_| scalar.ty() != Type::Double);
    own.map(|branches| (scalar, branches)).or_else(below)
}

/// A `LEAST`, a `GREATEST` or a `COALESCE` without its first operand.
fn of_the_rest(function: Function, others: &[Scalar]) -> Scalar {
    if let [only] = others { only.clone() } else { Scalar::Call(function, others.to_vec()) }
}

fn branches_of(form: &Form, scalar: &Scalar, extremes: Extremes) -> Option<Branches> {
    let (function, first, others) = match scalar {
        Scalar::Case { branches, otherwise } => return Some((branches.clone(), (**otherwise).clone())),
        Scalar::Call(function, operands) => (*function, operands.first()?.clone(), &operands[1..]),
        _ => return None,
    };
    let rest = of_the_rest(function, others);
    let how = match function {
        Function::Abs => {
            let negated = zero(first.ty()).arithmetic(Arithmetic::Subtract, first.clone());
            return Some((vec![(first.clone().compare(Comparison::Ge, zero(first.ty())), first)], negated));
        }
        _ if others.is_empty() => return None,
        Function::Coalesce if form.is_never_null(&first) => return Some((Vec::new(), first)),
        Function::Coalesce => return Some((vec![(!first.clone().is_null(), first)], rest)),
        Function::Least => Comparison::Le,
        Function::Greatest => Comparison::Ge,
        _ => return None,
    };
    let is_date = |value: &Scalar| {
        Linear::of(value).is_some_and(|sum| sum.as_shifted().is_some_and(|it| form.date_of(it.0).is_some()))
    };
    (extremes == Extremes::All || is_date(&first) && is_date(&rest)).then_some(())?;
    let is_alone = (!form.is_never_null(&rest)).then(|| rest.clone().is_null());
    let is_first = Scalar::any([first.clone().compare(how, rest.clone())].into_iter().chain(is_alone));
    Some((vec![(is_first, first)], rest))
}

/// A fold over rows that a choice between two other rows bounds, such as a visit after the later of two dates, as a choice
/// between folds that read one of those each. `fold` makes each from its rows and its argument.
pub fn with_choice_outside(
    form: &mut Form,
    select: &Select,
    argument: &Scalar,
    mut fold: impl FnMut(&mut Form, Select, Scalar) -> Scalar,
) -> Option<Scalar> {
    fn outside<'s>(form: &Form, scalar: &'s Scalar, bound: &Rows) -> Option<(&'s Scalar, Branches)> {
        match form.free(scalar) {
            read if read.len() < 2 => None,
            read if read.is_disjoint(bound) => outermost_choice(form, scalar, Extremes::OfDates),
            _ => scalar.children().into_iter().find_map(|child| outside(form, child, bound)),
        }
    }
    let scalars = || select.filter.iter().chain([argument]);
    let reads_a_source = |scalar: &&Scalar| !form.free(scalar).is_disjoint(&select.rows);
    let (choice, (branches, otherwise)) =
        scalars().filter(reads_a_source).find_map(|scalar| outside(form, scalar, &select.rows))?;
    if branches.len() > MAX_BRANCHES_OUTSIDE || scalars().any(Scalar::can_fail) {
        return None;
    }
    let mut with = |value: &Scalar| {
        let filter = select.filter.iter().map(|term| replaced(term.clone(), choice, value)).collect();
        fold(form, Select { rows: select.rows.clone(), filter }, replaced(argument.clone(), choice, value))
    };
    let (branches, otherwise) =
        (Vec::from_iter(branches.into_iter().map(|(when, then)| (when, with(&then)))), with(&otherwise));
    Some(if branches.is_empty() {
        otherwise
    } else {
        Scalar::Case { branches, otherwise: Box::new(otherwise) }
    })
}

/// The combinations and the argument of each part of a fold, unless it has no choice to make or too many.
/// The parts of a total have no combination in common.
pub fn parts(form: &Form, fold: &Fold) -> Option<Vec<(Select, Scalar)>> {
    let Fold { select, kind, argument } = fold;
    if matches!(kind, Kind::First | Kind::Last)
        || select.filter.iter().chain([argument]).any(Scalar::can_fail)
    {
        return None;
    }
    let splitter = Splitter::new(form, fold);
    let (mut open, mut parts) = (vec![(select.filter.clone(), argument.clone())], Vec::new());
    while let Some((filter, argument)) = open.pop() {
        match splitter.by_argument(&argument) {
            Some(each) => {
                open.extend(each.into_iter().map(|(more, value)| ([&filter[..], &more].concat(), value)))
            }
            None if is_null(&argument) => {}
            None => parts.extend(splitter.all_hold(&filter)?.into_iter().map(|way| (way, argument.clone()))),
        }
        if open.len() + parts.len() > MAX_PARTS {
            return None;
        }
    }
    let part = |(filter, argument)| (Select { rows: select.rows.clone(), filter }, argument);
    let is_whole = matches!(&parts[..], [(filter, value)] if value == argument && *filter == form.conjuncts(select.filter.clone()));
    (!is_whole).then(|| parts.into_iter().map(part).collect())
}

/// Whether a fold over several rows is better cut into [`parts`] before one of its rows is made the outer one. Each part
/// can then have an outer row of its own.
pub fn is_better_in_parts(form: &Form, fold: &Fold) -> bool {
    let splitter = Splitter::new(form, fold);
    let ties_three =
        |term: &Scalar| form.free(term).len() > 2 && bounds_of_least(form, term, false).is_some();
    splitter.by_argument(&fold.argument).is_some() || fold.select.filter.iter().any(ties_three)
}

struct Splitter<'f> {
    form: &'f Form,
    kind: Kind,
    /// Whether more than two rows are read. To ask which of two is the later would then tie rows that need not be.
    has_third_row: bool,
}

impl<'f> Splitter<'f> {
    fn new(form: &'f Form, fold: &Fold) -> Splitter<'f> {
        Splitter { form, kind: fold.kind, has_third_row: form.free_in(&fold.select.filter).len() > 2 }
    }

    /// Whether a combination may be in several parts.
    fn may_overlap(&self) -> bool {
        matches!(self.kind, Kind::Exists | Kind::Min | Kind::Max)
    }

    /// Values with one choice less, each with the conditions under which it counts.
    fn by_argument(&self, argument: &Scalar) -> Option<Vec<(Vec<Scalar>, Scalar)>> {
        if let Some(values) = self.each_operand(argument) {
            return Some(values.into_iter().map(|value| (Vec::new(), value)).collect());
        }
        let (mut branches, otherwise) = as_case(self.form, argument, Extremes::OfDates)?;
        branches.push((Scalar::TRUE, otherwise));
        let branch = |(place, (when, then)): (usize, &(Scalar, Scalar))| {
            // A combination that an earlier branch takes may stay, if its true value is at least as extreme.
            let earlier = branches[..place].iter().filter(|(_, value)| !self.is_as_extreme(value, then));
            let conditions = earlier.map(|(when, _)| self.form.not_true(when.clone())).chain([when.clone()]);
            (conditions.collect(), then.clone())
        };
        Some(branches.iter().enumerate().map(branch).collect())
    }

    /// `Min(LEAST(x, y) + z) = LEAST(Min(x + z), Min(y + z))`, since both pass over a NULL. Likewise for `Max`.
    fn each_operand(&self, argument: &Scalar) -> Option<Vec<Scalar>> {
        let [rising, falling] = match self.kind {
            Kind::Min => [Function::Least, Function::Greatest],
            Kind::Max => [Function::Greatest, Function::Least],
            _ => return None,
        };
        let terms = Linear::of(argument).map_or_else(|| [(argument.clone(), 1)].into(), |sum| sum.terms);
        terms.iter().find_map(|(term, &factor)| {
            let Scalar::Call(function, operands) = term else { return None };
            let is_elsewhere =
                |other: &Scalar| other != term && replaced(other.clone(), term, &operands[0]) != *other;
            let is_alike = (*function, factor) == (rising, 1) || (*function, factor) == (falling, -1);
            (is_alike
                && term.ty() != Type::Double
                && self.form.free(term).len() > 1
                && !terms.keys().any(is_elsewhere))
            .then(|| operands.iter().map(|operand| replaced(argument.clone(), term, operand)).collect())
        })
    }

    fn is_as_extreme(&self, value: &Scalar, other: &Scalar) -> bool {
        let (Scalar::Literal(ours, ty), Scalar::Literal(theirs, _)) = (value, other) else { return false };
        let is_as_extreme = match self.kind {
            Kind::Min => ours <= theirs,
            Kind::Max => ours >= theirs,
            _ => false,
        };
        is_as_extreme && *ty != Type::Double && !is_null(value) && !is_null(other)
    }

    /// The ways in which all the `terms` are true.
    fn all_hold(&self, terms: &[Scalar]) -> Option<Ways> {
        let terms = self.form.conjuncts(terms.to_vec());
        self.product(terms.iter().map(|term| self.ways(term, true)))
    }

    fn product(&self, factors: impl IntoIterator<Item = Option<Ways>>) -> Option<Ways> {
        factors.into_iter().try_fold(vec![Vec::new()], |all: Ways, more| {
            let more = more?;
            let both = all.iter().flat_map(|way| more.iter().map(move |other| [&way[..], other].concat()));
            let both = Ways::from_iter(
                both.map(|way| self.form.conjuncts(way)).filter(|way| way[..] != [Scalar::FALSE]),
            );
            (both.len() <= MAX_PARTS).then_some(both)
        })
    }

    /// The ways in which `term` is true, or else those in which it is false or NULL.
    fn ways(&self, term: &Scalar, is_true: bool) -> Option<Ways> {
        let form = self.form;
        let as_it_is = || Some(vec![vec![if is_true { term.clone() } else { form.not_true(term.clone()) }]]);
        if form.free(term).len() < 2 {
            return as_it_is();
        }
        if let Some(tested) = as_is_true(term) {
            return self.ways(tested, is_true);
        }
        match term {
            Scalar::Not(opposite) if let Some(tested) = as_is_true(opposite) => self.ways(tested, !is_true),
            Scalar::And(terms) | Scalar::Or(terms) if matches!(term, Scalar::And(_)) == is_true => {
                self.product(terms.iter().map(|term| self.ways(term, is_true)))
            }
            Scalar::And(terms) | Scalar::Or(terms) => {
                let decides = |place: usize| {
                    let earlier = terms[..place].iter().filter(|_| !self.may_overlap());
                    self.product(
                        earlier.map(|it| self.ways(it, !is_true)).chain([self.ways(&terms[place], is_true)]),
                    )
                };
                self.sum((0..terms.len()).map(decides))
            }
            _ if is_true
                && self.has_third_row
                && let Some(ways) = bounds_of_least(form, term, false) =>
            {
                self.sum(ways.iter().map(|way| self.all_hold(way)))
            }
            _ if !has_rule(term)
                && let Some((mut branches, otherwise)) = as_case(form, term, Extremes::OfDates) =>
            {
                branches.push((Scalar::TRUE, otherwise));
                let in_branch = |(place, (when, then)): (usize, &(Scalar, Scalar))| {
                    // Most branches of a label that is tested have a constant that fails the test.
                    let last = self.product([self.ways(then, is_true)])?;
                    let earlier = branches[..place].iter().map(|(when, _)| self.ways(when, false));
                    match last.is_empty() {
                        true => Some(last),
                        false => self.product(earlier.chain([self.ways(when, true), Some(last)])),
                    }
                };
                self.sum(branches.iter().enumerate().map(in_branch))
            }
            Scalar::Compare(how, a, b) if !is_true && let Some(opposite) = how.negated() => {
                let nullable = [a, b].into_iter().filter(|side| !form.is_never_null(side));
                let is_unknown = Scalar::any(nullable.map(|side| simplify(side.clone().is_null())));
                self.sum([
                    self.ways(&Scalar::Compare(opposite, a.clone(), b.clone()), true),
                    self.ways(&is_unknown, true),
                ])
            }
            _ => as_it_is(),
        }
    }

    fn sum(&self, terms: impl IntoIterator<Item = Option<Ways>>) -> Option<Ways> {
        let ways = terms.into_iter().collect::<Option<Vec<_>>>()?.concat();
        (ways.len() <= MAX_PARTS).then_some(ways)
    }
}

/// Whether `term` is a window of days or a band as it stands, as `ABS(x) <= c` is.
fn has_rule(term: &Scalar) -> bool {
    matches!(term, Scalar::Compare(Comparison::Le | Comparison::Lt, left, _) if matches!(**left, Scalar::Call(Function::Abs, _)))
}

/// `LEAST(a, b) >= c` is `a >= c AND b >= c`, where a NULL `a` or `b` is passed over. Likewise `GREATEST(a, b) <= c`.
/// These are the ways in which such a bound holds, of which no two do so at once. If it `orders_dates`, two rows' dates make a
/// way for each to be the chosen one.
pub fn bounds_of_least(form: &Form, bound: &Scalar, orders_dates: bool) -> Option<Ways> {
    if bound.can_fail() {
        return None;
    }
    let [slack] = <[Linear; 1]>::try_from(Linear::inequalities(bound)?).ok()?;
    let choices = slack.terms.iter().filter_map(|(term, coefficient)| match (term, coefficient) {
        (Scalar::Call(function @ Function::Least, of), 1)
        | (Scalar::Call(function @ Function::Greatest, of), -1)
            if of.len() > 1 =>
        {
            let (first, others) = of.split_first()?;
            Some((term, *coefficient, [first.clone(), of_the_rest(*function, others)]))
        }
        _ => None,
    });
    let are_dates =
        |both: &[Scalar; 2]| !form.is_date_nullable && both.iter().all(|value| form.date_of(value).is_some());
    // Otherwise the operands that may be NULL come first, so that each has its cases only once.
    let comes_first = |both: &[Scalar; 2]| {
        if orders_dates { are_dates(both) } else { !both.iter().all(|it| form.is_never_null(it)) }
    };
    let (term, sign, ref both @ [ref a, ref b]) =
        choices.filter(|(term, ..)| form.free(term).len() > 1).min_by_key(|(.., both)| !comes_first(both))?;
    let holds = |choice: &Scalar| slack.with_term_as(term, choice).at_least_zero();
    // Which of two dates is chosen is a window of days, and that costs less than a second predicate.
    if orders_dates && are_dates(both) {
        let is_a = a.clone().compare(if sign > 0 { Comparison::Le } else { Comparison::Ge }, b.clone());
        return Some(vec![vec![holds(b), form.not_true(is_a.clone())], vec![holds(a), is_a]]);
    }
    let alone = [(a, b), (b, a)].into_iter().filter(|(_, other)| !form.is_never_null(other));
    let is_null = |other: &Scalar| match other {
        Scalar::Call(Function::Least | Function::Greatest, of) => {
            Scalar::all(of.iter().cloned().map(Scalar::is_null))
        }
        _ => other.clone().is_null(),
    };
    let alone = alone.map(|(choice, other)| vec![holds(choice), is_null(other)]);
    Some([vec![holds(a), holds(b)]].into_iter().chain(alone).collect())
}
