//! The job that makes a new timeline from the old one and some checked batches.

use trefoil_circuits::merge::merge;
use trefoil_circuits::sort::{Rows, sort};
use trefoil_circuits::word;
use trefoil_gates::rows::Shuffles;
use trefoil_gates::{Circuit, Graph, Route, Shape, Wire};
use trefoil_schema::{Counts, Extent, Layout, Schema, Sizes, Table, TableGroup};

use crate::convert::{Run, Source};
use crate::corrections::{Corrections, Purge};
use crate::derived::derive;
use crate::stored::sort_planes;
use crate::{order, projection, secondary_indexes, set};

/// The most batches that one job merges. Its plan names every plane of each.
pub const BATCHES_PER_JOB: usize = 128;

/// The most that are left for the last job of a merge. They differ widely in size, which makes a plan larger still.
pub const BATCHES_IN_LAST_JOB: usize = 24;

/// A compiled merge.
pub struct Merge {
    /// It reads the datasets of the old snapshot and then those of each batch, numbered through.
    pub graph: Graph,
    /// The sizes of the new snapshot.
    pub sizes: Sizes,
    /// Where each of its datasets comes from: those of the table groups, and then those of the stored sets.
    pub origins: Vec<Origin>,
}

/// Where a dataset of a new snapshot comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// It has no rows, and nothing is stored.
    Empty,
    /// It is the old snapshot's dataset with this number, which gains no row and needs no change.
    Unchanged(usize),
    /// It is the group of the graph's outputs with this number.
    Output(usize),
}

/// Merges batches that have passed [`check_graph`](crate::check_graph) into the timelines of a snapshot, and writes
/// them as `schema` has them. With no batches, it only brings the timelines to that schema.
///
/// To withdraw a batch, merge all the others into [`Sizes::empty`].
///
/// If the new sizes have stored orders, the job shuffles. It must then read a timeline with rows, or a part.
pub fn merge_graph(schema: &Schema, old: Source<'_>, batches: &[Source<'_>]) -> Merge {
    corrected_graph(schema, Some(old), batches, &Corrections::default())
}

