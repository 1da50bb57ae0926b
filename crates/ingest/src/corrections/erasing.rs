//! Rewriting raw batches without the patients who have withdrawn. Each keeps its schema, its sizes and its order.

use trefoil_bits::bits_for;
use trefoil_circuits::word;
use trefoil_gates::rows::Shuffles;
use trefoil_gates::{Circuit, Graph, Route, Shape, Wire};
use trefoil_schema::{Column, Extent, Schema, WITHDRAWN_PATIENTS};

use super::keys::{Target, comparable};
use super::matching::is_followed_by_tombstone;
use super::{Entries, Stamp, batch_schema, closed_up, select};
use crate::convert::Source;
use crate::convert::value::recode;
use crate::stored::Stored;

/// The job that takes the patients of `lists` out of `batches`: out of their rows, and out of their deletions. Each comes
/// with the number of its set, and a list applies only to the batches of its own set. The lists are of one version of the
/// schema, and `newest` is no older than any.
///
/// It reads the datasets of the batches and then those of the lists. It has an output for each dataset of
/// the batches that has rows.
pub fn erasure_graph(
    newest: &Schema,
    batches: &[(Source<'_>, usize)],
    lists: &[(Source<'_>, usize)],
    shuffles: Shuffles,
) -> Graph {
    let (mut circuit, mut datasets) = (Circuit::new(), 0..);
    circuit.shuffles = shuffles;
    let sets = batches.iter().chain(lists).map(|&(_, set)| set + 1).max().unwrap_or(1);
    let (c, patients) = (&mut circuit, Patients::new(newest, lists[0].0.schema, sets));
    let schemas = Vec::from_iter(batches.iter().map(|(batch, _)| batch_schema(batch.schema, batch.sizes)));
    let (mut tables, mut keys) = (Vec::new(), Vec::new());
    for (&(batch, set), schema) in batches.iter().zip(&schemas) {
        for ((group, &extent), dataset) in
            schema.table_groups.iter().zip(&batch.sizes.table_groups).zip(&mut datasets)
        {
            if extent.rows > 0 {
                let rows = Stored::new(c, dataset, &group.layout, extent);
                keys.push((
                    extent,
                    [vec![Wire::ZERO], patients.of_rows(c, set, batch.schema, schema, &rows)].concat(),
                ));
                tables.push(rows);
            }
        }
    }
    for &(list, set) in lists {
        for entries in Entries::all(list, Stamp { hospital: 0, turn: 0 }, datasets.start) {
            let planes = entries.planes(c);
            for (number, target) in patients.targets.iter().enumerate() {
                let (is_entry, codes) = target.entries(c, newest, &planes);
                let key = patients.key(c, set, number, &codes[0]);
                keys.push((entries.extent, [vec![is_entry], word::mask(c, is_entry, &key)].concat()));
            }
        }
        datasets.start += list.sizes.table_groups.len();
    }
    let named = are_named(c, &keys, tables.len());
    let erased = |(rows, is_named): (&Stored<'_>, Wire)| {
        let is_row = c.xor_all(&rows.tags());
        let stays = c.and(is_row, !is_named);
        match rows.layout.key {
            Some(_) => (rows.shape, closed_up(c, rows, stays, rows.shape)),
            None => (rows.shape, word::mask(c, stays, &rows.planes)),
        }
    };
    let outputs = Vec::from_iter(tables.iter().zip(named).map(erased));
    circuit.finish(&outputs)
}

/// The tables of the newest schema that the lists apply to.
struct Patients<'a> {
    newest: &'a Schema,
    targets: Vec<Target>,
    sets: usize,
}

impl<'a> Patients<'a> {
    fn new(newest: &'a Schema, of_lists: &Schema, sets: usize) -> Self {
        let list = of_lists.lists().into_iter().find(|list| list.name == WITHDRAWN_PATIENTS);
        Patients {
            newest,
            targets: Target::all(&list.expect("the schema has lists of patients"), of_lists, newest),
            sets,
        }
    }

    fn column(&self, target: usize) -> &'a Column {
        let Target { table, columns, .. } = &self.targets[target];
        &self.newest.tables[*table].columns[columns[0].number]
    }

    /// A number from 1 that stands for the set and the table, and the patient.
    fn key(&self, c: &mut Circuit, set: usize, target: usize, code: &[Wire]) -> Vec<Wire> {
        let tables = self.targets.len();
        let number =
            word::constant((set * tables + target + 1) as u128, bits_for((self.sets * tables) as u128));
        let Target { table, columns, .. } = &self.targets[target];
        [number, comparable(c, code, &columns[0].of(&self.newest.tables[*table]))].concat()
    }

    /// Zero in a row with no patient. `schema` is `plain`, perhaps with its lists.
    fn of_rows(
        &self,
        c: &mut Circuit,
        set: usize,
        plain: &Schema,
        schema: &Schema,
        rows: &Stored<'_>,
    ) -> Vec<Wire> {
        let mut keys = Vec::new();
        for member in &rows.layout.tables {
            let list = member.table.checked_sub(plain.tables.len());
            let named = &plain.tables[list.map_or(member.table, |list| plain.lists()[list].targets[0].0)];
            let is_named = |it: &Target| self.newest.tables[it.table].name == named.name;
            let Some(target) = self.targets.iter().position(is_named) else { continue };
            let table = &schema.tables[member.table];
            let Some(column) = table.column_number(&self.column(target).name) else { continue };
            let field = &member.columns[column];
            let is_null = field.null.map_or(Wire::ZERO, |plane| rows.planes[plane]);
            let code =
                recode(c, &rows.wires(field.value.clone()), &table.columns[column], self.column(target));
            let key = self.key(c, set, target, &code);
            keys.push((c.and(rows.planes[member.tag], !is_null), key));
        }
        select(c, &keys)
    }
}

/// The rows of all `keys`, in their order.
pub(super) fn end_to_end(c: &mut Circuit, keys: &[(Extent, Vec<Wire>)]) -> (Shape, Vec<Wire>) {
    let shapes = Vec::from_iter(keys.iter().map(|(extent, _)| Shape::new(extent.chunks, extent.len)));
    let rows: usize = keys.iter().map(|(extent, _)| extent.rows).sum();
    let all = Shape::new(rows.div_ceil(Extent::usual_len(rows)), Extent::usual_len(rows));
    let pieces =
        keys.iter().enumerate().flat_map(|(i, (extent, _))| Route::rows_of(i, shapes[i], 0..extent.rows));
    let (joined, width) =
        (Route::packed(shapes.clone(), pieces, all), keys.iter().map(|(_, key)| key.len()).max());
    let bit = |place| c.route(&joined, &Vec::from_iter(keys.iter().map(|(_, key)| word::bit(key, place))));
    (all, (0..width.unwrap_or(0)).map(bit).collect())
}

/// Sorts all `keys` together, each of which begins with whether it is an entry. For each of the first `tables`, says
/// which of its rows have an entry's key.
fn are_named(c: &mut Circuit, keys: &[(Extent, Vec<Wire>)], tables: usize) -> Vec<Wire> {
    let (all, key) = end_to_end(c, keys);
    let (are_named, mut start) = (is_followed_by_tombstone(c, all, key[0], &[], &key[1..]), 0);
    let of_table = |table: usize| {
        let extent = keys[table].0;
        let rows = start..start + extent.rows;
        start = rows.end;
        c.route(
            &Route::packed(vec![all], Route::rows_of(0, all, rows), Shape::new(extent.chunks, extent.len)),
            &[are_named],
        )
    };
    (0..tables).map(of_table).collect()
}
