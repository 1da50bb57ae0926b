//! Small vectors and symmetric matrices. Their elements are the rows of one chunk, a matrix's row after row.

use trefoil_circuits::reduce::any_row;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_operators::Number;

use crate::fixed::{EXACT, Fixed};
use crate::float::{moved, over_one_plus};

/// The point of a matrix whose diagonal has been scaled to about 1.
const POINT: i32 = 40;
/// The format of an inverse.
const INVERSE_TOP: i32 = 30;
const INVERSE_POINT: i32 = 66;

/// The vectors and matrices of this size.
#[derive(Clone, Copy)]
pub struct Space(pub usize);

/// An inverse, which means nothing if the matrix `is_singular`.
pub struct Inverse {
    pub matrix: Fixed,
    pub is_singular: Wire,
}

impl Space {
    pub fn shape(self) -> Shape {
        Shape::single(self.0)
    }

    /// Public: set in one element of a vector.
    pub fn unit(self, c: &mut Circuit, at: usize) -> Wire {
        c.each_chunk(self.shape(), |row| row == at)
    }

    pub fn any(self, c: &mut Circuit, flags: Wire) -> Wire {
        any_row(c, self.shape(), &[flags])
    }

    fn on_diagonal(self, c: &mut Circuit) -> Wire {
        c.each_chunk(Shape::single(self.0 * self.0), |at| at % (self.0 + 1) == 0)
    }

    pub fn diagonal(self, c: &mut Circuit, matrix: &Fixed) -> Fixed {
        let on_diagonal = self.on_diagonal(c);
        matrix.only(c, on_diagonal).map(|bit| c.parity(bit, self.0))
    }

    /// The matrix with 1 in these `places` of its diagonal.
    pub fn with_ones(self, c: &mut Circuit, matrix: &Fixed, places: Wire) -> Fixed {
        let (on_diagonal, rows) = (self.on_diagonal(c), c.spread(places, self.0));
        let places = c.and(on_diagonal, rows);
        matrix.replaced(c, places, &Fixed::one())
    }

    /// The sum of as many lanes, each of `len` elements.
    fn sum_of_lanes(self, c: &mut Circuit, lanes: &Fixed, len: usize, point: i32) -> Fixed {
        let (parts, one) = (Vec::from_iter((0..self.0).map(|at| lanes.lane(c, at, len))), Fixed::one());
        Fixed::sum(c, &Vec::from_iter(parts.iter().map(|part| (1, part, &one))), point)
    }

    /// The sum of a vector's elements.
    pub fn total(self, c: &mut Circuit, vector: &Fixed) -> Fixed {
        self.sum_of_lanes(c, vector, 1, EXACT)
    }

    pub fn dot(self, c: &mut Circuit, a: &Fixed, b: &Fixed, point: i32) -> Fixed {
        let products = a.times(c, b, point + 4);
        self.sum_of_lanes(c, &products, 1, point)
    }

    /// A matrix times a vector.
    pub fn apply(self, c: &mut Circuit, matrix: &Fixed, vector: &Fixed, point: i32) -> Fixed {
        let products = vector.spread(c, self.0).times(c, matrix, point + 4);
        self.sum_of_lanes(c, &products, self.0, point)
    }

    /// The inverse of a positive definite matrix whose diagonal is at most `sizes`. It counts as singular if an element of
    /// the inverse's diagonal, times its size, is beyond about `2^inflation_bits`: rounding errors grow by that much.
    pub fn invert(self, c: &mut Circuit, matrix: &Fixed, sizes: &Fixed, inflation_bits: i32) -> Inverse {
        let headroom = sizes.headroom(c);
        let half = Fixed::of(c, &headroom).doubled(-1);
        let half = half.cut(half.top(), 0).number();
        let [rows, columns] =
            [Circuit::spread, Circuit::tile].map(|copy| moved(&half, |bit| copy(c, bit, self.0)));
        let exponents: Number = rows.plus(c, &columns);
        let balanced = matrix.scaled(c, &exponents, 1, POINT);
        // The sweep negates to within one unit, so that unit must be small however few bits the columns have.
        let balanced = Fixed::signed(balanced.places(2, POINT), POINT);
        let Inverse { matrix, is_singular } = self.sweep(c, &balanced, inflation_bits + 2);
        let matrix = matrix.scaled(c, &exponents, matrix.top() + sizes.point.max(0), INVERSE_POINT);
        let is_large = matrix.exceeds(c, INVERSE_TOP);
        let is_large = Space(self.0 * self.0).any(c, is_large);
        Inverse { matrix: matrix.cut(INVERSE_TOP, INVERSE_POINT), is_singular: c.or(is_singular, is_large) }
    }

    /// The sweep operator, with no division but the last. If `S` is the matrix so far times a `scale`, a pivot `d` makes it
    /// `d S - u u'`, where `u` is the pivot's row with `-scale` for the pivot, and that row and column of `S` count as zero.
    /// The scale is then `d` times as much. It rides in one more element, and a shift keeps it between 1 and 2.
    fn sweep(self, c: &mut Circuit, matrix: &Fixed, top: i32) -> Inverse {
        let (size, area) = (self.0, self.0 * self.0);
        let with_last = |c: &mut Circuit, matrix: &Fixed, last: Fixed| {
            Fixed::join(&[matrix.clone(), last], |wires| c.concat(1, &[(wires[0], area), (wires[1], 1)]))
        };
        let (mut swept, mut failures) = (with_last(c, matrix, Fixed::one()), Wire::ZERO);
        for at in 0..size {
            let (pivot, scale) = (swept.lane(c, at * (size + 1), 1), swept.lane(c, area, 1));
            let (is_pivot, minus_scale) = (self.unit(c, at), scale.flipped(c, Wire::ONE).spread(c, size));
            let row = swept.lane(c, at, size).replaced(c, is_pivot, &minus_scale);
            let [down, across] =
                [row.spread(c, size), row.tile(c, size)].map(|it| with_last(c, &it, Fixed::zero()));
            let is_other =
                c.each_chunk(Shape::single(area + 1), |it| it == area || it / size != at && it % size != at);
            let (others, factor) =
                (swept.only(c, is_other), pivot.cut_unsigned(1, POINT).spread(c, area + 1));
            let next = Fixed::sum(c, &[(1, &factor, &others), (-1, &down, &across)], POINT + top);

            let shift = next.lane(c, area, 1).cut_unsigned(2, top).headroom(c).offset(1);
            let shift = moved(&shift, |bit| c.spread(bit, area + 1));
            let shifted = next.cut(top + 1, EXACT).scaled(c, &shift, 2 * top + 1, POINT);
            let has_digits = pivot.exceeds(c, 1 - top);
            let is_flat = c.or(pivot.sign(), !has_digits);
            let wrong =
                [failures, c.spread(is_flat, area + 1), next.exceeds(c, top + 1), shifted.exceeds(c, top)];
            (swept, failures) = (shifted.cut(top, POINT), trefoil_circuits::word::any(c, &wrong));
        }
        let scale = swept.lane(c, area, 1);
        let factor = over_one_plus(c, &scale).spread(c, area);
        let matrix =
            swept.lane(c, 0, area).flipped(c, Wire::ONE).times(c, &factor, POINT).cut(top + 1, POINT);
        Inverse { matrix, is_singular: Space(area + 1).any(c, failures) }
    }
}
