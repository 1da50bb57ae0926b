//! Reads a statement word by word.

use crate::error::{BAD_QUERY, Error, NOT_SUPPORTED};
use crate::text::Text;

/// A statement, and how much of it has been read.
pub struct Words<'t, 'a> {
    pub text: &'t Text<'a>,
    pub at: usize,
}

impl<'a> Words<'_, 'a> {
    pub fn take(&mut self, words: &[&str]) -> bool {
        let are_next = words.iter().zip(self.at..).all(|(word, at)| self.text.word(at) == *word);
        self.at += if are_next { words.len() } else { 0 };
        are_next
    }

    pub fn take_sign(&mut self, sign: char) -> bool {
        let is_next = self.rest().starts_with(sign);
        self.at += usize::from(is_next);
        is_next
    }

    pub fn word(&mut self) -> Result<String, Error> {
        self.at += 1;
        let word = Some(self.text.word(self.at - 1)).filter(|word| !word.is_empty());
        word.ok_or_else(|| Error::new(BAD_QUERY, "syntax error: a name is missing"))
    }

    /// A name, which is a reserved word only in quotes.
    pub fn unreserved(&mut self) -> Result<String, Error> {
        let (is_quoted, name) = (self.rest().starts_with('"'), self.word()?);
        if !is_quoted && trefoil_sql::is_reserved(&name) {
            return Err(Error::new(BAD_QUERY, format!("syntax error: {name} is a reserved word"))
                .with_hint("put a name like this in double quotes"));
        }
        Ok(name)
    }

    /// That of a table or a view, without its schema.
    pub fn name(&mut self) -> Result<String, Error> {
        let own = self.text.after_schema(self.at);
        let name = if std::mem::replace(&mut self.at, own) < own { self.word()? } else { self.unreserved()? };
        if self.rest().starts_with('.') && crate::catalog::is_temporary_schema(&name) {
            return Err(Error::new(NOT_SUPPORTED, format!("only a query may name the schema {name}"))
                .with_hint("write the name alone, which means the temporary table if there is one"));
        } else if self.rest().starts_with('.') {
            return Err(Error::new(NOT_SUPPORTED, format!("there is no schema {name}, but only public")));
        }
        Ok(name)
    }

    pub fn rest(&self) -> &'a str {
        self.text.from(self.at)
    }

    pub fn list(&mut self) -> Option<Vec<&'a str>> {
        let items;
        (items, self.at) = self.text.list(self.at)?;
        Some(items)
    }

    /// Words that are left may be the next statement, after a missing semicolon.
    pub fn finish(&self) -> Result<(), Error> {
        match self.rest().lines().next() {
            Some(rest) => Err(Error::new(BAD_QUERY, format!("syntax error at `{rest}`"))),
            None => Ok(()),
        }
    }

    /// What follows `ANALYZE`.
    pub fn analyzed(&mut self) -> Result<(), Error> {
        _ = self.list().is_some() || self.take(&["verbose"]);
        while !self.rest().is_empty() {
            self.word()?;
            self.list();
            if !self.take_sign('.') && !self.take_sign(',') {
                break;
            }
        }
        self.finish()
    }
}
