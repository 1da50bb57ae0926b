//! A fold as scans.
//!
//! Scans can do a fold over one row whose only tie to the target is a window of days. Any other fold is
//! rewritten into such: here if it has several rows, and in `ties.rs` if it has other ties.

use trefoil_gates::{Circuit, Wire};
use trefoil_operators::dated::{self, Interval};
use trefoil_operators::segments::{self, Op, Segments};
use trefoil_operators::{Partial, Value};
use trefoil_schema::DerivedColumn;
use trefoil_sql::{Comparison, Scalar, Type};

use super::form::{Definition, Fold, Kind, Row, Select};
use super::groups::function_of;
use super::linear::{difference, difference_in};
use super::scalars::{is_true, not_null, rises_with};
use super::{NoRule, Planned, Planner};

/// So many different values are found one after another...
const MAX_GREATEST: u128 = 10;
/// ...each for about the cost of telling this many values apart side by side.
const VALUES_PER_GREATEST: u128 = 120;

/// A fold over one row, with its conditions sorted by what they read.
#[derive(Clone, Debug)]
pub(super) struct Lookup {
    pub source: Row,
    pub target: Row,
    /// The conditions that do not read the target.
    pub own: Vec<Scalar>,
    /// The source's date less the target's.
    pub days: Interval,
    /// The other conditions.
    pub ties: Vec<Scalar>,
    pub kind: Kind,
    pub argument: Scalar,
}

impl Planner<'_, '_> {
    /// The value of a fold at the rows `target`.
    pub(super) fn fold(&mut self, fold: &Fold, target: Row) -> Planned<Value> {
        let Some(source) = fold.select.only_row() else { return self.fold_of_many(fold, target) };
        let lookup = self.lookup(fold, source, target);
        let mut ways = vec![lookup];
        // At a pick, its date is the target's own, so a window around it is one scan and not two.
        if self.form.is_pick(target) && source != target {
            let filter =
                fold.select.filter.iter().map(|term| self.form.unpicked(term.clone(), target)).collect();
            let near =
                self.lookup(&Fold { select: Select::of(source, filter), ..fold.clone() }, source, target);
            let is_scan = fold.kind == Kind::Exists && near.ties.is_empty();
            ways.extend((is_scan && near.days != ways[0].days).then_some(near));
        }
        if ways.len() == 1 {
            return self.look_up(ways.remove(0));
        }
        self.cheapest(ways, |planner, lookup| planner.look_up(lookup), Value::wires)
    }

    /// A fold over the one row `source`, with its conditions sorted.
    pub(super) fn lookup(&mut self, fold: &Fold, source: Row, target: Row) -> Lookup {
        let dates = self.form.date(source).zip(self.form.date(target));
        let (kind, argument) = (fold.kind, fold.argument.clone());
        let mut lookup =
            Lookup { source, target, own: Vec::new(), days: Interval::ALL, ties: Vec::new(), kind, argument };
        for term in fold.select.filter.iter().cloned() {
            match dates.as_ref().and_then(|(theirs, own)| difference(&term, theirs, own)) {
                _ if self.form.reads_only(&term, source) => lookup.own.push(term),
                Some(days) => lookup.days = lookup.days.and(days),
                None => lookup.ties.push(term),
            }
        }
        lookup
    }

    /// The combinations of a lookup, with other `days` and `ties`.
    pub(super) fn select_of(&mut self, lookup: &Lookup, days: Interval, ties: &[Scalar]) -> Select {
        let dates = self.form.date(lookup.source).zip(self.form.date(lookup.target));
        let window = dates.map(|(theirs, own)| difference_in(days, &theirs, &own)).unwrap_or_default();
        Select::of(lookup.source, [&lookup.own, &window, ties].concat())
    }

    fn look_up(&mut self, lookup: Lookup) -> Planned<Value> {
        if let Some(periods) = self.shared_periods(&lookup) {
            return self.scan_for(&lookup, Some(periods));
        }
        if !lookup.ties.is_empty() || !self.form.reads_only(&lookup.argument, lookup.source) {
            return self.untie(&lookup);
        }
        if let Some(unpicked) = self.without_picking(&lookup) {
            let build = |planner: &mut Self, way: Option<Scalar>| match way {
                Some(way) => planner.value_at(lookup.target, &way),
                None => planner.scan_for(&lookup, None),
            };
            return self.cheapest(vec![None, Some(unpicked)], build, Value::wires);
        }
        if let Some(has_row) = self.by_stored_presence(&lookup) {
            return Ok(Value::boolean(has_row));
        }
        if let Some(last_record) = self.by_record(&lookup) {
            let value = self.value_at(lookup.target, &last_record)?;
            if !self.form.is_never_null(&lookup.argument) {
                return Ok(value);
            }
            // Then there is a record just if there is a row, which all the table's columns ask alike.
            let has_row = Scalar::all(self.form.exists(Select::of(lookup.source, Vec::new())));
            let has_row = self.value_at(lookup.target, &has_row)?.is_true(&mut self.lowering.circuit);
            return Ok(value.with_null(!has_row));
        }
        match self.by_greatest(&lookup).or_else(|| self.by_nearest(&lookup)) {
            Some(rewritten) => self.value_at(lookup.target, &rewritten),
            None => self.scan_for(&lookup, None),
        }
    }

