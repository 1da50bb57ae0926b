//! What earlier releases signed about *blocks*, in which spare rows made each key begin at a multiple of a few rows.
//!
//! Nothing acts on these any more. They are kept since digests and signatures cover them. See `docs/formats.md`.

use serde::{Deserialize, Serialize};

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
