//! The session's time zone. The parties answer as in UTC, so a query is refused if the zone could make a difference.

use std::ops::{Range, RangeInclusive};
use std::path::PathBuf;

use regex_lite::Regex;
use trefoil_operators::Rows;
use trefoil_sandbox::planning::ZoneUse;
use trefoil_schema::Datum;

use crate::error::{BAD_QUERY, Error};

/// This machine's database of zones, which a PostgreSQL on it would read too. Before 1970, two builds of it differ.
const DATABASE: &str = "/usr/share/zoneinfo";
const HOUR_S: i64 = 3600;
const DAY_S: i64 = 24 * HOUR_S;
/// A gap as long as this is taken to be able to move a time into the next day.
const LONG_GAP_S: i64 = 4 * HOUR_S;
/// Before and after every timestamp, in seconds.
const EVER: Range<i64> = -(1 << 50)..1 << 50;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Zone {
    Utc,
    Local {
        /// The local times that its clocks skip, in seconds since 1970. PostgreSQL moves such a time by the gap's length.
        gaps: Vec<Range<i64>>,
        /// From this time on, any day may have a short gap at its midnight.
        unsure_from: i64,
    },
}

impl Zone {
    /// A zone of which nothing is known is taken to skip every time.
    pub fn named(name: &str) -> Zone {
        let name = name.to_lowercase();
        let fixed =
            Regex::new(r"^((utc|gmt)?[+-]?\d{1,2}(:\d\d){0,2}|[+-]?\d{1,2}\.\d+)$").expect("it is valid");
        match name.strip_prefix("etc/").unwrap_or(&name) {
            "utc" | "gmt" | "0" => Zone::Utc,
            name if fixed.is_match(name) => Zone::Local { gaps: Vec::new(), unsure_from: EVER.end },
            _ => (file_of(&name).and_then(|file| parse(&file)))
                .unwrap_or(Zone::Local { gaps: vec![EVER], unsure_from: EVER.start }),
        }
    }

    /// Refuses a query whose answer could be another here, for some rows that the schema allows. What is left to
    /// [`Zone::check_answer`] passes.
    pub fn check_query(&self, query: &ZoneUse) -> Result<(), Error> {
        let Zone::Local { gaps, unsure_from } = self else { return Ok(()) };
        let days = query.days.clone().unwrap_or(RangeInclusive::new(1, 0));
        let has_midnight = |times: Range<i64>| {
            let day_from = |time: i64| (time + DAY_S - 1).div_euclid(DAY_S);
            day_from(times.start).max(*days.start()) <= (day_from(times.end) - 1).min(*days.end())
        };
        // A time that is moved can pass a midnight that is not.
        let widened = |gap: &Range<i64>| gap.start..2 * gap.end - gap.start;
        let is_long = |gap: &&Range<i64>| gap.end - gap.start >= LONG_GAP_S;
        let skips = |of: fn(&Range<i64>) -> Range<i64>| {
            gaps.iter().map(of).any(has_midnight) || has_midnight(*unsure_from..EVER.end)
        };
        let sees_gap = query.reads_hours && skips(Range::clone) || query.has_time_of_day && skips(widened);
        let may_differ = query.makes_zoned_time && (query.counts_hours || sees_gap)
            || query.has_age && skips(Range::clone)
            || (query.makes_zoned_time || query.spells_day)
                && gaps.iter().filter(is_long).map(widened).any(has_midnight);
        if may_differ { Err(depends_on_zone()) } else { Ok(()) }
    }

    /// Refuses an answer that shows a midnight which PostgreSQL may have moved.
    pub fn check_answer(&self, query: &ZoneUse, answer: &Rows) -> Result<(), Error> {
        let is_moved = |datum: &Datum| matches!(*datum, Datum::Timestamp(micros) if micros % (DAY_S * 1_000_000) == 0 && self.may_skip(micros));
        let may_differ = query.makes_zoned_time && answer.rows.iter().flatten().any(is_moved);
        if may_differ { Err(depends_on_zone()) } else { Ok(()) }
    }

