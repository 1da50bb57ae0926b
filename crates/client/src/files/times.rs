//! Dates and times, as exports spell them. The order of day and month, the century and the zone are never guessed.

use std::str::FromStr;
use std::sync::LazyLock;

use chrono::Datelike;
use chrono::format::{self, Fixed, Item, Numeric, Parsed, StrftimeItems};
use jiff::Timestamp;
use jiff::tz::TimeZoneDatabase;
use regex::Regex;
use trefoil_schema::calendar;

use super::Dialect;

pub(super) const NAME_THE_ZONE: &str =
    "name the zone of your clocks, as in --time-zone America/New_York or --time-zone UTC";
/// With a year below this, a pattern has misread a year of two digits.
const FIRST_YEAR: i32 = 1000;

/// The forms beside ISO 8601 that have only one reading.
static EVIDENT: LazyLock<[DateFormat; 7]> = LazyLock::new(|| {
    ["%Y%m%d", "%Y%m%d%H%M%S%.f", "%d-%b-%Y", "%d%b%Y", "%Y/%m/%d", "%d %B %Y", "%B %d, %Y"]
        .map(|pattern| pattern.parse().expect("the pattern is sound"))
});

/// What looks like a zone in a pattern whose items are blanked: capitals, `utc` or an offset.
static ZONE_IN_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"[A-Z][a-z]+/[A-Za-z_/]+|[A-Z]{2,}|(?i:utc|gmt|z)\b|[-+][0-9][0-9:]*")
        .expect("the pattern is sound")
});

/// A zone of the IANA database. Its rules are built in, so that every machine reads a file alike.
#[derive(Clone, Debug)]
pub struct TimeZone(jiff::tz::TimeZone);

impl FromStr for TimeZone {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let zone = TimeZoneDatabase::bundled().get(name).ok().filter(|zone| !zone.is_unknown());
        zone.map(TimeZone).ok_or("expected a zone such as America/New_York or UTC")
    }
}

/// A time as a file has it.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Written {
    /// Since 1970, on its own clocks.
    pub micros: i64,
    /// How far those are ahead of UTC, if it says so.
    pub offset_micros: Option<i64>,
}

impl Written {
    pub(super) fn utc(self) -> i64 {
        self.micros - self.offset_micros.unwrap_or(0)
    }

    /// On the hospital's clocks, if those are known or it has no zone.
    pub(super) fn local(self, dialect: &Dialect) -> Option<i64> {
        if self.offset_micros.is_none() {
            return Some(self.micros);
        }
        // The library's calendar ends a day before ours.
        let second = self.utc().div_euclid(1_000_000).min(Timestamp::MAX.as_second());
        let offset = dialect.time_zone.as_ref()?.0.to_offset(Timestamp::from_second(second).ok()?);
        self.utc().checked_add(i64::from(offset.seconds()) * 1_000_000)
    }
}

/// Microseconds since 1970, on the hospital's clocks.
pub(super) fn micros(text: &str, dialect: &Dialect) -> Option<i64> {
    read(text, dialect)?.local(dialect)
}

/// A zone may follow a time of any form.
pub(super) fn read(text: &str, dialect: &Dialect) -> Option<Written> {
    read_whole(text, dialect).or_else(|| {
        let start = text.rfind(['Z', 'U', 'G', '+', '-']).filter(|&at| has_clock(&text[..at]))?;
        let time =
            read_whole(text[..start].trim_ascii_end(), dialect).filter(|it| it.offset_micros.is_none())?;
        Some(Written { offset_micros: Some(offset_micros(&text[start..])?), ..time })
    })
}

/// Whether it has a time of day, so that no `-06` after it is a part of its date. HL7 writes `202701311305`.
fn has_clock(text: &str) -> bool {
    let is_packed = text.bytes().all(|byte| byte.is_ascii_digit() || b"T.".contains(&byte));
    text.contains(':') || is_packed && text.len() >= "202701311305".len()
}

