//! The gates that one proof covers.

use std::array::from_fn;

use trefoil_bits::kernels::{PAGE_BITS, PAGE_LINES, Page, ProductPage, add_to};
use trefoil_bits::{Isa, Line};

use super::plan::pages_of;
use crate::Shared;
use crate::gate::{Gate, Product};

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
    product: &'a Product,
    /// The gate's result is counted with its first product.
    result: Option<&'a Shared>,
    first_line: usize,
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

    pub fn parts(&self) -> impl Iterator<Item = Part<'_>> {
        let gate_pages = self.gates.iter().flat_map(|(gate, result)| {
            (0..pages_of(gate.len(), 1)).map(move |page| (gate, result, page * PAGE_LINES))
        });
        gate_pages.enumerate().flat_map(|(gate_page, (gate, result, first_line))| {
            gate.products.iter().enumerate().map(move |(index, product)| Part {
                gate_page,
                product,
                result: (index == 0).then_some(result),
                first_line,
            })
        })
    }
}

impl<'a> Part<'a> {
    /// a, b, c and d, from this page on.
    pub fn operands(&self) -> [&'a [Line]; 4] {
        self.product.operands().map(|plane| &plane.lines()[self.first_line..])
    }

    /// The same, and then the two shares of the result.
    pub fn lines(&self) -> [&'a [Line]; 6] {
        let [a, b, c, d] = self.operands();
        let of_result = |result: &'a Shared| result.shares().map(|plane| &plane.lines()[self.first_line..]);
        let [own, next] = self.result.map_or([&ZEROS[..]; 2], of_result);
        [a, b, c, d, own, next]
    }

    /// Lends the page to `visit`. In a gate's last page, both factors are zero past the gate's end.
    pub fn with_page(&self, visit: impl FnOnce(&ProductPage<'_>)) {
        let (lines, flips) = (self.lines(), self.product.flips);
        let len = self.product.factors[0].len() - self.first_line * Line::BITS;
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
