//! The types of expressions in a query of the catalog. SQLite has none: to it, a Boolean and a `regclass` are numbers,
//! and `'1'` is a text wherever it stands.

use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;

use sqlparser::ast::{
    BinaryOperator, DataType, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, Query, Select,
    SelectItem, SetExpr, UnaryOperator, Value, Visit, Visitor,
};

use super::casts::INTEGERS;
use super::clauses::column_name;
use super::translate::{last_part, quoted_text};
use super::{CONSTANT_FUNCTIONS, TABLES, empty};

/// How many subqueries a type is followed through. Beyond that it is unknown.
const MAX_DEPTH: usize = 4;
/// The catalog's columns of 16 bits.
const SMALLINTS: [&str; 10] = [
    "adnum",
    "attlen",
    "attnum",
    "indnatts",
    "indnkeyatts",
    "pronargdefaults",
    "pronargs",
    "relchecks",
    "tgnargs",
    "tgtype",
];
const NAMES: [&str; 4] = ["attname", "nspname", "relname", "typname"];
/// A stored expression.
pub const TREE: Type = Type::Record(&Type::Text);
pub const JSON: Type = Type::Record(&Type::Unknown);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Type {
    Boolean,
    Integer,
    /// A number that is never negative, and has no arithmetic.
    Oid,
    Text,
    /// A `"char"`.
    Letter,
    /// A number that is shown as a table's name.
    Regclass,
    /// A number that is shown as a type's name.
    Regtype,
    /// Of elements of this type, which may be unknown. No value here is one, or a record.
    Array(&'static Type),
    /// Of fields of this type.
    Record(&'static Type),
    /// A quoted constant, which takes the type of its place.
    Literal,
    Null,
    Unknown,
}

impl Type {
    /// `None` if the cast is not supported.
    pub fn of_cast(ty: &DataType) -> Option<Type> {
        Some(match ty.to_string().to_lowercase().trim_start_matches("pg_catalog.") {
            "regclass" => Type::Regclass,
            "regtype" => Type::Regtype,
            "bool" | "boolean" => Type::Boolean,
            "oid" => Type::Oid,
            "int2" | "int4" | "int8" | "smallint" | "int" | "integer" | "bigint" | "numeric" | "float8" => {
                Type::Integer
            }
            "text" | "varchar" | "character varying" | "name" | "information_schema.sql_identifier" => {
                Type::Text
            }
            _ => return None,
        })
    }

    /// The one type in which all these can stand together.
    pub fn common(types: impl IntoIterator<Item = Type>) -> Type {
        types.into_iter().fold(Type::Null, |common, ty| match (common, ty) {
            (Type::Null, other) | (other, Type::Null) => other,
            (Type::Literal, other) | (other, Type::Literal) => other,
            _ if common == ty => ty,
            _ => Type::Unknown,
        })
    }

    /// A name is compared by its number.
    pub fn compared(self) -> Type {
        match self {
            Type::Regclass | Type::Regtype => Type::Oid,
            Type::Letter => Type::Text,
            Type::Array(_) | Type::Record(_) => Type::Unknown,
            _ => self,
        }
    }

    /// As a result, a quoted constant is a text.
    fn resolved(self) -> Type {
        if self == Type::Literal { Type::Text } else { self }
    }
}

/// The types of columns, by their names alone. A name that has two has an unknown one. Then the names that are aliases.
#[derive(Clone)]
pub struct Types(HashMap<String, Type>, HashSet<String>);

impl Types {
    /// For the catalog's columns, and those of the subqueries of `query`.
    pub fn of(query: &Query, is_empty: bool) -> Types {
        let words = [TABLES, empty::TABLES]
            .iter()
            .flat_map(|sql| sql.split([' ', '\n', ',', '(', ')', ';']))
            .collect::<Vec<_>>();
        let column = |pair: &[&str]| match pair[1] {
            "BOOLEAN" => Some((pair[0].to_owned(), Type::Boolean)),
            "INTEGER" => Some((pair[0].to_owned(), Type::Integer)),
            "OID" => Some((pair[0].to_owned(), Type::Oid)),
            "CHAR" => Some((pair[0].to_owned(), Type::Letter)),
            "TEXT" => Some((pair[0].to_owned(), Type::Text)),
            "TREE" => Some((pair[0].to_owned(), TREE)),
            "INTEGERS" => Some((pair[0].to_owned(), Type::Array(&Type::Integer))),
            "OIDS" => Some((pair[0].to_owned(), Type::Array(&Type::Oid))),
            "CHARS" => Some((pair[0].to_owned(), Type::Array(&Type::Letter))),
            "TEXTS" => Some((pair[0].to_owned(), Type::Array(&Type::Text))),
            "ACLS" => Some((pair[0].to_owned(), Type::Array(&Type::Unknown))),
            _ => None,
        };
        let catalog = Types(words.windows(2).filter_map(column).collect(), HashSet::new());
        (0..MAX_DEPTH).fold(catalog.clone(), |known, _| {
            let mut aliases =
                Aliases { outermost: query.body.as_select(), is_empty, known, found: catalog.clone() };
            _ = query.visit(&mut aliases);
            aliases.found
        })
    }

    pub fn of_column(&self, name: &str) -> Type {
        self.0.get(&name.to_lowercase()).copied().unwrap_or(Type::Unknown)
    }

    /// Whether it is known to be a column of the type `name`.
    pub fn is_name(&self, value: &Expr) -> bool {
        column_name(value).is_some_and(|column| NAMES.contains(&column) && !self.1.contains(column))
    }

    /// Those of the columns of `body`, up to its first `*`.
    pub fn of_columns(&self, body: &SetExpr) -> Vec<Type> {
        let of_item = |item: &SelectItem| match item {
            SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => {
                Some(self.of_value(expr).resolved())
            }
            _ => None,
        };
        match body {
            SetExpr::Select(select) => select.projection.iter().map_while(of_item).collect(),
            SetExpr::Query(query) => self.of_columns(&query.body),
            SetExpr::SetOperation { left, right, .. } => {
                let common = |(number, (one, other))| match Type::common([one, other]) {
                    Type::Unknown if can_stand_for(one, right, number) => one,
                    Type::Unknown if can_stand_for(other, left, number) => other,
                    ty => ty,
                };
                self.of_columns(left)
                    .into_iter()
                    .zip(self.of_columns(right))
                    .enumerate()
                    .map(common)
                    .collect()
            }
            _ => Vec::new(),
        }
    }

    /// It is the same before and after the translation. It is unknown for whatever SQLite may compute otherwise.
    pub fn of_value(&self, value: &Expr) -> Type {
        use BinaryOperator::*;
        match value {
            Expr::Nested(inner) | Expr::Collate { expr: inner, .. } => self.of_value(inner),
            Expr::Identifier(name) => self.of_column(&name.value),
            Expr::CompoundIdentifier(parts) => {
                parts.last().map_or(Type::Unknown, |it| self.of_column(&it.value))
            }
            Expr::Value(constant) => match &constant.value {
                Value::Null => Type::Null,
                Value::Boolean(_) => Type::Boolean,
                Value::Number(digits, _) if digits.parse::<i64>().is_ok() => Type::Integer,
                Value::SingleQuotedString(_) | Value::EscapedStringLiteral(_) => Type::Literal,
                _ => Type::Unknown,
            },
            Expr::Cast { data_type, .. } => Type::of_cast(data_type).unwrap_or(Type::Text),
            Expr::Function(call) => self.of_call(call),
            Expr::Case { conditions, else_result, .. } => {
                let results = conditions.iter().map(|it| &it.result).chain(else_result.as_deref());
                self.of_choice(results)
            }
            Expr::Subquery(query) => self.of_columns(&query.body).first().copied().unwrap_or(Type::Unknown),
            Expr::BinaryOp { op: Plus | Minus | Multiply | BitwiseAnd | BitwiseOr, .. }
            | Expr::UnaryOp { op: UnaryOperator::Minus, .. } => Type::Integer,
            // SQLite counts a negative place from the end.
            Expr::Substring { substring_from, substring_for, .. }
                if substring_from.iter().chain(substring_for).all(|it| is_count(it)) =>
            {
                Type::Text
            }
            Expr::BinaryOp { op: StringConcat, .. } | Expr::Trim { .. } => Type::Text,
            Expr::BinaryOp { op: And | Or | Eq | NotEq | Lt | LtEq | Gt | GtEq, .. }
            | Expr::BinaryOp { op: PGRegexMatch | PGRegexNotMatch | PGCustomBinaryOperator(_), .. }
            | Expr::UnaryOp { op: UnaryOperator::Not, .. }
            | Expr::AnyOp { .. }
            | Expr::Exists { .. }
            | Expr::IsNull(_)
            | Expr::IsNotNull(_)
            | Expr::IsTrue(_)
            | Expr::IsNotTrue(_)
            | Expr::IsFalse(_)
            | Expr::IsNotFalse(_)
            | Expr::IsDistinctFrom(..)
            | Expr::IsNotDistinctFrom(..)
            | Expr::InList { .. }
            | Expr::InSubquery { .. }
            | Expr::Between { .. }
            | Expr::Like { .. }
            | Expr::RLike { .. } => Type::Boolean,
            _ => Type::Unknown,
        }
    }

    /// The cast to the widest type of these integers, whose translation is done. Where a type is not known it is taken to
    /// be the narrowest, so a value that fits is no overflow to PostgreSQL either.
    pub fn widest<'a>(&self, values: impl IntoIterator<Item = &'a Expr>) -> &'static str {
        let of_name = |name: &str| match name.to_lowercase() {
            name if SMALLINTS.contains(&name.as_str()) || self.1.contains(&name) => "as_smallint",
            _ => "as_integer",
        };
        let cast = |value: &Expr| match value {
            Expr::Nested(inner) => self.widest([&**inner]),
            Expr::Identifier(name) => of_name(&name.value),
            Expr::CompoundIdentifier(parts) => of_name(parts.last().map_or("", |it| &it.value)),
            Expr::Value(constant) if matches!(constant.value, Value::Number(..)) => {
                if constant.to_string().parse::<i32>().is_ok() { "as_integer" } else { "as_bigint" }
            }
            Expr::Function(call) => match last_part(&call.name).as_str() {
                "count" | "sum" | "row_number" | "rank" | "dense_rank" => "as_bigint",
                "length" | "as_regclass" | "as_regtype" => "as_integer",
                "abs" | "min" | "max" | "coalesce" => self.widest(arguments_of(call).flatten()),
                name => INTEGERS.iter().map(|it| it.0).find(|it| *it == name).unwrap_or("as_smallint"),
            },
            _ => "as_smallint",
        };
        let width = |cast: &&str| INTEGERS.iter().position(|it| it.0 == *cast);
        values.into_iter().map(cast).max_by_key(width).unwrap_or("as_smallint")
    }

    /// The type of whichever of these is chosen. A plain count can stand for an `oid`.
    fn of_choice<'a>(&self, values: impl Iterator<Item = &'a Expr>) -> Type {
        let (counts, others): (Vec<_>, Vec<_>) = values.partition(|value| is_count(value));
        match Type::common(others.into_iter().map(|value| self.of_value(value))) {
            ty if counts.is_empty() || ty == Type::Oid => ty.resolved(),
            ty => Type::common([ty, Type::Integer]),
        }
    }

    fn of_call(&self, call: &Function) -> Type {
        let arguments = || self.of_choice(arguments_of(call).flatten());
        match last_part(&call.name).as_str() {
            "coalesce" => arguments(),
            "nullif" | "min" | "max" => arguments().compared(),
            "as_oid" => Type::Oid,
            "as_boolean" => Type::Boolean,
            "as_regclass" => Type::Regclass,
            "as_regtype" | "to_regtype" => Type::Regtype,
            name if INTEGERS.iter().any(|known| known.0 == name) => Type::Integer,
            "count" | "sum" | "abs" | "length" | "row_number" | "rank" | "dense_rank" => Type::Integer,
            "as_text" | "as_name" | "boolean_text" | "regclass_text" | "regtype_text" | "current_setting"
            | "format_type" | "lower" | "upper" | "replace" | "concat" | "string_agg" => Type::Text,
            name if name.ends_with("_is_visible") => Type::Boolean,
            name if CONSTANT_FUNCTIONS.iter().any(|known| known.0 == name) => Type::Text,
            // These fail unless they are NULL.
            "array_agg" => Type::Array(&Type::Unknown),
            "json_build_object" => JSON,
            name => match empty::signature(name) {
                Some((_, Type::Unknown)) => {
                    match arguments_of(call).next().flatten().map(|it| self.of_value(it)) {
                        Some(Type::Array(element)) => *element,
                        _ => Type::Unknown,
                    }
                }
                known => known.map_or(Type::Unknown, |(_, ty)| ty),
            },
        }
    }
}

