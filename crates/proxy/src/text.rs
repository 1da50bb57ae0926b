//! Work on SQL as text, so that what the researcher signs is what they wrote.

use std::ops::Range;

use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::tokenizer::{Location, Token, Tokenizer};

use crate::error::{BAD_QUERY, Error};

/// SQL text, and the place of each token that is not space or a comment.
pub struct Text<'a> {
    pub(crate) text: &'a str,
    tokens: Vec<(Token, Range<usize>)>,
}

/// What the tokens around a parameter say of its type.
#[derive(Clone, Default)]
pub(crate) struct Usage {
    /// The first word of the type that it is cast to, or nothing.
    pub cast: String,
    pub is_array: bool,
    /// Whether it follows LIMIT or OFFSET.
    pub is_row_count: bool,
}

impl<'a> Text<'a> {
    /// Fails if a string, a name or a comment is left open.
    pub fn new(text: &'a str) -> Result<Text<'a>, Error> {
        let tokens = Tokenizer::new(&PostgreSqlDialect {}, text).tokenize_with_location();
        let tokens = tokens.map_err(|error| Error::new(BAD_QUERY, error))?;
        // The tokenizer counts lines and characters, and its places only grow.
        let (mut characters, mut at) = (text.chars(), Location::new(1, 1));
        let mut offset = |place: Location| {
            while at < place
                && let Some(character) = characters.next()
            {
                at = if character == '\n' {
                    Location::new(at.line + 1, 1)
                } else {
                    Location::new(at.line, at.column + 1)
                };
            }
            text.len() - characters.as_str().len()
        };
        let placed =
            tokens.into_iter().map(|token| (token.token, offset(token.span.start)..offset(token.span.end)));
        Ok(Text {
            text,
            tokens: placed.filter(|(token, _)| !matches!(token, Token::Whitespace(_))).collect(),
        })
    }

    /// The statements that are not empty, without their semicolons.
    pub fn statements(&self) -> impl Iterator<Item = &'a str> {
        let statements = self.tokens.split(|(token, _)| *token == Token::SemiColon);
        statements.filter_map(|tokens| Some(&self.text[tokens.first()?.1.start..tokens.last()?.1.end]))
    }

    /// Whether no statement has been begun and not ended.
    pub fn is_finished(&self) -> bool {
        self.tokens.last().is_none_or(|(token, _)| *token == Token::SemiColon)
    }

    /// Token number `index` as a name: folded to lower case unless it is quoted. Empty if it is no word.
    pub fn word(&self, index: usize) -> String {
        match self.tokens.get(index) {
            Some((Token::Word(word), _)) if word.quote_style.is_some() => word.value.clone(),
            Some((Token::Word(word), _)) => word.value.to_lowercase(),
            _ => String::new(),
        }
    }

    /// [`Text::word`] for every token.
    pub fn words(&self) -> Vec<String> {
        (0..self.tokens.len()).map(|index| self.word(index)).collect()
    }

    /// The text from token number `index` on.
    pub fn from(&self, index: usize) -> &'a str {
        self.tokens.get(index).map_or("", |(_, place)| &self.text[place.start..])
    }

    /// The text of the tokens from number `first` up to number `end`.
    pub(crate) fn between(&self, first: usize, end: usize) -> &'a str {
        match self.tokens.get(first..end) {
            Some(tokens @ [(_, first), ..]) => &self.text[first.start..tokens[tokens.len() - 1].1.end],
            _ => "",
        }
    }

    /// The items of the list whose parenthesis is token number `open`, and the number of the token after it.
    pub(crate) fn list(&self, open: usize) -> Option<(Vec<&'a str>, usize)> {
        if self.tokens.get(open)?.0 != Token::LParen {
            return None;
        }
        let (mut items, mut first, mut depth) = (Vec::new(), open + 1, 0);
        for (index, (token, _)) in self.tokens.iter().enumerate().skip(first) {
            match token {
                Token::LParen | Token::LBracket => depth += 1,
                Token::RParen | Token::RBracket if depth > 0 => depth -= 1,
                Token::Comma | Token::RParen if depth == 0 => {
                    items.push(self.between(first, index));
                    first = index + 1;
                    if *token == Token::RParen {
                        return Some((items, first));
                    }
                }
                _ => {}
            }
        }
        None
    }

    /// How `$number` is first used.
    pub(crate) fn usage(&self, number: usize) -> Option<Usage> {
        let wanted = Token::Placeholder(format!("${number}"));
        let at = self.tokens.iter().position(|(token, _)| *token == wanted)?;
        let is = |index: usize, token: Token| self.tokens.get(index).is_some_and(|found| found.0 == token);
        let before = |count: usize| at.checked_sub(count).map(|index| self.word(index)).unwrap_or_default();
        let is_cast = is(at + 1, Token::DoubleColon) || (before(2) == "cast" && self.word(at + 1) == "as");
        Some(Usage {
            cast: if is_cast { self.word(at + 2) } else { String::new() },
            is_array: (is_cast && is(at + 3, Token::LBracket))
                || (matches!(before(2).as_str(), "any" | "all") && is(at - 1, Token::LParen)),
            is_row_count: matches!(before(1).as_str(), "limit" | "offset"),
        })
    }

    /// The highest `n` of any `$n`.
    pub fn parameters(&self) -> usize {
        self.placeholders().map(|(number, _)| number).max().unwrap_or(0)
    }

    /// The text with each `$n` replaced by `literals[n - 1]`.
    pub fn bound(&self, literals: &[String]) -> Result<String, Error> {
        let (mut bound, mut done) = (String::new(), 0);
        for (number, place) in self.placeholders() {
            let literal = number.checked_sub(1).and_then(|index| literals.get(index));
            let literal =
                literal.ok_or_else(|| Error::new(BAD_QUERY, format!("there is no parameter ${number}")))?;
            bound.extend([&self.text[done..place.start], " ", literal, " "]);
            done = place.end;
        }
        Ok(bound + &self.text[done..])
    }

    fn placeholders(&self) -> impl Iterator<Item = (usize, Range<usize>)> {
        self.tokens.iter().filter_map(|(token, place)| match token {
            Token::Placeholder(name) => {
                Some((name.strip_prefix('$')?.parse::<u16>().ok()?.into(), place.clone()))
            }
            _ => None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn strings_and_comments_hide_semicolons_and_parameters() {
        let text = Text::new("SELECT 'é;$1' -- ;$3\n, $2 ; ;\nselect $1-$1;").unwrap();
        assert_eq!(text.statements().collect::<Vec<_>>(), ["SELECT 'é;$1' -- ;$3\n, $2", "select $1-$1"]);
        assert_eq!(text.parameters(), 2);
        let bound = text.bound(&["-1".into(), "'b'".into()]).unwrap();
        assert_eq!(bound, "SELECT 'é;$1' -- ;$3\n,  'b'  ; ;\nselect  -1 - -1 ;");
    }
}
