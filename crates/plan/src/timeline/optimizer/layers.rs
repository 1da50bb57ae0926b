//! The rows that leave the timeline: where to gather them, and whether many cases of them beat a sort.

use trefoil_gates::{Circuit, Cost, Mark, Moves, Wire};
use trefoil_operators::dated::TagRange;
use trefoil_operators::{Grouping, Table, Value};
use trefoil_sql::{ColumnId, Scalar, Type};

use super::{Optimizer, projections};
use crate::general::OneRow;
use crate::timeline::logical::algebra::unguarded_total;
use crate::timeline::logical::form::{Definition, Kind, Row};
use crate::timeline::logical::layers::{AccessPath, Layer};
use crate::timeline::logical::pairs;
use crate::timeline::logical::parts::Parts;
use crate::timeline::physical::{NodeId, PerKey, Relation, RowNodes, Width};
use crate::timeline::{Obstacle, Planned};

/// So many cases are always worth it.
pub const FEW_CASES: usize = 4;
/// About what it costs to sort a large table by the key and one more column, in gates a row.
const GATES_TO_SORT: u64 = 25_000;
/// The most that it takes where the sort is within keys, and its result is moved back.
const GATES_TO_SORT_BY_A_VALUE: u64 = 8_000;
/// About the gates a row that it takes to bring one bit of the valid rows to the front of a large table.
const GATES_TO_COMPACT: usize = 12;
/// Pairs must save so many gates a row, since a plain count of keys has a way of its own.
const LEAST_GAIN_BY_PAIRS: u64 = 2;
/// A set must save so many, since a later layer may need the same work on the timeline.
const LEAST_GAIN_IN_A_SET: u64 = 40;
/// The cost of a layer that tests would rather have in a projection or a set.
const SHUNNED: u64 = 1 << 50;

/// The moment before one of many alike cases was planned.
pub struct Sample {
    cases: usize,
    mark: Mark,
    /// The products that had been paid for.
    paid: u64,
    operations: usize,
}

impl Optimizer<'_, '_> {
    /// The rows of a layer, with its keys as `columns`, and its terms as the parts' columns.
    pub fn layer(&mut self, layer: &Layer, columns: &[ColumnId], parts: &Parts) -> Planned<Relation> {
        if self.form.is_of_any_key(layer.row) {
            return Err(Obstacle::JoinOffKey);
        }
        let start = self.memo.checkpoint();
        let mut o = self.on(layer.path);
        let rows = o.rows(layer.row, &layer.filter)?;
        // Whole totals come first, since tests of them can then share their work.
        for total in layer.terms.iter().map(|term| unguarded_total(term.clone()).1) {
            if matches!(o.form.definition_of(&total), Some(Definition::Fold(fold)) if fold.kind == Kind::Total)
            {
                o.value(&rows, &total)?;
            }
        }
        let ids = columns.iter().copied().chain(parts.parts.iter().map(|part| part.id));
        let columns = ids
            .zip(layer.keys.iter().chain(&layer.terms))
            .map(|(id, scalar)| Ok((id, o.value(&rows, scalar)?)));
        let (columns, valid) =
            (columns.collect::<Planned<Vec<_>>>()?, rows.valid.expect("a filter has a node"));
        let min_distance =
            if layer.path == AccessPath::Timeline { self.form.range(layer.row).min_distance } else { 1 };
        let per_key = self.on(layer.path).one_row_per_key(layer.row, &layer.filter).map(|which| {
            let rows = RowNodes { valid, columns: columns.clone() };
            let [rows, narrow, full] = [Width::AsNeeded, Width::Narrow, Width::Full]
                .map(|width| self.memo.nodes.row_by_row(&rows, width));
            PerKey {
                which,
                by_width: (which == OneRow::First && narrow != rows).then_some([narrow, full]),
                rows,
            }
        });
        let rows = |marks| Relation::Rows {
            columns: columns.clone(),
            valid,
            min_distance,
            marks,
            per_key: per_key.clone(),
        };
        let Some(marks) = self.marks(layer).filter(|_| min_distance == 1) else {
            return Ok(rows(None));
        };
        self.memo.roll_back(start);
        let keys = Vec::from_iter(columns[..layer.keys.len()].iter().map(|&(id, _)| id));
        let rows = self.unless_by_pairs(rows(None), rows(Some(marks)), &keys)?;
        let wires = needed_wires(&self.memo.table(&rows)?);
        self.memo.tally.include(wires);
        Ok(rows)
    }

    /// Which row of its key each of the rows `row` that pass `filter` is, if they could move to the timeline of keys.
    pub(super) fn one_row_per_key(&mut self, row: Row, filter: &[Scalar]) -> Option<OneRow> {
        self.memo
            .scratch
            .whole
            .keys_of(self.memo.table_group())
            .filter(|_| self.path == AccessPath::Timeline)?;
        if self.form.range(row).tags == TagRange::HEAD {
            return Some(OneRow::First);
        }
        (self.form.is_pick(row) || self.form.is_unique_on(row, filter, &[])).then_some(OneRow::Any)
    }

