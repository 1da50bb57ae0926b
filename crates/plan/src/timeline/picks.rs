//! Questions about a key's first or last row of some kind that need not wait for the scan that picks it.

use trefoil_operators::dated::Interval;
use trefoil_sql::Scalar;

use super::Planner;
use super::folds::Lookup;
use super::form::{Candidates, Kind};
use super::scalars::is_true;

impl Planner<'_, '_> {
    /// If the source is the first of some rows, and the target lies before them all, those rows.
    pub(super) fn nearest_is_picked(&self, lookup: &Lookup) -> Option<Candidates> {
        let [source, target] = [lookup.source, lookup.target].map(|row| self.form.range(row));
        let is_before = lookup.own.is_empty() && self.timeline.precedes(target.seat, source.seat);
        source.candidates.clone().filter(|all| is_before && !all.is_last)
    }

    /// The first row lies in a window if some row does, and none lies before it. Where the window is open
    /// on that side, or begins at the target's own day, those are plain scans that run side by side.
    pub(super) fn without_picking(&mut self, lookup: &Lookup) -> Option<Scalar> {
        let Candidates { row, filter, is_last } = self.form.range(lookup.source).candidates.clone()?;
        let turned = |days: Interval| if is_last { days.negated() } else { days };
        let low = turned(lookup.days).low;
        let is_plain = lookup.kind == Kind::Exists && lookup.own.is_empty() && lookup.days != Interval::ALL;
        if !is_plain || row == lookup.target || !matches!(low, None | Some(0 | 1)) {
            return None;
        }
        let all = Lookup { source: row, own: filter, ..lookup.clone() };
        let mut any_in = |days: Interval| {
            let select = self.select_of(&all, days, &[]);
            is_true(Scalar::all(self.form.exists(select)))
        };
        let none_before = low.map(|low| !any_in(turned(Interval { low: None, high: Some(low - 1) })));
        Some(Scalar::all([any_in(lookup.days)].into_iter().chain(none_before)))
    }
}
