//! Saved tables, which a client spells out as `name AS TABLE [WITH (max_rows = N)] (query)` in a `WITH`.
//!
//! Each is read by itself, and has all its ties broken by its own columns. So its rows follow from its text and the
//! snapshot alone, and are the same in every query. The cohort of an [extract](crate::extract) is read in the same way.
//! docs/studies.md has the rest.

use std::sync::Arc;

use datafusion_sql::sqlparser::keywords::Keyword;
use datafusion_sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use trefoil_schema::{Column, Schema, Table};

use crate::convert::Relation;
use crate::*;

/// The bounds of `max_rows`, which is a power of two.
pub const MAX_ROWS: std::ops::RangeInclusive<usize> = 1 << 10..=1 << 24;
/// Of the network's tables in a definition, or in a query of stored tables, counted once for each use.
pub const MAX_TABLES: usize = 500;
/// The same with those of the vocabulary and lists of constants. A code list may name dozens at each use.
const MAX_LEAVES: usize = 16 * MAX_TABLES;
const MAX_NESTING: usize = 32;

/// What marks a [`SharedRel`] as a table that is stored in shares. No rewrite looks into it, and its ids are its own.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stored {
    pub name: String,
    pub kind: StoredKind,
    /// Its place among the saved tables in the query's text.
    pub place: usize,
    pub max_rows: usize,
    /// The room of the joins that make it, if that is not the default.
    pub join_rows: Option<usize>,
    /// The outputs, in the order in which they are stored.
    pub columns: Vec<ColumnId>,
    /// The stored tables that its SQL names.
    pub made_from: Vec<Arc<SharedRel>>,
}

/// What a [`Stored`] relation is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoredKind {
    Table,
    /// The patients of an extract. The shares under its name hold their rows.
    Cohort,
    /// The rows that one of the schema's tables has in an extract.
    ExtractedRows,
}

/// A saved table or an extract, as a query sees it.
pub(crate) struct Definition {
    pub name: String,
    pub is_extract: bool,
    pub relation: Relation,
}

impl Definition {
    /// Its patients, if it is an extract.
    pub fn cohort(&self) -> Option<&Arc<SharedRel>> {
        self.relation.sources.stored.first().filter(|_| self.is_extract)
    }
}

/// What a query names, whether or not its normal form still reads it.
#[derive(Clone, Debug, Default)]
pub struct Sources {
    /// The saved tables and the extract, without those inside others. An extract counts if a table is read under it.
    pub saved: Vec<String>,
    /// The stored ones, without those inside other stored ones.
    pub stored: Vec<Arc<SharedRel>>,
    /// The cohort of the extract that it is read under, even if it reads no table.
    pub extract: Option<Arc<SharedRel>>,
    /// Whether it names a table of the schema outside any saved table, and under no extract.
    pub has_schema_table: bool,
    /// Whether a saved table in it is a list of codes from the vocabulary, which a planned tree may hold as constants.
    pub has_code_list: bool,
}

impl Statement {
    /// The query with the defining SQL in the place of each stored table.
    pub fn with_definitions(mut self, schema: &Schema) -> Statement {
        if !self.sources.stored.is_empty() && self.rel.copied_size() <= MAX_TABLES {
            let wanted = self.fields.iter().map(|field| field.column).collect();
            self.rel = normalize(self.rel.with_definitions(&mut self.ids), &wanted, schema, &mut self.ids);
        }
        self
    }
}

/// The reading of one text.
pub(crate) struct Reader<'a> {
    pub schema: &'a Schema,
    pub text: &'a str,
    /// Whether the tree is to be planned. If not, only an extract is marked as stored, and the vocabulary is not read.
    is_planned: bool,
    /// Whether to find out which timestamps have a zone in PostgreSQL.
    pub finds_zones: bool,
    /// The saved tables that have been begun, and those that have not been ended.
    begun: usize,
    open: usize,
    /// What its code lists have read of the vocabulary.
    spent: normalize::Spent,
}

/// The name by which the planners know a definition. No schema has it.
pub(crate) fn stand_in_name(number: usize) -> String {
    format!("\0saved {number}")
}

/// The schema in which names are looked up. The stand-ins' types mean nothing.
pub(crate) fn with_stand_ins(schema: &Schema, definitions: &[Definition]) -> Schema {
    let blank = Schema::blank_table();
    let column = |place: usize| Column { name: place.to_string(), ..blank.columns[0].clone() };
    let mut schema = schema.clone();
    schema.tables.extend(definitions.iter().enumerate().map(|(number, definition)| Table {
        name: stand_in_name(number),
        columns: (0..definition.relation.headings.len()).map(column).collect(),
        ..blank.clone()
    }));
    schema
}