    /// As [`Optimizer::layer`], for rows of which only the totals of the parts are wanted.
    pub fn layer_to_total(&mut self, layer: &Layer, keys: &[ColumnId], parts: &Parts) -> Planned<Relation> {
        let (rows, timeline) = (self.layer(layer, keys, parts)?, self.memo.emitted.whole());
        if !matches!(rows, Relation::Rows { marks: None, min_distance: 1, .. })
            || !self.has_pairs(layer)
            || parts.parts.iter().any(|part| part.id.ty() == Type::Double)
            || !pairs::are_alike(self.form, layer, |a, b| timeline.precedes(a, b))
        {
            return Ok(rows);
        }
        let folds = parts.parts.iter().map(|part| (part.id, part.kind)).collect();
        self.unless_by_pairs(rows.clone(), Relation::FoldPairs { input: Box::new(rows), folds }, keys)
    }

    /// The one of two relations that costs less to make, and to add up by `keys`.
    fn unless_by_pairs(&mut self, all: Relation, by_pairs: Relation, keys: &[ColumnId]) -> Planned<Relation> {
        let [of_all, of_pairs] =
            [&all, &by_pairs].map(|rows| self.tentatively(|o| o.charge_rows(rows, keys, false)));
        let [of_all, of_pairs] =
            [of_all?, of_pairs?].map(|(of_rows, of_totals)| self.weigh_roughly(of_rows, of_totals));
        let least_gain = LEAST_GAIN_BY_PAIRS * self.form.range(Row::HEAD).max_rows as u64;
        let is_better = of_pairs + least_gain < of_all || self.memo.scratch.options.prefers_pairs;
        Ok(if is_better { by_pairs } else { all })
    }

    /// Whether the layer's rows can be taken two at a time.
    fn has_pairs(&self, layer: &Layer) -> bool {
        let is_even = self.memo.emitted.whole().keys.shape.len.is_multiple_of(2);
        layer.path == AccessPath::Timeline && is_even && !self.keeps_key(layer)
    }

    /// The `marks` of [`Relation::Rows`], if no two rows of the layer are neighbours.
    fn marks(&mut self, layer: &Layer) -> Option<NodeId> {
        let timeline = self.has_pairs(layer).then(|| self.memo.emitted.whole())?;
        let marks = match layer.row {
            Row::HEAD if self.least_rows_of_key(&layer.filter) > 1 => Vec::new(),
            _ => pairs::marks(self.form, layer, |a, b| timeline.precedes(a, b))?,
        };
        self.filter(layer.row, &marks).ok()
    }

    /// The key would be expensive to move, and rows that keep it are known to be in its order.
    fn keeps_key(&self, layer: &Layer) -> bool {
        layer.keys.iter().flat_map(Scalar::columns).any(|id| *self.form.definition(id) == Definition::Key)
    }

    /// Whether all the rows `row` are of a table that has a projection.
    pub fn has_projection(&self, row: Row) -> bool {
        !self.form.is_of_any_key(row)
            && self.memo.emitted.projections.keys().any(|&table| self.form.is_of(row, table))
    }

