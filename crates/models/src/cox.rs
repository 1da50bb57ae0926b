//! Cox's partial likelihood, with Efron's rule for ties.
//!
//! The `k`th of `d` tied events has a risk set of its own, in which all of them count `k / d` times. It weighs their mean
//! weight. With `a` the mean of the columns in that set, and `e` the events that a row is expected to have had, the
//! gradient is the sum of `(weight * event - e) x`, and the information that of `e x x'` less that of `weight * a a'`.

use std::f64::consts::LOG2_E;

use trefoil_circuits::scan::Direction;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};

use crate::design::Design;
use crate::fixed::{EXACT, Fixed};
use crate::float::Float;
use crate::glm::{PREDICTOR_POINT, PREDICTOR_TOP};
use crate::newton::{Derivatives, Likelihood};
use crate::risk_sets::RiskSets;

/// A row's weight times its hazard, beside that of the mean event.
const RISK_TOP: i32 = 14;
const RISK_POINT: i32 = 38;
/// What one event adds to the baseline hazard.
const HAZARD_TOP: i32 = 18;
const HAZARD_POINT: i32 = 52;
const EXPECTED_TOP: i32 = 8;
const EXPECTED_POINT: i32 = 36;
/// The products of the means are most of the work.
const MEAN_POINT: i32 = 24;
const COARSE_MEAN_POINT: i32 = 16;

pub struct Cox<'a> {
    design: &'a Design,
    sets: RiskSets,
    event: Wire,
    offset: Fixed,
    /// The vector of the columns' means among the events.
    centre: Fixed,
    /// `1 / d`, `k / d`, and the mean weight, which is zero in censored rows.
    over_tied: Float,
    part: Float,
    mean_weight: Fixed,
}

/// Each row's numbers at some coefficients.
struct Fitted {
    risk: Fixed,
    hazard: Fixed,
    expected: Fixed,
    /// `a`, in lanes.
    means: Fixed,
    overflows: Wire,
}

impl<'a> Cox<'a> {
    pub fn new(c: &mut Circuit, design: &'a Design, sets: RiskSets, event: Wire, offset: &Fixed) -> Cox<'a> {
        let (rows, size, weights) = (design.rows, design.columns.len(), design.weights.values.only(c, event));
        let [place, tied] = sets.in_ties(c, &[Fixed::flag(event)]);
        let over_tied = Float::reciprocal(c, &tied);
        let part = Float::of(c, &place).times(c, &over_tied);
        let mean_weight = if weights.digits().len() == 1 {
            weights.clone()
        } else {
            let [_, of_tie] = sets.in_ties(c, std::slice::from_ref(&weights));
            over_tied.scale(c, &of_tie, 1, EXPECTED_POINT)
        };
        let sums = rows.project(c, &[design.values(), vec![offset.clone()]].concat(), &weights);
        let total = rows.sum(c, &weights);
        let means = Float::reciprocal(c, &total).map(|bit| c.spread(bit, size + 1)).scale(c, &sums, 12, 16);
        let mean_offset = if offset.digits().is_empty() { Fixed::zero() } else { means.lane(c, size, 1) };
        let (centre, mean_offset) =
            (means.lane(c, 0, size).cut(2, EXACT), rows.broadcast(c, &mean_offset, 1));
        Cox {
            design,
            sets,
            event,
            offset: offset.minus(c, &mean_offset),
            centre,
            over_tied,
            part,
            mean_weight,
        }
    }

    /// The columns, less their means among the events.
    pub fn centred_columns(&self, c: &mut Circuit) -> Vec<Fixed> {
        let centres = self.design.rows.each(c, &self.centre, self.design.columns.len());
        self.design
            .values()
            .iter()
            .zip(centres)
            .map(|(column, centre)| column.minus(c, &centre).cut(2, 16))
            .collect()
    }

    fn fitted(&self, c: &mut Circuit, coefficients: &Fixed, mean_point: i32) -> Fitted {
        let (rows, columns, size) = (self.design.rows, self.design.values(), self.design.columns.len());
        let binary = coefficients.times(c, &Fixed::constant(LOG2_E), PREDICTOR_POINT);
        let level = self.design.space().dot(c, &binary, &self.centre, 0);
        let level = rows.broadcast(c, &level, 1);
        let offset = self.offset.minus(c, &level);
        let predictor =
            rows.combine(c, &columns, &binary, &offset, PREDICTOR_POINT).clamped(c, PREDICTOR_TOP);
        let ratio = Float::exp2(c, &predictor).fixed(c, 65, RISK_POINT);
        let risk =
            ratio.clamped(c, RISK_TOP).times(c, &self.design.weights.values, RISK_POINT).cut(RISK_TOP, EXACT);

        let products = columns.iter().map(|column| risk.times(c, column, RISK_POINT).cut(RISK_TOP, EXACT));
        let products = Vec::from_iter(products.chain([risk.clone()]));
        let [others, all] = self.sets.at_risk(c, &products);
        let tied = all.minus(c, &others).cut_unsigned(all.top(), EXACT);
        let [others_risk, tied_risk] = [&others, &tied].map(|sums| sums.lane(c, size, rows.0.len));
        let at_risk = self.part.scale(c, &tied_risk, all.top(), RISK_POINT).plus(c, &others_risk);
        let of_others = Float::reciprocal(c, &at_risk);
        let of_tied = of_others.times(c, &self.part);
        let [first, second] = [(&of_others, others), (&of_tied, tied)].map(|(factor, sums)| {
            let sums = sums.lane(c, 0, size * rows.0.len);
            factor.map(|bit| c.tile(bit, size)).scale(c, &sums, 1, mean_point)
        });
        let means = first.plus(c, &second).cut(1, mean_point);

        let step = of_others.scale(c, &self.mean_weight, RISK_POINT + 2, HAZARD_POINT);
        let hazard = step.clamped(c, HAZARD_TOP);
        let expected = self.up_to_own_time(c, &hazard, 1).times(c, &risk, EXPECTED_POINT);
        let is_empty = at_risk.is_zero(c);
        let overflows = [
            ratio.exceeds(c, RISK_TOP),
            step.exceeds(c, HAZARD_TOP),
            expected.exceeds(c, EXPECTED_TOP),
            c.and(is_empty, self.event),
        ];
        let overflows = word::any(c, &overflows);
        let (expected, overflows) = (expected.clamped(c, EXPECTED_TOP), c.and(overflows, self.design.valid));
        Fitted { risk, hazard, expected, means, overflows }
    }

    /// For `count` lanes of values of events: their sum over the risk sets that a row is in, by its part in each.
    fn up_to_own_time(&self, c: &mut Circuit, lanes: &Fixed, count: usize) -> Fixed {
        let rows = self.design.rows;
        let parts = self.part.map(|bit| c.tile(bit, count)).scale(c, lanes, lanes.top() + 1, lanes.point);
        let [values, parts] = [lanes, &parts].map(|it| rows.split(c, it, count));
        let [earlier] = self.sets.along(c, &values, |c, sets, values| {
            let [before, _] = sets.so_far(c, sets.strata, Direction::Backward, values);
            [sets.in_whole_tie(c, Direction::Backward, &before)]
        });
        let [_, own] = self.sets.in_ties(c, &parts);
        earlier.plus(c, &own)
    }
}

impl Likelihood for Cox<'_> {
    fn point(&self) -> i32 {
        PREDICTOR_POINT
    }

