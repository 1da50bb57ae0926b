//! The segments of one attempt, and the threads that prove them while its gates go on.

use std::mem::take;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;

use trefoil_bits::Isa;

use super::segment::Segment;
use super::{Cutter, exchange};
use crate::gate::Gate;
use crate::keys::Keys;
use crate::link::{LANES, Lane};
use crate::{Error, LinkError, Shared};

/// The gates wait while closed segments with more pages than this are unproved. It bounds their memory.
pub(crate) const BACKLOG_PAGES: usize = 2048;
/// Segment `n` is proved on lane `1 + n % PROOF_LANES`.
const PROOF_LANES: usize = LANES - 1;
/// How much lower a proof's priority is than that of its gates. Later gates wait for gates, but only the
/// end of the job waits for proofs, so they are best done while gates wait for the network.
#[cfg(target_os = "linux")]
const NICENESS: i32 = 6;
/// A proof recurses only seven deep, and the C library can keep more small stacks for reuse than large ones.
const STACK_BYTES: usize = 256 << 10;

/// The number of pages that were proved, or why they were not.
type Report = Result<usize, Error>;

pub(crate) struct Proofs {
    lane: Lane,
    keys: Arc<Keys>,
    isa: Isa,
    cutter: Cutter,
    open: Segment,
    closed: u64,
    backlog_pages: usize,
    /// Each lane's thread ends with its queue, or at its first error.
    queues: Vec<Sender<(u64, Segment)>>,
    report: Sender<Report>,
    reports: Receiver<Report>,
}

impl Proofs {
    pub fn new(lane: Lane, keys: Arc<Keys>, isa: Isa) -> Proofs {
        let (report, reports) = channel();
        let (cutter, open, queues) = Default::default();
        Proofs { lane, keys, isa, cutter, open, closed: 0, backlog_pages: 0, queues, report, reports }
    }

    /// Adds a gate, with its result. That the next party's share of it has arrived is what makes it
    /// safe to release the segment's weights.
    pub fn record(&mut self, gate: Gate, result: Shared) -> Result<(), Error> {
        let is_cut = self.cutter.after_gate(gate.len(), gate.products.len()).is_some();
        self.open.push(gate, result);
        if is_cut {
            self.close()?;
        }
        self.wait(BACKLOG_PAGES)
    }

    /// Fails if a proof has.
    pub fn end_round(&mut self) -> Result<(), Error> {
        if self.cutter.after_round().is_some() {
            self.close()?;
        }
        while let Ok(report) = self.reports.try_recv() {
            self.backlog_pages -= report?;
        }
        Ok(())
    }

    /// Proves what is left, and waits for every verdict.
    pub fn finish(&mut self) -> Result<(), Error> {
        let closed = if self.cutter.cut().is_some() { self.close() } else { Ok(()) };
        closed.and_then(|()| self.wait(0)).map_err(|error| self.gravest(error))
    }

    /// A peer that sees a proof fail hangs up. That must not pass for a crash, which would be tried again.
    pub fn gravest(&self, error: Error) -> Error {
        let mut errors = self.reports.try_iter().filter_map(Result::err);
        match error {
            Error::Tampering(_) => error,
            _ => errors.find(|other| matches!(other, Error::Tampering(_))).unwrap_or(error),
        }
    }

    fn close(&mut self) -> Result<(), Error> {
        let slot = self.closed as usize % PROOF_LANES;
        if slot == self.queues.len() {
            self.queues.push(self.spawn(self.lane.sibling(1 + slot))?);
        }
        self.backlog_pages += self.open.pages();
        // If the thread is gone it has reported an error, and these pages will never leave the backlog.
        let _ = self.queues[slot].send((self.closed, take(&mut self.open)));
        self.closed += 1;
        Ok(())
    }

    fn spawn(&self, lane: Lane) -> Result<Sender<(u64, Segment)>, LinkError> {
        let (queue, segments) = channel::<(u64, Segment)>();
        let (keys, isa, report) = (self.keys.clone(), self.isa, self.report.clone());
        let prove = move || {
            // Elsewhere the call would slow the whole process. Where it fails, proofs compete as equals.
            #[cfg(target_os = "linux")]
            let _ = rustix::process::nice(NICENESS);
            for (number, segment) in segments {
                let pages = segment.pages();
                let prove = AssertUnwindSafe(|| exchange::run(isa, &lane, &keys, number, segment));
                let verdict = lane
                    .resumed(|| catch_unwind(prove))
                    .unwrap_or_else(|_| Err(LinkError("a proof's thread panicked".into()).into()));
                lane.heed(&verdict);
                let is_accepted = verdict.is_ok();
                if report.send(verdict.map(|()| pages)).is_err() || !is_accepted {
                    break;
                }
            }
        };
        let spawned = thread::Builder::new().name("proof".into()).stack_size(STACK_BYTES).spawn(prove);
        spawned.map(|_| queue).map_err(|error| LinkError(format!("cannot start a proof's thread: {error}")))
    }

    fn wait(&mut self, max_pages: usize) -> Result<(), Error> {
        while self.backlog_pages > max_pages {
            self.backlog_pages -= self.lane.paused(|| self.reports.recv()).expect("`self` holds a sender")?;
        }
        Ok(())
    }
}
