//! What the disclosure policy asks of a result's circuit.

use std::collections::BTreeMap;

use trefoil_circuits::reduce::any_row;
use trefoil_gates::{Circuit, Shape};
use trefoil_sql::ColumnId;

use super::Tariff;
use crate::{Faults, Table};

/// The columns that say what may not be shown. Whatever goes wrong in such a query raises one and the same flag,
/// so that an error can say no more than that.
#[derive(Clone, Debug)]
pub struct CellChecks {
    /// True in the rows that may not be shown. With suppression, NULL where that cannot be told.
    pub small_row: Option<ColumnId>,
    pub action: OnSmall,
    /// Without one, a result is charged for all its bits.
    pub tariff: Option<Tariff>,
}

/// What is done about a small cell.
#[derive(Clone, Debug)]
pub enum OnSmall {
    /// A small row on the page withholds the result, and so does an empty page `if_empty`.
    Withhold { if_empty: bool, message: String },
    /// Small rows are left out of the page. Each column in `small_cells` is masked where its flag is true. A page
    /// that then has no row withholds the result `if_empty`, and so does a row whose flag is NULL.
    Suppress { small_cells: BTreeMap<ColumnId, ColumnId>, min_cell: u32, if_empty: bool, message: String },
}

impl CellChecks {
    pub(super) fn masks(&self) -> BTreeMap<ColumnId, ColumnId> {
        if let OnSmall::Suppress { small_cells, .. } = &self.action {
            small_cells.clone()
        } else {
            BTreeMap::new()
        }
    }

    pub(super) fn suppressed_below(&self) -> Option<u32> {
        if let OnSmall::Suppress { min_cell, .. } = self.action { Some(min_cell) } else { None }
    }

    /// Deals with the small rows of the `page`, and returns the faults of the result.
    pub(super) fn apply(&self, c: &mut Circuit, faults: &Faults, page: &mut Table) -> Faults {
        let mut faults = faults.clone();
        if let Some(small) = self.small_row {
            let (is_unknown, small) = (page.columns[&small].null, page.columns[&small].is_true(c));
            match &self.action {
                OnSmall::Suppress { message, if_empty, .. } => {
                    faults.raise(page.shape, c.and(page.valid, is_unknown), message);
                    page.valid = c.and(page.valid, !small);
                    if *if_empty {
                        faults.raise(Shape::single(1), !any_row(c, page.shape, &[page.valid]), message);
                    }
                }
                OnSmall::Withhold { if_empty, message } => {
                    faults.raise(page.shape, c.and(page.valid, small), message);
                    if *if_empty {
                        faults.raise(Shape::single(1), !any_row(c, page.shape, &[page.valid]), message);
                    }
                }
            }
        }
        let (OnSmall::Suppress { message, .. } | OnSmall::Withhold { message, .. }) = &self.action;
        faults.merged(message)
    }
}
