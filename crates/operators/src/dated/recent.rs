//! What the last few sources say of a window that begins at its target: how many it has, and whether they differ.
//!
//! Each source hands on what it knows of the one before it. Only the low bits of dates travel, and a flag that says
//! whether the window has ended.

use trefoil_circuits::add::{add, subtract};
use trefoil_circuits::compare::equal;
use trefoil_circuits::scan::{self, Direction};
use trefoil_circuits::word::{self, bits_for};
use trefoil_gates::{Circuit, Wire};

use super::{Interval, Side, Timeline, Window};
use crate::Number;
use crate::segments::Op;

/// Up to here, a count in a window is found by stepping from row to row, and not by a merge.
pub const MAX_STEPS: u128 = 24;

impl Interval {
    /// As days from a row: whether it has two ends, and holds the row's own day or one next to that.
    pub fn is_adjacent(self) -> bool {
        self.low.zip(self.high).is_some_and(|(low, high)| low < high && low <= 1 && high >= -1)
    }
}

/// Of some source that a scan has met before each row.
struct Met {
    /// Whether there is one, no further off than the window's end.
    is_near: Wire,
    /// Enough bits of its date for twice that distance.
    date: Vec<Wire>,
}

/// A scan that looks back for so many days.
struct Trail<'t> {
    timeline: &'t Timeline,
    direction: Direction,
    far: u128,
}

impl Timeline {
    /// The number of `sources` in each target's window if that is below `cap`, and otherwise some number that is not.
    /// `None` unless the window [is adjacent](Interval::is_adjacent).
    pub fn count_to(&self, c: &mut Circuit, window: Window, sources: Wire, cap: u128) -> Option<Number> {
        if !self.clamped(window.days).is_adjacent() || !(1..=MAX_STEPS).contains(&cap) {
            return None;
        }
        let mut total = Number::constant(0);
        for side in self.sides(window) {
            let trail = Trail { timeline: self, direction: side.direction, far: side.far? };
            let mut met = trail.nearest(c, sources);
            let mut at_least = vec![Wire::ONE, met.is_near];
            for _ in 1..cap {
                met = trail.handed_on(c, sources, &met);
                at_least.push(met.is_near);
            }
            let (before, with_own) =
                (from_unary(c, &at_least[1..]), from_unary(c, &at_least[..cap as usize]));
            let through = word::mux(c, sources, &with_own, &before);
            let count = Number::new(&self.for_whole_day(c, side, before, through), 0, cap);
            total = total.plus(c, &count);
        }
        Some(total)
    }

    /// Whether any of the `sources` in each target's window has `theirs` other than the target's `own`.
    /// `None` unless the window [is adjacent](Interval::is_adjacent).
    pub fn any_different(
        &self,
        c: &mut Circuit,
        window: Window,
        sources: Wire,
        [theirs, own]: [&[Wire]; 2],
    ) -> Option<Wire> {
        let days = Some(self.clamped(window.days)).filter(|days| days.is_adjacent())?;
        let (past, future) = (-days.low?, days.high?);
        let decide = |c: &mut Circuit, state: &[Wire]| {
            let is_same = equal(c, &state[2..], own);
            let is_other = c.and(state[1], !is_same);
            c.or(state[0], is_other)
        };
        let states = |c: &mut Circuit, direction, far: i128| {
            Trail { timeline: self, direction, far: far.unsigned_abs() }.values(c, sources, theirs)
        };
        if let [side] = self.sides(window)[..]
            && (side.near == 1 || side.sources_lead)
        {
            let [before, through] = states(c, side.direction, past.max(future));
            let state = self.for_whole_day(c, side, before, through);
            return Some(decide(c, &state));
        }
        // The target's own day is in the window, so each scan may stop at the target itself.
        let mut found = vec![decide(c, &[&[Wire::ZERO, sources], theirs].concat())];
        for (direction, far) in [(Direction::Forward, past), (Direction::Backward, future)] {
            let [before, _] = states(c, direction, far);
            found.push(decide(c, &before));
        }
        Some(word::any(c, &found))
    }

    /// What a scan has met where the window of each target begins, given that `before` each row and `through` it.
    fn for_whole_day(&self, c: &mut Circuit, side: Side, before: Vec<Wire>, through: Vec<Wire>) -> Vec<Wire> {
        match side.near {
            0 if side.sources_lead => before,
            0 => self.days.spread(c, side.direction.opposite(), &through),
            _ if side.sources_trail => before,
            _ => self.days.spread(c, side.direction, &before),
        }
    }
}

