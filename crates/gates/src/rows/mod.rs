//! Operations on whole rows: a secret shuffle, opening among the parties, and moves that opened bits steer.
//!
//! They keep the graph fixed. Where a row goes is known only at run time, but every size is known before, with
//! room to spare. `docs/shuffle.md` says why they hide the data.

mod lists;
mod pass;
mod steer;
mod stored;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_bits::Plane;

pub use self::lists::{PairRule, Unlisted};
use self::pass::Source;
pub use self::pass::{Draw, Pass, Seed};
pub use self::steer::{PLACE_BITS, Steer, list, places};
pub use self::stored::{Across, MoveLayout, SEEDS_BITS, StoredMove};
use crate::circuit::Op;
use crate::{Circuit, Linear, Shape, Wire};

/// Every bound on a random count is passed with a chance below `e^-SURETY`, which is under 2^-64.
pub const SURETY: usize = 45;

/// A bound on a binomial or hypergeometric count, by Bernstein's inequality.
pub fn surely_at_most(mean: usize) -> usize {
    at_most(mean, SURETY)
}

fn at_most(mean: usize, surety: usize) -> usize {
    mean + (2 * mean * surety).isqrt() + 1 + 2 * surety / 3
}

/// More rows met in one place than it has room for. That depends on the seeds alone, and not on the data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Overflow;

/// Whether a circuit's sorts may shuffle. Only a job whose parties have seeds can.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Shuffles {
    /// They use the merging network.
    #[default]
    Never,
    /// Each takes the way that costs less.
    WhereCheaper,
    /// For tests and comparisons.
    Always,
}

/// An operation on some planes at once, under some *controls*: opened bits, or [lists](list) of places.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RowOp {
    /// Two parties move the rows in a way that the third does not know.
    Permute(Pass),
    /// All parties learn the planes, which are then shared as public ones are.
    Open,
    /// Row `i` becomes the old row `list[i] + offset`, or zeros if there is none. The list is the one control.
    Pick { offset: u32 },
    /// Works out a list from its controls. It has no planes.
    Steer(Steer),
    /// The two holders of this share learn the planes. Their share is then the value, and the others are zero.
    Reveal { share: usize },
    /// The two holders of this share work out a plane in that form, from controls in that form. It has no planes.
    ByPair { share: usize, rule: PairRule },
}

impl RowOp {
    /// From the last gate to the opened bits: the gates' proof, and one more.
    pub const OPENING_FLIGHTS: u32 = 6;

    /// The results on plain bits, or on shares where they are moved alike. A pass takes its `seeds` from the share's number.
    pub fn apply(
        &self,
        seeds: &[Seed],
        chunk: usize,
        controls: &[&Plane],
        planes: &[&Plane],
    ) -> Result<Vec<Plane>, Overflow> {
        Ok(match self {
            RowOp::Permute(pass) => {
                let destinations = match pass.seed(seeds.get(pass.share), controls) {
                    Some(seed) => pass.destinations(&pass.draw(&seed)?, chunk),
                    None => pass.listed(controls[0]),
                };
                trefoil_bits::scatter(planes, &destinations, pass.result_len())
            }
            RowOp::ByPair { share, rule } => match rule.apply(seeds.get(*share), chunk, controls) {
                Ok(plane) => vec![plane],
                Err(Unlisted::Overflow) => return Err(Overflow),
                Err(Unlisted::NoPermutation) => panic!("the opened places are no permutation"),
            },
            RowOp::Open | RowOp::Reveal { .. } => planes.iter().copied().cloned().collect(),
            RowOp::Pick { offset } => trefoil_bits::gather(planes, places(controls[0]), *offset),
            // It is the commonest rule, and this way saves a copy of the list.
            RowOp::Steer(Steer::Advance { by }) => {
                vec![trefoil_bits::advance(controls[0], &controls[1..], *by as u32)]
            }
            RowOp::Steer(steer) => vec![list(&steer.apply(chunk, controls)?)],
        })
    }

    /// Whether some party learns bits by it, so that all it depends on must be verified first.
    pub fn opens(&self) -> bool {
        matches!(self, RowOp::Open | RowOp::Reveal { .. })
    }

    /// Whether it takes the seeds of its job. The passes of a stored move have their own.
    pub fn needs_seeds(&self) -> bool {
        matches!(
            self,
            RowOp::Permute(Pass { source: Source::Job(_), .. })
                | RowOp::ByPair { rule: PairRule::Seed { .. }, .. }
        )
    }

    /// The length of each result, for controls and then planes of these lengths.
    pub fn result_len(&self, lens: &[usize]) -> usize {
        match self {
            RowOp::Permute(pass) => pass.result_len(),
            RowOp::Open | RowOp::Reveal { .. } => lens[0],
            RowOp::ByPair { rule, .. } => rule.result_len(),
            RowOp::Pick { .. } => lens[0] / PLACE_BITS,
            RowOp::Steer(steer) => steer.places(lens) * PLACE_BITS,
        }
    }

