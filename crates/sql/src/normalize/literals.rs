//! Puts a constant where a column that holds it is read, as in a query with a CTE of parameters.

use crate::{ColumnId, JoinKind, Rel, Scalar};

pub(super) fn propagate(node: Rel) -> Rel {
    let known: Vec<_> = node.inputs().into_iter().flat_map(constants).collect();
    match node {
        _ if known.is_empty() => node,
        // A column that is passed through must not be made a second time.
        Rel::Project { input, columns } => {
            let inline = |(id, value): (ColumnId, Scalar)| match value.as_column() == Some(id) {
                true => (id, value),
                false => (id, value.inline(&known)),
            };
            input.project(columns.into_iter().map(inline).collect())
        }
        Rel::Window { input, mut partition, order, functions } => {
            partition.retain(|key| known.iter().all(|(id, _)| id != key));
            Rel::Window { input, partition, order, functions }
                .map_scalars(&mut |scalar| scalar.inline(&known))
        }
        _ => node.map_scalars(&mut |scalar| scalar.inline(&known)),
    }
}

/// The columns that have one value in every row.
fn constants(rel: &Rel) -> Vec<(ColumnId, Scalar)> {
    match rel {
        Rel::Scan { .. }
        | Rel::Values { .. }
        | Rel::Shared { .. }
        | Rel::UnionAll { .. }
        | Rel::Join { kind: JoinKind::Full, .. } => Vec::new(),
        Rel::Project { input, columns } => {
            let literals = columns.iter().filter(|(_, value)| matches!(value, Scalar::Literal(..)));
            literals.cloned().chain(constants(input)).collect()
        }
        Rel::Join { kind: JoinKind::Inner, left, right, .. } => [constants(left), constants(right)].concat(),
        _ => constants(rel.inputs()[0]),
    }
}
