//! The job that finds a change which would give its hospital two rows with one `PRIMARY KEY` or `UNIQUE` key.
//!
//! The keys of all rows, and of the lists' entries, are laid end to end. A sort for each kind of list finds the rows that
//! stay, as in a merge. A sort for each of a table's unique keys then brings equal ones together.
//!
//! A batch is judged without the lists that were sent after it. So each new list that follows new keys of its hospital begins
//! an *epoch*, and each row has a bit for each epoch that says whether it stays.

mod pieces;

use std::collections::{BTreeMap, BTreeSet};

use trefoil_bits::bits_for;
use trefoil_circuits::compare::equal_constant;
use trefoil_circuits::reduce::any_row;
use trefoil_circuits::scan::{Direction, any_so_far};
use trefoil_circuits::sort::{Rows, sort_stably};
use trefoil_circuits::word;
use trefoil_gates::rows::Shuffles;
use trefoil_gates::{Circuit, Graph, Shape, Wire};
use trefoil_schema::{Schema, Table, TableLayout};
use twox_hash::XxHash64;

use self::pieces::{Content, Piece};
use super::erasing::end_to_end;
use super::keys::{KeyColumn, Target, comparable};
use super::matching::{differs_from, is_followed_by_each};
use super::{Entries, Stamp, select};
use crate::convert::Source;
use crate::convert::value::recode;
use crate::stored::Stored;

/// A sort's plan grows with its key. Among 2^32 keys of one hospital, two get one stand-in with a chance of 2^-41.
const MAX_KEY_BITS: usize = 104;

/// Some unique keys, each as the number of its table and its own number there.
pub type UniqueKeys = BTreeSet<(usize, usize)>;

/// The rows among which keys must not repeat. The graph reads all datasets of the `batches`, and then the `timelines`.
pub struct KeyCheck<'a> {
    /// The schema that they are merged into, whose keys count.
    pub schema: &'a Schema,
    /// The new ones in their order, and then earlier ones. Those of one schema must refer to one copy of it.
    pub batches: Vec<(Source<'a>, Stamp)>,
    /// How many are new.
    pub new: usize,
    /// The hospitals all of whose rows are in `batches`.
    pub whole: BTreeSet<u32>,
    /// The earlier rows of the other hospitals.
    pub timelines: Option<Source<'a>>,
    /// For earlier batches of whole hospitals that undo deletions: the keys that no row which comes back may repeat.
    pub guarded: BTreeMap<Stamp, UniqueKeys>,
}

/// The tables of `schema` that have unique keys, and get rows from this batch.
pub fn keyed_tables<'a>(schema: &'a Schema, batch: Source<'a>) -> impl Iterator<Item = &'a Table> {
    schema.tables.iter().filter(move |table| !table.unique_keys.is_empty() && batch.rows_of(&table.name) > 0)
}

/// For some tables, the columns by which one sort compares rows, and whether their NULLs are equal.
pub(super) type Pass = BTreeMap<usize, (Vec<KeyColumn>, bool)>;

fn has_entries(&(batch, stamp): &(Source, Stamp)) -> bool {
    Entries::all(batch, stamp, 0).next().is_some()
}

