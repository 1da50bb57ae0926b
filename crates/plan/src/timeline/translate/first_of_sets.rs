//! The first of a key's rows, where those come from several branches or from joins.
//!
//! A row of the timeline may be in several branches, and is then several rows of the relation. The first of them all is
//! the first of the branches' firsts.

use trefoil_sql::{ColumnId, ColumnSet, Comparison, Scalar, SortKey, WindowFunction};

use super::{Branch, Translator};
use crate::timeline::logical::form::Select;
use crate::timeline::logical::layers::are_apart;
use crate::timeline::logical::scalars::{is_true, not_null, unguarded};
use crate::timeline::{Obstacle, Planned};

/// The first of so many rows takes the square of that in comparisons.
const MAX_FIRSTS: usize = 24;

impl Translator<'_, '_> {
    /// The branches in sets, in each of which no row of the timeline is twice.
    pub(super) fn disjoint_sets(&self, branches: Vec<Branch>) -> Vec<Vec<Branch>> {
        let are_apart = |a: &Branch, b: &Branch| match (a.select.only_row(), b.select.only_row()) {
            (Some(ours), Some(theirs)) => {
                are_apart(&self.form, (ours, &a.select.filter), (theirs, &b.select.filter))
            }
            _ => false,
        };
        let mut sets: Vec<Vec<Branch>> = Vec::new();
        for branch in branches {
            match sets.iter_mut().find(|set| set.iter().all(|other| are_apart(&branch, other))) {
                Some(set) => set.push(branch),
                None => sets.push(vec![branch]),
            }
        }
        sets
    }

    /// Each key's first row in `order`, of all the `sets`, with the columns `read`.
    pub(super) fn first_of_sets(
        &mut self,
        sets: Vec<Vec<Branch>>,
        partition: &[ColumnId],
        order: &[SortKey],
        read: &ColumnSet,
    ) -> Planned<Vec<Branch>> {
        if sets.len() > MAX_FIRSTS {
            return Err(Obstacle::TooExpensive);
        }
        // The firsts are compared whether or not the key has them.
        if sets.iter().flatten().any(|branch| order.iter().any(|key| branch.columns[&key.column].can_fail()))
        {
            return Err(Obstacle::ListsPairs);
        }
        let mut firsts = Vec::new();
        for mut set in sets {
            if let [pairs] = &mut set[..]
                && pairs.select.rows.len() > 1
            {
                *pairs = self.first_pair(pairs, partition, order, read).ok_or(Obstacle::ListsPairs)?;
            }
            firsts.extend(self.first_of_set(set, order)?);
        }
        let Some((last, others)) = firsts.split_last() else { return Ok(Vec::new()) };
        let is_present = |first: &Branch| is_true(Scalar::all(first.select.filter.clone()));
        let is_first = |(place, first): (usize, &Branch)| {
            let beats = |other: &Branch| Scalar::any([!is_present(other), is_not_after(first, other, order)]);
            Scalar::all([is_present(first)].into_iter().chain(firsts[place + 1..].iter().map(beats)))
        };
        let are_first: Vec<Scalar> = others.iter().enumerate().map(is_first).collect();
        let column = |&id: &ColumnId| {
            let value = match others.iter().all(|other| other.columns[&id] == last.columns[&id]) {
                _ if !read.contains(&id) => Scalar::null(id.ty()),
                _ if firsts.iter().all(|first| self.is_key(first, &id.into())) => {
                    unguarded(last.columns[&id].clone()).1
                }
                true => last.columns[&id].clone(),
                false => Scalar::Case {
                    branches: are_first
                        .iter()
                        .cloned()
                        .zip(others.iter().map(|it| it.columns[&id].clone()))
                        .collect(),
                    otherwise: Box::new(last.columns[&id].clone()),
                },
            };
            (id, value)
        };
        let select = Select::default().and([Scalar::any(firsts.iter().map(is_present))]);
        Ok(vec![Branch { select, columns: last.columns.keys().map(column).collect() }])
    }

    /// The first row of a set, as a branch of no rows, unless the set is empty.
    fn first_of_set(&mut self, set: Vec<Branch>, order: &[SortKey]) -> Planned<Option<Branch>> {
        if let [only] = &set[..]
            && only.select.rows.is_empty()
        {
            return Ok(Some(only.clone()));
        }
        let (row, branch) = self.side_by_side(set)?;
        let order = self.orderings(&branch, order);
        let number =
            self.form.window(row, &branch.select.filter, Vec::new(), order, WindowFunction::RowNumber);
        let first = self.restrict(branch, [number.compare(Comparison::Eq, Scalar::integer(1))]);
        Ok(first)
    }
}

/// Whether the row of `a` comes before that of `b` in `order`, or ties with it. It is never NULL.
pub(super) fn is_not_after(a: &Branch, b: &Branch, order: &[SortKey]) -> Scalar {
    order.iter().rev().fold(Scalar::TRUE, |if_tied, key| {
        let (ours, theirs) = (a.columns[&key.column].clone(), b.columns[&key.column].clone());
        let [early, late] = if key.nulls_first { [&theirs, &ours] } else { [&ours, &theirs] };
        let by_null = Scalar::all([not_null(early.clone()), late.clone().is_null()]);
        let how = if key.descending { Comparison::Gt } else { Comparison::Lt };
        let by_value = is_true(ours.clone().compare(how, theirs.clone()));
        Scalar::any([
            by_null,
            by_value,
            Scalar::all([ours.compare(Comparison::NotDistinct, theirs), if_tied]),
        ])
    })
}
