//! `CURRENT_DATE`. The three parties' clocks might disagree, so a client writes its own date into a query before it signs.

use std::ops::Range;

use jiff::Timestamp;
use jiff::tz::{TimeZone, TimeZoneDatabase};
use trefoil_schema::Datum;

use crate::error::Error;
use crate::settings::Settings;
use crate::text::Text;
use crate::zone::Zone;

/// What `DATE '2024-02-29'` is longer by.
const ADDED_BYTES: usize = 5;

/// Where each date ends that has been written into a text.
pub(crate) struct Dates(Vec<usize>);

impl Dates {
    /// The text with today's date in UTC, by this machine's clock.
    pub fn today(text: &str) -> (String, Dates) {
        Dates::on(day_in(&TimeZone::UTC, Timestamp::now()), text)
    }

    /// The same in a session's time zone. Unless that is given by its name, the text stays, and the planner refuses it.
    pub fn in_session(settings: &Settings, text: &str) -> (String, Dates) {
        let name = settings.show("timezone").unwrap_or_default();
        match TimeZoneDatabase::bundled().get(&name).ok().filter(|zone| !zone.is_unknown()) {
            Some(zone) => Dates::on(day_in(&zone, Timestamp::now()), text),
            None if settings.zone() == Zone::Utc => Dates::today(text),
            None => (text.to_owned(), Dates(Vec::new())),
        }
    }

    /// An error in the dated text, with its place in the text that was `written`.
    pub fn locate(&self, error: Error, written: &str) -> Error {
        let place = error.span.clone().map(|place| self.written(place));
        error.at(place, written)
    }

    /// A text that cannot be read stays as it is. The planner will say what is wrong with it.
    fn on(day: i32, text: &str) -> (String, Dates) {
        let (mut dated, mut ends, mut copied) = (String::new(), Vec::new(), 0);
        for place in Text::new(text).iter().flat_map(Text::current_dates) {
            dated += &format!("{}DATE '{}'", &text[copied..place.start], Datum::Date(day));
            ends.push(dated.len());
            copied = place.end;
        }
        (dated + &text[copied..], Dates(ends))
    }

    /// A place in the dated text, as one in the text that was written.
    pub fn written(&self, place: Range<usize>) -> Range<usize> {
        let before = |at: usize| at - ADDED_BYTES * self.0.partition_point(|&end| end <= at);
        before(place.start)..before(place.end).max(before(place.start))
    }
}

/// In days since 1970.
fn day_in(zone: &TimeZone, time: Timestamp) -> i32 {
    (time.as_second() + i64::from(zone.to_offset(time).seconds())).div_euclid(86_400) as i32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_day_is_that_of_the_zone() {
        let time = Timestamp::from_second(20_000 * 86_400 + 10 * 3600).unwrap();
        let days = ["Pacific/Niue", "utc", "Pacific/Kiritimati"]
            .map(|zone| day_in(&TimeZoneDatabase::bundled().get(zone).unwrap(), time));
        assert_eq!(days, [19_999, 20_000, 20_001]);
    }

    #[test]
    fn only_the_keyword_is_replaced_and_places_are_kept() {
        let text = "SELECT 'é', Current_Date - 1 AS current_date, \"current_date\", t.current_date, 'current_date', wrong";
        let (dated, dates) = Dates::on(1, text);
        assert_eq!(dated, text.replace("Current_Date", "DATE '1970-01-02'"));
        let place = dated.find("wrong").unwrap();
        assert_eq!(&text[dates.written(place..place + 5)], "wrong");
    }
}
