//! SQL text to a typed relational tree.
//!
//! [`parse`] takes a query through four steps:
//!
//! 1. `bind` checks the syntax tree against what is supported, and spells it out in a form that
//!    DataFusion plans with PostgreSQL's meaning.
//! 2. DataFusion, told about the tables by `catalog`, makes a logical plan.
//! 3. `convert` types that plan, making a [`Rel`]; `decorrelate` turns its subqueries into joins.
//! 4. `ties` makes the copies of a relation agree, and `normalize` brings the tree to one form, however the query was spelled,
//!    once it has read what the query needs of the vocabulary.
//!
//! Every party does this for itself, so the result depends on the schema, its vocabulary and the text alone.

mod bind;
mod catalog;
mod convert;
mod decorrelate;
mod error;
mod extract;
mod failing_constants;
mod interval;
mod meaning;
mod months;
mod names;
mod normalize;
mod places;
mod properties;
mod regex;
mod saved;
mod ties;
mod tokens;
mod tree;

use std::borrow::Cow;
use std::collections::BTreeMap;

use datafusion_sql::sqlparser::{ast, dialect::PostgreSqlDialect, parser::Parser, tokenizer};
use trefoil_schema::Schema;

pub use bind::{array_elements, is_reserved};
use convert::Converter;
pub use convert::{Parameter, TableColumn, ZoneUse};
use decorrelate::normalize_guarded;
pub use error::{Cause, SqlError};
pub use extract::MAX_EXTRACT_ROWS;
pub use failing_constants::FailingConstant;
pub use meaning::means_the_same;
pub use months::days_in;
pub use names::{Names, columns_read, names_read};
pub use normalize::{Name, normalize, simplify};
pub use places::Places;
pub use regex::Regex;
use saved::{Definition, Reader};
pub use saved::{MAX_ROWS, MAX_TABLES, Sources, Stored, StoredKind};
pub use ties::{Ties, break_ties, depends_on_ties};
pub use tree::*;

/// How deep queries, and expressions, may nest. The planners recurse on both.
const MAX_DEPTH: usize = 200;
/// A chain such as `a OR b OR ...` is a tree as deep as it is long, until it is flattened. Stack pages that
/// are not touched cost nothing.
const STACK_BYTES: usize = 256 << 20;

/// A query, in normal form.
#[derive(Clone, Debug)]
pub struct Statement {
    /// The rows of the answer. They have an order only if the root is a [`Rel::Sort`].
    pub rel: Rel,
    /// The columns of the answer. `rel` may have more, to sort by.
    pub fields: Vec<Field>,
    /// The columns that a window is ordered by, and no `ORDER BY` of a query. The answer may come in their order.
    pub implied_order: ColumnSet,
    /// The source of ids for the columns that later rewrites add.
    pub ids: ColumnIds,
    /// How PostgreSQL's answer may depend on the session's time zone.
    pub zone_use: ZoneUse,
    /// Constants that only a circuit can work out. If one fails, so does the query, though no row reach it.
    pub constants: Vec<FailingConstant>,
    /// Where its expressions stand in the text.
    pub places: Places,
    /// The `fields` that hold codes, for which the client shows what the vocabulary has.
    pub names: Vec<Name>,
    /// If not, it has nothing to suppress. Tools test a connection with `SELECT 1`, and list columns with `WHERE 0 = 1`.
    pub reads_shares: bool,
    pub sources: Sources,
}

/// One column of a query's answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Field {
    /// Its heading.
    pub name: String,
    /// Where its values are; two fields may share a column.
    pub column: ColumnId,
    /// Its type in SQL, where the column's own type does not say it.
    pub declared: Option<DeclaredType>,
}

/// A type of SQL whose values the tree may hold as those of a cheaper type.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeclaredType {
    /// Held as a date if it is always at midnight, and otherwise as an integer of microseconds.
    Timestamp,
    /// Held as an integer, as what `EXTRACT` or `FLOOR` gives is.
    Numeric,
    /// Held as any number.
    Float,
}

