//! What earlier releases signed about their own stored structures, and about *blocks*, in which spare rows made each key
//! begin at a multiple of a few rows.
//!
//! Nothing acts on these any more. They are kept since digests and signatures cover them. See `crates/wire/README.md`.

mod secondary_index;

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize, Serializer};

use crate::numbered::Numbered;
use crate::{Counts, DerivedColumn, Extent, Set, Sizes};
pub use secondary_index::SecondaryIndexLayout;

/// The room that a network file declared for one timeline's blocks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Capacity {
    /// The name of the timeline's key column.
    pub key: String,
    /// The rows in each block.
    pub block: usize,
    /// The rows of the timeline, spare ones included, in percent of its tables' padded rows.
    pub percent: usize,
    /// The snapshot on which that was measured.
    #[serde(default)]
    pub measured_at: u64,
}

/// How a snapshot stood to the declared capacities.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Packing {
    /// Nothing was left to pack. Every merge now writes this.
    #[default]
    Complete,
    /// Its timelines were to be packed next.
    Due,
    /// They had not fitted.
    Lapsed,
}

/// The structures that a manifest of stored formats 1 to 3 lists. Queries pass over them.
///
/// The sets are datasets of the snapshot, and the others are planes of its timelines. So whatever keeps, repairs or
/// deletes a snapshot's datasets covers them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Unread {
    projections: Vec<ProjectionLayout>,
    indexed: Vec<usize>,
    packing: Packing,
    orders: Vec<OrderLayout>,
    sets: Vec<StoredSet>,
}

impl Unread {
    /// The sizes of the datasets that follow the timelines.
    pub(crate) fn extents(&self) -> impl Iterator<Item = Extent> {
        self.sets.iter().map(|set| set.extent)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct ProjectionLayout {
    table: usize,
    planes: Vec<usize>,
    derived_columns: Vec<(DerivedColumn, usize)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct OrderLayout {
    table_group: usize,
    columns: Vec<Range<usize>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct StoredSet {
    table_group: usize,
    set: Set,
    table_rows: BTreeMap<usize, usize>,
    extent: Extent,
    planes: Vec<usize>,
}

/// [`Sizes`] as it is encoded. It keeps the earliest form that can say all of it, so a batch, and a snapshot without
/// structures, have the bytes that earlier releases read and signed.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct EncodedSizes {
    table_groups: Vec<Extent>,
    table_rows: Vec<usize>,
    projections: Vec<ProjectionLayout>,
    indexed: Vec<usize>,
    packing: PackingOrOrders,
}

/// No snapshot has had both blocks and any of the others.
#[derive(Default, Serialize, Deserialize)]
enum PackingOrOrders {
    #[default]
    Complete,
    Due,
    Lapsed,
    Orders(Vec<OrderLayout>),
    Sets(Vec<OrderLayout>, Vec<Counts>, Vec<StoredSet>),
    /// All of the sizes, with numbered fields. The lists before it are empty.
    Numbered(#[serde(serialize_with = "write_numbered")] Numbered<Sizes>),
}

fn write_numbered<S: Serializer>(
    Numbered(sizes): &Numbered<Sizes>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    Numbered(sizes).serialize(serializer)
}

impl From<Sizes> for EncodedSizes {
    fn from(sizes: Sizes) -> Self {
        if !sizes.structures.is_empty() || !sizes.keys.is_empty() {
            return Self { packing: PackingOrOrders::Numbered(Numbered(sizes)), ..Self::default() };
        }
        let Sizes { table_groups, table_rows, counts, keys: _, structures: _, unread } = sizes;
        let Unread { projections, indexed, packing, orders, sets } = unread;
        let packing = match packing {
            _ if !counts.is_empty() || !sets.is_empty() => PackingOrOrders::Sets(orders, counts, sets),
            _ if !orders.is_empty() => PackingOrOrders::Orders(orders),
            Packing::Complete => PackingOrOrders::Complete,
            Packing::Due => PackingOrOrders::Due,
            Packing::Lapsed => PackingOrOrders::Lapsed,
        };
        Self { table_groups, table_rows, projections, indexed, packing }
    }
}

impl From<EncodedSizes> for Sizes {
    fn from(encoded: EncodedSizes) -> Self {
        let EncodedSizes { table_groups, table_rows, projections, indexed, packing } = encoded;
        let common = Unread { projections, indexed, ..Unread::default() };
        let (counts, unread) = match packing {
            PackingOrOrders::Complete => (Vec::new(), common),
            PackingOrOrders::Due => (Vec::new(), Unread { packing: Packing::Due, ..common }),
            PackingOrOrders::Lapsed => (Vec::new(), Unread { packing: Packing::Lapsed, ..common }),
            PackingOrOrders::Orders(orders) => (Vec::new(), Unread { orders, ..common }),
            PackingOrOrders::Sets(orders, counts, sets) => (counts, Unread { orders, sets, ..common }),
            PackingOrOrders::Numbered(Numbered(sizes)) => return sizes,
        };
        Self { table_groups, table_rows, counts, unread, ..Self::default() }
    }
}
