//! Leaving the timeline: a relation's rows as a table, or their aggregates over all keys.

use std::collections::BTreeMap;

use trefoil_gates::Wire;
use trefoil_operators::{KeyCount, Table, Value};
use trefoil_sql::{Aggregate, AggregateFunction, ColumnId, Rel, Scalar, Type};

use super::apart::is_fraction;
use super::{Branch, Translator};
use crate::demand::Demand;
use crate::search::Wanted;
use crate::timeline::logical::algebra::function_of;
use crate::timeline::logical::duplicates::apart;
use crate::timeline::logical::form::{Definition, Kind, Select};
use crate::timeline::logical::layers::{self, AccessPath, Contribution, Layer};
use crate::timeline::logical::parts::{Part, Parts};
use crate::timeline::logical::scalars::{guarded, is_null, unguarded};
use crate::timeline::logical::totals;
use crate::timeline::optimizer::FEW_CASES;
use crate::timeline::physical::{NodeId, Relation, Totals};
use crate::timeline::{Obstacle, Planned};

/// Each layer is as long as the timeline. A join by sorting makes fewer rows than more of them would.
const MAX_APPENDED: usize = 8;

impl Translator<'_, '_> {
    /// The rows of `rel`.
    pub fn relation(&mut self, rel: &Rel, wanted: &Wanted) -> Planned<Relation> {
        // The reader may rely on a DISTINCT below for its bound on the rows, so none is skipped for it.
        let (needed, demand) = (&wanted.columns, Demand::all_rows(wanted.columns.clone()));
        let branches = match rel {
            Rel::Aggregate { input, keys, aggregates } => {
                self.grouped_by.extend(keys);
                let branches = self.translate(input, &demand.below(rel))?;
                if !self.has_key(&branches, keys) {
                    return self.aggregate_in_lots(input, &branches, keys, aggregates);
                }
                self.group(branches, keys, aggregates)?
            }
            _ => self.translate(rel, &demand)?,
        };
        // A layer has each row once that is in any combination.
        if !wanted.ignores_duplicates && branches.iter().any(|branch| self.has_pairs(branch)) {
            return Err(Obstacle::ListsPairs);
        }
        let (columns, parts) = (Vec::from_iter(needed & &rel.columns()), Parts::default());
        let contributions = self.contributions(&branches, &columns, &parts)?;
        let layers = self.cheapest_layers(contributions, &columns, &parts)?;
        let input = Box::new(self.appended(&layers, &columns, &parts)?.movable());
        Ok(Relation::WithNulls { input, columns: Vec::from_iter(&rel.columns() - needed) })
    }

    /// GROUP BY columns other than the key. Each combination of rows is first summed up at one of them.
    pub(super) fn aggregate(
        &mut self,
        branches: &[Branch],
        keys: &[ColumnId],
        aggregates: &[(ColumnId, Aggregate)],
    ) -> Planned<Relation> {
        let mut parts = Parts::default();
        let key_counts = self.take_key_counts(branches, keys, aggregates, &mut parts);
        if !key_counts.is_empty() {
            let start = self.memo.checkpoint();
            match self.aggregate_beside(branches, keys, aggregates, parts, key_counts) {
                Err(Obstacle::ManyGroups) => self.memo.roll_back(start),
                planned => return planned,
            }
        }
        self.aggregate_beside(branches, keys, aggregates, Parts::default(), Vec::new())
    }

    /// The same, where some of the `aggregates` are `key_counts`, whose flags are among the `parts`.
    fn aggregate_beside(
        &mut self,
        branches: &[Branch],
        keys: &[ColumnId],
        aggregates: &[(ColumnId, Aggregate)],
        mut parts: Parts,
        key_counts: Vec<KeyCount>,
    ) -> Planned<Relation> {
        let mut holistic = Vec::new();
        parts.are_across_keys = true;
        for (id, aggregate) in
            aggregates.iter().filter(|(id, _)| key_counts.iter().all(|count| count.id != *id))
        {
            let has_parts = !aggregate.distinct
                || branches.iter().all(|branch| self.is_key_or_null(branch, &aggregate.argument))
                || branches
                    .iter()
                    .all(|branch| self.as_least_key(&branch.read(&aggregate.argument)).is_some())
                || self.is_wide(branches, &aggregate.argument)
                    && (self.has_order_in_several(branches, &aggregate.argument) || self.may_cross_keys());
            if !(has_parts && parts.add(&mut self.search.lowering.ids, *id, aggregate)) {
                holistic.push((*id, aggregate));
            }
        }
        let totals = Totals { key_counts, ..totals_of(keys, &parts) };
        let input = match (&holistic[..], &parts.distinct[..]) {
            ([], _) => self.totals_of_parts(branches, &parts, &totals)?,
            (_, [])
                if totals.key_counts.is_empty()
                    || self.counts_keys_with_percentiles(branches, keys, &holistic) =>
            {
                self.totals_of_rows(branches, &parts, totals, &holistic)?
            }
            _ => self.totals_apart(branches, &parts, &totals, &holistic)?,
        };
        let dropped = parts.parts.iter().map(|part| part.id).collect();
        let means = self.means(branches, aggregates);
        Ok(Relation::Finish { input: Box::new(input), results: parts.results, dropped, means })
    }

