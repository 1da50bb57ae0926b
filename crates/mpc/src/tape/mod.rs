//! A program as the protocol runs it. Every address, every message and every step of every proof is fixed before any
//! data is read, and is the same for all tasks of a stage.
//!
//! `lower` orders the instructions and counts their cost, `layout` gives each value its place, and `run` follows them.

pub(crate) mod arena;
mod draft;
mod layout;
mod lower;
mod run;
mod space;

use std::ops::Range;
use std::sync::Arc;

use trefoil_bits::Plane;
use trefoil_gates::rows::RowOp;
use trefoil_gates::{Linear, Pattern, Program};

use self::arena::Layout;
use crate::proof::Segment;
use crate::rows::KeptDraw;

/// A program, compiled for the protocol. If it shuffles, it serves one job.
pub struct Tape {
    instructions: Vec<Instruction>,
    operands: Vec<Operand>,
    outputs: Vec<Value>,
    layout: Arc<Layout>,
    cost: Cost,
}

/// What one attempt at a program costs each party.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cost {
    /// Exactly the bytes handed to the link: the handshake, the gates and the proofs. The parties differ in the
    /// passes of a shuffle, though not in all three together; this counts party 0.
    pub bytes: u64,
    /// What each party sends beyond that. It may be less.
    pub(crate) more_bytes: [i64; 3],
    /// The part of `bytes` that is proofs.
    pub proof_bytes: u64,
    /// The flights up to the last gate, with those in which gates wait for proofs. The handshake is one more.
    pub rounds: u32,
    /// The flights from the end of the gates to the last verdict.
    pub proof_flights: u32,
    /// Segments, each with its own proof.
    pub proofs: u32,
    /// The arena at its fullest, with the messages that can be waiting and what proofs and moves work in.
    pub peak_memory_bytes: u64,
}

impl Cost {
    /// Exactly the bytes that each party sends.
    pub fn bytes_by_party(&self) -> [u64; 3] {
        self.more_bytes.map(|more| self.bytes.saturating_add_signed(more))
    }
}

/// The cost of one attempt at `program`.
pub fn cost(program: &Program) -> Cost {
    Tape::new(program).cost
}

impl Tape {
    /// Compiles `program`.
    pub fn new(program: &Program) -> Tape {
        layout::lay_out(lower::lower(program))
    }

    /// The most that one attempt at it takes, with the inputs that it has begun to use.
    pub fn attempt_bytes(&self) -> u64 {
        self.cost.peak_memory_bytes + (self.layout.planes * Plane::OVERHEAD_BYTES) as u64
    }
}

/// Both shares of one plane. Each is written once.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Value(u32);

impl Value {
    fn index(self) -> usize {
        self.0 as usize
    }
}

/// A value, and whether a product takes its complement.
pub(crate) type Operand = (Value, bool);

/// A range of [`Tape::operands`].
#[derive(Clone, Copy)]
struct Operands([u32; 2]);

impl Operands {
    fn range(self) -> Range<usize> {
        self.0[0] as usize..self.0[1] as usize
    }
}

/// Which shares of its result an instruction makes.
#[derive(Clone, Copy, Default, PartialEq)]
enum Sides {
    #[default]
    Both,
    /// That is all of a public value.
    First,
    Second,
}

impl Sides {
    fn range(self) -> Range<usize> {
        usize::from(self == Sides::Second)..2 - usize::from(self == Sides::First)
    }
}

enum Instruction {
    Input {
        to: Value,
        index: usize,
    },
    Public {
        to: Value,
        pattern: Box<Pattern>,
    },
    Linear {
        to: Value,
        op: Linear,
        from: Operands,
        sides: Sides,
    },
    /// Lays short factors end to end.
    Pack {
        to: Value,
        from: Operands,
        sides: Sides,
    },
    /// Fresh random bits.
    Random {
        to: Value,
    },
    /// Sends the first share of a joined round's masked factors to the party that lacks it.
    Show(Value),
    /// Waits for the share of those that this party lacks, and makes them public.
    Learn {
        to: Value,
        from: Value,
    },
    /// Makes this party's share of a sum of products. Each two operands are the factors of one.
    Gate {
        to: Value,
        from: Operands,
    },
    /// Sends this party's shares of these gates, as one message.
    Send(Operands),
    /// Takes one flight of each proof that is under way.
    Prove,
    /// So many messages are received next.
    Expect(u32),
    /// Waits for the next party's shares of these gates, which are one message.
    Receive(Operands),
    /// Hands the gates that were received since the last segment to the proofs.
    Close(Arc<Segment>),
    Rows(Box<OnRows>),
    /// Lets go of the plane with this number.
    Free(u32),
}

struct OnRows {
    op: Arc<RowOp>,
    draw: KeptDraw,
    controls: Vec<Value>,
    planes: Vec<Value>,
    to: Vec<Value>,
    /// What it takes beside its operands and results.
    memory_bytes: usize,
}
