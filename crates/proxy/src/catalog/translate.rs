//! From PostgreSQL's dialect to SQLite's, for queries of the catalog.

use std::ops::ControlFlow;

use sqlparser::ast::*;
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;

use trefoil_operators::Kind;

use super::functions;

/// Catalogs of things that Trefoil does not have. Queries that start from one are often the most exotic.
const ALWAYS_EMPTY: [&str; 13] = [
    "pg_auth_members",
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
    // Every array that is stored in the catalog is empty.
    "unnest",
];

pub enum Translation {
    /// With the type of each column, where its expression shows that.
    Sqlite { sql: String, kinds: Vec<Option<Kind>> },
    /// With the names of the columns.
    NoRows(Vec<String>),
}

/// `None` unless `sql` is a query that reads the catalog, or calls one of its functions and reads nothing.
pub fn translate(sql: &str) -> Option<Translation> {
    let mut statements = Parser::parse_sql(&PostgreSqlDialect {}, sql).ok()?;
    let [statement @ Statement::Query(_)] = &mut statements[..] else { return None };
    let (mut reads_tables, mut reads_catalog) = (false, false);
    _ = visit_relations(&*statement, |name| {
        let name = name.to_string().to_lowercase().replace('"', "");
        reads_catalog |= name.starts_with("pg_") || name.starts_with("information_schema.");
        reads_tables = true;
        ControlFlow::<()>::Continue(())
    });
    let calls_catalog = visit_expressions(&*statement, |expression| match expression {
        Expr::Function(call) if functions::exists(&last_part(&call.name)) => ControlFlow::Break(()),
        Expr::Identifier(name) if is_keyword_call(name) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    });
    if !reads_catalog && (reads_tables || calls_catalog.is_continue()) {
        return None;
    }
    let Statement::Query(query) = statement else { return None };
    if let Some(names) = columns_if_empty(query, &[]) {
        return Some(Translation::NoRows(names));
    }
    let kinds =
        first_select(&query.body).into_iter().flat_map(|select| &select.projection).map(kind).collect();
    _ = VisitMut::visit(query, &mut InSqlite);
    Some(Translation::Sqlite { sql: query.to_string(), kinds })
}

fn first_select(body: &SetExpr) -> Option<&Select> {
    match body {
        SetExpr::Select(select) => Some(select),
        SetExpr::SetOperation { left, .. } => first_select(left),
        _ => None,
    }
}

/// SQLite has no Booleans, so only the expression tells a truth from a number.
fn kind(item: &SelectItem) -> Option<Kind> {
    let (SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }) = item else { return None };
    let is_boolean = match expr {
        Expr::BinaryOp { op, .. } => matches!(op, BinaryOperator::Eq | BinaryOperator::NotEq),
        Expr::UnaryOp { op, .. } => *op == UnaryOperator::Not,
        Expr::Function(call) => functions::TRUE.contains(&last_part(&call.name).as_str()),
        Expr::Value(value) => matches!(value.value, Value::Boolean(_)),
        _ => matches!(expr, Expr::IsNull(_) | Expr::IsNotNull(_) | Expr::Exists { .. }),
    };
    is_boolean.then_some(Kind::Boolean)
}

/// Whether this is one of SQL's functions that have no parentheses.
fn is_keyword_call(name: &Ident) -> bool {
    let name = name.value.to_lowercase();
    name.starts_with("current_") && functions::exists(&name)
}

fn last_part(name: &ObjectName) -> String {
    name.0.last().and_then(|part| part.as_ident()).map(|part| part.value.to_lowercase()).unwrap_or_default()
}

/// The names of a query's columns, if it starts from a table that has no rows, or from one of the CTEs in `empty`.
fn columns_if_empty(query: &Query, empty: &[String]) -> Option<Vec<String>> {
    let mut empty = empty.to_vec();
    for cte in query.with.iter().flat_map(|with| &with.cte_tables) {
        if columns_if_empty(&cte.query, &empty).is_some() {
            empty.push(cte.alias.name.value.to_lowercase());
        }
    }
    if !has_no_rows(&query.body, &empty) {
        return None;
    }
    Some(first_select(&query.body)?.projection.iter().map(|item| heading(item).unwrap_or_default()).collect())
}

fn has_no_rows(body: &SetExpr, empty: &[String]) -> bool {
    let is_empty = |table: &TableFactor| match table {
        TableFactor::Table { name, .. } => {
            ALWAYS_EMPTY.contains(&last_part(name).as_str()) || empty.contains(&last_part(name))
        }
        TableFactor::Derived { subquery, .. } => columns_if_empty(subquery, empty).is_some(),
        _ => matches!(table, TableFactor::UNNEST { .. }),
    };
    let joins_nothing = |join: &Join| {
        matches!(join.join_operator, JoinOperator::Join(_) | JoinOperator::Inner(_))
            && is_empty(&join.relation)
    };
    let counts = |select: &Select| {
        select.projection.iter().any(|item| item.to_string().to_lowercase().contains("count("))
    };
    match body {
        SetExpr::Select(select) => {
            !counts(select)
                && select
                    .from
                    .iter()
                    .any(|from| is_empty(&from.relation) || from.joins.iter().any(joins_nothing))
        }
        SetExpr::SetOperation { left, right, .. } => has_no_rows(left, empty) && has_no_rows(right, empty),
        _ => false,
    }
}

