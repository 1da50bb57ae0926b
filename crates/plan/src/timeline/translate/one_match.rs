//! Joins in which each row has one match at most: a table is joined on all that it is grouped by, or on the day of the
//! nearest row of some kind. The match's columns are then lookups, and the join has one row variable less.

use trefoil_sql::{ColumnId, ColumnSet, Comparison, Scalar, SortKey, WindowFunction};

use super::first_of_sets::is_not_after;
use super::{Branch, Translator};
use crate::timeline::logical::cases::find_pieces;
use crate::timeline::logical::choices::{Extremes, as_case};
use crate::timeline::logical::form::{Form, Kind, Ordering, Row, Select, Window};
use crate::timeline::logical::linear::Linear;

use crate::timeline::logical::scalars::{as_is_true, is_true, not_null};

/// With so few groups in a key, it costs less to pick the row of each.
const FEW_GROUPS: usize = 8;
/// The choice among a row's nearest matches grows several times larger with each.
const MAX_CANDIDATES: usize = 3;

impl Translator<'_, '_> {
    /// The same combinations, with lookups in place of each row of which the others can match only one.
    pub fn without_single_matches(&mut self, branch: Branch) -> Branch {
        let rows = branch.select.rows.clone();
        rows.into_iter().rev().fold(branch, |branch, row| self.without_match(&branch, row).unwrap_or(branch))
    }

    /// The same combinations, with lookups in place of `row`, if that is such a row.
    fn without_match(&mut self, branch: &Branch, row: Row) -> Option<Branch> {
        let Select { rows, filter } = branch.select.given(row);
        let one = OneMatch::of(&self.form, row, &filter)?;
        let own =
            Vec::from_iter(one.select.filter.iter().filter(|term| self.form.reads_only(term, row)).cloned());
        if self.optimizer().max_rows_of_key(row, &own) <= FEW_GROUPS {
            return None;
        }
        let mut looked_up = |scalar: &Scalar| {
            find_pieces(&self.form, scalar, row, &mut Vec::new())?;
            Some(one.look_up(&mut self.form, scalar.clone()))
        };
        let columns =
            branch.columns.iter().map(|(id, value)| Some((*id, looked_up(value)?))).collect::<Option<_>>()?;
        let others = filter.iter().filter(|term| !one.select.filter.contains(term));
        let others: Vec<Scalar> = others.map(looked_up).collect::<Option<_>>()?;
        let filter = [self.form.exists(one.select), others].concat();
        Some(Branch { columns, select: Select { rows, filter } })
    }

    /// Where only the first pair of each partition is wanted, the partitions are by one row at most, and the other row is
    /// ordered by its date: the former, each with its nearest match. The branches may be the halves of a left join,
    /// or those of a join with a union.
    pub fn nearest_matches(
        &mut self,
        branches: &[Branch],
        partition: &[ColumnId],
        order: &[SortKey],
        read: &ColumnSet,
    ) -> Option<Branch> {
        let (all_pairs, unmatched) = match branches {
            [pairs, unmatched] if unmatched.select.only_row().is_some() => {
                (std::slice::from_ref(pairs), Some(unmatched))
            }
            _ => (branches, None),
        };
        let pairs = all_pairs.first()?;
        let by = self.form.free_in(partition.iter().map(|id| &pairs.columns[id]));
        let is_outer = |row: &Row| {
            by.is_subset(&[*row].into())
                && all_pairs.iter().all(|it| it.select.rows.len() == 2 && it.select.rows.contains(row))
        };
        let outer = pairs.select.rows.iter().copied().find(is_outer)?;
        let is_alike = |other: &Branch| partition.iter().all(|id| other.columns[id] == pairs.columns[id]);
        (all_pairs.iter().all(is_alike) && all_pairs.len() <= MAX_CANDIDATES).then_some(())?;
        let mut nearest = Vec::new();
        for pairs in all_pairs {
            let inner = pairs.select.given(outer).only_row()?;
            for side in self.on_each_side(pairs, order, inner) {
                nearest.push(self.nearest_match(side, [outer, inner], order, read)?);
            }
        }
        let mut matched = nearest.into_iter().reduce(|a, b| first_of_two(a, b, order))?;
        matched.select.filter = match all_pairs {
            [only] => self.form.exists(only.select.given(outer)),
            _ => self.form.conjuncts(matched.select.filter),
        };
        let mut whole = match unmatched {
            Some(unmatched) => self.both_halves(matched, unmatched)?,
            None => matched,
        };
        for id in pairs.columns.keys() {
            whole.columns.entry(*id).or_insert(Scalar::null(id.ty()));
        }
        Some(whole)
    }

