//! From the coefficients of scaled columns to estimates and standard errors in the columns' own units.
//!
//! Variances are handled as binary logarithms, which need no more than a fixed point.

use num_bigint::BigInt;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};

use crate::design::{Design, Scaled};
use crate::fixed::{EXACT, Fixed};
use crate::float::{Float, log2, negative};
use crate::glm::MEAN_POINT;
use crate::newton::Maximum;
use crate::report::{Errors, POINT, Report, SHOWN_BITS, TOP};
use crate::rows::ONE_ROW;

/// A column's least value may be 2 to this many of its ranges away from zero.
const ORIGIN_TOP: i32 = 24;
const ORIGIN_POINT: i32 = 48;
/// A standard error must be 2 to this many units of its coefficient, or rounding could be a thousandth of it.
const LEAST_ERROR_BITS: i32 = 12;
/// A column's range may be 2 to this many times the deviation that the other columns leave of it.
const RANGE_OVER_SPREAD_BITS: i32 = 14;
const VARIANCE_POINT: i32 = 90;

/// Where the variances come from.
pub enum Spread {
    /// The inverse information, in which a weight counts as so many rows.
    Information,
    /// The same, times this sum of squares over the degrees of freedom.
    Residuals(Fixed),
    /// The inverse information on both sides of this matrix.
    Sandwich(Fixed),
}

pub struct Estimates<'a> {
    pub design: &'a Design,
    pub maximum: &'a Maximum,
    pub spread: &'a Spread,
    /// The response, if that has been scaled too.
    pub response: Option<&'a Scaled>,
}

