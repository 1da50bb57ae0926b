//! A hospital's side of what follows a restore. Each command tells the parties which of this machine's receipts their
//! logs lack. They keep that, and say which steps are due, whichever machine has reported the loss.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
pub use trefoil_store::recovery::StatedChange;
use trefoil_store::recovery::{Answer, LOSSES_PER_REPORT, Lost, Question, Step};
use trefoil_store::upload::{Failure, Receipt, check_name};
use trefoil_store::{OptOuts, Refresh};
use trefoil_wire::{PARTIES, Party, Profile};

use super::advice::Advice;
use super::party::Conversation;
use super::receipts::{self, Saved};
use super::{FullExport, Hospital, legacy, verdict};
use crate::notes::Notes;

/// What makes a refresh a person's answer to a restore or a loss.
#[derive(Clone, Debug)]
pub struct Answering {
    /// As the [`Advice`] has printed it.
    pub code: String,
    /// True if the patients of the lost lists are no longer known, so that retained snapshots must be erased.
    pub gives_up_snapshots: bool,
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

/// What the hospital has yet to do, as far as the saved `receipts` and the parties tell.
pub async fn advice(profile: &Profile, receipts: &Notes) -> Result<Advice, Failure> {
    Hospital::new(profile)?.advice(Some(receipts)).await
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
            // A party knows the end of a list for one only once it has heard of that list.
            losses.sort_by_key(|it| matches!(it.change, Lost::Withdrawal(_)));
        }
        let mut asked = <[Question; PARTIES]>::default();
        for start in (0..losses.len().max(1)).step_by(LOSSES_PER_REPORT) {
            let part = &losses[start..losses.len().min(start + LOSSES_PER_REPORT)];
            let reported = try_join_all(self.parties.iter().map(|party| party.report(part.to_vec()))).await;
            asked = reported.map_err(verdict::turned_away)?.try_into().expect("each party has answered");
        }
        for question in &asked {
            let mut names =
                question.ends.iter().chain(&question.lists).map(|it| &**it).chain(question.withdrawals());
            let strange = |_| Failure::Tampered("a party asks about a name that no batch has".into());
            names.try_for_each(check_name).map_err(strange)?;
        }
        let mut lost = Vec::from_iter(lost.iter().map(|it| it.receipt().clone()));
        lost.dedup();
        Ok(Advice::new(asked, lost))
    }

    async fn advice(&self, receipts: Option<&Notes>) -> Result<Advice, Failure> {
        let saved = receipts.map(|notes| receipts::read(notes, self.number)).transpose()?;
        self.report(&saved.unwrap_or_default()).await
    }

    /// How many parties have the change. Its repeat adds nothing, or only takes the place of lost shares.
    async fn parties_with(&self, name: &str, step: Step) -> Result<usize, Failure> {
        let is_done =
            |it: &&Receipt| it.name.name == name && (step != Step::Withdrawal || it.fate.withdrawn.is_some());
        Ok(self.logs().await?.iter().flatten().filter(is_done).count())
    }

    /// Fails if other steps must come before this one, which is about the batch `name`.
    pub(super) async fn admit(
        &self,
        receipts: Option<&Notes>,
        name: &str,
        step: Step,
    ) -> Result<Advice, Failure> {
        let advice = self.advice(receipts).await?;
        if step.is_admitted(&advice.question.dues) || self.parties_with(name, step).await? > 1 {
            return Ok(advice);
        }
        Err(Failure::Refused(format!("nothing was sent. {advice}")))
    }

    /// As [`Hospital::admit`]. Returns what each party asks, if the refresh is to answer that.
    pub(super) async fn admit_refresh(
        &self,
        receipts: Option<&Notes>,
        name: &str,
        export: &FullExport,
    ) -> Result<Option<Advice>, Failure> {
        let advice = self.advice(receipts).await?;
        let Question { dues, ends, lists, unerased, .. } = &advice.question;
        let objection = match &export.answering {
            None if dues.is_empty() && export.ends.is_disjoint(unerased) => return Ok(None),
            None => format!("{advice}"),
            Some(_) if advice.is_empty() => "The parties ask for no answer, so leave --answer out.".into(),
            Some(given)
                if !advice.question.takes_refresh() || !given.code.eq_ignore_ascii_case(&advice.code()) =>
            {
                format!("That is not the code of what the parties ask now. {advice}")
            }
            Some(_) if export.opt_outs.is_none() || !ends.is_subset(&export.ends) => {
                format!("An answer needs all the options that are printed here. {advice}")
            }
            Some(given) if given.gives_up_snapshots && lists.is_empty() => {
                "No snapshot needs to be given up, so leave --give-up-snapshots out.".into()
            }
            Some(_) if self.parties_with(name, Step::Answer).await? > 0 => {
                // An earlier try of this answer may have gone in since the question, which has then changed.
                if self.advice(receipts).await?.code() != advice.code() {
                    return Ok(None);
                }
                return Err(Failure::Refused(format!(
                    "{name} is in already, and is no answer; choose another name"
                )));
            }
            Some(_) => return Ok(Some(advice)),
        };
        // The parties store an entry in turn, and each still refuses a new refresh that was not announced.
        match self.parties_with(name, Step::Rows).await? > 0 {
            true => Ok(None),
            false => Err(Failure::Refused(format!("nothing was sent. {objection}"))),
        }
    }

    /// Tells each party that this `refresh` is the answer to what it has `asked`.
    pub(super) async fn announce_answer(
        &self,
        asked: Option<&Advice>,
        export: &FullExport,
        refresh: &Refresh,
    ) -> Result<(), Failure> {
        let (Some(asked), Some(&Answering { gives_up_snapshots, .. })) = (asked, export.answering.as_ref())
        else {
            return Ok(());
        };
        let lists = if gives_up_snapshots { BTreeSet::new() } else { asked.question.lists.clone() };
        if !lists.is_empty() && refresh.opt_outs != OptOuts::Listed {
            return Err(Failure::Refused(format!(
                "nothing was sent, since the opt-outs name nobody. {asked}"
            )));
        }
        let answer =
            Answer { code: Default::default(), refresh: refresh.identity(), lists, gives_up_snapshots };
        let told = self.parties.iter().zip(&asked.asked);
        let told =
            told.map(|(party, asked)| party.announce_answer(Answer { code: asked.code, ..answer.clone() }));
        try_join_all(told).await.map(drop).map_err(verdict::turned_away)
    }

    /// What each party's log says of the hospital's batches.
    pub(super) async fn logs(&self) -> Result<Vec<Vec<Receipt>>, Failure> {
        try_join_all(self.parties.iter().map(Conversation::logged)).await.map_err(verdict::turned_away)
    }
}
