//! The first pass over the gates, in which all operands are bits.

use super::grid::{Grid, ROW_LINES, Term};
use super::{Lookahead, PAGE_LINES, POSITION_VARS, ProductPage};
use crate::field::{Element, dot_lanes, finish_dot};
use crate::plane::all;
use crate::simd::{Isa, Line, Vector, dispatch};

/// Sums over the weighted words of pages. The grid's variables number the positions in a word.
pub struct FirstRound {
    isa: Isa,
    ahead: Lookahead,
    grid: Grid,
    /// The random lines of the pages that wait in the grid's cube.
    rhos: Vec<Line>,
    /// For each position, the sums of `z + a b` and of `z' + c d`.
    targets: Vec<[Line; 2]>,
}

/// A lane holds one bit of each of 64 words. Read as a field element it is their sum, each times its
/// own power of X, so a single product with `rho` weighs them all.
struct WeightedAnd([Line; ROW_LINES]);

impl Term for WeightedAnd {
    #[inline(always)]
    fn at<V: Vector>(&self, line: usize, [u, v]: [V; 2]) -> V {
        dot_lanes(u & v, V::load(&self.0[line]))
    }
}

impl FirstRound {
    /// Empty sums.
    pub fn new(isa: Isa, ahead: Lookahead) -> FirstRound {
        let (grid, targets) = (Grid::new(isa, POSITION_VARS), vec![[Line::ZERO; 2]; PAGE_LINES]);
        FirstRound { isa, ahead, grid, rhos: Vec::with_capacity(ROW_LINES), targets }
    }

    /// Adds one page of a product, whose weights come from `rho`.
    pub fn add(&mut self, product: &ProductPage<'_>, rho: &Line) {
        self.ahead.advance(product.operands.len() + product.results.len());
        let (place, ahead) = (self.rhos.len(), &mut self.ahead);
        assert!(place < ROW_LINES);
        let (cube, targets) = (&mut self.grid.cube[..PAGE_LINES], &mut self.targets[..PAGE_LINES]);
        dispatch!(self.isa, V => {
            let (rho, [i, j]) = (V::load(rho), product.flips.map(all));
            let (i, j) = (V::splat(i), V::splat(j));
            for position in 0..PAGE_LINES {
                if position % 4 == 0 {
                    ahead.step();
                }
                let [a, b, c, d] = product.operands;
                let (a, b) = (V::load(&a[position]), V::load(&b[position]));
                let (c, d) = (V::load(&c[position]), V::load(&d[position]));
                cube[position][0][place] = (a ^ c).line();
                cube[position][1][place] = (b ^ d).line();
                for (share, diagonal) in [(a ^ i) & (b ^ j), (c ^ i) & (d ^ j)].into_iter().enumerate() {
                    let sum = &mut targets[position][share];
                    let target = V::load(&product.results[share][position]) ^ diagonal;
                    *sum = (V::load(sum) ^ dot_lanes(target, rho)).line();
                }
            }
        });
        self.rhos.push(*rho);
        if self.rhos.len() == ROW_LINES {
            self.flush();
        }
    }

    fn flush(&mut self) {
        // What is left in the cube from earlier pages gets no weight.
        let mut rhos = [Line::ZERO; ROW_LINES];
        rhos[..self.rhos.len()].copy_from_slice(&self.rhos);
        self.rhos.clear();
        self.grid.add_cube(&WeightedAnd(rhos), &mut self.ahead);
    }

    /// The sum of `u v` at each point of the grid; and for each of the two shares, the sum of `z + a b`
    /// at each position.
    pub fn finish(mut self) -> (Vec<Element>, [Vec<Element>; 2]) {
        if !self.rhos.is_empty() {
            self.flush();
        }
        let targets = [0, 1].map(|share| self.targets.iter().map(|sums| finish_dot(&sums[share])).collect());
        (self.grid.finish(), targets)
    }
}
