//! Folds over the rows of a key that lie so many days from another row.
//!
//! The rows are those of a timeline: sorted by key, then date, then table. *Source* rows bring values,
//! and *target* rows receive the folds. What is known of where each sort sits saves scans.

mod band;
mod buckets;
mod gaps;
mod next_source;
mod recent;
mod reordered;
mod shifted;
mod small_table;

use std::collections::BTreeMap;

use trefoil_circuits::add::subtract;
use trefoil_circuits::scan::{Direction, latest_elsewhere};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_schema::{DerivedColumn, Extent, Layout};

use crate::segments::{Kinds, Op, Segments};
pub use band::{Band, Bounds};
pub use recent::MAX_STEPS;
pub use reordered::{Matching, Reordered};
pub use small_table::{Comparison, SmallTable};

/// The tables in whose rows something can lie, by their ranks in the timeline, counted from 1.
/// Rank 0 is the first row of a key, whatever its table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TagRange {
    first: usize,
    last: usize,
}

impl TagRange {
    /// The first row of each key.
    pub const HEAD: TagRange = TagRange { first: 0, last: 0 };

    /// The rows of either.
    pub fn or(self, other: TagRange) -> TagRange {
        TagRange { first: self.first.min(other.first), last: self.last.max(other.last) }
    }

    /// Whether the first row of a key is among them, whatever its table.
    pub fn has_heads(self) -> bool {
        self.first == 0
    }

    /// Whether no row is in both.
    pub fn is_apart_from(self, other: TagRange) -> bool {
        self.first.min(other.first) > 0 && (self.last < other.first || other.last < self.first)
    }
}

/// The whole numbers from `low` to `high`, both included. `None` is no bound.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Interval {
    pub low: Option<i128>,
    pub high: Option<i128>,
}

impl Interval {
    /// All numbers.
    pub const ALL: Interval = Interval { low: None, high: None };
    /// As days from a row: those before its own.
    pub const BEFORE: Interval = Interval { low: None, high: Some(-1) };
    /// Its own day.
    pub const TODAY: Interval = Interval { low: Some(0), high: Some(0) };
    /// The days after.
    pub const AFTER: Interval = Interval { low: Some(1), high: None };

    /// The numbers in both.
    pub fn and(self, other: Interval) -> Interval {
        Interval { low: self.low.max(other.low), high: [self.high, other.high].into_iter().flatten().min() }
    }

    /// The numbers with their signs changed.
    pub fn negated(self) -> Interval {
        Interval { low: self.high.map(|high| -high), high: self.low.map(|low| -low) }
    }

    /// Whether it holds no number.
    pub fn is_empty(self) -> bool {
        self.low.zip(self.high).is_some_and(|(low, high)| low > high)
    }
}

/// Which source rows count for a target row: those of its key whose date less its own is in `days`.
/// Unless that is [`Interval::ALL`], both must have a date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Window {
    pub source: TagRange,
    pub target: TagRange,
    pub days: Interval,
}

/// The part of a [`Window`] that one scan covers: sources that it meets `near..=far` days before the target.
#[derive(Clone, Copy, Debug)]
struct Side {
    direction: Direction,
    near: u128,
    far: Option<u128>,
    /// Whether the scan meets all of a day's sources before its targets.
    sources_lead: bool,
    /// Whether it meets all of them after.
    sources_trail: bool,
}

impl Side {
    /// Whether no target is a source.
    fn is_apart(self) -> bool {
        self.sources_lead || self.sources_trail
    }
}

/// One table group's timeline.
#[derive(Clone, Debug)]
pub struct Timeline {
    /// The rows of each key.
    pub keys: Segments,
    /// The rows of each key and date.
    pub days: Segments,
    /// The date, counted from the least that can be stored. With no order column it has no bits.
    date: Vec<Wire>,
    /// Set where the date is NULL. Such rows are the last of their key.
    no_date: Wire,
    /// The schema's tables, in the order of their ranks.
    tables: Vec<usize>,
    /// The tables up to this rank have no date, and so come first in a key.
    undated: usize,
    derived_columns: Vec<(DerivedColumn, Wire)>,
}

