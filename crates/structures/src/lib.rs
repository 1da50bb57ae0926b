//! What a merge derives from a timeline's rows, and how a query reads it.
//!
//! A manifest lists [`Structure`]s: some rows, in some order, with some planes. [`open`] turns one into a [`Stored`],
//! which builds it in a merge and reads it in a query. Each kind has one file. `README.md` says how to add another.

mod building;
mod calendar;
mod clustered;
mod cut;
mod derived;
mod keys;
mod moves;
mod night;
mod sorted;
mod subset;
mod way;

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::Arc;

use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_schema::{Extent, Order, Schema, Selection, Sizes, Structure};

pub use building::{Building, Datasets, build_structures, build_timeline};
pub use clustered::Clustered;
pub use cut::{SetPlanes, is_in};
pub use derived::with_derived_planes;
use keys::Keys;
pub use keys::WayToKeys;
pub use night::{Night, Side};
pub use sorted::{STORED_RANK_BITS, Sorted};
use subset::Subset;
pub use way::Way;

/// One structure, as wires of one circuit.
pub trait Stored: Any + Send + Sync {
    /// The shape of its rows.
    fn shape(&self) -> Shape;

    /// The number of planes in each of its [datasets](Structure::datasets).
    fn plane_counts(&self) -> Vec<usize>;

    /// The planes of each of those datasets, as a merge makes them.
    fn build(&self, c: &mut Circuit, from: &mut Building<'_>) -> Vec<Vec<Wire>>;

    /// The same planes, made from those of the `earlier` timeline's structure of the same rows and order, and from what the
    /// `night` has changed. `None` if it is better built anew.
    fn keep_up(
        &self,
        _c: &mut Circuit,
        _from: &mut Building<'_>,
        _earlier: &dyn Stored,
        _night: &Night,
    ) -> Option<Vec<Vec<Wire>>> {
        None
    }

    /// Its copy of the timeline's plane with this number, if it has one.
    fn copy(&self, c: &mut Circuit, plane: usize) -> Option<Wire>;

    /// How any other wire moves between the timeline and its rows. `None` if this circuit can take no such way.
    fn way(&self, c: &mut Circuit) -> Option<Way>;
}

/// A structure of a snapshot that has these `sizes`. This is the only place that lists the kinds.
pub fn open(c: &mut Circuit, schema: &Schema, sizes: &Sizes, structure: &Structure) -> Arc<dyn Stored> {
    let table_group = structure.table_group();
    let (layout, timeline) =
        (&schema.table_groups[table_group].layout, shape_of(sizes.table_groups[table_group]));
    match (&structure.rows, &structure.order) {
        (Selection::Set(rows), Order::Timeline) => {
            Arc::new(Subset::new(c, schema, timeline, structure, rows))
        }
        (Selection::All { .. }, Order::Sorted { columns }) => {
            Arc::new(Sorted::new(c, layout, timeline, structure, columns))
        }
        (Selection::All { .. }, Order::Clustered { key }) => {
            Arc::new(Clustered::new(c, layout, timeline, structure, key))
        }
        (&Selection::Keys { extent, .. }, Order::Timeline) => {
            Arc::new(Keys::new(timeline, structure, extent))
        }
        (rows, order) => unreachable!("no merge stores {rows:?} in the order {order:?}"),
    }
}

/// What a circuit knows of the snapshot whose planes it reads.
#[derive(Default)]
struct Snapshot {
    structures: Vec<Arc<dyn Stored>>,
    codes: BTreeMap<Vec<Wire>, usize>,
}

/// Tells a circuit of a snapshot's structures. An operator then takes any whose wires suit its own.
pub fn attach(c: &mut Circuit, schema: &Schema, sizes: &Sizes) {
    let codes = sorted::shared_codes(c, schema, sizes);
    let structures = sizes.structures.iter().map(|structure| open(c, schema, sizes, structure)).collect();
    *c.notes() = Snapshot { structures, codes };
}

/// The [attached](attach) structures of one kind.
pub fn attached<Kind: Stored>(c: &mut Circuit) -> Vec<Arc<Kind>> {
    let of_kind =
        |structure: &Arc<dyn Stored>| (structure.clone() as Arc<dyn Any + Send + Sync>).downcast().ok();
    c.notes::<Snapshot>().structures.iter().filter_map(of_kind).collect()
}

/// A number that these wires of a timeline are below in every row but the padding, if one is known.
pub fn bound_of_code(c: &mut Circuit, code: &[Wire]) -> Option<usize> {
    c.notes::<Snapshot>().codes.get(code).copied()
}

/// A structure that is known to be of this kind.
fn as_kind<Kind: Stored>(structure: &dyn Stored) -> &Kind {
    (structure as &dyn Any).downcast_ref().expect("equal rows and orders are of one kind")
}

fn shape_of(extent: Extent) -> Shape {
    Shape::new(extent.chunks, extent.len)
}

fn first_of_key(layout: &trefoil_schema::Layout) -> usize {
    layout.first_of_key.expect("a timeline with an index has a key")
}
