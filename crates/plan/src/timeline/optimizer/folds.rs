//! The best node for a fold.
//!
//! A scan can do a fold over one row whose only relation to the target is a window of days. Any other fold is
//! rewritten by the rules, until only such folds are left.

use trefoil_circuits::scan::Direction;
use trefoil_gates::Cost;
use trefoil_operators::dated::{self, Interval, TagRange};
use trefoil_schema::DerivedColumn;
use trefoil_sql::{ColumnId, Comparison, Scalar, Type};

use super::layers::FEW_CASES;
use super::{Optimizer, across_keys, few_values, periods, projections, sorted};
use crate::timeline::logical::choices;
use crate::timeline::logical::form::{Band, Definition, Fold, Kind, Row, Select};
use crate::timeline::logical::layers::AccessPath;
use crate::timeline::logical::lookup::Lookup;
use crate::timeline::logical::scalars::{is_true, not_null, or_zero};
use crate::timeline::physical::{BandScan, NodeId, Operator, Periods, Scan};
use crate::timeline::rules::enumerate_values::Case;
use crate::timeline::rules::first_from_a_day::Range;
use crate::timeline::rules::{self, NotApplicable, Rule, enumerate_values, latest_row, nest_join};
use crate::timeline::{Obstacle, Planned};

/// With fewer values than this, a scan for each costs less than one by kind.
const MIN_KINDS: usize = 6;
/// Up to so many values, no rule tests for a match in fewer gates than a scan by kind.
const FEW_KINDS: usize = 32;

/// A count that is paid for in a projection may still have to move from there.
const GATES_TO_MOVE_A_COUNT: u64 = 160;

/// From so many days on, a table of days costs less than stepping through them.
const LEAST_FAR_DAYS: i128 = 6;

/// More cases than this cost more than a sort at one gate each, so they need not be counted.
const MAX_SAMPLED_CASES: usize = 1 << 16;

/// What a rule has made of a lookup.
struct Rewritten {
    rule: &'static str,
    value: Scalar,
}

/// The value of a fold at the rows `target`.
pub fn fold(o: &mut Optimizer<'_, '_>, fold: &Fold, target: Row) -> Planned<NodeId> {
    let Some(source) = fold.select.only_row() else {
        let by_choices = choices::is_better_in_parts(o.form, fold).then(|| choices::parts(o.form, fold));
        let by_choices = by_choices.flatten().map(|parts| ("make each choice", parts));
        let parts = by_choices.or_else(|| Some(("each row as the latest", latest_row::parts(o.form, fold)?)));
        let Some((rule, parts)) = parts else { return nested(o, fold, target) };
        let in_parts = Rewritten { rule, value: enumerate_values::combine(o.form, fold, parts) };
        return unless_dear(o, |o| plan_rewritten(o, target, in_parts), |o| nested(o, fold, target));
    };
    let mut lookups = vec![Lookup::new(o.form, fold, source, target)];
    if o.form.is_of_any_key(source) {
        return across_keys::look_up(o, &lookups[0]);
    }
    // At a pick, its date is the target's own, so a window around it is one scan and not two.
    if o.form.is_pick(target) && source != target && fold.kind == Kind::Exists {
        let filter = fold.select.filter.iter().map(|term| o.form.unpicked(term.clone(), target)).collect();
        let near =
            Lookup::new(o.form, &Fold { select: Select::of(source, filter), ..fold.clone() }, source, target);
        if near.residual.is_empty() && near.days != lookups[0].days {
            lookups.push(near);
        }
    }
    let as_written = |o: &mut Optimizer<'_, '_>| o.cheapest(lookups, |o, lookup| look_up(o, &lookup));
    match nest_join::inside_out(o.form, fold) {
        Some(turned) => unless_dear(o, as_written, |o| o.value_at(target, &turned)),
        None => as_written(o),
    }
}

