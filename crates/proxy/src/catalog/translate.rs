//! From PostgreSQL's dialect to SQLite's, for queries of the catalog.

use std::ops::ControlFlow;

use sqlparser::ast::{
    AccessExpr, BinaryOperator, DataType, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentList,
    FunctionArguments, Ident, ObjectName, OrderByExpr, OrderBySort, Query, Select, SelectItem, SetExpr,
    SetOperator, Statement, Value, ValueWithSpan, Visit, VisitMut, Visitor, VisitorMut, visit_expressions,
    visit_relations,
};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::{Token, Tokenizer};

use super::types::{JSON, TREE, Type, Types, is_count};
use super::{TABLES, casts, clauses, empty, is_catalog_function};

/// SQLite ignores the case of a name, in quotes too. So a capital is given to it as this and the small letter.
const CAPITAL: char = '\u{1}';

/// The types of the arguments of each function that has only one list of them, or a few. `Null` stands for any.
const SIGNATURES: [(&[&str], &[&[Type]]); 13] = {
    use Type::{Boolean, Integer, Null, Oid, Text};
    [
        (&["version", "current_schema", "current_database", "row_number", "rank", "dense_rank"], &[&[]]),
        (&["sum", "abs"], &[&[Integer]]),
        (&["count", "min", "max", "array_agg"], &[&[Null]]),
        (&["length", "lower", "upper", "current_setting", "to_regtype"], &[&[Text]]),
        (&["string_agg", "pg_get_serial_sequence"], &[&[Text, Text]]),
        (&["replace"], &[&[Text, Text, Text]]),
        (&["pg_get_userbyid"], &[&[Oid]]),
        (&["pg_table_is_visible", "pg_type_is_visible", "pg_collation_is_visible"], &[&[Oid]]),
        (&["format_type", "col_description"], &[&[Oid, Integer]]),
        (&["obj_description"], &[&[Oid], &[Oid, Text]]),
        (&["pg_get_constraintdef"], &[&[Oid], &[Oid, Boolean]]),
        (&["pg_get_indexdef"], &[&[Oid], &[Oid, Integer, Boolean]]),
        (&["pg_get_expr"], &[&[TREE, Oid], &[TREE, Oid, Boolean]]),
    ]
};

pub struct Translation {
    pub sql: String,
    /// The types of its columns up to the first `*`.
    pub first: Vec<Type>,
    /// These tell the others by their names.
    pub types: Types,
    /// Its casts of constants. If one fails, so does the query.
    pub constants: Vec<String>,
    /// It is known to have no rows, and may call functions that compute nothing.
    pub is_empty: bool,
}