impl Estimates<'_> {
    pub fn report(&self, c: &mut Circuit, mut errors: Errors) -> Report {
        let (design, space) = (self.design, self.design.space());
        let is_null = design.flags(c, |column| column.scaled.is_zero);
        let rows = design.rows.sum(c, &Fixed::flag(design.valid));
        let (coefficients, variances, is_far) = self.at_zero(c);
        let (dispersion, is_exact) = self.log_dispersion(c, &rows, is_null);
        let dispersion = dispersion.spread(c, space.0);
        let log_errors = log2(c, &variances).plus(c, &dispersion).doubled(-1);
        let least = Fixed::of_units(LEAST_ERROR_BITS - self.maximum.coefficients.point, 0);
        let is_too_fine = log_errors.is_less(c, &least);
        let log_errors = log_errors.clamped(c, 6);
        let std_errors = Float::exp2(c, &log_errors).fixed(c, 65, POINT);

        let [estimates, std_errors] = [coefficients, std_errors].map(|vector| self.in_own_units(c, &vector));
        let estimates = self.response.map_or(estimates.clone(), |Scaled { origin, unit, .. }| {
            // The standard error does not grow with the origin, so all its bits can matter.
            let origin =
                Float::long_ratio(&1.into(), unit, TOP + POINT).scale(c, origin, origin.top() + 1, POINT);
            let is_first = space.unit(c, 0);
            origin.spread(c, space.0).only(c, is_first).plus(c, &estimates)
        });
        let unfit = [
            is_too_fine,
            self.has_few_bits(c, &rows, &log_errors),
            variances.sign(),
            variances.is_zero(c),
            estimates.exceeds(c, TOP),
            std_errors.exceeds(c, TOP),
            !std_errors.exceeds(c, SHOWN_BITS - POINT),
        ];
        let unfit = word::any(c, &unfit);
        let unfit = c.and(unfit, !is_null);
        let unfit = [space.any(c, unfit), is_far, is_exact];
        let message = "an estimate is beyond the precision of `fit`: the model fits perfectly, its weights or rates are extreme, \
                       or a column has an extreme outlier, or needs another unit or origin";
        errors.push((message.to_owned(), word::any(c, &unfit)));
        Report {
            terms: design.columns.iter().map(|column| column.name.clone()).collect(),
            times: Vec::new(),
            is_listed: !design.flags(c, |column| column.is_absent),
            is_null,
            estimates: estimates.cut(TOP, POINT),
            std_errors: std_errors.cut(TOP, POINT),
            rows: rows.spread(c, space.0),
            errors,
        }
    }

    /// The terms that rest on the last bits that were kept: of a column beside a distant outlier, of tiny weights, or of tiny
    /// means. An error of `e` in each of `n` rows moves a coefficient by about `e n` times its variance.
    fn has_few_bits(&self, c: &mut Circuit, rows: &Fixed, log_errors: &Fixed) -> Wire {
        let (space, table) = (self.design.space(), self.design.rows);
        let variances = space.diagonal(c, &self.maximum.covariance);
        let weights = table.sum(c, &self.design.weights.values).plus(c, &rows.doubled(-4));
        let totals = [table.sum(c, &self.maximum.weights), rows.clone(), weights];
        let [of_columns, of_weights, of_means] =
            totals.map(|total| total.spread(c, space.0).times(c, &variances, 24));
        let of_means = log2(c, &of_means).minus(c, log_errors);
        let has_tiny_means = Fixed::of_units(MEAN_POINT - 11, 0).is_less(c, &of_means);
        let ways = [
            of_columns.exceeds(c, 2 * RANGE_OVER_SPREAD_BITS),
            of_weights.exceeds(c, MEAN_POINT - 10),
            if self.response.is_some() { Wire::ZERO } else { has_tiny_means },
        ];
        word::any(c, &ways)
    }

    /// The coefficients and their variances, with the intercept where all columns are zero, and not at their least. Also
    /// whether that is too far away.
    fn at_zero(&self, c: &mut Circuit) -> (Fixed, Fixed, Wire) {
        let (space, Maximum { coefficients, covariance, .. }) = (self.design.space(), self.maximum);
        let sandwich = |c: &mut Circuit, middle: &Fixed, side: &Fixed| {
            let half = space.apply(c, &middle.cut(middle.top(), 72), side, 72);
            space.dot(c, &half, side, VARIANCE_POINT)
        };
        let variances = match self.spread {
            Spread::Sandwich(middle) => {
                let sides = Vec::from_iter((0..space.0).map(|at| covariance.lane(c, at, space.0)));
                let each = Vec::from_iter(sides.iter().map(|side| sandwich(c, middle, side)));
                Fixed::in_lanes(c, ONE_ROW, &each)
            }
            _ => space.diagonal(c, covariance),
        };
        if !self.design.has_intercept {
            return (coefficients.clone(), variances, Wire::ZERO);
        }
        let mut zero = vec![Fixed::one()];
        for Scaled { origin, exponent, is_zero, .. } in self.design.columns[1..].iter().map(|it| &it.scaled) {
            let distance = Fixed::zero().minus(c, origin).only(c, !*is_zero);
            zero.push(distance.scaled(c, exponent, distance.top(), ORIGIN_POINT));
        }
        let zero = Fixed::in_lanes(c, ONE_ROW, &zero);
        let (is_far, zero) = (zero.exceeds(c, ORIGIN_TOP), zero.cut(ORIGIN_TOP, EXACT));
        let side = space.apply(c, covariance, &zero, covariance.point);
        let variance = match self.spread {
            Spread::Sandwich(middle) => sandwich(c, middle, &side),
            _ => space.dot(c, &side, &zero, covariance.point),
        };
        let (intercept, is_first) = (space.dot(c, coefficients, &zero, POINT), space.unit(c, 0));
        let [coefficients, variances] =
            [(coefficients, intercept), (&variances, variance)].map(|(all, first)| {
                let first = first.spread(c, space.0);
                all.replaced(c, is_first, &first)
            });
        (coefficients, variances, space.any(c, is_far))
    }

    /// The logarithm of what all variances are multiplied by, and whether there is none.
    fn log_dispersion(&self, c: &mut Circuit, rows: &Fixed, is_null: Wire) -> (Fixed, Wire) {
        match self.spread {
            Spread::Information => {
                let Scaled { exponent, unit, .. } = &self.design.weights;
                let exponent = Fixed::of(c, exponent);
                (log2(c, &Fixed::of_units(unit.clone(), 0)).plus(c, &exponent), Wire::ZERO)
            }
            Spread::Residuals(squares) => {
                let rank = self.design.space().total(c, &Fixed::flag(!is_null));
                let freedom = rows.minus(c, &rank);
                let [over, under] = [squares, &freedom].map(|it| log2(c, it));
                let is_exact = [squares.is_zero(c), freedom.is_zero(c)];
                (over.minus(c, &under), word::any(c, &is_exact))
            }
            Spread::Sandwich(_) => (Fixed::zero(), Wire::ZERO),
        }
    }

    /// It is clamped just beyond what can be shown.
    fn in_own_units(&self, c: &mut Circuit, vector: &Fixed) -> Fixed {
        let mut elements = Vec::new();
        for (at, Scaled { exponent, unit, .. }) in self.design.columns.iter().map(|it| &it.scaled).enumerate()
        {
            let (exponent, under) = match self.response {
                Some(response) => (exponent.plus(c, &negative(&response.exponent)), response.unit.clone()),
                None => (exponent.clone(), BigInt::from(1)),
            };
            let most =
                i32::try_from(&exponent.high + unit.bits() - under.bits()).expect("an exponent counts bits");
            let (element, factor) = (vector.lane(c, at, 1), Float::ratio(unit, &under).doubled(c, &exponent));
            elements
                .push(factor.scale(c, &element, vector.top() + most.max(0) + 2, POINT).clamped(c, TOP + 2));
        }
        Fixed::in_lanes(c, ONE_ROW, &elements)
    }
}