/// A fold over several rows, as a fold over one of them.
fn nested(o: &mut Optimizer<'_, '_>, fold: &Fold, target: Row) -> Planned<NodeId> {
    let nestings = nest_join::nestings(o.form, fold);
    let nested = o.cheapest(nestings, |o, nested| o.value_at(target, &nested));
    let nested = nested.or_else(|obstacle| by_alternatives(o, fold, target).ok_or(obstacle));
    nested.or_else(|obstacle| enumerate(o, fold, target).map_err(|_| obstacle))
}

/// What `usual` plans, unless that costs as much as a sort and `other` costs less.
fn unless_dear<'o, 'a>(
    o: &mut Optimizer<'o, 'a>,
    usual: impl FnOnce(&mut Optimizer<'o, 'a>) -> Planned<NodeId>,
    other: impl FnOnce(&mut Optimizer<'o, 'a>) -> Planned<NodeId>,
) -> Planned<NodeId> {
    let usual = o.costed(usual);
    let cost = usual.as_ref().map_or(u64::MAX, |(cost, _)| o.weigh(*cost));
    let work = usual.as_ref().map_or(u64::MAX, |&(cost, _)| o.weigh(Cost { rounds: 0, ..cost }));
    let is_dear = work > o.least_to_sort(&sorted::SortKey::Range(o.path)) / 2;
    if (is_dear && !o.memo.is_short_of_steps() || o.memo.scratch.options.prefers_sorts)
        && let Ok((of_other, other)) = o.costed(other)
        && o.weigh(of_other) < cost
    {
        return Ok(other);
    }
    usual.map(|(_, node)| node)
}

/// A test for several rows that an OR ties together, as a test for each of its terms.
fn by_alternatives(o: &mut Optimizer<'_, '_>, fold: &Fold, target: Row) -> Option<NodeId> {
    let is_tie =
        |term: &Scalar| matches!(term, Scalar::Or(_)) && o.form.free(term).len() > 2 && !term.can_fail();
    let place = fold.select.filter.iter().position(is_tie).filter(|_| fold.kind == Kind::Exists)?;
    let mut select = fold.select.clone();
    let terms = select.filter.remove(place).into_disjuncts();
    let any =
        Scalar::any(terms.into_iter().map(|term| is_true(Scalar::all(o.form.exists(select.and([term]))))));
    o.value_at(target, &any).ok()
}

fn look_up(o: &mut Optimizer<'_, '_>, lookup: &Lookup) -> Planned<NodeId> {
    if let Some(periods) = periods::of(o, lookup) {
        return scan(o, lookup, Some(periods));
    }
    if let Some(node) = first_from(o, lookup) {
        return Ok(node);
    }
    if !lookup.is_plain(o.form) {
        if let Ok(node) = by_stages(o, rules::BEFORE_A_SORT, lookup, &mut Vec::new()) {
            return Ok(node);
        }
        return sorted::look_up(o, lookup, |o| without_residual(o, lookup));
    }
    if let Some(stored) = from_derived_columns(o, lookup) {
        return stored;
    }
    let rivals = apply(o, rules::BESIDE_A_SCAN, lookup, &mut Vec::new());
    let mut alternatives: Vec<_> = rivals.into_iter().map(Some).collect();
    alternatives.insert(0, apply(o, rules::INSTEAD_OF_A_SCAN, lookup, &mut Vec::new()).into_iter().next());
    if alternatives[0].is_some() && is_totalled(o, lookup) {
        alternatives.push(None);
    }
    o.cheapest(alternatives, |o, alternative| match alternative {
        Some(rewritten) => plan_rewritten(o, lookup.target, rewritten),
        None => sorted::unless_few_sources(o, lookup, |o| scan(o, lookup, None)),
    })
}