impl KeyCheck<'_> {
    /// It has one output of one row. That has a plane for each hospital with [guarded](Self::guarded) keys, which is set if
    /// another earlier row has one of those. Then it has one for each new batch, which is set if that has a row with the key of
    /// another. Only each hospital's first is ever set, and only rows count that no list has taken out by then.
    pub fn graph(&self, shuffles: Shuffles) -> Graph {
        let mut circuit = Circuit::new();
        circuit.shuffles = shuffles;
        let (c, new) = (&mut circuit, &self.batches[..self.new]);
        let keyed = new.iter().flat_map(|&(batch, _)| keyed_tables(self.schema, batch));
        let mut tables = BTreeSet::from_iter(keyed.filter_map(|table| self.schema.table_number(&table.name)));
        tables.extend(self.guarded.values().flatten().map(|&(table, _)| table));
        let pieces = self.pieces(c, &tables);
        let mut stays = vec![Wire::ONE; self.epochs()];
        let targets = pieces.iter().filter_map(|piece| match &piece.content {
            Content::Entries(_, target) => Some(target),
            Content::Rows(..) => None,
        });
        for pass in passes_for(targets) {
            for (stays, is_named) in stays.iter_mut().zip(self.are_named(c, &pieces, &pass)) {
                *stays = c.and(*stays, !is_named);
            }
        }
        let hospitals = Vec::from_iter(self.undoing().into_iter().chain(new.iter().map(|it| it.1.hospital)));
        let mut repeats = vec![Wire::ZERO; hospitals.len()];
        for key in 0..tables.iter().map(|&it| self.schema.tables[it].unique_keys.len()).max().unwrap_or(0) {
            let found = self.repeats(c, &pieces, (&tables, key), &stays);
            repeats = repeats.into_iter().zip(found).map(|(earlier, found)| c.or(earlier, found)).collect();
        }
        let mut has_failed = BTreeMap::new();
        for (repeats, hospital) in repeats.iter_mut().zip(hospitals) {
            let has_failed = has_failed.entry(hospital).or_insert(Wire::ZERO);
            *repeats = c.and(*repeats, !*has_failed);
            *has_failed = c.xor(*has_failed, *repeats);
        }
        circuit.finish(&[(Shape::single(1), repeats)])
    }

    fn undoing(&self) -> BTreeSet<u32> {
        self.guarded.keys().map(|stamp| stamp.hospital).collect()
    }

    fn adds_keys(&self, batch: usize) -> bool {
        keyed_tables(self.schema, self.batches[batch].0).next().is_some()
    }

    fn epoch_of(&self, batch: usize) -> usize {
        if batch >= self.new {
            return 0;
        }
        let own = (0..=batch).filter(|&it| self.batches[it].1.hospital == self.batches[batch].1.hospital);
        own.skip_while(|&it| !self.adds_keys(it)).skip(1).filter(|&it| has_entries(&self.batches[it])).count()
    }

    /// Those in which anything is judged.
    fn epochs(&self) -> usize {
        1 + (0..self.new).filter(|&it| self.adds_keys(it)).map(|it| self.epoch_of(it)).max().unwrap_or(0)
    }

    /// For each epoch, which rows a list of this `pass` has taken out by then.
    fn are_named(&self, c: &mut Circuit, pieces: &[Piece], pass: &Pass) -> Vec<Wire> {
        let (time_bits, epochs) = (pieces.iter().map(|it| it.time.len()).max().unwrap_or(0), self.epochs());
        let (shape, planes) = self.keys(c, pieces, pass, |_, piece, has_key| {
            let is_entry = |epoch| matches!(piece.content, Content::Entries(..)) && piece.epoch <= epoch;
            let flags = (0..epochs).map(|epoch| if is_entry(epoch) { has_key } else { Wire::ZERO });
            flags.chain(word::resize(&piece.time, time_bits)).collect()
        });
        let (time, key) = planes[epochs..].split_at(time_bits);
        is_followed_by_each(c, shape, planes[epochs - 1], planes[..epochs - 1].to_vec(), time, key)
    }

    /// For each plane of the output, whether the unique key with this `number` of one of these `tables` sets it.
    fn repeats(
        &self,
        c: &mut Circuit,
        pieces: &[Piece],
        (tables, number): (&BTreeSet<usize>, usize),
        stays: &[Wire],
    ) -> Vec<Wire> {
        let keys =
            tables.iter().filter_map(|&it| Some((it, self.schema.tables[it].unique_keys.get(number)?)));
        let pass = Pass::from_iter(keys.map(|(it, key)| {
            (it, (key.columns.iter().copied().map(KeyColumn::plain).collect(), key.nulls_are_equal))
        }));
        let undoing = self.undoing();
        let epochs = undoing.iter().map(|_| 0).chain((0..self.new).map(|it| self.epoch_of(it)));
        // A row's place is the number, from 1, of the plane that it sets by following an equal row; or else 0.
        let place_bits = bits_for((undoing.len() + self.new) as u128);
        let (shape, key) = self.keys(c, pieces, &pass, |c, piece, _| match piece.new_batch {
            Some(batch) => word::constant((undoing.len() + batch + 1) as u128, place_bits),
            None => {
                let is_guarded = c.xor_all(&piece.guarded_tags(self.schema, number));
                let place = undoing.range(..=piece.hospital).count();
                word::mask(c, is_guarded, &word::constant(place as u128, place_bits))
            }
        });
        let sorted = sort_stably(c, &Rows { shape, key, payload: stays.to_vec() }).0;
        let (place, key) = sorted.key.split_at(place_bits);
        let is_first = differs_from(c, shape, key, 1);
        let in_epoch = |&stays: &Wire| {
            let counts = c.and(key[0], stays);
            let is_taken = any_so_far(c, shape, Direction::Forward, is_first, counts).through[0];
            let was_taken = c.shift_rows(shape, is_taken, 1);
            word::all(c, &[counts, was_taken, !is_first])
        };
        let is_repeat = Vec::from_iter(sorted.payload.iter().map(in_epoch));
        let of_place = |(epoch, number): (usize, u128)| {
            let is_its = equal_constant(c, place, number);
            let is_fault = c.and(word::bit(&is_repeat, epoch), is_its);
            any_row(c, shape, &[is_fault])
        };
        epochs.zip(1..).map(of_place).collect()
    }

    /// For all `pieces` end to end: some `leading` planes, whether the row has a key in this `pass`, its owner and its [shortened] key.
    fn keys(
        &self,
        c: &mut Circuit,
        pieces: &[Piece],
        pass: &Pass,
        leading: impl Fn(&mut Circuit, &Piece, Wire) -> Vec<Wire>,
    ) -> (Shape, Vec<Wire>) {
        let table_bits = bits_for(pass.len() as u128 - 1);
        let numbered = |(table, has_key, key): (usize, Wire, Vec<Wire>)| {
            (has_key, [word::constant(pass.range(..table).count() as u128, table_bits), key].concat())
        };
        let (mut words, mut head_bits) = (Vec::new(), 0);
        for piece in pieces {
            let keys = match &piece.content {
                Content::Rows(rows, own) => rows
                    .layout
                    .tables
                    .iter()
                    .filter_map(|it| key_of(c, self.schema, rows, &own.tables[it.table], it, pass))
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
            let head = [leading(c, piece, has_key), vec![has_key], piece.owner.clone()].concat();
            head_bits = head.len();
            words.push((piece.extent, [head, select(c, &keys)].concat()));
        }
        let (shape, planes) = end_to_end(c, &words);
        (shape, [&planes[..head_bits], &shortened(c, &planes[head_bits..])].concat())
    }
}

