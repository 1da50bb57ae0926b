//! A vector of bits, and the moves on it that cost no gate.

use std::fmt;
use std::ops::{BitAnd, BitXor, Not};
use std::sync::Arc;

/// One bit of every row of a chunk. Immutable, and cheap to clone.
///
/// Bit `i` is bit `i % 64` of word `i / 64`. The unused bits of the last word are zero.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Plane {
    words: Arc<[u64]>,
    len: usize,
}

/// Shows the length alone: a plane may hold a share.
impl fmt::Debug for Plane {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Plane({} bits)", self.len)
    }
}

impl Plane {
    /// `len` copies of `bit`.
    pub fn filled(len: usize, bit: bool) -> Plane {
        Plane::from_word_fn(len, |_| if bit { !0 } else { 0 })
    }

    /// `len` zeros.
    pub fn zeros(len: usize) -> Plane {
        Plane::filled(len, false)
    }

    /// The plane whose bit `i` is `bit(i)`.
    pub fn from_fn(len: usize, mut bit: impl FnMut(usize) -> bool) -> Plane {
        Plane::from_word_fn(len, |w| {
            (0..(len - 64 * w).min(64)).fold(0, |word, b| word | u64::from(bit(64 * w + b)) << b)
        })
    }

    /// The plane whose word `w` is `word(w)`. Bits past `len` are dropped.
    pub fn from_word_fn(len: usize, word: impl FnMut(usize) -> u64) -> Plane {
        Plane::trimmed(len, (0..len.div_ceil(64)).map(word).collect())
    }

    /// The first `len` bits of `words`.
    pub fn from_words(len: usize, words: &[u64]) -> Plane {
        Plane::trimmed(len, words[..len.div_ceil(64)].into())
    }

    /// The inverse of [`Plane::to_bytes`], or `None` if `bytes` has the wrong length.
    pub fn from_bytes(len: usize, bytes: &[u8]) -> Option<Plane> {
        let (whole, rest) = bytes.as_chunks::<8>();
        let mut last = [0; 8];
        last[..rest.len()].copy_from_slice(rest);
        (bytes.len() == len.div_ceil(8))
            .then(|| Plane::from_word_fn(len, |w| u64::from_le_bytes(*whole.get(w).unwrap_or(&last))))
    }

    fn trimmed(len: usize, mut words: Arc<[u64]>) -> Plane {
        if !len.is_multiple_of(64) {
            Arc::make_mut(&mut words)[len / 64] &= !0 >> (64 - len % 64);
        }
        Plane { words, len }
    }

