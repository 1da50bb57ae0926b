//! A query that was confirmed when the parties switched to another engine goes on under a new plan.
//!
//! All else stays as it was confirmed. So it is the same query to the parties, who charge and list it once.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use trefoil_protocol::query::Request;
use trefoil_replies::Offer;
use trefoil_store::Position;
use trefoil_store::upload::Failure;
use trefoil_wire::PARTIES;

/// Time for the parties to drop the outdated submission, which has the same label.
const PAUSE: Duration = Duration::from_secs(1);
/// For one confirmation. A party may lie about a switch.
const MAX_TRIES: usize = 3;

/// Shared by all submissions of one query.
#[derive(Clone, Default)]
pub(crate) struct Switches(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    confirmed: Option<Confirmed>,
    /// Whether some party says that the engine is another by now.
    is_outdated: bool,
    tries: usize,
}

/// What the researcher has signed for, and the engine that had planned it.
#[derive(Clone)]
pub(crate) struct Confirmed {
    pub request: Request,
    pub times_s: [u64; PARTIES],
    pub snapshot: Position,
    pub engine: u32,
}

impl Confirmed {
    /// Checks that `offer` carries this query on.
    pub fn check_sequel(&self, offer: &Offer) -> Result<(), Failure> {
        let why = if offer.admission.snapshot != self.snapshot {
            "it has lost the query in a switch of releases"
        } else if offer.engine == self.engine {
            "the query was dropped for a switch of releases, which this party has not made"
        } else {
            return Ok(());
        };
        Err(Failure::Unavailable(why.into()))
    }
}

impl Switches {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn confirmed(&self) -> Option<Confirmed> {
        self.state().confirmed.clone()
    }

    pub fn confirm(&self, confirmed: Confirmed) {
        *self.state() = State { confirmed: Some(confirmed), ..State::default() };
    }

    /// A party has refused the query because of a switch.
    pub fn note(&self) {
        self.state().is_outdated = true;
    }

    /// After a failure: whether a switch was its cause, and the query is to be sent again.
    pub async fn await_next_try(&self) -> bool {
        let is_due = {
            let mut state = self.state();
            state.tries += 1;
            std::mem::take(&mut state.is_outdated) && state.confirmed.is_some() && state.tries <= MAX_TRIES
        };
        if is_due {
            tokio::time::sleep(PAUSE).await;
        }
        is_due
    }
}
