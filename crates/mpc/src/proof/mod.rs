//! Each party proves to the other two that it computed its gates' messages honestly.
//!
//! A distributed zero-knowledge proof (Boneh et al., CRYPTO 2019; Boyle et al., CCS 2019), as a sumcheck
//! over GF(2^64) that binds several variables a round; `docs/protocol.md` has the algebra. The prover's
//! *left* verifier is the previous party, which knows its a, b and z. Its *right* verifier is the next
//! party, which knows its c and d. The claim is that `a d + b c = t_left + t_right` for every bit, where
//! `t_left = z + a b + r` and `t_right = r'`.
//!
//! Gates are proved in segments, on threads of their own, while later gates run.

mod algebra;
mod exchange;
mod plan;
mod prover;
mod segment;
mod verifier;

use std::mem::take;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;

use trefoil_bits::{Isa, Plane};

use crate::gate::Gate;
use crate::keys::Keys;
use crate::link::{LANES, Lane};
use crate::{Error, LinkError};
pub(crate) use plan::{Plan, SEGMENT_PAGES};
use segment::Segment;

/// The most attempts that one job may make, over all its tasks and tries.
///
/// An attempt with a wrong gate is verified only if the first false proof in it is accepted, which has
/// probability below 2^-58. So a job of this many attempts errs with probability below 2^-40.
pub const MAX_ATTEMPTS: u64 = 1 << 18;

/// Segments that may be under proof at once. A full segment that finds them all busy holds up the gates.
pub(crate) const PROOF_LANES: usize = LANES - 1;

/// The proofs of one attempt.
pub(crate) struct Proofs {
    lane: Lane,
    keys: Arc<Keys>,
    isa: Isa,
    open: Segment,
    started: u64,
    is_busy: [bool; PROOF_LANES],
    /// Each thread reports its lane and its verdict.
    report: Sender<(usize, Result<(), Error>)>,
    reports: Receiver<(usize, Result<(), Error>)>,
}

impl Proofs {
    pub fn new(lane: Lane, keys: Arc<Keys>, isa: Isa) -> Proofs {
        let (report, reports) = channel();
        let is_busy = [false; PROOF_LANES];
        Proofs { lane, keys, isa, open: Segment::default(), started: 0, is_busy, report, reports }
    }

    /// Adds a gate, with the next party's message for it. That the message has arrived is what makes it
    /// safe to release the segment's weights.
    pub fn record(&mut self, gate: Gate, received: Plane) -> Result<(), Error> {
        self.open.push(gate, received);
        if self.open.pages() >= SEGMENT_PAGES { self.start() } else { Ok(()) }
    }

    /// Fails if a proof has.
    pub fn poll(&mut self) -> Result<(), Error> {
        while let Ok((slot, verdict)) = self.reports.try_recv() {
            self.is_busy[slot] = false;
            verdict?;
        }
        Ok(())
    }

    /// Proves what is left, and waits for every verdict.
    pub fn finish(&mut self) -> Result<(), Error> {
        let started = if self.open.pages() > 0 { self.start() } else { Ok(()) };
        started
            .and_then(|()| (0..PROOF_LANES).try_for_each(|slot| self.wait(slot)))
            .map_err(|e| self.gravest(e))
    }

    /// A peer that sees a proof fail hangs up. That must not pass for a crash, which would be tried again.
    pub fn gravest(&self, error: Error) -> Error {
        let mut errors = self.reports.try_iter().filter_map(|(_, verdict)| verdict.err());
        match error {
            Error::Tampering(_) => error,
            _ => errors.find(|other| matches!(other, Error::Tampering(_))).unwrap_or(error),
        }
    }

    fn start(&mut self) -> Result<(), Error> {
        let (number, slot) = (self.started, self.started as usize % PROOF_LANES);
        self.wait(slot)?;
        let (segment, lane) = (take(&mut self.open), self.lane.sibling(1 + slot));
        let (keys, isa, report) = (self.keys.clone(), self.isa, self.report.clone());
        let prove = move || {
            let run = || exchange::run(isa, &lane, &keys, number, segment);
            let verdict = std::panic::catch_unwind(std::panic::AssertUnwindSafe(run))
                .unwrap_or_else(|_| Err(LinkError("a proof's thread panicked".into()).into()));
            // Nobody listens if the attempt has already failed.
            let _ = report.send((slot, verdict));
        };
        let spawned = thread::Builder::new().name("proof".into()).spawn(prove);
        spawned.map_err(|error| LinkError(format!("cannot start a proof's thread: {error}")))?;
        (self.started, self.is_busy[slot]) = (number + 1, true);
        Ok(())
    }

    fn wait(&mut self, slot: usize) -> Result<(), Error> {
        while self.is_busy[slot] {
            let (done, verdict) = self.reports.recv().expect("`self` holds a sender");
            self.is_busy[done] = false;
            verdict?;
        }
        Ok(())
    }
}