    /// Each row `outer` that is in any of the `pairs`, with the columns of its first match in `order`.
    fn nearest_match(
        &mut self,
        mut pairs: Branch,
        [outer, inner]: [Row; 2],
        order: &[SortKey],
        read: &ColumnSet,
    ) -> Option<Branch> {
        let select = Select::of(outer, self.form.exists(pairs.select.given(outer)));
        pairs.columns.retain(|id, _| read.contains(id));
        let mut keys = self.orderings(&pairs, order);
        keys.retain(|key| self.form.reads(&key.value, inner));
        pairs.select = self.on_nearest_day(&pairs.select, inner, &keys)?;
        Some(Branch { select, ..self.without_match(&pairs, inner)? })
    }

    /// The pairs in two halves, if the `order` by `row` begins with a choice, as `ABS(days)` is. Otherwise all of them.
    fn on_each_side(&self, pairs: &Branch, order: &[SortKey], row: Row) -> Vec<Branch> {
        let halves = || {
            let first = order.iter().find(|key| self.form.reads(&pairs.columns[&key.column], row))?.column;
            let (branches, otherwise) = as_case(&self.form, &pairs.columns[&first], Extremes::OfDates)?;
            let [(when, then)] = <[_; 1]>::try_from(branches).ok()?;
            let half = |(condition, value)| {
                Branch { select: pairs.select.and([condition]), ..pairs.clone() }.with([(first, value)])
            };
            let can_fail = pairs.columns.values().any(Scalar::can_fail);
            (!can_fail)
                .then(|| [(self.form.not_true(when.clone()), otherwise), (when, then)].map(half).into())
        };
        halves().unwrap_or_else(|| vec![pairs.clone()])
    }

    /// The pairs whose `row` is the first in the order of `keys`, of which the first must go by its date.
    fn on_nearest_day(&mut self, pairs: &Select, row: Row, keys: &[Ordering]) -> Option<Select> {
        let (date, (first, rest)) = (self.form.date(row)?, keys.split_first()?);
        let (theirs, others) = Linear::of(&first.value)?.split(|term| self.form.reads(term, row));
        let (own, between): (Vec<_>, Vec<_>) = pairs
            .filter
            .iter()
            .filter(|term| self.form.reads(term, row))
            .cloned()
            .partition(|term| self.form.reads_only(term, row));
        let is_compared = |term: &Scalar| {
            between.iter().filter_map(Linear::inequalities).flatten().any(|sum| sum.terms.contains_key(term))
        };
        // Where the key is NULL, all of a row's matches tie.
        let is_present = |term: &Scalar| self.form.is_never_null(term) || is_compared(term);
        let is_by_date = theirs.terms.len() == 1
            && theirs.terms.keys().chain(others.terms.keys()).all(is_present)
            && between.iter().all(|term| self.form.follows_from(term, row, &[&date]))
            && rest.iter().all(|key| self.form.reads_only(&key.value, row));
        let factor = theirs
            .terms
            .get(&date)
            .filter(|&&factor| factor != 0 && is_by_date && !pairs.filter.iter().any(Scalar::can_fail))?;
        let kind = if (*factor < 0) == first.descending { Kind::Min } else { Kind::Max };

        // The nearest day is that of another variable for the same rows.
        let other = self.form.new_subset(row, own.clone());
        let between = between.into_iter().map(|term| self.form.moved(term, row, other)).collect();
        let its_date = self.form.date(other)?;
        let day = self.form.define_fold(Select::of(other, between), kind, its_date);
        let number =
            self.form.window(row, &own, vec![date.clone()], rest.to_vec(), WindowFunction::RowNumber);
        let is_first = number.compare(Comparison::Eq, Scalar::integer(1));
        let filter =
            [own, vec![not_null(date.clone()), is_first, date.compare(Comparison::Eq, day)]].concat();
        Some(Select { rows: pairs.rows.clone(), filter })
    }

