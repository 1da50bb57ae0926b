//! A hospital's side of what follows a restore. Each command tells the parties which of this machine's receipts their
//! logs lack. They keep that, and say which steps are due, whichever machine has reported the loss.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use futures::future::try_join_all;
pub use trefoil_store::recovery::StatedChange;
use trefoil_store::recovery::{Due, LOSSES_PER_REPORT, Lost, Step};
use trefoil_store::upload::{Failure, Receipt, check_name};
use trefoil_wire::{Party, Profile};

use super::party::Conversation;
use super::receipts::{self, Saved};
use super::{Hospital, legacy, verdict};
use crate::notes::Notes;

/// What a hospital must do before it sends further batches.
#[derive(Clone, Debug, Default)]
pub struct Advice {
    /// What two parties ask for, so that none alone can have a batch withdrawn or a list ended.
    steps: BTreeSet<Due>,
    /// True if any party asks for anything.
    is_awaited: bool,
    /// This machine's changes that the log lacks.
    lost: Vec<Receipt>,
    /// The lists in force whose shares are lost. A refresh would have to read them.
    pub(super) lost_lists: Vec<String>,
}

impl Advice {
    /// True if there is nothing to do.
    pub fn is_empty(&self) -> bool {
        !self.is_awaited
    }

    /// True if changes are known to be lost, or the operators have gone on without the hospital's rows.
    pub fn has_losses(&self) -> bool {
        self.steps.iter().any(|it| *it != Due::ConfirmOrRefresh)
    }

    pub(super) fn ends_list(&self, name: &str) -> bool {
        self.steps.contains(&Due::EndList(name.into()))
    }
}

impl fmt::Display for Advice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const REFRESH: &str = "trefoil upload --batch NAME --refresh --opt-outs FILE TABLE=FILE";
        const PRESENT: &str = "A refresh takes a new name, a full export of every table, and a file of all patients who \
                               have opted out, if only an empty one.";
        if !self.has_losses() {
            return write!(
                f,
                "A party has been restored from a backup, and awaits your answer. Run `trefoil batches` on each of your \
                 machines. Then look up your last change in your own records, counting commands that were interrupted, \
                 and state it with `trefoil confirm`. If you are not sure of it, refresh instead. {PRESENT}\n{REFRESH}"
            );
        }
        let describe = |it: &Receipt| match it.fate.withdrawn {
            Some(_) => format!("the withdrawal of {:?}", it.name.name),
            None => format!("{:?}", it.name.name),
        };
        match self.lost.first() {
            None => write!(f, "The parties have lost changes of yours, or have gone on without your rows.")?,
            Some(first) => write!(
                f,
                "The log no longer has snapshot {}. Of this machine's changes it has lost {}.",
                first.fate.latest().number,
                Vec::from_iter(self.lost.iter().map(describe)).join(", ")
            )?,
        }
        if self.steps.iter().any(|it| matches!(it, Due::SendList(_))) {
            write!(
                f,
                " A lost list had ended, and a retained snapshot has its patients' erased rows again. If you no longer know \
                 those patients, withdraw your batches instead, which erases such snapshots."
            )?;
        }
        if self.steps.contains(&Due::Refresh) {
            write!(f, " {PRESENT}")?;
        }
        write!(f, " Run `trefoil batches` on each of your other machines, and then take these steps:")?;
        let quote = |text: &str| shlex::try_quote(text).unwrap_or_default().into_owned();
        let lost_lists = Vec::from_iter(self.lost_lists.iter().cloned().map(Due::SendList));
        lost_lists.iter().chain(&self.steps).try_for_each(|step| match step {
            Due::SendList(name) => write!(f, "\ntrefoil withdraw --name={} --patients FILE", quote(name)),
            Due::EndList(name) | Due::Withdraw(name) => {
                write!(f, "\ntrefoil withdraw --batch={}", quote(name))
            }
            Due::Refresh | Due::ConfirmOrRefresh => write!(f, "\n{REFRESH}"),
        })
    }
}

/// Gives the parties a person's statement of the hospital's last change. It fails unless their logs end with that.
pub async fn confirm(profile: &Profile, receipts: &Notes, last: &StatedChange) -> Result<(), Failure> {
    if let StatedChange::Sent(name) | StatedChange::Withdrew(name) = last {
        check_name(name)?;
    }
    let hospital = Hospital::new(profile)?;
    let advice = hospital.report(&receipts::read(receipts, hospital.number)?).await?;
    if advice.has_losses() {
        return Err(Failure::Refused(format!("nothing is confirmed. {advice}")));
    }
    verdict::of(|party| hospital.parties[party].confirm(last)).await.map(drop)
}

