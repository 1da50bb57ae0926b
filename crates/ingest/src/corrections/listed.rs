//! The job that counts how many patients of a new opt-out list its hospital had rows of.
//!
//! Entries are matched with rows as in a rewrite: by table, and by the patient as that table's column compares it.

use trefoil_bits::bits_for;
use trefoil_circuits::reduce::{any_row, count_rows};
use trefoil_circuits::scan::{Direction, latest};
use trefoil_circuits::sort::{Rows, sort, sort_stably, unsort};
use trefoil_circuits::word;
use trefoil_gates::rows::Shuffles;
use trefoil_gates::{Circuit, Graph, Route, Shape, Wire};
use trefoil_schema::{Column, Extent, List, Schema, WITHDRAWN_PATIENTS};

use super::erasing::end_to_end;
use super::keys::{Target, comparable};
use super::matching::differs_from;
use super::{list_planes, select};
use crate::convert::Source;
use crate::convert::value::recode;

/// The bits of each count. A list has fewer than 2^32 entries.
pub const COUNT_BITS: usize = 32;

/// A count tells so many of its hospital's latest lists apart. That is a month of nightly lists and refreshes.
pub const RECENT_LISTS: usize = 64;

/// Those of one patient are sorted by their *rank*. The new list's entry has 0, and the recent lists follow the older ones.
const RANK_BITS: usize = 7;
const OLDER_LIST: usize = 1;
const ROW: usize = OLDER_LIST + RECENT_LISTS + 1;

/// One hospital's batches. The graph reads all datasets of the `list`, and then those of the `earlier` batches.
pub struct ListCount<'a> {
    /// The schema under which the list is matched. It is no older than any batch's.
    pub schema: &'a Schema,
    /// The new opt-out list.
    pub list: Source<'a>,
    /// The batches of rows, and the opt-out lists in force. Those of one schema should refer to one copy of it.
    pub earlier: Vec<Source<'a>>,
    /// For each of the [`RECENT_LISTS`], oldest first, its place among the `earlier` batches if it is in force.
    pub recent: Vec<Option<usize>>,
}

/// Some rows, each with its rank and its key.
type Keys = (Extent, Vec<Wire>);

