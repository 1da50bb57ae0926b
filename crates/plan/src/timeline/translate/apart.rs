//! Aggregates of one GROUP BY that need different rows. Each lot makes the groups for itself, and those are put together.

use trefoil_sql::{Aggregate, AggregateFunction, ColumnId, Rel, Scalar};

use super::output::{put_together, totals_of};
use super::{Branch, Translator, Weights};
use crate::demand::{Demand, count_rows};
use crate::timeline::logical::duplicates::apart;
use crate::timeline::logical::form::Definition;
use crate::timeline::logical::parts::Parts;
use crate::timeline::logical::scalars::unguarded;
use crate::timeline::physical::Relation;
use crate::timeline::{Obstacle, Planned};

/// Each case of the groups moves its own weights through the sort.
const MAX_WEIGHTED_LAYERS: usize = 24;

type Calls = Vec<(ColumnId, Aggregate)>;

impl Translator<'_, '_> {
    /// GROUP BY columns other than the key. The `branches` are the rows of `input`.
    pub(super) fn aggregate_in_lots(
        &mut self,
        input: &Rel,
        branches: &[Branch],
        keys: &[ColumnId],
        aggregates: &[(ColumnId, Aggregate)],
    ) -> Planned<Relation> {
        let (mut rest, mut lots) = (aggregates.to_vec(), Vec::new());
        // The keys of a join's far side are counted with that side in the timeline. A second reading might break ties otherwise.
        while let Some((_, first)) =
            rest.iter().find(|(_, call)| self.counts_other_keys(branches, call)).cloned()
            && !input.has_open_ties()
        {
            let calls: Calls =
                rest.extract_if(.., |(_, call)| call.distinct && call.argument == first.argument).collect();
            let read = calls.iter().flat_map(|(_, call)| call.scalars()).flat_map(Scalar::columns);
            let demand = Demand {
                columns: read.chain(keys.iter().copied()).collect(),
                counts_rows: count_rows(&calls),
            };
            let branches = self.translate(input, &demand)?;
            lots.push((self.aggregate(&branches, keys, &calls)?, calls));
        }
        let has_pairs = branches.iter().any(|branch| self.has_pairs(branch));
        if has_pairs && rest.iter().any(|(_, call)| is_percentile(call)) {
            if !self.may_cross_keys() {
                return Err(Obstacle::PercentileOfPairs);
            }
            self.weights = Weights::Unavoidable;
            let calls: Calls = rest.extract_if(.., |(_, call)| is_percentile(call)).collect();
            lots.push((self.percentiles_of_pairs(branches, keys, &calls)?, calls));
        }
        let groups = self.aggregate(branches, keys, &rest)?;
        if lots.is_empty() {
            return Ok(groups);
        }
        lots.push((groups, rest));
        together(lots, keys)
    }

    /// Whether a row of the timeline can be several rows of the branch.
    pub(super) fn has_pairs(&self, branch: &Branch) -> bool {
        branch.select.rows.len() > 1 || branch.select.rows.iter().any(|&row| self.form.is_of_any_key(row))
    }

    fn counts_other_keys(&self, branches: &[Branch], call: &Aggregate) -> bool {
        let definition = |value: Scalar| self.form.definition_of(&unguarded(value).1);
        call.distinct
            && branches.iter().any(|branch| {
                matches!(definition(branch.read(&call.argument)), Some(Definition::OfAnyKey { value, .. })
    if definition(value.clone()) == Some(&Definition::Key))
            })
    }

    /// Each pair is gathered at the row that has the value, which then counts once for each.
    fn percentiles_of_pairs(
        &mut self,
        branches: &[Branch],
        keys: &[ColumnId],
        calls: &Calls,
    ) -> Planned<Relation> {
        let (mut parts, mut columns) = (Parts::default(), keys.to_vec());
        parts.add(&mut self.search.lowering.ids, calls[0].0, &Aggregate::count_rows());
        let mut contributions = self.contributions(branches, keys, &parts)?;
        let calls: Calls = calls
            .iter()
            .map(|(id, call)| (*id, self.bring_argument(&mut contributions, &mut columns, branches, call)))
            .collect();
        let pieces = contributions
            .into_iter()
            .map(|whole| self.split_keys(whole))
            .collect::<Planned<Vec<_>>>()?
            .concat();
        if pieces.len() > MAX_WEIGHTED_LAYERS {
            return Err(Obstacle::PercentileOfPairs);
        }
        let layers = self.cheapest_layers(pieces, &columns, &parts)?;
        let by_group = layers.into_iter().map(|layer| (layer.keys[..keys.len()].to_vec(), layer)).collect();
        let mut tables =
            vec![Relation::Empty(keys.iter().copied().chain(calls.iter().map(|(id, _)| *id)).collect())];
        for lot in apart(by_group, |(group, _)| group) {
            let layers = self.merged_by_row(lot.into_iter().map(|(_, layer)| layer).collect(), &parts);
            let input = Box::new(self.appended(&layers, &columns, &parts)?);
            tables.push(Relation::Percentiles {
                input,
                keys: keys.to_vec(),
                weight: parts.parts[0].id,
                calls: calls.clone(),
            });
        }
        Ok(Relation::Append(tables))
    }
}

fn is_percentile(call: &Aggregate) -> bool {
    matches!(
        call.function,
        AggregateFunction::PercentileDisc { .. } | AggregateFunction::PercentileCont { .. }
    )
}

/// The groups of all `lots`, each with the aggregates of its calls. They are put together before any quotient is taken.
fn together(lots: Vec<(Relation, Calls)>, keys: &[ColumnId]) -> Planned<Relation> {
    let (mut tables, mut all_results, mut all_dropped, mut all_means) =
        (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    for (mut table, mut calls) in lots {
        let mut columns = Vec::new();
        if let Relation::Finish { input, results, dropped, means } = table {
            calls.retain(|(id, _)| results.iter().all(|(result, _)| result != id));
            all_results.extend(results);
            all_dropped.extend(&dropped);
            all_means.extend(means);
            (table, columns) = (*input, dropped);
        }
        if calls.iter().any(|(_, call)| is_fraction(call)) {
            return Err(Obstacle::ManyGroups);
        }
        columns.extend(calls.iter().map(|(id, _)| id));
        tables.push((table, columns));
    }
    let all: Vec<ColumnId> = tables.iter().flat_map(|(_, columns)| columns).copied().collect();
    let widened = |(table, own): (Relation, Vec<ColumnId>)| Relation::WithNulls {
        input: Box::new(table),
        columns: all.iter().copied().filter(|id| !own.contains(id)).collect(),
    };
    let input = put_together(
        Relation::Append(tables.into_iter().map(widened).collect()),
        &totals_of(keys, &Parts::default()),
        &all,
    );
    Ok(Relation::Finish {
        input: Box::new(input),
        results: all_results,
        dropped: all_dropped,
        means: all_means,
    })
}

/// Whether the aggregate is a fraction that is not rounded yet, and so cannot be aggregated again.
pub(super) fn is_fraction(call: &Aggregate) -> bool {
    matches!(call.function, AggregateFunction::Avg | AggregateFunction::Variance { .. })
}
