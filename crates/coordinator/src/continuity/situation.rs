//! What a party's log says of one hospital, as far as a restore is concerned.

use std::collections::BTreeSet;
use std::ops::Range;

use trefoil_store::recovery::{Loss, StatedChange};
use trefoil_store::{Digest, Position};

/// What a batch of the log is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    /// Rows or corrections, or a refresh without an opt-out list.
    Rows,
    List,
    /// A refresh with an opt-out list, if only an empty one. This is its [identity](trefoil_store::Refresh::identity).
    Refresh(Digest),
    /// The empty refresh by which the operators have gone on without the hospital.
    LeftOut,
}

/// One of the hospital's batches in the log.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Logged {
    pub(crate) name: String,
    pub(crate) kind: Kind,
    pub(crate) time_s: u64,
    /// The numbers of the snapshots that have added it and, perhaps, withdrawn or superseded it.
    pub(crate) added: u64,
    pub(crate) withdrawn: Option<u64>,
    pub(crate) superseded: Option<u64>,
    /// False once it is withdrawn or discarded.
    pub(crate) is_stored: bool,
}

impl Logged {
    pub(super) fn has_rows(&self) -> bool {
        matches!(self.kind, Kind::Rows | Kind::Refresh(_))
    }

    /// The numbers of the snapshots that have it. For a list, those in which it is in force.
    pub(super) fn snapshots(&self) -> Range<u64> {
        self.added..self.withdrawn.into_iter().chain(self.superseded).min().unwrap_or(u64::MAX)
    }

    pub(super) fn is_live(&self) -> bool {
        self.snapshots().end == u64::MAX
    }
}

/// What a party knows of one hospital at one moment, besides its record.
#[derive(Clone, Default)]
pub(crate) struct Situation {
    /// The restores after which the party has yet to be reopened.
    pub(crate) restores: BTreeSet<Digest>,
    /// The number of the newest snapshot.
    pub(crate) head: u64,
    pub(crate) batches: Vec<Logged>,
    /// The snapshots that have added or withdrawn those.
    pub(crate) acknowledged: BTreeSet<Position>,
    /// The retained snapshots that no withdrawal of a batch has erased.
    pub(crate) retained: Vec<u64>,
}

impl Situation {
    /// The same, for a party that asks no hospital about its restores.
    pub(crate) fn without_restores(&self) -> Situation {
        Situation { restores: BTreeSet::new(), ..self.clone() }
    }

    pub(super) fn batch(&self, name: &str) -> Option<&Logged> {
        self.batches.iter().find(|it| it.name == name)
    }

    /// The batch `name` that the log had before this `loss`. A later batch may have taken the name of a lost one.
    pub(crate) fn batch_before(&self, name: &str, loss: &Loss) -> Option<&Logged> {
        self.batch(name).filter(|it| it.time_s <= loss.time_s)
    }

    pub(super) fn refresh(&self, identity: Digest) -> Option<&Logged> {
        self.batches.iter().find(|it| it.kind == Kind::Refresh(identity))
    }

    /// The refreshes with an opt-out list, each with its identity.
    pub(crate) fn refreshes(&self) -> impl Iterator<Item = (&Logged, Digest)> {
        self.batches
            .iter()
            .filter_map(|it| if let Kind::Refresh(id) = it.kind { Some((it, id)) } else { None })
    }

    /// The number of the last snapshot that has added or withdrawn a batch, or 0.
    pub(crate) fn last_change(&self) -> u64 {
        self.batches.iter().map(|it| it.withdrawn.unwrap_or(it.added)).max().unwrap_or(0)
    }

    /// The number of the last snapshot that has added rows of the hospital, or 0.
    pub(super) fn last_rows(&self) -> u64 {
        self.batches.iter().filter(|it| it.has_rows()).map(|it| it.added).max().unwrap_or(0)
    }

    /// Whether the operators have gone on without the hospital, which has not answered since.
    pub(crate) fn is_left_out(&self) -> bool {
        let last_rows = self.last_rows();
        self.batches.iter().any(|it| it.kind == Kind::LeftOut && it.added > last_rows)
    }

    /// The lists that the operators have ended by leaving the hospital out, unless it has answered since.
    pub(super) fn lists_ended_by_operators(&self) -> impl Iterator<Item = &String> {
        let last_rows = self.last_rows();
        let entries = self.batches.iter().filter(move |it| it.kind == Kind::LeftOut && it.added > last_rows);
        let ended_by = |entry: &Logged| {
            let end = Some(entry.added);
            self.batches.iter().filter(move |it| it.kind == Kind::List && it.superseded == end)
        };
        entries.flat_map(ended_by).map(|list| &list.name)
    }

    /// Whether the refresh with these `rows` has opt-outs that name anybody.
    pub(super) fn has_list_beside(&self, rows: &Logged) -> bool {
        self.batches.iter().any(|it| it.kind == Kind::List && it.added == rows.added)
    }

    /// Whether the newest snapshot may have rows of the hospital.
    pub(crate) fn has_rows(&self) -> bool {
        self.batches.iter().any(|it| it.has_rows() && it.is_live())
    }

    /// The batches of rows that some retained snapshot has.
    pub(crate) fn retained_batches(&self) -> impl Iterator<Item = &Logged> {
        let is_retained = |it: &Logged| self.retained.iter().any(|number| it.snapshots().contains(number));
        self.batches.iter().filter(move |it| it.has_rows() && it.is_stored && is_retained(it))
    }

    pub(super) fn ends_with(&self, change: &StatedChange) -> bool {
        let number = match change {
            StatedChange::Nothing => Some(0),
            StatedChange::Sent(name) => self.batch(name).map(|it| it.added),
            StatedChange::Withdrew(name) => self.batch(name).and_then(|it| it.withdrawn),
        };
        number == Some(self.last_change())
    }
}
