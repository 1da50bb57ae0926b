//! Joins in which each row is *assumed* to match one other at most, as an event lies in one observation period.
//!
//! Nothing makes that so, and no answer rests on it: the plan also computes where it fails, and that is an error like a
//! join with too many rows. The query must ask for this, by `SET join_matches = 'single'`.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_sql::{ColumnId, ColumnSet, Comparison, Scalar, WindowFunction};

use super::identity::Identity;
use super::period_bounds::PeriodBound;
use super::{Branch, Translator};
use crate::timeline::Planned;
use crate::timeline::logical::form::{Kind, Row, Rows, Select};
use crate::timeline::logical::layers::{AccessPath, Layer};
use crate::timeline::logical::linear::difference;
use crate::timeline::logical::parts::Parts;
use crate::timeline::logical::scalars::replaced;
use crate::timeline::physical::{NodeId, Relation};

/// What one translation has assumed so far.
#[derive(Default)]
pub struct Assumptions {
    /// Rows, and conditions on them, that are taken to be true of none.
    pub violations: Vec<(Row, Vec<Scalar>)>,
    /// The tables whose first column is taken to name their rows.
    checked_names: BTreeSet<usize>,
    /// The columns that are a bound of a period that holds their row's date.
    pub period_bounds: BTreeMap<ColumnId, PeriodBound>,
    /// Variables whose rows are eras, and so are unlikely to overlap.
    pub eras: Rows,
}

impl Translator<'_, '_> {
    pub(super) fn may_assume(&self) -> bool {
        self.lowering.options.may_assume_single_matches()
    }

    /// Whether a column is likely to name its table's rows: it comes first, and is an identifier that is never NULL.
    pub(super) fn may_name_rows(&self, table: usize, column: usize) -> bool {
        let described = &self.lowering.schema.tables[table].columns[column];
        self.may_assume() && column == 0 && !described.nullable && described.may_identify()
    }

    /// Has the plan check that no two rows of a key share this identity, unless none can.
    pub(super) fn assume(&mut self, identity: &Identity) {
        let &Identity::Name { table, column } = identity else { return };
        if !self.assumptions.checked_names.insert(table) {
            return;
        }
        let id = self
            .lowering
            .ids
            .fresh(trefoil_sql::Type::of(self.lowering.schema.tables[table].columns[column].ty));
        let rows = self.scan(table, &[(id, column)]).expect("the table has been scanned");
        let row = rows.select.only_row().expect("a scan has one row");
        let name = vec![rows.columns[&id].clone()];
        let number = self.form.window(row, &[], name, Vec::new(), WindowFunction::RowNumber);
        self.assumptions.violations.push((row, vec![number.compare(Comparison::Gt, Scalar::integer(1))]));
    }

    /// The nodes that are true wherever an assumption fails.
    pub(super) fn plan_violations(&mut self) -> Planned<Vec<NodeId>> {
        let mut nodes = Vec::new();
        for (row, filter) in std::mem::take(&mut self.assumptions.violations) {
            let layer =
                Layer { row, path: AccessPath::Timeline, filter, keys: Vec::new(), terms: Vec::new() };
            let mut layers = vec![layer.clone()];
            layers.extend(
                self.optimizer()
                    .projections_for(&layer)
                    .into_iter()
                    .map(|path| Layer { path, ..layer.clone() }),
            );
            let cheapest = self.optimizer().cheapest_layer(layers, &[], &Parts::default())?;
            let Relation::Rows { valid, .. } = self.optimizer().layer(&cheapest, &[], &Parts::default())?
            else {
                unreachable!("a layer is rows")
            };
            nodes.push(valid);
        }
        Ok(nodes)
    }

    /// Where three rows are each related to both others, no scan can follow. If one is a period that holds the date of
    /// another, it is looked up there.
    pub(super) fn without_triangles(&mut self, mut branch: Branch) -> Branch {
        while self.may_assume() && branch.select.rows.len() > 1 {
            let related: Vec<Rows> = branch.select.filter.iter().map(|term| self.form.free(term)).collect();
            let are_related =
                |a: Row, b: Row| a != b && related.iter().any(|rows| rows.contains(&a) && rows.contains(&b));
            let rows: Rows = related.iter().flatten().copied().collect();
            let pairs =
                branch.select.rows.iter().flat_map(|&period| rows.iter().map(move |&event| (period, event)));
            let has_third = |&(a, b): &(Row, Row)| {
                rows.iter().any(|&third| are_related(a, third) && are_related(b, third))
            };
            let mut pairs: Vec<_> = pairs
                .filter(has_third)
                .filter(|(period, _)| self.may_be_disjoint(&branch, *period))
                .collect();
            pairs.sort_by_key(|(period, _)| self.form.range(*period).max_rows);
            match pairs.into_iter().find_map(|(period, event)| self.with_period(&branch, period, event)) {
                Some(simpler) => branch = simpler,
                None => break,
            }
        }
        branch
    }

    /// The branch in which each period that holds the date of `event` is looked up there.
    pub(super) fn with_periods(&mut self, mut branch: Branch, event: Row) -> Branch {
        for period in branch
            .select
            .rows
            .clone()
            .into_iter()
            .filter(|_| self.lowering.options.may_assume_single_matches())
        {
            branch = self.with_period(&branch, period, event).unwrap_or(branch);
        }
        branch
    }

    /// The same for those that are unlikely to overlap.
    pub(super) fn with_disjoint_periods(&mut self, mut branch: Branch, event: Row) -> Branch {
        for period in branch.select.rows.clone() {
            if self.may_assume() && self.may_be_disjoint(&branch, period) {
                branch = self.with_period(&branch, period, event).unwrap_or(branch);
            }
        }
        branch
    }

