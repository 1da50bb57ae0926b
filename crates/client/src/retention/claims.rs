//! The leases that the saved tables in one folder of notes have on their snapshots.
//!
//! Each is noted by its record's id before any party hears of it, and no other is ever renewed or ended here. A lease
//! ends only while no committed table is of its snapshot and no session has that [`InUse`].

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{File, TryLockError};
use std::io;
use std::os::unix::fs::MetadataExt;

use serde::{Deserialize, Serialize};
use trefoil_protocol::retention::{LeaseTerms, RetentionRequest, TableLease};
use trefoil_records::{Body, MAX_NAMED, RecordId};
use trefoil_store::upload::Failure;
use trefoil_wire::{PARTIES, Profile};

use super::certify::ALL_THERE;
use super::leases::{DAY_S, seconded};
use super::{POLL, RetentionClient};
use crate::notes::Notes;

const FILE: &str = "claims.json";
/// The end of each lease that an earlier release took for a table, by its snapshot.
const EARLIER_FILE: &str = "leases-of-tables.json";
/// A lease is so much longer than its term, and so serves the tables that are made in that time too. An author's
/// records are bounded, and a script may make thousands of tables.
const SLACK_S: u64 = DAY_S / 4;

/// The snapshot that a table is of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TableSnapshot {
    /// Its number in the log.
    pub number: u64,
    /// The hash of its entry.
    pub digest: [u8; 32],
}

/// For how long a table's snapshot is kept, unless a party allows less.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Term {
    /// For a table that is temporary, or has been dropped.
    TwoDays,
    /// For a lasting one.
    Year,
}

