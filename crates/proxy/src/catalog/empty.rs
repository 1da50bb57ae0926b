//! A query that starts from a catalog which is always empty has no rows. It is checked like any other,
//! but may have the arrays and functions with which drivers read those catalogs: only their types are needed.

use std::ops::ControlFlow::{self, Break, Continue};

use rusqlite::Connection;
use rusqlite::functions::FunctionFlags;
use sqlparser::ast::{
    AccessExpr, BinaryOperator, Expr, FunctionArguments, Ident, Join, JoinOperator, Query, Select, SetExpr,
    Subscript, TableFactor, TableWithJoins, Value, VisitMut, VisitorMut, visit_expressions,
};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;

use super::casts::AtMost;
use super::clauses;
use super::translate::{call, call_of, last_part, quoted_text};
use super::types::Type;

/// Catalogs of things that Trefoil does not have.
pub const ALWAYS_EMPTY: [&str; 11] = [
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
pub const TABLES: &str = include_str!("empty.sql");

/// The types of their arguments, and of their values. An unknown one is that of the first argument's elements.
const FUNCTIONS: [(&[&str], &[Type], Type); 17] = {
    use Type::{Array, Boolean, Integer, Null, Oid, Record, Text, Unknown};
    const ARRAY: Type = Array(&Unknown);
    [
        (&["unnest"], &[ARRAY], Unknown),
        (&["array_length", "array_lower", "array_upper", "generate_subscripts"], &[ARRAY, Integer], Integer),
        (&["array_to_string"], &[ARRAY, Text], Text),
        (&["_pg_expandarray"], &[Array(&Integer)], Record(&Integer)),
        (&["generate_series"], &[Integer, Integer], Integer),
        (&["bool_and", "bool_or"], &[Boolean], Boolean),
        (&["format"], &[Text, Null, Null], Text),
        (&["pg_get_function_arguments", "pg_get_function_result", "pg_get_function_sqlbody"], &[Oid], Text),
        (&["pg_get_function_identity_arguments", "pg_get_functiondef"], &[Oid], Text),
        (&["pg_get_statisticsobjdef_columns", "pg_get_triggerdef"], &[Oid], Text),
        (&["pg_function_is_visible", "pg_statistics_obj_is_visible"], &[Oid], Boolean),
        (&["pg_relation_is_publishable"], &[Oid], Boolean),
        (&["form_element"], &[ARRAY, Integer], Unknown),
        (&["form_field"], &[Record(&Integer)], Integer),
        (&["form_array"], &[Null], ARRAY),
        (&["form_smallints"], &[Array(&Integer)], Array(&Integer)),
        (&["form_schema"], &[Oid], Text),
    ]
};
/// Begins the name of a function that stands for a form which SQLite lacks.
const FORM: &str = "form_";
const SET_RETURNING: [&str; 4] = ["unnest", "generate_subscripts", "generate_series", "_pg_expandarray"];

/// The types of its arguments and of its value, if it is one of the functions that are never called.
pub fn signature(name: &str) -> Option<(&'static [Type], Type)> {
    FUNCTIONS
        .iter()
        .find(|(names, ..)| names.contains(&name))
        .map(|&(_, arguments, value)| (arguments, value))
}

/// Gives SQLite the names of the tables and functions.
pub fn declare(database: &Connection) -> rusqlite::Result<()> {
    for &name in FUNCTIONS.iter().flat_map(|(names, ..)| *names) {
        if name.starts_with("bool_") {
            database.create_aggregate_function(name, 1, FunctionFlags::empty(), AtMost(0, name))?;
        } else {
            database.create_scalar_function(name, -1, FunctionFlags::empty(), |_| Ok(None::<i64>))?;
        }
    }
    database.execute_batch(TABLES)
}

/// Whether `body`, which is sorted by the `order`, has no rows.
pub fn has_no_rows(body: &SetExpr, order: &[&Expr]) -> bool {
    let is_empty = |table: &TableFactor| match table {
        TableFactor::Table { name, .. } => ALWAYS_EMPTY.contains(&last_part(name).as_str()),
        TableFactor::Derived { subquery, .. } => has_no_rows(&subquery.body, &clauses::order_of(subquery)),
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
    let reads_nothing = |from: &TableWithJoins| {
        (is_empty(&from.relation) || from.joins.iter().any(joins_nothing))
            && !from.joins.iter().any(keeps_right_side)
    };
    match body {
        SetExpr::Select(select) => {
            select.from.iter().any(reads_nothing) && !clauses::has_total(select, order)
        }
        SetExpr::SetOperation { left, right, .. } => has_no_rows(left, &[]) && has_no_rows(right, &[]),
        _ => false,
    }
}

/// Replaces each form that SQLite lacks by one that reads the same names, and takes and gives the same types.
pub fn simplify(query: &mut Query) -> ControlFlow<String> {
    visit_expressions(&*query, |value| {
        let Expr::Function(call) = value else { return Continue(()) };
        let (name, full_name) = (last_part(&call.name), call.name.to_string());
        let is_elsewhere = (name == "_pg_expandarray") != full_name.starts_with("information_schema.");
        if is_elsewhere || name.starts_with(FORM) { Break(full_name) } else { Continue(()) }
    })?;
    let mut simplifier = Simplifier { misplaced: 0 };
    query.visit(&mut simplifier)?;
    if simplifier.misplaced > 0 { Break("a set in an expression".to_owned()) } else { Continue(()) }
}

struct Simplifier {
    /// The calls that return a set, less those that are a column of an answer or are under a field of one.
    misplaced: isize,
}

fn returns_set(value: &Expr) -> bool {
    matches!(value, Expr::Function(call) if SET_RETURNING.contains(&last_part(&call.name).as_str()))
}

impl VisitorMut for Simplifier {
    type Break = String;

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<String> {
        for mut column in select.projection.iter().filter_map(clauses::value_of) {
            if let Expr::CompoundFieldAccess { root, .. } = column
                && let Expr::Nested(record) = &**root
            {
                column = record;
            }
            self.misplaced -= isize::from(returns_set(column));
        }
        Continue(())
    }

    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<String> {
        as_subquery(table).into_iter().for_each(|subquery| *table = subquery);
        Continue(())
    }

    fn pre_visit_expr(&mut self, value: &mut Expr) -> ControlFlow<String> {
        self.misplaced += isize::from(returns_set(value));
        if let Expr::Function(call) = value {
            call.name.0.retain(|part| part.to_string() != "information_schema");
        }
        simpler(value).into_iter().for_each(|simpler| *value = simpler);
        Continue(())
    }
}

/// A function in `FROM`, as a subquery that calls it.
fn as_subquery(table: &TableFactor) -> Option<TableFactor> {
    let (call, alias, is_numbered) = match table {
        TableFactor::Table { name, args: Some(list), alias, with_ordinality, .. }
            if last_part(name) == "generate_series" =>
        {
            let arguments: Vec<String> = list.args.iter().map(ToString::to_string).collect();
            (format!("{name}({})", arguments.join(", ")), alias, with_ordinality)
        }
        TableFactor::UNNEST { array_exprs, alias, with_ordinality, with_offset: false, .. } => {
            let [array] = &array_exprs[..] else { return None };
            (format!("unnest({array})"), alias, with_ordinality)
        }
        _ => return None,
    };
    let (table, columns) = alias.as_ref().map(|alias| (&alias.name, &alias.columns[..]))?;
    let columns = match (columns, is_numbered) {
        ([], false) => format!("{call} AS {table}"),
        ([value], false) => format!("{call} AS {value}"),
        ([value, number], true) => format!("{call} AS {value}, 1::int8 AS {number}"),
        _ => return None,
    };
    let parser = Parser::new(&PostgreSqlDialect {}).try_with_sql(&format!("(SELECT {columns}) {table}"));
    parser.ok()?.parse_table_factor().ok()
}

fn simpler(value: &Expr) -> Option<Expr> {
    let is_type =
        |ty: &dyn ToString, name| ty.to_string().to_lowercase().trim_start_matches("pg_catalog.") == name;
    let one = Expr::value(Value::Number("1".into(), false));
    Some(match value {
        Expr::CompoundFieldAccess { root, access_chain } => match (&**root, &access_chain[..]) {
            (Expr::Nested(record), [AccessExpr::Dot(Expr::Identifier(field))]) => {
                ["n", "x"].contains(&field.value.as_str()).then(|| call("form_field", record))?
            }
            (Expr::Identifier(first), [path @ .., AccessExpr::Subscript(Subscript::Index { index })]) => {
                let part = |part: &AccessExpr| match part {
                    AccessExpr::Dot(Expr::Identifier(name)) => Some(name.clone()),
                    _ => None,
                };
                let name: Option<Vec<Ident>> =
                    [Some(first.clone())].into_iter().chain(path.iter().map(part)).collect();
                let array = match name? {
                    name if name.len() == 1 => Expr::Identifier(name[0].clone()),
                    name => Expr::CompoundIdentifier(name),
                };
                call_of("form_element", &[&array, index])
            }
            _ => return None,
        },
        Expr::AnyOp { left, compare_op: BinaryOperator::Eq, right, .. } => {
            clauses::column_name(right)?;
            let right = call_of("form_element", &[right, &one]).into();
            Expr::BinaryOp { left: left.clone(), op: BinaryOperator::Eq, right }
        }
        Expr::Function(function) if function.name.to_string().eq_ignore_ascii_case("array") => {
            let FunctionArguments::Subquery(query) = &function.args else { return None };
            call("form_array", &Expr::Subquery(query.clone()))
        }
        // This is how psql asks whether a policy is for everybody.
        Expr::BinaryOp { left, op: BinaryOperator::Eq, right }
            if clauses::column_name(left) == Some("polroles") && quoted_text(right) == Some("{0}") =>
        {
            Expr::IsNull(left.clone())
        }
        Expr::Cast { expr, data_type, .. } if is_type(data_type, "int2[]") => call("form_smallints", expr),
        Expr::Cast { expr, data_type, .. } if is_type(data_type, "text") => match &**expr {
            Expr::Cast { expr, data_type, .. }
                if is_type(data_type, "regnamespace") && clauses::column_name(expr).is_some() =>
            {
                call("form_schema", expr)
            }
            _ => return None,
        },
        Expr::Substring { expr, substring_from: Some(from), substring_for, special: false, .. } => {
            Expr::Substring {
                expr: expr.clone(),
                substring_from: Some(from.clone()),
                substring_for: substring_for.clone(),
                special: true,
                shorthand: false,
            }
        }
        Expr::Trim { expr, trim_what: Some(what), trim_characters: None, .. } => Expr::Trim {
            expr: expr.clone(),
            trim_where: None,
            trim_what: None,
            trim_characters: Some(vec![*what.clone()]),
        },
        _ => return None,
    })
}
