//! Joins on the key, in the normal form.
//!
//! An inner join only puts the rows of its sides in one select. Every other kind makes a fold of its
//! right side. Nothing here decides how a join is computed.

use std::collections::BTreeSet;

use trefoil_sql::{Aggregate, ColumnId, ColumnSet, Comparison, Constant, JoinKind, Rel, Scalar};

use super::{Branch, MAX_BRANCHES, Translator};
use crate::demand::Demand;
use crate::search::is_summary;
use crate::timeline::logical::form::Select;

use crate::timeline::logical::scalars::{guarded, is_true};
use crate::timeline::{Obstacle, Planned};

/// A table of constants becomes a branch for each row, if it has no more than this.
const MAX_CONSTANT_ROWS: usize = 64;
/// Likewise groups, such as the years that have a visit.
const MAX_GROUPS_AS_CONSTANTS: usize = 100;

/// One side of a join.
#[derive(Clone)]
pub(super) struct Side {
    pub branches: Vec<Branch>,
    pub columns: ColumnSet,
    /// Whether each row belongs to one key. If not, every key sees all the rows.
    pub is_keyed: bool,
}

impl Side {
    /// Every pair of a row of each that a key sees.
    pub fn times(self, other: &Side) -> Planned<Side> {
        if self.branches.len() * other.branches.len() > MAX_BRANCHES {
            return Err(Obstacle::TooExpensive);
        }
        let pairs =
            self.branches.iter().flat_map(|left| other.branches.iter().map(|right| paired(left, right)));
        Ok(Side {
            branches: pairs.collect(),
            columns: &self.columns | &other.columns,
            is_keyed: self.is_keyed,
        })
    }
}

impl Translator<'_, '_> {
    /// A join, or a filter over one.
    pub fn join(&mut self, rel: &Rel, demand: &Demand) -> Planned<Vec<Branch>> {
        let Rel::Join { kind, left, right, on } = rel else { return self.inner_join(rel, demand) };
        if *kind == JoinKind::Inner {
            return self.inner_join(rel, demand);
        }
        let read = demand.below(rel);
        let left = Side { branches: self.translate(left, &read)?, columns: left.columns(), is_keyed: true };
        if matches!(kind, JoinKind::Semi | JoinKind::Anti | JoinKind::Mark(_))
            && on.reads_only(&right.columns())
        {
            return self.join_if_any(kind, left, right.as_ref().clone().filter(on.clone()));
        }
        let read = read.beside(kind);
        let side = match self.side(right, &read) {
            Err(Obstacle::GroupOffKey | Obstacle::WindowOffKey) if self.may_cross_keys() => {
                self.side_across_keys(right, &read)?
            }
            side => side?,
        };
        let has_no_pairs = *on == Scalar::FALSE || left.branches.is_empty() || side.branches.is_empty();
        if side.is_keyed && !has_no_pairs && !self.are_linked(&left, &side, on.conjuncts()) {
            return self.outer_join_across_keys(rel, left, side, demand);
        }
        self.outer_join(kind, &left, &side, on)
    }

    /// A subquery that is true for all rows or for none.
    fn join_if_any(&mut self, kind: &JoinKind, left: Side, right: Rel) -> Planned<Vec<Branch>> {
        let count = self.search.lowering.ids.fresh(trefoil_sql::Type::Integer);
        let right = self.side(
            &right.aggregate(Vec::new(), vec![(count, Aggregate::count_rows())]),
            &Demand::all_rows(ColumnSet::new()),
        )?;
        self.outer_join(kind, &left, &right, &Scalar::from(count).compare(Comparison::Gt, Scalar::integer(0)))
    }

    /// A whole tree of inner joins and filters, since the equalities that link its leaves may lie anywhere.
    fn inner_join(&mut self, rel: &Rel, demand: &Demand) -> Planned<Vec<Branch>> {
        let (mut leaves, mut conditions) = (Vec::new(), Vec::new());
        flatten(rel, &mut leaves, &mut conditions);
        let read = demand.with(conditions.iter().flat_map(Scalar::columns));
        let mut sides = self.sides(&leaves, &conditions, &read)?;
        if conditions.contains(&Scalar::FALSE) || sides.iter().any(|side| side.branches.is_empty()) {
            return Ok(Vec::new());
        }
        let mut joined = self.take_linked(&mut sides, &conditions)?;
        if !sides.is_empty() {
            let mut sets = vec![joined];
            while !sides.is_empty() {
                sets.push(self.take_linked(&mut sides, &conditions)?);
            }
            joined = self.join_across_keys(sets, &leaves, &mut conditions, demand)?;
        }
        let branches = self.filter(joined.branches, &Scalar::all(conditions));
        Ok(branches
            .into_iter()
            .map(|branch| self.without_single_matches(with_lists_passed_on(branch, &[])))
            .collect())
    }