impl Term {
    fn days(self) -> u32 {
        match self {
            Term::TwoDays => 2,
            Term::Year => 365,
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Claim {
    id: RecordId,
    snapshot: TableSnapshot,
    term: Term,
    /// That of the snapshot, or of a revision.
    signed_number: u64,
    until_s: u64,
    /// Whether all three parties have granted it, and no ending has been sent.
    is_confirmed: bool,
    /// The inode of the notes that took it. A copy of them takes its own leases, and leaves these alone.
    folder: u64,
}

/// While it lives, no process ends these notes' leases with that snapshot and term. It is a lock, so a kill ends it too.
pub struct InUse(File);

impl Drop for InUse {
    fn drop(&mut self) {
        // A child process that is being started has the file open too.
        _ = self.0.unlock();
    }
}

/// The snapshots of the lasting tables that are committed.
type Needed = fn(&Notes) -> io::Result<BTreeSet<TableSnapshot>>;

/// Takes and ends the leases of one folder's saved tables.
pub struct Claims {
    parties: RetentionClient,
    notes: Notes,
    needed: Needed,
}

fn unusable(error: io::Error) -> Failure {
    Failure::Unavailable(format!("the notes on saved tables cannot be used: {error}"))
}

impl Claims {
    /// Connects when first used.
    pub fn new(profile: &Profile, notes: &Notes, needed: Needed) -> Result<Self, Failure> {
        Ok(Self { parties: RetentionClient::new(profile)?, notes: notes.clone(), needed })
    }

    /// Has a snapshot kept for a table that is being made. If it has just been replaced, one that `may_be_later` will do.
    /// `staying` are the snapshots of the lasting tables that the session would be left with if it committed now.
    pub async fn take(
        &self,
        number: u64,
        may_be_later: bool,
        term: Term,
        staying: &BTreeSet<TableSnapshot>,
    ) -> Result<(TableSnapshot, InUse), Failure> {
        match may_be_later {
            true => self.parties.on_this_or_later(number, |number| self.take_on(number, term, staying)).await,
            false => self.take_on(number, term, staying).await,
        }
    }

    /// At a limit, the leases of tables that no longer exist make way, the oldest first. Then those of the tables that the
    /// session has dropped are left out of the count. They must stand until it commits.
    async fn take_on(
        &self,
        number: u64,
        term: Term,
        staying: &BTreeSet<TableSnapshot>,
    ) -> Result<(TableSnapshot, InUse), Failure> {
        let mut terms = self.parties.lease_terms(number).await?;
        let (in_use, mut leaving) = (self.use_leases(number, term).await?, Vec::new());
        loop {
            let snapshot = TableSnapshot { number, digest: terms.snapshot.digest.unwrap_or_default() };
            let refusal = match self.secure(snapshot, term, terms, &leaving).await {
                Err(refusal @ Failure::Refused(_)) => refusal,
                secured => return secured.map(|()| (snapshot, in_use)),
            };
            // This fails if the snapshot was refused for anything but room.
            terms = self.parties.lease_terms(number).await?;
            if self.end_one_unused(|other| other != number).await? {
                continue;
            }
            let (dropped, mut claims) =
                (&(self.needed)(&self.notes).map_err(unusable)? - staying, self.own()?);
            claims.retain(|it| it.term == Term::Year && dropped.contains(&it.snapshot));
            if claims.is_empty() || !leaving.is_empty() {
                return Err(refusal);
            }
            leaving.extend(claims.iter().map(|it| it.id));
        }
    }

    /// Takes a lease for each lasting table that has none, as after an upgrade or in a copy of the notes.
    pub async fn adopt(&self) -> Result<(), Failure> {
        for snapshot in self.unleased()? {
            self.secure_if_there(snapshot, Term::Year).await?;
        }
        Ok(())
    }

    /// The snapshots of the lasting tables for which these notes have taken no lease.
    pub fn unleased(&self) -> Result<BTreeSet<TableSnapshot>, Failure> {
        let (mut needed, own) = ((self.needed)(&self.notes).map_err(unusable)?, self.own()?);
        needed.retain(|&snapshot| {
            !own.iter().any(|it| it.is_confirmed && (it.snapshot, it.term) == (snapshot, Term::Year))
        });
        Ok(needed)
    }

    /// Leaves two days to each snapshot whose lasting tables are dropped, or were never committed.
    pub async fn shorten_unused(&self) -> Result<(), Failure> {
        for (snapshot, term) in self.groups()? {
            if term == Term::Year
                && let Some((claims, _alone)) = self.unused(snapshot, term)?
            {
                let standing = seconded(&self.standing().await?);
                if standing.iter().any(|lease| lease.is_granted && claims.iter().any(|it| it.id == lease.id))
                {
                    self.secure_if_there(snapshot, Term::TwoDays).await?;
                }
                self.end(&claims).await?;
            }
        }
        Ok(())
    }

    /// Ends the leases on these numbers that no table needs, or `all` that the researcher's tables have anywhere.
    /// Returns whether any stays.
    pub async fn release(&self, numbers: &BTreeSet<u64>, all: bool) -> Result<bool, Failure> {
        while self.end_one_unused(|number| numbers.contains(&number)).await? {}
        let standing = self.standing().await?;
        if !all {
            return Ok(seconded(&standing).iter().any(|lease| numbers.contains(&lease.number)));
        }
        for &number in numbers {
            // Two parties' lists in full, and of one party's alone no more than a record takes.
            let lists = standing
                .each_ref()
                .map(|list| Vec::from_iter(list.iter().filter(|it| it.number == number).map(|it| it.id)));
            let mut ids = seconded(&lists);
            ids.extend(lists.iter().flat_map(|list| list.iter().take(MAX_NAMED / PARTIES)));
            self.end_leases(number, Vec::from_iter(ids)).await?;
        }
        Ok(false)
    }

    /// Follows the snapshot to its revision. One that is lost, erased or deleted needs no lease.
    async fn secure_if_there(&self, snapshot: TableSnapshot, term: Term) -> Result<(), Failure> {
        let identity = self.parties.identify(snapshot.number).await?;
        let Some(identity) = identity.filter(|it| it.digest.0 == snapshot.digest) else { return Ok(()) };
        let _in_use = self.use_leases(snapshot.number, term).await?;
        let secured = match self.parties.lease_terms(identity.present_number).await {
            Ok(terms) => self.secure(snapshot, term, terms, &[]).await,
            Err(failure) => Err(failure),
        };
        if matches!(secured, Err(Failure::Refused(_))) { Ok(()) } else { secured }
    }

    /// After `Ok`, a lease of these notes stands for the whole term. The caller has the snapshot [`InUse`].
    async fn secure(
        &self,
        snapshot: TableSnapshot,
        term: Term,
        terms: LeaseTerms,
        leaving: &[RecordId],
    ) -> Result<(), Failure> {
        let days = terms.most_days.map_or(term.days(), |most| most.clamp(1, term.days()));
        let (signed_number, least_s) =
            (terms.snapshot.number, terms.time_s.saturating_add(u64::from(days) * DAY_S));
        let (mut earlier, standing) = (self.claims_on(snapshot, term)?, self.standing().await?);
        let stands = |id| standing.iter().all(|list| list.iter().any(|it| it.id == id && it.is_granted));
        if let Some(claim) = earlier.iter().find(|it| it.until_s >= least_s && stands(it.id)) {
            return if claim.is_confirmed { Ok(()) } else { self.confirm(claim.id) };
        }
        let until_s = least_s.saturating_add(SLACK_S);
        earlier.retain(|it| it.signed_number == signed_number && it.until_s <= until_s);
        earlier.truncate(MAX_NAMED / 2);
        let uncounted =
            [leaving, &self.left_by_earlier_tables().await?].concat().into_iter().map(RecordId::uncounted);
        let replaces = earlier
            .iter()
            .map(|it| it.id)
            .chain([RecordId::FOR_TABLES])
            .chain(uncounted)
            .take(MAX_NAMED)
            .collect();
        let proposal = self.parties.propose(Body::Keep { snapshot: terms.snapshot, until_s, replaces })?;
        let (id, folder) = (proposal.id(), self.folder()?);
        self.change(|claims| {
            claims.push(Claim { id, snapshot, term, signed_number, until_s, is_confirmed: false, folder })
        })?;
        self.parties.certify(&proposal, ALL_THERE).await?;
        self.confirm(id)?;
        self.forget(&earlier)
    }

    /// The ordinary leases that an earlier release took for these notes' tables. Only the researcher ends one, since a
    /// table on another machine may count on it.
    async fn left_by_earlier_tables(&self) -> Result<Vec<RecordId>, Failure> {
        let ends_s: BTreeMap<u64, u64> = self.notes.read(EARLIER_FILE).map_err(unusable)?;
        let (mut ids, leases) =
            (Vec::new(), if ends_s.is_empty() { Vec::new() } else { self.parties.leases().await? });
        for (number, until_s) in ends_s {
            // One that the researcher has renewed ends at another time.
            if leases.iter().any(|lease| lease.until_s == until_s) {
                ids.extend(seconded(
                    &self.parties.all::<Vec<RecordId>>(&RetentionRequest::OwnLeases(number)).await?,
                ));
            }
        }
        Ok(ids)
    }

    /// Ends the leases of the first snapshot and term that nothing needs. Returns whether there were any.
    async fn end_one_unused(&self, is_meant: impl Fn(u64) -> bool) -> Result<bool, Failure> {
        for (snapshot, term) in self.groups()? {
            if let Some((claims, _alone)) = self.unused(snapshot, term)?
                && claims.iter().any(|claim| is_meant(claim.signed_number))
            {
                return self.end(&claims).await.map(|()| true);
            }
        }
        Ok(false)
    }

    /// Those claims, if nothing needs them. Nobody comes to need them while the lock is held.
    fn unused(&self, snapshot: TableSnapshot, term: Term) -> Result<Option<(Vec<Claim>, InUse)>, Failure> {
        let Some(alone) = self.lock(snapshot.number, term, File::try_lock)? else { return Ok(None) };
        // A session commits its table before it lets go, so in this order none is missed.
        if term == Term::Year && (self.needed)(&self.notes).map_err(unusable)?.contains(&snapshot) {
            return Ok(None);
        }
        Ok(Some((self.claims_on(snapshot, term)?, alone)))
    }

    async fn end(&self, claims: &[Claim]) -> Result<(), Failure> {
        // An ending that fails may take effect later, so no table may come to count on these.
        self.change(|all| {
            for claim in all.iter_mut().filter(|it| claims.iter().any(|ended| ended.id == it.id)) {
                (claim.until_s, claim.is_confirmed) = (0, false);
            }
        })?;
        let standing = BTreeSet::from_iter(self.standing().await?.iter().flatten().map(|lease| lease.id));
        for number in BTreeSet::from_iter(claims.iter().map(|it| it.signed_number)) {
            let ids = Vec::from_iter(
                claims
                    .iter()
                    .filter(|it| it.signed_number == number && standing.contains(&it.id))
                    .map(|it| it.id),
            );
            self.end_leases(number, ids).await?;
        }
        self.forget(claims)
    }

    async fn end_leases(&self, snapshot: u64, ids: Vec<RecordId>) -> Result<(), Failure> {
        for ids in ids.chunks(MAX_NAMED - 1) {
            let leases = [ids, &[RecordId::FOR_TABLES]].concat();
            self.parties
                .certify(&self.parties.propose(Body::EndLeases { snapshot, leases })?, ALL_THERE)
                .await?;
        }
        Ok(())
    }

    async fn standing(&self) -> Result<[Vec<TableLease>; PARTIES], Failure> {
        self.parties.all(&RetentionRequest::TableLeases).await
    }

    async fn use_leases(&self, number: u64, term: Term) -> Result<InUse, Failure> {
        loop {
            match self.lock(number, term, File::try_lock_shared)? {
                Some(in_use) => return Ok(in_use),
                None => tokio::time::sleep(POLL).await,
            }
        }
    }

    fn lock(
        &self,
        number: u64,
        term: Term,
        lock: fn(&File) -> Result<(), TryLockError>,
    ) -> Result<Option<InUse>, Failure> {
        let path = self.notes.path(&format!("snapshot-{number}-for-{}-days.lock", term.days()));
        let file = path
            .and_then(|path| File::options().read(true).append(true).create(true).open(path))
            .map_err(unusable)?;
        match lock(&file) {
            Ok(()) => Ok(Some(InUse(file))),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(unusable(error)),
        }
    }

    fn folder(&self) -> Result<u64, Failure> {
        Ok(self.notes.path("").and_then(std::fs::metadata).map_err(unusable)?.ino())
    }

    fn own(&self) -> Result<Vec<Claim>, Failure> {
        let mut claims: Vec<Claim> = self.notes.read(FILE).map_err(unusable)?;
        if !claims.is_empty() {
            let folder = self.folder()?;
            claims.retain(|claim| claim.folder == folder);
        }
        Ok(claims)
    }

    fn groups(&self) -> Result<BTreeSet<(TableSnapshot, Term)>, Failure> {
        Ok(self.own()?.iter().map(|claim| (claim.snapshot, claim.term)).collect())
    }

    fn claims_on(&self, snapshot: TableSnapshot, term: Term) -> Result<Vec<Claim>, Failure> {
        Ok(self.own()?.into_iter().filter(|it| (it.snapshot, it.term) == (snapshot, term)).collect())
    }

    fn confirm(&self, id: RecordId) -> Result<(), Failure> {
        self.change(|claims| claims.iter_mut().for_each(|claim| claim.is_confirmed |= claim.id == id))
    }

    fn forget(&self, ended: &[Claim]) -> Result<(), Failure> {
        self.change(|claims| claims.retain(|claim| ended.iter().all(|it| it.id != claim.id)))
    }

    fn change(&self, change: impl FnOnce(&mut Vec<Claim>)) -> Result<(), Failure> {
        self.notes.change(FILE, change).map_err(unusable)
    }
}
