//! The order in which a merge builds a timeline's structures and its derived planes.
//!
//! A sort or a cut hands gigabytes from stage to stage. So the structures take turns, and each is stored as soon as it is
//! made. Those that hand on most come first, while the new snapshot has taken little of the disk.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trefoil_gates::rows::Shuffles;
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
    /// The next order that is kept up waits only for this wire, so that its gates fill the rounds of the one before.
    pub(crate) searched: Option<Wire>,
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
            searched: None,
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

    fn build(&mut self, c: &mut Circuit, sizes: &Sizes, structures: Vec<&Structure>) -> Datasets {
        let built = |structure| self.add(c, sizes, structure, |c, from, stored| Some(stored.build(c, from)));
        structures.into_iter().flat_map(built).collect()
    }

    /// Keeps up each structure of this `turn` that can be.
    fn keep_up(
        &mut self,
        c: &mut Circuit,
        sizes: &Sizes,
        upkeep: Option<Upkeep<'_>>,
        turn: Turn,
    ) -> Datasets {
        let Some((night, structures)) = upkeep else { return Datasets::new() };
        let kept_up = |(structure, earlier): &(&Structure, Arc<dyn Stored>)| {
            self.add(c, sizes, structure, |c, from, stored| stored.keep_up(c, from, &**earlier, night))
        };
        structures.iter().filter(|it| Turn::of(it.0, night) == turn).flat_map(kept_up).collect()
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
    let mut structures = structures.to_vec();
    structures.sort_by_key(|structure| match structure.order {
        Order::Sorted { .. } => 0,
        Order::Timeline => 1,
        Order::Clustered { .. } => 2,
    });
    Building::new(schema, sizes, first.table_group(), timeline).build(c, sizes, structures)
}

/// Gives the planes from hospitals with these numbers, no sooner than the wire is made if it can wait with them.
pub type Planes<'a> = &'a dyn Fn(&mut Circuit, &[usize], Wire) -> Vec<Wire>;

/// What a night keeps up: each structure that may be, with the earlier timeline's.
pub type Upkeep<'a> = (&'a Night, &'a [(&'a Structure, Arc<dyn Stored>)]);

/// The dataset of a timeline that has these `planes`, and those of the structures that are best made with it. Those are all
/// that can be kept up, and if the circuit may shuffle, the projections, which make the timeline's records.
pub fn build_timeline(
    c: &mut Circuit,
    schema: &Schema,
    sizes: &Sizes,
    table_group: usize,
    planes: Planes<'_>,
    upkeep: Option<Upkeep<'_>>,
) -> Datasets {
    let (layout, shape) =
        (&schema.table_groups[table_group].layout, shape_of(sizes.table_groups[table_group]));
    let mut from = Building::new(schema, sizes, table_group, &vec![Wire::ZERO; layout.planes]);
    from.wait_for(c, upkeep.map_or(&[], |(night, _)| &night.places));
    let mut datasets = from.keep_up(c, sizes, upkeep, Turn::First);

    // The planes that no scan reads are asked for last. After a splice they then never wait.
    let is_projection = |it: &&Structure| it.projected_table().is_some() && c.shuffles != Shuffles::Never;
    let projections = Vec::from_iter(sizes.structures_of(table_group).filter(is_projection));
    let is_kept_up =
        |structure| upkeep.is_some_and(|(_, earlier)| earlier.iter().any(|it| it.0 == structure));
    let mut is_scanned = scanned_planes(schema, layout, &projections);
    is_scanned.extend(projections.iter().filter(|it| !is_kept_up(**it)).flat_map(|it| &it.planes));
    let (mut early, late): (Vec<_>, Vec<_>) =
        (0..layout.batch_planes).partition(|plane| is_scanned.contains(plane));
    early.extend(upkeep.map(|(night, _)| night.plane_of_added()));
    let mut rows = BTreeMap::new();
    for numbers in [&early, &late] {
        rows.extend(numbers.iter().copied().zip(planes(c, numbers, from.latest)));
    }
    let is_added = upkeep.map_or(Wire::ZERO, |(night, _)| rows[&night.plane_of_added()]);
    let mut all = derived::with_flags(c, layout, shape, &Vec::from_iter(rows.into_values()));

    let mut from = Building { is_added, ..Building::new(schema, sizes, table_group, &all) };
    datasets.extend(from.keep_up(c, sizes, upkeep, Turn::BeforeTimeline));
    let missing = Vec::from_iter(projections.into_iter().filter(|it| !datasets.contains_key(&it.dataset)));
    datasets.extend(from.build(c, sizes, missing));
    if !datasets.is_empty() {
        all = from.timeline(c).planes.into_values().collect();
    }
    from.derived.iter().for_each(|(&plane, &wire)| all[plane] = wire);
    let late = |c: &mut Circuit, start| late.iter().copied().zip(planes(c, &late, start)).collect();
    let all = derived::completed(c, layout, shape, all, late);
    from.wait_for(c, &all);
    datasets.extend(from.keep_up(c, sizes, upkeep, Turn::Last));
    datasets.insert(table_group, (shape, all));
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

impl Turn {
    /// Orders hand on most, and so come first. But rows that cross chunks wait until the timeline is stored, so then only
    /// the projections come before it.
    fn of(structure: &Structure, night: &Night) -> Turn {
        match structure.order {
            _ if structure.projected_table().is_some() => Turn::BeforeTimeline,
            _ if night.takes_rows_out() => Turn::Last,
            Order::Sorted { .. } => Turn::First,
            _ => Turn::BeforeTimeline,
        }
    }
}

/// The planes from hospitals that a merge scans in the new timeline. A table's records are made in its projection, if any.
fn scanned_planes(schema: &Schema, layout: &Layout, projections: &[&Structure]) -> BTreeSet<usize> {
    let is_projected = |table| projections.iter().any(|it| it.projected_table() == Some(table));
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
