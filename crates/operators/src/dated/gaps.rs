//! Whether any source lies in a target's window, from the days to the nearest one.
//!
//! A gap only matters up to the window's end, so only the low bits of the source's date are carried.

use trefoil_circuits::add::subtract;
use trefoil_circuits::compare::{in_range, less, less_than_constant};
use trefoil_circuits::scan::{self, Direction};
use trefoil_circuits::word::{self, bits_for};
use trefoil_gates::{Circuit, Wire};
use trefoil_schema::DerivedColumn;

use super::{Band, Bounds, Interval, Side, Timeline, Window, met_by_others};
use crate::Number;
use crate::segments::{Op, Segments};

impl Timeline {
    /// Whether any row of `source` lies in each target row's window. If `is_single`, no key has two.
    pub fn any(&self, c: &mut Circuit, window: Window, source: Wire, is_single: bool) -> Wire {
        let days = self.clamped(window.days);
        if days == Interval::ALL || days == (Interval { low: Some(0), high: Some(0) }) {
            return self.fold(c, window, Op::Max, &[source]).expect("these windows take any fold")[0];
        }
        let found: Vec<Wire> =
            self.sides(window).into_iter().map(|side| self.any_on(c, side, source, is_single)).collect();
        word::any(c, &found)
    }

    /// The days to the nearest row of `source` that a scan met before each row of its key.
    ///
    /// There is one bit more than `bits`. Where that is set, the gap is no less than `2^bits`, or
    /// there is no such row, and the other bits mean nothing.
    pub fn gap(&self, c: &mut Circuit, direction: Direction, source: Wire, bits: usize) -> Vec<Wire> {
        self.gap_from(c, direction, source, bits, false)
    }

    /// [`Timeline::gap`]. If `is_apart`, it need not be right in the rows of `source`.
    fn gap_from(
        &self,
        c: &mut Circuit,
        direction: Direction,
        source: Wire,
        bits: usize,
        is_apart: bool,
    ) -> Vec<Wire> {
        let own = word::resize(&self.date, bits);
        let theirs = self.carry(c, direction, source, &own, is_apart);
        let (later, earlier) =
            if direction == Direction::Forward { (&own, &theirs) } else { (&theirs, &own) };
        let mut gap = subtract(c, later, earlier, bits + 1);
        // Spans of two buckets can be laid in two ways. A source in the row's own bucket shares both
        // spans with it, and one in the next bucket shares one; that one is near if the low bits wrapped.
        let [even, odd] = [false, true].map(|is_odd| {
            let spans = self.spans(c, bits, is_odd);
            let met = if is_apart {
                met_by_others(c, spans, direction, Op::Max, &[source])
            } else {
                spans.before(c, direction, Op::Max, &[source])
            };
            met[0]
        });
        gap[bits] = !word::majority(c, even, odd, gap[bits]);
        gap
    }

    /// The `bits` of the nearest row of `source` that a scan met before, of whatever key.
    fn carry(
        &self,
        c: &mut Circuit,
        direction: Direction,
        source: Wire,
        bits: &[Wire],
        is_apart: bool,
    ) -> Vec<Wire> {
        match is_apart {
            true => scan::latest_elsewhere(c, self.keys.shape, direction, source, bits),
            false => scan::latest(c, self.keys.shape, direction, source, bits).before,
        }
    }

    /// The rows of a key that lie in two neighbouring buckets of `2^bits` days, the first even or odd.
    fn spans(&self, c: &mut Circuit, bits: usize, is_odd: bool) -> Segments {
        if let Some(first) = self.derived_columns(DerivedColumn::FirstOfSpan { bits, is_odd }) {
            return Segments::new(self.keys.shape, first);
        }
        let bucket = &self.date[bits.min(self.date.len())..];
        let span = trefoil_circuits::add::add(c, bucket, &[Wire::constant(is_odd)], bucket.len() + 1);
        self.keys.split_by(c, &span[1..])
    }

