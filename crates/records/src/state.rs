//! What a set of records comes to.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Author, Body, Record, RecordId, RecordSet, SnapshotName};

/// The facts that stand at one party.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct State {
    /// The leases that no record has ended. Some may have expired, which is for the caller's clock to say.
    pub leases: Vec<Lease>,
    /// Each researcher and snapshot that have ever had a lease, ended or not.
    pub ever_leased: BTreeSet<(String, SnapshotName)>,
    /// By name.
    pub withdrawn_studies: BTreeSet<String>,
    /// Each with its researcher, and the time in one of its records.
    pub discarded_tickets: BTreeMap<(String, u64), u64>,
    /// Those that this party has voted for and that are not discarded, the newest first.
    pub tables: Vec<StoredTable>,
}

/// A [`Body::StoreTable`].
#[derive(Clone, Debug, PartialEq)]
pub struct StoredTable {
    /// Whose it is.
    pub researcher: String,
    /// As in the record.
    pub ticket: u64,
    /// As in the record.
    pub time_s: u64,
    /// As in the record.
    pub snapshot: SnapshotName,
    /// As in the record.
    pub name: String,
    /// As in the record.
    pub shares: Vec<u8>,
    /// If not, the shares are kept but not read.
    pub is_certified: bool,
}

/// A [`Body::Keep`] that has not been ended.
#[derive(Clone, Debug, PartialEq)]
pub struct Lease {
    /// Its record.
    pub id: RecordId,
    /// Whose it is.
    pub researcher: String,
    /// What it keeps.
    pub snapshot: SnapshotName,
    /// When it expires, in seconds since 1970.
    pub until_s: u64,
    /// If not, the researcher has asked for it by `snapshots keep`.
    pub is_for_tables: bool,
    /// The ids in its record. See [`RecordId::uncounted`].
    pub named: Vec<RecordId>,
    /// How far it has come.
    pub status: LeaseStatus,
}

/// Each does all that the one before does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LeaseStatus {
    /// Another party has inherited it. It saves the snapshot's files.
    Claimed,
    /// This party has voted for it, so somebody may have a certificate. It counts against the researcher's limit.
    Voted,
    /// It is certified, or this party has inherited it. The snapshot is read, and repaired.
    Granted,
}

impl State {
    /// Works it out.
    pub fn of(set: &RecordSet) -> Self {
        // `None` stands for the inherited leases, which come before every record that could name them.
        let mut ended = BTreeSet::new();
        for (record, votes) in set.records.values().filter(|(record, _)| !record.is_inherited()) {
            let (number, named) = match &record.body {
                Body::Keep { snapshot, replaces, .. } if votes.is_certificate() => {
                    (snapshot.number, replaces)
                }
                Body::EndLeases { snapshot, leases } => (*snapshot, leases),
                _ => continue,
            };
            let scope = (&record.author, number, named.contains(&RecordId::FOR_TABLES));
            ended.extend(named.iter().map(Some).chain([None]).map(|id| (scope, id)));
        }
        let mut state = Self::default();
        for (id, (record, votes)) in &set.records {
            let name = Some(id).filter(|_| !record.is_inherited());
            match (&record.author, &record.body) {
                (
                    author @ Author::Researcher(researcher),
                    &Body::Keep { snapshot, until_s, ref replaces },
                ) => {
                    let is_for_tables = replaces.contains(&RecordId::FOR_TABLES);
                    state.ever_leased.insert((researcher.clone(), snapshot));
                    if ended.contains(&((author, snapshot.number, is_for_tables), name)) {
                        continue;
                    }
                    let status = match votes.has(set.party) {
                        true if votes.is_certificate() || record.is_inherited() => LeaseStatus::Granted,
                        true => LeaseStatus::Voted,
                        false => LeaseStatus::Claimed,
                    };
                    state.leases.push(Lease {
                        id: *id,
                        researcher: researcher.clone(),
                        snapshot,
                        until_s,
                        is_for_tables,
                        named: replaces.clone(),
                        status,
                    });
                }
                (Author::Researcher(name), &Body::Discard { ticket, time_s }) => {
                    _ = state.discarded_tickets.insert((name.clone(), ticket), time_s)
                }
                (
                    Author::Researcher(researcher),
                    Body::StoreTable { ticket, time_s, snapshot, name, shares },
                ) if votes.has(set.party) => {
                    state.tables.push(StoredTable {
                        researcher: researcher.clone(),
                        ticket: *ticket,
                        time_s: *time_s,
                        snapshot: *snapshot,
                        name: name.clone(),
                        shares: shares.clone(),
                        is_certified: votes.is_certificate(),
                    });
                }
                (_, Body::WithdrawStudy(study)) => _ = state.withdrawn_studies.insert(study.clone()),
                _ => {}
            }
        }
        state
            .tables
            .retain(|table| !state.discarded_tickets.contains_key(&(table.researcher.clone(), table.ticket)));
        state.tables.sort_by_key(|table| std::cmp::Reverse(table.time_s));
        state
    }

    /// Whether `record` ends something that stands. There can be no more of those than of the things that they end.
    pub(crate) fn is_reduced_by(&self, record: &Record) -> bool {
        let (Author::Researcher(name), Body::EndLeases { snapshot, leases }) = (&record.author, &record.body)
        else {
            return false;
        };
        let is_its = |it: &&Lease| {
            (&it.researcher, it.snapshot.number, it.is_for_tables)
                == (name, *snapshot, leases.contains(&RecordId::FOR_TABLES))
        };
        self.leases.iter().filter(is_its).any(|lease| leases.contains(&lease.id))
    }
}