/// `None` unless `sql` is a query that reads the catalog, or calls one of its functions and reads nothing.
/// `is_own` tells the names of the network's tables and the researcher's views.
/// An error has what SQLite would not compute as PostgreSQL does.
pub fn translate(sql: &str, is_own: impl Fn(&str) -> bool) -> Option<Result<Translation, String>> {
    let mut statements = parse(sql)?;
    let [statement @ Statement::Query(_)] = &mut statements[..] else { return None };
    let (mut reads_tables, mut reads_catalog, mut ctes) = (false, false, CteNames::default());
    _ = Visit::visit(&*statement, &mut ctes);
    let is_cte = |name: &str| ctes.0.iter().any(|cte| cte == name);
    let is_own = |name: &str| is_own(name) || is_cte(name);
    let spelled = |name: &ObjectName| name.to_string().to_lowercase().replace('"', "");
    let is_catalog =
        |name: &str| name.starts_with("pg_") && !is_own(name) || name.starts_with("information_schema.");
    _ = visit_relations(&*statement, |name| {
        (reads_tables, reads_catalog) = (true, reads_catalog || is_catalog(&spelled(name)));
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
    let hides_catalog = empty::ALWAYS_EMPTY.iter().any(|name| is_own(name));
    let is_empty = !hides_catalog && empty::has_no_rows(&query.body, &clauses::order_of(query));
    // SQLite would take a plain `columns` for the catalog's.
    let check_table = |name: &ObjectName| match spelled(name) {
        name if is_catalog(&name) || is_cte(&name) => ControlFlow::Continue(()),
        name => ControlFlow::Break(format!("reading {name} beside it")),
    };
    Some(match translate_query(query, is_empty, check_table) {
        ControlFlow::Continue(translation) => Ok(translation),
        ControlFlow::Break(what) => Err(what),
    })
}

fn translate_query(
    query: &mut Query,
    is_empty: bool,
    check_table: impl Fn(&ObjectName) -> ControlFlow<String>,
) -> ControlFlow<String, Translation> {
    if let SetExpr::Select(select) = &mut *query.body {
        select.projection.iter_mut().for_each(name_column);
    }
    if is_empty {
        empty::simplify(query)?;
    }
    visit_relations(&*query, check_table)?;
    let types = Types::of(query, is_empty);
    let (first, mut constants) = (types.of_columns(&query.body), Vec::new());
    clauses::check(query, &types)?;
    VisitMut::visit(query, &mut ToSqlite(&types, is_empty))?;
    visit_expressions(&*query, |expression| {
        if is_constant_cast(expression) {
            let mut cast = expression.clone();
            _ = VisitMut::visit(&mut cast, &mut Spelling);
            constants.push(cast.to_string());
        }
        ControlFlow::<String>::Continue(())
    })?;
    _ = VisitMut::visit(query, &mut Spelling);
    ControlFlow::Continue(Translation { sql: query.to_string(), first, types, constants, is_empty })
}

/// With no capital in any name.
fn parse(sql: &str) -> Option<Vec<Statement>> {
    let mut tokens = Tokenizer::new(&PostgreSqlDialect {}, sql).tokenize_with_location().ok()?;
    // The parser would read it as `=`.
    if tokens.iter().any(|token| token.token == Token::DoubleEq) {
        return None;
    }
    for token in &mut tokens {
        let Token::Word(word) = &mut token.token else { continue };
        let is_marked = |it: char| word.quote_style.is_some() && (it.is_ascii_uppercase() || it == CAPITAL);
        let spelled =
            |it: char| is_marked(it).then_some(CAPITAL).into_iter().chain([it.to_ascii_lowercase()]);
        word.value = word.value.chars().flat_map(spelled).collect();
    }
    Parser::new(&PostgreSqlDialect {}).with_tokens_with_locations(tokens).parse_statements().ok()
}

/// A name of the translation, or a message that quotes one, as the query has it.
pub fn with_capitals(text: &str) -> String {
    let mut letters = text.chars();
    let next = || match letters.next()? {
        CAPITAL => letters.next().map(|it| it.to_ascii_uppercase()),
        other => Some(other),
    };
    std::iter::from_fn(next).collect()
}

/// PostgreSQL computes a cast of constants at once, and SQLite would only if a row reached it.
fn is_constant_cast(expression: &Expr) -> bool {
    let is_cast =
        |part: &Expr| matches!(part, Expr::Function(call) if last_part(&call.name).starts_with("as_"));
    // Drivers name catalogs and the type of triggers, which have no number here, where no row reaches.
    let is_catalog = |text: &str| {
        let start = format!("pg_catalog.{} (", text.trim_start_matches("pg_catalog."));
        text == "pg_catalog.trigger" || [TABLES, empty::TABLES].iter().any(|sql| sql.contains(&start))
    };
    let is_constant = |part: &Expr| match part {
        Expr::Value(_) => !quoted_text(part).is_some_and(is_catalog),
        Expr::Nested(_) | Expr::UnaryOp { .. } | Expr::BinaryOp { .. } => true,
        _ => is_cast(part),
    };
    let check =
        |part: &Expr| if is_constant(part) { ControlFlow::Continue(()) } else { ControlFlow::Break(()) };
    is_cast(expression) && visit_expressions(expression, check).is_continue()
}

/// A call has the name of its function, and a cast that of its operand. `ORDER BY` prefers those to a table's columns.
fn name_column(item: &mut SelectItem) {
    fn name(value: &Expr) -> Option<Ident> {
        match value {
            Expr::Cast { expr, .. } | Expr::Nested(expr) => name(expr),
            Expr::Identifier(name) => Some(name.clone()),
            Expr::CompoundIdentifier(parts) => parts.last().cloned(),
            Expr::CompoundFieldAccess { root, access_chain } => {
                let mut fields = access_chain
                    .iter()
                    .filter_map(|it| if let AccessExpr::Dot(field) = it { Some(field) } else { None });
                name(fields.next_back().unwrap_or(root))
            }
            Expr::Function(call) => Some(Ident::with_quote('"', last_part(&call.name))),
            Expr::Subquery(query) => match query.body.as_select()?.projection.first()? {
                SelectItem::ExprWithAlias { alias, .. } => Some(alias.clone()),
                item => name(clauses::value_of(item)?),
            },
            Expr::BinaryOp { .. } | Expr::UnaryOp { .. } | Expr::Value(_) => {
                Some(Ident::with_quote('"', "?column?"))
            }
            _ => None,
        }
    }
    if let SelectItem::UnnamedExpr(expr) = item
        && !matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_))
        && let Some(alias) = name(expr)
    {
        *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias };
    }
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

