//! A relational tree to the logical form: a union of [`Branch`]es.

mod across_keys;
mod apart;
mod first_of_sets;
mod first_pair;
mod groups;
mod joins;
mod joins_across_keys;
mod key_counts;
mod matched_rows;
mod one_match;
mod output;
mod partitions;
mod split;
mod weights;
mod windows_over_pairs;

use std::collections::BTreeMap;
use std::rc::Rc;

use trefoil_gates::Checkpoint;
use trefoil_operators::Value;
use trefoil_sql::{ColumnId, ColumnSet, Comparison, Rel, Scalar, SharedRel, Type, WindowFunction};

use super::logical::failures;
use super::logical::form::{Definition, Form, Row, Select, Window};
use super::logical::scalars::{size, unguarded};
use super::logical::thresholds::as_existence;
use super::optimizer::{Candidate, Memo, Optimizer};
use super::physical::Relation;
use super::{Crossing, Obstacle, Planned, Scans};
use crate::demand::Demand;
use crate::key_numbers::is_token;
use crate::search::{Part, Search, Wanted};
use weights::Weights;

/// More branches than this cost more than a sort.
pub const MAX_BRANCHES: usize = 600;
/// Writing columns out in terms of each other can double an expression at each level of a query.
const LARGEST_EXPRESSION: usize = 20_000;
/// Rules cannot see into a column, so only an expression of more nodes than this is made one.
const LARGEST_UNNAMED: usize = 500;

/// Some of a relation's rows: one for each combination of `select`.
#[derive(Clone, Debug, Default)]
pub struct Branch {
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

    /// The same rows, with NULL in all columns but those `read`.
    pub fn with_only(mut self, read: &ColumnSet) -> Branch {
        for (id, value) in self.columns.iter_mut().filter(|(id, _)| !read.contains(id)) {
            *value = Scalar::null(id.ty());
        }
        self
    }

    /// The same rows, with more columns.
    pub fn with(mut self, columns: impl IntoIterator<Item = (ColumnId, Scalar)>) -> Branch {
        self.columns.extend(columns);
        self
    }
}

/// The translation of one relation over one timeline.
pub struct Translator<'l, 'a> {
    /// For the subqueries of one row, which are planned by themselves.
    search: &'l mut Search<'a>,
    crossing: &'l mut Crossing,
    pub form: Form,
    memo: Memo<'a>,
    /// The columns of those subqueries, and their plans.
    parameters: Vec<Value>,
    inputs: Vec<Rc<Part>>,
    /// The rows of each shared relation that has been translated.
    shared: BTreeMap<usize, Planned<Vec<Branch>>>,
    /// The rows that ask for the matches in hand, if those are a subquery's or an outer join's.
    asking: Select,
    /// The columns that the groups of the result are made from. It costs least to gather a join at their rows.
    grouped_by: ColumnSet,
    /// Whether a group of several keys' rows may be stood for by its first row, as on the far side of a join.
    groups_across_keys: bool,
    /// The folds that read a column of the one row of any key that can match.
    only_matches: ColumnSet,
    weights: Weights,
}

impl<'l, 'a> Translator<'l, 'a> {
    /// A translator for the timeline of the first table that `rel` reads.
    pub fn new(search: &'l mut Search<'a>, rel: &Rel, crossing: &'l mut Crossing) -> Planned<Self> {
        let table = &search.lowering.schema.tables[first_table(rel).ok_or(Obstacle::NoIndex(None))?];
        let memo = Memo::new(search, table.table_group, rel)
            .ok_or_else(|| Obstacle::NoIndex(Some(table.name.clone())))?;
        let form = Form::new(search.lowering.ids.clone(), memo.storage());
        Ok(Translator {
            search,
            crossing,
            inputs: Vec::new(),
            form,
            memo,
            parameters: Vec::new(),
            shared: BTreeMap::new(),
            asking: Select::default(),
            grouped_by: ColumnSet::new(),
            groups_across_keys: false,
            only_matches: ColumnSet::new(),
            weights: Weights::Needed,
        })
    }

