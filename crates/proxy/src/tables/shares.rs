//! Deletes the shares of stored tables, once it is known how their transaction has ended.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};

use parking_lot::Mutex;
use trefoil_client::retention::RetentionClient;
use trefoil_wire::Profile;

use crate::views::{self, View};

/// The stored tables that a session has made, changed or dropped.
#[derive(Default)]
pub struct Shares {
    /// The parties know a table by its name and snapshot. Each has the hashes of the definitions that may be stored.
    in_doubt: Mutex<BTreeMap<(String, u64), BTreeSet<u64>>>,
    hasher: RandomState,
}

impl Shares {
    pub fn doubt(&self, table: &View) {
        if let Some(snapshot) = table.storing().and(table.snapshot()) {
            let definition = self.hasher.hash_one(&table.definition);
            self.in_doubt.lock().entry((table.name.clone(), snapshot)).or_default().insert(definition);
        }
    }

    /// Deletes those that are not among the `views`. Shares are a cache: any that stay expire, and any that go can be made again.
    pub async fn settle(&self, profile: &Profile, views: &[View]) {
        let in_doubt = std::mem::take(&mut *self.in_doubt.lock());
        for ((name, snapshot), definitions) in in_doubt {
            let now = views::named(views, &name).filter(|view| view.snapshot() == Some(snapshot));
            if !now.is_some_and(|view| definitions.contains(&self.hasher.hash_one(&view.definition)))
                && let Ok(parties) = RetentionClient::new(profile)
            {
                _ = parties.drop_table(&name, snapshot).await;
            }
        }
    }
}
