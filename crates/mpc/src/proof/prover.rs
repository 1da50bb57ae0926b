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
    /// The grid that binds the positions, and the targets of this party's two shares.
    pub fn first_round(&self, parts: &[Part<'_>], lane: &Lane) -> (Vec<Element>, [Vec<Element>; 2]) {
        let mut round = FirstRound::new(self.isa, Lookahead::new(parts.iter().flat_map(|part| part.lines)));
        self.pass(parts, lane, |_, page, rho| round.add(page, rho));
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
        self.pass(parts, lane, |part, &ProductPage { operands: [a, b, c, d], .. }, rho| {
            if part.is_last { round.add_rows([a, c], rho, [b, d]) } else { round.add_term([a, c], rho) }
        });
        round.finish()
    }

    fn pass(
        &self,
        parts: &[Part<'_>],
        lane: &Lane,
        mut visit: impl FnMut(&Part<'_>, &ProductPage<'_>, &Line),
    ) {
        for turn in parts.chunks(TURN_PAGES) {
            lane.give_way();
            turn.iter().for_each(|part| part.with_page(|page| visit(part, page, &self.rho[part.gate_page])));
        }
    }
}
