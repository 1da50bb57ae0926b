//! Columns that tell a key's rows apart, as `ROW_NUMBER() OVER (PARTITION BY key ...)` does.
//!
//! Scripts number their events, work out each condition by itself, and join the results on the key and that number.
//! Such a join pairs each row with itself, and such a GROUP BY has a group for each row. So neither needs the numbers:
//!
//! ```text
//! a.number = b.number                  =>  a and b are one row variable
//! GROUP BY key, a.number, f(a)         =>  the rows a, with folds over the others
//! the least x for each key, a.number   =>  the same, with MIN(x)
//! ```

use std::collections::BTreeMap;

use trefoil_operators::dated::Interval;
use trefoil_sql::{
    Aggregate, AggregateFunction, Arithmetic, ColumnId, ColumnSet, Comparison, Function, Scalar, SortKey,
    Type, simplify,
};

use super::{Branch, Translator};
use crate::timeline::Planned;
use crate::timeline::logical::form::{Definition, Kind, Row, Select};
use crate::timeline::logical::linear::difference;
use crate::timeline::logical::scalars::{is_null, unguarded};

/// What a column that tells rows apart is.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Identity {
    /// The number of a row in one of several `sets`, which are numbered together. Each is the signature of its rows
    /// and their order, so copies of one subquery have the same numbers.
    Number { sets: Vec<Scalar>, set: usize },
    /// The column by which a table names its rows. That it does so is an assumption.
    Name { table: usize, column: usize },
}

impl Translator<'_, '_> {
    /// What `scalar` tells the rows of which variable apart by, if it does.
    fn identity(&self, scalar: &Scalar) -> Option<(Identity, Row)> {
        match self.form.definition_of(scalar)? {
            Definition::Moved { row, value, .. } => Some((self.identity(value)?.0, *row)),
            &Definition::Stored { row, table, column, .. } => {
                self.may_name_rows(table, column).then_some((Identity::Name { table, column }, row))
            }
            _ => Some((self.numbers.get(&scalar.as_column()?)?.clone(), *self.form.free(scalar).first()?)),
        }
    }

    /// Whether `scalar` is a row's number, and so is not NULL where there is that row.
    pub(super) fn is_number(&self, scalar: &Scalar) -> bool {
        matches!(self.identity(scalar), Some((Identity::Number { .. }, _)))
    }

    /// The branch with one variable for any two that a condition says are the same row.
    pub(super) fn without_self_joins(&mut self, mut branch: Branch) -> Branch {
        let mut place = 0;
        while let Some(term) = branch.select.filter.get(place).cloned() {
            place += 1;
            if let Some(simpler) = self.with_one_row(&branch, &term) {
                (branch, place) = (simpler, 0);
                branch.select.filter = self.form.conjuncts(branch.select.filter);
            }
        }
        branch
    }

    fn with_one_row(&mut self, branch: &Branch, term: &Scalar) -> Option<Branch> {
        let Scalar::Compare(Comparison::Eq, a, b) = term else { return None };
        let ((ours, a), (theirs, b)) = (self.identity(a)?, self.identity(b)?);
        let mut rest = branch.clone();
        rest.select.filter.retain(|other| other != term);
        if ours != theirs {
            let (Identity::Number { sets: ours, .. }, Identity::Number { sets: theirs, .. }) = (ours, theirs)
            else {
                return None;
            };
            return (ours == theirs).then(|| Branch { select: rest.select.and([Scalar::FALSE]), ..rest });
        }
        // A row of an enclosing query stays. Otherwise the earlier does, which other branches are likely to share.
        let dropped = [a.max(b), a.min(b)].into_iter().find(|row| branch.select.rows.contains(row))?;
        let kept = if dropped == a { b } else { a };
        if a != b {
            let member = self.form.range(dropped).member.clone();
            rest = self
                .replace_row(rest, dropped, [member], |this, value| this.form.moved(value, dropped, kept))?;
        }
        self.assume(&ours);
        Some(rest)
    }

