//! The second pass over the gates, in which each word has become a field element.

use super::fold::{Fold, Weights, combine};
use super::grid::{EMPTY_ROW, Grid, Row, Term};
use super::{Lookahead, ProductPage, TILES};
use crate::field::{Element, dot_lanes};
use crate::simd::{Isa, Line, Vector};

/// The last rows of each group are masks: one for each of the points at which the group is opened.
pub const MASK_ROWS: usize = 2;

/// Folds each tile of a page to a row. Rows make up groups, and the grid's variables number those in a group.
pub struct SecondRound<Masks> {
    isa: Isa,
    ahead: Lookahead,
    folds: [Fold; 2],
    masks: Masks,
    grid: Grid,
    /// The rows of the present group.
    filled: usize,
    /// For each opening, the coefficients of a group's rows, and the row that each group came to.
    coefficients: [Vec<Element>; MASK_ROWS],
    openings: [Vec<Row>; MASK_ROWS],
}

struct FieldProduct;

impl Term for FieldProduct {
    #[inline(always)]
    fn at<V: Vector>(&self, _: usize, [u, v]: [V; 2]) -> V {
        dot_lanes(u, v)
    }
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
            folds: [Fold::weighted(isa, positions), Fold::plain(isa, positions)],
            masks,
            grid: Grid::new(isa, openings[0].len().ilog2() as usize),
            filled: 0,
            coefficients: openings,
            openings: Default::default(),
        }
    }

    /// Adds one page of a product. Its weights come from `rho`, and go into `u`.
    pub fn add(&mut self, product: &ProductPage<'_>, rho: &Line) {
        self.ahead.begin_product();
        let ([a, b, c, d], weights) = (product.operands, Weights::new(self.isa, rho));
        self.folds[0].load([a, c], &mut self.ahead);
        self.folds[1].load([b, d], &mut self.ahead);
        for tile in 0..TILES {
            let [u, v] = &mut self.grid.cube[self.filled];
            self.folds[0].apply(tile, Some(&weights), u, &mut self.ahead);
            self.folds[1].apply(tile, None, v, &mut self.ahead);
            self.filled += 1;
            if self.filled + MASK_ROWS == self.grid.cube.len() {
                self.close_group();
            }
        }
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
