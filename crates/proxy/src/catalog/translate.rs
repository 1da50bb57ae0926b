//! From PostgreSQL's dialect to SQLite's, for queries of the catalog.

use std::ops::ControlFlow;

use sqlparser::ast::{
    BinaryOperator, DataType, Expr, Function, FunctionArg, FunctionArgumentList, FunctionArguments,
    GroupByExpr, Ident, Join, JoinOperator, ObjectName, OrderByExpr, OrderBySort, Query, Select, SelectItem,
    SetExpr, Statement, TableFactor, TableWithJoins, UnaryOperator, Value, ValueWithSpan, Visit, VisitMut,
    Visitor, VisitorMut, visit_expressions, visit_relations,
};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;

use super::{TABLES, is_catalog_function};

/// Catalogs of things that Trefoil does not have. Queries that start from one are often the most exotic.
const ALWAYS_EMPTY: [&str; 11] = [
    "pg_constraint",
    "pg_enum",
    "pg_extension",
    "pg_index",
    "pg_inherits",
    "pg_opclass",
    "pg_policy",
    "pg_proc",
    "pg_publication",
    "pg_statistic_ext",
    "pg_trigger",
];

const TOTALS: [&str; 9] =
    ["count", "sum", "min", "max", "avg", "bool_and", "bool_or", "array_agg", "string_agg"];

pub enum Translation {
    /// With the numbers of the columns that are Boolean. SQLite has integers for those.
    Sqlite(String, Vec<usize>),
    /// With what SQLite would not compute as PostgreSQL does.
    Unsupported(String),
    /// With the names of the columns.
    NoRows(Vec<String>),
}

/// `None` unless `sql` is a query that reads the catalog, or calls one of its functions and reads nothing.
/// `is_own` tells the names of the network's tables and the researcher's views.
pub fn translate(sql: &str, is_own: impl Fn(&str) -> bool) -> Option<Translation> {
    let mut statements = Parser::parse_sql(&PostgreSqlDialect {}, sql).ok()?;
    let [statement @ Statement::Query(_)] = &mut statements[..] else { return None };
    let (mut reads_tables, mut reads_catalog, mut ctes) = (false, false, CteNames::default());
    _ = Visit::visit(&*statement, &mut ctes);
    let is_own = |name: &str| is_own(name) || ctes.0.iter().any(|cte| cte == name);
    _ = visit_relations(&*statement, |name| {
        let name = name.to_string().to_lowercase().replace('"', "");
        reads_catalog |= name.starts_with("pg_") && !is_own(&name) || name.starts_with("information_schema.");
        reads_tables = true;
        ControlFlow::<()>::Continue(())
    });
    let calls_catalog = visit_expressions(&*statement, |expression| match expression {
        Expr::Function(call) if is_catalog_function(&last_part(&call.name)) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    });
    if !reads_catalog && (reads_tables || calls_catalog.is_continue()) {
        return None;
    }
    let Statement::Query(query) = statement else { return None };
    if let Some(names) = columns_if_empty(&query.body) {
        return Some(Translation::NoRows(names));
    }
    if let ControlFlow::Break(what) = VisitMut::visit(query, &mut ToSqlite) {
        return Some(Translation::Unsupported(what));
    }
    let mut booleans = Vec::new();
    if let SetExpr::Select(select) = &mut *query.body {
        for (number, item) in select.projection.iter_mut().enumerate() {
            let (SelectItem::UnnamedExpr(value) | SelectItem::ExprWithAlias { expr: value, .. }) = item
            else {
                break;
            };
            booleans.extend(is_boolean(value).then_some(number));
            *value = shown(value).unwrap_or_else(|| value.clone());
        }
    }
    _ = VisitMut::visit(query, &mut Quotes);
    Some(Translation::Sqlite(query.to_string(), booleans))
}

#[derive(Default)]
struct CteNames(Vec<String>);

impl Visitor for CteNames {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        let ctes = query.with.iter().flat_map(|with| &with.cte_tables);
        self.0.extend(ctes.map(|cte| cte.alias.name.value.to_lowercase()));
        ControlFlow::Continue(())
    }
}

struct ToSqlite;

impl VisitorMut for ToSqlite {
    type Break = String;

