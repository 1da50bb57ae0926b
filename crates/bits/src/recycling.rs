//! An allocator that keeps the memory of long planes for any thread to use again.
//!
//! A plane is made by one thread and dropped by another, and most threads live for one task. An allocator with
//! a heap for each thread then holds much that only its owner can use, and what it gives back to the system
//! has to be cleared before its next use.
#![expect(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::ptr::null_mut;
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicIsize, AtomicUsize};

use crate::Line;

/// Blocks above `2^this` bytes are kept, for so many doublings. Each doubling has four sizes.
const LEAST_LOG: u32 = 13;
const DOUBLINGS: usize = 8;

/// Stands before another allocator. It never holds more, in use and kept, than was once in use at one time.
pub struct Recycling<A> {
    inner: A,
    shelves: [Shelf; 4 * DOUBLINGS],
    /// The bytes by which the most that was ever in use exceeds what is held. Negative is a new record.
    room_bytes: AtomicIsize,
}

/// The kept blocks of one size. Each holds the address of the next.
#[repr(align(64))]
struct Shelf {
    first: Mutex<usize>,
    bytes: AtomicUsize,
}

impl<A: GlobalAlloc> Recycling<A> {
    pub const fn new(inner: A) -> Self {
        let shelves = [const { Shelf { first: Mutex::new(0), bytes: AtomicUsize::new(0) } }; 4 * DOUBLINGS];
        Recycling { inner, shelves, room_bytes: AtomicIsize::new(0) }
    }

    /// Hands all that is kept to the other allocator.
    pub fn release(&self) {
        while self.release_one() {}
        self.room_bytes.store(0, Relaxed);
    }

    /// Frees a block from the fullest shelf, if there is any.
    fn release_one(&self) -> bool {
        let fullest = (0..self.shelves.len()).max_by_key(|&shelf| self.shelves[shelf].bytes.load(Relaxed));
        let (shelf, layout) = (fullest.unwrap_or(0), layout_of(fullest.unwrap_or(0)));
        let block = self.take(shelf);
        if !block.is_null() {
            // SAFETY: every block on a shelf came from `inner` with that shelf's layout.
            unsafe { self.inner.dealloc(block, layout) };
            self.room_bytes.fetch_add(layout.size() as isize, Relaxed);
        }
        !block.is_null()
    }

    fn take(&self, shelf: usize) -> *mut u8 {
        let Ok(mut first) = self.shelves[shelf].first.lock() else { return null_mut() };
        let block = std::ptr::with_exposed_provenance_mut::<usize>(*first);
        if !block.is_null() {
            // SAFETY: the shelf owns the block, and `dealloc` wrote this word.
            *first = unsafe { block.read() };
            self.shelves[shelf].bytes.fetch_sub(layout_of(shelf).size(), Relaxed);
        }
        block.cast()
    }
}

// SAFETY: a block is at least as large and as aligned as was asked for, and is on a shelf only while it is free.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Recycling<A> {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promise.
        let Some(shelf) = shelf_of(layout) else { return unsafe { self.inner.alloc(layout) } };
        let (kept, layout) = (self.take(shelf), layout_of(shelf));
        if !kept.is_null() {
            return kept;
        }
        self.room_bytes.fetch_sub(layout.size() as isize, Relaxed);
        while self.room_bytes.load(Relaxed) < 0 && self.release_one() {}
        self.room_bytes.fetch_max(0, Relaxed);
        // SAFETY: no shelf's size is zero.
        unsafe { self.inner.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller's promise.
        let Some(shelf) = shelf_of(layout) else { return unsafe { self.inner.dealloc(block, layout) } };
        if let Ok(mut first) = self.shelves[shelf].first.lock() {
            // SAFETY: the block is now ours, and has the room and the alignment for a word.
            unsafe { block.cast::<usize>().write(*first) };
            *first = block.expose_provenance();
            self.shelves[shelf].bytes.fetch_add(layout_of(shelf).size(), Relaxed);
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promise. A block's size decides how it is freed, not where it came from.
        unsafe { self.inner.alloc_zeroed(shelf_of(layout).map_or(layout, layout_of)) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller's promises, and `inner` is told the layouts that it knows the blocks by.
        unsafe {
            let [old, new] = [layout, Layout::from_size_align_unchecked(size, layout.align())]
                .map(|layout| shelf_of(layout).map_or(layout, layout_of));
            self.inner.realloc(block, old, new.size())
        }
    }
}

/// Only planes are aligned as lines are.
fn shelf_of(layout: Layout) -> Option<usize> {
    let last = layout.size().checked_sub(1).filter(|_| layout.align() == align_of::<Line>())?;
    let doubling = last.checked_ilog2()?.checked_sub(LEAST_LOG)?;
    ((doubling as usize) < DOUBLINGS)
        .then(|| 4 * doubling as usize + (last >> (LEAST_LOG + doubling - 2) & 3))
}

fn layout_of(shelf: usize) -> Layout {
    let size = (5 + shelf % 4) << (LEAST_LOG as usize + shelf / 4 - 2);
    Layout::from_size_align(size, align_of::<Line>()).expect("the sizes are small")
}

#[cfg(test)]
mod tests {
    use std::alloc::System;

    use super::*;

    fn lines(bytes: usize) -> Layout {
        Layout::from_size_align(bytes, align_of::<Line>()).unwrap()
    }

    #[test]
    fn a_block_has_the_least_size_that_holds_it() {
        for bytes in (0..3 << 20).step_by(64) {
            let Some(shelf) = shelf_of(lines(bytes)) else { continue };
            assert!(layout_of(shelf).size() >= bytes && (shelf == 0 || layout_of(shelf - 1).size() < bytes));
        }
    }

    #[test]
    fn blocks_are_used_again_and_give_way_to_other_sizes() {
        let recycling = Recycling::new(System);
        let kept = || recycling.shelves.iter().map(|shelf| shelf.bytes.load(Relaxed)).sum::<usize>();
        // SAFETY: each block is freed once, with its layout.
        unsafe {
            let blocks = [(); 4].map(|()| recycling.alloc(lines(1 << 15)));
            blocks.iter().for_each(|&block| recycling.dealloc(block, lines(1 << 15)));
            assert_eq!(recycling.alloc(lines(32_000)), blocks[3]);
            let larger = recycling.alloc(lines(1 << 16));
            assert_eq!(kept(), 1 << 15);
            recycling.dealloc(larger, lines(1 << 16));
            recycling.dealloc(blocks[3], lines(32_000));
        }
        recycling.release();
        assert_eq!(kept(), 0);
    }
}
