//! Refuses an export that was sent before under another name, as when a nightly job fails to renew it.
//!
//! The hospital keeps no state for this: each batch has [MACs](super::macs) of its rows, and the parties give those back.
//! No [portion](Portion) of an export may repeat one of an earlier batch, unless that can change no row.

use std::collections::BTreeMap;

use trefoil_store::Digest;
use trefoil_store::upload::{AtStake, Failure, Receipt, TableMacs};

use super::macs::Macs;
use super::sharing::{Input, SharedBatch};
use crate::files::{Action, Portion};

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

    /// Whether any party has a batch of this name, in its log or waiting.
    pub fn may_have(&self, name: &str) -> bool {
        let mut waiting = self.at_stake.iter().flat_map(|it| it.waiting.iter().flatten());
        self.macs.iter().any(|list| list.contains_key(name)) || waiting.any(|it| it == name)
    }

    /// Whether an earlier release has sent it. Its one MAC for each table then depends on the columns' types.
    pub fn has_typed_macs(&self, batch: &Receipt) -> bool {
        let lists = self.macs.iter().filter_map(|list| list.get(&batch.name.name));
        lists.filter(|(_, macs)| macs.len() == batch.table_rows.len()).count() >= 2
    }

    /// The middle one of the parties' words on [`AtStake::standing_lists`].
    pub fn standing_lists(&self) -> Option<usize> {
        let mut counts = Vec::from_iter(self.at_stake.iter().map(|it| it.standing_lists));
        counts.sort_unstable();
        *counts.get(counts.len() / 2)?
    }

    /// See [`AtStake::outdated_lists`].
    pub fn is_outdated(&self, list: &str) -> bool {
        self.two_say(|it| it.outdated_lists.iter().flatten().any(|name| name == list))
    }

    pub fn two_say(&self, it: impl Fn(&AtStake) -> bool) -> bool {
        self.at_stake.iter().filter(|word| it(word)).count() >= 2
    }

    /// Each batch, under each of this profile's keys, and under its own if another profile has sent it.
    fn batches(&self, input: &Input) -> Vec<Known<'_>> {
        let mut seconded = BTreeMap::new();
        for (party, list) in self.macs.iter().enumerate() {
            let others = &self.macs[party + 1..];
            seconded.extend(
                list.iter().filter(|&(name, macs)| others.iter().any(|it| it.get(name) == Some(macs))),
            );
        }
        let secrets =
            self.at_stake.iter().map(|it| BTreeMap::from_iter(it.mac_secrets.iter().flatten().copied()));
        let (secrets, mut batches) = (Vec::from_iter(secrets), Vec::new());
        for (name, (nonce, stored)) in seconded {
            let keys = [&input.profile.key].into_iter().chain(&input.profile.earlier_keys);
            let mut all = Vec::from_iter(keys.map(|key| Macs::new(key, *nonce)));
            if !all.iter().any(|it| it.have_made(stored)) {
                let secret = |party: usize| secrets.get(party)?.get(nonce).copied();
                all.extend(Macs::uncover(
                    *nonce,
                    stored,
                    std::array::from_fn(|it| secret(it).unwrap_or_default()),
                ));
            }
            batches.extend(all.into_iter().map(|macs| Known { name, macs, stored }));
        }
        batches
    }
}

/// An earlier batch.
struct Known<'a> {
    name: &'a String,
    macs: Macs,
    stored: &'a [Digest],
}

