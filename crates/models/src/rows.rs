//! Between the rows of a table and the few numbers that sum them up.
//!
//! A plan's size is its number of operations, whatever their length. So like work on many columns is done in lanes.

use std::collections::BTreeMap;

use trefoil_circuits::reduce::{any_row, sum_lanes};
use trefoil_gates::{Circuit, Shape, Wire};

use crate::fixed::{EXACT, Fixed};
use crate::glm::MEAN_POINT;

/// The shape of a single number.
pub const ONE_ROW: Shape = Shape::single(1);

/// A weighted column keeps so many more bits than the finest of itself, its weights and a mean.
const GUARD_BITS: i32 = 6;

/// The rows of a table, whose chunks are a power of two long.
#[derive(Clone, Copy)]
pub struct Rows(pub Shape);

impl Rows {
    pub fn any(self, c: &mut Circuit, flag: Wire) -> Wire {
        any_row(c, self.0, &[flag])
    }

    /// Each of the `count` elements of a vector in all rows, as lanes.
    pub fn broadcast(self, c: &mut Circuit, vector: &Fixed, count: usize) -> Fixed {
        vector.map(|bit| c.replicate(bit, self.0.with_len(count))).spread(c, self.0.len)
    }

    /// The same, as numbers of their own.
    pub fn each(self, c: &mut Circuit, vector: &Fixed, count: usize) -> Vec<Fixed> {
        let copies = vector.map(|bit| c.replicate(bit, self.0.with_len(count)));
        (0..count).map(|at| copies.lane(c, at, 1).spread(c, self.0.len)).collect()
    }

    pub fn everywhere(self, c: &mut Circuit, flag: Wire) -> Wire {
        self.broadcast(c, &Fixed::flag(flag), 1).bit(0)
    }

    pub fn split(self, c: &mut Circuit, lanes: &Fixed, count: usize) -> Vec<Fixed> {
        (0..count).map(|at| lanes.lane(c, at, self.0.len)).collect()
    }

    /// The vector of the sums of `count` lanes.
    pub fn sums(self, c: &mut Circuit, lanes: &Fixed, count: usize) -> Fixed {
        let units = lanes.number();
        let sums = Fixed::unsigned(&sum_lanes(c, self.0, count, &units.bits), lanes.point);
        sums.plus(c, &Fixed::of_units(units.low * self.0.rows(), lanes.point))
    }

    pub fn sum(self, c: &mut Circuit, number: &Fixed) -> Fixed {
        self.sums(c, number, 1)
    }

    /// The exact sum of each pair's products.
    fn sums_of_products(self, c: &mut Circuit, pairs: &[[&Fixed; 2]]) -> Vec<Fixed> {
        let mut alike = BTreeMap::<_, Vec<usize>>::new();
        for (at, pair) in pairs.iter().enumerate() {
            alike.entry(pair.map(|it| ((it.point + 7) / 8, it.sign() == Wire::ZERO))).or_default().push(at);
        }
        let mut sums = vec![Fixed::zero(); pairs.len()];
        for places in alike.values() {
            let [a, b] = [0, 1].map(|side| {
                Fixed::in_lanes(c, self.0, &Vec::from_iter(places.iter().map(|&at| pairs[at][side].clone())))
            });
            let products = b.times(c, &a, EXACT);
            let vector = self.sums(c, &products, places.len());
            places.iter().enumerate().for_each(|(lane, &at)| sums[at] = vector.lane(c, lane, 1));
        }
        sums
    }

    /// The vector `X' y`.
    pub fn project(self, c: &mut Circuit, columns: &[Fixed], values: &Fixed) -> Fixed {
        let sums = self.sums_of_products(c, &Vec::from_iter(columns.iter().map(|column| [values, column])));
        Fixed::in_lanes(c, ONE_ROW, &sums)
    }

    /// The matrix `X' W X`, row after row.
    pub fn gram(self, c: &mut Circuit, columns: &[Fixed], weights: &Fixed) -> Fixed {
        let weigh = |column: &Fixed| {
            column.times(c, weights, column.point.max(weights.point).max(MEAN_POINT) + GUARD_BITS)
        };
        let (weighted, size) = (Vec::from_iter(columns.iter().map(weigh)), columns.len());
        let pair = |(a, b): (usize, usize)| match columns[a].digits().len() < columns[b].digits().len() {
            true => [&weighted[b], &columns[a]],
            false => [&weighted[a], &columns[b]],
        };
        let triangle = (0..size).flat_map(|a| (0..=a).map(move |b| (a, b)));
        let sums = self.sums_of_products(c, &Vec::from_iter(triangle.map(pair)));
        let entry = |at: usize| {
            let (a, b) = ((at / size).max(at % size), (at / size).min(at % size));
            sums[a * (a + 1) / 2 + b].clone()
        };
        Fixed::in_lanes(c, ONE_ROW, &Vec::from_iter((0..size * size).map(entry)))
    }

    /// `X b + offset`.
    pub fn combine(
        self,
        c: &mut Circuit,
        columns: &[Fixed],
        vector: &Fixed,
        offset: &Fixed,
        point: i32,
    ) -> Fixed {
        let (factors, one) = (self.each(c, vector, columns.len()), Fixed::one());
        let is_flag = |column: &Fixed| column.digits().len() == 1;
        let (flags, wide): (Vec<_>, Vec<_>) = factors.iter().zip(columns).partition(|it| is_flag(it.1));
        let chosen = Vec::from_iter(flags.into_iter().map(|(factor, flag)| factor.times(c, flag, EXACT)));
        let terms = wide.into_iter().chain(chosen.iter().chain([offset]).map(|it| (it, &one)));
        Fixed::sum(c, &Vec::from_iter(terms.map(|(a, b)| (1, a, b))), point)
    }

    /// `M x` in each row, as lanes.
    pub fn apply(self, c: &mut Circuit, columns: &[Fixed], matrix: &Fixed, point: i32) -> Fixed {
        let (size, matrix) = (columns.len(), matrix.cut(matrix.top(), point));
        let mut product = Fixed::zero();
        for (at, column) in columns.iter().enumerate() {
            // One after another, or a task would hold all their partial products at once.
            let copies = column.tile(c, size).map(|bit| c.after(bit, product.bit(-product.point)));
            let row = matrix.lane(c, at, size);
            let term = self.broadcast(c, &row, size).times(c, &copies, point);
            product = product.plus(c, &term).cut(matrix.top() + 8, point);
        }
        product
    }

    /// The sum of the products of two sets of `count` lanes.
    pub fn dot(self, c: &mut Circuit, [a, b]: [&Fixed; 2], count: usize, point: i32) -> Fixed {
        let terms = a.times(c, b, point);
        let (terms, one) = (self.split(c, &terms, count), Fixed::one());
        Fixed::sum(c, &Vec::from_iter(terms.iter().map(|term| (1, term, &one))), point)
    }

    /// `x' M x` in each row.
    pub fn quadratic(self, c: &mut Circuit, columns: &[Fixed], matrix: &Fixed, point: i32) -> Fixed {
        let (lanes, product) = (Fixed::in_lanes(c, self.0, columns), self.apply(c, columns, matrix, point));
        self.dot(c, [&lanes, &product], columns.len(), point)
    }
}
