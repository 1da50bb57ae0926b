//! How PostgreSQL's answer may depend on the session's time zone. Ours is the one for UTC.
//!
//! `DATE_TRUNC`, `AGE`, `TO_CHAR` and a series take a date for its midnight in that zone. If the clocks skipped that
//! midnight, it becomes a later time. Which value reaches which call is not followed.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::*;
use crate::interval::Interval;

/// What a query does that a zone could change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ZoneUse {
    /// It has `DATE_TRUNC` or a series of dates, which give a time with a zone.
    pub makes_zoned_time: bool,
    /// It has `AGE` of dates.
    pub has_age: bool,
    /// It has `TO_CHAR` of a date.
    pub spells_day: bool,
    /// It measures the time between two timestamps, and not every day has 24 hours. Or it merges a time of day with
    /// another value, whose zone that then gets.
    pub counts_hours: bool,
    /// It may tell a midnight from a later time of the same day, otherwise than by showing that very value.
    pub reads_hours: bool,
    /// It has a time that may be no midnight.
    pub has_time_of_day: bool,
    /// The first and the last day that it can meet, by the public domains.
    pub days: Option<RangeInclusive<i64>>,
}

/// The least and the greatest value.
type Bounds = (i64, i64);
const ANY: Bounds = (i64::MIN, i64::MAX);

/// Finds the [`ZoneUse`] of a query. It has to be told of every value, after those that it is made from.
#[derive(Default)]
pub(super) struct Notes {
    pub(super) found: ZoneUse,
    /// Of the tables' columns.
    domains: BTreeMap<ColumnId, Bounds>,
    /// The calls that take a timestamp to another day, with its time of day, unless only the day is then read.
    moves: Vec<*const Expr>,
}

impl Notes {
    pub(super) fn finish(self) -> ZoneUse {
        ZoneUse { reads_hours: self.found.reads_hours || !self.moves.is_empty(), ..self.found }
    }

    pub(super) fn note_column(&mut self, id: ColumnId, column: &schema::Column) {
        let bounds = match &column.domain {
            schema::Domain::Range { min, max } => (*min, *max),
            schema::Domain::Ordinals(list) => (list[0], list[list.len() - 1]),
            _ => return,
        };
        self.domains.insert(id, (saturated(bounds.0), saturated(bounds.1)));
    }

    /// Notes the `columns` of a saved table. What its query `did` was checked when it was filled, but its times keep
    /// their days. The client knows which of them have a zone, and which zone that is.
    pub(super) fn note_table(&mut self, did: &ZoneUse, columns: &[Typed]) {
        if let Some(days) = did.days.clone().filter(|_| columns.iter().any(Typed::is_time)) {
            self.add_days(days.into_inner());
        }
    }

    pub(super) fn note_value(&mut self, value: &Typed) {
        let as_time = |kind| value.clone().like(&Typed { scalar: Scalar::null(Type::Date), kind });
        match value.kind {
            Kind::Instant => self.found.has_time_of_day = true,
            // Its place may make it either.
            Kind::Literal => {
                [Kind::Plain, Kind::Timestamp]
                    .into_iter()
                    .flat_map(as_time)
                    .for_each(|it| self.note_value(&it));
            }
            Kind::Plain | Kind::Timestamp if value.is_time() => {
                let days = self.bounds(&value.scalar);
                self.add_days(days);
            }
            _ => {}
        }
    }

    /// Notes a `call` in the query with this `text`.
    pub(super) fn note_call(&mut self, expr: &Expr, arguments: &[Typed], text: &str) {
        let Expr::ScalarFunction(call) = expr else { return };
        let (found, has_timestamp) = (&mut self.found, arguments.iter().any(Typed::is_timestamp));
        let may_be_hours = |value: &Typed| match value.kind {
            Kind::Interval { .. } => !intervals::is_whole_days(value),
            _ => !value.is_time(),
        };
        let is_any_of = |unit: &Typed, units: &[&str]| {
            unit.as_text().is_none_or(|unit| units.iter().any(|it| unit.to_lowercase().starts_with(it)))
        };
        match (call.name(), arguments) {
            ("date_trunc", [_, value]) => found.makes_zoned_time |= !value.is_timestamp(),
            ("age", _) => found.has_age |= !has_timestamp,
            ("to_char", [value, _]) => found.spells_day |= value.is_time() && !has_timestamp,
            ("in" | "in array", [_, list @ ..]) => {
                found.counts_hours |= list.iter().any(|it| it.kind == Kind::Instant);
            }
            // A quoted time takes the type of the other, and is then the result.
            ("nullif", [value, _]) => found.counts_hours |= value.kind == Kind::Literal && has_timestamp,
            // Each value of a series has been written out as such a cast, and PostgreSQL moves from one to the next.
            ("as timestamp", _) if !(found.makes_zoned_time && found.reads_hours) => {
                let is_series = text.as_bytes().windows(6).any(|it| it.eq_ignore_ascii_case(b"series"));
                found.makes_zoned_time |= is_series;
                found.reads_hours |= is_series;
            }
            ("date_part" | "extract", [unit, _]) if has_timestamp => {
                found.counts_hours |= is_any_of(unit, &["epoch"]);
            }
            ("+" | "-", [left, right]) if has_timestamp => {
                found.counts_hours |=
                    left.is_time() && right.is_time() || may_be_hours(left) || may_be_hours(right);
            }
            _ => {}
        }
        match (call.name(), arguments) {
            ("date_trunc" | "date_part" | "extract", [unit, _])
                if is_any_of(unit, &["hour", "minute", "second"]) =>
            {
                found.reads_hours = true;
            }
            _ if !has_timestamp => {}
            (name @ ("date" | "date_trunc" | "date_part" | "extract" | "to_char" | "+" | "-"), _) => {
                self.moves.pop_if(|last| call.args.iter().any(|it| std::ptr::eq(it, *last)));
                self.moves.extend(matches!(name, "+" | "-").then_some(std::ptr::from_ref(expr)));
            }
            // Days keep their order, whenever they begin.
            (name, _) if typed::comparison(name).is_some() => {}
            ("between" | "in" | "in array" | "is null" | "same" | "copy" | "widened", _) => {}
            ("coalesce" | "least" | "greatest" | "nullif", _) => {}
            _ => found.reads_hours = true,
        }
    }