    /// The bits that a party sends for results of so many, on average and proofs aside.
    pub(crate) fn sent_bits(&self, bits: usize) -> usize {
        match self {
            RowOp::Permute(_) | RowOp::Reveal { .. } => 2 * bits / 3,
            RowOp::Open => bits,
            RowOp::Pick { .. } | RowOp::Steer(_) | RowOp::ByPair { .. } => 0,
        }
    }

    pub(crate) fn flights(&self) -> u32 {
        match self {
            RowOp::Permute(_) => Pass::FLIGHTS,
            RowOp::Open | RowOp::Reveal { .. } => RowOp::OPENING_FLIGHTS,
            RowOp::Pick { .. } | RowOp::Steer(_) | RowOp::ByPair { .. } => 0,
        }
    }

    /// A node's operands as its controls, and its plane if it has one.
    pub(crate) fn split<'a>(&self, operands: &'a [Wire]) -> (&'a [Wire], &'a [Wire]) {
        operands
            .split_at(operands.len() - usize::from(!matches!(self, RowOp::Steer(_) | RowOp::ByPair { .. })))
    }
}

impl Circuit {
    /// **Tells every party these bits**, once all that they depend on is verified.
    ///
    /// The caller must show that they tell nothing. See `docs/shuffle.md` for what is known to.
    pub fn open(&mut self, shape: Shape, wire: Wire) -> Wire {
        self.on_rows(RowOp::Open, &[], shape, &[wire])[0]
    }

    /// In each chunk, the rows of `wires` at the places that `list` has, plus `offset`. Free.
    pub fn pick(&mut self, list: (Wire, Shape), offset: usize, shape: Shape, wires: &[Wire]) -> Vec<Wire> {
        let offset = offset.try_into().expect("a chunk has fewer than 2^32 rows");
        self.on_rows(RowOp::Pick { offset }, &[list], shape, wires)
    }

    /// A list, and its shape. Free.
    pub fn steer(&mut self, steer: Steer, controls: &[(Wire, Shape)]) -> (Wire, Shape) {
        let lens: Vec<usize> = controls.iter().map(|control| control.1.len).collect();
        let (op, operands) = (RowOp::Steer(steer), self.controls(controls));
        let shape = controls[0].1.with_len(op.result_len(&lens));
        (self.add(Op::Rows(Arc::new(op)), operands.into(), shape), shape)
    }

    /// Makes a node for each wire, so that those that nothing reads are dropped. The others run as one step.
    fn on_rows(&mut self, op: RowOp, controls: &[(Wire, Shape)], shape: Shape, wires: &[Wire]) -> Vec<Wire> {
        let controls =
            Vec::from_iter(self.controls(controls).into_iter().zip(controls.iter().map(|it| it.1)));
        self.on_rows_under(op, &controls, shape, wires)
    }

    /// The same under any `controls` that are nodes of their own.
    fn on_rows_under(
        &mut self,
        op: RowOp,
        controls: &[(Wire, Shape)],
        shape: Shape,
        wires: &[Wire],
    ) -> Vec<Wire> {
        let lens: Vec<usize> = controls.iter().map(|control| control.1.len).chain([shape.len]).collect();
        let (to, op) = (shape.with_len(op.result_len(&lens)), Arc::new(op));
        let wires: Vec<Wire> = wires.iter().map(|&wire| self.materialise(wire, shape)).collect();
        let node =
            |wire| self.add(Op::Rows(op.clone()), controls.iter().map(|it| it.0).chain([wire]).collect(), to);
        wires.into_iter().map(node).collect()
    }

    fn controls(&mut self, controls: &[(Wire, Shape)]) -> Vec<Wire> {
        assert!(controls.iter().all(|control| self.is_open(control.0)), "a secret cannot steer");
        controls.iter().map(|&(wire, shape)| self.materialise(wire, shape)).collect()
    }

    /// Whether every party will know the wire's bits when the circuit runs.
    fn is_open(&self, wire: Wire) -> bool {
        let definition = &self.nodes[wire.node()].definition;
        let has_open_operands = || definition.operands.iter().all(|&operand| self.is_open(operand));
        match &definition.op {
            Op::Public(_) => true,
            Op::Rows(op) => match **op {
                RowOp::Open | RowOp::Steer(_) => true,
                RowOp::Pick { .. } => has_open_operands(),
                RowOp::Permute(_) | RowOp::Reveal { .. } | RowOp::ByPair { .. } => false,
            },
            Op::Linear(Linear::Xor | Linear::Not | Linear::Slice { .. } | Linear::Concat) | Op::Route(_) => {
                has_open_operands()
            }
            _ => false,
        }
    }

    /// The operation and the controls of a node, if it works on rows. Nodes that agree in them can share a step.
    pub(crate) fn batch_of(&self, node: usize) -> Option<(&Arc<RowOp>, &[Wire], Option<Shape>)> {
        let definition = &self.nodes.get(node)?.definition;
        let Op::Rows(op) = &definition.op else { return None };
        let (controls, plane) = op.split(&definition.operands);
        Some((op, controls, plane.first().and_then(|&plane| self.shape(plane))))
    }
}
