//! Kaplan and Meier's curve at some times, and the log-rank test. No step of a curve is opened.

use std::f64::consts::LOG2_E;

use trefoil_circuits::scan::Direction;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};

use crate::WITHHELD;
use crate::data::{Amount, Data};
use crate::disclosure::{Evidence, Limits, Patients};
use crate::fixed::{EXACT, Fixed};
use crate::float::{Float, of_fraction, square_root};
use crate::matrix::Space;
use crate::report::{Errors, POINT, Report};
use crate::risk_sets::RiskSets;
use crate::rows::Rows;

/// Each point takes some 200 gates a row.
const MAX_POINTS: usize = 200;

/// Sorted rows in groups.
pub struct Groups {
    rows: Rows,
    sets: RiskSets,
    time: Amount,
    event: Wire,
    names: Vec<String>,
    members: Vec<Fixed>,
    /// The vector of their sizes.
    sizes: Fixed,
    limits: Limits,
    errors: Errors,
}

impl Groups {
    /// The groups of the formula's one variable. Each has risk sets of its own if they `are_apart`.
    pub fn new(
        c: &mut Circuit,
        data: &mut Data<'_>,
        time: usize,
        are_apart: bool,
        limits: Option<Limits>,
    ) -> Result<Groups, String> {
        let variable = data.formula.terms.first().and_then(|term| term.first().copied());
        let strata = data.formula.strata.iter().copied().chain(variable.filter(|_| are_apart)).collect();
        let sets = RiskSets::sort(c, data, time, &strata)?;
        let (rows, valid) = (data.rows(), data.table.valid);
        let (names, members): (_, Vec<_>) = match variable {
            Some(variable) => {
                let named = |(label, rows)| (format!("{}={label}", data.name(variable)), Fixed::flag(rows));
                data.levels(c, variable)?.into_iter().map(named).unzip()
            }
            None => (vec!["all".to_owned()], vec![Fixed::flag(valid)]),
        };
        let mut errors = Errors::new();
        if let Some(limits) = limits {
            let evidence = Evidence { sets: vec![valid], shares: vec![Fixed::flag(valid)] };
            let each = Patients::new(c, &data.table, limits.patient).gather(c, evidence);
            let (is_small, has_two) = (limits.any_is_few(c, rows, &each.sets), each.shares[0].exceeds(c, 1));
            errors
                .push((format!("{WITHHELD}the table has fewer than {} patients", limits.min_cell), is_small));
            errors
                .push((format!("{WITHHELD}this model needs one row for each patient"), rows.any(c, has_two)));
        }
        Ok(Groups {
            time: data.amount(c, time)?,
            event: data.flag(c, data.formula.response)?,
            sizes: rows.project(c, &members, &Fixed::one()),
            limits: limits.unwrap_or(Limits { min_cell: 1, shows_zeros: true, patient: None }),
            rows,
            sets,
            names,
            members,
            errors,
        })
    }

    /// Tied events may leave one by one: `(n - d) / n` is the product of their `1 - 1 / n`, and Greenwood's `d / (n (n - d))`
    /// is the sum of their `1 / (n (n - 1))`.
    pub fn survival(self, c: &mut Circuit, times: &[i64]) -> Result<Report, String> {
        if times.len() * self.names.len() > MAX_POINTS {
            return Err(format!("all curves together may have {MAX_POINTS} points"));
        }
        let [at_risk] = self.sets.along(c, &[Fixed::one()], |c, sets, ones| {
            let [_, through] = sets.so_far(c, sets.strata, Direction::Forward, ones);
            [through]
        });
        let hazard = Float::reciprocal(c, &at_risk).fixed(c, 1, 50);
        let below_one = hazard.doubled(1).clamped(c, 0);
        let fall = of_fraction(c, &below_one, fall_by_hazard).times(c, &hazard, 50);
        let pairs = Fixed::sum(c, &[(1, &at_risk, &at_risk), (-1, &at_risk, &Fixed::one())], 0);
        let variance = Float::reciprocal(c, &pairs).fixed(c, 1, POINT);

        let [events, survivors] = self.by_times(c, times);
        let [fall, variance, events] =
            [fall, variance, Fixed::one()].map(|it| self.rows.project(c, &events, &it));
        let (power, is_whole) = (Fixed::zero().minus(c, &fall).clamped(c, 6), events.is_zero(c));
        let estimates = Float::exp2(c, &power).fixed(c, 2, POINT).replaced(c, is_whole, &Fixed::one());
        let survivors = self.rows.project(c, &survivors, &Fixed::one());
        let is_listed = self.is_listed(c);
        Ok(Report {
            terms: times.iter().flat_map(|_| self.names.clone()).collect(),
            times: times.iter().flat_map(|&time| vec![time; self.names.len()]).collect(),
            is_listed: c.tile(is_listed, times.len()),
            is_null: !self.shown_points(c, &events, &survivors, times.len()),
            std_errors: square_root(c, &variance).scale(c, &estimates, 2, POINT).only(c, !is_whole),
            estimates,
            rows: self.sizes.tile(c, times.len()),
            errors: self.errors,
        })
    }