    /// The branch without the variable `row`, with `more` conditions, and with `change` applied to each column that
    /// reads the row. None if a subquery reads it together with another row.
    pub(super) fn replace_row(
        &mut self,
        branch: Branch,
        row: Row,
        more: impl IntoIterator<Item = Scalar>,
        mut change: impl FnMut(&mut Self, Scalar) -> Scalar,
    ) -> Option<Branch> {
        let select = branch.select.given(row).and(more);
        let read: ColumnSet =
            select.filter.iter().chain(branch.columns.values()).flat_map(Scalar::columns).collect();
        let mut changed = BTreeMap::new();
        for id in read {
            if self.form.reads(&id.into(), row) {
                self.form.reads_only(&id.into(), row).then_some(())?;
                changed.insert(id, change(self, id.into()));
            }
        }
        let change = |value: Scalar| value.substitute(&|id| changed.get(&id).cloned());
        Some(Branch {
            select: Select { rows: select.rows, filter: select.filter.into_iter().map(change).collect() },
            columns: branch.columns.into_iter().map(|(id, value)| (id, change(value))).collect(),
        })
    }

    /// The branches in lots that share no group, each with the row that its groups stand for. None unless one of the
    /// `keys` tells that row apart, and the others follow from it.
    fn by_identity(
        &self,
        branches: &[Branch],
        keys: &[ColumnId],
    ) -> Option<BTreeMap<Identity, (Row, Vec<Branch>)>> {
        let identities = |key: &ColumnId| {
            branches.iter().map(|it| self.identity(&it.columns[key])).collect::<Option<Vec<_>>>()
        };
        let identities = keys.iter().find_map(identities).filter(|found| !found.is_empty())?;
        let is_of_one_numbering = |(identity, _): &(Identity, Row)| match (identity, &identities[0].0) {
            (Identity::Number { sets, .. }, Identity::Number { sets: first, .. }) => sets == first,
            (identity, first) => identity == first,
        };
        identities.iter().all(is_of_one_numbering).then_some(())?;
        let mut lots = BTreeMap::<Identity, (Row, Vec<Branch>)>::new();
        for ((identity, row), branch) in identities.iter().cloned().zip(branches) {
            let (first_row, lot) = lots.entry(identity).or_insert((row, Vec::new()));
            let is_of_row = |key: &ColumnId| {
                let value = &branch.columns[key];
                self.is_key(branch, &(*key).into())
                    || self.form.reads_only(value, row)
                        && lot.first().is_none_or(|first| first.columns[key] == *value)
            };
            (*first_row == row && branch.select.rows.contains(&row) && keys.iter().all(is_of_row))
                .then_some(())?;
            lot.push(branch.clone());
        }
        Some(lots)
    }

    /// GROUP BY `keys`, which include the key, if each group stands for one row.
    pub(super) fn group_by_identity(
        &mut self,
        branches: &[Branch],
        keys: &[ColumnId],
        aggregates: &[(ColumnId, Aggregate)],
    ) -> Option<Planned<Vec<Branch>>> {
        let lots = self.by_identity(branches, keys)?;
        lots.keys().for_each(|identity| self.assume(identity));
        Some(lots.into_values().map(|(row, lot)| self.at_each_row(row, lot, keys, aggregates)).collect())
    }

    fn at_each_row(
        &mut self,
        row: Row,
        mut branches: Vec<Branch>,
        keys: &[ColumnId],
        aggregates: &[(ColumnId, Aggregate)],
    ) -> Planned<Branch> {
        branches = branches.into_iter().map(|branch| self.with_disjoint_periods(branch, row)).collect();
        let key = |&id: &ColumnId| {
            let value = branches[0].columns[&id].clone();
            (id, if self.is_key(&branches[0], &id.into()) { unguarded(value).1 } else { value })
        };
        let keys: Vec<_> = keys.iter().map(key).collect();
        let mut common = branches[0].select.filter.clone();
        common.retain(|term| {
            self.form.reads_only(term, row)
                && !term.can_fail()
                && branches.iter().all(|it| it.select.filter.contains(term))
        });
        // What can fail must stay behind the conditions that guard it.
        let can_fail = |branch: &Branch| {
            let mut arguments = aggregates.iter().flat_map(|(_, aggregate)| aggregate.scalars());
            branch.select.filter.iter().any(Scalar::can_fail)
                || arguments.any(|it| simplify(branch.read(it)).can_fail())
        };
        let is_safe = !branches.iter().any(can_fail);
        for branch in &mut branches {
            branch.select = branch.select.given(row);
            branch.select.filter.retain(|term| !is_safe || !common.contains(term));
        }
        let selects = branches.iter().map(|branch| (branch.select.clone(), Scalar::TRUE)).collect();
        let any = self.form.fold_all(Kind::Exists, Type::Boolean, selects);
        let select = Select::of(row, self.form.conjuncts(common.into_iter().chain([any])));
        Ok(Branch {
            select,
            columns: keys.into_iter().chain(self.aggregates_at(row, branches, aggregates)?).collect(),
        })
    }

