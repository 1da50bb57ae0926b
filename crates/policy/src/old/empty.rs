//! Queries, and parts of them, that need no rows. They are respelled, so that the rules do not take them for rows.

use trefoil_schema::Schema;
use trefoil_sql::{
    Aggregate, AggregateFunction, ColumnId, ColumnIds, Comparison, Field, JoinKind, Rel, Scalar, Type,
    normalize,
};

/// Clients probe a table with `LIMIT 0`, `WHERE 0 = 1` or `SELECT 1 ... LIMIT 1`, and a generated query can have a
/// condition that no row meets.
pub(crate) fn without_rows(mut rel: Rel, fields: &[Field], schema: &Schema, ids: &mut ColumnIds) -> Rel {
    // Each pass takes a part of the tree away, and the constants that it leaves can empty another.
    loop {
        let folded = rel.clone().rewrite(&mut fold);
        if folded == rel {
            break;
        }
        rel = normalize(folded, &fields.iter().map(|field| field.column).collect(), schema, ids);
    }
    if let Rel::Sort { input, keys, offset: 0, limit: Some(1) } = &rel
        && let Rel::Project { input, columns } = &**input
        && keys.is_empty()
        && columns.iter().all(|(_, value)| value.columns().is_empty())
    {
        let count = ids.fresh(Type::Integer);
        let counted = (**input).clone().aggregate(Vec::new(), vec![(count, Aggregate::count_rows())]);
        let has_rows = Scalar::from(count).compare(Comparison::Gt, Scalar::integer(0));
        return counted.filter(has_rows).project(columns.clone());
    }
    rel
}

fn is_empty(rel: &Rel) -> bool {
    matches!(rel, Rel::Values { rows, .. } if rows.is_empty())
}

/// A node without those of its inputs that have no rows.
fn fold(node: Rel) -> Rel {
    let is_void = matches!(&node, Rel::Sort { limit: Some(0), .. })
        || matches!(&node, Rel::Filter { predicate, .. } if *predicate == Scalar::FALSE);
    if !is_void && !node.inputs().into_iter().any(is_empty) {
        return node;
    }
    let nothing = Rel::Values { columns: node.columns().into_iter().collect(), rows: Vec::new() };
    let nulls = |rel: &Rel| rel.columns().into_iter().map(|id| (id, Scalar::null(id.ty()))).collect();
    match node {
        Rel::Aggregate { keys, aggregates, .. } if keys.is_empty() => {
            Rel::one_row().project(of_nothing(&aggregates))
        }
        Rel::Join { kind, left, right, .. } if !is_empty(&left) => match kind {
            JoinKind::Inner | JoinKind::Semi => nothing,
            JoinKind::Anti => *left,
            JoinKind::Mark(mark) => left.extend(vec![(mark, Scalar::FALSE)]),
            JoinKind::Group(aggregates) => left.extend(of_nothing(&aggregates)),
            JoinKind::Left | JoinKind::Single | JoinKind::Full => left.extend(nulls(&right)),
        },
        Rel::Join { kind: JoinKind::Full, left, right, .. } if !is_empty(&right) => {
            right.extend(nulls(&left))
        }
        Rel::UnionAll { mut inputs, mut columns } if !inputs.iter().all(is_empty) => {
            while let Some(place) = inputs.iter().position(is_empty) {
                inputs.remove(place);
                columns.iter_mut().for_each(|(_, sources)| _ = sources.remove(place));
            }
            match inputs.len() {
                1 => {
                    inputs.remove(0).project(columns.iter().map(|(id, only)| (*id, only[0].into())).collect())
                }
                _ => Rel::UnionAll { inputs, columns },
            }
        }
        _ => nothing,
    }
}

/// The values of aggregates over no rows.
fn of_nothing(aggregates: &[(ColumnId, Aggregate)]) -> Vec<(ColumnId, Scalar)> {
    let value = |(id, aggregate): &(ColumnId, Aggregate)| match aggregate.function {
        AggregateFunction::Count => (*id, Scalar::integer(0)),
        _ => (*id, Scalar::null(id.ty())),
    };
    aggregates.iter().map(value).collect()
}
