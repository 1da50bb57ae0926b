//! The log as it lies in memory, with an index of its batches.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_wire::{PrivateKey, PublicKey, Signature, SigningKey, SigningKeys};

use crate::{Batch, BatchKind, BatchName, Change, Dataset, Folder, Position, Refresh, Snapshot, encode};

const SIGNING_CONTEXT: &str = "trefoil snapshot signature";
const CO_SIGNERS_CONTEXT: &str = "trefoil snapshot signature, with these keys only";

/// The only keys beside which a signature counts, if it names any.
type CoSigners = Option<[PublicKey; 3]>;

impl Position {
    /// A party's signature on the snapshot at this place.
    pub fn sign(&self, key: &PrivateKey) -> Signature {
        key.sign(SIGNING_CONTEXT, &encode(self))
    }

    /// The same, by a party that knows `keys`. A key is retired at a number, which a log that has gone back uses again.
    /// There the signature names all three present keys, so that no retired one can complete the entry.
    pub(crate) fn sign_among(&self, key: &PrivateKey, keys: &[SigningKeys; 3]) -> Signature {
        if !self.is_before_a_retirement(keys) {
            return self.sign(key);
        }
        key.sign(CO_SIGNERS_CONTEXT, &encode(&(self, keys.each_ref().map(|keys| keys.0[0].key))))
    }

    fn is_before_a_retirement(&self, keys: &[SigningKeys; 3]) -> bool {
        keys.iter().flat_map(|keys| &keys.0).any(|key| key.last_snapshot >= Some(self.number))
    }

    /// The key of `party` that has made a signature, which may have been retired.
    fn signer_of(
        &self,
        party: usize,
        keys: &[SigningKeys; 3],
        signature: &Signature,
    ) -> Option<(SigningKey, CoSigners)> {
        if let Some(signer) = keys[party].signer_of(SIGNING_CONTEXT, &encode(self), signature) {
            return Some((signer, None));
        }
        let listed = |party: usize| keys[party].0.iter().map(|it| it.key);
        let mut triples =
            listed(0).flat_map(|a| listed(1).flat_map(move |b| listed(2).map(move |c| [a, b, c])));
        triples.find_map(|triple| {
            Some((
                keys[party].signer_of(CO_SIGNERS_CONTEXT, &encode(&(self, triple)), signature)?,
                Some(triple),
            ))
        })
    }
}

/// A complete entry: a snapshot that all three parties have signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// What was signed.
    pub snapshot: Arc<Snapshot>,
    /// By parties 0, 1 and 2.
    pub signatures: [Signature; 3],
}

/// Why an entry does not count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadSignature {
    /// No key of the party has made the signature.
    #[error("snapshot {number} lacks the signature of party {party}")]
    Unknown {
        /// The entry's.
        number: u64,
        /// Whose signature it should be.
        party: usize,
    },
    /// A key has made it that was retired at an earlier snapshot.
    #[error("snapshot {number} is signed with a key that party {party} had retired by then")]
    RetiredKey {
        /// The entry's.
        number: u64,
        /// Whose key it was.
        party: usize,
    },
}

impl Entry {
    /// Checks that each signature is by a key that its party had at this place in the log.
    pub fn check_signatures(&self, keys: &[SigningKeys; 3]) -> Result<(), BadSignature> {
        self.co_signers(keys).map(drop)
    }

    /// The same, and gives the keys that its signatures name, if an honest party has named them.
    fn co_signers(&self, keys: &[SigningKeys; 3]) -> Result<CoSigners, BadSignature> {
        let (position, mut signers) = (self.snapshot.position(), Vec::new());
        let number = position.number;
        for (party, signature) in self.signatures.iter().enumerate() {
            signers.push(
                position.signer_of(party, keys, signature).ok_or(BadSignature::Unknown { number, party })?,
            );
        }
        let named = || signers.iter().filter_map(|(_, named)| *named);
        for (party, (signer, _)) in signers.iter().enumerate() {
            if !signer.may_sign(number) || named().any(|named| named[party] != signer.key) {
                return Err(BadSignature::RetiredKey { number, party });
            }
        }
        // A corrupt party can sign an old entry again, with its own present key and with any that is retired.
        let present = signers.iter().filter(|(signer, _)| signer.last_snapshot.is_none());
        Ok(present.filter_map(|(_, named)| *named).nth(1))
    }

