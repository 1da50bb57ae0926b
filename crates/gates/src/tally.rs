//! Counting what wires cost beyond those that are needed anyway.

use trefoil_budget as budget;

use crate::{Circuit, Cost, Wire};

/// The operations of a circuit that have been paid for.
///
/// A planner builds alternatives in one circuit. Each costs only the gates that it adds to what has been chosen, and
/// the gates of one that lost must not look free to the next. So charges can be taken back.
#[derive(Debug, Default)]
pub struct Tally {
    is_paid: Vec<bool>,
    /// The operations that are paid for, in the order in which they were.
    log: Vec<usize>,
}

/// A state of a [`Tally`] to go back to.
#[derive(Clone, Copy, Debug)]
pub struct Checkpoint(usize);

impl Tally {
    /// Pays for `wires`. Returns the gates that were not paid for before, and all the rounds.
    pub fn charge(&mut self, c: &Circuit, wires: &[Wire]) -> Cost {
        self.is_paid.resize(c.size(), false);
        let mut cost =
            Cost { rounds: wires.iter().map(|&wire| c.depth(wire)).max().unwrap_or(0), ..Cost::default() };
        let mut pending = wires.to_vec();
        while let Some(wire) = pending.pop() {
            budget::spend(1);
            if !std::mem::replace(&mut self.is_paid[wire.node()], true) {
                self.log.push(wire.node());
                let definition = &c.nodes[wire.node()].definition;
                definition.add_cost_to(&mut cost);
                pending.extend(&definition.operands);
            }
        }
        cost
    }

    /// The present state.
    pub fn checkpoint(&self) -> Checkpoint {
        Checkpoint(self.log.len())
    }

    /// Takes back the charges since `checkpoint`.
    pub fn roll_back(&mut self, checkpoint: Checkpoint) {
        for node in self.log.drain(checkpoint.0..) {
            self.is_paid[node] = false;
        }
    }
}
