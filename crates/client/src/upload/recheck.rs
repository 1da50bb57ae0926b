//! Other batches may come while an upload sends its shares, or is paused. So each offer says which batches the upload was
//! compared with, and a party takes it only if it has no others. Otherwise the upload compares itself with the new ones.

use std::sync::Mutex;

use trefoil_store::Digest;
use trefoil_store::upload::comparison_of;
use trefoil_wire::Party;

use super::sharing::{Input, SharedBatch};
use super::stale::{self, Earlier};
use super::{Failure, Hospital};

/// An upload that has been found fresh.
pub(super) struct Recheck<'a> {
    /// With connections of its own, on which no shares are ahead of a question.
    hospital: Hospital,
    input: &'a Input,
    shared: &'a SharedBatch,
    /// What it was compared with at first.
    earlier: &'a Earlier,
    /// What each party has listed for the last comparison that the upload has passed.
    compared: Mutex<Vec<Digest>>,
}

impl<'a> Recheck<'a> {
    pub(super) fn new(
        input: &'a Input,
        shared: &'a SharedBatch,
        earlier: &'a Earlier,
    ) -> Result<Self, Failure> {
        let compared = Mutex::new(earlier.macs.iter().map(comparison_of).collect());
        Ok(Self { hospital: Hospital::new(&input.profile)?, input, shared, earlier, compared })
    }

    pub(super) fn compared_at(&self, party: Party) -> Digest {
        self.compared.lock().expect("nothing panics under this lock")[party]
    }

    /// Compares the upload with the batches that have come meanwhile, and returns why it must not be offered again.
    ///
    /// No failure is a refusal, since an offer whose reply was lost may have been taken.
    pub(super) async fn objection(&self) -> Result<Option<Failure>, Failure> {
        let latest = self.hospital.ask_for_earlier(self.input).await;
        let latest = latest.map_err(|failure| Failure::Unavailable(failure.to_string()))?;
        let compared = latest.macs.iter().map(comparison_of).collect();
        if let Some(name) = stale::overtaker(self.input, self.shared, self.earlier, latest) {
            return Ok(Some(Failure::Unavailable(format!(
                "batch {name:?} has come meanwhile with the same rows, so the export looks stale; run the same command again"
            ))));
        }
        *self.compared.lock().expect("nothing panics under this lock") = compared;
        Ok(None)
    }
}