/// What PostgreSQL calls a column, if it has a name.
fn heading(item: &SelectItem) -> Option<String> {
    let name = match item {
        SelectItem::ExprWithAlias { alias: name, .. } | SelectItem::UnnamedExpr(Expr::Identifier(name)) => {
            name
        }
        SelectItem::UnnamedExpr(Expr::CompoundIdentifier(parts)) => parts.last()?,
        SelectItem::UnnamedExpr(Expr::Function(call)) => return Some(last_part(&call.name)),
        _ => return None,
    };
    Some(if name.quote_style.is_some() { name.value.clone() } else { name.value.to_lowercase() })
}

/// Respells a query, from its leaves up.
struct InSqlite;

impl VisitorMut for InSqlite {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        while let SetExpr::SetOperation { left, right, op: SetOperator::Union, .. } = &*query.body
            && has_no_rows(right, &[])
        {
            query.body = left.clone();
        }
        ControlFlow::Continue(())
    }

    /// An alias is quoted, since it may be one of SQLite's keywords.
    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        for item in &mut select.projection {
            if let Some(name) = heading(item)
                && let SelectItem::ExprWithAlias { expr, .. }
                | SelectItem::UnnamedExpr(expr @ Expr::Function(_)) = item
            {
                *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias: Ident::with_quote('"', name) };
            }
        }
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<()> {
        if let Some(respelled) =
            table_in_sqlite(table).and_then(|sql| parser(&sql)?.parse_table_factor().ok())
        {
            *table = respelled;
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        if let Some(respelled) = in_sqlite(expr).and_then(|sql| parser(&sql)?.parse_expr().ok()) {
            *expr = respelled;
        }
        ControlFlow::Continue(())
    }
}

fn parser(sql: &str) -> Option<Parser<'static>> {
    Parser::new(&PostgreSqlDialect {}).try_with_sql(sql).ok()
}

/// What stands for a function that gives rows.
fn table_in_sqlite(table: &TableFactor) -> Option<String> {
    let TableFactor::Table { name, args: Some(arguments), alias, .. } = table else { return None };
    let name = last_part(name);
    let alias_name = alias.as_ref().map_or(&name, |alias| &alias.name.value);
    let column =
        alias.iter().flat_map(|alias| &alias.columns).next().map_or(alias_name, |column| &column.name.value);
    match (name.as_str(), &arguments.args[..]) {
        ("generate_series", [first, last]) => Some(format!(
            "(SELECT value AS {column} FROM json_each(series({first}, {last}))) AS {alias_name}"
        )),
        ("pg_get_keywords", []) => Some(format!("{name} AS {alias_name}")),
        _ => None,
    }
}

/// What stands for `expression` in SQLite, if it has to change. An array is held as PostgreSQL's text of it.
fn in_sqlite(expression: &Expr) -> Option<String> {
    Some(match expression {
        Expr::Cast { expr, data_type, .. } => {
            match data_type.to_string().to_lowercase().rsplit('.').next()? {
                "regclass" => format!("to_regclass({expr})"),
                "regproc" => format!("replace({expr}, 'pg_catalog.', '')"),
                // SQLite compares values by themselves, whatever their type is said to be.
                _ => format!("({expr})"),
            }
        }
        Expr::Collate { expr, .. } => format!("({expr})"),
        Expr::BinaryOp { left, op, right } => {
            let operator = match op {
                BinaryOperator::PGCustomBinaryOperator(name) => name.last()?.clone(),
                other => other.to_string(),
            };
            match operator.as_str() {
                "~" => format!("regexp({right}, {left})"),
                "!~" => format!("(NOT regexp({right}, {left}))"),
                _ => return None,
            }
        }
        Expr::AnyOp { left, compare_op: BinaryOperator::Eq, right, .. } => {
            format!("array_has({right}, {left})")
        }
        Expr::AllOp { left, compare_op: BinaryOperator::NotEq, right } => {
            format!("(NOT array_has({right}, {left}))")
        }
        Expr::Array(array) => {
            format!("array_of({})", array.elem.iter().map(Expr::to_string).collect::<Vec<_>>().join(", "))
        }
        Expr::CompoundFieldAccess { root, access_chain } => match &access_chain[..] {
            [AccessExpr::Subscript(Subscript::Index { index })] => format!("array_element({root}, {index})"),
            _ => return None,
        },
        Expr::Value(ValueWithSpan { value: Value::EscapedStringLiteral(text), .. }) => {
            Value::SingleQuotedString(text.clone()).to_string()
        }
        Expr::Identifier(name) if is_keyword_call(name) => format!("\"{name}\"()"),
        Expr::Function(call) => call_in_sqlite(call)?,
        _ => return None,
    })
}

fn call_in_sqlite(call: &Function) -> Option<String> {
    let mut call = call.clone();
    let name = match (last_part(&call.name).as_str(), &call.args) {
        ("array", FunctionArguments::Subquery(query)) => {
            return columns_if_empty(query, &[]).map(|_| "'{}'".into());
        }
        (name, FunctionArguments::None) => return Some(format!("\"{name}\"()")),
        ("array_agg", _) => "json_group_array".to_owned(),
        ("json_build_object", _) => "json_object".to_owned(),
        (other, _) => other.to_owned(),
    };
    call.name = vec![Ident::with_quote('"', name)].into();
    Some(call.to_string())
}
