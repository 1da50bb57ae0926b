//! Which token key a batch was sent under. The argument is in `journal/token-keys.md`.
//!
//! A batch's nonce is 8 random bytes and two marks. Every enrolment of the hospital can read the first. The second is the one
//! of releases 0.3.0 and 0.4.0, which only the profile that sent the batch can read. Hospitals go by it after a rollback.

use trefoil_ingest::TableTally;
use trefoil_schema::{Column, Schema, Table, TokenCheck};
use trefoil_store::{Digest, encode};
use trefoil_wire::Profile;

use super::sharing::Input;
use crate::files::{Action, Dialect};
use crate::token::TokenKey;

const RANDOM_BYTES: usize = 8;
/// The public mark has two parts of this length. One shows that it is a mark, and the other covers the key.
const TAG_BYTES: usize = 4;
/// What the private mark takes for a random salt.
const SALT_BYTES: usize = RANDOM_BYTES + 2 * TAG_BYTES;
const MAC_BYTES: usize = 8;
const SECRET_PURPOSE: &str = "trefoil token key";

/// The nonce for a batch with these `tallies`, from `random` bytes.
pub(super) fn nonce(input: &Input, tallies: &[TableTally], random: [u8; 32]) -> Digest {
    let filled = input.schema.tables.iter().zip(tallies).filter(|(_, tally)| tally.rows > 0);
    let with_patients = Vec::from_iter(
        filled.filter_map(|(it, _)| Some((it, it.columns.iter().find(|it| it.names_patients())?))),
    );
    let gets_rows = |&(table, _): &(&Table, &Column)| {
        input.export.actions_on(table).any(|it| matches!(it, Action::Insert(_) | Action::Update(_)))
    };
    let patients = match with_patients.first() {
        Some(_) if with_patients.iter().any(gets_rows) => Patients::InRows,
        Some(_) => Patients::InLists,
        None => Patients::Nowhere,
    };
    let (dialect, column) = (&input.export.dialect, with_patients.first().map(|(_, it)| &*it.name));
    privately_marked(PublicKey::of(dialect).salt(random), &input.profile, dialect, patients, column)
}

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

    /// The first half of a nonce under this key, from `random` bytes.
    pub fn salt(self, random: [u8; 32]) -> [u8; SALT_BYTES] {
        // Two tries with the same rows have the same `random` bytes.
        self.marking(&blake3::keyed_hash(&random, &encode(&self.parts())).as_bytes()[..RANDOM_BYTES])
    }

    fn is_in(self, nonce: Digest) -> bool {
        nonce.0.starts_with(&self.marking(&nonce.0[..RANDOM_BYTES]))
    }

    fn any_is_in(nonce: Digest) -> bool {
        nonce.0.starts_with(&Self::None.marking(&nonce.0[..RANDOM_BYTES])[..RANDOM_BYTES + TAG_BYTES])
    }

    fn parts(self) -> (u8, u64) {
        match self {
            Self::None => (0, 0),
            Self::Weak => (1, 0),
            Self::Checked(value) => (2, value.0),
        }
    }

    fn marking(self, random: &[u8]) -> [u8; SALT_BYTES] {
        let [mark, key] = [None, Some(self.parts())].map(|it| Digest::of("trefoil token key", &(random, it)));
        [random, &mark.0[..TAG_BYTES], &key.0[..TAG_BYTES]].concat().try_into().expect("the lengths add up")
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
        match PublicKey::any_is_in(nonce) {
            true if PublicKey::of(dialect).is_in(nonce) => Self::SameKey,
            true if PublicKey::None.is_in(nonce) => Self::NoKey,
            true => Self::OtherKey,
            false => Self::read_privately(nonce, schema, profile, dialect),
        }
    }

    fn read_privately(nonce: Digest, schema: &Schema, profile: &Profile, dialect: &Dialect) -> Self {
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
    PublicKey::any_is_in(nonce) || PrivateMark::in_nonce(nonce, profile).is_some()
}

/// Where a batch names patients.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Patients {
    InRows,
    /// It only withdraws or deletes.
    InLists,
    Nowhere,
}

/// Two MACs at the end of a nonce. The first covers the salt and where the batch names patients. The second also
/// covers the key's fingerprint and the name of one column that the key has hashed.
struct PrivateMark {
    nonce: Digest,
    secret: [u8; 32],
    patients: Patients,
}

