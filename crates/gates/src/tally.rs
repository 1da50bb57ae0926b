//! Counting what wires cost beyond those that are needed anyway.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use trefoil_budget as budget;

use crate::circuit::Node;
use crate::rows::RowOp;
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
    /// The wires of each charge.
    charges: Vec<Vec<Wire>>,
    /// The state after each of the first charges, which have been counted.
    counted: Vec<Counted>,
    passes: Vec<Pass>,
    /// Planes that are ready for a pass in the same round go through it together.
    places_of_passes: FxHashMap<(Arc<RowOp>, u32), u32>,
}

/// A pass of a shuffle. Its rows are charged with the first of its planes.
#[derive(Clone, Copy, Debug)]
struct Pass {
    rows: u64,
    paid_planes: u32,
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
    pass: Option<u32>,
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
        self.charges.push(wires.to_vec());
        self.count_next(c)
    }

    /// Pays for `wires`, where it does not matter what that costs.
    pub fn include(&mut self, wires: Vec<Wire>) {
        self.charges.push(wires);
    }

    fn settle(&mut self, c: &Circuit) {
        self.catch_up(c);
        while self.counted.len() < self.charges.len() {
            self.count_next(c);
        }
    }

    fn so_far(&self) -> Counted {
        self.counted.last().copied().unwrap_or_default()
    }

    fn count_next(&mut self, c: &Circuit) -> Cost {
        let wires = &self.charges[self.counted.len()];
        let mut cost =
            Cost { rounds: wires.iter().map(|&wire| c.depth(wire)).max().unwrap_or(0), ..Cost::default() };
        let mut steps = wires.len();
        let unpaid = |is_paid: &mut [bool], node: u32| !std::mem::replace(&mut is_paid[node as usize], true);
        // Depth first, since an operation's operands mostly lie just before it in memory.
        let mut pending = Vec::from_iter(
            wires.iter().map(|wire| wire.node() as u32).filter(|&node| unpaid(&mut self.is_paid, node)),
        );
        while let Some(node) = pending.pop() {
            let Operation { first_operand, operands, gates, is_dot, pass } = self.operations[node as usize];
            cost.gates += gates;
            cost.products += if is_dot { gates * u64::from(operands / 2) } else { gates };
            if let Some(pass) = pass.map(|pass| &mut self.passes[pass as usize]) {
                pass.paid_planes += 1;
                cost.moves.add_plane(pass.rows, pass.paid_planes.into());
            }
            let operands = &self.operands[first_operand as usize..][..operands as usize];
            pending.extend(operands.iter().filter(|&&node| unpaid(&mut self.is_paid, node)));
            self.log.push(node);
            steps += operands.len();
        }
        let products = self.so_far().products + cost.products;
        self.counted.push(Counted { operations: self.log.len(), products });
        budget::spend(steps);
        cost
    }

    fn catch_up(&mut self, c: &Circuit) {
        let mut pass = None;
        for (node, Node { definition, .. }) in c.nodes.iter().enumerate().skip(self.operations.len()) {
            let mut cost = Cost::default();
            definition.add_cost_to(&mut cost);
            pass = definition.pass().map(|op| {
                let is_with = |other: &Node| other.definition.pass().is_some_and(|own| Arc::ptr_eq(own, op));
                pass.filter(|_| is_with(&c.nodes[node - 1])).unwrap_or_else(|| {
                    let planes = c.nodes[node..].iter().take_while(|other| is_with(other));
                    let depth = planes.map(|plane| plane.depth).max().unwrap_or(0);
                    *self.places_of_passes.entry((op.clone(), depth)).or_insert_with(|| {
                        self.passes.push(Pass { rows: definition.shape.rows() as u64, paid_planes: 0 });
                        self.passes.len() as u32 - 1
                    })
                })
            });
            self.operations.push(Operation {
                first_operand: self.operands.len() as u32,
                operands: definition.operands.len() as u32,
                gates: cost.gates,
                is_dot: cost.products > cost.gates,
                pass,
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
        Checkpoint { charges: self.charges.len() }
    }

    /// The wires of the charges since `checkpoint`.
    pub fn charged_since(&self, checkpoint: Checkpoint) -> Vec<Wire> {
        self.charges[checkpoint.charges..].concat()
    }

    /// Takes back the charges since `checkpoint`.
    pub fn roll_back(&mut self, checkpoint: Checkpoint) {
        self.counted.truncate(checkpoint.charges);
        self.charges.truncate(checkpoint.charges);
        for node in self.log.drain(self.so_far().operations..) {
            self.is_paid[node as usize] = false;
            if let Some(pass) = self.operations[node as usize].pass {
                self.passes[pass as usize].paid_planes -= 1;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Shape;

    #[test]
    fn the_rows_of_a_pass_are_charged_once_for_all_its_planes() {
        let (mut c, shape, mut tally) = (Circuit::new(), Shape::single(1024), Tally::default());
        let planes = Vec::from_iter((0..5).map(|plane| c.stored(0, plane, shape)));
        let (shuffled, start) = (c.shuffle(shape, &planes[..1], &planes[1..]), tally.checkpoint());
        assert_eq!(tally.charge(&c, &shuffled[..1]).moves.rows, 3 * 1024);
        assert_eq!(tally.charge(&c, &shuffled[1..]).moves.rows, 0);
        tally.roll_back(start);
        let moves = tally.charge(&c, &shuffled).moves;
        assert_eq!((moves.rows, moves.most_bits), (3 * 1024, 5 * 1024));
        assert_eq!(c.finish(&[(shape, shuffled)]).cost().moves, moves);
    }
}
