//! Leaving the timeline: a relation's rows as a table, or their aggregates over all keys.

use trefoil_circuits::histogram::gates_per_row;
use trefoil_gates::{Shape, Wire};
use trefoil_operators::{Grouping, Number, Table, Value};
use trefoil_sql::{Aggregate, AggregateFunction, ColumnId, ColumnSet, Constant, Rel, Scalar, Type};

use super::form::{Definition, Kind, Select};
use super::groups::{apart, function_of};
use super::layers::{Layer, Share};
use super::parts::{Part, Parts};
use super::scalars::{guarded, is_null, unguarded};
use super::split::FEW_CASES;
use super::translate::Branch;
use super::{NoRule, Planned, Planner};

/// Each layer is as long as the timeline. A join by sorting makes fewer rows than more of them would.
const MAX_APPENDED: usize = 8;
/// About the gates a row that it takes to bring one bit of the valid rows to the front of a large table.
const GATES_TO_COMPACT: usize = 12;

impl Planner<'_, '_> {
    /// The rows of `rel`.
    pub(super) fn table(&mut self, rel: &Rel, needed: &ColumnSet) -> Planned<Table> {
        let branches = match rel {
            Rel::Aggregate { input, keys, aggregates } => {
                let branches = self.translate(input, &rel.columns_read())?;
                if !self.has_key(&branches, keys) {
                    return self.aggregate(&branches, keys, aggregates);
                }
                self.group(branches, keys, aggregates)?
            }
            _ => self.translate(rel, needed)?,
        };
        if branches.iter().any(|branch| branch.select.rows.len() > 1) {
            return Err(NoRule);
        }
        let (columns, parts) = (Vec::from_iter(needed & &rel.columns()), Parts::default());
        let shares = self.shares(&branches, &columns, &parts)?;
        let layers = self.cheapest_layers(shares, &columns, &parts)?;
        let mut table = self.appended(&layers, &columns, &parts)?;
        for id in rel.columns() {
            table.columns.entry(id).or_insert_with(|| Value::constant(&Constant::Null, id.ty()));
        }
        Ok(table)
    }

    /// GROUP BY columns other than the key. Each combination of rows is first summed up at one of them.
    fn aggregate(
        &mut self,
        branches: &[Branch],
        keys: &[ColumnId],
        aggregates: &[(ColumnId, Aggregate)],
    ) -> Planned<Table> {
        let (mut parts, mut whole) = (Parts::default(), Vec::new());
        for (id, aggregate) in aggregates {
            let has_parts = !aggregate.distinct
                || branches.iter().all(|branch| self.is_key_or_null(branch, &aggregate.argument));
            if !(has_parts && parts.add(&mut self.lowering.ids, *id, aggregate)) {
                whole.push((*id, aggregate));
            }
        }
        let mut shares = self.shares(branches, keys, &parts)?;
        let mut columns = keys.to_vec();
        let mut calls: Vec<_> = parts
            .parts
            .iter()
            .map(|part| (part.id, Aggregate::new(function_of(part.kind), part.id.into())))
            .collect();
        for &(id, aggregate) in &whole {
            let argument = self.lowering.ids.fresh(aggregate.argument.ty());
            bring_argument(&mut shares, branches, aggregate)?;
            columns.push(argument);
            calls.push((
                id,
                Aggregate { argument: argument.into(), filter: Scalar::TRUE, ..aggregate.clone() },
            ));
        }
        let is_covered = |(_, value): &(ColumnId, Scalar)| {
            !self.form.is_key_nullable && branches.iter().all(|branch| self.is_key(branch, value))
        };
        if whole.is_empty()
            && parts.parts.iter().all(|part| part.once_for.is_some())
            && (keys.is_empty() || parts.distinct.iter().any(is_covered))
        {
            shares.retain(|share| !share.is_plain);
        }

        if whole.is_empty() {
            shares = shares.into_iter().flat_map(|share| self.by_size(share)).collect();
        }
        let layers = self.cheapest_layers(shares, &columns, &parts)?;
        let layers = self.merged(layers, &parts, whole.is_empty());
        let mut totals = if layers.len() > 1 && whole.is_empty() {
            self.try_out(&layers, |planner, layer| {
                Ok(planner.totals(std::slice::from_ref(layer), keys, &columns, &parts, &calls)?.wires())
            })?;
            let each = layers.chunks(1).map(|layer| self.totals(layer, keys, &columns, &parts, &calls));
            let each = each.collect::<Planned<Vec<_>>>()?;
            let all = self.lowering.general().append(&each);
            self.group_table(all, usize::MAX, keys, &parts, &calls)
        } else {
            self.totals(&layers, keys, &columns, &parts, &calls)?
        };
        let results = totals.project(&mut self.lowering.circuit, &mut self.lowering.faults, &parts.results);
        totals.columns.retain(|id, _| parts.parts.iter().all(|part| part.id != *id));
        totals.columns.extend(results.columns);
        self.bound_means(&mut totals, branches, aggregates);
        Ok(totals)
    }