    /// The leaves of an inner join. Groups across keys count only beside rows that stay in the timeline.
    fn sides(&mut self, leaves: &[&Rel], conditions: &[Scalar], demand: &Demand) -> Planned<Vec<Side>> {
        let (mut sides, mut grouped) = (Vec::new(), Vec::new());
        let has_equality =
            |leaf: &Rel| conditions.iter().any(|term| term.as_equality_with(&leaf.columns()).is_some());
        for leaf in leaves {
            match self.side(leaf, demand) {
                Err(obstacle @ (Obstacle::GroupOffKey | Obstacle::WindowOffKey))
                    if !leaves.iter().all(|leaf| is_summary(leaf)) || !has_equality(leaf) =>
                {
                    grouped.push((leaf, obstacle))
                }
                side => sides.push(side?),
            }
        }
        for (leaf, obstacle) in grouped {
            // With no equality to sort by, a few groups are joined as a list of constants is.
            if sides.iter().any(|side| side.is_keyed)
                && !has_equality(leaf)
                && let Ok(branches) = self.global(leaf, MAX_GROUPS_AS_CONSTANTS)
            {
                sides.push(Side { branches, columns: leaf.columns(), is_keyed: false });
                continue;
            }
            if !sides.iter().any(|side| side.is_keyed) || !self.may_cross_keys() {
                return Err(obstacle);
            }
            sides.push(self.side_across_keys(leaf, demand)?);
        }
        Ok(sides)
    }

    /// Takes out the first side that has keys, and all that the conditions link to it. Returns their combinations.
    fn take_linked(&self, sides: &mut Vec<Side>, conditions: &[Scalar]) -> Planned<Side> {
        let mut joined =
            sides.remove(sides.iter().position(|side| side.is_keyed).ok_or(Obstacle::JoinOffKey)?);
        while let Some(next) =
            sides.iter().position(|side| !side.is_keyed || self.are_linked(&joined, side, conditions))
        {
            joined = joined.times(&sides.remove(next))?;
        }
        Ok(joined)
    }

    pub(super) fn side(&mut self, rel: &Rel, demand: &Demand) -> Planned<Side> {
        let (branches, is_keyed) = match self.keyless(rel)? {
            Some(branches) => (branches, false),
            None => (self.translate(rel, demand)?, true),
        };
        Ok(Side { branches, columns: rel.columns(), is_keyed })
    }

    /// The rows of a few constants, or the one row of a grand total.
    fn keyless(&mut self, rel: &Rel) -> Planned<Option<Vec<Branch>>> {
        Ok(match rel {
            Rel::Values { columns, rows } if rows.len() <= MAX_CONSTANT_ROWS => {
                let literal =
                    |(&id, constant): (&ColumnId, &_)| (id, Scalar::Literal(Clone::clone(constant), id.ty()));
                Some(
                    rows.iter()
                        .map(|row| Branch::default().with(columns.iter().zip(row).map(literal)))
                        .collect(),
                )
            }
            Rel::Project { input, columns } => {
                self.keyless(input)?.map(|rows| rows.into_iter().map(|row| row.project(columns)).collect())
            }
            Rel::Filter { input, predicate } => self.keyless(input)?.map(|rows| self.filter(rows, predicate)),
            Rel::Aggregate { keys, .. } if keys.is_empty() => Some(self.global(rel, 1)?),
            Rel::Shared { .. } if rel.is_unique_on(&ColumnSet::new()) => Some(self.global(rel, 1)?),
            Rel::Sort { limit: Some(1), .. } => Some(self.global(rel, 1)?),
            _ => None,
        })
    }

