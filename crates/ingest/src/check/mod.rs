//! The job that decides, on shares, whether a batch is the proper encoding of some rows of its sender.
//!
//! Queries take the promises of [`Layout`](trefoil_schema::Layout) and of each column's domain for
//! granted. A row that broke one could change what is computed for other hospitals' patients: an
//! unsorted batch would spoil the merge, and a value too large would overflow a sum. So all of them
//! are checked, and only the conjunction is opened.

mod text;
mod value;

use trefoil_circuits::compare::{equal, less, less_than_constant};
use trefoil_circuits::reduce::{any_row, count_rows};
use trefoil_circuits::word::{all, any};
use trefoil_gates::{Circuit, Graph, Shape, Wire};
use trefoil_schema::{Field, Schema, Sizes, TableLayout};
use trefoil_structures::is_in;

use crate::stored::Stored;

/// The check of a batch that `hospital` sent, whose datasets are numbered by table group.
///
/// The graph has one output of one row, which is set if the batch is good.
pub fn check_graph(schema: &Schema, hospital: u32, sizes: &Sizes) -> Graph {
    let (mut circuit, mut faults) = (Circuit::new(), Vec::new());
    let c = &mut circuit;
    for (table_group, &extent) in sizes.table_groups.iter().enumerate().filter(|(_, extent)| extent.rows > 0)
    {
        let batch = Stored::new(c, table_group, &schema.table_groups[table_group].layout, extent);
        let row_faults = [
            has_bad_tags(c, &batch, extent.rows),
            has_bad_values(c, schema, hospital, &batch),
            is_out_of_order(c, &batch),
        ];
        let is_bad_row = any(c, &row_faults);
        faults.push(any_row(c, batch.shape, &[is_bad_row]));
        faults.extend(passed_bounds(c, schema, &batch, sizes, table_group));
    }
    let is_good = !any(c, &faults);
    circuit.finish(&[(Shape::single(1), vec![is_good])])
}

/// Rows with two tags, and tagged rows past the declared end, which a merge would not read.
fn has_bad_tags(c: &mut Circuit, batch: &Stored<'_>, rows: usize) -> Wire {
    // The parity of the tags so far is their OR until the first fault, and one fault is enough.
    let mut is_tagged = !c.rows_below(batch.shape, rows);
    let mut faults = Vec::new();
    for tag in batch.tags() {
        faults.push(c.and(is_tagged, tag));
        is_tagged = c.xor(is_tagged, tag);
    }
    any(c, &faults)
}

/// Rows that their table cannot hold, and padding that is not all zero.
fn has_bad_values(c: &mut Circuit, schema: &Schema, hospital: u32, batch: &Stored<'_>) -> Wire {
    let is_padding = !c.xor_all(&batch.tags());
    let mut cases = vec![(is_padding, any(c, &batch.planes))];
    for layout in &batch.layout.tables {
        let columns = schema.tables[layout.table].columns.iter().zip(&layout.columns);
        let mut holds: Vec<Wire> =
            columns.map(|(column, field)| value::is_allowed(c, batch, column, field, hospital)).collect();
        holds.extend(unused_planes(batch, layout).into_iter().map(|wire| !wire));
        cases.push((batch.planes[layout.tag], !all(c, &holds)));
    }
    c.dot(&cases)
}

fn unused_planes(batch: &Stored<'_>, layout: &TableLayout) -> Vec<Wire> {
    let mut planes = batch.planes.clone();
    layout
        .columns
        .iter()
        .flat_map(Field::planes)
        .chain([layout.tag])
        .for_each(|used| planes[used] = Wire::ZERO);
    planes
}

/// Rows that are less than the row before. Row 0 is compared with zeros.
fn is_out_of_order(c: &mut Circuit, batch: &Stored<'_>) -> Wire {
    if batch.layout.key.is_none() {
        return Wire::ZERO;
    }
    let own = batch.sort_key(c);
    let previous: Vec<Wire> = own.iter().map(|&wire| c.shift_rows(batch.shape, wire, 1)).collect();
    less(c, &own, &previous)
}

/// The real rows whose key is not that of the row before. Among rows in order, there is one for each distinct key.
fn begins_key(c: &mut Circuit, batch: &Stored<'_>) -> Wire {
    let own = batch.wires(batch.layout.key.iter().flat_map(Field::sort_planes));
    let previous: Vec<Wire> = own.iter().map(|&wire| c.shift_rows(batch.shape, wire, 1)).collect();
    let (is_same, is_row_zero) = (equal(c, &own, &previous), c.rows_below(batch.shape, 1));
    let (is_first, is_real) = (c.or(is_row_zero, !is_same), c.xor_all(&batch.tags()));
    c.and(is_real, is_first)
}

/// For each table, each box of its partitions and the distinct keys, whether there are more than was declared. Queries
/// size their counters and their sets by that.
fn passed_bounds(
    c: &mut Circuit,
    schema: &Schema,
    batch: &Stored<'_>,
    sizes: &Sizes,
    table_group: usize,
) -> Vec<Wire> {
    let mut flags = batch.tags();
    let mut bounds = Vec::from_iter(batch.layout.tables.iter().map(|member| sizes.table_rows[member.table]));
    for member in &batch.layout.tables {
        let declared = sizes.counts.iter().filter(|counts| counts.table == member.table);
        for grid in declared.flat_map(|counts| &counts.grids) {
            for (cells, &bound) in grid.boxes(&schema.tables[member.table]).iter().zip(&grid.bounds) {
                flags.push(is_in(c, schema, member.table, cells, &|plane| batch.planes[plane]));
                bounds.push(bound);
            }
        }
    }
    if let Some(&keys) = sizes.keys.get(&table_group) {
        flags.push(begins_key(c, batch));
        bounds.push(keys);
    }
    let counts = count_rows(c, batch.shape, &flags);
    let passes = |(place, bound): (usize, usize)| {
        let count: Vec<Wire> = counts.iter().map(|&wire| c.slice(wire, place, 1)).collect();
        !less_than_constant(c, &count, bound as u128 + 1)
    };
    bounds.into_iter().enumerate().map(passes).collect()
}
