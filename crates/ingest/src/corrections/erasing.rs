//! Rewriting raw batches without the patients who have withdrawn. Each keeps its schema, its sizes and its order.

mod closing;
mod deletions;

use std::collections::{BTreeMap, BTreeSet};

use trefoil_bits::bits_for;
use trefoil_circuits::word;
use trefoil_gates::rows::Shuffles;
use trefoil_gates::{Circuit, Graph, Route, Shape, Wire};
use trefoil_schema::{Column, Extent, Schema, WITHDRAWN_PATIENTS};

pub use self::closing::RewriteSize;
use self::deletions::Deletions;
use super::keys::{Target, comparable};
use super::matching::is_followed_by_tombstone;
use super::{Entries, Stamp, batch_schema, select};
use crate::convert::Source;
use crate::convert::value::recode;
use crate::stored::Stored;

/// A raw batch that a rewrite reads.
#[derive(Clone, Copy)]
pub struct RawBatch<'a> {
    /// Those of one schema should refer to one copy of it.
    pub source: Source<'a>,
    /// A list of patients applies only to the batches of its own set.
    pub set: usize,
    /// Its deletions apply to the batches of its set whose turn is lower.
    pub turn: usize,
}

/// The job that takes patients out of raw batches: their rows, and the keys by which those were updated or deleted.
pub struct Erasing<'a> {
    /// It is no older than the schema of any batch or list.
    pub newest: &'a Schema,
    /// The batches that are rewritten.
    pub batches: Vec<RawBatch<'a>>,
    /// All other batches to which their deletions apply. These are only read. Each comes with whether it may still have
    /// the patients of its set.
    pub earlier: Vec<(RawBatch<'a>, bool)>,
    /// The lists of patients, each with its set. They are of one version of the schema.
    pub lists: Vec<(Source<'a>, usize)>,
}

/// One dataset of a batch that is rewritten, or the same dataset of many earlier ones.
struct Piece<'a> {
    /// The first of those batches.
    batch: RawBatch<'a>,
    /// That batch's schema, perhaps with its lists.
    schema: &'a Schema,
    rows: Stored<'a>,
    extent: Extent,
    /// The rows that have a listed patient.
    is_named: Wire,
}

