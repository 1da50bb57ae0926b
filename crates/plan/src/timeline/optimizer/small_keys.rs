//! What is known of the totals of a key that has few rows.
//!
//! One key may have all the rows, so a total is wide, and a product or a quotient of totals is dear. But of the keys
//! that begin in one block of rows, only the last can be longer than the block. So only that one needs the full width.

use trefoil_operators::Faults;

use trefoil_sql::{
    AggregateFunction, Arithmetic, ColumnId, Comparison, Function, Scalar, Type, WindowFunction,
};

use super::{Optimizer, projections};
use crate::timeline::logical::algebra::unguarded_total;
use crate::timeline::logical::form::{Definition, Fold, Kind, Row, Window};
use crate::timeline::logical::layers::AccessPath;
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

    /// The fewest rows that a key can have, if all that is `known` is true of it.
    pub(super) fn least_rows_of_key(&self, known: &[Scalar]) -> usize {
        let least = |term: &Scalar| {
            let Scalar::Compare(how @ (Comparison::Ge | Comparison::Gt), count, bound) = term else {
                return None;
            };
            let least = bound.as_number().filter(|_| count.ty() == Type::Integer)?
                + i128::from(*how == Comparison::Gt);
            usize::try_from(least).ok().filter(|_| self.counts_rows_once(count))
        };
        known.iter().filter_map(least).fold(1, usize::max)
    }

    /// Whether a total counts some of the key's rows, and none twice: by itself, or as the sum of its groups' counts.
    fn counts_rows_once(&self, total: &Scalar) -> bool {
        let definition = |value: &Scalar| self.form.definition_of(&unguarded_total(value.clone()).1);
        let Some(Definition::Fold(Fold { select, kind: Kind::Total, argument })) = definition(total) else {
            return false;
        };
        // A key may have many rows in the timeline, and just one in a projection.
        let is_here = |&row: &Row| match self.path {
            _ if self.form.is_of_any_key(row) => false,
            AccessPath::Timeline => true,
            AccessPath::Set(_) => false,
            AccessPath::Projection(table) => self.form.is_of(row, table),
        };
        let Some(row) = select.only_row().filter(is_here) else { return false };
        let Some(Definition::Window(
            count @ Window { function: WindowFunction::Aggregate(call, _), cap: None, .. },
        )) = definition(argument)
        else {
            return unguarded_total(argument.clone()).1 == Scalar::integer(1);
        };
        let mut firsts = select.filter.iter().filter_map(|term| self.form.first_of_groups(term));
        call.function == AggregateFunction::Count
            && firsts.any(|groups| {
                [groups.row, count.row] == [row; 2]
                    && groups.partition == count.partition
                    && groups.filter.iter().all(|term| select.filter.contains(term))
            })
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
            _ if projections::is_foreign(self, column) => None,
            Definition::Fold(Fold { select, kind, argument }) => {
                let row = select.only_row().filter(|&row| !self.form.is_of_any_key(row))?;
                match kind {
                    Kind::Total if self.max_rows_of_key(row, &select.filter) > SMALL_KEY_ROWS => {
                        if self.counts_rows_once(&column.into()) {
                            Some(total((0, 1)))
                        } else {
                            self.bounds(row, argument, true).map(total)
                        }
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
