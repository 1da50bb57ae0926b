//! A plane that is written a few lines at a time, beside others.

use std::mem::MaybeUninit;
use std::sync::Arc;

use super::{Memory, Plane};
use crate::simd::{Line, prefetch};

pub(crate) struct Growing {
    lines: Arc<[MaybeUninit<Line>]>,
    /// The lines before this one are initialised.
    written: usize,
    len: usize,
}

impl Growing {
    /// Room for `len` bits.
    pub fn new(len: usize) -> Growing {
        Growing { lines: Arc::new_uninit_slice(len.div_ceil(Line::BITS)), written: 0, len }
    }

    /// Adds lines, and asks for the memory of as many more.
    #[inline(always)]
    pub fn extend(&mut self, lines: impl ExactSizeIterator<Item = Line>) {
        let (rest, ahead) =
            (&mut Arc::get_mut(&mut self.lines).expect("it has one owner")[self.written..], lines.len());
        for (place, line) in rest.iter_mut().zip(lines) {
            prefetch(place.as_ptr().wrapping_add(ahead));
            place.write(line);
            self.written += 1;
        }
    }

    /// The plane, once all its lines are there.
    pub fn finish(self) -> Plane {
        assert_eq!(self.written, self.lines.len());
        #[expect(unsafe_code)]
        // SAFETY: `written` counts the lines that are initialised.
        let mut lines = unsafe { self.lines.assume_init() };
        Line::clear_from(Arc::get_mut(&mut lines).expect("it has one owner"), self.len);
        Plane { memory: Memory::Own(lines), first: 0, len: self.len }
    }
}
