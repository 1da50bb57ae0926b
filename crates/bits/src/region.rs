//! An allocator for long blocks: planes, messages and slabs.
//!
//! They all lie in one region of huge pages, each at the lowest free place. So a process holds little more than it once
//! had in use, and seldom touches a new page. A general allocator rounds a plane of 128 KiB up by half, and wanders.
//! No lock is taken, since a thread of low priority could lose its processor while it held one.
#![expect(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::io;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use crate::Line;

/// Shorter blocks are left to the other allocator.
const LONG_BYTES: usize = 32 << 10;
/// A block is whole units, so the shortest may waste a fifth. The spare line keeps planes from all beginning in one set of
/// the cache.
const UNIT_BYTES: usize = LONG_BYTES / 4 + size_of::<Line>();
/// One word says which of so many units are taken.
const WORD_UNITS: usize = 64;
const WORD_BYTES: usize = WORD_UNITS * UNIT_BYTES;
/// A search passes over so many words at once, if they are known to have no room.
const GROUP_WORDS: usize = 128;
/// Memory goes back in whole huge pages. One that was split would be faulted in again 4 KiB at a time.
const PAGE_BYTES: usize = 2 << 20;
/// So many go back before it is asked whether that is enough.
const BATCH_PAGES: usize = 32;

/// Stands before another allocator, which serves short blocks, and all others until the region is reserved or when it is full.
pub struct Region<A> {
    other: A,
    units: OnceLock<Units>,
}

struct Units {
    /// The address of the first.
    start: usize,
    taken: Box<[AtomicU64]>,
    /// For each group, the most units that may yet be found there. It only steers the search.
    most_free: Box<[AtomicUsize]>,
    /// For each page, whether a block has lain in it since it was last given back.
    is_touched: Box<[AtomicBool]>,
    was_used: AtomicBool,
}

impl<A> Region<A> {
    /// With no region yet.
    pub const fn new(other: A) -> Self {
        Region { other, units: OnceLock::new() }
    }

    /// Sets addresses aside for so many bytes, for the life of the process. They take memory only once they are used.
    pub fn reserve(&self, bytes: usize) -> io::Result<()> {
        let taken: Box<[AtomicU64]> = (0..bytes.div_ceil(WORD_BYTES)).map(|_| AtomicU64::new(0)).collect();
        let (len, flags) =
            (taken.len() * WORD_BYTES, libc::MAP_PRIVATE | libc::MAP_ANON | libc::MAP_NORESERVE);
        // SAFETY: a new mapping, at a place of the system's choosing, touches no other.
        let start = unsafe {
            libc::mmap(std::ptr::null_mut(), len, libc::PROT_READ | libc::PROT_WRITE, flags, -1, 0)
        };
        if start == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        // SAFETY: neither changes any contents. Where they fail, the pages are ordinary ones.
        #[cfg(target_os = "linux")]
        unsafe {
            libc::prctl(libc::PR_SET_THP_DISABLE, 0usize, 0usize, 0usize, 0usize);
            libc::madvise(start, len, libc::MADV_HUGEPAGE);
        }
        let most_free = taken.chunks(GROUP_WORDS).map(|_| usize::MAX.into()).collect();
        let is_touched = (0..len.div_ceil(PAGE_BYTES) + 1).map(|_| false.into()).collect();
        let start = start.expose_provenance();
        let units = Units { start, taken, most_free, is_touched, was_used: false.into() };
        self.units.set(units).map_err(|_| io::ErrorKind::AlreadyExists.into())
    }

    /// Whether a block has been taken since this was last asked.
    pub fn was_used(&self) -> bool {
        self.units.get().is_some_and(|units| units.was_used.swap(false, Relaxed))
    }

    /// Gives free memory back to the system until `is_enough`. The highest goes first, since it is needed last.
    pub fn give_back(&self, mut is_enough: impl FnMut() -> bool) {
        let Some(units) = self.units.get() else { return };
        let pages =
            units.start.div_ceil(PAGE_BYTES)..(units.start + units.taken.len() * WORD_BYTES) / PAGE_BYTES;
        for (count, page) in pages.rev().filter(|&page| units.touch_of(page).load(Relaxed)).enumerate() {
            if count % BATCH_PAGES == 0 && is_enough() {
                return;
            }
            units.give_back(page);
        }
    }

    /// The units of a block, if it lies in the region.
    #[inline]
    fn units_of(&self, block: *mut u8, layout: Layout) -> Option<(&Units, Range<usize>)> {
        let units = self.units_for(layout)?;
        let first = block.addr().checked_sub(units.start)? / UNIT_BYTES;
        (first < units.taken.len() * WORD_UNITS)
            .then(|| (units, first..first + layout.size().div_ceil(UNIT_BYTES)))
    }

    #[inline]
    fn units_for(&self, layout: Layout) -> Option<&Units> {
        (layout.size() >= LONG_BYTES && layout.align() <= align_of::<Line>()).then(|| self.units.get())?
    }
}

