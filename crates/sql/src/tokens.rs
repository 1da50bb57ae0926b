//! What is checked or mended before the parser reads a text.

use std::collections::BTreeSet;

use datafusion_sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion_sql::sqlparser::keywords::Keyword;
use datafusion_sql::sqlparser::tokenizer::{Span, Token, TokenWithSpan, Tokenizer, Whitespace};

use crate::SqlError;

/// Room for a code list of tens of thousands of entries.
const MAX_TOKENS: usize = 100_000;
/// The parser reads the argument of `POSITION` twice, so each level doubles its work.
const MAX_NESTED_POSITIONS: usize = 6;

/// The words that `NOT NULL` can follow.
const BEFORE_NOT: [Keyword; 16] = {
    use Keyword::*;
    [ALL, AND, BY, CASE, DISTINCT, ELSE, FROM, HAVING, IS, NOT, ON, OR, SELECT, THEN, WHEN, WHERE]
};

/// What a parenthesis belongs to.
#[derive(PartialEq)]
enum Opened {
    Position,
    /// With the parenthesis' place among the tokens.
    Trim(usize),
    NotExists,
    Other,
}

/// The tokens of `text`, in a form that the parser reads as PostgreSQL would, and in a bounded time.
pub(crate) fn read(text: &str) -> Result<Vec<TokenWithSpan>, SqlError> {
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, text).tokenize_with_location();
    let tokens = tokens.map_err(|error| SqlError::from_parser(error.into(), text))?;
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
            // The parser knows only the newer way to name an argument.
            Token::Assignment => {
                prepared.push(like(Token::RArrow));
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
            // The parser would forget it, and take a second limit.
            Token::Word(word) if word.keyword == Keyword::ALL && earlier[1] == Keyword::LIMIT => {
                prepared.push(like(Token::make_keyword("NULL")));
                earlier = [Keyword::LIMIT, Keyword::NULL];
                continue;
            }
            // The parser wants to be told what to trim.
            Token::Word(word)
                if word.keyword == Keyword::FROM
                    && matches!(open.last(), Some(Opened::Trim(_)))
                    && lacks_characters(&prepared) =>
            {
                prepared.push(like(Token::SingleQuotedString(" ".to_owned())));
            }
            Token::Word(word) => keyword = word.keyword,
            Token::Number(digits, _) if digits.contains('_') => {
                return Err(SqlError::new("a number runs into a name here").at(token.span, text));
            }
            Token::DoubleEq => return Err(SqlError::unsupported("==").help("write =").at(token.span, text)),
            // PostgreSQL reads `!=-` as one operator.
            Token::Plus | Token::Minus
                if prepared.last().is_some_and(|last| matches!(last.token, Token::Neq | Token::Caret)) =>
            {
                let error = SqlError::new("a sign runs into the operator before it");
                return Err(error.help("put a space between them").at(token.span, text));
            }
            // And the tokenizer reads `>-` as one.
            Token::CustomBinaryOperator(symbol) if let Some(parts) = comparison_and_sign(symbol) => {
                prepared.extend(parts.map(like));
                (count, earlier) = (count + 2, [Keyword::NoKeyword; 2]);
                continue;
            }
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
                [_, Keyword::TRIM] => Opened::Trim(prepared.len()),
                _ => Opened::Other,
            }),
            // The parser would forget which side to trim.
            Token::Comma
                if let Some(Opened::Trim(place)) = open.pop_if(|it| matches!(it, Opened::Trim(_))) =>
            {
                respell_trim(&mut prepared, place);
                open.push(Opened::Other);
            }
            Token::RParen => match open.pop() {
                Some(Opened::Position) => positions -= 1,
                Some(Opened::NotExists) => prepared.push(like(Token::RParen)),
                Some(Opened::Trim(_) | Opened::Other) | None => {}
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

/// Whether the `tokens` end where the characters of a `TRIM` would begin.
fn lacks_characters(tokens: &[TokenWithSpan]) -> bool {
    let mut last = tokens.iter().rev().filter(|it| !matches!(it.token, Token::Whitespace(_)));
    last.find(|it| !matches!(keyword(it), Keyword::LEADING | Keyword::TRAILING | Keyword::BOTH))
        .is_some_and(|it| it.token == Token::LParen)
}

/// Makes `LTRIM(` of `TRIM(LEADING` or `TRIM(LEADING FROM`, and so on. The parenthesis is at `place`.
fn respell_trim(tokens: &mut [TokenWithSpan], place: usize) {
    let (before, after) = tokens.split_at_mut(place + 1);
    let mut words =
        Vec::from_iter(after.iter_mut().filter(|it| !matches!(it.token, Token::Whitespace(_))).take(3));
    let (function, mut dropped) = match words.first().map(|it| keyword(it)) {
        Some(Keyword::LEADING) => ("ltrim", 1),
        Some(Keyword::TRAILING) => ("rtrim", 1),
        Some(Keyword::BOTH) => ("btrim", 1),
        _ => ("btrim", 0),
    };
    // The space that `read` puts before a bare `FROM` has its span.
    if matches!(&words[dropped..], [space, from, ..] if keyword(from) == Keyword::FROM && space.span == from.span)
    {
        dropped += 2;
    }
    words[..dropped].iter_mut().for_each(|it| it.token = Token::Whitespace(Whitespace::Space));
    let name = before.iter_mut().rfind(|it| keyword(it) == Keyword::TRIM);
    name.expect("it opened the parenthesis").token = Token::make_word(function, None);
}

fn comparison_and_sign(symbol: &str) -> Option<[Token; 2]> {
    let signs = [("-", Token::Minus), ("+", Token::Plus)];
    let (rest, sign) = signs.into_iter().find_map(|(end, sign)| Some((symbol.strip_suffix(end)?, sign)))?;
    let comparisons =
        [("<", Token::Lt), ("<=", Token::LtEq), ("<>", Token::Neq), (">", Token::Gt), (">=", Token::GtEq)];
    comparisons.into_iter().find(|(spelling, _)| *spelling == rest).map(|(_, comparison)| [comparison, sign])
}

/// The `tokens` that are no white space, without the keywords of those that can only be names.
pub(crate) fn words(tokens: &[TokenWithSpan]) -> Vec<TokenWithSpan> {
    let mut words =
        Vec::from_iter(tokens.iter().filter(|it| !matches!(it.token, Token::Whitespace(_))).cloned());
    for place in 1..words.len() {
        let is_name = words[place - 1].token == Token::Period || keyword(&words[place - 1]) == Keyword::AS;
        if let (Token::Word(word), true) = (&mut words[place].token, is_name) {
            word.keyword = Keyword::NoKeyword;
        }
    }
    words
}

fn keyword(token: &TokenWithSpan) -> Keyword {
    if let Token::Word(word) = &token.token { word.keyword } else { Keyword::NoKeyword }
}

/// The places of the `words` that follow `AS`. The parser does not say whether an output's alias does.
pub(crate) fn after_as(words: &[TokenWithSpan]) -> BTreeSet<Span> {
    words.windows(2).filter(|pair| keyword(&pair[0]) == Keyword::AS).map(|pair| pair[1].span).collect()
}

/// Whether the `words` end with the arguments of a call, and not with a derived table or the list of `DISTINCT ON`.
fn ends_in_call(words: &[TokenWithSpan]) -> bool {
    use Keyword::*;
    let mut depth = 0;
    let start = words.iter().rposition(|word| {
        depth += i32::from(word.token == Token::RParen) - i32::from(word.token == Token::LParen);
        depth <= 0
    });
    match start.map(|start| words.split_at(start)) {
        Some(([.., name], [open, ..])) if open.token == Token::LParen => {
            matches!(name.token, Token::Word(_)) && !matches!(keyword(name), FROM | JOIN | LATERAL | ON)
        }
        _ => false,
    }
}

/// Rejects the slips among the `words` of a query that the parser passes over, and that leave no trace in its tree.
pub(crate) fn check_slips(words: &[TokenWithSpan], text: &str) -> Result<(), SqlError> {
    use Keyword::*;
    for (place, word) in words.iter().enumerate().skip(1) {
        let (before, after) = (&words[place - 1], &words[place + 1..]);
        let next = |ahead: usize| after.get(ahead).map_or(NoKeyword, keyword);
        let is_slip = match (keyword(word), &word.token) {
            (FILTER, _) => next(1) != WHERE && ends_in_call(&words[..place]),
            (WITH, _) => {
                !matches!(before.token, Token::LParen | Token::SemiColon)
                    && !matches!(next(0), TIME | TIES | ORDINALITY)
            }
            (FETCH, _) => {
                let unit = after.iter().position(|it| matches!(keyword(it), ROW | ROWS | ONLY));
                !matches!(next(0), FIRST | NEXT)
                    || !unit.is_some_and(|unit| matches!(next(unit + 1), ONLY | WITH))
            }
            (NUMERIC | DECIMAL | DEC, _) => {
                matches!(after, [open, _, _, sign, ..] if open.token == Token::LParen && sign.token == Token::Plus && after[2].token == Token::Comma)
            }
            (YEAR | MONTH | DAY | HOUR | MINUTE | SECOND, _) if keyword(before) == INTERVAL => {
                after.first().is_some_and(|it| matches!(it.token, Token::SingleQuotedString(_)))
            }
            (NOT, Token::Word(_)) if next(0) == NULL => match before.token {
                Token::Word(_) => !BEFORE_NOT.contains(&keyword(before)),
                _ => matches!(before.token, Token::RParen | Token::Number(..) | Token::SingleQuotedString(_)),
            },
            (_, Token::LParen) if matches!(after, [star, close, ..] if star.token == Token::Mul && close.token == Token::RParen) => {
                !matches!(&before.token, Token::Word(name) if name.value.eq_ignore_ascii_case("count"))
            }
            _ => false,
        };
        if is_slip {
            return Err(SqlError::new(format!("syntax error at or after {}", word.token)).at(word.span, text));
        }
    }
    Ok(())
}
