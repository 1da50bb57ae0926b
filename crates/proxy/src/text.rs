//! Work on SQL as text, so that what the researcher signs is what they wrote.

use std::fmt;
use std::ops::Range;

use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Location, Token, Tokenizer};

use crate::error::{BAD_QUERY, Error};

/// What may come between a table and a parenthesis, and is no alias.
const AFTER_TABLE: [Keyword; 11] = {
    use Keyword::*;
    [AND, EXCEPT, HAVING, INTERSECT, JOIN, LIMIT, ON, OR, UNION, USING, WHERE]
};

/// A parameter's value, as SQL.
#[derive(Clone)]
pub(crate) struct Literal {
    pub constant: String,
    /// The type that it is cast to.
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

/// Whether a statement asks for a model of the next one's rows.
pub(crate) fn is_fit(statement: &str) -> bool {
    statement.split_whitespace().next().is_some_and(|word| word.eq_ignore_ascii_case("fit"))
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
        self.statement_places().map(|place| &self.text[place])
    }

    pub(crate) fn statement_places(&self) -> impl DoubleEndedIterator<Item = Range<usize>> {
        let statements = self.tokens.split(|(token, _)| *token == Token::SemiColon);
        statements.filter_map(|tokens| Some(tokens.first()?.1.start..tokens.last()?.1.end))
    }