    /// Whether this local time may be one that the clocks skip.
    pub fn may_skip(&self, micros: i64) -> bool {
        let Zone::Local { gaps, unsure_from } = self else { return false };
        let time = micros.div_euclid(1_000_000);
        time >= *unsure_from || gaps.iter().any(|gap| gap.contains(&time))
    }
}

fn depends_on_zone() -> Error {
    Error::new(BAD_QUERY, "the answer may depend on the session's time zone, and only UTC is supported")
        .with_hint("SET TIME ZONE 'UTC', or cast the date to timestamp before DATE_TRUNC, AGE or TO_CHAR")
}

/// Each part of the name is looked for in a folder's list, in any case, so none leads out of the database.
fn file_of(name: &str) -> Option<Vec<u8>> {
    let entry = |folder: PathBuf, part: &str| {
        let mut entries = folder.read_dir().ok()?.flatten();
        entries.find(|entry| entry.file_name().eq_ignore_ascii_case(part)).map(|entry| entry.path())
    };
    std::fs::read(name.split('/').try_fold(DATABASE.into(), entry)?).ok()
}

/// Reads a TZif file (RFC 8536).
fn parse(mut file: &[u8]) -> Option<Zone> {
    let mut block = |time_bytes: usize| {
        let counts = file.split_off(..44)?.strip_prefix(b"TZif")?[16..].as_chunks().0;
        let [flags, more_flags, leaps, times, types, letters] =
            <[[u8; 4]; 6]>::try_from(counts).ok()?.map(|count| u32::from_be_bytes(count) as usize);
        let parts = [times * time_bytes, times, types * 6, letters + flags + more_flags];
        (leaps == 0).then(|| parts.map(|bytes| file.split_off(..bytes)))
    };
    // The first block has only the times that fit 32 bits.
    let [times, kinds, types, _] = block(4).and(block(8))?;
    let offset =
        |kind: u8| Some(i64::from(i32::from_be_bytes(*types?.get(6 * usize::from(kind)..)?.first_chunk()?)));
    let (mut gaps, mut before, mut last) = (Vec::new(), offset(0)?, EVER.start);
    for (&time, &kind) in times?.as_chunks().0.iter().zip(kinds?) {
        let (time, after) = (i64::from_be_bytes(time).clamp(EVER.start, EVER.end), offset(kind)?);
        gaps.extend((after > before).then_some(time + before..time + after));
        (before, last) = (after, time);
    }
    // A rule for the later years ends the file. With none, or one whose changes are from 01:00 to 04:59, they keep their midnights.
    let plain = Regex::new(r"^\n[^,\n]+(,M[0-9.]+(/[1-4](:\d\d)?)?){0,2}\n$").expect("it is valid");
    let is_plain = plain.is_match(str::from_utf8(file).ok()?);
    Some(Zone::Local { gaps, unsure_from: if is_plain { EVER.end } else { last } })
}

#[cfg(test)]
mod tests {
    use trefoil_schema::calendar::parse_timestamp;

    use super::*;

    #[test]
    fn a_zone_knows_the_times_that_it_skips() {
        for (name, time, is_skipped) in [
            ("Europe/Berlin", "1893-04-01 00:06:31", true),
            ("europe/BERLIN", "1893-04-01 00:06:32", false),
            ("America/Sao_Paulo", "2018-11-04", true),
            ("America/Sao_Paulo", "2100-11-04", false),
            ("America/Havana", "2100-03-14", true),
            ("GMT-01:00", "2018-11-04", false),
            ("5.5", "2018-11-04", false),
            ("BRT3BRST,M11.1.0/0,M2.3.0/0", "2018-11-04", true),
            ("../zoneinfo/Europe/Berlin", "2018-11-04", true),
            ("tzdata.zi", "2018-11-04", true),
        ] {
            assert_eq!(
                Zone::named(name).may_skip(parse_timestamp(time).unwrap()),
                is_skipped,
                "{name} {time}"
            );
        }
    }
}