impl Timeline {
    /// The timeline in dataset number `table_group`, if the table group has a key. Tells the circuit of its
    /// thermometers.
    pub fn stored(c: &mut Circuit, table_group: usize, layout: &Layout, extent: Extent) -> Option<Timeline> {
        let is_empty = extent.chunks == 0;
        let shape = if is_empty { Shape::single(1) } else { Shape::new(extent.chunks, extent.len) };
        Timeline::new(c, layout, shape, |c, plane| {
            Some(if is_empty { Wire::ZERO } else { c.stored(table_group, plane, shape) })
        })
    }

    /// A timeline of which `plane` gives the planes. It may lack any help, and a date that no row has.
    pub fn new(
        c: &mut Circuit,
        layout: &Layout,
        shape: Shape,
        mut plane: impl FnMut(&mut Circuit, usize) -> Option<Wire>,
    ) -> Option<Timeline> {
        let derived_columns: Vec<(DerivedColumn, Wire)> = layout
            .derived_planes()
            .filter_map(|(derived_columns, number)| Some((derived_columns, plane(c, number)?)))
            .collect();
        let mut plane = |number| plane(c, number).unwrap_or(Wire::ZERO);
        let keys = Segments {
            shape,
            first: plane(layout.first_of_key?),
            last: find(&derived_columns, DerivedColumn::LastOfKey),
        };
        let last = find(&derived_columns, DerivedColumn::LastOfOrder);
        let mut digits = BTreeMap::<Vec<Wire>, Vec<Wire>>::new();
        for &(derived, step) in derived_columns.iter().filter(|(_, wire)| *wire != Wire::ZERO) {
            if let Some((digit, _)) = derived.step() {
                digits.entry(digit.map(&mut plane).collect()).or_default().push(step);
            }
        }
        let order = layout.order.as_ref();
        let is_undated = |table: &&trefoil_schema::TableLayout| {
            order.is_none_or(|order| table.columns.iter().all(|field| field != order))
        };
        let timeline = Timeline {
            keys,
            days: layout.first_of_order.map_or(keys, |first| Segments { shape, first: plane(first), last }),
            date: order.map_or(Vec::new(), |order| order.value.clone().map(&mut plane).collect()),
            no_date: order.and_then(|order| order.null).map_or(Wire::ZERO, plane),
            tables: layout.tables.iter().map(|member| member.table).collect(),
            undated: layout.tables.iter().take_while(is_undated).count(),
            derived_columns,
        };
        digits.iter().for_each(|(bits, steps)| c.know_thermometer(bits, steps));
        keys.name_parts(c, timeline.days.first, [&timeline.date[..], &[timeline.no_date]].concat());
        Some(timeline)
    }

    /// A plane of help, if it is stored.
    pub fn derived_columns(&self, derived_columns: DerivedColumn) -> Option<Wire> {
        find(&self.derived_columns, derived_columns)
    }

    /// The planes of [`DerivedColumn::MonthAndDay`], or none if they are not stored.
    pub fn month_and_day(&self) -> Vec<Wire> {
        let own =
            self.derived_columns.iter().filter(|(it, _)| matches!(it, DerivedColumn::MonthAndDay { .. }));
        own.map(|&(_, wire)| wire).collect()
    }

    /// The rows of one of the table group's tables.
    pub fn tags_of(&self, table: usize) -> TagRange {
        let rank =
            1 + self.tables.iter().position(|&member| member == table).expect("a table is in its family");
        TagRange { first: rank, last: rank }
    }

    /// Whether a key that has rows of the table begins with one.
    pub fn leads_its_keys(&self, table: usize) -> bool {
        self.undated > 0 && self.tables[0] == table
    }

    /// The fold, at each target row, of the `bits` of the source rows in its window.
    ///
    /// `None` if it takes more than scans and a merge: the greatest of a sliding window, say.
    pub fn fold(&self, c: &mut Circuit, window: Window, op: Op, bits: &[Wire]) -> Option<Vec<Wire>> {
        let days = self.clamped(window.days);
        if days == Interval::ALL {
            return Some(self.fold_key(c, window, op, bits));
        }
        if days == (Interval { low: Some(0), high: Some(0) }) {
            return Some(self.fold_day(c, window, op, bits));
        }
        match (days.low, days.high) {
            (None, Some(high @ 1..)) => {
                return Some(self.fold_shifted(c, Direction::Forward, -high, op, bits));
            }
            (Some(low @ ..0), None) => return Some(self.fold_shifted(c, Direction::Backward, low, op, bits)),
            _ => {}
        }
        let mut total = word::resize(&[], bits.len());
        for side in self.sides(window) {
            let mut part = self.fold_from(c, side, op, bits);
            if let Some(far) = side.far {
                let beyond =
                    (op == Op::Sum).then(|| self.fold_from(c, Side { near: far + 1, ..side }, op, bits))?;
                part = subtract(c, &part, &beyond, bits.len());
            }
            total = op.combine(c, &total, &part);
        }
        Some(total)
    }

