//! `SUM(COUNT(*)) OVER ()` of some groups = `COUNT(*)` of their rows, as in "each code's share of the visits".
//!
//! A window reads every group, and those of a wide column take a row of the timeline each. Beside an aggregate of the rows,
//! only the [large groups](crate::general::filtered_out) are made. The same holds for a sum of sums, and an extreme of extremes.

use trefoil_operators::Grouping;
use trefoil_schema::Schema;
use trefoil_sql::{
    Aggregate, AggregateFunction, ColumnId, ColumnIds, Frame, JoinKind, Rel, Scalar, Type, WindowFunction,
};

/// The node as its groups beside such aggregates, if it is a window of nothing else.
pub fn apply(node: &Rel, schema: &Schema, ids: &mut ColumnIds) -> Option<Rel> {
    let Rel::Window { input, partition, order, functions } = node else { return None };
    let mut groups = &**input;
    while let Rel::Project { input, .. } = groups {
        groups = input;
    }
    let Rel::Aggregate { input: rows, keys, aggregates } = groups else { return None };
    // A second reading might break ties otherwise.
    (partition.is_empty() && order.is_empty() && !rows.has_open_ties()).then_some(())?;
    keys.iter().any(|&key| is_wide(rows, key, schema)).then_some(())?;

    let mut beside = (**input).clone();
    for (id, function) in functions {
        let WindowFunction::Aggregate(outer, Frame::WHOLE) = function else { return None };
        (!outer.distinct && outer.filter == Scalar::TRUE && id.ty() != Type::Double).then_some(())?;
        let own = copied(input, outer.argument.as_column()?)?;
        let (_, inner) = aggregates.iter().find(|(id, _)| *id == own)?;
        let total = of_rows(outer.function, inner, (rows, keys), *id)?;
        let (copy, mut names) = total.duplicate(ids);
        names = [(names[id], *id)].into();
        beside = beside.join(JoinKind::Left, copy.rename(&names), Scalar::TRUE);
    }
    Some(beside)
}

/// One row, whose column `id` is the `outer` aggregate of the `inner` one of each group.
fn of_rows(
    outer: AggregateFunction,
    inner: &Aggregate,
    (rows, keys): (&Rel, &[ColumnId]),
    id: ColumnId,
) -> Option<Rel> {
    use AggregateFunction::{Count, Max, Min, Sum};
    let (rows, total) = match (outer, inner.function, inner.distinct) {
        (Sum, Count | Sum, false) | (Min, Min, _) | (Max, Max, _) => (rows.clone(), inner.clone()),
        (Sum, Count, true) => {
            let value = inner.argument.as_column().filter(|value| !keys.contains(value))?;
            let counted =
                rows.clone().filter(Scalar::all([inner.filter.clone(), !inner.argument.clone().is_null()]));
            (counted.aggregate([keys, &[value]].concat(), Vec::new()), Aggregate::count_rows())
        }
        _ => return None,
    };
    Some(rows.aggregate(Vec::new(), vec![(id, total)]))
}

/// The column below the projections at the top of `rel` that one of theirs is a copy of.
fn copied(rel: &Rel, column: ColumnId) -> Option<ColumnId> {
    let Rel::Project { input, columns } = rel else { return Some(column) };
    copied(input, columns.iter().find(|(id, _)| *id == column)?.1.as_column()?)
}

/// Whether a scan in `rel` reads this column, and it has too many values to be listed. A table's key has a timeline of its own.
fn is_wide(rel: &Rel, id: ColumnId, schema: &Schema) -> bool {
    let Rel::Scan { table, columns } = rel else {
        return rel.inputs().into_iter().any(|input| is_wide(input, id, schema));
    };
    let table = &schema.tables[*table];
    columns.iter().any(|&(own, place)| {
        let bits = table.columns[place].encoding.bits() + usize::from(table.columns[place].nullable);
        own == id && table.key_column != Some(place) && bits > Grouping::MAX_GROUPS.ilog2() as usize
    })
}
