//! Window functions whose partitions lie within a key, in the normal form.

use trefoil_operators::dated::Interval;
use trefoil_sql::{
    Bound, ColumnId, ColumnSet, Comparison, Frame, FrameUnit, Rel, Scalar, SortKey, Type, WindowFunction,
};

use super::{Branch, Translator};
use crate::demand::Demand;
use crate::timeline::logical::form::{Ordering, Row, Select};
use crate::timeline::logical::layers::{Overlay, common, overlay};
use crate::timeline::logical::linear::difference_in;
use crate::timeline::logical::scalars::guarded;
use crate::timeline::rules::skip_peers::rejects_peers;
use crate::timeline::{Obstacle, Planned};

/// What is asked of a window node.
#[derive(Clone, Copy)]
pub(super) struct WindowRows<'r> {
    pub rel: &'r Rel,
    /// The columns that are read of it, and those that are read of its input.
    pub needed: &'r ColumnSet,
    pub read: &'r ColumnSet,
    /// Only the rows for which this is true are kept.
    pub wanted: &'r Scalar,
}

impl Translator<'_, '_> {
    /// The rows of a window node. The `demand` is for those for which `wanted` is true.
    pub fn windows(&mut self, rel: &Rel, demand: &Demand, wanted: &Scalar) -> Planned<Vec<Branch>> {
        let Rel::Window { input, partition, functions, .. } = rel else {
            unreachable!("the caller has matched a window")
        };
        if functions.iter().any(|(_, function)| matches!(function, WindowFunction::Adjustment(_))) {
            return Err(Obstacle::WindowOffKey);
        }
        let (needed, below) = (&demand.columns, demand.below_window(rel, wanted));
        let (mut branches, read) = (self.translate(input, &below)?, below.columns);
        if !below.counts_rows {
            branches = branches.into_iter().map(|branch| self.without_repeats(branch, &read)).collect();
            branches = self.without_overlaps(branches, &read);
        }
        if branches.is_empty() {
            return Ok(branches);
        }
        if !self.has_key(&branches, partition) {
            return self.across_keys(branches, rel, needed);
        }
        let rows = WindowRows { rel, needed, read: &read, wanted };
        self.within_keys(branches.clone(), rows).or_else(|obstacle| match obstacle {
            Obstacle::ListsPairs => self.window_over_pairs(branches, rows),
            _ => Err(obstacle),
        })
    }

    /// The same, given the rows of its input, if the key is among the columns that it partitions by.
    pub(super) fn within_keys(
        &mut self,
        mut branches: Vec<Branch>,
        rows: WindowRows<'_>,
    ) -> Planned<Vec<Branch>> {
        let WindowRows { rel: Rel::Window { partition, order, functions, .. }, needed, read, wanted } = rows
        else {
            unreachable!("the caller has matched a window")
        };
        let number =
            if let [(number, WindowFunction::RowNumber)] = functions[..] { Some(number) } else { None };
        let is_one = |number: ColumnId| Scalar::from(number).compare(Comparison::Eq, Scalar::integer(1));
        let first = number.filter(|&number| wanted.conjuncts().contains(&is_one(number)));
        if first.is_some() {
            branches = self.candidates_for_first(branches, partition, order, read);
        }
        if let [only] = &branches[..]
            && only.select.rows.is_empty()
        {
            return self.over_one_row(only, functions).map(|branch| vec![branch]);
        }
        if let Some(number) = first
            && branches.iter().all(|branch| partition.iter().all(|id| self.is_key(branch, &(*id).into())))
            && let sets = self.disjoint_sets(branches.clone())
            && sets.len() > 1
        {
            let firsts = self.first_of_sets(sets, partition, order, read)?;
            return Ok(firsts.into_iter().map(|first| first.with([(number, Scalar::integer(1))])).collect());
        }
        let mut seen = needed & read;
        seen.extend(functions.iter().flat_map(|(_, function)| function.scalars()).flat_map(Scalar::columns));
        // A duplicate is a peer of its twin. If only rows that see no peer are wanted, DISTINCT makes no difference.
        if let [branch] = &branches[..]
            && let Some(all) = self.with_daily_duplicates(branch)
            && let Ok(all) = self.functions_over(vec![all], partition, order, functions, &seen)
        {
            let columns: Vec<Scalar> = functions.iter().map(|(id, _)| all[0].columns[id].clone()).collect();
            let condition = all[0].read(wanted);
            if self.optimizer().with_context(|cx| rejects_peers(cx, &condition, &columns)) {
                return Ok(all);
            }
        }
        self.functions_over(branches, partition, order, functions, &seen)
    }

