//! A hospital's changes take effect in the order in which their commands first started. `crates/store/README.md` has the argument.
//!
//! The hospital gives each change a [`Stamp`], the same at all three parties. Every party sorts an entry by those, and
//! merges nothing that a later change has overtaken. The proposer holds later changes back, so that overtaking is rare.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};
use trefoil_store::upload::{Failure, Places, Stamp};
use trefoil_store::{Batch, BatchKind, BatchName, Digest, History, OptOuts, StoreError};

use super::Ledger;
use super::hospital::check_lists_stand;
use super::intake::{PendingChange, Stage};
use super::refresh::refresh_is_overtaken;

/// Two centuries. No clock is that wrong, and no stamp can use up the numbers.
const MAX_LEAD_US: u64 = 200 * 365 * 86_400 * 1_000_000;

/// What a change does to the other changes of its hospital.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Reach {
    /// It has the same effect at any place, as the withdrawal of rows and a new sharing do. Or it came without a stamp.
    #[default]
    Unordered,
    /// It only adds rows.
    Adds,
    /// It has updates, deletions or a list of patients that may not stand.
    Corrects,
    /// It withdraws a list of patients.
    EndsList,
    /// It is a list of patients that stands, and so reaches the rows of earlier changes even if it overtakes them.
    Stands,
    /// It is the rows of a refresh, which is refused after any other change, and so waits for none.
    Refreshes,
}

impl Reach {
    /// Whether a `later` change must not go in first. Rows wait for a standing list, which may free their unique keys.
    fn holds_back(self, later: Self) -> bool {
        match (self, later) {
            (Self::Unordered, _) | (_, Self::Unordered) => false,
            (Self::Stands, Self::Refreshes) => false,
            (_, Self::Stands) => self == Self::EndsList,
            _ => self != later || self == Self::Corrects,
        }
    }
}

/// Where a change stands among those of its hospital.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Rank {
    pub(super) stamp: Stamp,
    pub(super) reach: Reach,
}

impl Rank {
    pub(super) fn new(stamp: Option<Stamp>, reach: Reach) -> Result<Self, Failure> {
        match stamp {
            Some(stamp) if stamp.place > stamp.sent || stamp.sent > now_us() + MAX_LEAD_US => {
                Err(Failure::Refused("no party has given out that stamp".into()))
            }
            Some(stamp) => Ok(Self { stamp, reach }),
            None => Ok(Self::default()),
        }
    }
}

/// For each reach, the last place of one hospital's changes that are in the log and have left the intake.
pub(super) type LastPlaces = BTreeMap<Reach, u64>;

/// By hospital.
pub(super) type AllLastPlaces = BTreeMap<u32, LastPlaces>;

/// A change in the intake.
pub(super) struct Queued {
    pub(super) digest: Digest,
    pub(super) pending: PendingChange,
    pub(super) rank: Rank,
    pub(super) stage: Stage,
    /// Whether its shares are still coming, or all three parties have them.
    pub(super) is_advancing: bool,
}

impl Queued {
    fn place(&self) -> u64 {
        self.rank.stamp.place
    }

    fn must_precede(&self, other: &Self) -> bool {
        let withdrawn = self.pending.withdrawn();
        self.place() < other.place()
            && !self.is_try_beside(other)
            && other.rank.reach != Reach::Refreshes
            && (self.rank.reach.holds_back(other.rank.reach)
                || (withdrawn.is_some() && withdrawn == other.pending.withdrawn()))
    }

    /// Whether these are the rows and the opt-out list of one refresh.
    fn is_partner_of(&self, other: &Self) -> bool {
        self.pending.refresh().is_some()
            && self.pending.refresh() == other.pending.refresh()
            && self.pending.name() != other.pending.name()
    }

    /// Whether it can go in by itself, or with one of these `others`.
    fn is_whole_with<'a>(&self, mut others: impl Iterator<Item = &'a Self>) -> bool {
        self.pending.refresh().is_none_or(|it| it.opt_outs != OptOuts::Listed)
            || others.any(|it| it.is_partner_of(self))
    }

    /// Whether both would add a batch of one name.
    fn is_try_beside(&self, other: &Self) -> bool {
        matches!((&self.pending, &other.pending), (PendingChange::Add(a), PendingChange::Add(b)) if a.name == b.name)
    }

    fn supersedes(&self, other: &Self) -> bool {
        self.rank.stamp.sent > other.rank.stamp.sent
            && self.is_try_beside(other)
            && self.pending.intent() != other.pending.intent()
    }
}