    /// The projections and sets that hold all the rows of a layer. At the first row of a key, those whose table the key must
    /// have.
    pub fn projections_for(&self, layer: &Layer) -> Vec<AccessPath> {
        if self.keeps_key(layer) {
            return Vec::new();
        }
        let holds_all = |&table: &usize| match layer.row {
            Row::HEAD => layer.filter.iter().any(|term| projections::requires(self.form, term, table)),
            row => self.form.is_of(row, table),
        };
        let tables = self.memo.emitted.projections.keys().copied();
        let projections = Vec::from_iter(tables.filter(holds_all).map(AccessPath::Projection));
        [projections, self.sets_with(layer.row, &layer.filter)].concat()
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

    /// The weight of a layer with its totals. Those are only estimated, too roughly for the moves to tip the scale.
    fn weigh_roughly(&self, of_rows: Cost, of_totals: u64) -> u64 {
        self.weigh(Cost { moves: Moves::default(), ..of_rows }) + of_totals
    }

    /// Whether to take the `merged` layer for the `layers`, which are otherwise merged `by_row`. Within one layer a term knows
    /// less of its rows, and may then have to sort. And what is cheap in a projection can be dear on the timeline.
    pub fn is_better_merged(
        &mut self,
        merged: &Layer,
        [layers, by_row]: [&[Layer]; 2],
        columns: &[ColumnId],
        parts: &Parts,
    ) -> bool {
        let mut sorts = |layer: &Layer| {
            self.tentatively(|o| o.layer(layer, columns, parts).map(|rows| o.memo.has_a_sort(&rows)))
        };
        if matches!(sorts(merged), Ok(true)) && layers.iter().all(|layer| matches!(sorts(layer), Ok(false))) {
            return false;
        }
        let mut cost = |layers: &[Layer]| {
            self.tentatively(|o| {
                layers.iter().map(|it| o.charge_layer(it, columns, parts)).sum::<Planned<u64>>()
            })
        };
        layers.iter().all(|layer| layer.path == merged.path)
            || !matches!([cost(by_row), cost(std::slice::from_ref(merged))], [Ok(apart), Ok(one)] if apart < one)
    }

    /// Counts a layer among what is needed, and returns what it adds to the cost, with its totals.
    fn charge_layer(&mut self, layer: &Layer, columns: &[ColumnId], parts: &Parts) -> Planned<u64> {
        let rows = self.tentatively(|o| o.layer(layer, columns, parts))?;
        // A set has no index, so it must beat the timeline's. The estimate is too rough to be held against a projection.
        let has_set = !self.sets_with(layer.row, &layer.filter).is_empty();
        let (of_rows, of_totals) = self.charge_rows(&rows, columns, has_set)?;
        let is_shunned = match layer.path {
            AccessPath::Set(_) => false,
            _ if has_set && self.insists_on_sets() => true,
            path => path == AccessPath::Timeline && self.memo.scratch.options.prefers_projections,
        };
        let is_in_set = matches!(layer.path, AccessPath::Set(_));
        let margin = u64::from(is_in_set) * LEAST_GAIN_IN_A_SET * self.form.range(Row::HEAD).max_rows as u64;
        Ok(self.weigh_roughly(of_rows, if is_shunned { SHUNNED } else { of_totals + margin }))
    }

    /// Counts some rows among what is needed. Returns what they add to the cost, and what their totals by `keys` would.
    fn charge_rows(&mut self, rows: &Relation, keys: &[ColumnId], by_index: bool) -> Planned<(Cost, u64)> {
        let table = self.memo.table(rows)?;
        let cost = self.memo.tally.charge(&self.memo.scratch.circuit, &needed_wires(&table));
        Ok((cost, gates_to_total(&mut self.memo.scratch.circuit, &table, keys, by_index)))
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
        self.memo.has_sampled = true;
        let c = &self.memo.scratch.circuit;
        Sample { cases, mark: c.mark(), paid: self.memo.tally.products(c), operations: c.size() }
    }

    /// Fails if all the cases, each like `case`, would cost more than a sort.
    pub fn extrapolate(&mut self, sample: Sample, case: &Relation) -> Planned<()> {
        let wires = self.memo.table(case)?.wires();
        self.extrapolate_wires(sample, &wires)
    }

    pub(super) fn extrapolate_wires(&mut self, sample: Sample, wires: &[Wire]) -> Planned<()> {
        let rows = self.memo.emitter().timeline(self.path).keys.shape.rows() as u64;
        let c = &self.memo.scratch.circuit;
        // An alternative that lost may have taken the same sample. Its gates are then not new, but nor had they been paid for.
        let newly_paid = self.memo.tally.products(c).saturating_sub(sample.paid);
        let gates = c.cost_since(sample.mark, wires).products.max(newly_paid) * sample.cases as u64 / rows;
        let operations = sample.operations + (c.size() - sample.operations) * sample.cases;
        let has_rival = self.memo.stop_at < usize::MAX;
        if has_rival && (gates > GATES_TO_SORT_BY_A_VALUE || operations > self.memo.stop_at) {
            self.memo.has_given_way = true;
            return Err(Obstacle::TooExpensive);
        }
        if gates > GATES_TO_SORT || operations > self.memo.emitted.max_operations {
            return Err(Obstacle::TooExpensive);
        }
        Ok(())
    }
}

fn needed_wires(table: &Table) -> Vec<Wire> {
    table
        .columns
        .values()
        .flat_map(|value| value.without_derived_columns().wires())
        .chain([table.valid])
        .collect()
}

/// About what it takes to sum a table's other columns by its `keys`, perhaps `by_index`. Counting that would take too long.
fn gates_to_total(c: &mut Circuit, table: &Table, keys: &[ColumnId], by_index: bool) -> u64 {
    let planes =
        |value: &Value| value.wires().into_iter().filter(|wire| wire.as_constant().is_none()).count();
    let (keys, terms): (Vec<_>, Vec<_>) = table.columns.iter().partition(|(id, _)| keys.contains(id));
    let keys: Vec<Value> = keys.into_iter().map(|(_, value)| value.clone()).collect();
    let summed = terms.iter().map(|(_, value)| planes(value)).sum();
    let per_row = match Grouping::size_of(&keys) {
        Some(groups) => {
            let wires =
                Vec::from_iter(terms.iter().flat_map(|(_, value)| value.wires()).chain([table.valid]));
            let in_index = by_index.then(|| Grouping::gates_to_total_in_index(c, &keys, &wires)).flatten();
            in_index.into_iter().fold(Grouping::gates_to_total(c, table.shape, groups, summed), usize::min)
        }
        // The sort is as long on any access path, since the rows are first brought together.
        None => GATES_TO_COMPACT * (summed + keys.iter().map(planes).sum::<usize>()),
    };
    (per_row * table.shape.rows()) as u64
}