impl ListCount<'_> {
    /// It has one output of one row, whose planes are three numbers of [`COUNT_BITS`], with the lowest bit first. They
    /// count the list's distinct patients; those of them whom a row names, and no earlier list; and those whom an earlier
    /// list names. A flag follows for the older lists together, and one for each of the [`RECENT_LISTS`]. It is set if that is
    /// the first list to name some patient of the new one.
    pub fn graph(&self, shuffles: Shuffles) -> Graph {
        let mut circuit = Circuit::new();
        circuit.shuffles = shuffles;
        let (c, (list, place)) =
            (&mut circuit, list_of_patients(self.list.schema).expect("it is such a list"));
        let (extent, targets) =
            (self.list.sizes.table_groups[place], Target::all(&list, self.list.schema, self.schema));
        let shape = Shape::new(extent.chunks, extent.len);
        let stored = (0..list_planes(self.list.schema, &list)).map(|plane| c.stored(place, plane, shape));
        let entries = Vec::from_iter(stored);
        let entries = distinct(c, shape, &entries, &list.columns(self.list.schema)[0]);

        let mut keys =
            Vec::from_iter(targets.iter().map(|it| (extent, self.of_entries(c, it, &entries, &[]))));
        keys.extend(self.earlier_keys(c, &targets));
        let (all, planes) = end_to_end(c, &keys);
        let found = first_ranks(c, all, planes);
        let of_target = |number: usize| {
            let rows = Route::rows_of(0, all, number * extent.rows..(number + 1) * extent.rows);
            let back = Route::packed(vec![all], rows, shape);
            let rank = Vec::from_iter(found.iter().map(|&bit| c.route(&back, &[bit])));
            word::one_hot(c, Wire::ONE, &rank, ROW + 1)
        };
        let in_each = Vec::from_iter((0..targets.len()).map(of_target));
        let has_rank = |rank: usize| word::any(c, &Vec::from_iter(in_each.iter().map(|flags| flags[rank])));
        let mut lists = Vec::from_iter((OLDER_LIST..=ROW).map(has_rank));
        let (has_row, is_earlier) = (lists.pop().expect("rows have a rank"), word::any(c, &lists));
        let flags = [entries[0], c.and(has_row, !is_earlier), is_earlier];
        let counts =
            flags.into_iter().flat_map(|flag| word::resize(&count_rows(c, shape, &[flag]), COUNT_BITS));
        let mut counts = Vec::from_iter(counts);
        counts.extend(lists.into_iter().map(|flag| any_row(c, shape, &[flag])));
        circuit.finish(&[(Shape::single(1), counts)])
    }

    /// The number of the table from 1, and the patient. It is zero where there is no patient, and no flag is set there.
    fn key(&self, table: usize, code: &[Wire]) -> Vec<Wire> {
        let number = word::constant(table as u128 + 1, bits_for(self.schema.tables.len() as u128));
        [&number[..], code].concat()
    }

    fn of_entries(&self, c: &mut Circuit, target: &Target, planes: &[Wire], rank: &[Wire]) -> Vec<Wire> {
        let (is_entry, codes) = target.entries(c, self.schema, planes);
        let key = [word::resize(rank, RANK_BITS), self.key(target.table, &codes[0])];
        word::mask(c, is_entry, &key.concat())
    }

    /// The batches of each schema are laid end to end before any gate, so the plan has only routes for each batch.
    fn earlier_keys(&self, c: &mut Circuit, targets: &[Target]) -> Vec<Keys> {
        let (mut by_schema, mut dataset) = (Vec::<Alike>::new(), self.list.sizes.table_groups.len());
        for (number, &Source { schema, sizes }) in self.earlier.iter().enumerate() {
            let place =
                by_schema.iter().position(|it| std::ptr::eq(it.schema, schema)).unwrap_or(by_schema.len());
            by_schema.extend((place == by_schema.len()).then(|| Alike { schema, batches: Vec::new() }));
            let recent = self.recent.iter().position(|&it| it == Some(number));
            let rank = OLDER_LIST + recent.map_or(0, |at| at + 1);
            by_schema[place].batches.push((dataset, &sizes.table_groups, rank));
            dataset += sizes.table_groups.len();
        }
        let mut keys = Vec::new();
        for alike in by_schema {
            keys.extend(
                (0..alike.schema.table_groups.len()).filter_map(|it| self.of_rows(c, &alike, it, targets)),
            );
            let Some((list, place)) = list_of_patients(alike.schema) else { continue };
            let planes = Vec::from_iter(0..list_planes(alike.schema, &list));
            let Some((extent, entries)) = alike.read(c, place, &planes, RANK_BITS) else { continue };
            let (entries, rank) = entries.split_at(planes.len());
            for target in Target::all(&list, alike.schema, self.schema) {
                keys.push((extent, self.of_entries(c, &target, entries, rank)));
            }
        }
        keys
    }

    /// `None` if the table group with this number has no rows that the list can reach.
    fn of_rows(&self, c: &mut Circuit, alike: &Alike, group: usize, targets: &[Target]) -> Option<Keys> {
        let reached = alike.schema.table_groups[group].layout.tables.iter().filter_map(|member| {
            let table = &alike.schema.tables[member.table];
            let target = targets.iter().find(|it| self.schema.tables[it.table].name == table.name)?;
            let number =
                table.column_number(&target.columns[0].of(&self.schema.tables[target.table]).name)?;
            Some((target, member.tag, &member.columns[number], &table.columns[number]))
        });
        let reached = Vec::from_iter(reached);
        let planes =
            reached.iter().flat_map(|&(_, tag, field, _)| field.value.clone().chain(field.null).chain([tag]));
        let planes = Vec::from_iter(std::collections::BTreeSet::from_iter(planes));
        let (extent, wires) = alike.read(c, group, &planes, 0)?;
        let wire = |plane: usize| wires[planes.binary_search(&plane).expect("it was read")];
        let mut keys = Vec::new();
        for (target, tag, field, stored) in reached {
            let table = &self.schema.tables[target.table];
            let code = Vec::from_iter(field.value.clone().map(wire));
            let code = recode(c, &code, stored, &table.columns[target.columns[0].number]);
            let code = comparable(c, &code, &target.columns[0].of(table));
            let has_patient = c.and(wire(tag), !field.null.map_or(Wire::ZERO, wire));
            keys.push((
                has_patient,
                [word::constant(ROW as u128, RANK_BITS), self.key(target.table, &code)].concat(),
            ));
        }
        Some((extent, select(c, &keys)))
    }
}