    /// As [`Timeline::fold`], over the sources of the target's kind. `None` unless the window is the key, the day, or
    /// all days on one side of it.
    pub fn fold_of_kind(
        &self,
        c: &mut Circuit,
        window: Window,
        kinds: Kinds<'_>,
        op: Op,
        bits: &[Wire],
    ) -> Option<Vec<Wire>> {
        let Window { source, target, days } = window;
        let (segments, is_earlier, is_later) = match days {
            Interval::ALL => (self.keys, self.precedes(source, target), self.precedes(target, source)),
            Interval::TODAY => (
                self.days,
                leads(Direction::Forward, source, target),
                leads(Direction::Backward, source, target),
            ),
            _ => {
                let [side @ Side { near: 0 | 1, far: None, .. }] = self.sides(window)[..] else {
                    return None;
                };
                return Some(self.side_of_kind(c, side, kinds, op, bits));
            }
        };
        if is_earlier || is_later {
            let direction = if is_earlier { Direction::Forward } else { Direction::Backward };
            return Some(segments.before_of_kind(c, direction, kinds, op, bits));
        }
        let [earlier, later] = [Direction::Forward, Direction::Backward]
            .map(|direction| segments.before_of_kind(c, direction, kinds, op, bits));
        let so_far = op.combine(c, &earlier, bits);
        Some(op.combine(c, &so_far, &later))
    }

    /// [`Timeline::fold_from`] by kinds, for a side that begins on the target's day or on the next.
    fn side_of_kind(
        &self,
        c: &mut Circuit,
        side: Side,
        kinds: Kinds<'_>,
        op: Op,
        bits: &[Wire],
    ) -> Vec<Wire> {
        let direction = side.direction;
        let met = self.keys.before_of_kind(c, direction, kinds, op, bits);
        match side.near {
            0 if side.sources_lead => met,
            1 if side.sources_trail => met,
            0 => {
                let later_that_day = self.days.before_of_kind(c, direction.opposite(), kinds, op, bits);
                let so_far = op.combine_along(c, direction, &met, bits);
                op.combine_along(c, direction, &so_far, &later_that_day)
            }
            _ => {
                // The day's first row of each kind has met only earlier days.
                let (own, first) = ([&[Wire::ONE], &met[..]].concat(), Op::nearest(direction.opposite()));
                let of_first = self.days.before_of_kind(c, direction, kinds, first, &own);
                word::mux(c, of_first[0], &of_first[1..], &met)
            }
        }
    }

    /// Whether the rows `a` of a key come before all its rows `b`, or else are its first.
    pub fn precedes(&self, a: TagRange, b: TagRange) -> bool {
        a == TagRange::HEAD || a.is_apart_from(b) && a < b && a.last <= self.undated
    }

    /// [`Op::First`] over the whole key, which has one source at most, or all of them after the target.
    /// Then the nearest source will do, and that is the cheapest to bring.
    pub fn first_in_key(&self, c: &mut Circuit, window: Window, bits: &[Wire]) -> Vec<Wire> {
        let Window { source, target, .. } = window;
        if self.precedes(target, source) {
            return self.fold_key(c, window, Op::First, bits);
        }
        if source != TagRange::HEAD && self.precedes(source, target) {
            return self.fold_key(c, window, Op::Last, bits);
        }
        let [earlier, later] = [Direction::Forward, Direction::Backward].map(|direction| {
            let nearest = Op::nearest(direction);
            match source.is_apart_from(target) {
                true => met_by_others(c, self.keys, direction, nearest, bits),
                false => self.keys.through(c, direction, nearest, bits),
            }
        });
        Op::First.combine(c, &earlier, &later)
    }

