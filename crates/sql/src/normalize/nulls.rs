//! Drops the handling of NULLs that cannot occur.

use trefoil_schema::Schema;

use crate::{ColumnSet, Comparison, Function, Rel, Scalar};

pub(super) fn resolve(node: Rel, schema: &Schema) -> Rel {
    let mut handles_nulls = false;
    for scalar in node.scalars() {
        scalar.walk(&mut |x| handles_nulls |= !x.is_strict() && !matches!(x, Scalar::And(_) | Scalar::Or(_)));
    }
    if !handles_nulls {
        return node;
    }
    let not_null = node.inputs_not_null(schema);
    node.map_scalars(&mut |scalar| resolve_scalar(scalar, &not_null))
}

fn resolve_scalar(scalar: Scalar, not_null: &ColumnSet) -> Scalar {
    match scalar.map_children(&mut |child| resolve_scalar(child, not_null)) {
        Scalar::IsNull(tested) if tested.never_null(not_null) && !tested.can_fail_unguarded() => {
            Scalar::FALSE
        }
        Scalar::Compare(Comparison::NotDistinct, left, right)
            if left.never_null(not_null) || right.never_null(not_null) =>
        {
            let present = [&left, &right].into_iter().filter(|side| !side.never_null(not_null));
            let present: Vec<_> = present.map(|side| !side.clone().is_null()).collect();
            Scalar::all([Scalar::Compare(Comparison::Eq, left, right)].into_iter().chain(present))
        }
        Scalar::Call(Function::Coalesce, mut choices) => {
            if let Some(last) = choices.iter().position(|choice| choice.never_null(not_null)) {
                choices.truncate(last + 1);
            }
            Scalar::Call(Function::Coalesce, choices)
        }
        other => other,
    }
}
