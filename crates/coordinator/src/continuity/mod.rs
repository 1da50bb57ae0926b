//! Whether a party that was restored from a backup may answer researchers. `crates/store/README.md` has the argument.
//!
//! `lineage` says whether the other two parties can tell it all that it has missed. If not, each hospital must answer, by the
//! rules in `answers`, before the operator's decision in `reopening` takes effect.

mod answers;
mod knowledge;
mod lineage;
#[cfg(test)]
mod model;
mod reopening;
mod situation;
mod stewards;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use tokio::time::{Instant, sleep};
use trefoil_protocol::retention::RetentionRequest;
use trefoil_store::catalog::{Catalog, Term};
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, Mirrored, Position, StoreError, Versioned};
use trefoil_wire::stretched;

pub(crate) use self::answers::{Announced, HospitalRecord, Rejection, Standing, fingerprint};
pub(crate) use self::knowledge::Knowledge;
pub use self::lineage::Gap;
pub(crate) use self::lineage::Record;
use self::lineage::{Lineages, Testimony, Witnessed};
pub(crate) use self::reopening::{DECISION_KEY, Decision};
pub(crate) use self::situation::{Kind, Logged, Situation};
use crate::ledger::deposits::Deposits;
use crate::ledger::{Ledger, Repair};
use crate::legacy;
use crate::records::Peer;

pub(crate) const KEY: &str = "continuity";
/// Each [`HospitalRecord`] is under this and its hospital's number.
const HOSPITALS_PREFIX: &str = "answers/";
const PERIOD: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// How long a request waits for the other parties' answers.
const WITNESS_TIMEOUT: Duration = Duration::from_secs(8);

/// The hospitals' records, as an operator's command reads them beside a running coordinator.
pub(crate) struct StoredRecords {
    present: BTreeMap<String, Versioned<HospitalRecord>>,
    earlier: BTreeMap<u32, legacy::hospital_record::HospitalRecord>,
}

impl StoredRecords {
    pub(crate) async fn read(catalog: &dyn Catalog, store: &str) -> Result<Self, StoreError> {
        Ok(Self {
            present: Mirrored::peek(catalog, store, HOSPITALS_PREFIX).await?,
            earlier: legacy::hospital_record::HospitalRecord::read_all(catalog, store).await?,
        })
    }

    pub(crate) fn of(&self, hospital: u32, now: &Situation) -> HospitalRecord {
        either(self.present.get(&hospital.to_string()).cloned(), self.earlier.get(&hospital), now)
    }
}

fn either(
    present: Option<Versioned<HospitalRecord>>,
    earlier: Option<&legacy::hospital_record::HospitalRecord>,
    now: &Situation,
) -> HospitalRecord {
    present.map(|it| it.value).or_else(|| earlier.map(|it| it.convert(now))).unwrap_or_default()
}

/// What no query reads, for one hospital's sake.
pub(crate) struct Withheld {
    pub(crate) snapshots: Vec<Range<u64>>,
    /// True if the operators have gone on without that hospital.
    pub(crate) is_left_out: bool,
}

/// What was withheld at this snapshot, with leases on these.
type LastWithheld = (Position, BTreeSet<u64>, Arc<BTreeMap<u32, Withheld>>);

/// A coordinator's care of those records.
pub struct Continuity {
    term: Arc<Term>,
    stored: Mirrored<Record>,
    hospitals: Mirrored<Versioned<HospitalRecord>>,
    earlier: BTreeMap<u32, legacy::hospital_record::HospitalRecord>,
    stewards: Mirrored<stewards::StewardRecord>,
    pub(crate) deposits: Deposits,
    /// It is dropped when a record changes.
    withheld: parking_lot::Mutex<Option<LastWithheld>>,
    /// Held while a hospital's record is changed, and while the operator's decision is weighed against them all.
    changing: tokio::sync::Mutex<()>,
    awaited: parking_lot::Mutex<Awaited>,
    /// As in the [`Testimony`]. It is never stored, so no old disk brings it back.
    witnessed: parking_lot::Mutex<Witnessed>,
}

/// What keeps a gap open.
#[derive(PartialEq)]
enum Awaited {
    Witnesses,
    /// The operator, since another party has lost its disks or has gone back.
    OperatorAfterLoss,
    /// The operator, since another party's coordinator has restarted.
    OperatorAfterRestart,
    /// The operator has decided, and the party waits as this says.
    Hospitals(String),
    Timelines,
}

impl Continuity {
    pub(crate) async fn open(term: Arc<Term>, store: &str) -> Result<Self, StoreError> {
        Ok(Self {
            stored: Mirrored::open(term.clone(), store, KEY).await?,
            hospitals: Mirrored::open(term.clone(), store, HOSPITALS_PREFIX).await?,
            earlier: legacy::hospital_record::HospitalRecord::read_all(term.catalog(), store).await?,
            stewards: Mirrored::open(term.clone(), store, stewards::PREFIX).await?,
            deposits: Deposits::open(term.clone(), store).await?,
            withheld: Default::default(),
            changing: Default::default(),
            term,
            awaited: Awaited::Witnesses.into(),
            witnessed: Default::default(),
        })
    }