impl<'a> Reader<'a> {
    pub fn new(schema: &'a Schema, text: &'a str, is_planned: bool) -> Self {
        Reader { schema, text, is_planned, finds_zones: false, begun: 0, open: 0, spent: Default::default() }
    }

    /// Reads the saved tables among `tokens`, and puts a query of a stand-in in the place of each.
    pub fn take_definitions(&mut self, tokens: &mut Vec<TokenWithSpan>) -> Result<Vec<Definition>, SqlError> {
        let places =
            Vec::from_iter((0..tokens.len()).filter(|&at| !matches!(tokens[at].token, Token::Whitespace(_))));
        let words = Vec::from_iter(places.iter().map(|&at| &tokens[at].token));
        let (mut definitions, mut stand_ins, mut at) = (Vec::new(), Vec::new(), 1);
        while at + 2 < words.len() {
            let opens = *words[at + 2] == Token::LParen || is(words[at + 2], Keyword::WITH);
            let is_extract = begins_extract(&words, at + 1);
            if !(is(words[at], Keyword::AS) && (is(words[at + 1], Keyword::TABLE) && opens || is_extract)) {
                at += 1;
                continue;
            }
            let (span, text) = (tokens[places[at + 1]].span, self.text);
            let malformed = || {
                if is_extract {
                    let help = format!("N is at most {}", MAX_EXTRACT_ROWS.end());
                    return SqlError::new("write name AS EXTRACT WITH (max_rows = N) (query)")
                        .help(help)
                        .at(span, text);
                }
                SqlError::new("write name AS TABLE [WITH (max_rows = N)] (query)")
                    .help(format!("N is a power of two from {} to {}", MAX_ROWS.start(), MAX_ROWS.end()))
                    .at(span, text)
            };
            let (name, name_at) = name_before(&words[..at]).ok_or_else(malformed)?;
            let (room, open) = options(&words, at + 2).ok_or_else(malformed)?;
            if is_extract {
                if definitions.iter().any(|it: &Definition| it.is_extract) {
                    return Err(SqlError::new("a query is read under one extract at most").at(span, text));
                }
                // No query can read the cohort by this name.
                let unknown = TokenWithSpan::new(Token::make_word("\0extract", Some('"')), span);
                stand_ins.push((places[name_at]..=places[name_at], vec![unknown]));
            }
            let close = closing(&words, open).ok_or_else(malformed)?;
            let definition = self.definition(name, room, tokens[places[open] + 1..places[close]].to_vec())?;
            let query = stand_in_query(definitions.len(), &definition.relation.headings);
            let query = Vec::from_iter(query.into_iter().map(|token| TokenWithSpan::new(token, span)));
            stand_ins.push((places[at + 1]..=places[close], query));
            definitions.push(definition);
            at = close;
        }
        for (place, query) in stand_ins.into_iter().rev() {
            tokens.splice(place, query);
        }
        Ok(definitions)
    }

    fn definition(
        &mut self,
        name: String,
        room: Room,
        body: Vec<TokenWithSpan>,
    ) -> Result<Definition, SqlError> {
        // An extract takes one more place for the rows of each table.
        let (place, Room { is_extract, .. }) = (self.begun, room);
        self.begun += if is_extract { 1 + self.schema.tables.len() } else { 1 };
        self.open += 1;
        if self.open > MAX_NESTING {
            return Err(SqlError::too_complex());
        }
        let mut relation = self.typed(body, convert::relation)?;
        self.open -= 1;
        let secret_tables = relation.rel.fold(&|node, inputs: &[usize]| match node {
            Rel::Scan { table, .. } => usize::from(*table < self.schema.tables.len()),
            _ => inputs.iter().copied().fold(0, usize::saturating_add),
        });
        // The leaves do not count the cohort of an extract at each use.
        let leaves = relation.rel.copied_size();
        if secret_tables.min(leaves) > MAX_TABLES || leaves > MAX_LEAVES {
            let why =
                format!("with all that it is made from written out, {name} reads over {MAX_TABLES} tables");
            return Err(SqlError::new(why));
        }
        let outputs = match is_extract {
            true => [extract::distinct_patients(&mut relation, self.schema)?].into(),
            false => relation.outputs(),
        };
        let (columns, Relation { rel, ids, sources, .. }) = (Vec::from_iter(outputs.clone()), &mut relation);
        // A LIMIT at the root would be left to go by an answer's columns.
        let rows = rel.take().with_copies(ids).project(columns.iter().map(|&id| (id, id.into())).collect());
        *rel = break_ties(rows, &outputs, Ties::All, ids);
        let has_only_codes = secret_tables == 0 && columns.iter().all(|id| id.ty() == Type::Integer);
        if has_only_codes && normalize::reads_vocabulary(rel, self.schema) {
            sources.has_code_list = true;
            if self.is_planned {
                *rel = normalize::resolve_if_short(rel.take(), &outputs, self.schema, &mut self.spent, ids)?;
            }
        }
        if let Some(max_rows) = room.max_rows.filter(|_| self.is_planned || is_extract) {
            if self.is_planned {
                let rows = normalize::resolve_rows(rel.take(), &outputs, self.schema, ids)?;
                *rel = normalize_guarded(rows, &outputs, self.schema, ids);
            }
            let stored = Stored {
                name: name.clone(),
                kind: if is_extract { StoredKind::Cohort } else { StoredKind::Table },
                place,
                max_rows,
                join_rows: room.join_rows,
                columns,
                made_from: sources.stored.clone(),
            };
            let source = SharedRel::stored(rel.take(), stored);
            (*rel, sources.stored) = (source.read_whole(), vec![source]);
            // Its readers do not work them out again.
            relation.constants = Default::default();
        }
        Ok(Definition { name, is_extract, relation })
    }
}

