//! What the scheduler knows of one attempt.

use trefoil_protocol::schedule::{Placement, Progress};
use trefoil_wire::PARTIES;

use crate::load::Charge;
use crate::timing::Moment;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    /// It is dropped.
    Lost,
    /// It runs on, but another attempt is placed beside it.
    Doubtful,
    Healthy,
}

/// All of an attempt that its readers go by. They are judged again only when it changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outlook {
    pub health: Health,
    /// How many stages of gates a reader waits for.
    pub reader_ahead: u32,
    pub is_settled: bool,
}

pub struct Attempt {
    pub placement: Placement,
    /// `None` where a party does not have it.
    pub progress: [Option<Progress>; PARTIES],
    pub failed: bool,
    pub late: bool,
    /// It has read its inputs and they are settled, so it no longer matters what becomes of them.
    pub independent: bool,
    /// Since when it has had nothing to wait for.
    pub ready_since: Option<Moment>,
    /// How many stages of gates it waits for.
    pub ahead: u32,
    pub health: Health,
    /// As its readers last saw it.
    pub seen_as: Option<Outlook>,
    /// Whether it is counted among the readers of its inputs, which keeps them.
    pub holds_inputs: bool,
    /// What its workers have been charged for it.
    pub charge: Option<Charge>,
}

impl Attempt {
    pub fn new(placement: Placement, progress: Option<Progress>) -> Self {
        Self {
            placement,
            progress: [progress; PARTIES],
            failed: false,
            late: false,
            independent: false,
            ready_since: None,
            ahead: 0,
            health: Health::Healthy,
            seen_as: None,
            holds_inputs: false,
            charge: None,
        }
    }

    pub fn has_reached(&self, progress: Progress) -> bool {
        self.progress.iter().all(|&at| at >= Some(progress))
    }

    pub fn is_settled(&self) -> bool {
        self.has_reached(Progress::Settled)
    }

    pub fn outlook(&self) -> Outlook {
        let reader_ahead = if self.has_reached(Progress::Computed) { 0 } else { self.ahead + 1 };
        Outlook { health: self.health, reader_ahead, is_settled: self.is_settled() }
    }
}
