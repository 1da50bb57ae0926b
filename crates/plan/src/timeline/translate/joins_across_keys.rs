//! Joins that are not on the key, such as of visits and fills on the encounter.
//!
//! One side stays as it is. The other becomes rows of any key, which every key sees, as it does a list of constants.
//! All that is asked of them is then a fold, for which the timeline is sorted once and the answer is moved back.

use std::cmp::Reverse;

use trefoil_sql::{ColumnSet, JoinKind, Rel, Scalar};

use super::joins::{Side, paired};
use super::{Branch, Translator};
use crate::demand::Demand;
use crate::timeline::logical::form::{Definition, Form, Kind, Row, Select};
use crate::timeline::logical::layers::Contribution;
use crate::timeline::{Obstacle, Planned};

impl Translator<'_, '_> {
    /// A side that has groups or windows across keys.
    pub(super) fn side_across_keys(&mut self, rel: &Rel, demand: &Demand) -> Planned<Side> {
        let outer = std::mem::replace(&mut self.groups_across_keys, true);
        let side = self.side(rel, demand);
        self.groups_across_keys = outer;
        side
    }

    /// The combinations of `sides` that no key links, which are made of `leaves`. Takes out the conditions that it has applied.
    pub(super) fn join_across_keys(
        &mut self,
        mut sides: Vec<Side>,
        leaves: &[&Rel],
        conditions: &mut Vec<Scalar>,
        demand: &Demand,
    ) -> Planned<Side> {
        let needed = &demand.columns;
        sides.sort_by_cached_key(|side| Reverse(self.claim_to_stay(side, needed)));
        let mut joined = sides.remove(0);
        for mut side in sides {
            let own = conditions.extract_if(.., |term| term.reads_only(&side.columns) && !term.can_fail());
            side.branches = self.filter(side.branches, &Scalar::all(own));
            let read = needed.iter().copied().chain(conditions.iter().flat_map(Scalar::columns)).collect();
            let is_link = |term: &mut Scalar| {
                term.as_equality_with(&side.columns).is_some_and(|(own, _)| own.reads_only(&joined.columns))
            };
            let on = Scalar::all(conditions.extract_if(.., is_link));
            let side = if demand.counts_rows { side } else { self.with_one_row(side, &read) };
            let far = self.of_any_key(side, &on, &read)?;
            let is_single =
                leaves.iter().any(|leaf| leaf.columns() == far.columns && matches_once(leaf, &on, demand));
            if is_single && far.branches.len() == 1 {
                let with_match = |branch: &Branch| Some(paired(branch, &self.only_match(branch, &far, &on)?));
                joined.branches = joined.branches.iter().filter_map(with_match).collect();
                joined.columns.extend(far.columns);
            } else {
                joined = joined.times(&far)?;
                joined.branches = self.filter(joined.branches, &on);
            }
        }
        Ok(joined)
    }

    /// Any other kind of `join`.
    pub(super) fn outer_join_across_keys(
        &mut self,
        join: &Rel,
        left: Side,
        mut right: Side,
        demand: &Demand,
    ) -> Planned<Vec<Branch>> {
        let needed = &demand.columns;
        let Rel::Join { kind, right: source, on, .. } = join else {
            unreachable!("the caller has matched a join")
        };
        let read = needed | &join.columns_read();
        if matches!(kind, JoinKind::Semi | JoinKind::Anti | JoinKind::Mark(_)) {
            right.branches = right
                .branches
                .into_iter()
                .map(|branch| self.without_repeats(branch, &(&read & &right.columns)))
                .collect();
            right = self.with_one_row(right, &read);
        }
        let far = self.of_any_key(right.clone(), on, &read)?;
        if *kind != JoinKind::Left {
            return self.outer_join(kind, &left, &far, on);
        }
        let mut joined = Vec::new();
        // Each row of the join belongs to one key, but not all need belong to that of the same side.
        if self.claim_to_stay(&right, needed) > self.claim_to_stay(&left, needed) {
            let near = self.of_any_key(left.clone(), on, &read)?;
            joined = self.filter(right.times(&near)?.branches, on);
            for branch in &left.branches {
                let matches = self.matches(branch, &far, on);
                joined.extend(self.unmatched(branch, &matches, &far.columns));
            }
        } else if matches_once(source, on, demand) && far.branches.len() == 1 {
            let (links, others): (Vec<_>, Vec<_>) = on
                .conjuncts()
                .iter()
                .cloned()
                .partition(|term| term.as_equality_with(&far.columns).is_some());
            let [links, others] = [links, others].map(Scalar::all);
            for branch in &left.branches {
                let only = Vec::from_iter(self.only_match(branch, &far, &links));
                let matches = self.filter(only, &others);
                joined.extend(self.left_join(branch, &matches, &far.columns));
            }
        } else {
            joined = self.outer_join(kind, &left, &far, on)?;
        }
        Ok(joined)
    }

