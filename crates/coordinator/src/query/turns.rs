//! Who may compile now. It bounds the threads and the memory of planning.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const MAX_AT_ONCE: usize = 16;

/// One researcher gets at most half of the turns, so that their most expensive texts keep nobody else waiting.
pub struct Turns {
    all: Arc<Semaphore>,
    each: usize,
    by_researcher: Mutex<HashMap<String, Arc<Semaphore>>>,
}

impl Turns {
    pub fn new(cores: usize) -> Self {
        let each = cores.clamp(1, MAX_AT_ONCE / 2);
        Self { all: Arc::new(Semaphore::new(2 * each)), each, by_researcher: Mutex::default() }
    }

    /// Waits for a turn, which lasts until the result is dropped.
    pub async fn take(&self, researcher: &str) -> [OwnedSemaphorePermit; 2] {
        let new = || Arc::new(Semaphore::new(self.each));
        let own = self.by_researcher.lock().entry(researcher.into()).or_insert_with(new).clone();
        [own.acquire_owned().await, self.all.clone().acquire_owned().await]
            .map(|turn| turn.expect("it is never closed"))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn one_researcher_cannot_take_every_turn() {
        let turns = Turns::new(2);
        let taken: Vec<_> = std::iter::from_fn(|| turns.take("eve").now_or_never()).collect();
        assert_eq!(taken.len(), 2);
        assert!(turns.take("ada").now_or_never().is_some());
    }
}