/// `None` for one that is no plain value.
pub fn arguments_of(call: &Function) -> impl Iterator<Item = Option<&Expr>> {
    let list = if let FunctionArguments::List(list) = &call.args { &list.args[..] } else { &[] };
    list.iter().map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Some(value),
        _ => None,
    })
}

pub fn is_count(value: &Expr) -> bool {
    matches!(value, Expr::Value(constant) if constant.to_string().parse::<u16>().is_ok())
}

/// Whether that column of `body` is a constant which means the same as a `ty`.
fn can_stand_for(ty: Type, body: &SetExpr, column: usize) -> bool {
    let item = body.as_select().and_then(|select| select.projection.get(column));
    let Some(SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }) = item else {
        return false;
    };
    ty == Type::Oid && is_count(expr)
        || ty == Type::Letter && quoted_text(expr).is_some_and(|it| it.len() <= 1)
}

struct Aliases<'a> {
    /// No expression sees its aliases.
    outermost: Option<&'a Select>,
    is_empty: bool,
    known: Types,
    found: Types,
}

impl Visitor for Aliases<'_> {
    type Break = ();

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        let is_inner = self.outermost.is_none_or(|outermost| !std::ptr::eq(outermost, select));
        for item in select.projection.iter().filter(|_| is_inner) {
            if let SelectItem::ExprWithAlias { expr, alias } = item
                && column_name(expr) != Some(&alias.value)
            {
                let ty = self.known.of_value(expr).resolved();
                let found = self.found.0.entry(alias.value.to_lowercase()).or_insert(ty);
                *found = match (*found, ty) {
                    // What is allowed of a letter is allowed of a text, and means the same.
                    (Type::Letter, Type::Text) | (Type::Text, Type::Letter) => Type::Letter,
                    // So it is with an `oid` and an integer, if there is no value that could be negative.
                    (Type::Oid, Type::Integer) | (Type::Integer, Type::Oid) if self.is_empty => Type::Oid,
                    (known, ty) => Type::common([known, ty]),
                };
                self.found.1.insert(alias.value.to_lowercase());
            }
        }
        ControlFlow::Continue(())
    }
}
