//! The job that finds a new batch which would give its hospital two rows with one `PRIMARY KEY` or `UNIQUE` key.
//!
//! The keys of all rows, and of the lists' entries, are laid end to end. A sort for each kind of list finds the rows that
//! stay, as in a merge. A sort for each of a table's unique keys then brings equal ones together.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_bits::bits_for;
use trefoil_circuits::compare::equal_constant;
use trefoil_circuits::reduce::any_row;
use trefoil_circuits::sort::{Rows, sort_stably};
use trefoil_circuits::word;
use trefoil_gates::rows::Shuffles;
use trefoil_gates::{Circuit, Graph, Shape, Wire};
use trefoil_schema::{Extent, Schema, Table, TableLayout};

use super::erasing::end_to_end;
use super::keys::{KeyColumn, Target, comparable};
use super::matching::{differs_from, is_followed_by_tombstone};
use super::{Entries, OWNER_BITS, Stamp, owners, select};
use crate::convert::Source;
use crate::convert::value::recode;
use crate::stored::Stored;

/// The rows among which keys must not repeat. The graph reads all datasets of the `batches`, and then the `timelines`.
pub struct KeyCheck<'a> {
    /// The schema that they are merged into, whose keys count.
    pub schema: &'a Schema,
    /// The new ones in their order, and then earlier ones.
    pub batches: Vec<(Source<'a>, Stamp)>,
    /// How many are new.
    pub new: usize,
    /// The hospitals all of whose rows are in `batches`.
    pub whole: BTreeSet<u32>,
    /// The earlier rows of the other hospitals.
    pub timelines: Option<Source<'a>>,
}

/// The tables of `schema` that have unique keys, and get rows from this batch.
pub fn keyed_tables<'a>(schema: &'a Schema, batch: Source<'a>) -> impl Iterator<Item = &'a Table> {
    schema.tables.iter().filter(move |table| !table.unique_keys.is_empty() && batch.rows_of(&table.name) > 0)
}

/// For some tables, the columns by which one sort compares rows, and whether their NULLs are equal.
type Pass = BTreeMap<usize, (Vec<KeyColumn>, bool)>;

/// The rows of one dataset.
struct Piece<'a> {
    extent: Extent,
    content: Content<'a>,
    /// The hospital, and whether it is among the [whole](KeyCheck::whole) ones. Their rows in a timeline so match no others.
    owner: Vec<Wire>,
    /// An entry applies to the rows whose time is no later than its own.
    time: usize,
    /// The number of its batch among the new ones, from 1; or else 0.
    place: usize,
}

enum Content<'a> {
    /// With the schema that they are encoded under.
    Rows(Stored<'a>, &'a Schema),
    /// The planes of a list, for one of its tables.
    Entries(Vec<Wire>, Target),
}

impl<'a> KeyCheck<'a> {
    /// It has one output of one row, with a plane for each new batch. That is set for each hospital's first batch that has a
    /// row with the key of another. Only rows count that none of the lists takes out.
    pub fn graph(&self, shuffles: Shuffles) -> Graph {
        let mut circuit = Circuit::new();
        circuit.shuffles = shuffles;
        let (c, new) = (&mut circuit, &self.batches[..self.new]);
        let keyed = new.iter().flat_map(|&(batch, _)| keyed_tables(self.schema, batch));
        let tables = BTreeSet::from_iter(keyed.filter_map(|table| self.schema.table_number(&table.name)));
        let pieces = self.pieces(c, &tables);
        let are_named =
            Vec::from_iter(passes_of_lists(&pieces).iter().map(|it| self.are_named(c, &pieces, it)));
        let (stays, mut repeats) = (!word::any(c, &are_named), vec![Wire::ZERO; new.len()]);
        for number in 0.. {
            let keys =
                tables.iter().filter_map(|&it| Some((it, self.schema.tables[it].unique_keys.get(number)?)));
            let pass = Pass::from_iter(
                keys.map(|(it, key)| (it, (key.columns.iter().copied().map(KeyColumn::plain).collect(), key.nulls_are_equal))),
            );
            if pass.is_empty() {
                break;
            }
            let found = self.repeats(c, &pieces, &pass, stays);
            repeats = repeats.into_iter().zip(found).map(|(earlier, found)| c.or(earlier, found)).collect();
        }
        let mut has_failed = BTreeMap::new();
        for (repeats, (_, stamp)) in repeats.iter_mut().zip(new) {
            let has_failed = has_failed.entry(stamp.hospital).or_insert(Wire::ZERO);
            *repeats = c.and(*repeats, !*has_failed);
            *has_failed = c.xor(*has_failed, *repeats);
        }
        circuit.finish(&[(Shape::single(1), repeats)])
    }

