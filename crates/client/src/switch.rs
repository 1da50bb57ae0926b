//! A query that the parties had confirmed when they switched to another engine is asked again.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use trefoil_store::upload::Failure;

/// A submission's time is signed in seconds, and tells it from the one before.
const PAUSE: Duration = Duration::from_secs(1);

/// Shared by all submissions of one query.
#[derive(Clone, Default)]
pub(crate) struct Switches(Arc<Mutex<State>>);

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Unconfirmed,
    /// On this engine.
    Confirmed(u32),
    /// Some party says that the engine is another by now.
    Outdated(u32),
    AskedAgain(u32, Nonce),
}

/// How a query is asked again.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Nonce {
    /// It costs nothing more, but the parties refuse it if there is a new snapshot.
    Same,
    Fresh,
}

impl Switches {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Before an offer of all three parties is confirmed. So no one party can have a query charged twice.
    pub fn confirm(&self, engine: u32) -> Result<(), Failure> {
        if matches!(*self.state(), State::AskedAgain(earlier, _) if earlier == engine) {
            return Err(Failure::Unavailable(
                "a party has dropped the query for a switch that did not happen".into(),
            ));
        }
        *self.state() = State::Confirmed(engine);
        Ok(())
    }

    /// A party has refused the query because of a switch.
    pub fn note(&self) {
        let mut state = self.state();
        if let State::Confirmed(engine) = *state {
            *state = State::Outdated(engine);
        }
    }

    /// After a failure: the next try, if a switch was its cause.
    pub async fn next_try(&self) -> Option<Nonce> {
        let (engine, nonce) = match *self.state() {
            State::Outdated(engine) => (engine, Nonce::Same),
            State::AskedAgain(engine, Nonce::Same) => (engine, Nonce::Fresh),
            _ => return None,
        };
        *self.state() = State::AskedAgain(engine, nonce);
        tokio::time::sleep(PAUSE).await;
        Some(nonce)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_query_is_confirmed_again_only_on_another_engine() {
        let switches = Switches::default();
        let when_told = async || (switches.note(), switches.next_try().await).1;
        assert_eq!(when_told().await, None);
        switches.confirm(1).unwrap();
        assert_eq!([switches.next_try().await, when_told().await], [None, Some(Nonce::Same)]);
        switches.confirm(2).unwrap();
        for nonce in [Some(Nonce::Same), Some(Nonce::Fresh), None] {
            assert!(when_told().await == nonce && switches.confirm(2).is_err());
        }
    }
}
