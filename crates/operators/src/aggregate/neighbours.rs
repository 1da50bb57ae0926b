//! Halving a table before it is aggregated, where valid rows that are neighbours are known to be in one group.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_circuits::word;
use trefoil_gates::rows::Shuffles;
use trefoil_gates::{Circuit, Wire};
use trefoil_sql::{Aggregate, AggregateFunction, ColumnId, Type};

use super::{Fold, Grouping, Part, Partial};
use crate::clustered::in_runs;
use crate::segments::Op;
use crate::{Table, Value};

/// To mask a plane, and to add its neighbours.
const GATES_TO_FOLD_A_PLANE: usize = 2;

/// A table with one row for each two, and with the same `totals` by `keys`. `None` unless that is cheaper, and each total
/// is a sum or an extreme of the column that has its id. A forced shuffle forces this too, so that small tests meet it.
pub fn with_neighbours_folded(
    c: &mut Circuit,
    table: &Table,
    keys: &[ColumnId],
    totals: &[(ColumnId, Aggregate)],
) -> Option<Table> {
    let folds_twice = |(id, call): &(ColumnId, Aggregate)| {
        use AggregateFunction::{Max, Min, Sum};
        matches!(call.function, Sum | Min | Max)
            && *call == Aggregate::new(call.function, (*id).into())
            && id.ty() != Type::Double
    };
    let groups = Grouping::size_of(&Vec::from_iter(keys.iter().map(|key| table.columns[key].clone())))?;
    if !table.shape.len.is_multiple_of(2) || !totals.iter().all(folds_twice) {
        return None;
    }
    let (even, odd) = c.unzip(table.valid, 1);
    let mut columns = BTreeMap::new();
    for key in keys {
        let of_a_valid_row = |wire: Wire| {
            let halves = c.unzip(wire, 1);
            c.mux(odd, halves.1, halves.0)
        };
        columns.insert(*key, table.columns[key].map_wires(of_a_valid_row));
    }
    for (id, call) in totals {
        let partial = Partial::of_rows(c, call.function, &table.columns[id], table.valid)?;
        let of_both = |part: &Part| {
            let masked = word::mask(c, part.when, &part.bits);
            in_runs(c, 2, if part.fold == Fold::Sum { Op::Sum } else { Op::Max }, &masked)
        };
        let both = partial.parts.iter().map(of_both).collect();
        columns.insert(*id, partial.with_totals(both).finish(c));
    }
    let halved = Table { shape: table.shape.with_len(table.shape.len / 2), valid: c.or(even, odd), columns };

    let planes = |table: &Table| {
        let wires = totals.iter().map(|(id, _)| &table.columns[id]).flat_map(Value::wires);
        BTreeSet::from_iter(wires.filter(|wire| wire.as_constant().is_none()).map(Wire::upright)).len()
    };
    let gates = |table: &Table| Grouping::gates_to_total(c, table.shape, groups, planes(table));
    let pays = gates(&halved) / 2 + GATES_TO_FOLD_A_PLANE * (planes(table) + keys.len()) < gates(table);
    (pays || c.shuffles == Shuffles::Always).then_some(halved)
}
