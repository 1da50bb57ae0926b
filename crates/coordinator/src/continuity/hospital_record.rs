//! What one hospital must do before its rows are answered from again. No clock, no I/O.
//!
//! A party stores only what it was told: the hospital's answer to a restore, and each loss that any of its machines has
//! reported. The [`Due`] steps follow from that and from the log, so a step that a later restore undoes is due again.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use trefoil_store::recovery::{Due, Loss, Lost, StatedChange};
use trefoil_store::{Digest, Position};

/// Beyond this many, losses that are made good are forgotten, and then new ones wait. Their machines report them again.
const MAX_LOSSES: usize = 2048;

/// What a batch of the log is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    /// Rows or corrections, or a refresh without an opt-out list.
    Rows,
    List,
    /// A refresh with an opt-out list, if only an empty one.
    PresentState,
    /// The empty refresh by which the operators have gone on without the hospital.
    LeftOut,
}

/// One of the hospital's batches in the log.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Logged {
    pub(crate) name: String,
    pub(crate) kind: Kind,
    pub(crate) time_s: u64,
    /// The numbers of the snapshots that have added it and, perhaps, withdrawn it.
    pub(crate) added: u64,
    pub(crate) withdrawn: Option<u64>,
}

/// What a party knows of one hospital at one moment, besides its [`HospitalRecord`].
#[derive(Clone, Default)]
pub(crate) struct Situation {
    /// The restores after which the party has yet to be reopened.
    pub(crate) restores: BTreeSet<Digest>,
    /// The number of the newest snapshot.
    pub(crate) head: u64,
    pub(crate) batches: Vec<Logged>,
    /// The snapshots that have added or withdrawn those.
    pub(crate) acknowledged: BTreeSet<Position>,
    /// The retained snapshots that no withdrawal of a batch has erased.
    pub(crate) retained: Vec<u64>,
}

impl Situation {
    /// The same, for a party that asks no hospital about its restores.
    pub(super) fn without_restores(&self) -> Situation {
        Situation { restores: BTreeSet::new(), ..self.clone() }
    }

    fn batch(&self, name: &str) -> Option<&Logged> {
        self.batches.iter().find(|it| it.name == name)
    }

    fn all(&self, kind: Kind) -> impl Iterator<Item = &Logged> {
        self.batches.iter().filter(move |it| it.kind == kind)
    }

    /// The number of the last snapshot that has added a batch of this kind, or 0.
    pub(super) fn last(&self, kind: Kind) -> u64 {
        self.all(kind).map(|it| it.added).max().unwrap_or(0)
    }

    /// The number of the last snapshot that has added or withdrawn a batch, or 0.
    pub(crate) fn last_change(&self) -> u64 {
        self.batches.iter().map(|it| it.withdrawn.unwrap_or(it.added)).max().unwrap_or(0)
    }

    /// The number of the first snapshot that may have rows of the hospital. It is past all if there is none.
    pub(crate) fn first_rows(&self) -> u64 {
        let rows = self.all(Kind::Rows).chain(self.all(Kind::PresentState));
        rows.map(|it| it.added).min().unwrap_or(u64::MAX)
    }

    /// Whether the newest snapshot may have rows of the hospital.
    pub(crate) fn has_rows(&self) -> bool {
        let (mut rows, since) =
            (self.all(Kind::Rows).chain(self.all(Kind::PresentState)), self.last(Kind::LeftOut));
        rows.any(|it| it.withdrawn.is_none() && it.added > since)
    }

    /// The name under which the list `own`, whose end is the `loss`, is sent again. If rows have since taken its own name,
    /// it gets one that no other list has by accident, since that list would be ended in its place.
    fn name_for_list(&self, own: &str, loss: &Loss) -> String {
        let is_taken =
            |name: &str| self.batch(name).is_some_and(|it| it.kind != Kind::List && it.time_s > loss.time_s);
        let other = |turn: u64| {
            format!(
                "{own:.40}-again-{:.16}",
                Digest::of("trefoil lost list", &(own, loss.snapshot, turn)).to_string()
            )
        };
        let mut names = std::iter::once(own.to_owned()).chain((0..).map(other));
        names.find(|name| !is_taken(name)).expect("the log has only so many names")
    }

    fn ends_with(&self, change: &StatedChange) -> bool {
        let number = match change {
            StatedChange::Nothing => Some(0),
            StatedChange::Sent(name) => self.batch(name).map(|it| it.added),
            StatedChange::Withdrew(name) => self.batch(name).and_then(|it| it.withdrawn),
        };
        number == Some(self.last_change())
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Answer {
    /// The hospital has stated its last change, or was never asked.
    #[default]
    Confirmed,
    Awaited,
    /// The hospital must send its present state in a snapshot after this number, or has done so.
    RefreshAfter(u64),
    /// The same, but only because it has begun a refresh when nothing else was due. If the gap then closes on the other
    /// two parties' word, nothing was lost, and the hospital need not end that refresh.
    Refreshing(u64),
}

/// What a party has been told of one hospital's losses.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct HospitalRecord {
    /// Those that the answer is for. Their names are random, so no answer from before a restore is for that one.
    restores: BTreeSet<Digest>,
    answer: Answer,
    losses: BTreeMap<Loss, Report>,
}

/// How a loss was first reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Report {
    /// The number of the newest snapshot then. A later refresh makes the loss good, whatever the clocks say.
    head: u64,
    /// True if only such a refresh does. The receipt of a withdrawal has no time of its own, so an earlier refresh counts
    /// only if it was the hospital's answer to a restore or a loss.
    needs_later_refresh: bool,
}

