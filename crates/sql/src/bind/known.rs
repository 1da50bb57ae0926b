//! The parser's nodes that PostgreSQL's grammar has, or that the binder takes. Each test is of one node, without those in it.
//!
//! To leave out a node that the binder refuses is safe: its text then changes nothing. Each structure is taken apart in
//! full, so a field that a new parser adds does not compile.

use super::*;

pub(super) fn has_clauses_of_query(query: &Query) -> bool {
    #[rustfmt::skip]
    let Query {
        with: _, body: _, fetch: _,
        order_by, limit_clause, locks, for_clause, settings, format_clause, pipe_operators,
    } = query;
    let is_order = |OrderBy { kind, interpolate }: &OrderBy| {
        interpolate.is_none() && matches!(kind, OrderByKind::Expressions(keys) if is_order(keys))
    };
    let is_limit = |clause: &LimitClause| matches!(clause, LimitClause::LimitOffset { limit: _, offset: _, limit_by } if limit_by.is_empty());
    order_by.iter().all(is_order)
        && limit_clause.iter().all(is_limit)
        && locks.is_empty()
        && for_clause.is_none()
        && settings.is_none()
        && format_clause.is_none()
        && pipe_operators.is_empty()
}

fn is_order(keys: &[OrderByExpr]) -> bool {
    keys.iter().all(|OrderByExpr { expr: _, options: _, with_fill }| with_fill.is_none())
}

/// Those that [`Binder::check_select`] leaves open.
pub(super) fn has_clauses_of_select(select: &Select) -> bool {
    let (GroupByExpr::All(modifiers) | GroupByExpr::Expressions(_, modifiers)) = &select.group_by;
    modifiers.is_empty()
        && select.into.is_none()
        && select.named_window.iter().all(|NamedWindowDefinition(_, window)| match window {
            NamedWindowExpr::WindowSpec(window) => is_order(&window.order_by),
            NamedWindowExpr::NamedWindow(_) => true,
        })
}

pub(super) fn is_list(body: &SetExpr) -> bool {
    matches!(body, SetExpr::Values(Values { explicit_row: false, value_keyword: false, rows }) if rows.iter().all(|row| !row.is_empty()))
}

pub(super) fn is_table(factor: &TableFactor) -> bool {
    match factor {
        TableFactor::Table {
            name,
            alias: _,
            args,
            with_hints,
            version: None,
            with_ordinality: false,
            partitions,
            json_path: None,
            sample: None,
            index_hints,
        } => {
            let is_call = |TableFunctionArgs { args, settings }: &TableFunctionArgs| {
                settings.is_none() && args.iter().all(is_argument)
            };
            is_name(name)
                && args.iter().all(is_call)
                && with_hints.is_empty()
                && partitions.is_empty()
                && index_hints.is_empty()
        }
        TableFactor::Derived { lateral: _, subquery: _, alias: _, sample: None }
        | TableFactor::UNNEST {
            alias: _,
            array_exprs: _,
            with_offset: false,
            with_offset_alias: None,
            with_ordinality: false,
        } => true,
        TableFactor::NestedJoin { table_with_joins, alias: _ } => {
            let TableWithJoins { relation, joins } = &**table_with_joins;
            !joins.is_empty() || matches!(relation, TableFactor::NestedJoin { .. })
        }
        _ => false,
    }
}

/// The parser also takes a text in single quotes for a name.
fn is_name(name: &ObjectName) -> bool {
    name.0.iter().all(|part| part.as_ident().is_some_and(is_word))
}

fn is_word(word: &Ident) -> bool {
    matches!(word.quote_style, None | Some('"'))
}

pub(super) fn is_expr(expr: &Expr) -> bool {
    use Expr::*;
    match expr {
        Identifier(word) => is_word(word),
        CompoundIdentifier(words) => words.iter().all(is_word),
        Value(literal) => is_literal(&literal.value),
        Function(call) => is_call(call),
        UnaryOp { op, expr: _ } => {
            matches!(op, UnaryOperator::Not | UnaryOperator::Minus | UnaryOperator::Plus)
        }
        BinaryOp { left: _, op, right: _ }
        | AnyOp { left: _, compare_op: op, right: _, is_some: _ }
        | AllOp { left: _, compare_op: op, right: _ } => is_operator(op),
        Cast { kind: CastKind::Cast | CastKind::DoubleColon, expr: _, data_type, format: None } => {
            is_type(data_type)
        }
        TypedString(literal) => !literal.uses_odbc_syntax && is_type(&literal.data_type),
        Interval(interval) => {
            interval.leading_precision.is_none()
                && interval.last_field.is_none()
                && interval.fractional_seconds_precision.is_none()
        }
        Ceil { expr: _, field } | Floor { expr: _, field } => {
            *field == CeilFloorKind::DateTimeField(DateTimeField::NoDateTime)
        }
        Array(array) => array.named,
        InList { expr: _, list, negated: _ } => !list.is_empty(),
        Nested(_)
        | Tuple(_)
        | Case { .. }
        | Extract { .. }
        | Substring { .. }
        | Trim { .. }
        | Position { .. } => true,
        Subquery(_) | Exists { .. } | InSubquery { .. } | GroupingSets(_) | Cube(_) | Rollup(_) => true,
        IsNull(_)
        | IsNotNull(_)
        | IsUnknown(_)
        | IsNotUnknown(_)
        | IsDistinctFrom(..)
        | IsNotDistinctFrom(..) => true,
        IsTrue(_) | IsNotTrue(_) | IsFalse(_) | IsNotFalse(_) => true,
        Between { .. } | Like { .. } | ILike { .. } | SimilarTo { .. } => true,
        _ => false,
    }
}