    fn fold_key(&self, c: &mut Circuit, window: Window, op: Op, bits: &[Wire]) -> Vec<Wire> {
        let Window { source, target, .. } = window;
        match target {
            TagRange::HEAD if source == TagRange::HEAD => bits.to_vec(),
            // The padding has no table's rows, and so no terms.
            TagRange::HEAD if op == Op::Sum && !source.has_heads() => self.keys.sums_at_heads(c, bits),
            TagRange::HEAD => self.keys.through(c, Direction::Backward, op, bits),
            _ if source == TagRange::HEAD => self.keys.whole(c, op, bits),
            _ if self.precedes(source, target) => met_by_others(c, self.keys, Direction::Forward, op, bits),
            _ if self.precedes(target, source) => met_by_others(c, self.keys, Direction::Backward, op, bits),
            _ => self.keys.whole(c, op, bits),
        }
    }

    fn fold_day(&self, c: &mut Circuit, window: Window, op: Op, bits: &[Wire]) -> Vec<Wire> {
        match [Direction::Forward, Direction::Backward]
            .into_iter()
            .find(|&way| leads(way, window.source, window.target))
        {
            Some(direction) => met_by_others(c, self.days, direction, op, bits),
            None => self.days.whole(c, op, bits),
        }
    }

    /// The fold of all sources that lie at least `side.near` days back.
    fn fold_from(&self, c: &mut Circuit, side: Side, op: Op, bits: &[Wire]) -> Vec<Wire> {
        let direction = side.direction;
        match side.near {
            0 if side.sources_lead => met_by_others(c, self.keys, direction, op, bits),
            1 if side.sources_trail => met_by_others(c, self.keys, direction, op, bits),
            0 => {
                let met = self.keys.through(c, direction, op, bits);
                let later_that_day = self.days.before(c, direction.opposite(), op, bits);
                op.combine_along(c, direction, &met, &later_that_day)
            }
            1 => {
                let met = self.keys.before(c, direction, op, bits);
                self.days.spread(c, direction, &met)
            }
            days if shifted::is_near_enough_to_step(days, bits.len()) => {
                self.fold_by_steps(c, side, op, bits)
            }
            days => self.fold_shifted(c, direction, days as i128, op, bits),
        }
    }

    /// The interval without the bounds that no two dates can pass.
    fn clamped(&self, days: Interval) -> Interval {
        let span = 1 << self.date.len().min(100);
        Interval { low: days.low.filter(|&low| low > -span), high: days.high.filter(|&high| high < span) }
    }

    /// The past and the future part of a window. The target's own day goes with whichever gets it free.
    fn sides(&self, window: Window) -> Vec<Side> {
        let Window { source, target, .. } = window;
        let days = self.clamped(window.days);
        let has_future = days.high.is_none_or(|high| high > 0);
        let has_past = days.low.is_none_or(|low| low < 0);
        let today_is_past = !has_future || (has_past && !leads(Direction::Backward, source, target));
        let side = |direction: Direction, days: Interval, has_today: bool| {
            let days = days.and(Interval { low: Some((!has_today).into()), high: None });
            let near = days.low?.unsigned_abs();
            (!days.is_empty() && word::bits_for(near) <= self.date.len()).then(|| Side {
                direction,
                near,
                far: days.high.map(i128::unsigned_abs),
                sources_lead: leads(direction, source, target),
                sources_trail: leads(direction, target, source),
            })
        };
        let past = side(Direction::Forward, days.negated(), today_is_past);
        past.into_iter().chain(side(Direction::Backward, days, !today_is_past)).collect()
    }
}

fn find(stored: &[(DerivedColumn, Wire)], wanted: DerivedColumn) -> Option<Wire> {
    stored.iter().find(|(derived_columns, _)| *derived_columns == wanted).map(|(_, wire)| *wire)
}

/// Whether a scan meets all of a day's rows `a` before any of its rows `b`.
fn leads(direction: Direction, a: TagRange, b: TagRange) -> bool {
    a.is_apart_from(b) && (a < b) == (direction == Direction::Forward)
}

/// What a scan has met, at rows that take no part themselves. Each direction has its cheaper form.
fn met_by_others(
    c: &mut Circuit,
    segments: Segments,
    direction: Direction,
    op: Op,
    bits: &[Wire],
) -> Vec<Wire> {
    match direction {
        _ if op == Op::nearest(direction) => {
            let any = met_by_others(c, segments, direction, Op::Max, &bits[..1]);
            [any, latest_elsewhere(c, segments.shape, direction, bits[0], &bits[1..])].concat()
        }
        Direction::Backward if op != Op::Sum => segments.before(c, direction, op, bits),
        _ => segments.through(c, direction, op, bits),
    }
}
