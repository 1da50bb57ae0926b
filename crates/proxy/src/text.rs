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

/// The most items of a list whose types are compared. Each costs a plan.
const MAX_ITEMS: usize = 8;

/// A parameter's value, as SQL.
pub(crate) struct Literal {
    /// `None` is NULL.
    pub value: Option<String>,
    /// The type that it is cast to, if one was declared.
    pub ty: Option<String>,
}

impl Literal {
    fn constant(&self) -> String {
        self.value.as_ref().map_or("NULL".to_owned(), |value| format!("'{}'", value.replace('\'', "''")))
    }
}

impl fmt::Display for Literal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.ty {
            Some(ty) => write!(f, "CAST({} AS {ty})", self.constant()),
            None => f.write_str(&self.constant()),
        }
    }
}

/// Where a token stands within one pair of parentheses, in the order in which PostgreSQL analyses a statement.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Level {
    /// Counts the parts of a set operation. It is 0 in a `WITH`, and where the parentheses hold no query.
    query: usize,
    clause: usize,
    token: usize,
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
        self.statement_places().map(|place| &self.text[place])
    }

    pub(crate) fn statement_places(&self) -> impl DoubleEndedIterator<Item = Range<usize>> {
        let statements = self.tokens.split(|(token, _)| *token == Token::SemiColon);
        statements.filter_map(|tokens| Some(tokens.first()?.1.start..tokens.last()?.1.end))
    }

    /// Whether it begins as a query does.
    pub fn is_query(&self) -> bool {
        !self.tokens.is_empty() && matches!(self.word(0).as_str(), "" | "select" | "with" | "values")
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
        (0..self.tokens.len()).any(|at| {
            is_wildcard(at) || renames(at) || self.is_any_of(at, &[Keyword::NATURAL, Keyword::TABLE])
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

    /// The numbers of the tokens that are `$number`.
    pub(crate) fn places_of(&self, number: usize) -> Vec<usize> {
        self.placeholders().filter(|(other, _)| *other == number).map(|(_, at)| at).collect()
    }

    /// Whether `::` and the same type follow each of these tokens.
    pub(crate) fn have_one_cast(&self, places: &[usize]) -> bool {
        let is_alike = |at: usize| self.word(at + 2) == self.word(places[0] + 2);
        places.iter().all(|&at| self.token(at + 1) == Some(&Token::DoubleColon) && is_alike(at))
    }

    /// The name of the type that token number `at` is cast to, without its length or precision.
    pub(crate) fn cast_of(&self, at: usize) -> Option<String> {
        let (before, after) = self.around(at);
        let is_cast = self.token(after) == Some(&Token::DoubleColon) && !self.is_call(before + 1)
            || self.is_any_of(after, &[Keyword::AS])
                && self.is_any_of(before.saturating_sub(1), &[Keyword::CAST]);
        let goes_on = self.is_any_of(after + 2, &[Keyword::PRECISION, Keyword::VARYING]);
        let words = after + 1..after + 2 + usize::from(goes_on);
        is_cast.then(|| words.map(|it| self.word(it)).collect::<Vec<_>>().join(" "))
    }

    /// The numbers of the tokens before and after token number `at`, beyond any parentheses that hold it alone.
    fn around(&self, at: usize) -> (usize, usize) {
        let (mut before, mut after) = (at.saturating_sub(1), at + 1);
        while (self.token(before), self.token(after)) == (Some(&Token::LParen), Some(&Token::RParen)) {
            (before, after) = (before.saturating_sub(1), after + 1);
        }
        (before, after)
    }

    /// Whether token number `at` opens the arguments of a function.
    fn is_call(&self, at: usize) -> bool {
        use Keyword::{AND, BETWEEN, BY, ELSE, NOT, ON, OR, SELECT, THEN, WHEN, WHERE};
        self.token(at) == Some(&Token::LParen)
            && !self.word(at - 1).is_empty()
            && !self.is_any_of(at - 1, &[AND, BETWEEN, BY, ELSE, NOT, ON, OR, SELECT, THEN, WHEN, WHERE])
    }

    /// Whether token number `at` is the whole count of a `LIMIT`, an `OFFSET` or a `FETCH`.
    pub(crate) fn is_row_count(&self, at: usize) -> bool {
        use Keyword::{FIRST, LIMIT, NEXT, OFFSET};
        let (before, after) = self.around(at);
        self.is_any_of(before, &[LIMIT, OFFSET, FIRST, NEXT])
            && matches!(self.token(after), None | Some(Token::RParen | Token::Word(_)))
    }

    /// Whether `BETWEEN` or `NOT BETWEEN` follows token number `at`.
    pub(crate) fn is_before_between(&self, at: usize) -> bool {
        let after = self.around(at).1;
        self.is_any_of(after + usize::from(self.is_any_of(after, &[Keyword::NOT])), &[Keyword::BETWEEN])
    }

    /// Whether these tokens have the same one before them or after them, as they do in twin expressions.
    pub(crate) fn stand_alike(&self, one: usize, other: usize) -> bool {
        let ((before, after), (also_before, also_after)) = (self.around(one), self.around(other));
        let are_same = |a: usize, b: usize| match self.word(a) {
            word if word.is_empty() => self.token(a) == self.token(b),
            word => word == self.word(b),
        };
        are_same(before, also_before) || are_same(after, also_after)
    }

    /// Of these tokens, the one that PostgreSQL analyses first, after a key by which such tokens sort. `None` if that
    /// cannot be told.
    pub(crate) fn first_analysed(&self, places: &[usize]) -> Option<(Vec<Level>, usize)> {
        use Keyword::*;
        // The clauses of a query, in that order. The windows come last, with their ORDER BY first.
        const CLAUSES: [Keyword; 14] = [
            FROM, SELECT, WHERE, HAVING, ORDER, GROUP, PARTITION, DISTINCT, OFFSET, LIMIT, FETCH, ROWS,
            RANGE, WINDOW,
        ];
        let rank = |keyword: Keyword| CLAUSES.iter().position(|it| *it == keyword).unwrap_or(0);
        // For each open parenthesis or CASE, the levels that lead to it, its own, and where its term began.
        let (mut outer, mut path, mut level, mut term) = (Vec::new(), Vec::new(), Level::default(), 0);
        let mut keys = Vec::new();
        for (at, (token, _)) in self.tokens.iter().enumerate() {
            let before = at.saturating_sub(1);
            let is_name = self.token(before) == Some(&Token::Period) || self.is_any_of(before, &[AS]);
            let keyword = match token {
                Token::Word(word) if !is_name => word.keyword,
                _ => NoKeyword,
            };
            level.token = at;
            match (token, keyword) {
                (Token::LParen, _) | (_, CASE) => {
                    outer.push((path.clone(), level, term));
                    let inside = self.inside(at);
                    let count = |range: &Range<usize>| places.iter().filter(|at| range.contains(at)).count();
                    let first =
                        inside.clone().find(|&it| self.token(it) != Some(&Token::LParen)).unwrap_or(at);
                    // POSITION begins with its second argument.
                    if self.is_any_of(before, &[POSITION]) && count(&inside) > 1 {
                        return None;
                    } else if self.is_any_of(before, &[IN, ANY, SOME, ALL])
                        && self.is_any_of(first, &[SELECT, WITH, VALUES])
                    {
                        // A subquery comes before what is looked for in it. But a second parenthesis may begin a list,
                        // and of a comparison only a part may be looked for.
                        let sought = term..before.saturating_sub(usize::from(!self.is_any_of(before, &[IN])));
                        let is_plain = first == at + 1 && !sought.clone().any(|it| self.is_comparison(it));
                        if !is_plain && count(&sought) > 0 && count(&inside) > 0 {
                            return None;
                        } else if first == at + 1 {
                            level.token = term;
                        }
                    } else if self.is_any_of(before, &[IN]) && self.is_beside_column(inside, places) {
                        return None;
                    } else if self.is_any_of(before, &[ON])
                        && self.is_any_of(before.saturating_sub(1), &[DISTINCT])
                    {
                        level.clause = rank(DISTINCT);
                    }
                    path.push(std::mem::take(&mut level));
                    term = at;
                    if let Some(query) =
                        path.iter_mut().rfind(|it| it.query > 0 && self.is_any_of(before, &[OVER]))
                    {
                        query.clause = CLAUSES.len();
                    }
                }
                (Token::RParen, _) | (_, END) => (path, level, term) = outer.pop().unwrap_or_default(),
                (Token::Comma, _) | (_, AND | OR | ON | WHEN | THEN | ELSE) => term = at,
                (_, SELECT | UNION | INTERSECT | EXCEPT) => {
                    (level.query, level.clause, term) = (level.query + 1, rank(SELECT), at);
                }
                (_, FROM) if level.query == 0 || self.is_any_of(before, &[DISTINCT]) => {}
                (_, ORDER | GROUP | PARTITION) if !self.is_any_of(at + 1, &[BY]) => {}
                (_, ROWS | RANGE) if level.query > 0 || level.clause == 0 || !self.may_end_value(before) => {}
                (_, keyword) if keyword != DISTINCT && CLAUSES.contains(&keyword) => {
                    (level.clause, term) = (rank(keyword), at);
                }
                _ if places.contains(&at) => keys.push(([&path[..], &[level]].concat(), at)),
                _ => {}
            }
        }
        keys.into_iter().min()
    }

    /// How tightly token number `at` binds its operands. 0 if it is no operator.
    fn precedence(&self, at: usize) -> u8 {
        use Keyword::{AND, BETWEEN, DISTINCT, FROM, ILIKE, IN, IS, LIKE, NOT, OR};
        let is_list = |at: usize| self.is_any_of(at, &[BETWEEN, IN, LIKE, ILIKE]);
        match self.token(at) {
            Some(Token::Caret) => 9,
            Some(Token::Mul | Token::Div | Token::Mod) => 8,
            Some(Token::Plus | Token::Minus) => 7,
            Some(Token::StringConcat | Token::Tilde | Token::Ampersand | Token::Pipe) => 6,
            _ if is_list(at) || self.is_any_of(at, &[NOT]) && is_list(at + 1) => 5,
            _ if self.is_any_of(at, &[IS]) => 3,
            _ if self.is_any_of(at, &[FROM]) && self.is_any_of(at.saturating_sub(1), &[DISTINCT]) => 3,
            Some(_) if self.is_comparison(at) => 4,
            _ if self.is_any_of(at, &[NOT]) => 2,
            _ => self.is_any_of(at, &[AND, OR]).into(),
        }
    }

    /// The tokens that PostgreSQL analyses after token number `at`, but before it gives that a type: the other operand
    /// of its operator, or the rest of its list.
    pub(crate) fn before_typing(&self, at: usize) -> Range<usize> {
        use Keyword::*;
        let (before, after) = self.around(at);
        let (left, right) = (self.precedence(before), self.precedence(after));
        let is_item = matches!(self.token(before), Some(Token::LParen | Token::LBracket | Token::Comma))
            || self.is_any_of(before, &[SELECT, THEN, ELSE, VALUES]);
        let is_argument = self.is_call(before + 1) && !self.is_any_of(before, &[VALUES, IN]) && left == 0;
        if self.cast_of(at).is_some() || is_argument || right <= left && !is_item {
            return after..after;
        }
        // A column of the answer that still has no type after WHERE and HAVING is a text.
        let is_column = right == 0 && self.select_lists()[at];
        // An operator may have several words.
        let is_of_operator =
            |it: &usize| self.is_any_of(*it, &[IS, NOT, DISTINCT, FROM, IN, BETWEEN, LIKE, ILIKE]);
        let words = (after..self.tokens.len()).take_while(is_of_operator).count().max(1);
        let (start, mut depth) = (if right > 0 { after + words } else { after }, 0);
        let ends = |it: &usize| {
            let token = &self.tokens[*it].0;
            depth +=
                i32::from(matches!(token, Token::LParen | Token::LBracket) || self.is_any_of(*it, &[CASE]));
            depth -=
                i32::from(matches!(token, Token::RParen | Token::RBracket) || self.is_any_of(*it, &[END]));
            let ends_operand = *token == Token::Comma
                || self.is_any_of(*it, &[WHEN, THEN, ELSE, ON, JOIN])
                || (1..=right).contains(&self.precedence(*it));
            let ends_list =
                self.ends_select_list(*it) && !(is_column && self.is_any_of(*it, &[FROM, WHERE, HAVING]));
            depth < 0 || depth == 0 && (ends_list || right > 0 && ends_operand)
        };
        start..(start..self.tokens.len()).find(ends).unwrap_or(self.tokens.len())
    }

    /// Whether token number `at` is the whole of an operator's right operand, and `left` that of its left one.
    pub(crate) fn is_opposite(&self, left: usize, at: usize) -> bool {
        let (before, after) = self.around(at);
        self.precedence(self.around(left).1) > 0 && self.before_typing(left) == (before + 1..after)
    }

    /// Whether token number `at` stands where a value of any type will do, so that it gets none.
    pub(crate) fn takes_any_type(&self, at: usize) -> bool {
        let (before, after) = self.around(at);
        let null_at = after + 1 + usize::from(self.is_any_of(after + 1, &[Keyword::NOT]));
        let is_tested = self.is_any_of(after, &[Keyword::IS]) && self.is_any_of(null_at, &[Keyword::NULL]);
        let is_concatenated = || {
            let calls = (1..at).filter(|&it| self.word(it - 1) == "concat");
            calls.flat_map(|it| self.items(it)).any(|item| item == (before + 1..after))
        };
        match self.function_of(at).as_str() {
            "count" | "concat" => true,
            "" => is_tested && self.precedence(before) < 3 || is_concatenated(),
            _ => false,
        }
    }

    /// The numbers of the tokens of each item of the list that token number `at` opens.
    fn items(&self, at: usize) -> Vec<Range<usize>> {
        let (list, mut depth) = (self.inside(at), 0);
        let ends = |it: &usize| {
            depth += i32::from(self.tokens[*it].0 == Token::LParen)
                - i32::from(self.tokens[*it].0 == Token::RParen);
            depth == 0 && self.tokens[*it].0 == Token::Comma
        };
        let mut start = list.start;
        let item = |end: usize| std::mem::replace(&mut start, end + 1)..end;
        list.clone().filter(ends).chain([list.end]).map(item).filter(|item| !item.is_empty()).collect()
    }

    /// If token number `at` is looked for in a list whose items PostgreSQL compares one by one, as it does columns, the
    /// text with each of those in the place of the list.
    pub(crate) fn with_each_item(&self, at: usize) -> Vec<String> {
        let (before, after) = self.around(at);
        let open = after + 1 + usize::from(self.is_any_of(after, &[Keyword::NOT]));
        let is_sought = self.is_any_of(open - 1, &[Keyword::IN]) && self.precedence(before) < 5;
        if !is_sought || !self.function_of(at).is_empty() || self.token(open) != Some(&Token::LParen) {
            return Vec::new();
        }
        let items = self.items(open);
        let constants = items.iter().filter(|item| (*item).clone().all(|it| self.word(it).is_empty()));
        if items.len() < 2
            || constants.count() > 1
            || self.is_any_of(open + 1, &[Keyword::SELECT, Keyword::WITH, Keyword::VALUES])
        {
            return Vec::new();
        }
        let (start, end) = (self.tokens[open].1.end, self.tokens[self.inside(open).end].1.start);
        let alone = |item: &Range<usize>| {
            let item = self.tokens[item.start].1.start..self.tokens[item.end - 1].1.end;
            [&self.text[..start], &self.text[item], &self.text[end..]].concat()
        };
        items.iter().take(MAX_ITEMS).map(alone).collect()
    }

    /// The numbers of the tokens in the parentheses that token number `at` opens, if it does.
    fn inside(&self, at: usize) -> Range<usize> {
        let mut depth = 0;
        let closes = |it: &usize| {
            depth += i32::from(self.tokens[*it].0 == Token::LParen)
                - i32::from(self.tokens[*it].0 == Token::RParen);
            depth == 0
        };
        at + 1..(at..self.tokens.len()).find(closes).unwrap_or(at)
    }

    /// If token number `at` cannot end a value, a `range` after it is a column, and begins no frame.
    fn may_end_value(&self, at: usize) -> bool {
        use Keyword::{AND, BETWEEN, BY, FROM, NOT, OR};
        match self.tokens[at].0 {
            Token::Word(_) => !self.is_any_of(at, &[AND, BETWEEN, BY, FROM, NOT, OR]),
            Token::RParen | Token::Number(..) | Token::SingleQuotedString(_) | Token::Placeholder(_) => true,
            _ => false,
        }
    }

    fn is_comparison(&self, at: usize) -> bool {
        use Token::{Eq, Gt, GtEq, Lt, LtEq, Neq};
        matches!(self.tokens[at].0, Eq | Neq | Lt | LtEq | Gt | GtEq) || self.is_any_of(at, &[Keyword::IS])
    }

    /// Whether one of these places is a whole item of this `IN` list, and another item may be a column. PostgreSQL then
    /// finds no type for the whole list, as the planner does.
    fn is_beside_column(&self, mut list: Range<usize>, places: &[usize]) -> bool {
        let is_item = |at: usize| {
            let (before, after) = self.around(at);
            let is_edge = |it: usize| !list.contains(&it) || self.token(it) == Some(&Token::Comma);
            list.contains(&at) && is_edge(before) && is_edge(after)
        };
        places.iter().any(|&at| is_item(at)) && list.any(|at| !self.word(at).is_empty())
    }

    /// The name of the function that is given token number `at` and nothing else. Empty if there is none.
    pub(crate) fn function_of(&self, at: usize) -> String {
        let before = self.around(at).0;
        if self.is_call(before + 1) { self.word(before) } else { String::new() }
    }

    /// Whether it has this name before a parenthesis.
    pub(crate) fn calls(&self, function: &str) -> bool {
        (1..self.tokens.len()).any(|at| self.tokens[at].0 == Token::LParen && self.word(at - 1) == function)
    }

    /// The text with each `$n` replaced by `literals[n - 1]`. An exception is a token's number, and other SQL for it.
    pub(crate) fn bound(&self, literals: &[Literal], exceptions: &[(usize, &str)]) -> Result<String, Error> {
        let (mut bound, mut done, is_in_list) = (String::new(), 0, self.select_lists());
        for (number, at) in self.placeholders() {
            let literal = number.checked_sub(1).and_then(|index| literals.get(index));
            let literal =
                literal.ok_or_else(|| Error::new(BAD_QUERY, format!("there is no parameter ${number}")))?;
            // Only a plain constant may follow FETCH FIRST.
            let is_count = at >= 2 && self.is_any_of(at - 2, &[Keyword::FETCH]);
            let sql = match exceptions.iter().find(|(place, _)| *place == at) {
                Some(&(_, sql)) => sql.to_owned(),
                _ if is_count => literal.constant(),
                _ => literal.to_string(),
            };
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
        // These come before such a word in IS DISTINCT FROM, WITHIN GROUP, an alias and a column's name.
        let goes_on = at > 0
            && (self.is_any_of(at - 1, &[Keyword::DISTINCT, Keyword::WITHIN, Keyword::AS])
                || self.token(at - 1) == Some(&Token::Period));
        let clauses = [FROM, WHERE, GROUP, HAVING, ORDER, LIMIT, OFFSET, FETCH, UNION, INTERSECT, EXCEPT];
        !goes_on && self.is_any_of(at, &clauses)
    }

    /// If token number `at` is a whole column with no alias, in any parentheses, the number of its last token.
    fn end_of_column(&self, at: usize, is_in_list: &[bool]) -> Option<usize> {
        let token = |at: usize| self.token(at);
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

    fn token(&self, at: usize) -> Option<&Token> {
        self.tokens.get(at).map(|(token, _)| token)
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
        let bound =
            text.bound(&["-1", "b"].map(|it| Literal { value: Some(it.into()), ty: None }), &[]).unwrap();
        assert_eq!(bound, "SELECT 'é;$1' -- ;$3\n,  'b'  ; ;\nselect  '-1' - '-1' ;");
    }
}
