//! A party's two passes over the gates. They give its messages, before those are padded, and all that it
//! needs as a verifier.

use trefoil_bits::kernels::{FirstRound, Lookahead, ProductPage, Row, SecondRound};
use trefoil_bits::{Element, Isa, Line};

use super::algebra::cube_coefficients;
use super::segment::Part;
use crate::link::Lane;

/// A pass lets more urgent work have the processor after so many pages, which take about a millisecond.
const TURN_PAGES: usize = 256;

pub(super) struct Prover {
    pub isa: Isa,
    /// The random line of each page of gates.
    pub rho: Vec<Line>,
}

impl Prover {
    /// The grid that binds the positions, off the cube, and the targets of this party's two shares.
    pub fn first_round(&self, parts: &[Part<'_>], lane: &Lane) -> (Vec<Element>, [Vec<Element>; 2]) {
        let parts = self.by_gate(parts);
        let mut round = FirstRound::new(self.isa, Lookahead::new(parts.iter().flat_map(|part| part.lines)));
        let gates = parts.chunk_by(|one, next| one.gate_page == next.gate_page);
        for products in in_turns(gates.flat_map(|products| products.chunks(2)), lane) {
            let rho = &self.rho[products[0].gate_page];
            products[0].with_page(|page| match products.get(1) {
                Some(other) => other.with_page(|other| round.add_pair([page, other], rho)),
                None => round.add(page, rho),
            });
        }
        round.finish()
    }

    /// The grid that binds the rows of a group, and the groups at each of two points.
    pub fn second_round(
        &self,
        parts: &[Part<'_>],
        first_challenge: &[Element],
        points: [&[Element]; 2],
        masks: impl FnMut(usize, &mut [Row]),
        lane: &Lane,
    ) -> (Vec<Element>, [Vec<Row>; 2]) {
        let pages = parts.iter().flat_map(|&Part { lines: [a, b, c, d, ..], is_last, .. }| {
            [a, c, b, d].into_iter().take(if is_last { 4 } else { 2 })
        });
        let (positions, openings) = (cube_coefficients(first_challenge), points.map(cube_coefficients));
        let mut round = SecondRound::new(self.isa, Lookahead::new(pages), &positions, openings, masks);
        for part in in_turns(parts.iter(), lane) {
            let rho = &self.rho[part.gate_page];
            part.with_page(|&ProductPage { operands: [a, b, c, d], .. }| {
                if part.is_last { round.add_rows([a, c], rho, [b, d]) } else { round.add_term([a, c], rho) }
            });
        }
        round.finish()
    }

    /// The products of each page of a gate together, where the first of them was.
    fn by_gate<'a>(&self, parts: &'a [Part<'a>]) -> Vec<&'a Part<'a>> {
        let mut firsts = vec![0; self.rho.len()];
        parts.iter().enumerate().rev().for_each(|(place, part)| firsts[part.gate_page] = place);
        let mut parts = Vec::from_iter(parts);
        parts.sort_by_key(|part| firsts[part.gate_page]);
        parts
    }
}

/// Lets more urgent work have the processor now and then.
fn in_turns<T>(pages: impl Iterator<Item = T>, lane: &Lane) -> impl Iterator<Item = T> {
    pages.enumerate().map(|(count, page)| {
        if count % TURN_PAGES == 0 {
            lane.give_way();
        }
        page
    })
}
