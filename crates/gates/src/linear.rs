//! What a party computes alone.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use trefoil_bits::lines::{self, Output};
use trefoil_bits::{Bits, New, Plane};

/// An operation that needs no message: doing it to each share does it to the secret.
///
/// That holds for `Not` and `Mask` because there are three shares, an odd number: a public plane `p`
/// is shared as `(p, p, p)`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Linear {
    /// The XOR of all operands.
    Xor,
    /// The complement.
    Not,
    /// The AND of two operands, of which at least one is public.
    Mask,
    /// The first operand as it is. The second only holds it back.
    After,
    /// See [`Bits::slice`].
    Slice { start: usize, len: usize },
    /// See [`Bits::concat`].
    Concat,
    /// See [`Bits::unzip`].
    Unzip { block: usize, odd: bool },
    /// See [`Bits::zip`].
    Zip { block: usize },
    /// See [`Bits::spread`].
    Spread { times: usize },
    /// See [`Bits::tile`].
    Tile { times: usize },
    /// See [`Bits::reverse`].
    Reverse,
    /// See [`lines::prefix_xor`].
    PrefixXor,
    /// See [`Bits::parity`].
    Parity { block: usize },
}

impl Linear {
    /// Applies the operation to plain bits.
    pub(crate) fn apply(self, operands: &[&Plane]) -> Plane {
        let lens: SmallVec<[_; 8]> = operands.iter().map(|plane| plane.len()).collect();
        self.write(New(self.result_len(&lens)), operands.iter().map(|plane| plane.bits()))
    }

    /// Applies the operation to plain bits, or to one share of each operand, and gives the result to `out`.
    #[inline]
    pub fn write<'a, O: Output>(self, out: O, mut operands: impl Iterator<Item = Bits<'a>>) -> O::Made {
        let mut next = || operands.next().expect("an operation has its operands");
        match self {
            Linear::Xor => lines::xor(out, &operands.map(Bits::lines).collect::<SmallVec<[_; 10]>>()),
            Linear::Not => lines::not(out, next().lines()),
            Linear::After => next().slice(out, 0),
            Linear::Mask => lines::and(out, next().lines(), next().lines()),
            Linear::Slice { start, .. } => next().slice(out, start),
            Linear::Concat => Bits::concat(out, operands.map(|part| (part, false))),
            Linear::Unzip { block, odd } => next().unzip(out, block, odd),
            Linear::Zip { block } => next().zip(out, next(), block),
            Linear::Spread { times } => next().spread(out, times),
            Linear::Tile { times } => next().tile(out, times),
            Linear::Reverse => next().reverse(out),
            Linear::PrefixXor => lines::prefix_xor(out, next().lines()),
            Linear::Parity { block } => next().parity(out, block),
        }
    }

    /// The length of the result, for operands of these lengths.
    pub fn result_len(self, lens: &[usize]) -> usize {
        match self {
            Linear::Xor
            | Linear::Not
            | Linear::Mask
            | Linear::After
            | Linear::Reverse
            | Linear::PrefixXor => lens[0],
            Linear::Slice { len, .. } => len,
            Linear::Concat | Linear::Zip { .. } => lens.iter().sum(),
            Linear::Unzip { .. } => lens[0] / 2,
            Linear::Spread { times } | Linear::Tile { times } => lens[0] * times,
            Linear::Parity { block } => lens[0] / block,
        }
    }
}

/// Bits that everyone knows. An AND with them is free.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Pattern {
    /// All zeros or all ones.
    Filled(bool),
    /// This bit of each row's number, counted across chunks.
    RowIndexBit(u32),
    /// Set in the first so many rows, counted across chunks.
    RowsBelow(usize),
    /// The same bits in every chunk.
    EachChunk(#[serde(with = "public_plane")] Plane),
    /// One bit for each chunk, in all its rows.
    PerChunk(#[serde(with = "public_plane")] Plane),
    /// One bit for each row, counted across chunks.
    Rows(#[serde(with = "public_plane")] Plane),
}

impl Pattern {
    /// The bits that it spells out.
    pub(crate) fn listed_bits(&self) -> usize {
        match self {
            Pattern::EachChunk(plane) | Pattern::PerChunk(plane) | Pattern::Rows(plane) => plane.len(),
            Pattern::Filled(_) | Pattern::RowIndexBit(_) | Pattern::RowsBelow(_) => 0,
        }
    }

    /// The pattern's bits in one chunk of `len` rows.
    pub fn plane(&self, chunk: usize, len: usize) -> Plane {
        let first = chunk * len;
        match self {
            Pattern::Filled(bit) => Plane::filled(len, *bit),
            Pattern::RowIndexBit(bit) => row_index_bit(*bit, first, len),
            Pattern::RowsBelow(rows) => {
                let ones = rows.saturating_sub(first).min(len);
                Plane::concat(&[&Plane::filled(ones, true), &Plane::zeros(len - ones)])
            }
            Pattern::EachChunk(plane) => plane.clone(),
            Pattern::PerChunk(plane) => Plane::filled(len, plane.get(chunk)),
            Pattern::Rows(plane) => plane.slice(first, len),
        }
    }
}

fn row_index_bit(bit: u32, first: usize, len: usize) -> Plane {
    let of_row = |row: usize| row.checked_shr(bit).is_some_and(|high| high & 1 == 1);
    let (aligned, skip) = (first / 64 * 64, first % 64);
    let low = Plane::from_fn(64, of_row).words()[0];
    Plane::from_word_fn(skip + len, |w| low | u64::from(of_row(aligned + 64 * w)).wrapping_neg())
        .slice(skip, len)
}

/// Planes in general have no serial form, so that a share cannot slip into a message by accident.
mod public_plane {
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
    use trefoil_bits::Plane;

    pub fn serialize<S: Serializer>(plane: &Plane, serializer: S) -> Result<S::Ok, S::Error> {
        (plane.len(), plane.to_bytes()).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Plane, D::Error> {
        let (len, bytes) = <(usize, Vec<u8>)>::deserialize(deserializer)?;
        Plane::from_bytes(len, &bytes).ok_or_else(|| de::Error::custom("a plane has the wrong length"))
    }
}