/// Whether a `--date-format` takes ISO's spelling for another time, as `%Y-%d-%m` does.
pub(super) fn misreads_iso(dialect: &Dialect) -> bool {
    let samples = ["2001-02-03", "2001-02-03 04:05:06", "2001-02-03 04:05:06+07"];
    samples
        .iter()
        .any(|text| read(text, dialect).is_some_and(|it| Some(it) != read(text, &Dialect::default())))
}

fn read_whole(text: &str, dialect: &Dialect) -> Option<Written> {
    let mut readings = dialect.date_formats.iter().filter_map(|format| format.read(text, dialect));
    if let Some(first) = readings.next() {
        return readings.all(|other| other == first).then_some(first);
    }
    let micros = iso(text).or_else(|| EVIDENT.iter().find_map(|format| format.micros(text)))?;
    Some(Written { micros, offset_micros: None })
}

/// The option that would make a time of a text which is none.
pub(super) fn advice(text: &str, dialect: &Dialect) -> Option<&'static str> {
    if read(text, dialect).is_some() {
        Some(NAME_THE_ZONE)
    } else if dialect
        .date_formats
        .iter()
        .any(|it| it.micros(text).is_some() && it.read(text, dialect).is_none())
    {
        Some(
            "its --date-format seems to spell a zone whose offset is not known; export offsets, or leave out --time-zone to store such times as they are written",
        )
    } else if (1.0..100_000.0).contains(&text.parse::<f64>().unwrap_or(0.0)) {
        Some("programs count days from different years, so export it as a date")
    } else if dialect.date_formats.iter().any(|format| format.micros(text).is_some()) {
        Some("two patterns of --date-format read it differently")
    } else {
        (!is_plain(text) || text.find('-') != Some(4)).then_some(
            "say how dates are written, as in --date-format %m/%d/%Y or --date-format %d.%m.%Y; a year needs four digits",
        )
    }
}

fn iso(text: &str) -> Option<i64> {
    is_plain(text).then(|| calendar::parse_timestamp(text))?
}

/// Of `Z`, `UTC`, `GMT` or an offset as in ISO 8601. Other names, such as `CST`, mean several zones.
fn offset_micros(zone: &str) -> Option<i64> {
    if ["UTC", "GMT"].iter().any(|name| name.eq_ignore_ascii_case(zone)) {
        return Some(0);
    }
    // Local mean times have seconds, as in +01:19:32, and the library reads none.
    let (zone, seconds) = match zone.as_bytes() {
        &[sign, _, _, b':', _, _, b':', tens @ b'0'..=b'5', ones @ b'0'..=b'9'] => {
            let seconds = i32::from(10 * (tens - b'0') + (ones - b'0'));
            (&zone[..6], if sign == b'-' { -seconds } else { seconds })
        }
        _ => (zone, 0),
    };
    let mut parsed = Parsed::new();
    format::parse(&mut parsed, zone, StrftimeItems::new("%#z")).ok()?;
    Some(i64::from(parsed.to_fixed_offset().ok()?.local_minus_utc() + seconds) * 1_000_000)
}

/// The calendar's library would read on past spaces, drop a tenth decimal, and take a 60th second into the next minute.
fn is_plain(text: &str) -> bool {
    let (day, time) = text.split_once([' ', 'T']).unwrap_or((text, "00:00"));
    let (time, fraction) = time.split_once('.').unwrap_or((time, "0"));
    let is_number =
        |part: &str, most: usize| part.len() <= most && part.bytes().all(|byte| byte.is_ascii_digit());
    day.split('-').all(|part| is_number(part, 4))
        && time.split(':').all(|part| is_number(part, 2) && part != "60")
        && is_number(fraction, 9)
}

/// A pattern as for `strftime`, such as `%m/%d/%Y` or `%d.%m.%Y %I:%M %p`.
#[derive(Clone, Debug)]
pub struct DateFormat {
    items: Vec<Item<'static>>,
    has_time: bool,
    has_fraction: bool,
    /// Whether two numbers touch. All must then have their full width: `2024111` is two dates.
    is_packed: bool,
    /// The zones that it spells out, as the `Z` of `%FT%TZ`, each with its offset if that is known.
    zones: Vec<Option<i64>>,
}

