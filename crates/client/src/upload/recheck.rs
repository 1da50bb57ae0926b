//! A later upload is not compared with one whose shares have stopped coming, since that may never go in. So if it goes on
//! after all, it compares itself with the batches that have come meanwhile.
//!
//! A party takes a batch only when it is offered after its last share. No such offer follows an old comparison.

use std::time::{Duration, SystemTime};

use tokio::sync::Mutex;

use super::sharing::{Input, SharedBatch};
use super::stale::{self, Earlier};
use super::{Failure, Hospital};

/// Well within the 20 s for which the parties list a silent upload.
const VALIDITY: Duration = Duration::from_secs(5);

/// An upload that has been found fresh.
pub(super) struct Recheck<'a> {
    hospital: &'a Hospital,
    input: &'a Input,
    shared: &'a SharedBatch,
    /// What it was compared with at first.
    pub(super) earlier: Earlier,
    /// When the parties were last asked. This clock also runs while the machine sleeps.
    asked: Mutex<SystemTime>,
}

impl<'a> Recheck<'a> {
    pub(super) async fn begin(
        hospital: &'a Hospital,
        input: &'a Input,
        shared: &'a SharedBatch,
    ) -> Result<Self, Failure> {
        let asked = Mutex::new(SystemTime::now());
        Ok(Self { hospital, input, shared, earlier: hospital.earlier(input).await?, asked })
    }

    /// Why the batch must not be offered now. That is no refusal, since an offer whose reply was lost may have been taken.
    pub(super) async fn objection(&self) -> Result<Option<Failure>, Failure> {
        let mut asked = self.asked.lock().await;
        if asked.elapsed().is_ok_and(|age| age < VALIDITY) {
            return Ok(None);
        }
        let (now, latest) = (SystemTime::now(), self.hospital.earlier(self.input).await?);
        if let Some(name) = stale::overtaker(self.input, self.shared, &self.earlier, latest) {
            return Ok(Some(Failure::Unavailable(format!(
                "batch {name:?} has come meanwhile with the same rows, so the export looks stale; run the same command again"
            ))));
        }
        *asked = now;
        Ok(None)
    }
}
