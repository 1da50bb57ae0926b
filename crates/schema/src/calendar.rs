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
    let has_full_year = text.find('-') == Some(4);
    // The library would read on past a sign or a space.
    let is_plain = text.bytes().all(|byte| byte.is_ascii_digit() || byte == b'-');
    (has_full_year && is_plain).then(|| text.parse::<NaiveDate>().ok())?.map(|date| date.to_epoch_days())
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
    let (date, era) = date_and_era(day);
    format!("{date}{era}")
}

pub(crate) fn format_timestamp(micros: i64) -> String {
    let day = micros.div_euclid(MICROS_PER_DAY).try_into().expect("64 bits of microseconds are few days");
    let (date, era) = date_and_era(day);
    let time = DateTime::from_timestamp_micros(micros.rem_euclid(MICROS_PER_DAY)).expect("it is in 1970");
    let time = time.format("%H:%M:%S%.6f").to_string();
    format!("{date} {}{era}", time.trim_end_matches('0').trim_end_matches('.'))
}

fn date_and_era(day: i32) -> (String, &'static str) {
    const DAYS_IN_400_YEARS: i32 = 146_097;
    let (year, month, day_of_month) = civil(day.rem_euclid(DAYS_IN_400_YEARS)).expect("it is before 2370");
    let year = year + 400 * day.div_euclid(DAYS_IN_400_YEARS);
    let (year, era) = if year > 0 { (year, "") } else { (1 - year, " BC") };
    (format!("{year:04}-{month:02}-{day_of_month:02}"), era)
}
