//! In which order the needed nodes are placed, and which of them wait for each other.
//!
//! A pass of a shuffle takes as long for one plane as for eight. Operators ask for their planes one call at a time, so
//! calls that take the same pass are best joined. Two calls with equally many passes on the longest path to them cannot
//! depend on each other, and joining all such calls makes no cycle.

use rustc_hash::FxHashMap;
use trefoil_budget as budget;

use crate::Circuit;

/// The needed nodes, each after its operands. The nodes of a *batch* lie together, and wait for each other.
pub(crate) struct Order {
    pub nodes: Vec<usize>,
    /// For each needed node, the number of its batch. Those rise along `nodes`.
    batches: Vec<u32>,
}

impl Order {
    /// The order in which the nodes were made. A batch is the planes of one call on rows, or any other node by itself.
    pub fn of_calls(circuit: &Circuit, nodes: Vec<usize>) -> Order {
        let is_one_call = |&a: &usize, &b: &usize| {
            circuit
                .batch_of(a)
                .is_some_and(|batch| (a + 1..=b).all(|node| circuit.batch_of(node) == Some(batch)))
        };
        let mut batches = vec![0; circuit.size()];
        for (call, number) in nodes.chunk_by(is_one_call).zip(0..) {
            call.iter().for_each(|&node| batches[node] = number);
        }
        Order { nodes, batches }
    }

    /// The order in which such calls are one batch. `None` if there are none to join.
    pub fn with_passes_joined(&self, circuit: &Circuit) -> Option<Order> {
        let is_pass = |node: usize| circuit.nodes[node].definition.pass().is_some();
        self.nodes.iter().find(|&&node| is_pass(node))?;
        budget::spend(self.nodes.len());
        let (mut passes_to, mut firsts) = (vec![0_u32; circuit.size()], FxHashMap::default());
        let (mut keyed, mut joins_any) = (Vec::with_capacity(self.nodes.len()), false);
        for call in self.batches(&self.nodes) {
            let operands = call.iter().flat_map(|&node| &circuit.nodes[node].definition.operands);
            let (is_pass, before) = (is_pass(call[0]), operands.map(|wire| passes_to[wire.node()]).max());
            let (passes, own) = (before.unwrap_or(0) + u32::from(is_pass), self.batches[call[0]]);
            let first =
                if is_pass { *firsts.entry((circuit.batch_of(call[0]), passes)).or_insert(own) } else { own };
            joins_any |= first != own;
            for &node in call {
                passes_to[node] = passes;
                keyed.push(((passes, !is_pass, first), node));
            }
        }
        joins_any.then(|| {
            keyed.sort();
            let mut batches = vec![0; circuit.size()];
            for (batch, number) in keyed.chunk_by(|a, b| a.0 == b.0).zip(0..) {
                batch.iter().for_each(|&(_, node)| batches[node] = number);
            }
            Order { nodes: keyed.into_iter().map(|(_, node)| node).collect(), batches }
        })
    }

    /// Nodes that are sorted by it are in this order.
    pub fn key(&self, node: usize) -> (u32, usize) {
        (self.batches[node], node)
    }

    /// The batches of some `nodes` that are in this order.
    pub fn batches<'n>(&self, nodes: &'n [usize]) -> impl DoubleEndedIterator<Item = &'n [usize]> {
        nodes.chunk_by(|&a, &b| self.batches[a] == self.batches[b])
    }
}