/// Reads one query, and brings it to normal form (see [`normalize()`]), within the caller's budget.
pub fn parse(schema: &Schema, text: &str) -> Result<Statement, SqlError> {
    on_large_stack(|| {
        let typed = Reader::new(schema, text, true).typed(tokens::read(text)?, convert::convert)?;
        // `describe` must say the same without the vocabulary.
        let reads_vocabulary = typed.sources.has_code_list || normalize::reads_vocabulary(&typed.rel, schema);
        let as_described = reads_vocabulary.then(|| reads_shares(&typed.rel, schema));
        let statement = normalized(typed, schema)?;
        Ok(Statement { reads_shares: as_described.unwrap_or(statement.reads_shares), ..statement })
    })
}

/// As [`parse`], for a caller that wants to know of the answer's columns, and need not have the vocabulary. The tree of a
/// query that reads the vocabulary is not in normal form.
pub fn describe(schema: &Schema, text: &str) -> Result<Statement, SqlError> {
    on_large_stack(|| {
        match Reader::new(schema, text, false).typed(tokens::read(text)?, convert::convert)? {
            typed if typed.sources.has_code_list || normalize::reads_vocabulary(&typed.rel, schema) => {
                Ok(Statement { reads_shares: reads_shares(&typed.rel, schema), ..typed })
            }
            typed => normalized(typed, schema),
        }
    })
}

/// The columns that a table would have which is made of this query, and what the query names.
pub fn survey(schema: &Schema, text: &str) -> Result<(Vec<TableColumn>, Sources), SqlError> {
    on_large_stack(|| {
        let (mut reader, lowered) = (Reader::new(schema, text, false), text.to_lowercase());
        // Nothing but `DATE_TRUNC` and a series makes a time with a zone.
        reader.finds_zones = lowered.contains("trunc") || lowered.contains("series");
        let relation = reader.typed(tokens::read(text)?, convert::relation)?;
        Ok((relation.table_columns(schema), relation.sources))
    })
}

/// Whether a query's text shows that it has no rows, whatever the tables and the vocabulary hold.
pub fn has_no_rows(schema: &Schema, text: &str) -> Result<bool, SqlError> {
    on_large_stack(|| {
        let mut query = Reader::new(schema, text, false).typed(tokens::read(text)?, convert::relation)?;
        Ok(normalize(query.rel, &ColumnSet::new(), schema, &mut query.ids).has_no_rows())
    })
}

/// Fails if a query could not be read, whatever tables there were.
pub fn check_syntax(schema: &Schema, text: &str) -> Result<(), SqlError> {
    on_large_stack(|| {
        let tokens = saved::as_plain_ctes(tokens::read(text)?);
        let words = tokens::words(&tokens);
        bind::check_syntax(&query_of(tokens, text)?, schema, text, &tokens::after_as(&words))?;
        tokens::check_slips(&words, text)
    })
}

/// The parameters of a prepared query, by their numbers. Types are named as in PostgreSQL's catalog.
pub fn parameters(
    schema: &Schema,
    text: &str,
    declared: &BTreeMap<usize, String>,
) -> Result<BTreeMap<usize, Parameter>, SqlError> {
    on_large_stack(|| {
        let mut tokens = tokens::read(text)?;
        let definitions = Reader::new(schema, text, false).take_definitions(&mut tokens)?;
        let (after_as, mut query) = (tokens::after_as(&tokens::words(&tokens)), query_of(tokens, text)?);
        bind::bind(&mut query, &names_in(schema, &definitions), text, &after_as, &bind::Merges::new())?;
        convert::parameters(&query, schema, text, &definitions, declared)
    })
}

fn on_large_stack<T: Send>(work: impl FnOnce() -> Result<T, SqlError> + Send) -> Result<T, SqlError> {
    let steps = trefoil_budget::left();
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().stack_size(STACK_BYTES);
        let parsing = thread.spawn_scoped(scope, || {
            let parsed = trefoil_budget::within(steps, work);
            parsed.unwrap_or_else(|_| Err(SqlError::too_complex()))
        });
        let parsing =
            parsing.map_err(|error| SqlError::new(format!("cannot start to read the query: {error}")))?;
        parsing
            .join()
            .unwrap_or_else(|_| Err(SqlError::new("a fault in Trefoil stopped it reading this query")))
    })
}

