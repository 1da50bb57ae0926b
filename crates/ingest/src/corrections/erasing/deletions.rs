//! Which entries of updates and deletions are a withdrawn patient's, where the key does not name the patient.
//!
//! An entry goes if some row with its key goes, and none stays, among the rows of its own batch and of the earlier ones.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_bits::bits_for;
use trefoil_circuits::scan::{Direction, any_so_far};
use trefoil_circuits::sort::{Rows, sort_stably, unsort};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};
use trefoil_schema::Schema;

use super::{Patients, Piece, RawBatch, end_to_end, split};
use crate::corrections::keys::Target;
use crate::corrections::matching::differs_from;
use crate::corrections::repeats::{Pass, key_of, passes_for};
use crate::corrections::{Entries, Stamp, select};

/// The lists of such keys in the batches that are rewritten.
pub(super) struct Deletions<'a> {
    newest: &'a Schema,
    sets: usize,
    lists: Vec<(RawBatch<'a>, Entries<'a>, Target)>,
    /// The sets and turns of their batches.
    turns: BTreeSet<(usize, usize)>,
}

impl<'a> Deletions<'a> {
    /// The datasets of the `batches` are numbered from 0.
    pub fn new(patients: &Patients<'a>, batches: &[RawBatch<'a>]) -> Self {
        let (newest, mut lists, mut dataset) = (patients.newest, Vec::new(), 0);
        let lacks_patient = |Target { table, columns, .. }: &Target| {
            let patient = patients.target_of(&newest.tables[*table].name);
            patient.is_some_and(|it| {
                columns.iter().all(|key| key.number != patients.targets[it].columns[0].number)
            })
        };
        for &batch in batches {
            for entries in Entries::all(batch.source, Stamp { hospital: 0, turn: 0 }, dataset) {
                let targets = Target::all(&entries.list, entries.schema, newest);
                lists
                    .extend(targets.into_iter().filter(lacks_patient).map(|it| (batch, entries.clone(), it)));
            }
            dataset += batch.source.sizes.table_groups.len();
        }
        let turns = lists.iter().map(|(batch, ..)| (batch.set, batch.turn)).collect();
        Self { newest, sets: patients.sets, lists, turns }
    }

    pub fn is_empty(&self) -> bool {
        self.lists.is_empty()
    }

    /// An entry is compared with the rows whose time is no later than its own.
    pub fn time_of(&self, batch: RawBatch<'_>) -> usize {
        self.turns.range((batch.set, 0)..(batch.set, batch.turn)).count()
    }

    /// The names of the columns by which the lists of this set name rows of this table.
    pub fn columns_of(&self, set: usize, table: &str) -> BTreeSet<&'a str> {
        let tables = &self.newest.tables;
        let own =
            self.lists.iter().filter(|(batch, _, it)| batch.set == set && tables[it.table].name == table);
        own.flat_map(|(.., it)| it.columns.iter().map(|key| &*tables[it.table].columns[key.number].name))
            .collect()
    }

    /// By the dataset of each list, the entries that go with the named rows of the `pieces`.
    pub fn erased(&self, c: &mut Circuit, pieces: &[Piece<'_>]) -> BTreeMap<usize, Wire> {
        let passes = passes_for(self.lists.iter().map(|(.., target)| target));
        passes.iter().flat_map(|pass| self.erased_in(c, pieces, pass)).collect()
    }

    fn erased_in(&self, c: &mut Circuit, pieces: &[Piece<'_>], pass: &Pass) -> Vec<(usize, Wire)> {
        let is_in_pass = |it: &Target| pass.get(&it.table).is_some_and(|(columns, _)| *columns == it.columns);
        let lists = Vec::from_iter(self.lists.iter().filter(|(.., target)| is_in_pass(target)));
        let listed = BTreeSet::from_iter(lists.iter().map(|(batch, _, target)| (batch.set, target.table)));
        let time_bits = bits_for(self.turns.len() as u128);
        // Padding, and the rows that no entry can name, have the number 0.
        let numbered = |set: usize, table: usize, key: Vec<Wire>| {
            let number = set * pass.len() + pass.range(..table).count() + 1;
            [word::constant(number as u128, bits_for((self.sets * pass.len()) as u128)), key].concat()
        };
        let sort_key = |batch: RawBatch<'_>, is_named: Wire, is_entry: Wire, key: Vec<Wire>| {
            [vec![is_named, is_entry], word::constant(self.time_of(batch) as u128, time_bits), key].concat()
        };

        let mut keys = Vec::new();
        for &(batch, entries, target) in &lists {
            let planes = entries.planes(c);
            let (is_entry, codes) = target.entries(c, self.newest, &planes);
            let key = word::mask(c, is_entry, &numbered(batch.set, target.table, codes.concat()));
            keys.push((entries.extent, sort_key(*batch, Wire::ZERO, is_entry, key)));
        }
        for Piece { batch, rows, extent, is_named, .. } in pieces {
            let mut own = Vec::new();
            for member in &rows.layout.tables {
                // The piece may be a list itself.
                let Some(stored) = batch.source.schema.tables.get(member.table) else { continue };
                if self.newest.table_number(&stored.name).is_some_and(|it| listed.contains(&(batch.set, it)))
                {
                    let key = key_of(c, self.newest, rows, stored, member, pass);
                    own.extend(key.map(|(table, has_key, key)| (has_key, numbered(batch.set, table, key))));
                }
            }
            if !own.is_empty() {
                keys.push((*extent, sort_key(*batch, *is_named, Wire::ZERO, select(c, &own))));
            }
        }

        let (shape, key) = end_to_end(c, &keys);
        let (sorted, origins) = sort_stably(c, &Rows { shape, key, payload: Vec::new() });
        let (is_named, is_entry) = (sorted.key[0], sorted.key[1]);
        let is_first = differs_from(c, shape, &sorted.key[2 + time_bits..], 1);
        let [any_goes, any_stays] = [is_named, c.and(!is_named, !is_entry)]
            .map(|flag| any_so_far(c, shape, Direction::Forward, is_first, flag).through[0]);
        let goes = word::all(c, &[is_entry, any_goes, !any_stays]);
        let goes = unsort(c, shape, &origins, &[goes])[0];
        let goes = split(c, shape, goes, lists.iter().map(|(_, entries, _)| entries.extent));
        lists.iter().map(|(_, entries, _)| entries.dataset).zip(goes).collect()
    }
}
