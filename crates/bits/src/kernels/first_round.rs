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
    /// Of the pages that wait in the grid's cube.
    weights: WeightedAnd,
    /// Pairs fill the cube's rows from the front, and so many other pages from the back.
    singles: usize,
    /// For each position, the sums of `z + a b` and of `z' + c d`.
    targets: Vec<[Line; 2]>,
}

/// A lane holds one bit of each of 64 words. Read as a field element it is their sum, each times its
/// own power of X, so a single product with `rho` weighs them all.
struct WeightedAnd {
    rhos: [Line; ROW_LINES],
    paired_lines: usize,
}

impl WeightedAnd {
    /// What is left in the cube from earlier pages gets no weight.
    const NONE: WeightedAnd = WeightedAnd { rhos: [Line::ZERO; ROW_LINES], paired_lines: 0 };
}

impl Term for WeightedAnd {
    const NEEDS_CUBE: bool = false;

    #[inline(always)]
    fn paired_lines(&self) -> usize {
        self.paired_lines
    }

    #[inline(always)]
    fn factors<V: Vector>(&self, line: usize, part: usize, [u, v]: [V; 2]) -> [V; 2] {
        [u & v, V::load_part(&self.rhos[line], part)]
    }
}

impl FirstRound {
    /// Empty sums.
    pub fn new(isa: Isa, ahead: Lookahead) -> FirstRound {
        let (grid, targets) = (Grid::new(isa, POSITION_VARS), vec![[Line::ZERO; 2]; PAGE_LINES]);
        FirstRound { isa, ahead, grid, weights: WeightedAnd::NONE, singles: 0, targets }
    }

    /// Adds one page of a product, whose weights come from `rho`.
    pub fn add(&mut self, product: &ProductPage<'_>, rho: &Line) {
        self.singles += 1;
        self.place([product], rho, ROW_LINES - self.singles);
    }

    /// The same for two products of one gate. They are added up before they are weighed.
    pub fn add_pair(&mut self, products: [&ProductPage<'_>; 2], rho: &Line) {
        if self.room() < 2 {
            return products.into_iter().for_each(|product| self.add(product, rho));
        }
        self.weights.paired_lines += 2;
        self.place(products, rho, self.weights.paired_lines - 2);
    }

    fn room(&self) -> usize {
        ROW_LINES - self.weights.paired_lines - self.singles
    }

    /// Puts `products` into the cube's rows from line `first` on, and adds their targets.
    fn place<const N: usize>(&mut self, products: [&ProductPage<'_>; N], rho: &Line, first: usize) {
        self.ahead.advance(N * (products[0].operands.len() + products[0].results.len()));
        self.weights.rhos[first..][..N].fill(*rho);
        let (cube, targets) = (&mut self.grid.cube[..PAGE_LINES], &mut self.targets[..PAGE_LINES]);
        dispatch!(self.isa, V => for position in 0..PAGE_LINES {
            if position % 4 == 0 {
                self.ahead.steps(N);
            }
            for part in 0..V::PARTS {
                let mut sums = [V::splat(0); 2];
                for (product, line) in products.into_iter().zip(first..) {
                    let ([a, b, c, d], [z, next_z]) = (product.operands, product.results);
                    let (a, b) = (V::load_part(&a[position], part), V::load_part(&b[position], part));
                    let (c, d) = (V::load_part(&c[position], part), V::load_part(&d[position], part));
                    (a ^ c).store_part(&mut cube[position][0][line], part);
                    (b ^ d).store_part(&mut cube[position][1][line], part);
                    let (i, j) = (V::splat(all(product.flips[0])), V::splat(all(product.flips[1])));
                    sums[0] = sums[0] ^ V::load_part(&z[position], part) ^ ((a ^ i) & (b ^ j));
                    sums[1] = sums[1] ^ V::load_part(&next_z[position], part) ^ ((c ^ i) & (d ^ j));
                }
                for (total, sum) in targets[position].iter_mut().zip(sums) {
                    (V::load_part(total, part) ^ dot_lanes(sum, V::load_part(rho, part))).store_part(total, part);
                }
            }
        });
        if self.room() == 0 {
            self.flush();
        }
    }

    fn flush(&mut self) {
        self.grid.add_cube(&self.weights, &mut self.ahead);
        (self.weights, self.singles) = (WeightedAnd::NONE, 0);
    }

    /// The sum of `u v` at each point of the grid off {0, 1}^m, with zeros at the others; and for each of the two shares, the
    /// sum of `z + a b` at each position.
    pub fn finish(mut self) -> (Vec<Element>, [Vec<Element>; 2]) {
        if self.room() < ROW_LINES {
            self.flush();
        }
        let targets = [0, 1].map(|share| self.targets.iter().map(|sums| finish_dot(&sums[share])).collect());
        (self.grid.finish(), targets)
    }
}