    /// A mean lies within the domain of what it is the mean of.
    fn bound_means(&mut self, totals: &mut Table, branches: &[Branch], aggregates: &[(ColumnId, Aggregate)]) {
        for (id, mean) in aggregates.iter().filter(|(_, call)| call.function == AggregateFunction::Avg) {
            if let Some(values) = self.in_own_rows(branches, &mean.argument) {
                let bounded = totals.columns[id].as_mean_of(&mut self.lowering.circuit, &values);
                totals.columns.insert(*id, bounded);
            }
        }
    }

    /// In each branch, the value of an expression that depends on one row and cannot fail.
    fn in_own_rows(&mut self, branches: &[Branch], scalar: &Scalar) -> Option<Vec<Value>> {
        let value = |branch: &Branch| {
            let scalar = Some(branch.read(scalar)).filter(|scalar| !scalar.can_fail())?;
            let [row] = Vec::from_iter(self.form.free(&scalar))[..] else { return None };
            self.value_at(row, &scalar).ok()
        };
        branches.iter().map(value).collect()
    }

    /// Whether `scalar` is the key wherever it is not NULL.
    pub(super) fn is_key_or_null(&self, branch: &Branch, scalar: &Scalar) -> bool {
        let (_, value) = unguarded(branch.read(scalar));
        is_null(&value) || self.form.definition_of(&value) == Some(&Definition::Key)
    }

    /// Each share, gathered at the row and the site where that costs least.
    fn cheapest_layers(
        &mut self,
        shares: Vec<Share>,
        columns: &[ColumnId],
        parts: &Parts,
    ) -> Planned<Vec<Layer>> {
        let mut layers: Vec<Layer> = Vec::new();
        for share in shares {
            for share in self.split_keys(share)? {
                let mut options = Vec::new();
                for root in self.roots(&share) {
                    let layer = self.layer(&share, root, parts);
                    let mut sites = [vec![None], self.copies_for(&layer)].concat();
                    // Many layers are cases of one, and building each twice would take too long.
                    let last = layers.last().filter(|last| last.row == root && layers.len() >= FEW_CASES);
                    if let Some(last) = last.filter(|last| sites.contains(&last.site)) {
                        sites = vec![last.site];
                    }
                    options.extend(sites.into_iter().map(|site| Layer { site, ..layer.clone() }));
                }
                layers.push(self.cheapest_layer(options, columns, parts)?);
            }
        }
        Ok(layers)
    }

    fn cheapest_layer(
        &mut self,
        mut options: Vec<Layer>,
        columns: &[ColumnId],
        parts: &Parts,
    ) -> Planned<Layer> {
        if options.len() == 1 {
            return Ok(options.remove(0));
        }
        let build = |planner: &mut Self, layer| Ok((planner.layer_table(&layer, columns, parts)?, layer));
        let wires = |(table, _): &(Table, Layer)| {
            table
                .columns
                .values()
                .flat_map(|value| value.without_derived_columns().wires())
                .chain([table.valid])
                .collect()
        };
        let prefers_copies = self.lowering.options.prefers_copies;
        let more_gates = |(table, layer): &(Table, Layer)| match layer.site {
            None if prefers_copies => u64::MAX / 2,
            _ => gates_to_total(table, columns),
        };
        Ok(self.cheapest_with(options, build, wires, more_gates)?.1)
    }

    /// Fewer layers with the same aggregates, if `can_merge`.
    fn merged(&mut self, layers: Vec<Layer>, parts: &Parts, can_merge: bool) -> Vec<Layer> {
        let merge = |layers: Vec<Layer>| match can_merge.then(|| self.merge(layers.clone(), parts)).flatten()
        {
            Some(layer) => vec![layer],
            None => layers,
        };
        apart(layers, |layer| &layer.keys).into_iter().flat_map(merge).collect()
    }

    fn totals(
        &mut self,
        layers: &[Layer],
        keys: &[ColumnId],
        columns: &[ColumnId],
        parts: &Parts,
        calls: &[(ColumnId, Aggregate)],
    ) -> Planned<Table> {
        let table = self.appended(layers, columns, parts)?;
        let max_rows = layers.iter().map(|layer| self.form.range(layer.row).max_rows).sum();
        let counted = columns.is_empty().then(|| self.count_keys(&table, parts)).flatten();
        Ok(counted.unwrap_or_else(|| self.group_table(table, max_rows, keys, parts, calls)))
    }

    /// If the parts only count the keys that have a flagged row, those need not be marked first.
    fn count_keys(&mut self, table: &Table, parts: &Parts) -> Option<Table> {
        let (keys, flag) = *self.flagged_keys.get(&table.valid)?;
        let c = &mut self.lowering.circuit;
        let is_count = |part: &Part| {
            let term = &table.columns[&part.id];
            part.kind == Kind::Total
                && term.ty() == Type::Integer
                && term.null == Wire::ZERO
                && term.number(c).as_constant() == Some(&1.into())
        };
        parts.parts.iter().all(is_count).then_some(())?;
        let step = self.lowering.begin("count the keys".to_owned());
        let count = keys.count_with(&mut self.lowering.circuit, flag);
        self.lowering.end(step, count.iter().copied());
        let count = Value::exact(Type::Integer, Number::new(&count, 0, keys.shape.rows()));
        let columns = parts.parts.iter().map(|part| (part.id, count.clone())).collect();
        Some(Table { shape: Shape::single(1), valid: Wire::ONE, columns })
    }

