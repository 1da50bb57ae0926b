//! The planes of a timeline's stored orders. They lie after the timeline's own, and before its projections.

use trefoil_circuits::compact::prefix_sum;
use trefoil_circuits::compare::equal;
use trefoil_circuits::sort::{Rows, StoredOrder, sort_stably, unsort};
use trefoil_circuits::word::bits_for;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_schema::{OrderLayout, Schema, Sizes};

/// The stored orders of all timelines.
pub fn stored_orders(c: &mut Circuit, schema: &Schema, sizes: &Sizes) -> Vec<StoredOrder> {
    let mut orders = Vec::new();
    for (number, (group, &extent)) in schema.table_groups.iter().zip(&sizes.table_groups).enumerate() {
        let mut planes = group.layout.planes..;
        for order in sizes.orders_of(number) {
            let shape = Shape::new(extent.chunks, extent.len);
            let mut stored = |plane| c.stored(number, plane, shape);
            let mut ranks = Vec::from_iter(planes.by_ref().take(order.planes(extent)).map(&mut stored));
            let firsts = ranks.split_off(OrderLayout::rank_planes(extent));
            let first_of_key = stored(group.layout.first_of_key.expect("a table with an index has a key"));
            let columns =
                order.columns.iter().map(|planes| planes.clone().map(&mut stored).collect()).collect();
            orders.push(StoredOrder { shape, columns, first_of_key, ranks, firsts });
        }
    }
    orders
}

/// How many planes the stored orders of a timeline have.
pub(crate) fn plane_count(sizes: &Sizes, table_group: usize) -> usize {
    sizes.orders_of(table_group).map(|order| order.planes(sizes.table_groups[table_group])).sum()
}

/// The planes of one order, from those of its `timeline`.
pub(crate) fn derive(
    c: &mut Circuit,
    shape: Shape,
    order: &OrderLayout,
    timeline: &[Wire],
    first_of_key: Wire,
) -> Vec<Wire> {
    let key = order.columns.iter().rev().flat_map(|planes| &timeline[planes.clone()]).copied().collect();
    let key_numbers = prefix_sum(c, shape, &[first_of_key], bits_for(shape.rows() as u128)).through;
    let (mut sorted, origins) = sort_stably(c, &Rows { shape, key, payload: key_numbers });
    let numbers =
        Vec::from_iter((0..bits_for(shape.rows() as u128 - 1)).map(|bit| c.row_index_bit(shape, bit as u32)));
    let mut planes = unsort(c, shape, &origins, &numbers);

    let columns = order.columns.iter().map(|planes| sorted.key.split_off(sorted.key.len() - planes.len()));
    let mut is_first = c.rows_below(shape, 1);
    for column in columns.chain([sorted.payload]) {
        let previous = Vec::from_iter(column.iter().map(|&bit| c.shift_rows(shape, bit, 1)));
        let is_same = equal(c, &column, &previous);
        is_first = c.or(is_first, !is_same);
        planes.push(is_first);
    }
    planes
}
