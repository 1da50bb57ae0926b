//! Strength reduction: comparisons that need less than the full values that they compare.

use std::collections::BTreeMap;

use trefoil_circuits::scan::Direction;
use trefoil_circuits::word::bits_for;
use trefoil_operators::dated::Interval;
use trefoil_sql::{
    Aggregate, AggregateFunction, Arithmetic, Comparison, Function, Scalar, Type, WindowFunction, simplify,
};

use super::algebra::UNORDERED;
use super::ceilings::with_ceilings;
use super::form::{Definition, Fold, Form, Kind, ONWARD, Ordering, Row, Select, Window};
use super::linear::{Linear, difference, difference_in};
use super::lookup::Lookup;
use super::scalars::{all_in_turn, guarded, is_null, is_true, not_null, replaced, rises_with, zero};

/// Beyond this, a total that stops saves too little.
pub(super) const HIGHEST_CAP: i128 = 1 << 24;
/// Likewise for the days between two rows.
const LONGEST_GAP: u128 = 1 << 12;

/// The same value at the rows `row`.
pub fn reduce(form: &mut Form, scalar: Scalar, row: Row) -> Scalar {
    let gap_bits = gap_bits(form, std::slice::from_ref(&scalar));
    reduce_with(form, scalar, row, gap_bits)
}

/// The same value in rows of which all that is `known` is true. A count that has a bound there may stop just past it.
pub fn with_known_caps(form: &mut Form, mut scalar: Scalar, known: &[Scalar]) -> Scalar {
    for term in known {
        if let Scalar::Compare(how @ (Comparison::Le | Comparison::Lt), count, bound) = term
            && count.ty() == Type::Integer
            && count.as_column().is_some_and(|id| scalar.columns().contains(&id))
            && let Some(bound @ 1..HIGHEST_CAP) = bound.as_number()
        {
            let cap = bound.unsigned_abs() + u128::from(*how == Comparison::Le);
            scalar = replaced(scalar, count, &capped(form, (**count).clone(), cap));
        }
    }
    scalar
}

/// Conditions that are all true at the same rows `row`.
pub fn reduce_filter(form: &mut Form, terms: Vec<Scalar>, row: Row) -> Vec<Scalar> {
    let gap_bits = gap_bits(form, &terms);
    reduce_terms(form, terms, row, gap_bits)
}

fn reduce_terms(form: &mut Form, terms: Vec<Scalar>, row: Row, gap_bits: usize) -> Vec<Scalar> {
    // Where a gap must be short, having no neighbour need not be told from having a far one.
    let tests = terms.iter().filter_map(|term| as_gap_test(form, term));
    let short: Vec<Window> = tests.filter(|test| test.days.high.is_some()).map(|test| test.window).collect();
    let terms =
        terms.into_iter().flat_map(|term| without_extreme(form, &term, row).unwrap_or(vec![term])).collect();
    let terms = near_picks(form, terms, row);
    let reduce = |term: Scalar| {
        by_gap(form, &term, gap_bits, &short).unwrap_or_else(|| reduce_with(form, term, row, gap_bits))
    };
    terms.into_iter().map(reduce).collect()
}

fn reduce_with(form: &mut Form, scalar: Scalar, row: Row, gap_bits: usize) -> Scalar {
    if let Some(by_gap) = by_gap(form, &scalar, gap_bits, &[]) {
        return by_gap;
    }
    if let Some(terms) = without_extreme(form, &scalar, row) {
        let present = Linear::inequalities(&scalar).into_iter().flatten().flat_map(|sum| sum.is_present());
        let (holds, present) = (is_true(Scalar::all(terms)), present.collect());
        return guarded(reduce_terms(form, present, row, gap_bits), holds);
    }
    let scalar = with_ceilings(form, scalar);
    match scalar {
        Scalar::Compare(how, value, bound) if value.ty().scale().is_some() && bound.as_number().is_some() => {
            let is_included = matches!(how, Comparison::Ge | Comparison::Lt);
            let cap = bound
                .as_number()
                .filter(|&bound| bound < HIGHEST_CAP)
                .map(|bound| bound + i128::from(!is_included));
            let value = reduce_with(form, *value, row, gap_bits);
            let value =
                if let Some(cap) = cap { capped(form, value, cap.max(1).unsigned_abs()) } else { value };
            simplify(value.compare(how, *bound))
        }
        Scalar::Call(Function::Least, values) if values[0].ty() == Type::Integer => {
            let cap = values
                .iter()
                .filter_map(Scalar::as_number)
                .min()
                .filter(|cap| (1..HIGHEST_CAP).contains(cap));
            let mut reduce = |value| {
                let value = reduce_with(form, value, row, gap_bits);
                if let Some(cap) = cap { capped(form, value, cap.unsigned_abs()) } else { value }
            };
            Scalar::Call(Function::Least, values.into_iter().map(&mut reduce).collect())
        }
        Scalar::Case { branches, otherwise } => {
            let branch = |(when, then)| {
                let when = form.conjuncts([when]);
                let when = reduce_terms(form, when, row, gap_bits);
                (all_in_turn(when), reduce_with(form, then, row, gap_bits))
            };
            let branches = branches.into_iter().map(branch).collect();
            Scalar::Case { branches, otherwise: Box::new(reduce_with(form, *otherwise, row, gap_bits)) }
        }
        Scalar::And(terms) => {
            all_in_turn(terms.into_iter().map(|term| reduce_with(form, term, row, gap_bits)).collect())
        }
        _ => scalar.map_children(&mut |child| reduce_with(form, child, row, gap_bits)),
    }
}