    /// Checks that it goes back to no key that is older than those which the signatures on its `parent` name.
    pub(crate) fn check_keys_after(
        &self,
        parent: &Self,
        keys: &[SigningKeys; 3],
    ) -> Result<(), BadSignature> {
        if !self.snapshot.position().is_before_a_retirement(keys) {
            return Ok(());
        }
        let (Some(named), mut keys) = (parent.co_signers(keys)?, keys.clone()) else { return Ok(()) };
        for (keys, named) in keys.iter_mut().zip(named) {
            let older = keys.0.iter_mut().skip_while(|it| it.key != named).skip(1);
            older.for_each(|it| it.last_snapshot = Some(0));
        }
        self.check_signatures(&keys)
    }

    /// Whether some party has signed it, with any key that it ever had.
    pub(crate) fn has_any_signature(&self, keys: &[SigningKeys; 3]) -> bool {
        let position = self.snapshot.position();
        (0..3).any(|party| position.signer_of(party, keys, &self.signatures[party]).is_some())
    }
}

/// What became of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fate {
    /// The first snapshot that has it.
    pub added: Position,
    /// The first snapshot that lacks it again, if its hospital has withdrawn it.
    pub withdrawn: Option<Position>,
}

impl Fate {
    /// The last snapshot that changed anything about the batch.
    pub fn latest(&self) -> Position {
        self.withdrawn.unwrap_or(self.added)
    }
}

/// An unbroken chain of complete entries, from number 1.
#[derive(Default)]
pub struct History {
    entries: Vec<(Position, Entry)>,
    /// See [`History::format`].
    format: u32,
    /// Each batch's fate, and where its newest sharing is listed.
    batches: BTreeMap<BatchName, (Fate, Place)>,
    /// See [`History::turn_of`].
    turns: BTreeMap<BatchName, usize>,
    /// The lists of patients that are neither withdrawn nor discarded, by hospital and turn.
    patient_lists: BTreeMap<(u32, usize), BatchName>,
    /// By hospital, the highest turn of any list of patients that it has had.
    last_lists: BTreeMap<u32, usize>,
    /// Where each batch that came with a refresh was first listed.
    refreshes: BTreeMap<BatchName, Place>,
    /// The numbers of the entries that [erase](Change::erases).
    erasing: Vec<u64>,
    /// The lists of patients that apply to later batches too, until they are withdrawn.
    standing: BTreeSet<BatchName>,
    /// For each entry that rematches, the first snapshot of any hospital that had a list of patients then.
    rematches: BTreeMap<u64, u64>,
    /// By hospital.
    first_snapshots: BTreeMap<u32, u64>,
    /// See [`History::last_change_by`].
    last_changes: BTreeMap<u32, Position>,
    /// See [`History::superseded_in`].
    superseded: BTreeMap<BatchName, u64>,
    /// See [`History::superseded_batches`].
    to_discard: BTreeSet<BatchName>,
    /// The superseded batches whose shares are gone, each with the number of the entry that says so.
    discarded: BTreeMap<BatchName, u64>,
    /// For each snapshot that has been revised, the number of its latest revision.
    revisions: BTreeMap<u64, u64>,
    /// Where the sharing in each folder is listed, and the number of the entry that withdrew or replaced it, if any.
    uploads: BTreeMap<Folder, (Place, Option<u64>)>,
    /// The folders that have such an end, in the order of the entries that ended them.
    ended: Vec<(u64, Folder)>,
    /// See [`History::unerased`]. Each has its own place, and the place and the turn of its first list.
    unerased: BTreeMap<BatchName, (Place, Place, usize)>,
}

/// A stored batch that has [lists to erase](History::lists_to_erase_from). While their rewrites rest, all batches may be such.
#[derive(Clone, Copy)]
pub struct Unerased<'a> {
    /// The batch, with its present shares.
    pub batch: &'a Batch,
    /// The number of the entry that lists those.
    pub listed_in: u64,
    /// The first of the lists.
    pub list: &'a Batch,
    /// The number of the entry that lists its present shares.
    pub list_listed_in: u64,
    /// Its [turn](History::turn_of).
    pub list_turn: usize,
}

/// The number of an entry, and an index into the batches that it adds.
type Place = (u64, usize);

impl History {
    /// The newest snapshot's place.
    pub fn head(&self) -> Position {
        self.entries.last().map_or_else(Position::default, |(position, _)| *position)
    }

    /// The highest stored format that any entry [states](Change::format).
    pub fn format(&self) -> u32 {
        self.format
    }

    /// The places of all snapshots, oldest first.
    pub fn positions(&self) -> impl Iterator<Item = Position> {
        self.entries.iter().map(|(position, _)| *position)
    }

