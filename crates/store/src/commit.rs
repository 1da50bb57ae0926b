//! The rules of the snapshot commit, apart from all input and output. `tests/commit_model.rs` checks this very code
//! under crashes, failover, restored catalogs, late messages and a corrupt party.
//!
//! 1. The proposer, party 0, asks the other two to sign an entry. It signs last, and stores the entry before anybody
//!    sees its signature.
//! 2. The entry goes down a chain: a party stores it once all parties before it say that they have.
//! 3. A party gives the hospital a receipt once it has stored the entry, and has seen it at the parties before it.
//!    Three receipts acknowledge, so any two honest parties have had an acknowledged entry at the same time.
//!
//! A signature binds nobody: a party signs any proposal that extends its log, so a proposer's crash cannot wedge
//! it. Rival entries of one number can therefore exist, but two honest parties never store different ones:
//!
//! - The later of the two in the chain stores only what the earlier has stored.
//! - A party whose disk may be old is *recovering*. It takes entries from anybody, but only after hearing from both
//!   others, and none if their logs conflict.
//! - Nobody else stores anything meanwhile. Its question voids what they were about to store, and its answers tell
//!   them to wait.
//!
//! Even if all honest parties lose entries at once, none goes below what it has vouched for. It *owes* every entry of
//! which its disks have a trace, takes no rival of one, and stays recovering until its log has them all.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The party that proposes snapshots. It can stall the log, as any party can, and do no more.
pub const PROPOSER: usize = 0;

/// Keeps an answer well inside one frame even when an entry lists thousands of chunks.
pub const ENTRIES_PER_ANSWER: usize = 16;

/// Why a party does not sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// Its disk may be old.
    #[error("it has not yet compared its log with both other parties")]
    Recovering,
    /// The proposal does not extend its log.
    #[error("the proposal does not follow its newest snapshot")]
    WrongParent,
    /// The signatures on its proposal may be from before that.
    #[error("another party has begun to recover its log")]
    Interrupted,
}

/// Two logs have different entries of one number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{} different snapshots with the number {number}", match parties {
    [one, other] if one == other => format!("party {one} has two"),
    [one, other] => format!("parties {one} and {other} have"),
})]
pub struct Fork {
    /// Whose logs they are.
    pub parties: [usize; 2],
    /// A number at which they differ. They may differ earlier too.
    pub number: u64,
}

/// "What do you have after this number?"
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Question {
    /// The length of the asker's log.
    pub after: u64,
    /// Whether the asker is recovering.
    pub is_recovering: bool,
}

/// A part of one party's log. An `Id` stands for an entry and all those before it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Answer<Id> {
    /// Whose log it is.
    pub party: usize,
    /// Whether that party is recovering.
    pub is_recovering: bool,
    /// The length of the whole log.
    pub length: u64,
    /// Its last entry among those that the asker should have too.
    pub base: Option<Id>,
    /// The next few.
    pub entries: Vec<Id>,
}

impl<Id: Copy> Answer<Id> {
    /// What a party that is not recovering, and has `log`, answers.
    pub fn from_log(party: usize, log: &[Id], question: Question) -> Self {
        let (known, rest) = log.split_at(question.after.min(log.len() as u64) as usize);
        let entries = rest.iter().take(ENTRIES_PER_ANSWER).copied().collect();
        Self { party, is_recovering: false, length: log.len() as u64, base: known.last().copied(), entries }
    }

    /// The entries that it shows, each with its number.
    fn shown(&self, question: Question) -> impl Iterator<Item = (u64, Id)> {
        let base = self.base.map(|id| (question.after.min(self.length), id));
        base.into_iter().chain((question.after + 1..).zip(self.entries.iter().copied()))
    }
}

