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
const PRECISION_US: u64 = START_PRECISION.as_micros() as u64;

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
    /// The later place that it has got on another machine, since the other two parties had missed its start.
    moved_to: Option<u64>,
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

    /// The earliest place that this party knows for a command that is to be `offered` at one. It fails if that move, or
    /// another command's, would swap two starts.
    pub(super) async fn earliest_place(&self, name: &BatchName, offered: u64) -> Result<u64, Failure> {
        self.change(name.hospital, |starts| note_move(starts, &name.name, offered)).await?.ok_or_else(|| {
            Failure::Refused(format!(
                "{name} could pass another of your changes, since two parties have missed a start that was repeated on \
                 another machine. It is not added. Export its rows again, and send them under a new name"
            ))
        })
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
                    moved_to: None,
                });
                starts.len() - 1
            });
            let (start, is_caught_up) = (&mut starts[at], self.is_caught_up());
            let history = self.log.history();
            // The first call may have been held up on its way.
            if start.origin == origin && place + PRECISION_US < start.place {
                start.place = place;
            }
            start.has_other_origins |= start.origin != origin;
            start.after = start.after.or(is_caught_up.then(|| history.last_change_by(hospital)));
            let (place, is_from_elsewhere) = (start.place, start.origin != origin);
            let begun = start.after.map(|after| Begun { place, after, is_from_elsewhere });
            starts.retain(|it| history.batch(&BatchName { hospital, name: it.name.clone() }).is_none());
            starts.drain(..starts.len().saturating_sub(MAX_STARTS));
            begun
        };
        self.starts.change(hospital, note).await
    }
}

/// The earliest place of the command `name`, unless its move to the `offered` one, or another's, would swap two starts.
fn note_move(starts: &mut [Start], name: &str, offered: u64) -> Option<u64> {
    // The parties date one start a little differently, and that is no move.
    let is_moved = |it: &Start| it.name == name && it.has_other_origins && it.place + PRECISION_US < offered;
    let earliest = starts.iter().find(|it| is_moved(it)).map_or(offered, |it| it.place);
    let is_swapped = |it: &Start| it.place < offered && (earliest < it.place || Some(offered) < it.moved_to);
    if starts.iter().any(|it| it.name != name && is_swapped(it)) {
        return None;
    }
    starts.iter_mut().filter(|it| is_moved(it)).for_each(|it| it.moved_to = Some(offered));
    Some(earliest)
}

fn last_of(starts: &[Start], offered: &Places) -> u64 {
    starts.iter().map(|it| it.place).fold(offered.last, u64::max)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// See journal/bugs/B6400.
    #[test]
    fn a_start_has_moved_only_if_the_parties_dating_cannot_explain_its_place() {
        let start = |name: &str, place| Start {
            name: name.into(),
            place,
            after: None,
            origin: 0,
            has_other_origins: true,
            moved_to: None,
        };
        let mut starts = [start("monday", 100), start("tuesday", 200)];
        assert_eq!(note_move(&mut starts, "monday", 300), Some(300));
        assert_eq!(note_move(&mut starts, "monday", 2 * PRECISION_US), None);
    }
}
