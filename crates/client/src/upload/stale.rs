//! Refuses an export that was sent before under another name, as when a nightly job fails to renew it.
//!
//! The hospital keeps no state for this. Each batch has a MAC of each table's rows, and the parties give those back.
//! A MAC also covers the batch's nonce, so the parties cannot tell that two batches, or two tries under one name, have a
//! table in common. An empty table has a MAC too, so their number follows from the schema alone.

use trefoil_ingest::TableTally;
use trefoil_store::upload::{AtStake, Failure, TableMacs};
use trefoil_store::{Digest, encode};

use super::sharing::Input;
use crate::files::Action;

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

/// What each party says of the hospital's latest batches. Only what two say counts, so one alone can neither hide a
/// batch nor bring back one that was withdrawn.
pub(super) struct Earlier {
    pub macs: Vec<TableMacs>,
    pub at_stake: Vec<AtStake>,
}

impl Earlier {
    pub fn has(&self, name: &str) -> bool {
        self.macs.iter().filter(|list| list.contains_key(name)).count() >= 2
    }

    /// The middle one of the parties' words on [`AtStake::standing_lists`].
    pub fn standing_lists(&self) -> Option<usize> {
        let mut counts = Vec::from_iter(self.at_stake.iter().map(|it| it.standing_lists));
        counts.sort_unstable();
        *counts.get(counts.len() / 2)?
    }

    fn is_before_a_list(&self, name: &String) -> bool {
        self.at_stake.iter().filter(|it| it.batches_before_lists.contains(name)).count() >= 2
    }

    /// For each batch that stays, under each of the hospital's keys: whether each table has just that batch's rows.
    fn repeats(&self, input: &Input, tallies: &[TableTally]) -> Vec<(&String, Vec<bool>)> {
        let keys = [&input.profile.key].into_iter().chain(&input.profile.earlier_keys);
        let (keys, mut repeats) = (Vec::from_iter(keys.map(|key| key.secret(KEY_PURPOSE))), Vec::new());
        for (party, list) in self.macs.iter().enumerate() {
            let is_seconded =
                |name, macs| self.macs[party + 1..].iter().any(|other| other.get(name) == Some(macs));
            let stays = |name: &String| Some(name) != input.export.replaces.as_ref();
            for (name, (nonce, macs)) in
                list.iter().filter(|&(name, macs)| stays(name) && is_seconded(name, macs))
            {
                let under =
                    |key| macs_under(key, input, nonce, tallies).map(|mac| macs.contains(&mac)).collect();
                repeats.extend(keys.iter().map(|key| (name, under(key))));
            }
        }
        repeats
    }
}

/// Fails unless the batch has rows for each table to which the one that it replaces added some, and keys for each from
/// which that one took some.
pub(super) fn check_replacement(input: &Input, earlier: &Earlier) -> Result<(), Failure> {
    let Some(old) = &input.export.replaces else { return Ok(()) };
    let two_say =
        |it: &dyn Fn(&AtStake) -> bool| earlier.at_stake.iter().filter(|word| it(word)).count() >= 2;
    for table in &input.schema.tables {
        let (name, actions) = (&table.name, || input.export.actions_on(table));
        if two_say(&|it| it.replaced_tables.contains(name))
            && actions().all(|it| matches!(it, Action::Delete(_)))
        {
            return Err(Failure::Refused(format!(
                "batch {old:?} has rows of {name} too, which would be gone, so nothing was sent; give that table \
                 again, or a file with only its header to remove them"
            )));
        }
        if two_say(&|it| it.replaced_lists.iter().flatten().any(|list| *list == table.deletions_name()))
            && actions().all(|it| matches!(it, Action::Insert(_)))
        {
            let remedy = match table.row_key.is_empty() {
                true => "the table has no key now, so that batch can only be withdrawn",
                false => {
                    "give its --update or --delete again, or a --delete with only a header to bring them back"
                }
            };
            return Err(Failure::Refused(format!(
                "batch {old:?} has updated or deleted rows of {name}, which would be back, so nothing was sent; {remedy}"
            )));
        }
    }
    Ok(())
}

/// Fails if an earlier batch brought just these rows, and they would count twice or bring withdrawn patients back.
pub(super) fn check_fresh(input: &Input, tallies: &[TableTally], earlier: &Earlier) -> Result<(), Failure> {
    let refuse = |tables: &str, name, effect| {
        Err(Failure::Refused(format!(
            "the rows for {tables} are just those of batch {name:?}, so the export looks stale and nothing was sent; \
             renew it, or give --allow-duplicates {effect}"
        )))
    };
    let repeats = earlier.repeats(input, tallies);
    for (name, is_repeated) in &repeats {
        let tables = telling_repeats(input, tallies, is_repeated.iter().copied());
        if !tables.is_empty() {
            return refuse(&tables.join(" and "), *name, "to count those rows twice");
        }
    }
    // The lists apply to it as they do to the batch that it replaces.
    if input.export.replaces.as_ref().is_some_and(|name| earlier.is_before_a_list(name)) {
        return Ok(());
    }
    for (number, table) in input.schema.tables.iter().enumerate() {
        let alike =
            Vec::from_iter(repeats.iter().filter(|(_, is_repeated)| is_repeated[number]).map(|it| it.0));
        // Rows that were taken after the last list are known to be meant.
        if let Some(name) = alike.last()
            && alike.iter().all(|name| earlier.is_before_a_list(name))
            && tallies[number].rows > 0
            && table.patient_column().is_some()
            && input.export.names(table)
        {
            return refuse(&table.name, name, "if it has none of the patients who have withdrawn since");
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
