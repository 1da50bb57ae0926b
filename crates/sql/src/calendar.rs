//! Dates as days since 1970-01-01.

use chrono::NaiveDate;

/// The date with this number, if the calendar reaches it.
pub fn date(days: i128) -> Option<NaiveDate> {
    NaiveDate::from_epoch_days(days.try_into().ok()?)
}
