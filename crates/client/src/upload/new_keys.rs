//! A unique key that a change of schema has added says nothing of the rows that were stored before it.
//!
//! To check those, the parties would have to open a fact about rows that no hospital has just sent. So the hospital is told
//! which of its batches they are, which follows from public schemas and sizes. `crates/ingest/README.md` has the reason.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use trefoil_store::upload::{Failure, Receipt};
use trefoil_wire::Profile;

use super::Hospital;

const MAX_BATCHES_NAMED: usize = 10;

/// A warning of the unique keys in force that rows of these `live` batches may share, if there are any.
pub async fn unchecked_keys(profile: &Profile, live: &[&Receipt]) -> Result<Option<String>, Failure> {
    let schemas = Hospital::new(profile)?.schemas;
    let (newest, mut earlier) = (schemas.newest().await?.1, BTreeMap::new());
    let mut unchecked = BTreeMap::<String, Vec<String>>::new();
    for receipt in live.iter().filter(|it| it.schema != newest.id) {
        let own = match earlier.entry(receipt.schema) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => new.insert(schemas.record(receipt.schema).await?.version.schema),
        };
        for (old, _) in own.tables.iter().zip(&receipt.table_rows).filter(|(_, rows)| **rows > 0) {
            let Some(table) = newest.version.schema.table(&old.name) else { continue };
            for key in table.unique_keys.iter().filter(|key| key.can_repeat_in(table, old)) {
                let key = format!("{} of {}", key.describe(table), table.name);
                unchecked.entry(key).or_default().push(format!("{:?}", receipt.name.name));
            }
        }
    }
    let line = |(key, names): (&String, &Vec<String>)| {
        let (named, more) = names.split_at(names.len().min(MAX_BATCHES_NAMED));
        let more = if more.is_empty() { String::new() } else { format!(" and {} more", more.len()) };
        format!("The {key} is newer than {}{more}.\n", named.join(", "))
    };
    Ok((!unchecked.is_empty()).then(|| {
        String::from_iter(unchecked.iter().map(line))
            + "Those batches were not checked for it, and rows that share a key count twice. \
               `trefoil upload --refresh` replaces them by one export that is checked."
    }))
}
