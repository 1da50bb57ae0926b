//! `CHECK`s that no domain can express, such as `end_date >= start_date`.
//!
//! The uploader enforces them. The parties do not, and so nothing may rely on them: a hospital that
//! breaks one has only lied about its own records.

use std::cmp::Ordering;

use sqlparser::ast::{BinaryOperator, Expr, UnaryOperator};

use crate::check::unsupported;
use crate::constant::spelling;
use crate::ddl::column_number;
use crate::layout::same_units;
use crate::{Datum, Table, Type};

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
        /// Whether either side is a `CHAR(n)`, so that spaces at the end do not count.
        is_padded: bool,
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
            _ => return Err(unsupported()),
        })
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
        let other = other.ok_or(format!("{right} is not of type {ty}"))?;
        let is_padded = table.columns[number].is_padded
            || matches!(other, Operand::Column(other) if table.columns[other].is_padded);
        Ok(Condition::Compare { column: number, ty, is_padded, allowed, other })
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
            Condition::Compare { column, ty, is_padded, allowed, other } => {
                let other = match other {
                    Operand::Column(other) => &row[*other],
                    Operand::Constant(constant) => constant,
                };
                let order = match (&row[*column], other) {
                    (Datum::Text(own), Datum::Text(other)) if *is_padded => {
                        own.trim_end_matches(' ').cmp(other.trim_end_matches(' '))
                    }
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

fn column(expr: &Expr, table: &Table) -> Result<usize, String> {
    if let Expr::Identifier(ident) = expr { column_number(ident, table) } else { Err(unsupported()) }
}
