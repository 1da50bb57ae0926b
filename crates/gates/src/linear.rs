//! What a party computes alone.

use serde::{Deserialize, Serialize};
use trefoil_bits::Plane;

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
    /// See [`Plane::slice`].
    Slice { start: usize, len: usize },
    /// See [`Plane::concat`].
    Concat,
    /// See [`Plane::unzip`].
    Unzip { block: usize, odd: bool },
    /// See [`Plane::zip`].
    Zip { block: usize },
    /// See [`Plane::spread`].
    Spread { times: usize },
    /// See [`Plane::tile`].
    Tile { times: usize },
    /// See [`Plane::reverse`].
    Reverse,
    /// See [`Plane::prefix_xor`].
    PrefixXor,
    /// See [`Plane::parity`].
    Parity { block: usize },
}

impl Linear {
    /// Applies the operation to plain bits, or to one share of each operand.
    pub fn apply(self, operands: &[&Plane]) -> Plane {
        let first = operands[0];
        match self {
            Linear::Xor => Plane::xor_all(operands),
            Linear::Not => !first,
            Linear::After => first.clone(),
            Linear::Mask => first & operands[1],
            Linear::Slice { start, len } => first.slice(start, len),
            Linear::Concat => Plane::concat(operands),
            Linear::Unzip { block, odd } => first.unzip(block, odd),
            Linear::Zip { block } => Plane::zip(first, operands[1], block),
            Linear::Spread { times } => first.spread(times),
            Linear::Tile { times } => first.tile(times),
            Linear::Reverse => first.reverse(),
            Linear::PrefixXor => first.prefix_xor(),
            Linear::Parity { block } => first.parity(block),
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