/// One hospital's changes, as this party knows them at one moment.
pub(super) struct Queue {
    /// By place.
    unsettled: Vec<Queued>,
    /// Of all that are in the log.
    last_places: LastPlaces,
    /// Why the log forbids some of the changes.
    forbidden: BTreeMap<Digest, Failure>,
}

impl Queue {
    fn new(mut changes: Vec<Queued>, mut last_places: LastPlaces, history: &History) -> Self {
        for done in changes.iter().filter(|it| it.pending.is_done_in(history)) {
            note_done(&mut last_places, done.rank);
        }
        changes.retain(|it| !it.pending.is_settled_in(history));
        changes.sort_by_key(Queued::place);
        // Half a refresh holds nothing back.
        for at in 0..changes.len() {
            let coming = changes.iter().filter(|it| it.is_advancing && !matches!(it.stage, Stage::Failed(_)));
            changes[at].is_advancing &= changes[at].is_whole_with(coming);
        }
        let why_not =
            |it: &Queued| Some((it.digest, forbidden_by(history, &it.pending, it.rank, &last_places)?));
        let forbidden = changes.iter().filter_map(why_not).collect();
        Self { unsettled: changes, last_places, forbidden }
    }

    fn live(&self) -> impl DoubleEndedIterator<Item = &Queued> {
        self.unsettled.iter().filter(|it| !matches!(it.stage, Stage::Failed(_)))
    }

    fn find(&self, digest: &Digest) -> Option<&Queued> {
        self.unsettled.iter().find(|it| it.digest == *digest)
    }

    /// Why a change must never be merged, unless its hospital sends it anew.
    fn obstacle_to(&self, change: &Queued) -> Option<Failure> {
        let (name, reach) = (change.pending.name(), change.rank.reach);
        let has_passed = |it: &&Queued| matches!(it.stage, Stage::Passed | Stage::Admitted(_));
        let brings_rows = |it: &&Queued| it.pending.batch().is_some() && it.must_precede(change);
        if self.unsettled.iter().any(|newer| newer.supersedes(change)) {
            // No refusal, since this party may have signed it already.
            Some(Failure::Unavailable(format!("a newer upload of {name} has ended this one")))
        } else if let Some(overtaken) = overtaken(&change.pending, change.rank, &self.last_places) {
            Some(overtaken)
        } else if let Some(why) = self.forbidden.get(&change.digest) {
            Some(why.clone())
        } else if reach == Reach::EndsList {
            let earlier = self.live().filter(has_passed).find(brings_rows)?.pending.name();
            let list = change.pending.withdrawn()?;
            Some(Failure::Refused(format!("{list} applies to {earlier}, which still waits, so it must stay")))
        } else {
            None
        }
    }

    /// The changes that this one waits for.
    fn ahead_of(&self, digest: &Digest) -> impl Iterator<Item = &Queued> {
        let change = self.find(digest);
        self.live().filter(move |it| it.is_advancing && change.is_some_and(|change| it.must_precede(change)))
    }

    /// Those, and all that they wait for in turn.
    pub(super) fn all_ahead_of(&self, digest: &Digest) -> impl Iterator<Item = &Queued> {
        let mut chain = Vec::from_iter(self.find(digest));
        for earlier in self.live().rev().filter(|it| it.is_advancing) {
            if chain.iter().any(|later| earlier.must_precede(later)) {
                chain.push(earlier);
            }
        }
        chain.into_iter().skip(1)
    }

    /// Whether a newer try under its name has ended this one, and may yet go in.
    pub(super) fn has_successor(&self, digest: &Digest) -> bool {
        self.find(digest).is_some_and(|old| self.live().any(|it| it.is_advancing && it.supersedes(old)))
    }

    /// Those of `offered` that can share the next entry, and overtake nothing.
    fn due(&self, offered: &BTreeSet<Digest>) -> Vec<Digest> {
        let mut due = Vec::<&Queued>::new();
        let offered = Vec::from_iter(
            self.live().filter(|it| offered.contains(&it.digest) && self.obstacle_to(it).is_none()),
        );
        for change in offered.iter().filter(|it| it.is_whole_with(offered.iter().copied())) {
            let is_due =
                |ahead: &Queued| due.iter().any(|it| it.digest == ahead.digest || it.is_try_beside(ahead));
            if self.ahead_of(&change.digest).all(is_due) {
                due.push(change);
            }
        }
        due.into_iter().map(|it| it.digest).collect()
    }