/// What one run of a coordinator knows about its party's log. Only the log outlives the run.
///
/// A *round* asks both other parties one question. There is one round at a time.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Replica<Id> {
    party: usize,
    log: Vec<Id>,
    /// The entries that this party has once held and its log lacks, by number.
    owed: BTreeMap<u64, Vec<Id>>,
    /// It has also held an entry with this number, and cannot tell which.
    owed_length: u64,
    /// The entries up to this number were at the parties before this one while it had them too.
    confirmed: u64,
    is_recovering: bool,
    /// No recovering party has asked anything since the round began.
    is_round_valid: bool,
    /// Likewise, since this party began to collect signatures.
    is_proposal_valid: bool,
}

impl<Id: Copy + Eq> Replica<Id> {
    /// Starts from what the disk holds, which may be any beginning of what it held before.
    pub fn recover(party: usize, log: Vec<Id>) -> Self {
        Self {
            party,
            log,
            owed: BTreeMap::new(),
            owed_length: 0,
            confirmed: 0,
            is_recovering: true,
            is_round_valid: false,
            is_proposal_valid: false,
        }
    }

    /// Notes that the disks have a trace of the entry with this number.
    pub fn owe(&mut self, number: u64, id: Id) {
        if self.stored_at(number) != Some(id) && !self.owed_at(number).contains(&id) {
            self.owed.entry(number).or_default().push(id);
            (self.is_recovering, self.is_round_valid, self.is_proposal_valid) = (true, false, false);
        }
    }

    /// Notes, before the first round, that the disks have an entry with this number that cannot be read.
    pub fn owe_any(&mut self, number: u64) {
        self.owed_length = self.owed_length.max(number);
    }

    fn stored_at(&self, number: u64) -> Option<Id> {
        self.log.get(number.checked_sub(1)? as usize).copied()
    }

    fn owed_at(&self, number: u64) -> &[Id] {
        self.owed.get(&number).map_or(&[], Vec::as_slice)
    }

    /// The stored entries.
    pub fn log(&self) -> &[Id] {
        &self.log
    }

    /// Whether the log may lack an acknowledged entry.
    pub fn is_recovering(&self) -> bool {
        self.is_recovering
    }

    /// Begins a round, and drops the one before.
    pub fn begin_round(&mut self) -> Question {
        self.is_round_valid = true;
        Question { after: self.log.len() as u64, is_recovering: self.is_recovering }
    }

    /// Answers another party.
    pub fn answer(&mut self, question: Question) -> Answer<Id> {
        if question.is_recovering {
            (self.is_round_valid, self.is_proposal_valid) = (false, false);
        }
        Answer { is_recovering: self.is_recovering, ..Answer::from_log(self.party, &self.log, question) }
    }

    /// The entries to store now, given both other parties' answers. A recovering party may add an answer from a
    /// second copy of its own log.
    pub fn entries_to_store(&self, question: Question, answers: &[Answer<Id>]) -> Result<Vec<Id>, Fork> {
        self.check_for_forks(question, answers)?;
        if !self.is_round_valid || question.after != self.log.len() as u64 {
            return Ok(Vec::new());
        }
        let offers = answers.iter().map(|answer| (answer.party, &answer.entries));
        let chosen = if self.is_recovering {
            offers.max_by_key(|(_, entries)| entries.len())
        } else if answers.iter().any(|answer| answer.is_recovering) {
            None
        } else {
            offers.filter(|(party, _)| *party < self.party).min_by_key(|(_, entries)| entries.len())
        };
        // An honest party shows no more than this, so nothing further can be compared with its log.
        Ok(chosen.iter().flat_map(|(_, entries)| entries.iter().take(ENTRIES_PER_ANSWER)).copied().collect())
    }

