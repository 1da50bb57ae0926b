//! A window of fixed width whose start depends on the target, as in the 30 days after a discharge.

use trefoil_operators::Value;
use trefoil_operators::dated::Interval;
use trefoil_sql::{Comparison, Scalar};

use super::folds::Lookup;
use super::form::Kind;
use super::linear::Linear;
use super::scalars::{is_true, not_null};
use super::{NoRule, Planned, Planner};

/// So many offsets may begin too early for the scans by classes. Each is a window of its own.
const MAX_EARLY: i128 = 8;

impl Planner<'_, '_> {
    /// Whether there is a source in such a window.
    pub(super) fn by_offset(&mut self, lookup: &Lookup) -> Planned<Value> {
        let (offset, width) = self.offset_window(lookup).ok_or(NoRule)?;
        let value = self.value_at(lookup.target, &offset)?;
        let days = value.number(&mut self.lowering.circuit);
        let (least, most) =
            i128::try_from(&days.low).ok().zip(i128::try_from(&days.high).ok()).ok_or(NoRule)?;
        // From this offset on, the lookup's own window of days makes no difference.
        let first_plain = lookup.days.low.unwrap_or(0).max(0);
        if first_plain - least > MAX_EARLY || lookup.days.high.is_some_and(|high| high < most + width - 1) {
            return Err(NoRule);
        }

        let (theirs, own) = self.form.date(lookup.source).zip(self.form.date(lookup.target)).ok_or(NoRule)?;
        let sources = self.at(lookup.source, &[&lookup.own[..], &[not_null(theirs)]].concat())?.table.valid;
        let found = self.timeline.any_after(&mut self.lowering.circuit, sources, &days, width.unsigned_abs());
        let found = found.ok_or(NoRule)?;
        let is_plain = offset.clone().compare(Comparison::Ge, Scalar::integer(first_plain));
        let is_plain = self.value_at(lookup.target, &Scalar::all([not_null(own), is_plain]))?;

        let early = |day: i128| {
            let window = lookup.days.and(Interval { low: Some(day), high: Some(day + width - 1) });
            let select = self.select_of(lookup, window, &[]);
            let is_this = offset.clone().compare(Comparison::Eq, Scalar::integer(day));
            Scalar::all(self.form.exists(select).into_iter().chain([is_this]))
        };
        let early: Vec<Scalar> = (least..first_plain).map(early).collect();
        let early = self.value_at(lookup.target, &is_true(Scalar::any(early)))?;
        let c = &mut self.lowering.circuit;
        let (is_plain, early) = (is_plain.is_true(c), early.is_true(c));
        Ok(Value::boolean(c.mux(is_plain, found, early)))
    }

    /// If the ties say no more than that, the days from the target's date to the start, and the width.
    fn offset_window(&mut self, lookup: &Lookup) -> Option<(Scalar, i128)> {
        (lookup.kind == Kind::Exists).then_some(())?;
        let (theirs, own) = self.form.date(lookup.source).zip(self.form.date(lookup.target))?;
        let slacks = lookup.ties.iter().map(Linear::inequalities).collect::<Option<Vec<_>>>()?.concat();
        let [mut from, mut to] = <[Linear; 2]>::try_from(slacks).ok()?;
        if from.terms.get(&theirs) != Some(&1) {
            std::mem::swap(&mut from, &mut to);
        }
        // The ties are `theirs - own - offset >= 0` and `own + offset + width - 1 - theirs >= 0`.
        let width = from.constant + to.constant + 1;
        let are_opposite = from
            .terms
            .iter()
            .map(|(term, &by)| (term, -by))
            .eq(to.terms.iter().map(|(term, &by)| (term, by)));
        let has_dates = (to.terms.remove(&theirs), to.terms.remove(&own)) == (Some(-1), Some(1));
        let offset = Linear { terms: to.terms, constant: -from.constant }.to_scalar();
        let is_own = self.form.reads_only(&offset, lookup.target) && !offset.can_fail();
        (are_opposite && has_dates && is_own && width > 0).then_some((offset, width))
    }
}
