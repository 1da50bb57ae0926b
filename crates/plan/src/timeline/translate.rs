//! A relational tree to the normal form: a union of [`Branch`]es.

use std::collections::BTreeMap;

use trefoil_operators::dated::Interval;
use trefoil_sql::{
    Bound, ColumnId, ColumnSet, Comparison, Frame, FrameUnit, Rel, Scalar, SortKey, Type, WindowFunction,
};

use super::form::{Definition, Ordering, Row, Select, Window};
use super::linear::difference_in;
use super::scalars::unguarded;
use super::{NoRule, Planned, Planner};

/// More branches than this cost more than a sort.
pub(super) const MOST_BRANCHES: usize = 600;

/// Some of a relation's rows: one for each combination of `select`.
#[derive(Clone, Debug, Default)]
pub(super) struct Branch {
    pub select: Select,
    pub columns: BTreeMap<ColumnId, Scalar>,
}

impl Branch {
    /// An expression over the relation's columns, in the normal form.
    pub fn read(&self, scalar: &Scalar) -> Scalar {
        scalar.clone().substitute(&|column| Some(self.columns[&column].clone()))
    }

    /// The same rows with just these columns.
    pub fn project(self, columns: &[(ColumnId, Scalar)]) -> Branch {
        let columns = columns.iter().map(|(id, value)| (*id, self.read(value))).collect();
        Branch { select: self.select, columns }
    }

    /// The same rows, with more columns.
    pub fn with(mut self, columns: impl IntoIterator<Item = (ColumnId, Scalar)>) -> Branch {
        self.columns.extend(columns);
        self
    }
}

impl Planner<'_, '_> {
    /// The rows of `rel`, each of which belongs to one key. Only the columns `needed` must be right.
    pub(super) fn translate(&mut self, rel: &Rel, needed: &ColumnSet) -> Planned<Vec<Branch>> {
        let below = needed | &rel.columns_read();
        let branches = match rel {
            Rel::Scan { table, columns } => vec![self.scan(*table, columns)?],
            Rel::Filter { input, predicate } if !matches!(**input, Rel::Join { .. }) => {
                let input = self.translate(input, &below)?;
                self.filter(input, predicate)
            }
            Rel::Filter { .. } | Rel::Join { .. } => self.join(rel, needed)?,
            Rel::Project { input, columns } => {
                let read = columns
                    .iter()
                    .filter(|(id, _)| needed.contains(id))
                    .flat_map(|(_, value)| value.columns());
                self.translate(input, &read.collect())?
                    .into_iter()
                    .map(|branch| branch.project(columns))
                    .collect()
            }
            Rel::Aggregate { input, keys, aggregates } => {
                let input = self.translate(input, &rel.columns_read())?;
                self.group(input, keys, aggregates)?
            }
            Rel::Window { input, partition, order, functions } => {
                let arguments = functions.iter().flat_map(|(_, function)| function.scalars());
                let mut seen = needed & &input.columns();
                seen.extend(arguments.flat_map(Scalar::columns));
                let input = self.translate(input, &below)?;
                self.windows(input, partition, order, functions, &seen)?
            }
            Rel::UnionAll { inputs, columns } => self.union(inputs, columns)?,
            Rel::Sort { input, offset: 0, limit: None, .. } => self.translate(input, needed)?,
            Rel::Sort { .. } | Rel::Values { .. } => return Err(NoRule),
        };
        if branches.len() > MOST_BRANCHES { Err(NoRule) } else { Ok(branches) }
    }

    fn scan(&mut self, table: usize, columns: &[(ColumnId, usize)]) -> Planned<Branch> {
        let described = &self.lowering.schema.tables[table];
        if described.family != self.family {
            return Err(NoRule);
        }
        let (seat, most_rows) = (self.timeline.seat_of(table), self.lowering.sizes.table_rows[table]);
        let row = self
            .form
            .new_row(seat, most_rows, |form, row| form.define(Definition::Tag { row, table }, Type::Boolean));
        let mut branch = Branch { select: Select::of(row, Vec::new()), columns: BTreeMap::new() };
        for &(id, column) in columns {
            let definition = match Some(column) {
                place if place == described.key_column => Definition::Key,
                place if place == described.order_column => Definition::Date(row),
                _ => Definition::Stored { row, table, column },
            };
            let value = self.form.define(definition, id.ty());
            if value.ty() != id.ty() {
                return Err(NoRule);
            }
            branch.columns.insert(id, value);
        }
        Ok(branch)
    }

    /// The rows for which `predicate` is true.
    pub(super) fn filter(&mut self, branches: Vec<Branch>, predicate: &Scalar) -> Vec<Branch> {
        let filter = |branch: Branch| {
            let condition = branch.read(predicate);
            self.restrict(branch, [condition])
        };
        branches.into_iter().filter_map(filter).collect()
    }

    /// The branch with more conditions, in the normal form, unless they leave no row.
    pub(super) fn restrict(
        &mut self,
        mut branch: Branch,
        more: impl IntoIterator<Item = Scalar>,
    ) -> Option<Branch> {
        branch.select.filter = self.form.conjuncts(branch.select.and(more).filter);
        while let Some((term, window)) = self.one_per_key(&branch.select) {
            branch = self.single_out(branch, term, window);
        }
        (!branch.select.filter.contains(&Scalar::FALSE)).then_some(branch)
    }

