//! The rows that leave the timeline: where to gather them, and whether many cases of them beat a sort.

use trefoil_gates::{Circuit, Mark, Wire};
use trefoil_operators::{Grouping, Table, Value};
use trefoil_sql::{ColumnId, Scalar};

use super::{Optimizer, projections};
use crate::timeline::logical::form::{Definition, Kind, Row};
use crate::timeline::logical::layers::{AccessPath, Layer};
use crate::timeline::logical::parts::Parts;
use crate::timeline::physical::Relation;
use crate::timeline::{Obstacle, Planned};

/// So many cases are always worth it.
pub const FEW_CASES: usize = 4;
/// About what it costs to sort a large table by the key and one more column, in gates a row.
const GATES_TO_SORT: u64 = 25_000;
/// About the gates a row that it takes to bring one bit of the valid rows to the front of a large table.
const GATES_TO_COMPACT: usize = 12;
/// The cost of a layer that tests would rather have in a projection.
const SHUNNED: u64 = 1 << 50;

/// The moment before one of many alike cases was planned.
pub struct Sample {
    cases: usize,
    mark: Mark,
    operations: usize,
}

impl Optimizer<'_, '_> {
    /// The rows of a layer, with its keys as `columns`, and its terms as the parts' columns.
    pub fn layer(&mut self, layer: &Layer, columns: &[ColumnId], parts: &Parts) -> Planned<Relation> {
        if self.form.is_of_any_key(layer.row) {
            return Err(Obstacle::JoinOffKey);
        }
        let of_keys = columns.iter().zip(&layer.keys).filter(|(_, value)| self.form.free(value).is_empty());
        let alike_in_neighbours =
            of_keys.filter(|_| self.follows_own_key(layer)).map(|(&id, _)| id).collect();
        let mut o = self.on(layer.path);
        let rows = o.rows(layer.row, &layer.filter)?;
        let ids = columns.iter().copied().chain(parts.parts.iter().map(|part| part.id));
        let columns = ids
            .zip(layer.keys.iter().chain(&layer.terms))
            .map(|(id, scalar)| Ok((id, o.value(&rows, scalar)?)));
        let (columns, valid) = (columns.collect::<Planned<_>>()?, rows.valid.expect("a filter has a node"));
        let min_distance =
            if layer.path == AccessPath::Timeline { self.form.range(layer.row).min_distance } else { 1 };
        Ok(Relation::Rows { columns, valid, min_distance, alike_in_neighbours })
    }

    /// Whether no row of a layer is the first of its key. That is so of dated rows if the key has a row with no date.
    fn follows_own_key(&self, layer: &Layer) -> bool {
        let is_of_table = |row: Row, is_dated: bool| {
            self.memo.layout().tables.iter().any(|member| {
                self.memo.scratch.schema.tables[member.table].order_column.is_some() == is_dated
                    && self.form.is_of(row, member.table)
            })
        };
        let requires_undated = |term: &Scalar| {
            matches!(self.form.definition_of(term), Some(Definition::Fold(fold)) if fold.kind == Kind::Exists
                && fold.select.rows.iter().any(|&row| !self.form.is_of_any_key(row) && is_of_table(row, false)))
        };
        layer.path == AccessPath::Timeline
            && is_of_table(layer.row, true)
            && layer.filter.iter().any(requires_undated)
    }

    /// The projections that hold all the rows of a layer. At the first row of a key, those whose table the key must
    /// have.
    pub fn projections_for(&self, layer: &Layer) -> Vec<AccessPath> {
        // The key would be expensive to move, and rows that keep it are known to be in its order.
        let is_key = |id| *self.form.definition(id) == Definition::Key;
        if layer.keys.iter().flat_map(Scalar::columns).any(is_key) {
            return Vec::new();
        }
        let holds_all = |&table: &usize| match layer.row {
            Row::HEAD => layer.filter.iter().any(|term| projections::requires(self.form, term, table)),
            row => self.form.is_of(row, table),
        };
        let tables = self.memo.emitted.projections.iter().map(|projection| projection.table);
        tables.filter(holds_all).map(AccessPath::Projection).collect()
    }

    /// Of several layers with the same totals, the one that costs least to compute and to add up.
    pub fn cheapest_layer(
        &mut self,
        mut layers: Vec<Layer>,
        columns: &[ColumnId],
        parts: &Parts,
    ) -> Planned<Layer> {
        let mut cheapest = 0;
        if layers.len() > 1 {
            let cost = |layer: &Layer| self.tentatively(|o| o.charge_layer(layer, columns, parts));
            let costs: Vec<Planned<u64>> = layers.iter().map(cost).collect();
            cheapest = (0..layers.len()).min_by_key(|&at| costs[at].clone().unwrap_or(u64::MAX)).unwrap_or(0);
            self.charge_layer(&layers[cheapest], columns, parts)?;
        }
        Ok(layers.swap_remove(cheapest))
    }

