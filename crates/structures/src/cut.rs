//! Cutting a [`Set`] out of a timeline, or out of a larger set. A merge stores the result, and a query works on it.
//!
//! The rows keep their order, and are followed by padding up to a bound that batches have declared. So the result is the
//! timeline of those rows alone. Nothing shows which rows were kept, or how many.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_circuits::compaction_network::compact_in_strips;
use trefoil_circuits::compare::{equal_constant, in_range, less_than_constant};
use trefoil_circuits::reduce::{any_row, count_rows};
use trefoil_circuits::scan::{Direction, any_so_far};
use trefoil_circuits::sort::compact;
use trefoil_circuits::word;
use trefoil_gates::rows::Shuffles;
use trefoil_gates::{Circuit, Mark, Shape, Wire};
use trefoil_schema::{
    Cells, Datum, DerivedColumn, Encoding, Field, Layout, Schema, SizedSet, Sizes, TableLayout, Years,
};

use crate::derived::Rows;
use crate::{Way, shape_of};

/// About what a wire takes to move to a working set, in gates a row.
const GATES_TO_MOVE: u32 = 8;

/// Some planes of a timeline or of a set, by the numbers that they have in the timeline.
#[derive(Clone, Debug)]
pub struct SetPlanes {
    pub shape: Shape,
    pub planes: BTreeMap<usize, Wire>,
}

impl SetPlanes {
    /// The planes of a snapshot's dataset, which is a timeline or a stored set.
    pub fn stored(c: &mut Circuit, schema: &Schema, sizes: &Sizes, dataset: usize) -> SetPlanes {
        let set = sizes.structures.iter().find(|structure| structure.dataset == dataset);
        let layout = &schema.table_groups[set.map_or(dataset, |set| set.table_group())].layout;
        let shape = shape_of(set.map_or_else(|| sizes.table_groups[dataset], |set| set.datasets(sizes)[0].1));
        let numbers = set.map_or_else(|| (0..layout.planes).collect(), |set| set.planes.clone());
        let stored =
            numbers.into_iter().enumerate().map(|(place, plane)| (plane, c.stored(dataset, place, shape)));
        let absent = layout.tables.iter().map(|member| (member.tag, Wire::ZERO));
        SetPlanes { shape, planes: absent.chain(stored).collect() }
    }

    /// Cuts a set that this one covers, for some `readers` that were built on `stand_ins` for its planes. Gives what is to be
    /// [substituted](Circuit::substituted) in them, or `None` if this set lacks a plane that it is made from.
    ///
    /// What the readers make of each row's own columns may be made before the cut, if fewer wires then move.
    pub fn cut(
        &self,
        c: &mut Circuit,
        schema: &Schema,
        to: &SizedSet,
        (readers, stand_ins): (&[Wire], &BTreeMap<usize, Wire>),
    ) -> Option<BTreeMap<Wire, Wire>> {
        let recipe_for = |planes: &BTreeSet<usize>| Recipe::new(schema, to, planes, Derived::MovedWhereTrue);
        let all = BTreeSet::from_iter(stand_ins.keys().copied());
        let free = self.free_planes(schema, to, &all);
        let here = BTreeMap::from_iter(free.iter().map(|plane| (stand_ins[plane], self.planes[plane])));
        let read = c.last_functions_of(readers, &here.keys().copied().collect());
        let made = c.row_by_row(&read, &here).into_iter().collect::<Option<Vec<_>>>()?;
        let waist = c.waist(&made, GATES_TO_MOVE, |_, _| None).moved;

        let (whole, rest) = (recipe_for(&all), recipe_for(&(&all - &free)));
        let gates = c.cost_since(Mark::default(), &waist).gates / self.shape.rows() as u64;
        let saved = whole.moved.len().saturating_sub(rest.moved.len() + waist.len());
        let pays = saved as u64 * u64::from(GATES_TO_MOVE) > gates;
        let (recipe, waist, read) = if pays { (rest, waist, read) } else { (whole, Vec::new(), Vec::new()) };

        // The padding has zeros in all planes and in all that moves, so the two must agree.
        let zeros = self.planes.values().map(|&plane| (plane, Wire::ZERO)).collect();
        let of_padding = c.row_by_row(&waist, &zeros).into_iter().collect::<Option<Vec<_>>>()?;
        let (moving, mut arrived) = (word::xor(c, &waist, &of_padding), Vec::new());
        let set = self.cut_by(c, schema, to, recipe, |c, keep, _, planes, shape| {
            let wires = [planes, &moving].concat();
            let mut wires = match c.shuffles {
                Shuffles::Never => compact_in_strips(c, self.shape, keep, &wires, shape),
                _ => compact(c, self.shape, keep, &wires, shape).wires,
            };
            arrived = word::xor(c, &wires.split_off(planes.len()), &of_padding);
            Some(wires)
        })?;
        let there = c.row_by_row(&made[..read.len()], &waist.into_iter().zip(arrived).collect());
        let planes = set.planes.into_iter().map(|(plane, wire)| Some((stand_ins[&plane], wire)));
        planes.chain(read.into_iter().zip(there).map(|(read, there)| Some((read, there?)))).collect()
    }

