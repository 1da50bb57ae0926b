//! Moves each condition as far down as it can go, and lets it simplify the joins that it passes.
//!
//! A condition that can fail never moves to where it would meet more rows. One on a key that a subtotal sums over stays
//! above its aggregate, since the disclosure policy must see every group of that subtotal.

use std::collections::BTreeMap;

use trefoil_schema::Schema;

use super::grouping_sets::{are_grouping_sets, conditions_within_subtotals};
use super::simplify::condition;
use crate::{ColumnId, ColumnIds, ColumnSet, Comparison, JoinKind, Rel, Scalar};

/// The rows of `rel` of which all `terms` are true.
pub(super) fn push_down(rel: Rel, mut terms: Vec<Scalar>, schema: &Schema, ids: &mut ColumnIds) -> Rel {
    let below = match &rel {
        Rel::Filter { .. } => {
            let Rel::Filter { input, predicate } = rel else { unreachable!("just matched") };
            return push_down(*input, [predicate.into_conjuncts(), terms].concat(), schema, ids);
        }
        Rel::Join { .. } => {
            let Rel::Join { kind, left, right, on } = rel else { unreachable!("just matched") };
            return Join { kind, left: *left, right: *right, on: on.into_conjuncts() }
                .filter(terms, schema, ids);
        }
        Rel::UnionAll { columns, .. } => {
            let columns = columns.clone();
            let has_subtotals = are_grouping_sets(&rel.inputs());
            let mut place = 0..;
            let union = rel.map_inputs(&mut |input| {
                let place = place.next().unwrap_or_default();
                let names = columns.iter().map(|(id, sources)| (*id, sources[place])).collect();
                let terms = terms.iter().map(|term| term.clone().rename(&names)).collect();
                if has_subtotals {
                    down_to_groups(input, terms)
                } else {
                    push_down(input, terms, schema, ids)
                }
            });
            if !has_subtotals {
                return union;
            }
            let mut held = conditions_within_subtotals(&union.inputs()).into_iter();
            return union
                .map_inputs(&mut |input| all_but(input, &held.next().unwrap_or_default(), schema, ids));
        }
        Rel::Project { columns, .. } => take_inlined(&mut terms, columns),
        Rel::Window { functions, .. } if !functions.iter().all(|it| it.1.is_local()) => Vec::new(),
        Rel::Aggregate { keys, .. } | Rel::Window { partition: keys, .. } if !keys.is_empty() => {
            take_about(&mut terms, &keys.iter().copied().collect())
        }
        _ => Vec::new(),
    };
    rel.map_inputs(&mut |input| push_down(input, below.clone(), schema, ids)).filter(Scalar::all(terms))
}

/// As [`push_down`], but the `terms` pass only the projections above an aggregate.
fn down_to_groups(rel: Rel, mut terms: Vec<Scalar>) -> Rel {
    match rel {
        Rel::Filter { input, predicate } if input.group_keys().is_some() => {
            down_to_groups(*input, [predicate.into_conjuncts(), terms].concat())
        }
        Rel::Project { input, columns } if input.group_keys().is_some() => {
            let below = take_inlined(&mut terms, &columns);
            down_to_groups(*input, below).project(columns).filter(Scalar::all(terms))
        }
        rel => rel.filter(Scalar::all(terms)),
    }
}

/// Pushes down the conditions on some `groups`, but for those that are `held`.
fn all_but(groups: Rel, held: &[Scalar], schema: &Schema, ids: &mut ColumnIds) -> Rel {
    match groups {
        _ if held.is_empty() => push_down(groups, Vec::new(), schema, ids),
        Rel::Filter { input, predicate } if matches!(*input, Rel::Aggregate { .. }) => {
            let (above, below): (Vec<_>, _) =
                predicate.into_conjuncts().into_iter().partition(|it| held.contains(it));
            match push_down(*input, below, schema, ids) {
                Rel::Filter { input, predicate } => {
                    input.filter(Scalar::all([above, predicate.into_conjuncts()].concat()))
                }
                groups => groups.filter(Scalar::all(above)),
            }
        }
        _ => groups.map_inputs(&mut |input| all_but(input, held, schema, ids)),
    }
}

/// Removes the terms that can be tested before a projection of these `columns`, and returns them as they read there.
fn take_inlined(terms: &mut Vec<Scalar>, columns: &[(ColumnId, Scalar)]) -> Vec<Scalar> {
    let movable = terms.extract_if(.., |term| !term.can_fail() && term.inlines_cheaply(columns));
    condition(Scalar::all(movable).inline(columns)).into_conjuncts()
}

/// Removes and returns the terms that can be tested wherever `columns` are.
fn take_about(terms: &mut Vec<Scalar>, columns: &ColumnSet) -> Vec<Scalar> {
    terms.extract_if(.., |term| term.reads_only(columns) && !term.can_fail()).collect()
}