    /// Fewer rows, or rows of fewer variables, among which each partition has the same first.
    fn candidates_for_first(
        &mut self,
        branches: Vec<Branch>,
        partition: &[ColumnId],
        order: &[SortKey],
        read: &ColumnSet,
    ) -> Vec<Branch> {
        if let [pairs] = &branches[..]
            && pairs.select.rows.len() > 1
            && let Some(rows) = self.first_pair(pairs, partition, order, read)
        {
            return vec![rows];
        }
        self.nearest_matches(&branches, partition, order, read).map_or(branches, |rows| vec![rows])
    }

    /// Window functions over a branch that has one row for each key at most.
    fn over_one_row(&mut self, branch: &Branch, functions: &[(ColumnId, WindowFunction)]) -> Planned<Branch> {
        let mut columns = Vec::new();
        for (id, function) in functions {
            let has_own_row = |frame: &Frame| match (frame.start, frame.end, frame.unit) {
                (Bound::Unbounded | Bound::Offset(..=0), Bound::Unbounded | Bound::Offset(0..), _) => {
                    Ok(true)
                }
                (.., FrameUnit::Rows) => Ok(false),
                _ => Err(Obstacle::WindowFrame),
            };
            let value = match function {
                WindowFunction::Adjustment(_) => unreachable!("no scan makes an adjustment"),
                WindowFunction::Tile { .. } => Scalar::integer(0),
                WindowFunction::RowNumber | WindowFunction::Rank | WindowFunction::DenseRank => {
                    Scalar::integer(1)
                }
                WindowFunction::Shift { argument, offset, default } => {
                    self.evaluate(branch, if *offset == 0 { argument } else { default })
                }
                WindowFunction::FirstValue(value, frame) | WindowFunction::LastValue(value, frame) => {
                    if has_own_row(frame)? {
                        self.evaluate(branch, value)
                    } else {
                        Scalar::null(id.ty())
                    }
                }
                WindowFunction::Aggregate(aggregate, frame) => {
                    let rows = Vec::from_iter(has_own_row(frame)?.then(|| branch.clone()));
                    self.aggregates(rows, &[(*id, aggregate.clone())])?.remove(0).1
                }
            };
            columns.push((*id, value));
        }
        Ok(branch.clone().with(columns))
    }

    /// If the branch is the distinct rows of each date, and has nothing but their values: all those rows.
    fn with_daily_duplicates(&self, branch: &Branch) -> Option<Branch> {
        let (groups, select) = self.form.before_distinct(&branch.select)?;
        let values: Vec<&Scalar> = groups.partition.iter().collect();
        let is_daily = values.iter().any(|value| self.form.date_of(value).is_some());
        let has_values_only =
            branch.columns.values().all(|value| self.form.follows_from(value, groups.row, &values));
        (is_daily && has_values_only && select.only_row().is_some())
            .then(|| Branch { select, ..branch.clone() })
    }

    /// If the columns `read` come from one row, that row once however many combinations it is in.
    pub(super) fn without_repeats(&mut self, mut branch: Branch, read: &ColumnSet) -> Branch {
        if let [row] = Vec::from_iter(self.form.free_in(read.iter().map(|id| &branch.columns[id])))[..]
            && !self.form.is_of_any_key(row)
        {
            branch = branch.with_only(read);
            branch.select = Select::of(row, self.form.exists(branch.select.given(row)));
        }
        branch
    }

    /// Branches that may hold the same row of the timeline as one, if that row has the same columns `read` in each.
    pub(super) fn without_overlaps(&mut self, branches: Vec<Branch>, read: &ColumnSet) -> Vec<Branch> {
        if self.disjoint_sets(branches.clone()).len() <= 1 {
            return branches;
        }
        match self.overlaid(&Vec::from_iter(branches.iter().map(|branch| branch.clone().with_only(read)))) {
            Some((_, one)) => vec![one],
            None => branches,
        }
    }

