//! The aggregates above a block, while its leaves are folded into one another.

use trefoil_sql::{
    Aggregate, AggregateFunction, Arithmetic, ColumnId, ColumnIds, ColumnSet, Comparison, Function, Rel,
    Scalar,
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
            if block.leaf_with(&aggregate.argument.columns()).is_none()
                && let Some(cases) = split_case(&aggregate)
            {
                results.push((
                    id,
                    Scalar::Call(Function::Coalesce, cases.map(|case| parts.add(case).into()).into()),
                ));
                continue;
            }
            let mut part = |function| Scalar::from(parts.add(Aggregate { function, ..aggregate.clone() }));
            let result = match aggregate.function {
                // It may become a sum of counts, which is NULL over no rows.
                Count => Scalar::Call(Function::Coalesce, vec![part(Count), Scalar::integer(0)]),
                Avg => Scalar::Call(Function::Mean, vec![part(Sum), part(Count)]),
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

    /// Those of a leaf's `columns` that measures have to see row by row, or `None` if that is all rows.
    pub fn undivided(&self, columns: &ColumnSet) -> Option<ColumnSet> {
        let is_apart = |measure: &&Measure| {
            let Aggregate { argument, filter, .. } = &measure.aggregate;
            let mut terms = filter.conjuncts().iter().chain([argument]);
            let is_one_sided =
                |term: &Scalar| term.reads_only(columns) || term.columns().is_disjoint(columns);
            measure.is_divisible() && !argument.can_fail() && !filter.can_fail() && terms.all(is_one_sided)
        };
        let others = self.list.iter().filter(|measure| !is_apart(measure));
        (!self.unfoldable).then(|| &others.flat_map(Measure::columns).collect::<ColumnSet>() & columns)
    }

    /// Asks for `partials` over the rows of the leaf with these `columns`, and reads those instead.
    /// Returns the partials that count all its rows, as weights.
    pub fn fold(&mut self, columns: &ColumnSet, partials: &mut Partials<'_>) -> Vec<ColumnId> {
        let mut new_weights = Vec::new();
        for measure in &mut self.list {
            let weights: Vec<ColumnId> = measure.weights.extract_if(.., |id| columns.contains(id)).collect();
            let (argument, ignores_duplicates) =
                (measure.aggregate.argument.clone(), measure.ignores_duplicates());
            let is_inside = !argument.columns().is_disjoint(columns);
            // What can fail stays under all of the filter.
            let can_fail_inside = is_inside && argument.can_fail()
                || measure
                    .aggregate
                    .filter
                    .conjuncts()
                    .iter()
                    .any(|term| term.can_fail_unguarded() && !term.columns().is_disjoint(columns));
            let goes_inside = |term: &Scalar| can_fail_inside || !term.columns().is_disjoint(columns);
            let (inside, mut outside): (Vec<_>, Vec<_>) =
                measure.aggregate.filter.conjuncts().iter().cloned().partition(goes_inside);
            let filter = Scalar::all(inside);
            if is_inside {
                let partial =
                    partials.add(weighted(Aggregate { filter, ..measure.aggregate.clone() }, &weights));
                measure.aggregate.argument = partial.into();
                if measure.aggregate.function == AggregateFunction::Count {
                    measure.aggregate.function = AggregateFunction::Sum;
                }
            } else if filter != Scalar::TRUE || !ignores_duplicates {
                let is_filtered = filter != Scalar::TRUE;
                let rows = partials.add(weighted(Aggregate { filter, ..Aggregate::count_rows() }, &weights));
                measure.weights.extend((!ignores_duplicates).then_some(rows));
                new_weights.extend((!is_filtered).then_some(rows));
                outside.extend(
                    is_filtered.then(|| Scalar::from(rows).compare(Comparison::Gt, Scalar::integer(0))),
                );
            }
            measure.aggregate.filter = Scalar::all(outside);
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

/// `SUM(CASE WHEN c THEN x ELSE 0 END)` as the first of two aggregates that is not NULL. Neither
/// computes anything from both `c` and `x`, which may lie in different leaves.
fn split_case(aggregate: &Aggregate) -> Option<[Aggregate; 2]> {
    let Scalar::Case { branches, otherwise } = &aggregate.argument else { return None };
    let [(when, then)] = &branches[..] else { return None };
    let is_plain = aggregate.function == AggregateFunction::Sum && !aggregate.distinct && !when.can_fail();
    let part = |function, argument: &Scalar, term| Aggregate {
        filter: Scalar::all([aggregate.filter.clone(), term]),
        ..Aggregate::new(function, argument.clone())
    };
    let is_not_true = !when.clone().compare(Comparison::NotDistinct, Scalar::TRUE);
    (is_plain && otherwise.as_number() == Some(0)).then(|| {
        [
            part(AggregateFunction::Sum, then, when.clone()),
            part(AggregateFunction::Max, otherwise, is_not_true),
        ]
    })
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
