//! A *cap* is the largest share of a batch's padded rows that one value of a listed column may have.
//!
//! ```sql
//! COMMENT ON TABLE encounters IS 'trefoil: cap enc_type (ED 24%, IP 17%)';
//! ```
//!
//! The column is then a [partition](crate::Partitioning) whose counts follow from the padded rows. A hospital pads its
//! batch until they hold, and declares no number of its own.

use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::Token;

use crate::{Datum, Table, ddl, partition};

/// The word that declares caps.
pub(crate) const WORD: &str = "cap";
const FORM: &str = "write `cap COLUMN (VALUE N%, ...)`, where N is a whole number from 1 to 99";

/// The largest share of one value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cap {
    /// The value's place among the table's [values](Table::partition_values).
    pub value: usize,
    pub percent: usize,
}

impl Cap {
    /// The most rows with its value among so many padded `rows`.
    pub fn of(self, rows: usize) -> usize {
        rows * self.percent / 100
    }

    /// The fewest padded rows that may have so many `rows` with its value.
    pub fn room_for(self, rows: usize) -> usize {
        (100 * rows).div_ceil(self.percent)
    }

    /// Such as `IP 17%`.
    pub fn describe(self, table: &Table) -> String {
        format!("{} {}%", spelling(&table.partition_values()[self.value]), self.percent)
    }
}

impl Table {
    /// Applies a comment that declares caps.
    pub(crate) fn declare_caps(&mut self, comment: &str) -> Result<(), String> {
        let text = comment.split_once(':').map_or("", |(_, text)| text);
        let (column, shares) = parse(text).map_err(|_| FORM)?;
        let number = ddl::column_number(&column, self)?;
        if !partition::is_listed(&self.columns[number]) {
            return Err(format!("a cap is on {}", partition::listed_columns()));
        }
        if !self.caps.is_empty() || self.partitioning.listed.is_some_and(|listed| listed != number) {
            return Err(
                "a table's caps and its listed partition are on one column, and the caps in one comment"
                    .to_owned(),
            );
        }
        let mut capped = self.clone();
        capped.partitioning.is_only_capped = capped.partitioning.listed.replace(number).is_none();
        let values = capped.partition_values();
        for (written, percent) in shares {
            let value = values.iter().position(|value| written.is(value));
            let value = value.ok_or_else(|| format!("{column} has no value {}", written.text))?;
            if !(1..100).contains(&percent) {
                return Err(FORM.to_owned());
            }
            if capped.caps.iter().any(|cap| cap.value == value) {
                return Err(format!("{} has two caps", written.text));
            }
            capped.caps.push(Cap { value, percent: percent as usize });
        }
        capped.caps.sort_by_key(|cap| cap.value);
        *self = capped;
        Ok(())
    }

    /// Such as `enc_type (ED 24%, IP 17%)`, if it has caps.
    pub fn describe_caps(&self) -> Option<String> {
        let column = self.partitioning.listed.filter(|_| !self.caps.is_empty())?;
        let caps = Vec::from_iter(self.caps.iter().map(|cap| cap.describe(self)));
        Some(format!("{} ({})", self.columns[column].name, caps.join(", ")))
    }
}

/// A value as the comment has it. A text needs no quotes if it is one word.
struct Written {
    text: String,
    is_quoted: bool,
}

impl Written {
    fn is(&self, value: &Datum) -> bool {
        match value {
            Datum::Text(text) => {
                *text == self.text && (self.is_quoted || !text.eq_ignore_ascii_case(&spelling(&Datum::Null)))
            }
            _ => !self.is_quoted && self.text.eq_ignore_ascii_case(&spelling(value)),
        }
    }
}

fn spelling(value: &Datum) -> String {
    match value {
        Datum::Null => "NULL".to_owned(),
        Datum::Boolean(value) => value.to_string(),
        _ => value.to_string(),
    }
}

/// Reads `cap column (value n%, ...)`.
fn parse(text: &str) -> Result<(sqlparser::ast::Ident, Vec<(Written, u64)>), ParserError> {
    let mut parser = Parser::new(&PostgreSqlDialect {}).try_with_sql(text)?;
    parser.next_token();
    let column = parser.parse_identifier()?;
    parser.expect_token(&Token::LParen)?;
    let shares = parser.parse_comma_separated(|parser| {
        let sign = if parser.consume_token(&Token::Minus) { "-" } else { "" };
        let written = match parser.next_token().token {
            Token::SingleQuotedString(text) if sign.is_empty() => Written { text, is_quoted: true },
            other => Written { text: format!("{sign}{other}"), is_quoted: false },
        };
        let percent = parser.parse_literal_uint()?;
        parser.expect_token(&Token::Mod).map(|_| (written, percent))
    })?;
    parser.expect_token(&Token::RParen)?;
    parser.expect_token(&Token::EOF)?;
    Ok((column, shares))
}
