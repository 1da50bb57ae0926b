//! What a record says. Its fields and variants are numbered, and a number is never used again.

use std::fmt;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use trefoil_wire::Role;

/// The most records that one can end by name.
pub const MAX_NAMED: usize = 192;
const MAX_RECORD_BYTES: usize = 8 << 10;

/// The hash of a [`crate::Proposal`].
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode, Serialize, Deserialize,
)]
#[cbor(transparent)]
pub struct RecordId(#[cbor(with = "minicbor::bytes")] pub [u8; 32]);

impl RecordId {
    /// No record has this id. A `Keep` that names it is a lease for saved tables, and only a record that names it ends such a lease.
    /// It is no field of its own, since a release that is rolled back to must read every record.
    pub const FOR_TABLES: Self = Self(*b"trefoil: a lease of saved tables");

    /// A `Keep` that names this asks that the lease with this id not count against their author's limit. It is its own inverse.
    pub fn uncounted(self) -> Self {
        Self(self.0.map(|byte| !byte))
    }
}

impl fmt::Display for RecordId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&blake3::Hash::from(self.0).to_hex())
    }
}

/// One event.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[cbor(map)]
pub struct Record {
    /// Who asks for it.
    #[n(0)]
    pub author: Author,
    /// Drawn by the author, so that nobody can name the record before it is made. An inherited record has none.
    #[cbor(n(1), with = "minicbor::bytes")]
    pub nonce: Option<[u8; 16]>,
    /// What happens.
    #[n(2)]
    pub body: Body,
}

/// On whose authority a record is made.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
pub enum Author {
    /// The parties themselves.
    #[n(0)]
    Parties,
    /// The researcher with this name.
    #[n(1)]
    Researcher(#[n(0)] String),
    /// The steward with this name.
    #[n(2)]
    Steward(#[n(0)] String),
}

/// The kinds of event.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[cbor(map)]
pub enum Body {
    /// A lease on a snapshot.
    #[n(0)]
    Keep {
        /// Which.
        #[n(0)]
        snapshot: SnapshotName,
        /// When it expires, in seconds since 1970.
        #[n(1)]
        until_s: u64,
        /// The author's leases on that number which end once this one is certified. See [`RecordId::FOR_TABLES`].
        #[n(2)]
        replaces: Vec<RecordId>,
    },
    /// The end of some of the author's leases.
    #[n(1)]
    EndLeases {
        /// The number of their snapshot.
        #[n(0)]
        snapshot: u64,
        /// Which.
        #[n(1)]
        leases: Vec<RecordId>,
    },
    /// The end of every approval of the study with this name.
    #[n(2)]
    WithdrawStudy(#[n(0)] String),
    /// The end of one of the author's detached queries, and of its result.
    #[n(3)]
    Discard {
        /// Which.
        #[n(0)]
        ticket: u64,
        /// When, in seconds since 1970. It only says for how long the record is needed.
        #[n(1)]
        time_s: u64,
    },
    /// The shares of one of the author's saved tables. A `Discard` of its ticket ends it.
    #[n(10)]
    StoreTable {
        /// That of the query that has made them.
        #[n(0)]
        ticket: u64,
        /// When, in seconds since 1970. It says which are deleted first, and when the record is forgotten.
        #[n(1)]
        time_s: u64,
        /// The one that the table is of.
        #[n(2)]
        snapshot: SnapshotName,
        /// The table's.
        #[n(3)]
        name: String,
        /// What they hold, where they lie, and their commitments.
        #[cbor(n(4), with = "minicbor::bytes")]
        shares: Vec<u8>,
    },
}

/// One snapshot. Its number alone will not do, since a log that operators have cut back uses its numbers again.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode, Serialize, Deserialize,
)]
#[cbor(map)]
pub struct SnapshotName {
    /// Its number in the log.
    #[n(0)]
    pub number: u64,
    /// The hash of its entry. Only an inherited lease may lack it.
    #[cbor(n(1), with = "minicbor::bytes")]
    pub digest: Option<[u8; 32]>,
    /// When it was made, in seconds since 1970.
    #[n(2)]
    pub made_s: u64,
}

impl Author {
    /// The author whose certificates have this role.
    pub fn of(role: &Role) -> Option<Self> {
        match role {
            Role::Researcher(name) => Some(Self::Researcher(name.clone())),
            Role::Steward(name) => Some(Self::Steward(name.clone())),
            _ => None,
        }
    }

