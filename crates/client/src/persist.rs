//! Waiting for work that takes as long as it takes, at a party that may be restarted meanwhile.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use trefoil_protocol::status::Status;
use trefoil_store::upload::Failure;
use trefoil_wire::{Endpoint, Party, stretched};

use crate::outage;

/// How long calls may fail before the client gives up, unless it [waits for the parties](outage). It covers a restart.
const TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Repeats `step` until it has a result, or has been unavailable for too long.
pub(crate) async fn persist<T, F>(step: impl Fn() -> F) -> Result<T, Failure>
where
    F: Future<Output = Result<Option<T>, Failure>>,
{
    let mut last_success = Instant::now();
    loop {
        match step().await {
            Ok(Some(result)) => return Ok(result),
            Ok(None) => last_success = Instant::now(),
            Err(failure @ Failure::Unavailable(_)) => {
                if !outage::excuses(last_success).await && last_success.elapsed() >= stretched(TIMEOUT) {
                    return Err(failure);
                }
                sleep(RETRY_PAUSE).await
            }
            Err(failure) => return Err(failure),
        }
    }
}

/// A party's status, from whichever coordinator is in charge after a handover.
pub(crate) async fn status_of(
    endpoint: &Endpoint,
    party: Party,
    timeout: Duration,
) -> Result<Status, Failure> {
    let ask = || async move { Ok(Some(Status::ask(endpoint, party, timeout).await?)) };
    persist(ask).await.map_err(|failure| failure.at(party))
}
