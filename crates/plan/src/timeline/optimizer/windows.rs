//! The node for a window function. The timeline's rows are already in the order of their dates.

use std::collections::BTreeSet;

use trefoil_circuits::scan::Direction;
use trefoil_operators::Steps;
use trefoil_schema::DerivedColumn;
use trefoil_sql::{
    AggregateFunction, Bound, Comparison, DatePart, Frame, FrameUnit, Function, Scalar, Type, WindowFunction,
};

use super::Optimizer;
use super::folds::derived_plane;
use super::sorted::{SortKey, unless_scans_are_cheaper};
use crate::timeline::logical::algebra::UNORDERED;
use crate::timeline::logical::form::{Definition, Form, Ordering, Row, Window};
use crate::timeline::logical::linear::Linear;
use crate::timeline::logical::scalars::{not_null, rises_with};
use crate::timeline::logical::strength::{direction_of, neighbour_direction};
use crate::timeline::physical::{Cut, NodeId, Operator, Runs, TieBreaker, WindowScan};
use crate::timeline::rules::skip_peers;
use crate::timeline::{Obstacle, Planned};

/// So many periods cost less to tell apart by their names, in the rows that pass a filter, than to name in all rows.
const FEW_PERIODS: usize = 24;

/// The value of a window function, in the rows that pass its filter.
pub fn window(o: &mut Optimizer<'_, '_>, window: &Window) -> Planned<NodeId> {
    let window = &simplest(o, window);
    let rows = o.rows(window.row, &window.filter)?;
    let (mut partitions, mut growing, mut classes) = (Runs::default(), Vec::new(), Vec::new());
    for value in &window.partition {
        match periods(o, &partitions, value, window.row)? {
            Some(periods) => partitions = periods,
            None if follows_date(o.form, value, window.row) => {
                partitions = partitions.cut(changes(o, window, value)?)
            }
            None if names_periods(o, window, value) => {
                partitions = partitions.cut(Cut::Change(o.value_at(window.row, value)?))
            }
            None => match running_count(o, value) {
                Some(count) => growing.push((value, count)),
                None => classes.push(value),
            },
        }
    }
    // An episode of a class is a run among the rows of that class, but a sort needs its number.
    let (mut class_cuts, mut episodes) = (Vec::new(), Vec::new());
    for (value, count) in growing {
        let is_of_classes = are_same(count.partition.iter(), classes.iter().copied())
            && are_same(count.filter.iter(), window.filter.iter());
        match rises(o, &count) {
            Some(cut) if count.partition.is_empty() => partitions = partitions.cut(cut?),
            Some(cut) if is_of_classes => {
                class_cuts.push(cut?);
                episodes.push(value);
            }
            _ if count.partition.is_empty() => partitions = partitions.cut(changes(o, window, value)?),
            _ => classes.push(value),
        }
    }
    let classes = classes.into_iter().map(|value| o.value(&rows, value)).collect::<Planned<_>>()?;
    let (peers, direction, followed) = peers(o, &partitions, window)?;
    let (followed, rest) = window.order.split_at(followed);
    let shared: Vec<&Scalar> = window.partition.iter().chain(followed.iter().map(|key| &key.value)).collect();
    let is_argument_shared = matches!(&window.function, WindowFunction::Shift { argument, .. }
        if o.form.follows_from(argument, window.row, &shared));
    let tie_breaker = |&Ordering { ref value, descending, nulls_first }: &Ordering| {
        Ok(TieBreaker { value: o.value(&rows, value)?, descending, nulls_first })
    };
    let tie_breakers = rest.iter().map(tie_breaker).collect::<Planned<_>>()?;
    let arguments = window.function.scalars().into_iter().map(|scalar| o.value(&rows, scalar));
    let arguments = arguments.collect::<Planned<_>>()?;
    let scan = Box::new(WindowScan {
        function: window.function.clone(),
        arguments,
        cap: window.cap,
        rows: rows.valid.expect("a filter has a node"),
        partitions,
        classes,
        class_cuts,
        peers,
        direction,
        tie_breakers,
        is_argument_shared,
        skips_peers: window.skips_peers && !is_argument_shared,
        max_rows: o.max_rows_of_key(window.row, &window.filter),
    });
    if scan.classes.is_empty() && scan.tie_breakers.is_empty() {
        return o.add(Operator::Window(scan));
    }
    let key = scan.classes.iter().copied().chain(scan.tie_breakers.iter().map(|key| key.value)).collect();
    let by_sorting = |o: &mut Optimizer<'_, '_>| {
        let mut scan = WindowScan { class_cuts: Vec::new(), ..(*scan).clone() };
        for value in episodes {
            scan.classes.push(o.value(&rows, value)?);
        }
        o.add(Operator::SortedWindow(Box::new(scan)))
    };
    unless_scans_are_cheaper(o, SortKey::Values(key), |o| o.add(Operator::Window(scan.clone())), by_sorting)
}

