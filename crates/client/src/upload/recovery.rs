//! Compares the parties' logs with the saved receipts, before each change and in each listing.

use std::collections::BTreeSet;

use futures::future::{join_all, try_join_all};
use trefoil_schema::TablePrivacy;
use trefoil_store::SchemaId;
use trefoil_store::upload::{EFFECTS_PER_REQUEST, Effect, Failure, Receipt, Statement};
use trefoil_wire::{Network, Profile};

use super::losses::{Losses, Missing};
use super::party::Conversation;
use super::receipts::{self, Logged, Options, Saved};
use super::sharing::Input;
use super::{Acknowledgment, Hospital, verdict};
use crate::notes::Notes;

/// Accepts the loss of the first missing change to the batch with this name, and returns a description of that change.
pub async fn give_up(profile: &Profile, receipts: &Notes, name: &str) -> Result<String, Failure> {
    let hospital = Hospital::new(profile)?;
    let losses = hospital.losses(Some(receipts)).await?;
    let lost = losses.missing().find(|it| it.name() == name);
    let lost = lost.ok_or_else(|| Failure::Refused(format!("no change to {name:?} is missing")))?;
    lost.saved.give_up(receipts).map_err(|error| Failure::Refused(error.to_string()))?;
    hospital.report_if_last(Some(lost), Some(receipts)).await;
    Ok(lost.describe())
}

impl Hospital {
    /// One that keeps the schemas' records beside its `receipts`.
    pub(super) fn with(profile: &Profile, receipts: Option<&Notes>) -> Result<Self, Failure> {
        let hospital = Self::new(profile)?;
        Ok(Self { schemas: hospital.schemas.saving_in(receipts), ..hospital })
    }

    /// Tells the parties that wait to be reopened, if no change is missing. A machine that has no receipts cannot know
    /// that, unless the hospital has no batches either.
    pub(super) async fn report_upheld(&self, notes: &Notes) -> Result<(), Failure> {
        // Asked first, so that the logs are newer than those restores.
        let restores = try_join_all(self.parties.iter().map(Conversation::restores)).await?;
        if restores.iter().all(BTreeSet::is_empty) {
            return Ok(());
        }
        let is_upheld = if receipts::read(notes, self.number)?.is_empty() {
            try_join_all(self.parties.iter().map(Conversation::logged)).await?.iter().all(Vec::is_empty)
        } else {
            self.losses(Some(notes)).await?.missing().next().is_none()
        };
        if is_upheld {
            try_join_all(self.parties.iter().zip(restores).map(|(party, names)| party.say_upheld(names)))
                .await?;
        }
        Ok(())
    }

    /// Takes that report back, which a machine with other receipts may have made.
    pub(super) async fn retract_upheld(&self) {
        // A party that cannot be reached must not keep it from the others.
        join_all(self.parties.iter().map(|party| party.say_upheld(BTreeSet::new()))).await;
    }

    /// Reports once a `lost` change is settled. That stands even if this fails, and a listing reports again.
    pub(super) async fn report_if_last(&self, lost: Option<&Missing>, notes: Option<&Notes>) {
        if let Some(notes) = lost.and(notes) {
            _ = self.report_upheld(notes).await;
        }
    }

    /// The saved receipts. Those that lack their batch's effect or schema get it, while the parties still have it.
    async fn completed(&self, notes: &Notes) -> Result<Vec<Saved>, Failure> {
        let mut saved = receipts::read(notes, self.number)?;
        for (file, effect) in self.effects_for(&mut saved).await? {
            // A folder that takes no writes stops no change, and the next command asks again.
            _ = file.complete(effect, notes);
        }
        for id in BTreeSet::from_iter(saved.iter().map(|it| it.receipt().schema)) {
            self.schemas.save(id).await;
        }
        Ok(saved)
    }

