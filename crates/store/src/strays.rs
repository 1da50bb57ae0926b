//! Snapshots that a party's disks show, and its log lacks.
//!
//! A stray lies beyond a hole, is a rival of an entry, or is signed with a key that the network file does not allow.
//! It may have been acknowledged, so it is evidence and not damage: the party stays recovering until its log has it,
//! or an operator has dropped it.

use std::collections::BTreeMap;

use trefoil_wire::SigningKeys;

use crate::{BadSignature, Entry, Position};

/// Why a party signs, answers and deletes nothing, with what its operator can do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Shortfall {
    /// Its disks hold two different snapshots with this number.
    #[error(
        "its disks hold two different snapshots with the number {0}; `trefoil log compare` tells which to drop"
    )]
    Rival(u64),
    /// The next entry is there, and the network file does not fit it.
    #[error("by its network file, {0}; start it with the newest settings")]
    Misfit(BadSignature),
    /// The entries between these two numbers are missing.
    #[error(
        "its log ends at snapshot {head}, but it has held snapshot {held}; if no other party has the rest, mount or \
         restore one party's store and restart its coordinator, or see `trefoil log compare`"
    )]
    Behind {
        /// The last that its log has.
        head: u64,
        /// The last that its disks show.
        held: u64,
    },
}

/// Stands for an entry of which only the number can be read. Any entry with that number takes its place.
pub(crate) fn unreadable(number: u64) -> Position {
    Position { number, ..Position::default() }
}

/// What is left of one stray, from the least to the most.
enum Remains {
    Name,
    Misfit(BadSignature),
    Sound(Entry),
}

#[derive(Default)]
pub(crate) struct Strays(BTreeMap<Position, Remains>);

impl Extend<Position> for Strays {
    fn extend<I: IntoIterator<Item = Position>>(&mut self, positions: I) {
        positions.into_iter().for_each(|position| _ = self.0.entry(position).or_insert(Remains::Name));
    }
}

impl Strays {
    pub(crate) fn add(&mut self, entry: Entry, keys: &[SigningKeys; 3]) {
        let remains = self.0.entry(entry.snapshot.position()).or_insert(Remains::Name);
        if !matches!(remains, Remains::Sound(_)) {
            *remains = entry.check_signatures(keys).map_or_else(Remains::Misfit, |()| Remains::Sound(entry));
        }
    }

    pub(crate) fn append(&mut self, other: Self) {
        other.0.into_iter().for_each(|(position, remains)| _ = self.0.entry(position).or_insert(remains));
    }

    pub(crate) fn remove(&mut self, position: Position) {
        self.0.remove(&position);
        self.0.remove(&unreadable(position.number));
    }

    pub(crate) fn retain(&mut self, is_stray: impl Fn(Position) -> bool) {
        self.0.retain(|position, _| is_stray(*position));
    }

    pub(crate) fn positions(&self) -> impl Iterator<Item = Position> {
        self.0.keys().copied()
    }

    /// A sound entry that follows `head`.
    pub(crate) fn successor_of(&self, head: Position) -> Option<&Entry> {
        let number = head.number + 1;
        let later = self.0.range(Position { number, ..Position::default() }..);
        later.take_while(|(position, _)| position.number == number).find_map(|(_, remains)| match remains {
            Remains::Sound(entry) if entry.snapshot.parent == head => Some(entry),
            _ => None,
        })
    }

    /// The first that was signed with a key after its retirement.
    pub(crate) fn retired_key(&self) -> Option<BadSignature> {
        self.0.values().find_map(|remains| match remains {
            Remains::Misfit(error @ BadSignature::RetiredKey { .. }) => Some(*error),
            _ => None,
        })
    }

    /// What they mean for a log that ends at number `head`.
    pub(crate) fn shortfall(&self, head: u64) -> Option<Shortfall> {
        let ((first, remains), (last, _)) = (self.0.first_key_value()?, self.0.last_key_value()?);
        Some(match remains {
            _ if first.number <= head => Shortfall::Rival(first.number),
            Remains::Misfit(error) => Shortfall::Misfit(*error),
            _ => Shortfall::Behind { head, held: last.number },
        })
    }
}