fn are_same<'s>(a: impl Iterator<Item = &'s Scalar>, b: impl Iterator<Item = &'s Scalar>) -> bool {
    BTreeSet::from_iter(a) == BTreeSet::from_iter(b)
}

/// The same function, without tie-breakers that make no difference.
fn simplest(o: &mut Optimizer<'_, '_>, window: &Window) -> Window {
    o.with_context(|cx| skip_peers::running_sum(cx, window)).unwrap_or_else(|| window.clone())
}

/// If `value` only changes with the date, and never back, `runs` cut wherever it does.
pub fn periods(o: &mut Optimizer<'_, '_>, runs: &Runs, value: &Scalar, row: Row) -> Planned<Option<Runs>> {
    if o.form.date_of(rises_with(value)) != Some(row) || value.can_fail() {
        return Ok(None);
    }
    if is_date(o.form, value) {
        return Ok(Some(runs.cut(Cut::Day)));
    }
    if let Scalar::Call(Function::Extract(DatePart::Year) | Function::DateTrunc(DatePart::Year), of) = value
        && o.form.date_of(&of[0]).is_some()
        && let Some(first_of_year) = derived_plane(o, DerivedColumn::FirstOfYear)
    {
        return Ok(Some(runs.cut(Cut::Stored(first_of_year))));
    }
    // Rows that fail the filter lie among the others, so the value has to be right in them too.
    Ok(Some(runs.cut(Cut::Change(o.value_at(row, value)?))))
}

/// Whether `value` depends on the date alone, and has another value in each period, as a month's name and year do.
fn names_periods(o: &mut Optimizer<'_, '_>, window: &Window, value: &Scalar) -> bool {
    let (row, columns) = (window.row, Vec::from_iter(value.columns()));
    let [date] = columns[..] else { return false };
    if o.form.date_of(&date.into()) != Some(row) || value.can_fail() {
        return false;
    }
    let domain = o.with_context(|cx| cx.domains.domain(cx.form, row, &window.filter, value));
    if domain.and_then(|domain| domain.size).is_some_and(|size| size <= FEW_PERIODS) {
        return false;
    }
    let domain = o.with_context(|cx| cx.domains.domain(cx.form, row, &[], &date.into()));
    let Some(days) = domain.and_then(|domain| domain.bounds) else { return false };
    let is_nullable = o.form.is_date_nullable;
    *o.memo.names_of_periods.entry(value.clone()).or_insert_with(|| {
        Steps::of(value, date, days, usize::MAX - 1).is_some_and(|Steps { runs, of_null }| {
            let mut names = runs.into_iter().map(|(_, name)| name).chain(is_nullable.then_some(of_null));
            let mut seen = BTreeSet::new();
            names.all(|name| seen.insert(name))
        })
    })
}

/// Whether `value` only goes one way along a key, as the months since an index date do. Equal ones lie together.
fn follows_date(form: &Form, value: &Scalar, row: Row) -> bool {
    let inner = rises_with(value);
    let Some((varying, _)) = Linear::of(inner).map(|sum| sum.split(|term| form.reads(term, row))) else {
        return false;
    };
    match Vec::from_iter(varying.terms.keys())[..] {
        _ if value.can_fail() => false,
        [term] if term != inner => follows_date(form, term, row),
        _ => form.date_of(inner) == Some(row),
    }
}