/// An exact number that is the same as `scalar` below `cap`, and no less than `cap` elsewhere.
pub fn capped(form: &mut Form, scalar: Scalar, cap: u128) -> Scalar {
    let ty = scalar.ty();
    let definition = match scalar {
        Scalar::Column(id) => form.definition(id).clone(),
        Scalar::Case { branches, otherwise } => {
            let branches = branches.into_iter().map(|(when, then)| (when, capped(form, then, cap))).collect();
            return Scalar::Case { branches, otherwise: Box::new(capped(form, *otherwise, cap)) };
        }
        Scalar::Call(Function::Coalesce, _) => {
            return scalar.map_children(&mut |value| capped(form, value, cap));
        }
        Scalar::Arithmetic(Arithmetic::Add | Arithmetic::Multiply, ..) if is_count(form, &scalar) => {
            return scalar.map_children(&mut |value| capped(form, value, cap));
        }
        Scalar::Arithmetic(Arithmetic::Add, value, less)
            if let (Type::Integer, Some(step @ ..0)) = (ty, less.as_number())
                && -step < HIGHEST_CAP =>
        {
            return capped(form, *value, cap + step.unsigned_abs()).arithmetic(Arithmetic::Add, *less);
        }
        _ => return scalar,
    };
    let definition = match definition {
        Definition::Fold(Fold { select, kind: Kind::Total, argument }) if argument == Scalar::integer(1) => {
            if cap == 1 {
                return Scalar::all(form.exists(select)).choose(argument, zero(Type::Integer));
            }
            if let Some(count) = two_values(form, &select).filter(|_| cap == 2) {
                return count;
            }
            Definition::Fold(Fold { select, kind: Kind::CountTo(cap), argument })
        }
        Definition::Fold(fold) if fold.kind == Kind::Total => {
            let argument = capped_count(form, fold.argument, cap);
            Definition::Fold(Fold { kind: Kind::CountTo(cap), argument, ..fold })
        }
        Definition::Fold(Fold {
            select,
            kind: kind @ (Kind::Min | Kind::Max | Kind::First | Kind::Last),
            argument,
        }) => Definition::Fold(Fold { select, kind, argument: capped(form, argument, cap) }),
        Definition::Moved { row, from, value } => {
            Definition::Moved { row, from, value: capped(form, value, cap) }
        }
        Definition::OfAnyKey { row, from, value } => {
            Definition::OfAnyKey { row, from, value: capped(form, value, cap) }
        }
        // A row is in its own frame.
        Definition::Window(Window { function: WindowFunction::Aggregate(call, ONWARD), .. })
            if cap == 1 && call == Aggregate::count_rows() =>
        {
            return Scalar::integer(1);
        }
        Definition::Window(window) if window.cap.is_none() && counts(&window.function) => {
            Definition::Window(Window { cap: Some(cap), ..window })
        }
        Definition::AcrossKeys(window) if window.cap.is_none() && counts(&window.function) => {
            Definition::AcrossKeys(Window { cap: Some(cap), ..window })
        }
        Definition::Window(mut window) => {
            if let WindowFunction::Aggregate(call, _) = &mut window.function
                && call.function == AggregateFunction::Sum
                && !call.distinct
            {
                call.argument = capped_count(form, call.argument.clone(), cap);
            }
            Definition::Window(window)
        }
        _ => return scalar,
    };
    form.define(definition, ty)
}

