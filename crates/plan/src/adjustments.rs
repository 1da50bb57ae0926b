//! Windows with a propensity score or a matching among their functions.

use trefoil_models::{Limits, Window};
use trefoil_operators::{Table, Value};
use trefoil_sql::{ColumnId, ColumnSet, Constant, Rel, WindowFunction};

use crate::Purpose;
use crate::lower::{Lowering, NeedsRewriting};

fn is_adjustment((_, function): &(ColumnId, WindowFunction)) -> bool {
    matches!(function, WindowFunction::Adjustment(_))
}

/// Whether `rel` is such a window.
pub fn is_among(rel: &Rel) -> bool {
    matches!(rel, Rel::Window { functions, .. } if functions.iter().any(is_adjustment))
}

pub fn lower(lowering: &mut Lowering<'_>, rel: &Rel, needed: &ColumnSet) -> Result<Table, NeedsRewriting> {
    let Rel::Window { input, partition, order, functions } = rel.clone() else {
        unreachable!("it is a window")
    };
    let (adjustments, functions): (Vec<_>, Vec<_>) = functions.into_iter().partition(is_adjustment);
    let rest = match functions.is_empty() {
        true => *input,
        false => Rel::Window { input, partition: partition.clone(), order: order.clone(), functions },
    };
    let step = lowering.begin("propensity score or matching".to_owned(), Purpose::Order);
    let table = lowering.lower(&rest, &(&(needed | &rel.columns_read()) & &rest.columns())).map(|table| {
        let mut table = lowering.general().tightened(&rest, table);
        let Lowering { circuit, faults, options, refusal, .. } = lowering;
        let limits = options.disclosure.map(|it| Limits {
            min_cell: it.min_cell,
            shows_zeros: it.shows_zeros,
            patient: None,
        });
        for (id, function) in adjustments {
            let WindowFunction::Adjustment(function) = function else { continue };
            let column = Window { table: &table, partition: &partition, order: &order, faults, limits }
                .column(circuit, &function);
            let column = column.unwrap_or_else(|error| {
                *refusal = Some(error);
                Value::constant(&Constant::Null, id.ty())
            });
            table.columns.insert(id, column);
        }
        table
    });
    lowering.end(step, table.iter().flat_map(Table::wires));
    table
}
