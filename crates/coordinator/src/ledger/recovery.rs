//! What this party asks of each hospital after a restore, and what it withholds meanwhile. `continuity` has the rules.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trefoil_records::LeaseStatus;
use trefoil_store::recovery::{Answer, Loss, Question, StatedChange, Step};
use trefoil_store::upload::Failure;
use trefoil_store::{Batch, BatchKind, BatchName, Digest, History, OptOuts, RecordedSchema, Refresh};

use super::leaving_out::LEFT_OUT;
use super::{Ledger, Repair};
use crate::continuity::{HospitalRecord, Kind, Logged, Rejection, Situation, Withheld};

fn kind_of(batch: &Batch, refresh: Option<&Refresh>) -> Kind {
    match refresh {
        _ if batch.kind == BatchKind::Patients => Kind::List,
        Some(refresh) if refresh.opt_outs != OptOuts::Unstated => Kind::Refresh(refresh.identity()),
        Some(_) if batch.content == LEFT_OUT => Kind::LeftOut,
        _ => Kind::Rows,
    }
}

impl Situation {
    /// For a party with this log, these open `restores`, and leases on these snapshots.
    pub(crate) fn new(
        history: &History,
        hospital: u32,
        restores: BTreeSet<Digest>,
        leased: &BTreeSet<u64>,
    ) -> Self {
        let own = || history.batches_of(hospital);
        let acknowledged = own().flat_map(|(_, fate)| [fate.added, fate.latest()]).collect();
        let batches = own().map(|(batch, fate)| Logged {
            name: batch.name.name.clone(),
            kind: kind_of(batch, history.refresh_of(&batch.name)),
            time_s: history.snapshot(fate.added.number).map_or(0, |it| it.time_s),
            added: fate.added.number,
            withdrawn: fate.withdrawn.map(|it| it.number),
            superseded: history.superseded_in(&batch.name),
            is_stored: history.is_stored(&batch.name),
        });
        let origins = leased.iter().map(|&number| history.origin_of(number));
        let retained = origins.filter(|&origin| history.withdrawn_from(origin).is_none()).collect();
        Self { restores, head: history.head().number, batches: batches.collect(), acknowledged, retained }
    }
}

/// The hospitals that a party hears before it is reopened: the `members`, and those that have left but have rows.
pub(crate) fn hospitals_to_hear(history: &History, members: &[u32]) -> BTreeSet<u32> {
    let with_rows =
        history.stored_batches().filter(|it| it.kind != BatchKind::Patients && it.content != LEFT_OUT);
    let mut left = BTreeSet::from_iter(with_rows.map(|batch| batch.name.hospital));
    left.retain(|&hospital| !Situation::new(history, hospital, [].into(), &[].into()).is_left_out());
    left.into_iter().chain(members.iter().copied()).collect()
}

impl From<Rejection> for Failure {
    fn from(rejection: Rejection) -> Self {
        let why = match rejection {
            Rejection::StepsAreDue => {
                "a refresh is due, so nothing is confirmed; `trefoil batches` has the steps"
            }
            Rejection::NotTheLast => {
                "that is not your last change in the log, so nothing is confirmed. If it is spelled right, answer by the \
                 `upload --refresh` that `trefoil batches` prints"
            }
            Rejection::OtherQuestion => {
                "another loss is known by now, so nothing was sent; run `trefoil batches` again"
            }
            Rejection::NotNew => "that refresh is in already, and is no answer; choose another name",
        };
        Failure::Refused(why.into())
    }
}

impl Ledger {
    fn leased(&self) -> BTreeSet<u64> {
        self.leases(LeaseStatus::Claimed).iter().map(|it| it.snapshot.number).collect()
    }

    pub(crate) fn situation_of(&self, hospital: u32) -> Situation {
        let leased = self.leased();
        Situation::new(&self.log.history(), hospital, self.continuity().open_restores(), &leased)
    }

    pub(crate) fn record_of(&self, hospital: u32) -> (HospitalRecord, Situation) {
        let now = self.situation_of(hospital);
        (self.continuity().record_of(hospital, &now), now)
    }

    pub(crate) fn hospitals_to_hear(&self) -> BTreeSet<u32> {
        hospitals_to_hear(&self.log.history(), &self.endpoint().network().hospitals)
    }

    /// For a hospital's request. It waits until the party knows whether hospitals are asked.
    async fn change_record<T>(
        &self,
        hospital: u32,
        change: impl FnOnce(&mut HospitalRecord, &Situation) -> T,
    ) -> Result<T, Failure> {
        self.await_caught_up().await?;
        self.continuity().await_witnesses().await?;
        Ok(self.continuity().change_record(self, hospital, change).await?)
    }

    /// Keeps the `losses` that a machine has reported. A party that was rebuilt or restored may have missed the answer that
    /// has made them good, so it first asks the others about any that would be open.
    pub(crate) async fn note_losses(self: &Arc<Self>, hospital: u32, losses: &[Loss]) -> Result<(), Failure> {
        let (mut record, now) = self.record_of(hospital);
        record.note_losses(losses, &now);
        if !record.open_losses(&now).is_empty() {
            // A party that does not answer must not keep a loss from being known.
            _ = self.learn_of(hospital).await;
        }
        Ok(self
            .continuity()
            .change_record(self, hospital, |record, now| record.note_losses(losses, now))
            .await?)
    }

    pub(super) async fn confirm(self: &Arc<Self>, hospital: u32, last: &StatedChange) -> Result<(), Failure> {
        // Or it could await the hospital again, on the word of a party that the statement has yet to reach.
        self.exchange_knowledge_once().await?;
        Ok(self.change_record(hospital, |record, now| record.confirm(last, now)).await??)
    }

