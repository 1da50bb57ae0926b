//! The job that counts how many patients of a new opt-out list its hospital had rows of.
//!
//! Entries are matched with rows as in a rewrite: by table, and by the patient as that table's column compares it.

use trefoil_bits::bits_for;
use trefoil_circuits::reduce::count_rows;
use trefoil_circuits::sort::{Rows, sort};
use trefoil_circuits::word;
use trefoil_gates::rows::Shuffles;
use trefoil_gates::{Circuit, Graph, Route, Shape, Wire};
use trefoil_schema::{Column, Extent, List, Schema, WITHDRAWN_PATIENTS};

use super::erasing::end_to_end;
use super::keys::{Target, comparable};
use super::matching::{differs_from, is_followed_by_each};
use super::{list_planes, select};
use crate::convert::Source;
use crate::convert::value::recode;

/// The bits of each count. A list has fewer than 2^32 entries.
pub const COUNT_BITS: usize = 32;

/// One hospital's batches. The graph reads all datasets of the `list`, and then those of the `earlier` batches.
pub struct ListCount<'a> {
    /// The schema under which the list is matched. It is no older than any batch's.
    pub schema: &'a Schema,
    /// The new opt-out list.
    pub list: Source<'a>,
    /// The batches of rows, and the opt-out lists in force. Those of one schema should refer to one copy of it.
    pub earlier: Vec<Source<'a>>,
}

/// Some rows, with three words each: whether it is a stored row, whether it is an earlier entry, and its key.
type Keys = (Extent, Vec<Wire>);

impl ListCount<'_> {
    /// It has one output of one row, whose planes are three numbers of [`COUNT_BITS`], with the lowest bit first. They
    /// count the list's distinct patients; those of them whom a row names, and no earlier list; and those whom an earlier
    /// list names.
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
            Vec::from_iter(targets.iter().map(|it| (extent, self.of_entries(c, it, &entries, false))));
        keys.extend(self.earlier_keys(c, &targets));
        let (all, planes) = end_to_end(c, &keys);
        let is_either = c.xor(planes[0], planes[1]);
        let found = is_followed_by_each(c, all, is_either, vec![planes[1]], &[], &planes[2..]);
        let [is_earlier, is_known] = [found[0], found[1]].map(|found| {
            let of_target = |number: usize| {
                let rows = Route::rows_of(0, all, number * extent.rows..(number + 1) * extent.rows);
                c.route(&Route::packed(vec![all], rows, shape), &[found])
            };
            let in_each = Vec::from_iter((0..targets.len()).map(of_target));
            word::any(c, &in_each)
        });
        let flags = [entries[0], c.xor(is_known, is_earlier), is_earlier];
        let counts =
            flags.into_iter().flat_map(|flag| word::resize(&count_rows(c, shape, &[flag]), COUNT_BITS));
        let counts = Vec::from_iter(counts);
        circuit.finish(&[(Shape::single(1), counts)])
    }

    /// The number of the table from 1, and the patient. It is zero where there is no patient, and no flag is set there.
    fn key(&self, table: usize, code: &[Wire]) -> Vec<Wire> {
        let number = word::constant(table as u128 + 1, bits_for(self.schema.tables.len() as u128));
        [&number[..], code].concat()
    }

    fn of_entries(&self, c: &mut Circuit, target: &Target, planes: &[Wire], are_earlier: bool) -> Vec<Wire> {
        let (is_entry, codes) = target.entries(c, self.schema, planes);
        let key = [vec![Wire::ZERO, Wire::constant(are_earlier)], self.key(target.table, &codes[0])];
        word::mask(c, is_entry, &key.concat())
    }

    /// The batches of each schema are laid end to end before any gate, so the plan has only routes for each batch.
    fn earlier_keys(&self, c: &mut Circuit, targets: &[Target]) -> Vec<Keys> {
        let (mut by_schema, mut dataset) = (Vec::<Alike>::new(), self.list.sizes.table_groups.len());
        for &Source { schema, sizes } in &self.earlier {
            let place =
                by_schema.iter().position(|it| std::ptr::eq(it.schema, schema)).unwrap_or(by_schema.len());
            by_schema.extend((place == by_schema.len()).then(|| Alike { schema, batches: Vec::new() }));
            by_schema[place].batches.push((dataset, &sizes.table_groups));
            dataset += sizes.table_groups.len();
        }
        let mut keys = Vec::new();
        for alike in by_schema {
            keys.extend(
                (0..alike.schema.table_groups.len()).filter_map(|it| self.of_rows(c, &alike, it, targets)),
            );
            let Some((list, place)) = list_of_patients(alike.schema) else { continue };
            let planes = Vec::from_iter(0..list_planes(alike.schema, &list));
            let Some((extent, entries)) = alike.read(c, place, &planes) else { continue };
            for target in Target::all(&list, alike.schema, self.schema) {
                keys.push((extent, self.of_entries(c, &target, &entries, true)));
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
        let (extent, wires) = alike.read(c, group, &planes)?;
        let wire = |plane: usize| wires[planes.binary_search(&plane).expect("it was read")];
        let mut keys = Vec::new();
        for (target, tag, field, stored) in reached {
            let table = &self.schema.tables[target.table];
            let code = Vec::from_iter(field.value.clone().map(wire));
            let code = recode(c, &code, stored, &table.columns[target.columns[0].number]);
            let code = comparable(c, &code, &target.columns[0].of(table));
            let has_patient = c.and(wire(tag), !field.null.map_or(Wire::ZERO, wire));
            keys.push((has_patient, [vec![Wire::ONE, Wire::ZERO], self.key(target.table, &code)].concat()));
        }
        Some((extent, select(c, &keys)))
    }
}

/// The batches of one schema, each with the number of its first dataset and the extents of all.
struct Alike<'a> {
    schema: &'a Schema,
    batches: Vec<(usize, &'a [Extent])>,
}

impl Alike<'_> {
    /// These `planes` of the dataset at this `place` in each batch, end to end. `None` if that is nothing.
    fn read(&self, c: &mut Circuit, place: usize, planes: &[usize]) -> Option<(Extent, Vec<Wire>)> {
        let filled = self.batches.iter().filter_map(|&(first, extents)| {
            let extent = *extents.get(place).filter(|extent| extent.rows > 0 && !planes.is_empty())?;
            let shape = Shape::new(extent.chunks, extent.len);
            Some((extent, Vec::from_iter(planes.iter().map(|&plane| c.stored(first + place, plane, shape)))))
        });
        let pieces = Vec::from_iter(filled);
        let (first, rows) = (pieces.first()?.0, pieces.iter().map(|(extent, _)| extent.rows).sum());
        let (Shape { chunks, len }, wires) = end_to_end(c, &pieces);
        Some((Extent { rows, chunks, len, ..first }, wires))
    }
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