    /// For another party.
    pub(crate) fn testimony(&self) -> Testimony {
        let whole = self.stored.get("").filter(|record| record.open_gap().is_none());
        Testimony {
            lineage: whole.map(|record| record.lineages.value.own),
            witnessed: *self.witnessed.lock(),
        }
    }

    pub(crate) fn open_restores(&self) -> BTreeSet<Digest> {
        self.stored.get("").map(|record| record.open_restores()).unwrap_or_default()
    }

    /// In seconds since 1970, or 0 if this party was never restored.
    pub(crate) fn last_restore_s(&self) -> u64 {
        self.stored.get("").map_or(0, |record| record.last_restore_s())
    }

    pub(crate) fn has_record_of(&self, hospital: u32) -> bool {
        self.hospitals.get(&hospital.to_string()).is_some() || self.earlier.contains_key(&hospital)
    }

    pub(crate) fn record_of(&self, hospital: u32, now: &Situation) -> HospitalRecord {
        either(self.hospitals.get(&hospital.to_string()), self.earlier.get(&hospital), now)
    }

    /// After `Ok`, the `change` is in both catalog and store.
    pub(crate) async fn change_record<T>(
        &self,
        ledger: &Ledger,
        hospital: u32,
        change: impl FnOnce(&mut HospitalRecord, &Situation) -> T,
    ) -> Result<T, StoreError> {
        let _turn = self.changing.lock().await;
        self.change_in_turn(ledger, hospital, change).await
    }

    async fn change_in_turn<T>(
        &self,
        ledger: &Ledger,
        hospital: u32,
        change: impl FnOnce(&mut HospitalRecord, &Situation) -> T,
    ) -> Result<T, StoreError> {
        let ((before, now), name) = (ledger.record_of(hospital), hospital.to_string());
        let mut record = before.clone();
        let outcome = change(&mut record, &now);
        if record != before {
            let written =
                self.hospitals.put(&name, Versioned::after(self.hospitals.get(&name).as_ref(), record)).await;
            self.withheld.lock().take();
            written?;
        }
        Ok(outcome)
    }

    /// Each query asks for this, and to `find` it takes a look at every batch of the log.
    pub(crate) fn withheld_at(
        &self,
        head: Position,
        leased: BTreeSet<u64>,
        find: impl FnOnce() -> BTreeMap<u32, Withheld>,
    ) -> Arc<BTreeMap<u32, Withheld>> {
        let mut last = self.withheld.lock();
        last.take_if(|it| (it.0, &it.1) != (head, &leased));
        last.get_or_insert_with(|| (head, leased, find().into())).2.clone()
    }

    /// Why this party answers no researcher, if it has a gap.
    pub(crate) fn obstacle(&self) -> Option<String> {
        self.stored.get("")?.open_gap()?;
        let awaited = self.awaited.lock();
        let why = match &*awaited {
            Awaited::Witnesses => "has yet to learn from both other parties what has happened since",
            Awaited::OperatorAfterLoss => {
                "another party has gone back or lost its disks too; its operator must run `trefoil reopen`"
            }
            Awaited::OperatorAfterRestart => {
                "another party has restarted meanwhile, perhaps from an image of its disks; its operator must run \
                 `trefoil reopen`"
            }
            Awaited::Hospitals(why) => why,
            Awaited::Timelines => {
                "lacks the newest timelines; they are fetched, or merged anew once no batch is lost"
            }
        };
        Some(format!("no query is answered, since it was restored from a backup, and {why}"))
    }

    /// Must return `Ok` before a query is admitted, or a stored result is given out.
    pub(crate) async fn await_no_gap(&self) -> Result<(), Failure> {
        let open = self.open_restores();
        if open.is_empty() {
            return Ok(());
        }
        // `trefoil reopen` ends once it has written the decision, which `update` may not have read yet.
        let is_decided = Decision::read(self.term.catalog()).await?.is_some_and(|it| it.covers(&open));
        let needs_operator =
            |it: &_| matches!(it, Awaited::OperatorAfterLoss | Awaited::OperatorAfterRestart);
        self.wait_while(|it| is_decided || !needs_operator(it)).await;
        self.obstacle().map_or(Ok(()), |why| Err(Failure::Unavailable(why)))
    }

    /// Returns once it is known whether the hospitals are asked about a restore.
    pub(crate) async fn await_witnesses(&self) -> Result<(), Failure> {
        let is_undecided = self.wait_while(|it| *it == Awaited::Witnesses).await;
        self.obstacle().filter(|_| is_undecided).map_or(Ok(()), |why| Err(Failure::Unavailable(why)))
    }

    /// Waits a few seconds while a gap is open for such a reason. Returns whether it still is.
    async fn wait_while(&self, is_such: impl Fn(&Awaited) -> bool) -> bool {
        let deadline = Instant::now() + stretched(WITNESS_TIMEOUT);
        while !self.open_restores().is_empty() && is_such(&self.awaited.lock()) {
            if Instant::now() > deadline {
                return true;
            }
            sleep(RETRY_PAUSE).await;
        }
        false
    }

