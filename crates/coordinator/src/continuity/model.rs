//! Every short history of a hospital with two machines, cut off by a restore at every point, and every order of the steps
//! that may follow. The [`HospitalRecord`] is the real one, and rows and lists are plain sets. See `journal/after-a-restore.md`.

use std::collections::BTreeSet;

use trefoil_store::recovery::{Due, Loss, Lost, StatedChange, Step};
use trefoil_store::{Digest, Position};

use super::hospital_record::{HospitalRecord, Kind, Logged, Situation};

const PATIENTS: [u8; 2] = [0, 1];
/// The snapshot that a researcher retains. It has one row of each patient.
const RETAINED: u64 = 1;
/// How many changes follow that snapshot, at most. Three are enough for a list, its end, and the patient's new rows.
const CHANGES: usize = 3;
/// The restore takes until this time.
const RESTORED_S: u64 = 100;

/// A patient, and the time at which the hospital first sent the row.
type Rows = BTreeSet<(u8, u64)>;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Batch {
    logged: Logged,
    rows: Rows,
    patients: BTreeSet<u8>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Log {
    head: u64,
    batches: Vec<Batch>,
}

impl Log {
    fn add(&mut self, name: &str, kind: Kind, time_s: u64, rows: Rows, patients: BTreeSet<u8>) {
        let logged = Logged { name: name.into(), kind, time_s, added: self.head, withdrawn: None };
        self.batches.push(Batch { logged, rows, patients });
    }

    fn refresh(&mut self, time_s: u64, rows: Rows, opt_outs: BTreeSet<u8>) {
        self.add(&format!("refresh {time_s}"), Kind::PresentState, time_s, rows, [].into());
        if !opt_outs.is_empty() {
            self.add(&format!("opt-outs {time_s}"), Kind::List, time_s, [].into(), opt_outs);
        }
    }

    fn withdraw(&mut self, name: &str) {
        self.batches.iter_mut().find(|it| it.logged.name == name).unwrap().logged.withdrawn = Some(self.head);
    }

    fn live(&self) -> impl Iterator<Item = &Batch> {
        self.batches.iter().filter(|it| it.logged.withdrawn.is_none())
    }

    fn opt_outs(&self) -> BTreeSet<u8> {
        self.live().flat_map(|it| it.patients.clone()).collect()
    }

    /// `None` if the withdrawal of a batch has erased that snapshot.
    fn rows(&self, number: u64) -> Option<Rows> {
        let added =
            || self.batches.iter().filter(|it| it.logged.added <= number && it.logged.kind != Kind::List);
        let refreshed = added().filter(|it| it.logged.kind != Kind::Rows).map(|it| it.logged.added).max();
        let mut rows = Rows::new();
        for batch in added().filter(|it| Some(it.logged.added) >= refreshed) {
            let lists = self
                .batches
                .iter()
                .filter(|it| it.logged.withdrawn.is_none_or(|end| end > batch.logged.added));
            let erased = BTreeSet::from_iter(lists.flat_map(|it| &it.patients));
            match batch.logged.withdrawn {
                None => rows.extend(batch.rows.iter().filter(|(patient, _)| !erased.contains(patient))),
                Some(withdrawn) if withdrawn > number => return None,
                Some(_) => {}
            }
        }
        Some(rows)
    }

    fn newest(&self) -> Rows {
        self.rows(self.head).unwrap()
    }

    fn up_to(&self, head: u64) -> Self {
        let mut batches = self.batches.clone();
        batches.retain(|it| it.logged.added <= head);
        batches.iter_mut().for_each(|it| _ = it.logged.withdrawn.take_if(|number| *number > head));
        Self { head, batches }
    }

    /// Each log that one more command can give.
    fn successors(&self) -> Vec<Self> {
        let (time_s, mut all) = (self.head + 1, Vec::new());
        let mut change = |change: &dyn Fn(&mut Self)| {
            all.push(Self { head: time_s, ..self.clone() });
            change(all.last_mut().unwrap());
        };
        let upload = |log: &mut Self| {
            let rows = PATIENTS.map(|patient| (patient, time_s)).into();
            log.add(&format!("batch {time_s}"), Kind::Rows, time_s, rows, [].into());
        };
        change(&upload);
        change(&|log| {
            log.add(&format!("list {time_s}"), Kind::List, time_s, [].into(), [PATIENTS[0]].into())
        });
        change(&|log| log.refresh(time_s, self.newest(), self.opt_outs()));
        for Batch { logged, .. } in self.live().filter(|it| it.logged.kind != Kind::PresentState) {
            change(&|log| log.withdraw(&logged.name));
            if logged.kind == Kind::Rows {
                change(&|log| (log.withdraw(&logged.name), upload(log)).1);
            }
        }
        all
    }

    /// What a machine reports if it has the receipt for snapshot `number`, and the log has gone back to `cut`.
    fn losses(&self, number: u64, cut: u64) -> Vec<Loss> {
        let (mut losses, snapshot) = (Vec::new(), Position { number, ..Position::default() });
        let has_added = self.batches.iter().any(|it| it.logged.added == number);
        for Batch { logged: it, .. } in &self.batches {
            let time_s = if has_added { number } else { it.time_s };
            let is_withdrawn = it.withdrawn == Some(number);
            if it.added == number || is_withdrawn && !has_added && it.added > cut {
                let change = if it.kind == Kind::List { Lost::List(it.name.clone()) } else { Lost::Batch };
                losses.push(Loss { time_s, change, snapshot });
            }
            losses.extend(is_withdrawn.then(|| Loss {
                time_s,
                change: Lost::Withdrawal(it.name.clone()),
                snapshot,
            }));
        }
        losses
    }

    fn last_change(&self) -> StatedChange {
        let find =
            |is_it: &dyn Fn(&Logged) -> bool| self.batches.iter().map(|it| &it.logged).find(|it| is_it(it));
        match (find(&|it| it.added == self.head), find(&|it| it.withdrawn == Some(self.head))) {
            (Some(sent), _) => StatedChange::Sent(sent.name.clone()),
            (_, withdrawn) => StatedChange::Withdrew(withdrawn.unwrap().name.clone()),
        }
    }
}

/// What has really happened.
#[derive(Debug)]
struct Disaster<'a> {
    truth: &'a Log,
    cut: u64,
    /// What each machine has to report.
    machines: [Vec<Loss>; 2],
    /// False if some command was interrupted, and has left no receipt.
    has_all_receipts: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    log: Log,
    record: HospitalRecord,
    is_reopened: bool,
    has_reported: [bool; 2],
    /// Whether a person has stated a change that was not the last, and was believed.
    was_misled: bool,
}