    /// What the hospital makes its next stamp from.
    pub(super) fn places(&self) -> Places {
        let given =
            self.unsettled.iter().map(|it| it.rank.stamp.sent).chain(self.last_places.values().copied());
        let waiting = self.unsettled.iter().filter(|it| {
            it.place() > 0
                && !matches!(it.stage, Stage::Failed(Failure::Refused(_)))
                && self.obstacle_to(it).is_none()
        });
        // A batch's last MAC is the same for every try of one command, under any schema.
        let command = |it: &PendingChange| {
            it.batch().and_then(|it| it.table_macs.last().copied()).unwrap_or_else(|| it.intent())
        };
        Places {
            last: given.fold(now_us(), u64::max),
            waiting: waiting.rev().map(|it| (command(&it.pending), it.place())).collect(),
        }
    }
}

pub(super) fn note_done(last_places: &mut LastPlaces, Rank { stamp, reach }: Rank) {
    let last = last_places.entry(reach).or_default();
    // A later try at a refresh may have a newer export, with the rows of any upload that began before that try.
    *last = (*last).max(if reach == Reach::Refreshes { stamp.sent } else { stamp.place });
}

/// Why a change must not follow those with these `last_places`, if it must not.
fn overtaken(pending: &PendingChange, rank: Rank, last_places: &LastPlaces) -> Option<Failure> {
    let (name, Rank { stamp, reach }) = (pending.name(), rank);
    let later = Vec::from_iter(last_places.iter().filter(|&(_, &it)| it > stamp.place).map(|(&it, _)| it));
    let why = if let Some(refresh) = pending.refresh() {
        (stamp != Stamp::default() && !later.is_empty()).then(|| refresh_is_overtaken(refresh))?
    } else if !later.iter().any(|&it| reach.holds_back(it)) {
        return None;
    } else if matches!(reach, Reach::Stands | Reach::EndsList) {
        // Only this try ends. The next gets a new place.
        let why = format!("the change to {name} was held up, and a later one has gone in first");
        return Some(Failure::Unavailable(why));
    } else if later.contains(&Reach::Refreshes) {
        precedes_refresh(name)
    } else {
        format!(
            "{name} was held up, and a change that you began later has gone in first, so it is not added. Export its \
             rows again, and send them under a new name"
        )
    };
    Some(Failure::Refused(why))
}

fn precedes_refresh(name: &BatchName) -> String {
    format!(
        "{name} was begun before your refresh, which has gone in first, so it is not added. Only if that refresh lacks \
         its rows, export them again, and send them under a new name"
    )
}

/// Why a change must not follow what is in the log, if it must not.
fn forbidden_by(
    history: &History,
    pending: &PendingChange,
    rank: Rank,
    last_places: &LastPlaces,
) -> Option<Failure> {
    let name = pending.name();
    if let PendingChange::Resend { .. } = pending {
        return check_lists_stand(history, history.batch(name)?.0).err();
    }
    if let Some(list) = pending.withdrawn().filter(|it| history.is_being_erased(it)) {
        return Some(must_stay(list));
    }
    // A party that has lost the place of a refresh takes it to be the later change.
    let after = rank.stamp.after.filter(|_| !last_places.contains_key(&Reach::Refreshes))?;
    let mut later = history.after(after).flat_map(|entry| &entry.snapshot.change.added);
    // An entry that rewrites a refresh's batch, or gives it new shares, lists it again.
    let is_new =
        |batch: &Batch| history.batch(&batch.name).is_some_and(|(_, fate)| fate.added.number > after);
    let is_refresh =
        |batch: &Batch| batch.name.hospital == name.hospital && batch.refresh.is_some() && is_new(batch);
    (pending.refresh().is_none() && later.any(is_refresh)).then(|| Failure::Refused(precedes_refresh(name)))
}

pub(super) fn must_stay(list: BatchName) -> Failure {
    Failure::Refused(format!(
        "{list} names patients who are not yet erased, so it must stay. Repeat its command with --name and --wait first"
    ))
}

fn place_in(all: &AllLastPlaces, hospital: &u32, reach: &Reach) -> u64 {
    all.get(hospital).and_then(|places| places.get(reach)).copied().unwrap_or(0)
}

fn now_us() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

impl Ledger {
    pub(super) fn queue_of(&self, hospital: u32) -> Queue {
        let (changes, last_places) = self.intake.changes_of(hospital);
        Queue::new(changes, last_places, &self.log.history())
    }

