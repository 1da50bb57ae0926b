//! The way from a timeline's blocks to a projection, for a value that is the same in all rows of a block.
//!
//! The usual way passes every row of the timeline through a network. This one passes only the blocks through a first
//! network, which lists those that have a row of the table, and then the projection's rows backwards through a second,
//! which takes each entry of the list to its block's first row there.

use trefoil_circuits::compaction_network::CompactionNetwork;
use trefoil_circuits::expand::running_xor;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};

/// The wiring, which is public.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Shortcut {
    /// The rows in each block.
    block: usize,
    blocks: Shape,
    projection: Shape,
}

impl Shortcut {
    /// For a `timeline` in blocks of this length, if that is more than a row.
    pub fn new(timeline: Shape, block: usize, projection: Shape) -> Option<Shortcut> {
        (block > 1).then(|| Shortcut { block, blocks: timeline.with_len(timeline.len / block), projection })
    }

    /// The shapes of what is stored: for each network, the rows that it lists and then its switches.
    pub fn stored_shapes(self) -> impl Iterator<Item = Shape> {
        self.networks()
            .into_iter()
            .flat_map(|(from, network)| [from].into_iter().chain(network.switch_shapes()))
    }

    /// Which blocks have a row with `tag`, and which rows are the first such of their blocks.
    pub fn first_rows(self, c: &mut Circuit, tag: Wire) -> (Wire, Wire) {
        first_in_blocks(c, self.blocks, self.block, tag)
    }

    /// What is stored, given [`Shortcut::first_rows`], the latter in the projection.
    pub fn make(self, c: &mut Circuit, marks: [Wire; 2]) -> Vec<Wire> {
        let stored = |((_, network), marked): ((_, CompactionNetwork), Wire)| {
            [vec![marked], network.switches(c, marked)].concat()
        };
        self.networks().into_iter().zip(marks).flat_map(stored).collect()
    }

    /// In each row of the projection, its block's bit of `wire`, if the circuit knows that each block has one bit.
    /// The padding may have anything.
    pub fn take(self, c: &mut Circuit, stored: &[Wire], wire: Wire) -> Option<Wire> {
        let (once, times) = c.repeated(wire).filter(|(_, times)| times.is_multiple_of(self.block))?;
        let [(_, listing), (_, placing)] = self.networks();
        let (of_blocks, of_rows) = stored.split_at(1 + listing.switch_shapes().count());
        let each = c.spread(once, times / self.block);
        let own = word::mask(c, of_blocks[0], &[each]);
        let list = listing.narrow(c, &of_blocks[1..], &own)[0];
        // Differences go to the first rows, and a running XOR fills in the others.
        let previous = c.shift_rows(self.projection, list, 1);
        let differences = c.xor(list, previous);
        let placed = placing.widen(c, &of_rows[1..], differences);
        let placed = c.and(of_rows[0], placed);
        Some(running_xor(c, self.projection, placed))
    }

    fn networks(self) -> [(Shape, CompactionNetwork); 2] {
        [self.blocks, self.projection].map(|from| (from, CompactionNetwork::new(from, self.projection)))
    }
}

/// For runs of `len` rows, of which there are `runs`: whether each has `flag`, and its first row that does.
fn first_in_blocks(c: &mut Circuit, runs: Shape, len: usize, flag: Wire) -> (Wire, Wire) {
    if len == 1 {
        return (flag, flag);
    }
    let (even, odd) = c.unzip(flag, 1);
    let either = c.or(even, odd);
    let (any, first_pair) = first_in_blocks(c, runs, len / 2, either);
    let first_even = c.and(first_pair, even);
    let first_odd = c.xor(first_pair, first_even);
    (any, c.zip(runs.with_len(runs.len * len / 2), first_even, first_odd, 1))
}
