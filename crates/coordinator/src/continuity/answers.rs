//! What one hospital must do before its rows are answered from again. No clock, no I/O.
//!
//! **A hospital is awaited until a person has answered this very restore or loss.** An answer is a statement of the last
//! change, or a refresh that was announced with the code of the party's [`Question`]. No other command counts.
//! A party stores only what it was told. What is due follows from that and from the log, so an answer that a later
//! restore undoes is due again.
//!
//! **A reported loss is made good only by answers in the log that have all that it had.** One was given with that loss in
//! its question. Or one has the hospital's state of a later time, and one of a later time has the patients of a lost list.
//! Until then the loss stays open, whichever disks are replaced: `knowledge` hands on the very facts that decide it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use trefoil_store::Digest;
use trefoil_store::recovery::{Answer, Due, Loss, Lost, Question, StatedChange, Step};

use super::situation::{Kind, Logged, Situation};

/// Beyond this many, losses that are made good are forgotten, and then new ones wait. Their machines report them again.
const MAX_LOSSES: usize = 2048;
/// Of more announced refreshes that are not in the log, the oldest is forgotten.
const MAX_TRIES: usize = 8;

/// What a party has been told of one hospital's losses.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct HospitalRecord {
    /// By their names, which are random. An open restore that is not here is just awaited.
    pub(crate) restores: BTreeMap<Digest, Standing>,
    pub(crate) losses: BTreeSet<Loss>,
    /// Oldest first. Each counts while the log has its refresh.
    pub(crate) answers: Vec<Announced>,
}

/// Where a hospital stands with one restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Standing {
    /// A person has stated the last change.
    Confirmed,
    /// The hospital is awaited even once the party is reopened. Since the snapshot `since`, the party has admitted no rows
    /// but an answer's. So later rows prove an answer, even to a party whose own backup is older than that.
    Awaited { since: u64, may_confirm: bool },
}

/// A refresh that a person has announced as the hospital's answer.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Announced {
    pub(crate) refresh: Digest,
    /// Those that its question was about.
    pub(crate) restores: BTreeSet<Digest>,
    /// As in the [`Answer`].
    pub(crate) lists: BTreeSet<String>,
    pub(crate) gives_up_snapshots: bool,
    /// False once a later restore has been answered by a statement.
    pub(crate) is_last: bool,
    /// The [`fingerprint`] of each loss that was in its question, or that it had made good when that was reported.
    pub(crate) made_good: BTreeSet<u64>,
}

/// Stands for a loss in each of a hospital's tries. Only that hospital could bring a collision about.
pub(crate) fn fingerprint(loss: &Loss) -> u64 {
    u64::from_le_bytes(Digest::of("trefoil loss", loss).0.as_chunks().0[0])
}

/// Why a person's word does not count.
#[derive(Debug, PartialEq)]
pub(crate) enum Rejection {
    /// No statement does, since a loss is known or the hospital is being left out.
    StepsAreDue,
    /// The log lacks the stated change, or has a later one.
    NotTheLast,
    /// The code is that of another question.
    OtherQuestion,
    /// The refresh went in before it was announced.
    NotNew,
}

