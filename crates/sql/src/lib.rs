//! SQL text to a typed relational tree.
//!
//! [`parse`] takes a query through four steps:
//!
//! 1. `bind` checks the syntax tree against what is supported, and spells it out in a form that
//!    DataFusion plans with PostgreSQL's meaning.
//! 2. DataFusion, told about the tables by `catalog`, makes a logical plan.
//! 3. `convert` types that plan, making a [`Rel`]; `decorrelate` turns its subqueries into joins.
//! 4. `normalize` brings the tree to one form, however the query was spelled, and reads what it needs of the vocabulary.
//!
//! Every party does this for itself, so the result depends on the schema, its vocabulary and the text alone.

mod bind;
mod catalog;
mod convert;
mod decorrelate;
mod error;
mod normalize;
mod properties;
mod today;
mod tree;

use std::collections::BTreeSet;

use datafusion_sql::sqlparser::{ast, dialect::PostgreSqlDialect, parser::Parser, tokenizer};
use trefoil_schema::Schema;
use trefoil_schema::vocabulary::Lookup;

pub use bind::array_elements;
pub use error::SqlError;
pub use normalize::{normalize, simplify};
pub use today::Dated;
pub use tree::*;

/// Room for a code list of tens of thousands of entries.
const MAX_TOKENS: usize = 250_000;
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
    /// The source of ids for the columns that later rewrites add.
    pub ids: ColumnIds,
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
    /// Set if the column holds codes, for which the client shows something else.
    pub lookup: Option<Lookup>,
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
    parse_with_stored(schema, text, &[])
}

/// As [`parse`], for a query some of whose CTEs are `stored` tables. Those stay in the tree as shared relations.
pub fn parse_with_stored(schema: &Schema, text: &str, stored: &[Fingerprint]) -> Result<Statement, SqlError> {
    on_a_deep_stack(|| normalized(typed(schema, text, stored)?, schema))
}

/// What is known of a query once its names and types are checked.
#[derive(Clone, Debug)]
pub struct Description {
    /// The columns of the answer.
    pub fields: Vec<Field>,
    /// Whether it reads any table of the hospitals' rows.
    pub reads_stored_rows: bool,
}

/// Checks a query as [`parse`] does, without the work of bringing it to normal form. It reads no rows of the vocabulary.
pub fn describe(schema: &Schema, text: &str) -> Result<Description, SqlError> {
    let dated = Dated::today(text);
    let located = |error: SqlError| SqlError { span: error.span.map(|span| dated.written(span)), ..error };
    on_a_deep_stack(|| {
        let Statement { rel, fields, .. } = typed(schema, &dated.text, &[]).map_err(located)?;
        let scans = |rel: &Rel| {
            rel.any(&|node| matches!(node, Rel::Scan { table, .. } if *table < schema.tables.len()))
        };
        let reads_stored_rows = scans(&rel) || rel.shared_relations().iter().any(|source| scans(&source.rel));
        Ok(Description { fields, reads_stored_rows })
    })
}

/// The fingerprint of a `MATERIALIZED` CTE, from its text, which begins with its name, and from those of the CTEs that
/// it reads.
pub fn fingerprint(text: &str, reads: &BTreeSet<Fingerprint>) -> Fingerprint {
    let mut hasher = blake3::Hasher::new_derive_key("trefoil table's lineage");
    hasher.update(blake3::hash(text.as_bytes()).as_bytes());
    reads.iter().for_each(|read| _ = hasher.update(read));
    hasher.finalize().into()
}

/// Does `work`, which recurses over a syntax tree, within the caller's budget.
pub fn on_a_deep_stack<T: Send>(work: impl FnOnce() -> Result<T, SqlError> + Send) -> Result<T, SqlError> {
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

fn typed(schema: &Schema, text: &str, stored: &[Fingerprint]) -> Result<Statement, SqlError> {
    let mut query = syntax_tree(text)?;
    let bound = bind::bind(&mut query, schema, text)?;
    convert::convert(query, bound, schema, text, stored)
}

fn normalized(Statement { rel, fields, mut ids }: Statement, schema: &Schema) -> Result<Statement, SqlError> {
    let (mut resolver, mut outcome) = (normalize::Resolver::new(schema), Ok(()));
    let mut resolved = |rel: Rel, wanted: &ColumnSet| {
        resolver.resolve(rel, wanted, &mut ids).unwrap_or_else(|error| {
            outcome = outcome.clone().and(Err(error));
            Rel::Values { columns: wanted.iter().copied().collect(), rows: Vec::new() }
        })
    };
    let rel = rel.map_shared(&mut resolved);
    outcome?;
    let (rel, fields) = resolver.resolve_answer(rel, fields, &mut ids)?;
    let rel = normalize(rel, &fields.iter().map(|field| field.column).collect(), schema, &mut ids);
    Ok(Statement { rel, fields, ids })
}

fn syntax_tree(text: &str) -> Result<ast::Query, SqlError> {
    let dialect = PostgreSqlDialect {};
    let tokens = tokenizer::Tokenizer::new(&dialect, text).tokenize_with_location();
    let tokens = tokens.map_err(|error| SqlError::from_parser(error.into(), text))?;
    if tokens.iter().filter(|token| !matches!(token.token, tokenizer::Token::Whitespace(_))).count()
        > MAX_TOKENS
    {
        return Err(SqlError::too_complex());
    }
    let mut parser = Parser::new(&dialect).with_recursion_limit(MAX_DEPTH).with_tokens_with_locations(tokens);
    let first = parser.peek_token().span;
    let statements = parser.parse_statements().map_err(|error| SqlError::from_parser(error, text))?;
    match <[ast::Statement; 1]>::try_from(statements) {
        Ok([ast::Statement::Query(query)]) => Ok(*query),
        Ok(_) => Err(SqlError::unsupported("a statement other than SELECT").at(first, text)),
        Err(all) => Err(SqlError::new(format!("expected one query, but found {}", all.len()))),
    }
}
