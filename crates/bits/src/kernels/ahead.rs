//! Fetches a pass's pages before they are wanted. A proof reads planes that have left the caches.

use super::PAGE_LINES;
use crate::simd::{Line, prefetch};

/// Lines asked for at a time. Small steps between the arithmetic let the waiting overlap the work.
const STEP_LINES: usize = 4;
/// A grid takes eight products in a burst, and then computes; the next eight should arrive meanwhile.
const PRODUCTS_AHEAD: usize = 9;

/// The pages that a pass will read, and how far it has got. It changes no result, only the speed.
pub struct Lookahead {
    pages: Vec<*const Line>,
    pages_per_product: usize,
    /// These count lines from the start of the first page.
    read: usize,
    fetched: usize,
    limit: usize,
}

impl Lookahead {
    /// For a pass that reads the start of these planes, one product after another.
    pub fn new<'a, const N: usize>(products: impl Iterator<Item = [&'a [Line]; N]>) -> Lookahead {
        let pages = products.flatten().map(<[Line]>::as_ptr).collect();
        Lookahead { pages, pages_per_product: N, read: 0, fetched: 0, limit: 0 }
    }

    /// The pass is about to read its next product.
    pub(super) fn begin_product(&mut self) {
        let lines = self.pages_per_product * PAGE_LINES;
        self.read += lines;
        self.fetched = self.fetched.max(self.read);
        self.limit = (self.read + PRODUCTS_AHEAD * lines).min(self.pages.len() * PAGE_LINES);
    }

    #[inline(always)]
    pub(super) fn step(&mut self) {
        if self.fetched < self.limit {
            let first = self.pages[self.fetched / PAGE_LINES].wrapping_add(self.fetched % PAGE_LINES);
            for line in 0..STEP_LINES {
                prefetch(first.wrapping_add(line));
            }
            self.fetched += STEP_LINES;
        }
    }
}
