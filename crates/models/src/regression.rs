//! A regression, from its rows to its report.

use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};
use trefoil_operators::Number;

use crate::contrasts::Contrasts;
use crate::cox::Cox;
use crate::data::Data;
use crate::design::{Design, Scaled};
use crate::disclosure::{Evidence, Limits, Patients, shares};
use crate::estimates::{Estimates, Spread};
use crate::fixed::{EXACT, Fixed};
use crate::glm::{Glm, LINEAR_POINT, Link, MEAN_POINT, binary_offset};
use crate::newton::{Likelihood, Maximum, maximize};
use crate::report::{Errors, Report};
use crate::risk_sets::RiskSets;
use crate::{Family, Request, WITHHELD};

/// The bits that a column keeps of its range. A linear model sums its products once, and can afford more.
pub const COLUMN_BITS: i32 = 24;
const LINEAR_COLUMN_BITS: i32 = 36;
/// One step solves a linear model, and the others take out its rounding errors.
const LINEAR_STEPS: u32 = 3;
const COUNT_BITS: i32 = 16;

/// A fitted model, with what its checks need.
struct Fit {
    design: Design,
    maximum: Maximum,
    spread: Spread,
    /// That of a linear model.
    response: Option<Scaled>,
    /// The rows of each outcome.
    outcomes: Vec<Wire>,
    /// The columns, from the point at which a row has no leverage.
    levers: Vec<Fixed>,
    survival: Option<Survival>,
    /// Each row's part in a total that the answer gives away.
    amounts: Option<Fixed>,
}

/// What only a Cox model has.
struct Survival {
    sets: RiskSets,
    offset: Fixed,
    /// Each row's leverage within its own risk sets.
    leverages: Fixed,
}

pub fn report(
    c: &mut Circuit,
    data: &mut Data<'_>,
    request: &Request,
    limits: Option<Limits>,
) -> Result<Report, String> {
    let fit = match data.formula.time {
        Some(time) => cox(c, data, request, time)?,
        None if request.family == Family::Linear => linear(c, data, request)?,
        None => generalized(c, data, request)?,
    };
    let errors = fit.errors(c, data, limits);
    let Fit { design, maximum, spread, response, .. } = &fit;
    Ok(Estimates { design, maximum, spread, response: response.as_ref() }.report(c, errors))
}

/// A score has no option for more steps, so it takes as many as a skewed covariate needs, such as a cost.
const SCORE_STEPS: u32 = 16;

/// Each row's chance of the response, by a logistic model.
pub fn chances(
    c: &mut Circuit,
    data: &mut Data<'_>,
    limits: Option<Limits>,
) -> Result<(Fixed, Errors), String> {
    let fit =
        generalized(c, data, &Request { iterations: SCORE_STEPS, ..Request::new(Family::Logistic, "") })?;
    let glm = Glm { design: &fit.design, link: Link::Logit, response: Fixed::zero(), offset: Fixed::zero() };
    Ok((glm.distances(c, &fit.maximum.coefficients), fit.errors(c, data, limits)))
}

fn spread(
    c: &mut Circuit,
    likelihood: &dyn Likelihood,
    maximum: &Maximum,
    request: &Request,
    usual: Spread,
) -> Spread {
    if request.is_robust { Spread::Sandwich(likelihood.score_products(c, &maximum.previous)) } else { usual }
}

fn linear(c: &mut Circuit, data: &mut Data<'_>, request: &Request) -> Result<Fit, String> {
    data.rechunk(c);
    let (design, offset) = (Design::new(c, data, LINEAR_COLUMN_BITS)?, data.offset(c)?);
    let response = data.amount(c, data.formula.response)?.plus(c, &offset, -1);
    let is_zero = response.units.equals(c, &Number::constant(0));
    let contributors = c.and(design.valid, !is_zero);
    let response = Scaled::new(c, data, &response, design.has_intercept, LINEAR_POINT);
    let glm = Glm {
        design: &design,
        link: Link::Identity,
        response: response.values.clone(),
        offset: Fixed::zero(),
    };
    let maximum = maximize(c, &design, &glm, LINEAR_STEPS);
    let squares = glm.squares(c, &maximum.previous);
    let usual = Spread::Residuals(design.rows.sum(c, &squares));
    let (spread, outcomes) =
        (spread(c, &glm, &maximum, request, usual), [&response.sides[..], &[contributors]].concat());
    Ok(Fit {
        levers: design.values(),
        survival: None,
        design,
        maximum,
        spread,
        response: Some(response),
        outcomes,
        amounts: Some(squares),
    })
}

