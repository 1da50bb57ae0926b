//! The MACs by which a hospital knows rows that it has sent before. The parties keep them, in [`Batch::table_macs`].
//!
//! Each covers the batch's nonce, so the parties cannot tell that two batches, or two tries under one name, have rows in
//! common. Their number follows from the schema alone. First comes one for each table, empty or not. Then come short ones
//! for the [portions](Portion), and a second for each correction that has its own keys. They are filled up
//! with others that look the same.
//! The last covers no nonce. It is that of the whole [command], and shows only that a try repeats an earlier one.
//!
//! [`Batch::table_macs`]: trefoil_store::Batch::table_macs

use serde::Serialize;
use trefoil_ingest::TableTally;
use trefoil_store::upload::SPARE_MACS;
use trefoil_store::{Digest, encode};
use trefoil_wire::PrivateKey;

use super::sharing::Input;
use crate::files::{Action, Portion};

type Short = [u8; 8];

/// The same for every try at one name with the same rows and actions, whatever the schema is by then.
pub(super) fn command(key: &PrivateKey, input: &Input, portions: &[Portion]) -> Digest {
    let mut sums = std::collections::BTreeMap::new();
    for Portion { action, destination, tally, .. } in portions {
        sums.entry((destination, matches!(action, Action::Update(_)))).or_insert((tally.rows, tally.values));
    }
    let message = encode(&(&input.name, &input.export.replaces, sums));
    Digest(blake3::keyed_hash(&key.secret("trefoil command"), &message).into())
}

/// The MACs of a batch, as one of its hospital's keys makes them.
#[derive(Clone, Copy)]
pub(super) struct Macs {
    key: [u8; 32],
    nonce: Digest,
}

impl Macs {
    pub fn new(key: &PrivateKey, nonce: Digest) -> Self {
        Self { key: key.secret("trefoil table content"), nonce }
    }

    /// All that go with a batch.
    pub fn of_batch(&self, input: &Input, tallies: &[TableTally], portions: &[Portion]) -> Vec<Digest> {
        let tables =
            input.schema.tables.iter().zip(tallies).map(|(it, tally)| self.of_table(&it.name, tally));
        let command = command(&input.profile.key, input, portions);
        let mut seen = std::collections::BTreeSet::new();
        let whole = portions.iter().filter(|it| it.has_own_keys && !matches!(it.action, Action::Insert(_)));
        let whole = whole.map(|it| self.of_whole_correction(input, it));
        let portions =
            portions.iter().map(|it| self.of_portion(it)).chain(whole).filter(|&mac| seen.insert(mac));
        // The first filler always has a place, since it shows whose MACs these are.
        let portions = [self.filler(0).0.as_chunks().0[0]].into_iter().chain(portions);
        let mut bytes = portions.flatten().chain((1_u64..).flat_map(|number| self.filler(number).0));
        let packed = std::iter::repeat_with(|| {
            Digest(std::array::from_fn(|_| bytes.next().expect("they are endless")))
        });
        tables.chain(packed.take(tallies.len() + SPARE_MACS - 1)).chain([command]).collect()
    }

    /// Whether the `stored` MACs were made with this key.
    pub fn have_made(&self, stored: &[Digest]) -> bool {
        contains(stored, self.filler(0).0.as_chunks().0[0])
    }

    /// Whether these are all the rows of a table, or all the entries of a list, in the batch that has the `stored` MACs.
    pub fn have_table(&self, stored: &[Digest], table: &str, tally: &TableTally) -> bool {
        stored.contains(&self.of_table(table, tally))
    }

    /// Whether that batch has this portion too. Those of earlier releases have MACs only of whole tables.
    pub fn have_portion(&self, stored: &[Digest], portion: &Portion) -> bool {
        let (mac, table) = (self.of_portion(portion), portion.action.table());
        contains(stored, mac)
            || self.have_table(stored, &portion.destination, &portion.tally)
                // Beside rows, a list's entries may be those of an update.
                && (!matches!(portion.action, Action::Delete(_)) || self.have_table(stored, table, &TableTally::default()))
    }

    /// Whether that batch has this correction too, by the same key, and nothing else in it names one of its keys.
    pub fn have_whole_correction(&self, stored: &[Digest], input: &Input, portion: &Portion) -> bool {
        contains(stored, self.of_whole_correction(input, portion))
    }

    fn of_whole_correction(&self, input: &Input, portion: &Portion) -> Short {
        let table = input.schema.table(portion.action.table());
        let key = table.map(|it| {
            std::collections::BTreeSet::from_iter(it.row_key.iter().map(|&at| &it.columns[at].name))
        });
        self.of(&(self.of_portion(portion), key, "whole correction")).0.as_chunks().0[0]
    }

    fn filler(&self, number: u64) -> Digest {
        self.of(&("", number))
    }

    fn of_table(&self, table: &str, tally: &TableTally) -> Digest {
        self.of(&(table, tally.rows, tally.checksum))
    }

    fn of_portion(&self, Portion { destination, tally, .. }: &Portion) -> Short {
        self.of(&(destination, tally.rows, tally.values, "portion")).0.as_chunks().0[0]
    }

    fn of(&self, message: &impl Serialize) -> Digest {
        Digest(blake3::keyed_hash(&self.key, &encode(&(self.nonce, message))).into())
    }
}

fn contains(stored: &[Digest], mac: Short) -> bool {
    stored.iter().any(|it| it.0.as_chunks().0.contains(&mac))
}
