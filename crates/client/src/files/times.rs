//! Dates and times, as exports spell them. The order of day and month, the century and the zone are never guessed.

use std::str::FromStr;
use std::sync::LazyLock;

use chrono::format::{self, Fixed, Item, Numeric, Parsed, StrftimeItems};
use chrono::{DateTime, Datelike, Offset};
use trefoil_schema::calendar;

use super::{Dialect, TimeZone};

pub(super) const NAME_THE_ZONE: &str =
    "name the zone of your clocks, as in --time-zone America/New_York or --time-zone UTC";
/// With a year below this, a pattern has misread a year of two digits.
const FIRST_YEAR: i32 = 1000;

/// The forms beside ISO 8601 that have only one reading.
static EVIDENT: LazyLock<[DateFormat; 6]> = LazyLock::new(|| {
    ["%Y%m%d", "%d-%b-%Y", "%d%b%Y", "%Y/%m/%d", "%d %B %Y", "%B %d, %Y"]
        .map(|pattern| pattern.parse().expect("the pattern is sound"))
});

/// Microseconds since 1970, on the hospital's clocks.
pub(super) fn micros(text: &str, dialect: &Dialect) -> Option<i64> {
    let mut readings = dialect.date_formats.iter().filter_map(|format| format.micros(text));
    if let Some(first) = readings.next() {
        return readings.all(|other| other == first).then_some(first);
    }
    iso(text)
        .or_else(|| dialect.time_zone.and_then(|zone| local(instant(text)?, zone)))
        .or_else(|| EVIDENT.iter().find_map(|format| format.micros(text)))
}

/// The option that would make a time of a text which is none.
pub(super) fn advice(text: &str, dialect: &Dialect) -> Option<&'static str> {
    if instant(text).is_some() {
        Some(NAME_THE_ZONE)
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

/// What the clocks of `zone` showed at a time in UTC.
pub(super) fn local(micros: i64, zone: TimeZone) -> Option<i64> {
    let offset = DateTime::from_timestamp_micros(micros)?.with_timezone(&zone).offset().fix();
    Some(micros + i64::from(offset.local_minus_utc()) * 1_000_000)
}

fn iso(text: &str) -> Option<i64> {
    is_plain(text).then(|| calendar::parse_timestamp(text))?
}

/// The time in UTC of one in ISO 8601 that ends with `Z` or an offset.
fn instant(text: &str) -> Option<i64> {
    let (time, zone) = text.split_at(text.rfind(['Z', '+', '-']).filter(|&at| text[..at].contains(':'))?);
    let mut parsed = Parsed::new();
    format::parse(&mut parsed, zone, StrftimeItems::new("%#z")).ok()?;
    Some(
        iso(time.trim_ascii_end())? - i64::from(parsed.to_fixed_offset().ok()?.local_minus_utc()) * 1_000_000,
    )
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
        has_year.then_some(DateFormat { items, has_time, has_fraction, is_packed }).ok_or(BadDateFormat)
    }
}

impl DateFormat {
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
