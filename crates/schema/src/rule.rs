//! `CHECK`s that no domain can express, such as `end_date >= start_date`.
//!
//! The uploader enforces them. The parties do not, and so nothing may rely on them: a hospital that
//! breaks one has only lied about its own records.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use sqlparser::ast::{BinaryOperator, Expr, UnaryOperator};

use crate::check::{spelling, unsupported};
use crate::ddl::column_number;
use crate::layout::same_units;
use crate::{Column, Datum, Encoding, Table, Type};

/// A condition on a whole row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rule {
    /// As the DDL has it.
    pub text: String,
    /// The first column that it names.
    pub column: usize,
    condition: Condition,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Condition {
    /// True if `column` compares with `other` in one of the `allowed` ways.
    Compare {
        column: usize,
        ty: Type,
        allowed: &'static [Ordering],
        other: Operand,
    },
    IsNull(usize),
    Not(Box<Condition>),
    All(Vec<Condition>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Operand {
    Column(usize),
    Constant(Datum),
}

impl Rule {
    pub(crate) fn parse(expr: &Expr, table: &Table) -> Result<Rule, String> {
        let condition = Condition::parse(expr, table)?;
        Ok(Rule { text: expr.to_string(), column: condition.first_column(), condition })
    }

    /// Whether a row, whose values fit their columns, passes. As in SQL, it does if the result is NULL.
    pub fn allows(&self, row: &[Datum]) -> bool {
        self.condition.truth(row) != Some(false)
    }

    /// Whether all that it does is to compare one column with constants.
    pub(crate) fn tests_one_column(&self) -> bool {
        self.condition.constants(self.column).is_some()
    }

    /// The ascending codes above zero at which such a test changes, given its column.
    pub(crate) fn flips(&self, column: &Column) -> Option<Vec<u128>> {
        Some(self.flips_from_zero(column)?.into_iter().filter(|&code| code > 0).collect())
    }

    /// The same, after a zero if the test is true there.
    pub(crate) fn flips_from_zero(&self, column: &Column) -> Option<Vec<u128>> {
        let mut row = vec![Datum::Null; self.column + 1];
        let (mut flips, mut was) = (Vec::new(), false);
        for (code, value) in turning_points(column, &self.condition.constants(self.column)?)? {
            row[self.column] = value;
            let holds = self.allows(&row);
            if std::mem::replace(&mut was, holds) != holds {
                flips.push(code);
            }
        }
        Some(flips)
    }

    /// Whether every row passes in which the columns that `is_null` picks are NULL, whatever the others hold.
    pub(crate) fn holds_where_null(&self, is_null: &dyn Fn(usize) -> bool) -> bool {
        !self.condition.may_be(false, is_null)
    }
}

impl Condition {
    fn parse(expr: &Expr, table: &Table) -> Result<Condition, String> {
        use BinaryOperator::{And, Eq, GtEq, LtEq, Or};
        let part = |expr: &Expr| Condition::parse(expr, table);
        Ok(match expr {
            Expr::Nested(inner) => part(inner)?,
            Expr::UnaryOp { op: UnaryOperator::Not, expr } => part(expr)?.not_if(true),
            Expr::IsNull(tested) => Condition::IsNull(column(tested, table)?),
            Expr::IsNotNull(tested) => Condition::IsNull(column(tested, table)?).not_if(true),
            Expr::BinaryOp { left, op: And, right } => Condition::All(vec![part(left)?, part(right)?]),
            Expr::BinaryOp { left, op: Or, right } => Condition::any(vec![part(left)?, part(right)?]),
            Expr::BinaryOp { left, op, right } => Condition::compare(left, op, right, table)?,
            Expr::Between { expr, negated, low, high } => {
                let bounds = [(GtEq, low), (LtEq, high)]
                    .map(|(op, bound)| Condition::compare(expr, &op, bound, table));
                Condition::All(bounds.into_iter().collect::<Result<_, _>>()?).not_if(*negated)
            }
            Expr::InList { expr, list, negated } if !list.is_empty() => {
                let matches = list.iter().map(|item| Condition::compare(expr, &Eq, item, table));
                Condition::any(matches.collect::<Result<_, _>>()?).not_if(*negated)
            }
            Expr::Like { negated, any: false, expr, pattern, escape_char: None } => {
                Condition::begins_with(column(expr, table)?, &spelling(pattern)?, table)?.not_if(*negated)
            }
            _ => return Err(unsupported()),
        })
    }

    /// `LIKE` with a pattern that is an ASCII prefix and a `%`, as a range.
    fn begins_with(column: usize, pattern: &str, table: &Table) -> Result<Condition, String> {
        let ty = table.columns[column].ty;
        let is_plain = |byte: u8| (b' '..=b'~').contains(&byte) && !b"%_\\".contains(&byte);
        let prefix = pattern.strip_suffix('%').unwrap_or_default();
        if prefix.is_empty() || !prefix.bytes().all(is_plain) || !matches!(ty, Type::Text { .. }) {
            return Err(unsupported());
        }
        let (most, last) = prefix.split_at(prefix.len() - 1);
        let end = format!("{most}{}", char::from(last.as_bytes()[0] + 1));
        let below = |text: String| Condition::Compare {
            column,
            ty,
            allowed: &[Ordering::Less],
            other: Operand::Constant(Datum::Text(text)),
        };
        Ok(Condition::All(vec![below(prefix.to_owned()).not_if(true), below(end)]))
    }

    /// The constants that `tested` is compared with, unless it does anything else.
    fn constants(&self, tested: usize) -> Option<Vec<&Datum>> {
        match self {
            Condition::Compare { column, other: Operand::Constant(constant), .. } if *column == tested => {
                Some(vec![constant])
            }
            Condition::Compare { .. } | Condition::IsNull(_) => None,
            Condition::Not(inner) => inner.constants(tested),
            Condition::All(parts) => {
                Some(parts.iter().map(|part| part.constants(tested)).collect::<Option<Vec<_>>>()?.concat())
            }
        }
    }

    fn compare(left: &Expr, op: &BinaryOperator, right: &Expr, table: &Table) -> Result<Condition, String> {
        use Ordering::{Equal, Greater, Less};
        let allowed: &[Ordering] = match op {
            BinaryOperator::Eq => &[Equal],
            BinaryOperator::NotEq => &[Less, Greater],
            BinaryOperator::Lt => &[Less],
            BinaryOperator::LtEq => &[Less, Equal],
            BinaryOperator::Gt => &[Greater],
            BinaryOperator::GtEq => &[Greater, Equal],
            _ => return Err(unsupported()),
        };
        let number = column(left, table)?;
        let ty = table.columns[number].ty;
        let other = if let Expr::Identifier(_) = right {
            Some(column(right, table)?)
                .filter(|&other| same_units(ty, table.columns[other].ty))
                .map(Operand::Column)
        } else {
            let fits = |datum: &Datum| ty.ordinals().is_none() || ty.ordinal(datum).is_some();
            ty.parse(&spelling(right)?).filter(fits).map(Operand::Constant)
        };
        Ok(Condition::Compare {
            column: number,
            ty,
            allowed,
            other: other.ok_or(format!("{right} is not of type {ty}"))?,
        })
    }

    fn any(parts: Vec<Condition>) -> Condition {
        Condition::All(parts.into_iter().map(|part| part.not_if(true)).collect()).not_if(true)
    }

    fn not_if(self, negate: bool) -> Condition {
        if negate { Condition::Not(Box::new(self)) } else { self }
    }

    fn first_column(&self) -> usize {
        match self {
            Condition::Compare { column, .. } | Condition::IsNull(column) => *column,
            Condition::Not(inner) => inner.first_column(),
            Condition::All(parts) => parts[0].first_column(),
        }
    }

    /// Whether it might have this truth value, if the columns that `is_null` picks are NULL.
    fn may_be(&self, truth: bool, is_null: &dyn Fn(usize) -> bool) -> bool {
        match self {
            Condition::Compare { other: Operand::Column(other), .. } if is_null(*other) => false,
            Condition::Compare { column, .. } => !is_null(*column),
            Condition::IsNull(column) => truth || !is_null(*column),
            Condition::Not(inner) => inner.may_be(!truth, is_null),
            Condition::All(parts) if truth => parts.iter().all(|part| part.may_be(true, is_null)),
            Condition::All(parts) => parts.iter().any(|part| part.may_be(false, is_null)),
        }
    }

    /// `None` is NULL.
    fn truth(&self, row: &[Datum]) -> Option<bool> {
        match self {
            Condition::Compare { column, ty, allowed, other } => {
                let other = match other {
                    Operand::Column(other) => &row[*other],
                    Operand::Constant(constant) => constant,
                };
                let order = match (&row[*column], other) {
                    (Datum::Text(own), Datum::Text(other)) => own.cmp(other),
                    (own, other) => ty.ordinal(own)?.cmp(&ty.ordinal(other)?),
                };
                Some(allowed.contains(&order))
            }
            Condition::IsNull(column) => Some(row[*column] == Datum::Null),
            Condition::Not(inner) => inner.truth(row).map(|truth| !truth),
            Condition::All(parts) => {
                let truths = || parts.iter().map(|part| part.truth(row));
                if truths().any(|truth| truth == Some(false)) {
                    Some(false)
                } else {
                    truths().min().flatten()
                }
            }
        }
    }
}

/// Code zero, and every code at which a comparison with one of the `constants` can change, each with its value.
fn turning_points(column: &Column, constants: &[&Datum]) -> Option<BTreeMap<u128, Datum>> {
    match column.encoding {
        Encoding::Dictionary(ref strings) => {
            Some((0..).zip(strings.iter().cloned().map(Datum::Text)).collect())
        }
        Encoding::Offset { min, max } => {
            let ordinals = constants.iter().filter_map(|constant| column.ty.ordinal(constant));
            let near = ordinals.flat_map(|ordinal| [ordinal, ordinal.saturating_add(1)]).chain([min]);
            let within = near.filter(|ordinal| (min..=max).contains(ordinal));
            within.map(|ordinal| Some((ordinal.abs_diff(min), column.ty.datum(ordinal)?))).collect()
        }
        Encoding::Bytes(len) if len < size_of::<u128>() => {
            let texts = constants.iter().map(|constant| constant.to_string());
            // No text holds a zero byte, so the next one ends in a one.
            let mut near: Vec<String> = texts.flat_map(|text| [format!("{text}\u{1}"), text]).collect();
            near.push(String::new());
            near.sort();
            let code = |text: &str| {
                let bytes = text.bytes().chain(std::iter::repeat(0)).take(len);
                bytes.fold(0, |high, byte| high << 8 | u128::from(byte)) + u128::from(text.len() > len)
            };
            // Of texts that are too long for the column and so share a code, the last compares as that code does.
            Some(near.into_iter().map(|text| (code(&text), Datum::Text(text))).collect())
        }
        Encoding::Bytes(_) => None,
    }
}

fn column(expr: &Expr, table: &Table) -> Result<usize, String> {
    if let Expr::Identifier(ident) = expr { column_number(ident, table) } else { Err(unsupported()) }
}
