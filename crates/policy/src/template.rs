//! A query that a steward signs beforehand. `$1`, `$2` and so on each stand for one constant.

use std::collections::BTreeMap;

use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::tokenizer::{Token, Tokenizer};

/// Whether `sql` is `template` with a number or a string for each placeholder, the same wherever it recurs.
/// Spaces, comments, the case of unquoted words and the settings before the query do not count.
pub fn matches(template: &str, sql: &str) -> bool {
    let (Some(template), Some(sql)) = (tokens(template), tokens(sql)) else { return false };
    let (mut rest, mut constants) = (&sql[..], BTreeMap::new());
    for wanted in &template {
        let taken = match (wanted, rest) {
            (Token::Placeholder(_), [Token::Number(..) | Token::SingleQuotedString(_), ..]) => 1,
            (Token::Placeholder(_), [Token::Minus, Token::Number(..), ..]) => 2,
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

/// The tokens of the one statement in `text` that is not a setting.
fn tokens(text: &str) -> Option<Vec<Token>> {
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, text).tokenize().ok()?;
    let folded = |token| match token {
        Token::Whitespace(_) => None,
        Token::Word(word) if word.quote_style.is_none() => {
            Some(Token::make_word(&word.value.to_ascii_lowercase(), None))
        }
        other => Some(other),
    };
    let tokens: Vec<Token> = tokens.into_iter().filter_map(folded).collect();
    let statements = tokens.split(|token| *token == Token::SemiColon).filter(|tokens| !tokens.is_empty());
    let mut queries = statements.skip_while(|tokens| tokens[0] == Token::make_word("set", None));
    let query = queries.next()?.to_vec();
    queries.next().is_none().then_some(query)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_placeholder_takes_one_constant_and_nothing_else() {
        let template = "SELECT MAX(a) FROM t WHERE b = $1 AND c = $2 AND d = $1";
        let with = |b: &str, c: &str, d: &str| {
            let sql = format!(
                "SET small_cells = 'suppress'; select max(a) -- note\nfrom T where b={b} and c={c} and d={d};"
            );
            matches(template, &sql)
        };
        assert!(with("7", "'x'", "7") && with("-1.5", "'it''s'", "-1.5"));
        assert!(!with("7", "'x'", "8") && !with("7", "a", "7") && !with("7", "1 OR e = 2", "7"));
        assert!(
            !with("7", "1", "7; SELECT 1") && !with("7", "1", "7 AND e") && !with("7", "(SELECT 1)", "7")
        );
    }
}