impl Units {
    /// The address of the lowest free run of so many.
    fn take(&self, count: usize) -> Option<usize> {
        if !self.was_used.load(Relaxed) {
            self.was_used.store(true, Relaxed);
        }
        let in_group = |(group, most_free): (usize, &AtomicUsize)| {
            let mut words = group * GROUP_WORDS..self.taken.len().min((group + 1) * GROUP_WORDS);
            words.clone().find_map(|word| self.take_at(word, count)).or_else(|| {
                // What is freed from now on raises it again, and what was freed before is found here.
                most_free.fetch_min(count - 1, SeqCst);
                words
                    .find_map(|word| self.take_at(word, count))
                    .inspect(|_| most_free.store(usize::MAX, SeqCst))
            })
        };
        let mut groups =
            self.most_free.iter().enumerate().filter(|(_, most_free)| most_free.load(Relaxed) >= count);
        let address = self.start + groups.find_map(in_group)? * UNIT_BYTES;
        for page in address / PAGE_BYTES..(address + count * UNIT_BYTES).div_ceil(PAGE_BYTES) {
            if !self.touch_of(page).load(Relaxed) {
                self.touch_of(page).store(true, Relaxed);
            }
        }
        Some(address)
    }

    /// Pages are numbered by their addresses.
    fn touch_of(&self, page: usize) -> &AtomicBool {
        &self.is_touched[page - self.start / PAGE_BYTES]
    }

    /// The first of so many units that begin in the word with this number, if they are free.
    fn take_at(&self, number: usize, count: usize) -> Option<usize> {
        let is_free =
            |(word, bits): (usize, u64)| self.taken.get(word).is_some_and(|it| it.load(SeqCst) & bits == 0);
        loop {
            let taken = self.taken[number].load(SeqCst);
            let within = (count < WORD_UNITS).then(|| first_run(!taken, count)).flatten();
            let at_the_end = WORD_UNITS - taken.leading_zeros() as usize;
            let first = number * WORD_UNITS + within.or((at_the_end < WORD_UNITS).then_some(at_the_end))?;
            if !words_of(first..first + count).all(is_free) {
                // Another thread has come first, or the next word has no room for the rest.
                within?;
            } else if self.mark(first..first + count) {
                return Some(first);
            }
        }
    }

    /// Takes all of these units, or none.
    fn mark(&self, units: Range<usize>) -> bool {
        let is_lost = |&(word, bits): &(usize, u64)| {
            self.taken[word].fetch_update(SeqCst, SeqCst, |it| (it & bits == 0).then_some(it | bits)).is_err()
        };
        let lost = words_of(units.clone()).find(is_lost);
        lost.inspect(|(word, _)| self.free(units.start..word * WORD_UNITS)).is_none()
    }

    /// Gives a page back, unless a block lies in it.
    fn give_back(&self, page: usize) {
        let (address, offset) = (page * PAGE_BYTES, page * PAGE_BYTES - self.start);
        let units = offset / UNIT_BYTES..(offset + PAGE_BYTES).div_ceil(UNIT_BYTES);
        if self.mark(units.clone()) {
            // SAFETY: the page lies within units that this thread has taken.
            unsafe {
                libc::madvise(std::ptr::with_exposed_provenance_mut(address), PAGE_BYTES, libc::MADV_DONTNEED)
            };
            self.touch_of(page).store(false, Relaxed);
            self.free(units);
        }
    }

    fn free(&self, units: Range<usize>) {
        for (word, bits) in words_of(units) {
            self.taken[word].fetch_and(!bits, SeqCst);
            let most_free = &self.most_free[word / GROUP_WORDS];
            if most_free.load(SeqCst) < usize::MAX {
                most_free.store(usize::MAX, SeqCst);
            }
        }
    }
}

/// The number of each word that has some of these units, and their bits in it.
fn words_of(mut units: Range<usize>) -> impl Iterator<Item = (usize, u64)> {
    std::iter::from_fn(move || {
        let (word, first) = (units.start / WORD_UNITS, units.start % WORD_UNITS);
        let count = units.len().min(WORD_UNITS - first);
        units.start += count;
        (count > 0).then(|| (word, bits(first..first + count)))
    })
}

/// A word with these bits set, of which there is at least one.
fn bits(range: Range<usize>) -> u64 {
    !0 >> (WORD_UNITS - range.len()) << range.start
}

/// Where the lowest run of `count` set bits begins.
fn first_run(mut starts: u64, count: usize) -> Option<usize> {
    let mut len = 1;
    while len < count && starts != 0 {
        let more = len.min(count - len);
        (starts, len) = (starts & starts >> more, len + more);
    }
    (starts != 0).then(|| starts.trailing_zeros() as usize)
}