    /// The physical plan for `rel`.
    pub fn plan(mut self, rel: &Rel, wanted: &Wanted) -> Planned<Scans> {
        let root = self.root(rel, wanted);
        let (plan, in_scratch) = self.memo.into_plan(root, self.search)?;
        Ok(Scans { plan, parameters: self.parameters, inputs: self.inputs, in_scratch })
    }

    /// Whether the timeline may be moved into another order for a join or a group that is not within a key.
    fn may_cross_keys(&mut self) -> bool {
        if *self.crossing == Crossing::Forbidden {
            *self.crossing = Crossing::Refused;
        }
        *self.crossing == Crossing::Allowed
    }

    fn root(&mut self, rel: &Rel, wanted: &Wanted) -> Planned<Relation> {
        let start = self.memo.checkpoint();
        let mut best = self.with_or_without_weights(rel, wanted)?;
        let may_share_any = self.memo.may_share_a_sort(&mut best);
        if may_share_any || self.memo.may_share_a_counting_sort() {
            self.memo.start_over_with_sorts(start, may_share_any);
            best = self.with_sorts_if_cheaper(start, best, rel, wanted);
            self.memo.pay_for(&mut best)?;
        }
        Ok(best.root)
    }

    /// Plans the relation again, sorting wherever scans are expensive. No one of them may pay for the sort that
    /// all can share.
    fn with_sorts_if_cheaper(
        &mut self,
        start: Checkpoint,
        mut by_scans: Candidate,
        rel: &Rel,
        wanted: &Wanted,
    ) -> Candidate {
        let Ok((of_scans, both_sort)) = self.optimizer().cost_of(&mut by_scans) else { return by_scans };
        let by_sorting = self.relation(rel, wanted);
        self.memo.roll_back(start);
        let Ok(mut by_sorting) = by_sorting.map(Candidate::from) else { return by_scans };
        let mut o = self.optimizer();
        let wins = o
            .cost_of(&mut by_sorting)
            .is_ok_and(|(of_sort, _)| o.does_sort_win(of_sort, of_scans, both_sort));
        if wins { by_sorting } else { by_scans }
    }

    /// The optimizer, at work on the whole timeline.
    pub fn optimizer(&mut self) -> Optimizer<'_, 'a> {
        self.memo.reserve(&self.search.lowering.ids);
        Optimizer::new(&mut self.form, &mut self.memo)
    }

    /// The rows of `rel`, each of which belongs to one key, as far as the `demand` goes.
    pub fn translate(&mut self, rel: &Rel, demand: &Demand) -> Planned<Vec<Branch>> {
        let below = demand.below(rel);
        let branches = match rel {
            Rel::Scan { table, columns } => vec![self.scan(*table, columns)?],
            Rel::Shared { source, columns } => self.shared(source, columns)?,
            Rel::Filter { input, predicate } if !matches!(**input, Rel::Join { .. }) => {
                let input = match &**input {
                    Rel::Window { .. } => self.windows(input, &below, predicate)?,
                    _ => self.translate(input, &below)?,
                };
                self.filter(input, predicate)
            }
            Rel::Filter { .. } | Rel::Join { .. } => self.join(rel, demand)?,
            Rel::Project { input, columns } => {
                for (id, value) in columns {
                    if self.grouped_by.contains(id) {
                        self.grouped_by.extend(value.columns());
                    }
                }
                self.translate(input, &below)?.into_iter().map(|branch| branch.project(columns)).collect()
            }
            Rel::Aggregate { input, keys, aggregates } => {
                let input = self.translate(input, &below)?;
                if demand.skips(rel) {
                    self.distinct_if_free(input, keys, demand)?
                } else {
                    self.group(input, keys, aggregates)?
                }
            }
            Rel::Window { .. } => self.windows(rel, demand, &Scalar::TRUE)?,
            Rel::UnionAll { inputs, columns } => self.union(inputs, columns, &below)?,
            Rel::Sort { input, offset: 0, limit: None, .. } => self.translate(input, demand)?,
            Rel::Values { rows, .. } if rows.is_empty() => Vec::new(),
            Rel::Sort { .. } | Rel::Values { .. } => return Err(Obstacle::Subrelation),
        };
        let branches: Vec<Branch> =
            branches.into_iter().map(|branch| self.with_large_parts_named(branch)).collect();
        let is_small =
            |branch: &Branch| branch.columns.values().all(|value| size(value) <= LARGEST_EXPRESSION);
        if branches.len() > MAX_BRANCHES || !branches.iter().all(is_small) {
            return Err(Obstacle::TooExpensive);
        }
        Ok(branches)
    }