    /// `is_caught_up` tells whether this party has compared its log, its records and its audit log with both others'.
    pub(crate) async fn keep_tracking(
        &self,
        ledger: &Arc<Ledger>,
        repair: &Arc<Repair>,
        is_caught_up: impl Fn() -> bool,
    ) -> Infallible {
        let peers = [0, 1].map(|index| ledger.records().peer(index));
        loop {
            match self.update(ledger, &peers, repair, is_caught_up()).await {
                Ok(false) => sleep(RETRY_PAUSE).await,
                Ok(true) => {
                    sleep(PERIOD).await;
                    _ = tokio::join!(self.stored.mend(), self.hospitals.mend(), self.stewards.mend());
                    // That may have brought a write to light which had seemed to fail.
                    self.withheld.lock().take();
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot note the parties' lineages");
                    sleep(PERIOD).await;
                }
            }
        }
    }

    /// Returns whether there is nothing left to wait for.
    async fn update(
        &self,
        ledger: &Arc<Ledger>,
        peers: &[Peer; 2],
        repair: &Arc<Repair>,
        is_caught_up: bool,
    ) -> Result<bool, StoreError> {
        let Some(mut record) = self.stored.get("") else {
            return self.stored.put("", Record::new()).await.map(|()| false);
        };
        let ask = async |peer: &Peer| peer.ask::<Testimony>(&RetentionRequest::Lineage).await.ok();
        let (told, mut lineages) =
            (<[_; 2]>::from(join(ask(&peers[0]), ask(&peers[1])).await), record.lineages.value);
        let (decision, open) = (Decision::read(self.term.catalog()).await?, record.open_restores());
        let mut turn = None;
        if open.is_empty() {
            if let Some(decision) = decision.filter(|_| is_caught_up) {
                self.leave_out_named(ledger, repair, &decision).await?;
            }
        } else if let Some(awaited) = lineages.awaited(told, is_caught_up) {
            turn = Some(self.changing.lock().await);
            let awaited = match decision.filter(|it| it.covers(&open)) {
                Some(decision) if is_caught_up && awaited != Awaited::Witnesses => {
                    let asks_hospitals = !decision.trusts_others || awaited != Awaited::OperatorAfterRestart;
                    self.carry_out(ledger, repair, &decision, asks_hospitals).await?
                }
                _ => Some(awaited),
            };
            if let Some(awaited) = awaited {
                *self.awaited.lock() = awaited;
                return Ok(false);
            }
            lineages = Lineages::new();
        }
        record.closed.extend(open);
        let witnessed = self.witness(told.map(|told| told?.lineage.filter(|_| is_caught_up)));
        lineages.peers = [0, 1].map(|at| witnessed[at].or(lineages.peers[at]));
        if lineages != record.lineages.value {
            record.lineages = Versioned::after(Some(&record.lineages), lineages);
        }
        self.stored.put("", record).await?;
        drop(turn);
        if is_caught_up && let Err(failure) = self.learn_answers(ledger).await {
            tracing::debug!(%failure, "cannot learn of the answers that the other parties have heard");
        }
        Ok(!witnessed.contains(&None))
    }

    async fn learn_answers(&self, ledger: &Arc<Ledger>) -> Result<(), Failure> {
        for &hospital in ledger.withheld().keys() {
            ledger.note_losses(hospital, &[]).await?;
        }
        self.learn_stewards_records(ledger).await
    }

    /// Returns what still keeps the gap open, now that the operator has decided.
    async fn carry_out(
        &self,
        ledger: &Arc<Ledger>,
        repair: &Arc<Repair>,
        decision: &Decision,
        asks_hospitals: bool,
    ) -> Result<Option<Awaited>, StoreError> {
        let leaving = self.leave_out_named(ledger, repair, decision).await?;
        if let Some(why) = self.hospitals_awaited(ledger, decision, asks_hospitals).or(leaving) {
            return Ok(Some(Awaited::Hospitals(why)));
        }
        // Backups of different snapshots have no timeline in common.
        if !matches!(repair.lacks_newest().await, Ok(false)) {
            return Ok(Some(Awaited::Timelines));
        }
        if asks_hospitals {
            for &hospital in &decision.without {
                self.change_in_turn(ledger, hospital, HospitalRecord::outlast_restores).await?;
            }
            self.suspend_studies(ledger).await?;
        }
        Ok(None)
    }

    /// Notes the lineages that were `seen` just now, and returns the newest that this process has witnessed.
    fn witness(&self, seen: [Option<Digest>; 2]) -> [Option<Digest>; 2] {
        let mut witnessed = self.witnessed.lock();
        let before = *witnessed;
        for (latest, seen) in witnessed.iter_mut().zip(seen) {
            if seen.is_some() && seen != latest[0] {
                latest.rotate_right(1);
                latest[0] = seen;
            }
        }
        let newest = witnessed.map(|latest| latest[0]);
        if *witnessed != before && !newest.contains(&None) {
            tracing::info!("can vouch for either other party after a restore");
        }
        newest
    }
}
