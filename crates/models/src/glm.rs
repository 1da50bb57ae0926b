//! The linear, logistic and Poisson likelihoods.

use std::f64::consts::{LN_2, LOG2_E};

use trefoil_gates::{Circuit, Wire};

use crate::data::Data;
use crate::design::Design;
use crate::fixed::{EXACT, Fixed};
use crate::float::{Float, log2, over_one_plus};
use crate::newton::{Derivatives, Likelihood};

/// The point of a predictor on the scale of logarithms, and of its coefficients.
pub const PREDICTOR_POINT: i32 = 28;
/// Powers of two are taken of numbers that fit under this. Any lower one gives zero anyway.
pub const PREDICTOR_TOP: i32 = 6;
const OFFSET_TOP: i32 = 10;
/// A linear model has no scale but its response's range, of which a standard error can be a tiny part.
pub const LINEAR_POINT: i32 = 44;
/// A mean is summed over millions of rows, of which a dozen may have the event.
pub const MEAN_POINT: i32 = 36;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Link {
    Identity,
    Logit,
    Log,
}

pub struct Glm<'a> {
    pub design: &'a Design,
    pub link: Link,
    pub response: Fixed,
    /// See [`binary_offset`].
    pub offset: Fixed,
}

/// Before a row's own weight.
struct Fitted {
    residual: Fixed,
    variance: Fixed,
    overflows: Wire,
}

/// The offset, as a binary logarithm.
pub fn binary_offset(c: &mut Circuit, data: &mut Data<'_>) -> Result<Fixed, String> {
    let Some(&first) = data.formula.offsets.first() else { return Ok(Fixed::zero()) };
    let offset = data.offset(c)?.fixed(c, PREDICTOR_POINT);
    let is_large = offset.exceeds(c, OFFSET_TOP);
    data.forbid(c, is_large, first, "too large for an offset, which is a logarithm,");
    Ok(offset.cut(OFFSET_TOP, EXACT).times(c, &Fixed::constant(LOG2_E), PREDICTOR_POINT))
}

impl Glm<'_> {
    fn fitted(&self, c: &mut Circuit, coefficients: &Fixed) -> Fitted {
        let (rows, columns) = (self.design.rows, self.design.values());
        if self.link == Link::Identity {
            let mean = rows.combine(c, &columns, coefficients, &Fixed::zero(), LINEAR_POINT);
            let residual = self.response.minus(c, &mean);
            let overflows = residual.exceeds(c, 4);
            return Fitted { residual: residual.cut(4, LINEAR_POINT), variance: Fixed::one(), overflows };
        }
        let binary = coefficients.times(c, &Fixed::constant(LOG2_E), PREDICTOR_POINT);
        let predictor =
            rows.combine(c, &columns, &binary, &self.offset, PREDICTOR_POINT).clamped(c, PREDICTOR_TOP);
        // Flipping is exact enough only with all these bits.
        let predictor = Fixed::signed(predictor.places(PREDICTOR_TOP + 1, PREDICTOR_POINT), PREDICTOR_POINT);
        if self.link == Link::Log {
            let (mean, top) = (Float::exp2(c, &predictor).fixed(c, 65, MEAN_POINT), self.response.top() + 6);
            let (overflows, mean) = (mean.exceeds(c, top), mean.clamped(c, top));
            return Fitted {
                residual: self.response.minus(c, &mean),
                variance: mean.cut(top, MEAN_POINT),
                overflows,
            };
        }
        // The odds of the less likely outcome, and the chances of both.
        let power = predictor.flipped(c, !predictor.sign());
        let odds = Float::exp2(c, &power).fixed(c, 1, MEAN_POINT).clamped(c, 0);
        let greater = over_one_plus(c, &odds);
        let lesser = odds.times(c, &greater, MEAN_POINT).cut(0, MEAN_POINT);
        let variance = lesser.times(c, &greater.cut(1, 18), MEAN_POINT).cut(-1, EXACT);
        let of_no_event = lesser.places(0, MEAN_POINT).into_iter().map(|bit| c.xor(bit, predictor.sign()));
        let residual = Fixed::signed(of_no_event.chain([!self.response.bit(0)]).collect(), MEAN_POINT);
        Fitted { residual, variance, overflows: Wire::ZERO }
    }

    fn weighted(&self, c: &mut Circuit, number: &Fixed) -> Fixed {
        number.times(c, &self.design.weights.values, number.point.max(MEAN_POINT) + 8)
    }

    /// How far each row's mean is from its response.
    pub fn distances(&self, c: &mut Circuit, coefficients: &Fixed) -> Fixed {
        self.fitted(c, coefficients).residual.size(c)
    }

    /// Each row's weight times the square of its residual.
    pub fn squares(&self, c: &mut Circuit, coefficients: &Fixed) -> Fixed {
        let size = self.distances(c, coefficients);
        let square = size.times(c, &size, 64);
        self.weighted(c, &square)
    }
}

impl Likelihood for Glm<'_> {
    fn point(&self) -> i32 {
        if self.is_quadratic() { LINEAR_POINT } else { PREDICTOR_POINT }
    }

    fn inflation_bits(&self) -> i32 {
        20
    }

    fn is_quadratic(&self) -> bool {
        self.link == Link::Identity
    }

    /// The intercept that fits the mean response at the mean offset.
    fn start(&self, c: &mut Circuit) -> Fixed {
        let Design { rows, weights, has_intercept, .. } = self.design;
        if self.is_quadratic() || !has_intercept {
            return Fixed::zero();
        }
        let sums =
            rows.project(c, &[Fixed::one(), self.response.clone(), self.offset.clone()], &weights.values);
        let [all, events, offsets] = [0, 1, 2].map(|at| sums.lane(c, at, 1));
        let others = if self.link == Link::Logit { all.minus(c, &events) } else { all.clone() };
        let offset = Float::reciprocal(c, &all).scale(c, &offsets, OFFSET_TOP + 2, 16);
        let [events, others] = [events, others].map(|sum| log2(c, &sum));
        let intercept = events.minus(c, &others).minus(c, &offset).times(c, &Fixed::constant(LN_2), 16);
        let is_first = self.design.space().unit(c, 0);
        intercept.spread(c, self.design.columns.len()).only(c, is_first)
    }

    fn derivatives(&self, c: &mut Circuit, coefficients: &Fixed, _: bool) -> Derivatives {
        let Fitted { residual, variance, overflows } = self.fitted(c, coefficients);
        let [residual, weights] = [residual, variance].map(|it| self.weighted(c, &it));
        let (rows, columns) = (self.design.rows, self.design.values());
        let (gradient, information) =
            (rows.project(c, &columns, &residual), rows.gram(c, &columns, &weights));
        let (sizes, overflows) =
            (self.design.space().diagonal(c, &information), c.and(overflows, self.design.valid));
        Derivatives { gradient, information, sizes, weights, overflows }
    }

    fn score_products(&self, c: &mut Circuit, coefficients: &Fixed) -> Fixed {
        let size = self.distances(c, coefficients);
        let size = self.weighted(c, &size);
        let squares = size.times(c, &size, 2 * self.point());
        self.design.rows.gram(c, &self.design.values(), &squares)
    }
}