    /// Whether the key has any row of a table at all, if the merge has stored that.
    fn by_stored_presence(&self, lookup: &Lookup) -> Option<Wire> {
        let &Definition::Tag { table, .. } =
            self.form.definition_of(&self.form.range(lookup.source).member)?
        else {
            return None;
        };
        let is_plain = lookup.kind == Kind::Exists && lookup.own.is_empty() && lookup.days == Interval::ALL;
        self.timeline.derived_columns(DerivedColumn::HasRow { table }).filter(|_| is_plain)
    }

    /// The extreme of a column over all of a table's rows is in the last row that set a record.
    fn by_record(&mut self, lookup: &Lookup) -> Option<Scalar> {
        let &Definition::Stored { row, table, column, .. } = self.form.definition_of(&lookup.argument)?
        else {
            return None;
        };
        let is_plain = matches!(lookup.kind, Kind::Min | Kind::Max)
            && lookup.own.is_empty()
            && lookup.days == Interval::ALL;
        let record = DerivedColumn::Record { table, column, is_max: lookup.kind == Kind::Max };
        let mut planes = self.lowering.schema.table_groups[self.table_group].layout.derived_planes();
        let (_, plane) = planes.find(|&(derived_columns, _)| derived_columns == record && is_plain)?;
        let is_record = self.form.define(Definition::Flag(row, plane), Type::Boolean);
        Some(self.form.define_fold(Select::of(row, vec![is_record]), Kind::Last, lookup.argument.clone()))
    }

    /// Whether a column of many values has a few different ones: the greatest, the greatest below that,
    /// and so on.
    fn by_greatest(&mut self, lookup: &Lookup) -> Option<Scalar> {
        let Kind::CountTo(cap @ ..=MAX_GREATEST) = lookup.kind else { return None };
        let (window, rows) = self.form.before_distinct(&Select::of(lookup.source, lookup.own.clone()))?;
        let [value] = &window.partition[..] else { return None };
        let is_plain = lookup.days == Interval::ALL
            && lookup.argument == Scalar::integer(1)
            && self.form.date_of(rises_with(value)).is_none();
        let values = self
            .at(lookup.source, &rows.filter)
            .and_then(|mut at| self.value(&mut at, value))
            .ok()
            .filter(|_| is_plain)?;
        if values.null != Wire::ZERO
            || values.domain_size().is_some_and(|size| size as u128 <= cap * VALUES_PER_GREATEST)
        {
            return None;
        }
        let (mut left, mut count) = (rows.clone(), Scalar::integer(0));
        for found in 1..=cap {
            count = Scalar::all(self.form.exists(left.clone())).choose(Scalar::integer(found as i128), count);
            let greatest = self.form.define_fold(left, Kind::Max, value.clone());
            left = rows.and([value.clone().compare(Comparison::Lt, greatest)]);
        }
        Some(count)
    }

    /// A bound on one key's rows that pass `filter`. If no two of them are alike in some values, they are no
    /// more than those values, and a sum over them needs few bits.
    pub(super) fn max_rows_of_key(&mut self, row: Row, filter: &[Scalar]) -> usize {
        let all_rows = self.form.range(row).max_rows;
        let Some((window, rows)) = self.form.before_distinct(&Select::of(row, filter.to_vec())) else {
            return all_rows;
        };
        let Ok(mut at) = self.at(row, &rows.filter) else { return all_rows };
        let groups = window.partition.iter().try_fold(1, |groups: usize, value| {
            groups.checked_mul(self.value(&mut at, value).ok()?.domain_size()?)
        });
        groups.map_or(all_rows, |groups| groups.clamp(1, all_rows.max(1)))
    }

