//! Memory for many planes, which is not cleared before it is first written.
#![expect(unsafe_code)]

use std::mem::MaybeUninit;

use super::write_lines;
use crate::Line;
use crate::lines::Output;

/// Lines that are written where their owner says, and can be read up to the last that was.
#[derive(Default)]
pub struct Slab {
    lines: Box<[MaybeUninit<Line>]>,
    /// All lines before this one are initialised.
    written: usize,
}

/// A place in a [`Slab`] for the output of an operation.
pub struct Room<'a> {
    /// Only whole values are ever written here, since some lines may count as initialised.
    lines: &'a mut [MaybeUninit<Line>],
    len: usize,
    /// The slab's count of written lines, and the end of this room.
    written: &'a mut usize,
    end: usize,
}

impl Slab {
    /// With room for so many lines.
    pub fn new(lines: usize) -> Slab {
        Slab { lines: Box::new_uninit_slice(lines), written: 0 }
    }

    /// Whether it has no room at all.
    pub fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    /// Up to the last that was written.
    #[inline]
    pub fn lines(&self) -> &[Line] {
        // SAFETY: the invariant of `written`.
        unsafe { self.lines[..self.written].assume_init_ref() }
    }

    /// Room for `len` bits from line `start` on, between the lines before it and those after.
    #[inline]
    pub fn room(&mut self, start: usize, len: usize) -> (&[Line], Room<'_>, &[Line]) {
        let (Slab { lines, written }, end) = (self, start + len.div_ceil(Line::BITS));
        if *written < start {
            lines[*written..start].fill(MaybeUninit::new(Line::ZERO));
            *written = start;
        }
        let (rest, after) = lines[..end.max(*written)].split_at_mut(end);
        let (before, lines) = rest.split_at_mut(start);
        // SAFETY: both lie before `written`.
        let [before, after] = unsafe { [before.assume_init_ref(), after.assume_init_ref()] };
        (before, Room { lines, len, written, end }, after)
    }
}

impl Output for Room<'_> {
    type Made = ();

    #[inline(always)]
    fn bits(&self) -> usize {
        self.len
    }

    #[inline(always)]
    fn write(self, line: impl FnMut(usize) -> Line) {
        write_lines(self.lines, line);
        // SAFETY: each has just been written.
        Line::clear_from(unsafe { self.lines.assume_init_mut() }, self.len);
        *self.written = self.end.max(*self.written);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_was_written_can_be_read_and_gaps_are_zeros() {
        let (mut slab, ones) = (Slab::new(9), Line([!0; 8]));
        _ = slab.room(0, 1000);
        assert!(slab.lines().is_empty());
        slab.room(2, 1024).1.write(|_| ones);
        let (before, room, after) = slab.room(2, 3);
        assert!(before == [Line::ZERO; 2] && after == [ones]);
        room.write(|_| ones);
        assert!(slab.lines() == [Line::ZERO, Line::ZERO, Line([7, 0, 0, 0, 0, 0, 0, 0]), ones]);
    }
}
