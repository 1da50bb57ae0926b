//! The records of all kinds that a coordinator has open, so that none is left out when its store is checked.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use object_store::path::Path;
use parking_lot::Mutex;

use super::{Kind, Merge, folder_of};
use crate::{Depth, StoreError};

/// Every [`Mirrored`](super::Mirrored) that was opened in one term, and is still held.
#[derive(Default)]
pub struct Mirrors(Mutex<Vec<Weak<dyn Mirror>>>);

impl Mirrors {
    pub(super) fn add(&self, kind: &Arc<Kind<impl Merge>>) {
        self.0.lock().push(Arc::downgrade(kind) as _);
    }

    /// Lists the store afresh, for a record that has no file there.
    pub async fn lack_a_file(&self) -> Result<bool, StoreError> {
        let kinds = self.held();
        Ok(try_join_all(kinds.iter().map(|kind| kind.find_losses(Depth::Names))).await?.contains(&true))
    }

    /// Writes each record again that the store has lost.
    pub async fn repair(&self, depth: Depth) -> Result<(), StoreError> {
        for kind in self.held() {
            if kind.find_losses(depth).await? {
                kind.write_again().await?;
            }
        }
        Ok(())
    }

    fn held(&self) -> Vec<Arc<dyn Mirror>> {
        self.0.lock().iter().filter_map(Weak::upgrade).collect()
    }
}

trait Mirror: Send + Sync {
    /// Notes the records that the store lacks, and returns whether there are any.
    fn find_losses(&self, depth: Depth) -> BoxFuture<'_, Result<bool, StoreError>>;

    fn write_again(&self) -> BoxFuture<'_, Result<(), StoreError>>;
}

impl<T: Merge> Mirror for Kind<T> {
    fn find_losses(&self, depth: Depth) -> BoxFuture<'_, Result<bool, StoreError>> {
        let find = async move {
            let mut gone: BTreeSet<Path> =
                self.places.lock().await.values().flat_map(|it| it.needed.clone()).collect();
            if !gone.is_empty() {
                for file in self.files(depth).await? {
                    gone.remove(&file);
                }
            }
            // A file that a write has replaced meanwhile is no longer needed.
            let mut places = self.places.lock().await;
            for places in places.values_mut().filter(|it| it.needed.iter().any(|file| gone.contains(file))) {
                places.note_loss();
            }
            Ok(places.iter().any(|(name, it)| it.needed.is_empty() && self.values.lock().contains_key(name)))
        };
        find.boxed()
    }

    fn write_again(&self) -> BoxFuture<'_, Result<(), StoreError>> {
        self.write_where_lacking().boxed()
    }
}

impl<T> Kind<T> {
    async fn files(&self, depth: Depth) -> Result<Vec<Path>, StoreError> {
        let folder = folder_of(self.prefix);
        match depth {
            Depth::Names => self.bucket.files_in(&folder).await,
            Depth::Contents => {
                Ok(self.bucket.get_all_checked(&folder).await?.into_iter().map(|(file, _)| file).collect())
            }
        }
    }
}
