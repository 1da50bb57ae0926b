//! The gates that one proof covers. Where a segment ends follows from the program alone.

use std::array::from_fn;

use trefoil_bits::kernels::{PAGE_BITS, PAGE_LINES, Page, ProductPage, add_to};
use trefoil_bits::{Isa, Line};

use super::families::{Member, families};
use super::plan::Plan;
use crate::tape::arena::Arena;
use crate::tape::{Operand, Value};

/// A segment ends with the round that brings it to this many pages of products: 2^25 products.
const SEGMENT_PAGES: usize = 1024;
/// A round is a lull if the open segment is this many times as large.
const LULL_RATIO: usize = 64;
/// A lull closes only a segment of more pages than this, because each proof has a fixed cost.
const SMALL_PAGES: usize = 256;

static ZEROS: Page = [Line::ZERO; PAGE_LINES];
static ONES: Page = [Line([!0; 8]); PAGE_LINES];

/// The gates since the end of the last segment, while a tape is made.
#[derive(Default)]
pub(crate) struct OpenSegment {
    terms: Vec<Term>,
    gates: usize,
    gate_pages: usize,
    /// The pages of products, and those of the present round.
    pages: usize,
    round_pages: usize,
}

/// Whole rounds of gates. Their proof reads them where they lie in the arena.
pub(crate) struct Segment {
    pub plan: Plan,
    pub(super) gates: usize,
    pub(super) gate_pages: usize,
    /// Family by family. The family's factor is the second.
    terms: Vec<Term>,
}

/// A product, and what it has of its gate.
#[derive(Clone, Copy)]
struct Term {
    factors: [Operand; 2],
    len: usize,
    first_gate_page: usize,
    /// The gate's result is counted with its first product.
    result: Option<Value>,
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

impl OpenSegment {
    /// Adds a gate of `len` bits. Each two of `factors` are one product.
    pub fn push(&mut self, result: Value, len: usize, factors: &[Operand]) {
        let (mut result, pages) = (Some(result), len.div_ceil(PAGE_BITS));
        for &factors in factors.as_chunks().0 {
            self.terms.push(Term { factors, len, first_gate_page: self.gate_pages, result: result.take() });
            self.pages += pages;
            self.round_pages += pages;
        }
        self.gates += 1;
        self.gate_pages += pages;
    }

    /// Ends a round, and says whether the segment should end too. In a lull, such as the top of a tree, the gates
    /// mostly wait for the network: the time to prove.
    pub fn ends_with_round(&mut self) -> bool {
        let is_lull = std::mem::take(&mut self.round_pages) * LULL_RATIO <= self.pages;
        self.pages >= SEGMENT_PAGES || (is_lull && self.pages > SMALL_PAGES)
    }

    /// `None` if it has no gates.
    pub fn close(self) -> Option<Segment> {
        let OpenSegment { terms, gates, gate_pages, pages, .. } = self;
        let names: Vec<_> = terms.iter().map(|term| term.factors.map(|(value, _)| value)).collect();
        let in_family = |(term, common): Member| {
            let Term { factors, .. } = terms[term];
            Term { factors: [factors[1 - common], factors[common]], ..terms[term] }
        };
        let terms: Vec<Term> = families(&names).map(in_family).collect();
        let family_pages = by_family(&terms).map(|family| family[0].len.div_ceil(PAGE_BITS)).sum();
        (gates > 0).then(|| Segment { plan: Plan::new(pages, family_pages), gates, gate_pages, terms })
    }
}

fn by_family(terms: &[Term]) -> impl Iterator<Item = &[Term]> {
    terms.chunk_by(|one, next| one.factors[1].0 == next.factors[1].0)
}

impl Segment {
    /// All that the proof reads.
    pub fn values(&self) -> impl Iterator<Item = Value> {
        self.terms.iter().flat_map(|term| term.factors.map(|(value, _)| value).into_iter().chain(term.result))
    }

    /// The pages of all products: family by family, and in each page by page.
    pub(super) fn parts<'a>(&self, arena: &'a Arena) -> Vec<Part<'a>> {
        let (reader, mut parts) = (arena.reader(), Vec::with_capacity(self.plan.pages));
        for family in by_family(&self.terms) {
            for page in 0..family[0].len.div_ceil(PAGE_BITS) {
                let lines = |value| reader.lines(value).map(|lines| &lines[page * PAGE_LINES..]);
                parts.extend(family.iter().enumerate().map(|(place, term)| {
                    let [[a, c], [b, d]] = term.factors.map(|(value, _)| lines(value));
                    let [own, next] = term.result.map_or([&ZEROS[..]; 2], lines);
                    Part {
                        gate_page: term.first_gate_page + page,
                        is_last: place + 1 == family.len(),
                        lines: [a, b, c, d, own, next],
                        flips: term.factors.map(|(_, is_flipped)| is_flipped),
                        len: term.len - page * PAGE_BITS,
                    }
                }));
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
