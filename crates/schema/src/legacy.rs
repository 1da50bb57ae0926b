//! What earlier releases signed about *blocks*, in which spare rows made each key begin at a multiple of a few rows.
//!
//! Nothing acts on these any more. They are kept since digests and signatures cover them. See `crates/wire/README.md`.

use serde::{Deserialize, Serialize};

use crate::{Counts, Extent, OrderLayout, ProjectionLayout, Sizes, StoredSet};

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
pub enum Packing {
    /// Nothing was left to pack. Every merge now writes this.
    #[default]
    Complete,
    /// Its timelines were to be packed next.
    Due,
    /// They had not fitted.
    Lapsed,
}

/// [`Sizes`] as it is encoded. Without stored orders, counts and sets it has the bytes that earlier releases signed.
#[derive(Serialize, Deserialize)]
pub(crate) struct EncodedSizes {
    table_groups: Vec<Extent>,
    table_rows: Vec<usize>,
    projections: Vec<ProjectionLayout>,
    indexed: Vec<usize>,
    packing: PackingOrOrders,
}

/// No snapshot has had both blocks and any of the others.
#[derive(Serialize, Deserialize)]
enum PackingOrOrders {
    Complete,
    Due,
    Lapsed,
    Orders(Vec<OrderLayout>),
    Sets(Vec<OrderLayout>, Vec<Counts>, Vec<StoredSet>),
}

impl From<Sizes> for EncodedSizes {
    fn from(
        Sizes { table_groups, table_rows, projections, indexed, packing, orders, counts, sets }: Sizes,
    ) -> Self {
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
    fn from(EncodedSizes { table_groups, table_rows, projections, indexed, packing }: EncodedSizes) -> Self {
        let common = Self { table_groups, table_rows, projections, indexed, ..Self::default() };
        match packing {
            PackingOrOrders::Complete => common,
            PackingOrOrders::Due => Self { packing: Packing::Due, ..common },
            PackingOrOrders::Lapsed => Self { packing: Packing::Lapsed, ..common },
            PackingOrOrders::Orders(orders) => Self { orders, ..common },
            PackingOrOrders::Sets(orders, counts, sets) => Self { orders, counts, sets, ..common },
        }
    }
}
