//! DuckDB's names for things that PostgreSQL spells otherwise.

use super::expr::{number, text};
use super::*;

/// Functions that differ in their name alone. `ANY_VALUE` may give any value, and so the least.
const RENAMED: [(&str, &str); 7] = [
    ("any_value", "min"),
    ("datepart", "date_part"),
    ("datetrunc", "date_trunc"),
    ("ifnull", "coalesce"),
    ("len", "length"),
    ("mean", "avg"),
    ("prefix", "starts_with"),
];

/// Functions that extract a part of a date, and that part.
const DATE_PARTS: [(&str, &str); 7] = [
    ("dayofmonth", "day"),
    ("dayofweek", "dow"),
    ("dayofyear", "doy"),
    ("decade", "decade"),
    ("isodow", "isodow"),
    ("isoyear", "isoyear"),
    ("week", "week"),
];

/// The call in PostgreSQL's words. One that is no synonym comes back as it is.
pub(super) fn standard(name: &str, function: Function) -> Expr {
    let find = |table: &[(&str, &'static str)]| table.iter().find(|(from, _)| *from == name).map(|x| x.1);
    let is_synonym = find(&RENAMED).or(find(&DATE_PARTS)).is_some()
        || ["count", "count_if", "date_add", "if", "quantile_cont", "quantile_disc", "strftime"]
            .contains(&name);
    let Some(given) = is_synonym.then(|| plain_arguments(&function)).flatten() else {
        return Expr::Function(function);
    };
    let is_bare = is_bare(&function);
    match (name, &given[..]) {
        _ if let Some(name) = find(&RENAMED) => recalled(function, name, given),
        (_, [date]) if let Some(part) = find(&DATE_PARTS) => {
            recalled(function, "date_part", vec![text(part), date.clone()])
        }
        ("count", []) => recalled(function, "count", vec![number(1)]),
        ("count_if", [condition]) => {
            let flag = Expr::Cast {
                kind: CastKind::Cast,
                expr: Box::new(condition.clone()),
                data_type: DataType::Integer(None),
                format: None,
            };
            recalled(function, "sum", vec![flag])
        }
        ("quantile_cont" | "quantile_disc", [value, fraction]) => {
            let order = OrderByExpr { expr: value.clone(), options: Default::default(), with_fill: None };
            let function = Function { within_group: vec![order], ..function };
            recalled(function, &name.replace("quantile", "percentile"), vec![fraction.clone()])
        }
        ("strftime", [date, pattern]) if let Some(pattern) = date_pattern(pattern) => {
            recalled(function, "to_char", vec![date.clone(), text(pattern)])
        }
        ("date_add", [date, days]) if is_bare => Expr::BinaryOp {
            left: Box::new(date.clone()),
            op: BinaryOperator::Plus,
            right: Box::new(days.clone()),
        },
        ("if", [condition, result, otherwise]) if is_bare => Expr::Case {
            case_token: helpers::attached_token::AttachedToken::empty(),
            end_token: helpers::attached_token::AttachedToken::empty(),
            operand: None,
            conditions: vec![CaseWhen { condition: condition.clone(), result: result.clone() }],
            else_result: Some(Box::new(otherwise.clone())),
        },
        _ => Expr::Function(function),
    }
}

/// Whether nothing but its arguments goes with the call.
pub(super) fn is_bare(function: &Function) -> bool {
    let Function {
        name: _,
        args: _,
        uses_odbc_syntax,
        parameters,
        within_group,
        filter,
        null_treatment,
        over,
    } = function;
    let has_clause =
        filter.is_some() || null_treatment.is_some() || over.is_some() || !within_group.is_empty();
    !has_clause && !uses_odbc_syntax && *parameters == FunctionArguments::None
}

/// The arguments, if they are only a list of expressions.
fn plain_arguments(function: &Function) -> Option<Vec<Expr>> {
    match &function.args {
        FunctionArguments::List(FunctionArgumentList { duplicate_treatment: None, args, clauses })
            if clauses.is_empty() && function.within_group.is_empty() =>
        {
            args.iter().map(|argument| function::plain_argument(argument).cloned()).collect()
        }
        _ => None,
    }
}

/// A call with another name and arguments, and the same place and clauses.
fn recalled(mut function: Function, name: &str, arguments: Vec<Expr>) -> Expr {
    function.name = ObjectName::from(vec![quoted(name, function.name.span())]);
    if let FunctionArguments::List(list) = &mut function.args {
        list.args = arguments.into_iter().map(|argument| FunctionArg::Unnamed(argument.into())).collect();
    }
    Expr::Function(function)
}

/// A pattern of `strftime` as one of `TO_CHAR`, if it is only years, months, days and separators.
fn date_pattern(pattern: &Expr) -> Option<String> {
    let Expr::Value(ValueWithSpan { value: Value::SingleQuotedString(pattern), span: _ }) = pattern else {
        return None;
    };
    let spelled =
        |[year, month, day]: [&str; 3]| pattern.replace("%Y", year).replace("%m", month).replace("%d", day);
    spelled(["-"; 3]).chars().all(|c| "-/ ".contains(c)).then(|| spelled(["YYYY", "MM", "DD"]))
}