    /// The branch with a column in place of each large expression, so that later steps do not copy it.
    fn with_large_parts_named(&mut self, mut branch: Branch) -> Branch {
        for value in branch.select.filter.iter_mut().chain(branch.columns.values_mut()) {
            if size(value) > LARGEST_UNNAMED && !value.can_fail() {
                *value = match Vec::from_iter(self.form.free(value))[..] {
                    [] => self.form.define(Definition::OfKey(value.clone()), value.ty()),
                    [row] => self.form.name(row, value.clone()).into(),
                    _ => continue,
                };
            }
        }
        branch
    }

    fn scan(&mut self, table: usize, columns: &[(ColumnId, usize)]) -> Planned<Branch> {
        let described = &self.search.lowering.schema.tables[table];
        if described.table_group != self.memo.table_group() {
            let has_stored = self
                .search
                .lowering
                .options
                .tables
                .has_timeline(described.table_group.max(self.memo.table_group()));
            return Err(if has_stored {
                Obstacle::StoredTable
            } else {
                Obstacle::OtherTimeline(described.name.clone())
            });
        }
        let row = self.form.new_row_of(table);
        let mut branch = Branch { select: Select::of(row, Vec::new()), columns: BTreeMap::new() };
        for &(id, column) in columns {
            let definition = match Some(column) {
                _ if self.search.lowering.numbers_keys
                    && is_token(self.search.lowering.schema, table, columns, id) =>
                {
                    Definition::Token
                }
                place if place == described.key_column => Definition::Key,
                // The rules count the days between two dates, which a text or a fraction does not have.
                place if place == described.order_column && matches!(id.ty(), Type::Date | Type::Integer) => {
                    Definition::Date(row)
                }
                _ => {
                    Definition::Stored { row, table, column, is_nullable: described.columns[column].nullable }
                }
            };
            let value = self.form.define(definition, id.ty());
            if value.ty() != id.ty() {
                return Err(Obstacle::OtherTimeline(described.name.clone()));
            }
            branch.columns.insert(id, value);
        }
        Ok(branch)
    }

    /// One more use of a shared relation, which is translated once. Each use has a row variable of its own.
    fn shared(&mut self, source: &SharedRel, columns: &[(ColumnId, ColumnId)]) -> Planned<Vec<Branch>> {
        if !self.shared.contains_key(&source.number) {
            let branches = self.translate(&source.rel, &Demand::all_rows(source.outputs.clone()));
            self.shared.insert(source.number, branches);
        }
        let columns: Vec<_> = columns.iter().map(|&(id, own)| (id, own.into())).collect();
        let mut branches = Vec::new();
        for branch in self.shared[&source.number].clone()? {
            let mut branch = branch.project(&columns);
            if !branch.select.rows.is_empty() {
                let row = branch.select.only_row().ok_or(Obstacle::ListsPairs)?;
                let own = self.form.new_subset(row, branch.select.filter);
                branch.select = Select::of(own, Vec::new());
                branch
                    .columns
                    .values_mut()
                    .for_each(|value| *value = self.form.moved(value.clone(), row, own));
            }
            branches.push(branch);
        }
        Ok(branches)
    }

