//! The job that makes a new timeline from the old one and some checked batches.

use trefoil_circuits::merge::merge;
use trefoil_circuits::sort::Rows;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Graph, Route, Shape, Wire};
use trefoil_schema::{Layout, Schema, Sizes};

use crate::derived::derive;
use crate::projection;
use crate::stored::{Stored, rank_bits, sort_planes};

/// A compiled merge.
pub struct Merge {
    /// It reads the dataset `source * schema.families.len() + family`, where source 0 is the old
    /// timeline and the batches follow in order.
    pub graph: Graph,
    /// The sizes of the new snapshot.
    pub sizes: Sizes,
    /// For each group of the graph's outputs, the table group whose new dataset it is. A table group to which
    /// no batch adds a row is not here, and keeps its dataset.
    pub table_groups: Vec<usize>,
}

/// Merges batches that have passed [`check_graph`](crate::check_graph) into a timeline.
///
/// To withdraw a batch, merge all the others into [`Sizes::empty`].
pub fn merge_graph(schema: &Schema, old: &Sizes, batches: &[Sizes]) -> Merge {
    let sources = || [old].into_iter().chain(batches);
    let table_rows =
        (0..schema.tables.len()).map(|table| sources().map(|sizes| sizes.table_rows[table]).sum());
    let mut sizes = Sizes::new(schema, table_rows.collect());
    let (mut c, mut outputs, mut table_groups) = (Circuit::new(), Vec::new(), Vec::new());
    for table_group in 0..schema.table_groups.len() {
        let extent = sizes.table_groups[table_group];
        if extent.rows == old.table_groups[table_group].rows {
            sizes.table_groups[table_group] = old.table_groups[table_group];
            continue;
        }
        let layout = &schema.table_groups[table_group].layout;
        let inputs: Vec<(Stored<'_>, usize)> = sources()
            .map(|sizes| sizes.table_groups[table_group])
            .enumerate()
            .filter(|(_, from)| from.rows > 0)
            .map(|(source, from)| {
                (
                    Stored::new(&mut c, source * schema.table_groups.len() + table_group, layout, from),
                    from.rows,
                )
            })
            .collect();
        let shape = Shape::new(extent.chunks, extent.len);
        let planes = match layout.key {
            Some(_) => {
                let (planes, is_padding) = merged(&mut c, layout, &inputs, shape);
                let packed_planes = |c: &mut Circuit, planes: &mut [Wire]| {
                    projection::packed_planes(c, schema, &sizes, table_group, planes)
                };
                derive(&mut c, layout, shape, is_padding, planes, packed_planes)
            }
            None => appended(&mut c, layout, &inputs, shape),
        };
        assert_eq!(planes.len(), projection::dataset_planes(schema, &sizes, table_group));
        outputs.push((shape, planes));
        table_groups.push(table_group);
    }
    Merge { graph: c.finish(&outputs), sizes, table_groups }
}

/// The first so many rows of each input, end to end.
fn appended(c: &mut Circuit, layout: &Layout, inputs: &[(Stored<'_>, usize)], to: Shape) -> Vec<Wire> {
    let pieces =
        inputs.iter().enumerate().flat_map(|(i, (input, rows))| Route::rows_of(i, input.shape, 0..*rows));
    let route = Route::packed(inputs.iter().map(|(input, _)| input.shape).collect(), pieces, to);
    let sources = |plane: usize| inputs.iter().map(|(input, _)| input.planes[plane]).collect::<Vec<_>>();
    (0..layout.planes).map(|plane| c.route(&route, &sources(plane))).collect()
}

/// Every plane costs a gate in every comparator. So the tags travel as a rank in the key, and what
/// can be derived does not travel at all. Also returns which rows are padding.
fn merged(c: &mut Circuit, layout: &Layout, inputs: &[(Stored<'_>, usize)], to: Shape) -> (Vec<Wire>, Wire) {
    let years = [&layout.key, &layout.order].into_iter().flatten().filter_map(|field| field.year.clone());
    let payload: Vec<usize> = years.flat_map(|year| year.planes).chain(layout.payload.clone()).collect();
    let rows = |(input, _): &(Stored<'_>, usize)| Rows {
        shape: input.shape,
        key: input.sort_key(c),
        payload: input.wires(payload.iter().copied()),
    };
    let tables: Vec<Rows> = inputs.iter().map(rows).collect();
    let runs: Vec<(&Rows, usize)> =
        tables.iter().zip(inputs).map(|(table, input)| (table, input.1)).collect();
    let result = merge(c, &runs, to);

    let (&is_padding, key) = result.key.split_last().expect("the key ends in the padding flag");
    let is_from_input = c.rows_below(to, inputs.iter().map(|input| input.1).sum());
    let key = word::mask(c, is_from_input, key);
    let (rank, sorted) = key.split_at(rank_bits(layout));
    let tags = word::one_hot(c, !is_padding, rank, layout.tables.len());

    let mut planes = vec![Wire::ZERO; layout.planes];
    let places = layout.tables.iter().map(|table| table.tag).chain(sort_planes(layout)).chain(payload);
    places.zip([&tags, sorted, &result.payload].concat()).for_each(|(plane, wire)| planes[plane] = wire);
    (planes, is_padding)
}
