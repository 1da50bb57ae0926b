//! Finds the rows of a batch that repeat a `PRIMARY KEY` or a `UNIQUE` key, and the corrected tables of which two
//! sources name the same rows, in bounded memory.
//!
//! Each key's hash is put with its row's place on one of many piles, which go to a spool. Equal keys share a pile, so
//! the piles are searched one at a time.

use std::collections::BTreeSet;
use std::collections::hash_map::{Entry, HashMap};
use std::io;

use trefoil_schema::{Column, Datum, Table};

use super::{Action, OnProblem, Problem, RowPlace};
use crate::upload::spool::{Slot, Spool};

/// Of the largest batch, each gets four million keys.
const PILES: usize = 256;
const BLOCK_SIGHTINGS: usize = 1024;
/// Repeats are reported in the order of their rows, so many at a time.
const SORTED_REPEATS: usize = 1 << 16;

/// Two words of a key's hash, and then a [`Place`].
type Sighting = [u64; 5];
/// A number in [`Keys::watched`], the row, and its line or 0.
type Place = [u64; 3];
/// It begins the place of a key by which rows are corrected. A number in [`Keys::actions`] follows.
const ROW_KEY: u64 = u64::MAX;

/// The keys of all rows so far.
pub(crate) struct Keys {
    spool: Spool,
    /// Each with its full blocks, and the one that is being filled.
    piles: Vec<(Vec<Slot>, Vec<Sighting>)>,
    /// The names of a source and of one of its table's keys. Those of the current source come last.
    watched: Vec<(String, String)>,
    /// That of each source so far.
    actions: Vec<Action>,
    /// The tables whose sources are compared by their row keys, and have none in common so far.
    compared: BTreeSet<String>,
    bytes: Vec<u8>,
}

impl Keys {
    pub(crate) fn new(spool: Spool) -> Self {
        let piles = std::iter::repeat_with(Default::default).take(PILES).collect();
        let (watched, actions, compared, bytes) = Default::default();
        Self { spool, piles, watched, actions, compared, bytes }
    }

    /// It is to find out, too, for which of these `tables` no two sources have a row key in common.
    pub(crate) fn comparing(self, tables: BTreeSet<String>) -> Self {
        Self { compared: tables, ..self }
    }

    /// The rows that follow come from `source`.
    pub(super) fn begin(&mut self, source: &str, table: &Table, action: &Action) {
        self.watched.extend(table.unique_keys.iter().map(|key| (source.to_owned(), key.describe(table))));
        self.actions.push(action.clone());
    }

    /// Notes a row whose values fit their columns.
    pub(super) fn add(&mut self, table: &Table, row: RowPlace, values: &[Datum]) -> io::Result<()> {
        let first = self.watched.len() - table.unique_keys.len();
        let cell = |&column: &usize| (&table.columns[column], &values[column]);
        for (number, key) in table.unique_keys.iter().enumerate().filter(|(_, key)| key.applies_to(values)) {
            let hash = Self::hash(&mut self.bytes, &table.name, number as u64, key.columns.iter().map(cell));
            self.note(hash, [(first + number) as u64, row.number, row.line.unwrap_or(0)])?;
        }
        let hash = match self.actions.last().filter(|it| self.compared.contains(it.table())) {
            Some(Action::Delete(name)) => {
                Self::hash(&mut self.bytes, name, ROW_KEY, table.columns.iter().zip(values))
            }
            Some(_) => Self::hash(&mut self.bytes, &table.name, ROW_KEY, table.row_key.iter().map(cell)),
            None => return Ok(()),
        };
        self.note(hash, [ROW_KEY, self.actions.len() as u64 - 1, 0])
    }

    fn note(&mut self, [high, low]: [u64; 2], [key, row, line]: Place) -> io::Result<()> {
        let (blocks, block) = &mut self.piles[high as usize % PILES];
        block.push([high, low, key, row, line]);
        if block.len() == BLOCK_SIGHTINGS {
            blocks.push(self.spool.put(bytemuck::cast_slice(block).to_vec().into())?);
            block.clear();
        }
        Ok(())
    }

    /// Equal values hash alike, however they were spelled.
    fn hash<'a>(
        bytes: &mut Vec<u8>,
        table: &str,
        number: u64,
        key: impl Iterator<Item = (&'a Column, &'a Datum)>,
    ) -> [u64; 2] {
        bytes.clear();
        let mut put = |part: Option<&[u8]>| {
            bytes.extend(part.map_or(u32::MAX, |part| part.len() as u32).to_le_bytes());
            bytes.extend(part.unwrap_or_default());
        };
        put(Some(table.as_bytes()));
        put(Some(&number.to_le_bytes()));
        for (column, value) in key {
            match value {
                Datum::Text(text) => put(Some(column.compared(text).as_bytes())),
                _ => put(column.ty.ordinal(value).map(i128::to_le_bytes).as_ref().map(|bytes| &bytes[..])),
            }
        }
        let hash = blake3::hash(bytes);
        [0, 1].map(|word| u64::from_le_bytes(hash.as_bytes().as_chunks().0[word]))
    }

    /// Reports each row whose key an earlier row has. Returns the compared tables whose sources have no key in common.
    pub(crate) fn check(mut self, on_problem: OnProblem<'_>) -> Result<BTreeSet<String>, Problem> {
        let (mut firsts, mut repeats) = (HashMap::new(), Vec::new());
        for (blocks, last) in &self.piles {
            firsts.clear();
            let last = Ok(bytemuck::cast_slice(last).to_vec().into());
            for block in blocks.iter().map(|slot| self.spool.get(slot)).chain([last]) {
                let block = block.map_err(|error| Problem::of_source("the keys", error.to_string()))?;
                for sighting in block.chunks(size_of::<Sighting>()) {
                    let [high, low, place @ ..]: Sighting = bytemuck::pod_read_unaligned(sighting);
                    match firsts.entry((high, low)) {
                        Entry::Vacant(first) => _ = first.insert(place),
                        Entry::Occupied(first) if place[0] == ROW_KEY => {
                            if place != *first.get() {
                                self.compared.remove(self.actions[place[1] as usize].table());
                            }
                        }
                        Entry::Occupied(first) => repeats.push((place, *first.get())),
                    }
                }
                if repeats.len() >= SORTED_REPEATS {
                    self.report(&mut repeats, on_problem)?;
                }
            }
        }
        self.report(&mut repeats, on_problem).map(|()| self.compared)
    }

    fn report(&self, repeats: &mut Vec<(Place, Place)>, on_problem: OnProblem<'_>) -> Result<(), Problem> {
        repeats.sort_unstable();
        repeats.drain(..).try_for_each(|([watched, number, line], [first_watched, first_row, _])| {
            let ((source, key), (other, _)) =
                (&self.watched[watched as usize], &self.watched[first_watched as usize]);
            let other = if watched == first_watched { String::new() } else { format!(" of {other}") };
            on_problem(Problem {
                is_transient: false,
                row: Some(RowPlace { number, line: (line > 0).then_some(line) }),
                ..Problem::of_source(source, format!("its {key} is that of row {first_row}{other}"))
            })
        })
    }
}