    /// The same statements, but a `FIT` is one with the query of its rows.
    pub fn statements_with_models(&self) -> Vec<&'a str> {
        let mut places = Vec::<Range<usize>>::new();
        let mut is_model = false;
        for place in self.statement_places() {
            let follows_model = std::mem::replace(&mut is_model, is_fit(&self.text[place.clone()]));
            match places.last_mut().filter(|_| follows_model) {
                Some(model) => model.end = place.end,
                None => places.push(place),
            }
        }
        places.into_iter().map(|place| &self.text[place]).collect()
    }

    /// Whether it begins as a query does.
    pub fn is_query(&self) -> bool {
        !self.tokens.is_empty() && matches!(self.word(0).as_str(), "" | "select" | "with" | "values")
    }

    /// Whether no statement has been begun and not ended. A `FIT` ends with its query.
    pub fn is_finished(&self) -> bool {
        self.tokens.last().is_none_or(|(token, _)| *token == Token::SemiColon)
            && !self.statements().last().is_some_and(is_fit)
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

    pub(crate) fn token_count(&self) -> usize {
        self.tokens.len()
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

    /// Whether its meaning may depend on which columns `table` has, and in what order: by `*`, `NATURAL`, `TABLE`, or
    /// an alias that names the columns by their places.
    pub(crate) fn takes_all_columns(&self, table: &str) -> bool {
        let is_wildcard = |at: usize| {
            self.tokens[at].0 == Token::Mul
                && (self.word(at + 1) == "from"
                    || self.token(at + 1) == Some(&Token::Comma)
                    || at > 0 && self.tokens[at - 1].0 == Token::Period)
        };
        // A join in parentheses may have such an alias too.
        let renames = |at: usize| {
            let alias = at + 1 + usize::from(self.is_any_of(at + 1, &[Keyword::AS]));
            (self.word(at) == table || self.tokens[at].0 == Token::RParen && self.closes_join(at))
                && !self.word(alias).is_empty()
                && !self.is_any_of(alias, &AFTER_TABLE)
                && self.token(alias + 1) == Some(&Token::LParen)
        };
        // A saved table's definition has `AS TABLE (` or `AS TABLE WITH`.
        let is_table_query = |at: usize| {
            self.is_any_of(at, &[Keyword::TABLE])
                && self.token(at + 1) != Some(&Token::LParen)
                && !self.is_any_of(at + 1, &[Keyword::WITH])
        };
        (0..self.tokens.len()).any(|at| {
            is_wildcard(at) || renames(at) || is_table_query(at) || self.is_any_of(at, &[Keyword::NATURAL])
        })
    }

    /// Whether the parentheses that end at token number `at` hold a join, and no query.
    fn closes_join(&self, at: usize) -> bool {
        let (mut depth, mut has_join) = (0, false);
        for inner in (0..at).rev() {
            match self.tokens[inner].0 {
                Token::RParen => depth += 1,
                Token::LParen if depth == 0 => break,
                Token::LParen => depth -= 1,
                _ if depth == 0 && self.is_any_of(inner, &[Keyword::SELECT]) => return false,
                _ => has_join |= self.is_any_of(inner, &[Keyword::JOIN]),
            }
        }
        has_join
    }

    /// The highest `n` of any `$n`.
    pub fn parameters(&self) -> usize {
        self.placeholders().map(|(number, _)| number).max().unwrap_or(0)
    }

    /// The text of the tokens with these numbers.
    pub(crate) fn between(&self, tokens: Range<usize>) -> &'a str {
        let tokens = &self.tokens[tokens];
        tokens.first().zip(tokens.last()).map_or("", |(first, last)| &self.text[first.1.start..last.1.end])
    }

    /// If token number `at` opens parentheses: the items in them, and the number of the token after them.
    pub(crate) fn list(&self, at: usize) -> Option<(Vec<&'a str>, usize)> {
        self.token(at).filter(|token| **token == Token::LParen)?;
        let (mut items, mut start, mut depth) = (Vec::new(), at + 1, 0);
        for end in at + 1.. {
            match self.token(end)? {
                token @ (Token::Comma | Token::RParen) if depth == 0 => {
                    items.push(self.between(std::mem::replace(&mut start, end + 1)..end));
                    if *token == Token::RParen {
                        break;
                    }
                }
                Token::LParen | Token::LBracket => depth += 1,
                Token::RParen | Token::RBracket => depth -= 1,
                _ => {}
            }
        }
        Some((items, start))
    }

    /// The number of the token that holds a view's own name, if its name begins at token number `at`.
    pub(crate) fn after_schema(&self, at: usize) -> usize {
        let has_schema = self.word(at) == "public" && self.token(at + 1) == Some(&Token::Period);
        if has_schema { at + 2 } else { at }
    }

    /// Whether a name without quotes has a capital letter outside ASCII, which the planner refuses.
    pub(crate) fn has_foreign_capital(&self) -> bool {
        self.tokens.iter().any(|(token, _)| {
            matches!(token, Token::Word(word) if word.quote_style.is_none() && word.value.to_lowercase() != word.value.to_ascii_lowercase())
        })
    }

    /// Whether it has this name with no schema before it.
    pub(crate) fn has_bare(&self, name: &str) -> bool {
        (0..self.tokens.len()).any(|at| self.word(at) == name && (at < 2 || self.after_schema(at - 2) != at))
    }

    /// The numbers of the tokens that are this name, with no dot on either side.
    pub(crate) fn alone(&self, name: &str) -> impl Iterator<Item = usize> {
        let is_dot = |at| self.token(at) == Some(&Token::Period);
        (1..self.tokens.len()).filter(move |&at| self.word(at) == name && !is_dot(at - 1) && !is_dot(at + 1))
    }

    /// The place of each `DATE '...'`.
    pub(crate) fn date_literals(&self) -> impl DoubleEndedIterator<Item = Range<usize>> {
        let is_one = |&at: &usize| {
            self.is_any_of(at, &[Keyword::DATE])
                && matches!(self.token(at + 1), Some(Token::SingleQuotedString(_)))
        };
        (0..self.tokens.len()).filter(is_one).map(|at| self.tokens[at].1.start..self.tokens[at + 1].1.end)
    }

    /// The places of `CURRENT_DATE`.
    pub(crate) fn current_dates(&self) -> impl DoubleEndedIterator<Item = Range<usize>> {
        self.current_date_tokens().map(|at| self.tokens[at].1.clone())
    }

    /// Where each column ends that has no alias, and so has the name of its `CURRENT_DATE`.
    pub(crate) fn ends_of_date_columns(&self) -> Vec<usize> {
        let is_in_list = self.select_lists();
        let lasts =
            self.current_date_tokens().filter_map(|at| self.end_of_column(self.with_casts(at), &is_in_list));
        lasts.map(|last| self.tokens[last].1.end).collect()
    }

    /// Token number `at`, with the parentheses and casts around it.
    fn with_casts(&self, at: usize) -> Range<usize> {
        let after_type = |at: usize| {
            use Keyword::{TIME, VARYING, WITH, WITHOUT};
            let mut end = at + 1;
            loop {
                end = match self.list(end) {
                    Some((_, end)) => end,
                    None if self.token(end) == Some(&Token::Period) => end + 2,
                    None if self.is_any_of(end, &[VARYING]) => end + 1,
                    None if self.is_any_of(end, &[WITH, WITHOUT]) && self.is_any_of(end + 1, &[TIME]) => {
                        end + 3
                    }
                    None => return end.min(self.tokens.len()),
                };
            }
        };
        let (mut start, mut end) = (at, at + 1);
        loop {
            let is_enclosed = start > 0 && self.tokens[start - 1].0 == Token::LParen;
            (start, end) = match self.token(end) {
                Some(Token::DoubleColon) => (start, after_type(end + 1)),
                Some(Token::RParen) if is_enclosed => (start - 1, end + 1),
                _ if is_enclosed && start > 1 && self.is_any_of(end, &[Keyword::AS]) => {
                    (start - 2, self.tokens.len().min(after_type(end + 1) + 1))
                }
                _ => return start..end,
            };
        }
    }

    /// After AS or a dot, it is a name.
    fn current_date_tokens(&self) -> impl DoubleEndedIterator<Item = usize> {
        let is_name =
            |at: usize| self.is_any_of(at - 1, &[Keyword::AS]) || self.token(at - 1) == Some(&Token::Period);
        (1..self.tokens.len()).filter(move |&at| self.is_any_of(at, &[Keyword::CURRENT_DATE]) && !is_name(at))
    }

    /// The text with spaces for the schema before each view's name, unless a CTE or an alias may have that name too.
    /// `is_view` is asked of a schema and a name.
    pub(crate) fn without_schema(&self, is_view: impl Fn(&str, &str) -> bool) -> String {
        let (mut text, words) = (self.text.to_owned(), self.words());
        let opens = |at| {
            self.token(at) == Some(&Token::LParen)
                || self.is_any_of(at, &[Keyword::NOT, Keyword::MATERIALIZED])
        };
        let defined: Vec<&String> = (0..words.len())
            .filter(|at| opens(at + 1) || self.word(at + 1) == "as" && opens(at + 2))
            .map(|at| &words[at])
            .collect();
        let may_be_alias = |at: usize| {
            matches!(self.token(at - 1), Some(Token::Word(_) | Token::RParen))
                && !self.is_any_of(at - 1, &[Keyword::SELECT, Keyword::FROM, Keyword::JOIN, Keyword::WHERE])
        };
        for at in (0..words.len().saturating_sub(2)).filter(|&at| self.token(at + 1) == Some(&Token::Period))
        {
            let (name, has_column) = (&words[at + 2], self.token(at + 3) == Some(&Token::Period));
            let is_ambiguous = || defined.contains(&name) || has_column && self.alone(name).any(may_be_alias);
            if is_view(&words[at], name) && !is_ambiguous() {
                let schema = self.tokens[at].1.start..self.tokens[at + 2].1.start;
                text.replace_range(schema.clone(), &" ".repeat(schema.len()));
            }
        }
        text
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
            if let Some(last) = self.end_of_column(at..at + 1, &is_in_list).filter(|_| literal.ty.is_some()) {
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
        // These come before such a word in IS DISTINCT FROM, WITHIN GROUP, an alias and a column's name.
        let goes_on = at > 0
            && (self.is_any_of(at - 1, &[Keyword::DISTINCT, Keyword::WITHIN, Keyword::AS])
                || self.token(at - 1) == Some(&Token::Period));
        let clauses = [FROM, WHERE, GROUP, HAVING, ORDER, LIMIT, OFFSET, FETCH, UNION, INTERSECT, EXCEPT];
        !goes_on && self.is_any_of(at, &clauses)
    }

    /// If these tokens are a whole column with no alias, in any parentheses, the number of its last token.
    fn end_of_column(&self, tokens: Range<usize>, is_in_list: &[bool]) -> Option<usize> {
        let token = |at: usize| self.token(at);
        let (mut before, mut after) = (tokens.start.checked_sub(1)?, tokens.end);
        while (token(before), token(after)) == (Some(&Token::LParen), Some(&Token::RParen)) {
            (before, after) = (before.checked_sub(1)?, after + 1);
        }
        let begins = matches!(token(before), Some(Token::Comma | Token::RParen))
            || self.is_any_of(before, &[Keyword::SELECT, Keyword::DISTINCT, Keyword::ALL]);
        let ends = matches!(token(after), None | Some(Token::Comma | Token::RParen | Token::SemiColon))
            || self.ends_select_list(after);
        (is_in_list[before + 1] && begins && ends).then_some(after - 1)
    }

    fn token(&self, at: usize) -> Option<&Token> {
        self.tokens.get(at).map(|(token, _)| token)
    }

    pub(crate) fn is_any_of(&self, at: usize, keywords: &[Keyword]) -> bool {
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
        let bound = text.bound(&["'-1'", "'b'"].map(|it| Literal { constant: it.into(), ty: None })).unwrap();
        assert_eq!(bound, "SELECT 'é;$1' -- ;$3\n,  'b'  ; ;\nselect  '-1' - '-1' ;");
    }
}
