//! Planes in memory that somebody else owns.

use bytemuck::cast_slice;

use crate::Line;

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