type HashedColumn<'a> = (&'a [u8], &'a str);

impl PrivateMark {
    fn in_nonce(nonce: Digest, profile: &Profile) -> Option<Self> {
        let keys = [&profile.key].into_iter().chain(&profile.earlier_keys);
        let secrets = keys.map(|key| key.secret(SECRET_PURPOSE));
        let kinds = [Patients::InRows, Patients::InLists, Patients::Nowhere];
        let mut marks = secrets.flat_map(|secret| kinds.map(|patients| Self { nonce, secret, patients }));
        marks.find(|mark| mark.nonce.0[SALT_BYTES..].starts_with(&mark.mac(None)))
    }

    fn has(&self, hashed: Option<HashedColumn<'_>>) -> bool {
        self.nonce.0.ends_with(&self.mac(Some(hashed)))
    }

    fn mac(&self, subject: Option<Option<HashedColumn<'_>>>) -> [u8; MAC_BYTES] {
        let message = encode(&(&self.nonce.0[..SALT_BYTES], self.patients as u8, subject));
        blake3::keyed_hash(&self.secret, &message).as_bytes().as_chunks().0[0]
    }
}

/// The nonce with this `salt` for a batch whose first `column` of patients has this name.
pub(super) fn privately_marked(
    salt: [u8; SALT_BYTES],
    profile: &Profile,
    dialect: &Dialect,
    patients: Patients,
    column: Option<&str>,
) -> Digest {
    let mut mark =
        PrivateMark { nonce: Digest::default(), secret: profile.key.secret(SECRET_PURPOSE), patients };
    mark.nonce.0[..SALT_BYTES].copy_from_slice(&salt);
    let fingerprint = dialect.key().map(TokenKey::fingerprint);
    let macs = [mark.mac(None), mark.mac(Some(fingerprint.as_deref().zip(column)))];
    mark.nonce.0[SALT_BYTES..].copy_from_slice(macs.as_flattened());
    mark.nonce
}

#[cfg(test)]
mod tests {
    use trefoil_node::dev::DevNetwork;
    use trefoil_schema::{Definition, SchemaVersion};
    use trefoil_store::{BatchName, RecordedSchema};
    use trefoil_wire::{Policy, Role};

    use super::*;
    use crate::files::{Export, Sources};
    use crate::upload::Workspace;
    use crate::upload::sharing::SharedBatch;

    /// See journal/bugs/S5762.
    #[test]
    fn both_marks_of_a_batch_tell_its_key() {
        let [own, other] = [(); 2].map(|()| TokenKey::generate().parse::<TokenKey>().unwrap());
        let ddl =
            own.check_value().unwrap().declaration() + "CREATE TABLE t (id BIGINT); CREATE INDEX ON t (id);";
        let network = DevNetwork::generate(ddl.clone(), 1, Policy::Open, 1).unwrap();
        let (profile, folder) = (network.profile(Role::Hospital(1)).unwrap(), tempfile::tempdir().unwrap());
        let version = SchemaVersion::first(Definition { ddl, hospitals: 1, capacities: Vec::new() }).unwrap();
        let (schema, file) = (RecordedSchema::new(version), folder.path().join("t.csv"));
        std::fs::write(&file, "id\n7\n").unwrap();
        let [own, other] = [own, other].map(|key| Dialect { token_key: Some(key), ..Dialect::default() });
        for (action, patients) in
            [(Action::Withdraw, Patients::InLists), (Action::Insert("t".into()), Patients::InRows)]
        {
            let sources = Sources::Files(vec![(action, file.clone())]);
            let export = Export { sources, dialect: own.clone(), replaces: None };
            let name = BatchName { hospital: 1, name: "batch".into() };
            let input = Input::new(&profile, name, export, &Workspace::new(folder.path()), &schema);
            let nonce = SharedBatch::prepare(&input, &|_| ()).unwrap().batch.nonce;
            assert_eq!(PrivateMark::in_nonce(nonce, &profile).unwrap().patients, patients);
            for read in [SentUnder::read, SentUnder::read_privately] {
                let keys = [&own, &other].map(|it| read(nonce, &schema.version.schema, &profile, it));
                assert_eq!(keys, [SentUnder::SameKey, SentUnder::OtherKey]);
            }
        }
    }
}
