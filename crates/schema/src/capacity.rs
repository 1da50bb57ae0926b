//! What the network declares of the length of its records, so that a timeline can be kept in blocks.
//!
//! How many blocks the rows need depends on which rows of different hospitals share a key, and must not be opened.
//! So the room is declared, and the parties learn only whether it is enough. `docs/blocks.md` has the argument.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Schema, SchemaError, TableGroup};

/// The noise is spread over about this part of the blocks...
const BLOCKS_PER_NOISE_STEP: usize = 512;
/// ...and over no fewer than these.
const LEAST_NOISE_STEP: usize = 256;
/// The room that is added for the noise, in steps. The noise passes it with a chance of 2^-12.
const MARGIN_STEPS: usize = 12;
/// Uploads may lengthen a timeline by this part of its room, before it is packed anew.
const GROWTH_DIVISOR: usize = 16;

/// The declared blocks of one timeline.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Capacity {
    /// The name of the timeline's key column.
    pub key: String,
    /// The rows in each block.
    pub block: usize,
    /// The rows of the timeline, spare ones included, in percent of its tables' padded rows.
    pub percent: usize,
    /// The snapshot on which that was measured. It makes a declaration new even if its figures are the same.
    #[serde(default)]
    pub measured_at: u64,
}

/// How a snapshot stands to the declared capacities.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Packing {
    /// Every timeline that has rows and a declared capacity is in blocks.
    #[default]
    Complete,
    /// Some are not. For such a snapshot, and no other, the parties may open whether they would fit.
    Due,
    /// The snapshot after one that was due did not pack them. Nothing is opened until the next version of the schema.
    Lapsed,
}

impl Capacity {
    /// The lengths that a block may have.
    pub const BLOCKS: [usize; 5] = [2, 4, 8, 16, 32];

    /// The rows of a newly packed timeline whose tables have so many.
    pub fn room(&self, table_rows: usize) -> usize {
        (self.declared_blocks(table_rows) + MARGIN_STEPS * self.noise_step(table_rows)) * self.block
    }

    /// The rows up to which uploads may lengthen it.
    pub fn max_rows(&self, table_rows: usize) -> usize {
        self.room(table_rows) + self.room(table_rows) / GROWTH_DIVISOR
    }

    /// The blocks over which the chance of a refusal doubles, a power of two.
    pub fn noise_step(&self, table_rows: usize) -> usize {
        1 << (self.declared_blocks(table_rows) / BLOCKS_PER_NOISE_STEP).max(LEAST_NOISE_STEP).ilog2()
    }

    fn declared_blocks(&self, table_rows: usize) -> usize {
        (table_rows * self.percent).div_ceil(100 * self.block)
    }
}

impl fmt::Display for Capacity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Capacity { key, block, percent, .. } = self;
        write!(f, "the rows of each {key} in blocks of {block}, with room for {percent}% of the rows")
    }
}

impl TableGroup {
    /// Whether its timeline can be kept in blocks: it has a key, and a date within the key.
    pub fn can_have_blocks(&self) -> bool {
        self.layout.order.is_some()
    }
}

impl Schema {
    /// The same schema with these capacities, if they make sense for it.
    pub fn with_capacities(mut self, capacities: &[Capacity]) -> Result<Schema, SchemaError> {
        for (place, Capacity { key, block, percent, .. }) in capacities.iter().enumerate() {
            let refuse = |why: String| Err(SchemaError::new(format!("the capacity for {key} {why}")));
            if !self.table_groups.iter().any(|group| group.name == *key && group.can_have_blocks()) {
                return refuse("needs an index on that column and a date".into());
            }
            if capacities[..place].iter().any(|earlier| earlier.key == *key) {
                return refuse("is declared twice".into());
            }
            if !Capacity::BLOCKS.contains(block) {
                return refuse(format!("must have a block of one of {:?} rows", Capacity::BLOCKS));
            }
            if !(100..=100 * block).contains(percent) {
                return refuse(format!("must be from 100 to {} percent", 100 * block));
            }
        }
        self.capacities = capacities.to_vec();
        Ok(self)
    }

    /// The capacity that is declared for a table group.
    pub fn capacity(&self, table_group: usize) -> Option<&Capacity> {
        let group = &self.table_groups[table_group];
        self.capacities.iter().find(|capacity| capacity.key == group.name && group.can_have_blocks())
    }
}
