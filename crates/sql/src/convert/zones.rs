//! Whether PostgreSQL's answer may depend on the session's time zone. Ours is the one for UTC.

use super::*;

/// What the calls of a query have done so far. Which value reaches which call is not followed.
#[derive(Default)]
pub(super) struct ZoneUse {
    /// PostgreSQL makes a time with a zone of a date in `DATE_TRUNC` and in a series.
    has_zoned_time: bool,
    /// The zone shows in the time that passes between two of those, since not every day has 24 hours.
    counts_hours: bool,
    /// A time of day that is merged with such a time gets the zone too, and moves if the clocks skip it.
    merges_hours: bool,
    /// `AGE` and `TO_CHAR` give a date the zone as well, but return no such time.
    reads_midnight: bool,
}

impl ZoneUse {
    /// Notes a call in the query with this `text`.
    pub(super) fn note(&mut self, name: &str, arguments: &[Typed], text: &str) {
        let may_be_hours = |value: &Typed| match value.kind {
            Kind::Interval { .. } => !intervals::is_whole_days(value),
            _ => !value.is_time(),
        };
        match (name, arguments) {
            ("date_trunc", [_, value]) => self.has_zoned_time |= !value.is_timestamp(),
            ("age" | "to_char", _) => self.reads_midnight |= !arguments.iter().any(Typed::is_timestamp),
            ("in" | "in array", [_, list @ ..]) => list.iter().for_each(|it| self.note_merge(it.kind)),
            // A quoted time takes the type of the other, and is then the result.
            ("nullif", [value, other]) => {
                self.merges_hours |= value.kind == Kind::Literal && other.is_timestamp();
            }
            // Each value of a series has been written out as such a cast.
            ("as timestamp", _) if !self.has_zoned_time => {
                self.has_zoned_time = text.as_bytes().windows(6).any(|it| it.eq_ignore_ascii_case(b"series"));
            }
            ("date_part" | "extract", [unit, value]) if value.is_timestamp() => {
                self.counts_hours |= unit.as_text().is_none_or(|it| it.to_lowercase().starts_with("epoch"));
            }
            ("+" | "-", [left, right]) if left.is_timestamp() || right.is_timestamp() => {
                self.counts_hours |=
                    left.is_time() && right.is_time() || may_be_hours(left) || may_be_hours(right);
            }
            _ => {}
        }
    }

    /// Notes that several values have been given this common type.
    pub(super) fn note_merge(&mut self, kind: Kind) {
        self.merges_hours |= kind == Kind::Instant;
    }

    pub(super) fn may_matter(&self) -> bool {
        self.has_zoned_time && (self.counts_hours || self.merges_hours)
    }

    /// Whether it matters where the clocks have skipped a midnight, so that a day began later.
    pub(super) fn needs_midnights(&self) -> bool {
        self.has_zoned_time || self.reads_midnight
    }
}
