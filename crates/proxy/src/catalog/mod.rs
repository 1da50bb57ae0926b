//! PostgreSQL's catalog for the public schema, so that clients can list tables and columns.
//!
//! Clients ask with SQL of every kind, so this is a small interpreter with PostgreSQL's scopes and types. A [`Binder`]
//! checks a query and makes closures of it: `query` for set operations and CTEs, `from` for joins, `select` for groups and
//! order, `expression` and `calls` for values. Whatever it does not know is an error.

mod calls;
mod casts;
mod contents;
mod expression;
mod from;
mod functions;
mod query;
mod select;
mod value;

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::rc::Rc;
use std::sync::Arc;

use postgres_types::Type;
use sqlparser::ast::{Expr, Ident, ObjectName, Query, Statement, Visit, Visitor};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;
use trefoil_operators::{Heading, Kind, Rows};
use trefoil_schema::{Datum, Schema};

use crate::answer::Answer;
use crate::error::{Error, NOT_SUPPORTED};
use crate::settings::Settings;
use crate::text::Text;
use crate::views::View;
use contents::Contents;
use select::{Read, Scope};
use value::{Row, Value};

/// The PostgreSQL whose catalog this is a part of.
pub const SERVER_VERSION: &str = "15.0";
/// A chain of operators is a tree as deep as it is long, and trees are walked on the stack.
const MAX_TOKENS: usize = 5000;
const STACK_BYTES: usize = 256 << 20;

/// An error says what is not supported.
type Result<T> = std::result::Result<T, String>;

struct Binder {
    contents: Rc<Contents>,
    /// One for each enclosing `SELECT`, the innermost last.
    scopes: Vec<Scope>,
    ctes: Vec<(String, Table)>,
    /// The columns that have been named so far, in the scopes that are open.
    reads: Vec<Read>,
    /// The type of each `$n`, as far as it is known.
    parameters: BTreeMap<usize, Type>,
    depth: usize,
}

/// A query that is ready to run.
#[derive(Clone)]
struct Table {
    columns: Vec<(String, Type)>,
    rows: Rc<dyn Fn() -> Result<Vec<Row>>>,
}

/// A statement that may be a question about the catalog, and what the catalog describes.
pub struct Question {
    pub sql: String,
    pub schema: Arc<Schema>,
    pub views: Vec<View>,
    pub settings: Settings,
}

/// Whether it is a name of the schema that has the session's temporary tables.
pub fn is_temporary_schema(name: &str) -> bool {
    ["pg_temp", contents::TEMPORARY.0].contains(&name)
}

/// Whether it names the catalog, and is short and plain enough to be parsed here. Any other statement is left to the
/// planner, which has bounds of its own.
pub fn may_concern(text: &Text<'_>) -> bool {
    let words = text.words();
    let is_of_catalog = |word: &String| word == "information_schema" || functions::is_of_catalog(word);
    // The parser reads the argument of each POSITION twice, and takes `==` for `=`.
    let is_plain = words.len() <= MAX_TOKENS
        && words.iter().filter(|word| *word == "position").count() <= 4
        && !(0..words.len()).any(|at| text.from(at).starts_with("=="));
    is_plain && words.iter().any(is_of_catalog)
}

impl Question {
    /// The answer, or `None` if it is not a question about the catalog after all. Without `with_rows`, it is only described.
    pub async fn answer(self, with_rows: bool) -> std::result::Result<Option<Answer>, Error> {
        self.bound(BTreeMap::new(), move |Binder { contents, .. }, Table { columns, rows }| {
            let datums =
                |row: &Row| row.iter().zip(&columns).map(|(it, (_, ty))| datum(&contents, it, ty)).collect();
            let rows =
                if with_rows { rows()?.iter().map(datums).collect::<Result<_>>()? } else { Vec::new() };
            let heading = |(name, ty): &(String, Type)| Heading { name: name.clone(), kind: kind_of(ty) };
            let mut answer = Answer::from(Rows {
                columns: columns.iter().map(heading).collect(),
                rows,
                suppression: None,
            });
            for (sent, (_, ty)) in answer.types.iter_mut().zip(columns).filter(|it| it.1.1 == Type::CHAR) {
                *sent = ty;
            }
            Ok(answer)
        })
        .await
    }

    /// The types that its places give its parameters, beside those `declared`.
    pub async fn parameters(
        self,
        declared: BTreeMap<usize, Type>,
    ) -> std::result::Result<Option<BTreeMap<usize, Type>>, Error> {
        self.bound(declared, |binder, _| Ok(binder.parameters)).await
    }