/// Fails unless the batch has rows for each table to which the one that it replaces added some, and keys for each from
/// which that one took some.
pub(super) fn check_replacement(input: &Input, earlier: &Earlier) -> Result<(), Failure> {
    let Some(old) = &input.export.replaces else { return Ok(()) };
    // The parties name its tables only once it is in, and it may go in before the offer. Earlier releases say neither.
    if earlier.two_say(|it| it.waiting.is_some() && it.forerunners.is_none()) {
        let waits = match earlier.two_say(|it| it.waiting.iter().flatten().any(|name| name == old)) {
            true => ". It still waits, and may go in; replace it once `trefoil batches` lists it",
            false => "",
        };
        return Err(Failure::Refused(format!(
            "there is no batch {old:?} to replace, so nothing was sent{waits}"
        )));
    }
    for table in &input.schema.tables {
        let (name, actions) = (&table.name, || input.export.actions_on(table));
        if earlier.two_say(|it| it.replaced_tables.contains(name))
            && actions().all(|it| matches!(it, Action::Delete(_)))
        {
            return Err(Failure::Refused(format!(
                "batch {old:?} has rows of {name} too, which would be gone, so nothing was sent; give that table \
                 again, or a file with only its header to remove them"
            )));
        }
        if earlier
            .two_say(|it| it.replaced_lists.iter().flatten().any(|list| *list == table.deletions_name()))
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

/// Fails if two sources bring just the same rows, as a file and its compressed copy do.
pub(super) fn check_no_copies(portions: &[Portion]) -> Result<(), Failure> {
    let mut seen = std::collections::HashMap::new();
    for Portion { action, source, tally, .. } in portions {
        if let (Action::Insert(table) | Action::Update(table), Some(source)) = (action, source)
            && let Some(first) = seen.insert((table, tally.rows, tally.values), source)
        {
            return Err(Failure::Refused(format!(
                "{source} has just the rows of {first}, so nothing was sent; leave one out, or give --allow-duplicates \
                 to count those rows twice"
            )));
        }
    }
    Ok(())
}

/// Fails if an earlier batch had some portion of this one, which would count twice or undo a later change.
pub(super) fn check_fresh(input: &Input, shared: &SharedBatch, earlier: &Earlier) -> Result<(), Failure> {
    check_no_copies(&shared.portions)?;
    let batches = earlier.batches(input);
    let repeats =
        shared.portions.iter().filter_map(|it| Some((it, repeated(input, shared, earlier, &batches, it)?)));
    let mut repeats = Vec::from_iter(repeats);
    repeats.sort_by_key(|(it, _)| input.schema.table_number(it.action.table()));
    let Some(&(first, name)) = repeats.first() else {
        return check_comparable(input, shared, earlier, &batches);
    };
    let mut tables = Vec::from_iter(repeats.iter().filter(|it| it.1 == name).map(|it| it.0.action.table()));
    tables.dedup();
    let effect = match first.action {
        Action::Insert(_) => "to count those rows twice",
        Action::Update(_) if earlier.two_say(|it| it.batches_before_lists.contains(name)) => {
            "if it has none of the patients who have withdrawn since, and is to undo any later changes to those rows"
        }
        Action::Delete(_) => {
            "to undo any later changes to those rows. A --delete with no new key can be left out"
        }
        _ => "to undo any later changes to those rows",
    };
    let waits = match earlier.two_say(|it| it.waiting.iter().flatten().any(|it| it == name)) {
        true => ". That batch still waits, and may go in: its own command gets its receipt",
        false => "",
    };
    Err(Failure::Refused(format!(
        "the rows for {} are just those of batch {name:?}, so the export looks stale and nothing was sent; \
         renew it, or give --allow-duplicates {effect}{waits}",
        tables.join(" and ")
    )))
}

/// Fails if a table's last batch is of just this padded size, and has MACs that this profile cannot check. The parties
/// themselves refuse the repeated rows of a table whose key is unique.
fn check_comparable(
    input: &Input,
    shared: &SharedBatch,
    earlier: &Earlier,
    batches: &[Known<'_>],
) -> Result<(), Failure> {
    let sizes = &shared.batch.manifest.sizes;
    for ((table, rows), tally) in input.schema.tables.iter().zip(&sizes.table_rows).zip(&shared.tallies) {
        let has_unique_key =
            table.unique_keys.iter().any(|key| key.columns.iter().all(|&it| !table.columns[it].nullable));
        let inserts = shared
            .portions
            .iter()
            .any(|it| matches!(&it.action, Action::Insert(name) if *name == table.name));
        let is_last = |batch: &&Known| {
            earlier.two_say(|word| {
                word.last_changes.iter().any(|last| last.get(&table.name) == Some(batch.name))
                    && word.last_rows.iter().any(|last| last.get(&table.name) == Some(rows))
            })
        };
        let last = Vec::from_iter(batches.iter().filter(is_last));
        // A batch of release 0.2.0 has one MAC for each table, and nothing shows whose they are.
        let is_own = |it: &&Known| it.macs.have_made(it.stored) || it.stored.len() <= sizes.table_rows.len();
        if let Some(Known { name, .. }) = last.first()
            && inserts
            && tally.rows > 0
            && !has_unique_key
            && Some(*name) != input.export.replaces.as_ref()
            && !last.iter().any(is_own)
        {
            return Err(Failure::Refused(format!(
                "batch {name:?} has about as many rows of {}, and was sent with a key that this profile lacks. So the \
                 export may be stale, and nothing was sent; if its rows are new, give --allow-duplicates this once",
                table.name
            )));
        }
    }
    Ok(())
}

/// The name of a batch that makes this one stale, and that the parties did not list at `first`.
pub(super) fn overtaker(
    input: &Input,
    shared: &SharedBatch,
    first: &Earlier,
    mut now: Earlier,
) -> Option<String> {
    if now.has(&input.name.name) {
        return None;
    }
    for list in &mut now.macs {
        list.retain(|name, macs| first.macs.iter().filter(|it| it.get(name) == Some(macs)).count() < 2);
    }
    let batches = now.batches(input);
    shared.portions.iter().find_map(|it| repeated(input, shared, &now, &batches, it)).cloned()
}

/// The name of the batch that makes this `portion` stale, if any does.
fn repeated<'a>(
    input: &Input,
    shared: &SharedBatch,
    earlier: &Earlier,
    batches: &[Known<'a>],
    portion: &Portion,
) -> Option<&'a String> {
    let table = input.schema.table(portion.action.table())?;
    let gives_way = |it: &&Known| {
        Some(it.name) == input.export.replaces.as_ref()
            || earlier.two_say(|word| word.forerunners.iter().flatten().any(|name| name == it.name))
    };
    let retyped = shared.retyped.iter().filter(|it| it.values == portion.tally.values);
    let forms =
        Vec::from_iter(retyped.chain([&portion.tally]).map(|&tally| Portion { tally, ..portion.clone() }));
    let alike = batches.iter().filter(|it| forms.iter().any(|form| it.macs.have_portion(it.stored, form)));
    let (forerunners, others): (Vec<_>, Vec<_>) = alike.partition(gives_way);
    // All rows of a table's last batch are there. But a key that it deleted may be that of one of those rows, and an
    // update takes out all rows that share its key.
    let key_is_unique =
        table.unique_keys.iter().any(|key| key.columns.iter().all(|it| table.row_key.contains(it)));
    let only_puts_rows =
        key_is_unique && input.export.actions_on(table).all(|it| !matches!(it, Action::Delete(_)));
    // The last batch to change the table had these rows, or did just the same to it, and no list has come since.
    let is_in_effect = |it: &&Known| {
        let tallies = input.schema.tables.iter().map(|it| &it.name).zip(&shared.tallies);
        let mut own = tallies.filter(|(name, _)| **name == table.name || **name == table.deletions_name());
        let passes_list = matches!(portion.action, Action::Update(_))
            && table.patient_column().is_some()
            && earlier.two_say(|word| word.batches_before_lists.contains(it.name));
        let changes_nothing = it.macs.have_whole_correction(it.stored, input, portion)
            && (portion.has_own_keys || matches!(portion.action, Action::Delete(_)));
        earlier.two_say(|word| word.last_changes.iter().any(|last| last.get(&table.name) == Some(it.name)))
            && (changes_nothing
                || only_puts_rows
                || own.all(|(name, tally)| it.macs.have_table(it.stored, name, tally)))
            && !passes_list
    };
    let is_harmless = match portion.action {
        Action::Insert(_) => false,
        // A replacement takes the place of the old batch, so later changes apply to it as well.
        Action::Update(_) | Action::Delete(_) => !forerunners.is_empty() || others.iter().any(is_in_effect),
        Action::Withdraw => true,
    };
    others.last().filter(|_| !is_harmless).map(|it| it.name)
}
