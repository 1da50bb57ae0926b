//! From PostgreSQL's dialect to SQLite's, for queries of the catalog.

use std::ops::ControlFlow;

use sqlparser::ast::{
    BinaryOperator, Expr, GroupByExpr, Ident, Join, JoinOperator, ObjectName, Select, SelectItem, SetExpr,
    Statement, TableFactor, TableWithJoins, Value, visit_expressions, visit_expressions_mut, visit_relations,
};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;
use trefoil_schema::{Datum, Type};

use super::{CONSTANT_FUNCTIONS, TABLES};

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
    Sqlite(String),
    /// With the names of the columns.
    NoRows(Vec<String>),
}

/// `None` unless `sql` is a query that reads the catalog, or calls one of its functions and reads nothing.
/// `is_own` tells the names of the network's tables and the researcher's views.
pub fn translate(sql: &str, is_own: impl Fn(&str) -> bool) -> Option<Translation> {
    let mut statements = Parser::parse_sql(&PostgreSqlDialect {}, sql).ok()?;
    let [statement @ Statement::Query(_)] = &mut statements[..] else { return None };
    let (mut reads_tables, mut reads_catalog) = (false, false);
    _ = visit_relations(&*statement, |name| {
        let name = name.to_string().to_lowercase().replace('"', "");
        reads_catalog |= name.starts_with("pg_") && !is_own(&name) || name.starts_with("information_schema.");
        reads_tables = true;
        ControlFlow::<()>::Continue(())
    });
    let calls_catalog = visit_expressions(&*statement, |expression| match expression {
        Expr::Function(call) if CONSTANT_FUNCTIONS.iter().any(|known| known.0 == last_part(&call.name)) => {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    });
    if !reads_catalog && (reads_tables || calls_catalog.is_continue()) {
        return None;
    }
    if let Statement::Query(query) = statement
        && let Some(names) = columns_if_empty(&query.body)
    {
        return Some(Translation::NoRows(names));
    }
    _ = visit_expressions_mut(statement, |expression| {
        if let Some(simpler) = in_sqlite(expression) {
            *expression = simpler;
        }
        ControlFlow::<()>::Continue(())
    });
    Some(Translation::Sqlite(statement.to_string()))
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

/// A constant in quotes as a value of the type `ty`, unless that is a text to SQLite.
fn typed(constant: &Expr, ty: &str) -> Option<Expr> {
    let text = match constant {
        Expr::Nested(inner) => return typed(inner, ty),
        Expr::Value(value) if let Value::SingleQuotedString(text) = &value.value => text.trim(),
        _ => return None,
    };
    let sql = match ty.to_lowercase().trim_start_matches("pg_catalog.") {
        "bool" | "boolean" => (Type::Boolean.parse(text)? == Datum::Boolean(true)).to_string(),
        "regclass" if text.parse::<u32>().is_err() => {
            let name =
                Parser::new(&PostgreSqlDialect {}).try_with_sql(text).ok()?.parse_object_name(false).ok()?;
            let last = name.0.last()?.as_ident()?;
            let name =
                if last.quote_style.is_some() { last.value.clone() } else { last.value.to_lowercase() };
            format!("(SELECT oid FROM pg_class WHERE relname = '{}')", name.replace('\'', "''"))
        }
        "regclass" | "oid" | "int2" | "int4" | "int8" | "smallint" | "int" | "integer" | "bigint"
        | "numeric" | "float8" => Type::BigInt.parse(text)?.to_string(),
        _ => return None,
    };
    Parser::new(&PostgreSqlDialect {}).try_with_sql(&sql).ok()?.parse_expr().ok()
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
        // SQLite compares values by themselves, whatever their type is said to be.
        Expr::Cast { expr, data_type, .. } if let Some(value) = typed(expr, &data_type.to_string()) => {
            Some(value)
        }
        Expr::BinaryOp { left, op, right }
            if is_boolean_column(left)
                && let Some(value) = typed(right, "bool") =>
        {
            Some(Expr::BinaryOp { left: left.clone(), op: op.clone(), right: value.into() })
        }
        Expr::Cast { expr, .. } | Expr::Collate { expr, .. } => Some(Expr::Nested(expr.clone())),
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