/// If the `pass` has this table of `schema`: its number, which rows are of it and have a key, and that key.
pub(super) fn key_of(
    c: &mut Circuit,
    schema: &Schema,
    rows: &Stored,
    stored: &Table,
    member: &TableLayout,
    pass: &Pass,
) -> Option<(usize, Wire, Vec<Wire>)> {
    let table = schema.table_number(&stored.name)?;
    let ((columns, nulls_are_equal), mut key, mut nulls) = (pass.get(&table)?, Vec::new(), Vec::new());
    for column in columns {
        let column = &*column.of(&schema.tables[table]);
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

/// Each bit of a long key's stand-in is the XOR of a pseudorandom half of its bits.
fn shortened(c: &mut Circuit, key: &[Wire]) -> Vec<Wire> {
    if key.len() <= MAX_KEY_BITS {
        return key.to_vec();
    }
    let of_row = |row: usize| {
        let is_taken =
            |bit: &usize| XxHash64::oneshot(0, &((row as u64) << 32 | *bit as u64).to_le_bytes()) & 1 == 1;
        c.xor_all(&Vec::from_iter((0..key.len()).filter(is_taken).map(|bit| key[bit])))
    };
    (0..MAX_KEY_BITS).map(of_row).collect()
}

/// As few as it takes for each of the lists' `targets` to be in one.
pub(super) fn passes_for<'a>(targets: impl Iterator<Item = &'a Target>) -> Vec<Pass> {
    let mut passes = Vec::<Pass>::new();
    for Target { table, columns, .. } in targets {
        let key = (columns.clone(), false);
        if !passes.iter_mut().any(|pass| *pass.entry(*table).or_insert_with(|| key.clone()) == key) {
            passes.push([(*table, key)].into());
        }
    }
    passes
}