fn generalized(c: &mut Circuit, data: &mut Data<'_>, request: &Request) -> Result<Fit, String> {
    data.rechunk(c);
    let (design, variable) = (Design::new(c, data, COLUMN_BITS)?, data.formula.response);
    let (link, response, outcomes, amounts) = if request.family == Family::Logistic {
        let event = data.flag(c, variable)?;
        (Link::Logit, Fixed::flag(event), vec![event, c.xor(event, design.valid)], None)
    } else {
        let count = data.amount(c, variable)?.fixed(c, MEAN_POINT);
        let is_large = count.exceeds(c, COUNT_BITS);
        data.forbid(c, count.sign(), variable, "negative");
        data.forbid(c, is_large, variable, &format!("{} or more", 1 << COUNT_BITS));
        let count = count.cut_unsigned(COUNT_BITS.min(count.top()), EXACT).only(c, design.valid);
        let (has_events, weighted) = (!count.is_zero(c), count.times(c, &design.weights.values, EXACT));
        (Link::Log, count, vec![has_events], Some(weighted))
    };
    let glm = Glm { design: &design, link, response, offset: binary_offset(c, data)? };
    let maximum = maximize(c, &design, &glm, request.iterations);
    let spread = spread(c, &glm, &maximum, request, Spread::Information);
    Ok(Fit {
        levers: design.values(),
        survival: None,
        design,
        maximum,
        spread,
        response: None,
        outcomes,
        amounts,
    })
}

fn cox(c: &mut Circuit, data: &mut Data<'_>, request: &Request, time: usize) -> Result<Fit, String> {
    let sets = RiskSets::sort(c, data, time, &data.formula.strata)?;
    let design = Design::new(c, data, COLUMN_BITS)?;
    let (event, offset) = (data.flag(c, data.formula.response)?, binary_offset(c, data)?);
    let cox = Cox::new(c, &design, sets, event, &offset);
    let maximum = maximize(c, &design, &cox, request.iterations);
    let (spread, levers) = (spread(c, &cox, &maximum, request, Spread::Information), cox.centred_columns(c));
    let survival = Some(Survival { sets, offset, leverages: cox.leverages(c, &maximum) });
    Ok(Fit {
        design,
        maximum,
        spread,
        response: None,
        outcomes: vec![event],
        levers,
        survival,
        amounts: None,
    })
}

impl Fit {
    fn errors(&self, c: &mut Circuit, data: &Data<'_>, limits: Option<Limits>) -> Errors {
        let collinear = "the model has terms that are collinear or nearly so: leave one out, or centre it";
        let diverged = "the model did not converge, or a number overflowed: a term may predict the outcome perfectly, as a \
                        level without events does. Leave it out or merge levels, or else allow more iterations";
        let mut errors = limits.map_or(Vec::new(), |limits| self.disclosures(c, data, limits));
        let (rows, needs_events) = (self.design.rows, self.response.is_none());
        errors.push(("the table has no rows without a NULL".to_owned(), !rows.any(c, self.design.valid)));
        errors.extend(
            needs_events.then(|| ("the table has no events".to_owned(), !rows.any(c, self.outcomes[0]))),
        );
        errors.push((collinear.to_owned(), self.maximum.is_collinear));
        errors.push((diverged.to_owned(), !self.maximum.has_converged));
        errors
    }