fn normalized(typed: Statement, schema: &Schema) -> Result<Statement, SqlError> {
    let Statement { rel, fields, implied_order, mut ids, zone_use, constants, places, sources, .. } = typed;
    let wanted = |fields: &[Field]| fields.iter().map(|field| field.column).collect();
    let rel = break_ties(rel, &wanted(&fields), Ties::OfCopies, &mut ids);
    let (rel, fields, names) = normalize::resolve(rel, fields, schema, &mut ids)?;
    let rel = rel.map_shared(&mut |shared, outputs| normalize_guarded(shared, outputs, schema, &mut ids));
    let rel = normalize_guarded(rel, &wanted(&fields), schema, &mut ids);
    let reads_shares = reads_shares(&rel, schema);
    Ok(Statement {
        rel,
        fields,
        implied_order,
        ids,
        zone_use,
        constants,
        places,
        names,
        reads_shares,
        sources,
    })
}

fn reads_shares(rel: &Rel, schema: &Schema) -> bool {
    rel.fold(&|node, inputs| match node {
        Rel::Sort { limit: Some(0), .. } => false,
        Rel::Filter { predicate, .. } if *predicate == Scalar::FALSE => false,
        Rel::Scan { table, .. } => *table < schema.tables.len(),
        _ => inputs.contains(&true),
    })
}

impl Reader<'_> {
    /// The binder knows no types. So where USING turns out to merge a column with one of a wider type, the query is bound
    /// again, and the merged column is then given that type. A later merge may depend on it, and so waits for its own turn.
    fn typed<T>(
        &mut self,
        mut tokens: Vec<tokenizer::TokenWithSpan>,
        convert: fn(&datafusion_expr::LogicalPlan, bind::BoundQuery, Converter<'_>) -> Result<T, SqlError>,
    ) -> Result<T, SqlError> {
        let (text, definitions) = (self.text, self.take_definitions(&mut tokens)?);
        let (names, words) = (names_in(self.schema, &definitions), tokens::words(&tokens));
        let mut merges = bind::Merges::new();
        loop {
            let (mut query, mut wanted) = (query_of(tokens.clone(), text)?, bind::Merges::new());
            if let Some(parameter) =
                words.iter().find(|word| matches!(word.token, tokenizer::Token::Placeholder(_)))
            {
                return Err(SqlError::unsupported("a parameter").at(parameter.span, text));
            }
            let mut bound = bind::bind(&mut query, &names, text, &tokens::after_as(&words), &merges)?;
            tokens::check_slips(&words, text)?;
            if self.finds_zones {
                let mut unused = bind::Merges::new();
                let converter = Converter::new(self.schema, text, &definitions, &mut unused);
                bound.plain = Some(convert::plain_columns(&query, converter));
            }
            let plan = catalog::plan(query, &names).map_err(|error| SqlError::from_planner(&error, text))?;
            let converted =
                convert(&plan, bound, Converter::new(self.schema, text, &definitions, &mut wanted));
            match wanted.into_iter().find(|(number, _)| !merges.contains_key(number)) {
                Some((number, change)) => merges.insert(number, change),
                None => return converted,
            };
        }
    }
}

fn names_in<'a>(schema: &'a Schema, definitions: &[Definition]) -> Cow<'a, Schema> {
    match definitions {
        [] => Cow::Borrowed(schema),
        _ => Cow::Owned(saved::with_stand_ins(schema, definitions)),
    }
}

fn syntax_tree(text: &str) -> Result<ast::Query, SqlError> {
    query_of(tokens::read(text)?, text)
}

fn query_of(tokens: Vec<tokenizer::TokenWithSpan>, text: &str) -> Result<ast::Query, SqlError> {
    let dialect = PostgreSqlDialect {};
    let mut parser = Parser::new(&dialect).with_recursion_limit(MAX_DEPTH).with_tokens_with_locations(tokens);
    let first = parser.peek_token().span;
    let statements = parser.parse_statements().map_err(|error| SqlError::from_parser(error, text))?;
    // The parser stops at an `END`, and would leave the rest unread.
    if parser.peek_token().token != tokenizer::Token::EOF {
        return Err(SqlError::unsupported("an END that closes no CASE")
            .help("put AS before an alias")
            .at(parser.peek_token().span, text));
    }
    match <[ast::Statement; 1]>::try_from(statements) {
        Ok([ast::Statement::Query(query)]) => Ok(*query),
        Ok(_) => Err(SqlError::unsupported("a statement other than SELECT").at(first, text)),
        Err(all) => Err(SqlError::new(format!("expected one query, but found {}", all.len()))),
    }
}
