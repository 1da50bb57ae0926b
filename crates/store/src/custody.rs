//! When a party may delete shares that its log does not list. The rules are apart from all input and output, and
//! `tests/custody_model.rs` checks this very code against uploads, restarts and a proposer that holds entries back.
//!
//! A signature cannot be called back, and the proposer may show the complete entry at any time. So that the log lacks
//! a folder is no reason to delete it. There must be evidence that no entry can come to list it:
//!
//! - this run of the coordinator began the folder, and has not signed for it; or
//! - all three parties hold entries of every number for which this party has signed for it, or may have.
//!
//! A record that is read from a disk may be old. It can show that something was signed, and never that it was not.

use std::collections::{BTreeMap, BTreeSet};

/// What one run of a coordinator knows about its party's signatures. `F` names a folder.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Custody<F> {
    /// For each folder, the highest number of an entry that may list it with this party's signature. 0 is for none.
    covered: BTreeMap<F, u64>,
    /// The highest number that an earlier run is known to have worked on.
    horizon: u64,
    /// Until the store has shown that number in full: the folders that are covered up to it, and so are not released.
    undated: Option<BTreeSet<F>>,
}

impl<F: Copy + Ord> Custody<F> {
    /// Starts from the recorded signatures: folders, each with the number of an entry that lists it.
    pub fn recover(recorded: BTreeMap<F, u64>) -> Self {
        let horizon = recorded.values().copied().max().unwrap_or(0);
        Self { horizon, covered: recorded, undated: Some(BTreeSet::new()) }
    }

    /// Whether nothing is known of `folder`.
    pub fn is_unknown(&self, folder: F) -> bool {
        !self.covered.contains_key(&folder)
    }

    /// The store has nothing in `folder`, and this run is about to write to it.
    pub fn note_begun(&mut self, folder: F) {
        self.covered.entry(folder).or_insert(0);
    }

    /// The store has `folder`. Unless this run began it, it may have been signed for in the entry with the number
    /// `next`, or in any that an earlier run worked on.
    pub fn note_found(&mut self, folder: F, next: u64) {
        if self.is_unknown(folder) {
            self.covered.insert(folder, next.max(self.horizon));
            self.undated.iter_mut().for_each(|undated| _ = undated.insert(folder));
        }
    }

    /// A listing of the whole store shows that earlier runs have worked on the entries up to this number. Nothing that was
    /// found is released before that, and only the first listing counts.
    pub fn note_reached(&mut self, number: u64) {
        let Some(undated) = self.undated.take() else { return };
        self.horizon = self.horizon.max(number);
        for folder in undated {
            self.covered.entry(folder).and_modify(|covered| *covered = number.max(*covered));
        }
    }

    /// This party is about to sign an entry with this number, which lists `folder`.
    pub fn note_signed(&mut self, folder: F, number: u64) {
        self.note_found(folder, number);
        self.covered.entry(folder).and_modify(|covered| *covered = number.max(*covered));
    }

    /// An operator has given up the entries that earlier runs worked on, up to number `last`. What they may have listed
    /// now waits only for the entry with the number `next`, like all that is found.
    pub fn give_up(&mut self, last: u64, next: u64) {
        if self.undated.is_none() && self.horizon <= last {
            self.horizon = self.horizon.min(next);
            self.covered.values_mut().for_each(|number| *number = next.min(*number));
        }
    }

    /// Whether no entry after number `stored`, up to which all three parties hold the log, can list `folder`.
    pub fn is_released(&self, folder: F, stored: u64) -> bool {
        self.covered.get(&folder).is_some_and(|&number| number <= stored)
            && !is_undated(&self.undated, folder)
    }

    /// The folders of which anything is known.
    pub fn known(&self) -> impl Iterator<Item = F> {
        self.covered.keys().copied()
    }

    /// The folders that this party has signed for, or may have.
    pub fn signed(&self) -> impl Iterator<Item = F> {
        self.covered.iter().filter(|(_, number)| **number > 0).map(|(folder, _)| *folder)
    }

    /// Forgets the released folders that `is_gone`. One that comes back is unknown.
    pub fn forget(&mut self, stored: u64, is_gone: impl Fn(F) -> bool) {
        let is_kept =
            |folder, number| number > stored || is_undated(&self.undated, folder) || !is_gone(folder);
        self.covered.retain(|&folder, &mut number| is_kept(folder, number));
    }
}

fn is_undated<F: Ord>(undated: &Option<BTreeSet<F>>, folder: F) -> bool {
    undated.as_ref().is_some_and(|undated| undated.contains(&folder))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn released_at(rules: &Custody<char>, folder: char) -> Option<u64> {
        (0..20).find(|&stored| rules.is_released(folder, stored))
    }

    #[test]
    fn what_an_earlier_run_may_have_signed_waits_for_the_last_number_that_it_worked_on() {
        let mut rules = Custody::recover([('a', 5)].into());
        rules.note_found('b', 2);
        rules.note_begun('e');
        rules.give_up(9, 2);
        rules.forget(4, |folder| folder != 'e');
        assert_eq!(['a', 'b', 'e'].map(|folder| released_at(&rules, folder)), [Some(5), None, Some(0)]);
        rules.note_reached(7);
        rules.note_found('c', 2);
        rules.note_signed('d', 2);
        rules.note_signed('a', 2);
        rules.forget(4, |_| true);
        assert_eq!(['a', 'b', 'c', 'd'].map(|folder| released_at(&rules, folder)), [5, 7, 7, 7].map(Some));
    }

    #[test]
    fn an_operator_gives_up_no_later_entry_than_was_dropped() {
        let mut rules = Custody::recover([('a', 5)].into());
        rules.note_reached(0);
        rules.give_up(4, 2);
        assert_eq!(released_at(&rules, 'a'), Some(5));
        rules.give_up(5, 2);
        rules.note_found('b', 2);
        assert_eq!(['a', 'b'].map(|folder| released_at(&rules, folder)), [Some(2); 2]);
    }
}
