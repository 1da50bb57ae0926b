//! What is checked or mended before the parser reads a text.

use datafusion_sql::sqlparser::keywords::Keyword;
use datafusion_sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use crate::SqlError;

/// Room for a code list of tens of thousands of entries.
const MAX_TOKENS: usize = 100_000;
/// The parser reads the argument of `POSITION` twice, so each level doubles its work.
const MAX_NESTED_POSITIONS: usize = 6;

/// What a parenthesis belongs to.
#[derive(PartialEq)]
enum Opened {
    Position,
    NotExists,
    Other,
}

/// The `tokens` of `text`, in a form that the parser reads as PostgreSQL would, and in a bounded time.
pub(crate) fn prepared(tokens: Vec<TokenWithSpan>, text: &str) -> Result<Vec<TokenWithSpan>, SqlError> {
    let (mut prepared, mut open) = (Vec::<TokenWithSpan>::new(), Vec::new());
    let (mut count, mut positions, mut earlier) = (0, 0, [Keyword::NoKeyword; 2]);
    for token in tokens {
        let like = |other| TokenWithSpan::new(other, token.span);
        let mut keyword = Keyword::NoKeyword;
        match &token.token {
            Token::Whitespace(_) => {
                prepared.push(token);
                continue;
            }
            // The parser would take it for an alias.
            Token::Word(word) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case("isnull") => {
                return Err(SqlError::unsupported("ISNULL").help("write IS NULL").at(token.span, text));
            }
            // PostgreSQL folds only ASCII, and a schema's names are folded whole.
            Token::Word(word)
                if word.quote_style.is_none()
                    && word.value.to_lowercase() != word.value.to_ascii_lowercase() =>
            {
                let error = SqlError::unsupported("a capital letter outside ASCII in a name without quotes");
                return Err(error.help("write it in lower case, or in double quotes").at(token.span, text));
            }
            // The parser would take `0b1` for 0, with an alias.
            Token::Word(word)
                if word.quote_style.is_none()
                    && matches!(prepared.last(), Some(TokenWithSpan { token: Token::Number(..), .. })) =>
            {
                return Err(SqlError::new("a number runs into a name here").at(token.span, text));
            }
            Token::Word(word) if word.value.is_empty() => {
                return Err(SqlError::new("a name cannot be empty").at(token.span, text));
            }
            Token::Word(word) => keyword = word.keyword,
            Token::Number(digits, _) if digits.contains('_') => {
                return Err(SqlError::new("a number runs into a name here").at(token.span, text));
            }
            Token::DoubleEq => return Err(SqlError::unsupported("==").help("write =").at(token.span, text)),
            Token::LParen => open.push(match earlier {
                [_, Keyword::POSITION] => {
                    positions += 1;
                    Opened::Position
                }
                // The parser takes the two words for one, which would bind more tightly than NOT does.
                [Keyword::NOT, Keyword::EXISTS] => {
                    let exists = prepared.iter().rposition(|it| matches!(it.token, Token::Word(_)));
                    prepared.insert(exists.expect("it was just read"), like(Token::LParen));
                    Opened::NotExists
                }
                _ => Opened::Other,
            }),
            Token::RParen => match open.pop() {
                Some(Opened::Position) => positions -= 1,
                Some(Opened::NotExists) => prepared.push(like(Token::RParen)),
                Some(Opened::Other) | None => {}
            },
            _ => {}
        }
        (count, earlier) = (count + 1, [earlier[1], keyword]);
        if count > MAX_TOKENS || positions > MAX_NESTED_POSITIONS {
            return Err(SqlError::too_complex());
        }
        prepared.push(token);
    }
    Ok(prepared)
}