    /// `seen` are the input's columns that anything reads beside the order.
    fn functions_over(
        &mut self,
        branches: Vec<Branch>,
        partition: &[ColumnId],
        order: &[SortKey],
        functions: &[(ColumnId, WindowFunction)],
        seen: &ColumnSet,
    ) -> Planned<Vec<Branch>> {
        let (row, branch) = self.side_by_side(branches)?;
        let partition: Vec<_> =
            partition.iter().map(|&column| self.evaluate(&branch, &column.into())).collect();
        let mut order = self.orderings(&branch, order);
        if functions.iter().all(|(_, function)| ignores_peers(function)) {
            let of_number = |at| self.form.order_of_number(row, &partition, &order[..=at]);
            order = (0..order.len()).find_map(of_number).unwrap_or(order);
            let seen: Vec<_> = seen.iter().map(|column| &branch.columns[column]).collect();
            order.truncate(self.keys_that_matter(row, &partition, &order, &seen));
        }
        let mut columns = Vec::new();
        for (id, function) in functions {
            if let WindowFunction::Aggregate(aggregate, frame) = function
                && let Some(near) = self.near_in_time(row, &branch, &partition, &order, *frame)
            {
                columns.extend(self.aggregates(vec![near], &[(*id, aggregate.clone())])?);
                continue;
            }
            if partition.iter().all(|value| !self.form.reads(value, row))
                && let Some(value) = self.over_whole_key(row, &branch, &order, *id, function)
            {
                columns.push((*id, value));
                continue;
            }
            let function = self.evaluate_function(&branch, function);
            columns.push((
                *id,
                self.form.window(row, &branch.select.filter, partition.clone(), order.clone(), function),
            ));
        }
        Ok(vec![branch.with(columns)])
    }

    /// The keys of an order, in a branch's rows.
    pub(super) fn orderings(&mut self, branch: &Branch, order: &[SortKey]) -> Vec<Ordering> {
        let ordering = |&SortKey { column, descending, nulls_first }: &SortKey| Ordering {
            value: self.evaluate(branch, &column.into()),
            descending,
            nulls_first,
        };
        order.iter().map(ordering).collect()
    }

    /// [`Translator::evaluate`], for the arguments of a function.
    pub(super) fn evaluate_function(&mut self, branch: &Branch, function: &WindowFunction) -> WindowFunction {
        let mut function = function.clone();
        if let WindowFunction::Aggregate(call, _) = &mut function
            && call.argument.can_fail_unguarded()
        {
            call.argument = guarded(call.filter.conjuncts().to_vec(), call.argument.clone());
        }
        function.scalars_mut().into_iter().for_each(|scalar| *scalar = self.evaluate(branch, scalar));
        function
    }

    /// A function that is the same in all of a key's rows, as the GROUP BY or the pick that would also give it.
    fn over_whole_key(
        &mut self,
        row: Row,
        branch: &Branch,
        order: &[Ordering],
        id: ColumnId,
        function: &WindowFunction,
    ) -> Option<Scalar> {
        if function.scalars().into_iter().any(|scalar| branch.read(scalar).can_fail()) {
            return None;
        }
        match function {
            WindowFunction::Aggregate(aggregate, Frame::WHOLE) => {
                Some(self.aggregates(vec![branch.clone()], &[(id, aggregate.clone())]).ok()?.pop()?.1)
            }
            WindowFunction::FirstValue(
                argument,
                Frame { start: Bound::Unbounded, end: Bound::Unbounded | Bound::Offset(0..), .. },
            ) => {
                let pick = self.form.first_by(row, branch.select.filter.clone(), order.to_vec());
                let value = self.form.moved(branch.read(argument), row, pick);
                Some(self.form.picked(value, pick))
            }
            // Rows that tie have one value, so it does not matter which of them is the last.
            WindowFunction::LastValue(
                argument,
                frame @ Frame { start: Bound::Unbounded, end: Bound::Unbounded, .. },
            ) if self.form.follows_from(
                &branch.read(argument),
                row,
                &Vec::from_iter(order.iter().map(|key| &key.value)),
            ) =>
            {
                let reversed = |key: &Ordering| Ordering {
                    descending: !key.descending,
                    nulls_first: !key.nulls_first,
                    ..key.clone()
                };
                let first = WindowFunction::FirstValue(argument.clone(), *frame);
                self.over_whole_key(row, branch, &Vec::from_iter(order.iter().map(reversed)), id, &first)
            }
            _ => None,
        }
    }