    pub(super) async fn announce_answer(&self, hospital: u32, answer: &Answer) -> Result<(), Failure> {
        Ok(self.change_record(hospital, |record, now| record.announce(answer, now)).await??)
    }

    /// Whether this is an ended list whose patients a person has given in a later one.
    pub(super) fn is_replaced_list(&self, name: &BatchName) -> bool {
        let is_list = self.log.history().batch(name).is_some_and(|(it, _)| it.kind == BatchKind::Patients);
        is_list && {
            let (record, now) = self.record_of(name.hospital);
            record.has_replaced(&name.name, &now)
        }
    }

    /// Fails if other steps must come before a new change. A batch comes with the schema that it is encoded under.
    pub(super) async fn admit_change(
        &self,
        hospital: u32,
        batch: Option<(&Batch, &RecordedSchema)>,
    ) -> Result<(), Failure> {
        let wanted = &self.parts.schemas.of_network_file().version.schema;
        let moved = batch.and_then(|(_, own)| own.version.schema.patients_lost_in(wanted));
        let admit = |record: &mut HospitalRecord, now: &Situation| {
            let step = match batch.map(|(it, _)| (it.refresh.as_ref(), it.kind)) {
                Some((Some(refresh), _)) if refresh.opt_outs != OptOuts::Unstated => {
                    record.step_of(refresh.identity(), now)
                }
                Some((_, BatchKind::Patients)) => Step::List,
                Some(_) => Step::Rows,
                None => Step::Withdrawal,
            };
            if !record.admit(step, now) {
                return Err(Failure::Refused(
                    "after a restore, other steps come first. Run `trefoil batches`, with a program later than 0.4.0".into(),
                ));
            }
            // The restore may have undone that move, and the opt-outs would then match other people's rows.
            let Some(columns) = moved.filter(|_| !record.dues(now).is_empty()) else { return Ok(()) };
            let first = match Vec::from_iter(record.question(now, &BTreeMap::new()).ends) {
                ended if ended.is_empty() => "`trefoil status` says what it waits for".into(),
                ended => format!(
                    "It waits for the lists {ended:?} that you had ended, so end each with `trefoil withdraw --batch`"
                ),
            };
            Err(Failure::Unavailable(format!(
                "in the network file {columns} is no longer the patient, and that change has to take effect first. {first}"
            )))
        };
        self.change_record(hospital, admit).await?
    }

    /// By hospital, for those that have steps to take even if no restore is asked about.
    pub(crate) fn withheld(&self) -> Arc<BTreeMap<u32, Withheld>> {
        let (leased, continuity) = (self.leased(), self.continuity());
        continuity.withheld_at(self.head(), leased.clone(), || {
            let hospitals = Vec::from_iter(self.log.history().hospitals());
            let withheld = |hospital| {
                let now = Situation::new(&self.log.history(), hospital, BTreeSet::new(), &leased);
                let snapshots = continuity.record_of(hospital, &now).withheld(&now);
                (!snapshots.is_empty())
                    .then(|| (hospital, Withheld { snapshots, is_left_out: now.is_left_out() }))
            };
            hospitals.into_iter().filter_map(withheld).collect()
        })
    }

    /// Fails if this snapshot has rows of a hospital that has steps to take. Its withdrawn patients may be among them.
    pub(crate) fn check_not_withheld(&self, number: u64) -> Result<(), Failure> {
        let withheld = self.withheld();
        let origin = self.log.history().origin_of(number);
        let has_it = |(_, it): &(_, &Withheld)| it.snapshots.iter().any(|numbers| numbers.contains(&origin));
        let Some((hospital, Withheld { is_left_out, .. })) = withheld.iter().find(has_it) else {
            return Ok(());
        };
        let why = format!(
            "snapshot {number} has rows of hospital {hospital}, which has not answered in full since it lost changes in a \
             restore. It can be read again once that hospital has taken the steps that `trefoil batches` shows it"
        );
        Err(if *is_left_out { Failure::Refused(why) } else { Failure::Unavailable(why) })
    }

    /// What `status` says then.
    pub(crate) fn why_newest_is_withheld(&self) -> Option<String> {
        let why = self.check_not_withheld(self.head().number).err()?;
        Some(format!(
            "{why}. To go on without it, all three operators name it in `trefoil reopen --without-hospitals`"
        ))
    }
}

impl Repair {
    /// Keeps what a hospital's machine has found to be lost, and returns what this party asks of that hospital.
    pub(super) async fn question(
        self: &Arc<Self>,
        hospital: u32,
        losses: &[Loss],
    ) -> Result<Question, Failure> {
        let ledger = &self.ledger;
        ledger.await_caught_up().await?;
        ledger.continuity().await_witnesses().await?;
        ledger.note_losses(hospital, losses).await?;
        // Each party must hear of the list that takes an ended one's place, whether or not it has held the lost share.
        let erases_ended_list = {
            let history = ledger.log.history();
            history
                .superseded_batches()
                .any(|(it, _)| it.name.hospital == hospital && history.is_being_erased(&it.name))
        };
        let lost = if erases_ended_list { self.batches_lost_anywhere().await } else { self.lost_batches() };
        let lists = {
            let history = ledger.log.history();
            let is_list = |name| history.batch(name).is_some_and(|(it, _)| it.kind == BatchKind::Patients);
            let own = lost.iter().filter(|it| it.hospital == hospital && is_list(it));
            BTreeMap::from_iter(own.map(|it| (it.name.clone(), history.is_being_erased(it))))
        };
        let (record, now) = ledger.record_of(hospital);
        Ok(record.question(&now, &lists))
    }
}