    /// Those of the `files` that lack their batch's effect, each with the one that two parties give.
    async fn effects_for<'a>(&self, files: &'a mut [Saved]) -> Result<Vec<(&'a mut Saved, Effect)>, Failure> {
        let (bare, mut effects) =
            (Vec::from_iter(files.iter_mut().filter(|it| it.lacks_effect())), Vec::new());
        for files in bare.chunks(EFFECTS_PER_REQUEST) {
            let asked = Vec::from_iter(files.iter().map(|it| it.receipt().clone()));
            let answers = try_join_all(self.parties.iter().map(|party| party.effects(asked.clone()))).await;
            let answers = answers.map_err(verdict::turned_away)?;
            for at in 0..files.len() {
                effects.push(verdict::said_twice(answers.iter().filter_map(|it| it.get(at)?.as_ref())));
            }
        }
        Ok(bare.into_iter().zip(effects).filter_map(|(file, effect)| Some((file, effect?))).collect())
    }

    /// Files for the `listed` changes that have none, as when a change goes in after its command was interrupted.
    pub(super) async fn unsaved(
        &self,
        listed: &[Acknowledgment],
        notes: &Notes,
    ) -> Result<Vec<Saved>, Failure> {
        // With the receipts of a log that has gone back, this machine would go on to report that nothing is missing.
        if receipts::read(notes, self.number)?.is_empty() {
            let restores = try_join_all(self.parties.iter().map(Conversation::restores)).await?;
            if !restores.iter().all(BTreeSet::is_empty) {
                return Ok(Vec::new());
            }
        }
        let mut files = self.losses(Some(notes)).await?.files_for(listed);
        for (file, effect) in self.effects_for(&mut files).await? {
            file.options = effect.stands.then(|| Options { is_list: true, ..Options::default() });
            file.effect = Some(effect);
        }
        // A replacement is one change, and its own receipt tells of it.
        let replaced = BTreeSet::from_iter(files.iter().filter_map(Saved::replaces).map(str::to_owned));
        files.retain(|it| !(it.is_withdrawal() && replaced.contains(it.name())));
        for id in BTreeSet::from_iter(files.iter().map(|it| it.receipt().schema)) {
            self.schemas.save(id).await;
        }
        Ok(files)
    }

    /// What two parties lack, so that none alone can hide a loss or have a change refused.
    pub(super) async fn losses(&self, receipts: Option<&Notes>) -> Result<Losses, Failure> {
        // Read first, so that the logs are newer than every receipt.
        let saved = if let Some(notes) = receipts { self.completed(notes).await? } else { Vec::new() };
        if saved.is_empty() {
            return Ok(Losses::default());
        }
        let logs = try_join_all(self.parties.iter().map(Conversation::logged)).await;
        let logs = Vec::from_iter(logs.map_err(verdict::turned_away)?.iter().map(by_name));
        let is_seconded = |it: &&Receipt| {
            let says_as_much = |log: &&Logged| {
                log.get(&it.name.name).is_some_and(|now| {
                    let withdrawn = it.fate.withdrawn.and(now.fate.withdrawn);
                    (now.content, now.fate.added, withdrawn) == (it.content, it.fate.added, it.fate.withdrawn)
                })
            };
            logs.iter().filter(says_as_much).count() > 1
        };
        let mut seconded = Vec::from_iter(logs.iter().flat_map(Logged::values).filter(is_seconded));
        seconded.sort_by_key(|it| it.fate.withdrawn);
        let schema = self.schemas.newest().await.map_err(verdict::turned_away)?.1;
        Ok(Losses::new(&saved, by_name(seconded), (schema.id, &schema.version.schema)))
    }

    /// Under another schema the same files can name other rows. So a lost batch is sent under its own, if the parties
    /// take that. They convert it as they did before.
    pub(super) async fn as_first_sent(&self, input: Input, notes: Option<&Notes>) -> Result<Input, Failure> {
        let saved = notes.map(|it| receipts::read(it, self.number)).transpose()?.unwrap_or_default();
        if !saved.iter().any(|it| it.name() == input.name.name && it.receipt().schema != input.schema_id) {
            return Ok(input);
        }
        match self.losses(notes).await?.awaited(&input.name.name).map(|it| it.schema) {
            Some(id) if id != input.schema_id && self.has_had_rows_under(id).await? => {
                self.under_schema(id, &input).await
            }
            _ => Ok(input),
        }
    }

    /// Whether the log is found to have rows under this schema. The parties then take batches under it.
    async fn has_had_rows_under(&self, id: SchemaId) -> Result<bool, Failure> {
        if self.schemas_of(|it| it.schema == id).await?.contains(&id) {
            return Ok(true);
        }
        let mut numbers = 1..self.schemas.newest().await.map_err(verdict::turned_away)?.0.snapshot + 1;
        while !numbers.is_empty() {
            let middle = numbers.start.midpoint(numbers.end);
            let (said, recorded) = self.schemas.snapshot(Some(middle)).await.map_err(verdict::turned_away)?;
            let mut tables = recorded.version.schema.tables.iter().zip(said.table_rows);
            if said.schema == id && tables.any(|(it, rows)| rows > 0 && it.privacy != TablePrivacy::Public) {
                return Ok(true);
            }
            match said.schema == id || said.schema.version < id.version {
                true => numbers.start = middle + 1,
                false => numbers.end = middle,
            }
        }
        Ok(false)
    }

    /// Lifts a refusal if the change takes out a batch whose shares are lost, since no other may be possible before it.
    pub(super) async fn unless_in_the_way<'a>(
        &self,
        admitted: Result<Option<&'a Missing>, Failure>,
        withdrawn: Option<&str>,
    ) -> Result<Option<&'a Missing>, Failure> {
        let (Err(_), Some(name)) = (&admitted, withdrawn) else { return admitted };
        let lists = try_join_all(self.parties.iter().map(Conversation::list)).await?;
        if without_shares(&lists).contains_key(name) { Ok(None) } else { admitted }
    }

    /// Fails if any party's list lacks what a `saved` receipt says, and names each such change in its order.
    pub(super) async fn check_upheld(
        &self,
        saved: &[Saved],
        lists: &[Vec<Statement>],
        network: &Network,
    ) -> Result<(), Failure> {
        if saved.is_empty() {
            return Ok(());
        }
        let schema = self.schemas.newest().await?.1;
        let schema = (schema.id, &*schema.version.schema);
        let losses =
            lists.iter().map(|list| Losses::new(saved, by_name(list.iter().map(Statement::receipt)), schema));
        let worst = losses.enumerate().rev().max_by_key(|(_, it)| it.missing().count());
        let (party, losses) = worst.expect("there are three parties");
        let Some(first) = losses.missing().next().map(|it| it.saved.receipt()) else { return Ok(()) };
        let mut why = format!(
            "party {party} no longer has snapshot {}, in which it acknowledged {}. ",
            first.fate.latest().number,
            first.name
        );
        if losses.missing().any(|it| !it.saved.acknowledgment.is_signed_in(network)) {
            why.push_str(
                "Some of these receipts are signed with a key that is retired, or is another network's. ",
            );
        }
        for name in without_shares(lists).keys() {
            let way_out = match losses.replacement_of(name) {
                Some(new) => format!("repeat its replacement {:?}", new.name()),
                None => "withdraw it".into(),
            };
            why.push_str(&format!(
                "The shares of {name:?} are lost, so first upload it again, or {way_out}. "
            ));
        }
        Err(Failure::Tampered(why + &losses.instructions()))
    }
}

fn by_name<'a>(receipts: impl IntoIterator<Item = &'a Receipt>) -> Logged {
    receipts.into_iter().map(|it| (it.name.name.clone(), it.clone())).collect()
}

/// The batches that two parties call lost.
fn without_shares(lists: &[Vec<Statement>]) -> Logged {
    let lost = |list: &Vec<Statement>| {
        by_name(list.iter().filter(|it| matches!(it, Statement::Lost(_))).map(Statement::receipt))
    };
    let lost = Vec::from_iter(lists.iter().map(lost));
    let is_seconded = |it: &&Receipt| lost.iter().filter(|list| list.contains_key(&it.name.name)).count() > 1;
    by_name(lost.iter().flat_map(Logged::values).filter(is_seconded))
}