    fn post_visit_expr(&mut self, expression: &mut Expr) -> ControlFlow<String> {
        match expression {
            Expr::Cast { expr, data_type, .. } => match cast(expr, data_type) {
                Some(value) => *expression = value,
                None => return ControlFlow::Break(format!("a cast to {data_type}")),
            },
            Expr::BinaryOp { op: BinaryOperator::Divide | BinaryOperator::Modulo, .. } => {
                return ControlFlow::Break("a division".to_owned());
            }
            Expr::Function(call) if last_part(&call.name) == "avg" => {
                return ControlFlow::Break("AVG".to_owned());
            }
            Expr::Like { escape_char, .. } => _ = escape_char.get_or_insert_with(|| text("\\").into()),
            _ => in_sqlite(expression).into_iter().for_each(|simpler| *expression = simpler),
        }
        ControlFlow::Continue(())
    }

    fn post_visit_order_by_expr(&mut self, key: &mut OrderByExpr) -> ControlFlow<String> {
        key.options.nulls_first.get_or_insert(key.options.sort == Some(OrderBySort::Desc));
        ControlFlow::Continue(())
    }
}

/// The library would not double a quote that follows another, or a backslash.
struct Quotes;

impl VisitorMut for Quotes {
    type Break = ();

    fn post_visit_value(&mut self, ValueWithSpan { value, .. }: &mut ValueWithSpan) -> ControlFlow<()> {
        if let Value::SingleQuotedString(text) | Value::EscapedStringLiteral(text) = value {
            *value = Value::Placeholder(format!("'{}'", text.replace('\'', "''")));
        }
        ControlFlow::Continue(())
    }
}

fn last_part(name: &ObjectName) -> String {
    name.0.last().and_then(|part| part.as_ident()).map(|part| part.value.to_lowercase()).unwrap_or_default()
}

fn columns_if_empty(body: &SetExpr) -> Option<Vec<String>> {
    let is_empty = |table: &TableFactor| match table {
        TableFactor::Table { name, .. } => ALWAYS_EMPTY.contains(&last_part(name).as_str()),
        TableFactor::Derived { subquery, .. } => columns_if_empty(&subquery.body).is_some(),
        _ => false,
    };
    let joins_nothing = |join: &Join| {
        matches!(join.join_operator, JoinOperator::Join(_) | JoinOperator::Inner(_))
            && is_empty(&join.relation)
    };
    let keeps_right_side = |join: &Join| {
        matches!(
            join.join_operator,
            JoinOperator::Right(_) | JoinOperator::RightOuter(_) | JoinOperator::FullOuter(_)
        )
    };
    let has_no_rows = |from: &TableWithJoins| {
        (is_empty(&from.relation) || from.joins.iter().any(joins_nothing))
            && !from.joins.iter().any(keeps_right_side)
    };
    let name = |item: &SelectItem| match item {
        SelectItem::ExprWithAlias { alias, .. } => alias.value.clone(),
        other => other.to_string().rsplit('.').next().unwrap_or_default().to_owned(),
    };
    match body {
        SetExpr::Select(select) if select.from.iter().any(has_no_rows) && !is_one_total(select) => {
            Some(select.projection.iter().map(name).collect())
        }
        SetExpr::SetOperation { left, right, .. } => columns_if_empty(right).and(columns_if_empty(left)),
        _ => None,
    }
}

/// Whether it has an aggregate and no groups, and so gives a row even of none.
fn is_one_total(select: &Select) -> bool {
    let is_aggregate = |expression: &Expr| match expression {
        Expr::Function(call) if call.over.is_none() && TOTALS.contains(&last_part(&call.name).as_str()) => {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    };
    let is_own = |item: &&SelectItem| !item.to_string().contains("SELECT ");
    matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty())
        && select
            .projection
            .iter()
            .filter(is_own)
            .any(|item| visit_expressions(item, is_aggregate).is_break())
}

fn text(text: &str) -> Expr {
    Expr::value(Value::SingleQuotedString(text.to_owned()))
}

/// A call of one of the functions that `add_functions` has made.
fn call(name: &str, argument: &Expr) -> Expr {
    let args = vec![FunctionArg::Unnamed(argument.clone().into())];
    Expr::Function(Function {
        name: vec![Ident::new(name)].into(),
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        args: FunctionArguments::List(FunctionArgumentList {
            duplicate_treatment: None,
            args,
            clauses: Vec::new(),
        }),
        within_group: Vec::new(),
        filter: None,
        null_treatment: None,
        over: None,
    })
}