    /// Whether this very position is part of the chain.
    pub fn contains(&self, position: Position) -> bool {
        self.position(position.number) == Some(position)
    }

    /// The place of the snapshot with this number.
    pub fn position(&self, number: u64) -> Option<Position> {
        match number.checked_sub(1) {
            None => Some(Position::default()),
            Some(index) => self.entries.get(index as usize).map(|(position, _)| *position),
        }
    }

    /// The snapshot with this number. Number 0 has no entry.
    pub fn snapshot(&self, number: u64) -> Option<&Arc<Snapshot>> {
        self.entries.get(number.checked_sub(1)? as usize).map(|(_, entry)| &entry.snapshot)
    }

    /// The entries after number `number`, oldest first.
    pub fn after(&self, number: u64) -> impl Iterator<Item = &Entry> {
        self.entries.iter().skip(number as usize).map(|(_, entry)| entry)
    }

    /// The batch of this name, whether or not it has been withdrawn since.
    pub fn batch(&self, name: &BatchName) -> Option<(&Batch, Fate)> {
        self.batches.get(name).map(|place| self.look_up(place))
    }

    /// Every batch that was ever added, by hospital and name.
    pub fn batches(&self) -> impl Iterator<Item = (&Batch, Fate)> {
        self.batches.values().map(|place| self.look_up(place))
    }

    /// Every batch that one hospital has ever added, by name.
    pub fn batches_of(&self, hospital: u32) -> impl Iterator<Item = (&Batch, Fate)> {
        let later = self.batches.range(BatchName { hospital, name: String::new() }..);
        later.take_while(move |(name, _)| name.hospital == hospital).map(|(_, place)| self.look_up(place))
    }

    /// The batches in the newest snapshot.
    pub fn live_batches(&self) -> impl Iterator<Item = &Batch> {
        self.stored_batches().filter(|batch| !self.superseded.contains_key(&batch.name))
    }

    /// Whether the newest snapshot has the batch of this name.
    pub fn is_live(&self, name: &BatchName) -> bool {
        self.is_stored(name) && !self.superseded.contains_key(name)
    }

    /// Those of one hospital.
    pub fn live_batches_of(&self, hospital: u32) -> impl Iterator<Item = &Batch> {
        self.batches_of(hospital).map(|(batch, _)| batch).filter(|batch| self.is_live(&batch.name))
    }

    /// The superseded batches that are still stored, each with the number of its refresh.
    pub fn superseded_batches(&self) -> impl Iterator<Item = (&Batch, u64)> {
        self.to_discard.iter().filter_map(|name| Some((self.batch(name)?.0, self.superseded_in(name)?)))
    }

    /// The hospitals that have ever added a batch.
    pub fn hospitals(&self) -> impl Iterator<Item = u32> {
        self.first_snapshots.keys().copied()
    }

    /// The batches whose shares the parties hold: the live ones, and the superseded ones until they are discarded.
    pub fn stored_batches(&self) -> impl Iterator<Item = &Batch> {
        self.batches().map(|(batch, _)| batch).filter(|batch| self.is_stored(&batch.name))
    }

    /// Whether the batch of this name is among those.
    pub fn is_stored(&self, name: &BatchName) -> bool {
        self.batches.get(name).is_some_and(|(fate, _)| fate.withdrawn.is_none())
            && !self.discarded.contains_key(name)
    }

    /// The number of the entry whose refresh has taken this batch out. The snapshots before that one keep it.
    pub fn superseded_in(&self, name: &BatchName) -> Option<u64> {
        self.superseded.get(name).copied()
    }

