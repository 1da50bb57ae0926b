//! Leases, from when each party kept a list of its own.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_records::{Author, Body, Record, SnapshotName};
use trefoil_store::catalog::Term;
use trefoil_store::{Merge, Mirrored, StoreError, Versioned, decode};
use trefoil_wire::PARTIES;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Lease {
    number: u64,
    digest: Option<[u8; 32]>,
    made_s: u64,
    researcher: String,
    until_s: u64,
}

/// For each researcher, a number that grew with each of their requests.
type Stamps = BTreeMap<String, u64>;
/// As [`Holdings`], with no digests, and in the catalog alone.
type FirstHoldings = (Vec<(u64, u64, String, u64)>, Stamps);
/// The leases that another party had, and this one lacked.
type Claims = Versioned<[Vec<(Lease, u64, u64)>; PARTIES]>;

/// More fields follow these.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Holdings {
    leases: Vec<Lease>,
    stamps: Stamps,
}

/// Each researcher's leases are those of the copy that has their latest request.
impl Merge for Holdings {
    fn merge(&mut self, Self { mut leases, stamps }: Self) {
        self.leases.retain(|it| self.stamps.get(&it.researcher) >= stamps.get(&it.researcher));
        leases.retain(|it| stamps.get(&it.researcher) >= self.stamps.get(&it.researcher));
        self.leases.extend(leases);
        for (researcher, stamp) in stamps {
            self.stamps.entry(researcher).and_modify(|own| *own = stamp.max(*own)).or_insert(stamp);
        }
    }
}

/// The leases that have not expired, each with whether this party had granted it.
pub(super) async fn read(
    term: &Arc<Term>,
    store: &str,
    now_s: u64,
) -> Result<Vec<(Record, bool)>, StoreError> {
    let (mut holdings, mut claims, first) = tokio::try_join!(
        Mirrored::<Holdings>::peek(term.catalog(), store, "kept/leases"),
        Mirrored::<Claims>::peek(term.catalog(), store, "kept/claims"),
        term.catalog().get("kept/holds")
    )?;
    let mut holdings = holdings.remove("").unwrap_or_default();
    if let Some((leases, stamps)) = first.as_deref().and_then(decode::<FirstHoldings>) {
        let lease = |(number, made_s, researcher, until_s)| Lease {
            number,
            digest: None,
            made_s,
            researcher,
            until_s,
        };
        holdings.merge(Holdings { leases: leases.into_iter().map(lease).collect(), stamps });
    }
    let claims =
        claims.remove("").into_iter().flat_map(|it| it.value).flatten().map(|(lease, ..)| (lease, false));
    let all = holdings.leases.into_iter().map(|lease| (lease, true)).chain(claims);
    Ok(all.filter(|(lease, _)| lease.until_s > now_s).map(|(lease, is_own)| (lease.into(), is_own)).collect())
}

impl From<Lease> for Record {
    fn from(Lease { number, digest, made_s, researcher, until_s }: Lease) -> Self {
        let body =
            Body::Keep { snapshot: SnapshotName { number, digest, made_s }, until_s, replaces: Vec::new() };
        Self { author: Author::Researcher(researcher), nonce: None, body }
    }
}