/// Why a pattern cannot be used.
#[derive(Debug, thiserror::Error)]
#[error(
    "expected a pattern such as %m/%d/%Y, with a year of four digits (%Y), %.f for a fraction, and no time zone"
)]
pub struct BadDateFormat;

impl FromStr for DateFormat {
    type Err = BadDateFormat;

    fn from_str(pattern: &str) -> Result<Self, BadDateFormat> {
        use {Fixed::*, Numeric::*};
        let items = StrftimeItems::new(pattern).parse_to_owned().map_err(|_| BadDateFormat)?;
        let (mut has_year, mut has_time, mut has_fraction) = (false, false, false);
        for item in &items {
            match item {
                Item::Numeric(Year, _) => has_year = true,
                Item::Numeric(Hour | Hour12 | Minute | Second, _) | Item::Fixed(LowerAmPm | UpperAmPm) => {
                    has_time = true;
                }
                Item::Fixed(Fixed::Nanosecond) => (has_time, has_fraction) = (true, true),
                Item::OwnedLiteral(_)
                | Item::OwnedSpace(_)
                | Item::Numeric(Month | Day | Ordinal, _)
                | Item::Fixed(ShortMonthName | LongMonthName | ShortWeekdayName | LongWeekdayName) => {}
                _ => return Err(BadDateFormat),
            }
        }
        let is_packed = items.windows(2).any(|pair| matches!(pair, [Item::Numeric(..), Item::Numeric(..)]));
        let literals =
            items.iter().map(|item| if let Item::OwnedLiteral(text) = item { &**text } else { " " });
        let literals = String::from_iter(literals);
        let zones = ZONE_IN_PATTERN.find_iter(&literals).map(|zone| zone.as_str());
        let zones =
            zones.filter(|zone| has_time && !["AM", "PM"].contains(zone)).map(offset_micros).collect();
        has_year
            .then_some(DateFormat { items, has_time, has_fraction, is_packed, zones })
            .ok_or(BadDateFormat)
    }
}

impl DateFormat {
    /// A zone that the pattern spells counts once the hospital names its own.
    fn read(&self, text: &str, dialect: &Dialect) -> Option<Written> {
        let offset_micros = match (&dialect.time_zone, &self.zones[..]) {
            (None, _) | (_, []) => None,
            (_, &[offset]) => Some(offset?),
            _ => return None,
        };
        Some(Written { micros: self.micros(text)?, offset_micros })
    }

    /// After a pattern for the date alone, a time may follow as in ISO 8601.
    fn micros(&self, text: &str) -> Option<i64> {
        let mut parsed = Parsed::new();
        let rest = format::parse_and_remainder(&mut parsed, text, self.items.iter()).ok()?;
        let date = parsed.to_naive_date().ok().filter(|date| date.year() >= FIRST_YEAR)?;
        let time = if self.has_time { date.and_time(parsed.to_naive_time().ok()?) } else { date.into() };
        let decimals =
            || text.rsplit('.').next().unwrap_or("").bytes().take_while(u8::is_ascii_digit).count();
        let is_exact = parsed.second() != Some(60)
            && parsed.nanosecond().is_none_or(|nanos| nanos % 1000 == 0 && decimals() <= 9);
        let width = |text: &str| text.rfind('.').filter(|_| self.has_fraction).unwrap_or(text.len());
        let is_full = || {
            width(&time.format_with_items(self.items.iter()).to_string())
                == width(&text[..text.len() - rest.len()])
        };
        let later = match rest.strip_prefix([' ', 'T', ':']) {
            Some(clock) if !self.has_time => iso(&format!("1970-01-01 {clock}"))?,
            _ => rest.is_empty().then_some(0)?,
        };
        (is_exact && (!self.is_packed || is_full())).then(|| time.and_utc().timestamp_micros() + later)
    }
}
