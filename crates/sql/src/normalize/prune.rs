//! Drops what nothing reads: columns, and then the operators that only made those columns.

use crate::{ColumnId, ColumnSet, JoinKind, Rel, Scalar};

/// A relation with the same rows, and at least those of its columns that are in `wanted`.
pub(crate) fn prune(rel: Rel, wanted: &ColumnSet) -> Rel {
    let node = drop_columns(rel, wanted);
    let idle = match &node {
        Rel::Project { .. } | Rel::Window { .. } => node.columns_made().is_empty(),
        Rel::Join { kind: JoinKind::Mark(_) | JoinKind::Group(_), .. } => {
            !node.columns_made().iter().any(|id| wanted.contains(id))
        }
        Rel::Join { kind: JoinKind::Left, right, on, .. } => {
            wanted.is_disjoint(&right.columns()) && right.matches_once(on)
        }
        _ => false,
    };
    match node {
        Rel::Project { input, .. } | Rel::Window { input, .. } | Rel::Join { left: input, .. } if idle => {
            prune(*input, wanted)
        }
        Rel::Aggregate { keys, aggregates, .. } if keys.is_empty() && aggregates.is_empty() => Rel::one_row(),
        _ => {
            let needed = wanted | &node.columns_read();
            merge_projections(node.map_inputs(&mut |input| prune(input, &needed)))
        }
    }
}

fn drop_columns(mut node: Rel, wanted: &ColumnSet) -> Rel {
    fn keep<T>(columns: &mut Vec<(ColumnId, T)>, wanted: &ColumnSet) {
        columns.retain(|(id, _)| wanted.contains(id));
    }
    match &mut node {
        Rel::Scan { columns, .. } => keep(columns, wanted),
        Rel::Shared { columns, .. } => keep(columns, wanted),
        Rel::Values { columns, rows } => {
            for place in (0..columns.len()).rev() {
                if !wanted.contains(&columns[place]) {
                    columns.remove(place);
                    rows.iter_mut().for_each(|row| drop(row.remove(place)));
                }
            }
        }
        Rel::Project { columns, .. } => keep(columns, wanted),
        Rel::Aggregate { aggregates, .. } | Rel::Join { kind: JoinKind::Group(aggregates), .. } => {
            keep(aggregates, wanted)
        }
        Rel::Window { functions, .. } => keep(functions, wanted),
        Rel::UnionAll { columns, .. } => keep(columns, wanted),
        _ => {}
    }
    node
}

fn merge_projections(node: Rel) -> Rel {
    let Rel::Project { input, columns } = node else { return node };
    match *input {
        Rel::Project { input, columns: below } if columns.iter().all(|(_, x)| x.inlines_cheaply(&below)) => {
            input.project(columns.into_iter().map(|(id, x): (_, Scalar)| (id, x.inline(&below))).collect())
        }
        input => input.project(columns),
    }
}