/// With whether the query has no rows.
struct ToSqlite<'a>(&'a Types, bool);

impl ToSqlite<'_> {
    /// Gives quoted constants the type of the values that they stand with. `None` if those have no one type.
    fn unify<'a>(&self, values: impl IntoIterator<Item = &'a mut Expr>) -> Option<()> {
        let values: Vec<&mut Expr> = values.into_iter().collect();
        let types: Vec<Type> = values.iter().map(|value| self.0.of_value(value)).collect();
        let has_oid = types.iter().any(|ty| ty.compared() == Type::Oid);
        let compared = |ty: &Type| if has_oid && *ty == Type::Integer { Type::Oid } else { ty.compared() };
        // PostgreSQL cuts a constant that stands with a `"char"` or a `name`.
        let most_bytes = if types.contains(&Type::Letter) { 1 } else { casts::MAX_NAME_BYTES };
        let is_cut = |value: &&mut Expr| quoted_text(value).is_some_and(|text| text.len() > most_bytes);
        match Type::common(types.iter().map(compared)) {
            Type::Unknown => None,
            // pandas asks whether a query's whole text is the name of a table.
            Type::Text if values.len() == 2 && values.iter().any(|value| self.0.is_name(value)) => {
                for value in values {
                    if let Some(name) = quoted_text(value) {
                        *value = text(&name[..name.floor_char_boundary(most_bytes)]);
                    }
                }
                Some(())
            }
            Type::Text if values.iter().any(is_cut) => None,
            ty => self.require(ty, values),
        }
    }

    /// Makes quoted constants values of this type. `None` if a value has another.
    fn require<'a>(&self, ty: Type, values: impl IntoIterator<Item = &'a mut Expr>) -> Option<()> {
        let values: Vec<&mut Expr> = values.into_iter().collect();
        let widest = self.0.widest(values.iter().map(|value| &**value));
        for value in values {
            match (self.0.of_value(value), ty) {
                (Type::Literal, Type::Boolean) => *value = self.cast(value, ty)?,
                (Type::Literal, Type::Integer) => *value = call(widest, value),
                // PostgreSQL would take a negative one for a large one.
                (Type::Literal | Type::Integer, Type::Oid) => *value = call("as_oid", value),
                (Type::Array(_), Type::Array(Type::Unknown)) => {}
                (own, Type::Array(_) | Type::Record(_)) => (own == ty).then_some(())?,
                (Type::Literal | Type::Null, _) => {}
                (own, _) if own.compared() == ty => {}
                _ => return None,
            }
        }
        Some(())
    }

    /// SQLite compares values by themselves, whatever their type is said to be, so a cast has to convert its value.
    fn cast(&self, value: &Expr, ty: Type) -> Option<Expr> {
        let function = match (self.0.of_value(value), ty) {
            (Type::Unknown, _) => return None,
            (Type::Boolean, Type::Text) => "boolean_text",
            (Type::Regclass, Type::Text) => "regclass_text",
            (Type::Regtype, Type::Text) => "regtype_text",
            (_, Type::Regclass) => "as_regclass",
            (_, Type::Regtype) => "as_regtype",
            (_, Type::Boolean) => "as_boolean",
            (_, Type::Integer) => "as_bigint",
            (_, Type::Oid) => "as_oid",
            _ => "as_text",
        };
        Some(call(function, value))
    }

    /// Whether PostgreSQL has a cast of `value` to the type with this `name`, which is a `ty`.
    fn has_cast(&self, value: &Expr, ty: Type, name: &DataType) -> bool {
        let name = name.to_string().to_lowercase();
        let is_any_of = |names: &[&str]| names.contains(&name.trim_start_matches("pg_catalog."));
        match (self.0.of_value(value), ty) {
            (own, _) if own == ty || ty == Type::Text => true,
            (Type::Literal | Type::Null | Type::Text, _) => true,
            (Type::Boolean, _) => is_any_of(&["int", "int4", "integer"]),
            (Type::Integer, Type::Boolean) => self.0.widest([value]) == "as_integer",
            (Type::Letter | Type::Array(_) | Type::Record(_), _) | (_, Type::Boolean) => false,
            (_, Type::Integer) => is_any_of(&["int", "int4", "integer", "int8", "bigint"]),
            (Type::Regclass, Type::Regtype) | (Type::Regtype, Type::Regclass) => false,
            _ => true,
        }
    }

    /// As [`ToSqlite::coerce`], for the arguments of a call.
    fn coerce_call(&self, call: &mut Function) -> Option<()> {
        let (name, is_aggregate) = (last_part(&call.name), clauses::is_aggregate(call));
        self.require(Type::Boolean, call.filter.as_deref_mut())?;
        let FunctionArguments::List(list) = &mut call.args else { return Some(()) };
        let is_star = list.args == [FunctionArg::Unnamed(FunctionArgExpr::Wildcard)];
        let values = list.args.iter_mut().filter_map(|argument| match argument {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Some(value),
            _ => None,
        });
        let mut values: Vec<&mut Expr> = values.collect();
        let first = values.first().map(|value| self.0.of_value(value));
        match (name.as_str(), first) {
            _ if list.duplicate_treatment.is_some() && !is_aggregate => None,
            ("count", None) if is_star => Some(()),
            ("min" | "max", Some(Type::Boolean))
            | ("sum" | "array_agg", Some(Type::Literal | Type::Null)) => None,
            ("count", Some(JSON)) | ("array_agg" | "form_array", Some(TREE)) => None,
            ("obj_description", _) if values.iter().any(|it| self.0.of_value(it) == Type::Letter) => None,
            ("generate_series", _) if !is_count(values.first()?) => None,
            ("json_build_object", _) => Some(()),
            ("coalesce", _) => self.unify(values),
            ("nullif", _) if values.len() == 2 => self.unify(values),
            ("concat", _) => values.iter_mut().try_for_each(|value| {
                // It writes a Boolean otherwise than a cast does.
                **value = self.cast(value, Type::Text).filter(|_| self.0.of_value(value) != Type::Boolean)?;
                Some(())
            }),
            _ => {
                let lists = match empty::signature(&name) {
                    Some((types, _)) if self.1 => &[types],
                    _ => SIGNATURES.iter().find(|(names, _)| names.contains(&name.as_str()))?.1,
                };
                let types = lists.iter().find(|types| types.len() == values.len())?;
                let is_too_wide = |ty: Type, value: &Expr| {
                    ty == Type::Integer && types.len() > 1 && self.0.widest([value]) == "as_bigint"
                };
                let mut typed = types.iter().zip(values).filter(|(ty, _)| **ty != Type::Null);
                typed.try_for_each(
                    |(&ty, value)| if is_too_wide(ty, value) { None } else { self.require(ty, [value]) },
                )
            }
        }
    }

    /// Makes SQLite read the operands of `expression` as PostgreSQL does. `None` if that cannot be done.
    fn coerce(&self, expression: &mut Expr) -> Option<()> {
        use BinaryOperator::{And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or, StringConcat};
        let ty = self.0.of_value(expression);
        let is_untyped = |value: &Expr| matches!(self.0.of_value(value), Type::Literal | Type::Null);
        match expression {
            // A column of an unknown type may still be counted, or tested for NULL.
            Expr::Identifier(_) | Expr::CompoundIdentifier(_) | Expr::Nested(_) | Expr::Array(_) => Some(()),
            _ if ty == Type::Unknown => None,
            Expr::Cast { expr, data_type, .. } => {
                let is_letter = matches!(&**expr, Expr::Value(it) if it.to_string().len() == "'r'".len());
                let ty = Type::of_cast(data_type).or((is_letter && is_character(data_type)).then_some(ty))?;
                // As a `name`, a Boolean is `t`.
                let is_name = ["name", "identifier"]
                    .iter()
                    .any(|it| data_type.to_string().to_lowercase().ends_with(it));
                let cast =
                    self.cast(expr, ty).filter(|_| !is_name || self.0.of_value(expr) != Type::Boolean)?;
                *expression = match ty {
                    _ if !self.has_cast(expr, ty, data_type) => return None,
                    Type::Integer => call(integer_cast(data_type), expr),
                    _ if is_name => call("as_name", &cast),
                    _ => cast,
                };
                Some(())
            }
            Expr::BinaryOp { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right }
            | Expr::IsDistinctFrom(left, right)
            | Expr::IsNotDistinctFrom(left, right) => self.unify([&mut **left, right]),
            Expr::BinaryOp { left, op: StringConcat, right } => {
                let types = [self.0.of_value(left), self.0.of_value(right)];
                let is_text = |ty: &Type| matches!(ty, Type::Text | Type::Literal | Type::Null);
                let is_odd = |ty: &Type| *ty == Type::Letter || ty.compared() == Type::Unknown;
                if types.iter().any(is_odd) || !types.iter().any(is_text) {
                    return None;
                }
                (**left, **right) = (self.cast(left, ty)?, self.cast(right, ty)?);
                Some(())
            }
            Expr::BinaryOp { left, op: And | Or, right } => self.require(ty, [&mut **left, right]),
            Expr::BinaryOp { left, right, .. } if is_untyped(left) && is_untyped(right) => None,
            Expr::BinaryOp { left, right, .. } => self.require(Type::Integer, [&mut **left, right]),
            Expr::UnaryOp { expr, .. } if ty == Type::Integer && is_untyped(expr) => None,
            Expr::Substring { expr, .. } => self.require(ty, [&mut **expr]),
            Expr::Trim { expr, trim_characters, .. } => {
                self.require(ty, trim_characters.iter_mut().flatten().chain([&mut **expr]))
            }
            Expr::UnaryOp { expr, .. }
            | Expr::IsTrue(expr)
            | Expr::IsNotTrue(expr)
            | Expr::IsFalse(expr)
            | Expr::IsNotFalse(expr) => self.require(ty, [&mut **expr]),
            Expr::InList { expr, list, .. } => self.unify(list.iter_mut().chain([&mut **expr])),
            Expr::InSubquery { expr, subquery, .. } => {
                self.unify([&mut **expr, &mut Expr::Subquery(subquery.clone())])
            }
            Expr::Between { expr, low, high, .. } => self.unify([&mut **expr, low, high]),
            Expr::Like { expr, pattern, escape_char, .. } => {
                escape_char.get_or_insert_with(|| text("\\").into());
                self.require(Type::Text, [&mut **expr, pattern])
            }
            Expr::RLike { expr, pattern, .. } => self.require(Type::Text, [&mut **expr, pattern]),
            Expr::Case { operand, conditions, else_result, .. } => {
                let tests = conditions.iter_mut().map(|it| &mut it.condition);
                match operand {
                    Some(operand) => self.unify(tests.chain([&mut **operand]))?,
                    None => self.require(Type::Boolean, tests)?,
                }
                let mut results =
                    conditions.iter_mut().map(|it| &mut it.result).chain(else_result.as_deref_mut());
                if ty == JSON {
                    return results.all(|it| self.0.of_value(it) != Type::Literal).then_some(());
                }
                self.unify(results)
            }
            Expr::Function(call) => self.coerce_call(call),
            _ => Some(()),
        }
    }
}

