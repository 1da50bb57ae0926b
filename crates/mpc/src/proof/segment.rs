//! The gates that one proof covers.

use std::array::from_fn;
use std::mem::replace;

use trefoil_bits::kernels::{PAGE_BITS, PAGE_LINES, Page, ProductPage, add_to};
use trefoil_bits::{Isa, Line};

use super::plan::pages_of;
use crate::Shared;
use crate::gate::Gate;

static ZEROS: Page = [Line::ZERO; PAGE_LINES];
static ONES: Page = [Line([!0; 8]); PAGE_LINES];

/// Gates whose messages have all arrived. It shares their planes with the running program: nothing is copied.
#[derive(Default)]
pub(super) struct Segment {
    gates: Vec<(Gate, Shared)>,
    pages: usize,
}

/// One page of one product.
pub(super) struct Part<'a> {
    /// Counts the pages of the segment's gates, and picks the weights. The products of a gate share
    /// them, because only their sum was sent.
    pub gate_page: usize,
    /// a, b, c and d, and then the two shares of the gate's result, from this page on. The result is
    /// counted with the gate's first product, and the others have zeros.
    pub lines: [&'a [Line]; 6],
    flips: [bool; 2],
    /// The gate's bits from this page on.
    len: usize,
}

impl Segment {
    /// `result` is this party's message for the gate, and the next party's.
    pub fn push(&mut self, gate: Gate, result: Shared) {
        self.pages += pages_of(gate.len(), gate.products.len());
        self.gates.push((gate, result));
    }

    /// The number of pages of products.
    pub fn pages(&self) -> usize {
        self.pages
    }

    pub fn parts(&self) -> Vec<Part<'_>> {
        let (mut parts, mut gate_page) = (Vec::with_capacity(self.pages), 0);
        for (gate, result) in &self.gates {
            for first_line in (0..gate.len().div_ceil(Line::BITS)).step_by(PAGE_LINES) {
                let len = gate.len() - first_line * Line::BITS;
                let mut results = result.shares().map(|plane| &plane.lines()[first_line..]);
                for product in &gate.products {
                    let [a, b, c, d] = product.operands().map(|plane| &plane.lines()[first_line..]);
                    let [own, next] = replace(&mut results, [&ZEROS[..]; 2]);
                    parts.push(Part { gate_page, lines: [a, b, c, d, own, next], flips: product.flips, len });
                }
                gate_page += 1;
            }
        }
        parts
    }
}

impl Part<'_> {
    /// Lends the page to `visit`. In a gate's last page, both factors are zero past the gate's end.
    pub fn with_page(&self, visit: impl FnOnce(&ProductPage<'_>)) {
        let Part { lines, flips, len, .. } = *self;
        if len >= PAGE_BITS {
            return visit(&product_page(
                lines.map(|lines| lines.first_chunk().expect("the page is whole")),
                flips,
            ));
        }
        let is_flipped = [flips[0], flips[1], flips[0], flips[1], false, false];
        let mut padded: Vec<Page> = is_flipped.iter().map(|&flip| if flip { ONES } else { ZEROS }).collect();
        for (padded, lines) in padded.iter_mut().zip(lines) {
            add_to(Isa::best(), padded, lines);
            Line::clear_from(padded, len);
        }
        visit(&product_page(from_fn(|plane| &padded[plane]), [false; 2]))
    }
}

fn product_page([a, b, c, d, own, next]: [&Page; 6], flips: [bool; 2]) -> ProductPage<'_> {
    ProductPage { operands: [a, b, c, d], flips, results: [own, next] }
}
