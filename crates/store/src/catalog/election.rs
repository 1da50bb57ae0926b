//! Which of a party's coordinators is in charge, and how the others are kept from writing.
//!
//! The one in charge rewrites a pulse. A standby that has seen no new pulse for a while, by its own
//! clock, takes the term over; no two clocks are ever compared. Timing decides only how soon that
//! happens. Safety comes from fencing: each write succeeds only if the term is still the writer's,
//! and the catalog still has all that was written before.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use trefoil_wire::Peak;

use super::fence::{self, Fence, Revision};
use super::{Catalog, Cell};
use crate::{Mirrors, StoreError, decode, encode};

const TERM: &str = "election/term";
const PULSE: &str = "election/pulse";
/// How many pulses in a row must be missed before a standby takes over.
const PULSES_MISSED: u32 = 6;
/// A holder whose pulses have lately been slow gets so many times their longest gap, and at most so many timeouts.
const SLOW_HOLDER_FACTOR: u32 = 3;
/// A standby also takes over from a holder that has been restarted so many times, each within so many timeouts of the
/// one before. It may fail at each start, and yet never be silent for long.
const MAX_RESTARTS: u32 = 3;
const TIMEOUTS_BETWEEN_RESTARTS: u32 = 10;
/// A pulse begins with so many random bytes, and the rest is its holder's note.
const NONCE_BYTES: usize = 8;

#[derive(Serialize, Deserialize)]
struct Claim {
    candidate: String,
    /// Random, so that a catalog restored from an old disk cannot hand out the same term twice.
    nonce: [u8; 16],
}

/// One coordinator's time in charge, and its only way to write to the catalog.
pub struct Term {
    catalog: Arc<dyn Catalog>,
    claim: Vec<u8>,
    fence: Fence,
    pulse_period: Duration,
    /// What the next pulse tells the standbys.
    note: watch::Sender<Vec<u8>>,
    /// When the last pulse was written.
    renewed: watch::Sender<Instant>,
    /// Whether the last pulse has failed.
    is_failing: AtomicBool,
    is_lost: watch::Sender<bool>,
    mirrors: Mirrors,
}

impl Term {
    /// Waits until `candidate` is in charge. A candidate that finds its own name there has been
    /// restarted, and does not wait. Failures of the catalog are waited out.
    pub async fn win(catalog: Arc<dyn Catalog>, candidate: &str, timeout: Duration) -> Self {
        Self::contest(catalog, candidate, timeout, |_| false).await
    }

    /// Takes the term from whoever holds it, for an operator's command. No coordinator has its name, so none takes the
    /// term back while it is held.
    pub async fn seize(catalog: Arc<dyn Catalog>, timeout: Duration) -> Self {
        Self::contest(catalog, "an operator's command", timeout, |_| true).await
    }

    /// As [`Term::win`], but it also takes over from a holder that is alive, if `challenge` says so of its note.
    pub async fn contest(
        catalog: Arc<dyn Catalog>,
        candidate: &str,
        timeout: Duration,
        mut challenge: impl FnMut(&[u8]) -> bool,
    ) -> Self {
        let claim = encode(&Claim { candidate: candidate.to_owned(), nonce: rand::random() });
        let pulse_period = timeout / PULSES_MISSED;
        loop {
            match campaign(&*catalog, candidate, &claim, timeout, &mut challenge).await {
                Ok(revision) => {
                    let (note, renewed) = (watch::Sender::default(), watch::Sender::new(Instant::now()));
                    return Self {
                        catalog,
                        claim,
                        fence: Fence::new(revision),
                        pulse_period,
                        note,
                        renewed,
                        is_failing: false.into(),
                        is_lost: watch::Sender::new(false),
                        mirrors: Mirrors::default(),
                    };
                }
                Err(error) => tracing::warn!(%error, "cannot stand for election yet"),
            }
            sleep(pulse_period).await;
        }
    }

    /// The records that are written in this term to both the catalog and the store.
    pub fn mirrors(&self) -> &Mirrors {
        &self.mirrors
    }

    /// Keeps the term alive. Returns when it has been lost, or the catalog has gone back, and says which.
    pub async fn hold(&self) -> StoreError {
        let mut is_lost = self.is_lost();
        loop {
            if tokio::time::timeout(self.pulse_period, is_lost.wait_for(|&is_lost| is_lost)).await.is_ok() {
                return StoreError::Fenced;
            }
            let pulse = self.pulse().await;
            self.is_failing.store(matches!(pulse, Err(StoreError::Catalog(_))), Ordering::Relaxed);
            match pulse {
                Ok(()) => _ = self.renewed.send_replace(Instant::now()),
                Err(error @ (StoreError::Fenced | StoreError::WentBack)) => return error,
                Err(error) => tracing::warn!(%error, "cannot renew this coordinator's term"),
            }
        }
    }

    /// It does not wait its turn among the other writes, since a late pulse would cost the term.
    async fn pulse(&self) -> Result<(), StoreError> {
        let pulse = [&rand::random::<[u8; NONCE_BYTES]>()[..], &self.note.borrow()].concat();
        let made = self.catalog.swap(&[(TERM, Some(&self.claim))], &[(PULSE, Some(&pulse))]).await?;
        self.confirm().await?;
        if made { Ok(()) } else { Err(self.noting_loss(StoreError::Fenced)) }
    }