    fn inflation_bits(&self) -> i32 {
        16
    }

    fn start(&self, _: &mut Circuit) -> Fixed {
        Fixed::zero()
    }

    fn derivatives(&self, c: &mut Circuit, coefficients: &Fixed, is_last: bool) -> Derivatives {
        let (rows, columns) = (self.design.rows, self.design.values());
        let Fitted { expected, means, overflows, .. } =
            self.fitted(c, coefficients, if is_last { MEAN_POINT } else { COARSE_MEAN_POINT });
        let residual = self.design.weights.values.only(c, self.event).minus(c, &expected);
        let means = rows.split(c, &means, columns.len());
        let (of_rows, of_means) =
            (rows.gram(c, &columns, &expected), rows.gram(c, &means, &self.mean_weight));
        Derivatives {
            gradient: rows.project(c, &columns, &residual),
            information: of_rows.minus(c, &of_means),
            sizes: self.design.space().diagonal(c, &of_rows),
            weights: expected,
            overflows,
        }
    }

    /// A row's score is `weight * event * (x - its tie's mean a)`, less `risk * hazard * (x - a)` for each of its risk sets.
    fn score_products(&self, c: &mut Circuit, coefficients: &Fixed) -> Fixed {
        let (rows, size) = (self.design.rows, self.design.columns.len());
        let Fitted { risk, hazard, expected, means, .. } = self.fitted(c, coefficients, MEAN_POINT);
        let observed = self.design.weights.values.only(c, self.event);
        let residual = observed.minus(c, &expected);
        let [risk, hazard, observed, residual] =
            [risk, hazard, observed, residual].map(|it| it.tile(c, size));
        let (steps, each_mean) = (hazard.times(c, &means, HAZARD_POINT), rows.split(c, &means, size));
        let (passed, [_, of_tie]) = (self.up_to_own_time(c, &steps, size), self.sets.in_ties(c, &each_mean));
        let of_tie = self.over_tied.map(|bit| c.tile(bit, size)).scale(c, &of_tie, 1, MEAN_POINT);
        let columns = Fixed::in_lanes(c, rows.0, &self.design.values());
        let scores =
            Fixed::sum(c, &[(1, &residual, &columns), (-1, &observed, &of_tie), (1, &risk, &passed)], 32);
        let scores = rows.split(c, &scores.cut(EXPECTED_TOP + 1, EXACT), size);
        rows.gram(c, &scores, &Fixed::one())
    }
}