/// A `column` that tests for a match of the `target`, if the matches have been counted by a sort that is paid for.
pub fn by_its_count(o: &mut Optimizer<'_, '_>, column: ColumnId, target: Row) -> Option<NodeId> {
    let Definition::Fold(Fold { select, kind: Kind::Exists, .. }) = o.form.definition(column) else {
        return None;
    };
    (o.memo.emitted.reads_of_sorts > 0 && o.form.reads(&column.into(), target)).then_some(())?;
    let count = o.form.define_fold(select.clone(), Kind::Total, Scalar::integer(1));
    let path = if projections::is_foreign(o, column) { AccessPath::Timeline } else { o.path };
    let &node = o.memo.best.get(&(count.as_column()?, target, path))?.as_ref().ok()?;
    let (cost, _) = o.memo.emitted.reads_a_sort(node).then(|| o.costed(|_| Ok(node)).ok())??;
    // With the constant first, the test is not turned back into a search for one row.
    let is_positive = Scalar::integer(0).compare(Comparison::Lt, or_zero(count));
    let is_paid = cost.gates <= GATES_TO_MOVE_A_COUNT * o.form.range(Row::HEAD).max_rows as u64;
    is_paid.then(|| o.value_at(target, &is_positive).ok())?
}

/// The date of the first source from some day on, if that varies with the target or is too far off to step to.
fn first_from(o: &mut Optimizer<'_, '_>, lookup: &Lookup) -> Option<NodeId> {
    let (theirs, own) = lookup.dates(o.form).filter(|_| lookup.kind == Kind::First)?;
    let days = match (&lookup.residual[..], lookup.days) {
        ([], Interval { low: Some(days @ LEAST_FAR_DAYS..), high: None }) if lookup.argument == theirs => {
            Scalar::integer(days)
        }
        ([_], Interval::ALL) => {
            Range::of(o.form, lookup).filter(|range| range.ends.is_empty())?.start.to_scalar()
        }
        _ => return None,
    };
    let sources = o.filter(lookup.source, &[&lookup.own[..], &[not_null(theirs)]].concat()).ok()?;
    let [date, days] = [own, days].map(|value| o.value_at(lookup.target, &value).ok());
    o.add(Operator::FirstFrom { sources, date: date?, days: days? }).ok()
}

/// Whether a total that may stop early has been planned in full too, so that its sources are at hand.
fn is_totalled(o: &mut Optimizer<'_, '_>, lookup: &Lookup) -> bool {
    let Fold { select, kind: Kind::CountTo(_), argument } = lookup.to_fold(o.form) else { return false };
    let total = o.form.define_fold(select, Kind::Total, argument).as_column();
    total.is_some_and(|total| o.memo.best.contains_key(&(total, lookup.target, o.path)))
}

/// A lookup by the cheapest rule of the first stage that gives a plan.
pub fn by_stages(
    o: &mut Optimizer<'_, '_>,
    stages: &[&[&dyn Rule]],
    lookup: &Lookup,
    reasons: &mut Vec<&'static str>,
) -> Planned<NodeId> {
    let plan = |stage: &&[&dyn Rule]| {
        let alternatives = apply(o, stage, lookup, reasons);
        o.cheapest(alternatives, |o, rewritten| plan_rewritten(o, lookup.target, rewritten)).ok()
    };
    stages.iter().find_map(plan).ok_or(Obstacle::ListsPairs)
}

/// A lookup with residual predicates, by the rules, or else by going through values.
fn without_residual(o: &mut Optimizer<'_, '_>, lookup: &Lookup) -> Planned<NodeId> {
    let mut reasons = Vec::new();
    let (picks, others) = rules::FOR_RESIDUALS.split_at(1);
    let found = by_stages(o, picks, lookup, &mut reasons).or_else(|_| {
        if let Some(node) = any_different(o, lookup) {
            return Ok(node);
        }
        // An equality is a band too, but a dearer one unless its values are many.
        let of_kind = (lookup.kind == Kind::Exists).then(|| by_kind(o, lookup)).flatten();
        let equalities = lookup.equalities(o.form).0;
        let are_few = of_kind.is_some() && sorted::shared_values(o, lookup, &equalities) <= FEW_KINDS;
        let ways = of_kind.map(Some).into_iter().chain((!are_few).then_some(None)).collect();
        o.cheapest(ways, |o, of_kind| of_kind.map_or_else(|| by_stages(o, others, lookup, &mut reasons), Ok))
    });
    if let Some(node) = found.ok().or_else(|| by_kind(o, lookup)).or_else(|| few_values::look_up(o, lookup)) {
        return Ok(node);
    }
    let fold = lookup.to_fold(o.form);
    enumerate(o, &fold, lookup.target).map_err(|reason| {
        if let NotApplicable::Because(reason) = reason {
            reasons.push(reason);
        }
        let between = enumerate_values::between_rows(o.form, &fold);
        let between: Vec<String> = between.iter().map(|term| o.names().expression(term)).collect();
        Obstacle::BetweenRows { expression: between.join(", "), reasons }
    })
}

