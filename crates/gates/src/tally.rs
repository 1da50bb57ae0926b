//! Counting what wires cost beyond those that are needed anyway.

use std::collections::VecDeque;

use trefoil_budget as budget;

use crate::circuit::Node;
use crate::{Circuit, Cost, Wire};

/// The operations of a circuit that have been paid for.
///
/// A planner builds alternatives in one circuit. Each costs only the gates that it adds to what has been chosen, and
/// the gates of one that lost must not look free to the next. So charges can be taken back. Most are taken back before
/// anybody asks for a cost, so they are counted only then.
#[derive(Debug, Default)]
pub struct Tally {
    /// The circuit's operations, in a fraction of the memory. Charges go through millions of them, many times over.
    operations: Vec<Operation>,
    operands: Vec<u32>,
    is_paid: Vec<bool>,
    /// The operations that are paid for, in the order in which they were.
    log: Vec<u32>,
    /// The state after each of the charges that have been counted,
    counted: Vec<Counted>,
    /// and the wires of the later ones.
    owed: VecDeque<Vec<Wire>>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Counted {
    operations: usize,
    products: u64,
}

#[derive(Clone, Copy, Debug)]
struct Operation {
    first_operand: u32,
    operands: u32,
    gates: u64,
    /// Whether each gate has a product for each pair of operands, and not just one.
    is_dot: bool,
}

/// A state of a [`Tally`] to go back to.
#[derive(Clone, Copy, Debug)]
pub struct Checkpoint {
    charges: usize,
}

impl Tally {
    /// Pays for `wires`. Returns the gates that were not paid for before, and all the rounds.
    pub fn charge(&mut self, c: &Circuit, wires: &[Wire]) -> Cost {
        self.settle(c);
        self.count(c, wires)
    }

    /// Pays for `wires`, where it does not matter what that costs.
    pub fn include(&mut self, wires: Vec<Wire>) {
        self.owed.push_back(wires);
    }

    fn settle(&mut self, c: &Circuit) {
        self.catch_up(c);
        while let Some(wires) = self.owed.pop_front() {
            self.count(c, &wires);
        }
    }

    fn so_far(&self) -> Counted {
        self.counted.last().copied().unwrap_or_default()
    }

    fn count(&mut self, c: &Circuit, wires: &[Wire]) -> Cost {
        let mut cost =
            Cost { rounds: wires.iter().map(|&wire| c.depth(wire)).max().unwrap_or(0), ..Cost::default() };
        let mut steps = wires.len();
        let unpaid = |is_paid: &mut [bool], node: u32| !std::mem::replace(&mut is_paid[node as usize], true);
        // Depth first, since an operation's operands mostly lie just before it in memory.
        let mut pending = Vec::from_iter(
            wires.iter().map(|wire| wire.node() as u32).filter(|&node| unpaid(&mut self.is_paid, node)),
        );
        while let Some(node) = pending.pop() {
            let Operation { first_operand, operands, gates, is_dot } = self.operations[node as usize];
            cost.gates += gates;
            cost.products += if is_dot { gates * u64::from(operands / 2) } else { gates };
            let operands = &self.operands[first_operand as usize..][..operands as usize];
            pending.extend(operands.iter().filter(|&&node| unpaid(&mut self.is_paid, node)));
            self.log.push(node);
            steps += operands.len();
        }
        budget::spend(steps);
        let products = self.so_far().products + cost.products;
        self.counted.push(Counted { operations: self.log.len(), products });
        cost
    }

    fn catch_up(&mut self, c: &Circuit) {
        for Node { definition, .. } in &c.nodes[self.operations.len()..] {
            let mut cost = Cost::default();
            definition.add_cost_to(&mut cost);
            self.operations.push(Operation {
                first_operand: self.operands.len() as u32,
                operands: definition.operands.len() as u32,
                gates: cost.gates,
                is_dot: cost.products > cost.gates,
            });
            self.operands.extend(definition.operands.iter().map(|wire| wire.node() as u32));
        }
        self.is_paid.resize(c.size(), false);
    }

    /// The products that are paid for.
    pub fn products(&mut self, c: &Circuit) -> u64 {
        self.settle(c);
        self.so_far().products
    }

    /// The present state.
    pub fn checkpoint(&self) -> Checkpoint {
        Checkpoint { charges: self.counted.len() + self.owed.len() }
    }

    /// Takes back the charges since `checkpoint`.
    pub fn roll_back(&mut self, checkpoint: Checkpoint) {
        self.counted.truncate(checkpoint.charges);
        self.owed.truncate(checkpoint.charges - self.counted.len());
        for node in self.log.drain(self.so_far().operations..) {
            self.is_paid[node as usize] = false;
        }
    }
}
