//! Has the parties keep the snapshots that saved tables are of.

use std::collections::{BTreeMap, BTreeSet};
use std::time::UNIX_EPOCH;

use trefoil_client::retention::RetentionClient;
use trefoil_client::upload::Failure;
use trefoil_wire::Role;

use crate::error::Error;
use crate::session::Network;
use crate::views::{View, Views};

const FILE: &str = "leases-of-tables.json";
const DAY_S: u64 = 24 * 3600;
/// The terms for a lasting table, of which the first is taken that the parties allow.
const LASTING_DAYS: [u32; 3] = [365, 30, TEMPORARY_DAYS];
/// Such a lease is left to run out, since another session's temporary table may need it.
const TEMPORARY_DAYS: u32 = 2;

/// The end of each lease that was taken only for a table, by its snapshot. One that ends at another time is the researcher's own.
type Taken = BTreeMap<u64, u64>;

pub struct Leases<'a> {
    network: &'a Network,
    views: &'a Views,
    parties: RetentionClient,
}

fn in_days(days: u32) -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() + u64::from(days) * DAY_S
}

impl<'a> Leases<'a> {
    pub fn new(network: &'a Network, views: &'a Views) -> Result<Self, Failure> {
        Ok(Leases { network, views, parties: RetentionClient::new(&network.profile)? })
    }

    pub async fn newest(&self) -> Result<u64, Failure> {
        self.parties.newest().await
    }

    /// Returns the number of the snapshot that is kept.
    pub async fn keep(&self, number: u64, may_be_later: bool, is_temporary: bool) -> Result<u64, Error> {
        let terms = if is_temporary { &[TEMPORARY_DAYS][..] } else { &LASTING_DAYS };
        let until_s = self.own().await?.get(&number).copied();
        if self.views.is_rehearsal() || until_s > Some(in_days(terms[0] / 2)) {
            return Ok(number);
        }
        let was_taken = until_s.is_none() || self.taken().await?.contains_key(&number);
        let mut idle = self.idle(&self.views.all()?).await?.into_keys().filter(|&idle| idle != number);
        let kept = loop {
            match (self.keep_for(terms, number, may_be_later).await, idle.next()) {
                (Err(Failure::Refused(_)), Some(idle)) => self.parties.release(idle).await?,
                (Err(Failure::Refused(why)), None) => {
                    let error =
                        Error::from(Failure::Refused(format!("the table's snapshot cannot be kept: {why}")));
                    return Err(error.with_hint("a view needs none; `trefoil snapshots list` shows those that are kept, for SET snapshot"));
                }
                (kept, _) => break kept?,
            }
        };
        if was_taken {
            self.note(kept).await?;
        }
        Ok(kept)
    }

    async fn keep_for(&self, terms: &[u32], number: u64, may_be_later: bool) -> Result<u64, Failure> {
        let mut kept = Ok(number);
        for &days in terms {
            kept = match may_be_later {
                true => self.parties.keep_or_later(number, days).await,
                false => self.parties.keep(number, days).await.map(|()| number),
            };
            if !matches!(kept, Err(Failure::Refused(_))) {
                break;
            }
        }
        kept
    }

    /// Lets the leases run out that no lasting table needs any more.
    pub async fn shorten(&self) -> Result<(), Error> {
        for (number, until_s) in self.idle(&View::lasting(&self.network.notes)?).await? {
            if until_s > in_days(TEMPORARY_DAYS + 1) {
                self.parties.keep(number, TEMPORARY_DAYS).await?;
                self.note(number).await?;
            }
        }
        Ok(())
    }

    async fn own(&self) -> Result<Taken, Failure> {
        let mut leases = self.parties.leases().await?;
        leases.retain(|lease| self.network.profile.role == Role::Researcher(lease.researcher.clone()));
        Ok(leases.into_iter().map(|lease| (lease.snapshot, lease.until_s)).collect())
    }

    async fn taken(&self) -> Result<Taken, Error> {
        let (mut taken, own): (Taken, _) = (self.network.notes.read(FILE)?, self.own().await?);
        taken.retain(|number, until_s| own.get(number) == Some(until_s));
        Ok(taken)
    }

    /// Those that were taken for tables, and that none of these `views` is of.
    async fn idle(&self, views: &[View]) -> Result<Taken, Error> {
        let (mut taken, needed) =
            (self.taken().await?, BTreeSet::from_iter(views.iter().filter_map(View::snapshot)));
        taken.retain(|number, _| !needed.contains(number));
        Ok(taken)
    }

    async fn note(&self, number: u64) -> Result<(), Error> {
        let own = self.own().await?;
        Ok(self.network.notes.change(FILE, |taken: &mut Taken| {
            taken.retain(|number, _| own.contains_key(number));
            taken.extend(own.get_key_value(&number));
        })?)
    }
}
