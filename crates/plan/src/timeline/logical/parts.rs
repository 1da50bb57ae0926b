//! Aggregates in terms of totals and extremes, which can be taken piece by piece.

use trefoil_sql::{
    Aggregate, AggregateFunction, Arithmetic, ColumnId, ColumnIds, Comparison, Function, Scalar,
};

use super::form::Kind;
use super::scalars::{guarded, not_null, or_zero};

/// A total or an extreme of the values of `term` other than NULL.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Part {
    pub id: ColumnId,
    pub kind: Kind,
    pub term: Scalar,
    /// If set, the term is taken once for each value of this column of [`Parts::distinct`].
    pub once_for: Option<ColumnId>,
}

/// Some aggregates, taken apart.
#[derive(Default)]
pub struct Parts {
    pub parts: Vec<Part>,
    /// The arguments of DISTINCT aggregates, NULL where their FILTER is not true.
    pub distinct: Vec<(ColumnId, Scalar)>,
    /// Each aggregate, from the parts.
    pub results: Vec<(ColumnId, Scalar)>,
    /// Whether the groups have rows of several keys.
    pub are_across_keys: bool,
}

impl Parts {
    /// Adds an aggregate, unless it has no parts, as a median has not. Returns whether it did.
    pub fn add(&mut self, ids: &mut ColumnIds, id: ColumnId, aggregate: &Aggregate) -> bool {
        use AggregateFunction::*;
        let is_exact = aggregate.argument.ty().scale().is_some();
        if matches!(aggregate.function, PercentileDisc { .. } | PercentileCont { .. })
            || matches!(aggregate.function, Variance { .. } if !is_exact)
        {
            return false;
        }
        let (mut filter, mut value) = (aggregate.filter.conjuncts().to_vec(), aggregate.argument.clone());
        let mut once_for = None;
        if aggregate.distinct {
            let column = self.distinct_column(ids, guarded(std::mem::take(&mut filter), value));
            (value, once_for) = (column.into(), Some(column));
        }
        let result =
            Maker { parts: &mut self.parts, ids, filter, value, once_for }.result(aggregate.function);
        self.results.push((id, result));
        true
    }

    fn distinct_column(&mut self, ids: &mut ColumnIds, value: Scalar) -> ColumnId {
        self.distinct.iter().find(|(_, known)| *known == value).map(|(id, _)| *id).unwrap_or_else(|| {
            let id = ids.fresh(value.ty());
            self.distinct.push((id, value));
            id
        })
    }
}

/// Makes the parts of one aggregate.
struct Maker<'a> {
    parts: &'a mut Vec<Part>,
    ids: &'a mut ColumnIds,
    filter: Vec<Scalar>,
    value: Scalar,
    once_for: Option<ColumnId>,
}

impl Maker<'_> {
    fn result(&mut self, function: AggregateFunction) -> Scalar {
        let value = self.value.clone();
        let product = |a: &Scalar, b: &Scalar| a.clone().arithmetic(Arithmetic::Multiply, b.clone());
        let quotient = |a: Scalar, b: Scalar| {
            guarded(
                vec![b.clone().compare(Comparison::Gt, Scalar::integer(0))],
                Scalar::Call(Function::Mean, vec![a, b]),
            )
        };
        match function {
            AggregateFunction::Count => self.count(),
            AggregateFunction::Min => self.part(Kind::Min, value),
            AggregateFunction::Max => self.part(Kind::Max, value),
            AggregateFunction::Sum => {
                let any = self.part(Kind::Max, guarded(vec![not_null(value.clone())], Scalar::TRUE));
                guarded(vec![any], self.total(value))
            }
            AggregateFunction::Avg => quotient(self.total(value), self.count()),
            AggregateFunction::Variance { sample } => {
                let (count, sum, squares) =
                    (self.count(), self.total(value.clone()), self.total(product(&value, &value)));
                let spread = product(&squares, &count).arithmetic(Arithmetic::Subtract, product(&sum, &sum));
                let freedom = count.clone().arithmetic(Arithmetic::Subtract, Scalar::integer(sample.into()));
                quotient(spread, product(&count, &freedom))
            }
            AggregateFunction::PercentileDisc { .. } | AggregateFunction::PercentileCont { .. } => {
                unreachable!("a percentile has no parts")
            }
        }
    }

    fn count(&mut self) -> Scalar {
        self.total(guarded(vec![not_null(self.value.clone())], Scalar::integer(1)))
    }

    fn total(&mut self, term: Scalar) -> Scalar {
        or_zero(self.part(Kind::Total, term))
    }

    fn part(&mut self, kind: Kind, term: Scalar) -> Scalar {
        let (term, once_for) = (guarded(self.filter.clone(), term), self.once_for);
        let known =
            self.parts.iter().find(|part| (part.kind, &part.term, part.once_for) == (kind, &term, once_for));
        let id = known.map(|part| part.id).unwrap_or_else(|| {
            let id = self.ids.fresh(term.ty());
            self.parts.push(Part { id, kind, term, once_for });
            id
        });
        id.into()
    }
}
