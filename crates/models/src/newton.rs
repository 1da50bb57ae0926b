//! Newton's method, for a public number of steps. Whether it has converged is a secret flag.

use std::ops::Range;

use trefoil_circuits::reduce::reduce_rows;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};

use crate::design::Design;
use crate::fixed::Fixed;
use crate::float::moved;
use crate::matrix::Inverse;

/// A coefficient is the effect of about its column's whole range, and is less than 2 to this power.
const COEFFICIENT_TOP: i32 = 12;
/// The last step changes no row's predictor by more than 2 to this power. So the information before it is within a
/// thousandth of that after it, and a standard error within half of that.
const CONVERGED_TOP: i32 = -10;

/// The derivatives of a log-likelihood at some coefficients, and what each row adds to them.
pub struct Derivatives {
    pub gradient: Fixed,
    pub information: Fixed,
    /// The information's diagonal, before anything was subtracted from it.
    pub sizes: Fixed,
    /// Each row's weight in the information.
    pub weights: Fixed,
    /// The rows in which some number did not fit.
    pub overflows: Wire,
}

pub trait Likelihood {
    /// The coefficients' point.
    fn point(&self) -> i32;

    /// See [`Space::invert`](crate::matrix::Space::invert).
    fn inflation_bits(&self) -> i32;

    /// Whether one whole step reaches the maximum.
    fn is_quadratic(&self) -> bool {
        false
    }

    fn start(&self, c: &mut Circuit) -> Fixed;

    /// Before the step that `is_last`, the information only steers, and may be coarse.
    fn derivatives(&self, c: &mut Circuit, coefficients: &Fixed, is_last: bool) -> Derivatives;

    /// The sum of each row's score times itself: the middle of the sandwich.
    fn score_products(&self, c: &mut Circuit, coefficients: &Fixed) -> Fixed;
}

/// Where the steps have led.
pub struct Maximum {
    pub coefficients: Fixed,
    /// The coefficients before the last step, and the inverse information and each row's weight in it there.
    pub previous: Fixed,
    pub covariance: Fixed,
    pub weights: Fixed,
    /// As in [`Derivatives`], but with 1 for each column that `is_unused`, since it is zero in all rows.
    pub information: Fixed,
    pub sizes: Fixed,
    pub is_unused: Wire,
    /// These have one row.
    pub is_collinear: Wire,
    pub has_converged: Wire,
}

pub fn maximize(c: &mut Circuit, design: &Design, likelihood: &dyn Likelihood, steps: u32) -> Maximum {
    let start = likelihood.start(c);
    let first = step(c, design, likelihood, start, 0..steps);
    let is_collinear = first.is_collinear;
    let last =
        (1..steps).fold(first, |last, number| step(c, design, likelihood, last.coefficients, number..steps));
    Maximum { is_collinear, ..last }
}

/// Only the last step's flags count. Whatever has gone wrong before, a short step from there is near the one maximum.
fn step(
    c: &mut Circuit,
    design: &Design,
    likelihood: &dyn Likelihood,
    previous: Fixed,
    left: Range<u32>,
) -> Maximum {
    let (space, point) = (design.space(), likelihood.point());
    let previous = previous.cut(COEFFICIENT_TOP, point);
    let Derivatives { gradient, information, sizes, weights, overflows } =
        likelihood.derivatives(c, &previous, left.len() == 1);
    let is_zero = design.flags(c, |column| column.scaled.is_zero);
    let (information, sizes) =
        (space.with_ones(c, &information, is_zero), sizes.replaced(c, is_zero, &Fixed::one()));
    let Inverse { matrix: covariance, is_singular } =
        space.invert(c, &information, &sizes, likelihood.inflation_bits());
    let whole = space.apply(c, &covariance, &gradient.cut(gradient.top(), point + 16), point);
    let taken = if likelihood.is_quadratic() { whole.clone() } else { damped(c, design, &whole, left.start) };

    let length = whole.size(c).clamped(c, 0);
    let failures =
        [space.total(c, &length).exceeds(c, CONVERGED_TOP), is_singular, design.rows.any(c, overflows)];
    let (coefficients, has_converged) = (previous.plus(c, &taken), !word::any(c, &failures));
    let coefficients = coefficients.cut(COEFFICIENT_TOP + 1, point);
    Maximum {
        coefficients,
        previous,
        covariance,
        weights,
        information,
        sizes,
        is_unused: is_zero,
        is_collinear: is_singular,
        has_converged,
    }
}

/// A whole step towards a ratio of 20 would go to `e^19`. So the first steps are halved until no effect changes by more
/// than 4, and later ones may be longer.
fn damped(c: &mut Circuit, design: &Design, step: &Fixed, number: u32) -> Fixed {
    let (space, top) = (design.space(), (number as i32).clamp(2, COEFFICIENT_TOP - 2));
    let is_effect = if design.has_intercept { !space.unit(c, 0) } else { Wire::ONE };
    let excess = step.size(c).only(c, is_effect).places(step.top(), -top);
    let excess = reduce_rows(c, space.shape(), &[excess], &word::or);
    let halvings = Fixed::unsigned(&[&[Wire::ONE], &excess[..]].concat(), 1).headroom(c);
    let halvings = moved(&halvings, |bit| c.spread(bit, space.0));
    step.scaled(c, &halvings, COEFFICIENT_TOP, step.point)
}
