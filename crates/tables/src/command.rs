//! Reads the statements that make, change and drop tables.

use std::ops::Range;

use sqlparser::keywords::Keyword::{self, *};
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::Token;

use crate::source::{Source, fold, name_of};
use crate::{Name, SqlError, error};

/// A statement about tables.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Command {
    Create {
        name: Name,
        is_temporary: bool,
        if_not_exists: bool,
        content: Content,
    },
    /// With no `columns`, the rows fill the first ones.
    Insert {
        name: Name,
        columns: Vec<String>,
        rows: Rows,
    },
    /// Each is a condition on the table under its `alias`. With no `assignments`, it is DELETE.
    Rewrite {
        name: Name,
        alias: String,
        assignments: Vec<(String, String)>,
        condition: Option<String>,
    },
    Truncate(Vec<Name>),
    Drop {
        names: Vec<Name>,
        if_exists: bool,
    },
    /// Makes the table anew on the newest snapshot.
    Refresh(Name),
    /// GRANT or REVOKE.
    Share {
        name: Name,
        readers: Vec<String>,
        is_granted: bool,
    },
    /// ANALYZE and its like, with the command's tag. There is nothing for them to do.
    Ignored(&'static str),
}

/// What a new table has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Content {
    /// No rows. Each column has a name, a type, and perhaps a default.
    Columns(Vec<(String, String, Option<String>)>),
    /// The first of the query's columns take the `names`.
    Query { names: Vec<String>, query: String, has_rows: bool },
}

/// What is inserted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Rows {
    /// A query's text. It has spaces for the rest of its statement, so places in the two are the same.
    Query(String),
    /// The text of each value, or `None` for DEFAULT.
    Values(Vec<Vec<Option<String>>>),
}

/// The places of the statements in a script that are not empty, without their semicolons.
pub fn statements(script: &str) -> Result<Vec<Range<usize>>, SqlError> {
    let source = Source::new(script)?;
    let each = source.tokens.split(|token| token.token == Token::SemiColon);
    Ok(each
        .filter_map(|tokens| Some(source.range(tokens.first()?.span.union(&tokens.last()?.span))))
        .collect())
}

impl Command {
    /// Reads one statement, which has no semicolon at its end. It is `None` if that is not about tables.
    pub fn parse(statement: &str) -> Result<Option<Command>, SqlError> {
        // A lineage must mean the same on any later day.
        let dated = trefoil_sql::Dated::today(statement);
        let source = Source::new(&dated.text)?;
        let start = match source.keyword(0) {
            SELECT | WITH => source.outermost(&[INSERT, INTO]),
            _ => Some(0),
        };
        let Some(start) = start else { return Ok(None) };
        let mut reader = Reader { source: &source, parser: source.parser(start), start: 0 };
        reader.start = source.next(&reader.parser);
        reader.command().map_err(|error| match error {
            ReadError::Syntax(error) => source.error(error),
            ReadError::Unsupported(what) => crate::error(format!("{what} is not supported")),
        })
    }

    /// The tables that it changes.
    pub fn targets(&self) -> &[Name] {
        match self {
            Command::Create { name, .. }
            | Command::Insert { name, .. }
            | Command::Rewrite { name, .. }
            | Command::Share { name, .. }
            | Command::Refresh(name) => std::slice::from_ref(name),
            Command::Truncate(names) | Command::Drop { names, .. } => names,
            Command::Ignored(_) => &[],
        }
    }

    /// The query that gives its rows.
    pub fn query_mut(&mut self) -> Option<&mut String> {
        match self {
            Command::Create { content: Content::Query { query, .. }, .. }
            | Command::Insert { rows: Rows::Query(query), .. } => Some(query),
            _ => None,
        }
    }