#[derive(Clone, Copy, Default)]
struct Room {
    is_extract: bool,
    max_rows: Option<usize>,
    join_rows: Option<usize>,
}

/// The `tokens` without white space, and with each `AS TABLE [WITH (options)]` and `AS EXTRACT WITH (options)` as a plain `AS`.
pub(crate) fn as_plain_ctes(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    tokens.retain(|it| !matches!(it.token, Token::Whitespace(_)));
    let words = Vec::from_iter(tokens.iter().map(|it| &it.token));
    let starts = (1..words.len().saturating_sub(1)).filter(|&at| {
        is(words[at - 1], Keyword::AS) && (is(words[at], Keyword::TABLE) || begins_extract(&words, at))
    });
    for place in Vec::from_iter(starts.rev().filter_map(|at| Some(at..options(&words, at + 1)?.1))) {
        tokens.drain(place);
    }
    tokens
}

fn is(token: &Token, keyword: Keyword) -> bool {
    matches!(token, Token::Word(word) if word.keyword == keyword)
}

/// Whether `EXTRACT WITH (` stands at this place.
fn begins_extract(words: &[&Token], at: usize) -> bool {
    matches!(words[at..], [kind, with, Token::LParen, ..] if is(kind, Keyword::EXTRACT) && is(with, Keyword::WITH))
}

/// The name with which the `words` end, before any list of columns, and its place.
fn name_before(words: &[&Token]) -> Option<(String, usize)> {
    let end = match words.last()? {
        Token::RParen => words.iter().rposition(|it| **it == Token::LParen)?,
        _ => words.len(),
    };
    let Token::Word(name) = words[..end].last()? else { return None };
    Some((if name.quote_style.is_some() { name.value.clone() } else { name.value.to_lowercase() }, end - 1))
}

/// Any `WITH (name = number, ...)` at `start`, and the place after it.
fn options(words: &[&Token], start: usize) -> Option<(Room, usize)> {
    let mut room = Room { is_extract: begins_extract(words, start - 1), ..Room::default() };
    if !is(words[start], Keyword::WITH) {
        return Some((room, start));
    }
    let close = closing(words, start + 1)?;
    for option in words[start + 2..close].split(|it| **it == Token::Comma) {
        let [Token::Word(name), Token::Eq, Token::Number(number, _)] = option else { return None };
        match (name.value.to_lowercase().as_str(), number.parse::<usize>().ok()?) {
            ("max_rows", rows) if room.is_extract && MAX_EXTRACT_ROWS.contains(&rows) => {
                room.max_rows = Some(rows)
            }
            ("max_rows", rows) if rows.is_power_of_two() && MAX_ROWS.contains(&rows) => {
                room.max_rows = Some(rows)
            }
            ("join_rows", rows) if (1..=1 << 32).contains(&rows) => room.join_rows = Some(rows),
            _ => return None,
        }
    }
    (room.max_rows.is_some() || !room.is_extract).then_some((room, close + 1))
}

/// The place of the parenthesis that closes the one at `open`.
fn closing(words: &[&Token], open: usize) -> Option<usize> {
    let mut depth = 0;
    let end = (open..words.len()).find(|&at| {
        depth += i32::from(*words[at] == Token::LParen) - i32::from(*words[at] == Token::RParen);
        depth <= 0
    });
    end.filter(|&end| end > open)
}

fn stand_in_query(number: usize, headings: &[String]) -> Vec<Token> {
    let (quoted, keyword) = (|name: &str| Token::make_word(name, Some('"')), Token::make_keyword);
    let mut query = vec![Token::LParen];
    for (place, heading) in headings.iter().enumerate() {
        let before = if place == 0 { keyword("SELECT") } else { Token::Comma };
        query.extend([before, quoted(&place.to_string()), keyword("AS"), quoted(heading)]);
    }
    query.extend([keyword("FROM"), quoted(&stand_in_name(number)), Token::RParen]);
    query
}