    /// Of several sets of layers with the same totals, the one that costs least to compute and to add up.
    pub fn cheapest_set(
        &mut self,
        sets: Vec<Vec<Layer>>,
        columns: &[ColumnId],
        parts: &Parts,
    ) -> Planned<Vec<Layer>> {
        let charge = |o: &mut Self, layers: &[Layer]| -> Planned<u64> {
            layers.iter().map(|layer| o.charge_layer(layer, columns, parts)).sum()
        };
        let cost = |layers: &Vec<Layer>| self.tentatively(|o| charge(o, layers)).unwrap_or(u64::MAX);
        let cheapest = sets.into_iter().min_by_key(cost).ok_or(Obstacle::TooExpensive)?;
        charge(self, &cheapest)?;
        Ok(cheapest)
    }

    /// Whether the `merged` layer has a sort that none of the `layers` has.
    pub fn sorts_only_if_merged(
        &mut self,
        merged: &Layer,
        layers: &[Layer],
        columns: &[ColumnId],
        parts: &Parts,
    ) -> bool {
        let mut sorts = |layer: &Layer| {
            self.tentatively(|o| o.layer(layer, columns, parts).map(|rows| o.memo.has_a_sort(&rows)))
        };
        matches!(sorts(merged), Ok(true)) && layers.iter().all(|layer| matches!(sorts(layer), Ok(false)))
    }

    /// Counts a layer among what is needed, and returns what it adds to the cost, with its totals.
    fn charge_layer(&mut self, layer: &Layer, columns: &[ColumnId], parts: &Parts) -> Planned<u64> {
        let rows = self.tentatively(|o| o.layer(layer, columns, parts))?;
        let table = self.memo.table(&rows)?;
        let wires = table
            .columns
            .values()
            .flat_map(|value| value.without_derived_columns().wires())
            .chain([table.valid]);
        let cost = self
            .memo
            .scratch
            .circuit
            .costs
            .weigh_counted(self.memo.tally.charge(&self.memo.scratch.circuit, &Vec::from_iter(wires)));
        let is_shunned = layer.path == AccessPath::Timeline && self.memo.scratch.options.prefers_projections;
        Ok(cost
            + if is_shunned { SHUNNED } else { gates_to_total(&self.memo.scratch.circuit, &table, columns) })
    }

    /// Counts a relation's gates, so that a sample that follows is not charged for what it has in common with it.
    pub fn estimate(&mut self, relation: &Relation) -> Planned<()> {
        self.memo.table(relation).map(drop)
    }

    /// Fails if layers that are cases of one will cost more than a sort. `paid` has the products that had been paid for
    /// before each so far, and so many are `to_come`. Two early ones may each pay for what the rest have in common.
    pub fn foresee_layers(&mut self, paid: &mut Vec<u64>, to_come: usize) -> Planned<()> {
        paid.push(self.memo.tally.products(&self.memo.scratch.circuit));
        let each = Vec::from_iter(paid.windows(2).map(|pair| pair[1].saturating_sub(pair[0])));
        let least = each.last_chunk::<3>().and_then(|last| last.iter().min()).unwrap_or(&0);
        let products = each.iter().sum::<u64>() + least * to_come as u64;
        let rows = self.memo.emitted.whole().keys.shape.rows() as u64;
        if products > GATES_TO_SORT * rows { Err(Obstacle::TooExpensive) } else { Ok(()) }
    }

    /// Call this before planning one of so many alike `cases`.
    pub fn begin_sample(&mut self, cases: usize) -> Sample {
        let c = self.memo.circuit();
        Sample { cases, mark: c.mark(), operations: c.size() }
    }

    /// Fails if all the cases, each like `case`, would cost more than a sort.
    pub fn extrapolate(&mut self, sample: Sample, case: &Relation) -> Planned<()> {
        let wires = self.memo.table(case)?.wires();
        self.extrapolate_wires(sample, &wires)
    }

    pub(super) fn extrapolate_wires(&mut self, sample: Sample, wires: &[Wire]) -> Planned<()> {
        let rows = self.memo.emitter().timeline(self.path).keys.shape.rows() as u64;
        let c = self.memo.circuit();
        let gates = c.cost_since(sample.mark, wires).products * sample.cases as u64 / rows;
        let operations = sample.operations + (c.size() - sample.operations) * sample.cases;
        if gates > GATES_TO_SORT || operations > self.memo.emitted.max_operations {
            return Err(Obstacle::TooExpensive);
        }
        Ok(())
    }
}

/// About what it takes to sum a table's other columns by its `keys`. Counting that would take too long.
fn gates_to_total(c: &Circuit, table: &Table, keys: &[ColumnId]) -> u64 {
    let planes =
        |value: &Value| value.wires().into_iter().filter(|wire| wire.as_constant().is_none()).count();
    let (keys, terms): (Vec<_>, Vec<_>) = table.columns.iter().partition(|(id, _)| keys.contains(id));
    let keys: Vec<Value> = keys.into_iter().map(|(_, value)| value.clone()).collect();
    let summed = terms.into_iter().map(|(_, value)| planes(value)).sum();
    let per_row = match Grouping::size_of(&keys) {
        Some(groups) => Grouping::gates_to_total(c, table.shape, groups, summed),
        // The sort is as long on any access path, since the rows are first brought together.
        None => GATES_TO_COMPACT * (summed + keys.iter().map(planes).sum::<usize>()),
    };
    (per_row * table.shape.rows()) as u64
}