    /// Whether a value of one row has too many possibilities to list them.
    fn is_wide(&mut self, branches: &[Branch], value: &Scalar) -> bool {
        branches.iter().any(|branch| {
            let value = branch.read(value);
            let [row] = Vec::from_iter(self.form.free(&value))[..] else { return false };
            let domain = self.optimizer().with_context(|cx| cx.domains.domain(cx.form, row, &[], &value));
            domain.is_some_and(|domain| domain.size.is_none())
        })
    }

    /// Whether a value has a stored order, which the rows of several branches would lose by being appended.
    fn has_order_in_several(&self, branches: &[Branch], value: &Scalar) -> bool {
        let mut values = branches.iter().map(|branch| unguarded(branch.read(value)).1);
        branches.len() > 1 && values.all(|value| is_null(&value) || self.form.is_ordered(&value))
    }

    /// The groups, where all aggregates have parts.
    fn totals_of_parts(&mut self, branches: &[Branch], parts: &Parts, totals: &Totals) -> Planned<Relation> {
        let keys = &totals.keys;
        let mut contributions = self.contributions(branches, keys, parts)?;
        let is_covered = |(_, value): &(ColumnId, Scalar)| {
            !self.form.is_key_nullable && branches.iter().all(|branch| self.is_key(branch, value))
        };
        if parts.parts.iter().all(|part| part.once_for.is_some())
            && (keys.is_empty() || parts.distinct.iter().any(is_covered))
        {
            contributions.retain(|contribution| !contribution.is_plain);
        }
        let mut tables = self.take_pair_totals(&mut contributions, totals, parts)?;
        if tables.is_empty() {
            return self.totals_of_layers(contributions, parts, totals);
        }
        if !contributions.is_empty() {
            tables.push(self.totals_of_layers(contributions, parts, totals)?);
        }
        Ok(put_together(Relation::Append(tables), totals, &[]))
    }

    /// The same of some contributions. Each layer is added up by itself.
    fn totals_of_layers(
        &mut self,
        contributions: Vec<Contribution>,
        parts: &Parts,
        totals: &Totals,
    ) -> Planned<Relation> {
        let keys = &totals.keys;
        let layers = self.layers_to_total(contributions, keys, parts)?;
        // A key may be in several layers, so their counts of keys cannot be put together.
        if layers.len() != 1 && !totals.key_counts.is_empty() {
            return Err(Obstacle::ManyGroups);
        }
        let case = |translator: &mut Self, layer: &Layer| {
            let rows = translator.optimizer().layer_to_total(layer, keys, parts)?;
            Planned::Ok((rows, translator.optimizer().max_rows_where(layer.row, &layer.filter)))
        };
        if let ([layer], []) = (&layers[..], &totals.key_counts[..]) {
            let (rows, max_rows) = case(self, layer)?;
            return Ok(Relation::Aggregate { input: Box::new(rows), max_rows, totals: totals.clone() });
        }
        if layers.len() <= 1 {
            return self.totals(&layers, keys, parts, totals);
        }
        if layers.len() > FEW_CASES {
            // The first case is often of its own kind, such as a range with an open end.
            for early in layers[..2].chunks(1) {
                let early = self.totals(early, keys, parts, totals)?;
                self.optimizer().estimate(&early)?;
            }
            let sample = self.optimizer().begin_sample(layers.len());
            let middle = self.totals(&layers[layers.len() / 2..][..1], keys, parts, totals)?;
            self.optimizer().extrapolate(sample, &middle)?;
        }
        let cases = layers.iter().map(|layer| case(self, layer)).collect::<Planned<_>>()?;
        Ok(put_together(Relation::AggregateEach { cases, totals: totals.clone() }, totals, &[]))
    }

