//! From a program's steps to a tape's instructions: what is sent together, and when each proof takes each flight.

use std::collections::VecDeque;
use std::mem::take;
use std::sync::Arc;

use smallvec::SmallVec;
use trefoil_bits::kernels::PAGE_BITS;
use trefoil_bits::{Line, Plane};
use trefoil_gates::rows::RowOp;
use trefoil_gates::{Linear, Program, RowStep, Slot, Step};

use super::{Cost, Instruction, OnRows, Operand, Operands, Value};
use crate::gate::is_packed;
use crate::link::MESSAGE_BITS;
use crate::proof::{OpenSegment, Plan, Segment};
use crate::session::SETUP_BYTES;

/// A round waits while it and the proofs would hold so many pages of products more than the largest round has.
/// That bounds the arena.
const BACKLOG_PAGES: usize = 4096;

/// A tape whose values have no places yet.
#[derive(Default)]
pub(super) struct Draft {
    pub instructions: Vec<Instruction>,
    pub operands: Vec<Operand>,
    pub values: Vec<Life>,
    pub outputs: Vec<Value>,
    /// Of memory it has only what the proofs work in.
    pub cost: Cost,
}

/// What the layout needs to know of a value.
#[derive(Clone, Copy, Default)]
pub(super) struct Life {
    pub len: usize,
    /// If it is a part of another value, that one and the line at which it begins.
    pub within: Option<(Value, u32)>,
    /// The last instruction that needs it, or any part of it.
    pub last_use: u32,
    /// Every party knows it, so its two shares are one plane.
    pub is_public: bool,
    /// It is wanted as a [`Plane`]: it leaves the attempt, or its rows are moved.
    pub is_apart: bool,
}

/// Where the result of a program's gate will be.
enum Pending {
    Alone(Value),
    /// In the XOR of the next `products` pieces of the round's packed gate.
    Packed {
        len: usize,
        products: usize,
    },
}

#[derive(Default)]
struct Lowering {
    draft: Draft,
    /// The value in each of the program's slots.
    slots: Vec<Value>,
    /// Of the present round: its results, each side of its short products, its messages, and the gates of the next one.
    pending: Vec<Pending>,
    short: [Vec<Operand>; 2],
    sent: Vec<Operands>,
    unsent: Vec<Operand>,
    unsent_bits: usize,
    /// For each later round, the pages that proofs may have left to read when it begins.
    backlogs: std::vec::IntoIter<usize>,
    open: OpenSegment,
    /// The proofs under way, oldest first, each with the number of steps that it has taken.
    proving: VecDeque<(Arc<Segment>, u32)>,
}

pub(super) fn lower(program: &Program) -> Draft {
    let (slots, backlogs) = (vec![Value(u32::MAX); program.slots()], backlogs(program).into_iter());
    let mut lowering = Lowering { slots, backlogs, ..Lowering::default() };
    program.steps().iter().for_each(|step| lowering.step(step));
    let outputs = lowering.apart(program.outputs());
    // With no gates there is still the peers' word that they ran the same attempt.
    let proof_flights = lowering.finish_proofs().max(1);

    let mut draft = lowering.draft;
    outputs.iter().for_each(|&output| draft.keep(output));
    let bytes = 2 * SETUP_BYTES + draft.cost.bytes + draft.cost.proof_bytes;
    Draft { outputs, cost: Cost { bytes, proof_flights, ..draft.cost }, ..draft }
}

fn backlogs(program: &Program) -> Vec<usize> {
    let products = |step: &Step| {
        if let Step::Multiply { factors, len, .. } = step { factors.len() / 2 * len } else { 0 }
    };
    let rounds = program.steps().split(|step| matches!(step, Step::FinishRound { .. }));
    let pages: Vec<usize> =
        rounds.map(|steps| steps.iter().map(products).sum::<usize>() / PAGE_BITS).collect();
    let most = BACKLOG_PAGES + pages.iter().max().unwrap_or(&0);
    pages[1..].iter().map(|own| most - own).collect()
}

impl Draft {
    fn life(&self, value: Value) -> &Life {
        &self.values[value.index()]
    }

    /// A value that the next instruction makes.
    fn value(&mut self, len: usize, is_public: bool) -> Value {
        self.values.push(Life {
            len,
            is_public,
            last_use: narrow(self.instructions.len()),
            ..Life::default()
        });
        Value(narrow(self.values.len() - 1))
    }

    /// The next instruction needs `value`.
    fn keep(&mut self, value: Value) {
        let whole = self.life(value).within.map_or(value, |(whole, _)| whole);
        self.values[whole.index()].last_use = narrow(self.instructions.len());
    }