    /// The first is that the whole model has too few patients.
    fn disclosures(&self, c: &mut Circuit, data: &Data<'_>, limits: Limits) -> Errors {
        let (Design { rows, valid, cells, .. }, Maximum { covariance, weights, .. }) =
            (&self.design, &self.maximum);
        let outcomes = [&[*valid], &self.outcomes[..]].concat();
        let all_cells = [valid].into_iter().chain(cells.iter().flat_map(|cells| &cells.rows));
        let sets = all_cells.flat_map(|&cell| word::mask(c, cell, &outcomes)).collect();
        let distance = rows.quadratic(c, &self.levers, covariance, weights.top().max(0) + 24);
        let from_centre = distance.times(c, weights, 28);
        let in_risk_sets = self.survival.as_ref().map(|it| &it.leverages);
        // Two patients who share a contrast have a half each, less rounding. So 4/9 counts as a half.
        let leverages = [&from_centre].into_iter().chain(in_risk_sets);
        let leverages =
            Vec::from_iter(leverages.map(|it| it.size(c).clamped(c, 0).times(c, &Fixed::of_units(9, 3), 28)));
        let own = data.formula.weights.map(|_| &self.design.weights.values);
        let of_outcomes = self.outcomes.iter().filter_map(|&outcome| Some(own?.only(c, outcome)));
        let weights = Vec::from_iter(of_outcomes.chain([weights.clone()]));
        let parts = weights.iter().chain(&self.amounts).map(|amounts| shares(c, *rows, amounts));
        let evidence = Evidence { sets, shares: parts.chain(leverages).collect() };
        let patients = Patients::new(c, &data.table, limits.patient);
        let Evidence { sets, shares } = patients.gather(c, evidence);

        let (min_cell, (whole, mut rest)) = (limits.min_cell, sets.split_at(outcomes.len()));
        let is_small = limits.any_is_few(c, *rows, whole);
        let mut errors = vec![(
            format!("{WITHHELD}the model has fewer than {min_cell} patients of some outcome"),
            is_small,
        )];
        for cells in cells {
            let own = rest.split_off(..cells.rows.len() * outcomes.len()).expect("each cell has its sets");
            let message = format!(
                "{WITHHELD}some value of `{}` has fewer than {min_cell} patients, in all or of one outcome. \
                 Leave the term out, or merge its levels",
                cells.term
            );
            errors.push((message, limits.any_is_small(c, *rows, own)));
        }
        let has_half = Vec::from_iter(shares.iter().map(|share| share.exceeds(c, -1)));
        let has_half = word::any(c, &has_half);
        let mut ways = vec![rows.any(c, has_half)];
        ways.extend(shares[..weights.len()].iter().map(|shares| limits.is_dominated(c, *rows, shares)));
        let is_decided = word::any(c, &ways);
        let message = format!(
            "{WITHHELD}a few patients would decide the model, by their weights, offsets or extreme values. \
             Cap those, or take their logarithm"
        );
        errors.push((message, c.and(is_decided, self.maximum.has_converged)));
        let contrasts = Contrasts { rows: *rows, patients: &patients, limits };
        let is_narrow = self.has_narrow_contrast(c, &contrasts, in_risk_sets.unwrap_or(&from_centre));
        let message = format!(
            "{WITHHELD}some combination of the terms rests on a few patients, in all or of one outcome. \
             Use fewer terms, merge levels, or cap extreme values"
        );
        errors.push((message, c.and(is_narrow, self.maximum.has_converged)));
        errors
    }

    fn has_narrow_contrast(&self, c: &mut Circuit, contrasts: &Contrasts<'_>, leverages: &Fixed) -> Wire {
        let fitted = (self.design.space(), &self.maximum);
        let mut ways =
            vec![contrasts.any_is_narrow(c, fitted, leverages, |c, rows| self.information_of(c, rows))];
        let baseline = self.survival.as_ref().map(|_| Fixed::flag(self.design.valid));
        let columns = Vec::from_iter(baseline.into_iter().chain(self.design.values()));
        // The cells of one column are all counted by name.
        if self.design.columns.len() > 1 + usize::from(self.design.has_intercept) {
            // A linear model's third outcome is there for its offsets alone.
            ways.extend(self.outcomes.iter().take(2).map(|&it| contrasts.any_marks_a_few(c, &columns, it)));
        }
        word::any(c, &ways)
    }

    /// The information that some `rows` have without the others, at the coefficients of all.
    fn information_of(&self, c: &mut Circuit, rows: Wire) -> Fixed {
        let Some(Survival { sets, offset, .. }) = &self.survival else {
            let weights = self.maximum.weights.only(c, rows);
            return self.design.rows.gram(c, &self.design.values(), &weights);
        };
        let mut design = self.design.clone();
        design.weights.values = design.weights.values.only(c, rows);
        let cox = Cox::new(c, &design, *sets, self.outcomes[0], offset);
        cox.derivatives(c, &self.maximum.previous, true).information
    }
}
