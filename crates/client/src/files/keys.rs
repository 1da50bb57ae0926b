//! Finds the rows of a batch that repeat a `PRIMARY KEY` or a `UNIQUE` key, in bounded memory.
//!
//! Each key's hash is put with its row's place on one of many piles, which go to a spool. Equal keys share a pile, so
//! the piles are searched one at a time.

use std::collections::hash_map::{Entry, HashMap};
use std::io;

use trefoil_schema::{Datum, Table, UniqueKey};

use super::{OnProblem, Problem, RowPlace};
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

/// The keys of all rows so far.
pub(crate) struct Keys {
    spool: Spool,
    /// Each with its full blocks, and the one that is being filled.
    piles: Vec<(Vec<Slot>, Vec<Sighting>)>,
    /// The names of a source and of one of its table's keys. Those of the current source come last.
    watched: Vec<(String, String)>,
    bytes: Vec<u8>,
}

impl Keys {
    pub(crate) fn new(spool: Spool) -> Self {
        let piles = std::iter::repeat_with(Default::default).take(PILES).collect();
        Self { spool, piles, watched: Vec::new(), bytes: Vec::new() }
    }

    /// The rows that follow come from `source`.
    pub(super) fn begin(&mut self, source: &str, table: &Table) {
        self.watched.extend(table.unique_keys.iter().map(|key| (source.to_owned(), key.describe(table))));
    }

    /// Notes a row whose values fit their columns.
    pub(super) fn add(&mut self, table: &Table, row: RowPlace, values: &[Datum]) -> io::Result<()> {
        let first = self.watched.len() - table.unique_keys.len();
        for (number, key) in table.unique_keys.iter().enumerate().filter(|(_, key)| key.applies_to(values)) {
            let [high, low] = self.hash(table, number, key, values);
            let (blocks, block) = &mut self.piles[high as usize % PILES];
            block.push([high, low, (first + number) as u64, row.number, row.line.unwrap_or(0)]);
            if block.len() == BLOCK_SIGHTINGS {
                blocks.push(self.spool.put(bytemuck::cast_slice(block).to_vec().into())?);
                block.clear();
            }
        }
        Ok(())
    }

    /// Equal values hash alike, however they were spelled.
    fn hash(&mut self, table: &Table, number: usize, key: &UniqueKey, values: &[Datum]) -> [u64; 2] {
        self.bytes.clear();
        let mut put = |part: Option<&[u8]>| {
            self.bytes.extend(part.map_or(u32::MAX, |part| part.len() as u32).to_le_bytes());
            self.bytes.extend(part.unwrap_or_default());
        };
        put(Some(table.name.as_bytes()));
        put(Some(&number.to_le_bytes()));
        for (column, value) in key.columns.iter().map(|&column| (&table.columns[column], &values[column])) {
            match value {
                Datum::Text(text) => put(Some(column.compared(text).as_bytes())),
                _ => put(column.ty.ordinal(value).map(i128::to_le_bytes).as_ref().map(|bytes| &bytes[..])),
            }
        }
        let hash = blake3::hash(&self.bytes);
        [0, 1].map(|word| u64::from_le_bytes(hash.as_bytes().as_chunks().0[word]))
    }

    /// Reports each row whose key an earlier row has.
    pub(crate) fn check(self, on_problem: OnProblem<'_>) -> Result<(), Problem> {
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
                        Entry::Occupied(first) => repeats.push((place, *first.get())),
                    }
                }
                if repeats.len() >= SORTED_REPEATS {
                    self.report(&mut repeats, on_problem)?;
                }
            }
        }
        self.report(&mut repeats, on_problem)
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
