//! Running what was built on stored planes on other wires.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_budget as budget;

use crate::circuit::{Definition, Op};
use crate::{Circuit, Wire};

impl Circuit {
    /// The planes of a dataset that `wires` depend on.
    pub fn planes_read(&self, wires: &[Wire], of: usize) -> BTreeSet<usize> {
        let plane = |node: usize| match self.nodes[node].definition.op {
            Op::Stored { dataset, plane } if dataset == of => Some(plane),
            _ => None,
        };
        self.nodes_under(wires).into_iter().filter_map(plane).collect()
    }

    /// What `wires` would be if some stored planes, each named by its dataset and number, were the given wires.
    ///
    /// A shuffle keeps its name. So **the given wires must not depend on a shuffle that `wires` depend on**, and only one of
    /// the two results may become an output.
    pub fn substituted(&mut self, wires: &[Wire], planes: &BTreeMap<(usize, usize), Wire>) -> Vec<Wire> {
        let mut copies = vec![Wire::ZERO; self.size()];
        let copy_of = |copies: &[Wire], wire: Wire| copies[wire.node()].inverted_if(wire.is_inverted());
        for node in self.nodes_under(wires) {
            let Definition { op, operands, shape } = self.nodes[node].definition.clone();
            let copied = Vec::from_iter(operands.iter().map(|&operand| copy_of(&copies, operand)));
            let outer = self.set_label(self.nodes[node].label);
            copies[node] = match op {
                Op::Stored { dataset, plane } if planes.contains_key(&(dataset, plane)) => {
                    planes[&(dataset, plane)]
                }
                _ if copied[..] == operands[..] => Wire::of_node(node),
                Op::Dot => self.dot_of_pairs(&copied),
                op => {
                    let shapes =
                        Vec::from_iter(operands.iter().map(|it| self.nodes[it.node()].definition.shape));
                    let copied = copied
                        .into_iter()
                        .zip(shapes)
                        .map(|(wire, shape)| self.materialise(wire, shape))
                        .collect();
                    self.add(op, copied, shape)
                }
            };
            self.set_label(outer);
        }
        wires.iter().map(|&wire| copy_of(&copies, wire)).collect()
    }

    /// The nodes that `wires` depend on, and their own, from the oldest.
    fn nodes_under(&self, wires: &[Wire]) -> Vec<usize> {
        budget::spend(self.size());
        let mut is_needed = vec![false; self.size()];
        wires.iter().for_each(|wire| is_needed[wire.node()] = true);
        for node in (1..self.size()).rev() {
            if is_needed[node] {
                self.nodes[node]
                    .definition
                    .operands
                    .iter()
                    .for_each(|operand| is_needed[operand.node()] = true);
            }
        }
        (1..self.size()).filter(|&node| is_needed[node]).collect()
    }
}
