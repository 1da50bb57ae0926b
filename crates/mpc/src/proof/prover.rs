//! A party's two passes over the gates. They give its messages, before those are padded, and all that it
//! needs as a verifier.

use trefoil_bits::kernels::{FirstRound, Lookahead, ProductPage, Row, SecondRound};
use trefoil_bits::{Element, Isa, Line};

use super::algebra::cube_coefficients;
use super::segment::Part;

pub(super) struct Prover<'a> {
    pub isa: Isa,
    pub parts: Vec<Part<'a>>,
    /// The random line of each page of gates.
    pub rho: Vec<Line>,
}

impl Prover<'_> {
    /// The grid that binds the positions, and the targets of this party's two shares.
    pub fn first_round(&self) -> (Vec<Element>, [Vec<Element>; 2]) {
        let ahead = Lookahead::new(self.parts.iter().flat_map(|part| part.lines));
        let mut round = FirstRound::new(self.isa, ahead);
        for part in &self.parts {
            part.with_page(|page| round.add(page, &self.rho[part.gate_page]));
        }
        round.finish()
    }

    /// The grid that binds the rows of a group, and the groups at each of two points.
    pub fn second_round(
        self,
        first_challenge: &[Element],
        points: [&[Element]; 2],
        masks: impl FnMut(usize, &mut [Row]),
    ) -> (Vec<Element>, [Vec<Row>; 2]) {
        let pages = self.parts.iter().flat_map(|&Part { lines: [a, b, c, d, ..], is_last, .. }| {
            [a, c, b, d].into_iter().take(if is_last { 4 } else { 2 })
        });
        let ahead = Lookahead::new(pages);
        let (positions, openings) = (cube_coefficients(first_challenge), points.map(cube_coefficients));
        let mut round = SecondRound::new(self.isa, ahead, &positions, openings, masks);
        for part in &self.parts {
            part.with_page(|&ProductPage { operands: [a, b, c, d], .. }| {
                let rho = &self.rho[part.gate_page];
                if part.is_last { round.add_rows([a, c], rho, [b, d]) } else { round.add_term([a, c], rho) }
            });
        }
        round.finish()
    }
}