    /// The bits in `len().div_ceil(8)` bytes, least significant first.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes: Vec<u8> = self.words.iter().flat_map(|word| word.to_le_bytes()).collect();
        bytes.truncate(self.len.div_ceil(8));
        bytes
    }

    /// The number of bits.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether there are no bits.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The bits, 64 to a word.
    pub fn words(&self) -> &[u64] {
        &self.words
    }

    /// Bit `index`.
    pub fn get(&self, index: usize) -> bool {
        assert!(index < self.len);
        self.words[index / 64] >> (index % 64) & 1 == 1
    }

    /// The XOR of one or more planes of equal length.
    pub fn xor_all(planes: &[&Plane]) -> Plane {
        planes[1..].iter().fold(planes[0].clone(), |sum, &plane| &sum ^ plane)
    }

    /// Bits `start..start + len`.
    pub fn slice(&self, start: usize, len: usize) -> Plane {
        assert!(start + len <= self.len);
        if len == self.len {
            return self.clone();
        }
        Plane::from_word_fn(len, |w| self.word_at(start + 64 * w))
    }

    /// The planes one after another.
    pub fn concat(planes: &[&Plane]) -> Plane {
        if let [only] = planes {
            return (*only).clone();
        }
        let len: usize = planes.iter().map(|plane| plane.len).sum();
        let mut words = vec![0; len / 64 + 2];
        let mut at = 0;
        for plane in planes {
            for (w, &word) in plane.words.iter().enumerate() {
                let wide = u128::from(word) << (at % 64);
                words[at / 64 + w] |= wide as u64;
                words[at / 64 + w + 1] |= (wide >> 64) as u64;
            }
            at += plane.len;
        }
        Plane::from_words(len, &words)
    }

    /// Cuts the plane into an even number of blocks, and keeps the even or the odd ones.
    pub fn unzip(&self, block: usize, odd: bool) -> Plane {
        assert!(self.len.is_multiple_of(2 * block));
        let source = |i: usize, block: usize| (2 * (i / block) + usize::from(odd)) * block + i % block;
        if block.is_multiple_of(64) {
            return Plane::from_word_fn(self.len / 2, |w| self.words[source(w, block / 64)]);
        }
        if !block.is_power_of_two() {
            return Plane::from_fn(self.len / 2, |i| self.get(source(i, block)));
        }
        let half = |w: usize| squeeze(self.word_at(64 * w) >> if odd { block } else { 0 }, block);
        Plane::from_word_fn(self.len / 2, |w| half(2 * w) | half(2 * w + 1) << 32)
    }

    /// Takes blocks from `even` and `odd` in turn: the inverse of [`Plane::unzip`].
    pub fn zip(even: &Plane, odd: &Plane, block: usize) -> Plane {
        assert!(even.len == odd.len && even.len.is_multiple_of(block));
        let side = |i: usize, block: usize| [even, odd][i / block % 2];
        let source = |i: usize, block: usize| i / (2 * block) * block + i % block;
        if block.is_multiple_of(64) {
            let block = block / 64;
            return Plane::from_word_fn(2 * even.len, |w| side(w, block).words[source(w, block)]);
        }
        if !block.is_power_of_two() {
            return Plane::from_fn(2 * even.len, |i| side(i, block).get(source(i, block)));
        }
        let half = |plane: &Plane, w: usize| stretch(plane.words[w / 2] >> (w % 2 * 32), block);
        Plane::from_word_fn(2 * even.len, |w| half(even, w) | half(odd, w) << block)
    }

    /// Each bit `times` times over: `abc` becomes `aabbcc`.
    pub fn spread(&self, times: usize) -> Plane {
        if self.len == 1 {
            Plane::filled(times, self.get(0))
        } else if times > 0 && times.is_multiple_of(64) {
            Plane::from_word_fn(self.len * times, |w| u64::from(self.get(w / (times / 64))).wrapping_neg())
        } else if times > 0 && times.is_multiple_of(2) {
            let half = self.spread(times / 2);
            Plane::zip(&half, &half, 1)
        } else if times == 1 {
            self.clone()
        } else {
            Plane::from_fn(self.len * times, |i| self.get(i / times))
        }
    }

    /// The whole plane `times` times over: `abc` becomes `abcabc`.
    pub fn tile(&self, times: usize) -> Plane {
        if self.len == 1 { self.spread(times) } else { Plane::concat(&vec![self; times]) }
    }

    /// The bits from last to first.
    pub fn reverse(&self) -> Plane {
        let count = self.words.len();
        Plane::from_word_fn(64 * count, |w| self.words[count - 1 - w].reverse_bits())
            .slice(64 * count - self.len, self.len)
    }

    /// Bit `i` becomes the XOR of bits `0..=i`.
    pub fn prefix_xor(&self) -> Plane {
        let mut carry = 0;
        Plane::from_word_fn(self.len, |w| {
            let word = (0..6).fold(self.words[w], |word, step| word ^ word << (1 << step)) ^ carry;
            carry = (word >> 63).wrapping_neg();
            word
        })
    }

    /// The XOR of each block of bits.
    pub fn parity(&self, block: usize) -> Plane {
        assert!(self.len.is_multiple_of(block));
        if block == self.len {
            return Plane::filled(1, self.words.iter().fold(0, |sum, word| sum ^ word).count_ones() % 2 == 1);
        }
        if block.is_multiple_of(2) {
            return (&self.unzip(1, false) ^ &self.unzip(1, true)).parity(block / 2);
        }
        if block == 1 {
            return self.clone();
        }
        let sums = self.prefix_xor();
        Plane::from_fn(self.len / block, |i| {
            sums.get((i + 1) * block - 1) ^ (i > 0 && sums.get(i * block - 1))
        })
    }

    /// The 64 bits from bit `start` on, with zeros past the end.
    fn word_at(&self, start: usize) -> u64 {
        let word = |w: usize| u128::from(self.words.get(w).copied().unwrap_or(0));
        ((word(start / 64) | word(start / 64 + 1) << 64) >> (start % 64)) as u64
    }

    fn combine(&self, other: &Plane, op: impl Fn(u64, u64) -> u64) -> Plane {
        assert_eq!(self.len, other.len);
        let words = self.words.iter().zip(other.words.iter()).map(|(&a, &b)| op(a, b)).collect();
        Plane { words, len: self.len }
    }
}

/// Entry `k` selects the even blocks of `2^k` bits.
const EVEN_BLOCKS: [u64; 6] = [
    0x5555_5555_5555_5555,
    0x3333_3333_3333_3333,
    0x0F0F_0F0F_0F0F_0F0F,
    0x00FF_00FF_00FF_00FF,
    0x0000_FFFF_0000_FFFF,
    0x0000_0000_FFFF_FFFF,
];

/// Packs the even blocks of a word into its low half.
fn squeeze(word: u64, block: usize) -> u64 {
    let first = block.ilog2() as usize;
    (first..5).fold(word & EVEN_BLOCKS[first], |word, k| (word | word >> (1 << k)) & EVEN_BLOCKS[k + 1])
}

/// The inverse of [`squeeze`].
fn stretch(word: u64, block: usize) -> u64 {
    let first = block.ilog2() as usize;
    (first..5).rev().fold(word & EVEN_BLOCKS[5], |word, k| (word | word << (1 << k)) & EVEN_BLOCKS[k])
}

impl BitXor for &Plane {
    type Output = Plane;

    fn bitxor(self, other: &Plane) -> Plane {
        self.combine(other, |a, b| a ^ b)
    }
}

impl BitAnd for &Plane {
    type Output = Plane;

    fn bitand(self, other: &Plane) -> Plane {
        self.combine(other, |a, b| a & b)
    }
}

impl Not for &Plane {
    type Output = Plane;

    fn not(self) -> Plane {
        Plane::trimmed(self.len, self.words.iter().map(|word| !word).collect())
    }
}