    /// For each time and group, the rows that have had the event by then, and those that are known not to have.
    fn by_times(&self, c: &mut Circuit, times: &[i64]) -> [Vec<Fixed>; 2] {
        let (mut sets, Amount { units, unit }) = ([Vec::new(), Vec::new()], &self.time);
        for &time in times {
            let [is_before, is_by] = [0, 1].map(|more| units.is_below(c, &(unit * time + more)));
            let has_event = c.and(self.event, is_by);
            for (sets, rows) in sets.iter_mut().zip([has_event, c.and(!is_before, !has_event)]) {
                sets.extend(self.members.iter().map(|members| members.only(c, rows)));
            }
        }
        sets
    }

    /// A point needs enough survivors, and enough events since the last point that is shown.
    fn shown_points(&self, c: &mut Circuit, events: &Fixed, survivors: &Fixed, times: usize) -> Wire {
        let (groups, least) = (self.names.len(), Fixed::of_units(self.limits.min_cell.max(1), 0));
        let (mut known, mut shown) = (Fixed::zero(), Vec::new());
        for at in 0..times {
            let events = events.lane(c, at, groups);
            let new = events.minus(c, &known);
            let (are_few, are_none) = (new.is_less(c, &least), new.is_zero(c));
            let is_small = if self.limits.shows_zeros { c.and(are_few, !are_none) } else { are_few };
            let has_ended = survivors.lane(c, at, groups).is_less(c, &least);
            let is_shown = c.and(!is_small, !has_ended);
            known = known.replaced(c, is_shown, &events);
            shown.push(Fixed::flag(is_shown));
        }
        Fixed::in_lanes(c, Shape::single(groups), &shown).bit(0)
    }

    fn is_listed(&self, c: &mut Circuit) -> Wire {
        if self.limits.shows_zeros { !self.sizes.is_zero(c) } else { Wire::ONE }
    }

    /// Each group's events less those that it is expected to have, with the hypergeometric variance.
    pub fn log_rank(mut self, c: &mut Circuit, valid: Wire) -> Report {
        let (rows, count) = (self.rows, self.names.len());
        let [others, all] = self.sets.at_risk(c, &[&self.members[..], &[Fixed::flag(valid)]].concat());
        let [left, at_risk] = [&others, &all].map(|sums| sums.lane(c, count, rows.0.len));
        let (own, fewer) = (all.lane(c, 0, count * rows.0.len), at_risk.minus(c, &Fixed::one()));
        let for_ties = Float::reciprocal(c, &fewer).scale(c, &left, 1, 30).tile(c, count);
        let (over_all, events) =
            (Float::reciprocal(c, &at_risk).map(|bit| c.tile(bit, count)), c.tile(self.event, count));
        let rest = at_risk.tile(c, count).minus(c, &own).cut_unsigned(own.top(), EXACT);
        let [share, of_rest] = [&own, &rest].map(|rows| over_all.scale(c, rows, 1, 40).only(c, events));
        let variance = share.times(c, &of_rest, 40).times(c, &for_ties, 40);

        let outcomes = Vec::from_iter(self.members.iter().map(|members| members.only(c, self.event)));
        let (is_compared, least) =
            (Fixed::flag(!variance.is_zero(c)), Fixed::of_units(self.limits.min_cell, 0));
        let own_compared = Fixed::in_lanes(c, rows.0, &outcomes).only(c, is_compared.bit(0));
        let sets = [self.members.clone(), rows.split(c, &own_compared, count), outcomes.clone()].concat();
        let is_small = self.limits.any_is_small(c, rows, &Vec::from_iter(sets.iter().map(|set| set.bit(0))));
        let [own_are_few, others_are_few] = [&own, &rest].map(|at_risk| at_risk.is_less(c, &least));
        let among_many = is_compared.only(c, !own_are_few).only(c, !others_are_few);
        let [expected, variance, among_many] =
            [share, variance, among_many].map(|lanes| rows.sums(c, &lanes, count));
        let (is_null, is_thin) = (variance.is_zero(c), among_many.is_less(c, &least));
        let is_thin = c.and(is_thin, !is_null);
        let is_thin = Space(count).any(c, is_thin);
        let message = format!(
            "{WITHHELD}a group has fewer than {} events of its own, or is compared at fewer with as many at risk",
            self.limits.min_cell
        );
        self.errors.push((message, c.or(is_small, is_thin)));
        self.errors
            .push(("no two groups are at risk at any event".to_owned(), !Space(count).any(c, !is_null)));
        Report {
            is_listed: self.is_listed(c),
            is_null,
            estimates: rows.project(c, &outcomes, &Fixed::one()).minus(c, &expected),
            std_errors: square_root(c, &variance).fixed(
                c,
                word::bits_for(rows.0.rows() as u128) as i32,
                POINT,
            ),
            terms: self.names,
            times: Vec::new(),
            rows: self.sizes,
            errors: self.errors,
        }
    }
}

/// `-log2(1 - h) / h`, for the hazard `h` that is half of `twice`.
fn fall_by_hazard(twice: f64) -> f64 {
    LOG2_E * (1..60).rfold(0.0, |rest, term| rest * twice / 2.0 + 1.0 / f64::from(term))
}