    /// Notes that several values have been given this common type.
    pub(super) fn note_merge(&mut self, kind: Kind) {
        self.found.counts_hours |= kind == Kind::Instant;
    }

    /// Notes that a window's frame reaches so far from a timestamp, in either direction.
    pub(super) fn note_reach(&mut self, distance: Interval) {
        self.found.counts_hours |= distance.micros != 0;
        self.found.reads_hours = true;
        let ((first, last), days) =
            (self.days(), i64::from(distance.days).abs() + 31 * i64::from(distance.months).abs());
        self.add_days((first.saturating_sub(days), last.saturating_add(days)));
    }

    fn days(&self) -> Bounds {
        self.found.days.clone().map_or((i64::MAX, i64::MIN), RangeInclusive::into_inner)
    }

    /// A value that is always NULL has its bounds the wrong way round.
    fn add_days(&mut self, days: Bounds) {
        let (first, last) = hull(self.days(), days);
        self.found.days = (first <= last).then_some(first..=last);
    }

    /// Of an integer, or of a date in days. A date on the way to it may be added to the query's days.
    fn bounds(&mut self, scalar: &Scalar) -> Bounds {
        let moved = |(least, most): Bounds, down: i64, up: i64| {
            if least > most { (least, most) } else { (least.saturating_add(down), most.saturating_add(up)) }
        };
        match scalar {
            Scalar::Literal(Constant::Null, _) => (i64::MAX, i64::MIN),
            Scalar::Literal(Constant::Number(value), Type::Integer | Type::Date) => {
                (saturated(*value), saturated(*value))
            }
            Scalar::Column(id) => match (self.domains.get(id), scalar.ty()) {
                (Some(&domain), Type::Integer | Type::Date) => domain,
                // Its values have been noted where it was made.
                (None, Type::Date) => self.days(),
                _ => ANY,
            },
            Scalar::Arithmetic(operator, left, right) => {
                let (left, right) = (self.bounds(left), self.bounds(right));
                arithmetic(*operator, left, right)
            }
            Scalar::Case { branches, otherwise } => {
                let otherwise = self.bounds(otherwise);
                branches.iter().map(|(_, value)| self.bounds(value)).fold(otherwise, hull)
            }
            Scalar::Call(Function::Coalesce | Function::Least | Function::Greatest, values) => {
                values.iter().map(|value| self.bounds(value)).reduce(hull).unwrap_or(ANY)
            }
            Scalar::Call(Function::Extract(DatePart::DayOfWeek), _) => (0, 6),
            Scalar::Call(Function::DateTrunc(_), day) => moved(self.bounds(&day[0]), -365, 0),
            Scalar::Call(Function::AddMonths(months), day) => {
                let (short, long) = (28 * i64::from(*months), 31 * i64::from(*months));
                let days = moved(self.bounds(&day[0]), short.min(long) - 3, short.max(long));
                self.add_days(days);
                days
            }
            Scalar::Call(Function::MakeDate, parts) => {
                let day = |year: i64, month, day| {
                    let year = i32::try_from(year).ok().filter(|&year| year > 0)?;
                    schema::calendar::day_of(year, month, day).map(i64::from)
                };
                let (first, last) = self.bounds(&parts[0]);
                (day(first, 1, 1).unwrap_or(ANY.0), day(last, 12, 31).unwrap_or(ANY.1))
            }
            _ => ANY,
        }
    }
}

fn saturated(value: i128) -> i64 {
    value.clamp(i64::MIN.into(), i64::MAX.into()) as i64
}

fn hull(one: Bounds, other: Bounds) -> Bounds {
    (one.0.min(other.0), one.1.max(other.1))
}

fn arithmetic(operator: Arithmetic, left: Bounds, right: Bounds) -> Bounds {
    let is_bounded = |(least, most): Bounds| ANY.0 < least && least <= most && most < ANY.1;
    let apply: fn(i64, i64) -> Option<i64> = match operator {
        _ if !is_bounded(left) || !is_bounded(right) => return ANY,
        Arithmetic::Add => i64::checked_add,
        Arithmetic::Subtract => i64::checked_sub,
        Arithmetic::Multiply => i64::checked_mul,
        Arithmetic::Divide | Arithmetic::Remainder => return ANY,
    };
    let corners = [(left.0, right.0), (left.0, right.1), (left.1, right.0), (left.1, right.1)];
    corners.into_iter().map(|(a, b)| apply(a, b).map_or(ANY, |it| (it, it))).reduce(hull).unwrap_or(ANY)
}