    /// A side whose key is needed has to stay, unless it can be looked up as the first rows of groups can. Otherwise the
    /// one that the groups are made from had better.
    fn claim_to_stay(&self, side: &Side, needed: &ColumnSet) -> (bool, bool, usize, usize) {
        let needed = needed & &side.columns;
        let has_key = needed
            .iter()
            .any(|&id| side.branches.iter().all(|branch| self.is_key_or_null(branch, &id.into())));
        let terms = side.branches.iter().flat_map(|branch| &branch.select.filter);
        let is_of_groups = terms
            .flat_map(Scalar::columns)
            .any(|id| matches!(self.form.definition(id), Definition::AcrossKeys(_)));
        (has_key, has_key && !is_of_groups, (&needed & &self.grouped_by).len(), needed.len())
    }

    /// The side as every key sees it, with the columns `read`, if `on` has an equality to sort by.
    fn of_any_key(&mut self, side: Side, on: &Scalar, read: &ColumnSet) -> Planned<Side> {
        let has_link = on.conjuncts().iter().any(|term| term.as_equality_with(&side.columns).is_some());
        if !has_link || on.can_fail() {
            return Err(Obstacle::JoinOffKey);
        }
        let mut branches = Vec::new();
        for branch in side.branches {
            let Branch { select, columns } = branch.with_only(read);
            let can_fail = select.filter.iter().chain(columns.values()).any(Scalar::can_fail_unguarded);
            if select.rows.len() > 1 || can_fail || !self.may_cross_keys() {
                return Err(Obstacle::JoinOffKey);
            }
            let from = select.only_row().unwrap_or(Row::HEAD);
            if self.form.is_of_any_key(from) {
                return Err(Obstacle::JoinOffKey);
            }
            let row = self.form.new_row_of_any_key(from);
            let mut branch = Branch { select: Select::of(row, select.filter), columns };
            for scalar in branch.select.filter.iter_mut().chain(branch.columns.values_mut()) {
                *scalar = sealed(&mut self.form, scalar.clone(), from, row);
            }
            branches.push(branch);
        }
        Ok(Side { branches, is_keyed: false, ..side })
    }

    /// The one row of `far` that a row of `branch` can match, as lookups.
    fn only_match(&mut self, branch: &Branch, far: &Side, on: &Scalar) -> Option<Branch> {
        let Branch { select, mut columns } = self.matches(branch, far, on).pop()?;
        for (_, value) in
            columns.iter_mut().filter(|(id, value)| far.columns.contains(id) && !value.columns().is_empty())
        {
            *value = self.form.define_fold(select.clone(), Kind::Last, value.clone());
            self.only_matches.extend(value.as_column());
        }
        Some(Branch { select: Select::default().and(self.form.exists(select)), columns })
    }

    /// The same values of the columns `read`, however often, in branches that have one row each if that can be done.
    /// All but one row's columns must then have few values.
    fn with_one_row(&mut self, side: Side, read: &ColumnSet) -> Side {
        let (read, mut branches) = (read & &side.columns, Vec::new());
        for branch in side.branches {
            let keys = Vec::from_iter(read.iter().map(|id| branch.columns[id].clone()));
            let is_safe = !keys.iter().chain(&branch.select.filter).any(Scalar::can_fail);
            let whole =
                Contribution { select: branch.select.clone(), keys, terms: Vec::new(), is_plain: true };
            let has_pairs = branch.select.rows.len() > 1;
            match (has_pairs && is_safe && self.may_cross_keys()).then(|| self.split_keys(whole)) {
                Some(Ok(pieces)) => {
                    branches.extend(pieces.into_iter().map(|Contribution { select, keys, .. }| {
                        let piece = Branch { select, ..branch.clone() }.with(read.iter().copied().zip(keys));
                        self.without_repeats(piece, &read)
                    }))
                }
                _ => branches.push(branch),
            }
        }
        Side { branches, ..side }
    }
}

/// An expression about `from` and its key, said of the `row` of any key that stands for it.
pub(super) fn sealed(form: &mut Form, value: Scalar, from: Row, row: Row) -> Scalar {
    // What is said of stored columns stays in sight, since it narrows their domains.
    let is_stored = |id| matches!(form.definition(id), Definition::Stored { .. } | Definition::Date(_));
    if value.as_column().is_none() && value.columns().into_iter().all(is_stored) {
        return value.map_children(&mut |child| sealed(form, child, from, row));
    }
    let ty = value.ty();
    form.define(Definition::OfAnyKey { row, from, value }, ty)
}

/// [`Rel::matches_once`], of the rows as they have been translated.
fn matches_once(side: &Rel, on: &Scalar, demand: &Demand) -> bool {
    let mut may_repeat = false;
    side.walk(&mut |node| may_repeat |= demand.skips(node));
    side.matches_once(on) && !may_repeat
}
