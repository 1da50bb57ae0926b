//! Planes in memory that somebody else owns.

use bytemuck::cast_slice;

use super::AHEAD_LINES;
use crate::lines::Output;
use crate::simd::{Line, prefetch};

/// The bits of a [`Plane`](super::Plane), wherever they lie. The unused bits of the last line are zero.
#[derive(Clone, Copy)]
pub struct Bits<'a> {
    pub(super) lines: &'a [Line],
    pub(super) len: usize,
}

impl<'a> Bits<'a> {
    /// The `len` bits that were written at the start of `lines`.
    #[inline]
    pub fn new(lines: &'a [Line], len: usize) -> Self {
        Bits { lines: &lines[..len.div_ceil(Line::BITS)], len }
    }

    /// The bits, 512 to a line.
    #[inline]
    pub fn lines(self) -> &'a [Line] {
        self.lines
    }

    /// The bits, eight to a byte, least significant first.
    pub fn bytes(self) -> &'a [u8] {
        &cast_slice(self.lines)[..self.len.div_ceil(8)]
    }

    /// Bit `index`.
    #[inline]
    pub fn get(self, index: usize) -> bool {
        assert!(index < self.len);
        self.lines[index / Line::BITS].0[index / 64 % 8] >> (index % 64) & 1 == 1
    }
}

/// A place for the output of an operation.
pub struct Room<'a> {
    /// Just as many as the bits take.
    pub lines: &'a mut [Line],
    /// The number of bits.
    pub len: usize,
}

impl Output for Room<'_> {
    type Made = ();

    #[inline(always)]
    fn bits(&self) -> usize {
        self.len
    }

    #[inline(always)]
    fn write(self, mut line: impl FnMut(usize) -> Line) {
        let last = self.lines.as_ptr_range().end.wrapping_sub(1);
        for (index, place) in self.lines.iter_mut().enumerate() {
            prefetch(std::ptr::from_ref(place).wrapping_add(AHEAD_LINES).min(last));
            *place = line(index);
        }
        Line::clear_from(self.lines, self.len);
    }
}
