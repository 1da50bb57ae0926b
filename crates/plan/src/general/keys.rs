//! Sorting tables by columns, unless they are known to be in that order.

use std::collections::BTreeMap;

use trefoil_circuits::compact::prefix_sum;
use trefoil_circuits::word::{self, bits_for};
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_operators::segments::{Regrouped, Segments};
use trefoil_operators::{Ordered, Table, Value};
use trefoil_schema::{Schema, Sizes};
use trefoil_sql::{ColumnId, ColumnIds, Comparison, Scalar, SortKey, Type};

use super::condition::Term;
use super::witnesses::Witnesses;
use super::{General, Side, unsigned};

/// How far to look for a table's tag among the conditions on its rows.
const MAX_FACTORS: usize = 64;

/// The orders that valid rows are known to have, each a list of columns that ascend with NULLs last.
///
/// A column is known by its wires. So an order outlives filters, projections and adding constants,
/// and is forgotten when rows move.
#[derive(Default)]
pub struct Orders {
    known: Vec<Vec<Vec<Wire>>>,
    /// For the key of each timeline, the shape and the plane that marks the first row of each value.
    timelines: Vec<(Vec<Wire>, Shape, Wire)>,
    /// For each stored table, its table group and the plane that marks its rows.
    tags: Vec<(usize, Wire)>,
    /// The keys of the stable sorts so far. Another sort by one of them takes no comparisons.
    pub stable_sorts: Vec<Vec<Wire>>,
    /// The numbers that have been asked for, by table group.
    pub(super) key_numbers: BTreeMap<usize, Value>,
    /// The keys that have left a timeline, but can be found there again.
    pub(super) witnesses: Vec<Witnesses>,
}

impl Orders {
    /// The orders in which tables are stored.
    pub fn stored(c: &mut Circuit, schema: &Schema, sizes: &Sizes) -> Orders {
        let (mut orders, mut ids) = (Orders::default(), ColumnIds::default());
        for (number, table) in schema.tables.iter().enumerate() {
            let indexed = table.key_column.into_iter().chain(table.order_column);
            let columns: Vec<_> = indexed.map(|column| (ids.fresh(Type::Integer), column)).collect();
            let keys: Vec<SortKey> = columns.iter().map(|&(id, _)| ascending(id)).collect();
            let stored = Table::stored(c, schema, sizes, number, &columns);
            orders.note(&stored, &keys);
            orders.tags.push((table.table_group, stored.valid));
            let firsts = schema.table_groups[table.table_group].layout.first_of_key;
            if let Some(plane) = firsts.filter(|_| sizes.table_groups[table.table_group].chunks > 0) {
                let key = stored.columns[&keys[0].column].without_derived_columns().wires();
                // A key of one value has the wires of any constant, in any table.
                if key.iter().any(|wire| wire.as_constant().is_none()) {
                    orders.timelines.push((
                        key,
                        stored.shape,
                        c.stored(table.table_group, plane, stored.shape),
                    ));
                }
            }
        }
        orders
    }

    /// Whether not even the stored orders are known.
    pub fn is_empty(&self) -> bool {
        self.tags.is_empty()
    }

    /// If `value` is a timeline's key, still in its stored rows: the rows of each key.
    pub(super) fn runs_of_timeline(&self, value: &Value) -> Option<Segments> {
        let name = name(value)?;
        let &(_, shape, first) = self.timelines.iter().find(|timeline| timeline.0 == name)?;
        Some(Segments::new(shape, first))
    }

    /// For such a value: how many keys there are up to each row.
    /// That has the same order, and for a 64-bit token less than half the bits.
    fn rank(&self, c: &mut Circuit, value: &Value) -> Option<Value> {
        let runs = self.runs_of_timeline(value)?;
        (bits_for(runs.shape.rows() as u128) + 1 < name(value)?.len()).then(|| unsigned(&runs.numbers(c)))
    }