impl Erasing<'_> {
    /// It reads the datasets of the `batches`, of the `earlier` ones and of the `lists`. It has an output for each dataset
    /// of the `batches` that has rows.
    pub fn graph(&self, shuffles: Shuffles) -> Graph {
        let (mut circuit, mut datasets) = (Circuit::new(), 0..);
        circuit.shuffles = shuffles;
        let sets = self.lists.iter().map(|&(_, set)| set + 1).max().unwrap_or(1);
        let (c, patients) = (&mut circuit, Patients::new(self.newest, self.lists[0].0.schema, sets));
        let deletions = Deletions::new(&patients, &self.batches);
        let schemas =
            Vec::from_iter(self.batches.iter().map(|it| batch_schema(it.source.schema, it.source.sizes)));
        let (mut pieces, mut written) = (Vec::new(), Vec::new());
        for (&batch, schema) in self.batches.iter().zip(&schemas) {
            let groups = schema.table_groups.iter().zip(&batch.source.sizes.table_groups);
            for ((group, &extent), dataset) in groups.zip(&mut datasets) {
                if extent.rows > 0 {
                    let rows = Stored::new(c, dataset, &group.layout, extent);
                    pieces.push(Piece { batch, schema, rows, extent, is_named: Wire::ZERO });
                    written.push(dataset);
                }
            }
        }
        let (suspect, clean) = self.stacks(c, &patients, &deletions, &mut datasets.start);
        pieces.extend(suspect);
        self.name_rows(c, &patients, &mut pieces, datasets.start);
        pieces.extend(clean);
        let erased_entries = deletions.erased(c, &pieces);

        let stays = |(Piece { rows, is_named, .. }, dataset): (&Piece<'_>, usize)| {
            let is_row = c.xor_all(&rows.tags());
            let goes = c.or(*is_named, erased_entries.get(&dataset).copied().unwrap_or(Wire::ZERO));
            c.and(is_row, !goes)
        };
        let stays = Vec::from_iter(pieces.iter().zip(written).map(stays));
        let outputs = closing::close_up_each(c, &Vec::from_iter(pieces.iter().map(|it| &it.rows).zip(stays)));
        circuit.finish(&outputs)
    }

    /// The keys and patients of the `earlier` rows that the `deletions` can name: of the batches that may still have listed
    /// patients, and of the others. Like datasets are laid end to end first, so that a batch adds no gate to the plan.
    fn stacks(
        &self,
        c: &mut Circuit,
        patients: &Patients<'_>,
        deletions: &Deletions<'_>,
        dataset: &mut usize,
    ) -> (Vec<Piece<'_>>, Vec<Piece<'_>>) {
        let (mut alike, mut schemas) = (BTreeMap::<_, Vec<_>>::new(), Vec::<&Schema>::new());
        for &(batch, is_suspect) in &self.earlier {
            let Source { schema, sizes } = batch.source;
            let number = schemas.iter().position(|it| std::ptr::eq(*it, schema)).unwrap_or(schemas.len());
            schemas.extend((number == schemas.len()).then_some(schema));
            for (group, &extent) in sizes.table_groups[..schema.table_groups.len()].iter().enumerate() {
                if extent.rows > 0 {
                    let kind = (batch.set, deletions.time_of(batch), number, group, is_suspect);
                    alike.entry(kind).or_default().push((batch, *dataset + group, extent));
                }
            }
            *dataset += sizes.table_groups.len();
        }
        let (mut suspect, mut clean) = (Vec::new(), Vec::new());
        for ((set, _, number, group, is_suspect), members) in alike {
            let (schema, mut wanted) = (schemas[number], BTreeSet::new());
            let layout = &schema.table_groups[group].layout;
            for member in &layout.tables {
                let table = &schema.tables[member.table];
                let mut columns = deletions.columns_of(set, &table.name);
                if !columns.is_empty() {
                    columns.extend(patients.target_of(&table.name).map(|it| &*patients.column(it).name));
                    let fields =
                        columns.iter().filter_map(|it| Some(&member.columns[table.column_number(it)?]));
                    wanted.extend(fields.flat_map(|it| it.value.clone().chain(it.null)).chain([member.tag]));
                }
            }
            if wanted.is_empty() {
                continue;
            }
            let read = |&(_, dataset, extent): &(_, usize, Extent)| {
                let shape = Shape::new(extent.chunks, extent.len);
                (extent, Vec::from_iter(wanted.iter().map(|&plane| c.stored(dataset, plane, shape))))
            };
            let parts = Vec::from_iter(members.iter().map(read));
            let ((shape, wires), mut planes) = (end_to_end(c, &parts), vec![Wire::ZERO; layout.batch_planes]);
            wanted.iter().zip(wires).for_each(|(&plane, wire)| planes[plane] = wire);
            let rows = parts.iter().map(|(extent, _)| extent.rows).sum();
            let extent = Extent { rows, chunks: shape.chunks, len: shape.len, block: 1 };
            let (batch, rows) = (members[0].0, Stored { layout, shape, planes });
            let pieces = if is_suspect { &mut suspect } else { &mut clean };
            pieces.push(Piece { batch, schema, rows, extent, is_named: Wire::ZERO });
        }
        (suspect, clean)
    }

    /// Finds the listed patients in all `pieces`, by one sort. The lists' datasets are numbered from `dataset`.
    fn name_rows(
        &self,
        c: &mut Circuit,
        patients: &Patients<'_>,
        pieces: &mut [Piece<'_>],
        mut dataset: usize,
    ) {
        let of_piece =
            |piece: &Piece<'_>| (piece.extent, [vec![Wire::ZERO], patients.of_rows(c, piece)].concat());
        let mut keys = Vec::from_iter(pieces.iter().map(of_piece));
        for &(list, set) in &self.lists {
            for entries in Entries::all(list, Stamp { hospital: 0, turn: 0 }, dataset) {
                let planes = entries.planes(c);
                for (number, target) in patients.targets.iter().enumerate() {
                    let (is_entry, codes) = target.entries(c, self.newest, &planes);
                    let key = patients.key(c, set, number, &codes[0]);
                    keys.push((entries.extent, [vec![is_entry], word::mask(c, is_entry, &key)].concat()));
                }
            }
            dataset += list.sizes.table_groups.len();
        }
        let (all, key) = end_to_end(c, &keys);
        let are_named = is_followed_by_tombstone(c, all, key[0], &[], &key[1..]);
        let are_named = split(c, all, are_named, pieces.iter().map(|it| it.extent));
        pieces.iter_mut().zip(are_named).for_each(|(piece, is_named)| piece.is_named = is_named);
    }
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

    fn target_of(&self, table: &str) -> Option<usize> {
        self.targets.iter().position(|it| self.newest.tables[it.table].name == table)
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

    /// Zero in a row with no patient.
    fn of_rows(&self, c: &mut Circuit, Piece { batch, schema, rows, .. }: &Piece<'_>) -> Vec<Wire> {
        let (plain, set) = (batch.source.schema, batch.set);
        let mut keys = Vec::new();
        for member in &rows.layout.tables {
            let list = member.table.checked_sub(plain.tables.len());
            let named = &plain.tables[list.map_or(member.table, |list| plain.lists()[list].targets[0].0)];
            let Some(target) = self.target_of(&named.name) else { continue };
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

/// The reverse of [`end_to_end`], for one wire and the first few `extents`.
fn split(c: &mut Circuit, all: Shape, wire: Wire, extents: impl Iterator<Item = Extent>) -> Vec<Wire> {
    let mut start = 0;
    let of_extent = |extent: Extent| {
        let rows = start..start + extent.rows;
        start = rows.end;
        let to = Shape::new(extent.chunks, extent.len);
        c.route(&Route::packed(vec![all], Route::rows_of(0, all, rows), to), &[wire])
    };
    extents.map(of_extent).collect()
}

/// Whether this batch has updates or deletions whose keys may not name the patient. A rewrite has to read the earlier
/// batches to tell whose those are. The lists of patients are of the schema `of_lists`.
pub fn needs_earlier_batches(newest: &Schema, of_lists: &Schema, source: Source<'_>) -> bool {
    let batch = RawBatch { source, set: 0, turn: 0 };
    !Deletions::new(&Patients::new(newest, of_lists, 1), &[batch]).is_empty()
}