impl Trail<'_> {
    fn own_date(&self) -> Vec<Wire> {
        word::resize(&self.timeline.date, bits_for(self.far) + 1)
    }

    /// The nearest of `sources`.
    fn nearest(&self, c: &mut Circuit, sources: Wire) -> Met {
        let &Trail { timeline, direction, far } = self;
        if far == 0 {
            let is_near = timeline.days.before(c, direction, Op::Max, &[sources])[0];
            return Met { is_near, date: Vec::new() };
        }
        let side = Side { direction, near: 0, far: Some(far), sources_lead: false, sources_trail: false };
        Met {
            is_near: timeline.nearest_in(c, side, sources, 0, far),
            date: scan::latest(c, timeline.keys.shape, direction, sources, &self.own_date()).before,
        }
    }

    /// The source that the nearest of `rows` has `met`.
    fn handed_on(&self, c: &mut Circuit, rows: Wire, met: &Met) -> Met {
        let (shape, known) = (self.timeline.keys.shape, [&[met.is_near], &met.date[..]].concat());
        let mut date = scan::latest(c, shape, self.direction, rows, &known).before;
        let tests = [date.remove(0), self.nearest(c, rows).is_near, self.is_by_end(c, &date)];
        Met { is_near: word::all(c, &tests), date }
    }

    /// Whether a date that is at most twice as far off as the window's end is no further than that.
    fn is_by_end(&self, c: &mut Circuit, date: &[Wire]) -> Wire {
        let Some(top) = date.len().checked_sub(1) else { return Wire::ONE };
        let offset = self.direction.ordered(self.far.wrapping_neg(), self.far).0;
        let end = add(c, &self.own_date(), &word::constant(offset, date.len()), date.len());
        let (earlier, later) = self.direction.ordered(&end[..], date);
        !subtract(c, later, earlier, date.len())[top]
    }

    /// Before each row and through it: whether two sources in the window differ in `value`, whether there is any, and
    /// the value of the nearest.
    fn values(&self, c: &mut Circuit, sources: Wire, value: &[Wire]) -> [Vec<Wire>; 2] {
        let nearest = self.nearest(c, sources);
        let latest = scan::latest(c, self.timeline.keys.shape, self.direction, sources, value);
        let is_same = equal(c, &latest.before, value);
        let changes = c.and(sources, !is_same);
        let has_two = self.handed_on(c, changes, &nearest).is_near;
        let through = [c.mux(changes, nearest.is_near, has_two), c.or(sources, nearest.is_near)];
        [[&[has_two, nearest.is_near], &latest.before[..]].concat(), [&through, &latest.through[..]].concat()]
    }
}

/// The number of `flags` that are set, which are the first ones.
fn from_unary(c: &mut Circuit, flags: &[Wire]) -> Vec<Wire> {
    let width = bits_for(flags.len() as u128);
    (1_u128..).zip(flags).fold(word::resize(&[], width), |number, (step, &flag)| {
        let change = word::mask(c, flag, &word::constant(step ^ (step - 1), width));
        word::xor(c, &number, &change)
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use trefoil_gates::Shape;
    use trefoil_gates::plain::Bench;

    use super::*;
    use crate::dated::TagRange;
    use crate::segments::Segments;

    const ROWS: usize = 256;

    proptest! {
        /// Each day has rows of the tables 1 and 2, in that order.
        #[test]
        fn an_adjacent_window_has_just_its_own_sources(
            (low, high) in prop_oneof![(-20..0_i128, -1..20_i128), (0..2_i128, 2..20_i128), (-20..-1_i128, -1..1_i128)],
            (cap, source, target) in (1..6_u128, 1..3_usize, 1..3_usize),
            mut rows in prop::collection::vec((0..4_u8, 0..128_i128, 1..3_usize, any::<bool>(), 0..5_u128), ROWS),
        ) {
            prop_assume!(low < high);
            rows.sort_by_key(|&(key, date, table, ..)| (key, date, table));
            let (shape, mut bench) = (Shape::new(2, ROWS / 2), Bench::default());
            let (is_source, value) = (|at: usize| rows[at].2 == source && rows[at].3, |at: usize| rows[at].4 / 4);
            let keys = Segments::new(shape, bench.bit(shape, |at| at > 0 && rows[at].0 != rows[at - 1].0));
            let date = bench.number(shape, 7, &Vec::from_iter(rows.iter().map(|row| row.1.unsigned_abs())));
            let (sources, values) = (bench.bit(shape, is_source), [bench.bit(shape, |at| value(at) == 1)]);
            let c = &mut bench.circuit;
            let (days, tables, derived_columns) = (keys.split_by(c, &date), Vec::new(), Vec::new());
            let timeline = Timeline { keys, days, date, no_date: Wire::ZERO, tables, undated: 0, derived_columns };
            let [of_sources, of_targets] = [source, target].map(|rank| TagRange { first: rank, last: rank });
            let days = Interval { low: Some(low), high: Some(high) };
            let window = Window { source: of_sources, target: of_targets, days };
            let count = timeline.count_to(c, window, sources, cap).unwrap().binary(c);
            let differs = timeline.any_different(c, window, sources, [&values; 2]).unwrap();
            let found = bench.run(&[(shape, count), (shape, vec![differs])]);

            for at in (0..ROWS).filter(|&at| rows[at].2 == target) {
                let is_near = |it: &usize| rows[*it].0 == rows[at].0 && (low..=high).contains(&(rows[*it].1 - rows[at].1));
                let near = Vec::from_iter((0..ROWS).filter(|&it| is_source(it)).filter(is_near));
                prop_assert_eq!(found[0][at].min(cap), cap.min(near.len() as u128));
                prop_assert_eq!(found[1][at] == 1, near.iter().any(|&it| value(it) != value(at)));
            }
        }
    }
}