/// `x = a AND x = b` is `x = a AND a = b`. If `a` and `b` are of one side, that side can test the latter.
fn tie_together(on: &mut [Scalar], side: &ColumnSet) {
    let mut first: BTreeMap<Scalar, Scalar> = BTreeMap::new();
    for term in on {
        let Some((x, b)) = term.as_equality_with(side).filter(|(x, _)| !x.columns().is_empty()) else {
            continue;
        };
        let a = first.entry(x.clone()).or_insert_with(|| b.clone());
        if a != b {
            *term = a.clone().compare(Comparison::Eq, b.clone());
        }
    }
}

struct Join {
    kind: JoinKind,
    left: Rel,
    right: Rel,
    on: Vec<Scalar>,
}

impl Join {
    fn filter(mut self, mut terms: Vec<Scalar>, schema: &Schema, ids: &mut ColumnIds) -> Rel {
        let constants = self.narrow(&mut terms, schema, ids);
        let Join { kind, left, right, mut on } = self;
        let (ours, theirs) = (left.columns(), right.columns());
        let (mut to_left, mut to_right) = (Vec::new(), Vec::new());
        if kind == JoinKind::Inner {
            on.extend(terms.extract_if(.., |term| !term.can_fail()));
            terms.splice(0..0, on.extract_if(.., |term| term.can_fail()));
        }
        if kind != JoinKind::Full {
            tie_together(&mut on, &theirs);
            if matches!(kind, JoinKind::Inner | JoinKind::Semi) {
                tie_together(&mut on, &ours);
            }
            to_left = take_about(&mut terms, &ours);
            if matches!(kind, JoinKind::Inner | JoinKind::Semi) {
                to_left.extend(take_about(&mut on, &ours));
            }
            to_right = take_about(&mut on, &theirs);
        }
        let on = condition(Scalar::all(on));
        let joined =
            push_down(left, to_left, schema, ids).join(kind, push_down(right, to_right, schema, ids), on);
        joined.filter(Scalar::all(terms)).extend(constants)
    }

    /// Makes the join one that leaves out rows which `terms` would drop anyway. Returns the columns
    /// that it then no longer makes, which have become constants.
    fn narrow(
        &mut self,
        terms: &mut [Scalar],
        schema: &Schema,
        ids: &mut ColumnIds,
    ) -> Vec<(ColumnId, Scalar)> {
        let rejected: ColumnSet = terms.iter().flat_map(Scalar::null_rejected).collect();
        let demands = |side: &Rel| !rejected.is_disjoint(&side.columns());
        if self.kind == JoinKind::Full && (demands(&self.left) || demands(&self.right)) {
            if !demands(&self.left) {
                std::mem::swap(&mut self.left, &mut self.right);
            }
            self.kind = JoinKind::Left;
        }
        let (kind, constants) = match self.kind {
            JoinKind::Left if demands(&self.right) => (JoinKind::Inner, Vec::new()),
            JoinKind::Left if self.keeps_only_unmatched(terms, schema) => {
                // The NULLs take over the right side's ids, so it gets new ones.
                let nulls = self.right.columns().into_iter().map(|id| (id, Scalar::null(id.ty()))).collect();
                let (right, names) = self.right.duplicate(ids);
                self.right = right;
                self.on.iter_mut().for_each(|term| *term = term.clone().rename(&names));
                (JoinKind::Anti, nulls)
            }
            JoinKind::Mark(mark) if terms.contains(&mark.into()) => {
                (JoinKind::Semi, vec![(mark, Scalar::TRUE)])
            }
            JoinKind::Mark(mark) if terms.contains(&!Scalar::from(mark)) => {
                (JoinKind::Anti, vec![(mark, Scalar::FALSE)])
            }
            _ => return Vec::new(),
        };
        self.kind = kind;
        terms.iter_mut().for_each(|term| *term = condition(term.clone().inline(&constants)));
        constants
    }

    /// Whether a term wants NULL in a column of the right side that no match has NULL in.
    fn keeps_only_unmatched(&self, terms: &[Scalar], schema: &Schema) -> bool {
        terms.iter().any(|term| {
            let Scalar::IsNull(tested) = term else { return false };
            tested.as_column().filter(|id| self.right.columns().contains(id)).is_some_and(|id| {
                self.on.iter().any(|term| term.null_rejected().contains(&id))
                    || self.right.not_null(schema).contains(&id)
            })
        })
    }
}

/// Gives each condition that can fail a filter of its own, above the others, which may be its guards.
pub(super) fn guard_errors(node: Rel) -> Rel {
    let Rel::Filter { input, predicate } = node else { return node };
    let (risky, safe): (Vec<_>, Vec<_>) = predicate.into_conjuncts().into_iter().partition(Scalar::can_fail);
    let stack = |input, predicate| Rel::Filter { input: Box::new(input), predicate };
    risky.into_iter().fold(input.filter(Scalar::all(safe)), stack)
}