impl State {
    fn situation(&self) -> Situation {
        Situation {
            restores: BTreeSet::from_iter((!self.is_reopened).then_some(Digest([1; 32]))),
            head: self.log.head,
            acknowledged: BTreeSet::new(),
            batches: self.log.batches.iter().map(|it| it.logged.clone()).collect(),
            retained: Vec::from_iter(self.log.rows(RETAINED).map(|_| RETAINED)),
        }
    }
}

impl Disaster<'_> {
    /// The states after each step of the hospital, and after each of the operators'.
    fn successors(&self, state: &State) -> [Vec<State>; 2] {
        let (now, time_s) = (state.situation(), RESTORED_S + state.log.head);
        let (dues, mut steps) = (state.record.dues(&now), [Vec::new(), Vec::new()]);
        let mut step = |by: usize, change: &dyn Fn(&mut State)| {
            let mut next = state.clone();
            change(&mut next);
            steps[by].extend((next != *state).then_some(next));
        };
        for machine in (0..2).filter(|&it| !state.has_reported[it]) {
            step(0, &|it| {
                it.record.note_losses(self.machines[machine].clone(), &now);
                it.has_reported[machine] = true;
            });
        }
        for (last, is_true) in
            [(self.truth.last_change(), true), (self.truth.up_to(self.cut).last_change(), false)]
        {
            let is_mistaken = !is_true && self.cut < self.truth.head;
            if dues.contains(&Due::ConfirmOrRefresh) {
                step(0, &|it| it.was_misled |= it.record.confirm(&last, &now).is_ok() && is_mistaken);
            }
        }
        let is_ending = dues.iter().any(|it| matches!(it, Due::EndList(_)));
        for due in &dues {
            match due {
                // One refresh may come too early. Further ones would only repeat it.
                Due::Refresh if is_ending && now.last(Kind::PresentState) > self.cut => {}
                Due::Refresh | Due::ConfirmOrRefresh => step(0, &|it| {
                    it.record.await_refresh(&now);
                    it.log.head += 1;
                    it.log.refresh(time_s, self.truth.newest(), self.truth.opt_outs());
                }),
                Due::SendList(name) => step(0, &|it| {
                    assert!(Step::List.is_admitted(&dues));
                    let list = self.truth.batches.iter().find(|it| it.logged.name == *name).unwrap();
                    it.log.head += 1;
                    it.log.add(name, Kind::List, time_s, [].into(), list.patients.clone());
                }),
                Due::EndList(name) if dues.contains(&Due::SendList(name.clone())) => {}
                Due::EndList(name) | Due::Withdraw(name) => step(0, &|it| {
                    assert!(Step::Withdrawal.is_admitted(&dues));
                    it.log.head += 1;
                    it.log.withdraw(name);
                }),
            }
        }
        if !state.is_reopened && !dues.is_empty() && now.has_rows() && now.last(Kind::LeftOut) == 0 {
            step(1, &|it| {
                it.log.head += 1;
                it.log.add("left out", Kind::LeftOut, time_s, [].into(), [].into());
            });
        }
        if !state.is_reopened && (dues.is_empty() || !now.has_rows()) {
            step(1, &|it| {
                it.record.outlast_restores(&now);
                it.is_reopened = true;
            });
        }
        steps
    }

    fn check(&self, state: &State) {
        let (now, truth) = (state.situation(), self.truth);
        let is_settled = state.record.dues(&now).is_empty();
        let has_reported_a_loss = (0..2).any(|it| state.has_reported[it] && !self.machines[it].is_empty());
        if is_settled && has_reported_a_loss {
            assert!(
                now.last(Kind::PresentState) > self.cut,
                "a loss has forced no refresh: {self:?} {state:?}"
            );
        }
        if state.was_misled && !(is_settled && has_reported_a_loss) || !state.is_reopened {
            return;
        }
        let (newest, retained) = (state.log.newest(), state.log.rows(RETAINED));
        let retained = retained.filter(|_| is_settled || now.last(Kind::LeftOut) == 0);
        let is_withdrawn = |(patient, _): &(u8, u64)| truth.opt_outs().contains(patient);
        assert!(!retained.iter().flatten().any(is_withdrawn), "a patient is back: {self:?} {state:?}");
        assert!(newest.is_subset(&truth.newest()), "a row is back: {self:?} {state:?}");
        if is_settled {
            assert!(truth.opt_outs().is_subset(&state.log.opt_outs()), "a list is gone: {self:?} {state:?}");
        }
        if is_settled && self.has_all_receipts && state.has_reported == [true; 2] {
            assert_eq!(newest, truth.newest(), "{self:?} {state:?}");
            assert_eq!(retained, truth.rows(RETAINED), "{self:?} {state:?}");
        }
    }

    /// Returns the number of states. Each step adds to the log or the record, so no path has a circle.
    fn explore(&self) -> usize {
        let (log, record) = (self.truth.up_to(self.cut), HospitalRecord::default());
        let has_reported = self.machines.each_ref().map(Vec::is_empty);
        let first = State { log, record, is_reopened: false, has_reported, was_misled: false };
        let (mut open, mut seen) = (vec![first], BTreeSet::new());
        while let Some(state) = open.pop() {
            assert!(state.log.head < 20, "the steps have no end: {self:?} {state:?}");
            self.check(&state);
            let [hospital, operators] = self.successors(&state);
            let is_stuck = hospital.is_empty() && !state.record.dues(&state.situation()).is_empty();
            assert!(!is_stuck, "{self:?} {state:?}");
            open.extend(hospital.into_iter().chain(operators).filter(|it| seen.insert(it.clone())));
        }
        seen.len()
    }
}