    /// The layers for some contributions. Totals of totals are taken at the rows themselves, where that costs less.
    fn layers_to_total(
        &mut self,
        contributions: Vec<Contribution>,
        keys: &[ColumnId],
        parts: &Parts,
    ) -> Planned<Vec<Layer>> {
        let (mut outer, mut inner, mut told) = (contributions.clone(), Vec::new(), Vec::new());
        for contribution in &mut outer {
            let taken = totals::take_inner(&mut self.form, contribution, parts);
            match contribution.select.rows.is_empty() && !taken.is_empty() {
                true => told.extend(totals::told_by_key(&mut self.form, contribution, &taken, parts)),
                false => told.extend_from_slice(&taken),
            }
            inner.extend(taken);
        }
        if inner.is_empty() {
            return self.merged_layers(contributions, keys, parts);
        }
        let (start, mut sets) = (self.memo.checkpoint(), Vec::new());
        for [outer, inner] in [[contributions, Vec::new()], [outer.clone(), inner], [outer, told]] {
            let layers = self.merged_layers(outer, keys, parts);
            let layers =
                layers.and_then(|outer| Ok([outer, self.merged_layers(inner, keys, parts)?].concat()));
            sets.extend(layers.map(|layers| self.merged_by_row(layers, parts)));
            self.memo.roll_back(start);
        }
        self.optimizer().cheapest_set(sets, keys, parts)
    }

    fn merged_layers(
        &mut self,
        contributions: Vec<Contribution>,
        keys: &[ColumnId],
        parts: &Parts,
    ) -> Planned<Vec<Layer>> {
        let contributions =
            contributions.into_iter().flat_map(|contribution| self.by_size(contribution)).collect();
        let layers = self.cheapest_layers(contributions, keys, parts)?;
        let merge = |layers: Vec<Layer>| {
            // What was chosen in a projection would have to be found again on the timeline.
            let stays = |merged: &Layer| {
                let leaves_a_set =
                    |layer: &Layer| matches!(layer.path, AccessPath::Set(_)) && layer.path != merged.path;
                layers.iter().any(|layer| [merged.path, AccessPath::Timeline].contains(&layer.path))
                    && !layers.iter().any(leaves_a_set)
            };
            let merged = layers::merge(&mut self.form, layers.clone(), parts).filter(stays);
            if layers.len() == 1 {
                return layers;
            }
            let by_row = self.merged_by_row(layers.clone(), parts);
            let is_better =
                |merged: &Layer| self.optimizer().is_better_merged(merged, [&layers, &by_row], keys, parts);
            merged.filter(is_better).map_or(by_row, |merged| vec![merged])
        };
        Ok(apart(layers, |layer| &layer.keys).into_iter().flat_map(merge).collect())
    }

    /// One layer for all those that have the same rows and groups.
    pub(super) fn merged_by_row(&mut self, layers: Vec<Layer>, parts: &Parts) -> Vec<Layer> {
        let mut alike: BTreeMap<_, Vec<Layer>> = BTreeMap::new();
        for layer in layers {
            alike.entry((layer.row, layer.path, layer.keys.clone())).or_default().push(layer);
        }
        let merge = |layers| layers::merge(&mut self.form, layers, parts).expect("layers of one row merge");
        alike.into_values().map(merge).collect()
    }

    /// The groups, where some aggregates need the rows themselves. No part may be of distinct values.
    fn totals_of_rows(
        &mut self,
        branches: &[Branch],
        parts: &Parts,
        mut totals: Totals,
        holistic: &[(ColumnId, &Aggregate)],
    ) -> Planned<Relation> {
        let mut columns = totals.keys.clone();
        let mut contributions = self.contributions(branches, &columns, parts)?;
        for &(id, aggregate) in holistic {
            if !aggregate.distinct && branches.iter().any(|branch| self.has_pairs(branch)) {
                return Err(Obstacle::PercentileOfPairs);
            }
            totals
                .calls
                .push((id, self.bring_argument(&mut contributions, &mut columns, branches, aggregate)));
        }
        let layers = self.cheapest_layers(contributions, &columns, parts)?;
        if layers.len() != 1 && !totals.key_counts.is_empty() {
            return Err(Obstacle::ManyGroups);
        }
        self.totals(&layers, &columns, parts, &totals)
    }

