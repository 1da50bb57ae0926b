//! Waits until the parties have made a kept snapshot again, without the patients who have withdrawn.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use trefoil_protocol::status::Status;
use trefoil_store::upload::Failure;
use trefoil_wire::stretched;

use super::{RetentionClient, TIMEOUT, each_party};

/// That merge takes as long as a first load.
const LONGEST_REVISION: Duration = Duration::from_secs(3600);
const POLL_PERIOD: Duration = Duration::from_secs(1);
/// So often the parties are asked what is in their way. One that names something twice running ends the wait.
const CHECK_PERIOD: Duration = Duration::from_secs(15);

impl RetentionClient {
    /// The number under which this snapshot, or what is left of it, can be read now. There is none if it is gone.
    pub async fn await_present_number(&self, number: u64) -> Result<Option<u64>, Failure> {
        let (began, mut checked, mut had_obstacle) = (Instant::now(), Instant::now(), false);
        loop {
            // While a party is away, this fails too.
            let present = self.identify(number).await?.map_or(number, |identity| identity.present_number);
            match self.is_retained(present).await {
                Ok(true) => return Ok(Some(present)),
                Ok(false) if self.identify(present).await?.is_none_or(|it| it.present_number == present) => {
                    return Ok(None);
                }
                Err(failure)
                    if !matches!(failure, Failure::Unavailable(_)) || began.elapsed() > LONGEST_REVISION =>
                {
                    return Err(failure);
                }
                Ok(false) | Err(_) => sleep(POLL_PERIOD).await,
            }
            if checked.elapsed() > stretched(CHECK_PERIOD) {
                let obstacle = self.obstacle().await;
                if let Some(why) = obstacle.as_ref().filter(|_| had_obstacle) {
                    return Err(Failure::Unavailable(format!(
                        "snapshot {number} has not yet been made again without the patients who have withdrawn, and {why}"
                    )));
                }
                (checked, had_obstacle) = (Instant::now(), obstacle.is_some());
            }
        }
    }

    /// What a party says that could keep a merge from ending.
    async fn obstacle(&self) -> Option<String> {
        let of_party = async |party| {
            let status = Status::test(&self.endpoint, party, TIMEOUT).await.ok()?;
            let writes = status
                .self_test
                .into_iter()
                .flat_map(|test| [("store", test.store), ("catalog", test.catalog)]);
            let failed = writes
                .filter_map(|(place, write)| Some(format!("its {place} takes no write: {}", write?.err()?)));
            let lost = status
                .losses
                .batches
                .iter()
                .map(|batch| format!("both holders of a share have lost {batch}"));
            let why = failed.chain(lost).chain(status.obstacles).next()?;
            Some(format!("party {party} reports: {}", trefoil_wire::printable::escaped(&why)))
        };
        each_party(of_party).await.into_iter().flatten().next()
    }
}
