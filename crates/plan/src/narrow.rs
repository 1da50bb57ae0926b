//! Tells a GROUP BY key what the conditions below it say of the days between two dates.
//!
//! `(b - a) / 30` could take thousands of values, but beside `b BETWEEN a AND a + 359` it takes twelve. A filter
//! narrows only a column's range, so the difference is clamped to its bounds, which changes no row that passed.

use trefoil_sql::{Arithmetic, Function, JoinKind, Rel, Scalar, Type};

use crate::timeline::logical::linear::Linear;

/// The same tree, with the differences in its keys clamped.
pub fn keys(rel: Rel) -> Rel {
    rel.rewrite(&mut |mut node| {
        if let Rel::Aggregate { input, keys, .. } = &mut node
            && let Rel::Project { input, columns } = &mut **input
        {
            let mut slacks = Vec::new();
            add_slacks(input, &mut slacks);
            for (_, value) in columns.iter_mut().filter(|(id, _)| keys.contains(id)) {
                *value = clamped(value.clone(), &slacks);
            }
        }
        node
    })
}

/// Sums that are at least zero in every row of `rel`.
fn add_slacks(rel: &Rel, slacks: &mut Vec<Linear>) {
    let (condition, inputs) = match rel {
        Rel::Filter { predicate, .. } => (Some(predicate), rel.inputs()),
        Rel::Join { kind: JoinKind::Inner, on, .. } => (Some(on), rel.inputs()),
        Rel::Join { kind: JoinKind::Full, .. } => return,
        Rel::Join { left: input, .. } | Rel::Project { input, .. } => (None, vec![&**input]),
        _ => return,
    };
    slacks
        .extend(condition.into_iter().flat_map(Scalar::conjuncts).filter_map(Linear::inequalities).flatten());
    inputs.into_iter().for_each(|input| add_slacks(input, slacks));
}

fn clamped(value: Scalar, slacks: &[Linear]) -> Scalar {
    match &value {
        // These have few values already, and their conditions must stay recognisable as windows.
        Scalar::Case { .. } => value,
        _ if value.ty() == Type::Boolean => value,
        Scalar::Arithmetic(Arithmetic::Subtract, a, b) if b.ty() == Type::Date => {
            let max_below = |pair| {
                slacks
                    .iter()
                    .filter(|slack| slack.as_difference() == Some(pair))
                    .map(|slack| slack.constant)
                    .min()
            };
            let Some((below, above)) = max_below((a, b)).zip(max_below((b, a))) else { return value };
            let capped = Scalar::Call(Function::Least, vec![value, Scalar::integer(above)]);
            Scalar::Call(Function::Greatest, vec![capped, Scalar::integer(-below)])
        }
        _ => value.map_children(&mut |child| clamped(child, slacks)),
    }
}
