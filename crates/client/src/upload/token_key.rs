//! Refuses a change whose patients would not match those who are stored. New rows must be under the network's token key.
//! Any change must name patients as the hospital's earlier batches do, which may be older than that key or its check value.
//!
//! The hospital keeps no state for this. A batch's nonce is a random salt and two short MACs, under a secret of the
//! hospital. The first says where the batch names patients, and the second how. Both cover the salt, so to the parties the
//! whole nonce is random. The argument is in `journal/token-keys.md`.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_ingest::TableTally;
use trefoil_schema::Table;
use trefoil_store::upload::Failure;
use trefoil_store::{BatchKind, Digest, encode};

use super::sharing::Input;
use super::stale::Earlier;
use crate::files::Action;
use crate::token::TokenKey;

const KEY_PURPOSE: &str = "trefoil token key";
const SALT_BYTES: usize = 16;
const MAC_BYTES: usize = 8;

/// The token key's fingerprint, with the name of a column that it has hashed. `None` if there is no key.
type Naming<'a> = Option<(&'a [u8], &'a str)>;

/// Where a batch names patients.
#[derive(Clone, Copy, PartialEq)]
enum Patients {
    InRows,
    /// It only withdraws or deletes.
    InLists,
    Nowhere,
}

/// An earlier batch whose nonce has the MACs.
struct Mark<'a> {
    name: &'a String,
    nonce: Digest,
    secret: [u8; 32],
    patients: Patients,
}

impl Mark<'_> {
    fn has(&self, naming: Naming<'_>) -> bool {
        marked(&self.secret, &self.nonce, self.patients, naming) == self.nonce
    }
}

/// The nonce for a batch with these `tallies`, from `random` bytes.
pub(super) fn nonce(input: &Input, tallies: &[TableTally], random: [u8; 32]) -> Digest {
    let (patients, column) =
        (patients(input, tallies), filled_tables(input, tallies).flat_map(patient_columns).next());
    let (secret, fingerprint) = (input.profile.key.secret(KEY_PURPOSE), fingerprint(input));
    let naming = fingerprint.as_deref().zip(column);
    // Two tries with the same rows have the same `random` bytes.
    marked(&secret, &Digest(blake3::keyed_hash(&random, &encode(&naming)).into()), patients, naming)
}

fn patients(input: &Input, tallies: &[TableTally]) -> Patients {
    let adds_to =
        |table| input.export.actions_on(table).any(|it| matches!(it, Action::Insert(_) | Action::Update(_)));
    match filled_tables(input, tallies).next() {
        Some(_) if filled_tables(input, tallies).any(adds_to) => Patients::InRows,
        Some(_) => Patients::InLists,
        None => Patients::Nowhere,
    }
}

/// Whether the hospital has a batch that does not say how it names patients.
pub(super) fn is_unknown(input: &Input, earlier: &Earlier) -> bool {
    let marks = marks(input, earlier);
    nonces(earlier).into_keys().any(|name| marks.iter().all(|it| it.name != name))
}

/// Rows must name patients as some earlier rows do, and as all lists do, which are to keep patients out of them. A list
/// must do so as all batches do, since it is said to apply to all.
///
/// A part of a refresh comes with the lists that this `ends`. Its rows meet only the other lists in force.
pub(super) fn check(
    input: &Input,
    tallies: &[TableTally],
    earlier: &Earlier,
    ends: Option<&BTreeSet<String>>,
) -> Result<(), Failure> {
    let (dialect, patients) = (&input.export.dialect, patients(input, tallies));
    if patients == Patients::Nowhere {
        return Ok(());
    }
    let fingerprint = fingerprint(input);
    let columns = input.schema.tables.iter().flat_map(patient_columns);
    let mut namings = Vec::from_iter(columns.map(|column| fingerprint.as_deref().map(|key| (key, column))));
    // The hospital's own tokens were sent without a key until the network had a check value.
    namings.extend(dialect.key_of_tokens.as_ref().map(|_| None));
    // A list that could not be compared with the rows before it shows nothing of their key.
    let lists_count = !is_unknown(input, earlier);
    let is_list = input.export.kind() == BatchKind::Patients;
    let stays_in_force = |mark: &Mark<'_>| {
        earlier.two_say(|it| it.lists_in_force.iter().flatten().any(|name| name == mark.name))
            && ends.is_none_or(|ends| !ends.contains(mark.name))
    };
    let was_superseded =
        |mark: &Mark<'_>| earlier.two_say(|it| it.superseded.iter().flatten().any(|name| name == mark.name));
    let is_superseded =
        |mark: &Mark<'_>| if ends.is_some() { !stays_in_force(mark) } else { was_superseded(mark) };
    let marks = marks(input, earlier);
    let is_alike = |mark: &Mark<'_>| namings.iter().any(|&it| mark.has(it));
    let (alike, others): (Vec<_>, Vec<_>) = marks
        .iter()
        .filter(|mark| match mark.patients {
            // Retained snapshots keep superseded rows, so a list must still reach those.
            Patients::InRows => is_list || !is_superseded(mark),
            Patients::InLists => (lists_count || ends.is_some()) && !is_superseded(mark),
            Patients::Nowhere => false,
        })
        .partition(|mark| is_alike(mark));
    // A withdrawal never waits for the operators if it reaches the hospital's rows, whatever their key.
    if patients == Patients::InRows || !alike.iter().any(|mark| mark.patients == Patients::InRows) {
        dialect.check_key(&input.schema).map_err(Failure::Refused)?;
    }
    if !dialect.allows_other_token_key {
        // A refresh may follow the network to a new key. To take one up or to drop one is more likely a slip.
        let rows = || marks.iter().filter(|it| it.patients == Patients::InRows && !was_superseded(it));
        let switches = |mark: &Mark<'_>| !is_alike(mark) && (fingerprint.is_none() || mark.has(None));
        if let Some(mark) = rows().next_back().filter(|_| ends.is_some() && !is_list && rows().all(switches))
        {
            return Err(differs_from(mark, fingerprint.is_some()));
        }
        let is_unmarked = |name: &&String| marks.iter().all(|it| it.name != *name) && earlier.has_macs(name);
        let unmarked = nonces(earlier).into_keys().find(is_unmarked);
        if let Some(name) = unmarked.filter(|_| fingerprint.is_none() && (is_list || ends.is_some())) {
            return Err(Failure::Refused(format!(
                "batch {name:?} does not say whether it was sent with --token-key, so nothing was sent. If it was, give \
                 that key, once the operators have signed its check value. If it was not, give --allow-other-token-key"
            )));
        }
    }
    // No option overrides these two, since a withdrawn patient would be in an answer.
    let named =
        |marks: Vec<&Mark<'_>>| Vec::from_iter(marks.iter().map(|it| format!("{:?}", it.name))).join(", ");
    let (unreached, unmatched): (Vec<_>, Vec<_>) =
        others.iter().copied().partition(|mark| is_superseded(mark));
    if ends.is_some() && !unmatched.is_empty() {
        return Err(Failure::Refused(format!(
            "these opt-out lists name patients under another token key or in another column, and would keep nobody out, \
             so nothing was sent: {}. End each with --end-list, and give all their patients in --opt-outs",
            named(unmatched)
        )));
    }
    if !unreached.is_empty() {
        return Err(Failure::Refused(format!(
            "these batches name patients under another token key or in another column, so the list would not reach their \
             rows, and nothing was sent: {}. First erase each with `trefoil withdraw --batch NAME`",
            named(unreached)
        )));
    }
    let is_in_the_way = |mark: &&Mark<'_>| is_list || alike.is_empty() || mark.patients == Patients::InLists;
    let in_the_way = others.into_iter().rfind(is_in_the_way).filter(|_| !dialect.allows_other_token_key);
    in_the_way.map_or(Ok(()), |mark| Err(differs_from(mark, fingerprint.is_some())))
}