    /// Whether the tables are parts of two stored tables that still lie in one timeline, and so share no row.
    pub fn are_disjoint(&self, c: &Circuit, tables: [&Table; 2]) -> bool {
        let tag_of = |table: &Table| {
            factors(c, table.valid)
                .find_map(|wire| self.tags.iter().find(|tag| tag.1 == wire && c.is_stored(wire)))
        };
        matches!(tables.map(tag_of), [Some(a), Some(b)] if a.0 == b.0 && a.1 != b.1)
    }

    /// Says that there is a stable sort by these bits, the least significant first.
    pub fn note_stable_sort(&mut self, key: Vec<Wire>) {
        self.stable_sorts.push(key);
    }

    pub fn note(&mut self, table: &Table, keys: &[SortKey]) {
        let plain = keys.iter().take_while(|key| **key == ascending(key.column));
        self.known.push(plain.map_while(|key| name(&table.columns[&key.column])).collect());
    }

    /// How many of the first `keys`, which have these `values`, the rows are known to be in order of.
    pub fn depth(&self, keys: &[SortKey], values: &[Value]) -> usize {
        let plain = keys.iter().zip(values).take_while(|(key, _)| **key == ascending(key.column));
        let names: Vec<_> = plain.map_while(|(_, value)| name(value)).collect();
        let shared = |order: &Vec<Vec<Wire>>| order.iter().zip(&names).take_while(|(a, b)| a == b).count();
        self.known.iter().map(shared).max().unwrap_or(0)
    }

    /// The longest order that the table is known to have.
    pub fn of(&self, table: &Table) -> Vec<SortKey> {
        let mut keys = self.arrange(table, &Vec::from_iter(table.columns.keys().copied()));
        let values = Vec::from_iter(keys.iter().map(|key| table.columns[&key.column].clone()));
        keys.truncate(self.depth(&keys, &values));
        keys
    }

    /// `columns` as keys, arranged to agree with a known order as far as they can.
    pub fn arrange(&self, table: &Table, columns: &[ColumnId]) -> Vec<SortKey> {
        let arranged = |order: &Vec<Vec<Wire>>| {
            let mut others = columns.to_vec();
            let take = |known: &Vec<Wire>| {
                let place = others.iter().position(|id| name(&table.columns[id]).as_ref() == Some(known))?;
                Some(others.remove(place))
            };
            let lead: Vec<ColumnId> = order.iter().map_while(take).collect();
            (lead.len(), [lead, others].concat())
        };
        let best = self.known.iter().map(arranged).max_by_key(|(agreeing, _)| *agreeing);
        best.map_or(columns.to_vec(), |(_, columns)| columns).into_iter().map(ascending).collect()
    }
}

/// Some wires that are set wherever `valid` is, the nearest first. A filter only ANDs something to a table's flag.
pub(super) fn factors(c: &Circuit, valid: Wire) -> impl Iterator<Item = Wire> {
    let mut pending = vec![valid];
    let next = move || {
        let wire = pending.pop()?;
        pending.splice(0..0, c.factors(wire).into_iter().flatten());
        Some(wire)
    };
    std::iter::from_fn(next).take(MAX_FACTORS)
}

/// A double has none: `x` and `1 / x` have the same wires.
fn name(value: &Value) -> Option<Vec<Wire>> {
    (value.ty() != Type::Double).then(|| value.without_derived_columns().wires())
}

pub fn ascending(column: ColumnId) -> SortKey {
    SortKey { column, descending: false, nulls_first: false }
}

/// One side of a join, with the keys to sort it by.
pub struct Keyed<'a> {
    pub side: Side<'a>,
    pub keys: Vec<SortKey>,
    /// The keys before they were brought to the other side's encoding.
    originals: Vec<Value>,
    /// The column that a key is the rank of.
    ranked: BTreeMap<ColumnId, ColumnId>,
}

impl Keyed<'_> {
    pub fn new(side: Side<'_>) -> Keyed<'_> {
        Keyed { side, keys: Vec::new(), originals: Vec::new(), ranked: BTreeMap::new() }
    }

    /// The order that the keys give, in the side's own columns where it can be.
    pub fn order(&self) -> Vec<SortKey> {
        let own =
            |key: &SortKey| SortKey { column: *self.ranked.get(&key.column).unwrap_or(&key.column), ..*key };
        self.keys.iter().map(own).collect()
    }
}