    /// Adds to the contributions' keys, and to their `columns`, the argument of an aggregate that needs the rows
    /// themselves. Returns the same aggregate of that column.
    pub(super) fn bring_argument(
        &mut self,
        contributions: &mut [Contribution],
        columns: &mut Vec<ColumnId>,
        branches: &[Branch],
        aggregate: &Aggregate,
    ) -> Aggregate {
        let argument = guarded(aggregate.filter.conjuncts().to_vec(), aggregate.argument.clone());
        for (contribution, branch) in contributions.iter_mut().zip(branches) {
            contribution.keys.push(self.evaluate(branch, &argument));
        }
        let column = self.search.lowering.ids.fresh(argument.ty());
        columns.push(column);
        Aggregate { argument: column.into(), filter: Scalar::TRUE, ..aggregate.clone() }
    }

    /// The groups are made twice and put together, so that the distinct values do not lengthen the rows' own table.
    fn totals_apart(
        &mut self,
        branches: &[Branch],
        parts: &Parts,
        totals: &Totals,
        holistic: &[(ColumnId, &Aggregate)],
    ) -> Planned<Relation> {
        if holistic.iter().any(|(_, aggregate)| is_fraction(aggregate)) {
            return Err(Obstacle::ManyGroups);
        }
        let (no_parts, ids) = (Parts::default(), Vec::from_iter(holistic.iter().map(|(id, _)| *id)));
        let of_parts = self.totals_of_parts(branches, parts, totals)?;
        let of_rows =
            self.totals_of_rows(branches, &no_parts, totals_of(&totals.keys, &no_parts), holistic)?;
        let others =
            totals.calls.iter().map(|(id, _)| *id).chain(totals.key_counts.iter().map(|count| count.id));
        let both = vec![
            Relation::WithNulls { input: Box::new(of_parts), columns: ids.clone() },
            Relation::WithNulls { input: Box::new(of_rows), columns: others.collect() },
        ];
        Ok(put_together(Relation::Append(both), totals, &ids))
    }

    /// For each mean that is of one row's values, those values in each branch. It lies within their domain.
    fn means(
        &mut self,
        branches: &[Branch],
        aggregates: &[(ColumnId, Aggregate)],
    ) -> Vec<(ColumnId, Vec<NodeId>)> {
        let means = aggregates.iter().filter(|(_, call)| call.function == AggregateFunction::Avg);
        means.filter_map(|(id, mean)| Some((*id, self.in_own_rows(branches, &mean.argument)?))).collect()
    }

    /// In each branch, the value of an expression that depends on one row and cannot fail.
    fn in_own_rows(&mut self, branches: &[Branch], scalar: &Scalar) -> Option<Vec<NodeId>> {
        let value = |branch: &Branch| {
            let scalar = branch.read(scalar);
            match Vec::from_iter(self.form.free(&scalar))[..] {
                [row] if !scalar.can_fail() => self.optimizer().value_at(row, &scalar).ok(),
                _ => None,
            }
        };
        branches.iter().map(value).collect()
    }

    /// Whether `scalar` is the key wherever it is not NULL.
    pub fn is_key_or_null(&self, branch: &Branch, scalar: &Scalar) -> bool {
        let (_, value) = unguarded(branch.read(scalar));
        is_null(&value) || self.form.definition_of(&value) == Some(&Definition::Key)
    }

    /// Each contribution, gathered at the row and on the access path where that costs least.
    pub(super) fn cheapest_layers(
        &mut self,
        contributions: Vec<Contribution>,
        columns: &[ColumnId],
        parts: &Parts,
    ) -> Planned<Vec<Layer>> {
        let mut layers: Vec<Layer> = Vec::new();
        for contribution in contributions {
            let (pieces, mut paid) = (self.split_keys(contribution)?, Vec::new());
            let cases = pieces.len();
            for (place, contribution) in pieces.into_iter().enumerate() {
                if cases > FEW_CASES {
                    self.optimizer().foresee_layers(&mut paid, cases - place)?;
                }

                let mut options = Vec::new();
                for root in layers::roots(&self.form, &contribution) {
                    let layer = layers::layer(&mut self.form, &contribution, root, parts);
                    let mut paths =
                        [vec![AccessPath::Timeline], self.optimizer().projections_for(&layer)].concat();
                    // Many layers are cases of one, and costing each twice would take too long.
                    let last = layers.last().filter(|last| last.row == root && layers.len() >= FEW_CASES);
                    if let Some(last) = last.filter(|last| paths.contains(&last.path)) {
                        paths = vec![last.path];
                    }
                    for layer in layers::asking_the_counts(&mut self.form, &layer).into_iter().chain([layer])
                    {
                        options.extend(paths.iter().map(|&path| Layer { path, ..layer.clone() }));
                    }
                }
                layers.push(self.optimizer().cheapest_layer(options, columns, parts)?);
            }
        }
        Ok(layers)
    }