/// A term of a capped sum. If it is a count, it may stop where the sum does.
fn capped_count(form: &mut Form, term: Scalar, cap: u128) -> Scalar {
    if term.ty() == Type::Integer && is_count(form, &term) { capped(form, term, cap) } else { term }
}

/// If `select` has a row for each value of an expression, their number up to two. There are two
/// if any neighbours differ, however many values there can be.
fn two_values(form: &mut Form, select: &Select) -> Option<Scalar> {
    let (Window { row, partition, .. }, rows) = form.before_distinct(select)?;
    let [value] = &partition[..] else { return None };
    // Equal dates lie together, so the first of each is cheaper to find than a neighbour's is to bring.
    let is_by_date = form.date_of(rises_with(value)).is_some();
    if is_by_date || rows.only_row().is_none() || !form.free_in(&rows.filter).is_subset(&rows.rows) {
        return None;
    }
    let [own, neighbour] = [value.clone(), form.neighbour(row, &rows.filter, value, 1)];
    let has_neighbour = not_null(form.neighbour(row, &rows.filter, &Scalar::TRUE, 1));
    let differs = rows.and([has_neighbour, !own.compare(Comparison::NotDistinct, neighbour)]);
    let [one, two] = [rows, differs].map(|rows| Scalar::all(form.exists(rows)));
    Some(two.choose(Scalar::integer(2), one.choose(Scalar::integer(1), Scalar::integer(0))))
}

/// Whether an integer is made of counts alone, and so is never negative.
fn is_count(form: &Form, scalar: &Scalar) -> bool {
    match scalar {
        Scalar::Literal(..) => is_null(scalar) || scalar.as_number() >= Some(0),
        Scalar::Column(id) => match form.definition(*id) {
            Definition::Fold(fold) => fold.argument == Scalar::integer(1),
            Definition::Moved { value, .. } => is_count(form, value),
            _ => false,
        },
        Scalar::Case { branches, otherwise } => {
            branches.iter().all(|(_, then)| is_count(form, then)) && is_count(form, otherwise)
        }
        Scalar::Call(Function::Coalesce, _)
        | Scalar::Arithmetic(Arithmetic::Add | Arithmetic::Multiply, ..) => {
            scalar.children().into_iter().all(|child| is_count(form, child))
        }
        _ => false,
    }
}

/// The bits of a gap that all the comparisons in `scalars` can share.
fn gap_bits(form: &Form, scalars: &[Scalar]) -> usize {
    let mut longest = 0;
    for scalar in scalars {
        scalar
            .walk(&mut |node| longest = as_gap_test(form, node).map_or(0, |test| test.reach()).max(longest));
    }
    bits_for(longest)
}

/// A comparison of a row's date with that of its neighbour, as one of the gap between them.
fn by_gap(form: &mut Form, scalar: &Scalar, bits: usize, short: &[Window]) -> Option<Scalar> {
    let test = as_gap_test(form, scalar)?;
    let bits = bits.max(bits_for(test.reach()));
    let is_nullable = !short.contains(&test.window);
    let gap = form.define(Definition::Gap { window: test.window, bits, is_nullable }, Type::Integer);
    Some(Scalar::all(difference_in(test.days, &gap, &Scalar::integer(0))))
}

fn as_gap_test(form: &Form, scalar: &Scalar) -> Option<GapTest> {
    let Scalar::Compare(..) = scalar else { return None };
    let sums = Linear::inequalities(scalar)?;
    let (a, b) = sums[0].as_difference()?;
    [(a, b), (b, a)].into_iter().find_map(|(own, other)| {
        let Definition::Window(window) = form.definition_of(other)? else { return None };
        let is_earlier = neighbour_direction(form, window, own)? == Direction::Forward;
        let days = if is_earlier { difference(scalar, own, other) } else { difference(scalar, other, own) }?;
        Some(GapTest { window: window.clone(), days }).filter(|test| test.reach() < LONGEST_GAP)
    })
}

