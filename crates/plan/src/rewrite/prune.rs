//! Drops columns before the operators that move rows, for which every bit has a price.

use trefoil_sql::{ColumnSet, Rel};

/// A relation with the same rows, and exactly those of its columns that are `wanted`.
pub fn prune(rel: Rel, wanted: &ColumnSet) -> Rel {
    let node = match rel {
        Rel::Project { input, mut columns } => {
            columns.retain(|(id, _)| wanted.contains(id));
            input.project(columns)
        }
        other => other,
    };
    let needed =
        if matches!(node, Rel::Project { .. }) { node.columns_read() } else { wanted | &node.columns_read() };
    let node = node.map_inputs(&mut |input| prune(input, &needed));
    let columns = node.columns();
    match node {
        // The root's order is the order of the answer, so nothing may come above it.
        Rel::Sort { .. } => node,
        _ if columns.is_subset(wanted) => node,
        _ => node.project(columns.intersection(wanted).map(|&id| (id, id.into())).collect()),
    }
}