/// A test for a source that differs from the target in one value, in a window that begins at the target.
fn any_different(o: &mut Optimizer<'_, '_>, lookup: &Lookup) -> Option<NodeId> {
    let [term] = &lookup.residual[..] else { return None };
    let [theirs, own] = lookup.inequality(o.form, term)?;
    if lookup.kind != Kind::Exists || !lookup.days.is_adjacent() || own.ty() == Type::Double {
        return None;
    }
    let present = o.form.conjuncts([not_null(theirs.clone())]);
    let lookup = Lookup { own: [lookup.own.clone(), present].concat(), argument: theirs, ..lookup.clone() };
    let (scan, own) = (scan_of(o, &lookup, None).ok()?, o.value_at(lookup.target, &own).ok()?);
    o.add(Operator::AnyDifferent { scan, own }).ok()
}

/// A lookup whose rows must only share some values, which are too many to scan for one by one, and few enough not to sort.
fn by_kind(o: &mut Optimizer<'_, '_>, lookup: &Lookup) -> Option<NodeId> {
    let (equalities, others) = lookup.equalities(o.form);
    let is_plain = others.is_empty() && o.form.reads_only(&lookup.argument, lookup.source);
    let is_divisible = !matches!(lookup.kind, Kind::First | Kind::Last);
    if !is_plain || is_divisible && sorted::shared_values(o, lookup, &equalities) < MIN_KINDS {
        return None;
    }
    // The extremes of the date lie in the first row and the last, which take no comparisons to find.
    let is_date = o.form.date_of(&lookup.argument) == Some(lookup.source) && !o.form.is_date_nullable;
    let kind = match lookup.kind {
        Kind::Min if is_date => Kind::First,
        Kind::Max if is_date => Kind::Last,
        kind => kind,
    };
    sorted::matching_scan(o, &Lookup { kind, ..lookup.clone() }, &equalities)
        .and_then(|scan| o.add(Operator::ScanByKind(scan)))
        .ok()
}

/// What the `rules` make of a lookup. Those that nearly apply add their `reasons`.
fn apply(
    o: &mut Optimizer<'_, '_>,
    rules: &[&dyn Rule],
    lookup: &Lookup,
    reasons: &mut Vec<&'static str>,
) -> Vec<Rewritten> {
    let mut rewritten = Vec::new();
    for rule in rules {
        match o.with_context(|cx| rule.apply(cx, lookup)) {
            Ok(value) if lookup.kind == Kind::Exists => {
                rewritten.push(Rewritten { rule: rule.name(), value: is_true(value) })
            }
            Ok(value) => rewritten.push(Rewritten { rule: rule.name(), value }),
            Err(NotApplicable::Because(reason)) if !reasons.contains(&reason) => reasons.push(reason),
            Err(_) => {}
        }
    }
    rewritten
}

fn plan_rewritten(
    o: &mut Optimizer<'_, '_>,
    target: Row,
    Rewritten { rule, value }: Rewritten,
) -> Planned<NodeId> {
    let input = o.value_at(target, &value)?;
    o.add(Operator::Step { description: format!("rule: {rule}"), input })
}

