//! What stands behind the word "ready": a real query and a real write.
//!
//! They are made only when somebody looks, by `trefoil status` or by reading the metrics.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use trefoil_protocol::status::{Probe, SelfTest};
use trefoil_store::catalog::Term;
use trefoil_wire::{random_bytes, stretched};

use crate::ledger::Storage;
use crate::probes::withheld;

/// A test is not made again sooner than this, however many ask.
pub(crate) const MIN_PERIOD: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct SelfTests {
    /// The last test, and when it began.
    last: Mutex<Option<(Instant, SelfTest)>>,
    one_at_a_time: tokio::sync::Mutex<()>,
}

impl SelfTests {
    /// The last test, unless it is older than `max_age`.
    pub fn last(&self, max_age: Duration) -> Option<SelfTest> {
        self.last.lock().clone().filter(|(began, _)| began.elapsed() <= max_age).map(|(_, test)| test)
    }

    /// Makes a test, or shares one that began after this call. The query is left out if it is known not to get through.
    pub async fn run(&self, storage: &Arc<Storage>, term: &Term, can_take_work: bool) -> SelfTest {
        let asked = Instant::now();
        let _turn = self.one_at_a_time.lock().await;
        let last = self.last.lock().clone();
        match last {
            Some((began, test)) if began >= asked => return test,
            Some((began, _)) => sleep(MIN_PERIOD.saturating_sub(began.elapsed())).await,
            None => {}
        }
        let began = Instant::now();
        let query = async {
            match can_take_work {
                true => {
                    timed(async { storage.test_query().await.map_err(|failure| failure.to_string()) }).await
                }
                false => None,
            }
        };
        let store = timed(async { storage.test_store().await.map_err(withheld) });
        let catalog =
            timed(async { term.write(&[("probe", Some(&random_bytes::<8>()))]).await.map_err(withheld) });
        let (query, store, catalog) = tokio::join!(query, store, catalog);
        let test = SelfTest { query, store, catalog };
        *self.last.lock() = Some((began, test.clone()));
        test
    }
}

async fn timed(step: impl Future<Output = Result<(), String>>) -> Probe {
    let began = Instant::now();
    let ending =
        timeout(stretched(SelfTest::TIMEOUT), step).await.unwrap_or_else(|_| Err("no answer in time".into()));
    Some(ending.map(|()| began.elapsed().as_secs_f64() * 1e3))
}
