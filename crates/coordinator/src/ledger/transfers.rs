//! The memory that all hospitals' objects take together, between their first part and the store.
//!
//! An upload is told which objects to send only once there is room for those that it has under way at a time. Until then
//! it hears that it must ask again, so it waits without a limit, and holds nothing that another waits for.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use trefoil_store::ObjectId;
use trefoil_store::upload::{OBJECTS_IN_FLIGHT, PART_BYTES};

/// For all hospitals, and for one. An upload that needs more takes all of it.
const MAX_BYTES: usize = 2 << 30;
const MAX_BYTES_EACH: usize = MAX_BYTES / 4;
/// An upload that takes less never waits, so that no first load holds up a night or an opt-out list.
const NEGLIGIBLE_BYTES: usize = 4 << 20;

pub(super) struct Transfers {
    all: Arc<Semaphore>,
    by_hospital: Mutex<HashMap<u32, Arc<Semaphore>>>,
}

/// It lasts until it is dropped.
#[derive(Default)]
pub(super) struct TransferRoom(Vec<OwnedSemaphorePermit>);

impl Default for Transfers {
    fn default() -> Self {
        Self { all: Semaphore::new(MAX_BYTES).into(), by_hospital: Mutex::default() }
    }
}

impl Transfers {
    /// Waits until a hospital may send these `objects`.
    pub(super) async fn room_for(&self, hospital: u32, objects: &[ObjectId]) -> TransferRoom {
        let largest = objects.iter().map(|id| id.size.object_bytes()).max().unwrap_or(0);
        // A part is in memory as a frame and as a request, before it is added to its object.
        let bytes = OBJECTS_IN_FLIGHT * (largest + 2 * largest.min(PART_BYTES));
        if bytes <= NEGLIGIBLE_BYTES {
            return TransferRoom::default();
        }
        let new = || Semaphore::new(MAX_BYTES_EACH).into();
        let own = self.by_hospital.lock().entry(hospital).or_insert_with(new).clone();
        let mut permits = Vec::new();
        for (room, most) in [(own, MAX_BYTES_EACH), (self.all.clone(), MAX_BYTES)] {
            permits.push(room.acquire_many_owned(bytes.min(most) as u32).await.expect("it is never closed"));
        }
        TransferRoom(permits)
    }

    /// Whether another upload of this hospital, or of any, waits or would have to.
    pub(super) fn is_full_for(&self, hospital: u32) -> bool {
        let own = self.by_hospital.lock().get(&hospital).cloned();
        own.iter().chain([&self.all]).any(|room| room.available_permits() == 0)
    }
}

impl TransferRoom {
    pub(super) fn is_negligible(&self) -> bool {
        self.0.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use trefoil_store::{ChunkSize, Digest, Folder};

    use super::*;

    #[test]
    fn large_uploads_share_the_room_and_small_ones_never_wait() {
        let transfers = Transfers::default();
        let begin = |hospital, rows| {
            let (folder, size) = (Folder::Upload(Digest::default()), ChunkSize { planes: 256, rows });
            let object = ObjectId { folder, share: 0, commitment: Digest::default(), size };
            transfers.room_for(hospital, &[object]).now_or_never()
        };
        let own = Vec::from_iter((0..100).map_while(|_| begin(1, 1 << 20)));
        let mut others = Vec::from_iter((2..=100).map_while(|hospital| begin(hospital, 1 << 20)));
        assert_eq!([own.len(), others.len()], [6, 19]);
        assert!(begin(1, 4096).is_some_and(|room| room.is_negligible()));
        others.pop();
        assert!(begin(1, 1 << 20).is_none() && begin(100, 1 << 20).is_some());
        drop((own, others));
        assert!(begin(1, 1 << 30).is_some(), "an upload of any size can be sent");
    }
}