/// Why a statement of the last change does not count.
#[derive(Debug, PartialEq)]
pub(crate) enum Unconfirmed {
    /// A loss is known, so no statement does.
    StepsAreDue,
    /// The log lacks that change, or has a later one.
    NotTheLast,
}

impl HospitalRecord {
    /// It is never [`Answer::Refreshing`].
    fn answer(&self, now: &Situation) -> Answer {
        let answer = match self.answer {
            Answer::Refreshing(number)
                if now.restores.is_empty() && now.last(Kind::PresentState) <= number =>
            {
                Answer::Confirmed
            }
            Answer::Refreshing(number) => Answer::RefreshAfter(number),
            answer => answer,
        };
        match answer {
            answer if now.restores.is_subset(&self.restores) => answer,
            Answer::RefreshAfter(number) if now.last(Kind::PresentState) <= number => {
                Answer::RefreshAfter(now.head)
            }
            _ => Answer::Awaited,
        }
    }

    fn set(&mut self, answer: Answer, now: &Situation) {
        (self.answer, self.restores) = (answer, now.restores.clone());
    }

    /// The steps that the hospital has yet to take.
    pub(crate) fn dues(&self, now: &Situation) -> BTreeSet<Due> {
        let of_losses = self.losses.iter().flat_map(|(loss, &report)| self.dues_for(loss, report, now));
        let (mut dues, answer) = (BTreeSet::from_iter(of_losses), self.answer(now));
        let refreshed = now.last(Kind::PresentState);
        if refreshed < now.last(Kind::LeftOut)
            || matches!(answer, Answer::RefreshAfter(it) if refreshed <= it)
        {
            dues.insert(Due::Refresh);
        }
        if answer == Answer::Awaited {
            dues.insert(if dues.is_empty() { Due::ConfirmOrRefresh } else { Due::Refresh });
        }
        dues
    }

    fn dues_for(&self, loss: &Loss, report: Report, now: &Situation) -> Vec<Due> {
        if now.acknowledged.contains(&loss.snapshot) {
            return Vec::new();
        }
        let follows =
            |it: &&Logged| it.added > report.head || !report.needs_later_refresh && it.time_s > loss.time_s;
        let refreshed = now.all(Kind::PresentState).filter(follows).map(|it| it.added).min();
        let mut dues = Vec::from_iter(refreshed.is_none().then_some(Due::Refresh));
        let Lost::Withdrawal(name) = &loss.change else { return dues };
        let was_list = self.losses.keys().any(|it| matches!(&it.change, Lost::List(list) if list == name));
        let name = &if was_list { now.name_for_list(name, loss) } else { name.clone() };
        match now.batch(name) {
            // It is the list that had ended, or the one that was sent again under its name.
            Some(list) if list.kind == Kind::List && (list.time_s <= loss.time_s || was_list) => {
                dues.extend(list.withdrawn.is_none().then(|| Due::EndList(name.clone())));
                let is_refreshed = list.withdrawn.is_some_and(|ended| ended <= now.last(Kind::PresentState));
                dues.extend((!is_refreshed).then_some(Due::Refresh));
            }
            Some(batch) if batch.time_s <= loss.time_s => {
                dues.extend(batch.withdrawn.is_none().then(|| Due::Withdraw(name.clone())));
            }
            _ if was_list => {
                let has_old_rows = now.first_rows()..refreshed.unwrap_or(u64::MAX);
                if now.retained.iter().any(|number| has_old_rows.contains(number)) {
                    dues.extend([Due::SendList(name.clone()), Due::EndList(name.clone()), Due::Refresh]);
                }
            }
            _ => {}
        }
        dues
    }

    /// Keeps `losses`. One that is not made good outweighs any confirmation.
    pub(crate) fn note_losses(&mut self, losses: Vec<Loss>, now: &Situation) {
        if self.losses.len() + losses.len() > MAX_LOSSES {
            let all = self.clone();
            self.losses.retain(|loss, &mut report| !all.dues_for(loss, report, now).is_empty());
        }
        let has_refreshed = matches!(self.answer(now), Answer::RefreshAfter(_));
        for loss in losses.into_iter().take(MAX_LOSSES.saturating_sub(self.losses.len())) {
            let mut report = Report { head: now.head, needs_later_refresh: false };
            let is_open = !self.dues_for(&loss, report, now).is_empty();
            report.needs_later_refresh = is_open && !has_refreshed;
            if is_open && has_refreshed {
                // Something is lost after all, so a refresh that has only begun can no longer lapse.
                self.set(self.answer(now), now);
            }
            self.losses.entry(loss).or_insert(report);
        }
    }

