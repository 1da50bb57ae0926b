//! Work on SQL as text, so that what the researcher signs is what they wrote.

use std::fmt;
use std::ops::Range;

use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Location, Token, Tokenizer};

use crate::error::{BAD_QUERY, Error};

/// A parameter's value, as SQL.
pub(crate) struct Literal {
    pub constant: String,
    /// The type that it is cast to, if one was declared.
    pub ty: Option<String>,
}

impl fmt::Display for Literal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.ty {
            Some(ty) => write!(f, "CAST({} AS {ty})", self.constant),
            None => f.write_str(&self.constant),
        }
    }
}

/// SQL text, and the place of each token that is not space or a comment.
pub struct Text<'a> {
    pub(crate) text: &'a str,
    tokens: Vec<(Token, Range<usize>)>,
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

    /// The words, numbers and strings from token number `index` on, with their commas and without their quotes.
    /// `None` if there is none, or anything else.
    pub(crate) fn list_from(&self, index: usize) -> Option<String> {
        let item = |tokens: &[(Token, Range<usize>)]| match tokens {
            [(Token::Word(word), _)] if word.quote_style.is_none() => Some(word.value.to_lowercase()),
            [(Token::Word(word), _)] => Some(word.value.clone()),
            [(Token::Number(text, _) | Token::SingleQuotedString(text), _)] => Some(text.clone()),
            [(Token::Minus, _), (Token::Number(text, _), _)] => Some(format!("-{text}")),
            _ => None,
        };
        let items = self.tokens.get(index..)?.split(|(token, _)| *token == Token::Comma);
        Some(items.map(item).collect::<Option<Vec<_>>>()?.join(", "))
    }

    /// Whether its meaning depends on which columns a table has, and in what order: by `*` or `NATURAL`.
    pub(crate) fn takes_all_columns(&self) -> bool {
        let is_wildcard = |at: usize| {
            self.tokens[at].0 == Token::Mul
                && (self.word(at + 1) == "from" || matches!(self.tokens.get(at + 1), Some((Token::Comma, _))))
        };
        (0..self.tokens.len()).any(|at| is_wildcard(at) || self.word(at) == "natural")
    }

    /// The highest `n` of any `$n`.
    pub fn parameters(&self) -> usize {
        self.placeholders().map(|(number, _)| number).max().unwrap_or(0)
    }

    /// The text with each `$n` replaced by `literals[n - 1]`.
    pub(crate) fn bound(&self, literals: &[Literal]) -> Result<String, Error> {
        let (mut bound, mut done, is_in_list) = (String::new(), 0, self.select_lists());
        for (number, at) in self.placeholders() {
            let literal = number.checked_sub(1).and_then(|index| literals.get(index));
            let literal =
                literal.ok_or_else(|| Error::new(BAD_QUERY, format!("there is no parameter ${number}")))?;
            // Only a plain constant may follow FETCH FIRST.
            let is_count = at >= 2 && self.is_any_of(at - 2, &[Keyword::FETCH]);
            let sql = if is_count { literal.constant.clone() } else { literal.to_string() };
            let place = &self.tokens[at].1;
            bound.extend([&self.text[done..place.start], " ", &sql, " "]);
            done = place.end;
            // A cast would give the column its type's name, and ORDER BY would prefer that to a table's `date`.
            if let Some(last) = self.end_of_column(at, &is_in_list).filter(|_| literal.ty.is_some()) {
                let end = self.tokens[last].1.end;
                bound.extend([&self.text[done..end], " AS \"?column?\" "]);
                done = end;
            }
        }
        Ok(bound + &self.text[done..])
    }

    /// For each token, whether it stands in the list after a `SELECT`, and in no parentheses within that.
    fn select_lists(&self) -> Vec<bool> {
        let (mut is_in_list, mut outer) = (false, Vec::new());
        let place = |at: usize| {
            let before = is_in_list;
            is_in_list = match self.tokens[at].0 {
                Token::LParen => {
                    outer.push(before);
                    false
                }
                Token::RParen => outer.pop().unwrap_or(false),
                _ => self.is_any_of(at, &[Keyword::SELECT]) || before && !self.ends_select_list(at),
            };
            before
        };
        (0..self.tokens.len()).map(place).collect()
    }

    fn ends_select_list(&self, at: usize) -> bool {
        use Keyword::{EXCEPT, FETCH, FROM, GROUP, HAVING, INTERSECT, LIMIT, OFFSET, ORDER, UNION, WHERE};
        // These come before such a word in IS DISTINCT FROM, WITHIN GROUP and an alias.
        let goes_on = at > 0 && self.is_any_of(at - 1, &[Keyword::DISTINCT, Keyword::WITHIN, Keyword::AS]);
        let clauses = [FROM, WHERE, GROUP, HAVING, ORDER, LIMIT, OFFSET, FETCH, UNION, INTERSECT, EXCEPT];
        !goes_on && self.is_any_of(at, &clauses)
    }

    /// If token number `at` is a whole column with no alias, in any parentheses, the number of its last token.
    fn end_of_column(&self, at: usize, is_in_list: &[bool]) -> Option<usize> {
        let token = |at: usize| self.tokens.get(at).map(|(token, _)| token);
        let (mut before, mut after) = (at.checked_sub(1)?, at + 1);
        while (token(before), token(after)) == (Some(&Token::LParen), Some(&Token::RParen)) {
            (before, after) = (before.checked_sub(1)?, after + 1);
        }
        let begins = matches!(token(before), Some(Token::Comma | Token::RParen))
            || self.is_any_of(before, &[Keyword::SELECT, Keyword::DISTINCT, Keyword::ALL]);
        let ends =
            matches!(token(after), None | Some(Token::Comma | Token::RParen)) || self.ends_select_list(after);
        (is_in_list[before + 1] && begins && ends).then_some(after - 1)
    }

    fn is_any_of(&self, at: usize, keywords: &[Keyword]) -> bool {
        matches!(self.tokens.get(at), Some((Token::Word(word), _)) if keywords.contains(&word.keyword))
    }

    /// The `n` of each `$n`, and the number of its token.
    fn placeholders(&self) -> impl Iterator<Item = (usize, usize)> {
        self.tokens.iter().enumerate().filter_map(|(at, (token, _))| match token {
            Token::Placeholder(name) => Some((name.strip_prefix('$')?.parse::<u16>().ok()?.into(), at)),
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
        let bound = text.bound(&["-1", "'b'"].map(|it| Literal { constant: it.into(), ty: None })).unwrap();
        assert_eq!(bound, "SELECT 'é;$1' -- ;$3\n,  'b'  ; ;\nselect  -1 - -1 ;");
    }
}
