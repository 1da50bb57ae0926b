//! Running what was built on stored planes on other wires.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_budget as budget;

use crate::circuit::{Definition, Op};
use crate::rows::RowOp;
use crate::waist::is_row_by_row;
use crate::{Circuit, Linear, Wire};

/// The nodes of shuffles that [`Circuit::substituted`] has copied, each with its copy.
#[derive(Default)]
struct CopiedPasses(Vec<[usize; 2]>);

impl Circuit {
    /// The planes of a dataset that `wires` depend on, by their numbers.
    pub fn planes_read(&self, wires: &[Wire], of: usize) -> BTreeMap<usize, Wire> {
        let plane = |node: usize| match self.nodes[node].definition.op {
            Op::Stored { dataset, plane } if dataset == of => Some((plane, Wire::of_node(node))),
            _ => None,
        };
        self.nodes_under(wires).into_iter().filter_map(plane).collect()
    }

    /// The last wires below `wires` that follow from the `inputs` row by row. Only through those do `wires` read the inputs.
    pub fn last_functions_of(&self, wires: &[Wire], inputs: &BTreeSet<Wire>) -> Vec<Wire> {
        let (mut follows, mut last) = (vec![false; self.size()], BTreeSet::new());
        for node in self.nodes_under(wires) {
            let Definition { op, operands, .. } = &self.nodes[node].definition;
            follows[node] = match op {
                Op::Stored { .. } => inputs.contains(&Wire::of_node(node)),
                _ => is_row_by_row(op) && operands.iter().all(|operand| follows[operand.node()]),
            };
            last.extend(
                operands.iter().filter(|it| follows[it.node()] && !follows[node]).map(|it| it.upright()),
            );
        }
        last.extend(wires.iter().filter(|wire| follows[wire.node()]).map(|wire| wire.upright()));
        Vec::from_iter(last)
    }

    /// What `wires` would be if some others, such as stored planes, were the given wires. No key of the map is inverted.
    ///
    /// A shuffle keeps its name. So **the given wires must not depend on a shuffle that `wires` depend on**, and only one of
    /// the two results may become an output. [`Circuit::finish`] checks both.
    pub fn substituted(&mut self, wires: &[Wire], given: &BTreeMap<Wire, Wire>) -> Vec<Wire> {
        let mut copies = vec![Wire::ZERO; self.size()];
        let copy_of = |copies: &[Wire], wire: Wire| copies[wire.node()].inverted_if(wire.is_inverted());
        for node in self.nodes_under(wires) {
            let Definition { op, operands, shape } = self.nodes[node].definition.clone();
            let copied = Vec::from_iter(operands.iter().map(|&operand| copy_of(&copies, operand)));
            let outer = self.set_label(self.nodes[node].label);
            copies[node] = match op {
                _ if let Some(&wire) = given.get(&Wire::of_node(node)) => wire,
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
            let is_pass = self.batch_of(node).is_some_and(|(op, ..)| matches!(**op, RowOp::Permute(_)));
            if is_pass && copies[node].node() != node {
                self.notes::<CopiedPasses>().0.push([node, copies[node].node()]);
            }
        }
        wires.iter().map(|&wire| copy_of(&copies, wire)).collect()
    }

    /// A shuffle is named after its key, so only a copy can put another key in the same order. What is opened of the two
    /// would then show how they relate.
    pub(crate) fn assert_no_shuffle_is_used_twice(&mut self, outputs: impl Iterator<Item = Wire>) {
        let CopiedPasses(pairs) = std::mem::take(self.notes());
        if !pairs.is_empty() {
            let used = self.nodes_under(&Vec::from_iter(outputs));
            let is_used = |node: &usize| used.binary_search(node).is_ok();
            assert!(!pairs.iter().any(|pair| pair.iter().all(is_used)), "a shuffle is used twice");
        }
    }

    /// For each of `wires` that is, row by row, a function of the wires that have `images`: that function of those images.
    /// They may have another shape. No key of the map is inverted.
    pub fn row_by_row(&mut self, wires: &[Wire], images: &BTreeMap<Wire, Wire>) -> Vec<Option<Wire>> {
        let mut known = BTreeMap::from_iter(images.iter().map(|(&wire, &image)| (wire, Some(image))));
        known.insert(Wire::ZERO, Some(Wire::ZERO));
        let image_of = |known: &BTreeMap<Wire, Option<Wire>>, wire: Wire| {
            known[&wire.upright()].map(|image| image.inverted_if(wire.is_inverted()))
        };
        let mut pending = Vec::from_iter(wires.iter().map(|wire| wire.upright()));
        while let Some(wire) = pending.pop() {
            if known.contains_key(&wire) {
                continue;
            }
            if let Some(image) = self.of_digits_image(wire, images) {
                known.insert(wire, Some(image));
                continue;
            }
            let Definition { op, operands, .. } = &self.nodes[wire.node()].definition;
            budget::spend(1 + operands.len());
            let is_lost = |operand: &Wire| known.get(&operand.upright()) == Some(&None);
            if !is_row_by_row(op) || operands.iter().any(is_lost) {
                known.insert(wire, None);
            } else if let Some(next) = operands.iter().find(|operand| !known.contains_key(&operand.upright()))
            {
                pending.extend([wire, next.upright()]);
            } else {
                let operands = Vec::from_iter(operands.iter().filter_map(|&it| image_of(&known, it)));
                let image = match op {
                    Op::Dot => self.dot_of_pairs(&operands),
                    Op::Linear(Linear::Not) => !operands[0],
                    _ => self.xor_all(&operands),
                };
                known.insert(wire, Some(image));
            }
        }
        wires.iter().map(|&wire| image_of(&known, wire)).collect()
    }

    /// Whether each of `wires` is, row by row, a function of the `inputs`.
    pub fn are_functions_of(&mut self, wires: &[Wire], inputs: &[Wire]) -> bool {
        // On constants no gate is made.
        let zeros = inputs.iter().map(|input| (input.upright(), Wire::ZERO)).collect();
        self.row_by_row(wires, &zeros).iter().all(Option::is_some)
    }

    /// The nodes that `wires` depend on, and their own, from the oldest.
    pub(crate) fn nodes_under(&self, wires: &[Wire]) -> Vec<usize> {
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
