//! A later upload is not compared with one whose shares have stopped coming, since that may never go in. So if it goes on
//! after all, it compares itself with the batches that have come meanwhile.
//!
//! A party takes a batch only when it is offered after its last share. No such offer follows an old comparison.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use tokio::sync::Mutex;

use super::sharing::{Input, SharedBatch};
use super::stale::{self, Earlier};
use super::{Failure, Hospital};

/// Well within the 20 s for which the parties list a silent upload.
const VALIDITY: Duration = Duration::from_secs(5);

/// An upload that has been found fresh.
pub(super) struct Recheck<'a> {
    /// With connections of its own, on which no shares are ahead of a question.
    hospital: Hospital,
    input: &'a Input,
    shared: &'a SharedBatch,
    /// What it was compared with at first.
    pub(super) earlier: Earlier,
    /// When the parties were last asked. This clock also runs while the machine sleeps.
    asked: Mutex<SystemTime>,
    /// Whether the proposer has said that all three parties have the batch. They then list it however long it waits.
    is_admitted: AtomicBool,
}

impl<'a> Recheck<'a> {
    pub(super) async fn begin(
        hospital: &Hospital,
        input: &'a Input,
        shared: &'a SharedBatch,
    ) -> Result<Self, Failure> {
        let (asked, earlier) = (Mutex::new(SystemTime::now()), hospital.earlier(input).await?);
        Ok(Self {
            hospital: Hospital::new(&input.profile)?,
            input,
            shared,
            earlier,
            asked,
            is_admitted: false.into(),
        })
    }

    pub(super) fn note_admitted(&self) {
        self.is_admitted.store(true, Ordering::Relaxed);
    }

    /// Why the batch must not be offered now, to a party that `has_lacked` shares at the last offer or has not.
    ///
    /// No failure is a refusal, since an offer whose reply was lost may have been taken.
    pub(super) async fn objection(&self, has_lacked: bool) -> Result<Option<Failure>, Failure> {
        let mut asked = self.asked.lock().await;
        let is_listed = !has_lacked && self.is_admitted.load(Ordering::Relaxed);
        if is_listed || asked.elapsed().is_ok_and(|age| age < VALIDITY) {
            return Ok(None);
        }
        let (now, latest) = (SystemTime::now(), self.hospital.ask_for_earlier(self.input).await);
        let latest = latest.map_err(|failure| Failure::Unavailable(failure.to_string()))?;
        if let Some(name) = stale::overtaker(self.input, self.shared, &self.earlier, latest) {
            return Ok(Some(Failure::Unavailable(format!(
                "batch {name:?} has come meanwhile with the same rows, so the export looks stale; run the same command again"
            ))));
        }
        *asked = now;
        Ok(None)
    }
}