/// Each of the `saved` changes, oldest first, with the parties whose `logs` lack it.
fn compare<'a>(saved: &'a [Saved], logs: &[Vec<Receipt>]) -> Vec<(&'a Saved, Vec<Party>)> {
    let by_name =
        Vec::from_iter(logs.iter().map(|log| BTreeMap::from_iter(log.iter().map(|it| (&it.name, it)))));
    let lacking = |file: &Saved| {
        let lacks = |&party: &Party| {
            let logged = by_name[party].get(&file.receipt().name).copied();
            !file.is_upheld_by(logged) && !legacy::was_settled(file, saved, logged)
        };
        (0..logs.len()).filter(lacks).collect()
    };
    let mut compared = Vec::from_iter(saved.iter().map(|file| (file, lacking(file))));
    compared.sort_by_key(|(file, _)| (file.receipt().fate.latest(), &file.receipt().name));
    compared
}

/// Fails if one party's log lacks a `saved` change that the other two have.
pub(super) fn check_none_stands_alone(saved: &[Saved], logs: &[Vec<Receipt>]) -> Result<(), Failure> {
    let Some((file, parties)) = compare(saved, logs).into_iter().find(|(_, it)| it.len() == 1) else {
        return Ok(());
    };
    let Receipt { name, fate, .. } = file.receipt();
    Err(Failure::Tampered(format!(
        "party {} no longer has snapshot {}, in which it acknowledged {name}",
        parties[0],
        fate.latest().number
    )))
}

impl Hospital {
    /// Reports the `saved` changes that are lost.
    pub(super) async fn report(&self, saved: &[Saved]) -> Result<Advice, Failure> {
        // The files were read first, so the logs are newer than every receipt.
        let logs = if saved.is_empty() { Vec::new() } else { self.logs().await? };
        // It takes two logs, so that no party alone can hide a loss or make one up.
        let lost = Vec::from_iter(
            compare(saved, &logs).into_iter().filter_map(|(it, by)| (by.len() > 1).then_some(it)),
        );
        let mut losses = Vec::new();
        if !lost.is_empty() {
            let schema = self.schemas.newest().await.map_err(verdict::turned_away)?.1;
            losses.extend(lost.iter().flat_map(|it| it.losses(&schema.version.schema)));
            // A refresh that follows the last lost batch follows them all.
            let last_batch = losses.extract_if(.., |it| it.change == Lost::Batch).max();
            losses.extend(last_batch);
        }
        let mut answers = Vec::new();
        for start in (0..losses.len().max(1)).step_by(LOSSES_PER_REPORT) {
            let part = &losses[start..losses.len().min(start + LOSSES_PER_REPORT)];
            let reported = try_join_all(self.parties.iter().map(|party| party.report(part.to_vec()))).await;
            answers = reported.map_err(verdict::turned_away)?;
        }
        let is_seconded = |due: &&Due| answers.iter().filter(|it| it.contains(due)).count() > 1;
        let mut lost = Vec::from_iter(lost.iter().map(|it| it.receipt().clone()));
        lost.dedup();
        Ok(Advice {
            steps: answers.iter().flatten().filter(is_seconded).cloned().collect(),
            is_awaited: answers.iter().any(|it| !it.is_empty()),
            lost,
            lost_lists: Vec::new(),
        })
    }

    /// The names of those `batches` that are lists of patients.
    pub(super) async fn lists_among(&self, batches: &[Receipt]) -> Result<Vec<String>, Failure> {
        let mut lists = Vec::new();
        for id in BTreeSet::from_iter(batches.iter().map(|it| it.schema)) {
            let schema = self.schemas.record(id).await?.version.schema;
            let own = batches.iter().filter(|it| it.schema == id && receipts::is_list(it, &schema));
            lists.extend(own.map(|it| it.name.name.clone()));
        }
        Ok(lists)
    }

    /// Fails if other steps must come before this one, which is about the batch `name`.
    pub(super) async fn admit(
        &self,
        receipts: Option<&Notes>,
        name: &str,
        step: Step,
    ) -> Result<Advice, Failure> {
        let saved = receipts.map(|notes| receipts::read(notes, self.number)).transpose()?;
        let advice = self.report(&saved.unwrap_or_default()).await?;
        // A repeat of a change that is in adds nothing, or only takes the place of lost shares.
        let is_done =
            |it: &Receipt| it.name.name == name && (step != Step::Withdrawal || it.fate.withdrawn.is_some());
        if step.is_admitted(&advice.steps)
            || self.logs().await?.iter().flatten().filter(|it| is_done(it)).count() > 1
        {
            return Ok(advice);
        }
        Err(Failure::Refused(format!("nothing was sent. {advice}")))
    }

    /// What each party's log says of the hospital's batches.
    pub(super) async fn logs(&self) -> Result<Vec<Vec<Receipt>>, Failure> {
        try_join_all(self.parties.iter().map(Conversation::logged)).await.map_err(verdict::turned_away)
    }
}
