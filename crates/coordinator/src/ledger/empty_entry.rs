//! Taking a number with an entry that changes nothing.
//!
//! Shares that a party has signed for, or may have, stay until all three hold an entry of that number. If no upload
//! brings one, or those shares leave no room for it, the party asks the proposer for an entry that needs none.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};
use trefoil_store::upload::Failure;
use trefoil_wire::PARTIES;

use super::merge::Commit;
use super::parties::Request;
use super::{Ledger, seconds};

const RETRY_PAUSE: Duration = Duration::from_secs(10);

/// What a party knows of them. Whoever asks is the memory, and asks again.
#[derive(Default)]
pub(super) struct EmptyEntries {
    /// The number that some party wants taken.
    wanted: watch::Sender<u64>,
    /// At the proposer: keeps a party that always asks from flooding the log.
    not_before: parking_lot::Mutex<Option<Instant>>,
    /// The number of the last one that this party has signed, and when; unless it has seen a reason for another since.
    last_signed: parking_lot::Mutex<Option<(u64, Instant)>>,
    /// When it last signed one beyond its ration, since another party wanted it.
    last_favour: parking_lot::Mutex<Option<Instant>>,
}

impl EmptyEntries {
    pub(super) fn is_wanted(&self, number: u64) -> bool {
        *self.wanted.borrow() == number
    }

    pub(super) async fn await_due(&self, number: u64) {
        // It cannot fail: the sender is ours.
        _ = self.wanted.subscribe().wait_for(|&wanted| wanted == number).await;
        let not_before = *self.not_before.lock();
        if let Some(not_before) = not_before {
            sleep_until(not_before).await;
        }
    }

    pub(super) fn note_made(&self, pause: Duration) {
        *self.not_before.lock() = Some(Instant::now() + pause);
    }

    pub(super) fn note_failed(&self) {
        self.note_made(RETRY_PAUSE);
    }

    /// A merge has been called off, and may have left shares behind.
    pub(super) fn allow_at_once(&self) {
        *self.not_before.lock() = None;
    }
}

impl Ledger {
    pub(super) async fn ask_for_empty_entry(self: &Arc<Self>, number: u64) {
        *self.empty_entries.last_signed.lock() = None;
        // If it does not get through, the next sweep asks again.
        let request = Request::EmptyEntry(number);
        join_all((0..PARTIES).map(|party| self.ask::<()>(party, &request))).await;
    }

    pub(super) fn note_empty_entry_wanted(&self, number: u64) {
        if number == self.next_number() {
            self.empty_entries.wanted.send_replace(number);
        }
    }
}

impl Commit {
    /// Empty entries cost the proposer nothing, so a party signs few enough that they cannot fill its log. Another party's
    /// word that it needs one doubles that ration.
    pub(super) fn ration_empty_entries(&self, number: u64, is_empty: bool) -> Result<(), Failure> {
        let (entries, pause) = (&self.ledger.empty_entries, seconds(self.ledger.parts.timers.grace_s) / 2);
        let (mut last, mut last_favour) = (entries.last_signed.lock(), entries.last_favour.lock());
        if is_empty && last.is_some_and(|(signed, at)| signed != number && at.elapsed() < pause) {
            if !entries.is_wanted(number) || last_favour.is_some_and(|at| at.elapsed() < pause) {
                return Err(Failure::Unavailable(
                    "it has only just signed another entry that changes nothing".into(),
                ));
            }
            *last_favour = Some(Instant::now());
        }
        *last = is_empty.then(|| (number, Instant::now()));
        Ok(())
    }
}