    /// Becomes true before any call of this term returns [`StoreError::Fenced`].
    pub fn is_lost(&self) -> watch::Receiver<bool> {
        self.is_lost.subscribe()
    }

    fn noting_loss(&self, error: StoreError) -> StoreError {
        if let StoreError::Fenced = error {
            self.is_lost.send_replace(true);
        }
        error
    }

    /// Has the next pulses carry `note` to the standbys.
    pub fn set_note(&self, note: Vec<u8>) {
        self.note.send_replace(note);
    }

    /// Whether the catalog has refused the last pulse, or not answered it.
    pub fn is_failing(&self) -> bool {
        self.is_failing.load(Ordering::Relaxed)
    }

    /// How long ago the catalog last took a pulse.
    pub fn since_renewal(&self) -> Duration {
        self.renewed.borrow().elapsed()
    }

    /// Ends the term, so that a standby need not wait to be sure that its holder has gone.
    pub async fn resign(&self) -> Result<(), StoreError> {
        self.write(&[(TERM, None)]).await
    }

    /// Checks that nobody has taken over, and that the catalog has lost no write. Then what this coordinator
    /// remembers is just what the catalog has.
    pub async fn confirm(&self) -> Result<(), StoreError> {
        self.fence.confirm(&*self.catalog).await.map_err(|error| self.noting_loss(error))
    }

    /// Makes the writes, all or none, if [`Term::confirm`] would succeed.
    pub async fn write(&self, writes: &[Cell<'_>]) -> Result<(), StoreError> {
        // Writes take turns, so a queue of them would each wait for the timeout of the one before.
        if self.is_failing() {
            return Err(StoreError::catalog("it takes no writes"));
        }
        self.fence.write(&*self.catalog, writes).await.map_err(|error| self.noting_loss(error))
    }

    /// The catalog, for reading.
    pub fn catalog(&self) -> &dyn Catalog {
        &*self.catalog
    }
}

/// What a standby has seen of the holder's restarts.
#[derive(Default)]
struct Restarts {
    /// The claim in force, and since when.
    last: Option<(Claim, Instant)>,
    in_a_row: u32,
}

impl Restarts {
    /// Whether the holder of `claim` keeps failing.
    fn note(&mut self, claim: Claim, timeout: Duration) -> bool {
        if self.last.as_ref().is_none_or(|(last, _)| last.nonce != claim.nonce) {
            let is_restart = self.last.as_ref().is_some_and(|(last, since)| {
                last.candidate == claim.candidate && since.elapsed() < timeout * TIMEOUTS_BETWEEN_RESTARTS
            });
            self.in_a_row = if is_restart { self.in_a_row + 1 } else { 0 };
            self.last = Some((claim, Instant::now()));
        }
        self.in_a_row >= MAX_RESTARTS
    }
}

/// A pulse may be late only because the catalog takes no writes, and the standby's may be the first that it takes again.
/// So the standby writes the last `pulse` once more, and then leaves the holder twice the time that this has taken.
async fn await_held_up_pulse(
    catalog: &dyn Catalog,
    pulse: Option<&[u8]>,
    timeout: Duration,
) -> Result<(), StoreError> {
    let began = Instant::now();
    catalog.swap(&[(PULSE, pulse)], &[(PULSE, pulse)]).await?;
    sleep(timeout.min(2 * began.elapsed())).await;
    Ok(())
}

/// Waits until the term can be taken, and takes it.
async fn campaign(
    catalog: &dyn Catalog,
    candidate: &str,
    claim: &[u8],
    timeout: Duration,
    challenge: &mut impl FnMut(&[u8]) -> bool,
) -> Result<Revision, StoreError> {
    let (mut last, mut restarts) = (((None, None), Instant::now()), Restarts::default());
    let (mut gaps, mut looks) = (Peak::default(), 0);
    loop {
        let (seen, now) = ((catalog.get(TERM).await?, catalog.get(PULSE).await?), Instant::now());
        if seen != last.0 {
            if seen.0 == last.0.0 {
                gaps.note(timeout.min(now - last.1), now.into_std());
            }
            (last, looks) = ((seen, now), 0);
        }
        looks += 1;
        let ((term, pulse), since) = &last;
        // The looks are counted, so that a pause of the whole machine proves nothing.
        let is_silent = looks >= PULSES_MISSED
            && now - *since >= timeout.max(SLOW_HOLDER_FACTOR * gaps.at(now.into_std()));
        let holder = term.as_deref().and_then(decode::<Claim>);
        let is_vacant =
            holder.is_none_or(|holder| holder.candidate == candidate || restarts.note(holder, timeout));
        if is_silent && !is_vacant {
            tracing::warn!(silence = ?now - *since, "the coordinator in charge has not renewed its term");
            await_held_up_pulse(catalog, pulse.as_deref(), timeout).await?;
        }
        let note = pulse.as_ref().and_then(|pulse| pulse.get(NONCE_BYTES..));
        if is_vacant || is_silent || note.is_some_and(&mut *challenge) {
            let old = catalog.get(fence::KEY).await?;
            let new = Revision::of_new_term(old.as_deref());
            let expected = [(TERM, term.as_deref()), (PULSE, pulse.as_deref()), (fence::KEY, old.as_deref())];
            if catalog.swap(&expected, &[(TERM, Some(claim)), (fence::KEY, Some(&encode(&new)))]).await? {
                return Ok(new);
            }
        }
        sleep(timeout / PULSES_MISSED).await;
    }
}
