//! What one task does, and the interface that it runs on.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use trefoil_bits::Plane;

use crate::rows::RowOp;
use crate::{Label, Linear, Pattern};

/// An operand of a product: `value`, or its complement.
pub struct Factor<'a, V> {
    /// The bits.
    pub value: &'a V,
    /// Whether to take their complement.
    pub inverted: bool,
    /// Factors of one run that have the same name have the same `value`.
    pub name: u32,
}

/// The gate interface.
pub trait Gates {
    /// A vector of bits, in whatever form this implementation keeps them.
    type Value: Clone;
    /// Why a round can fail.
    type Error;

    /// Bits that everyone knows. Every share must equal them: see [`Linear`].
    fn public(&mut self, plane: Plane) -> Self::Value;

    /// An operation that needs no message.
    fn linear(&mut self, op: Linear, operands: &[&Self::Value]) -> Self::Value;

    /// Adds one gate to the present round: the XOR of one or more products of equal length.
    fn multiply(&mut self, products: &[[Factor<'_, Self::Value>; 2]]) -> Result<(), Self::Error>;

    /// Ends the round, and returns its gates' results in the order of the calls to `multiply`.
    fn finish_round(&mut self) -> Result<Vec<Self::Value>, Self::Error>;

    /// An operation on whole rows of a chunk. It is asked for between rounds only.
    fn on_rows(
        &mut self,
        op: &RowOp,
        chunk: usize,
        controls: &[&Self::Value],
        planes: &[&Self::Value],
    ) -> Result<Vec<Self::Value>, Self::Error>;
}

/// A value's place in a running program. Each is written once.
pub(crate) type Slot = u32;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Step {
    Input { to: Slot, index: usize },
    Public { to: Slot, pattern: Pattern, len: usize },
    Linear { to: Slot, op: Linear, from: SmallVec<[Slot; 4]> },
    Multiply { factors: SmallVec<[(Slot, bool); 2]>, len: usize, label: Label },
    FinishRound { to: Vec<Slot> },
    Rows(Box<RowStep>),
    Release(Slot),
}

/// A call of [`Gates::on_rows`], each of whose results has `len` bits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RowStep {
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
            Step::FinishRound { to } => to,
            Step::Rows(step) => &step.to,
            Step::Multiply { .. } | Step::Release(_) => &[],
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
    peak_bits: usize,
}

impl Program {
    pub(crate) fn memory_bytes(&self) -> usize {
        let on_heap = |step: &Step| match step {
            Step::Public {
                pattern: Pattern::EachChunk(bits) | Pattern::PerChunk(bits) | Pattern::Rows(bits),
                ..
            } => bits.len() / 8,
            Step::Linear { from, .. } if from.spilled() => size_of_val(&from[..]),
            Step::Multiply { factors, .. } if factors.spilled() => size_of_val(&factors[..]),
            Step::FinishRound { to } => size_of_val(&to[..]),
            Step::Rows(step) => size_of::<RowStep>() + 2 * size_of_val(&step.planes[..]),
            _ => 0,
        };
        self.steps.iter().map(|step| size_of::<Step>() + on_heap(step)).sum()
    }

    /// Adds to `steps` the release of each value after its last use. Slot `i` has `lens[i]` bits.
    pub(crate) fn new(steps: Vec<Step>, lens: &[usize], outputs: Vec<Slot>) -> Program {
        let steps = with_short_results_first(steps, lens);
        let mut needed_later = vec![false; lens.len()];
        outputs.iter().for_each(|&slot| needed_later[slot as usize] = true);
        let mut all = Vec::with_capacity(steps.len() + lens.len());
        for step in steps.into_iter().rev() {
            for slot in step.reads() {
                if !std::mem::replace(&mut needed_later[slot as usize], true) {
                    all.push(Step::Release(slot));
                }
            }
            all.push(step);
        }
        all.reverse();

        let (mut live_bits, mut peak_bits, mut input_lens) = (0, 0, Vec::new());
        for step in &all {
            match *step {
                Step::Release(slot) => live_bits -= lens[slot as usize],
                // A gate's result takes room from the moment that it is queued.
                Step::Multiply { len, .. } => live_bits += len,
                Step::FinishRound { .. } => {}
                Step::Rows(ref step) => live_bits += step.to.len() * step.len,
                _ => live_bits += lens[step.writes()[0] as usize],
            }
            if let Step::Input { to, .. } = *step {
                input_lens.push(lens[to as usize]);
            }
            peak_bits = peak_bits.max(live_bits);
        }
        let output_lens = outputs.iter().map(|&slot| lens[slot as usize]).collect();
        Program { steps: all, slots: lens.len(), outputs, input_lens, output_lens, peak_bits }
    }

    /// Runs the program on one chunk, and returns its outputs.
    ///
    /// `input` is asked for each of the stage's inputs once, in order, when it is first needed.
    pub fn run<G: Gates, E: From<G::Error>>(
        &self,
        gates: &mut G,
        chunk: usize,
        mut input: impl FnMut(usize) -> Result<G::Value, E>,
    ) -> Result<Vec<G::Value>, E> {
        let mut slots: Vec<Option<G::Value>> = vec![None; self.slots];
        for step in &self.steps {
            let read =
                |slot: Slot| slots[slot as usize].as_ref().expect("a slot is written before it is read");
            match step {
                Step::Input { to, index } => slots[*to as usize] = Some(input(*index)?),
                Step::Public { to, pattern, len } => {
                    slots[*to as usize] = Some(gates.public(pattern.plane(chunk, *len)));
                }
                Step::Linear { to, op, from } => {
                    let result =
                        gates.linear(*op, &from.iter().copied().map(read).collect::<SmallVec<[_; 4]>>());
                    slots[*to as usize] = Some(result);
                }
                Step::Multiply { factors, .. } => {
                    let factor = |(slot, inverted)| Factor { value: read(slot), inverted, name: slot };
                    let products = factors.as_chunks().0.iter().map(|pair| pair.map(factor));
                    gates.multiply(&products.collect::<SmallVec<[_; 2]>>())?;
                }
                Step::FinishRound { to } => {
                    for (&slot, result) in to.iter().zip(gates.finish_round()?) {
                        slots[slot as usize] = Some(result);
                    }
                }
                Step::Rows(step) => {
                    let [controls, planes] = [&step.controls, &step.planes]
                        .map(|from| from.iter().copied().map(read).collect::<Vec<_>>());
                    for (&slot, result) in
                        step.to.iter().zip(gates.on_rows(&step.op, chunk, &controls, &planes)?)
                    {
                        slots[slot as usize] = Some(result);
                    }
                }
                Step::Release(slot) => slots[*slot as usize] = None,
            }
        }
        Ok(self.outputs.iter().map(|&slot| slots[slot as usize].clone().expect("outputs are kept")).collect())
    }

    pub(crate) fn steps(&self) -> &[Step] {
        &self.steps
    }

    pub(crate) fn outputs(&self) -> &[Slot] {
        &self.outputs
    }

    /// The length of each slot's value, in bits.
    pub(crate) fn slot_lens(&self) -> Vec<usize> {
        let (mut lens, mut queued) = (vec![0; self.slots], Vec::new());
        for step in &self.steps {
            match step {
                Step::Input { to, index } => lens[*to as usize] = self.input_lens[*index],
                Step::Public { to, len, .. } => lens[*to as usize] = *len,
                Step::Linear { to, op, from } => {
                    let operands: SmallVec<[_; 4]> = from.iter().map(|&slot| lens[slot as usize]).collect();
                    lens[*to as usize] = op.result_len(&operands);
                }
                Step::Multiply { len, .. } => queued.push(*len),
                Step::FinishRound { to } => {
                    to.iter().zip(queued.drain(..)).for_each(|(&slot, len)| lens[slot as usize] = len);
                }
                Step::Rows(step) => step.to.iter().for_each(|&slot| lens[slot as usize] = step.len),
                Step::Release(_) => {}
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

    /// The most bits that are alive at once. A party holds two shares of each.
    pub fn peak_bits(&self) -> usize {
        self.peak_bits
    }

    /// The number of rounds of gates, and about the flights of the operations on rows.
    pub fn rounds(&self) -> usize {
        let rounds = self.steps.iter().filter(|step| matches!(step, Step::FinishRound { .. })).count();
        rounds + self.row_ops().map(|op| op.flights() as usize).sum::<usize>()
    }

    /// Each call of [`Gates::on_rows`].
    pub fn row_ops(&self) -> impl Iterator<Item = &RowOp> {
        self.steps.iter().filter_map(|step| if let Step::Rows(step) = step { Some(&*step.op) } else { None })
    }

    /// The bits that each party sends for gates, in one chunk.
    pub fn gates(&self) -> u64 {
        self.multiplications().map(|(_, len, _)| len as u64).sum()
    }

    /// The products that each party proves, in one chunk.
    pub fn products(&self) -> u64 {
        self.multiplications().map(|(_, len, products)| (len * products) as u64).sum()
    }

    /// Each call of [`Gates::multiply`]: who asked for it, its length, and its number of products.
    /// An operation on rows counts as a gate for each bit that it sends.
    pub fn multiplications(&self) -> impl Iterator<Item = (Label, usize, usize)> {
        self.steps.iter().filter_map(|step| match step {
            Step::Multiply { factors, len, label } => Some((*label, *len, factors.len() / 2)),
            Step::Rows(step) => Some((step.label, step.op.sent_bits(step.to.len() * step.len), 1)),
            _ => None,
        })
    }
}