    /// The branches as one, each of whose rows is a row of the timeline.
    pub(super) fn side_by_side(&mut self, mut branches: Vec<Branch>) -> Planned<(Row, Branch)> {
        if let [only] = &branches[..]
            && let Some(row) = only.select.only_row()
        {
            return Ok((row, branches.remove(0)));
        }
        let (overlay, joined) = self
            .overlaid(&branches)
            .filter(|(overlay, _)| overlay.is_disjoint())
            .ok_or(Obstacle::ListsPairs)?;
        Ok((overlay.row, joined))
    }

    /// Each row of the timeline that is in any of the branches, once. `None` if it may have other values in another.
    pub(super) fn overlaid(&mut self, branches: &[Branch]) -> Option<(Overlay, Branch)> {
        let parts =
            branches.iter().map(|branch| Some((branch.select.only_row()?, &branch.select.filter[..])));
        let overlay = overlay(&mut self.form, parts.collect::<Option<_>>()?);
        let mut joined = Branch { select: Select::of(overlay.row, Vec::new()), ..Branch::default() };
        for &id in branches[0].columns.keys() {
            let values = branches.iter().map(|branch| branch.columns[&id].clone()).collect();
            joined.columns.insert(id, common(&mut self.form, &overlay, values)?);
        }
        Some((overlay, joined))
    }

    /// If a frame is a range of days, its rows as those of a self-join.
    fn near_in_time(
        &mut self,
        row: Row,
        branch: &Branch,
        partition: &[Scalar],
        order: &[Ordering],
        frame: Frame,
    ) -> Option<Branch> {
        let offset = |bound| if let Bound::Offset(days) = bound { Some(i128::from(days)) } else { None };
        let days = Interval { low: offset(frame.start), high: offset(frame.end) };
        let [key] = order else { return None };
        let has_offset = [days.low, days.high].iter().flatten().any(|&days| days != 0);
        if frame.unit != FrameUnit::Range
            || !has_offset
            || !matches!(key.value.ty(), Type::Date | Type::Integer)
            || self.form.date_of(&key.value).is_none()
            || self.form.is_date_nullable
        {
            return None;
        }
        let other = self.form.new_subset(row, branch.select.filter.clone());
        let mut moved = |value: &Scalar| self.form.moved(value.clone(), row, other);
        let mut filter =
            difference_in(if key.descending { days.negated() } else { days }, &moved(&key.value), &key.value);
        filter.extend(
            partition.iter().map(|value| moved(value).compare(Comparison::NotDistinct, value.clone())),
        );
        let columns = branch.columns.iter().map(|(id, value)| (*id, moved(value))).collect();
        Some(Branch { select: Select::of(other, filter), columns })
    }

    /// How many keys of `order` it takes until rows that still tie look alike in all that is `seen`.
    fn keys_that_matter(
        &self,
        row: Row,
        partition: &[Scalar],
        order: &[Ordering],
        seen: &[&Scalar],
    ) -> usize {
        let are_alike = |&keys: &usize| {
            let same: Vec<_> = partition.iter().chain(order[..keys].iter().map(|key| &key.value)).collect();
            seen.iter().all(|value| self.form.follows_from(value, row, &same))
        };
        (1..order.len()).find(are_alike).unwrap_or(order.len())
    }
}

/// Whether the function gives the same whichever rows of the order count as tied.
fn ignores_peers(function: &WindowFunction) -> bool {
    match function {
        WindowFunction::Adjustment(_) => unreachable!("no scan makes an adjustment"),
        WindowFunction::RowNumber | WindowFunction::Tile { .. } | WindowFunction::Shift { .. } => true,
        WindowFunction::Rank | WindowFunction::DenseRank => false,
        WindowFunction::FirstValue(_, frame)
        | WindowFunction::LastValue(_, frame)
        | WindowFunction::Aggregate(_, frame) => {
            frame.unit == FrameUnit::Rows || [frame.start, frame.end] == [Bound::Unbounded; 2]
        }
    }
}
