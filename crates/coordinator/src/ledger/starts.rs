//! When a hospital's unfinished uploads and refreshes first started. `crates/store/README.md` has the argument.
//!
//! A start is kept by the batch's name, so a repeat finds it from any machine. It holds no other change back.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_store::catalog::Term;
use trefoil_store::upload::{Begin, Begun, Failure, MAX_STARTS, Places, START_PRECISION};
use trefoil_store::{BatchName, Position, StoreError, decode, encode};

use super::Ledger;

const PREFIX: &str = "starts/";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Start {
    name: String,
    place: u64,
    /// The hospital's last change at the start, or when this party had caught up.
    after: Option<Position>,
    /// The [`Begin::origin`] that this party has heard first.
    origin: u64,
    /// True once it has heard another.
    has_other_origins: bool,
}

/// One hospital's starts, the oldest first. They are locked while their cell is written.
type OwnStarts = Arc<tokio::sync::Mutex<Vec<Start>>>;

pub(super) struct Starts {
    term: Arc<Term>,
    by_hospital: parking_lot::Mutex<BTreeMap<u32, OwnStarts>>,
}

impl Starts {
    pub(super) async fn open(term: Arc<Term>) -> Result<Self, StoreError> {
        let cells = term.catalog().list(PREFIX).await?;
        let stored = cells.iter().filter_map(|(_, bytes)| decode::<(u32, Vec<Start>)>(bytes));
        let by_hospital = stored.map(|(hospital, starts)| (hospital, Arc::new(starts.into())));
        Ok(Self { term, by_hospital: BTreeMap::from_iter(by_hospital).into() })
    }

    fn of(&self, hospital: u32) -> OwnStarts {
        self.by_hospital.lock().entry(hospital).or_default().clone()
    }

    /// Changes a hospital's starts durably.
    async fn change<T>(
        &self,
        hospital: u32,
        change: impl FnOnce(&mut Vec<Start>) -> T,
    ) -> Result<T, StoreError> {
        let mut kept = self.of(hospital).lock_owned().await;
        let mut starts = kept.clone();
        let result = change(&mut starts);
        if starts != *kept {
            self.term.write(&[(&format!("{PREFIX}{hospital}"), Some(&encode(&(hospital, &starts))))]).await?;
            *kept = starts;
        }
        Ok(result)
    }

    /// Forgets a start, unless another machine has run the command too.
    pub(super) async fn cancel(&self, name: &BatchName, origin: u64) -> Result<(), StoreError> {
        let is_cancelled = |it: &Start| it.name == name.name && it.origin == origin && !it.has_other_origins;
        self.change(name.hospital, |starts| starts.retain(|it| !is_cancelled(it))).await
    }

    /// The place that this party has kept for a command that several machines have run.
    pub(super) async fn place_from_elsewhere(&self, name: &BatchName) -> Option<u64> {
        let starts = self.of(name.hospital).lock_owned().await;
        starts.iter().find(|it| it.name == name.name && it.has_other_origins).map(|it| it.place)
    }

    #[cfg(test)]
    pub(super) async fn has(&self, name: &BatchName) -> bool {
        self.of(name.hospital).lock().await.iter().any(|it| it.name == name.name)
    }
}

impl Ledger {
    /// What the hospital makes its next stamp from.
    pub(super) async fn places_of(&self, hospital: u32) -> Places {
        let starts = self.starts.of(hospital).lock_owned().await;
        let places = self.queue_of(hospital).places();
        Places { last: last_of(&starts, &places), ..places }
    }

    /// Keeps the start of a command, unless its name has one. That needs neither other party, though the answer does.
    pub(super) async fn begin(&self, hospital: u32, begin: Begin) -> Result<Begun, Failure> {
        let begun = self.note_start(hospital, &begin).await?;
        if let Some(begun) = begun {
            return Ok(begun);
        }
        self.await_caught_up().await?;
        let begun = self.note_start(hospital, &begin).await?;
        begun.ok_or_else(|| Failure::Unavailable("it is comparing its log with the other parties".into()))
    }

    async fn note_start(&self, hospital: u32, begin: &Begin) -> Result<Option<Begun>, StoreError> {
        let &Begin { ref name, origin, age_us } = begin;
        let note = |starts: &mut Vec<Start>| {
            let now = last_of(starts, &self.queue_of(hospital).places()) + 1;
            let place = now.saturating_sub(age_us).max(1);
            let at = starts.iter().position(|it| it.name == *name).unwrap_or_else(|| {
                starts.push(Start {
                    name: name.clone(),
                    place,
                    after: None,
                    origin,
                    has_other_origins: false,
                });
                starts.len() - 1
            });
            let (start, is_caught_up) = (&mut starts[at], self.is_caught_up());
            let history = self.log.history();
            // The first call may have been held up on its way.
            if start.origin == origin && place + (START_PRECISION.as_micros() as u64) < start.place {
                start.place = place;
            }
            start.has_other_origins |= start.origin != origin;
            start.after = start.after.or(is_caught_up.then(|| history.last_change_by(hospital)));
            let (place, is_from_elsewhere) = (start.place, start.origin != origin);
            let begun = start.after.map(|after| Begun { place, now, after, is_from_elsewhere });
            starts.retain(|it| history.batch(&BatchName { hospital, name: it.name.clone() }).is_none());
            starts.drain(..starts.len().saturating_sub(MAX_STARTS));
            begun
        };
        self.starts.change(hospital, note).await
    }
}

fn last_of(starts: &[Start], offered: &Places) -> u64 {
    starts.iter().map(|it| it.place).fold(offered.last, u64::max)
}
