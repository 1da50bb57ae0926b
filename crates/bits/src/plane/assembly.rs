//! Writing memory that will not be read before it has left the cache.
//!
//! An ordinary store first fetches the line that it is about to replace, and pushes another out of the cache.
//! A streaming store does neither, and takes about a quarter of the time.
#![expect(unsafe_code)]

use std::marker::PhantomData;
use std::sync::Arc;

use bytemuck::cast_slice_mut;
use bytes::Bytes;

use super::{Memory, Plane, bytes_of};
use crate::simd::{Isa, Line, Vector, dispatch};

const LINE_BYTES: usize = size_of::<Line>();

/// Bytes that are given piece by piece, and go straight to memory. [`Plane::adopt`](crate::Plane::adopt) makes
/// planes of them.
pub struct Assembly {
    /// Not to be read, moved or freed before the [`Fence`] has been dropped. Fields are dropped in order.
    fence: Fence,
    lines: Vec<Line>,
    /// The bytes past the last whole line.
    partial: [Line; 1],
    partial_bytes: usize,
}

impl Assembly {
    /// Room for `bytes`, and no more.
    pub fn new(bytes: usize) -> Assembly {
        let lines = Vec::with_capacity(bytes.div_ceil(LINE_BYTES));
        Assembly { fence: Fence(PhantomData), lines, partial: [Line::ZERO], partial_bytes: 0 }
    }

    /// Adds `bytes` at the end.
    pub fn push(&mut self, mut bytes: &[u8]) {
        if self.partial_bytes > 0 {
            let (head, rest) = bytes.split_at(bytes.len().min(LINE_BYTES - self.partial_bytes));
            self.add_to_partial(head);
            if self.partial_bytes < LINE_BYTES {
                return;
            }
            self.push_whole(&[bytemuck::cast(self.partial)]);
            (self.partial_bytes, bytes) = (0, rest);
        }
        let (whole, rest) = bytes.as_chunks();
        self.push_whole(whole);
        if !rest.is_empty() {
            self.add_to_partial(rest);
        }
    }

    /// The first `len` bits, as a plane. Just their whole lines must have been pushed.
    pub fn into_plane(self, len: usize) -> Plane {
        let Assembly { fence, mut lines, partial_bytes, .. } = self;
        drop(fence);
        assert!(partial_bytes == 0 && lines.len() == len.div_ceil(Line::BITS));
        Line::clear_from(&mut lines, len);
        Plane { memory: Memory::Apart(Arc::new(lines)), first: 0, len }
    }

    /// All that was pushed.
    pub fn finish(self) -> Bytes {
        let Assembly { fence, mut lines, partial, partial_bytes } = self;
        drop(fence);
        let len = lines.len() * LINE_BYTES + partial_bytes;
        lines.extend(partial.into_iter().filter(|_| partial_bytes > 0));
        let mut bytes = bytes_of(lines);
        bytes.truncate(len);
        bytes
    }

    fn add_to_partial(&mut self, bytes: &[u8]) {
        cast_slice_mut(&mut self.partial)[self.partial_bytes..][..bytes.len()].copy_from_slice(bytes);
        self.partial_bytes += bytes.len();
    }

    fn push_whole(&mut self, whole: &[[u8; LINE_BYTES]]) {
        dispatch!(Isa::best(), V => for &bytes in whole {
            self.push_line(V::load(&bytemuck::cast(bytes)));
        })
    }

    /// Adds a whole line, to whole lines.
    #[inline(always)]
    pub(crate) fn push_line<V: Vector>(&mut self, line: V) {
        // SAFETY: nothing touches `lines` while `fence` lives, and both stay on this thread. Then one more is written.
        unsafe {
            line.stream(&mut self.lines.spare_capacity_mut()[0]);
            self.lines.set_len(self.lines.len() + 1);
        }
    }
}

/// Completes its thread's streaming stores when it is dropped. It cannot be sent to another thread.
struct Fence(PhantomData<*const ()>);

impl Drop for Fence {
    fn drop(&mut self) {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: SSE is part of x86-64.
        unsafe {
            std::arch::x86_64::_mm_sfence();
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn pieces_of_any_length_come_out_end_to_end(
            pieces in prop::collection::vec(prop::collection::vec(any::<u8>(), 0..200), 0..8),
        ) {
            let expected = pieces.concat();
            let mut assembly = Assembly::new(expected.len());
            pieces.iter().for_each(|piece| assembly.push(piece));
            let bytes = assembly.finish();
            prop_assert_eq!(&bytes, &expected);
            let len = 8 * expected.len();
            prop_assert_eq!(Plane::adopt(len, bytes), Plane::from_bytes(len, &expected));
        }
    }

    #[test]
    fn only_whole_aligned_lines_are_adopted_in_place() {
        let mut assembly = Assembly::new(256);
        assembly.push(&[0xFF; 256]);
        let bytes = assembly.finish();
        for (start, len, is_in_place) in [(64, 1024, true), (8, 1024, false), (64, 1023, false)] {
            let plane = Plane::adopt(len, bytes.slice(start..start + 128)).unwrap();
            assert_eq!(plane, Plane::filled(len, true));
            assert_eq!(plane.as_bytes().as_ptr() == bytes[start..].as_ptr(), is_in_place);
        }
    }
}