    /// The aggregates over the matches of `row`. The distinct dates in windows that do not overlap add up.
    fn aggregates_at(
        &mut self,
        row: Row,
        branches: Vec<Branch>,
        aggregates: &[(ColumnId, Aggregate)],
    ) -> Planned<Vec<(ColumnId, Scalar)>> {
        let ([(id, count @ Aggregate { function: AggregateFunction::Count, distinct: true, .. })], Some(day)) =
            (aggregates, self.form.date(row))
        else {
            return self.aggregates(branches, aggregates);
        };
        let window = |branch: &Branch| {
            let date = Some(branch.read(&count.argument)).filter(|date| self.form.date_of(date).is_some())?;
            let windows = branch.select.filter.iter().filter_map(|term| difference(term, &date, &day));
            Some(windows.fold(Interval::ALL, Interval::and))
        };
        let dated: Vec<&Branch> =
            branches.iter().filter(|branch| !is_null(&branch.read(&count.argument))).collect();
        match dated[..] {
            [a, b] if window(a).zip(window(b)).is_some_and(|(a, b)| a.and(b).is_empty()) => {
                let [a, b] = [a, b].map(|half| self.aggregates(vec![half.clone()], aggregates));
                Ok(vec![(*id, a?.remove(0).1.arithmetic(Arithmetic::Add, b?.remove(0).1))])
            }
            _ => self.aggregates(branches, aggregates),
        }
    }

    /// The first row of each `partition` in the order of one column, if nothing else that is `read` varies within one.
    pub(super) fn least_by_identity(
        &mut self,
        branches: &[Branch],
        partition: &[ColumnId],
        order: &[SortKey],
        read: &ColumnSet,
    ) -> Option<Planned<Vec<Branch>>> {
        let &[SortKey { column, descending, nulls_first: false }] = order else { return None };
        let others = read.iter().filter(|id| **id != column && !partition.contains(id));
        let keys: Vec<ColumnId> = partition.iter().chain(others).copied().collect();
        let function = if descending { AggregateFunction::Max } else { AggregateFunction::Min };
        let aggregates = [(column, Aggregate::new(function, column.into()))];
        let is_of_key = |id: &ColumnId| {
            let first = &branches[0].columns[id];
            self.form.free(first).is_empty() && branches.iter().all(|branch| branch.columns[id] == *first)
        };
        let groups = if partition.contains(&column) {
            return None;
        } else if self.by_identity(branches, partition).is_some() {
            self.group_by_identity(branches, &keys, &aggregates)?
        } else if branches.len() > 1 && keys.iter().all(is_of_key) {
            self.group(branches.to_vec(), &keys, &aggregates)
        } else {
            return None;
        };
        let unread = || {
            branches[0].columns.keys().filter(|id| !read.contains(id)).map(|&id| (id, Scalar::null(id.ty())))
        };
        Some(groups.map(|groups| groups.into_iter().map(|group| group.with(unread())).collect()))
    }
}

/// A picked row's number, as a value that is plainly never NULL. Then no test of it has to compute it.
pub(super) fn never_null(number: Scalar) -> Scalar {
    Scalar::Call(Function::Coalesce, vec![number, Scalar::integer(0)])
}
