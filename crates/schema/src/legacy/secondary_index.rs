//! The indexes that stored formats 1 to 3 listed in a timeline's layout. Nothing reads their planes.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::SchemaVersion;

/// An order of each chunk's rows by some planes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SecondaryIndexLayout {
    key: Range<usize>,
    copied: Vec<usize>,
    /// The planes that it takes up among the timeline's own. A clustered index, which format 2 brought, has none.
    planes: Range<usize>,
}

impl SchemaVersion {
    /// The earliest stored format that has all of its layouts. See `crates/wire/README.md`.
    pub fn format(&self) -> u32 {
        let mut indexes = self.schema.table_groups.iter().flat_map(|group| &group.layout.partitions);
        if indexes.any(|index| index.planes.is_empty()) { 2 } else { 1 }
    }
}
