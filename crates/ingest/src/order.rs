//! The planes of a timeline's stored orders. They lie after the timeline's own, and before its projections.

use std::collections::BTreeMap;

use trefoil_circuits::compact::prefix_sum;
use trefoil_circuits::sort::{Rows, StoredOrder, sort_stably, unsort};
use trefoil_circuits::word::bits_for;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_schema::{Encoding, Layout, OrderLayout, Schema, Sizes};

/// A party's memory holds the tasks of a sort for about so many rows. More run in waves, each of which waits for all the
/// rounds, so those count several times. A larger network has more workers.
const ROWS_PER_WAVE: usize = 1 << 24;
const MAX_WAVES: usize = 3;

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

/// The columns that all the tables of a timeline have in the same planes, as they do the hospital, if a quarter or more of
/// those planes' values are unused. Each comes with the number of its values.
pub fn shared_codes(c: &mut Circuit, schema: &Schema, sizes: &Sizes) -> BTreeMap<Vec<Wire>, usize> {
    let mut codes = BTreeMap::new();
    for (number, (group, extent)) in schema.table_groups.iter().zip(&sizes.table_groups).enumerate() {
        let members = if sizes.orders_of(number).next().is_some() { &group.layout.tables[..] } else { &[] };
        for planes in members.iter().take(1).flat_map(|first| &first.columns).map(|field| &field.value) {
            let most = members.iter().try_fold(0, |most: usize, member| {
                let column = member.columns.iter().position(|field| field.value == *planes)?;
                let Encoding::Offset { min, max } = schema.tables[member.table].columns[column].encoding
                else {
                    return None;
                };
                Some(most.max(usize::from(u8::try_from(max.abs_diff(min)).ok()?) + 1))
            });
            if let Some(count) = most.filter(|count| 4 * count <= 3 << planes.len()) {
                let shape = Shape::new(extent.chunks, extent.len);
                codes.insert(planes.clone().map(|plane| c.stored(number, plane, shape)).collect(), count);
            }
        }
    }
    codes
}

/// How many planes the stored orders of a timeline have.
pub(crate) fn plane_count(sizes: &Sizes, table_group: usize) -> usize {
    sizes.orders_of(table_group).map(|order| order.planes(sizes.table_groups[table_group])).sum()
}

/// The planes of the `orders`, from those of their `timeline`, which then wait for them.
///
/// A sort hands gigabytes from stage to stage. So the sorts take turns, and all else that is derived comes after the last.
pub(crate) fn derive_first<'o>(
    c: &mut Circuit,
    layout: &Layout,
    shape: Shape,
    orders: impl Iterator<Item = &'o OrderLayout>,
    timeline: &mut [Wire],
) -> Vec<Wire> {
    let first_of_key = timeline[layout.first_of_key.expect("the timeline has a key")];
    let (mut planes, mut latest) = (Vec::new(), first_of_key);
    let costs = c.costs;
    c.costs.delay_us *= (shape.rows() / ROWS_PER_WAVE).clamp(1, MAX_WAVES) as u64;
    for order in orders {
        let start = c.end_of(latest, shape);
        let key = order.columns.iter().rev().flat_map(|planes| &timeline[planes.clone()]);
        let key = key.map(|&bit| c.after(bit, start)).collect();
        let payload = prefix_sum(c, shape, &[first_of_key], bits_for(shape.rows() as u128)).through;
        let own = derive(c, order, &Rows { shape, key, payload });
        latest = own[0];
        planes.extend(own);
    }
    c.costs = costs;
    if !planes.is_empty() {
        let start = c.end_of(latest, shape);
        timeline.iter_mut().for_each(|plane| *plane = c.after(*plane, start));
    }
    planes
}

/// The planes of one order, from `rows` that have its columns as their key and carry the numbers of the timeline's keys.
fn derive(c: &mut Circuit, order: &OrderLayout, rows: &Rows) -> Vec<Wire> {
    let (shape, (mut sorted, origins)) = (rows.shape, sort_stably(c, rows));
    let columns = order.columns.iter().map(|planes| sorted.key.split_off(sorted.key.len() - planes.len()));
    let (mut is_first, mut firsts) = (c.rows_below(shape, 1), Vec::new());
    for column in columns.chain([sorted.payload]) {
        let changes = origins.changes(c, shape, &column);
        is_first = c.or(is_first, changes);
        firsts.push(is_first);
    }
    // They are public, and would otherwise be made in the job's first stage, and kept.
    let numbers = (0..bits_for(shape.rows() as u128 - 1) as u32).map(|bit| {
        let number = c.row_index_bit(shape, bit);
        c.after(number, is_first)
    });
    let numbers = Vec::from_iter(numbers);
    [unsort(c, shape, &origins, &numbers), firsts].concat()
}