    /// The fold over the window of days, or else over the target's own run of `periods`.
    fn scan_for(&mut self, lookup: &Lookup, periods: Option<Segments>) -> Planned<Value> {
        let &Lookup { source, target, days, kind, ref argument, .. } = lookup;
        let is_by_date = days != Interval::ALL || periods.is_some();
        let dated = |planner: &mut Self, row| planner.form.date(row).filter(|_| is_by_date).map(not_null);
        let own: Vec<Scalar> = lookup.own.iter().cloned().chain(dated(self, source)).collect();
        let mut sources = self.at(source, &own)?;
        let argument = self.value(&mut sources, argument)?;
        let is_picked = self.form.is_pick(source) && !is_by_date && matches!(kind, Kind::First | Kind::Last);
        if let Some(all) = self.nearest_is_picked(lookup).filter(|_| is_picked) {
            sources.table.valid = self.at(all.row, &all.filter)?.table.valid;
        }
        let max_rows = self.max_rows_of_key(source, &own);
        let has_date = dated(self, target).map(|has_date| self.value_at(target, &has_date)).transpose()?;

        let (c, timeline, valid) = (&mut self.lowering.circuit, &self.timeline, sources.table.valid);
        let has_date = has_date.map_or(Wire::ONE, |has_date| has_date.is_true(c));
        let (range, is_single) = (self.form.range(source), self.form.is_pick(source));
        let window = dated::Window { source: range.seat, target: self.form.range(target).seat, days };
        let reach = |c: &mut Circuit, op: Op, bits: &[Wire]| {
            let folded = match (periods, op, bits) {
                (Some(periods), ..) => periods.whole(c, op, bits),
                (None, Op::Max, &[flag]) => vec![timeline.any(c, window, flag, is_single)],
                _ if is_picked => timeline.first_in_key(c, window, bits),
                _ => timeline.fold(c, window, op, bits)?,
            };
            Some(op.mask(c, has_date, &folded))
        };
        let value = match kind {
            Kind::Exists => reach(c, Op::Max, &[valid]).map(|any| Value::boolean(any[0])),
            Kind::First => segments::one_row(c, &argument, valid, Op::First, &reach),
            Kind::Last => segments::one_row(c, &argument, valid, Op::Last, &reach),
            Kind::CountTo(cap) => segments::total_to(c, &argument, valid, cap, &reach),
            Kind::Total | Kind::Min | Kind::Max => None,
        };
        if let Some(has_any) =
            value.as_ref().filter(|_| kind == Kind::Exists && !is_by_date && Some(target) == self.head)
        {
            let has_any = has_any.is_true(c);
            self.flagged_keys.insert(c.and(timeline.keys.first, has_any), (timeline.keys, valid));
        }
        let by_parts = || {
            let partial = Partial::of_rows(c, function_of(kind), &argument, Wire::ONE)?;
            let mut value = segments::aggregate(c, &partial, valid, max_rows, &reach)?.finish(c);
            if matches!(kind, Kind::Total | Kind::CountTo(_)) {
                // The sum of nothing comes out as zero, so nobody need find out whether there was anything.
                value = value.with_null(Wire::ZERO);
            }
            Some(value)
        };
        match kind {
            Kind::First | Kind::Last => value,
            _ => value.or_else(by_parts),
        }
        .ok_or(NoRule)
    }

    /// Takes one row as the outermost, and folds the others for each of its values.
    fn fold_of_many(&mut self, fold: &Fold, target: Row) -> Planned<Value> {
        let Fold { select, kind, argument } = fold;
        let tied = select
            .filter
            .iter()
            .map(|term| self.form.free(term))
            .filter(|read| !read.is_subset(&select.rows));
        let tied: super::form::Rows = tied.flatten().filter(|row| select.rows.contains(row)).collect();
        let read = &self.form.free(argument) & &select.rows;
        let roots =
            [tied, read, select.rows.clone()].into_iter().find(|rows| !rows.is_empty()).unwrap_or_default();
        let nest = |root| {
            let (outer, inner) = (Select::of(root, Vec::new()), select.given(root));
            match *kind {
                Kind::Exists => {
                    let inner = self.form.exists(inner);
                    Scalar::all(self.form.exists(outer.and(inner)))
                }
                _ => {
                    let inner = self.form.fold_all(*kind, argument.ty(), vec![(inner, argument.clone())]);
                    self.form.fold_all(*kind, argument.ty(), vec![(outer, inner)])
                }
            }
        };
        let ways = roots.into_iter().map(nest).collect();
        self.cheapest_value(target, ways).or_else(|NoRule| self.by_cases(fold, target))
    }

    /// Goes through the values of one row's part in the conditions that tie rows together.
    pub(super) fn by_cases(&mut self, fold: &Fold, target: Row) -> Planned<Value> {
        let Fold { select, kind, argument } = fold;
        let is_window = |term: &Scalar| {
            let dates: Vec<Scalar> = term.columns().into_iter().map(Scalar::from).collect();
            matches!(&dates[..], [a, b] if dates.iter().all(|date| self.form.date_of(date).is_some()) && difference(term, a, b).is_some())
        };
        let mut ties: Vec<_> = select
            .filter
            .iter()
            .filter(|term| self.form.free(term).len() > 1 && !is_window(term))
            .cloned()
            .collect();
        ties.extend((self.form.free(argument).len() > 1).then(|| argument.clone()));
        if matches!(kind, Kind::First | Kind::Last) {
            return Err(NoRule);
        }
        let cases = self.cases(&ties, &select.filter)?;
        let parts: Vec<_> =
            cases.iter().map(|case| (case.narrow(select, &self.form), case.apply(argument))).collect();
        let ty = if *kind == Kind::Exists { Type::Boolean } else { argument.ty() };
        self.try_out(&parts, |planner, part| {
            let sample = planner.form.fold_all(*kind, ty, vec![part.clone()]);
            Ok(planner.value_at(target, &sample)?.wires())
        })?;
        let mut whole = self.form.fold_all(*kind, ty, parts);
        match *kind {
            Kind::CountTo(cap) => whole = self.capped(whole, cap),
            Kind::Exists => whole = is_true(whole),
            _ => {}
        }
        self.value_at(target, &whole)
    }
}
