//! Refuses an export that was sent before under another name, as when a nightly job fails to renew it.
//!
//! The hospital keeps no state for this. Each batch has a MAC of each table's rows, and the parties give those back.
//! A MAC also covers the batch's name, so the parties cannot tell that two batches have the same rows. An empty table
//! has a MAC too, so their number follows from the schema alone.

use trefoil_ingest::TableTally;
use trefoil_store::encode;
use trefoil_store::upload::{Failure, TableMacs};

use super::sharing::Input;

/// Fewer rows than this may well be the same on two nights, so they count only if the other tables' are too.
const TELLING_ROWS: usize = 16;

/// The MAC that each table would have in a batch of this name.
pub(super) fn table_macs(input: &Input, batch: &str, tallies: &[TableTally]) -> Vec<u64> {
    macs_under(&input.profile.key.secret(KEY_PURPOSE), input, batch, tallies).collect()
}

const KEY_PURPOSE: &str = "trefoil table content";

fn macs_under(
    key: &[u8; 32],
    input: &Input,
    batch: &str,
    tallies: &[TableTally],
) -> impl Iterator<Item = u64> {
    input.schema.tables.iter().zip(tallies).map(move |(table, tally)| {
        let mac = blake3::keyed_hash(key, &encode(&(batch, &table.name, tally.rows, tally.checksum)));
        u64::from_le_bytes(mac.as_bytes().as_chunks().0[0])
    })
}

/// Fails if an earlier batch brought just these rows. `lists` has each party's earlier batches. A batch counts if two
/// parties list it, so one alone can neither hide a batch nor bring back one that was withdrawn.
pub(super) fn check_fresh(input: &Input, tallies: &[TableTally], lists: &[TableMacs]) -> Result<(), Failure> {
    let keys = [&input.profile.key].into_iter().chain(&input.profile.earlier_keys);
    let keys: Vec<_> = keys.map(|key| key.secret(KEY_PURPOSE)).collect();
    for (party, list) in lists.iter().enumerate() {
        let is_seconded = |name, macs| lists[party + 1..].iter().any(|other| other.get(name) == Some(macs));
        for (name, macs) in list.iter().filter(|&(name, macs)| is_seconded(name, macs)) {
            for key in &keys {
                let is_repeated = macs_under(key, input, name, tallies).map(|mac| macs.contains(&mac));
                let tables = telling_repeats(input, tallies, is_repeated);
                if !tables.is_empty() {
                    return Err(Failure::Refused(format!(
                        "the rows for {} are just those of batch {name:?}, so the export looks stale and nothing was \
                         sent; renew it, or give --allow-duplicates to count those rows twice",
                        tables.join(" and ")
                    )));
                }
            }
        }
    }
    Ok(())
}

/// The names of the tables whose repeated rows show a stale export.
fn telling_repeats<'a>(
    input: &'a Input,
    tallies: &[TableTally],
    is_repeated: impl Iterator<Item = bool>,
) -> Vec<&'a str> {
    let tables = input.schema.tables.iter().zip(tallies).zip(is_repeated);
    let (repeated, fresh): (Vec<_>, Vec<_>) =
        tables.filter(|((_, tally), _)| tally.rows > 0).partition(|&(_, is_repeated)| is_repeated);
    let telling =
        repeated.into_iter().filter(|((_, tally), _)| fresh.is_empty() || tally.rows >= TELLING_ROWS);
    telling.map(|((table, _), _)| table.name.as_str()).collect()
}
