//! The aggregates above a block, while its leaves are folded into one another.

use trefoil_sql::{
    Aggregate, AggregateFunction, Arithmetic, ColumnId, ColumnIds, ColumnSet, Function, Rel, Scalar, Type,
};

use super::block::Block;

/// What is computed from a block's rows. With no measures, only which rows exist matters.
#[derive(Default)]
pub struct Measures {
    list: Vec<Measure>,
    /// The query's aggregates, in terms of the measures.
    results: Vec<(ColumnId, Scalar)>,
    /// Whether every row is needed as it is.
    unfoldable: bool,
}

/// An aggregate in which each row counts as often as the product of its `weights`.
struct Measure {
    id: ColumnId,
    aggregate: Aggregate,
    weights: Vec<ColumnId>,
}

/// The aggregates of one leaf that its parent needs, each made once.
pub struct Partials<'a> {
    pub list: Vec<(ColumnId, Aggregate)>,
    pub ids: &'a mut ColumnIds,
}

impl Partials<'_> {
    pub fn add(&mut self, aggregate: Aggregate) -> ColumnId {
        if let Some((id, _)) = self.list.iter().find(|(_, known)| *known == aggregate) {
            return *id;
        }
        let id = self.ids.fresh(aggregate.ty());
        self.list.push((id, aggregate));
        id
    }
}

impl Measures {
    pub fn unfoldable() -> Measures {
        Measures { unfoldable: true, ..Measures::default() }
    }

    pub fn new(aggregates: Vec<(ColumnId, Aggregate)>, block: &Block, ids: &mut ColumnIds) -> Measures {
        use AggregateFunction::*;
        let mut parts = Partials { list: Vec::new(), ids };
        let mut results = Vec::new();
        for (id, mut aggregate) in aggregates {
            aggregate.scalars_mut().into_iter().for_each(|scalar| *scalar = block.inline(scalar.clone()));
            let mut part = |function| Scalar::from(parts.add(Aggregate { function, ..aggregate.clone() }));
            let result = match aggregate.function {
                // It may become a sum of counts, which is NULL over no rows.
                Count => Scalar::Call(Function::Coalesce, vec![part(Count), Scalar::integer(0)]),
                // Two integers would divide to an integer.
                Avg => part(Sum).arithmetic(Arithmetic::Divide, part(Count).cast(Type::Decimal { scale: 0 })),
                other => part(other),
            };
            results.push((id, result));
        }
        let list: Vec<Measure> = parts
            .list
            .into_iter()
            .map(|(id, aggregate)| Measure { id, aggregate, weights: vec![] })
            .collect();
        let unfoldable = !list.iter().all(|measure| measure.ignores_duplicates() || measure.is_divisible());
        Measures { list, results, unfoldable }
    }

    /// The columns that the measures read.
    pub fn columns(&self) -> ColumnSet {
        self.list
            .iter()
            .flat_map(|measure| measure.columns().into_iter().chain(measure.weights.clone()))
            .collect()
    }

    /// The expressions that the measures evaluate for each row.
    pub fn scalars_mut(&mut self) -> impl Iterator<Item = &mut Scalar> {
        self.list.iter_mut().flat_map(|measure| measure.aggregate.scalars_mut())
    }

    /// The aggregates that read any of `columns`, or `None` if those cannot be folded away.
    pub fn reading(&self, columns: &ColumnSet) -> Option<Vec<&Aggregate>> {
        let reading = || self.list.iter().filter(|measure| !measure.columns().is_disjoint(columns));
        (!self.unfoldable && reading().all(Measure::is_divisible))
            .then(|| reading().map(|measure| &measure.aggregate).collect())
    }

    /// Asks for `partials` over the rows of the leaf with these `columns`, and reads those instead.
    /// Returns the partials that became weights.
    pub fn fold(&mut self, columns: &ColumnSet, partials: &mut Partials<'_>) -> Vec<ColumnId> {
        let mut new_weights = Vec::new();
        for measure in &mut self.list {
            let weights: Vec<ColumnId> = measure.weights.extract_if(.., |id| columns.contains(id)).collect();
            if !measure.columns().is_disjoint(columns) {
                let kept = split_filter(&mut measure.aggregate, columns);
                let partial = partials.add(weighted(measure.aggregate.clone(), &weights));
                let function = match measure.aggregate.function {
                    AggregateFunction::Count => AggregateFunction::Sum,
                    same => same,
                };
                measure.aggregate = Aggregate { filter: kept, ..Aggregate::new(function, partial.into()) };
            } else if !measure.ignores_duplicates() {
                let weight = partials.add(weighted(Aggregate::count_rows(), &weights));
                measure.weights.push(weight);
                new_weights.push(weight);
            }
        }
        new_weights
    }

    /// Reads `new` wherever `old` was a weight.
    pub fn replace_weight(&mut self, old: ColumnId, new: ColumnId) {
        let weights = self.list.iter_mut().flat_map(|measure| &mut measure.weights);
        weights.filter(|weight| **weight == old).for_each(|weight| *weight = new);
    }

    /// The aggregates that the query asked for, from what is left of the block.
    pub fn aggregate(self, rows: Rel, keys: Vec<ColumnId>) -> Rel {
        let measures = self.list.into_iter().map(|it| (it.id, weighted(it.aggregate, &it.weights))).collect();
        let columns = keys.iter().map(|&key| (key, key.into())).chain(self.results).collect();
        rows.aggregate(keys, measures).project(columns)
    }
}

impl Measure {
    fn columns(&self) -> ColumnSet {
        &self.aggregate.argument.columns() | &self.aggregate.filter.columns()
    }

    fn ignores_duplicates(&self) -> bool {
        self.aggregate.distinct
            || matches!(self.aggregate.function, AggregateFunction::Min | AggregateFunction::Max)
    }

    /// Whether it can be computed over parts of the rows first.
    fn is_divisible(&self) -> bool {
        use AggregateFunction::*;
        !self.aggregate.distinct && matches!(self.aggregate.function, Count | Sum | Min | Max)
    }
}

/// Takes out the terms of the filter that read none of `columns`, unless the argument needs them to
/// keep from failing, and returns them.
fn split_filter(aggregate: &mut Aggregate, columns: &ColumnSet) -> Scalar {
    if aggregate.argument.as_column().is_none() && !aggregate.argument.columns().is_empty() {
        return Scalar::TRUE;
    }
    let terms = std::mem::replace(&mut aggregate.filter, Scalar::TRUE).into_conjuncts();
    let (outside, inside): (Vec<_>, Vec<_>) =
        terms.into_iter().partition(|term| term.columns().is_disjoint(columns));
    aggregate.filter = Scalar::all(inside);
    Scalar::all(outside)
}

/// A count or a sum in which each row counts as often as the product of `weights`.
fn weighted(aggregate: Aggregate, weights: &[ColumnId]) -> Aggregate {
    let times = |product: Scalar, weight: Scalar| product.arithmetic(Arithmetic::Multiply, weight);
    let Some(weight) = weights.iter().map(|&id| Scalar::from(id)).reduce(times) else { return aggregate };
    let Aggregate { function, argument, filter, .. } = aggregate;
    let (argument, filter) = match function {
        AggregateFunction::Count => (weight, Scalar::all([filter, !argument.is_null()])),
        _ => (times(argument, weight), filter),
    };
    Aggregate { filter, ..Aggregate::new(AggregateFunction::Sum, argument) }
}
