//! What a hospital and a party say to each other about a log that has gone back. `crates/store/README.md` has the argument.

use std::collections::BTreeSet;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::Position;

/// The most losses in one report.
pub const LOSSES_PER_REPORT: usize = 256;

/// What a hospital is told to do about an opt-out list whose shares are lost.
pub const LOST_LIST_REMEDY: &str = "No refresh takes the place of a lost list of patients. Send the list again with `trefoil \
                                    withdraw --name NAME --patients FILE`, or else refresh with `--end-list NAME` and with all \
                                    of its patients in --opt-outs";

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
    /// This list was lost, and has ended since. A retained snapshot has its patients' rows again.
    #[n(1)]
    SendList(#[n(0)] String),
    /// This list has ended, and would take its patients' new rows out of the refresh.
    #[n(2)]
    EndList(#[n(0)] String),
    /// Only a refresh with an opt-out list makes the hospital's rows right.
    #[n(3)]
    Refresh,
    /// This batch was withdrawn or replaced, and the parties have it again.
    #[n(4)]
    Withdraw(#[n(0)] String),
}

/// The kinds of change, as far as the [`Due`] steps tell them apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// A batch of rows or corrections, or a refresh without an opt-out list.
    Rows,
    /// A list of patients.
    List,
    /// The withdrawal of a batch, or the end of a list.
    Withdrawal,
    /// A refresh with an opt-out list, if only an empty one.
    PresentState,
}

impl Step {
    /// Whether a hospital with these `dues` may make such a change. While it may still confirm, it changes nothing but by
    /// a refresh. So the last change that the log has of it is from before the restore.
    pub fn is_admitted(self, dues: &BTreeSet<Due>) -> bool {
        match self {
            Self::PresentState => true,
            Self::List | Self::Withdrawal => !dues.contains(&Due::ConfirmOrRefresh),
            Self::Rows => dues.is_empty(),
        }
    }
}

/// A person's statement of what the hospital did last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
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
