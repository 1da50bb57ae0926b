//! Noticing that an export has been sent before under another name, as happens when a nightly job fails to renew it.
//!
//! The hospital keeps no state for this. Each batch has a MAC of each table's rows, and the parties give those back.
//! A MAC also covers the batch's name, so the parties cannot tell that two batches have the same rows.

use trefoil_ingest::TableTally;
use trefoil_store::{Digest, encode};

use super::sharing::Input;
use crate::files::Action;

/// Fewer rows than this may well be the same on two nights, so they count only if the other tables' are too.
const TELLING_ROWS: usize = 16;
/// An export with fewer rows than this is never taken for stale.
const TELLING_EXPORT_ROWS: usize = 5;

/// A table that has rows in an export.
struct Filled<'a> {
    name: &'a str,
    rows: usize,
    mac: Digest,
}

/// The tables that have rows, with the MACs that they would have in a batch of this name.
fn filled_tables<'a>(input: &'a Input, batch: &str, tallies: &[TableTally]) -> Vec<Filled<'a>> {
    let key = input.profile.key.secret("trefoil table content");
    // An update that is sent again counts nothing twice.
    let is_inserted = |table: &str| {
        let mut inserts = input.export.sources.iter().filter(|source| source.action == Action::Insert);
        inserts.any(|source| source.table.eq_ignore_ascii_case(table))
    };
    let tables = input.schema.tables.iter().zip(tallies);
    let filled = tables.filter(|(table, tally)| tally.rows > 0 && is_inserted(&table.name));
    filled
        .map(|(table, &TableTally { rows, checksum })| {
            let mac = blake3::keyed_hash(&key, &encode(&(batch, &table.name, rows, checksum)));
            Filled { name: &table.name, rows, mac: Digest(mac.into()) }
        })
        .collect()
}

pub(super) fn table_macs(input: &Input, tallies: &[TableTally]) -> Vec<Digest> {
    filled_tables(input, &input.name.name, tallies).into_iter().map(|table| table.mac).collect()
}

/// The tables whose rows are just those that the batch `earlier` had, whose tables have `macs`.
pub(super) fn repeated_tables<'a>(
    input: &'a Input,
    tallies: &[TableTally],
    (earlier, macs): &(String, Vec<Digest>),
) -> Vec<&'a str> {
    let (repeated, fresh): (Vec<_>, Vec<_>) =
        filled_tables(input, earlier, tallies).into_iter().partition(|table| macs.contains(&table.mac));
    let is_wholly_old =
        fresh.is_empty() && repeated.iter().map(|table| table.rows).sum::<usize>() >= TELLING_EXPORT_ROWS;
    repeated
        .iter()
        .filter(|table| is_wholly_old || table.rows >= TELLING_ROWS)
        .map(|table| table.name)
        .collect()
}