    /// Those of the `wanted` planes of a set that each row has here too, and that need not move for any of the others.
    fn free_planes(&self, schema: &Schema, to: &SizedSet, wanted: &BTreeSet<usize>) -> BTreeSet<usize> {
        let layout = &schema.table_groups[to.table_group].layout;
        let derived = BTreeMap::from_iter(layout.derived_planes().map(|(column, plane)| (plane, column)));
        let is_of_its_row = |plane: &usize| {
            let is_own = |column: &DerivedColumn| {
                column.step().is_some() || matches!(column, DerivedColumn::MonthAndDay { .. })
            };
            let is_absent = |it: &TableLayout| it.tag == *plane && !to.set.0.contains_key(&it.table);
            (*plane < layout.batch_planes || derived.get(plane).is_some_and(is_own))
                && self.planes.contains_key(plane)
                && !layout.tables.iter().any(is_absent)
        };
        let (mut free, others): (BTreeSet<_>, BTreeSet<_>) = wanted.iter().copied().partition(is_of_its_row);
        let moved = Recipe::new(schema, to, &others, Derived::MovedWhereTrue).moved;
        free.retain(|plane| {
            let digit = derived.get(plane).and_then(|column| column.step()).map(|(digit, _)| digit);
            digit.into_iter().flatten().chain([*plane]).all(|plane| !moved.contains(&plane))
        });
        free
    }

    /// The `wanted` planes of such a set for a merge, which derives all anew, and chooses how to `compact` the rows. That is given the numbers of
    /// the planes to move, and their wires. One more wire follows if the rows have keys.
    pub(crate) fn cut_to_store(
        &self,
        c: &mut Circuit,
        schema: &Schema,
        to: &SizedSet,
        wanted: &[usize],
        compact: impl FnOnce(&mut Circuit, Wire, &BTreeSet<usize>, &[Wire], Shape) -> Option<Vec<Wire>>,
    ) -> Option<SetPlanes> {
        let recipe = Recipe::new(schema, to, &wanted.iter().copied().collect(), Derived::Anew);
        self.cut_by(c, schema, to, recipe, compact)
    }

    /// The way to the rows of a set that this one covers, by switches that the query sets.
    pub fn way_to(&self, c: &mut Circuit, schema: &Schema, to: &SizedSet) -> Way {
        let marked = self.has_rows_of(c, schema, to);
        Way::by_new_switches(c, [self.shape, shape_of(to.extent)], marked)
    }

    /// Set in the rows that belong to a set.
    pub(crate) fn has_rows_of(&self, c: &mut Circuit, schema: &Schema, to: &SizedSet) -> Wire {
        let kept = to
            .set
            .0
            .iter()
            .map(|(&table, cells)| is_in(c, schema, table, cells, &|plane| self.planes[&plane]));
        let kept = Vec::from_iter(kept);
        c.xor_all(&kept)
    }

    /// The same planes, which wait until `other` is made.
    pub(crate) fn after(&self, c: &mut Circuit, other: Wire) -> SetPlanes {
        let start = c.end_of(other, self.shape);
        let planes = self.planes.iter().map(|(&plane, &wire)| (plane, c.after(wire, start))).collect();
        SetPlanes { shape: self.shape, planes }
    }

