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
struct Uses {
    columns: BTreeMap<ColumnId, Use>,
    /// The columns that hold another's scale. Those that nothing reads are dropped.
    companions: ColumnSet,
}

/// Makes an exact fraction of each quotient whose last digits change nothing.
pub(super) fn exact_where_alike(rel: Rel, ids: &mut ColumnIds) -> Rel {
    let mut uses = Uses { columns: BTreeMap::new(), companions: ColumnSet::new() };
    let mut visit = |rel: Rel, cut_after_arithmetic: &ColumnSet| {
        let (rel, companions) = scales::with_scales(rel, ids);
        uses.companions = companions;
        cut_after_arithmetic.iter().for_each(|&id| uses.note(id, Use::CutAfterArithmetic));
        uses.rel(rel)
    };
    // Nobody knows what later queries will do with a stored table.
    let none = ColumnSet::new();
    visit(rel, &none).map_shared_readers_first(&mut |source| {
        visit(source.rel.clone(), if source.is_stored() { &source.outputs } else { &none })
    })
}

impl Uses {
    /// A node comes before its inputs, so that every use of a column is seen before its definition.
    fn rel(&mut self, mut node: Rel) -> Rel {
        match &mut node {
            Rel::Project { columns, .. } => {
                self.drop_unread(columns);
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
                self.drop_unread(functions);
                functions.iter_mut().for_each(|(id, function)| self.window(function, self.of(id)));
            }
            Rel::UnionAll { columns, .. } => {
                self.drop_unread(columns);
                for (id, sources) in columns {
                    sources.iter().for_each(|&source| self.note(source, self.of(id)));
                }
            }
            Rel::Shared { columns, .. } => columns.iter().for_each(|(id, own)| self.note(*own, self.of(id))),
            Rel::Scan { .. } | Rel::Values { .. } | Rel::Sort { .. } => {}
        }
        node.map_inputs(&mut |input| self.rel(input))
    }

    fn drop_unread<T>(&self, columns: &mut Vec<(ColumnId, T)>) {
        columns.retain(|(id, _)| !self.companions.contains(id) || self.columns.contains_key(id));
    }

    fn aggregates(&mut self, aggregates: &mut Vec<(ColumnId, Aggregate)>) {
        self.drop_unread(aggregates);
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
        let scalar = match scalar {
            Scalar::Call(Function::Quotient, mut operands) if !rounding_shows(&operands, used) => {
                numbers::fraction(operands.remove(0), operands.remove(0))
            }
            other => other,
        };
        let operands_use = match &scalar {
            Scalar::Call(Function::Quotient | Function::QuotientScale, _) => Use::CutAfterArithmetic,
            Scalar::Compare(..) | Scalar::Call(Function::Floor, _) => Use::Cut,
            Scalar::Call(Function::FloatText, _) => Use::CutAfterArithmetic,
            _ if scalar.ty() != Type::Double => Use::Shown,
            Scalar::Arithmetic(operator, left, right) if can_end(*operator, left, right) => {
                used.after_arithmetic()
            }
            _ => used,
        };
        if let Scalar::Column(id) = scalar {
            self.note(id, used);
        }
        scalar.map_children(&mut |operand| self.scalar(operand, operands_use))
    }

    fn of(&self, id: &ColumnId) -> Use {
        self.columns.get(id).copied().unwrap_or(Use::Shown)
    }

    fn note(&mut self, id: ColumnId, used: Use) {
        self.columns.insert(id, used.max(self.of(&id)));
    }
}

impl Use {
    fn after_arithmetic(self) -> Use {
        if self == Use::Shown { self } else { Use::CutAfterArithmetic }
    }
}

/// Whether the last digit of a quotient can change what is made of it.
fn rounding_shows(operands: &[Scalar], used: Use) -> bool {
    let (dividend, divisor) = (&operands[0], &operands[1]);
    match used {
        Use::Shown => false,
        Use::Cut => can_end(Arithmetic::Divide, dividend, divisor),
        Use::CutAfterArithmetic => dividend.ty() == Type::Double || !divides_a_power_of_ten(divisor),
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