/// A test of the nearest date, as tests for a row, if those are windows of days or only a sort by some range could find it:
/// `Min(s.date: p) <= y` is true just
/// where `Exists(s: p AND s.date <= y)` is.
fn without_extreme(form: &mut Form, term: &Scalar, row: Row) -> Option<Vec<Scalar>> {
    let (column, fold, source) = term.columns().into_iter().find_map(|column| {
        let Definition::Fold(fold) = form.definition(column) else { return None };
        let source = form.date_of(&fold.argument).filter(|&source| fold.select.only_row() == Some(source))?;
        let is_wanted =
            matches!(fold.kind, Kind::Min | Kind::Max) && !form.reads(term, source) && source != row;
        is_wanted.then(|| (Scalar::from(column), fold.clone(), source))
    })?;
    let is_window = form.date(row).is_some_and(|own| difference(term, &column, &own).is_some());
    if term.can_fail() || !is_window && Lookup::new(form, &fold, source, row).equalities(form).1.is_empty() {
        return None;
    }
    let dated = fold.select.and([not_null(fold.argument.clone())]);
    if let Scalar::IsNull(of) = term {
        let sum = Linear::of(of).filter(|sum| sum.terms.contains_key(&column))?;
        let present = sum.with_term_as(&column, &fold.argument).is_present();
        return Some(vec![!is_true(Scalar::all(form.exists(dated.and(present))))]);
    }
    let mut terms = Vec::new();
    for slack in Linear::inequalities(term)? {
        let &factor @ (1 | -1) = slack.terms.get(&column)? else { return None };
        let slack = slack.with_term_as(&column, &fold.argument);
        if (factor < 0) == (fold.kind == Kind::Min) {
            terms.extend(form.exists(dated.and([slack.at_least_zero()])));
        } else {
            let others = slack.terms.keys().filter(|&other| *other != fold.argument).cloned().map(not_null);
            terms.extend(form.exists(dated.and(others)));
            let fails = Linear { constant: -slack.constant - 1, ..slack.negated() };
            terms.push(!is_true(Scalar::all(form.exists(dated.and([fails.at_least_zero()])))));
        }
    }
    Some(terms)
}

/// Turns the conditions on the days between `row` and a pick into a window, which carries fewer bits.
fn near_picks(form: &mut Form, terms: Vec<Scalar>, row: Row) -> Vec<Scalar> {
    let Some(own) = form.date(row) else { return terms };
    let mut windows: BTreeMap<Row, Interval> = BTreeMap::new();
    let mut kept = Vec::new();
    for term in terms {
        let picked = term.columns().into_iter().map(Scalar::from).find_map(|column| {
            let (pick, value) = form.as_picked(&column).filter(|(pick, _)| *pick != row)?;
            form.date_of(value).and(Some(pick)).zip(difference(&term, &column, &own))
        });
        match picked {
            Some((pick, days)) => {
                *windows.entry(pick).or_default() = days.and(windows.get(&pick).copied().unwrap_or_default())
            }
            None => kept.push(term),
        }
    }
    for (pick, days) in windows {
        let presence = form.range(pick).presence.clone().unwrap_or_default();
        kept.retain(|term| !presence.contains(term));
        let theirs = form.date(pick).expect("the query has dates");
        kept.extend(form.exists(Select::of(pick, difference_in(days, &theirs, &own))));
    }
    kept
}

/// That the gap to the row which `window` sees lies in `days`.
struct GapTest {
    window: Window,
    days: Interval,
}

impl GapTest {
    /// The longest gap that must be told from all longer ones.
    fn reach(&self) -> u128 {
        let bounds = [self.days.low.map(|low| low - 1), self.days.high];
        bounds.into_iter().flatten().max().unwrap_or(0).max(0).unsigned_abs()
    }
}

/// Whether the function counts rows.
fn counts(function: &WindowFunction) -> bool {
    match function {
        WindowFunction::RowNumber | WindowFunction::Rank | WindowFunction::DenseRank => true,
        WindowFunction::Aggregate(call, _) => call.function == AggregateFunction::Count,
        _ => false,
    }
}

/// The way in which the timeline runs through an order by date. It keeps NULL dates last.
pub fn direction_of(form: &Form, key: &Ordering) -> Option<Direction> {
    let direction = if key.descending { Direction::Backward } else { Direction::Forward };
    (!form.is_date_nullable || key.nulls_first == key.descending).then_some(direction)
}

/// If `window` gives the `date` of the neighbouring row, the way in which a scan brings that.
pub fn neighbour_direction(form: &Form, window: &Window, date: &Scalar) -> Option<Direction> {
    let WindowFunction::Shift { argument, offset: offset @ (1 | -1), default } = &window.function else {
        return None;
    };
    let is_plain = window.partition.is_empty() && is_null(default) && !form.is_date_nullable;
    let direction = match &window.order[..] {
        [] => UNORDERED,
        [key] if key.value == *date => direction_of(form, key)?,
        _ => return None,
    };
    let is_own = argument == date && form.date_of(date) == Some(window.row);
    (is_plain && is_own).then_some(if *offset < 0 { direction } else { direction.opposite() })
}