    /// The `totals` of the rows of all the layers.
    fn totals(
        &mut self,
        layers: &[Layer],
        columns: &[ColumnId],
        parts: &Parts,
        totals: &Totals,
    ) -> Planned<Relation> {
        let input = Box::new(self.appended(layers, columns, parts)?);
        let max_rows =
            layers.iter().map(|layer| self.optimizer().max_rows_where(layer.row, &layer.filter)).sum();
        Ok(Relation::Aggregate { input, max_rows, totals: totals.clone() })
    }

    /// The rows of all the layers, with their keys as `columns`.
    pub(super) fn appended(
        &mut self,
        layers: &[Layer],
        columns: &[ColumnId],
        parts: &Parts,
    ) -> Planned<Relation> {
        if layers.len() > MAX_APPENDED {
            return Err(Obstacle::TooExpensive);
        }
        let each = layers.iter().map(|layer| self.optimizer().layer(layer, columns, parts));
        let mut each = each.collect::<Planned<Vec<_>>>()?;
        Ok(match each.len() {
            0 => Relation::Empty(
                columns.iter().copied().chain(parts.parts.iter().map(|part| part.id)).collect(),
            ),
            1 => each.remove(0),
            _ => Relation::Append(each),
        })
    }

    /// A relation of at most `most` rows, each as columns that every key sees.
    pub fn global(&mut self, rel: &Rel, most: usize) -> Planned<Vec<Branch>> {
        let part = self.search.part(rel, Wanted::columns(rel.columns()));
        let table = &part.table;
        if table.shape.chunks != 1 || table.shape.len > most {
            return Err(Obstacle::Subrelation);
        }
        self.inputs.push(part.clone());
        Ok((0..table.shape.len).map(|row| self.global_row(table, row)).collect())
    }

    fn global_row(&mut self, table: &Table, row: usize) -> Branch {
        let len = table.shape.len;
        let mut column = |value: &Value, ty: Type| {
            let c = &mut self.search.lowering.circuit;
            if len > 1
                && let Some(mut public) = value.constants(c, len, row..=row)
            {
                return Scalar::Literal(public.remove(0), ty);
            }
            let value = value.map_wires(|wire| if len == 1 { wire } else { c.slice(wire, row, 1) });
            self.memo.add_parameter(&value);
            self.parameters.push(value);
            self.form.define(Definition::Global(self.parameters.len() - 1), ty)
        };
        let is_valid =
            (table.valid != Wire::ONE).then(|| column(&Value::boolean(table.valid), Type::Boolean));
        let columns = table.columns.iter().map(|(&id, value)| (id, column(value, id.ty()))).collect();
        Branch { select: Select::default().and(is_valid), columns }
    }
}

/// The aggregation that adds up `parts` by `keys`.
pub(super) fn totals_of(keys: &[ColumnId], parts: &Parts) -> Totals {
    let call = |part: &Part| (part.id, Aggregate::new(function_of(part.kind), part.id.into()));
    let sums = parts.parts.iter().filter(|part| part.kind == Kind::Total).map(|part| part.id).collect();
    Totals {
        keys: keys.to_vec(),
        calls: parts.parts.iter().map(call).collect(),
        sums,
        key_counts: Vec::new(),
    }
}

/// The groups of several appended tables of `totals`, in which only one table has a value in each of the columns `whole`.
pub(super) fn put_together(tables: Relation, totals: &Totals, whole: &[ColumnId]) -> Relation {
    let greatest = whole.iter().map(|&id| (id, Aggregate::new(AggregateFunction::Max, id.into())));
    let calls = totals.calls.iter().cloned().chain(greatest).collect();
    let totals = Totals { calls, ..totals.clone() };
    Relation::Aggregate { input: Box::new(tables), max_rows: usize::MAX, totals }
}