    fn queues(&self) -> Vec<Queue> {
        let hospitals = BTreeSet::from_iter(self.intake.hospitals().into_values());
        hospitals.into_iter().map(|hospital| self.queue_of(hospital)).collect()
    }

    pub(super) fn all_last_places(&self) -> AllLastPlaces {
        let hospitals = Vec::from_iter(self.log.history().hospitals());
        hospitals.into_iter().map(|hospital| (hospital, self.queue_of(hospital).last_places)).collect()
    }

    /// Takes the lower of the other parties' last places. One of the two is honest, so a change in the log has that place
    /// or a later one.
    pub(super) async fn learn_last_places(
        self: &Arc<Self>,
        [mut one, other]: [AllLastPlaces; 2],
    ) -> Result<(), Failure> {
        for (hospital, places) in &mut one {
            places
                .iter_mut()
                .for_each(|(reach, place)| *place = place_in(&other, hospital, reach).min(*place));
        }
        self.raise_last_places(one).await
    }

    /// Takes these places where this party has lost its own.
    pub(super) async fn raise_last_places(
        self: &Arc<Self>,
        mut learned: AllLastPlaces,
    ) -> Result<(), Failure> {
        let own = self.all_last_places();
        learned.retain(|hospital, places| {
            places.retain(|reach, place| *place > place_in(&own, hospital, reach));
            !places.is_empty()
        });
        if !learned.is_empty() {
            // Or a refresh that the others have just put in would seem here to be overtaken by itself.
            self.fetch_log().await?;
        }
        for (hospital, places) in learned {
            self.intake.keep_places(hospital, places).await?;
        }
        Ok(())
    }

    /// Fails if a change that has not been offered would be refused for its place.
    pub(super) async fn check_place(&self, pending: &PendingChange, mut rank: Rank) -> Result<(), Failure> {
        rank.stamp.place = self.starts.earliest_place(pending.name(), rank.stamp.place).await?;
        let last_places = self.queue_of(pending.name().hospital).last_places;
        let forbidden = || forbidden_by(&self.log.history(), pending, rank, &last_places);
        overtaken(pending, rank, &last_places).or_else(forbidden).map_or(Ok(()), Err)
    }

    /// Ends the changes in `queue` that must never be merged.
    pub(super) async fn end_obstructed(&self, queue: &Queue) -> Result<(), StoreError> {
        let obstructed = Vec::from_iter(queue.live().filter_map(|it| Some((it, queue.obstacle_to(it)?))));
        for (change, why) in obstructed {
            self.intake.end(&change.digest, change.rank.stamp, why).await?;
        }
        Ok(())
    }

    /// Drops the changes that are settled or abandoned, and ends those that must never be merged.
    pub(super) async fn tidy_intake(&self) -> Result<(), StoreError> {
        for queue in self.queues() {
            self.end_obstructed(&queue).await?;
        }
        self.intake.forget(&self.log).await
    }

    /// For the proposer: those of `offered` that can share the next entry, and overtake nothing, in their order.
    pub(super) fn due_among(&self, offered: impl IntoIterator<Item = Digest>) -> Vec<Digest> {
        let offered = offered.into_iter().collect();
        self.queues().iter().flat_map(|queue| queue.due(&offered)).collect()
    }

    /// The `proposed` changes as their entry lists them. That decides which rows a correction reaches, so it is not the
    /// proposer's to choose. Those that do not wait here come first.
    pub(super) fn in_order_of_sending(&self, proposed: &[Digest]) -> Result<Vec<Digest>, Failure> {
        let mut keys = BTreeMap::new();
        for queue in self.queues() {
            let own = Vec::from_iter(proposed.iter().filter_map(|digest| queue.find(digest)));
            if !own.is_sorted_by_key(|it| it.place()) || own.iter().any(|it| queue.obstacle_to(it).is_some())
            {
                let why = "a merge was proposed against the order in which a hospital sent its changes";
                return Err(Failure::Unavailable(why.into()));
            }
            for change @ Queued { digest, pending, .. } in own {
                let is_list = pending.batch().is_some_and(|batch| batch.kind == BatchKind::Patients);
                keys.insert(
                    *digest,
                    (pending.name().hospital, change.place(), is_list, pending.name().clone()),
                );
            }
        }
        let mut sorted = proposed.to_vec();
        sorted.sort_by_key(|digest| keys.get(digest));
        Ok(sorted)
    }
}