fn is_literal(value: &Value) -> bool {
    match value {
        Value::Null | Value::Boolean(_) | Value::Number(_, false) => true,
        Value::Placeholder(name) => {
            name.strip_prefix('$').is_some_and(|number| number.parse::<u32>().is_ok())
        }
        other => constants::quoted_text(other).is_some(),
    }
}

fn is_operator(operator: &BinaryOperator) -> bool {
    use BinaryOperator::*;
    matches!(operator, And | Or | Eq | NotEq | Lt | LtEq | Gt | GtEq)
        || matches!(operator, Plus | Minus | Multiply | Divide | Modulo | PGExp | StringConcat)
        || matches!(operator, PGRegexMatch | PGRegexIMatch | PGRegexNotMatch | PGRegexNotIMatch)
}

fn is_type(ty: &DataType) -> bool {
    use DataType::*;
    match ty {
        SmallInt(None) | Int2(None) | Int(None) | Integer(None) | Int4(None) | BigInt(None) | Int8(None) => {
            true
        }
        Numeric(_)
        | Decimal(_)
        | Dec(_)
        | Real
        | Float4
        | Float8
        | DoublePrecision
        | Double(ExactNumberInfo::None) => true,
        Float(ExactNumberInfo::None | ExactNumberInfo::Precision(_)) => true,
        Bool
        | Boolean
        | Text
        | Date
        | Timestamp(..)
        | Time(..)
        | Interval { fields: None, precision: None } => true,
        Varchar(length) | CharacterVarying(length) | Char(length) | Character(length) => {
            matches!(length, None | Some(CharacterLength::IntegerLength { length: _, unit: None }))
        }
        Custom(name, modifiers) => is_name(name) && modifiers.is_empty(),
        Array(ArrayElemTypeDef::SquareBracket(element, _)) => is_type(element),
        _ => false,
    }
}

fn is_call(call: &Function) -> bool {
    let Function {
        name,
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        args,
        filter,
        null_treatment: None | Some(NullTreatment::RespectNulls),
        over,
        within_group,
    } = call
    else {
        return false;
    };
    let FunctionArgumentList { duplicate_treatment, args, clauses } = match args {
        FunctionArguments::List(list) => list,
        FunctionArguments::None => return true,
        FunctionArguments::Subquery(_) => return false,
    };
    let is_bare = duplicate_treatment.is_none() && clauses.is_empty();
    let is_plain = is_bare && filter.is_none() && over.is_none() && within_group.is_empty();
    // These are words of PostgreSQL's grammar, and no functions.
    let keyword = match &name.0[..] {
        [only] => only.as_ident().filter(|word| word.quote_style.is_none()).map(fold),
        _ => None,
    };
    let has_its_arguments = match (keyword.as_deref(), &args[..]) {
        (Some("nullif"), _) if args.len() != 2 => false,
        (Some(word), _) if function::IN_GRAMMAR.contains(&word) => {
            is_plain && !args.is_empty() && args.iter().all(|argument| plain_argument(argument).is_some())
        }
        (_, []) => is_bare,
        (_, [FunctionArg::Unnamed(FunctionArgExpr::Wildcard)]) => is_bare,
        _ => args.iter().all(is_argument),
    };
    is_name(name)
        && has_its_arguments
        && is_order(within_group)
        && clauses
            .iter()
            .all(|clause| matches!(clause, FunctionArgumentClause::OrderBy(keys) if is_order(keys)))
        && !matches!(over, Some(WindowType::WindowSpec(window)) if !is_order(&window.order_by))
}

fn is_argument(argument: &FunctionArg) -> bool {
    use FunctionArgExpr::{Expr as Plain, QualifiedWildcard};
    use FunctionArgOperator::RightArrow;
    matches!(
        argument,
        FunctionArg::Unnamed(Plain(_) | QualifiedWildcard(_))
            | FunctionArg::Named { name: _, arg: Plain(_), operator: RightArrow }
            | FunctionArg::ExprNamed { name: Expr::Identifier(_), arg: Plain(_), operator: RightArrow }
    )
}
