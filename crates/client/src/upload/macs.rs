//! The MACs by which a hospital knows rows that it has sent before. The parties keep them, in [`Batch::table_macs`].
//!
//! Each covers the batch's nonce, so the parties cannot tell that two batches, or two tries under one name, have rows in
//! common. Their number follows from the schema alone. First comes one for each table, empty or not. Then come short ones
//! for the [portions](Portion), and a second for each correction that has its own keys. They are filled up
//! with others that look the same.
//! The short ones are there twice, if there is room: under the profile's key, and under a *key of the batch*. Three copies of
//! that follow, each hidden by the secrets of two parties. So the hospital's other profiles can compare too, and no party can.
//! The last covers no nonce. It is that of the whole [command], and shows only that a try repeats an earlier one.
//!
//! [`Batch::table_macs`]: trefoil_store::Batch::table_macs

use serde::Serialize;
use trefoil_ingest::TableTally;
use trefoil_store::upload::SPARE_MACS;
use trefoil_store::{Batch, Digest, encode};
use trefoil_wire::{PARTIES, PrivateKey};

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

    /// Under the key of the batch.
    fn of_any_profile(&self) -> Self {
        Self { key: self.of(&"key of the batch").0, ..*self }
    }

    /// Puts the key of a `batch` that this profile has made among its MACs, with each party's secret for its nonce.
    pub fn hide_key(key: &PrivateKey, batch: &mut Batch, secrets: [Digest; PARTIES]) {
        let own = Self::new(key, batch.nonce).of_any_profile().key;
        let copies = batch.table_macs.iter_mut().rev().skip(1).zip(pairs(secrets));
        copies.for_each(|(copy, pair)| *copy = masked(own, pair));
    }

    /// The MACs of another profile's batch, once for each pair of parties. One pair is honest.
    pub fn uncover(
        nonce: Digest,
        stored: &[Digest],
        secrets: [Digest; PARTIES],
    ) -> impl Iterator<Item = Self> {
        let copies = stored.iter().rev().skip(1).zip(pairs(secrets));
        copies.map(move |(copy, pair)| Self { key: masked(copy.0, pair).0, nonce })
    }

    /// All that go with a batch. Its key is [hidden](Self::hide_key) among them later.
    pub fn of_batch(&self, input: &Input, tallies: &[TableTally], portions: &[Portion]) -> Vec<Digest> {
        let tables = || input.schema.tables.iter().map(|it| &it.name).zip(tallies);
        let command = command(&input.profile.key, input, portions);
        // Another profile could guess at the few patients of a list, which is never stale.
        let rows =
            Vec::from_iter(portions.iter().filter(|it| !matches!(it.action, Action::Withdraw)).cloned());
        let is_corrected = |name: &String| {
            let mut tables = input.corrected_tables();
            tables.any(|table| table.name == *name || table.deletions_name() == *name)
        };
        let any = self.of_any_profile();
        let corrected =
            tables().filter(|(name, _)| is_corrected(name)).map(|(name, it)| any.of_table(name, it));
        // The first filler shows whose MACs these are. It follows those of any profile, to show that all have had room.
        let shorts = [short(self.filler(0))].into_iter().chain(self.of_portions(input, portions));
        let shorts =
            shorts.chain(any.of_portions(input, &rows)).chain(corrected.chain([any.filler(0)]).map(short));
        let mut bytes = shorts.flatten().chain((1_u64..).flat_map(|number| self.filler(number).0));
        let packed = std::iter::repeat_with(|| {
            Digest(std::array::from_fn(|_| bytes.next().expect("they are endless")))
        });
        let whole = tables().map(|(name, tally)| self.of_table(name, tally));
        whole.chain(packed.take(tallies.len() + SPARE_MACS - 1)).chain([command]).collect()
    }

    fn of_portions(&self, input: &Input, portions: &[Portion]) -> Vec<Short> {
        let mut seen = std::collections::BTreeSet::new();
        let whole = portions.iter().filter(|it| it.has_own_keys && !matches!(it.action, Action::Insert(_)));
        let whole = whole.map(|it| self.of_whole_correction(input, it));
        portions.iter().map(|it| self.of_portion(it)).chain(whole).filter(|&mac| seen.insert(mac)).collect()
    }

    /// Whether the `stored` MACs were made with this key.
    pub fn have_made(&self, stored: &[Digest]) -> bool {
        contains(stored, short(self.filler(0)))
    }

    /// Whether these are all the rows of a table, or all the entries of a list, in the batch that has the `stored` MACs.
    pub fn have_table(&self, stored: &[Digest], table: &str, tally: &TableTally) -> bool {
        contains(stored, short(self.of_table(table, tally)))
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
        short(self.of(&(self.of_portion(portion), key, "whole correction")))
    }

    fn filler(&self, number: u64) -> Digest {
        self.of(&("", number))
    }

    fn of_table(&self, table: &str, tally: &TableTally) -> Digest {
        self.of(&(table, tally.rows, tally.checksum))
    }

    fn of_portion(&self, Portion { destination, tally, .. }: &Portion) -> Short {
        short(self.of(&(destination, tally.rows, tally.values, "portion")))
    }

    fn of(&self, message: &impl Serialize) -> Digest {
        Digest(blake3::keyed_hash(&self.key, &encode(&(self.nonce, message))).into())
    }
}

fn contains(stored: &[Digest], mac: Short) -> bool {
    stored.iter().any(|it| it.0.as_chunks().0.contains(&mac))
}

fn short(mac: Digest) -> Short {
    mac.0.as_chunks().0[0]
}

fn pairs(secrets: [Digest; PARTIES]) -> impl Iterator<Item = [Digest; 2]> {
    (0..PARTIES).map(move |party| [secrets[party], secrets[(party + 1) % PARTIES]])
}

/// Its own inverse.
fn masked(key: [u8; 32], pair: [Digest; 2]) -> Digest {
    let mask = Digest::of("trefoil mask of a batch's key", &pair);
    Digest(std::array::from_fn(|at| key[at] ^ mask.0[at]))
}