/// SQLite compares values by themselves, whatever their type is said to be, so a cast has to convert its value.
fn cast(value: &Expr, ty: &DataType) -> Option<Expr> {
    let function = match ty.to_string().to_lowercase().trim_start_matches("pg_catalog.") {
        "regclass" => "as_regclass",
        "regtype" => "as_regtype",
        "bool" | "boolean" => "as_boolean",
        "oid" | "int2" | "int4" | "int8" | "smallint" | "int" | "integer" | "bigint" | "numeric"
        | "float8" => "as_integer",
        "text" | "varchar" | "name" if is_boolean(value) => "boolean_text",
        "text" | "varchar" | "name" | "\"char\"" => {
            return Some(shown(value).unwrap_or_else(|| call("as_text", value)));
        }
        _ => return None,
    };
    Some(call(function, value))
}

/// A `regclass` or a `regtype` is compared as a number, and shown as a name.
fn shown(value: &Expr) -> Option<Expr> {
    match value {
        Expr::Nested(inner) => shown(inner),
        Expr::Function(cast) if last_part(&cast.name) == "as_regclass" => Some(call("regclass_text", value)),
        Expr::Function(cast) if last_part(&cast.name) == "as_regtype" => Some(call("regtype_text", value)),
        _ => None,
    }
}

fn is_boolean(expression: &Expr) -> bool {
    use BinaryOperator::{And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or};
    match expression {
        Expr::Nested(inner) => is_boolean(inner),
        Expr::Value(constant) => matches!(constant.value, Value::Boolean(_)),
        Expr::Function(call) => last_part(&call.name) == "as_boolean",
        Expr::BinaryOp { op: And | Or | Eq | NotEq | Lt | LtEq | Gt | GtEq, .. }
        | Expr::UnaryOp { op: UnaryOperator::Not, .. }
        | Expr::Exists { .. }
        | Expr::IsNull(_)
        | Expr::IsNotNull(_)
        | Expr::InList { .. }
        | Expr::InSubquery { .. }
        | Expr::Between { .. }
        | Expr::Like { .. }
        | Expr::RLike { .. } => true,
        other => is_boolean_column(other),
    }
}

fn is_boolean_column(expression: &Expr) -> bool {
    let name = match expression {
        Expr::Identifier(name) => Some(name),
        Expr::CompoundIdentifier(parts) => parts.last(),
        _ => None,
    };
    name.is_some_and(|name| TABLES.contains(&format!(" {} BOOLEAN", name.value.to_lowercase())))
}

/// What stands for `expression` in SQLite, if it has to change. Its operands have changed already.
fn in_sqlite(expression: &Expr) -> Option<Expr> {
    let matches = |text: &Expr, pattern: &Expr, negated| {
        Some(Expr::RLike {
            negated,
            expr: text.clone().into(),
            pattern: pattern.clone().into(),
            regexp: true,
        })
    };
    match expression {
        Expr::BinaryOp { left, op, right } if is_boolean(left) != is_boolean(right) => {
            let [left, right] = [left, right].map(|side| call("as_boolean", side).into());
            Some(Expr::BinaryOp { left, op: op.clone(), right })
        }
        Expr::Collate { expr, .. } => Some(Expr::Nested(expr.clone())),
        Expr::BinaryOp { left, op: BinaryOperator::PGRegexMatch, right } => matches(left, right, false),
        Expr::BinaryOp { left, op: BinaryOperator::PGRegexNotMatch, right } => matches(left, right, true),
        Expr::BinaryOp { left, op: BinaryOperator::PGCustomBinaryOperator(name), right } => {
            match name.last()?.as_str() {
                operator @ ("~" | "!~") => matches(left, right, operator == "!~"),
                _ => None,
            }
        }
        Expr::AnyOp { left, compare_op: BinaryOperator::Eq, right, .. } => match &**right {
            Expr::Array(array) => {
                Some(Expr::InList { expr: left.clone(), list: array.elem.clone(), negated: false })
            }
            _ => None,
        },
        Expr::Function(call) => {
            let mut call = call.clone();
            let name = match last_part(&call.name).as_str() {
                "array_agg" => "json_group_array".to_owned(),
                "json_build_object" => "json_object".to_owned(),
                other => other.to_owned(),
            };
            call.name = vec![Ident::new(name)].into();
            Some(Expr::Function(call))
        }
        _ => None,
    }
}