    /// Those of the next instruction.
    fn operands(&mut self, operands: &[Operand]) -> Operands {
        operands.iter().for_each(|&(value, _)| self.keep(value));
        self.operands.extend(operands);
        Operands([self.operands.len() - operands.len(), self.operands.len()].map(narrow))
    }

    fn linear(&mut self, op: Linear, operands: &[Operand]) -> Value {
        let (first, _) = operands[0];
        let (whole, first_line) = self.life(first).within.unwrap_or((first, 0));
        match op {
            Linear::After => first,
            Linear::Slice { len, .. } if len == self.life(first).len => first,
            Linear::Slice { start, len } if Plane::is_sliced_in_place(self.life(whole).len, start, len) => {
                let part = self.value(len, self.life(whole).is_public);
                self.values[part.index()].within = Some((whole, first_line + narrow(start / Line::BITS)));
                part
            }
            _ => {
                let lens: SmallVec<[_; 8]> =
                    operands.iter().map(|&(value, _)| self.life(value).len).collect();
                let is_public = operands.iter().all(|&(value, _)| self.life(value).is_public);
                let (to, from) = (self.value(op.result_len(&lens), is_public), self.operands(operands));
                self.instructions.push(Instruction::Linear { to, op, from });
                to
            }
        }
    }

    fn pack(&mut self, factors: &[Operand]) -> Operand {
        let len = factors.iter().map(|&(value, _)| self.life(value).len).sum();
        let (to, from) = (self.value(len, false), self.operands(factors));
        self.instructions.push(Instruction::Pack { to, from });
        (to, false)
    }
}

impl Lowering {
    fn step(&mut self, step: &Step) {
        let (draft, slots) = (&mut self.draft, &mut self.slots);
        match *step {
            Step::Input { to: slot, index, len } => {
                let to = draft.value(len, false);
                draft.instructions.push(Instruction::Input { to, index });
                slots[slot as usize] = to;
            }
            Step::Public { to: slot, ref pattern, len } => {
                let to = draft.value(len, true);
                draft.instructions.push(Instruction::Public { to, pattern: Box::new(pattern.clone()) });
                slots[slot as usize] = to;
            }
            Step::Linear { to, op, ref from } => {
                let operands: SmallVec<[_; 8]> =
                    from.iter().map(|&slot| (slots[slot as usize], false)).collect();
                slots[to as usize] = draft.linear(op, &operands);
            }
            Step::Multiply { ref factors, len, .. } => {
                let factors = factors.iter().map(|&(slot, is_flipped)| (slots[slot as usize], is_flipped));
                let factors: SmallVec<[_; 8]> = factors.collect();
                self.multiply(len, &factors);
            }
            Step::FinishRound { ref to } => self.finish_round(to),
            Step::Rows(ref step) => self.on_rows(step),
        }
    }

    fn multiply(&mut self, len: usize, factors: &[Operand]) {
        let pending = if is_packed(len) {
            factors.iter().enumerate().for_each(|(at, &factor)| self.short[at % 2].push(factor));
            Pending::Packed { len, products: factors.len() / 2 }
        } else {
            Pending::Alone(self.gate(factors))
        };
        self.pending.push(pending);
    }

    fn gate(&mut self, factors: &[Operand]) -> Value {
        let len = self.draft.life(factors[0].0).len;
        assert!(factors.iter().all(|&(factor, _)| self.draft.life(factor).len == len));
        let (to, from) = (self.draft.value(len, false), self.draft.operands(factors));
        self.draft.instructions.push(Instruction::Gate { to, from });
        self.draft.cost.bytes += len.div_ceil(8) as u64;
        self.open.push(to, len, factors);
        self.unsent.push((to, false));
        self.unsent_bits += len;
        if self.unsent_bits >= MESSAGE_BITS {
            self.send();
        }
        to
    }

    fn send(&mut self) {
        if !self.unsent.is_empty() {
            let gates = self.draft.operands(&self.unsent);
            self.draft.instructions.push(Instruction::Send(gates));
            self.sent.push(gates);
            self.unsent.clear();
            self.unsent_bits = 0;
        }
    }

