//! Refuses a change that names patients otherwise than the hospital's earlier batches: under another token key, under
//! none, or in another column. It would match none of their rows.
//!
//! The hospital keeps no state for this. A batch's nonce is a random salt and two short MACs, under a secret of the
//! hospital. The first says that the batch names patients, and the second how. Both cover the salt, so to the parties the
//! whole nonce is random. The argument is in `journal/token-keys.md`.

use trefoil_ingest::TableTally;
use trefoil_schema::Table;
use trefoil_store::upload::Failure;
use trefoil_store::{BatchKind, Digest, encode};

use super::sharing::Input;
use super::stale::Earlier;
use crate::token::TokenKey;

const KEY_PURPOSE: &str = "trefoil token key";
const SALT_BYTES: usize = 16;
const MAC_BYTES: usize = 8;

/// The token key's fingerprint, with the name of a column that it has hashed. `None` if there is no key.
type Naming<'a> = Option<(&'a [u8], &'a str)>;

/// The nonce for a batch with these `tallies`, from `random` bytes.
pub(super) fn nonce(input: &Input, tallies: &[TableTally], random: [u8; 32]) -> Digest {
    let Some(column) = first_filled_column(input, tallies) else { return Digest(random) };
    let (secret, fingerprint) = (input.profile.key.secret(KEY_PURPOSE), fingerprint(input));
    let naming = fingerprint.as_deref().map(|key| (key, column));
    // Two tries with the same rows have the same `random` bytes.
    marked(&secret, &Digest(blake3::keyed_hash(&random, &encode(&naming)).into()), naming)
}

/// Whether the hospital has batches, of which none says how it names patients.
pub(super) fn is_unknown(input: &Input, earlier: &Earlier) -> bool {
    nonces(earlier).next().is_some() && marked_batches(input, earlier).is_empty()
}

/// Rows must name patients as some earlier batch does. A list must do so as all do, since it is said to apply to all.
pub(super) fn check(input: &Input, tallies: &[TableTally], earlier: &Earlier) -> Result<(), Failure> {
    if input.export.dialect.allows_other_token_key || first_filled_column(input, tallies).is_none() {
        return Ok(());
    }
    let fingerprint = fingerprint(input);
    let columns = input.schema.tables.iter().flat_map(patient_columns);
    let namings = Vec::from_iter(columns.map(|column| fingerprint.as_deref().map(|key| (key, column))));
    let (alike, others): (Vec<_>, Vec<_>) = marked_batches(input, earlier)
        .into_iter()
        .partition(|(_, nonce, secret)| namings.iter().any(|&it| marked(secret, nonce, it) == *nonce));
    let is_list = input.export.kind() == BatchKind::Patients;
    let Some((name, nonce, secret)) = others.last().filter(|_| is_list || alike.is_empty()) else {
        return Ok(());
    };
    let (how, remedy) = match fingerprint {
        None => ("with --token-key", "give that key"),
        Some(_) if marked(secret, nonce, None) == *nonce => {
            ("without --token-key", "if these are tokens already, leave that option out")
        }
        Some(_) => (
            "with another --token-key, or while the schema had another column for the patient",
            "give that key, or have that column declared the patient",
        ),
    };
    Err(Failure::Refused(format!(
        "batch {name:?} was sent {how}, so these patients may not match its own, and nothing was sent; {remedy}. \
         If that batch was the mistake, withdraw it. Only if the difference is meant, \
         give --allow-other-token-key"
    )))
}

/// The salt of `nonce`, and its two MACs.
fn marked(secret: &[u8; 32], nonce: &Digest, naming: Naming<'_>) -> Digest {
    let mut bytes = nonce.0;
    let (salt, macs) = bytes.split_at_mut(SALT_BYTES);
    for (mac, subject) in macs.chunks_mut(MAC_BYTES).zip([None, Some(naming)]) {
        mac.copy_from_slice(&blake3::keyed_hash(secret, &encode(&(&*salt, subject))).as_bytes()[..MAC_BYTES]);
    }
    Digest(bytes)
}

/// The name and the nonce of each batch that names patients, and the secret under which it says so.
fn marked_batches<'a>(input: &Input, earlier: &'a Earlier) -> Vec<(&'a String, Digest, [u8; 32])> {
    let keys = [&input.profile.key].into_iter().chain(&input.profile.earlier_keys);
    keys.map(|key| key.secret(KEY_PURPOSE))
        .flat_map(|secret| nonces(earlier).map(move |(name, nonce)| (name, nonce, secret)))
        .filter(|(_, nonce, secret)| {
            nonce.0.starts_with(&marked(secret, nonce, None).0[..SALT_BYTES + MAC_BYTES])
        })
        .collect()
}

/// Those on which two parties agree, of the batches that are in or may go in.
fn nonces(earlier: &Earlier) -> impl Iterator<Item = (&String, Digest)> {
    let all = earlier.macs.iter().flatten().map(|(name, macs)| (name, macs.0));
    all.filter(|&(name, nonce)| {
        earlier.macs.iter().filter(|list| list.get(name).is_some_and(|macs| macs.0 == nonce)).count() >= 2
            && !earlier.two_say(|word| word.withdrawn.iter().flatten().any(|it| it == name))
    })
}

fn fingerprint(input: &Input) -> Option<Vec<u8>> {
    input.export.dialect.token_key.as_ref().map(TokenKey::fingerprint)
}

fn first_filled_column<'a>(input: &'a Input, tallies: &[TableTally]) -> Option<&'a str> {
    let filled = input.schema.tables.iter().zip(tallies).filter(|(_, tally)| tally.rows > 0);
    filled.flat_map(|(table, _)| patient_columns(table)).next()
}

fn patient_columns(table: &Table) -> impl Iterator<Item = &str> {
    let columns = table.columns.iter().filter(|column| column.names_patients());
    columns.map(|column| column.name.as_str())
}
