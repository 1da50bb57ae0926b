//! The digits after the point that PostgreSQL gives a `numeric` that was computed from quotients.
//!
//! That *scale* differs from row to row, and a quotient keeps no fewer digits than its operands have. So to round a
//! quotient of a quotient as PostgreSQL does, each such column gets a companion that holds its scale.

use super::*;

/// The companion of each column that has one.
struct Scales<'a> {
    companions: BTreeMap<ColumnId, ColumnId>,
    ids: &'a mut ColumnIds,
}

/// Gives each quotient of a double a third operand, the greater of its operands' scales. If a scale is unknown, as
/// that of a root is, the quotient becomes an exact fraction. Also returns the columns that were added.
pub(super) fn with_scales(rel: Rel, ids: &mut ColumnIds) -> (Rel, ColumnSet) {
    let mut scales = Scales { companions: BTreeMap::new(), ids };
    let rel = rel.rewrite(&mut |node| scales.node(node));
    (rel, scales.companions.into_values().collect())
}

impl Scales<'_> {
    fn node(&mut self, node: Rel) -> Rel {
        let mut node = node.map_scalars(&mut |scalar| self.completed(scalar));
        match &mut node {
            Rel::Project { columns, .. } => self.add(columns, Scales::of),
            Rel::Aggregate { aggregates, .. } | Rel::Join { kind: JoinKind::Group(aggregates), .. } => {
                self.add(aggregates, Scales::of_aggregate);
            }
            Rel::Window { functions, .. } => self.add(functions, |this, function| match function {
                WindowFunction::Aggregate(aggregate, frame) => {
                    Some(WindowFunction::Aggregate(this.of_aggregate(aggregate)?, *frame))
                }
                _ => None,
            }),
            Rel::UnionAll { columns, .. } => self.add(columns, |this, sources| {
                sources.iter().map(|source| this.companions.get(source).copied()).collect()
            }),
            _ => {}
        }
        node
    }

    /// Adds a companion for each of a node's doubles whose scale is known.
    fn add<T>(&mut self, columns: &mut Vec<(ColumnId, T)>, scale: impl Fn(&Self, &T) -> Option<T>) {
        let doubles = columns.iter().filter(|(id, _)| id.ty() == Type::Double);
        let known: Vec<_> = doubles.filter_map(|(id, value)| Some((*id, scale(self, value)?))).collect();
        for (id, scale) in known {
            columns
                .push((*self.companions.entry(id).or_insert_with(|| self.ids.fresh(Type::Integer)), scale));
        }
    }

    fn completed(&self, scalar: Scalar) -> Scalar {
        match scalar.map_children(&mut |operand| self.completed(operand)) {
            Scalar::Call(Function::Quotient, mut operands)
                if operands.iter().any(|operand| operand.ty() == Type::Double) =>
            {
                let Some(scale) = self.greatest(&operands[0], &operands[1]) else {
                    return numbers::fraction(operands.remove(0), operands.remove(0));
                };
                operands.push(scale);
                Scalar::Call(Function::Quotient, operands)
            }
            other => other,
        }
    }

    fn of(&self, value: &Scalar) -> Option<Scalar> {
        match value {
            _ if value.ty() != Type::Double => Some(Scalar::integer(value.ty().scale()?.into())),
            Scalar::Column(id) => self.companions.get(id).map(|&companion| companion.into()),
            Scalar::Literal(Constant::Null, _) => Some(Scalar::integer(0)),
            Scalar::Cast(exact, _) => self.of(exact),
            Scalar::Arithmetic(Arithmetic::Add | Arithmetic::Subtract, left, right) => {
                self.greatest(left, right)
            }
            Scalar::Arithmetic(Arithmetic::Multiply, left, right) => {
                Some(self.of(left)?.arithmetic(Arithmetic::Add, self.of(right)?))
            }
            Scalar::Case { branches, otherwise } => {
                let branch = |(when, then): &(Scalar, Scalar)| Some((when.clone(), self.of(then)?));
                let branches = branches.iter().map(branch).collect::<Option<_>>()?;
                Some(Scalar::Case { branches, otherwise: Box::new(self.of(otherwise)?) })
            }
            Scalar::Call(Function::Quotient, operands) => {
                Some(Scalar::Call(Function::QuotientScale, operands.clone()))
            }
            Scalar::Call(Function::Abs, operands) => self.of(&operands[0]),
            Scalar::Call(Function::Coalesce | Function::Least | Function::Greatest, operands) => {
                let branch = |operand: &Scalar| {
                    Some((value.clone().compare(Comparison::Eq, operand.clone()), self.of(operand)?))
                };
                let branches = operands.iter().map(branch).collect::<Option<_>>()?;
                Some(Scalar::Case { branches, otherwise: Box::new(Scalar::integer(0)) })
            }
            _ => None,
        }
    }

    fn greatest(&self, left: &Scalar, right: &Scalar) -> Option<Scalar> {
        Some(Scalar::Call(Function::Greatest, vec![self.of(left)?, self.of(right)?]))
    }

    /// A sum has the greatest scale among its terms.
    fn of_aggregate(&self, aggregate: &Aggregate) -> Option<Aggregate> {
        if aggregate.function != AggregateFunction::Sum {
            return None;
        }
        let is_term = Scalar::Not(Box::new(aggregate.argument.clone().is_null()));
        let greatest = Aggregate::new(AggregateFunction::Max, self.of(&aggregate.argument)?);
        Some(Aggregate { filter: Scalar::all([aggregate.filter.clone(), is_term]), ..greatest })
    }
}