    /// Periods that a query picks out of a table, such as stays, often overlap. Eras do not, and a whole table may not.
    fn may_be_disjoint(&self, branch: &Branch, period: Row) -> bool {
        let is_filtered = branch.select.filter.iter().any(|term| self.is_of_row_alone(term, period));
        !is_filtered || self.assumptions.eras.contains(&period)
    }

    /// Whether `term` reads `row`, and nothing of its key or of another row.
    fn is_of_row_alone(&self, term: &Scalar, row: Row) -> bool {
        let columns = term.columns();
        !columns.is_empty() && columns.into_iter().all(|id| self.form.free(&id.into()) == Rows::from([row]))
    }

    /// If `date` is that of a picked row, which `branch` joins to other rows: the branch with a variable for that row.
    pub(super) fn at_pick(&mut self, branch: &Branch, date: &Scalar) -> Option<(Branch, Row)> {
        let (dated, value) =
            self.form.as_picked(date).filter(|_| self.may_assume() && !branch.select.rows.is_empty())?;
        self.form.date_of(value)?;
        let read = branch.select.filter.iter().chain(branch.columns.values()).flat_map(Scalar::columns);
        let mut picks = read.filter_map(|id| Some(self.form.as_picked(&id.into())?.0));
        let pick =
            picks.find(|pick| *pick != dated && self.dated_picks.get(pick) == Some(&dated)).unwrap_or(dated);
        let own_date = self.form.date(pick)?;
        let unpicked = |value: &Scalar| self.form.unpicked(replaced(value.clone(), date, &own_date), pick);
        let rows = branch.select.rows.iter().copied().chain([pick]).collect();
        let select = Select { rows, filter: branch.select.filter.iter().map(unpicked).collect() };
        let columns = branch.columns.iter().map(|(id, value)| (*id, unpicked(value))).collect();
        (!branch.select.rows.contains(&pick)).then_some((Branch { select, columns }, pick))
    }

    /// A branch of one pick, as a branch of no rows.
    pub(super) fn of_its_key(&mut self, branch: Branch) -> Branch {
        let Some(pick) = branch.select.only_row().filter(|&row| {
            self.dated_picks.contains_key(&row) || self.dated_picks.values().any(|it| *it == row)
        }) else {
            return branch;
        };
        let dated = self.dated_picks.get(&pick).copied().unwrap_or(pick);
        let filter = self.form.exists(branch.select);
        let columns =
            branch.columns.into_iter().map(|(id, value)| (id, self.of_key(value, pick, pick, dated)));
        Branch { columns: columns.collect(), select: Select::default().and(filter) }
    }

    /// If no two periods of a key overlap, only the last to begin by the date of `event` can hold that date.
    fn with_period(&mut self, branch: &Branch, period: Row, event: Row) -> Option<Branch> {
        let (start, day, terms) = (self.form.date(period)?, self.form.date(event)?, &branch.select.filter);
        let is_at_most = |a: &Scalar, b: &Scalar| {
            terms
                .iter()
                .any(|term| difference(term, a, b).and_then(|days| days.high).is_some_and(|high| high <= 0))
        };
        let is_own = |value: &Scalar| self.form.free(value) == Rows::from([period]);
        let mut columns = terms.iter().flat_map(Scalar::columns).map(Scalar::from);
        let end = columns.find(|column| *column != start && is_own(column) && is_at_most(&day, column))?;
        if period == event
            || !is_at_most(&start, &day)
            || terms.iter().any(|term| term.can_fail() && self.form.reads(term, period))
        {
            return None;
        }
        let (own, others): (Vec<_>, Vec<_>) =
            terms.iter().cloned().partition(|term| self.is_of_row_alone(term, period));
        let begun = Select::of(period, own.clone()).and([start.clone().compare(Comparison::Le, day)]);
        let rest =
            Branch { select: Select { rows: branch.select.rows.clone(), filter: others }, ..branch.clone() };
        // If no period has begun, each of its columns is NULL, and the conditions on its dates fail.
        let last = |this: &mut Self, value| this.form.define_fold(begun.clone(), Kind::Last, value);
        let mut rest = self.replace_row(rest, period, [], last)?;
        rest.select.filter = self.form.conjuncts(rest.select.filter);
        for (value, is_end) in [(start.clone(), false), (end.clone(), true)] {
            let column = self.form.define_fold(begun.clone(), Kind::Last, value.clone()).as_column();
            let bound = PeriodBound { is_end, periods: Select::of(period, own.clone()), value };
            self.assumptions.period_bounds.extend(column.map(|column| (column, bound)));
        }
        let previous_end = self.form.neighbour(period, &own, &end, -1);
        self.assumptions
            .violations
            .push((period, [own, vec![previous_end.compare(Comparison::Ge, start)]].concat()));
        Some(rest)
    }

    /// The branch as rows of `main` alone, with the columns `read`, if each is assumed to be in one combination.
    pub(super) fn with_single_matches(&mut self, mut branch: Branch, main: Row, read: &ColumnSet) -> Branch {
        let others = branch.select.given(main);
        let is_own = self.form.free_in(&others.filter).is_subset(&branch.select.rows);
        if !self.may_assume() || others.rows.is_empty() || !is_own {
            return branch;
        }
        for (id, value) in &mut branch.columns {
            if !read.contains(id) {
                *value = Scalar::null(id.ty());
            } else if !self.form.reads_only(value, main) {
                *value = self.form.fold(others.clone(), Kind::Max, value.clone());
            }
        }
        let matches = self.form.fold(others.clone(), Kind::Total, Scalar::integer(1));
        let violation = self.form.conjuncts([matches.compare(Comparison::Gt, Scalar::integer(1))]);
        self.assumptions.violations.push((main, violation));
        Branch { select: Select::of(main, self.form.exists(others)), ..branch }
    }
}
