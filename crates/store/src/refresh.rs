//! A hospital's full export, which takes the place of all its batches. The crate's README has the argument.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use trefoil_schema::numbered;

use crate::{BatchName, Digest, Position};

/// Describes a refresh. Its batch of rows and its opt-out list carry the same, and go into the log together.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Refresh {
    /// The name of its batch of rows.
    pub name: String,
    /// The hospital's [last change](crate::History::last_change_by) when it began. It goes in only directly after that.
    pub after: Position,
    /// Covers the contents of both batches, so that neither can be paired with that of another try.
    pub contents: Digest,
    /// What the hospital has said of its opt-outs.
    pub opt_outs: OptOuts,
    /// The opt-out lists in force that end with it.
    pub ends: BTreeSet<String>,
}

numbered!(Refresh { 1: name, 2: after, 3: contents, 4: opt_outs, 5: ends });

/// What a hospital has said of its opt-outs in a refresh.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum OptOuts {
    /// It has given no list.
    #[default]
    Unstated,
    /// It has given a list that names nobody, so there is no second batch.
    Empty,
    /// Its list is a second batch.
    Listed,
}

impl Refresh {
    /// The name of the opt-out list that comes with the refresh `name`.
    pub fn list_name(name: &str) -> String {
        format!("{name}.opt-outs")
    }

    /// The names of the batches that it adds: the rows, and then the list, if there is one.
    pub fn batches(&self, hospital: u32) -> impl Iterator<Item = BatchName> {
        let list = (self.opt_outs == OptOuts::Listed).then(|| Self::list_name(&self.name));
        [self.name.clone()].into_iter().chain(list).map(move |name| BatchName { hospital, name })
    }

    /// Covers its name, its contents and the lists that it ends.
    pub fn identity(&self) -> Digest {
        Digest::of("trefoil refresh's identity", &(&self.name, self.contents, self.opt_outs, &self.ends))
    }

    /// Whether both add and end the same names. Only their hospital can tell whether the contents are the same.
    pub fn has_effect_of(&self, other: &Self) -> bool {
        self.batches(0).eq(other.batches(0)) && self.ends == other.ends
    }
}