/// Merges batches into a *part*: their rows in order, with nothing derived. A later job takes it like one batch.
/// The graph numbers the datasets from the first batch on.
pub fn part_graph(schema: &Schema, batches: &[Source<'_>]) -> Merge {
    corrected_graph(schema, None, batches, &Corrections::default())
}

/// Takes out the batches that are to become a part first, if there are more than `most`. They are the smallest, and no
/// more than need be, so that few rows pass through more than one job.
pub fn next_part<T>(batches: &mut Vec<T>, most: usize, rows: impl Fn(&T) -> usize) -> Option<Vec<T>> {
    let surplus = batches.len().checked_sub(most).filter(|&surplus| surplus > 0)?;
    batches.sort_by_key(rows);
    Some(batches.drain(..BATCHES_PER_JOB.min(surplus + 1)).collect())
}

/// As [`merge_graph`], or without `old` timelines as [`part_graph`], but it leaves out the rows that `corrections`
/// name. If there are any, the job shuffles.
pub fn corrected_graph(
    schema: &Schema,
    old: Option<Source<'_>>,
    batches: &[Source<'_>],
    corrections: &Corrections<'_>,
) -> Merge {
    let sources = || old.into_iter().chain(batches.iter().copied());
    let rows_of = |table: &Table| {
        sources().map(|source| source.rows_of(&table.name)).sum::<usize>()
            - corrections.rows_leaving(&table.name)
    };
    // The counts of batches that leave cannot be told from the old sums, so those that stay are added up anew.
    let kept = if corrections.leaving.is_empty() { old.as_slice() } else { &corrections.staying };
    let table_rows = Vec::from_iter(schema.tables.iter().map(rows_of));
    let counts = Counts::sum(
        schema,
        &table_rows,
        &Vec::from_iter(kept.iter().chain(batches).map(|it| (it.schema, it.sizes))),
    );
    let mut sizes = Sizes::new(schema, table_rows).with_counts(schema, counts);
    if old.is_none() {
        sizes = sizes.without_derived_structures();
    }
    let (mut c, mut outputs, mut origins) = (Circuit::new(), Vec::new(), Vec::new());
    let mut sets = Vec::new();
    // A shuffle's seeds come from the salts of a timeline or a part that the job reads.
    c.shuffles =
        if batches.is_empty() || !sizes.orders.is_empty() { Shuffles::WhereCheaper } else { Shuffles::Never };
    if !corrections.lists.is_empty() || !corrections.leaving.is_empty() {
        c.shuffles = Shuffles::WhereCheaper;
    }
    let datasets = sources().map(|source| source.schema.table_groups.len()).sum();
    for (number, TableGroup { layout, .. }) in schema.table_groups.iter().enumerate() {
        let extent = sizes.table_groups[number];
        let purge = Purge::new(schema, layout, corrections, datasets);
        let unchanged = old.filter(|_| purge.is_none()).and_then(|old| {
            let earlier = old.group_encoded_like(schema, layout)?;
            let was = old.sizes.table_groups[earlier];
            let is_same = (was.rows, was.block) == (extent.rows, extent.block)
                && old.schema.table_groups[earlier].layout == *layout
                && old
                    .sizes
                    .orders_of(earlier)
                    .map(|it| &it.columns)
                    .eq(sizes.orders_of(number).map(|it| &it.columns))
                && old.sizes.sets_of(earlier).map(|it| it.1).eq(sizes.sets_of(number).map(|it| it.1))
                && layout.tables.iter().all(|it| {
                    old.schema.tables[it.table].partitioning == schema.tables[it.table].partitioning
                });
            is_same.then_some((old, earlier))
        });
        if extent.rows == 0 {
            origins.push(Origin::Empty);
        } else if let Some((old, earlier)) = unchanged {
            sizes.take_over(layout, number, old.sizes, earlier);
            origins.push(Origin::Unchanged(earlier));
            sets.extend(old.sizes.sets_of(earlier).map(|(dataset, _)| Err(dataset)));
        } else {
            let (mut runs, mut first_dataset) = (Vec::new(), 0);
            for (place, source) in sources().enumerate() {
                let batch = place.checked_sub(old.iter().len());
                let own = source.runs(&mut c, first_dataset, schema, layout);
                runs.extend(own.into_iter().map(|run| (batch, run)));
                first_dataset += source.schema.table_groups.len();
            }
            let runs = match purge {
                Some(purge) => vec![purge.apply(&mut c, runs, extent)],
                None => runs.into_iter().map(|(_, run)| run).collect(),
            };
            origins.push(Origin::Output(outputs.len()));
            let (shape, mut planes) = dataset(&mut c, schema, &sizes, number, &runs);
            if old.is_none() {
                // What no output needs is not computed.
                planes.truncate(layout.batch_planes);
            }
            sets.extend(set::datasets(&mut c, schema, &sizes, number, shape, &planes).into_iter().map(Ok));
            outputs.push((shape, planes));
        }
    }
    for made_or_kept in sets {
        origins.push(
            made_or_kept
                .as_ref()
                .map_or_else(|&earlier| Origin::Unchanged(earlier), |_| Origin::Output(outputs.len())),
        );
        outputs.extend(made_or_kept);
    }
    Merge { graph: c.finish(&outputs), sizes, origins }
}

/// All planes of a table group's new dataset.
fn dataset(
    c: &mut Circuit,
    schema: &Schema,
    sizes: &Sizes,
    table_group: usize,
    runs: &[Run<'_>],
) -> (Shape, Vec<Wire>) {
    let (layout, extent) = (&schema.table_groups[table_group].layout, sizes.table_groups[table_group]);
    let shape = Shape::new(extent.chunks, extent.len);
    if layout.key.is_none() {
        return (shape, appended(c, layout, runs, shape));
    }
    let (planes, is_padding) = merged(c, layout, runs, extent);
    let mut orders = Vec::new();
    let packed_planes = |c: &mut Circuit, planes: &mut [Wire]| {
        orders = order::derive_first(c, layout, shape, sizes.orders_of(table_group), planes);
        projection::packed_planes(c, schema, sizes, table_group, planes)
    };
    let mut planes = derive(c, layout, shape, is_padding, planes, packed_planes);
    if sizes.indexed.contains(&table_group) {
        secondary_indexes::derive(c, layout, shape, &mut planes);
    }
    planes.splice(layout.planes..layout.planes, orders);
    (shape, planes)
}

/// The runs, end to end.
pub(crate) fn appended(c: &mut Circuit, layout: &Layout, runs: &[Run<'_>], to: Shape) -> Vec<Wire> {
    let pieces =
        runs.iter().enumerate().flat_map(|(i, run)| Route::rows_of(i, run.stored.shape, 0..run.rows));
    let route = Route::packed(runs.iter().map(|run| run.stored.shape).collect(), pieces, to);
    let sources = |plane: usize| runs.iter().map(|run| run.stored.planes[plane]).collect::<Vec<_>>();
    (0..layout.planes).map(|plane| c.route(&route, &sources(plane))).collect()
}

/// Every plane costs a gate in every comparator. So the tags travel as a rank in the key, and what
/// can be derived does not travel at all. Also returns which rows are padding.
pub(crate) fn merged(
    c: &mut Circuit,
    layout: &Layout,
    runs: &[Run<'_>],
    extent: Extent,
) -> (Vec<Wire>, Wire) {
    let to = Shape::new(extent.chunks, extent.len);
    let years = [&layout.key, &layout.order].into_iter().flatten().filter_map(|field| field.year.clone());
    let payload: Vec<usize> = years.flat_map(|year| year.planes).chain(layout.payload.clone()).collect();
    let in_order = |&Run { ref stored, rows: len, is_sorted }: &Run<'_>| {
        let rows = Rows {
            shape: stored.shape,
            key: stored.sort_key(c),
            payload: stored.wires(payload.iter().copied()),
        };
        (if is_sorted { rows } else { sort(c, &rows) }, len)
    };
    let tables: Vec<(Rows, usize)> = runs.iter().map(in_order).collect();
    let result = merge(c, &Vec::from_iter(tables.iter().map(|(rows, len)| (rows, *len))), to);

    let (&is_padding, key) = result.key.split_last().expect("the key ends in the padding flag");
    let is_from_input = c.rows_below(to, tables.iter().map(|(_, len)| len).sum());
    let key = word::mask(c, is_from_input, key);
    let (rank, sorted) = key.split_at(key.len() - sort_planes(layout).count());
    let tags = word::one_hot(c, !is_padding, rank, layout.tables.len());

    let mut planes = vec![Wire::ZERO; layout.planes];
    let places = layout.tables.iter().map(|table| table.tag).chain(sort_planes(layout)).chain(payload);
    places.zip([&tags, sorted, &result.payload].concat()).for_each(|(plane, wire)| planes[plane] = wire);
    (planes, is_padding)
}
