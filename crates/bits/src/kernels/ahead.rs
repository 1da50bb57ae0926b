//! Fetches a pass's pages before they are wanted. A proof reads planes that have left the caches.

use super::PAGE_LINES;
use crate::simd::{Line, prefetch};

/// Pages that are fetched side by side, a line of each at a time. Small steps between the arithmetic let
/// the waiting overlap the work.
const STREAMS: usize = 4;
/// The first round takes eight products of six pages in a burst, and then computes. The next eight should
/// arrive meanwhile.
const PAGES_AHEAD: usize = 52;

/// The pages that a pass will read, and how far it has got. It changes no result, only the speed.
pub struct Lookahead {
    pages: Vec<*const Line>,
    /// These count pages.
    read: usize,
    begun: usize,
    /// The pages that are being fetched, and their next line.
    streams: [*const Line; STREAMS],
    line: usize,
}

impl Lookahead {
    /// For a pass that reads the first page of each of these, in this order.
    pub fn new<'a>(pages: impl Iterator<Item = &'a [Line]>) -> Lookahead {
        let pages = pages.map(<[Line]>::as_ptr).collect();
        let streams = [std::ptr::null(); STREAMS];
        Lookahead { pages, read: 0, begun: 0, streams, line: PAGE_LINES }
    }

    /// The pass is about to read so many more pages.
    pub(super) fn advance(&mut self, pages: usize) {
        self.read += pages;
        self.begun = self.begun.max(self.read);
    }

    #[inline(always)]
    pub(super) fn steps(&mut self, count: usize) {
        for _ in 0..count {
            self.step();
        }
    }

    #[inline(always)]
    pub(super) fn step(&mut self) {
        if self.line < PAGE_LINES {
            for page in self.streams {
                prefetch(page.wrapping_add(self.line));
            }
            self.line += 1;
        } else if self.begun < self.read + PAGES_AHEAD
            && let Some(&streams) = self.pages.get(self.begun..).and_then(<[_]>::first_chunk)
        {
            (self.streams, self.line) = (streams, 0);
            self.begun += STREAMS;
        }
    }
}
