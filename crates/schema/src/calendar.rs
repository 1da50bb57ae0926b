//! Dates as days, and timestamps as microseconds, since 1970-01-01.

use chrono::{DateTime, Datelike, NaiveDate, NaiveDateTime};

/// 0001-01-01, the earliest date that a column can hold.
pub const FIRST_DAY: i32 = -719_162;
/// 9999-12-31, the latest date that a column can hold.
pub const LAST_DAY: i32 = 2_932_896;
/// The length of a day, in a timestamp's units.
pub const MICROS_PER_DAY: i64 = 86_400_000_000;

/// The day of a date, or `None` if there is no such date.
pub fn day_of(year: i32, month: u32, day: u32) -> Option<i32> {
    NaiveDate::from_ymd_opt(year, month, day).map(|date| date.to_epoch_days())
}

/// The year, month and day of the month; `None` beyond some 260,000 years from now.
pub fn civil(day: i32) -> Option<(i32, u32, u32)> {
    NaiveDate::from_epoch_days(day).map(|date| (date.year(), date.month(), date.day()))
}

/// The day so many months later, or the last day of that month if it is too short.
pub fn months_later(day: i32, months: i32) -> Option<i32> {
    let (year, month, day) = civil(day)?;
    let months = (year * 12 + month as i32 - 1).checked_add(months)?;
    let (year, month) = (months.div_euclid(12), months.rem_euclid(12) as u32 + 1);
    (1..=day).rev().find_map(|day| day_of(year, month, day))
}

/// Reads `YYYY-MM-DD`.
pub fn parse_date(text: &str) -> Option<i32> {
    // A two-digit year is more likely a mistake than a date in antiquity.
    (text.find('-') == Some(4)).then(|| text.parse::<NaiveDate>().ok())?.map(|date| date.to_epoch_days())
}

/// Reads a date, with or without `HH:MM[:SS[.ffffff]]` after a space or a `T`.
pub fn parse_timestamp(text: &str) -> Option<i64> {
    let midnight = i64::from(parse_date(text.split([' ', 'T']).next()?)?) * MICROS_PER_DAY;
    if !text.contains([' ', 'T']) {
        return Some(midnight);
    }
    let text = text.replacen('T', " ", 1);
    let formats = ["%Y-%m-%d %H:%M:%S%.f", "%Y-%m-%d %H:%M"];
    let time = formats.iter().find_map(|format| NaiveDateTime::parse_from_str(&text, format).ok())?.and_utc();
    (time.timestamp_subsec_nanos() % 1000 == 0).then(|| time.timestamp_micros())
}

pub(crate) fn format_date(day: i32) -> String {
    match civil(day) {
        Some((year, month, day)) if year > 0 => format!("{year:04}-{month:02}-{day:02}"),
        Some((year, month, day)) => format!("{:04}-{month:02}-{day:02} BC", 1 - year),
        None => infinity(day < 0),
    }
}

pub(crate) fn format_timestamp(micros: i64) -> String {
    let Some(time) = DateTime::from_timestamp_micros(micros) else { return infinity(micros < 0) };
    let text = time.format("%Y-%m-%d %H:%M:%S%.6f").to_string();
    text.trim_end_matches('0').trim_end_matches('.').to_owned()
}

fn infinity(negative: bool) -> String {
    if negative { "-infinity" } else { "infinity" }.to_owned()
}