    /// A condition such as `ROW_NUMBER() = 2`, which at most one row of a key meets, and its window.
    fn one_per_key(&self, select: &Select) -> Option<(Scalar, Window)> {
        select.filter.iter().find_map(|term| {
            let Scalar::Compare(comparison, number, bound) = term else { return None };
            let Definition::Window(window) = self.form.definition_of(number)? else { return None };
            let bound = match (comparison, bound.as_number()?) {
                (Comparison::Eq, bound) => bound,
                (Comparison::Le, 1) | (Comparison::Lt, 2) => 1,
                _ => return None,
            };
            let is_numbered = window.function == WindowFunction::RowNumber && window.partition.is_empty();
            let term = (term.clone(), window.clone());
            (bound >= 1 && is_numbered && select.rows.contains(&window.row)).then_some(term)
        })
    }

    /// Turns the row that `term` singles out into a pick, so that its columns belong to the key.
    fn single_out(&mut self, branch: Branch, term: Scalar, window: Window) -> Branch {
        let row = window.row;
        let is_own = |term: &Scalar| self.form.reads(term, row) && self.form.reads_only(term, row);
        let (own, others): (Vec<_>, Vec<_>) = branch.select.filter.iter().cloned().partition(is_own);
        let is_first = matches!(&term, Scalar::Compare(how, _, bound) if *how != Comparison::Eq || bound.as_number() == Some(1));
        let (pick, dated) = if is_first && own.iter().all(|own| *own == term || window.filter.contains(own)) {
            // Whichever of a day's rows comes first, the date is the same, and ties are dear to break.
            let by_date = window.order.iter().position(|key| self.form.date_of(&key.value).is_some());
            let enough = window.order[..by_date.map_or(window.order.len(), |place| place + 1)].to_vec();
            (
                self.form.first_by(row, window.filter.clone(), window.order),
                self.form.first_by(row, window.filter, enough),
            )
        } else {
            let pick = self.form.new_pick(row, own, None);
            (pick, pick)
        };
        let mut filter = self.form.range(pick).presence.clone().expect("a pick has a presence");
        filter.extend(others.into_iter().map(|term| self.of_key(term, row, pick, dated)));
        let columns = branch
            .columns
            .into_iter()
            .map(|(id, value)| (id, self.of_key(value, row, pick, dated)))
            .collect();
        Branch { select: Select { rows: branch.select.given(row).rows, filter }, columns }
    }

    /// An expression about `row`, said of the key whose `pick` it is. `dated` has the same date.
    fn of_key(&mut self, scalar: Scalar, row: Row, pick: Row, dated: Row) -> Scalar {
        if scalar.as_column().is_none() {
            return scalar.map_children(&mut |child| self.of_key(child, row, pick, dated));
        }
        let pick = if self.form.date_of(&scalar).is_some() { dated } else { pick };
        let moved = self.form.moved(scalar, row, pick);
        self.form.picked(moved, pick)
    }

    fn union(&mut self, inputs: &[Rel], columns: &[(ColumnId, Vec<ColumnId>)]) -> Planned<Vec<Branch>> {
        let mut branches = Vec::new();
        for (place, input) in inputs.iter().enumerate() {
            let sources: Vec<_> = columns.iter().map(|(id, sources)| (*id, sources[place].into())).collect();
            let needed = columns.iter().map(|(_, sources)| sources[place]).collect();
            branches
                .extend(self.translate(input, &needed)?.into_iter().map(|branch| branch.project(&sources)));
        }
        Ok(branches)
    }

    /// Whether `column` is the key in all of the branch's rows.
    pub(super) fn is_key(&self, branch: &Branch, column: &Scalar) -> bool {
        let (guard, value) = unguarded(branch.read(column));
        self.form.definition_of(&value) == Some(&Definition::Key)
            && self.form.conjuncts(guard).iter().all(|term| branch.select.filter.contains(term))
    }

    /// Whether one of `columns` is the key in all rows.
    pub(super) fn has_key(&self, branches: &[Branch], columns: &[ColumnId]) -> bool {
        columns.iter().any(|&column| branches.iter().all(|branch| self.is_key(branch, &column.into())))
    }

    /// Window functions. `seen` are the input's columns that anything reads beside the order.
    fn windows(
        &mut self,
        branches: Vec<Branch>,
        partition: &[ColumnId],
        order: &[SortKey],
        functions: &[(ColumnId, WindowFunction)],
        seen: &ColumnSet,
    ) -> Planned<Vec<Branch>> {
        if branches.is_empty() {
            return Ok(branches);
        }
        if !self.has_key(&branches, partition) {
            return Err(NoRule);
        }
        let (row, branch) = self.side_by_side(branches)?;
        let partition: Vec<_> = partition.iter().map(|column| branch.columns[column].clone()).collect();
        let ordering = |key: &SortKey| Ordering {
            value: branch.columns[&key.column].clone(),
            descending: key.descending,
            nulls_first: key.nulls_first,
        };
        let mut order: Vec<_> = order.iter().map(ordering).collect();
        if functions.iter().all(|(_, function)| ignores_peers(function)) {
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
            let mut function = function.clone();
            function.scalars_mut().into_iter().for_each(|scalar| *scalar = branch.read(scalar));
            columns.push((
                *id,
                self.form.window(row, &branch.select.filter, partition.clone(), order.clone(), function),
            ));
        }
        Ok(vec![branch.with(columns)])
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
        WindowFunction::RowNumber | WindowFunction::Shift { .. } => true,
        WindowFunction::Rank | WindowFunction::DenseRank => false,
        WindowFunction::FirstValue(_, frame)
        | WindowFunction::LastValue(_, frame)
        | WindowFunction::Aggregate(_, frame) => {
            frame.unit == FrameUnit::Rows || [frame.start, frame.end] == [Bound::Unbounded; 2]
        }
    }
}
