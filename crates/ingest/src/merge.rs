//! The jobs that make a new timeline from the old one and some checked batches.
//!
//! The first job stores the timeline. If it [splices](crate::splice), it keeps up what structures it can. A second job reads
//! the stored timeline and builds the others, since planes that waited between stages would take three times the room.

use trefoil_gates::rows::Shuffles;
use trefoil_gates::{Circuit, Graph, Origin as Read, Shape, Wire};
use trefoil_schema::{Schema, Sizes, Structure, Table, TableGroup};
use trefoil_structures::{Datasets, build_structures, build_timeline};

use crate::convert::Source;
use crate::corrections::{Corrections, Purge};
use crate::runs::{Merged, is_better_sorted};
use crate::splice::Base;

/// The most batches that one job merges. Its plan names every plane of each.
pub const BATCHES_PER_JOB: usize = 128;

/// The most that are left for the last job of a merge. They differ widely in size, which makes a plan larger still.
pub const BATCHES_IN_LAST_JOB: usize = 24;

/// Fewer bits are not worth the tasks of a further stage, to be freed sooner.
const LEAST_FREED_BITS: usize = 1 << 24;

/// A compiled merge.
pub struct Merge {
    /// It reads the datasets of the old snapshot and then those of each batch, numbered through.
    pub graph: Graph,
    /// The sizes of the new snapshot.
    pub sizes: Sizes,
    /// Where each of its datasets comes from: those of the table groups, and then those of the structures.
    pub origins: Vec<Origin>,
    /// The structures that it leaves to a [`finishing_graph`], by their places in `sizes`.
    pub unfinished: Vec<usize>,
    /// Whether the graph also reads the old snapshot's structures. Their datasets then follow all others.
    pub reads_structures: bool,
}

impl Merge {
    /// The job that must follow this one, if any.
    pub fn finishing(&self, schema: &Schema) -> Option<Merge> {
        (!self.unfinished.is_empty()).then(|| finishing_graph(schema, &self.sizes, &self.unfinished))
    }

    /// Its graph, and that of any such job.
    pub fn into_graphs(self, schema: &Schema) -> Vec<Graph> {
        let finishing = self.finishing(schema);
        [self].into_iter().chain(finishing).map(|job| job.graph).collect()
    }
}

/// Where a dataset of a new snapshot comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// Nothing is stored: it has no rows, or is of a structure that is yet to be made.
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

/// Whether the last job of a merge into empty timelines takes all batches of so many `rows`, though they are more than
/// [`BATCHES_IN_LAST_JOB`]. A part would have most of the rows, which that job would only sort again.
pub fn is_sorted_at_once(mut rows: Vec<usize>) -> bool {
    let fits = rows.len() <= BATCHES_PER_JOB && is_better_sorted(rows.iter().copied());
    let part = next_part(&mut rows, BATCHES_IN_LAST_JOB, |&rows| rows).unwrap_or_default();
    fits && part.iter().sum::<usize>() > rows.iter().sum()
}