/// Goes through the values of one row's part in the predicates, unless a sample of them shows a sort to be cheaper.
fn enumerate(o: &mut Optimizer<'_, '_>, fold: &Fold, target: Row) -> Result<NodeId, NotApplicable> {
    let splits = o.with_context(|cx| enumerate_values::splits(cx, fold))?;
    let plan = |o: &mut Optimizer<'_, '_>, cases: &[Case]| {
        let value = enumerate_values::combine(o.form, fold, cases.to_vec());
        plan_rewritten(o, target, Rewritten { rule: "one scan for each value", value })
    };
    let sample = |o: &mut Optimizer<'_, '_>, cases: &[Case], alike: usize| {
        // The first pays for what all of them have in common.
        plan(o, &cases[..1])?;
        let sample = o.begin_sample(alike);
        let middle = plan(o, &cases[cases.len() / 2..][..1])?;
        let wires = o.memo.value(middle)?.wires();
        o.extrapolate_wires(sample, &wires)
    };
    let plan_all = |o: &mut Optimizer<'_, '_>, cases: &[Case]| {
        if cases.len() > FEW_CASES {
            // Each case may go through the values of another column, and its sample then stands for all cases of both.
            let rows = (fold.select.rows.clone(), target);
            let outer = o.memo.sampled_cases.get(&rows).copied().unwrap_or(1);
            o.memo
                .sampled_cases
                .insert(rows.clone(), outer.saturating_mul(cases.len()).min(MAX_SAMPLED_CASES));
            let sampled = sample(o, cases, o.memo.sampled_cases[&rows]);
            o.memo.sampled_cases.insert(rows, outer);
            sampled?;
        }
        plan(o, cases)
    };
    let planned = splits.iter().find_map(|cases| plan_all(o, cases).ok());
    planned.ok_or(NotApplicable::Because("a scan for each value would cost more than a sort"))
}

/// A fold over all of a table's rows, or all up to some day, if the merge has stored its answer or the rows that decide it.
fn from_derived_columns(o: &mut Optimizer<'_, '_>, lookup: &Lookup) -> Option<Planned<NodeId>> {
    if !lookup.own.is_empty() || lookup.days.low.is_some() {
        return None;
    }
    match (
        lookup.kind,
        o.form.definition_of(&o.form.range(lookup.source).member)?,
        o.form.definition_of(&lookup.argument),
    ) {
        (Kind::Exists, &Definition::Tag { table, .. }, _) if lookup.takes_all() => {
            let plane = derived_plane(o, DerivedColumn::HasRow { table })?;
            Some(o.add(Operator::Flag(plane)))
        }
        (Kind::Min | Kind::Max, _, Some(&Definition::Stored { table, column, .. })) => {
            let record = DerivedColumn::Record { table, column, is_max: lookup.kind == Kind::Max };
            let (_, plane) = o.memo.layout().derived_planes().find(|&(derived, _)| derived == record)?;
            Some(last_record(o, lookup, plane))
        }
        _ => None,
    }
}

/// The number of a derived plane, if the access path has it.
pub fn derived_plane(o: &mut Optimizer<'_, '_>, derived: DerivedColumn) -> Option<usize> {
    o.memo.emitter().timeline(o.path).derived_columns(derived)?;
    o.memo.layout().derived_planes().find(|&(stored, _)| stored == derived).map(|(_, plane)| plane)
}

/// The extreme of a column is in the last row that set a record, which `plane` marks.
fn last_record(o: &mut Optimizer<'_, '_>, lookup: &Lookup, plane: usize) -> Planned<NodeId> {
    let is_record = o.form.define(Definition::Flag(lookup.source, plane), Type::Boolean);
    let records = lookup.select(o.form, lookup.days, &[is_record]);
    let last = o.form.define_fold(records, Kind::Last, lookup.argument.clone());
    let value = o.value_at(lookup.target, &last)?;
    if !lookup.takes_all() || !o.form.is_never_null(&lookup.argument) {
        return Ok(value);
    }
    // Then there is a record just if there is a row, which all the table's columns ask alike.
    let has_row = Scalar::all(o.form.exists(Select::of(lookup.source, Vec::new())));
    let present = o.value_at(lookup.target, &has_row)?;
    o.add(Operator::NullUnless { value, present })
}