// SAFETY: a block of the region is units that its taker alone has marked, until it is freed. They are whole lines from
// the start of a page. Every other block comes from `other`, and goes back to it.
unsafe impl<A: GlobalAlloc> GlobalAlloc for &Region<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match self.units_for(layout).and_then(|units| units.take(layout.size().div_ceil(UNIT_BYTES))) {
            Some(address) => std::ptr::with_exposed_provenance_mut(address),
            // SAFETY: the caller's promise.
            None => unsafe { self.other.alloc(layout) },
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        match self.units_of(block, layout) {
            Some((units, range)) => units.free(range),
            // SAFETY: the caller's promise.
            None => unsafe { self.other.dealloc(block, layout) },
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promise; and a new block has that size.
        unsafe {
            if self.units_for(layout).is_none() {
                return self.other.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller's promises; and two blocks do not overlap.
        unsafe {
            let wanted = Layout::from_size_align_unchecked(size, layout.align());
            if self.units_for(layout).or(self.units_for(wanted)).is_none() {
                return self.other.realloc(block, layout, size);
            }
            let new = self.alloc(wanted);
            if !new.is_null() {
                new.copy_from_nonoverlapping(block, size.min(layout.size()));
                self.dealloc(block, layout);
            }
            new
        }
    }
}

#[cfg(test)]
mod tests {
    use std::alloc::System;

    use super::*;
    use crate::Prg;

    fn region(words: usize) -> Region<System> {
        let region = Region::new(System);
        region.reserve(words * WORD_BYTES).unwrap();
        region
    }

    fn layout(bytes: usize) -> Layout {
        Layout::from_size_align(bytes, align_of::<Line>()).unwrap()
    }

    #[test]
    fn planes_lie_side_by_side_and_a_gap_is_filled_first() {
        let (region, plane) = (&region(8), layout(128 << 10));
        // SAFETY: no block is used, and one is freed.
        let take = || region.units_of(unsafe { region.alloc(plane) }, plane).map(|(_, units)| units.start);
        assert!((0..32).all(|number| take() == Some(16 * number)) && take().is_none());
        region.units.get().unwrap().free(48..80);
        assert_eq!([take(), take(), take()], [Some(48), Some(64), None]);
        assert!(region.was_used() && !region.was_used());
    }

    #[test]
    fn a_group_that_was_full_is_searched_again_once_it_has_a_gap() {
        let region = region(3 * GROUP_WORDS);
        let (units, all) = (region.units.get().unwrap(), 3 * GROUP_WORDS * WORD_UNITS);
        let take = |count| units.take(count).map(|address| (address - units.start) / UNIT_BYTES);
        assert!((0..all).step_by(4).all(|first| take(4) == Some(first)) && take(1).is_none());
        [all - 8..all, 4..8, 9060..9188].into_iter().for_each(|gap| units.free(gap));
        assert_eq!([100, 30, 8, 4, 21].map(take), [Some(9060), None, Some(9160), Some(4), None]);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn only_as_much_goes_back_as_is_asked_for_and_from_the_top() {
        let (region, bytes) = (&region(8 * BATCH_PAGES), 8 * BATCH_PAGES * WORD_BYTES);
        // SAFETY: the block is read within its layout, and is given back only while it is free.
        let marks = || unsafe {
            let block = region.alloc(layout(bytes));
            let marks = [bytes / 4, bytes / 4 * 3].map(|at| block.add(at).replace(7));
            region.dealloc(block, layout(bytes));
            marks
        };
        marks();
        let mut batches = 0..1;
        region.give_back(|| batches.next().is_none());
        assert_eq!(marks(), [7, 0]);
    }

    /// The region is often full, and is given back all the while.
    #[test]
    fn blocks_keep_their_contents_among_many_threads() {
        let region = &region(96);
        let churn = |thread: u8| {
            let mut held = [None; 5];
            for Line([slot, size, scale, way, ..]) in Prg::new(&[thread; 16]).lines(0, 300) {
                let (mark, new) =
                    (8 * thread + slot as u8 % 5, layout(1 + size as usize % (40_000 << (scale % 8))));
                let slot = &mut held[usize::from(mark % 8)];
                // SAFETY: each block is used within its layout, and by this thread alone.
                unsafe {
                    let (block, kept, expected) = match slot.take() {
                        Some((block, old)) if way % 2 == 0 => {
                            (region.realloc(block, old, new.size()), old.size(), mark)
                        }
                        old => {
                            old.into_iter().for_each(|(block, old)| region.dealloc(block, old));
                            (region.alloc_zeroed(new), new.size(), 0)
                        }
                    };
                    assert!(block.cast::<Line>().is_aligned());
                    assert!(
                        *std::slice::from_raw_parts(block, kept.min(new.size()))
                            == vec![expected; kept.min(new.size())]
                    );
                    block.write_bytes(mark, new.size());
                    *slot = Some((block, new));
                }
                if way % 8 == 1 {
                    region.give_back(|| false);
                }
            }
            // SAFETY: as above.
            held.into_iter().flatten().for_each(|(block, layout)| unsafe { region.dealloc(block, layout) });
        };
        std::thread::scope(|scope| (1..=8).for_each(|thread| _ = scope.spawn(move || churn(thread))));
        assert!(region.units.get().unwrap().taken.iter().all(|word| word.load(Relaxed) == 0));
    }
}
