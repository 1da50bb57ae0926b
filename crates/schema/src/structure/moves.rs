//! What a manifest records of a structure's *stored move*: the permutation that leads from the timeline to its rows.

use serde::{Deserialize, Serialize};
use trefoil_gates::Shape;
use trefoil_gates::rows::{Across, SEEDS_BITS, StoredMove};

use super::{Order, Structure};
use crate::{Extent, Sizes};

/// With the extents of the timeline and of the structure, it fixes what the seeds and the lists mean.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Moves {
    /// The number of the dataset that has both.
    pub dataset: usize,
    /// [`StoredMove::VERSION`] when it was made.
    pub version: u32,
    /// The share that has the lists. The moves of a timeline take turns, so that the parties' disks fill alike.
    pub holder: usize,
    /// [`Across::slots`], unless each row stays in its chunk.
    pub slots: Option<[usize; 2]>,
}

impl Moves {
    /// The extent of the dataset, beside a timeline of this one.
    pub fn extent(timeline: Extent) -> Extent {
        let len = timeline.len.max(SEEDS_BITS);
        Extent { rows: timeline.chunks * len, len, block: 1, ..timeline }
    }
}

impl Structure {
    /// The same structure with a stored move, whose sizes are yet to be chosen.
    pub(crate) fn with_moves(self) -> Structure {
        Structure { moves: Some(Moves::default()), ..self }
    }
}

/// Gives each stored move of a new snapshot its version, its holder and its slots.
pub(super) fn choose_sizes(sizes: &mut Sizes) {
    let mut counts = vec![0; sizes.table_groups.len()];
    for number in 0..sizes.structures.len() {
        let (structure, shape) = (&sizes.structures[number], |it: Extent| Shape::new(it.chunks, it.len));
        if structure.moves.is_none() {
            continue;
        }
        let (table_group, to) = (structure.table_group(), shape(structure.datasets(sizes)[0].1));
        let slots = (!matches!(structure.order, Order::Clustered { .. }))
            .then(|| Across::new(shape(sizes.table_groups[table_group]), to).slots);
        let holder = counts[table_group] % 3;
        sizes.structures[number].moves =
            Some(Moves { dataset: 0, version: StoredMove::VERSION, holder, slots });
        counts[table_group] += 1;
    }
}