fn scan(o: &mut Optimizer<'_, '_>, lookup: &Lookup, periods: Option<Periods>) -> Planned<NodeId> {
    let scan = scan_of(o, lookup, periods)?;
    o.add(Operator::Scan(scan))
}

/// The fold over the window of days, or else over one of the `periods`.
pub fn scan_of(o: &mut Optimizer<'_, '_>, lookup: &Lookup, periods: Option<Periods>) -> Planned<Scan> {
    let &Lookup { source, target, days, kind, .. } = lookup;
    let is_by_date = days != Interval::ALL || periods.is_some();
    let [source_is_dated, target_is_dated] =
        [source, target].map(|row| if is_by_date { o.form.date(row).map(not_null) } else { None });
    let own: Vec<Scalar> = lookup.own.iter().cloned().chain(source_is_dated).collect();
    let rows = o.rows(source, &own)?;
    let argument = o.value(&rows, &lookup.argument)?;
    // Among the rows of several keys, the targets can lie anywhere too.
    let placed = if o.form.is_of_any_key(source) { source } else { target };
    let window = dated::Window { source: o.form.range(source).tags, target: o.form.range(placed).tags, days };
    let is_single = o.form.is_pick(source);
    let takes_nearest = is_single && !is_by_date && matches!(kind, Kind::First | Kind::Last);
    // If the target lies before all the rows that the source is the first of, the nearest of those is the source.
    let is_before = own.is_empty() && o.memo.emitted.whole().precedes(window.target, window.source);
    let sources = match o.form.range(source).candidates.clone() {
        Some(all) if takes_nearest && is_before && !all.is_last => o.filter(all.row, &all.filter)?,
        _ => rows.valid.expect("a filter has a node"),
    };
    let max_rows = o.max_matches(lookup);
    let has_date = match target_is_dated {
        Some(is_dated) if o.form.is_date_nullable => Some(o.value_at(target, &is_dated)?),
        _ => None,
    };
    Ok(Scan { kind, argument, sources, window, periods, has_date, is_single, takes_nearest, max_rows })
}

/// See [`Band`].
pub fn band(o: &mut Optimizer<'_, '_>, band: &Band) -> Planned<NodeId> {
    let rows = o.rows(band.source, &band.filter)?;
    // An ordered value has to be right between the sources too.
    let value =
        if band.is_ordered { o.value_at(band.source, &band.value)? } else { o.value(&rows, &band.value)? };
    let differs = match &band.differs {
        Some([theirs, own]) => Some([o.value(&rows, theirs)?, o.value_at(band.row, own)?]),
        None => None,
    };
    let matching = match &band.equal[..] {
        [] => None,
        equal => Some(sorted::matching(o, [band.source, band.row], equal)?),
    };
    let [source, target] = [band.source, band.row].map(|row| o.form.range(row).tags);
    let timeline = o.memo.emitted.whole();
    let directions =
        if band.days.low >= Some(1) || target != TagRange::HEAD && timeline.precedes(target, source) {
            vec![Direction::Backward]
        } else if band.days.high.is_some_and(|high| high < 0)
            || source != TagRange::HEAD && timeline.precedes(source, target)
        {
            vec![Direction::Forward]
        } else {
            vec![Direction::Forward, Direction::Backward]
        };
    let band = BandScan {
        sources: rows.valid.expect("a filter has a node"),
        value,
        low: o.value_at(band.row, &band.low)?,
        width: band.width,
        bounds: band.bounds,
        is_ordered: band.is_ordered,
        differs,
        matching,
        can_match_itself: directions.len() > 1 && !source.is_apart_from(target),
        directions,
    };
    o.add(Operator::Band(band))
}
