//! Refuses an export that was sent before under another name, as when a nightly job fails to renew it.
//!
//! The hospital keeps no state for this. Each batch has a MAC of each table's rows, and the parties give those back.
//! A MAC also covers the batch's nonce, so the parties cannot tell that two batches, or two tries under one name, have a
//! table in common. An empty table has a MAC too, so their number follows from the schema alone.

use trefoil_ingest::TableTally;
use trefoil_store::upload::{Failure, TableMacs};
use trefoil_store::{Digest, encode};

use super::sharing::Input;

/// Fewer rows than this may well be the same on two nights, unless they have a key. They count only if the other
/// tables' rows are the same too.
const TELLING_ROWS: usize = 16;

/// The MAC that each table would have in a batch with this nonce.
pub(super) fn table_macs(input: &Input, nonce: &Digest, tallies: &[TableTally]) -> Vec<Digest> {
    macs_under(&input.profile.key.secret(KEY_PURPOSE), input, nonce, tallies).collect()
}

const KEY_PURPOSE: &str = "trefoil table content";

fn macs_under(
    key: &[u8; 32],
    input: &Input,
    nonce: &Digest,
    tallies: &[TableTally],
) -> impl Iterator<Item = Digest> {
    input.schema.tables.iter().zip(tallies).map(move |(table, tally)| {
        let mac = blake3::keyed_hash(key, &encode(&(nonce, &table.name, tally.rows, tally.checksum)));
        Digest(mac.into())
    })
}

/// Whether the log has a batch of this name, by the word of two parties.
pub(super) fn is_in(name: &str, lists: &[TableMacs]) -> bool {
    lists.iter().filter(|list| list.contains_key(name)).count() >= 2
}

/// Fails if an earlier batch brought just these rows. `lists` has each party's earlier batches. A batch counts if two
/// parties list it, so one alone can neither hide a batch nor bring back one that was withdrawn.
pub(super) fn check_fresh(input: &Input, tallies: &[TableTally], lists: &[TableMacs]) -> Result<(), Failure> {
    let keys = [&input.profile.key].into_iter().chain(&input.profile.earlier_keys);
    let keys: Vec<_> = keys.map(|key| key.secret(KEY_PURPOSE)).collect();
    for (party, list) in lists.iter().enumerate() {
        let is_seconded = |name, macs| lists[party + 1..].iter().any(|other| other.get(name) == Some(macs));
        let stays = |name: &String| Some(name) != input.export.replaces.as_ref();
        for (name, (nonce, macs)) in
            list.iter().filter(|&(name, macs)| stays(name) && is_seconded(name, macs))
        {
            for key in &keys {
                let is_repeated = macs_under(key, input, nonce, tallies).map(|mac| macs.contains(&mac));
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

/// The names of the tables whose repeated rows show a stale export. Updates and lists can come again, and count no row twice.
fn telling_repeats<'a>(
    input: &'a Input,
    tallies: &[TableTally],
    is_repeated: impl Iterator<Item = bool>,
) -> Vec<&'a str> {
    let tables = input.schema.tables.iter().zip(tallies).zip(is_repeated);
    let (repeated, fresh): (Vec<_>, Vec<_>) =
        tables.filter(|((_, tally), _)| tally.rows > 0).partition(|&(_, is_repeated)| is_repeated);
    let telling = repeated.into_iter().filter(|((table, tally), _)| {
        input.export.inserts_into(table)
            && (fresh.is_empty() || !table.unique_keys.is_empty() || tally.rows >= TELLING_ROWS)
    });
    telling.map(|((table, _), _)| table.name.as_str()).collect()
}