    /// The hospital has begun a refresh. If anything is due, only a refresh answers from now on.
    pub(crate) fn await_refresh(&mut self, now: &Situation) {
        if !self.dues(&now.without_restores()).is_empty() {
            self.set(Answer::RefreshAfter(now.head), now);
        } else if !self.dues(now).is_empty() {
            self.set(Answer::Refreshing(now.head), now);
        }
    }

    /// Takes a person's statement of the hospital's last change.
    pub(crate) fn confirm(&mut self, last: &StatedChange, now: &Situation) -> Result<(), Unconfirmed> {
        let dues = self.dues(now);
        if dues.iter().any(|it| *it != Due::ConfirmOrRefresh) {
            return Err(Unconfirmed::StepsAreDue);
        }
        if !now.ends_with(last) {
            return Err(Unconfirmed::NotTheLast);
        }
        if !dues.is_empty() {
            self.set(Answer::Confirmed, now);
        }
        Ok(())
    }

    /// Whether the hospital has yet to answer. One that has only withdrawals left has answered.
    pub(crate) fn is_awaited(&self, now: &Situation) -> bool {
        self.dues(now).iter().any(|it| matches!(it, Due::Refresh | Due::ConfirmOrRefresh))
    }

    /// Returns whether the hospital is awaited. If so, the party signs its leaving out, and only a refresh answers.
    pub(crate) fn leave_out(&mut self, now: &Situation) -> bool {
        if self.answer(now) == Answer::Awaited {
            self.set(Answer::RefreshAfter(now.head), now);
        }
        self.is_awaited(now)
    }

    /// The party is about to be reopened. A hospital that has not answered is still asked afterwards.
    pub(crate) fn outlast_restores(&mut self, now: &Situation) {
        self.set(self.answer(now), now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// See journal/bugs/B4860.
    #[test]
    fn a_refresh_that_is_only_begun_stays_due_just_if_the_hospitals_are_asked() {
        let [first, second] =
            [1, 2].map(|name| Situation { restores: [Digest([name; 32])].into(), ..Situation::default() });
        type Step = fn(&mut HospitalRecord, &Situation);
        let due_after = |steps: &[(Step, &Situation)]| {
            let mut record = HospitalRecord::default();
            steps.iter().for_each(|(step, now)| step(&mut record, now));
            assert_eq!(record.dues(steps.last().unwrap().1), [Due::Refresh].into());
            !record.dues(&Situation::default()).is_empty()
        };
        let (begin, leave_out) = (HospitalRecord::await_refresh, HospitalRecord::outlast_restores);
        assert!(!due_after(&[(begin, &first)]) && !due_after(&[(begin, &first), (begin, &second)]));
        assert!(due_after(&[(begin, &first), (leave_out, &first)]));
        assert!(due_after(&[(leave_out, &first), (begin, &second)]));
    }

    /// See journal/bugs/L4881.
    #[test]
    fn a_lost_withdrawal_keeps_an_interrupted_refresh_due() {
        let logged = |name: &str, kind, added| Logged {
            name: name.into(),
            kind,
            time_s: added,
            added,
            withdrawn: None,
        };
        let batches = vec![logged("rows", Kind::Rows, 1), logged("all", Kind::PresentState, 2)];
        let mut now =
            Situation { restores: [Digest([1; 32])].into(), head: 2, batches, ..Situation::default() };
        let mut record = HospitalRecord::default();
        record.await_refresh(&now);
        let snapshot = Position { number: 3, ..Position::default() };
        record.note_losses(vec![Loss { time_s: 1, change: Lost::Withdrawal("rows".into()), snapshot }], &now);
        (now.head, now.batches[0].withdrawn) = (3, Some(3));
        assert_eq!(record.dues(&now.without_restores()), [Due::Refresh].into());

        now.batches.push(logged("again", Kind::PresentState, 4));
        assert!(record.dues(&now).is_empty());
    }

    #[test]
    fn losses_take_bounded_room_and_are_void_once_their_snapshot_is_back() {
        let (snapshot, mut record) =
            (Position { number: 1, ..Position::default() }, HospitalRecord::default());
        let lost = |time_s| Loss { time_s, change: Lost::Batch, snapshot };
        record.note_losses((0..2 * MAX_LOSSES as u64).map(lost).collect(), &Situation::default());
        assert_eq!(
            (record.losses.len(), record.dues(&Situation::default())),
            (MAX_LOSSES, [Due::Refresh].into())
        );
        assert!(
            record.dues(&Situation { acknowledged: [snapshot].into(), ..Situation::default() }).is_empty()
        );
    }
}
