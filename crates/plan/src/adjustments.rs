//! Windows with a propensity score or a matching among their functions.

use trefoil_models::{Limits, Window};
use trefoil_operators::{Table, Value};
use trefoil_sql::{ColumnId, Constant, Rel, WindowFunction};

use crate::lower::Lowering;

fn is_adjustment((_, function): &(ColumnId, WindowFunction)) -> bool {
    matches!(function, WindowFunction::Adjustment(_))
}

/// Whether `rel` is such a window.
pub fn is_among(rel: &Rel) -> bool {
    matches!(rel, Rel::Window { functions, .. } if functions.iter().any(is_adjustment))
}

/// The window without those functions, or its input if it has no others.
pub fn without_adjustments(rel: &Rel) -> Rel {
    let Rel::Window { input, partition, order, mut functions } = rel.clone() else {
        unreachable!("it is a window")
    };
    functions.retain(|function| !is_adjustment(function));
    if functions.is_empty() { *input } else { Rel::Window { input, partition, order, functions } }
}

/// The rows of the window `rel`, given the `table` of its `rest`.
pub fn add(lowering: &mut Lowering<'_>, rel: &Rel, rest: &Rel, table: Table) -> Table {
    let Rel::Window { partition, order, functions, .. } = rel else { unreachable!("it is a window") };
    let mut table = lowering.general().tightened(rest, table);
    let Lowering { circuit, faults, options, refusal, .. } = lowering;
    let limits = options.disclosure.map(|it| Limits {
        min_cell: it.min_cell,
        shows_zeros: it.shows_zeros,
        patient: None,
    });
    for (id, function) in functions {
        let WindowFunction::Adjustment(function) = function else { continue };
        let column = Window { table: &table, partition, order, faults, limits }.column(circuit, function);
        let column = column.unwrap_or_else(|error| {
            *refusal = Some(error);
            Value::constant(&Constant::Null, id.ty())
        });
        table.columns.insert(*id, column);
    }
    table
}
