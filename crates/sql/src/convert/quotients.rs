//! Which quotients are rounded as PostgreSQL rounds them.
//!
//! PostgreSQL rounds a `numeric` quotient to about 16 digits, so its `1.0 / 3 * 3` is below 1. An exact fraction
//! costs far less, and shows the same digits. The two part ways only where quotients that do not end are summed
//! or multiplied to one that does, and that is then compared or cut to a whole number. Only there is
//! [`Function::Quotient`] kept.

use super::*;

/// What is done with a value, in ascending order of what its last digits can change.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Use {
    /// It is shown, or rounded to be shown.
    Shown,
    /// It is compared or cut as it is. A quotient that does not end is never on a boundary by itself.
    Cut,
    /// It is summed or multiplied, and then compared or cut.
    CutAfterArithmetic,
}

/// The furthest-reaching use of each column, by the nodes that have been seen.
#[derive(Default)]
struct Uses(BTreeMap<ColumnId, Use>);

/// Makes an exact fraction of each quotient whose last digits change nothing.
pub(super) fn exact_where_alike(rel: Rel) -> Rel {
    Uses::default().rel(rel)
}

impl Uses {
    /// A node comes before its inputs, so that every use of a column is seen before its definition.
    fn rel(&mut self, mut node: Rel) -> Rel {
        match &mut node {
            Rel::Project { columns, .. } => {
                columns.iter_mut().for_each(|(id, value)| self.in_place(value, self.of(id)));
            }
            Rel::Aggregate { aggregates, .. } => self.aggregates(aggregates),
            Rel::Filter { predicate, .. } => self.in_place(predicate, Use::Shown),
            Rel::Join { kind, on, .. } => {
                self.in_place(on, Use::Shown);
                if let JoinKind::Group(aggregates) = kind {
                    self.aggregates(aggregates);
                }
            }
            Rel::Window { functions, .. } => {
                functions.iter_mut().for_each(|(id, function)| self.window(function, self.of(id)));
            }
            Rel::UnionAll { columns, .. } => {
                for (id, sources) in columns {
                    sources.iter().for_each(|&source| self.note(source, self.of(id)));
                }
            }
            Rel::Scan { .. } | Rel::Values { .. } | Rel::Shared { .. } | Rel::Sort { .. } => {}
        }
        node.map_inputs(&mut |input| self.rel(input))
    }

    fn aggregates(&mut self, aggregates: &mut [(ColumnId, Aggregate)]) {
        aggregates.iter_mut().for_each(|(id, aggregate)| self.aggregate(aggregate, self.of(id)));
    }

    fn aggregate(&mut self, aggregate: &mut Aggregate, used: Use) {
        let adds = matches!(aggregate.function, AggregateFunction::Sum | AggregateFunction::Avg);
        self.in_place(&mut aggregate.argument, if adds { used.after_arithmetic() } else { used });
        self.in_place(&mut aggregate.filter, Use::Shown);
    }

    fn window(&mut self, function: &mut WindowFunction, used: Use) {
        match function {
            WindowFunction::Aggregate(aggregate, _) => self.aggregate(aggregate, used),
            other => other.scalars_mut().into_iter().for_each(|scalar| self.in_place(scalar, used)),
        }
    }

    fn in_place(&mut self, scalar: &mut Scalar, used: Use) {
        *scalar = self.scalar(std::mem::replace(scalar, Scalar::TRUE), used);
    }

    fn scalar(&mut self, scalar: Scalar, used: Use) -> Scalar {
        let operands_use = match &scalar {
            Scalar::Compare(..) | Scalar::Call(Function::Floor, _) => Use::Cut,
            _ if scalar.ty() != Type::Double => Use::Shown,
            Scalar::Arithmetic(operator, left, right) if can_end(*operator, left, right) => {
                used.after_arithmetic()
            }
            _ => used,
        };
        match scalar.map_children(&mut |operand| self.scalar(operand, operands_use)) {
            Scalar::Column(id) => {
                self.note(id, used);
                id.into()
            }
            Scalar::Call(Function::Quotient, mut operands)
                if used != Use::CutAfterArithmetic || divides_a_power_of_ten(&operands[1]) =>
            {
                numbers::fraction(operands.remove(0), operands.remove(0))
            }
            other => other,
        }
    }

    fn of(&self, id: &ColumnId) -> Use {
        self.0.get(id).copied().unwrap_or(Use::Shown)
    }

    fn note(&mut self, id: ColumnId, used: Use) {
        self.0.insert(id, used.max(self.of(&id)));
    }
}

impl Use {
    fn after_arithmetic(self) -> Use {
        if self == Use::Shown { self } else { Use::CutAfterArithmetic }
    }
}

/// Whether the result can have an end to its digits, although an operand has none.
fn can_end(operator: Arithmetic, left: &Scalar, right: &Scalar) -> bool {
    let ends = |value: &Scalar| matches!(value, Scalar::Cast(..)) || value.ty() != Type::Double;
    match operator {
        Arithmetic::Multiply => !divides_a_power_of_ten(left) && !divides_a_power_of_ten(right),
        Arithmetic::Divide => !ends(right),
        _ => !ends(left) && !ends(right),
    }
}

/// Whether this is a constant such as 4, 100 or 2.5. A quotient by it always ends.
pub(super) fn divides_a_power_of_ten(value: &Scalar) -> bool {
    value.as_number().is_some_and(|units| units != 0 && 10_i128.pow(12) % units == 0)
}
