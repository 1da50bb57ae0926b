//! Counts of patients that are made only for the groups on a short page, as in "the ten commonest diagnoses".
//!
//! To tell hundreds of groups apart within each patient costs several times as much as to count their rows. If neither the order
//! nor a filter reads such a count, the page is picked first. Its keys are still secret, and every row is compared with each of them.
//!
//! Where the groups are many, a quotient waits for the page too.

use std::collections::BTreeMap;

use trefoil_circuits::word::bits_for;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_operators::segments::Segments;
use trefoil_operators::{Grouping, KeyCount, Number, Page, Table, Value, first_rows};
use trefoil_policy::Guarded;
use trefoil_schema::Schema;
use trefoil_sql::{
    AggregateFunction, Arithmetic, ColumnId, ColumnSet, Comparison, Constant, Function, Rel, Scalar, SortKey,
    Type,
};

use crate::far_counts::FarCounts;
use crate::general::adds_one_row;
use crate::lower::Lowering;
use crate::search::{Search, Wanted};

/// With more rows on the page, it never pays.
const MAX_PAGE_ROWS: u64 = 64;
/// About what it takes to count the keys of one group, and the rounds from the page to its counts.
const GATES_TO_COUNT: usize = 6;
const ROUNDS_TO_COUNT: u64 = 60;
/// To add up more planes, the rows are clustered by their groups anyway. A count then takes about so many gates.
const MAX_PLANES_SIDE_BY_SIDE: usize = 8;
const GATES_IN_CLUSTERS: usize = 180;
/// With fewer groups, their quotients cost less than the rounds of picking a page twice.
const LEAST_GROUPS_TO_DIVIDE: usize = 1 << 18;

/// The rows of a page, without the columns that can wait until it has been picked.
pub struct Postponed {
    rows: Rel,
    /// The groups' keys.
    keys: Vec<ColumnId>,
    /// The aggregates that only the `columns` read.
    counts: ColumnSet,
    /// Those of them that the `rows` lack.
    far: Option<FarCounts>,
    /// Each may read those before it. One that can fail reads only the `rows`.
    columns: Vec<(ColumnId, Scalar)>,
}

/// What a circuit may leave for later, and what it has left.
#[derive(Default)]
pub struct LateCounts {
    pub allowed: ColumnSet,
    page_rows: usize,
    pub left: BTreeMap<ColumnId, LateCount>,
}

/// For a group, the number of `segments` with a row that is `counted` and has its `keys`.
#[derive(Clone)]
pub struct LateCount {
    segments: Segments,
    counted: Wire,
    keys: BTreeMap<ColumnId, Value>,
}

impl Postponed {
    /// `None` unless the `rows` are groups with a count of distinct values, or a quotient, that has no say in which are on the `page`.
    pub fn of(
        query: &Guarded,
        rows: &Rel,
        page: Page<'_>,
        shown: &ColumnSet,
        schema: &Schema,
    ) -> Option<Postponed> {
        page.limit.filter(|&limit| (1..=MAX_PAGE_ROWS).contains(&limit))?;
        let ordering = ColumnSet::from_iter(page.keys.iter().map(|key| key.column));
        // A mask can change a row's place.
        ordering.iter().all(|key| !query.small_cells.contains_key(key)).then_some(())?;
        let postponed = Postponed::below(rows, ordering.clone(), false, schema)?;
        // Groups that tie are picked by their keys, so those must be no secret from the researcher.
        let is_known = |key: &ColumnId| {
            shown.contains(key) && !query.small_cells.contains_key(key) || ordering.contains(key)
        };
        (!(postponed.counts.is_empty() && postponed.columns.is_empty())
            && postponed.keys.iter().all(is_known))
        .then_some(postponed)
    }

