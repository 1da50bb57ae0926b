//! `CURRENT_DATE`. The three parties' clocks might disagree, so a client writes its own date into a query before it signs.

use std::ops::Range;
use std::time::{SystemTime, UNIX_EPOCH};

use datafusion_sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion_sql::sqlparser::keywords::Keyword;
use datafusion_sql::sqlparser::tokenizer::{Token, Tokenizer};
use trefoil_schema::Datum;

use crate::SqlError;

const WORD: &str = "current_date";
/// What `DATE '2024-02-29'` is longer by.
const ADDED_BYTES: usize = 5;

/// A text with a date in place of each `CURRENT_DATE`.
pub struct Dated {
    pub text: String,
    /// Where each of those dates ends.
    ends: Vec<usize>,
}

impl Dated {
    /// With today's date in UTC, by this machine's clock.
    pub fn today(text: &str) -> Dated {
        let seconds = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        Dated::on((seconds / 86_400) as i32, text)
    }

    fn on(day: i32, text: &str) -> Dated {
        let (mut dated, mut copied) = (Dated { text: String::new(), ends: Vec::new() }, 0);
        for place in places(text) {
            dated.text += &format!("{}DATE '{}'", &text[copied..place.start], Datum::Date(day));
            dated.ends.push(dated.text.len());
            copied = place.end;
        }
        dated.text += &text[copied..];
        dated
    }

    /// A place in this text, as one in the text that was written.
    pub fn written(&self, place: Range<usize>) -> Range<usize> {
        let before = |at: usize| at - ADDED_BYTES * self.ends.partition_point(|&end| end <= at);
        before(place.start)..before(place.end).max(before(place.start))
    }
}

/// A text that cannot be read has none. The parser will say what is wrong with it.
fn places(text: &str) -> Vec<Range<usize>> {
    if !text.to_ascii_lowercase().contains(WORD) {
        return Vec::new();
    }
    let mut tokens = Tokenizer::new(&PostgreSqlDialect {}, text).tokenize_with_location().unwrap_or_default();
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    let is = |token: &Token, keyword| matches!(token, Token::Word(word) if word.keyword == keyword);
    // After AS or a dot, it is a name.
    let uses = tokens.windows(2).filter(|pair| {
        is(&pair[1].token, Keyword::CURRENT_DATE)
            && !is(&pair[0].token, Keyword::AS)
            && pair[0].token != Token::Period
    });
    uses.filter_map(|pair| SqlError::new("").at(pair[1].span, text).span).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_keyword_is_replaced_and_places_are_kept() {
        let text = "SELECT 'é', Current_Date - 1 AS current_date, \"current_date\", 'current_date', wrong";
        let dated = Dated::on(1, text);
        assert_eq!(dated.text, text.replace("Current_Date", "DATE '1970-01-02'"));
        let place = dated.text.find("wrong").unwrap();
        assert_eq!(&text[dated.written(place..place + 5)], "wrong");
    }
}