impl General<'_> {
    /// What stands for a `key` of a timeline, in its stored rows, where [numbers will do](crate::key_numbers).
    pub fn key_number(&mut self, table_group: usize, key: Value) -> Value {
        let (layout, extent) =
            (&self.schema.table_groups[table_group].layout, self.sizes.table_groups[table_group]);
        let width = bits_for((extent.chunks * extent.len) as u128);
        let is_wide = extent.chunks > 0 && layout.key.as_ref().is_some_and(|key| key.value.len() > width);
        let Some(plane) = layout.first_of_key.filter(|_| is_wide) else { return key };
        let shape = Shape::new(extent.chunks, extent.len);
        let first = self.c.stored(table_group, plane, shape);
        let Orders { known, timelines, key_numbers, .. } = &mut *self.orders;
        let number = key_numbers
            .entry(table_group)
            .or_insert_with(|| unsigned(&Segments::new(shape, first).numbers(self.c)))
            .with_null(key.null);
        let (old, new) = (key.without_derived_columns().wires(), number.wires());
        if timelines.iter().all(|timeline| timeline.0 != new) {
            let by_key = known.iter().filter(|order| order.first() == Some(&old));
            let by_number =
                Vec::from_iter(by_key.map(|order| [std::slice::from_ref(&new), &order[1..]].concat()));
            known.extend(by_number);
            timelines.push((new, shape, first));
        }
        number
    }

    /// Sorts by `keys`, unless the rows are known to be in that order.
    pub(super) fn order(&mut self, side: &Side<'_>, keys: &[SortKey]) -> Ordered {
        if self.was_sorted_by(&side.table, keys) {
            return self.sort_stably(side, keys);
        }
        let values: Vec<Value> = keys.iter().map(|key| side.table.columns[&key.column].clone()).collect();
        let depth = self.orders.depth(keys, &values);
        let is_in_order =
            |from: &usize| self.orders.depth(&keys[*from..], &values[*from..]) == keys.len() - from;
        if let Some(leading) = (1..keys.len()).find(is_in_order).filter(|_| depth == 0) {
            return self.order_stably(side, keys, leading);
        }
        let (mut side, mut narrow) = (side.clone(), keys.to_vec());
        for (key, value) in narrow.iter_mut().zip(&values).skip(depth) {
            if *key == ascending(key.column)
                && let Some(rank) =
                    self.orders.rank(self.c, value).or_else(|| self.run_number(&side.table, key.column))
            {
                key.column = self.ids.fresh(Type::Integer);
                side.table.columns.insert(key.column, rank);
            }
        }
        let ordered = self.order_from(depth, &side, &narrow);
        self.orders.note(&ordered.table, keys);
        ordered
    }

    /// Sorts rows that are in the order of all keys after the `leading` ones. A stable sort need not compare those.
    fn order_stably(&mut self, side: &Side<'_>, keys: &[SortKey], leading: usize) -> Ordered {
        let (mut side, mut narrow) = (side.clone(), keys.to_vec());
        for key in &mut narrow[leading..] {
            if let Some(rank) = self.orders.rank(self.c, &side.table.columns[&key.column]) {
                key.column = self.ids.fresh(Type::Integer);
                side.table.columns.insert(key.column, rank);
            }
        }
        let mut ordered = self.sort_stably(&side, &keys[..leading]);
        let trailing = self.sort_keys(&mut ordered.table, &narrow[leading..]);
        ordered = ordered.with_keys(self.c, &trailing);
        self.orders.note(&ordered.table, keys);
        ordered
    }

    /// Sorts by `keys`. Rows that agree in them keep their order.
    pub(super) fn sort_stably(&mut self, side: &Side<'_>, keys: &[SortKey]) -> Ordered {
        let is_sorted_already = self.was_sorted_by(&side.table, keys);
        let mut table =
            if is_sorted_already { side.without_derived_columns() } else { self.ready_to_move(side) };
        let (bits, most) = (self.sort_keys(&mut table, keys), self.shape_for(side.rows));
        let thinned =
            if is_sorted_already { None } else { Ordered::sort_thinned(self.c, &table, &bits, most) };
        thinned.unwrap_or_else(|| Ordered::sort_stably(self.c, &table, &bits))
    }

    /// Whether the comparisons that put the table in the order of `keys` have been made already.
    pub(super) fn was_sorted_by(&mut self, table: &Table, keys: &[SortKey]) -> bool {
        if self.orders.stable_sorts.is_empty() {
            return false;
        }
        let bits = self.sort_keys(&mut table.clone(), keys);
        self.orders.stable_sorts.contains(&bits.into_iter().rev().flatten().collect())
    }

    /// If the valid rows are known to be in order of `column`, runs in which they have one value of it.
    pub(super) fn known_runs(&mut self, table: &Table, column: ColumnId) -> Option<Segments> {
        let value = &table.columns[&column];
        if let Some(runs) = self.orders.runs_of_timeline(value) {
            return Some(runs);
        }
        if self.orders.depth(&[ascending(column)], std::slice::from_ref(value)) == 0 {
            return None;
        }
        let key = value.equality_key(self.c);
        Some(Ordered::sort_within(self.c, table, &[key], 1).runs(self.c, 1))
    }

    /// If the rows are in order of a wide column: a narrow number with the same order.
    fn run_number(&mut self, table: &Table, column: ColumnId) -> Option<Value> {
        let width = bits_for(table.shape.rows() as u128);
        if table.columns[&column].wires().len() <= 2 * width {
            return None;
        }
        let firsts = self.known_runs(table, column)?.first;
        Some(unsigned(&prefix_sum(self.c, table.shape, &[firsts], width).through))
    }

    pub(super) fn order_keyed(&mut self, keyed: &Keyed<'_>) -> Ordered {
        self.order_from(self.known_depth(keyed), &keyed.side, &keyed.keys)
    }

    /// How many of its keys the side is in order of.
    pub(super) fn known_depth(&self, keyed: &Keyed<'_>) -> usize {
        self.orders.depth(&keyed.keys, &keyed.originals)
    }

    /// Sorts rows that are in the order of the first `depth` keys already.
    pub(super) fn order_from(&mut self, depth: usize, side: &Side<'_>, keys: &[SortKey]) -> Ordered {
        let mut table = self.ready_to_move(side);
        let bits = self.sort_keys(&mut table, keys);
        let most = self.shape_for(side.rows);
        let thinned = if depth == 0 { Ordered::sort_thinned(self.c, &table, &bits, most) } else { None };
        let ordered = thinned.unwrap_or_else(|| Ordered::sort_within(self.c, &table, &bits, depth));
        self.orders.note(&ordered.table, keys);
        ordered
    }

    /// The side's table, with no more rows or wires than it needs.
    pub(super) fn ready_to_move(&mut self, side: &Side<'_>) -> Table {
        self.tighten(side.without_derived_columns(), side.rows)
    }

    /// The numbers to sort by. The columns of `keys` are put on their wires, so that they do not move twice.
    pub(super) fn sort_keys(&mut self, table: &mut Table, keys: &[SortKey]) -> Vec<Vec<Wire>> {
        let bits = |&SortKey { column, descending, nulls_first }: &SortKey| {
            let value = &table.columns[&column];
            let key = value.sort_key(self.c, descending, nulls_first);
            table.columns.insert(column, value.with_sort_key(self.c, &key, descending, nulls_first));
            key
        };
        keys.iter().map(bits).collect()
    }

    /// The two sides of a join, each with its half of the `keys`.
    pub(super) fn keyed<'r>(
        &mut self,
        source: Side<'r>,
        probe: Side<'r>,
        keys: &[Term],
    ) -> (Keyed<'r>, Keyed<'r>) {
        let (mut source, mut probe) = (Keyed::new(source), Keyed::new(probe));
        for key in keys {
            if self.add_rank([&mut source, &mut probe], key).is_none() {
                self.add_key((&mut source, &key.source), (&mut probe, &[&key.probe]), false);
            }
        }
        (source, probe)
    }

    /// For two tables in the same rows, the segments and the bits that a probe and a source share just if they have
    /// equal `keys`. No valid source may have a NULL that must not match. `None` if one row could need two keys.
    pub(super) fn shared_key(
        &mut self,
        tables @ [probes, sources]: [&Table; 2],
        keys: &[Term],
    ) -> Option<(Segments, Vec<Wire>)> {
        let (mut segments, mut bits) = (Segments::new(probes.shape, Wire::ZERO), Vec::new());
        keys.iter().all(|key| !key.to_scalar().can_fail()).then_some(())?;
        for key in keys {
            let values = [(probes, &key.probe), (sources, &key.source)]
                .map(|(table, value)| table.evaluate(self.c, self.faults, value).without_derived_columns());
            let mut unified = Value::unify(self.c, &values);
            let runs = self.orders.runs_of_timeline(&values[0]);
            if let Some(runs) = runs.filter(|_| unified[0].wires() == unified[1].wires()) {
                segments = runs;
                continue;
            }
            if key.how == Comparison::Eq {
                unified = Value::unify(self.c, &[values[0].clone(), values[1].with_null(Wire::ZERO)]);
            }
            let [ours, theirs] = [0, 1].map(|side| unified[side].equality_key(self.c));
            (ours == theirs || self.orders.are_disjoint(self.c, tables)).then_some(())?;
            bits.extend(word::mux(self.c, sources.valid, &theirs, &ours));
        }
        Some((segments, Regrouped::class(bits)))
    }

    /// If both halves of `key` are the key of one timeline, gives both sides its rank as a key.
    fn add_rank<'r>(&mut self, sides: [&mut Keyed<'r>; 2], key: &Term) -> Option<()> {
        let columns = [key.source.as_column()?, key.probe.as_column()?];
        let values =
            [0, 1].map(|side| sides[side].side.table.columns[&columns[side]].without_derived_columns());
        let rank = self.orders.rank(self.c, &values[0]).filter(|_| agree(&values[0], &values[1]))?;
        // The same wires may still stand for `x` on one side and `x + 1` on the other.
        let unified = Value::unify(self.c, &values);
        (unified[0].wires() == unified[1].wires()).then_some(())?;
        for ((keyed, column), value) in sides.into_iter().zip(columns).zip(values) {
            let id = self.ids.fresh(Type::Integer);
            keyed.side.table.columns.insert(id, rank.clone());
            keyed.keys.push(ascending(id));
            keyed.originals.push(value);
            keyed.ranked.insert(id, column);
        }
        Some(())
    }

    /// Gives both sides one more key, in a common encoding. The probe gets a choice of several.
    pub(super) fn add_key<'r>(
        &mut self,
        (source, value): (&mut Keyed<'r>, &Scalar),
        (probe, choices): (&mut Keyed<'r>, &[&Scalar]),
        descending: bool,
    ) -> Vec<(SortKey, Value)> {
        let mut originals = vec![source.side.table.evaluate(self.c, self.faults, value)];
        originals.extend(choices.iter().map(|choice| probe.side.table.evaluate(self.c, self.faults, choice)));
        let bare: Vec<Value> = originals.iter().map(Value::without_derived_columns).collect();
        let mut keys = Vec::new();
        for (at, unified) in Value::unify(self.c, &bare).into_iter().enumerate() {
            let (keyed, scalar) =
                if at == 0 { (&mut *source, value) } else { (&mut *probe, choices[at - 1]) };
            // A column becomes its own key, so that it does not move twice. A double would be rounded.
            let is_free =
                |id: &ColumnId| id.ty() != Type::Double && keyed.keys.iter().all(|key| key.column != *id);
            let column = scalar.as_column().filter(is_free).unwrap_or_else(|| self.ids.fresh(scalar.ty()));
            keyed.side.table.columns.insert(column, unified);
            let key = (SortKey { column, descending, nulls_first: false }, originals[at].clone());
            if at <= 1 {
                keyed.keys.push(key.0);
                keyed.originals.push(key.1.clone());
            }
            keys.push(key);
        }
        keys.split_off(1)
    }
}

/// Whether rows in the order of one value are in the order of the other.
pub fn agree(a: &Value, b: &Value) -> bool {
    name(a).is_some() && name(a) == name(b)
}
