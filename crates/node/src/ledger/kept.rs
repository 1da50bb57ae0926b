//! Snapshots that researchers have asked to keep, so that a paper's figures can be made again.
//!
//! Each party grants or refuses a hold for itself, within its own limits, and writes it in its catalog. A
//! catalog may be old or empty, so the parties also tell each other what they hold: nothing is deleted that any
//! of them holds, and a party answers for a snapshot that both others hold. One of those two is honest.
//!
//! A withdrawal outranks a hold. A snapshot that has a withdrawn batch is no longer read, and is erased.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use trefoil_store::catalog::Term;
use trefoil_store::upload::Failure;
use trefoil_store::{Dataset, StoreError, decode, encode};
use trefoil_wire::{PARTIES, Party};

use super::{Ledger, Pinned};
use crate::Retention;
use crate::audit::{DAY_S, now_s};

const KEY: &str = "kept/holds";

/// One researcher's hold on one snapshot. It is public.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    /// The snapshot's number.
    pub snapshot: u64,
    /// When the snapshot was made, in seconds since 1970.
    pub made_s: u64,
    /// Who asked for it.
    pub researcher: String,
    /// When the hold ends, by this party's clock.
    pub until_s: u64,
}

pub(super) struct Kept {
    holds: Mutex<Vec<Hold>>,
    /// Held from the reading of `holds` to the end of their writing.
    changing: tokio::sync::Mutex<()>,
    /// What each of the other parties last said that it holds.
    elsewhere: Mutex<[BTreeSet<u64>; PARTIES]>,
}

impl Kept {
    pub(super) async fn open(term: &Term) -> Result<Self, StoreError> {
        let holds = term.catalog().get(KEY).await?.as_deref().and_then(decode).unwrap_or_default();
        Ok(Self { holds: Mutex::new(holds), changing: Default::default(), elsewhere: Mutex::default() })
    }

    pub(super) fn hear(&self, peer: Party, snapshots: BTreeSet<u64>) {
        self.elsewhere.lock()[peer] = snapshots;
    }
}

impl Ledger {
    /// This party's holds that are in force.
    pub fn holds(&self) -> Vec<Hold> {
        let (mut holds, now) = (self.kept.holds.lock().clone(), now_s());
        let history = self.log.history();
        holds.retain(|hold| hold.until_s > now && history.withdrawn_from(hold.snapshot).is_none());
        holds
    }

    /// Keeps a snapshot for `days` from now, in place of any hold that the researcher has on it.
    pub async fn keep(
        self: &Arc<Self>,
        researcher: &str,
        number: u64,
        days: u32,
        limits: &Retention,
    ) -> Result<(), Failure> {
        if days > limits.snapshot_days {
            let most = limits.snapshot_days;
            return Err(Failure::Refused(format!("a snapshot is kept for at most {most} days at a time")));
        }
        // The pin outlasts the write, so there is no moment at which neither protects the snapshot.
        let _pinned = self.pin_kept(number).await?;
        let made_s = self.log.history().snapshot(number).map(|snapshot| snapshot.time_s);
        let made_s = made_s.ok_or_else(|| Failure::Refused("nothing has been uploaded yet".into()))?;
        let until_s = now_s() + u64::from(days) * DAY_S;
        self.change_holds(|holds| {
            holds.retain(|hold| (hold.snapshot, &*hold.researcher) != (number, researcher));
            check_room(holds, researcher, number, limits)?;
            holds.push(Hold { snapshot: number, made_s, researcher: researcher.to_owned(), until_s });
            Ok(())
        })
        .await
    }

    /// Ends the researcher's hold on a snapshot, if they have one.
    pub async fn release(&self, researcher: &str, number: u64) -> Result<(), Failure> {
        self.change_holds(|holds| {
            holds.retain(|hold| (hold.snapshot, &*hold.researcher) != (number, researcher));
            Ok(())
        })
        .await
    }

    /// Pins the snapshot with this number, if it is kept or is the newest.
    pub async fn pin_kept(self: &Arc<Self>, number: u64) -> Result<Pinned, Failure> {
        let newest = self.pin_newest().await?;
        if newest.position.number < number {
            self.level_with_peers().await?;
        }
        let (head, withdrawn) = {
            let history = self.log.history();
            (history.head().number, history.withdrawn_from(number).cloned())
        };
        let refusal = match withdrawn {
            Some(batch) => format!("snapshot {number} is erased: it had {batch}, which was withdrawn"),
            None if number > head => format!("there is no snapshot {number}; the newest is {head}"),
            None if number >= newest.position.number || self.is_kept(number) => {
                return self.pin(number).await;
            }
            None => format!("snapshot {number} is not kept; `trefoil snapshots list` shows those that are"),
        };
        Err(Failure::Refused(refusal))
    }

    pub(super) fn held_here(&self) -> BTreeSet<u64> {
        self.holds().iter().map(|hold| hold.snapshot).collect()
    }

    /// The timelines of the snapshots that any party holds. None of them may be deleted.
    pub(super) fn timelines_held_anywhere(&self) -> Vec<Dataset> {
        self.timelines_of(self.holders().into_keys())
    }

    /// The timelines of the snapshots that this party answers for, and so has to keep sound.
    pub(super) fn kept_timelines(&self) -> Vec<Dataset> {
        self.timelines_of(
            self.holders().into_keys().filter(|&number| self.is_kept(number)).collect::<Vec<_>>(),
        )
    }

    fn is_kept(&self, number: u64) -> bool {
        self.holders().get(&number).is_some_and(|holders| holders.contains(&self.party) || holders.len() > 1)
    }

    fn holders(&self) -> BTreeMap<u64, Vec<Party>> {
        let mut held = self.kept.elsewhere.lock().clone();
        held[self.party] = self.held_here();
        let mut holders = BTreeMap::<_, Vec<_>>::new();
        for (party, numbers) in held.into_iter().enumerate() {
            numbers.into_iter().for_each(|number| holders.entry(number).or_default().push(party));
        }
        holders
    }

    fn timelines_of(&self, numbers: impl IntoIterator<Item = u64>) -> Vec<Dataset> {
        let history = self.log.history();
        let whole =
            |&number: &u64| history.snapshot(number).is_some() && history.withdrawn_from(number).is_none();
        let snapshots = numbers.into_iter().filter(whole).filter_map(|number| history.snapshot(number));
        snapshots.flat_map(|snapshot| snapshot.timelines.clone()).collect()
    }

    async fn change_holds(
        &self,
        change: impl FnOnce(&mut Vec<Hold>) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let _turn = self.kept.changing.lock().await;
        let mut holds = self.holds();
        change(&mut holds)?;
        self.parts.term.write(&[(KEY, Some(&encode(&holds)))]).await?;
        *self.kept.holds.lock() = holds;
        Ok(())
    }
}

/// Each kept snapshot costs a whole copy of the timelines. A second hold on the same one costs nothing.
fn check_room(holds: &[Hold], researcher: &str, number: u64, limits: &Retention) -> Result<(), Failure> {
    let others: BTreeSet<u64> = holds.iter().map(|hold| hold.snapshot).filter(|&it| it != number).collect();
    let own = holds.iter().filter(|hold| hold.researcher == researcher).count();
    if own >= limits.snapshots_each {
        Err(Failure::Refused(format!("you keep {own} snapshots, which is the most; release one first")))
    } else if others.len() >= limits.snapshots {
        let why = format!("{} snapshots are kept, which is the most; use one of those", others.len());
        Err(Failure::Refused(why))
    } else {
        Ok(())
    }
}
