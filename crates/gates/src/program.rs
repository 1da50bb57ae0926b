//! What one task does.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::rows::RowOp;
use crate::{Label, Linear, Pattern};

/// A value's name in a program. Each is written once.
pub type Slot = u32;

/// One step of a [`Program`]. Lengths are in bits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Step {
    /// Takes the stage's input number `index`. Each is taken once, in order.
    Input { to: Slot, index: usize, len: usize },
    /// Bits that everyone knows. Every share must equal them: see [`Linear`].
    Public { to: Slot, pattern: Pattern, len: usize },
    /// An operation that needs no message.
    Linear { to: Slot, op: Linear, from: SmallVec<[Slot; 4]> },
    /// Adds a gate to the present round: the XOR of the products of each two factors, which may be complemented.
    Multiply { factors: SmallVec<[(Slot, bool); 2]>, len: usize, label: Label },
    /// Ends the round, and names its gates' results in order. A joined round shares the flight of the one before it.
    FinishRound { to: Vec<Slot>, is_joined: bool },
    /// It comes between rounds only.
    Rows(Box<RowStep>),
}

/// An operation on whole rows of a chunk, each of whose results has `len` bits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RowStep {
    pub op: Arc<RowOp>,
    pub controls: Vec<Slot>,
    pub planes: Vec<Slot>,
    pub to: Vec<Slot>,
    pub len: usize,
    pub label: Label,
}

impl Step {
    pub(crate) fn reads(&self) -> SmallVec<[Slot; 4]> {
        match self {
            Step::Linear { from, .. } => from.clone(),
            Step::Multiply { factors, .. } => factors.iter().map(|factor| factor.0).collect(),
            Step::Rows(step) => step.controls.iter().chain(&step.planes).copied().collect(),
            _ => SmallVec::new(),
        }
    }

    pub(crate) fn writes(&self) -> &[Slot] {
        match self {
            Step::Input { to, .. } | Step::Public { to, .. } | Step::Linear { to, .. } => {
                std::slice::from_ref(to)
            }
            Step::FinishRound { to, .. } => to,
            Step::Rows(step) => &step.to,
            Step::Multiply { .. } => &[],
        }
    }
}

/// Moves each step that takes a few bits from a long value to just behind that value, which then need not wait.
fn with_short_results_first(steps: Vec<Step>, lens: &[usize]) -> Vec<Step> {
    const LEAST_RATIO: usize = 64;
    // For each slot, the place of the step that writes it or that this step now follows.
    let mut places = vec![0; lens.len()];
    let mut order = Vec::with_capacity(steps.len());
    for (own, step) in steps.iter().enumerate() {
        let place = match step {
            Step::Linear { to, from, .. }
                if from.len() == 1 && lens[*to as usize] * LEAST_RATIO <= lens[from[0] as usize] =>
            {
                places[from[0] as usize]
            }
            _ => own,
        };
        step.writes().iter().for_each(|&slot| places[slot as usize] = place);
        order.push((place, own));
    }
    order.sort();
    let mut steps: Vec<_> = steps.into_iter().map(Some).collect();
    order.into_iter().filter_map(|(_, own)| steps[own].take()).collect()
}

/// The steps of one stage, the same for each of its chunks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Program {
    steps: Vec<Step>,
    slots: usize,
    outputs: Vec<Slot>,
    input_lens: Vec<usize>,
    output_lens: Vec<usize>,
}

impl Program {
    /// With its tape, which takes about as much for each step.
    pub(crate) fn memory_bytes(&self) -> usize {
        let on_heap = |step: &Step| match step {
            Step::Public {
                pattern: Pattern::EachChunk(bits) | Pattern::PerChunk(bits) | Pattern::Rows(bits),
                ..
            } => bits.len() / 8,
            Step::Linear { from, .. } if from.spilled() => size_of_val(&from[..]),
            Step::Multiply { factors, .. } if factors.spilled() => size_of_val(&factors[..]),
            Step::FinishRound { to, .. } => size_of_val(&to[..]),
            Step::Rows(step) => size_of::<RowStep>() + 2 * size_of_val(&step.planes[..]),
            _ => 0,
        };
        self.steps.iter().map(|step| 2 * size_of::<Step>() + on_heap(step)).sum()
    }

    /// Slot `i` has `lens[i]` bits.
    pub(crate) fn new(steps: Vec<Step>, lens: &[usize], outputs: Vec<Slot>) -> Program {
        let steps = with_short_results_first(steps, lens);
        let input_len = |step: &Step| if let Step::Input { len, .. } = *step { Some(len) } else { None };
        let input_lens = steps.iter().filter_map(input_len).collect();
        let output_lens = outputs.iter().map(|&slot| lens[slot as usize]).collect();
        Program { steps, slots: lens.len(), outputs, input_lens, output_lens }
    }