    /// The tables that its queries and expressions read.
    pub fn tables_read(&self) -> Result<Vec<Name>, SqlError> {
        let expressions: Vec<&String> = match self {
            Command::Create { content: Content::Query { query, .. }, .. }
            | Command::Insert { rows: Rows::Query(query), .. } => return crate::tables_read(query),
            Command::Insert { rows: Rows::Values(rows), .. } => rows.iter().flatten().flatten().collect(),
            Command::Rewrite { assignments, condition, .. } => {
                assignments.iter().map(|(_, value)| value).chain(condition).collect()
            }
            _ => return Ok(Vec::new()),
        };
        let listed: String = expressions.into_iter().map(|value| format!(", {value}\n")).collect();
        crate::tables_read(&format!("SELECT 1{listed}")).map_err(|failure| error(failure.message))
    }

    /// What PostgreSQL answers it with. The number of rows is secret, and is given as 0.
    pub fn tag(&self) -> &'static str {
        match self {
            Command::Create { content: Content::Query { .. }, .. } => "CREATE TABLE AS",
            Command::Create { .. } => "CREATE TABLE",
            Command::Insert { .. } => "INSERT 0 0",
            Command::Rewrite { assignments, .. } if assignments.is_empty() => "DELETE 0",
            Command::Rewrite { .. } => "UPDATE 0",
            Command::Truncate(_) => "TRUNCATE TABLE",
            Command::Drop { .. } => "DROP TABLE",
            Command::Refresh(_) => "REFRESH TABLE",
            Command::Share { is_granted: true, .. } => "GRANT",
            Command::Share { .. } => "REVOKE",
            Command::Ignored(tag) => tag,
        }
    }
}

enum ReadError {
    Syntax(ParserError),
    Unsupported(&'static str),
}

impl From<ParserError> for ReadError {
    fn from(error: ParserError) -> ReadError {
        ReadError::Syntax(error)
    }
}

type Read<T> = Result<T, ReadError>;

struct Reader<'a> {
    source: &'a Source<'a>,
    parser: Parser<'static>,
    /// Where the verb is. A WITH clause, or a select list, may come before it.
    start: usize,
}