impl VisitorMut for ToSqlite<'_> {
    type Break = String;

    fn post_visit_expr(&mut self, expression: &mut Expr) -> ControlFlow<String> {
        let is_untyped = |value: &Expr| matches!(self.0.of_value(value), Type::Literal | Type::Null);
        let is_text = |value: &Expr| is_untyped(value) || self.0.of_value(value).compared() == Type::Text;
        let is_misplaced = match &*expression {
            Expr::Collate { expr, .. } => {
                !matches!(self.0.of_value(expr), Type::Text | Type::Literal | Type::Null)
            }
            // Constants with no type are texts in an array, or as the column of a subquery.
            Expr::AnyOp { left, right, .. } => {
                matches!(&**right, Expr::Array(array) if array.elem.iter().all(is_untyped)) && !is_text(left)
            }
            Expr::InSubquery { expr, subquery, .. } => {
                self.0.of_columns(&subquery.body) == [Type::Null] && !is_text(expr)
            }
            Expr::Function(call) => {
                call.name.0.len() > 1 && call.name.0[0].to_string().to_lowercase() != "pg_catalog"
            }
            _ => false,
        };
        if is_misplaced {
            return ControlFlow::Break(expression.to_string());
        }
        in_sqlite(expression).into_iter().for_each(|simpler| *expression = simpler);
        let is_chain = compared(expression).iter().any(|operand| !compared(operand).is_empty());
        if is_chain || self.coerce(expression).is_none() {
            return ControlFlow::Break(expression.to_string());
        }
        // SQLite's integers have 64 bits, and beyond those become floats.
        let widest = match &*expression {
            _ if self.0.of_value(expression) != Type::Integer => return ControlFlow::Continue(()),
            Expr::BinaryOp { left, right, .. } => self.0.widest([&**left, right]),
            Expr::UnaryOp { expr, .. } => self.0.widest([&**expr]),
            Expr::Function(call) if last_part(&call.name) == "abs" => self.0.widest([&*expression]),
            _ => return ControlFlow::Continue(()),
        };
        *expression = call(widest, expression);
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<String> {
        match self.require(Type::Boolean, select.selection.iter_mut().chain(&mut select.having)) {
            Some(()) => ControlFlow::Continue(()),
            None => ControlFlow::Break("a condition of an unknown type".to_owned()),
        }
    }

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<String> {
        if query.with.iter().flat_map(|with| &with.cte_tables).any(|cte| !cte.alias.columns.is_empty()) {
            return ControlFlow::Break("a list of columns after a CTE's name".to_owned());
        }
        let is_set_operation = matches!(*query.body, SetExpr::SetOperation { .. });
        let is_unknown = |ty: &Type| ty.compared() == Type::Unknown;
        if is_set_operation
            && (self.0.of_columns(&query.body).iter().any(is_unknown) || self.1 && has_star(&query.body))
        {
            return ControlFlow::Break("a set operation on different types".to_owned());
        }
        if intersects_first(&query.body) {
            return ControlFlow::Break("INTERSECT after UNION or EXCEPT".to_owned());
        }
        ControlFlow::Continue(())
    }

    fn post_visit_order_by_expr(&mut self, key: &mut OrderByExpr) -> ControlFlow<String> {
        if self.0.of_value(&key.expr) == JSON {
            return ControlFlow::Break(key.to_string());
        }
        key.options.nulls_first.get_or_insert(key.options.sort == Some(OrderBySort::Desc));
        ControlFlow::Continue(())
    }
}

