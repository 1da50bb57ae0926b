//! The query of a self-test. It goes the way of any other: the scheduler places it, and three workers read stored
//! planes of the newest snapshot, multiply them and prove it. But its result is thrown away unopened, so it tells
//! nobody anything, and needs no policy and no place in the audit log.

use std::sync::Arc;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until, timeout};
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_protocol::job::{Class, JobSpec, Sink};
use trefoil_store::upload::Failure;
use trefoil_store::{Dataset, Digest, StoreError};
use trefoil_wire::{PARTIES, Party, random_bytes, stretched};

use super::parties::{CALL_TIMEOUT, Request};
use super::{Pinned, Storage};
use crate::self_test::MIN_PERIOD;

/// Any party's word to run the query.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct TestCommand {
    pub(super) snapshot: u64,
    pub(super) nonce: u64,
}

/// Keeps one party's tests to the pace of an honest one's.
#[derive(Default)]
pub(super) struct Pace(tokio::sync::Mutex<Option<Instant>>);

impl Pace {
    async fn await_turn(&self) {
        let mut next = self.0.lock().await;
        let due = *next.get_or_insert_with(Instant::now);
        sleep_until(due).await;
        // One that was late on its way does not hold up the next.
        *next = Some((due + MIN_PERIOD).max(Instant::now()));
    }
}

impl Storage {
    /// Has all three parties run the query, and looks whether this one has all of the newest snapshot.
    pub(crate) async fn test_query(self: &Arc<Self>) -> Result<(), Failure> {
        let newest = self.ledger.pin_newest().await?;
        let command =
            TestCommand { snapshot: newest.position.number, nonce: u64::from_le_bytes(random_bytes()) };
        self.ledger.schema_of(&newest.manifest).await?;
        let request = Request::TestQuery(command);
        try_join_all((0..PARTIES).map(|party| self.ledger.ask::<()>(party, &request))).await?;
        let is_whole = self
            .repair
            .restore(&newest.manifest.datasets)
            .await
            .map_err(|_| unavailable("its store cannot be read"))?;
        if is_whole { Ok(()) } else { Err(unavailable("both copies of a part of a timeline are lost")) }
    }

    /// Writes an object as durably as a share, and reads it back.
    pub(crate) async fn test_store(&self) -> Result<(), StoreError> {
        self.ledger.parts.shares.test_writing("self-test").await
    }

    pub(super) async fn run_test_query(
        self: &Arc<Self>,
        asker: Party,
        command: TestCommand,
    ) -> Result<(), Failure> {
        self.test_paces[asker].await_turn().await;
        // The asker's log may be one entry behind. No older snapshot is sure to be stored.
        if command.snapshot.saturating_add(1) < self.ledger.pin_newest().await?.position.number {
            return Err(unavailable("that snapshot has been replaced"));
        }
        let snapshot = self.ledger.pin(command.snapshot).await?;
        // An asker that never joins in would otherwise keep the snapshot from being erased.
        let ended =
            timeout(stretched(CALL_TIMEOUT), self.ledger.parts.jobs.run(job(&snapshot, command))).await;
        ended.map_err(|_| unavailable("the test query has not ended in time"))??;
        Ok(())
    }
}

/// One gate on one chunk of each timeline.
fn job(snapshot: &Pinned, command: TestCommand) -> JobSpec {
    let one_chunk = |timeline: &Dataset| {
        let chunk = command.nonce.checked_rem(timeline.chunks.len() as u64)?;
        Some(Dataset { chunks: vec![timeline.chunks[chunk as usize]], ..timeline.clone() })
    };
    let datasets: Vec<Dataset> = snapshot.manifest.datasets.iter().filter_map(one_chunk).collect();
    // With no data yet, three workers still have to meet.
    let (mut c, mut outputs) = (Circuit::new(), vec![(Shape::single(1), vec![Wire::ZERO])]);
    for (number, Dataset { size, .. }) in datasets.iter().enumerate() {
        let shape = Shape::single(size.rows);
        let [first, last] = [0, size.planes - 1].map(|plane| c.stored(number, plane, shape));
        outputs.push((shape, vec![c.and(first, last)]));
    }
    let label = Digest::of("trefoil test query", &(snapshot.position, command));
    JobSpec {
        label,
        account: label,
        graph: c.finish(&outputs),
        datasets,
        sink: Sink::Return,
        class: Class::SELF_TEST,
    }
}

fn unavailable(why: &str) -> Failure {
    Failure::Unavailable(why.into())
}