    /// Joins the round that ends with this step to the one before it.
    pub(crate) fn join_round(&mut self, step: usize) {
        let Step::FinishRound { is_joined, .. } = &mut self.steps[step] else {
            unreachable!("it ends a round")
        };
        *is_joined = true;
    }

    /// The steps, in order.
    pub fn steps(&self) -> &[Step] {
        &self.steps
    }

    /// All slots are below this.
    pub fn slots(&self) -> usize {
        self.slots
    }

    /// The slots that the task hands on.
    pub fn outputs(&self) -> &[Slot] {
        &self.outputs
    }

    /// For each slot, from the step that writes it to the last that reads it. An output lives beyond the last step.
    pub(crate) fn lives(&self) -> Vec<Range<usize>> {
        let mut lives = vec![0..0; self.slots];
        for (at, step) in self.steps.iter().enumerate() {
            step.reads().iter().for_each(|&slot| lives[slot as usize].end = at);
            step.writes().iter().for_each(|&slot| lives[slot as usize] = at..at);
        }
        self.outputs.iter().for_each(|&slot| lives[slot as usize].end = self.steps.len());
        lives
    }

    /// The length of each slot's value, in bits.
    pub(crate) fn slot_lens(&self) -> Vec<usize> {
        let (mut lens, mut queued) = (vec![0; self.slots], Vec::new());
        for step in &self.steps {
            match step {
                Step::Input { to, len, .. } | Step::Public { to, len, .. } => lens[*to as usize] = *len,
                Step::Linear { to, op, from } => {
                    let operands: SmallVec<[_; 4]> = from.iter().map(|&slot| lens[slot as usize]).collect();
                    lens[*to as usize] = op.result_len(&operands);
                }
                Step::Multiply { len, .. } => queued.push(*len),
                Step::FinishRound { to, .. } => {
                    to.iter().zip(queued.drain(..)).for_each(|(&slot, len)| lens[slot as usize] = len);
                }
                Step::Rows(step) => step.to.iter().for_each(|&slot| lens[slot as usize] = step.len),
            }
        }
        lens
    }

    /// The length of each input, in bits.
    pub fn input_lens(&self) -> &[usize] {
        &self.input_lens
    }

    /// The length of each output, in bits.
    pub fn output_lens(&self) -> &[usize] {
        &self.output_lens
    }

    /// The number of rounds of gates, joined or not, and about the flights of the operations on rows.
    pub fn rounds(&self) -> usize {
        let rounds = self.steps.iter().filter(|step| matches!(step, Step::FinishRound { .. })).count();
        rounds + self.row_ops().map(|op| op.flights() as usize).sum::<usize>()
    }

    /// Each operation on rows.
    pub fn row_ops(&self) -> impl Iterator<Item = &RowOp> {
        self.steps.iter().filter_map(|step| if let Step::Rows(step) = step { Some(&*step.op) } else { None })
    }

    /// The rows and the planes of each pass of a shuffle.
    pub fn passes(&self) -> impl Iterator<Item = (usize, usize)> {
        self.steps.iter().filter_map(|step| match step {
            Step::Rows(step) if matches!(*step.op, RowOp::Permute(_)) => Some((step.len, step.to.len())),
            _ => None,
        })
    }

    /// For each output, whether a pass has just made it. Two of its three shares are then key streams.
    pub fn moved_outputs(&self) -> Vec<bool> {
        let mut is_moved = vec![false; self.slots];
        for step in &self.steps {
            if matches!(step, Step::Rows(step) if matches!(*step.op, RowOp::Permute(_))) {
                step.writes().iter().for_each(|&slot| is_moved[slot as usize] = true);
            }
        }
        self.outputs.iter().map(|&slot| is_moved[slot as usize]).collect()
    }

    /// The bits that each party sends for gates, in one chunk.
    pub fn gates(&self) -> u64 {
        self.multiplications().map(|(_, len, _)| len as u64).sum()
    }

    /// The products that each party proves, in one chunk.
    pub fn products(&self) -> u64 {
        self.multiplications().map(|(_, len, products)| (len * products) as u64).sum()
    }

    /// Each gate: who asked for it, its length, and its number of products.
    /// An operation on rows counts as a gate for each bit that it sends.
    pub fn multiplications(&self) -> impl Iterator<Item = (Label, usize, usize)> {
        self.steps.iter().filter_map(|step| match step {
            Step::Multiply { factors, len, label } => Some((*label, *len, factors.len() / 2)),
            Step::Rows(step) => Some((step.label, step.op.sent_bits(step.to.len() * step.len), 1)),
            _ => None,
        })
    }
}
