//! The model's log of one hospital. Rows and lists are plain sets.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_store::recovery::{Loss, Lost, StatedChange};
use trefoil_store::{Digest, Position};

use crate::continuity::{Kind, Logged, Situation};

/// The first opts out in the history, and the second only after the restore.
pub(super) const PATIENTS: [u8; 2] = [0, 1];
/// The snapshot that a researcher retains. It has one row of each patient.
pub(super) const RETAINED: u64 = 1;

/// A patient, and the time at which the hospital first sent the row.
pub(super) type Rows = BTreeSet<(u8, u64)>;
pub(super) type Patients = BTreeSet<u8>;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Batch {
    pub(super) logged: Logged,
    rows: Rows,
    pub(super) patients: Patients,
    /// True if both holders have lost a share.
    pub(super) is_lost: bool,
}

impl Batch {
    /// A withdrawn list was erased from its batches first. A discarded one is skipped, as the real log skips it.
    fn reaches(&self, rows: &Batch) -> bool {
        let Logged { kind, is_stored, withdrawn, .. } = self.logged;
        kind == Kind::List
            && (is_stored || withdrawn.is_some())
            && self.logged.snapshots().end > rows.logged.added
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Log {
    pub(super) head: u64,
    /// The time of the newest snapshot.
    pub(super) time_s: u64,
    pub(super) batches: Vec<Batch>,
}

impl Log {
    /// Begins the next entry.
    pub(super) fn next(&mut self) -> &mut Self {
        (self.head, self.time_s) = (self.head + 1, self.time_s + 1);
        self
    }

    pub(super) fn add(&mut self, name: String, kind: Kind, rows: Rows, patients: Patients) {
        let (time_s, added) = (self.time_s, self.head);
        let logged = Logged { name, kind, time_s, added, withdrawn: None, superseded: None, is_stored: true };
        self.batches.push(Batch { logged, rows, patients, is_lost: false });
    }

    /// That of a refresh in the next entry.
    pub(super) fn next_identity(&self) -> Digest {
        Digest([self.time_s as u8; 32])
    }

    /// Makes an entry of its own.
    pub(super) fn refresh(&mut self, kind: Kind, rows: Rows, opt_outs: Patients, ends: &BTreeSet<String>) {
        let (head, time_s) = (self.next().head, self.time_s);
        for Batch { logged: it, .. } in self.batches.iter_mut().filter(|it| it.logged.is_live()) {
            it.superseded = (it.kind != Kind::List || ends.contains(&it.name)).then_some(head);
        }
        self.add(format!("refresh {time_s}"), kind, rows, [].into());
        if !opt_outs.is_empty() {
            self.add(format!("opt-outs {time_s}"), Kind::List, [].into(), opt_outs);
        }
    }

    pub(super) fn withdraw(&mut self, name: &str) {
        let batch = &mut self.batches.iter_mut().find(|it| it.logged.name == name).unwrap().logged;
        (batch.withdrawn, batch.is_stored) = (Some(self.head), false);
    }

    pub(super) fn live(&self) -> impl Iterator<Item = &Batch> {
        self.batches.iter().filter(|it| it.logged.is_live())
    }

    pub(super) fn opt_outs(&self) -> Patients {
        self.live().flat_map(|it| it.patients.clone()).collect()
    }

    /// The lists whose shares are lost, each with whether a retained batch still has its patients. The others are discarded.
    pub(super) fn lost_lists(&self) -> BTreeMap<String, bool> {
        let lost = self
            .batches
            .iter()
            .filter(|it| it.is_lost && it.logged.kind == Kind::List && it.logged.is_stored);
        let is_unerased = |list: &Batch| self.had(RETAINED).any(|it| it.logged.is_stored && list.reaches(it));
        lost.map(|list| (list.logged.name.clone(), is_unerased(list))).collect()
    }

    /// The batches of rows that this snapshot was made with.
    fn had(&self, number: u64) -> impl Iterator<Item = &Batch> {
        self.batches.iter().filter(move |it| it.logged.has_rows() && it.logged.snapshots().contains(&number))
    }

    /// `None` if the withdrawal of a batch has erased that snapshot.
    pub(super) fn rows(&self, number: u64) -> Option<Rows> {
        let mut rows = Rows::new();
        for batch in self.had(number) {
            let erased = Patients::from_iter(
                self.batches.iter().filter(|it| it.reaches(batch)).flat_map(|it| it.patients.clone()),
            );
            batch.logged.is_stored.then_some(())?;
            rows.extend(batch.rows.iter().filter(|(patient, _)| !erased.contains(patient)));
        }
        Some(rows)
    }

    /// Whether that snapshot can be made without reading a lost share.
    pub(super) fn can_make(&self, number: u64) -> bool {
        let lost = || self.batches.iter().filter(|it| it.is_lost && it.logged.is_stored);
        self.had(number).all(|batch| !batch.is_lost && !lost().any(|it| it.reaches(batch)))
    }

    /// Whether a merge anew would read a lost share.
    pub(super) fn has_live_loss(&self) -> bool {
        self.live().any(|it| it.is_lost)
    }

    pub(super) fn newest(&self) -> Rows {
        self.rows(self.head).unwrap()
    }

    pub(super) fn up_to(&self, head: u64) -> Self {
        let mut batches = self.batches.clone();
        batches.retain(|it| it.logged.added <= head);
        for Batch { logged: it, .. } in &mut batches {
            _ = [&mut it.withdrawn, &mut it.superseded].map(|end| end.take_if(|number| *number > head));
            it.is_stored = it.withdrawn.is_none();
        }
        Self { head, batches, ..*self }
    }

    /// The whole log, without the shares that came after the snapshot `cut`.
    pub(super) fn with_shares_up_to(&self, cut: u64) -> Self {
        let mut log = self.clone();
        log.batches.iter_mut().for_each(|it| it.is_lost = it.logged.added > cut);
        log
    }

    /// Each log that one more command can give.
    pub(super) fn successors(&self) -> Vec<Self> {
        let (time_s, mut all) = (self.time_s + 1, Vec::new());
        let mut change = |change: &dyn Fn(&mut Self)| {
            all.push(self.clone());
            change(all.last_mut().unwrap());
        };
        let rows = Rows::from(PATIENTS.map(|patient| (patient, time_s)));
        let upload = |log: &mut Self| log.add(format!("batch {time_s}"), Kind::Rows, rows.clone(), [].into());
        let refresh = |log: &mut Self, ends: BTreeSet<String>| {
            log.refresh(Kind::Refresh(self.next_identity()), rows.clone(), [].into(), &ends)
        };
        change(&|log| upload(log.next()));
        change(&|log| log.next().add(format!("list {time_s}"), Kind::List, [].into(), [PATIENTS[0]].into()));
        change(&|log| refresh(log, [].into()));
        for Batch { logged, .. } in self.live() {
            change(&|log| log.next().withdraw(&logged.name));
            match logged.kind {
                Kind::List => change(&|log| refresh(log, [logged.name.clone()].into())),
                _ => change(&|log| (log.next().withdraw(&logged.name), upload(log)).1),
            }
        }
        all
    }

    /// What a machine reports if it has the receipt for snapshot `number`, and the log lacks that.
    pub(super) fn losses(&self, number: u64) -> Vec<Loss> {
        let (mut losses, snapshot) = (Vec::new(), Position { number, ..Position::default() });
        let has_added = self.batches.iter().any(|it| it.logged.added == number);
        for Batch { logged: it, .. } in &self.batches {
            let (time_s, is_list) = (if has_added { number } else { it.time_s }, it.kind == Kind::List);
            let is_ended = it.withdrawn == Some(number) || is_list && it.superseded == Some(number);
            let own = if is_list { Lost::List(it.name.clone()) } else { Lost::Batch };
            let own = (it.added == number || is_ended).then_some(own);
            let changes = own.into_iter().chain(is_ended.then(|| Lost::Withdrawal(it.name.clone())));
            losses.extend(changes.map(|change| Loss { time_s, change, snapshot }));
        }
        losses
    }

    /// The hospital's own last change.
    pub(super) fn last_change(&self) -> StatedChange {
        let own = || self.batches.iter().map(|it| &it.logged).filter(|it| it.kind != Kind::LeftOut);
        let last = own().max_by_key(|it| (it.withdrawn.unwrap_or(it.added), it.withdrawn.is_none())).unwrap();
        match last.withdrawn {
            Some(_) => StatedChange::Withdrew(last.name.clone()),
            None => StatedChange::Sent(last.name.clone()),
        }
    }

    pub(super) fn situation(&self, restores: BTreeSet<Digest>) -> Situation {
        Situation {
            restores,
            head: self.head,
            acknowledged: BTreeSet::new(),
            batches: self.batches.iter().map(|it| it.logged.clone()).collect(),
            retained: Vec::from_iter(self.rows(RETAINED).map(|_| RETAINED)),
        }
    }
}