impl HospitalRecord {
    /// The answers that are in the log, each with its batch of rows.
    pub(super) fn answers<'a>(
        &'a self,
        now: &'a Situation,
    ) -> impl Iterator<Item = (&'a Announced, &'a Logged)> {
        self.answers.iter().filter_map(|it| Some((it, now.refresh(it.refresh)?)))
    }

    pub(super) fn unanswered_restores(&self, now: &Situation) -> BTreeSet<Digest> {
        let is_open = |name: &&Digest| match self.restores.get(name) {
            Some(Standing::Confirmed) => false,
            Some(Standing::Awaited { since, .. }) if now.last_rows() > *since => false,
            _ => !self.answers(now).any(|(it, _)| it.restores.contains(name)),
        };
        now.restores.iter().chain(self.restores.keys()).filter(is_open).copied().collect()
    }

    /// The losses that the log still lacks. A newer backup may have brought the others back.
    fn real_losses<'a>(&'a self, now: &'a Situation) -> impl Iterator<Item = &'a Loss> {
        self.losses.iter().filter(|loss| !now.acknowledged.contains(&loss.snapshot))
    }

    /// The losses that no answer has made good.
    pub(crate) fn open_losses(&self, now: &Situation) -> Vec<Loss> {
        self.real_losses(now).filter(|loss| self.made_good_by(loss, now).is_none()).cloned().collect()
    }

    /// The list whose end is this `loss`, if the log has it.
    fn ended_list<'a>(loss: &Loss, now: &'a Situation) -> Option<&'a Logged> {
        let Lost::Withdrawal(name) = &loss.change else { return None };
        now.batch_before(name, loss).filter(|it| it.kind == Kind::List)
    }

    /// The name of a list that is lost together with its end, if a retained snapshot has its patients' rows again.
    fn forgotten_list<'a>(&self, loss: &'a Loss, now: &Situation) -> Option<&'a String> {
        let Lost::Withdrawal(name) = &loss.change else { return None };
        let is_forgotten = now.batch_before(name, loss).is_none()
            && self.losses.iter().any(|it| matches!(&it.change, Lost::List(list) if list == name))
            && now.retained_batches().any(|it| it.time_s <= loss.time_s);
        is_forgotten.then_some(name)
    }

    /// The name of a list that is lost, if no machine has reported its end. Its patients are still to be kept out.
    fn missing_list<'a>(&self, loss: &'a Loss) -> Option<&'a String> {
        let Lost::List(name) = &loss.change else { return None };
        let is_its_end = |it: &Loss| {
            it.time_s >= loss.time_s && matches!(&it.change, Lost::Withdrawal(list) if list == name)
        };
        (!self.losses.iter().any(is_its_end)).then_some(name)
    }

    /// The refresh with which this known `loss` was made good.
    fn made_good_by(&self, loss: &Loss, now: &Situation) -> Option<Digest> {
        if let Some((answer, _)) = self.answers(now).find(|(it, _)| it.made_good.contains(&fingerprint(loss)))
        {
            return Some(answer.refresh);
        }
        let has_state = |(answer, rows): &(&Announced, &Logged)| {
            self.follows(answer, rows, loss, now)
                && (now.has_list_beside(rows) || self.missing_list(loss).is_none())
        };
        let with_state = self.answers(now).find(has_state)?;
        let Some(list) = self.forgotten_list(loss, now) else { return Some(with_state.0.refresh) };
        let has_patients = |(answer, rows): &(&Announced, &Logged)| {
            (loss.snapshot.number <= rows.added || loss.time_s < rows.time_s)
                && (answer.gives_up_snapshots || answer.lists.contains(list))
        };
        let with_patients = self.answers(now).find(has_patients)?;
        Some(std::cmp::max_by_key(with_state, with_patients, |(_, rows)| rows.added).0.refresh)
    }

    /// Whether an `answer`, which knew nothing of the `loss`, has the hospital's state of a later time. A log that had the
    /// answer's `rows` would have given the lost change a higher number, and no earlier time.
    fn follows(&self, answer: &Announced, rows: &Logged, loss: &Loss, now: &Situation) -> bool {
        // The receipt of a withdrawal has only the time of its batch.
        let has_own_time = !matches!(loss.change, Lost::Withdrawal(_));
        let answers_all = || answer.is_last && self.unanswered_restores(now).is_empty();
        (loss.snapshot.number <= rows.added || loss.time_s < rows.time_s && (has_own_time || answers_all()))
            && Self::ended_list(loss, now).is_none_or(|list| list.snapshots().end <= rows.added)
    }

    /// The batches that the hospital has withdrawn, or whose snapshots it has given up, and that the parties still store.
    fn to_withdraw<'a>(&'a self, now: &'a Situation) -> impl Iterator<Item = &'a Logged> {
        let withdrawn = self.real_losses(now).filter_map(|loss| match &loss.change {
            Lost::Withdrawal(name) => now.batch_before(name, loss).filter(|it| it.has_rows() && it.is_stored),
            _ => None,
        });
        let given_up =
            self.answers(now).filter(|(it, _)| it.gives_up_snapshots).map(|(_, it)| it.added).max();
        withdrawn.chain(now.retained_batches().filter(move |it| Some(it.added) < given_up))
    }

    /// The steps that the hospital has yet to take.
    pub(crate) fn dues(&self, now: &Situation) -> BTreeSet<Due> {
        let mut dues = BTreeSet::from_iter(self.to_withdraw(now).map(|it| Due::Withdraw(it.name.clone())));
        if now.is_left_out() || !self.open_losses(now).is_empty() {
            dues.insert(Due::Refresh);
        }
        let restores = self.unanswered_restores(now);
        if !restores.is_empty() {
            let is_past =
                |name| matches!(self.restores.get(name), Some(Standing::Awaited { may_confirm: false, .. }));
            let may_confirm = dues.is_empty() && !restores.iter().any(is_past);
            dues.insert(if may_confirm { Due::ConfirmOrRefresh } else { Due::Refresh });
        }
        dues
    }

    /// Whether the hospital has yet to answer. One that has only withdrawals left has answered.
    pub(crate) fn is_awaited(&self, now: &Situation) -> bool {
        self.dues(now).iter().any(|it| !matches!(it, Due::Withdraw(_)))
    }

    /// Whether only a refresh can answer. The hospital's present rows are then never again read in the newest snapshot.
    pub(crate) fn must_refresh(&self, now: &Situation) -> bool {
        self.dues(now).contains(&Due::Refresh)
    }

    /// The numbers of the snapshots that may have rows which the hospital has withdrawn. No query reads those.
    pub(crate) fn withheld(&self, now: &Situation) -> Vec<Range<u64>> {
        match self.is_awaited(now) {
            true => now.batches.iter().filter(|it| it.has_rows()).map(Logged::snapshots).collect(),
            false => self.to_withdraw(now).map(Logged::snapshots).collect(),
        }
    }

    fn code(&self, now: &Situation) -> Digest {
        Digest::of("trefoil question", &(self.unanswered_restores(now), self.open_losses(now)))
    }

    /// What the party asks. The shares of the `lost` lists are gone, and each comes with whether a stored batch still has
    /// its patients.
    pub(crate) fn question(&self, now: &Situation, lost: &BTreeMap<String, bool>) -> Question {
        let open = self.open_losses(now);
        let ended = open.iter().filter_map(|loss| Self::ended_list(loss, now)).filter(|it| it.is_live());
        let mut ends = BTreeSet::from_iter(ended.map(|it| it.name.clone()));
        let unlogged = open.iter().filter_map(|it| self.forgotten_list(it, now).or(self.missing_list(it)));
        let mut lists = BTreeSet::from_iter(unlogged.chain(now.lists_ended_by_operators()).cloned());
        let mut unerased = BTreeSet::new();
        for (list, &is_unerased) in lost.iter().filter_map(|(name, it)| Some((now.batch(name)?, it))) {
            if list.is_live() && ends.insert(list.name.clone()) {
                lists.insert(list.name.clone());
            }
            if is_unerased && self.answer_for(list, now).is_none() {
                unerased.insert(list.name.clone());
            }
        }
        Question { code: self.code(now), dues: self.dues(now), ends, lists: &lists | &unerased, unerased }
    }

    /// An answer that was given for the patients of this `list`, and that the list has not outlasted.
    fn answer_for<'a>(&'a self, list: &Logged, now: &'a Situation) -> Option<&'a Announced> {
        let is_for_it = |(answer, rows): &(&Announced, &Logged)| {
            (answer.gives_up_snapshots || answer.lists.contains(&list.name))
                && list.snapshots().end <= rows.added
        };
        self.answers(now).filter(is_for_it).max_by_key(|(_, rows)| rows.added).map(|(answer, _)| answer)
    }

    /// Whether a person has said that an answer's list has all patients of the ended list `name`. It reaches the same batches.
    pub(crate) fn has_replaced(&self, name: &str, now: &Situation) -> bool {
        now.batch(name).and_then(|list| self.answer_for(list, now)).is_some_and(|it| !it.gives_up_snapshots)
    }

    /// Keeps the `losses` that a machine has reported. One that is not made good outweighs any confirmation.
    pub(crate) fn note_losses(&mut self, losses: &[Loss], now: &Situation) {
        self.keep_losses(losses, now);
        // A later restore leaves these made good, if it keeps their refresh.
        let made_good =
            self.losses.iter().filter_map(|it| Some((self.made_good_by(it, now)?, fingerprint(it))));
        for (refresh, loss) in Vec::from_iter(made_good) {
            self.answers
                .iter_mut()
                .filter(|it| it.refresh == refresh)
                .for_each(|it| _ = it.made_good.insert(loss));
        }
    }

    pub(super) fn keep_losses(&mut self, losses: &[Loss], now: &Situation) {
        let new = |known: &BTreeSet<Loss>| Vec::from_iter(losses.iter().filter(|it| !known.contains(it)));
        if self.losses.len() + new(&self.losses).len() > MAX_LOSSES {
            // The end of a list is known for one only beside that list, which has the same snapshot.
            let snapshots = BTreeSet::from_iter(self.open_losses(now).into_iter().map(|it| it.snapshot));
            let due = Vec::from_iter(self.to_withdraw(now).map(|it| Lost::Withdrawal(it.name.clone())));
            self.losses.retain(|loss| snapshots.contains(&loss.snapshot) || due.contains(&loss.change));
            let kept = BTreeSet::from_iter(self.losses.iter().map(fingerprint));
            self.answers.iter_mut().for_each(|it| it.made_good.retain(|loss| kept.contains(loss)));
        }
        let room = MAX_LOSSES.saturating_sub(self.losses.len());
        self.losses.extend(new(&self.losses).into_iter().take(room).cloned());
    }

    /// Takes a person's statement of the hospital's last change.
    pub(crate) fn confirm(&mut self, last: &StatedChange, now: &Situation) -> Result<(), Rejection> {
        if self.dues(now).iter().any(|it| *it != Due::ConfirmOrRefresh) {
            return Err(Rejection::StepsAreDue);
        }
        if !now.ends_with(last) {
            return Err(Rejection::NotTheLast);
        }
        for name in self.unanswered_restores(now) {
            self.restores.insert(name, Standing::Confirmed);
            self.answers.iter_mut().for_each(|it| it.is_last = false);
        }
        Ok(())
    }

    /// Takes a person's word that a refresh, which has yet to come, is the answer to the present question.
    pub(crate) fn announce(&mut self, answer: &Answer, now: &Situation) -> Result<(), Rejection> {
        let &Answer { code, refresh, gives_up_snapshots, .. } = answer;
        // An earlier try of the same command may have gone in since the question.
        if self
            .answers(now)
            .any(|(it, _)| it.refresh == refresh && self.step_of(refresh, now) == Step::Answer)
        {
            return Ok(());
        }
        if code != self.code(now) {
            return Err(Rejection::OtherQuestion);
        }
        if now.refresh(refresh).is_some() {
            return Err(Rejection::NotNew);
        }
        let (restores, lists) = (self.unanswered_restores(now), answer.lists.clone());
        let made_good = self.open_losses(now).iter().map(fingerprint).collect();
        self.answers.retain(|it| it.refresh != refresh);
        let is_out = |it: &Announced| now.refresh(it.refresh).is_none();
        let excess = (self.answers.iter().filter(|it| is_out(it)).count() + 1).saturating_sub(MAX_TRIES);
        self.answers.extract_if(.., |it| is_out(it)).take(excess).for_each(drop);
        self.answers.push(Announced {
            refresh,
            restores,
            lists,
            gives_up_snapshots,
            is_last: true,
            made_good,
        });
        Ok(())
    }

    /// What kind of step the refresh with this identity is.
    pub(crate) fn step_of(&self, refresh: Digest, now: &Situation) -> Step {
        let answers_all =
            |it: &Announced| it.refresh == refresh && self.unanswered_restores(now).is_subset(&it.restores);
        if self.answers.iter().any(answers_all) { Step::Answer } else { Step::Rows }
    }

    /// Returns whether the hospital may make such a change now.
    pub(crate) fn admit(&mut self, step: Step, now: &Situation) -> bool {
        let is_admitted = step.is_admitted(&self.dues(now));
        if is_admitted && step != Step::Answer {
            // It would be a true last change, with a hole before it.
            self.keep_awaiting(false, now);
        }
        is_admitted
    }

    /// Returns whether the hospital is awaited. If so, the party signs its leaving out, and only a refresh answers.
    pub(crate) fn leave_out(&mut self, now: &Situation) -> bool {
        self.keep_awaiting(false, now);
        self.is_awaited(now)
    }

    /// The party is about to be reopened. A hospital that has not answered is still asked afterwards.
    pub(crate) fn outlast_restores(&mut self, now: &Situation) {
        self.keep_awaiting(true, now);
    }

    fn keep_awaiting(&mut self, may_confirm: bool, now: &Situation) {
        for name in self.unanswered_restores(now) {
            let standing = Standing::Awaited { since: now.head, may_confirm };
            if !may_confirm || !self.restores.contains_key(&name) {
                self.restores.insert(name, standing);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use trefoil_store::Position;

    use super::*;

    fn restored(name: u8) -> Situation {
        Situation { restores: [Digest([name; 32])].into(), ..Situation::default() }
    }

    fn announce(record: &mut HospitalRecord, refresh: u8, now: &Situation) {
        let answer = Answer { code: record.code(now), refresh: Digest([refresh; 32]), ..Answer::default() };
        record.announce(&answer, now).unwrap();
    }

    fn refresh(identity: u8, added: u64) -> Logged {
        let (name, kind) = (identity.to_string(), Kind::Refresh(Digest([identity; 32])));
        Logged { name, kind, time_s: added, added, withdrawn: None, superseded: None, is_stored: true }
    }

    /// See journal/bugs/B4860.
    #[test]
    fn an_answer_that_is_only_begun_stays_due_just_if_the_hospitals_are_asked() {
        let mut record = HospitalRecord::default();
        announce(&mut record, 1, &restored(1));
        assert_eq!(record.dues(&restored(1)), [Due::ConfirmOrRefresh].into());
        assert!(record.dues(&Situation::default()).is_empty());
        record.outlast_restores(&restored(1));
        assert!(record.is_awaited(&Situation::default()));
    }

    #[test]
    fn a_code_and_its_refresh_answer_no_other_restore() {
        let (mut record, refresh_1) = (HospitalRecord::default(), Digest([1; 32]));
        let stale = Answer { code: record.code(&restored(1)), refresh: refresh_1, ..Answer::default() };
        record.announce(&stale, &restored(1)).unwrap();
        assert_eq!(record.step_of(refresh_1, &restored(1)), Step::Answer);
        assert_eq!(record.step_of(refresh_1, &restored(2)), Step::Rows);
        assert_eq!(record.announce(&stale, &restored(2)), Err(Rejection::OtherQuestion));

        let now = Situation { batches: vec![refresh(1, 1)], head: 1, ..restored(2) };
        let repeated = Answer { code: record.code(&now), ..stale.clone() };
        assert_eq!(record.announce(&repeated, &now), Err(Rejection::NotNew));
        assert!(record.is_awaited(&now));
        assert_eq!(record.announce(&stale, &Situation { restores: restored(1).restores, ..now }), Ok(()));
    }

    #[test]
    fn tries_take_bounded_room_and_push_out_no_answer_that_is_in() {
        let (mut record, mut now) = (HospitalRecord::default(), restored(1));
        announce(&mut record, 0, &now);
        now.batches.push(refresh(0, 1));
        (1..100).for_each(|identity| announce(&mut record, identity, &now));
        assert_eq!((record.answers.len(), record.is_awaited(&now)), (1 + MAX_TRIES, false));
    }

    #[test]
    fn losses_take_bounded_room_and_are_void_once_their_snapshot_is_back() {
        let (snapshot, mut record) =
            (Position { number: 1, ..Position::default() }, HospitalRecord::default());
        let lost = |time_s| Loss { time_s, change: Lost::Batch, snapshot };
        record.note_losses(&Vec::from_iter((0..2 * MAX_LOSSES as u64).map(lost)), &Situation::default());
        assert_eq!(
            (record.losses.len(), record.dues(&Situation::default())),
            (MAX_LOSSES, [Due::Refresh].into())
        );
        assert!(
            record.dues(&Situation { acknowledged: [snapshot].into(), ..Situation::default() }).is_empty()
        );
    }
}
