//! Types, constants and column names.

use std::collections::BTreeSet;

use trefoil_schema::Datum;

use crate::SqlError;

/// The type of an expression. Widths are no part of it: they follow from public ranges.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Type {
    Boolean,
    /// An exact whole number, which never overflows.
    Integer,
    /// An exact whole number of units of `10^-scale`.
    Decimal {
        scale: u8,
    },
    /// An exact fraction whose unit follows from public ranges: a float, or a `numeric` that has been rounded row by row.
    Double,
    /// Days since 1970-01-01.
    Date,
    /// Bytes, ordered as bytes.
    Text,
}

impl Type {
    /// The type of a stored column. A timestamp is an integer, of microseconds.
    pub fn of(stored: trefoil_schema::Type) -> Type {
        use trefoil_schema::Type::*;
        match stored {
            Boolean => Type::Boolean,
            SmallInt | Integer | BigInt | Timestamp => Type::Integer,
            Decimal { scale, .. } => Type::Decimal { scale },
            Date => Type::Date,
            Text { .. } => Type::Text,
        }
    }

    /// The digits after the point of an exact number; `None` for any other type.
    pub fn scale(self) -> Option<u8> {
        match self {
            Type::Integer => Some(0),
            Type::Decimal { scale } => Some(scale),
            _ => None,
        }
    }

    /// Whether this is an integer, a decimal or a double.
    pub fn is_number(self) -> bool {
        self == Type::Double || self.scale().is_some()
    }
}

/// A public value, read according to a [`Type`] kept beside it.
///
/// The only constant double is NULL: any other is a cast of a decimal.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Constant {
    Null,
    /// An integer, a decimal's units, a date's days, or a Boolean as 0 or 1.
    Number(i128),
    Text(String),
}

impl Constant {
    /// A value of a stored column.
    pub(crate) fn of(datum: Datum, ty: trefoil_schema::Type) -> Constant {
        match datum {
            Datum::Text(text) => Constant::Text(text),
            _ => ty.ordinal(&datum).map_or(Constant::Null, Constant::Number),
        }
    }
}

/// A column. It is made by exactly one node of a query, and keeps its id on the way up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ColumnId {
    pub(crate) number: u32,
    ty: Type,
    /// See [`Rel::is_guard`](super::Rel::is_guard).
    pub(super) in_guard: bool,
}

impl ColumnId {
    /// The type of the column's values.
    pub fn ty(self) -> Type {
        self.ty
    }
}

/// Columns in a fixed order, since all parties must make the same plan.
pub type ColumnSet = BTreeSet<ColumnId>;

/// The source of a query's column ids.
#[derive(Clone, Debug, Default)]
pub struct ColumnIds {
    next: u32,
}

impl ColumnIds {
    /// An id that the query has not used yet.
    pub fn fresh(&mut self, ty: Type) -> ColumnId {
        self.next += 1;
        ColumnId { number: self.next, ty, in_guard: false }
    }

    /// Refuses a query that has grown beyond reason, as nested subqueries can by being copied.
    pub(crate) fn check_budget(&self) -> Result<(), SqlError> {
        if self.next > 20_000 { Err(SqlError::too_complex()) } else { Ok(()) }
    }
}