    /// The proofs take their steps while the round's messages are on their way.
    fn finish_round(&mut self, slots: &[Slot]) {
        let packed = (!self.short[0].is_empty()).then(|| {
            let factors = take(&mut self.short).map(|side| self.draft.pack(&side));
            self.gate(&factors)
        });
        self.send();
        self.fly();
        for gates in take(&mut self.sent) {
            gates.range().for_each(|at| self.draft.keep(self.draft.operands[at].0));
            self.draft.instructions.push(Instruction::Receive(gates));
        }
        if self.open.ends_with_round() {
            self.close();
        }
        let backlog = self.backlogs.next().expect("some steps, or none, follow each round");
        while self.unread().map(|segment| segment.plan.pages).sum::<usize>() > backlog {
            self.fly();
        }
        let mut end = 0;
        for (pending, &slot) in take(&mut self.pending).into_iter().zip(slots) {
            self.slots[slot as usize] = match pending {
                Pending::Alone(result) => result,
                Pending::Packed { len, products } => {
                    end += len * products;
                    self.unpack(
                        packed.expect("there are short products"),
                        end - len * products,
                        len,
                        products,
                    )
                }
            };
        }
    }

    fn unpack(&mut self, packed: Value, start: usize, len: usize, products: usize) -> Value {
        let slices = (0..products).map(|piece| Linear::Slice { start: start + piece * len, len });
        let pieces: SmallVec<[_; 8]> =
            slices.map(|op| (self.draft.linear(op, &[(packed, false)]), false)).collect();
        if let [(only, _)] = pieces[..] { only } else { self.draft.linear(Linear::Xor, &pieces) }
    }

    fn close(&mut self) {
        let Some(segment) = take(&mut self.open).close().map(Arc::new) else { return };
        self.draft.instructions.push(Instruction::Close(segment.clone()));
        let cost = &mut self.draft.cost;
        cost.proofs += 1;
        cost.proof_bytes += segment.plan.bytes();
        self.proving.push_back((segment, 0));
        let memory_bytes = self.proving.iter().map(|(segment, _)| segment.plan.memory_bytes()).sum();
        cost.peak_memory_bytes = cost.peak_memory_bytes.max(memory_bytes);
    }

    /// The segments whose proofs have a pass over the gates to come.
    fn unread(&self) -> impl Iterator<Item = &Arc<Segment>> {
        self.proving.iter().filter(|(_, steps)| *steps < Plan::READING_STEPS).map(|(segment, _)| segment)
    }

    /// One flight, in which every proof takes a step.
    fn fly(&mut self) {
        self.draft.cost.rounds += 1;
        for (segment, steps) in &mut self.proving {
            *steps += 1;
            if *steps == Plan::READING_STEPS {
                segment.values().for_each(|value| self.draft.keep(value));
            }
        }
        self.draft.instructions.push(Instruction::Prove);
        self.proving.retain(|(_, steps)| *steps <= Plan::FLIGHTS);
    }

    /// The next instruction, or the end of the attempt, waits for all proofs. Returns the flights of that.
    fn finish_proofs(&mut self) -> u32 {
        self.close();
        let unread: Vec<Value> = self.unread().flat_map(|segment| segment.values()).collect();
        unread.into_iter().for_each(|value| self.draft.keep(value));
        take(&mut self.proving).back().map_or(0, |(_, steps)| Plan::FLIGHTS - steps)
    }

    fn on_rows(&mut self, RowStep { op, controls, planes, to: slots, len, .. }: &RowStep) {
        let (controls, planes) = (self.apart(controls), self.apart(planes));
        if **op == RowOp::Open {
            self.draft.cost.rounds += self.finish_proofs();
        }
        let draft = &mut self.draft;
        let lens: Vec<usize> = controls.iter().chain(&planes).map(|&value| draft.life(value).len).collect();
        let cost = crate::rows::cost(op, &lens, planes.len());
        draft.cost.bytes += cost.bytes;
        draft.cost.proof_bytes += cost.proof_bytes;
        draft.cost.rounds += cost.rounds;

        controls.iter().chain(&planes).for_each(|&value| draft.keep(value));
        let is_public = matches!(**op, RowOp::Open | RowOp::Steer(_));
        let to: Vec<Value> = slots.iter().map(|_| draft.value(*len, is_public)).collect();
        slots.iter().zip(&to).for_each(|(&slot, &value)| self.slots[slot as usize] = value);
        let rows =
            OnRows { op: op.clone(), controls, planes, to, memory_bytes: cost.peak_memory_bytes as usize };
        draft.instructions.push(Instruction::Rows(Box::new(rows)));
    }

    /// The values in `slots`, each in planes of its own.
    fn apart(&mut self, slots: &[Slot]) -> Vec<Value> {
        let apart = |&slot: &Slot| {
            let value = &mut self.slots[slot as usize];
            if self.draft.life(*value).within.is_some() {
                *value = self.draft.linear(Linear::Xor, &[(*value, false)]);
            }
            self.draft.values[value.index()].is_apart = true;
            *value
        };
        slots.iter().map(apart).collect()
    }
}

fn narrow(count: usize) -> u32 {
    count.try_into().expect("no plan is so large")
}