    /// The batches that this refresh would take out: all that its hospital has, but for the lists that stay in force.
    pub fn superseded_by<'a>(
        &'a self,
        hospital: u32,
        refresh: &'a Refresh,
    ) -> impl Iterator<Item = &'a BatchName> {
        let own = self.batches_of(hospital).map(|(batch, _)| &batch.name);
        own.filter(|name| self.is_live(name) && (!self.stands(name) || refresh.ends.contains(&name.name)))
    }

    /// The batches of the newest snapshot that a snapshot with this `change` would lack.
    pub fn taken_out_by(&self, change: &Change) -> BTreeSet<BatchName> {
        let superseded =
            self.refreshes_in(change).flat_map(|(hospital, it)| self.superseded_by(hospital, it));
        change.withdrawn.iter().filter(|name| self.is_live(name)).chain(superseded).cloned().collect()
    }

    /// The refreshes that are new in the next `change`, with their hospitals. A new sharing of one is none.
    fn refreshes_in<'a>(&'a self, change: &'a Change) -> impl Iterator<Item = (u32, &'a Refresh)> {
        let new =
            change.added.iter().filter(|it| it.kind == BatchKind::Rows && self.batch(&it.name).is_none());
        new.filter_map(|batch| Some((batch.name.hospital, batch.refresh.as_ref()?)))
    }

    /// The refresh with which this batch was added.
    pub fn refresh_of(&self, name: &BatchName) -> Option<&Refresh> {
        self.batch_at(*self.refreshes.get(name)?).refresh.as_ref()
    }

    /// The last entry that has added or withdrawn a batch of this hospital, or the default. A new sharing is no change.
    pub fn last_change_by(&self, hospital: u32) -> Position {
        self.last_changes.get(&hospital).copied().unwrap_or_default()
    }

    /// Whether the snapshot with this number, which is no revision, was made with a batch that was not withdrawn before it.
    pub fn was_in(&self, name: &BatchName, number: u64) -> bool {
        self.was_added_by(name, number) && self.superseded_in(name).is_none_or(|end| number < end)
    }

    /// Orders a hospital's batches: as they were added, but one that replaces another has that one's turn. A batch that
    /// the log lacks is taken to have this `place` among those that the next entry adds.
    pub fn turn_of(&self, batch: &Batch, place: usize) -> usize {
        let known = self.turns.get(&batch.name).or_else(|| self.turns.get(&batch.replaced()?));
        known.copied().unwrap_or(self.turns.len() + place)
    }

    /// A batch whose withdrawal has erased the snapshot with this number.
    pub fn withdrawn_from(&self, number: u64) -> Option<&BatchName> {
        self.erasing_after(number).find_map(|snapshot| self.withdrawn_by(&snapshot.change, number))
    }

    /// The entries after number `number` that [erase](Change::erases), oldest first.
    pub fn erasing_after(&self, number: u64) -> impl DoubleEndedIterator<Item = &Snapshot> {
        let later = &self.erasing[self.erasing.partition_point(|&erasing| erasing <= number)..];
        later.iter().map(|&number| &*self.entries[number as usize - 1].1.snapshot)
    }

    /// A list of patients is withdrawn only once no batch has them, so no snapshot needs it any more.
    fn withdrawn_by<'a>(&self, change: &'a Change, number: u64) -> Option<&'a BatchName> {
        let is_list = |name| self.batch(name).is_some_and(|(it, _)| it.kind == BatchKind::Patients);
        let mut withdrawn =
            change.withdrawn.iter().filter(|name| !(change.has_standing_lists() && is_list(name)));
        withdrawn.find(|name| self.was_in(name, self.last_rows_for(change, number)))
    }

    /// The last entry whose rows this `change` takes the snapshot `number` to have. What an earlier format has erased is gone.
    fn last_rows_for(&self, change: &Change, number: u64) -> u64 {
        if change.has_standing_lists() { self.origin_of(number) } else { number }
    }

    /// The first entry that has withdrawn a batch of the snapshot with this number, or patients who may be in it. From
    /// then on no query begins on that snapshot, and what it [reads](Snapshot::readable) is erased.
    pub fn erasure_of(&self, number: u64) -> Option<&Snapshot> {
        self.erasing_after(number).find(|Snapshot { change, parent, .. }| {
            let may_reach = |it: &Batch| {
                it.kind == BatchKind::Patients
                    && !self.was_added_by(&it.name, number)
                    && self.first_snapshot_of(it.name.hospital) <= self.last_rows_for(change, number)
            };
            self.withdrawn_by(change, number).is_some()
                || change.added.iter().any(may_reach)
                || self
                    .rematches
                    .get(&(parent.number + 1))
                    .is_some_and(|&first| first <= self.origin_of(number))
        })
    }

    /// The number of the last entry that [rematches](Change::rematches), or 0.
    pub fn last_rematch(&self) -> u64 {
        self.rematches.last_key_value().map_or(0, |(&number, _)| number)
    }

    fn was_added_by(&self, name: &BatchName, number: u64) -> bool {
        self.batches.get(name).is_some_and(|(fate, _)| fate.added.number <= number)
    }

    /// The number of the first snapshot with a batch of this hospital. It is past all if there is none.
    pub fn first_snapshot_of(&self, hospital: u32) -> u64 {
        self.first_snapshots.get(&hospital).copied().unwrap_or(u64::MAX)
    }

    /// Whether this is a list of patients that applies to its hospital's later batches too, up to any refresh that ends it.
    pub fn stands(&self, list: &BatchName) -> bool {
        self.standing.contains(list)
    }

    /// Whether the batch has its turn before some list of patients that its hospital has had.
    pub fn precedes_a_list(&self, batch: &Batch) -> bool {
        self.last_lists.get(&batch.name.hospital).is_some_and(|&last| self.turn_of(batch, 0) < last)
    }

    /// The lists of patients that apply to whatever this hospital sends next.
    pub fn standing_lists(&self, hospital: u32) -> impl Iterator<Item = &BatchName> {
        let lists = self.patient_lists.range((hospital, 0)..(hospital, usize::MAX));
        lists.map(|(_, name)| name).filter(|name| self.stands(name) && self.is_live(name))
    }

    /// The lists of patients that apply to this batch of the log, and whose patients its shares may still have.
    pub fn lists_to_erase_from(&self, batch: &Batch) -> impl Iterator<Item = &Batch> + use<'_> {
        let first = match batch.kind {
            BatchKind::Rows if batch.manifest.rows() > 0 => 0,
            BatchKind::Rewritten { .. } if self.last_change_of(&batch.name) < self.last_rematch() => 0,
            BatchKind::Rewritten { through, .. } => through.saturating_add(1),
            BatchKind::Rows | BatchKind::Patients => usize::MAX,
        };
        let (hospital, own_turn) = (batch.name.hospital, self.turn_of(batch, 0));
        let added = self.batches.get(&batch.name).map_or(u64::MAX, |(fate, _)| fate.added.number);
        self.patient_lists
            .range((hospital, first)..(hospital, usize::MAX))
            .filter(move |((_, turn), name)| *turn > own_turn || self.stands(name))
            .filter(move |(_, name)| self.superseded_in(name).is_none_or(|end| added < end))
            .filter_map(|(_, name)| Some(self.batch(name)?.0))
    }

    /// The stored batches that have [lists to erase](History::lists_to_erase_from), by hospital and name.
    pub fn unerased_batches(&self) -> impl Iterator<Item = &Batch> {
        self.unerased().map(|unerased| unerased.batch)
    }

    /// The same, each with its first list. That takes no search for any of them.
    pub fn unerased(&self) -> impl Iterator<Item = Unerased<'_>> {
        self.unerased.values().map(|&(own, list, list_turn)| Unerased {
            batch: self.batch_at(own),
            listed_in: own.0,
            list: self.batch_at(list),
            list_listed_in: list.0,
            list_turn,
        })
    }

    /// Those of one hospital.
    pub fn unerased_batches_of(&self, hospital: u32) -> impl Iterator<Item = &Batch> {
        let later = self.unerased.range(BatchName { hospital, name: String::new() }..);
        later.take_while(move |(name, _)| name.hospital == hospital).map(|(_, (own, ..))| self.batch_at(*own))
    }

    /// Whether some raw batch may still have the patients of this list.
    pub fn is_being_erased(&self, list: &BatchName) -> bool {
        let own = self.unerased_batches_of(list.hospital);
        self.batch(list).is_some_and(|(batch, _)| batch.kind == BatchKind::Patients)
            && own.flat_map(|batch| self.lists_to_erase_from(batch)).any(|it| it.name == *list)
    }

    /// The number of the snapshot of which this one is a revision, or else its own.
    pub fn origin_of(&self, number: u64) -> u64 {
        self.snapshot(number)
            .and_then(|it| it.change.revision.as_ref())
            .map_or(number, |revision| revision.of)
    }

    /// The number under which a snapshot can be read now: that of its origin, or of a revision of that.
    pub fn form_of(&self, number: u64) -> Option<u64> {
        let origin = self.origin_of(number);
        let latest = self.revisions.get(&origin).copied().unwrap_or(origin);
        self.erasure_of(latest).is_none().then_some(latest)
    }

    /// The last number up to this one that names no revision. Both entries have the same timelines.
    pub fn without_revisions(&self, number: u64) -> u64 {
        (0..=number).rev().find(|&earlier| self.origin_of(earlier) == earlier).unwrap_or(0)
    }

    /// The next entry after this number that is no revision.
    pub fn successor_of(&self, number: u64) -> Option<&Snapshot> {
        self.after(number).map(|entry| &*entry.snapshot).find(|snapshot| snapshot.change.revision.is_none())
    }

    /// The number of the last entry that added a batch, replaced its shares, withdrew it or discarded it, or 0.
    pub fn last_change_of(&self, name: &BatchName) -> u64 {
        let listed =
            self.batches.get(name).map_or(0, |(fate, (listed_in, _))| fate.latest().number.max(*listed_in));
        listed.max(self.discarded.get(name).copied().unwrap_or(0))
    }

    /// The number of the entry that withdrew or discarded the batch whose shares lie in `folder`, or replaced them with new ones.
    pub fn end_of(&self, folder: Folder) -> Option<u64> {
        self.uploads.get(&folder)?.1
    }

    /// The folders that the entries after number `number` have [ended](History::end_of).
    pub fn ended_after(&self, number: u64) -> impl Iterator<Item = Folder> {
        self.ended[self.ended.partition_point(|&(end, _)| end <= number)..].iter().map(|&(_, folder)| folder)
    }

    /// Whether `folder` has the present shares of a stored batch.
    pub fn is_current(&self, folder: Folder) -> bool {
        self.uploads.get(&folder).is_some_and(|(_, end)| end.is_none())
    }

    /// The rewritten batch that has since taken the place of the shares in `folder`.
    pub fn rewrite_of(&self, folder: Folder) -> Option<&Batch> {
        let (batch, _) = self.batch(&self.sharing_since(folder, 0)?.name)?;
        let is_rewritten = matches!(batch.kind, BatchKind::Rewritten { .. }) && batch.folder() != folder;
        (is_rewritten && self.is_stored(&batch.name)).then_some(batch)
    }

    /// The number of the last snapshot before number `number` that has other timelines, or 0.
    pub fn before_timelines_of(&self, number: u64) -> u64 {
        let timelines = |number| self.snapshot(number).map(|snapshot| &snapshot.manifest.datasets);
        (0..number).rev().find(|&earlier| timelines(earlier) != timelines(number)).unwrap_or(0)
    }

    /// The datasets in `folder` of the snapshots from number `oldest` on, of their revisions and of their batches.
    pub fn datasets_in(&self, folder: Folder, oldest: u64) -> impl Iterator<Item = &Dataset> {
        // A timeline is in no snapshot before the one that it was made for.
        let first = match folder {
            Folder::Timelines { snapshot, .. } => oldest.max(snapshot).saturating_sub(1),
            Folder::Table { .. } | Folder::Upload(_) | Folder::Rewrite { .. } => self.head().number,
        };
        let timelines = self.after(first).flat_map(|entry| entry.snapshot.timelines());
        let raw = self.sharing_since(folder, oldest).into_iter().flat_map(|batch| &batch.manifest.datasets);
        timelines.chain(raw).filter(move |dataset| dataset.folder == folder)
    }

    /// The batch whose shares lie in `folder`, if no entry up to number `oldest` has [ended](History::end_of) them.
    pub fn sharing_since(&self, folder: Folder, oldest: u64) -> Option<&Batch> {
        let &(place, end) = self.uploads.get(&folder)?;
        end.is_none_or(|end| end > oldest).then(|| self.batch_at(place))
    }

    fn look_up(&self, &(fate, place): &(Fate, Place)) -> (&Batch, Fate) {
        (self.batch_at(place), fate)
    }

    fn batch_at(&self, (number, index): Place) -> &Batch {
        &self.snapshot(number).expect("a batch is indexed with its entry").change.added[index]
    }

    pub(crate) fn push(&mut self, entry: Entry) {
        let snapshot = entry.snapshot.clone();
        self.load(entry);
        let change = &snapshot.change;
        let lists_or_refreshes = change.added.iter().filter(|it| {
            it.kind == BatchKind::Patients || it.kind == BatchKind::Rows && it.refresh.is_some()
        });
        let names = lists_or_refreshes.map(|it| &it.name).chain(&change.withdrawn).chain(&change.discarded);
        let mut hospitals = BTreeSet::from_iter(names.map(|name| name.hospital));
        hospitals.extend(self.hospitals().filter(|_| change.rematches));
        self.update_unerased(hospitals, &change.added);
    }

    /// Must follow a run of [`History::load`]. It looks at each batch once, and not again for each of its hospital's lists.
    pub(crate) fn finish_loading(&mut self) {
        self.update_unerased(self.last_lists.keys().copied().collect(), &[]);
    }

    /// Adds an entry of a log that is being read.
    pub(crate) fn load(&mut self, mut entry: Entry) {
        assert_eq!(entry.snapshot.parent, self.head(), "an entry follows the head");
        if let Some((_, parent)) = self.entries.last() {
            Snapshot::inherit(&mut entry.snapshot, &parent.snapshot);
        }
        let (position, snapshot) = (entry.snapshot.position(), entry.snapshot.clone());
        self.entries.push((position, entry));
        self.format = self.format.max(snapshot.change.format);
        self.erasing.extend(snapshot.change.erases().then_some(position.number));
        let refreshes = self.refreshes_in(&snapshot.change);
        let superseded =
            Vec::from_iter(refreshes.flat_map(|(hospital, it)| self.superseded_by(hospital, it)).cloned());
        self.to_discard.extend(superseded.iter().cloned());
        self.superseded.extend(superseded.into_iter().map(|name| (name, position.number)));
        for (index, batch) in snapshot.change.added.iter().enumerate() {
            let (hospital, turn) = (batch.name.hospital, self.turn_of(batch, 0));
            self.turns.insert(batch.name.clone(), turn);
            self.first_snapshots.entry(hospital).or_insert(position.number);
            let is_new = !self.batches.contains_key(&batch.name);
            self.last_changes.extend(is_new.then_some((hospital, position)));
            if is_new && batch.refresh.is_some() {
                self.refreshes.insert(batch.name.clone(), (position.number, index));
            }
            if is_new && batch.kind == BatchKind::Patients {
                self.last_lists.entry(hospital).and_modify(|last| *last = turn.max(*last)).or_insert(turn);
                self.patient_lists.insert((hospital, turn), batch.name.clone());
                self.standing.extend(snapshot.change.makes_stand(batch).then(|| batch.name.clone()));
            }
            // A new sharing of the same rows changes nothing that a receipt says.
            let fate = self.end_sharing(&batch.name, position.number);
            let fate = fate.unwrap_or(Fate { added: position, withdrawn: None });
            self.batches.insert(batch.name.clone(), (fate, (position.number, index)));
            self.uploads.insert(batch.folder(), ((position.number, index), None));
        }
        if snapshot.change.rematches {
            let first =
                self.patient_lists.keys().map(|&(hospital, _)| self.first_snapshot_of(hospital)).min();
            self.rematches.extend(first.map(|first| (position.number, first)));
        }
        self.revisions.extend(snapshot.change.revision.as_ref().map(|it| (it.of, position.number)));
        for name in snapshot.change.withdrawn.iter().chain(&snapshot.change.discarded) {
            // A list that has replaced this one has its turn by now.
            let place = (name.hospital, self.turns.get(name).copied().unwrap_or(usize::MAX));
            self.patient_lists.extract_if(place..=place, |_, list| list == name).for_each(drop);
            self.standing.remove(name);
            self.to_discard.remove(name);
            self.end_sharing(name, position.number);
        }
        self.discarded.extend(snapshot.change.discarded.iter().map(|name| (name.clone(), position.number)));
        for name in &snapshot.change.withdrawn {
            self.last_changes.insert(name.hospital, position);
            self.batches.entry(name.clone()).and_modify(|(fate, _)| fate.withdrawn = Some(position));
        }
    }

    /// Looks again at all batches of these `hospitals`, and at the `added` ones.
    fn update_unerased(&mut self, hospitals: BTreeSet<u32>, added: &[Batch]) {
        let mut unerased = std::mem::take(&mut self.unerased);
        let whole = hospitals.into_iter().flat_map(|hospital| self.batches_of(hospital)).map(|(it, _)| it);
        let place_of = |batch: &Batch| self.batches[&batch.name].1;
        for batch in whole.chain(added) {
            match self.lists_to_erase_from(batch).next().filter(|_| self.is_stored(&batch.name)) {
                Some(list) => unerased
                    .insert(batch.name.clone(), (place_of(batch), place_of(list), self.turn_of(list, 0))),
                None => unerased.remove(&batch.name),
            };
        }
        self.unerased = unerased;
    }

    /// Notes that the entry with this number ends the shares that a batch has had, and returns its fate until then.
    fn end_sharing(&mut self, name: &BatchName, number: u64) -> Option<Fate> {
        let (folder, fate) = self.batch(name).map(|(batch, fate)| (batch.folder(), fate))?;
        self.uploads.entry(folder).and_modify(|(_, end)| _ = end.get_or_insert(number));
        self.ended.push((number, folder));
        Some(fate)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IteratorRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::{Digest, Manifest, decode};

    fn entry(history: &History, change: Change, manifest: Arc<Manifest>) -> Entry {
        let snapshot = Snapshot { parent: history.head(), time_s: 0, change, manifest };
        let signature = Position::default().sign(&PrivateKey::generate());
        Entry { snapshot: snapshot.into(), signatures: [(); 3].map(|()| signature.clone()) }
    }

    fn any_change(history: &History, random: &mut StdRng) -> Change {
        let (number, mut manifest) = (history.head().number, Manifest::default());
        manifest.sizes.table_rows = vec![1];
        let name = BatchName { hospital: random.random_range(1..4), name: number.to_string() };
        let new = Batch::new(name, Digest::default(), Digest::default(), manifest);
        let mut change = Change { format: Change::NUMBERED_FORMAT, ..Change::default() };
        match random.random_range(0..12) {
            0 => change.added.push(Batch { kind: BatchKind::Patients, ..new }),
            1 => change.added.push(Batch { kind: BatchKind::Patients, spares_later_batches: true, ..new }),
            2 => change.added.push(Batch { refresh: Some(Refresh::default()), ..new }),
            3 => change.withdrawn.extend(history.stored_batches().choose(random).map(|it| it.name.clone())),
            4 => change
                .discarded
                .extend(history.superseded_batches().choose(random).map(|it| it.0.name.clone())),
            5 => change.rematches = true,
            6..9 => change.added.extend(history.unerased_batches().choose(random).map(|batch| {
                let through = history.turn_of(history.lists_to_erase_from(batch).next().unwrap(), 0);
                let folder = Folder::Rewrite { snapshot: number, id: Digest::default() };
                Batch { kind: BatchKind::Rewritten { through, folder }, ..batch.clone() }
            })),
            _ => change.added.push(new),
        }
        change
    }

    #[test]
    fn each_index_has_what_a_look_at_every_batch_finds() {
        for seed in 0..50 {
            let (mut random, mut history) = (StdRng::seed_from_u64(seed), History::default());
            for _ in 0..80 {
                history.push(entry(&history, any_change(&history, &mut random), Arc::default()));
                let stored = || history.stored_batches();
                let unerased = stored().filter(|it| history.lists_to_erase_from(it).next().is_some());
                assert!(history.unerased_batches().eq(unerased), "seed {seed}");
                for Unerased { batch, listed_in, list, list_listed_in, list_turn } in history.unerased() {
                    assert_eq!(history.lists_to_erase_from(batch).next(), Some(list), "seed {seed}");
                    let numbers = [batch, list].map(|it| history.last_change_of(&it.name));
                    assert_eq!((numbers, history.turn_of(list, 0)), ([listed_in, list_listed_in], list_turn));
                }
                let own = history.unerased_batches().filter(|it| it.name.hospital == 2);
                assert!(history.unerased_batches_of(2).eq(own), "seed {seed}");
                let lists = history.stored_batches().filter(|it| it.kind == BatchKind::Patients);
                assert_eq!(
                    BTreeSet::from_iter(history.patient_lists.values()),
                    lists.map(|it| &it.name).collect()
                );
                let superseded = stored().filter(|it| !history.is_live(&it.name));
                assert!(history.superseded_batches().map(|(it, _)| it).eq(superseded), "seed {seed}");
                let current = history.uploads.keys().copied().filter(|&it| history.is_current(it));
                assert!(current.eq(BTreeSet::from_iter(stored().map(Batch::folder))), "seed {seed}");
                let ended = history.uploads.keys().copied().filter(|&it| !history.is_current(it));
                assert!(ended.eq(BTreeSet::from_iter(history.ended_after(0))), "seed {seed}");
            }
            let mut loaded = History::default();
            history.after(0).for_each(|entry| loaded.load(entry.clone()));
            loaded.finish_loading();
            assert_eq!(loaded.unerased, history.unerased, "seed {seed}");
        }
    }

    #[test]
    fn an_entry_that_keeps_its_parent_s_manifest_neither_repeats_it_nor_has_a_copy_in_memory() {
        let datasets = vec![Dataset { chunks: vec![Default::default(); 1000], ..Dataset::empty() }];
        let (mut history, manifest) =
            (History::default(), Arc::new(Manifest { datasets, ..Manifest::default() }));
        history.push(entry(&history, Change::default(), manifest.clone()));
        for number in [2, 3] {
            let change =
                Change { format: Change::NUMBERED_FORMAT, keeps_manifest: true, ..Change::default() };
            let signed = entry(&history, change, Manifest::clone(&manifest).into());
            let bytes = encode(&signed);
            assert!(bytes.len() < 400, "{} bytes", bytes.len());
            let Snapshot { parent, time_s, change, .. } = &*signed.snapshot;
            assert!(decode::<Snapshot>(&encode(&(parent, time_s, change, &manifest))).is_none());
            let read: Entry = decode(&bytes).unwrap();
            assert_eq!((&read, read.snapshot.position()), (&signed, signed.snapshot.position()));
            history.push(read);
            assert!(Arc::ptr_eq(&history.snapshot(number).unwrap().manifest, &manifest));
        }
    }
}
