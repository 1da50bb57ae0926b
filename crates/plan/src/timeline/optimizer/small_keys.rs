//! What is known of the totals of a key that has few rows.
//!
//! One key may have all the rows, so a total is wide, and a product or a quotient of totals is dear. But of the keys
//! that begin in one block of rows, only the last can be longer than the block. So only that one needs the full width.

use trefoil_operators::Faults;

use trefoil_sql::{AggregateFunction, Arithmetic, ColumnId, Function, Scalar, WindowFunction};

use super::{Optimizer, projections};
use crate::timeline::logical::form::{Definition, Fold, Kind, Row, Window};
use crate::timeline::physical::{Bounds, SMALL_KEY_ROWS};

impl Optimizer<'_, '_> {
    /// See [`Expression::in_small_keys`](crate::timeline::physical::Expression). None, unless they save many gates.
    pub(super) fn in_small_keys(&mut self, row: Row, scalar: &Scalar) -> Bounds {
        if row != Row::HEAD || !is_dear(scalar, &|_| true) {
            return Bounds::new();
        }
        let known = self.bounded_columns(scalar);
        if is_dear(scalar, &|column| known.contains_key(&column)) { known } else { Bounds::new() }
    }

    fn bounded_columns(&mut self, scalar: &Scalar) -> Bounds {
        let numbers = scalar.columns().into_iter().filter(|column| column.ty().scale().is_some());
        numbers.filter_map(|column| Some((column, self.bounds_of_column(column)?))).collect()
    }

    /// `None` if they do not depend on the key's size.
    fn bounds_of_column(&mut self, column: ColumnId) -> Option<(i128, i128)> {
        let total = |(low, high): (i128, i128)| {
            (low.min(0) * SMALL_KEY_ROWS as i128, high.max(0) * SMALL_KEY_ROWS as i128)
        };
        match self.form.definition(column).clone() {
            // A key may have few rows in a projection, and many in the timeline.
            _ if projections::is_foreign(self, column) => None,
            Definition::Fold(Fold { select, kind, argument }) => {
                let row = select.only_row().filter(|&row| !self.form.is_of_any_key(row))?;
                match kind {
                    Kind::Total if self.max_rows_of_key(row, &select.filter) > SMALL_KEY_ROWS => {
                        self.bounds(row, argument, true).map(total)
                    }
                    Kind::Total => self.bounds(row, argument, false).map(total),
                    Kind::Min | Kind::Max | Kind::First | Kind::Last => self.bounds(row, argument, false),
                    _ => None,
                }
            }
            Definition::Window(Window {
                row,
                function: WindowFunction::Aggregate(call, _),
                cap: None,
                ..
            }) => match call.function {
                AggregateFunction::Count => Some(total((0, 1))),
                AggregateFunction::Sum => self.bounds(row, call.argument, true).map(total),
                _ => None,
            },
            Definition::Moved { from, value, .. } => self.bounds(from, value, false),
            _ => None,
        }
    }

    /// The bounds of a value in a small key. Unless they are `always` wanted, only if they depend on that.
    fn bounds(&mut self, row: Row, value: Scalar, always: bool) -> Option<(i128, i128)> {
        let known = Some(self.bounded_columns(&value)).filter(|known| always || !known.is_empty())?;
        let rows = self.inputs_of(row, &value).ok()?;
        let c = self.memo.circuit();
        let (low, high) =
            rows.narrowed_to(c, &known).evaluate(c, &mut Faults::default(), &value).bounds(c)?;
        Some((low.into(), high.into()))
    }
}

/// Whether such columns are multiplied by each other, or are in a quotient that takes more than a shift and some sums.
fn is_dear(scalar: &Scalar, is_such: &dyn Fn(ColumnId) -> bool) -> bool {
    let (reads, mut found) = (|part: &Scalar| part.columns().into_iter().any(is_such), false);
    scalar.walk(&mut |node| {
        found |= match node {
            Scalar::Arithmetic(Arithmetic::Multiply, a, b) => reads(a) && reads(b),
            Scalar::Arithmetic(Arithmetic::Divide | Arithmetic::Remainder, _, by) => {
                !by.columns().is_empty() && reads(node)
            }
            Scalar::Call(Function::Numeric(_) | Function::Mean | Function::Sqrt | Function::Ln, _) => {
                reads(node)
            }
            _ => false,
        }
    });
    found
}