    fn group_table(
        &mut self,
        table: Table,
        max_rows: usize,
        keys: &[ColumnId],
        parts: &Parts,
        calls: &[(ColumnId, Aggregate)],
    ) -> Table {
        let step = self.lowering.begin("total over all keys".to_owned());
        let mut totals = self.lowering.general().aggregate_table(table, max_rows, keys, calls);
        // The sum of nothing comes out as zero, so nobody need count whether there was anything.
        for part in parts.parts.iter().filter(|part| part.kind == Kind::Total) {
            totals.columns.entry(part.id).and_modify(|total| *total = total.with_null(Wire::ZERO));
        }
        self.lowering.end(step, totals.wires());
        totals
    }

    /// The rows of all the layers, with their keys as `columns`.
    fn appended(&mut self, layers: &[Layer], columns: &[ColumnId], parts: &Parts) -> Planned<Table> {
        (layers.len() <= MAX_APPENDED).then_some(()).ok_or(NoRule)?;
        let mut tables = layers
            .iter()
            .map(|layer| self.layer_table(layer, columns, parts))
            .collect::<Planned<Vec<_>>>()?;
        Ok(match tables.len() {
            0 => {
                let columns: Vec<_> =
                    columns.iter().copied().chain(parts.parts.iter().map(|part| part.id)).collect();
                Table::literal(&mut self.lowering.circuit, &columns, &[])
            }
            1 => tables.remove(0),
            _ => self.lowering.general().append(&tables),
        })
    }

    fn layer_table(&mut self, layer: &Layer, columns: &[ColumnId], parts: &Parts) -> Planned<Table> {
        self.on(layer.site, |planner| {
            let mut at = planner.at(layer.row, &layer.filter)?;
            let ids = columns.iter().copied().chain(parts.parts.iter().map(|part| part.id));
            let values = ids
                .zip(layer.keys.iter().chain(&layer.terms))
                .map(|(id, scalar)| Ok((id, planner.value(&mut at, scalar)?)));
            Ok(Table { columns: values.collect::<Planned<_>>()?, ..at.table })
        })
    }

    /// A relation of at most one row, as columns that every key sees.
    pub(super) fn global(&mut self, rel: &Rel) -> Planned<Branch> {
        let table = self
            .lowering
            .lower(rel, &rel.columns())
            .ok()
            .filter(|table| table.shape.rows() == 1)
            .ok_or(NoRule)?;
        let mut column = |value: Value, ty: Type| {
            self.globals.push(value);
            self.form.define(Definition::Global(self.globals.len() - 1), ty)
        };
        let select = Select::default()
            .and((table.valid != Wire::ONE).then(|| column(Value::boolean(table.valid), Type::Boolean)));
        Ok(Branch {
            select,
            columns: table.columns.into_iter().map(|(id, value)| (id, column(value, id.ty()))).collect(),
        })
    }
}

/// About what it takes to sum a table's other columns by its `keys`. Building that would take too long.
fn gates_to_total(table: &Table, keys: &[ColumnId]) -> u64 {
    let planes =
        |value: &Value| value.wires().into_iter().filter(|wire| wire.as_constant().is_none()).count();
    let (keys, terms): (Vec<_>, Vec<_>) = table.columns.iter().partition(|(id, _)| keys.contains(id));
    let keys: Vec<Value> = keys.into_iter().map(|(_, value)| value.clone()).collect();
    let summed = terms.into_iter().map(|(_, value)| planes(value)).sum();
    let per_row = match Grouping::size_of(&keys) {
        Some(groups) => gates_per_row(groups, summed),
        // The sort is as long at any site, since the rows are first brought together.
        None => GATES_TO_COMPACT * (summed + keys.iter().map(planes).sum::<usize>()),
    };
    (per_row * table.shape.rows()) as u64
}

/// Adds to the shares' keys the argument of an aggregate that has no parts, and so needs the rows themselves.
fn bring_argument(shares: &mut [Share], branches: &[Branch], aggregate: &Aggregate) -> Planned<()> {
    if !aggregate.distinct && branches.iter().any(|branch| branch.select.rows.len() > 1) {
        return Err(NoRule);
    }
    let argument = guarded(aggregate.filter.conjuncts().to_vec(), aggregate.argument.clone());
    for (place, share) in shares.iter_mut().enumerate() {
        share
            .keys
            .push(branches.get(place).map_or(Scalar::null(argument.ty()), |branch| branch.read(&argument)));
    }
    Ok(())
}