    /// The rows for which `predicate` is true.
    pub fn filter(&mut self, branches: Vec<Branch>, predicate: &Scalar) -> Vec<Branch> {
        let filter = |branch: Branch| {
            let condition = self.with_safe_parts_named(branch.read(predicate));
            let condition = as_existence(&mut self.form, condition);
            let taken = self.taken(&branch.select);
            let terms = failures::terms_in_turn(&mut self.form, condition, &taken);
            self.restrict(branch, [Scalar::all(terms)])
        };
        branches.into_iter().filter_map(filter).collect()
    }

    /// The same condition, with a column for each part that only looks as if it could fail, as `MAKE_DATE(year, 1, 1)`
    /// does. Rules may move such a part, which they must not do with one that raises errors.
    fn with_safe_parts_named(&mut self, scalar: Scalar) -> Scalar {
        if !scalar.can_fail() {
            return scalar;
        }
        let scalar = scalar.map_children(&mut |child| self.with_safe_parts_named(child));
        match Vec::from_iter(self.form.free(&scalar))[..] {
            [row] if scalar.can_fail_itself() && self.optimizer().never_fails(row, &scalar) => {
                self.form.name(row, scalar).into()
            }
            _ => scalar,
        }
    }

    /// [`Branch::read`], for a value that is to be computed in the branch's rows. It raises no error in any others.
    pub fn evaluate(&mut self, branch: &Branch, scalar: &Scalar) -> Scalar {
        let (taken, mut value) = (self.taken(&branch.select), branch.read(scalar));
        if self.form.free(&value).len() > 1 {
            value = self.with_safe_parts_named(value);
        }
        failures::only_where(&mut self.form, value, &taken)
    }

    /// The combinations of `select`, each with the rows that ask for it.
    fn taken(&self, select: &Select) -> Select {
        let mut taken = self.asking.and(select.filter.iter().cloned());
        taken.rows.extend(self.form.free_in(&select.filter).union(&select.rows));
        taken
    }

    /// Does `work` on the matches of the rows of `branch`.
    fn asked_by<T>(&mut self, branch: &Branch, work: impl FnOnce(&mut Self) -> T) -> T {
        let outer = std::mem::replace(&mut self.asking, branch.select.clone());
        let done = work(self);
        self.asking = outer;
        done
    }

    /// The branch with more conditions, in the normal form, unless they leave no row.
    pub fn restrict(&mut self, mut branch: Branch, more: impl IntoIterator<Item = Scalar>) -> Option<Branch> {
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
            // Whichever of a day's rows comes first, the date is the same, and ties are expensive to break.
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

    fn union(
        &mut self,
        inputs: &[Rel],
        columns: &[(ColumnId, Vec<ColumnId>)],
        demand: &Demand,
    ) -> Planned<Vec<Branch>> {
        let mut branches = Vec::new();
        for (place, input) in inputs.iter().enumerate() {
            let sources: Vec<_> = columns.iter().map(|(id, sources)| (*id, sources[place].into())).collect();
            branches
                .extend(self.translate(input, demand)?.into_iter().map(|branch| branch.project(&sources)));
        }
        Ok(branches)
    }

    /// Whether `column` is the key in all of the branch's rows.
    pub fn is_key(&self, branch: &Branch, column: &Scalar) -> bool {
        let (guard, value) = unguarded(branch.read(column));
        self.form.definition_of(&value) == Some(&Definition::Key)
            && self.form.conjuncts(guard).iter().all(|term| branch.select.filter.contains(term))
    }

    /// Whether one of `columns` is the key in all rows.
    pub fn has_key(&self, branches: &[Branch], columns: &[ColumnId]) -> bool {
        columns.iter().any(|&column| branches.iter().all(|branch| self.is_key(branch, &column.into())))
    }
}

fn first_table(rel: &Rel) -> Option<usize> {
    match rel {
        Rel::Scan { table, .. } => Some(*table),
        Rel::Shared { source, .. } => first_table(&source.rel),
        _ => rel.inputs().into_iter().find_map(first_table),
    }
}