    /// All that have rows of these `tables`, or entries for them.
    fn pieces(&self, c: &mut Circuit, tables: &BTreeSet<usize>) -> Vec<Piece<'a>> {
        let has_entries =
            |&&(batch, stamp): &&(Source, Stamp)| Entries::all(batch, stamp, 0).next().is_some();
        let lists = BTreeSet::from_iter(self.batches.iter().filter(has_entries).map(|&(_, stamp)| stamp));
        let batches = self.batches.iter().map(|&(batch, stamp)| (batch, Some(stamp)));
        let (mut pieces, mut first_dataset) = (Vec::new(), 0);
        for ((source, stamp), place) in batches.chain(self.timelines.map(|it| (it, None))).zip(1..) {
            let place = if place <= self.new { place } else { 0 };
            let time = stamp.map_or(0, |stamp| lists.range(Stamp { turn: 0, ..stamp }..=stamp).count());
            let sender = stamp.map(|Stamp { hospital, .. }| {
                [
                    word::constant(hospital.into(), OWNER_BITS),
                    vec![Wire::constant(self.whole.contains(&hospital))],
                ]
                .concat()
            });
            let names =
                tables.iter().map(|&it| &self.schema.tables[it].name).filter(|it| source.rows_of(it) > 0);
            for group in
                BTreeSet::from_iter(names.filter_map(|name| Some(source.schema.table(name)?.table_group)))
            {
                let extent = source.sizes.table_groups[group];
                let rows =
                    Stored::new(c, first_dataset + group, &source.schema.table_groups[group].layout, extent);
                let owner = sender
                    .clone()
                    .unwrap_or_else(|| word::resize(&owners(c, source.schema, &rows), OWNER_BITS + 1));
                pieces.push(Piece {
                    extent,
                    content: Content::Rows(rows, source.schema),
                    owner,
                    time,
                    place,
                });
            }
            for entries in stamp.into_iter().flat_map(|stamp| Entries::all(source, stamp, first_dataset)) {
                let targets = Target::all(&entries.list, source.schema, self.schema);
                for target in targets.into_iter().filter(|it| tables.contains(&it.table)) {
                    let (content, owner) =
                        (Content::Entries(entries.planes(c), target), sender.clone().unwrap_or_default());
                    pieces.push(Piece { extent: entries.extent, content, owner, time: time - 1, place });
                }
            }
            first_dataset += source.sizes.table_groups.len();
        }
        pieces
    }

    /// For each row, whether a list of this `pass` takes it out.
    fn are_named(&self, c: &mut Circuit, pieces: &[Piece], pass: &Pass) -> Wire {
        let time_bits = bits_for(pieces.iter().map(|it| it.time as u128).max().unwrap_or(0));
        let (shape, planes) = self.keys(c, pieces, pass, |piece, has_key| {
            let is_entry = if matches!(piece.content, Content::Entries(..)) { has_key } else { Wire::ZERO };
            [vec![is_entry], word::constant(piece.time as u128, time_bits)].concat()
        });
        let (time, key) = planes[1..].split_at(time_bits);
        is_followed_by_tombstone(c, shape, planes[0], time, key)
    }

    /// For each new batch, whether one of its rows that stay has the key of another, of no later batch.
    fn repeats(&self, c: &mut Circuit, pieces: &[Piece], pass: &Pass, stays: Wire) -> Vec<Wire> {
        let place_bits = bits_for(self.new as u128);
        let (shape, mut key) =
            self.keys(c, pieces, pass, |piece, _| word::constant(piece.place as u128, place_bits));
        key[place_bits] = c.and(key[place_bits], stays);
        let sorted = sort_stably(c, &Rows { shape, key, payload: Vec::new() }).0;
        let (place, key) = sorted.key.split_at(place_bits);
        let is_first = differs_from(c, shape, key, 1);
        let is_repeat = c.and(key[0], !is_first);
        let of_batch = |number: usize| {
            let is_its = equal_constant(c, place, number as u128);
            let is_fault = c.and(is_repeat, is_its);
            any_row(c, shape, &[is_fault])
        };
        (1..=self.new).map(of_batch).collect()
    }

    /// For all `pieces` end to end: some `leading` planes, whether the row has a key in this `pass`, its owner and its key.
    fn keys(
        &self,
        c: &mut Circuit,
        pieces: &[Piece],
        pass: &Pass,
        leading: impl Fn(&Piece, Wire) -> Vec<Wire>,
    ) -> (Shape, Vec<Wire>) {
        let table_bits = bits_for(pass.len() as u128 - 1);
        let numbered = |(table, has_key, key): (usize, Wire, Vec<Wire>)| {
            (has_key, [word::constant(pass.range(..table).count() as u128, table_bits), key].concat())
        };
        let mut words = Vec::new();
        for piece in pieces {
            let keys = match &piece.content {
                Content::Rows(rows, own) => rows
                    .layout
                    .tables
                    .iter()
                    .filter_map(|it| self.key_of(c, rows, &own.tables[it.table], it, pass))
                    .collect(),
                Content::Entries(planes, target)
                    if pass.get(&target.table).is_some_and(|it| it.0 == target.columns) =>
                {
                    let (is_entry, codes) = target.entries(c, self.schema, planes);
                    vec![(target.table, is_entry, codes.concat())]
                }
                Content::Entries(..) => Vec::new(),
            };
            let keys = Vec::from_iter(keys.into_iter().map(numbered));
            let has_key = c.xor_all(&Vec::from_iter(keys.iter().map(|it| it.0)));
            words.push((
                piece.extent,
                [leading(piece, has_key), vec![has_key], piece.owner.clone(), select(c, &keys)].concat(),
            ));
        }
        end_to_end(c, &words)
    }

    /// If the `pass` has this table: its number, which rows are of it and have a key, and that key.
    fn key_of(
        &self,
        c: &mut Circuit,
        rows: &Stored,
        stored: &Table,
        member: &TableLayout,
        pass: &Pass,
    ) -> Option<(usize, Wire, Vec<Wire>)> {
        let table = self.schema.table_number(&stored.name)?;
        let ((columns, nulls_are_equal), mut key, mut nulls) = (pass.get(&table)?, Vec::new(), Vec::new());
        for column in columns {
            let column = &*column.of(&self.schema.tables[table]);
            let Some(number) = stored.column_number(&column.name) else {
                key.extend(vec![Wire::ZERO; column.encoding.bits()]);
                nulls.push(Wire::ONE);
                continue;
            };
            let field = &member.columns[number];
            let is_null = field.null.map_or(Wire::ZERO, |plane| rows.planes[plane]);
            let code = recode(c, &rows.wires(field.value.clone()), &stored.columns[number], column);
            let code = comparable(c, &code, column);
            key.extend(word::mask(c, !is_null, &code));
            nulls.push(is_null);
        }
        let is_exempt = if *nulls_are_equal { Wire::ZERO } else { word::any(c, &std::mem::take(&mut nulls)) };
        Some((table, c.and(rows.planes[member.tag], !is_exempt), [key, nulls].concat()))
    }
}

/// As few as it takes for each list to be in one.
fn passes_of_lists(pieces: &[Piece]) -> Vec<Pass> {
    let mut passes = Vec::<Pass>::new();
    for piece in pieces {
        let Content::Entries(_, Target { table, columns, .. }) = &piece.content else { continue };
        let key = (columns.clone(), false);
        if !passes.iter_mut().any(|pass| *pass.entry(*table).or_insert_with(|| key.clone()) == key) {
            passes.push([(*table, key)].into());
        }
    }
    passes
}
