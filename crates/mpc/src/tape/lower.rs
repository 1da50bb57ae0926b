//! From a program's steps to a tape's instructions: what is sent together, and when each proof takes each flight.

use std::collections::VecDeque;
use std::mem::take;
use std::sync::Arc;

use smallvec::SmallVec;
use trefoil_bits::kernels::PAGE_BITS;
use trefoil_gates::rows::RowOp;
use trefoil_gates::{Linear, Program, RowStep, Slot, Step};

use super::draft::Draft;
use super::{Cost, Instruction, OnRows, Operand, Operands, Value};
use crate::gate::is_packed;
use crate::joined::VOUCHER_BYTES;
use crate::link::MESSAGE_BITS;
use crate::proof::{OpenSegment, Plan, Segment};
use crate::session::SETUP_BYTES;

/// A round waits while it and the proofs would hold so many pages of products more than the largest round has.
/// That bounds the arena.
const BACKLOG_PAGES: usize = 4096;

/// A move waits while the proofs of earlier ones would hold so much. Moves of such wide rows take far longer than a flight.
const BACKLOG_MOVED_BYTES: u64 = 32 << 20;

/// A proof that is under way.
struct Proving {
    /// `None` for those of a move.
    segment: Option<Arc<Segment>>,
    memory_bytes: u64,
    /// The steps that it has taken.
    steps: u32,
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

struct Round {
    /// The pages that proofs may have left to read when it begins.
    backlog: usize,
    /// If it is joined, its products.
    joined_len: Option<usize>,
}

/// For the factors of a joined round.
struct Masks {
    /// Those of all first factors, and then those of all second ones.
    both: Value,
    first: Value,
    product: Value,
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
    /// The later rounds.
    rounds: std::vec::IntoIter<Round>,
    /// If the present round is joined, the one before has yet to be received.
    masks: Option<Masks>,
    open: OpenSegment,
    /// Oldest first.
    proving: VecDeque<Proving>,
}

pub(super) fn lower(program: &Program) -> Draft {
    let (slots, rounds) = (vec![Value(u32::MAX); program.slots()], later_rounds(program).into_iter());
    let mut lowering = Lowering { slots, rounds, ..Lowering::default() };
    program.steps().iter().for_each(|step| lowering.step(step));
    let outputs = lowering.apart(program.outputs());
    // With no gates there is still the peers' word that they ran the same attempt.
    let proof_flights = lowering.finish_proofs().max(1);

    let mut draft = lowering.draft;
    outputs.iter().for_each(|&output| draft.keep(output));
    let bytes = 2 * SETUP_BYTES + draft.cost.bytes + draft.cost.proof_bytes;
    (draft.outputs, draft.cost) = (outputs, Cost { bytes, proof_flights, ..draft.cost });
    draft
}

/// All but the first, and then an empty one.
fn later_rounds(program: &Program) -> Vec<Round> {
    let (mut rounds, mut products) = (Vec::new(), 0);
    for step in program.steps() {
        match *step {
            Step::Multiply { ref factors, len, .. } => products += factors.len() / 2 * len,
            Step::FinishRound { is_joined, .. } => rounds.push((take(&mut products), is_joined)),
            _ => {}
        }
    }
    let most = rounds.iter().map(|&(products, _)| products).max().unwrap_or(0);
    let round = |(products, is_joined): (usize, bool)| Round {
        backlog: BACKLOG_PAGES + (most - products) / PAGE_BITS,
        joined_len: is_joined.then_some(products),
    };
    rounds.into_iter().skip(1).chain([(0, false)]).map(round).collect()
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
            Step::FinishRound { ref to, .. } => self.finish_round(to),
            Step::Rows(ref step) => self.on_rows(step),
        }
    }

    fn multiply(&mut self, len: usize, factors: &[Operand]) {
        let pending = if is_packed(len) || self.masks.is_some() {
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

    fn finish_round(&mut self, slots: &[Slot]) {
        let Round { backlog, joined_len } = self.rounds.next().expect("an empty round follows the last");
        let packed = match self.masks.take() {
            Some(masks) => Some(self.finish_joined(masks)),
            None => self.finish_ordinary(joined_len),
        };
        while joined_len.is_none() && self.unread().map(|segment| segment.plan.pages).sum::<usize>() > backlog
        {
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

    /// Sends the round, with the product of the masks if a round of `joined_len` products shares its flight. Returns its
    /// packed gate.
    fn finish_ordinary(&mut self, joined_len: Option<usize>) -> Option<Value> {
        let packed = (!self.short[0].is_empty()).then(|| {
            let factors = take(&mut self.short).map(|side| self.draft.pack(&side));
            self.gate(&factors)
        });
        self.masks = joined_len.map(|len| {
            let both = self.draft.value(2 * len, false);
            self.draft.instructions.push(Instruction::Random { to: both });
            let halves = self.draft.halves(both);
            Masks { both, first: halves[0].0, product: self.gate(&halves) }
        });
        self.send();
        if self.masks.is_some() {
            self.draft.put_off_second_shares()
        } else {
            self.receive()
        }
        packed
    }

    /// Returns the round's products, end to end.
    fn finish_joined(&mut self, masks: Masks) -> Value {
        let factors = self.draft.pack(&take(&mut self.short).concat());
        let masked = self.draft.linear(Linear::Xor, &[factors, (masks.both, false)]);
        let len = self.draft.life(masked).len;
        self.draft.instructions.push(Instruction::Show(masked));
        self.draft.cost.bytes += (len.div_ceil(8) + VOUCHER_BYTES) as u64;
        self.receive();

        let draft = &mut self.draft;
        draft.make_second_shares();
        draft.keep(masked);
        let known = draft.value(len, true);
        draft.instructions.push(Instruction::Learn { to: known, from: masked });
        let [known_first, known_second] = draft.halves(known);
        let second = draft.linear(Linear::Slice { start: len / 2, len: len / 2 }, &[factors]);
        let terms = [[known_first, (second, false)], [known_second, (masks.first, false)]];
        let [one, other] = terms.map(|pair| (draft.linear(Linear::Mask, &pair), false));
        draft.linear(Linear::Xor, &[one, other, (masks.product, false)])
    }

    /// The proofs take their steps while the round's messages are on their way.
    fn receive(&mut self) {
        self.fly();
        self.draft.instructions.push(Instruction::Expect(self.sent.len() as u32));
        for gates in take(&mut self.sent) {
            self.draft.keep_all(gates);
            self.draft.instructions.push(Instruction::Receive(gates));
        }
        if self.open.ends_with_round() {
            self.close();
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
        self.begin_proof(segment.plan.memory_bytes(), Some(segment));
    }

    fn begin_proof(&mut self, memory_bytes: u64, segment: Option<Arc<Segment>>) {
        self.proving.push_back(Proving { segment, memory_bytes, steps: 0 });
        let of_gates = self.proving.iter().filter(|proof| proof.segment.is_some());
        let memory_bytes = of_gates.map(|proof| proof.memory_bytes).sum::<u64>() + self.unread_moved_bytes();
        self.draft.cost.peak_memory_bytes = self.draft.cost.peak_memory_bytes.max(memory_bytes);
    }

    /// The proofs that have a pass over their gates or rows to come.
    fn reading(&self) -> impl Iterator<Item = &Proving> {
        self.proving.iter().filter(|proof| proof.steps < Plan::READING_STEPS)
    }

    fn unread(&self) -> impl Iterator<Item = &Arc<Segment>> {
        self.reading().filter_map(|proof| proof.segment.as_ref())
    }

    fn unread_moved_bytes(&self) -> u64 {
        self.reading().filter(|proof| proof.segment.is_none()).map(|proof| proof.memory_bytes).sum()
    }

    /// One flight, in which every proof takes a step.
    fn fly(&mut self) {
        self.draft.cost.rounds += 1;
        for Proving { segment, steps, .. } in &mut self.proving {
            *steps += 1;
            if let Some(segment) = segment.as_ref().filter(|_| *steps == Plan::READING_STEPS) {
                segment.values().for_each(|value| self.draft.keep(value));
            }
        }
        self.draft.instructions.push(Instruction::Prove);
        self.proving.retain(|proof| proof.steps <= Plan::FLIGHTS);
    }

    /// The flight of a move of so many `planes`, which is the next instruction.
    fn fly_with_move(&mut self, from: usize, to: usize, planes: usize) {
        self.fly();
        while self.unread_moved_bytes() > BACKLOG_MOVED_BYTES {
            self.fly();
        }
        self.begin_proof(crate::rows::proving_bytes(from, to, planes), None);
    }

    /// The next instruction, or the end of the attempt, waits for all proofs. Returns the flights of that.
    fn finish_proofs(&mut self) -> u32 {
        self.close();
        let unread: Vec<Value> = self.unread().flat_map(|segment| segment.values()).collect();
        unread.into_iter().for_each(|value| self.draft.keep(value));
        take(&mut self.proving).back().map_or(0, |proof| Plan::FLIGHTS - proof.steps)
    }

    fn on_rows(&mut self, RowStep { op, controls, planes, to: slots, len, .. }: &RowStep) {
        let (controls, planes) = (self.apart(controls), self.apart(planes));
        if op.opens() {
            self.draft.cost.rounds += self.finish_proofs();
        } else if let RowOp::Permute(_) = **op {
            self.fly_with_move(self.draft.life(planes[0]).len, *len, planes.len());
        }
        let draft = &mut self.draft;
        let lens: Vec<usize> = controls.iter().chain(&planes).map(|&value| draft.life(value).len).collect();
        let costs = crate::Party::ALL.map(|party| crate::rows::cost(party, op, &lens, planes.len()));
        let (cost, sent) = (costs[0], costs.map(|cost| (cost.bytes + cost.proof_bytes) as i64));
        draft.cost.more_bytes.iter_mut().zip(sent).for_each(|(more, own)| *more += own - sent[0]);
        draft.cost.bytes += cost.bytes;
        draft.cost.proof_bytes += cost.proof_bytes;
        draft.cost.rounds += cost.rounds;

        controls.iter().chain(&planes).for_each(|&value| draft.keep(value));
        let is_public = matches!(**op, RowOp::Open | RowOp::Steer(_));
        let to: Vec<Value> = slots.iter().map(|_| draft.value(*len, is_public)).collect();
        slots.iter().zip(&to).for_each(|(&slot, &value)| self.slots[slot as usize] = value);
        let rows = OnRows {
            op: op.clone(),
            draw: Default::default(),
            controls,
            planes,
            to,
            memory_bytes: cost.peak_memory_bytes as usize,
        };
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