    /// Whether one of the conditions can only be true of rows that share their key.
    fn are_linked(&self, left: &Side, right: &Side, conditions: &[Scalar]) -> bool {
        let is_key = |side: &Side, comparison: Comparison, scalar: &Scalar| {
            scalar.reads_only(&side.columns)
                && side.branches.iter().all(|branch| match comparison {
                    Comparison::Eq => self.is_key_or_null(branch, scalar),
                    Comparison::NotDistinct => self.is_key(branch, scalar),
                    _ => false,
                })
        };
        conditions.iter().any(|condition| {
            matches!(condition, Scalar::Compare(how, a, b)
                if [(a, b), (b, a)].iter().any(|(a, b)| is_key(left, *how, a) && is_key(right, *how, b)))
        })
    }

    pub(super) fn outer_join(
        &mut self,
        kind: &JoinKind,
        left: &Side,
        right: &Side,
        on: &Scalar,
    ) -> Planned<Vec<Branch>> {
        if *kind == JoinKind::Full {
            return self.full_join(left, right, on);
        }
        let mut joined = Vec::new();
        for branch in &left.branches {
            let mut matches = self.matches(branch, right, on);
            if let ([only], JoinKind::Left | JoinKind::Single) = (&mut matches[..], kind) {
                *only = self.without_single_matches(only.clone());
            }
            match kind {
                JoinKind::Left => joined.extend(self.left_join(branch, &matches, &right.columns)),
                JoinKind::Single
                    if matches.len() <= 1 && matches.iter().all(|only| only.select.rows.is_empty()) =>
                {
                    joined.extend(self.left_join(branch, &matches, &right.columns));
                }
                JoinKind::Semi | JoinKind::Anti => {
                    let any = self.any(&matches);
                    joined.extend(
                        self.restrict(branch.clone(), [if *kind == JoinKind::Semi { any } else { !any }]),
                    );
                }
                JoinKind::Mark(mark) => joined.push(branch.clone().with([(*mark, self.any(&matches))])),
                JoinKind::Group(aggregates) => {
                    let values = self.asked_by(branch, |this| this.aggregates(matches, aggregates))?;
                    joined.push(branch.clone().with(values));
                }
                JoinKind::Single | JoinKind::Inner | JoinKind::Full => return Err(Obstacle::ListsPairs),
            }
        }
        Ok(joined)
    }

    /// The rows of `right` that match a row of `left`, which stays free. They have the columns of both.
    pub(super) fn matches(&mut self, left: &Branch, right: &Side, on: &Scalar) -> Vec<Branch> {
        let beside = |branch: &Branch| branch.clone().with(left.columns.clone());
        let matches =
            self.asked_by(left, |this| this.filter(right.branches.iter().map(beside).collect(), on));
        matches.into_iter().map(|branch| with_lists_passed_on(branch, &left.select.filter)).collect()
    }

    /// Whether the branches have any row. It is never NULL.
    fn any(&mut self, branches: &[Branch]) -> Scalar {
        let mut exists = |branch: &Branch| Scalar::all(self.form.exists(branch.select.clone()));
        is_true(Scalar::any(branches.iter().map(&mut exists).collect::<Vec<_>>()))
    }

    pub(super) fn left_join(
        &mut self,
        left: &Branch,
        matches: &[Branch],
        columns: &ColumnSet,
    ) -> Vec<Branch> {
        if let [only] = matches
            && only.select.rows.is_empty()
        {
            return vec![left.clone().with(where_present(only, columns))];
        }
        let mut joined: Vec<_> = matches.iter().map(|right| paired(left, right)).collect();
        joined.extend(self.unmatched(left, matches, columns));
        joined
    }

    /// The rows of `branch` that have no match, with NULL in `columns`.
    pub(super) fn unmatched(
        &mut self,
        branch: &Branch,
        matches: &[Branch],
        columns: &ColumnSet,
    ) -> Option<Branch> {
        let none = !self.any(matches);
        self.restrict(branch.clone().with(columns.iter().map(|&id| (id, Scalar::null(id.ty())))), [none])
    }

