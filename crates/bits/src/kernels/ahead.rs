//! Fetches a pass's pages before they are wanted. A proof reads planes that have left the caches.

use super::PAGE_LINES;
use crate::simd::{Line, prefetch};

/// Pages that are fetched side by side, a line of each at a time. Small steps between the arithmetic let
/// the waiting overlap the work.
const STREAMS: usize = 4;
/// A grid takes eight products in a burst, and then computes; the next eight should arrive meanwhile.
const PRODUCTS_AHEAD: usize = 9;

/// The pages that a pass will read, and how far it has got. It changes no result, only the speed.
pub struct Lookahead {
    pages: Vec<*const Line>,
    pages_per_product: usize,
    /// These count pages.
    read: usize,
    begun: usize,
    /// The pages that are being fetched, and their next line.
    streams: [*const Line; STREAMS],
    line: usize,
}

impl Lookahead {
    /// For a pass that reads the first page of each of these, one product after another.
    pub fn new<'a, const N: usize>(products: impl Iterator<Item = [&'a [Line]; N]>) -> Lookahead {
        let pages = products.flatten().map(<[Line]>::as_ptr).collect();
        let streams = [std::ptr::null(); STREAMS];
        Lookahead { pages, pages_per_product: N, read: 0, begun: 0, streams, line: PAGE_LINES }
    }

    /// The pass is about to read its next product.
    pub(super) fn begin_product(&mut self) {
        self.read += self.pages_per_product;
        self.begun = self.begun.max(self.read);
    }

    #[inline(always)]
    pub(super) fn step(&mut self) {
        if self.line < PAGE_LINES {
            for page in self.streams {
                prefetch(page.wrapping_add(self.line));
            }
            self.line += 1;
        } else if self.begun < self.read + PRODUCTS_AHEAD * self.pages_per_product
            && let Some(&streams) = self.pages.get(self.begun..).and_then(<[_]>::first_chunk)
        {
            (self.streams, self.line) = (streams, 0);
            self.begun += STREAMS;
        }
    }
}