    /// The other way round.
    pub fn role(&self) -> Role {
        match self {
            Self::Parties => Role::Coordinator,
            Self::Researcher(name) => Role::Researcher(name.clone()),
            Self::Steward(name) => Role::Steward(name.clone()),
        }
    }
}

impl Record {
    /// Whether a party has made it from what an earlier release stored. It then comes before every other record.
    pub fn is_inherited(&self) -> bool {
        self.nonce.is_none()
    }

    /// An ending only takes away. So it counts without a certificate, and no party can block it by not voting.
    pub fn is_ending(&self) -> bool {
        match self.body {
            Body::Keep { .. } | Body::StoreTable { .. } => false,
            Body::EndLeases { .. } | Body::WithdrawStudy(_) | Body::Discard { .. } => true,
        }
    }

    /// When it was made, if it is of a kind that is forgotten after a while.
    pub fn time_s(&self) -> Option<u64> {
        if let Body::Discard { time_s, .. } | Body::StoreTable { time_s, .. } = self.body {
            Some(time_s)
        } else {
            None
        }
    }

    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        minicbor::to_vec(self).expect("a vector takes any bytes")
    }

    /// Gives `None` unless this release understands every byte, and such an author may say such a thing.
    pub(crate) fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let record: Self = minicbor::decode(bytes).ok()?;
        // An earlier release took a study's name of any length.
        let fits = bytes.len() <= MAX_RECORD_BYTES || record.author == Author::Parties;
        let is_allowed = match (&record.author, &record.body) {
            (Author::Researcher(_), Body::Keep { .. }) => true,
            (
                Author::Researcher(_),
                Body::EndLeases { .. } | Body::Discard { .. } | Body::StoreTable { .. },
            )
            | (Author::Steward(_), Body::WithdrawStudy(_)) => !record.is_inherited(),
            (Author::Parties, Body::WithdrawStudy(_)) => record.is_inherited(),
            _ => false,
        };
        (fits && is_allowed && record.author.role().check_name().is_ok() && record.to_bytes() == bytes)
            .then_some(record)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn by_ada(body: Body) -> Record {
        Record { author: Author::Researcher("ada".into()), nonce: Some([1; 16]), body }
    }

    fn keep(replaces: Vec<RecordId>) -> Record {
        by_ada(Body::Keep {
            snapshot: SnapshotName { number: 2, digest: None, made_s: 3 },
            until_s: 4,
            replaces,
        })
    }

    #[test]
    fn a_record_keeps_its_bytes() {
        let hex = String::from_iter(keep(vec![]).to_bytes().iter().map(|byte| format!("{byte:02x}")));
        assert_eq!(hex, "a30082018163616461015001010101010101010101010101010101028200a300a20002020301040280");
    }

    #[test]
    fn a_record_with_an_unknown_field_or_the_wrong_author_or_too_many_names_is_not_read() {
        let largest = keep(vec![RecordId([0; 32]); MAX_NAMED]);
        assert_eq!(Record::from_bytes(&largest.to_bytes()), Some(largest));

        let mut with_field_9 = [keep(vec![]).to_bytes(), vec![9, 0]].concat();
        with_field_9[0] += 1;
        assert!(minicbor::decode::<Record>(&with_field_9).is_ok());
        assert_eq!(Record::from_bytes(&with_field_9), None);
        for record in [
            keep(vec![RecordId([0; 32]); 2 * MAX_NAMED]),
            by_ada(Body::WithdrawStudy("costs".into())),
            Record { nonce: None, ..by_ada(Body::EndLeases { snapshot: 1, leases: vec![] }) },
            Record { author: Author::Researcher("a\nb".into()), ..keep(vec![]) },
        ] {
            assert_eq!(Record::from_bytes(&record.to_bytes()), None);
        }
    }
}