    /// The `urgent` columns are needed in all rows. If the rows are `filtered` later, their errors cannot wait.
    fn below(rel: &Rel, urgent: ColumnSet, filtered: bool, schema: &Schema) -> Option<Postponed> {
        match rel {
            Rel::Aggregate { keys, aggregates, .. } if !keys.is_empty() => {
                let counts = aggregates.iter().filter(|(id, call)| {
                    call.distinct && call.function == AggregateFunction::Count && !urgent.contains(id)
                });
                let (mut rows, counts) = (rel.clone(), counts.map(|(id, _)| *id).collect());
                let far = FarCounts::take(&mut rows, &counts, schema);
                Some(Postponed { rows, keys: keys.clone(), counts, far, columns: Vec::new() })
            }
            Rel::Filter { input, predicate } => {
                let below = Postponed::below(input, &urgent | &predicate.columns(), true, schema)?;
                Some(Postponed { rows: below.rows.filter(predicate.clone()), ..below })
            }
            Rel::Project { input, columns } => {
                let is_urgent = |(id, value): &&(ColumnId, Scalar)| urgent.contains(id) || value.can_fail();
                let read = columns.iter().filter(is_urgent).flat_map(|(_, value)| value.columns()).collect();
                let mut below = Postponed::below(input, read, filtered, schema)?;
                let waiting =
                    below.counts.iter().copied().chain(below.columns.iter().map(|(id, _)| *id)).collect();
                let made = columns.iter().filter(|(id, value)| value.as_column() != Some(*id)).cloned();
                let (now, later): (Vec<_>, Vec<_>) = made.partition(|(id, value)| {
                    let waits = divides(value) && !urgent.contains(id) && !(filtered && value.can_fail());
                    !waits && value.columns().is_disjoint(&waiting)
                });
                below.columns.extend(later);
                Some(Postponed { rows: below.rows.extend(now), ..below })
            }
            Rel::Join { kind, left, right, on } if adds_one_row(rel) => {
                let below = Postponed::below(left, urgent, filtered, schema)?;
                Some(Postponed {
                    rows: below.rows.join(kind.clone(), (**right).clone(), on.clone()),
                    ..below
                })
            }
            _ => None,
        }
    }

    /// The rows with all that is `wanted` of them, and the page that is still to be taken of those.
    pub fn page<'k>(&self, search: &mut Search<'_>, wanted: Wanted, mut page: Page<'k>) -> (Table, Page<'k>) {
        search.lowering.late_counts.page_rows = page.limit.unwrap_or(0) as usize;
        let read = self.columns.iter().flat_map(|(_, value)| value.columns()).chain(wanted.columns);
        let columns = read.chain(self.keys.iter().copied()).collect();
        let mut table =
            search.rows(&self.rows, Wanted { columns, late_counts: self.counts.clone(), ..wanted });
        let (c, left) = (&mut search.lowering.circuit, std::mem::take(&mut search.lowering.late_counts.left));
        let are_many =
            table.shape.rows() >= LEAST_GROUPS_TO_DIVIDE || search.lowering.options.prefers_projections;
        if !left.is_empty()
            || self.far.is_some()
            || are_many && self.columns.iter().any(|(_, value)| divides(value))
        {
            // A group that is off the page still raises its errors. Only the gates that find those are kept.
            for (_, value) in self.columns.iter().filter(|(_, value)| value.can_fail()) {
                table.evaluate(c, &mut search.lowering.faults, value);
            }
            let ascending = |&column| SortKey { column, descending: false, nulls_first: false };
            let by_keys = ColumnSet::from_iter(self.keys.iter().copied());
            let keys = Vec::from_iter(page.keys.iter().copied().chain(by_keys.iter().map(ascending)));
            let picked = first_rows(c, &table, Page { keys: &keys, ..page });
            table = picked.map_wires(Shape::single(picked.shape.rows()), |wire| c.gather(picked.shape, wire));
            page.offset = 0;
        }
        for (id, count) in left {
            table.columns.insert(id, count.of_groups(c, &table));
        }
        self.far.iter().for_each(|far| far.add_to(search, &mut table));
        let lowering = &mut search.lowering;
        for (id, scalar) in &self.columns {
            table.columns.insert(*id, table.evaluate(&mut lowering.circuit, &mut lowering.faults, scalar));
        }
        (table, page)
    }
}