/// Each lost change was sent from the first machine, or from the second, or has left no receipt.
fn disasters(truth: &Log, cut: u64) -> Vec<Disaster<'_>> {
    let mut all = vec![([Vec::new(), Vec::new()], true)];
    for number in cut + 1..=truth.head {
        let with_sender = |(machines, is_whole): &([Vec<Loss>; 2], bool)| {
            [Some(0), Some(1), None].map(|sender: Option<usize>| {
                let mut machines = machines.clone();
                sender.inspect(|&it| machines[it].extend(truth.losses(number, cut)));
                (machines, *is_whole && sender.is_some())
            })
        };
        all = all.iter().flat_map(with_sender).collect();
    }
    // The machines are alike.
    all.retain(|([first, second], _)| first >= second);
    all.into_iter()
        .map(|(machines, has_all_receipts)| Disaster { truth, cut, machines, has_all_receipts })
        .collect()
}

#[test]
fn no_order_of_the_due_steps_brings_a_patient_back_and_all_end_with_the_present_rows() {
    let mut logs = vec![Log::default().successors().swap_remove(0)];
    let (mut cases, mut states) = (0, 0);
    for _ in 0..CHANGES {
        logs = logs.iter().flat_map(Log::successors).collect();
        for truth in &logs {
            for disaster in (RETAINED..=truth.head).flat_map(|cut| disasters(truth, cut)) {
                (cases, states) = (cases + 1, states + disaster.explore());
            }
        }
    }
    println!("{cases} disasters, {states} states");
}
