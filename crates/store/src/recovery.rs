//! What a hospital and a party say to each other about a log that has gone back. `crates/store/README.md` has the argument.

use std::collections::BTreeSet;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{Digest, Position};

/// The most losses in one report.
pub const LOSSES_PER_REPORT: usize = 256;

/// What a hospital is told to do about an opt-out list whose shares are lost.
pub const LOST_LIST_REMEDY: &str = "Send a lost list of patients again with `trefoil withdraw --name NAME --patients FILE`, or \
                                    else end it by the refresh that `trefoil batches` prints";

/// Something that was acknowledged to a hospital, and that the log lacks.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Loss {
    /// The time in its receipt. Snapshots' numbers are used again after a restore, and times are not.
    #[n(0)]
    pub time_s: u64,
    /// What it was.
    #[n(1)]
    pub change: Lost,
    /// The snapshot that acknowledged it. If a newer backup brings that back, nothing is lost after all.
    #[n(2)]
    pub snapshot: Position,
}

/// The kinds of [`Loss`]. One command may give several: a replacement adds a batch, and withdraws another.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub enum Lost {
    /// A batch of rows or corrections.
    #[n(0)]
    Batch,
    /// The list of patients with this name.
    #[n(1)]
    List(#[n(0)] String),
    /// The withdrawal of the batch or list with this name.
    #[n(2)]
    Withdrawal(#[n(0)] String),
}

/// A step that a hospital must take before it sends further batches. They are taken in this order.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub enum Due {
    /// The party has been restored, and knows of no loss. A person states the last change, or the hospital refreshes.
    #[n(0)]
    ConfirmOrRefresh,
    /// Only an [`Answer`] makes the hospital's rows right.
    #[n(3)]
    Refresh,
    /// The parties have this batch again, though it was withdrawn or replaced. Or an answer has given its snapshots up.
    #[n(4)]
    Withdraw(#[n(0)] String),
}

/// What a party asks of a hospital.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Question {
    /// It changes with each restore, and with each loss that is reported.
    #[n(0)]
    pub code: Digest,
    /// The hospital sends no further rows before it has taken these steps.
    #[n(1)]
    pub dues: BTreeSet<Due>,
    /// The lists in force that an answer ends: those whose end is lost, and those whose shares are.
    #[n(2)]
    pub ends: BTreeSet<String>,
    /// The lost lists that were in force, or had yet to take their patients out of stored rows. An answer's opt-outs have
    /// those patients too.
    #[n(3)]
    pub lists: BTreeSet<String>,
    /// Those of them that the log has, and whose patients are still in stored rows. Only an answer may end one.
    #[n(4)]
    pub unerased: BTreeSet<String>,
}

impl Question {
    /// What a person is asked. It takes two parties to have a list ended or a batch withdrawn, and one for anything else.
    pub fn agreed(asked: &[Self; 3]) -> Self {
        let is_seconded = |has: &dyn Fn(&Self) -> bool| asked.iter().filter(|it| has(it)).count() > 1;
        let mut dues = BTreeSet::from_iter(asked.iter().flat_map(|it| it.dues.clone()));
        dues.retain(|due| !matches!(due, Due::Withdraw(_)) || is_seconded(&|it| it.dues.contains(due)));
        if dues.contains(&Due::Refresh) {
            dues.remove(&Due::ConfirmOrRefresh);
        }
        let mut ends = BTreeSet::from_iter(asked.iter().flat_map(|it| it.ends.clone()));
        ends.retain(|list| is_seconded(&|it| it.ends.contains(list)));
        let lists = BTreeSet::from_iter(asked.iter().flat_map(|it| it.lists.clone()));
        let code =
            Digest::of("trefoil agreed question", &(asked.each_ref().map(|it| it.code), &ends, &lists));
        let unerased = asked.iter().flat_map(|it| it.unerased.clone()).collect();
        Self { code, dues, ends, lists, unerased }
    }

    /// True if nothing is asked.
    pub fn is_empty(&self) -> bool {
        self.dues.is_empty() && !self.takes_refresh()
    }

    /// Whether an [`Answer`] would settle anything.
    pub fn takes_refresh(&self) -> bool {
        self.dues.iter().any(|it| !matches!(it, Due::Withdraw(_)))
            || !self.ends.is_empty()
            || !self.lists.is_empty()
    }

    /// The batches that are to be withdrawn.
    pub fn withdrawals(&self) -> impl Iterator<Item = &str> {
        self.dues.iter().filter_map(|it| if let Due::Withdraw(name) = it { Some(&**name) } else { None })
    }
}

/// A person's word that a refresh has the hospital's present rows, and all patients who have opted out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Answer {
    /// That of this party's [`Question`].
    #[n(0)]
    pub code: Digest,
    /// The refresh's [identity](crate::Refresh::identity).
    #[n(1)]
    pub refresh: Digest,
    /// Its opt-outs also have every patient of these lists.
    #[n(2)]
    pub lists: BTreeSet<String>,
    /// True if those patients are no longer known. The earlier batches of retained snapshots are then to be withdrawn.
    #[n(3)]
    pub gives_up_snapshots: bool,
}

/// The kinds of change, as far as the [`Due`] steps tell them apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// A batch of rows or corrections, or an ordinary refresh.
    Rows,
    /// A list of patients.
    List,
    /// The withdrawal of a batch, or the end of a list.
    Withdrawal,
    /// The refresh of an [`Answer`].
    Answer,
}

impl Step {
    /// Whether a hospital with these `dues` may make such a change. While it may still confirm, it changes nothing but by
    /// an answer. So the last change that the log has of it is from before the restore.
    pub fn is_admitted(self, dues: &BTreeSet<Due>) -> bool {
        match self {
            Self::Answer => true,
            Self::List | Self::Withdrawal => !dues.contains(&Due::ConfirmOrRefresh),
            Self::Rows => dues.is_empty(),
        }
    }
}

/// A person's statement of what the hospital did last.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub enum StatedChange {
    /// It has never sent anything.
    #[n(0)]
    Nothing,
    /// It sent the batch or list with this name.
    #[n(1)]
    Sent(#[n(0)] String),
    /// It withdrew the batch or list with this name.
    #[n(2)]
    Withdrew(#[n(0)] String),
}
