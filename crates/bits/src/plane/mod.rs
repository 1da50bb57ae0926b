//! A vector of bits, and the operations on it that cost no gate.

mod assembly;
mod blocks;
mod borrowed;
mod moves;
mod slab;
#[cfg(test)]
mod tests;

use std::fmt;
use std::hash::{Hash, Hasher};
use std::mem::MaybeUninit;
use std::ops::{BitAnd, BitXor, Deref, Not};
use std::sync::Arc;

use bytemuck::cast_slice;
use bytes::Bytes;

pub use self::assembly::Assembly;
pub use self::borrowed::Bits;
pub use self::slab::{Room, Slab};
use crate::Stream;
use crate::kernels::PAGE_LINES;
use crate::lines::{self, Output};
use crate::simd::{Isa, Line, Vector, dispatch, prefetch};

/// How far ahead of its use a plane's memory is asked for. It is seldom in the cache.
const AHEAD_LINES: usize = 32;

/// One bit of every row of a chunk. Immutable, and cheap to clone.
///
/// Bit `i` is bit `i % 64` of word `i / 64`. The unused bits of the last line are zero.
#[derive(Clone)]
pub struct Plane {
    /// The plane is the lines from number `first` on. Slices may share the memory of a longer plane.
    memory: Memory,
    first: usize,
    len: usize,
}

#[derive(Clone)]
enum Memory {
    Own(Arc<[Line]>),
    /// A count of references in front of a long plane would push it into a larger size class.
    Apart(Arc<Vec<Line>>),
    /// Whole lines, at a line's alignment.
    Adopted(Arc<Bytes>),
    /// The start of a key stream.
    Drawn(Arc<(Vec<Line>, Stream)>),
}

impl Deref for Memory {
    type Target = [Line];

    #[inline]
    fn deref(&self) -> &[Line] {
        match self {
            Memory::Own(lines) => lines,
            Memory::Apart(lines) => lines,
            Memory::Adopted(bytes) => cast_slice(bytes),
            Memory::Drawn(drawn) => &drawn.0,
        }
    }
}

/// The same memory.
fn bytes_of(lines: Vec<Line>) -> Bytes {
    struct Lines(Vec<Line>);

    impl AsRef<[u8]> for Lines {
        fn as_ref(&self) -> &[u8] {
            cast_slice(&self.0)
        }
    }

    Bytes::from_owner(Lines(lines))
}

/// A plane of so many bits, as the output of an operation on lines.
pub struct New(pub usize);

impl Output for New {
    type Made = Plane;

    #[inline(always)]
    fn bits(&self) -> usize {
        self.0
    }

    #[inline(always)]
    fn write(self, line: impl FnMut(usize) -> Line) -> Plane {
        Plane::from_line_fn(self.0, line)
    }
}

impl PartialEq for Plane {
    fn eq(&self, other: &Plane) -> bool {
        self.len == other.len && self.words() == other.words()
    }
}

impl Eq for Plane {}

impl Hash for Plane {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.words(), self.len).hash(state);
    }
}

/// Shows the length alone: a plane may hold a share.
impl fmt::Debug for Plane {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Plane({} bits)", self.len)
    }
}

/// Making planes. Every constructor drops the bits past `len`.
impl Plane {
    /// The most memory that a short plane takes beside its bits: itself, its count of references, and the rest of its last line.
    pub const OVERHEAD_BYTES: usize = size_of::<Plane>() + 2 * size_of::<Line>();