/// The last step, after which types can no longer be told.
struct Spelling;

impl VisitorMut for Spelling {
    type Break = ();

    /// SQLite would take the first of several rows.
    fn post_visit_expr(&mut self, expression: &mut Expr) -> ControlFlow<()> {
        if let Expr::Subquery(query) = expression {
            let sql = format!("(WITH \"?\" (value) AS ({query}) SELECT only_row(value) FROM \"?\")");
            *expression = Expr::value(Value::Placeholder(sql));
        }
        ControlFlow::Continue(())
    }

    /// The library would not double a quote that follows another, or a backslash.
    fn post_visit_value(&mut self, ValueWithSpan { value, .. }: &mut ValueWithSpan) -> ControlFlow<()> {
        if let Value::SingleQuotedString(text) | Value::EscapedStringLiteral(text) = value {
            *value = Value::Placeholder(format!("'{}'", text.replace('\'', "''")));
        }
        ControlFlow::Continue(())
    }
}

pub fn last_part(name: &ObjectName) -> String {
    name.0.last().and_then(|part| part.as_ident()).map(|part| part.value.to_lowercase()).unwrap_or_default()
}

pub fn quoted_text(value: &Expr) -> Option<&str> {
    match value {
        Expr::Nested(inner) => quoted_text(inner),
        Expr::Value(ValueWithSpan {
            value: Value::SingleQuotedString(text) | Value::EscapedStringLiteral(text),
            ..
        }) => Some(text),
        _ => None,
    }
}

