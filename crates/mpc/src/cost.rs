//! The gate interface as a counter: what a program will cost, before any data is read.

use std::collections::{BTreeSet, VecDeque};
use std::convert::Infallible;
use std::mem::take;

use trefoil_bits::Plane;
use trefoil_gates::rows::RowOp;
use trefoil_gates::{Factor, Gates, Linear, Program};

use crate::gate::is_packed;
use crate::proof::{BACKLOG_PAGES, Cutter, Plan};
use crate::session::SETUP_BYTES;

/// What one attempt at a program costs each party.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cost {
    /// Exactly the bytes handed to the link: the handshake, the gates and the proofs. The parties differ in the
    /// passes of a shuffle, though not in all three together; this counts party 0.
    pub bytes: u64,
    /// The part of `bytes` that is proofs.
    pub proof_bytes: u64,
    /// Rounds of gates, of one flight each. The handshake is one flight more.
    pub rounds: u32,
    /// The flights from the end of the gates to the last verdict.
    pub proof_flights: u32,
    /// Segments, each with its own proof.
    pub proofs: u32,
    /// An estimate of the memory of live values, messages not yet read and gates not yet proved.
    pub peak_memory_bytes: u64,
}

/// The cost of one attempt at `program`.
pub fn cost(program: &Program) -> Cost {
    let mut counter = Counter::default();
    let lens = program.input_lens();
    // Inputs get the lowest ids.
    counter.values = lens.len();
    let Ok(_) = program.run(&mut counter, 0, |id| Ok::<_, Infallible>(Value { id, len: lens[id] }));
    let last = counter.cutter.cut();
    counter.close_segment(last);

    let Counter { cost, proofs_memory, round_memory, .. } = counter;
    Cost {
        bytes: 2 * SETUP_BYTES + cost.bytes + cost.proof_bytes,
        // With no gates there is still the peers' word that they ran the same attempt.
        proof_flights: cost.proof_flights.max(1),
        peak_memory_bytes: 2 * bytes(program.peak_bits()) + round_memory + proofs_memory,
        ..cost
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Value {
    id: usize,
    len: usize,
}

struct Gate {
    len: usize,
    factors: Vec<Value>,
}

/// The planes that some gates keep alive.
#[derive(Default)]
struct Held {
    factors: BTreeSet<Value>,
    message_bytes: u64,
}

impl Held {
    fn add(&mut self, gate: &Gate) {
        self.factors.extend(&gate.factors);
        self.message_bytes += 2 * bytes(gate.len);
    }

    fn bytes(&self) -> u64 {
        self.message_bytes + self.factors.iter().map(|factor| 2 * bytes(factor.len)).sum::<u64>()
    }
}

/// Follows `Protocol` step by step.
#[derive(Default)]
struct Counter {
    cost: Cost,
    values: usize,
    round: Vec<Gate>,
    packed_len: usize,
    result_lens: Vec<usize>,
    round_memory: u64,
    segment: Held,
    /// The length of each of the segment's products, and the ids of its factors.
    products: Vec<(usize, Option<[usize; 2]>)>,
    cutter: Cutter,
    /// The pages and the memory of the latest segments.
    backlog: VecDeque<(usize, u64)>,
    proofs_memory: u64,
}

impl Counter {
    fn value(&mut self, len: usize) -> Value {
        self.values += 1;
        Value { id: self.values, len }
    }

    fn close_segment(&mut self, pages: Option<usize>) {
        let Some(pages) = pages else { return };
        let (lens, names): (Vec<_>, Vec<_>) = self.products.drain(..).unzip();
        let plan = Plan::of_products(&lens, &names);
        self.cost.proofs += 1;
        self.cost.proof_bytes += plan.bytes();
        self.cost.proof_flights = Plan::FLIGHTS;
        // While this segment filled, the backlog before it was within its bound.
        while self.backlog.iter().map(|&(pages, _)| pages).sum::<usize>() > BACKLOG_PAGES {
            self.backlog.pop_front();
        }
        self.backlog.push_back((pages, take(&mut self.segment).bytes() + plan.memory_bytes()));
        self.proofs_memory = self.proofs_memory.max(self.backlog.iter().map(|&(_, bytes)| bytes).sum());
    }
}

impl Gates for Counter {
    type Value = Value;
    type Error = Infallible;

    fn public(&mut self, plane: Plane) -> Value {
        self.value(plane.len())
    }

    fn linear(&mut self, op: Linear, operands: &[&Value]) -> Value {
        self.value(op.result_len(&operands.iter().map(|operand| operand.len).collect::<Vec<_>>()))
    }

    fn multiply(&mut self, products: &[[Factor<'_, Value>; 2]]) -> Result<(), Infallible> {
        let len = products[0][0].value.len;
        self.result_lens.push(len);
        if is_packed(len) {
            self.packed_len += len * products.len();
        } else {
            self.round
                .push(Gate { len, factors: products.as_flattened().iter().map(|f| *f.value).collect() });
        }
        Ok(())
    }

    fn finish_round(&mut self) -> Result<Vec<Value>, Infallible> {
        let len = take(&mut self.packed_len);
        if len > 0 {
            let factors = vec![self.value(len), self.value(len)];
            self.round.push(Gate { len, factors });
        }
        let mut held = Held::default();
        for gate in take(&mut self.round) {
            self.cost.bytes += bytes(gate.len);
            held.add(&gate);
            self.segment.add(&gate);
            self.products
                .extend(gate.factors.as_chunks().0.iter().map(|[x, y]| (gate.len, Some([x.id, y.id]))));
            let cut = self.cutter.after_gate(gate.len, gate.factors.len() / 2);
            self.close_segment(cut);
        }
        let cut = self.cutter.after_round();
        self.close_segment(cut);
        self.round_memory = self.round_memory.max(held.bytes());
        self.cost.rounds += 1;
        Ok(take(&mut self.result_lens).into_iter().map(|len| self.value(len)).collect())
    }

    fn on_rows(
        &mut self,
        op: &RowOp,
        _: usize,
        controls: &[&Value],
        planes: &[&Value],
    ) -> Result<Vec<Value>, Infallible> {
        if *op == RowOp::Open {
            let last = self.cutter.cut();
            self.close_segment(last);
            self.cost.rounds += take(&mut self.cost.proof_flights);
            self.backlog.clear();
        }
        let lens: Vec<usize> = controls.iter().chain(planes).map(|value| value.len).collect();
        let cost = crate::rows::cost(op, &lens, planes.len());
        self.cost.bytes += cost.bytes;
        self.cost.proof_bytes += cost.proof_bytes;
        self.cost.rounds += cost.rounds;
        self.round_memory = self.round_memory.max(cost.peak_memory_bytes);
        Ok((0..planes.len().max(1)).map(|_| self.value(op.result_len(&lens))).collect())
    }
}

fn bytes(bits: usize) -> u64 {
    bits.div_ceil(8) as u64
}