    /// `len` copies of `bit`.
    pub fn filled(len: usize, bit: bool) -> Plane {
        dispatch!(Isa::best(), V => Plane::from_line_fn(len, #[inline(always)] |_| V::splat(all(bit)).line()))
    }

    /// `len` zeros.
    pub fn zeros(len: usize) -> Plane {
        Plane::filled(len, false)
    }

    /// The plane whose bit `i` is `bit(i)`.
    pub fn from_fn(len: usize, bit: impl FnMut(usize) -> bool) -> Plane {
        New(len).write_bits(bit)
    }

    /// The plane whose word `w` is `word(w)`, asked for in order.
    #[inline(always)]
    pub fn from_word_fn(len: usize, word: impl FnMut(usize) -> u64) -> Plane {
        New(len).write_words(word)
    }

    /// The first `len` bits of `words`.
    pub fn from_words(len: usize, words: &[u64]) -> Plane {
        Plane::copied(len, cast_slice(&words[..len.div_ceil(64)]))
    }

    /// The inverse of [`Plane::as_bytes`], or `None` if `bytes` has the wrong length.
    pub fn from_bytes(len: usize, bytes: &[u8]) -> Option<Plane> {
        (bytes.len() == len.div_ceil(8)).then(|| Plane::copied(len, bytes))
    }

    /// As [`Plane::from_bytes`], but whole lines that an [`Assembly`] made are not copied.
    pub fn adopt(len: usize, bytes: Bytes) -> Option<Plane> {
        if len == 8 * bytes.len() && bytemuck::try_cast_slice::<u8, Line>(&bytes).is_ok() {
            return Some(Plane { memory: Memory::Adopted(Arc::new(bytes)), first: 0, len });
        }
        Plane::from_bytes(len, &bytes)
    }

    /// A new plane, with the `stream` that it is the start of.
    pub(crate) fn named(self, stream: Stream) -> Plane {
        let lines = match self.memory {
            Memory::Apart(lines) => Arc::unwrap_or_clone(lines),
            short => short.to_vec(),
        };
        Plane { memory: Memory::Drawn(Arc::new((lines, stream))), ..self }
    }

    /// Lets `fill(first, lines)` write each page in turn: zeroed lines, of which the first is line
    /// number `first`. A page stays in the fastest cache however many times `fill` passes over it.
    #[inline(always)]
    pub fn from_pages(len: usize, mut fill: impl FnMut(usize, &mut [Line])) -> Plane {
        #[expect(unsafe_code)]
        // SAFETY: the pages cover all the lines.
        unsafe {
            Plane::allocate(
                len,
                #[inline(always)]
                |lines| {
                    for (page, lines) in lines.chunks_mut(PAGE_LINES).enumerate() {
                        fill(page * PAGE_LINES, lines.write_copy_of_slice(&ZERO_PAGE[..lines.len()]));
                    }
                },
            )
        }
    }

    #[inline(always)]
    fn from_line_fn(len: usize, line: impl FnMut(usize) -> Line) -> Plane {
        #[expect(unsafe_code)]
        // SAFETY: it writes every line.
        unsafe {
            Plane::allocate(
                len,
                #[inline(always)]
                |lines| write_lines(lines, line),
            )
        }
    }

    fn copied(len: usize, bytes: &[u8]) -> Plane {
        let (whole, rest) = bytes.as_chunks::<64>();
        let mut last = [0; 64];
        last[..rest.len()].copy_from_slice(rest);
        dispatch!(Isa::best(), V => Plane::from_line_fn(len, #[inline(always)] |i| {
            V::load(&bytemuck::cast(*whole.get(i).unwrap_or(&last))).line()
        }))
    }

    /// Planes are made at the speed of memory, so their lines are not cleared first.
    ///
    /// # Safety
    /// `write` must initialise every line.
    #[expect(unsafe_code)]
    #[inline(always)]
    unsafe fn allocate(len: usize, write: impl FnOnce(&mut [MaybeUninit<Line>])) -> Plane {
        let count = len.div_ceil(Line::BITS);
        let (mut own, mut apart) = (None, None);
        let lines = match count < PAGE_LINES {
            true => Arc::get_mut(own.insert(Arc::new_uninit_slice(count))).expect("it has one owner"),
            false => apart.insert(Box::new_uninit_slice(count)),
        };
        write(lines);
        // SAFETY: the caller's promise, each time.
        let memory = unsafe {
            Line::clear_from(lines.assume_init_mut(), len);
            let own = own.map(|lines| Memory::Own(lines.assume_init()));
            own.or_else(|| apart.map(|lines| Memory::Apart(Arc::new(lines.assume_init().into()))))
        };
        Plane { memory: memory.expect("one of the two was made"), first: 0, len }
    }
}

/// Initialises every line.
#[inline(always)]
fn write_lines(lines: &mut [MaybeUninit<Line>], mut line: impl FnMut(usize) -> Line) {
    let last = lines.as_ptr_range().end.wrapping_sub(1);
    for (index, place) in lines.iter_mut().enumerate() {
        prefetch(std::ptr::from_ref(place).wrapping_add(AHEAD_LINES).min(last).cast());
        place.write(line(index));
    }
}

static ZERO_PAGE: [Line; PAGE_LINES] = [Line::ZERO; PAGE_LINES];

/// Reading planes.
impl Plane {
    /// The number of bits.
    #[inline]
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether there are no bits.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The bits, 512 to a line.
    #[inline]
    pub fn lines(&self) -> &[Line] {
        self.bits().lines()
    }

    /// The bits, for an operation to read.
    #[inline]
    pub fn bits(&self) -> Bits<'_> {
        Bits::new(&self.memory[self.first..], self.len)
    }

    /// The bits, 64 to a word.
    #[inline]
    pub fn words(&self) -> &[u64] {
        &cast_slice(self.lines())[..self.len.div_ceil(64)]
    }

    /// The bits in `len().div_ceil(8)` bytes, least significant first.
    pub fn as_bytes(&self) -> &[u8] {
        self.bits().bytes()
    }

    /// A copy of [`Plane::as_bytes`].
    pub fn to_bytes(&self) -> Vec<u8> {
        self.as_bytes().to_vec()
    }

    /// The key stream that it is known to be the start of. A party's workers hand that on, in place of the bits.
    pub fn stream(&self) -> Option<&Stream> {
        if let (Memory::Drawn(drawn), 0) = (&self.memory, self.first) { Some(&drawn.1) } else { None }
    }

    /// Bit `index`.
    #[inline]
    pub fn get(&self, index: usize) -> bool {
        self.bits().get(index)
    }
}

/// Lets a message own a plane instead of a copy of it.
impl AsRef<[u8]> for Plane {
    fn as_ref(&self) -> &[u8] {
        self.as_bytes()
    }
}

/// 64 copies of `bit`.
#[inline(always)]
pub(crate) fn all(bit: bool) -> u64 {
    u64::from(bit).wrapping_neg()
}

impl Plane {
    /// The XOR of one or more planes of equal length.
    pub fn xor_all(planes: &[&Plane]) -> Plane {
        let len = planes[0].len;
        assert!(planes.iter().all(|plane| plane.len == len));
        match *planes {
            [a] => a.clone(),
            [a, b] => lines::xor(New(len), &[a.lines(), b.lines()]),
            _ => lines::xor(New(len), &planes.iter().map(|plane| plane.lines()).collect::<Vec<_>>()),
        }
    }
}

impl BitXor for &Plane {
    type Output = Plane;

    fn bitxor(self, other: &Plane) -> Plane {
        Plane::xor_all(&[self, other])
    }
}

impl BitAnd for &Plane {
    type Output = Plane;

    fn bitand(self, other: &Plane) -> Plane {
        assert_eq!(self.len, other.len);
        lines::and(New(self.len), self.lines(), other.lines())
    }
}

impl Not for &Plane {
    type Output = Plane;

    fn not(self) -> Plane {
        lines::not(New(self.len), self.lines())
    }
}
