//! Where an attempt's time goes. Each that settles logs one line at the level `debug`, which `bench/tasks` reads.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use crate::attempt::Run;

/// The ends of an attempt's phases, in their order.
#[derive(Clone, Copy)]
pub enum Phase {
    Meeting,
    Reading,
    Gates,
    Proofs,
}

pub struct Phases {
    began: Instant,
    ended_ms: [AtomicU64; 4],
    /// Of its inputs, what other workers send it.
    fetched_bytes: AtomicU64,
}

impl Phases {
    pub fn begin() -> Self {
        Self { began: Instant::now(), ended_ms: Default::default(), fetched_bytes: 0.into() }
    }

    pub fn end(&self, phase: Phase) {
        self.ended_ms[phase as usize].store(self.elapsed_ms(), Ordering::Relaxed);
    }

    pub fn note_fetch(&self, bytes: u64) {
        self.fetched_bytes.fetch_add(bytes, Ordering::Relaxed);
    }

    fn elapsed_ms(&self) -> u64 {
        self.began.elapsed().as_millis() as u64
    }

    pub fn log(&self, run: &Run) {
        let (summary, placement) = (&run.plan.summary, &run.attempt.placement);
        let (task, cost) = (summary.task(placement.name.task), summary.stage_of(placement.name.task).cost);
        tracing::debug!(
            job = ?run.attempt.job,
            stage = task.stage,
            chunk = task.chunk,
            ended_ms = ?self.ended_ms,
            settled_ms = self.elapsed_ms(),
            sent = cost.sent_bytes,
            fetched = ?self.fetched_bytes,
            inputs = placement.inputs.len(),
            rounds = cost.rounds,
            work = cost.work,
            memory = cost.working_bytes,
            outputs = cost.output_bytes,
            written = placement.checkpoint,
            workers = ?placement.workers.map(|worker| worker.socket),
        );
    }
}