    fn cut_by(
        &self,
        c: &mut Circuit,
        schema: &Schema,
        to: &SizedSet,
        Recipe { wanted, moved, derived }: Recipe,
        compact: impl FnOnce(&mut Circuit, Wire, &BTreeSet<usize>, &[Wire], Shape) -> Option<Vec<Wire>>,
    ) -> Option<SetPlanes> {
        let (layout, shape) = (&schema.table_groups[to.table_group].layout, shape_of(to.extent));
        let keep = self.has_rows_of(c, schema, to);
        let mut wires =
            moved.iter().map(|plane| self.planes.get(plane).copied()).collect::<Option<Vec<_>>>()?;
        // A row begins its key unless an earlier one of that key is kept. So does padding, which moves as zeros.
        let first_of_key = layout.first_of_key.map(|plane| self.planes[&plane]);
        wires.extend(
            first_of_key.map(|first| any_so_far(c, self.shape, Direction::Forward, first, keep).before[0]),
        );
        let wires = compact(c, keep, &moved, &wires, shape)?;

        let mut planes = vec![Wire::ZERO; layout.overflow_plane() + 1];
        for (plane, wire) in moved.into_iter().chain(layout.first_of_key).zip(wires) {
            planes[plane] = wire.inverted_if(Some(plane) == layout.first_of_key);
        }
        let mut rows = Rows { c, layout, shape, planes: &mut planes };
        rows.cut_keys_into_days();
        derived.into_iter().for_each(|(derived, plane)| rows.derive(derived, plane));
        if wanted.contains(&layout.overflow_plane()) {
            planes[layout.overflow_plane()] = self.overflow(c, layout, to, keep);
        }
        Some(SetPlanes { shape, planes: wanted.iter().map(|&plane| (plane, planes[plane])).collect() })
    }

    /// The [overflow plane](Layout::overflow_plane) of a set that is to `keep` these rows. A set that is cut from one
    /// which has lost rows may lack them too.
    fn overflow(&self, c: &mut Circuit, layout: &Layout, to: &SizedSet, keep: Wire) -> Wire {
        let count = count_rows(c, self.shape, &[keep]);
        let mut has_overflowed = !less_than_constant(c, &count, to.extent.rows as u128 + 1);
        if let Some(&earlier) = self.planes.get(&layout.overflow_plane()) {
            let in_chunks = c.slice(earlier, 0, 1);
            let earlier = any_row(c, self.shape.with_len(1), &[in_chunks]);
            has_overflowed = c.or(has_overflowed, earlier);
        }
        let in_chunks = c.replicate(has_overflowed, shape_of(to.extent).with_len(1));
        c.spread(in_chunks, to.extent.len)
    }
}

/// How the wanted planes of a set come about. Those that are neither moved nor derived are zero.
struct Recipe {
    wanted: BTreeSet<usize>,
    moved: BTreeSet<usize>,
    derived: Vec<(DerivedColumn, usize)>,
}

/// Where a set's derived columns come from.
#[derive(PartialEq)]
enum Derived {
    /// Those that stay true in the set move with its rows.
    MovedWhereTrue,
    Anew,
}

