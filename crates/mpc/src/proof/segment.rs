//! The gates that one proof covers.

use std::array::from_fn;

use trefoil_bits::kernels::{PAGE_BITS, PAGE_LINES, Page};
use trefoil_bits::{Line, Plane};

use super::plan::pages_of;
use crate::gate::{Gate, Product};

/// Gates whose messages have all arrived. It shares their planes with the running program: nothing is copied.
#[derive(Default)]
pub(super) struct Segment {
    gates: Vec<(Gate, Plane)>,
    pages: usize,
}

/// One page of a gate. Its products share their weights, because only their sum was sent.
#[derive(Clone, Copy)]
pub(super) struct GatePage<'a> {
    /// Its place in the segment, which picks its weights.
    pub index: usize,
    pub gate: &'a Gate,
    /// The next party's message.
    pub received: &'a Plane,
    pub first_line: usize,
}

impl Segment {
    pub fn push(&mut self, gate: Gate, received: Plane) {
        self.pages += pages_of(gate.len(), gate.products.len());
        self.gates.push((gate, received));
    }

    /// The number of pages of products.
    pub fn pages(&self) -> usize {
        self.pages
    }

    pub fn gate_pages(&self) -> impl Iterator<Item = GatePage<'_>> {
        let pages = self.gates.iter().flat_map(|(gate, received)| {
            (0..received.lines().len())
                .step_by(PAGE_LINES)
                .map(move |first_line| (gate, received, first_line))
        });
        pages.enumerate().map(|(index, (gate, received, first_line))| GatePage {
            index,
            gate,
            received,
            first_line,
        })
    }
}

impl GatePage<'_> {
    /// How many of the page's bits belong to the gate.
    pub fn len(&self) -> usize {
        (self.gate.len() - self.first_line * Line::BITS).min(PAGE_BITS)
    }

    /// Visits each product, with this page of its a, b, c and d. A last page is padded with zeros.
    pub fn for_each_product(&self, mut visit: impl FnMut(&Product, [&Page; 4])) {
        for product in &self.gate.products {
            let operands = product.operands().map(|plane| &plane.lines()[self.first_line..]);
            match operands.map(|lines| lines.first_chunk()) {
                [Some(a), Some(b), Some(c), Some(d)] => visit(product, [a, b, c, d]),
                _ => visit(product, padded(operands).each_ref()),
            }
        }
    }
}

fn padded(operands: [&[Line]; 4]) -> Box<[Page; 4]> {
    let mut pages = Box::new(from_fn(|_| [Line::ZERO; PAGE_LINES]));
    for (page, lines) in pages.iter_mut().zip(operands) {
        page[..lines.len()].copy_from_slice(lines);
    }
    pages
}