    /// The rows that have a match and those that have none, as one branch.
    fn both_halves(&mut self, matched: Branch, unmatched: &Branch) -> Option<Branch> {
        let mut select = unmatched.select.clone();
        let Scalar::Not(has_match) = select.filter.pop()? else { return None };
        let [all, own] =
            [select.and([as_is_true(&has_match)?.clone()]), matched.select.clone()].map(|select| {
                let mut terms = self.form.conjuncts(select.filter);
                terms.sort();
                (select.rows, terms)
            });
        let either = |(id, value): (ColumnId, Scalar)| match &unmatched.columns[&id] {
            other if *other == value => (id, value),
            other => (id, is_true((*has_match).clone()).choose(value, other.clone())),
        };
        (all == own).then(|| Branch { select, columns: matched.columns.into_iter().map(either).collect() })
    }
}

/// Of two candidates for each row, the columns of the one that is first in `order`. Each has the rows that pass its filter.
fn first_of_two(a: Branch, b: Branch, order: &[SortKey]) -> Branch {
    let [has_a, has_b] = [&a, &b].map(|it| is_true(Scalar::all(it.select.filter.clone())));
    let filter = vec![Scalar::any([has_a.clone(), has_b.clone()])];
    let is_first = Scalar::all([has_a, Scalar::any([!has_b, is_not_after(&a, &b, order)])]);
    let either = |(id, ours): (&ColumnId, &Scalar)| match &b.columns[id] {
        theirs if theirs == ours => (*id, ours.clone()),
        theirs => (*id, is_first.clone().choose(ours.clone(), theirs.clone())),
    };
    Branch { columns: a.columns.iter().map(either).collect(), select: Select { filter, ..a.select } }
}

/// The one row that some conditions leave, given another.
struct OneMatch {
    row: Row,
    /// Its own conditions, and the equalities that name its group.
    select: Select,
    /// What those say: each is a value of the row, and the same without it.
    equal: Vec<[Scalar; 2]>,
}

impl OneMatch {
    /// If `filter` keeps one row of each group within a key, and says which group by values of one other row.
    fn of(form: &Form, row: Row, filter: &[Scalar]) -> Option<OneMatch> {
        let is_own = |term: &&Scalar| form.free(term) == [row].into();
        let mut own: Vec<Scalar> = filter.iter().filter(is_own).cloned().collect();
        let is_whole = |groups: &&Window| {
            groups.row == row
                && !groups.partition.is_empty()
                && groups.filter.iter().all(|term| filter.contains(term))
        };
        let groups = own.iter().filter_map(|term| form.first_of_groups(term)).find(is_whole)?;
        let naming = |value: &Scalar, term: &Scalar| {
            let Scalar::Compare(Comparison::Eq, a, b) = term else { return None };
            let other = [(a, b), (b, a)].into_iter().find(|(theirs, _)| ***theirs == *value)?.1;
            (!form.reads(other, row) && !term.can_fail())
                .then(|| (term.clone(), [value.clone(), (**other).clone()]))
        };
        let named = groups.partition.iter().map(|value| filter.iter().find_map(|term| naming(value, term)));
        let (terms, equal): (Vec<_>, Vec<_>) = named.collect::<Option<Vec<_>>>()?.into_iter().unzip();
        own.extend(terms);
        let is_by_one_row = form.free_in(&own).len() == 2 && !own.iter().any(Scalar::can_fail);
        is_by_one_row.then(|| OneMatch { row, select: Select::of(row, own), equal })
    }

    /// The same expression, with a lookup in place of each part that reads the row.
    fn look_up(&self, form: &mut Form, scalar: Scalar) -> Scalar {
        if let Some([_, other]) = self.equal.iter().find(|[theirs, _]| *theirs == scalar) {
            return other.clone();
        }
        let known = Vec::from_iter(self.equal.iter().map(|[theirs, _]| theirs));
        let is_named = form.follows_from(&scalar, self.row, &known) && scalar.as_column().is_none();
        if !form.reads(&scalar, self.row) {
            scalar
        } else if form.reads_only(&scalar, self.row) && !scalar.can_fail() && !is_named {
            form.define_fold(self.select.clone(), Kind::Last, scalar)
        } else {
            scalar.map_children(&mut |child| self.look_up(form, child))
        }
    }
}
