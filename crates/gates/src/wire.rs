//! Handles to vectors of secret bits.

use std::ops::Not;

use serde::{Deserialize, Serialize};

/// How a column is cut: row `r` is bit `r % len` of chunk `r / len`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Shape {
    /// The number of chunks. Each is the business of one task.
    pub chunks: usize,
    /// The number of rows in each chunk.
    pub len: usize,
}

impl Shape {
    /// `chunks` chunks of `len` rows.
    pub const fn new(chunks: usize, len: usize) -> Shape {
        Shape { chunks, len }
    }

    /// One chunk of `len` rows.
    pub const fn single(len: usize) -> Shape {
        Shape::new(1, len)
    }

    /// As many chunks, of another length.
    pub const fn with_len(self, len: usize) -> Shape {
        Shape::new(self.chunks, len)
    }

    /// The number of rows in all chunks.
    pub const fn rows(self) -> usize {
        self.chunks * self.len
    }
}

/// One secret bit for each row of some [`Shape`], in a [`Circuit`](crate::Circuit).
///
/// Two wires are equal if the circuit knows them to carry the same bits. `!wire` is free.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub struct Wire(u32);

impl Wire {
    /// All zeros, in any shape.
    pub const ZERO: Wire = Wire(0);
    /// All ones, in any shape.
    pub const ONE: Wire = Wire(1);

    /// [`Wire::ZERO`] or [`Wire::ONE`].
    pub const fn constant(bit: bool) -> Wire {
        Wire(bit as u32)
    }

    /// The bit, if this is a constant.
    pub fn as_constant(self) -> Option<bool> {
        (self.node() == 0).then_some(self.is_inverted())
    }

    /// `!self` if `invert`, and otherwise `self`.
    pub fn inverted_if(self, invert: bool) -> Wire {
        Wire(self.0 ^ u32::from(invert))
    }

    pub(crate) fn of_node(node: usize) -> Wire {
        Wire(u32::try_from(node << 1).expect("a circuit has fewer than 2^31 nodes"))
    }

    pub(crate) fn node(self) -> usize {
        self.0 as usize >> 1
    }

    /// Whether this is the complement of what an operation made.
    pub fn is_inverted(self) -> bool {
        self.0 & 1 == 1
    }

    /// The wire or its complement, whichever is not inverted.
    pub fn upright(self) -> Wire {
        Wire(self.0 & !1)
    }
}

impl Not for Wire {
    type Output = Wire;

    fn not(self) -> Wire {
        self.inverted_if(true)
    }
}