/// The refusal of a change that names patients otherwise than the batch with this `mark`.
fn differs_from(mark @ Mark { name, .. }: &Mark<'_>, has_key: bool) -> Failure {
    let (how, remedy) = match has_key {
        false => ("with --token-key", "give that key"),
        true if mark.has(None) => (
            "without --token-key",
            "if that batch has tokens of this key, make these with `trefoil token` too, and give --tokens-made-with",
        ),
        true => (
            "with another --token-key, or while the schema had another column for the patient",
            "give that key, or have that column declared the patient",
        ),
    };
    Failure::Refused(format!(
        "batch {name:?} was sent {how}, so these patients may not match its own, and nothing was sent; {remedy}. \
         If that batch was the mistake, or the network has a new key, withdraw it and send it again under this key, \
         lists of patients before rows. Only if the difference is meant, give --allow-other-token-key"
    ))
}

/// The salt of `nonce`, and its two MACs.
fn marked(secret: &[u8; 32], nonce: &Digest, patients: Patients, naming: Naming<'_>) -> Digest {
    let mut bytes = nonce.0;
    let (salt, macs) = bytes.split_at_mut(SALT_BYTES);
    for (mac, subject) in macs.chunks_mut(MAC_BYTES).zip([None, Some(naming)]) {
        mac.copy_from_slice(
            &blake3::keyed_hash(secret, &encode(&(&*salt, patients as u8, subject))).as_bytes()[..MAC_BYTES],
        );
    }
    Digest(bytes)
}

fn marks<'a>(input: &Input, earlier: &'a Earlier) -> Vec<Mark<'a>> {
    let keys = [&input.profile.key].into_iter().chain(&input.profile.earlier_keys);
    keys.map(|key| key.secret(KEY_PURPOSE))
        .flat_map(|secret| nonces(earlier).into_iter().map(move |(name, nonce)| (name, nonce, secret)))
        .flat_map(|(name, nonce, secret)| {
            [Patients::InRows, Patients::InLists, Patients::Nowhere].map(|patients| Mark {
                name,
                nonce,
                secret,
                patients,
            })
        })
        .filter(|Mark { nonce, secret, patients, .. }| {
            nonce.0.starts_with(&marked(secret, nonce, *patients, None).0[..SALT_BYTES + MAC_BYTES])
        })
        .collect()
}

/// Those on which two parties agree, of the batches that are in or may go in.
fn nonces(earlier: &Earlier) -> BTreeMap<&String, Digest> {
    let all = earlier.macs.iter().flatten().map(|(name, macs)| (name, macs.0));
    all.filter(|&(name, nonce)| {
        earlier.macs.iter().filter(|list| list.get(name).is_some_and(|macs| macs.0 == nonce)).count() >= 2
            && !earlier.two_say(|word| word.withdrawn.iter().flatten().any(|it| it == name))
    })
    .collect()
}

fn fingerprint(input: &Input) -> Option<Vec<u8>> {
    input.export.dialect.key().map(TokenKey::fingerprint)
}

/// Those that name patients.
fn filled_tables<'a>(input: &'a Input, tallies: &[TableTally]) -> impl Iterator<Item = &'a Table> {
    let filled = input.schema.tables.iter().zip(tallies).filter(|(_, tally)| tally.rows > 0);
    filled.map(|(table, _)| table).filter(|table| patient_columns(table).next().is_some())
}

fn patient_columns(table: &Table) -> impl Iterator<Item = &str> {
    let columns = table.columns.iter().filter(|column| column.names_patients());
    columns.map(|column| column.name.as_str())
}
