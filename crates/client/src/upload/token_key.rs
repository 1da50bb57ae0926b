//! Which token key a batch was sent under. The argument is in `journal/token-keys.md`.
//!
//! A batch's nonce is a random salt, a tag, and the key's check value. So every enrolment of the hospital can read it.
//! Releases 0.3.0 and 0.4.0 wrote two MACs there, which only the profile that sent the batch can read.

use trefoil_schema::{Schema, TokenCheck};
use trefoil_store::{Digest, encode};
use trefoil_wire::Profile;

use crate::files::Dialect;
use crate::token::TokenKey;

const SALT_BYTES: usize = 16;
const MAC_BYTES: usize = 8;

/// A token key, as far as anybody may know it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PublicKey {
    /// The command had no key. Its files may have had tokens.
    None,
    /// One that may be guessed, and so has no check value. Only releases before 0.4.0 sent rows under it.
    Weak,
    Checked(TokenCheck),
}

impl PublicKey {
    pub fn of(dialect: &Dialect) -> Self {
        dialect.key().map_or(Self::None, |key| key.check_value().map_or(Self::Weak, Self::Checked))
    }

    /// The nonce for a batch under this key, from `random` bytes.
    pub fn nonce(self, random: [u8; 32]) -> Digest {
        // Two tries with the same rows have the same `random` bytes.
        self.marking(blake3::keyed_hash(&random, &encode(&self.parts())).into())
    }

    fn in_nonce(nonce: Digest) -> Option<Self> {
        let value = TokenCheck(u64::from_be_bytes(*nonce.0.last_chunk()?));
        [Self::None, Self::Weak, Self::Checked(value)].into_iter().find(|key| key.marking(nonce.0) == nonce)
    }

    fn parts(self) -> (u8, u64) {
        match self {
            Self::None => (0, 0),
            Self::Weak => (1, 0),
            Self::Checked(value) => (2, value.0),
        }
    }

    fn marking(self, mut nonce: [u8; 32]) -> Digest {
        let (salt, mark) = nonce.split_at_mut(SALT_BYTES);
        let tag = Digest::of("trefoil token key", &(&*salt, self.parts()));
        mark.copy_from_slice(&[&tag.0[..MAC_BYTES], &self.parts().1.to_be_bytes()].concat());
        Digest(nonce)
    }
}

/// An earlier batch's key, beside that of the present command.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SentUnder {
    /// Also if neither has a key.
    SameKey,
    OtherKey,
    NoKey,
    /// Release 0.2.0 has sent it, or 0.3.0 or 0.4.0 under a key that this profile lacks.
    Unknown,
}

impl SentUnder {
    pub fn comparing(batch: PublicKey, own: PublicKey) -> Self {
        match batch {
            _ if batch == own => Self::SameKey,
            PublicKey::None => Self::NoKey,
            _ => Self::OtherKey,
        }
    }

    /// What the `nonce` of a batch under this `schema` says.
    pub fn read(nonce: Digest, schema: &Schema, profile: &Profile, dialect: &Dialect) -> Self {
        if let Some(key) = PublicKey::in_nonce(nonce) {
            return Self::comparing(key, PublicKey::of(dialect));
        }
        let Some(mark) = PrivateMark::in_nonce(nonce, profile) else { return Self::Unknown };
        if mark.has(None) {
            return Self::comparing(PublicKey::None, PublicKey::of(dialect));
        }
        let fingerprint = dialect.key().map(TokenKey::fingerprint);
        let mut columns = schema.tables.iter().flat_map(|table| &table.columns);
        match fingerprint.is_some_and(|key| columns.any(|column| mark.has(Some((&key, &column.name))))) {
            true => Self::SameKey,
            false => Self::OtherKey,
        }
    }
}

/// Whether this profile can tell the key of the batch with this `nonce`.
pub(super) fn is_marked(nonce: Digest, profile: &Profile) -> bool {
    PublicKey::in_nonce(nonce).is_some() || PrivateMark::in_nonce(nonce, profile).is_some()
}

/// A nonce of release 0.3.0 or 0.4.0. Its first MAC covers the salt and one of three kinds of batch. The second also
/// covers the key's fingerprint and the name of one column that the key has hashed.
struct PrivateMark {
    nonce: Digest,
    secret: [u8; 32],
    kind: u8,
}

type HashedColumn<'a> = (&'a [u8], &'a str);

impl PrivateMark {
    fn in_nonce(nonce: Digest, profile: &Profile) -> Option<Self> {
        let keys = [&profile.key].into_iter().chain(&profile.earlier_keys);
        let secrets = keys.map(|key| key.secret("trefoil token key"));
        let mut marks = secrets.flat_map(|secret| (0..3).map(move |kind| Self { nonce, secret, kind }));
        marks.find(|mark| mark.nonce.0[SALT_BYTES..].starts_with(&mark.mac(None)))
    }

    fn has(&self, hashed: Option<HashedColumn<'_>>) -> bool {
        self.nonce.0.ends_with(&self.mac(Some(hashed)))
    }

    fn mac(&self, subject: Option<Option<HashedColumn<'_>>>) -> [u8; MAC_BYTES] {
        let message = encode(&(&self.nonce.0[..SALT_BYTES], self.kind, subject));
        blake3::keyed_hash(&self.secret, &message).as_bytes().as_chunks().0[0]
    }
}

/// The nonce that release 0.4.0 gave a batch which names patients in this `column`, or in none.
#[cfg(test)]
pub(super) fn private_nonce(
    salt: [u8; 32],
    profile: &Profile,
    dialect: &Dialect,
    column: Option<&str>,
) -> Digest {
    let mark = PrivateMark { nonce: Digest(salt), secret: profile.key.secret("trefoil token key"), kind: 0 };
    let fingerprint = dialect.key().map(TokenKey::fingerprint);
    let macs = [mark.mac(None), mark.mac(Some(fingerprint.as_deref().zip(column)))];
    Digest([&salt[..SALT_BYTES], macs.as_flattened()].concat().try_into().unwrap())
}
