//! The order in which a merge builds a timeline's structures and its derived planes.
//!
//! A sort or a cut hands gigabytes from stage to stage. So the structures take turns, and the timeline's own derived
//! planes come after the last. Each structure is stored as soon as it is made.

use std::collections::BTreeMap;

use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_schema::{Layout, Schema, Set, Sizes, Structure};

use crate::{SetPlanes, derived, open, shape_of};

/// What a structure is built from.
pub struct Building<'a> {
    pub(crate) schema: &'a Schema,
    pub(crate) layout: &'a Layout,
    /// The planes from hospitals, and where each key and day begins. The other planes are still zero.
    timeline: SetPlanes,
    /// The sets that have been built. A smaller one can be cut from any that covers it.
    pub(crate) sets: Vec<(Set, SetPlanes)>,
    /// Derived planes of the timeline that cost less to make in a structure.
    pub(crate) derived: BTreeMap<usize, Wire>,
    /// The last wire that the structure before has made.
    pub(crate) latest: Wire,
}

impl<'a> Building<'a> {
    fn new(schema: &'a Schema, sizes: &Sizes, table_group: usize, planes: &[Wire]) -> Self {
        let (layout, shape) =
            (&schema.table_groups[table_group].layout, shape_of(sizes.table_groups[table_group]));
        let timeline = SetPlanes { shape, planes: planes.iter().copied().enumerate().collect() };
        let latest = layout.first_of_key.map_or(Wire::ZERO, |plane| planes[plane]);
        Building { schema, layout, timeline, sets: Vec::new(), derived: BTreeMap::new(), latest }
    }

    /// The timeline's planes, which are read only once the structure before is made.
    pub(crate) fn timeline(&self, c: &mut Circuit) -> SetPlanes {
        self.timeline.after(c, self.latest)
    }

    fn build(&mut self, c: &mut Circuit, sizes: &Sizes, structure: &Structure) -> Datasets {
        let planes = open(c, self.schema, sizes, structure).build(c, self);
        self.latest =
            planes.iter().flatten().copied().max_by_key(|&wire| c.depth(wire)).unwrap_or(self.latest);
        let datasets = structure.datasets(sizes).into_iter().zip(planes);
        datasets.map(|((number, extent), planes)| (number, (shape_of(extent), planes))).collect()
    }
}

/// The shape and the planes of some datasets, by their numbers.
type Datasets = BTreeMap<usize, (Shape, Vec<Wire>)>;

/// The datasets of a table group's timeline and of all its structures, from the planes of its merged `rows`.
pub fn finish_timeline(
    c: &mut Circuit,
    schema: &Schema,
    sizes: &Sizes,
    table_group: usize,
    rows: &[Wire],
) -> Datasets {
    let (layout, shape) =
        (&schema.table_groups[table_group].layout, shape_of(sizes.table_groups[table_group]));
    let (mut planes, mut datasets) = (derived::with_flags(c, layout, shape, rows), Datasets::new());
    let mut from = Building::new(schema, sizes, table_group, &planes);
    for structure in sizes.structures_of(table_group) {
        datasets.extend(from.build(c, sizes, structure));
    }
    if !datasets.is_empty() {
        planes = from.timeline(c).planes.into_values().collect();
    }
    from.derived.into_iter().for_each(|(plane, wire)| planes[plane] = wire);
    datasets.insert(table_group, (shape, derived::completed(c, layout, shape, planes)));
    datasets
}

/// The datasets of one structure, from all planes of a finished `timeline`.
pub fn build_one(
    c: &mut Circuit,
    schema: &Schema,
    sizes: &Sizes,
    structure: &Structure,
    timeline: &[Wire],
) -> Datasets {
    Building::new(schema, sizes, structure.table_group(), timeline).build(c, sizes, structure)
}
