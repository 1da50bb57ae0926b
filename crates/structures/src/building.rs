//! The order in which a merge builds a timeline's structures and its derived planes.
//!
//! A sort or a cut hands gigabytes from stage to stage. So the structures take turns, and each is stored as soon as it is
//! made. Those that hand on most come first, while the new snapshot has taken little of the disk.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trefoil_gates::{Circuit, Label, Shape, Wire};
use trefoil_schema::{DerivedColumn, Field, Layout, Order, Partitioning, Schema, Set, Sizes, Structure};

use crate::{Night, SetPlanes, Stored, derived, open, shape_of};

/// What a structure is built from.
pub struct Building<'a> {
    pub(crate) schema: &'a Schema,
    pub(crate) layout: &'a Layout,
    /// The planes from hospitals, and where each key and day begins. The other planes may still be zero.
    timeline: SetPlanes,
    /// The sets that have been built. A smaller one can be cut from any that covers it.
    pub(crate) sets: Vec<(Set, SetPlanes)>,
    /// Derived planes of the timeline that cost less to make in a structure.
    pub(crate) derived: BTreeMap<usize, Wire>,
    /// In a spliced timeline, the flag of the rows that the night has added.
    pub(crate) is_added: Wire,
    /// The last wire that the structure before has made.
    pub(crate) latest: Wire,
}

impl<'a> Building<'a> {
    fn new(schema: &'a Schema, sizes: &Sizes, table_group: usize, planes: &[Wire]) -> Self {
        let (layout, shape) =
            (&schema.table_groups[table_group].layout, shape_of(sizes.table_groups[table_group]));
        let timeline = SetPlanes { shape, planes: planes.iter().copied().enumerate().collect() };
        let latest = layout.first_of_key.map_or(Wire::ZERO, |plane| planes[plane]);
        Building {
            schema,
            layout,
            timeline,
            sets: Vec::new(),
            derived: BTreeMap::new(),
            is_added: Wire::ZERO,
            latest,
        }
    }

    /// The timeline's planes, which are read only once the structure before is made.
    pub(crate) fn timeline(&self, c: &mut Circuit) -> SetPlanes {
        self.timeline.after(c, self.latest)
    }

    /// From now on the timeline is read only once these wires are made.
    pub(crate) fn wait_for(&mut self, c: &Circuit, wires: &[Wire]) {
        self.latest = wires
            .iter()
            .copied()
            .chain([self.latest])
            .max_by_key(|&wire| c.depth(wire))
            .unwrap_or(Wire::ZERO);
    }

    /// The datasets of a structure, if `make` gives their planes.
    fn add(
        &mut self,
        c: &mut Circuit,
        sizes: &Sizes,
        structure: &Structure,
        make: impl FnOnce(&mut Circuit, &mut Self, &dyn Stored) -> Option<Vec<Vec<Wire>>>,
    ) -> Datasets {
        let (label, stored) =
            (c.set_label(Label(structure.dataset as u32)), open(c, self.schema, sizes, structure));
        let planes = make(c, self, &*stored).unwrap_or_default();
        c.set_label(label);
        self.wait_for(c, &planes.concat());
        let datasets = structure.datasets(sizes).into_iter().zip(planes);
        datasets.map(|((number, extent), planes)| (number, (shape_of(extent), planes))).collect()
    }

    /// Keeps up each of the `structures` that can be, from the earlier one that it comes with.
    fn keep_up<'s>(
        &mut self,
        c: &mut Circuit,
        sizes: &Sizes,
        night: &Night,
        structures: impl Iterator<Item = &'s (&'s Structure, Arc<dyn Stored>)>,
    ) -> Datasets {
        let kept_up = |(structure, earlier): &(&Structure, Arc<dyn Stored>)| {
            self.add(c, sizes, structure, |c, from, stored| stored.keep_up(c, from, &**earlier, night))
        };
        structures.flat_map(kept_up).collect()
    }
}

/// The shape and the planes of some datasets, by their numbers.
pub type Datasets = BTreeMap<usize, (Shape, Vec<Wire>)>;

