//! What this party asks of each hospital after a restore. `continuity` has the rules.

use std::collections::BTreeSet;

use trefoil_records::LeaseStatus;
use trefoil_store::recovery::{Due, Loss, StatedChange, Step};
use trefoil_store::upload::Failure;
use trefoil_store::{Batch, BatchKind, Digest, History, OptOuts, RecordedSchema, Refresh};

use super::Ledger;
use super::leaving_out::LEFT_OUT;
use crate::continuity::{HospitalRecord, Kind, Logged, Situation, Unconfirmed};

fn kind_of(batch: &Batch, refresh: Option<&Refresh>) -> Kind {
    match refresh.map(|it| it.opt_outs) {
        _ if batch.kind == BatchKind::Patients => Kind::List,
        Some(OptOuts::Empty | OptOuts::Listed) => Kind::PresentState,
        Some(OptOuts::Unstated) if batch.content == LEFT_OUT => Kind::LeftOut,
        Some(OptOuts::Unstated) | None => Kind::Rows,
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
        });
        let origins = leased.iter().map(|&number| history.origin_of(number));
        let retained = origins.filter(|&origin| history.withdrawn_from(origin).is_none()).collect();
        Self { restores, head: history.head().number, batches: batches.collect(), acknowledged, retained }
    }
}

/// The hospitals that a party hears before it is reopened: the `members`, and those that have left but have batches.
pub(crate) fn hospitals_to_hear(history: &History, members: &[u32]) -> BTreeSet<u32> {
    let stored = history.batches().filter(|(_, fate)| fate.withdrawn.is_none());
    let mut left = BTreeSet::from_iter(stored.map(|(batch, _)| batch.name.hospital));
    left.retain(|&hospital| Situation::new(history, hospital, [].into(), &[].into()).has_rows());
    left.into_iter().chain(members.iter().copied()).collect()
}

impl Ledger {
    pub(crate) fn situation_of(&self, hospital: u32) -> Situation {
        let leased = self.leases(LeaseStatus::Claimed).iter().map(|it| it.snapshot.number).collect();
        Situation::new(&self.log.history(), hospital, self.continuity().open_restores(), &leased)
    }

    pub(crate) fn hospitals_to_hear(&self) -> BTreeSet<u32> {
        hospitals_to_hear(&self.log.history(), &self.endpoint().network().hospitals)
    }

    fn dues_of(&self, hospital: u32) -> BTreeSet<Due> {
        self.continuity().record_of(hospital).dues(&self.situation_of(hospital))
    }

    async fn change_record<T>(
        &self,
        hospital: u32,
        change: impl FnOnce(&mut HospitalRecord, &Situation) -> T,
    ) -> Result<T, Failure> {
        self.await_caught_up().await?;
        self.continuity().await_witnesses().await?;
        Ok(self
            .continuity()
            .change_record(hospital, |record| change(record, &self.situation_of(hospital)))
            .await?)
    }

    /// Keeps what a hospital's machine has found to be lost, and returns the steps that are due.
    pub(super) async fn note_losses(
        &self,
        hospital: u32,
        losses: Vec<Loss>,
    ) -> Result<BTreeSet<Due>, Failure> {
        let note = |record: &mut HospitalRecord, now: &Situation| {
            record.note_losses(losses, now);
            record.dues(now)
        };
        self.change_record(hospital, note).await
    }

    pub(super) async fn confirm(&self, hospital: u32, last: &StatedChange) -> Result<(), Failure> {
        let why = match self.change_record(hospital, |record, now| record.confirm(last, now)).await? {
            Ok(()) => return Ok(()),
            Err(Unconfirmed::StepsAreDue) => {
                "a refresh is due, so nothing is confirmed; `trefoil batches` has the steps"
            }
            Err(Unconfirmed::NotTheLast) => {
                "that is not your last change in the log, so nothing is confirmed. If it is spelled right, use `trefoil \
                 upload --refresh --opt-outs`"
            }
        };
        Err(Failure::Refused(why.into()))
    }

    /// Fails if other steps must come before a new change. A batch comes with the schema that it is encoded under.
    pub(super) async fn admit_change(
        &self,
        hospital: u32,
        batch: Option<(&Batch, &RecordedSchema)>,
    ) -> Result<(), Failure> {
        let step = match batch.map(|(it, _)| (it.refresh.as_ref().map(|it| it.opt_outs), it.kind)) {
            Some((Some(OptOuts::Empty | OptOuts::Listed), _)) => Step::PresentState,
            Some((_, BatchKind::Patients)) => Step::List,
            Some(_) => Step::Rows,
            None => Step::Withdrawal,
        };
        let wanted = &self.parts.schemas.of_network_file().version.schema;
        let moved = batch.and_then(|(_, own)| own.version.schema.patients_lost_in(wanted));
        let admit = |record: &mut HospitalRecord, now: &Situation| {
            let dues = record.dues(now);
            if !step.is_admitted(&dues) {
                return Err(Failure::Refused(
                    "after a restore, other steps come first, and a refresh needs --opt-outs. Run `trefoil batches`"
                        .into(),
                ));
            }
            // The restore may have undone that move, and the opt-outs would then match other people's rows.
            if let Some(columns) = moved.filter(|_| !dues.is_empty()) {
                return Err(Failure::Unavailable(format!(
                    "in the network file {columns} is no longer the patient, and that change has to take effect first. \
                     `trefoil status` says what it waits for"
                )));
            }
            if step == Step::PresentState {
                record.await_refresh(now);
            }
            Ok(())
        };
        self.change_record(hospital, admit).await?
    }

    /// Fails if this snapshot has rows of a hospital that was left out, and that has steps to take. Its withdrawn patients
    /// may be among them.
    pub(crate) fn check_nobody_is_left_out_of(&self, number: u64) -> Result<(), Failure> {
        let (origin, left_out) = {
            let history = self.log.history();
            let origin = history.origin_of(number);
            let later = history.after(origin).flat_map(|entry| &entry.snapshot.change.added);
            (
                origin,
                BTreeSet::from_iter(later.filter(|it| it.content == LEFT_OUT).map(|it| it.name.hospital)),
            )
        };
        let is_awaited =
            |&it: &u32| self.situation_of(it).first_rows() <= origin && !self.dues_of(it).is_empty();
        left_out.into_iter().find(is_awaited).map_or(Ok(()), |hospital| {
            Err(Failure::Refused(format!(
                "snapshot {number} has rows of hospital {hospital}, which has not answered in full since a restore. It can be \
                 read again once that hospital has taken the steps that `trefoil batches` shows it"
            )))
        })
    }
}
