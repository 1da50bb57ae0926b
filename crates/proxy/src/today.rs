//! `CURRENT_DATE`. The three parties' clocks might disagree, so a client writes its own date into a query before it signs.

use std::ops::Range;

use jiff::Timestamp;
use jiff::tz::{TimeZone, TimeZoneDatabase};
use trefoil_schema::Datum;

use crate::error::Error;
use crate::settings::Settings;
use crate::text::Text;
use crate::zone::Zone;

/// Where each date or name ends that has been written into a text, and how much longer that has become up to there.
pub(crate) struct Dates(Vec<(usize, usize)>);

impl Dates {
    /// The text with today's date in UTC, by this machine's clock.
    pub fn today(text: &str) -> (String, Dates) {
        Dates::on(Some(day_in(&TimeZone::UTC, Timestamp::now())), text)
    }

    /// The same in a session's time zone.
    pub fn in_session(settings: &Settings, text: &str) -> (String, Dates) {
        Dates::on(day_of(settings), text)
    }

    /// An error in the dated text, with its place in the text that was `written`.
    pub fn locate(&self, error: Error, written: &str) -> Error {
        let place = error.span.clone().map(|place| self.written(place));
        error.at(place, written)
    }

    /// Without a `day`, or if it cannot be read, the text stays as it is. The planner will say what is wrong with it.
    pub fn on(day: Option<i32>, text: &str) -> (String, Dates) {
        let Some(day) = day else { return (text.to_owned(), Dates(Vec::new())) };
        let (mut dated, mut ends, mut copied) = (String::new(), Vec::new(), 0);
        let date = format!("DATE '{}'", Datum::Date(day));
        let mut edits = Vec::new();
        if let Ok(text) = Text::new(text) {
            edits.extend(text.current_dates().map(|place| (place, date.as_str())));
            // The column would have its type's name, and ORDER BY would prefer that to a table's `date`.
            edits.extend(
                text.ends_of_date_columns().into_iter().map(|end| (end..end, " AS \"current_date\"")),
            );
        }
        edits.sort_by_key(|(place, _)| (place.start, place.end));
        for (place, new) in edits {
            dated.extend([&text[copied..place.start], new]);
            ends.push((dated.len(), dated.len() - place.end));
            copied = place.end;
        }
        (dated + &text[copied..], Dates(ends))
    }

    /// A place in the dated text, as one in the text that was written.
    pub fn written(&self, place: Range<usize>) -> Range<usize> {
        let before =
            |at: usize| at - self.0.iter().rfind(|(end, _)| *end <= at).map_or(0, |(_, added)| *added);
        before(place.start)..before(place.end).max(before(place.start))
    }
}

/// Today in a session's time zone, if that is UTC or is given by its name.
pub(crate) fn day_of(settings: &Settings) -> Option<i32> {
    let name = settings.show("timezone").unwrap_or_default();
    let zone = TimeZoneDatabase::bundled().get(&name).ok().filter(|zone| !zone.is_unknown());
    Some(day_in(&zone.or((settings.zone() == Zone::Utc).then_some(TimeZone::UTC))?, Timestamp::now()))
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
        let (dated, dates) = Dates::on(Some(1), text);
        assert_eq!(dated, text.replace("Current_Date", "DATE '1970-01-02'"));
        let place = dated.find("wrong").unwrap();
        assert_eq!(&text[dates.written(place..place + 5)], "wrong");
    }
}
