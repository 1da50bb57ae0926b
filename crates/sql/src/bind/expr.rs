//! Writes every operator as a call. `convert::calls` gives the calls their meaning.

use std::hash::{DefaultHasher, Hash, Hasher};

use super::*;

const CHAINED_COMPARISONS: &str = "one comparison follows another; write parentheses or AND";

/// `name(arguments)`.
pub(super) fn call(name: &str, arguments: impl IntoIterator<Item = Expr>) -> Expr {
    let args = arguments.into_iter().map(|argument| FunctionArg::Unnamed(argument.into())).collect();
    Expr::Function(Function {
        name: ObjectName::from(vec![quoted(name, Span::empty())]),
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

pub(super) fn text(text: impl ToString) -> Expr {
    Expr::value(Value::SingleQuotedString(text.to_string()))
}

pub(super) fn number(number: impl ToString) -> Expr {
    Expr::value(Value::Number(number.to_string(), false))
}

fn not_if(negated: bool, expr: Expr) -> Expr {
    if negated { call("not", [expr]) } else { expr }
}

pub(super) fn trim_function(ends: Option<TrimWhereField>) -> &'static str {
    match ends {
        Some(TrimWhereField::Leading) => "ltrim",
        Some(TrimWhereField::Trailing) => "rtrim",
        Some(TrimWhereField::Both) | None => "btrim",
    }
}

/// PostgreSQL makes a minus part of the whole number after it, and so the least `bigint` is a `bigint`.
pub(super) fn signed_literal(expr: &Expr) -> Option<Expr> {
    fn value(expr: &Expr) -> Option<(i128, Span)> {
        match bare(expr) {
            Expr::Value(ValueWithSpan { value: Value::Number(digits, false), span }) => {
                Some((digits.parse().ok()?, *span))
            }
            Expr::UnaryOp { op: UnaryOperator::Minus, expr } => {
                value(expr).map(|(value, span)| (-value, span))
            }
            _ => None,
        }
    }
    let (value, span) = value(expr)?;
    Some(Expr::Value(Value::Number(i64::try_from(value).ok()?.to_string(), false).with_span(span)))
}

pub(super) fn is_signed_number(expr: &Expr) -> bool {
    match bare(expr) {
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => is_signed_number(expr),
        other => matches!(other, Expr::Value(ValueWithSpan { value: Value::Number(..), span: _ })),
    }
}

impl Binder<'_> {
    pub(super) fn expr(&mut self, expr: Expr) -> Result<Expr> {
        self.nested(|this| this.node(expr))
    }

    /// Respells an expression that is about to be overwritten.
    pub(super) fn take_expr(&mut self, expr: &mut Expr) -> Result<Expr> {
        self.expr(std::mem::replace(expr, Expr::value(Value::Null)))
    }

    /// Respells expressions where they stand.
    pub(super) fn exprs<'e>(&mut self, exprs: impl IntoIterator<Item = &'e mut Expr>) -> Result<()> {
        exprs.into_iter().try_for_each(|expr| self.take_expr(expr).map(|bound| *expr = bound))
    }

    /// A call of operands that are not yet respelled.
    fn call(&mut self, name: &str, operands: impl IntoIterator<Item = Expr>) -> Result<Expr> {
        Ok(call(name, operands.into_iter().map(|operand| self.expr(operand)).collect::<Result<Vec<_>>>()?))
    }

    fn node(&mut self, expr: Expr) -> Result<Expr> {
        self.check_form(&expr)?;
        match expr {
            Expr::Identifier(name) => self.column(&[name]),
            Expr::CompoundIdentifier(parts) => self.column(&parts),
            Expr::Value(literal) => self.literal(literal),
            _ if let Some(literal) = signed_literal(&expr) => Ok(literal),
            Expr::Nested(inner) => self.expr(*inner),
            Expr::Function(function) if self.function_name(&function.name)? == "make_interval" => {
                self.make_interval(function)
            }
            Expr::Function(function) => {
                match synonyms::standard(&self.function_name(&function.name)?, function) {
                    Expr::Function(function) => self.function(function),
                    other => self.expr(other),
                }
            }
            Expr::UnaryOp { op: UnaryOperator::Not, expr } => self.call("not", [*expr]),
            // The parser takes `-a ^ b` for `-(a ^ b)`, and PostgreSQL for `(-a) ^ b`.
            Expr::UnaryOp { op: UnaryOperator::Minus, expr }
                if matches!(*expr, Expr::BinaryOp { op: BinaryOperator::PGExp, left: _, right: _ }) =>
            {
                self.refuse("a minus before ^ with no parentheses", expr.span())
            }
            Expr::UnaryOp { op: UnaryOperator::Minus, expr } => self.call("negate", [*expr]),
            Expr::UnaryOp { op: UnaryOperator::Plus, expr } => self.call("plus", [*expr]),
            Expr::BinaryOp { left, op, right } => self.binary(*left, op, *right),
            Expr::Case { operand, conditions, else_result, case_token: _, end_token: _ } => {
                let name = if operand.is_some() { "case of" } else { "case" };
                let branches =
                    conditions.into_iter().flat_map(|CaseWhen { condition, result }| [condition, result]);
                let otherwise = else_result.map_or(Expr::value(Value::Null), |otherwise| *otherwise);
                self.call(
                    name,
                    operand.map(|operand| *operand).into_iter().chain(branches).chain([otherwise]),
                )
            }
            Expr::Cast { kind: CastKind::Cast | CastKind::DoubleColon, expr, data_type, format: None } => {
                self.cast(*expr, data_type)
            }
            Expr::TypedString(TypedString { data_type, value, uses_odbc_syntax: false }) => {
                self.cast(Expr::Value(value), data_type)
            }
            Expr::Interval(Interval {
                value,
                leading_field,
                leading_precision: None,
                last_field: None,
                fractional_seconds_precision: None,
            }) => self.call("interval", [*value].into_iter().chain(leading_field.map(text))),
            Expr::Extract { field, expr, syntax: _ } => {
                self.call("extract", [text(field.to_string().trim_matches('\'')), *expr])
            }
            Expr::Floor { expr, field: CeilFloorKind::DateTimeField(DateTimeField::NoDateTime) } => {
                self.call("floor", [*expr])
            }
            Expr::Ceil { expr, field: CeilFloorKind::DateTimeField(DateTimeField::NoDateTime) } => {
                self.call("ceil", [*expr])
            }
            Expr::Substring { expr, substring_from, substring_for, special: _, shorthand } => {
                if substring_from.is_none() && substring_for.is_none() {
                    return self.reject("SUBSTRING needs a position or a length", expr.span());
                }
                let from = substring_from.map_or(number(1), |from| *from);
                let arguments = [*expr, from].into_iter().chain(substring_for.map(|length| *length));
                self.call(if shorthand { "substr" } else { "substring" }, arguments)
            }
            Expr::Trim { expr, trim_where, trim_what, trim_characters } => {
                let characters =
                    trim_what.map(|what| *what).into_iter().chain(trim_characters.into_iter().flatten());
                self.call(trim_function(trim_where), [*expr].into_iter().chain(characters))
            }
            Expr::Position { expr, r#in } => self.call("strpos", [*r#in, *expr]),
            Expr::Subquery(query) => self.subquery("scalar", *query, Vec::new()),
            other => self.predicate(other),
        }
    }

    /// Rejects an operator that the parser takes, and PostgreSQL's grammar does not.
    pub(super) fn check_form(&self, expr: &Expr) -> Result<()> {
        let is_quoted = |value: &ValueWithSpan| constants::quoted_text(&value.value).is_some();
        match expr {
            Expr::TypedString(TypedString { value, uses_odbc_syntax: false, .. }) if !is_quoted(value) => {
                self.reject("syntax error: a value after its type needs quotes", value.span)
            }
            Expr::Interval(interval) if constants::has_foreign_unit(interval) => {
                Err(SqlError::unsupported("this unit after an interval's text")
                    .help("put the unit inside the quotes")
                    .at(interval.value.span(), self.text))
            }
            Expr::Interval(Interval { value, leading_field: None, .. }) if !matches!(&**value, Expr::Value(it) if is_quoted(it)) => {
                self.reject(
                    "syntax error: INTERVAL takes a quoted text, or a number and its unit",
                    value.span(),
                )
            }
            _ if is_chain_of_tests(expr) => {
                self.reject("syntax error: one test follows another; write parentheses", expr.span())
            }
            _ => Ok(()),
        }
    }

    fn literal(&mut self, ValueWithSpan { value, span }: ValueWithSpan) -> Result<Expr> {
        let (bytes, value) = match value {
            Value::Null | Value::Boolean(_) | Value::Placeholder(_) => (0, value),
            Value::Number(ref digits, false) => (digits.len(), value),
            _ if let Some(text) = constants::quoted_text(&value) => {
                (text.len(), Value::SingleQuotedString(text.into()))
            }
            other => return self.refuse(format!("the literal {:.60}", other.to_string()), span),
        };
        self.add_weight(bytes / BYTES_PER_WEIGHT).map(|()| Expr::Value(value.with_span(span)))
    }

    fn predicate(&mut self, expr: Expr) -> Result<Expr> {
        let truth = |value| Expr::value(Value::Boolean(value));
        let (negated, positive) = match expr {
            Expr::IsNull(x) => (false, self.call("is null", [*x])),
            Expr::IsNotNull(x) => (true, self.call("is null", [*x])),
            Expr::IsUnknown(x) => (false, self.call("is unknown", [*x])),
            Expr::IsNotUnknown(x) => (true, self.call("is unknown", [*x])),
            Expr::IsTrue(x) => (false, self.call("is", [*x, truth(true)])),
            Expr::IsNotTrue(x) => (true, self.call("is", [*x, truth(true)])),
            Expr::IsFalse(x) => (false, self.call("is", [*x, truth(false)])),
            Expr::IsNotFalse(x) => (true, self.call("is", [*x, truth(false)])),
            Expr::IsNotDistinctFrom(a, b) => (false, self.call("is", [*a, *b])),
            Expr::IsDistinctFrom(a, b) => (true, self.call("is", [*a, *b])),
            Expr::Between { expr, negated, low, high } => {
                (negated, self.call("between", [*expr, *low, *high]))
            }
            Expr::InList { expr, list, negated } => (negated, self.in_list(*expr, list)),
            Expr::Like { negated: false, any: true, expr, pattern, escape_char: None } => {
                (false, self.like_any(*expr, *pattern))
            }
            Expr::Like { negated, any: false, expr, pattern, escape_char } => {
                (negated, self.call("like", [*expr, *pattern, escape_char.map_or(text('\\'), |x| *x)]))
            }
            Expr::ILike { negated, any: false, expr, pattern, escape_char } => {
                (negated, self.call("ilike", [*expr, *pattern, escape_char.map_or(text('\\'), |x| *x)]))
            }
            Expr::SimilarTo { negated, expr, pattern, escape_char } => {
                (negated, self.call("similar", [*expr, *pattern, escape_char.map_or(text('\\'), |x| *x)]))
            }
            Expr::Exists { subquery, negated } => (negated, self.subquery("exists", *subquery, Vec::new())),
            Expr::InSubquery { expr, subquery, negated } => {
                (negated, self.subquery("any =", *subquery, row(*expr)))
            }
            Expr::AnyOp { left, compare_op, right, is_some: _ } => {
                (false, self.any(*left, &compare_op, *right))
            }
            Expr::AllOp { left, compare_op, right } => (true, self.any(*left, &opposite(compare_op), *right)),
            other => return self.refuse(describe(&other), other.span()),
        };
        Ok(not_if(negated, positive?))
    }

    fn binary(&mut self, mut left: Expr, op: BinaryOperator, right: Expr) -> Result<Expr> {
        use BinaryOperator::*;
        match op {
            // A chain is flattened in a loop, because it may be thousands long.
            And | Or => {
                let mut terms = vec![right];
                while matches!(&left, Expr::BinaryOp { op: inner, left: _, right: _ } if *inner == op) {
                    let Expr::BinaryOp { left: rest, right, op: _ } = left else {
                        unreachable!("just matched")
                    };
                    terms.push(*right);
                    left = *rest;
                }
                self.call(
                    if op == And { "and" } else { "or" },
                    [left].into_iter().chain(terms.into_iter().rev()),
                )
            }
            Eq | NotEq | Lt | LtEq | Gt | GtEq if is_comparison(&left) => {
                self.reject(CHAINED_COMPARISONS, left.span())
            }
            Eq | NotEq if matches!(left, Expr::Tuple(_)) => {
                Ok(not_if(op == NotEq, self.in_list(left, vec![right])?))
            }
            PGRegexMatch | PGRegexIMatch | PGRegexNotMatch | PGRegexNotIMatch => {
                // The parser takes `a ~ b || c` for `a ~ (b || c)`, and PostgreSQL for `(a ~ b) || c`.
                if matches!(right, Expr::BinaryOp { op: StringConcat, .. }) {
                    return self.refuse("|| after ~ with no parentheses", right.span());
                }
                let flags = text(if matches!(op, PGRegexIMatch | PGRegexNotIMatch) { "i" } else { "c" });
                let is_negated = matches!(op, PGRegexNotMatch | PGRegexNotIMatch);
                Ok(not_if(is_negated, self.call("regexp", [left, right, flags])?))
            }
            PGExp => self.call("power", [left, right]),
            Plus | Minus | Multiply | Divide | Modulo | StringConcat | Eq | NotEq | Lt | LtEq | Gt | GtEq => {
                self.call(&op.to_string(), [left, right])
            }
            _ => self.refuse(format!("the operator {op}"), left.span().union(&right.span())),
        }
    }

    fn in_list(&mut self, tested: Expr, list: Vec<Expr>) -> Result<Expr> {
        let Expr::Tuple(members) = &tested else { return self.call("in", [tested].into_iter().chain(list)) };
        let mut choices = Vec::new();
        for choice in list.into_iter().map(row) {
            if choice.len() != members.len() {
                return self.reject("these rows have different numbers of columns", tested.span());
            }
            let pairs =
                members.iter().cloned().zip(choice).map(|(ours, theirs)| self.call("=", [ours, theirs]));
            choices.push(call("and", pairs.collect::<Result<Vec<_>>>()?));
        }
        Ok(call("or", choices))
    }

    fn like_any(&mut self, tested: Expr, patterns: Expr) -> Result<Expr> {
        match arrays::elements(&patterns) {
            Some(patterns) if !patterns.is_empty() => {
                let tests = patterns
                    .into_iter()
                    .map(|pattern| self.call("like", [tested.clone(), pattern, text('\\')]));
                Ok(call("or", tests.collect::<Result<Vec<_>>>()?))
            }
            _ => self.refuse("LIKE ANY of anything but an ARRAY", patterns.span()),
        }
    }

    fn any(&mut self, left: Expr, op: &BinaryOperator, right: Expr) -> Result<Expr> {
        match right {
            _ if is_comparison(&left) => self.reject(CHAINED_COMPARISONS, left.span()),
            Expr::Subquery(query) => self.subquery(&format!("any {op}"), *query, row(left)),
            _ if *op == BinaryOperator::Eq
                && let Some(elem) = arrays::elements(&right) =>
            {
                match left {
                    // PostgreSQL compares those as records, in which a NULL equals a NULL.
                    Expr::Tuple(_) => Err(SqlError::unsupported("an ARRAY of rows")
                        .help("write IN")
                        .at(left.span(), self.text)),
                    // No value is in an empty array, not even NULL. But its type must fit.
                    _ if elem.is_empty()
                        && let Some(null) = arrays::null_element(&right) =>
                    {
                        Ok(call("and", [Expr::value(Value::Boolean(false)), self.call("=", [left, null])?]))
                    }
                    _ if !arrays::has_type(&right) => self.call("in", [left].into_iter().chain(elem)),
                    _ => self.call("in array", [left].into_iter().chain(elem)),
                }
            }
            other => self.refuse("ANY or ALL of anything but a subquery", other.span()),
        }
    }

    /// DataFusion plans every subquery as the body of an EXISTS. It would print them all alike, but for the
    /// digest.
    fn subquery(&mut self, name: &str, mut query: Query, operands: Vec<Expr>) -> Result<Expr> {
        let width = self.query(&mut query)?.len();
        if name != "exists" && width != operands.len().max(1) {
            let message = format!("this subquery has {width} columns, where {} fit", operands.len().max(1));
            return self.reject(message, query.span());
        }
        let mut digest = DefaultHasher::new();
        query.hash(&mut digest);
        let mut arguments =
            vec![Expr::Exists { subquery: Box::new(query), negated: false }, text(digest.finish())];
        for operand in operands {
            arguments.push(self.expr(operand)?);
        }
        Ok(call(name, arguments))
    }

    fn cast(&mut self, value: Expr, to: DataType) -> Result<Expr> {
        use DataType::*;
        // `(n || ' days')::interval` is the usual way to write an interval of `n` days.
        if let (
            Interval { fields: None, precision: None },
            Expr::BinaryOp { left, op: BinaryOperator::StringConcat, right },
        ) = (&to, bare(&value))
        {
            return self.call("joined interval", [(**left).clone(), (**right).clone()]);
        }
        let (name, parameter) = match &to {
            SmallInt(None) | Int2(None) => ("as smallint", None),
            Int(None) | Integer(None) | Int4(None) => ("as integer", None),
            BigInt(None) | Int8(None) => ("as bigint", None),
            Numeric(digits) | Decimal(digits) | Dec(digits) => match digits {
                ExactNumberInfo::None => ("as numeric", None),
                ExactNumberInfo::Precision(1..=1000) => ("as numeric", Some(number(0))),
                ExactNumberInfo::PrecisionAndScale(1..=1000, scale) => ("as numeric", Some(number(scale))),
                _ => return self.reject("a numeric has from 1 to 1000 digits", value.span()),
            },
            Real | Float4 | Float(ExactNumberInfo::Precision(1..=24)) => ("as real", None),
            Double(ExactNumberInfo::None) | DoublePrecision | Float8 => ("as double", None),
            Float(ExactNumberInfo::None | ExactNumberInfo::Precision(25..=53)) => ("as double", None),
            Varchar(Some(CharacterLength::IntegerLength { length: length @ 1.., unit: None }))
            | CharacterVarying(Some(CharacterLength::IntegerLength { length: length @ 1.., unit: None })) => {
                ("as text", Some(number(length)))
            }
            Text | Varchar(None) | CharacterVarying(None) => ("as text", None),
            Custom(name, modifiers)
                if modifiers.is_empty() && self.simple_name(name, "pg_catalog")? == "bpchar" =>
            {
                ("as bpchar", None)
            }
            Bool | Boolean => ("as boolean", None),
            Date => ("date", None),
            Timestamp(None | Some(6), TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => {
                ("as timestamp", None)
            }
            Interval { fields: None, precision: None } => ("interval", None),
            _ => return self.refuse(format!("the type {to}"), value.span()),
        };
        // Casts to different types are different keys of a grouping, though we compute them alike.
        let width = match &to {
            Varchar(_) | CharacterVarying(_) => Some(0),
            Numeric(digits) | Decimal(digits) | Dec(digits) => match digits {
                ExactNumberInfo::None => None,
                ExactNumberInfo::Precision(digits) | ExactNumberInfo::PrecisionAndScale(digits, _) => {
                    Some(*digits)
                }
            },
            _ => None,
        };
        let cast = self.call(name, [value].into_iter().chain(parameter))?;
        Ok(width.into_iter().fold(cast, |cast, width| call("of width", [cast, number(width)])))
    }
}

fn is_comparison(expr: &Expr) -> bool {
    use BinaryOperator::*;
    matches!(expr, Expr::BinaryOp { op: Eq | NotEq | Lt | LtEq | Gt | GtEq, .. })
}

/// Whether a test that ends in an operand is followed by another of its precedence. PostgreSQL does not choose between
/// the two ways to read that.
fn is_chain_of_tests(expr: &Expr) -> bool {
    /// Whether it is spelled with `IS`, its first operand, and the one that it ends in.
    fn parts(expr: &Expr) -> Option<(bool, &Expr, Option<&Expr>)> {
        use Expr::*;
        Some(match expr {
            IsNull(x) | IsNotNull(x) | IsUnknown(x) | IsNotUnknown(x) => (true, x, None),
            IsTrue(x) | IsNotTrue(x) | IsFalse(x) | IsNotFalse(x) => (true, x, None),
            IsDistinctFrom(x, last) | IsNotDistinctFrom(x, last) => (true, x, Some(last)),
            InList { expr, .. } | InSubquery { expr, .. } => (false, expr, None),
            Between { expr, high: last, .. }
            | Like { expr, pattern: last, any: false, .. }
            | ILike { expr, pattern: last, any: false, .. }
            | SimilarTo { expr, pattern: last, .. } => (false, expr, Some(last)),
            _ => return None,
        })
    }
    parts(expr).is_some_and(|(level, first, last)| {
        parts(first).is_some_and(|(its, _, end)| its == level && end.is_some())
            || last.and_then(parts).is_some_and(|(its, ..)| its == level)
    })
}

pub(super) fn bare(expr: &Expr) -> &Expr {
    if let Expr::Nested(inner) = expr { bare(inner) } else { expr }
}

/// Whether a bound expression is only literals, their casts and arithmetic, which PostgreSQL works out while it plans.
pub(super) fn is_plain_constant(expr: &Expr) -> bool {
    let Expr::Function(Function { name, args: FunctionArguments::List(list), .. }) = expr else {
        return matches!(expr, Expr::Value(_));
    };
    let mut arguments = list.args.iter().map(function::plain_argument);
    match name.to_string().trim_matches('"') {
        "+" | "-" | "*" | "/" | "%" | "negate" | "same" | "of width" => {
            arguments.all(|argument| argument.is_some_and(is_plain_constant))
        }
        name if name == "date" || name.starts_with("as ") => {
            arguments.all(|argument| matches!(argument, Some(Expr::Value(_))))
        }
        _ => false,
    }
}

/// The members of `(a, b)`, or a lone value.
fn row(expr: Expr) -> Vec<Expr> {
    if let Expr::Tuple(members) = expr { members } else { vec![expr] }
}

/// `x < ALL (...)` is `NOT x >= ANY (...)`.
fn opposite(op: BinaryOperator) -> BinaryOperator {
    use BinaryOperator::*;
    let pairs = [(Eq, NotEq), (Lt, GtEq), (Gt, LtEq)];
    let mut both_ways = pairs.into_iter().flat_map(|(a, b)| [(a.clone(), b.clone()), (b, a)]);
    both_ways.find(|(this, _)| *this == op).map_or(op, |(_, other)| other)
}

pub(super) fn describe(expr: &Expr) -> String {
    match expr {
        Expr::Array(_) => "an array".to_owned(),
        Expr::Tuple(_) => "a row value here".to_owned(),
        Expr::AtTimeZone { .. } => "AT TIME ZONE".to_owned(),
        Expr::Collate { .. } => "COLLATE".to_owned(),
        other => format!("`{:.60}`", other.to_string()),
    }
}