/// As [`merge_graph`], or without `old` timelines as [`part_graph`], but it leaves out the rows that `corrections`
/// name. If there are any, the job shuffles.
pub fn corrected_graph(
    schema: &Schema,
    old: Option<Source<'_>>,
    batches: &[Source<'_>],
    corrections: &Corrections<'_>,
) -> Merge {
    let sizes = sizes_after(schema, old, batches, corrections);
    merge_into(
        schema,
        if old.is_some() { sizes } else { sizes.without_derived_structures() },
        old,
        batches,
        corrections,
    )
}

/// The same with given `sizes`, which may have other chunks and structures than [`sizes_after`] chooses.
pub fn merge_into(
    schema: &Schema,
    mut sizes: Sizes,
    old: Option<Source<'_>>,
    batches: &[Source<'_>],
    corrections: &Corrections<'_>,
) -> Merge {
    let sources = || old.into_iter().chain(batches.iter().copied());
    let (mut c, mut outputs) = (Circuit::new(), Datasets::new());
    let mut origins = vec![Origin::Empty; sizes.extents().count()];
    // A shuffle's seeds come from the salts of a timeline or a part that the job reads.
    let has_timeline = old.is_some_and(|old| old.sizes.table_rows.iter().any(|&rows| rows > 0));
    if has_timeline || corrections.has_part || batches.is_empty() || !corrections.lists.is_empty() {
        c.shuffles = Shuffles::WhereCheaper;
    }
    let datasets: usize = sources().map(|source| source.schema.table_groups.len()).sum();
    let of_lists: usize = corrections.lists.iter().map(|(batch, _)| batch.sizes.table_groups.len()).sum();
    // A structure is kept up only while its bounds never shrink, as they do when batches leave.
    let structures = corrections.leaving.is_empty().then_some(datasets + of_lists);
    for (number, TableGroup { layout, .. }) in schema.table_groups.iter().enumerate() {
        let extent = sizes.table_groups[number];
        if extent.rows == 0 {
            continue;
        }
        let base = old.and_then(|old| Base::new(old, schema, layout, structures));
        let purge = Purge::new(schema, layout, corrections, datasets);
        let unchanged = old.filter(|_| purge.is_none()).and_then(|old| {
            let earlier = old.group_encoded_like(schema, layout)?;
            let was = old.sizes.table_groups[earlier];
            let is_same = (was.rows, was.block) == (extent.rows, extent.block)
                && old.schema.table_groups[earlier].layout == *layout
                && has_same_structures((old.sizes, earlier), (&sizes, number))
                && old.has_partitions_of(schema, layout);
            is_same.then_some((old, earlier))
        });
        if let Some((old, earlier)) = unchanged {
            sizes.table_groups[number] = old.sizes.table_groups[earlier];
            origins[number] = Origin::Unchanged(earlier);
            for (new, kept) in structure_datasets(&sizes, number).zip(structure_datasets(old.sizes, earlier))
            {
                origins[new] = Origin::Unchanged(kept);
            }
            continue;
        }

        let (mut runs, mut first_dataset) = (Vec::new(), 0);
        for (place, source) in sources().enumerate() {
            let batch = place.checked_sub(old.iter().len());
            let own = source.runs(&mut c, first_dataset, schema, layout);
            runs.extend(own.into_iter().map(|run| (batch, run)));
            first_dataset += source.schema.table_groups.len();
        }
        let rows = match purge {
            Some(purge) => purge.apply(&mut c, runs, base, &sizes, extent),
            None => Merged::new(
                &mut c,
                layout,
                &Vec::from_iter(runs.into_iter().map(|it| it.1)),
                base,
                extent,
                false,
            ),
        };
        let planes = |c: &mut Circuit, numbers: &[usize], start| rows.planes(c, numbers, start);
        outputs.extend(match &rows {
            Merged::Spliced(base, night) => base.datasets(&mut c, schema, &sizes, number, night),
            _ if old.is_some() => build_timeline(&mut c, schema, &sizes, number, &planes, None),
            _ => {
                let all = planes(&mut c, &Vec::from_iter(0..layout.batch_planes), Wire::ZERO);
                [(number, (Shape::new(extent.chunks, extent.len), all))].into()
            }
        });
    }
    let graph = compile(c, outputs, &mut origins);
    let mut reads = graph.stages.iter().flat_map(|stage| &stage.inputs).flat_map(|input| &input.origins);
    let reads_structures =
        reads.any(|it| matches!(*it, Read::Stored { dataset, .. } if dataset >= datasets + of_lists));
    let is_missing = |&place: &usize| origins[sizes.structures[place].dataset] == Origin::Empty;
    let unfinished = (0..sizes.structures.len()).filter(is_missing).collect();
    Merge { graph, sizes, origins, unfinished, reads_structures }
}

/// Whether a timeline of one snapshot has the structures of a timeline of another. Each is named by its table group.
fn has_same_structures((old, earlier): (&Sizes, usize), (new, number): (&Sizes, usize)) -> bool {
    let is_like = |(old, new): (&Structure, &Structure)| old.is_like(new);
    old.structures_of(earlier).count() == new.structures_of(number).count()
        && old.structures_of(earlier).zip(new.structures_of(number)).all(is_like)
}

/// The numbers of the datasets of a timeline's structures.
fn structure_datasets(sizes: &Sizes, table_group: usize) -> impl Iterator<Item = usize> {
    sizes.structures_of(table_group).flat_map(|structure| structure.datasets(sizes)).map(|(number, _)| number)
}

/// Also notes in `origins` which group of the graph's outputs each of those datasets is.
fn compile(c: Circuit, outputs: Datasets, origins: &mut [Origin]) -> Graph {
    outputs.keys().enumerate().for_each(|(group, &dataset)| origins[dataset] = Origin::Output(group));
    c.finish(&Vec::from_iter(outputs.into_values())).with_lasting_outputs_apart(LEAST_FREED_BITS)
}

/// The sizes of the snapshot that [`corrected_graph`] makes.
pub fn sizes_after(
    schema: &Schema,
    old: Option<Source<'_>>,
    batches: &[Source<'_>],
    corrections: &Corrections<'_>,
) -> Sizes {
    let rows_of = |table: &Table| {
        old.iter().chain(batches).map(|source| source.rows_of(&table.name)).sum::<usize>()
            - corrections.rows_leaving(&table.name)
    };
    // The counts of batches that leave cannot be told from the old sums, so those that stay are added up anew.
    let kept = if corrections.leaving.is_empty() { old.as_slice() } else { &corrections.staying };
    let table_rows = Vec::from_iter(schema.tables.iter().map(rows_of));
    let counted = Vec::from_iter(kept.iter().chain(batches).map(|it| (it.schema, it.sizes)));
    Sizes::sum(schema, table_rows, &counted)
}

/// Builds the `unfinished` structures from the timelines that a merge with these `sizes` has stored. It takes that merge's
/// datasets for those of the old snapshot. Their salts give the seeds of its shuffles.
pub fn finishing_graph(schema: &Schema, sizes: &Sizes, unfinished: &[usize]) -> Merge {
    let (mut c, mut outputs) = (Circuit::new(), Datasets::new());
    c.shuffles = Shuffles::WhereCheaper;
    for (number, (group, extent)) in schema.table_groups.iter().zip(&sizes.table_groups).enumerate() {
        let structures = unfinished.iter().map(|&place| &sizes.structures[place]);
        let structures = Vec::from_iter(structures.filter(|it| it.table_group() == number));
        let shape = Shape::new(extent.chunks, extent.len);
        let timeline = Vec::from_iter((0..group.layout.planes).map(|plane| c.stored(number, plane, shape)));
        outputs.extend(build_structures(&mut c, schema, sizes, &structures, &timeline));
    }
    let mut origins = Vec::from_iter((0..sizes.extents().count()).map(Origin::Unchanged));
    let graph = compile(c, outputs, &mut origins);
    Merge { graph, sizes: sizes.clone(), origins, unfinished: Vec::new(), reads_structures: false }
}