impl Reader<'_> {
    fn command(&mut self) -> Read<Option<Command>> {
        let verbs =
            [CREATE, INTO, INSERT, DELETE, UPDATE, TRUNCATE, DROP, REFRESH, GRANT, REVOKE, ANALYZE, VACUUM];
        let command = match self.parser.parse_one_of_keywords(&verbs) {
            Some(CREATE) => return self.create(),
            Some(INTO) => return self.select_into().map(Some),
            Some(INSERT) => return self.insert().map(Some),
            Some(ANALYZE) => return Ok(Some(Command::Ignored("ANALYZE"))),
            Some(VACUUM) => return Ok(Some(Command::Ignored("VACUUM"))),
            Some(DROP) if self.has(INDEX) => return Ok(Some(Command::Ignored("DROP INDEX"))),
            Some(DROP) if self.has(TABLE) => {
                let (if_exists, names) = (self.parser.parse_keywords(&[IF, EXISTS]), self.names()?);
                _ = self.parser.parse_one_of_keywords(&[CASCADE, RESTRICT]);
                Command::Drop { names, if_exists }
            }
            Some(DELETE) => self.delete()?,
            Some(UPDATE) => self.update()?,
            Some(TRUNCATE) => {
                self.has(TABLE);
                Command::Truncate(self.names()?)
            }
            Some(REFRESH) => {
                self.parser.expect_keyword_is(TABLE)?;
                Command::Refresh(self.name()?)
            }
            Some(verb @ (GRANT | REVOKE)) => self.share(verb == GRANT)?,
            _ => return Ok(None),
        };
        self.end().map(|()| Some(command))
    }

    fn create(&mut self) -> Read<Option<Command>> {
        _ = self.parser.parse_one_of_keywords(&[GLOBAL, LOCAL]);
        let is_temporary = self.persistence();
        match self.parser.parse_one_of_keywords(&[TABLE, INDEX, UNIQUE, SCHEMA]) {
            Some(TABLE) => {}
            Some(SCHEMA) => return Ok(Some(Command::Ignored("CREATE SCHEMA"))),
            Some(_) => return Ok(Some(Command::Ignored("CREATE INDEX"))),
            None => return Ok(None),
        }
        let (if_not_exists, name) = (self.parser.parse_keywords(&[IF, NOT, EXISTS]), self.name()?);
        let has_types = self.is_at(0, &Token::LParen)
            && ![Token::Comma, Token::RParen].iter().any(|it| self.is_at(2, it));
        let content = if has_types { self.column_definitions()? } else { self.as_query()? };
        Ok(Some(Command::Create { name, is_temporary, if_not_exists, content }))
    }

    /// Whether the table is temporary.
    fn persistence(&mut self) -> bool {
        matches!(self.parser.parse_one_of_keywords(&[TEMP, TEMPORARY, UNLOGGED]), Some(TEMP | TEMPORARY))
    }

    /// Constraints are read, and not enforced: nobody may learn whether a row breaks one.
    fn column_definitions(&mut self) -> Read<Content> {
        self.parser.expect_token(&Token::LParen)?;
        let mut columns = Vec::new();
        loop {
            if self.parser.parse_optional_table_constraint()?.is_none() {
                let (name, sql_type) =
                    (fold(&self.parser.parse_identifier()?), self.parser.parse_data_type()?);
                let mut default = None;
                loop {
                    if self.has(DEFAULT) {
                        default = Some(self.expression()?);
                    } else if self.parser.parse_optional_column_option()?.is_none() {
                        break;
                    }
                }
                columns.push((name, sql_type.to_string(), default));
            }
            if !self.parser.consume_token(&Token::Comma) {
                break;
            }
        }
        self.parser.expect_token(&Token::RParen)?;
        _ = self.parser.parse_keywords(&[ON, COMMIT, PRESERVE, ROWS]);
        self.end().map(|()| Content::Columns(columns))
    }

    fn as_query(&mut self) -> Read<Content> {
        let names = self.column_names()?;
        _ = self.parser.parse_keywords(&[ON, COMMIT, PRESERVE, ROWS]);
        self.parser.expect_keyword_is(AS)?;
        let (source, count) = (self.source, self.source.tokens.len());
        let ends_in = |words: &[Keyword]| {
            (count.saturating_sub(words.len())..count).map(|at| source.keyword(at)).eq(words.iter().copied())
        };
        let suffix = [&[WITH, NO, DATA][..], &[WITH, DATA]].into_iter().find(|words| ends_in(words));
        let end = suffix
            .map_or(source.text.len(), |words| source.offset(source.tokens[count - words.len()].span.start));
        let query = blanked(&source.text[..end], 0..source.next(&self.parser).min(end));
        Ok(Content::Query { names, query, has_rows: suffix.is_none_or(|words| words.len() == 2) })
    }

    fn select_into(&mut self) -> Read<Command> {
        let is_temporary = self.persistence();
        self.has(TABLE);
        let name = self.name()?;
        let query = blanked(self.source.text, self.start..self.source.next(&self.parser));
        let content = Content::Query { names: Vec::new(), query, has_rows: true };
        Ok(Command::Create { name, is_temporary, if_not_exists: false, content })
    }

    fn insert(&mut self) -> Read<Command> {
        self.parser.expect_keyword_is(INTO)?;
        let name = self.name()?;
        let is_query = matches!(&self.parser.peek_nth_token(1).token, Token::Word(word) if [SELECT, WITH, VALUES].contains(&word.keyword));
        let columns = if is_query { Vec::new() } else { self.column_names()? };
        if self.source.outermost(&[RETURNING, CONFLICT]).is_some() {
            return Err(ReadError::Unsupported("RETURNING or ON CONFLICT"));
        }
        let has_ctes = self.source.keyword(0) == WITH;
        if !has_ctes && self.has(VALUES) {
            let rows = self.separated(Reader::row)?;
            return self.end().map(|()| Command::Insert { name, columns, rows: Rows::Values(rows) });
        }
        let mut query = blanked(self.source.text, self.start..self.source.next(&self.parser));
        if has_ctes {
            query.replace_range(self.start..=self.start, "(");
            query += "\n)";
        }
        Ok(Command::Insert { name, columns, rows: Rows::Query(query) })
    }

    fn row(&mut self) -> Read<Vec<Option<String>>> {
        self.parser.expect_token(&Token::LParen)?;
        let row =
            self.separated(|this| if this.has(DEFAULT) { Ok(None) } else { this.expression().map(Some) })?;
        self.parser.expect_token(&Token::RParen)?;
        Ok(row)
    }

    fn delete(&mut self) -> Read<Command> {
        self.parser.expect_keyword_is(FROM)?;
        let (name, alias) = self.name_and_alias()?;
        Ok(Command::Rewrite { name, alias, assignments: Vec::new(), condition: self.condition()? })
    }

    fn update(&mut self) -> Read<Command> {
        let (name, alias) = self.name_and_alias()?;
        self.parser.expect_keyword_is(SET)?;
        let assignments = self.separated(|this| {
            let column = fold(&this.parser.parse_identifier()?);
            this.parser.expect_token(&Token::Eq)?;
            Ok((column, this.expression()?))
        })?;
        Ok(Command::Rewrite { name, alias, assignments, condition: self.condition()? })
    }

    fn condition(&mut self) -> Read<Option<String>> {
        if self.parser.parse_one_of_keywords(&[USING, FROM]).is_some() {
            return Err(ReadError::Unsupported("a second table in DELETE or UPDATE, except in a subquery,"));
        }
        if self.has(WHERE) { self.expression().map(Some) } else { Ok(None) }
    }

    fn share(&mut self, is_granted: bool) -> Read<Command> {
        self.parser.expect_keywords(&[SELECT, ON])?;
        self.has(TABLE);
        let name = self.name()?;
        self.parser.expect_keyword_is(if is_granted { TO } else { FROM })?;
        Ok(Command::Share { name, readers: self.separated(Reader::identifier)?, is_granted })
    }

    fn name_and_alias(&mut self) -> Read<(Name, String)> {
        let name = self.name()?;
        let is_alias = matches!(&self.parser.peek_token().token, Token::Word(word) if ![SET, WHERE, USING].contains(&word.keyword));
        self.has(AS);
        let alias = if is_alias { self.identifier()? } else { name.table.clone() };
        Ok((name, alias))
    }

    fn column_names(&mut self) -> Read<Vec<String>> {
        if !self.parser.consume_token(&Token::LParen) {
            return Ok(Vec::new());
        }
        let names = self.separated(Reader::identifier)?;
        self.parser.expect_token(&Token::RParen)?;
        Ok(names)
    }

    /// The text of the next expression. It may end in a comment.
    fn expression(&mut self) -> Read<String> {
        let start = self.source.next(&self.parser);
        self.parser.parse_expr()?;
        Ok(self.source.text[start..self.source.next(&self.parser)].to_owned())
    }

    fn names(&mut self) -> Read<Vec<Name>> {
        self.separated(Reader::name)
    }

    fn name(&mut self) -> Read<Name> {
        Ok(name_of(&self.parser.parse_object_name(false)?))
    }

    fn identifier(&mut self) -> Read<String> {
        Ok(fold(&self.parser.parse_identifier()?))
    }

    fn separated<T>(&mut self, mut item: impl FnMut(&mut Self) -> Read<T>) -> Read<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.parser.consume_token(&Token::Comma) {
            items.push(item(self)?);
        }
        Ok(items)
    }

    /// Takes the keyword, if it comes next.
    fn has(&mut self, keyword: Keyword) -> bool {
        self.parser.parse_keyword(keyword)
    }

    fn is_at(&self, ahead: usize, token: &Token) -> bool {
        self.parser.peek_nth_token(ahead).token == *token
    }

    fn end(&mut self) -> Read<()> {
        Ok(self.parser.expect_token(&Token::EOF).map(drop)?)
    }
}

/// `text` with spaces in `range`, so that all else keeps its place.
fn blanked(text: &str, range: Range<usize>) -> String {
    format!("{}{}{}", &text[..range.start], " ".repeat(range.len()), &text[range.end..])
}
