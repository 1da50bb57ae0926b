//! The *stored orders* of a timeline, which a table's second and later indexes ask for.
//!
//! An order is the stable sort of all the timeline's rows by some of its planes. Only each row's rank is stored, and where
//! the values change. It knows nothing of tables or of NULL, so a sort by those planes can always use it.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use trefoil_bits::bits_for;

use crate::{Extent, Schema, Table};

/// Each takes a sort in every merge, and about 30 planes.
pub(crate) const MAX_ORDERS: usize = 8;
/// A shorter timeline has none. Sorting it takes a query little longer than moving its rows would.
pub(crate) const LEAST_ROWS: usize = 1 << 18;

/// What one stored order is by.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OrderLayout {
    pub table_group: usize,
    /// The planes of each column's value. The first column counts most.
    pub columns: Vec<Range<usize>>,
}

impl OrderLayout {
    /// The planes of a row's rank.
    pub fn rank_planes(extent: Extent) -> usize {
        bits_for((extent.chunks * extent.len).saturating_sub(1) as u128)
    }

    /// The ranks; a flag for each column, set where it or an earlier one changes; and one for the timeline's key after them.
    pub fn planes(&self, extent: Extent) -> usize {
        Self::rank_planes(extent) + self.columns.len() + 1
    }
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

impl Schema {
    /// The orders that the indexes ask for, as far as they can be stored.
    pub fn orders(&self) -> Vec<OrderLayout> {
        self.all_orders().into_iter().take(MAX_ORDERS).collect()
    }

    pub(crate) fn all_orders(&self) -> Vec<OrderLayout> {
        let mut orders = Vec::new();
        for (number, table) in self.tables.iter().enumerate() {
            for sorted in table.sorted_columns() {
                let planes =
                    sorted.into_iter().map(|column| self.table_layout(number).columns[column].value.clone());
                let columns = planes.filter(|planes| !planes.is_empty()).collect();
                let order = OrderLayout { table_group: table.table_group, columns };
                if !order.columns.is_empty() && !orders.contains(&order) {
                    orders.push(order);
                }
            }
        }
        orders
    }
}
