//! A query that a steward signs beforehand. `$1`, `$2` and so on each stand for one constant.

use std::collections::BTreeMap;

use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::tokenizer::{Token, Tokenizer};
use trefoil_schema::{Datum, Type};

const TYPES: &str = "bigint bool boolean bpchar date decimal float float4 float8 int int2 int4 int8 integer interval \
    numeric real smallint text timestamp timestamptz varchar";

/// Whether `sql` is `template` with a number or a string for each placeholder, the same wherever it recurs.
/// Spaces, comments and the case of unquoted words do not count. `sql` must be exactly the text that is parsed: a
/// second reading of its settings could disagree with the first on where the query begins.
///
/// Clients write their date for `CURRENT_DATE`. It must be that of some time zone `today`, in days since 1970, if that is given.
pub fn matches(template: &str, sql: &str, today: Option<u64>) -> bool {
    let (Some(template), Some(sql)) = (tokens(template), tokens(sql)) else { return false };
    let (mut rest, mut constants) = (&sql[..], BTreeMap::new());
    let is_today = |text: &str| matches!(Type::Date.parse(text), Some(Datum::Date(day)) if today.is_none_or(|it| (it as i64).abs_diff(day.into()) <= 1));
    for (at, wanted) in template.iter().enumerate() {
        let taken = match (wanted, rest) {
            (Token::Placeholder(_), _) if let Some(length) = parameter(rest, &template[at + 1..]) => length,
            (_, [date, Token::SingleQuotedString(text), ..])
                if is(wanted, "current_date") && is(date, "date") && is_today(text) =>
            {
                2
            }
            (_, [found, ..]) if found == wanted => 1,
            _ => return false,
        };
        let found = rest.split_off(..taken).expect("they are there");
        if let Token::Placeholder(name) = wanted
            && *constants.entry(name).or_insert(found) != found
        {
            return false;
        }
    }
    rest.is_empty()
}

/// How many of the first `tokens` are one constant, with the type that a driver or the proxy may have given it.
/// A cast that `follows` in the template is the template's own.
fn parameter(tokens: &[Token], follows: &[Token]) -> Option<usize> {
    match tokens {
        [cast, Token::LParen, inner @ ..] if is(cast, "cast") => {
            let length = constant(inner)?;
            matches!(&inner[length..], [to, ty, Token::RParen, ..] if is(to, "as") && is_type(ty))
                .then_some(length + 5)
        }
        [ty, Token::SingleQuotedString(_), ..] if is_type(ty) => Some(2),
        [Token::SingleQuotedString(_), Token::DoubleColon, ty, rest @ ..]
            if is_type(ty)
                && (follows.first() != Some(&Token::DoubleColon) || rest.first() == follows.first()) =>
        {
            Some(3)
        }
        _ => constant(tokens),
    }
}

fn constant(tokens: &[Token]) -> Option<usize> {
    match tokens {
        [Token::Number(..) | Token::SingleQuotedString(_), ..] => Some(1),
        [Token::Minus, Token::Number(..), ..] => Some(2),
        _ => None,
    }
}

fn is_type(token: &Token) -> bool {
    TYPES.split(' ').any(|name| is(token, name))
}

fn is(token: &Token, word: &str) -> bool {
    *token == Token::make_word(word, None)
}

/// The tokens of `text`, less a last semicolon.
fn tokens(text: &str) -> Option<Vec<Token>> {
    let tokens =
        Tokenizer::new(&PostgreSqlDialect {}, text.trim_start_matches('\u{feff}')).tokenize().ok()?;
    let folded = |token| match token {
        Token::Whitespace(_) => None,
        Token::Word(word) if word.quote_style.is_none() => {
            Some(Token::make_word(&word.value.to_ascii_lowercase(), None))
        }
        other => Some(other),
    };
    let mut tokens: Vec<Token> = tokens.into_iter().filter_map(folded).collect();
    tokens.pop_if(|last| *last == Token::SemiColon);
    Some(tokens)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_template_allows_what_clients_make_of_it() {
        for value in
            ["CAST('1' AS int2)", "CAST(-1 AS int8)", "DATE '2020-01-01'", "'2020-01-01'::date", "'x'"]
        {
            for template in ["SELECT $1 FROM t", "SELECT $1::date FROM t"] {
                assert!(matches(template, &template.replace("$1", value), None), "{value}");
            }
        }
        for value in ["CAST(a AS int2)", "CAST('1' + a AS int2)", "a '1'", "NOT 't'", "'1'::a"] {
            assert!(!matches("SELECT $1", &format!("SELECT {value}"), None), "{value}");
        }
        let on = |day| matches("\u{feff}SELECT CURRENT_DATE", "SELECT DATE '1970-01-11'", Some(day));
        assert_eq!([8, 9, 10, 11, 12].map(on), [false, true, true, true, false]);
    }

    #[test]
    fn a_placeholder_takes_one_constant_and_nothing_else() {
        let template = "SELECT MAX(a) FROM t WHERE b = $1 AND c = $2 AND d = $1";
        let with = |b: &str, c: &str, d: &str| {
            let sql = format!("select max(a) -- note\nfrom T where b={b} and c={c} and d={d};");
            matches(template, &sql, None)
        };
        assert!(with("7", "'x'", "7") && with("-1.5", "'it''s'", "-1.5"));
        assert!(!with("7", "'x'", "8") && !with("7", "a", "7") && !with("7", "1 OR e = 2", "7"));
        assert!(
            !with("7", "1", "7; SELECT 1") && !with("7", "1", "7 AND e") && !with("7", "(SELECT 1)", "7")
        );
    }
}
