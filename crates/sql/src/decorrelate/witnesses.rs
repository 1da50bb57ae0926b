//! What a guard counts, to learn without an error whether a relation may have a row.

use super::can_fail;
use crate::normalize::prune;
use crate::*;

/// Relations that each have a row whenever `rel` has one. A copy of them raises no error, and has the same rows.
pub(super) fn witnesses(rel: &Rel, ids: &mut ColumnIds) -> Vec<Rel> {
    let rel = prune(rel.clone(), &ColumnSet::new());
    match &rel {
        Rel::Values { rows, .. } if !rows.is_empty() => Vec::new(),
        Rel::Aggregate { keys, .. } if keys.is_empty() => Vec::new(),
        Rel::Join { kind: JoinKind::Left | JoinKind::Single, left: input, .. }
        | Rel::Aggregate { input, .. }
        | Rel::Sort { input, offset: 0, .. } => witnesses(input, ids),
        _ if let Some(rows) = rows_or_zeros(&rel, ids) => vec![rows],
        Rel::Join { kind: JoinKind::Inner | JoinKind::Semi, left, right, .. } if !rel.is_guard() => {
            [witnesses(left, ids), witnesses(right, ids)].concat()
        }
        Rel::Join { kind: JoinKind::Full, .. } | Rel::UnionAll { .. } => Vec::new(),
        _ => witnesses(rel.inputs()[0], ids),
    }
}

/// The rows of `rel` with each divisor under `NULLIF`, and also those in which a divisor is zero. If there are none of
/// either, `rel` is empty and raises no error. `None` if a copy could fail in another way, or break ties otherwise.
fn rows_or_zeros(rel: &Rel, ids: &mut ColumnIds) -> Option<Rel> {
    let mut zeros = Vec::new();
    let rows = rel.clone().rewrite(&mut |node| {
        if !node.can_fail_itself() || node.inputs().len() != 1 {
            return node;
        }
        let mut tests = Vec::new();
        let node = node.map_scalars(&mut |value| with_nullif(value, &mut tests));
        zeros.push(node.inputs()[0].clone().filter(Scalar::any(tests)));
        node
    });
    if can_fail(&rows) || rows.has_open_ties() {
        return None;
    }
    if zeros.is_empty() {
        return Some(rows);
    }
    let inputs = [rows].into_iter().chain(zeros.iter().map(|it| it.duplicate(ids).0)).collect();
    Some(Rel::UnionAll { inputs, columns: Vec::new() })
}

/// Puts the divisors of `value` under `NULLIF`, and adds their `tests` for zero. One that has a divisor itself is left.
fn with_nullif(value: Scalar, tests: &mut Vec<Scalar>) -> Scalar {
    if !value.can_fail_unguarded() {
        return value;
    }
    let mut value = value.map_children(&mut |child| with_nullif(child, tests));
    let divisor = match &mut value {
        Scalar::Arithmetic(Arithmetic::Divide | Arithmetic::Remainder, _, divisor) => &mut **divisor,
        Scalar::Call(Function::Numeric(Numeric::Quotient), operands) => &mut operands[1],
        _ => return value,
    };
    if !divisor.can_fail() && !divisor.columns().is_empty() {
        let is_zero =
            divisor.clone().compare(Comparison::Eq, simplify(Scalar::integer(0).cast(divisor.ty())));
        *divisor = is_zero.clone().choose(Scalar::null(divisor.ty()), divisor.clone());
        tests.push(is_zero);
    }
    value
}
