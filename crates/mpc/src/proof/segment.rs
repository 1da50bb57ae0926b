//! The gates that one proof covers.

use std::array::from_fn;

use trefoil_bits::kernels::{PAGE_BITS, PAGE_LINES, Page, ProductPage, add_to};
use trefoil_bits::{Isa, Line};

use super::families::families;
use super::plan::{Plan, pages_of};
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
    /// Whether it is the last of its family on this page. The family's factor is the second, `(b, d)`.
    pub is_last: bool,
    /// a, b, c and d, and then the two shares of the gate's result, from this page on.
    pub lines: [&'a [Line]; 6],
    flips: [bool; 2],
    /// The gate's bits from this page on.
    len: usize,
}

/// A product, and what it has of its gate.
struct Term<'a> {
    product: &'a Product,
    first_gate_page: usize,
    /// The gate's result is counted with its first product.
    result: Option<&'a Shared>,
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

    /// The plan of the proof, and the pages of all products: family by family, and in each page by page.
    pub fn lay_out(&self) -> (Plan, Vec<Part<'_>>) {
        let terms = self.terms();
        let (lens, names): (Vec<_>, Vec<_>) =
            terms.iter().map(|term| (term.product.factors[0].len(), term.product.names)).unzip();
        let (families, mut parts) = (families(&names), Vec::with_capacity(self.pages));
        for family in &families {
            for page in 0..pages_of(lens[family[0].0], 1) {
                for (place, &(term, common)) in family.iter().enumerate() {
                    parts.push(terms[term].part(page, common, place + 1 == family.len()));
                }
            }
        }
        (Plan::of_families(&lens, &families), parts)
    }

    fn terms(&self) -> Vec<Term<'_>> {
        let (mut terms, mut first_gate_page) = (Vec::new(), 0);
        for (gate, result) in &self.gates {
            let mut result = Some(result);
            terms.extend(gate.products.iter().map(|product| Term {
                product,
                first_gate_page,
                result: result.take(),
            }));
            first_gate_page += pages_of(gate.len(), 1);
        }
        terms
    }
}

impl<'a> Term<'a> {
    fn part(&self, page: usize, common: usize, is_last: bool) -> Part<'a> {
        let (Product { factors, flips, .. }, other) = (self.product, 1 - common);
        let lines = |shared: &'a Shared| shared.shares().map(|plane| &plane.lines()[page * PAGE_LINES..]);
        let ([a, c], [b, d]) = (lines(&factors[other]), lines(&factors[common]));
        let [own, next] = self.result.map_or([&ZEROS[..]; 2], lines);
        Part {
            gate_page: self.first_gate_page + page,
            is_last,
            lines: [a, b, c, d, own, next],
            flips: [flips[other], flips[common]],
            len: factors[0].len() - page * PAGE_BITS,
        }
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