/// The window, if `value` is a running count, such as the number of an episode. Equal ones lie together among the
/// rows of its partition.
fn running_count(o: &mut Optimizer<'_, '_>, value: &Scalar) -> Option<Window> {
    let Definition::Window(window) = o.form.definition_of(value)?.clone() else { return None };
    let window = simplest(o, &window);
    let WindowFunction::Aggregate(call, frame) = &window.function else { return None };
    // The window must meet the rows without a date at the same end as the timeline has them.
    let is_by_date = matches!(&window.order[..], [key] if is_date(o.form, &key.value) && direction_of(o.form, key).is_some());
    if !is_by_date || frame.start != Bound::Unbounded {
        return None;
    }
    let only_grows = match call.function {
        AggregateFunction::Count => true,
        AggregateFunction::Sum if call.argument.ty() == Type::Integer => {
            let domain =
                o.with_context(|cx| cx.domains.domain(cx.form, window.row, &window.filter, &call.argument))?;
            domain.bounds?.0 >= 0
        }
        _ => false,
    };
    only_grows.then_some(window)
}

/// Where a running count rises, if that can be told without counting: at the rows, or the days, that add to it.
fn rises(o: &mut Optimizer<'_, '_>, count: &Window) -> Option<Planned<Cut>> {
    let WindowFunction::Aggregate(call, Frame { unit, end: Bound::Offset(0), .. }) = &count.function else {
        return None;
    };
    if call.distinct || direction_of(o.form, &count.order[0]) != Some(Direction::Forward) {
        return None;
    }
    let adds = match call.function {
        AggregateFunction::Count => not_null(call.argument.clone()),
        // A sum also changes from NULL to zero.
        _ if call.filter != Scalar::TRUE || !o.form.is_never_null(&call.argument) => return None,
        _ => call.argument.clone().compare(Comparison::Gt, Scalar::integer(0)),
    };
    let flag = o.filter(count.row, &[&count.filter[..], &[call.filter.clone(), adds]].concat());
    Some(flag.map(if *unit == FrameUnit::Rows { Cut::Flag } else { Cut::DayWith }))
}

/// The rows of the window in which `value` is not that of the one before.
fn changes(o: &mut Optimizer<'_, '_>, window: &Window, value: &Scalar) -> Planned<Cut> {
    let previous = o.form.neighbour(window.row, &window.filter, value, -1);
    let changes = !value.clone().compare(Comparison::NotDistinct, previous);
    o.filter(window.row, &[&window.filter[..], &[changes]].concat()).map(Cut::Flag)
}

/// Whether `value` is a row's date, give or take a constant.
fn is_date(form: &Form, value: &Scalar) -> bool {
    let shifted = Linear::of(value).and_then(|sum| sum.as_shifted().map(|(term, _)| term.clone()));
    form.date_of(shifted.as_ref().unwrap_or(value)).is_some()
}

/// The rows that tie as far as the order goes by date, the way it runs, and the number of its keys that do.
fn peers(o: &mut Optimizer<'_, '_>, partitions: &Runs, window: &Window) -> Planned<(Runs, Direction, usize)> {
    let (mut peers, mut direction, mut followed) = (partitions.clone(), UNORDERED, 0);
    while let Some(key) = window.order.get(followed)
        && let Some(way) = direction_of(o.form, key)
        && (followed == 0 || way == direction)
        && let Some(periods) = periods(o, &peers, &key.value, window.row)?
    {
        (peers, direction, followed) = (periods, way, followed + 1);
    }
    Ok((peers, direction, followed))
}

/// See [`Definition::Gap`].
pub fn gap(o: &mut Optimizer<'_, '_>, window: &Window, bits: usize, is_nullable: bool) -> Planned<NodeId> {
    let direction = o.form.date(window.row).and_then(|date| neighbour_direction(o.form, window, &date));
    let (direction, rows) = (direction.ok_or(Obstacle::WindowOrder)?, o.filter(window.row, &window.filter)?);
    o.add(Operator::Gap { rows, direction, bits, is_nullable })
}