    fn check_for_forks(&self, question: Question, answers: &[Answer<Id>]) -> Result<(), Fork> {
        if let Some((&number, _)) = self.owed.range(..=self.log.len() as u64).next() {
            return Err(Fork { parties: [self.party; 2], number });
        }
        for (index, answer) in answers.iter().enumerate() {
            for (number, id) in answer.shown(question) {
                if self.stored_at(number).iter().chain(self.owed_at(number)).any(|own| *own != id) {
                    return Err(Fork { parties: [self.party, answer.party], number });
                }
                let differs =
                    |other: &&Answer<Id>| other.shown(question).any(|it| it.0 == number && it.1 != id);
                if let Some(other) = answers[..index].iter().find(differs) {
                    return Err(Fork { parties: [other.party, answer.party], number });
                }
            }
        }
        Ok(())
    }

    /// Notes that the next entry is on the disk.
    pub fn stored(&mut self, id: Id) {
        self.log.push(id);
        if self.owed_at(self.log.len() as u64) == [id] {
            self.owed.remove(&(self.log.len() as u64));
        }
    }

    /// Ends a round whose entries have been stored. Returns whether this party has all that the answers had,
    /// and all that it owes.
    pub fn end_round(&mut self, answers: &[Answer<Id>]) -> bool {
        self.is_round_valid = false;
        let earlier = answers.iter().filter(|answer| answer.party < self.party).map(|answer| answer.length);
        self.confirmed = self.confirmed.max(earlier.fold(self.log.len() as u64, u64::min));
        let mut ahead = answers.iter().filter(|answer| answer.length > self.log.len() as u64);
        let owes_nothing = self.owed.is_empty() && self.owed_length <= self.log.len() as u64;
        let is_level = ahead.clone().next().is_none() && owes_nothing;
        if is_level {
            self.is_recovering = false;
        } else if ahead.any(|answer| answer.party > self.party) {
            // That entry has not come down the chain, and only a recovering party may take it.
            (self.is_recovering, self.is_proposal_valid) = (true, false);
        }
        is_level
    }

    /// The number of the newest entry for which this party may give a receipt.
    pub fn confirmed(&self) -> u64 {
        if self.party == PROPOSER { self.log.len() as u64 } else { self.confirmed }
    }

    /// Decides on signing an entry that follows `parent`.
    pub fn may_sign(&self, parent: Option<Id>) -> Result<(), Refusal> {
        if self.is_recovering {
            return Err(Refusal::Recovering);
        }
        if parent != self.log.last().copied() {
            return Err(Refusal::WrongParent);
        }
        Ok(())
    }

    /// The proposer is about to ask for signatures, and drops those that it has.
    pub fn begin_proposal(&mut self) {
        self.is_proposal_valid = !self.is_recovering;
    }

    /// Decides on the proposer's own signature. It must then store the entry at once.
    pub fn may_complete(&self, parent: Option<Id>) -> Result<(), Refusal> {
        self.may_sign(parent)?;
        if self.is_proposal_valid { Ok(()) } else { Err(Refusal::Interrupted) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One round of party 1, in which party 0 has `log` and party 2 has nothing. Returns whether it ends level.
    fn run_round(replica: &mut Replica<u8>, log: &[u8]) -> Result<bool, Fork> {
        let question = replica.begin_round();
        let answers = [Answer::from_log(0, log, question), Answer::from_log(2, &[], question)];
        replica.entries_to_store(question, &answers)?.into_iter().for_each(|id| replica.stored(id));
        Ok(replica.end_round(&answers))
    }

    #[test]
    fn a_party_takes_no_rival_of_what_it_owes() {
        let mut replica = Replica::recover(1, vec![1]);
        replica.owe(2, 2);
        assert_eq!(run_round(&mut replica, &[1, 9]), Err(Fork { parties: [1, 0], number: 2 }));
        assert_eq!(run_round(&mut replica, &[1, 2]), Ok(true));
    }

    #[test]
    fn a_party_with_a_rival_of_its_own_entry_takes_no_more() {
        let mut replica = Replica::recover(1, vec![1]);
        replica.owe(2, 9);
        // As when the write was under way as the rival was found.
        replica.stored(2);
        assert_eq!(run_round(&mut replica, &[1, 2, 3]), Err(Fork { parties: [1, 1], number: 2 }));
    }
}
