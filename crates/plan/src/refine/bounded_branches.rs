//! In a branch of a `CASE`, an integer is bounded by the conditions under which the branch is taken.
//!
//! `CASE WHEN n >= 5 THEN '5+' ELSE CAST(n AS text) END` has few values, so its groups can be listed. To show that, `n` is
//! clamped in the branch, which changes no row that takes it. A clamp costs gates, so only the keys of groups get one.

use std::collections::BTreeMap;

use trefoil_operators::membership_test;
use trefoil_sql::{ColumnSet, Function, Rel, Scalar, Type};

use crate::timeline::logical::scalars::{guarded, not_null};

/// The least and the greatest value of some integers, where those are not NULL.
type Bounds = BTreeMap<Scalar, (i128, i128)>;

const UNBOUNDED: (i128, i128) = (i128::MIN, i128::MAX);

/// The columns by which anything in `rel` is grouped.
pub fn keys_of(rel: &Rel) -> ColumnSet {
    let mut all = ColumnSet::new();
    rel.walk(&mut |node| {
        if let Rel::Aggregate { keys, .. } = node {
            all.extend(keys);
        }
    });
    all
}

/// The node, with clamps in those of the `keys` that it computes.
pub fn apply(mut node: Rel, keys: &ColumnSet) -> Rel {
    if let Rel::Project { columns, .. } = &mut node {
        for (_, value) in columns.iter_mut().filter(|(id, _)| keys.contains(id)) {
            *value = within(value.clone(), &Bounds::new());
        }
    }
    node
}

/// The same value wherever the `bounds` hold.
fn within(value: Scalar, bounds: &Bounds) -> Scalar {
    match value {
        _ if value.ty() == Type::Boolean => value,
        _ if let Some(&range) = bounds.get(&value) => clamped(value, range),
        Scalar::Case { branches, otherwise } => {
            let mut if_passed = bounds.clone();
            let branch = |(when, then): (Scalar, Scalar)| {
                trefoil_budget::spend(if_passed.len() as _);
                let mut if_taken = if_passed.clone();
                when.conjuncts().iter().for_each(|term| learn(&mut if_taken, term, true));
                when.clone().into_disjuncts().iter().for_each(|term| learn(&mut if_passed, term, false));
                (when, within(then, &if_taken))
            };
            let branches = branches.into_iter().map(branch).collect();
            Scalar::Case { branches, otherwise: within(*otherwise, &if_passed).into() }
        }
        _ => value.map_children(&mut |child| within(child, bounds)),
    }
}

/// Narrows the `bounds` to the rows where `term` is true, or to those where it is false or NULL.
fn learn(bounds: &mut Bounds, term: &Scalar, is_true: bool) {
    let Some((operand, set)) = membership_test(term) else { return };
    if operand.ty() != Type::Integer || operand.can_fail() {
        return;
    }
    let (low, high) = bounds.get(operand).copied().unwrap_or(UNBOUNDED);
    let set = if is_true { set } else { set.complement() };
    if let Some(range) = set.ends_among(low, high).filter(|&range| range != UNBOUNDED) {
        bounds.insert(operand.clone(), range);
    }
}

/// The clamp is just past `high`. A count stops there for the condition's sake, so one count serves both.
fn clamped(value: Scalar, (low, high): (i128, i128)) -> Scalar {
    let mut clamped = value.clone();
    if high < UNBOUNDED.1 {
        clamped = Scalar::Call(Function::Least, vec![clamped, Scalar::integer(high + 1)]);
    }
    if low > UNBOUNDED.0 {
        clamped = Scalar::Call(Function::Greatest, vec![clamped, Scalar::integer(low)]);
    }
    guarded(vec![not_null(value)], clamped)
}
