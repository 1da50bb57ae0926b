//! The second pass over the gates, in which each word has become a field element.

use std::mem::take;

use super::fold::{Fold, Weights, combine};
use super::grid::{EMPTY_ROW, FieldProduct, Grid, ROW_LINES, Row};
use super::{Lookahead, Page, TILES};
use crate::field::Element;
use crate::simd::{Isa, Line, Vector, dispatch, each_of_eight};

/// The last rows of each group are masks: one for each of the points at which the group is opened.
pub const MASK_ROWS: usize = 2;

/// Folds each tile of a page to a row. Rows make up groups, and the grid's variables number those in a group.
pub struct SecondRound<Masks> {
    isa: Isa,
    ahead: Lookahead,
    folds: [Fold; 2],
    /// The sum of the terms since the last rows. Most rows have none, and need not read it.
    terms: Box<[[Line; ROW_LINES]; TILES]>,
    has_terms: bool,
    masks: Masks,
    grid: Grid,
    /// The rows of the present group.
    filled: usize,
    /// For each opening, the coefficients of a group's rows, and the row that each group came to.
    coefficients: [Vec<Element>; MASK_ROWS],
    openings: [Vec<Row>; MASK_ROWS],
}

impl<Masks: FnMut(usize, &mut [Row])> SecondRound<Masks> {
    /// In a fold, position `s` counts `positions[s]`. Each of `openings` has a coefficient for each row of
    /// a group, of which there are a power of two, at least 8. `masks(group, rows)` writes a group's masks.
    pub fn new(
        isa: Isa,
        ahead: Lookahead,
        positions: &[Element],
        openings: [Vec<Element>; MASK_ROWS],
        masks: Masks,
    ) -> Self {
        SecondRound {
            isa,
            ahead,
            folds: [Fold::weighted(positions), Fold::plain(positions)],
            terms: Box::new([[Line::ZERO; ROW_LINES]; TILES]),
            has_terms: false,
            masks,
            grid: Grid::new(isa, openings[0].len().ilog2() as usize),
            filled: 0,
            coefficients: openings,
            openings: Default::default(),
        }
    }

    /// Adds the XOR of two pages, under the weights that come from `rho`, to the `u` of the next rows.
    pub fn add_term(&mut self, shares: [&Page; 2], rho: &Line) {
        let weights = Weights::new(self.isa, rho);
        dispatch!(self.isa, V => {
            self.folds[0].load::<V>(shares, &mut self.ahead);
            for (tile, sums) in self.terms.iter_mut().enumerate() {
                for part in 0..V::PARTS {
                    self.ahead.steps(3usize.div_ceil(V::PARTS));
                    let elements = self.folds[0].tile::<V>(tile, part);
                    each_of_eight!(q => {
                        let sum = V::load_part(&sums[q], part) ^ weights.times(q, part, elements[q]);
                        sum.store_part(&mut sums[q], part);
                    });
                }
            }
        });
        self.has_terms = true;
    }

    /// Adds a row for each tile. Its `u` is the terms so far and one more, and its `v` is the XOR of `common`.
    pub fn add_rows(&mut self, shares: [&Page; 2], rho: &Line, common: [&Page; 2]) {
        let (weights, has_terms) = (Weights::new(self.isa, rho), take(&mut self.has_terms));
        dispatch!(self.isa, V => {
            self.folds[0].load::<V>(shares, &mut self.ahead);
            self.folds[1].load::<V>(common, &mut self.ahead);
            for tile in 0..TILES {
                let [u, v] = &mut self.grid.cube[self.filled];
                for part in 0..V::PARTS {
                    self.ahead.step();
                    let elements = self.folds[0].tile::<V>(tile, part);
                    each_of_eight!(q => {
                        let terms = &mut self.terms[tile][q];
                        let mut sum = weights.times(q, part, elements[q]);
                        if has_terms {
                            sum = sum ^ V::load_part(terms, part);
                            V::splat(0).store_part(terms, part);
                        }
                        sum.store_part(&mut u[q], part);
                    });
                }
                for part in 0..V::PARTS {
                    self.ahead.step();
                    let elements = self.folds[1].tile::<V>(tile, part);
                    each_of_eight!(q => elements[q].store_part(&mut v[q], part));
                }
                self.filled += 1;
                if self.filled + MASK_ROWS == self.grid.cube.len() {
                    self.close_group();
                }
            }
        })
    }

    fn close_group(&mut self) {
        let data_rows = self.grid.cube.len() - MASK_ROWS;
        let (data, masks) = self.grid.cube.split_at_mut(data_rows);
        data[self.filled..].fill(EMPTY_ROW);
        (self.masks)(self.openings[0].len(), masks);
        self.filled = 0;
        for (opening, coefficients) in self.openings.iter_mut().zip(&self.coefficients) {
            opening.push(combine(self.isa, &self.grid.cube, coefficients, &mut self.ahead));
        }
        self.grid.add_cube(&FieldProduct, &mut self.ahead);
    }

    /// The sum of `u v` at each point of the grid, and the two openings.
    pub fn finish(mut self) -> (Vec<Element>, [Vec<Row>; MASK_ROWS]) {
        if self.filled > 0 {
            self.close_group();
        }
        (self.grid.finish(), self.openings)
    }
}
