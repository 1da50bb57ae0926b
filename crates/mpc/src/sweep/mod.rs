//! The gate interface on shares, which puts off the work on long planes until a round ends.
//!
//! A step on whole planes waits for memory, twice for each operand and twice for its result. So the steps of a
//! round are gathered (`agenda`), and those that go together are run as one *sweep* (`tiles`): all of them on
//! the first tile of their planes, then on the second, and so on. Only what is needed afterwards is written out.
//!
//! The messages do not depend on any of this: gates are numbered and sent in an order that the program fixes.

mod agenda;
mod tiles;

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::mem::take;
use std::rc::Rc;

use smallvec::SmallVec;
use trefoil_bits::{Line, Plane};
use trefoil_gates::rows::RowOp;
use trefoil_gates::{Factor, Gates, Linear};

use self::agenda::{Agenda, Op};
use crate::gate::{Gate, Product};
use crate::protocol::Protocol;
use crate::{Error, Shared};

/// The work is done, and its gates are sent, once so many bits of gates wait. It bounds the memory that
/// operands take beyond their last use.
const MAX_WAITING_BITS: usize = 1 << 27;

/// A plane's shares, or the promise of them.
#[derive(Clone)]
pub(crate) enum Value {
    Ready(Shared),
    Promised(Rc<Promise>),
}

/// The result of a step of the agenda. If all its holders let go before the step runs, it is not written out.
pub(crate) struct Promise {
    step: usize,
    len: usize,
    made: OnceCell<Shared>,
}

impl Value {
    fn len(&self) -> usize {
        match self {
            Value::Ready(shares) => shares.len(),
            Value::Promised(promise) => promise.len,
        }
    }

    fn ready(&self) -> Option<&Shared> {
        match self {
            Value::Ready(shares) => Some(shares),
            Value::Promised(promise) => promise.made.get(),
        }
    }

    fn made(&self) -> &Shared {
        self.ready().expect("its step has run")
    }
}

/// A gate that has not been sent.
struct Waiting {
    /// Held, because the proof needs them. Each with whether it is inverted, and its name.
    factors: SmallVec<[(Value, bool, u32); 2]>,
    /// This party's `z`, as both shares, if a sweep makes it.
    share: Option<Value>,
}

impl Waiting {
    fn is_ready(&self) -> bool {
        self.factors.iter().map(|factor| &factor.0).chain(&self.share).all(|value| value.ready().is_some())
    }

    fn send(self, protocol: &mut Protocol) -> Result<(), Error> {
        let product = |pair: &[(Value, bool, u32); 2]| Product {
            factors: pair.each_ref().map(|factor| factor.0.made().clone()),
            flips: pair.each_ref().map(|factor| factor.1),
            names: Some(pair.each_ref().map(|factor| factor.2)),
        };
        let products = self.factors.as_chunks().0.iter().map(product).collect();
        protocol.multiply(Gate { products }, self.share.map(|share| share.made().first.clone()))
    }
}

/// Runs a program on a [`Protocol`].
pub(crate) struct Deferring<'a> {
    protocol: &'a mut Protocol,
    agenda: Agenda,
    waiting: VecDeque<Waiting>,
    waiting_bits: usize,
    /// Where the sweeps keep their tiles.
    scratch: Vec<Line>,
}

impl Deferring<'_> {
    pub fn new(protocol: &mut Protocol) -> Deferring<'_> {
        let (agenda, waiting, waiting_bits, scratch) = Default::default();
        Deferring { protocol, agenda, waiting, waiting_bits, scratch }
    }

    /// Takes the steps that follow the last round.
    pub fn finish(mut self, outputs: Vec<Value>) -> Vec<Shared> {
        let mut work = self.agenda.into_work();
        while work.advance(&mut self.protocol.masker, &mut self.scratch) {}
        outputs.iter().map(Value::made).cloned().collect()
    }

    /// Takes all steps that wait, and sends each gate as soon as it and those before it are made.
    fn catch_up(&mut self) -> Result<(), Error> {
        let mut work = take(&mut self.agenda).into_work();
        self.waiting_bits = 0;
        loop {
            while let Some(gate) = self.waiting.pop_front_if(|gate| gate.is_ready()) {
                gate.send(self.protocol)?;
            }
            if !work.advance(&mut self.protocol.masker, &mut self.scratch) {
                return Ok(());
            }
        }
    }
}

impl Gates for Deferring<'_> {
    type Value = Value;
    type Error = Error;

    fn public(&mut self, plane: Plane) -> Value {
        Value::Ready(Shared::public(plane))
    }

    fn linear(&mut self, op: Linear, operands: &[&Value]) -> Value {
        if matches!(op, Linear::After | Linear::Spread { times: 1 }) {
            return operands[0].clone();
        }
        let lens: SmallVec<[_; 8]> = operands.iter().map(|value| value.len()).collect();
        let len = op.result_len(&lens);
        if let Some(halfway) = tiles::halfway(op, len) {
            let inner = self.linear(halfway, operands);
            return match op {
                Linear::Spread { .. } => self.linear(Linear::Zip { block: 1 }, &[&inner, &inner]),
                _ => self.linear(Linear::Parity { block: 2 }, &[&inner]),
            };
        }
        let grains = tiles::linear_grains(op, &lens, len);
        if grains.is_none()
            && let Some(operands) =
                operands.iter().map(|value| value.ready()).collect::<Option<SmallVec<[_; 8]>>>()
        {
            return Value::Ready(Shared::linear(op, &operands));
        }
        self.agenda.add(Op::Linear(op), len, grains, operands.iter().copied())
    }

    fn multiply(&mut self, products: &[[Factor<'_, Value>; 2]]) -> Result<(), Error> {
        let (factors, len) = (products.as_flattened(), products[0][0].value.len());
        assert!(factors.iter().all(|factor| factor.value.len() == len));
        let share = tiles::grains(len).map(|grains| {
            let flips = products.iter().map(|pair| pair.each_ref().map(|factor| factor.inverted)).collect();
            let op = Op::Gate { number: self.protocol.masker.next_number(), flips };
            self.agenda.add(op, len, Some(grains), factors.iter().map(|factor| factor.value))
        });
        let factors =
            factors.iter().map(|factor| (factor.value.clone(), factor.inverted, factor.name)).collect();
        self.waiting.push_back(Waiting { factors, share });
        self.waiting_bits += len;
        if self.waiting_bits >= MAX_WAITING_BITS { self.catch_up() } else { Ok(()) }
    }

    fn finish_round(&mut self) -> Result<Vec<Value>, Error> {
        self.catch_up()?;
        Ok(self.protocol.finish_round()?.into_iter().map(Value::Ready).collect())
    }

    fn on_rows(
        &mut self,
        op: &RowOp,
        chunk: usize,
        controls: &[&Value],
        planes: &[&Value],
    ) -> Result<Vec<Value>, Error> {
        self.catch_up()?;
        let [controls, planes] =
            [controls, planes].map(|values| values.iter().map(|value| value.made()).collect::<Vec<_>>());
        Ok(self.protocol.on_rows(op, chunk, &controls, &planes)?.into_iter().map(Value::Ready).collect())
    }
}
