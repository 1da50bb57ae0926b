//! The permit under which this party writes shares. `crates/store/README.md` has the argument, under "Late writes".

use std::convert::Infallible;
use std::time::Duration;

use trefoil_store::{Permit, PermitName, StoreError};

use super::Jobs;

/// How soon a store that has lost the permit gets a new one.
const PERIOD: Duration = Duration::from_secs(1);

/// Each `confirm` must succeed only if this coordinator is in charge after it was first polled.
impl Jobs {
    pub(crate) fn permit(&self) -> Permit {
        self.job_table.lock().permit
    }

    /// Shares are written in this stored format from now on.
    pub(crate) fn set_format(&self, format: u32) {
        let mut table = self.job_table.lock();
        if std::mem::replace(&mut table.permit.format, format) != format {
            table.grant_permit();
        }
    }

    /// Gives the jobs that run a new permit, and revokes all others. If `lost` is given, that is done only while it is the newest.
    pub(crate) async fn renew_permit(
        &self,
        lost: Option<PermitName>,
        confirm: impl Future<Output = Result<(), StoreError>>,
    ) -> Result<(), StoreError> {
        let _turn = self.renewing.lock().await;
        if lost.is_some_and(|name| name != self.permit().name) {
            return Ok(());
        }
        let name = self.scratch.issue_permit().await?;
        // So any successor finds this permit, and revokes it.
        confirm.await?;
        {
            let mut table = self.job_table.lock();
            table.permit.name = name;
            table.grant_permit();
        }
        self.scratch.revoke_permits_but(name).await
    }

    /// Sees to it that the store has this coordinator's permit.
    pub(crate) async fn keep_permitted<F>(&self, confirm: impl Fn() -> F) -> Infallible
    where
        F: Future<Output = Result<(), StoreError>>,
    {
        loop {
            let name = self.permit().name;
            if let Err(StoreError::Revoked) = self.scratch.check_permit(name).await
                && let Err(error) = self.renew_permit(Some(name), confirm()).await
            {
                tracing::debug!(%error, "cannot issue a permit to write shares");
            }
            tokio::time::sleep(PERIOD).await;
        }
    }
}
