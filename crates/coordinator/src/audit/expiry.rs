//! Deletes the pages of the audit log that are past their retention, and says so in the log first.

use trefoil_protocol::audit::{Event, Expiry, Record};
use trefoil_store::{StoreError, decode};

use super::Audit;

impl Audit {
    /// The time before which no record need be kept, at the time `now_s`.
    pub(super) fn horizon_s(&self, now_s: u64) -> u64 {
        now_s.saturating_sub(self.retention_s)
    }

    /// Deletes the oldest full pages, as far as all their records were made before `before_s`.
    pub(super) async fn expire(&self, before_s: u64) -> Result<(), StoreError> {
        let mut expired = None;
        for page in self.pages.oldest()..self.newest_page() {
            let records: Vec<Record> =
                self.pages.read(page).await?.iter().filter_map(|bytes| decode(bytes)).collect();
            if records.iter().any(|record| record.time_s >= before_s) {
                break;
            }
            // A page that was lost goes with the next one that expires.
            expired = records.last().map(|last| (page, last.position())).or(expired);
        }
        if let Some((page, through)) = expired {
            tracing::info!(through = through.number, "the oldest records of the audit log have expired");
            self.append(&mut self.state.lock(), Event::Expired(Expiry { through, before_s }));
            self.flush().await;
            self.pages.delete_before(page + 1).await?;
        }
        Ok(())
    }
}
