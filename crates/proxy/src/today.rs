//! `CURRENT_DATE`. The three parties' clocks might disagree, so a client writes its own date into a query before it signs.

use std::ops::Range;
use std::time::UNIX_EPOCH;

use trefoil_schema::Datum;

use crate::text::Text;

/// What `DATE '2024-02-29'` is longer by.
const ADDED_BYTES: usize = 5;

/// Where each date ends that has been written into a text.
pub(crate) struct Dates(Vec<usize>);

impl Dates {
    /// The text with today's date in UTC, by this machine's clock.
    pub fn today(text: &str) -> (String, Dates) {
        Dates::on((UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / 86_400) as i32, text)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_keyword_is_replaced_and_places_are_kept() {
        let text = "SELECT 'é', Current_Date - 1 AS current_date, \"current_date\", t.current_date, 'current_date', wrong";
        let (dated, dates) = Dates::on(1, text);
        assert_eq!(dated, text.replace("Current_Date", "DATE '1970-01-02'"));
        let place = dated.find("wrong").unwrap();
        assert_eq!(&text[dates.written(place..place + 5)], "wrong");
    }
}
