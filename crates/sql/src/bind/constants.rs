//! The places that take only a constant: LIMIT, OFFSET, the ends of a frame, and the bounds of a series.
//!
//! A constant may stand in parentheses, and in casts that do not change it, as a client's parameter does.

use super::expr::{bare, number};
use super::*;

/// A whole number, and whether its type is `bigint`.
pub(super) fn whole_number(constant: &Expr) -> Option<(i64, bool)> {
    use DataType::*;
    match bare(constant) {
        Expr::UnaryOp { op: UnaryOperator::Plus, expr } => whole_number(expr),
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => {
            whole_number(expr).and_then(|(value, is_big)| Some((value.checked_neg()?, is_big)))
        }
        other => match as_cast(other) {
            Some((value, SmallInt(None) | Int2(None))) => {
                Some((i16::try_from(whole_number(value)?.0).ok()?.into(), false))
            }
            Some((value, Int(None) | Integer(None) | Int4(None))) => {
                Some((i32::try_from(whole_number(value)?.0).ok()?.into(), false))
            }
            Some((value, BigInt(None) | Int8(None))) => whole_number(value).map(|(value, _)| (value, true)),
            Some(_) => None,
            None => {
                let value: i64 = spelling(other)?.trim_ascii().parse().ok()?;
                Some((value, i32::try_from(value).is_err()))
            }
        },
    }
}

/// The text of an interval.
pub(super) fn interval(constant: &Expr) -> Option<String> {
    const PLAIN: DataType = DataType::Interval { fields: None, precision: None };
    match bare(constant) {
        Expr::Interval(interval) if has_foreign_unit(interval) => None,
        Expr::Interval(Interval {
            value,
            leading_field,
            leading_precision: None,
            last_field: None,
            fractional_seconds_precision: None,
        }) => match leading_field {
            Some(unit) => crate::interval::Interval::spelled(spelling(value)?, &unit.to_string()).ok(),
            None => spelling(value).map(str::to_owned),
        },
        other => typed_text(other, |ty| *ty == PLAIN),
    }
}

/// Whether it is like `INTERVAL '1' WEEK`. PostgreSQL knows no such field, and may take it for an alias.
pub(super) fn has_foreign_unit(interval: &Interval) -> bool {
    use DateTimeField::*;
    matches!(&*interval.value, Expr::Value(count) if quoted_text(&count.value).is_some())
        && !matches!(interval.leading_field, None | Some(Year | Month | Day | Hour | Minute | Second))
}

/// The text of a date, or of a timestamp.
pub(super) fn date(constant: &Expr) -> Option<String> {
    use TimezoneInfo::{None as Unsaid, WithoutTimeZone};
    typed_text(constant, |ty| {
        matches!(ty, DataType::Date | DataType::Timestamp(None, Unsaid | WithoutTimeZone))
    })
}

/// The text of a quoted literal that has no type, or only types that `fit`.
fn typed_text(constant: &Expr, fit: impl Fn(&DataType) -> bool) -> Option<String> {
    match bare(constant) {
        Expr::TypedString(TypedString { data_type, value, uses_odbc_syntax: false }) if fit(data_type) => {
            quoted_text(&value.value).map(str::to_owned)
        }
        Expr::Value(value) => quoted_text(&value.value).map(str::to_owned),
        other => as_cast(other).filter(|(_, ty)| fit(ty)).and_then(|(value, _)| typed_text(value, fit)),
    }
}

pub(super) fn as_cast(expr: &Expr) -> Option<(&Expr, &DataType)> {
    match expr {
        Expr::Cast { kind: CastKind::Cast | CastKind::DoubleColon, expr, data_type, format: None } => {
            Some((expr, data_type))
        }
        _ => None,
    }
}

/// The text of a literal in any of PostgreSQL's kinds of quotes.
pub(super) fn quoted_text(value: &Value) -> Option<&str> {
    match value {
        Value::SingleQuotedString(text)
        | Value::EscapedStringLiteral(text)
        | Value::UnicodeStringLiteral(text)
        | Value::DollarQuotedString(DollarQuotedString { value: text, tag: _ }) => Some(text),
        _ => None,
    }
}

/// The digits of a number, or the text of a quoted literal.
fn spelling(literal: &Expr) -> Option<&str> {
    match literal {
        Expr::Value(ValueWithSpan { value: Value::Number(digits, false), span: _ }) => Some(digits),
        Expr::Value(ValueWithSpan { value, span: _ }) => quoted_text(value),
        _ => None,
    }
}

/// The text of a number that may have a fraction.
pub(super) fn decimal(constant: &Expr) -> Option<&str> {
    match as_cast(bare(constant)) {
        Some((
            value,
            DataType::Numeric(ExactNumberInfo::None) | DataType::Decimal(ExactNumberInfo::None),
        )) => decimal(value),
        Some(_) => None,
        None => spelling(bare(constant)),
    }
}

pub(super) fn is_null(constant: &Expr) -> bool {
    match bare(constant) {
        Expr::Value(value) => value.value == Value::Null,
        other => as_cast(other).is_some_and(|(value, _)| is_null(value)),
    }
}

impl Binder<'_> {
    /// The count of a LIMIT or an OFFSET. NULL is as good as none.
    pub(super) fn row_count(&self, count: Option<Expr>) -> Result<Option<Expr>> {
        let Some(count) = count.filter(|count| !is_null(count)) else { return Ok(None) };
        if let Some(parameter) = parameters::kept(&count) {
            return Ok(Some(parameter));
        }
        match whole_number(&count).map(|it| it.0).or_else(|| decimal(&count)?.parse().ok()) {
            Some(rows @ 0..) => Ok(Some(number(rows))),
            Some(_) => self.reject("LIMIT and OFFSET take a whole number that is not negative", count.span()),
            None => self.refuse("anything but a whole number in LIMIT or OFFSET", count.span()),
        }
    }
}