/// The datasets of some `structures` of one `timeline`, which is given with all its planes.
pub fn build_structures(
    c: &mut Circuit,
    schema: &Schema,
    sizes: &Sizes,
    structures: &[&Structure],
    timeline: &[Wire],
) -> Datasets {
    let Some(first) = structures.first() else { return Datasets::new() };
    let mut from = Building::new(schema, sizes, first.table_group(), timeline);
    let built =
        |structure: &&Structure| from.add(c, sizes, structure, |c, from, stored| Some(stored.build(c, from)));
    let mut structures = structures.to_vec();
    structures.sort_by_key(|structure| match structure.order {
        Order::Sorted { .. } => 0,
        Order::Timeline => 1,
        Order::Clustered { .. } => 2,
    });
    structures.iter().flat_map(built).collect()
}

/// The dataset of the timeline that a `night` makes, and those of the structures that can be kept up. Each that may be comes
/// with the `earlier` timeline's.
pub fn spliced_timeline(
    c: &mut Circuit,
    schema: &Schema,
    sizes: &Sizes,
    table_group: usize,
    night: &Night,
    earlier: &[(&Structure, Arc<dyn Stored>)],
) -> Datasets {
    let (layout, shape) =
        (&schema.table_groups[table_group].layout, shape_of(sizes.table_groups[table_group]));
    // Orders hand on most, and so come first. But rows that cross chunks wait until the timeline is stored, so then only
    // the projections come before it, which make its records.
    let turn_of = |structure: &Structure| match structure.order {
        _ if structure.projected_table().is_some() => Turn::BeforeTimeline,
        _ if night.takes_rows_out() => Turn::Last,
        Order::Sorted { .. } => Turn::First,
        _ => Turn::BeforeTimeline,
    };
    let in_turn = |turn| earlier.iter().filter(move |it| turn_of(it.0) == turn);
    let mut from = Building::new(schema, sizes, table_group, &vec![Wire::ZERO; layout.planes]);
    from.wait_for(c, &night.places);
    let mut datasets = from.keep_up(c, sizes, night, in_turn(Turn::First));

    // The planes that no scan reads are spliced by the task that stores them, and so never wait.
    let is_projected = |table| earlier.iter().any(|it| it.0.projected_table() == Some(table));
    let is_scanned = scanned_planes(schema, layout, is_projected);
    let (mut early, late): (Vec<_>, Vec<_>) =
        (0..layout.batch_planes).partition(|plane| is_scanned.contains(plane));
    early.push(night.plane_of_added());
    let mut rows = vec![Wire::ZERO; night.plane_of_added() + 1];
    for numbers in [&early, &late] {
        numbers
            .iter()
            .zip(night.planes(c, numbers, from.latest))
            .for_each(|(&plane, wire)| rows[plane] = wire);
    }
    let mut planes = derived::with_flags(c, layout, shape, &rows);
    let is_added = rows[night.plane_of_added()];
    let mut from = Building { is_added, ..Building::new(schema, sizes, table_group, &planes) };
    datasets.extend(from.keep_up(c, sizes, night, in_turn(Turn::BeforeTimeline)));
    if !datasets.is_empty() {
        planes = from.timeline(c).planes.into_values().collect();
    }
    from.derived.iter().for_each(|(&plane, &wire)| planes[plane] = wire);
    let late = |c: &mut Circuit, start| late.iter().copied().zip(night.planes(c, &late, start)).collect();
    let planes = derived::completed(c, layout, shape, planes, late);
    from.wait_for(c, &planes);
    datasets.extend(from.keep_up(c, sizes, night, in_turn(Turn::Last)));
    datasets.insert(table_group, (shape, planes));
    datasets
}

/// When a night keeps a structure up.
#[derive(Clone, Copy, PartialEq)]
enum Turn {
    /// Before any plane of the new timeline is made.
    First,
    BeforeTimeline,
    Last,
}

/// The planes from hospitals that a night reads in the new timeline. A table's projection has its records made there.
fn scanned_planes(schema: &Schema, layout: &Layout, is_projected: impl Fn(usize) -> bool) -> BTreeSet<usize> {
    let mut fields = Vec::from_iter(layout.key.iter().chain(&layout.order));
    for member in &layout.tables {
        let Partitioning { listed, date, .. } = schema.tables[member.table].partitioning;
        fields.extend(listed.into_iter().chain(date).map(|column| &member.columns[column]));
    }
    for (derived, _) in layout.derived_planes() {
        match derived {
            DerivedColumn::Record { table, column, .. } if !is_projected(table) => {
                fields.push(&layout.member(table).columns[column]);
            }
            _ => {}
        }
    }
    fields.into_iter().flat_map(Field::planes).chain(layout.tables.iter().map(|member| member.tag)).collect()
}
