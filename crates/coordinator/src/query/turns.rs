//! Who may plan now. It bounds the processes, and the memory, that planning takes all together.
//!
//! One query at a time is planned within the full limits. Others are tried meanwhile within small ones, which nearly
//! all queries fit, and wait for the full limits only if they do not. So expensive texts hold up no cheap one.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::timeout;
use trefoil_protocol::query::Refusal;
use trefoil_sandbox::{self as sandbox, Limits, Stopped, Work};
use trefoil_store::upload::Failure;

const SMALL_LIMITS: Limits = Limits { memory_bytes: 128 << 20, processor_s: 3 };
const MAX_SMALL_AT_ONCE: usize = 8;
/// The longest wait in a queue for turns that stands still.
pub const MAX_WAIT: Duration = Duration::from_secs(45);

/// It lasts until it is dropped.
pub type Turn = [OwnedSemaphorePermit; 2];

pub struct Planners {
    small: Turns,
    full: Turns,
}

impl Planners {
    pub fn new(cores: usize) -> Self {
        // A researcher gets at most half of the small turns, and one place in the queue for the full one.
        let each = cores.clamp(1, MAX_SMALL_AT_ONCE / 2);
        Self { small: Turns::new(2 * each, each), full: Turns::new(1, 1) }
    }

    /// Does `work` in a child process, unless its queue stands still for `max_wait`. The turn covers its output too.
    pub async fn run<W: Work>(
        &self,
        researcher: &str,
        work: &W,
        max_wait: Duration,
    ) -> Result<(W::Output, Turn), Refusal> {
        let turn = match self.full.take(researcher, Duration::ZERO).now_or_never() {
            Some(Ok(turn)) => turn,
            _ => {
                let turn = self.small.take(researcher, max_wait).await?;
                match sandbox::run_within(work, SMALL_LIMITS).await {
                    Err(Stopped::OverLimit) => drop(turn),
                    ended => return Ok((self.small.note_made(ended??), turn)),
                }
                self.full.take(researcher, max_wait).await?
            }
        };
        // If all texts are too large for the small turns, that queue moves all the same.
        Ok((self.small.note_made(self.full.note_made(sandbox::run(work).await?)), turn))
    }
}

struct Turns {
    all: Arc<Semaphore>,
    each: usize,
    by_researcher: Mutex<HashMap<String, Arc<Semaphore>>>,
    /// Changes whenever a turn has made a plan. Texts that are refused draw out nobody's wait.
    made: watch::Sender<()>,
}

impl Turns {
    fn new(all: usize, each: usize) -> Self {
        Self {
            all: Arc::new(Semaphore::new(all)),
            each,
            by_researcher: Mutex::default(),
            made: Default::default(),
        }
    }

    fn note_made<T>(&self, plan: T) -> T {
        self.made.send_replace(());
        plan
    }

    async fn take(&self, researcher: &str, max_wait: Duration) -> Result<Turn, Failure> {
        let new = || Arc::new(Semaphore::new(self.each));
        let own = self.by_researcher.lock().entry(researcher.into()).or_insert_with(new).clone();
        let turn = async { [own.acquire_owned().await, self.all.clone().acquire_owned().await] };
        let mut made = self.made.subscribe();
        let standstill = async { while timeout(max_wait, made.changed()).await.is_ok() {} };
        tokio::select! {
            biased;
            turn = turn => Ok(turn.map(|permit| permit.expect("it is never closed"))),
            () = standstill => {
                Err(Failure::Unavailable("too many other queries are being planned".into()))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn one_researcher_cannot_take_every_turn() {
        let turns = Planners::new(2).small;
        let take = |researcher| turns.take(researcher, MAX_WAIT).now_or_never();
        let taken: Vec<_> = std::iter::from_fn(|| take("eve")).collect();
        assert_eq!(taken.len(), 2);
        assert!(take("ada").is_some());
    }

    #[tokio::test]
    async fn a_wait_for_a_turn_has_an_end() {
        let turns = Planners::new(2).full;
        let _held = turns.take("eve", MAX_WAIT).await.unwrap();
        let waited = turns.take("ada", Duration::from_millis(1)).await;
        assert!(matches!(waited, Err(Failure::Unavailable(_))));
    }

    #[tokio::test(start_paused = true)]
    async fn a_queue_that_moves_is_waited_in() {
        let turns = Planners::new(2).full;
        let plan = async |_| {
            let _turn = turns.take("ada", MAX_WAIT).await.ok()?;
            tokio::time::sleep(Duration::from_secs(10)).await;
            turns.note_made(Some(()))
        };
        let planned = futures::future::join_all((0..30).map(plan)).await;
        assert_eq!(planned.iter().flatten().count(), 30);
    }
}