/// The batches of one schema, each with the number of its first dataset, the extents of all, and its rank if it is a list.
struct Alike<'a> {
    schema: &'a Schema,
    batches: Vec<(usize, &'a [Extent], usize)>,
}

impl Alike<'_> {
    /// These `planes` of the dataset at this `place` in each batch, end to end. `None` if that is nothing.
    /// So many bits of the batch's rank follow, in the rows whose first plane is set.
    fn read(
        &self,
        c: &mut Circuit,
        place: usize,
        planes: &[usize],
        rank_bits: usize,
    ) -> Option<(Extent, Vec<Wire>)> {
        let filled = self.batches.iter().filter_map(|&(first, extents, rank)| {
            let extent = *extents.get(place).filter(|extent| extent.rows > 0 && !planes.is_empty())?;
            let shape = Shape::new(extent.chunks, extent.len);
            let mut wires = Vec::from_iter(planes.iter().map(|&plane| c.stored(first + place, plane, shape)));
            let tag = wires[0];
            wires.extend((0..rank_bits).map(|bit| if rank >> bit & 1 == 1 { tag } else { Wire::ZERO }));
            Some((extent, wires))
        });
        let pieces = Vec::from_iter(filled);
        let (first, rows) = (pieces.first()?.0, pieces.iter().map(|(extent, _)| extent.rows).sum());
        let (Shape { chunks, len }, wires) = end_to_end(c, &pieces);
        Some((Extent { rows, chunks, len, ..first }, wires))
    }
}

/// For each row, the lowest rank above 0 that has its key, or else 0. The `planes` are the rank and the key.
fn first_ranks(c: &mut Circuit, shape: Shape, planes: Vec<Wire>) -> Vec<Wire> {
    let (sorted, origins) = sort_stably(c, &Rows { shape, key: planes, payload: Vec::new() });
    let (rank, key) = sorted.key.split_at(RANK_BITS);
    let is_last = differs_from(c, shape, key, -1);
    let stop = word::any(c, &[rank, &[is_last]].concat());
    let first = latest(c, shape, Direction::Backward, stop, rank).through;
    unsort(c, shape, &origins, &first)
}

/// The schema's list of patients, with the place of its dataset in a batch.
fn list_of_patients(schema: &Schema) -> Option<(List, usize)> {
    schema
        .lists()
        .into_iter()
        .zip(schema.table_groups.len()..)
        .find(|(list, _)| list.name == WITHDRAWN_PATIENTS)
}

/// The `planes` of a list, in which each patient is an entry only once. The entries still come before the padding.
fn distinct(c: &mut Circuit, shape: Shape, planes: &[Wire], column: &Column) -> Vec<Wire> {
    let key = [comparable(c, &planes[1..], column), vec![!planes[0]]].concat();
    let Rows { key, payload, .. } = sort(c, &Rows { shape, key, payload: planes[1..].to_vec() });
    let is_entry = !key[key.len() - 1];
    // Before the first row come zeros, which would equal the key of an entry with the code 0.
    let is_first = differs_from(c, shape, &[&key[..key.len() - 1], &[is_entry]].concat(), 1);
    [vec![c.and(is_entry, is_first)], payload].concat()
}
