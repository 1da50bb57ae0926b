//! The *stored orders* of a timeline, which a table's second and later indexes ask for.
//!
//! An order is the stable sort of all the timeline's rows by some of its planes. Only the move that leads there is stored,
//! and where the values change. It knows nothing of tables or of NULL, so a sort by those planes can always use it.

use super::{Choice, Order, Selection, Structure};
use crate::{Schema, Sizes, Table};

/// Each takes a sort in every merge, and about 35 planes.
pub(crate) const MAX_ORDERS: usize = 8;
/// A shorter timeline has none. Sorting it takes a query little longer than moving its rows would.
const LEAST_ROWS: usize = 1 << 18;

pub(super) fn chosen(schema: &Schema, sizes: &Sizes, choice: Choice) -> Vec<Structure> {
    let least_rows = if choice == Choice::Every { 1 } else { LEAST_ROWS };
    let orders = asked_for(schema).into_iter().take(MAX_ORDERS);
    orders.filter(|order| sizes.table_groups[order.table_group()].rows >= least_rows).collect()
}

impl Table {
    /// What each further index sorts by. Rows that tie stay in the order of key and date, so an index with the key need
    /// not sort by those two.
    pub(crate) fn sorted_columns(&self) -> impl Iterator<Item = Vec<usize>> {
        self.further_indexes.iter().map(|index| {
            let has_key = index.iter().any(|&column| Some(column) == self.key_column);
            let is_implied = |column| has_key && [self.key_column, self.order_column].contains(&Some(column));
            index.iter().copied().filter(|&column| !is_implied(column)).collect()
        })
    }
}

/// All orders that the indexes ask for.
pub(crate) fn asked_for(schema: &Schema) -> Vec<Structure> {
    let mut orders = Vec::new();
    for (number, table) in schema.tables.iter().enumerate() {
        for sorted in table.sorted_columns() {
            let planes =
                sorted.into_iter().map(|column| schema.table_layout(number).columns[column].value.clone());
            let columns = Vec::from_iter(planes.filter(|planes| !planes.is_empty()));
            let (rows, is_empty) = (Selection::All { table_group: table.table_group }, columns.is_empty());
            let order = Structure::new(rows, Order::Sorted { columns }, Vec::new()).with_moves();
            if !is_empty && !orders.contains(&order) {
                orders.push(order);
            }
        }
    }
    orders
}