    fn any_on(&self, c: &mut Circuit, side: Side, source: Wire, is_single: bool) -> Wire {
        let Side { direction, near, .. } = side;
        let Some(far) = side.far else {
            if near <= 1 {
                return self.fold_from(c, side, Op::Max, &[source])[0];
            }
            let farthest = if is_single { source } else { self.keys.first_with(c, direction, source) };
            let gap = self.gap(c, direction, farthest, bits_for(near - 1));
            let is_too_near = less_than_constant(c, &gap, near);
            let any = self.keys.before(c, direction, Op::Max, &[source])[0];
            return c.and(any, !is_too_near);
        };
        match near {
            0 if side.sources_lead => self.nearest_in(c, side, source, 0, far),
            0 => {
                let later_that_day = self.days.through(c, direction.opposite(), Op::Max, &[source])[0];
                let met = self.nearest_in(c, side, source, 0, far);
                c.or(met, later_that_day)
            }
            1 if side.sources_trail => self.nearest_in(c, side, source, 0, far),
            _ if is_single => self.nearest_in(c, side, source, near, far),
            1 => {
                // A source of the same day would hide the one that counts, so each day's first row looks.
                let anywhere = Side { sources_lead: false, ..side };
                let met = self.nearest_in(c, anywhere, source, 0, far);
                self.days.spread(c, direction, &[met])[0]
            }
            _ if near <= far - near + 2 => self.any_by_runs(c, side, source, near, far),
            _ => self.any_far_off(c, direction, source, near, far).unwrap_or_else(|| {
                let met = self.fold_shifted(
                    c,
                    direction,
                    near as i128,
                    Op::nearest(direction),
                    &[&[source], &self.date[..]].concat(),
                );
                let (later, earlier) = if direction == Direction::Forward {
                    (&self.date[..], &met[1..])
                } else {
                    (&met[1..], &self.date[..])
                };
                let gap = subtract(c, later, earlier, self.date.len());
                let is_near = less_than_constant(c, &gap, far + 1);
                c.and(met[0], is_near)
            }),
        }
    }

    /// Whether the nearest source that a scan met before the row lies `near..=far` days back.
    pub(super) fn nearest_in(
        &self,
        c: &mut Circuit,
        side: Side,
        source: Wire,
        near: u128,
        far: u128,
    ) -> Wire {
        let gap = self.gap_from(c, side.direction, source, bits_for(far), side.is_apart());
        in_range(c, &gap, near, far)
    }

    /// Sources no more than the window's width apart cover every day from the first's window to the
    /// last's. Only just after the start of such a run does the run before decide.
    fn any_by_runs(&self, c: &mut Circuit, side: Side, source: Wire, near: u128, far: u128) -> Wire {
        let direction = side.direction;
        let gap = self.gap(c, direction, source, bits_for(far));
        let (bits, (&is_far, gap)) = (bits_for(near - 1), gap.split_last().expect("a gap has its flag"));
        // How many more days the nearest source covers. At a start they fit in `bits`.
        let mut days_left = subtract(c, &word::constant(far, gap.len()), gap, gap.len() + 1);
        let is_past = days_left.pop().expect("a difference has its sign");
        let is_in_reach = c.and(!is_far, !is_past);
        // A power of two is the cheaper bound. It starts more runs, each still `near` days after the last.
        let is_spent = less_than_constant(
            c,
            &days_left,
            if near + (1 << bits) <= far + 1 { 1 << bits } else { near - 1 },
        );
        let follows_closely = c.and(is_in_reach, !is_spent);
        let start = c.and(source, !follows_closely);

        let since_start = self.gap_from(c, direction, start, bits, side.is_apart());
        let is_too_near = less_than_constant(c, &since_start, near);
        let before =
            self.carry(c, direction, start, &[&[is_in_reach], &days_left[..bits]].concat(), side.is_apart());
        let has_ended = less(c, &before[1..], &since_start[..bits]);
        let is_still_covered = c.and(before[0], !has_ended);
        c.mux(is_too_near, is_still_covered, is_in_reach)
    }

    /// A window that begins further off than it is wide, as a band. `None` if it is too narrow for that.
    fn any_far_off(
        &self,
        c: &mut Circuit,
        direction: Direction,
        sources: Wire,
        near: u128,
        far: u128,
    ) -> Option<Wire> {
        let (date, width, far) = (Number::unsigned(&self.date), far - near + 1, i128::try_from(far).ok()?);
        let (low, bounds) = match direction {
            Direction::Forward => (date.offset(-far), Bounds::NearDate(-far - 1, 0)),
            Direction::Backward => (date.offset(near), Bounds::NearDate(0, far)),
        };
        let band =
            Band { sources, value: date, low, width, bounds, first_date: 0, is_ordered: true, differs: None };
        self.any_in_band(c, &band, &[direction], usize::MAX)
    }
}
