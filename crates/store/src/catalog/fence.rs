//! What keeps a coordinator from writing once it has been replaced, or once its catalog has gone back in time.
//!
//! One cell holds a revision, which every write expects and replaces. So it stands for all that has been written, the
//! head of the snapshot log included, and a catalog that has lost any write has lost the revision too.

use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, watch};

use super::{Catalog, Cell};
use crate::{StoreError, decode, encode};

pub(super) const KEY: &str = "election/revision";

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Revision {
    /// Random, and the same for all writes of one term.
    writer: [u8; 16],
    /// Counts the writes of all terms.
    count: u64,
    /// Tells apart two writes that were each given this count.
    nonce: [u8; 8],
}

impl Revision {
    /// The first revision of a new term, in a catalog that has `cell`.
    pub(super) fn of_new_term(cell: Option<&[u8]>) -> Self {
        let last: Self = cell.and_then(decode).unwrap_or_default();
        Self { writer: rand::random(), ..last }.next()
    }

    fn next(self) -> Self {
        Self { count: self.count + 1, nonce: rand::random(), ..self }
    }

    /// The revision in `cell`, if it is this one or that of a later write by the same writer.
    fn check(self, cell: Option<&[u8]>) -> Result<Self, StoreError> {
        match cell.and_then(decode::<Self>) {
            Some(found) if found == self => Ok(found),
            Some(found) if found.count > self.count && found.writer == self.writer => Ok(found),
            Some(found) if found.count > self.count => Err(StoreError::Fenced),
            _ => Err(StoreError::WentBack),
        }
    }
}

/// One term's view of the revision.
pub(super) struct Fence {
    /// The last revision that is known to have been written.
    known: watch::Sender<Revision>,
    one_write_at_a_time: Mutex<()>,
}

impl Fence {
    pub(super) fn new(revision: Revision) -> Self {
        Self { known: watch::Sender::new(revision), one_write_at_a_time: Mutex::new(()) }
    }

    pub(super) async fn confirm(&self, catalog: &dyn Catalog) -> Result<(), StoreError> {
        let known = *self.known.borrow();
        known.check(catalog.get(KEY).await?.as_deref()).map(drop)
    }

    pub(super) async fn write(&self, catalog: &dyn Catalog, writes: &[Cell<'_>]) -> Result<(), StoreError> {
        let _turn = self.one_write_at_a_time.lock().await;
        loop {
            let known = *self.known.borrow();
            let next = known.next();
            let (expected, written) = (encode(&known), encode(&next));
            let writes = [writes, &[(KEY, Some(&written[..]))]].concat();
            if catalog.swap(&[(KEY, Some(&expected))], &writes).await? {
                self.known.send_replace(next);
                return Ok(());
            }
            // A write of ours may have been made although its reply was lost, or its caller had gone.
            self.known.send_replace(known.check(catalog.get(KEY).await?.as_deref())?);
        }
    }
}