/// Whether a value has a quotient or a mean in it.
fn divides(value: &Scalar) -> bool {
    matches!(
        value,
        Scalar::Arithmetic(Arithmetic::Divide, ..) | Scalar::Call(Function::Numeric(_) | Function::Mean, _)
    ) || value.children().into_iter().any(divides)
}

impl Lowering<'_> {
    /// Takes over those of the `counts` that cost less once the page is known, and returns a column to stand for each. They
    /// count the `segments` of `table` by its `keys`.
    pub fn postpone(
        &mut self,
        table: &Table,
        segments: Segments,
        keys: &[ColumnId],
        counts: &mut Vec<KeyCount>,
    ) -> Vec<(ColumnId, Value)> {
        let (c, LateCounts { allowed, page_rows, left }) = (&mut self.circuit, &mut self.late_counts);
        let values = Vec::from_iter(keys.iter().map(|key| table.columns[key].clone()));
        let terms =
            table.columns.iter().filter(|(id, _)| !keys.contains(id)).flat_map(|(_, value)| value.wires());
        let is_clustered =
            terms.filter(|wire| wire.as_constant().is_none()).count() > MAX_PLANES_SIDE_BY_SIDE;
        let in_index =
            trefoil_operators::gates_to_count_keys_in_index(c, &values, segments.first, table.valid);
        let pays = |groups: usize| {
            let unindexed = if is_clustered { GATES_IN_CLUSTERS } else { Segments::gates_for_kinds(groups)? };
            let [now, later] = [
                in_index.map_or(unindexed, |gates| gates.min(unindexed)),
                *page_rows * (bits_for(groups as u128) + GATES_TO_COUNT),
            ]
            .map(|gates| (gates * table.shape.rows()) as u64);
            Some(self.options.prefers_projections || c.costs.weigh(later, ROUNDS_TO_COUNT) < now)
        };
        if Grouping::size_of(&values).and_then(pays) != Some(true) {
            return Vec::new();
        }
        let postpone = |count: KeyCount| {
            let flag = table.columns[&count.flag].is_true(c);
            let keys = keys.iter().copied().zip(values.iter().cloned()).collect();
            left.insert(count.id, LateCount { segments, counted: c.and(table.valid, flag), keys });
            (count.id, Value::constant(&Constant::Null, Type::Integer))
        };
        counts.extract_if(.., |count| allowed.contains(&count.id)).map(postpone).collect()
    }
}

impl LateCount {
    /// The wires that the count will be made from.
    pub fn wires(&self) -> impl Iterator<Item = Wire> {
        let keys = self.keys.values().flat_map(|key| key.without_derived_columns().wires());
        keys.chain([self.segments.first, self.counted])
    }

    /// The count of each row of `groups`, which have one chunk.
    fn of_groups(&self, c: &mut Circuit, groups: &Table) -> Value {
        let (shape, mut counts) = (self.segments.shape, Vec::new());
        for group in 0..groups.shape.len {
            let mut rows = self.counted;
            for (id, own) in &self.keys {
                let key = groups.columns[id].map_wires(|wire| c.slice(wire, group, 1)).in_every_row(c, shape);
                let is_same = own.compare(c, Comparison::NotDistinct, &key).is_true(c);
                rows = c.and(rows, is_same);
            }
            counts.push(self.segments.count_with(c, rows));
        }
        let bit = |place: usize| c.concat(1, &Vec::from_iter(counts.iter().map(|count| (count[place], 1))));
        Value::exact(Type::Integer, Number::unsigned(&Vec::from_iter((0..counts[0].len()).map(bit))))
    }
}
