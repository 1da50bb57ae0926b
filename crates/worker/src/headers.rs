//! The headers of stored objects, which are read once and then kept.
//!
//! Every task that shuffles needs the salts of all its job's datasets. Some S3 servers move megabytes for the smallest
//! read, so asking the store each time took more of a link than the gates did. See journal/bugs/B6160.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::OnceCell;
use trefoil_store::{Folder, Header, ObjectId, Shares, StoreError};

/// All are forgotten when they would take more.
const MAX_BYTES: usize = 32 << 20;
/// What a kept header costs beside its bytes.
const ENTRY_BYTES: usize = 256;

/// An object's name covers its header, so none is ever stale.
#[derive(Default)]
pub struct Headers(Mutex<Kept>);

#[derive(Default)]
struct Kept {
    bytes: usize,
    headers: HashMap<ObjectId, Arc<OnceCell<Header>>>,
}

impl Headers {
    /// Callers that come while it is being read wait for that read.
    pub async fn get(&self, shares: &Shares, id: ObjectId) -> Result<Header, StoreError> {
        // A header can hold a whole share. Nothing of a batch stays in a worker's memory, where no erasure would find it.
        if id.folder.is_raw() {
            return shares.header(&id).await;
        }
        self.cell(id).get_or_try_init(|| shares.header(&id)).await.cloned()
    }

    fn cell(&self, id: ObjectId) -> Arc<OnceCell<Header>> {
        let mut kept = self.0.lock();
        if !kept.headers.contains_key(&id) {
            if kept.bytes + cost(&id) > MAX_BYTES {
                *kept = Kept::default();
            }
            kept.bytes += cost(&id);
        }
        kept.headers.entry(id).or_default().clone()
    }

    pub fn forget_all_but(&self, folders: &[Folder]) {
        let mut kept = self.0.lock();
        kept.headers.retain(|id, _| folders.contains(&id.folder));
        kept.bytes = kept.headers.keys().map(cost).sum();
    }
}

fn cost(id: &ObjectId) -> usize {
    id.size.header_bytes() + ENTRY_BYTES
}

#[cfg(test)]
mod tests {
    use trefoil_bits::Plane;
    use trefoil_store::{Digest, Object};

    use super::*;

    #[tokio::test]
    async fn a_timeline_s_header_is_read_once_until_it_is_replaced_and_a_batch_s_each_time() {
        let store = tempfile::tempdir().unwrap();
        let (shares, headers) = (Shares::open(store.path().to_str().unwrap()).unwrap(), Headers::default());
        let object = Object::from_planes(0, &[2; 32], &[Plane::zeros(1000)]);
        let timelines = Folder::Timelines { snapshot: 1, nonce: 0 };
        for (folder, is_kept) in [(timelines, true), (Folder::Upload(Digest::default()), false)] {
            let id = object.id_in(folder);
            assert!(headers.get(&shares, id).await.is_err());
            shares.put(folder, &object).await.unwrap();
            assert_eq!(headers.get(&shares, id).await.unwrap().salt(), [2; 32]);
            shares.retain(folder, &Default::default()).await.unwrap();
            headers.forget_all_but(&[folder]);
            assert_eq!(headers.get(&shares, id).await.is_ok(), is_kept);
            headers.forget_all_but(&[]);
            assert!(headers.get(&shares, id).await.is_err());
        }
    }
}