impl Recipe {
    fn new(schema: &Schema, to: &SizedSet, wanted: &BTreeSet<usize>, how: Derived) -> Recipe {
        let (layout, set) = (&schema.table_groups[to.table_group].layout, &to.set);
        let may_move = how == Derived::MovedWhereTrue;
        let mut moved = BTreeSet::from_iter(wanted.range(..layout.batch_planes).copied());
        let date = || layout.order.iter().flat_map(Field::sort_planes);
        if layout.first_of_order.is_some_and(|plane| wanted.contains(&plane)) {
            moved.extend(date());
        }
        let mut derived = Vec::new();
        for (column, plane) in layout.derived_planes().filter(|(_, plane)| wanted.contains(plane)) {
            match column {
                // What follows from one table alone stays true if all its rows are kept.
                DerivedColumn::Record { table, .. } | DerivedColumn::HasRow { table }
                    if may_move && set.0.get(&table).is_some_and(Cells::is_all) =>
                {
                    moved.insert(plane);
                    continue;
                }
                DerivedColumn::Record { table, column, .. } => {
                    let member = layout.member(table);
                    moved.extend(member.columns[column].sort_planes().chain([member.tag]));
                }
                DerivedColumn::HasRow { table } => moved.extend([layout.member(table).tag]),
                DerivedColumn::MonthAndDay { .. } if may_move => {
                    moved.insert(plane);
                    continue;
                }
                DerivedColumn::MonthAndDay { .. } => {
                    moved.extend(layout.order.iter().flat_map(Field::planes))
                }
                DerivedColumn::Product { .. } | DerivedColumn::AtLeast { .. } => {
                    moved.extend(column.step().into_iter().flat_map(|(digit, _)| digit));
                }
                DerivedColumn::LastOfKey => {}
                DerivedColumn::LastOfOrder | DerivedColumn::FirstOfSpan { .. } => moved.extend(date()),
                DerivedColumn::FirstOfYear => {
                    moved.extend(layout.order.iter().flat_map(|it| it.planes().skip(it.value.len())));
                }
            }
            derived.push((column, plane));
        }
        for absent in layout.tables.iter().filter(|member| !set.0.contains_key(&member.table)) {
            moved.remove(&absent.tag);
        }
        if !may_move && set.0.keys().all(|&table| schema.tables[table].order_column.is_none()) {
            layout.order.iter().flat_map(Field::planes).for_each(|plane| _ = moved.remove(&plane));
        }
        Recipe { wanted: wanted.clone(), moved, derived }
    }
}

/// Set in the rows of `table` that lie in these cells. It reads the planes of the partitions only as far as they matter.
pub fn is_in(
    c: &mut Circuit,
    schema: &Schema,
    table: usize,
    cells: &Cells,
    plane: &dyn Fn(usize) -> Wire,
) -> Wire {
    let (layout, table) = (schema.table_layout(table), &schema.tables[table]);
    let (listed, date) =
        (table.partitioning.listed, table.partitioning.date.map(|date| &layout.columns[date]));
    let (values, mut terms) = (table.partition_values(), Vec::new());
    for years in BTreeSet::from_iter(cells.0.iter().copied().filter(|&years| years != Years::NONE)) {
        let own = Vec::from_iter(values.iter().zip(&cells.0).filter(|it| *it.1 == years).map(|it| it.0));
        let has_value = listed.filter(|_| own.len() < values.len()).map_or(Wire::ONE, |number| {
            let (column, field) = (&table.columns[number], &layout.columns[number]);
            let bits = Vec::from_iter(field.sort_planes().map(plane));
            let code = |value: &Datum| match (value, &column.encoding) {
                (Datum::Text(text), Encoding::Dictionary(strings)) => {
                    strings.partition_point(|it| it < text) as u128
                }
                (_, Encoding::Offset { min, .. }) if let Some(ordinal) = column.ty.ordinal(value) => {
                    ordinal.abs_diff(*min)
                }
                _ => 1 << field.value.len(),
            };
            let matches = Vec::from_iter(own.iter().map(|value| equal_constant(c, &bits, code(value))));
            c.xor_all(&matches)
        });
        terms.push((has_value, date.map_or(Wire::ONE, |field| is_in_years(c, field, years, plane))));
    }
    let is_in_cells = c.dot(&terms);
    c.and(plane(layout.tag), is_in_cells)
}

fn is_in_years(c: &mut Circuit, date: &Field, years: Years, plane: &dyn Fn(usize) -> Wire) -> Wire {
    if years == Years::ALL {
        return Wire::ONE;
    }
    let stored = date.year.as_ref().expect("a partition's date has its year");
    let is_within = match years.and(Years { first: stored.first, last: stored.last }) {
        Years::NONE => Wire::ZERO,
        Years { first, last } => {
            let [low, high] = [first, last].map(|year| year.abs_diff(stored.first).into());
            in_range(c, &Vec::from_iter(stored.planes.clone().map(plane)), low, high)
        }
    };
    c.mux(date.null.map_or(Wire::ZERO, plane), Wire::constant(years.first == i32::MIN), is_within)
}