fn text(text: &str) -> Expr {
    Expr::value(Value::SingleQuotedString(text.to_owned()))
}

/// A call of one of the functions that `add_functions` has made.
pub fn call(name: &str, argument: &Expr) -> Expr {
    call_of(name, &[argument])
}

pub fn call_of(name: &str, arguments: &[&Expr]) -> Expr {
    let args = arguments.iter().map(|&argument| FunctionArg::Unnamed(argument.clone().into())).collect();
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

/// If it is a comparison, its operands that may stand in no parentheses. SQLite would group a chain of them otherwise.
fn compared(expression: &Expr) -> Vec<&Expr> {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    match expression {
        Expr::BinaryOp { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right }
        | Expr::IsDistinctFrom(left, right)
        | Expr::IsNotDistinctFrom(left, right)
        | Expr::Like { expr: left, pattern: right, .. }
        | Expr::RLike { expr: left, pattern: right, .. } => vec![left, right],
        Expr::Between { expr, low, high, .. } => vec![expr, low, high],
        Expr::InList { expr, .. }
        | Expr::InSubquery { expr, .. }
        | Expr::IsNull(expr)
        | Expr::IsNotNull(expr)
        | Expr::IsTrue(expr)
        | Expr::IsNotTrue(expr)
        | Expr::IsFalse(expr)
        | Expr::IsNotFalse(expr) => vec![expr],
        _ => Vec::new(),
    }
}

/// A float holds every `integer`, and is written as one.
fn integer_cast(ty: &DataType) -> &'static str {
    match ty.to_string().to_lowercase().trim_start_matches("pg_catalog.") {
        "int2" | "smallint" => "as_smallint",
        "int8" | "bigint" | "numeric" => "as_bigint",
        _ => "as_integer",
    }
}

/// These types cut a text to one character.
fn is_character(ty: &DataType) -> bool {
    ["char", "\"char\""].contains(&ty.to_string().to_lowercase().trim_start_matches("pg_catalog."))
}

/// The types of the columns from there on are not compared.
fn has_star(body: &SetExpr) -> bool {
    match body {
        SetExpr::SetOperation { left, right, .. } => has_star(left) || has_star(right),
        _ => body
            .as_select()
            .is_some_and(|it| it.projection.iter().any(|item| clauses::value_of(item).is_none())),
    }
}

/// SQLite takes all set operations from left to right.
fn intersects_first(body: &SetExpr) -> bool {
    let SetExpr::SetOperation { left, right, .. } = body else { return false };
    matches!(**right, SetExpr::SetOperation { op: SetOperator::Intersect, .. }) || intersects_first(left)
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
            call.name = vec![Ident::new(last_part(&call.name))].into();
            Some(Expr::Function(call))
        }
        _ => None,
    }
}