    fn full_join(&mut self, left: &Side, right: &Side, on: &Scalar) -> Planned<Vec<Branch>> {
        if !right.is_keyed {
            return Err(Obstacle::JoinOffKey);
        }
        // Two tables with a row for some keys, joined on nothing else, make one such table.
        if let ([a], [b]) = (&left.branches[..], &right.branches[..])
            && a.select.rows.is_empty()
            && b.select.rows.is_empty()
            && self.form.conjuncts([paired(a, b).read(on)]).is_empty()
        {
            let either = Scalar::any([a, b].map(|side| Scalar::all(side.select.filter.clone())));
            let columns = where_present(a, &left.columns).chain(where_present(b, &right.columns)).collect();
            return Ok(vec![Branch { select: Select::default().and([either]), columns }]);
        }
        let mut joined = self.outer_join(&JoinKind::Left, left, right, on)?;
        for branch in &right.branches {
            let matches = self.matches(branch, left, on);
            joined.extend(self.unmatched(branch, &matches, &left.columns));
        }
        Ok(joined)
    }
}

fn flatten<'a>(rel: &'a Rel, leaves: &mut Vec<&'a Rel>, conditions: &mut Vec<Scalar>) {
    match rel {
        Rel::Join { kind: JoinKind::Inner, left, right, on } => {
            flatten(left, leaves, conditions);
            flatten(right, leaves, conditions);
            conditions.extend_from_slice(on.conjuncts());
        }
        Rel::Filter { input, predicate } if matches!(**input, Rel::Join { .. }) => {
            flatten(input, leaves, conditions);
            conditions.extend_from_slice(predicate.conjuncts());
        }
        _ => leaves.push(rel),
    }
}

/// `a = b AND a IN (list)` says `b IN (list)`, and then there are only those values to go through. What is `known` counts
/// as one of the branch's conditions.
fn with_lists_passed_on(mut branch: Branch, known: &[Scalar]) -> Branch {
    let (filter, mut lists) = (&branch.select.filter, Vec::new());
    for term in filter {
        let Scalar::Compare(Comparison::Eq, a, b) = term else { continue };
        for other in filter.iter().chain(known) {
            let Scalar::InList(listed, values) = other else { continue };
            let equal = [(a, b), (b, a)].into_iter().find(|(own, _)| *own == listed);
            let equal = equal.filter(|(own, other)| other.as_column().is_some() && own.ty() == other.ty());
            lists.extend(equal.map(|(_, other)| Scalar::InList(other.clone(), values.clone())));
        }
    }
    lists.extend(filter.iter().flat_map(lists_of_alternatives));
    lists.retain(|list| !filter.contains(list) && !known.contains(list));
    branch.select.filter.extend(lists);
    branch
}

/// `a = 1 AND p OR a = 2 AND q` says `a IN (1, 2)`.
fn lists_of_alternatives(term: &Scalar) -> Vec<Scalar> {
    let Scalar::Or(alternatives) = term else { return Vec::new() };
    let values_in = |alternative: &Scalar, id: ColumnId| {
        alternative.conjuncts().iter().find_map(|term| match term {
            Scalar::InList(column, values) if column.as_column() == Some(id) => Some(values.to_vec()),
            Scalar::Compare(Comparison::Eq, column, value)
                if let Scalar::Literal(value, ty) = &**value
                    && column.as_column() == Some(id)
                    && *ty == id.ty() =>
            {
                Some(vec![value.clone()])
            }
            _ => None,
        })
    };
    let list = |id: ColumnId| {
        let values = alternatives.iter().map(|it| values_in(it, id)).collect::<Option<Vec<_>>>()?;
        let values =
            BTreeSet::from_iter(values.into_iter().flatten().filter(|value| *value != Constant::Null));
        (!term.can_fail() && values.len() > 1)
            .then(|| Scalar::InList(Box::new(id.into()), values.into_iter().collect()))
    };
    term.columns().into_iter().filter_map(list).collect()
}

/// Every pair of a row of each that share their key.
pub(super) fn paired(left: &Branch, right: &Branch) -> Branch {
    let mut both = left.clone().with(right.columns.clone());
    both.select.rows.extend(&right.select.rows);
    both.select.filter.extend_from_slice(&right.select.filter);
    both
}

/// The columns of a branch of no rows, NULL for the keys that fail its filter.
fn where_present<'a>(
    branch: &'a Branch,
    columns: &'a ColumnSet,
) -> impl Iterator<Item = (ColumnId, Scalar)> + 'a {
    columns.iter().map(|id| (*id, guarded(branch.select.filter.clone(), branch.columns[id].clone())))
}
