//! A statement's text, with its tokens. Parts of it are cut out as they were written, and never printed anew.

use std::ops::Range;

use sqlparser::ast::{Ident, ObjectName};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Location, Span, Token, TokenWithSpan, Tokenizer};

use crate::{Name, SqlError};

/// As deep as the parties let a query nest.
const MAX_DEPTH: usize = 200;

pub(crate) struct Source<'a> {
    pub text: &'a str,
    /// Without spaces and comments.
    pub tokens: Vec<TokenWithSpan>,
    line_starts: Vec<usize>,
}

impl<'a> Source<'a> {
    pub fn new(text: &'a str) -> Result<Source<'a>, SqlError> {
        let tokens = Tokenizer::new(&PostgreSqlDialect {}, text).tokenize_with_location();
        let mut tokens = tokens.map_err(|error| SqlError::from_parser(error.into(), text))?;
        tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
        let line_starts = [0].into_iter().chain(text.match_indices('\n').map(|(at, _)| at + 1)).collect();
        Ok(Source { text, tokens, line_starts })
    }

    /// A parser at the token with this index.
    pub fn parser(&self, index: usize) -> Parser<'static> {
        let parser = Parser::new(&PostgreSqlDialect {}).with_recursion_limit(MAX_DEPTH);
        parser.with_tokens_with_locations(self.tokens[index..].to_vec())
    }

    pub fn error(&self, error: ParserError) -> SqlError {
        SqlError::from_parser(error, self.text)
    }

    /// The byte at a line and a column. The end of the text has no location.
    pub fn offset(&self, at: Location) -> usize {
        let Some(&start) = (at.line as usize).checked_sub(1).and_then(|line| self.line_starts.get(line))
        else {
            return self.text.len();
        };
        let mut characters = self.text[start..].char_indices();
        characters.nth((at.column as usize).saturating_sub(1)).map_or(self.text.len(), |(at, _)| start + at)
    }

    pub fn range(&self, span: Span) -> Range<usize> {
        self.offset(span.start)..self.offset(span.end)
    }

    /// Where the parser's next token begins.
    pub fn next(&self, parser: &Parser<'_>) -> usize {
        self.offset(parser.peek_token_ref().span.start)
    }

    /// The index of the first of these keywords that is in no parentheses, and is no column's name or alias.
    pub fn outermost(&self, keywords: &[Keyword]) -> Option<usize> {
        let mut depth = 0;
        (0..self.tokens.len()).find(|&index| {
            let token = &self.tokens[index].token;
            depth += i32::from(*token == Token::LParen) - i32::from(*token == Token::RParen);
            let is_name = index.checked_sub(1).is_some_and(|before| {
                self.tokens[before].token == Token::Period || self.keyword(before) == Keyword::AS
            });
            depth == 0 && !is_name && keywords.contains(&self.keyword(index))
        })
    }

    pub fn keyword(&self, index: usize) -> Keyword {
        match self.tokens.get(index).map(|token| &token.token) {
            Some(Token::Word(word)) => word.keyword,
            _ => Keyword::NoKeyword,
        }
    }
}

pub(crate) fn fold(ident: &Ident) -> String {
    if ident.quote_style.is_some() { ident.value.clone() } else { ident.value.to_lowercase() }
}

pub(crate) fn name_of(name: &ObjectName) -> Name {
    let mut parts: Vec<String> = name.0.iter().filter_map(|part| part.as_ident().map(fold)).collect();
    let table = parts.pop().unwrap_or_default();
    Name { schema: parts.pop().filter(|schema| !["public", "pg_temp"].contains(&schema.as_str())), table }
}

pub(crate) fn is_a_type(text: &str) -> bool {
    Source::new(text).is_ok_and(|source| {
        let mut parser = source.parser(0);
        parser.parse_data_type().is_ok() && parser.peek_token().token == Token::EOF
    })
}