    async fn bound<T: Send + 'static>(
        self,
        parameters: BTreeMap<usize, Type>,
        then: impl FnOnce(Binder, Table) -> Result<T> + Send + 'static,
    ) -> std::result::Result<Option<T>, Error> {
        let work = move || {
            let query = self.parse()?;
            let (contents, (scopes, ctes, reads)) = (Rc::new(Contents::new(self)), Default::default());
            let mut binder = Binder { contents, scopes, ctes, reads, parameters, depth: 0 };
            Some(binder.subquery(&query).and_then(|table| then(binder, table)))
        };
        let (send, result) = tokio::sync::oneshot::channel();
        std::thread::Builder::new().stack_size(STACK_BYTES).spawn(move || _ = send.send(work()))?;
        let result = result.await.unwrap_or_else(|_| Some(Err("a fault in Trefoil stopped it".into())));
        let unsupported =
            |why| Error::new(NOT_SUPPORTED, format!("this query of the catalog is not supported: {why}"));
        result.transpose().map_err(unsupported)
    }

    /// `None` unless it is a query that reads the catalog, or calls one of its functions and reads nothing.
    fn parse(&self) -> Option<Box<Query>> {
        let statements = Parser::parse_sql(&PostgreSqlDialect {}, &self.sql).ok()?;
        let Ok([Statement::Query(query)]) = <[_; 1]>::try_from(statements) else { return None };
        let mut names = Names::default();
        _ = query.visit(&mut names);
        let tables = self.schema.all_tables().map(|it| &it.name);
        let own: Vec<&String> =
            tables.chain(self.views.iter().map(|it| &it.name)).chain(&names.ctes).collect();
        let is_catalog = |name: &String| {
            let is_temporary = name.split_once('.').is_some_and(|(schema, _)| is_temporary_schema(schema));
            name.starts_with("pg_") && !own.contains(&name) && !is_temporary
                || name.starts_with("information_schema.")
        };
        (names.tables.iter().any(is_catalog) || names.tables.is_empty() && names.calls_catalog)
            .then_some(query)
    }
}

#[derive(Default)]
struct Names {
    tables: Vec<String>,
    ctes: Vec<String>,
    calls_catalog: bool,
}

impl Visitor for Names {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        self.ctes
            .extend(query.with.iter().flat_map(|with| &with.cte_tables).map(|cte| fold(&cte.alias.name)));
        ControlFlow::Continue(())
    }

    fn pre_visit_relation(&mut self, name: &ObjectName) -> ControlFlow<()> {
        self.tables.push(full_name(name));
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        self.calls_catalog |= match expr {
            Expr::Function(call) => functions::is_of_catalog(&plain_name(&call.name)),
            Expr::Identifier(name) => fold(name) == "current_schema",
            _ => false,
        };
        ControlFlow::Continue(())
    }
}

/// A name as PostgreSQL reads it.
fn fold(name: &Ident) -> String {
    let cut = value::as_name(&name.value);
    if name.quote_style.is_some() { cut.to_owned() } else { cut.to_ascii_lowercase() }
}

fn full_name(name: &ObjectName) -> String {
    name.0.iter().filter_map(|part| part.as_ident()).map(fold).collect::<Vec<_>>().join(".")
}

/// Without the schema that is searched anyway.
fn plain_name(name: &ObjectName) -> String {
    let name = full_name(name);
    name.strip_prefix("pg_catalog.").unwrap_or(&name).to_owned()
}

fn refuse_if(is_wrong: bool, what: impl std::fmt::Display) -> Result<()> {
    if is_wrong { Err(what.to_string()) } else { Ok(()) }
}

fn kind_of(ty: &Type) -> Kind {
    match *ty {
        Type::BOOL => Kind::Boolean,
        Type::INT2 | Type::INT4 | Type::INT8 | Type::OID => Kind::Integer,
        Type::NUMERIC => Kind::Numeric,
        Type::FLOAT8 => Kind::Double,
        _ => Kind::Text,
    }
}

fn datum(contents: &Contents, value: &Value, ty: &Type) -> Result<Datum> {
    Ok(match value {
        Value::Null => Datum::Null,
        &Value::Bool(truth) => Datum::Boolean(truth),
        &Value::Int(number) if kind_of(ty) != Kind::Text => Datum::Integer(number),
        _ => Datum::Text(contents.show(value, ty)?),
    })
}
