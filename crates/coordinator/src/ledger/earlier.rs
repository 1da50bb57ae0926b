//! What a party tells a hospital of its earlier batches, so that the hospital can know a stale export.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trefoil_store::upload::{AtStake, Failure, StoredBatch, TableMacs};
use trefoil_store::{Batch, BatchKind, BatchName, Digest, Fate, Folder, History, Manifest, encode};

use super::Ledger;
use super::intake::{PendingChange, Stage};
use super::merge::STANDING_LISTS_FORMAT;

/// An export is compared with this many of its hospital's latest batches, and with those that wait.
const COMPARED_BATCHES: usize = 400;

/// One hospital's batches.
struct Earlier<'a> {
    history: &'a History,
    /// The latest first.
    logged: Vec<(&'a Batch, Fate)>,
    /// Those that may yet go in, the latest first.
    waiting: Vec<&'a Batch>,
    /// Each takes a pass over the hospital's years, and one answer needs them many times.
    compared: OnceCell<Vec<&'a Batch>>,
    last_refresh: OnceCell<Option<(&'a Batch, Fate)>>,
}

impl<'a> Earlier<'a> {
    fn new(history: &'a History, hospital: u32, offered: &'a [Arc<Batch>]) -> Self {
        let mut logged = Vec::from_iter(history.batches_of(hospital));
        logged.sort_by_key(|(_, fate)| std::cmp::Reverse(fate.added));
        let waiting = offered.iter().filter(|&it| !PendingChange::Add(it.clone()).is_settled_in(history));
        let (compared, last_refresh) = Default::default();
        Self { history, logged, waiting: waiting.map(Arc::as_ref).collect(), compared, last_refresh }
    }

    fn live(&self) -> impl Iterator<Item = &'a Batch> {
        self.logged.iter().map(|&(batch, _)| batch).filter(|batch| self.history.is_live(&batch.name))
    }

    /// A batch shares it with all that it has replaced.
    fn turn(&self, batch: &Batch) -> usize {
        self.history.turn_of(batch, 0)
    }

    fn lists(&self) -> impl Iterator<Item = &'a Batch> {
        let lists = self.logged.iter().map(|&(batch, _)| batch).filter(|it| it.kind == BatchKind::Patients);
        lists.filter(|batch| self.history.is_live(&batch.name))
    }

    fn compared(&self) -> impl Iterator<Item = &'a Batch> {
        self.compared.get_or_init(|| self.find_compared().collect()).iter().copied()
    }

    /// A batch that was withdrawn with nothing in its place may come again, unless it would so get past a list.
    /// The rows of a superseded batch are taken to be in the last refresh, for as long as that or its replacement is in.
    fn find_compared(&self) -> impl Iterator<Item = &'a Batch> {
        let mut live = BTreeSet::from_iter(self.live().map(|batch| self.turn(batch)));
        let is_refreshed = self.last_refresh().is_some_and(|(it, _)| live.contains(&self.turn(it)));
        // A list of patients has to match a superseded batch for as long as that is stored.
        let kept = self.logged.iter().filter(|(it, fate)| {
            is_refreshed && fate.withdrawn.is_none() || self.history.is_stored(&it.name)
        });
        live.extend(kept.map(|(batch, _)| self.turn(batch)));
        let last_passable =
            self.lists().filter(|it| !self.history.stands(&it.name)).map(|it| self.turn(it)).max();
        let counts = move |it: &&Batch| live.contains(&self.turn(it)) || Some(self.turn(it)) < last_passable;
        let logged = self.logged.iter().map(|&(batch, _)| batch).filter(counts).enumerate();
        // A list applies however old it is, so its token key always counts.
        let logged =
            logged.filter(|(age, it)| *age < COMPARED_BATCHES || self.is_in_force(it)).map(|(_, it)| it);
        self.waiting.iter().copied().chain(logged)
    }

    /// All lists, and the latest batches with rows in each table under each schema. Those stand for older ones.
    fn stored(&self, is_admissible: impl Fn(&Batch) -> bool) -> Vec<StoredBatch> {
        let logged =
            self.logged.iter().map(|&(batch, _)| batch).filter(|it| self.history.is_stored(&it.name));
        let (mut counts, mut stored) = (BTreeMap::<_, usize>::new(), Vec::new());
        for batch in self.waiting.iter().copied().filter(|it| is_admissible(it)).chain(logged) {
            let (name, schema, filled) =
                (&batch.name, batch.manifest.schema, batch.manifest.sizes.filled_tables());
            let (is_list, is_superseded) =
                (batch.kind == BatchKind::Patients, self.history.superseded_in(name).is_some());
            let mut is_wanted = is_list;
            for &table in &filled {
                let count = counts.entry((schema, is_superseded, table)).or_default();
                is_wanted |= *count < COMPARED_BATCHES;
                *count += 1;
            }
            let spares_later_batches = is_list && self.history.is_stored(name) && !self.history.stands(name);
            let (name, nonce) = (name.name.clone(), batch.nonce);
            stored.extend(is_wanted.then_some(StoredBatch {
                name,
                nonce,
                schema,
                filled,
                is_superseded,
                spares_later_batches,
            }));
        }
        stored
    }

    fn is_in_force(&self, list: &Batch) -> bool {
        self.history.stands(&list.name) && self.history.is_live(&list.name)
    }

    fn last_refresh(&self) -> Option<(&'a Batch, Fate)> {
        let mut rows = self.logged.iter().filter(|(it, _)| it.kind != BatchKind::Patients);
        let is_refresh = |(it, _): &&(&Batch, Fate)| self.history.refresh_of(&it.name).is_some();
        *self.last_refresh.get_or_init(|| rows.find(is_refresh).copied())
    }

    fn outdated_lists(&self) -> Vec<String> {
        let last_rows = self.live().filter(|it| it.kind != BatchKind::Patients).map(|it| self.turn(it)).max();
        let is_outdated = |it: &&Batch| !self.history.stands(&it.name) && Some(self.turn(it)) < last_rows;
        self.lists().filter(is_outdated).take(COMPARED_BATCHES).map(|it| it.name.name.clone()).collect()
    }

    fn names(&self, is_wanted: impl Fn(&Batch) -> bool) -> Vec<String> {
        self.compared().filter(|it| is_wanted(it)).map(|it| it.name.name.clone()).collect()
    }

    /// The latest of those that have or may get an effect, beginning with the one whose effect comes last.
    /// A try that waits under the asker's `own` name is not among them, since only one batch of a name goes in.
    fn by_effect(&self, own: Option<&String>) -> Vec<Batch> {
        let waiting = self.waiting.iter().copied().filter(|it| Some(&it.name.name) != own);
        let mut batches = Vec::from_iter(waiting.chain(self.live()));
        batches.sort_by_cached_key(|it| std::cmp::Reverse(self.turn(it)));
        batches.into_iter().take(COMPARED_BATCHES).cloned().collect()
    }
}

/// The manifests of the live batches after `old` that an opt-out list reaches.
fn erased_after(history: &History, old: &Batch) -> Vec<Manifest> {
    let is_reached = |it: &Batch| {
        matches!(it.kind, BatchKind::Rewritten { .. }) || history.lists_to_erase_from(it).next().is_some()
    };
    let (own, turn) = (history.live_batches_of(old.name.hospital), |it: &Batch| history.turn_of(it, 0));
    own.filter(|it| turn(it) > turn(old) && is_reached(it)).map(|it| it.manifest.clone()).collect()
}

impl Ledger {
    /// The hospital's last try under each name, unless it was refused or its shares have stopped coming. The latest is first.
    fn offered_by(&self, hospital: u32) -> Vec<Arc<Batch>> {
        let (mut changes, mut offered) = (self.intake.changes_of(hospital).0, Vec::<Arc<Batch>>::new());
        changes.sort_by_key(|it| std::cmp::Reverse((it.rank.stamp.place, it.rank.stamp.sent)));
        for change in changes {
            match (change.pending, change.stage) {
                (_, Stage::Failed(Failure::Refused(_))) => {}
                (_, Stage::Arriving) if !change.is_advancing => {}
                (PendingChange::Add(batch), _) if offered.iter().all(|it| it.name != batch.name) => {
                    offered.push(batch)
                }
                _ => {}
            }
        }
        offered
    }

    /// Whether this party has signed for a batch that may yet go in beside this one, and that it no longer lists. A
    /// signature cannot be called back, so that lasts until the log has an entry of its number.
    pub(super) fn has_signed_unlisted(&self, own: &BatchName) -> bool {
        let mut signed = self.custodian.signed_for(self.next_number());
        signed.retain(|&it| {
            matches!(it, Folder::Upload(_)) && self.log.history().sharing_since(it, 0).is_none()
        });
        if signed.is_empty() {
            return false;
        }
        let hospitals = BTreeSet::from_iter(self.intake.hospitals().into_values());
        let is_no_rival = |it: &PendingChange| {
            it.name().hospital != own.hospital
                || it.name() == own
                || matches!(it, PendingChange::Resend { .. })
        };
        let changes = hospitals.into_iter().flat_map(|it| self.intake.changes_of(it).0).map(|it| it.pending);
        let others = changes.filter(is_no_rival).filter_map(|it| it.batch().cloned());
        others.chain(self.offered_by(own.hospital)).for_each(|batch| _ = signed.remove(&batch.folder()));
        !signed.is_empty()
    }

    /// Those of the batch with this name if it is in the log, or else of all others that it is compared with.
    pub(super) fn table_macs(&self, name: &BatchName) -> TableMacs {
        let (offered, history) = (self.offered_by(name.hospital), self.log.history());
        let macs = |batch: &Batch| (batch.name.name.clone(), (batch.nonce, batch.table_macs.clone()));
        if let Some((batch, _)) = history.batch(name) {
            return [macs(batch)].into();
        }
        Earlier::new(&history, name.hospital, &offered)
            .compared()
            .filter(|it| it.name != *name)
            .map(macs)
            .collect()
    }

    /// This party's secret for each nonce of a hospital. With another party's, it lets any of that hospital's profiles read
    /// the batch's MACs.
    pub(super) fn mac_secrets(&self, hospital: u32) -> impl Fn(Digest) -> Digest + use<> {
        let key = self.parts.signing_key.secret("trefoil secrets of batches' MACs");
        move |nonce| Digest(blake3::keyed_hash(&key, &encode(&(hospital, nonce))).into())
    }

    pub(super) async fn at_stake(
        self: &Arc<Self>,
        hospital: u32,
        replaced: Option<String>,
        own: Option<String>,
    ) -> Result<AtStake, Failure> {
        let (schemas, secret) = (self.schemas_in_force(), self.mac_secrets(hospital));
        let (mut at_stake, replaced, erased, latest) = {
            let (offered, history) = (self.offered_by(hospital), self.log.history());
            let earlier = Earlier::new(&history, hospital, &offered);
            let last_list = earlier.lists().map(|it| earlier.turn(it)).max();
            let replaced =
                earlier.logged.iter().find(|(batch, _)| Some(&batch.name.name) == replaced.as_ref());
            let is_withdrawn = |it: &Batch| history.batch(&it.name).is_some() && !history.is_stored(&it.name);
            let at_stake = AtStake {
                batches_before_lists: earlier.names(|it| Some(earlier.turn(it)) < last_list),
                outdated_lists: Some(earlier.outdated_lists()),
                forerunners: replaced
                    .map(|(old, _)| earlier.names(|it| earlier.turn(it) == earlier.turn(old))),
                waiting: Some(earlier.waiting.iter().map(|it| it.name.name.clone()).collect()),
                withdrawn: Some(earlier.names(is_withdrawn)),
                superseded: Some(earlier.names(|it| history.superseded_in(&it.name).is_some())),
                lists_in_force: Some(earlier.names(|it| earlier.is_in_force(it))),
                last_refresh: earlier.last_refresh().map(|(_, fate)| fate.added.number),
                stored: Some(earlier.stored(|it| schemas.contains(&it.manifest.schema))),
                versions: Some(schemas),
                mac_secrets: Some(earlier.compared().map(|it| (it.nonce, secret(it.nonce))).collect()),
                ..AtStake::default()
            };
            let replaced = replaced.filter(|(it, _)| history.is_live(&it.name));
            let erased = replaced.map_or_else(Vec::new, |(old, _)| erased_after(&history, old));
            (at_stake, replaced.map(|(it, _)| it.manifest.clone()), erased, earlier.by_effect(own.as_ref()))
        };
        for manifest in erased {
            let tables = self.schema_of(&manifest).await?.version.schema.tables.len();
            if manifest.sizes.table_rows.iter().skip(tables).any(|&rows| rows > 0) {
                at_stake.has_erased_corrections = Some(true);
                break;
            }
        }
        if let Some(manifest) = replaced {
            let recorded = self.schema_of(&manifest).await?;
            let with_lists = recorded.version.schema.with_lists();
            let tables = with_lists.tables.iter().zip(manifest.sizes.table_rows);
            let names = tables.filter(|(_, rows)| *rows > 0).map(|(it, _)| it.name.clone());
            let (tables, lists) = names.partition(|name| recorded.version.schema.table(name).is_some());
            (at_stake.replaced_tables, at_stake.replaced_lists) = (tables, Some(lists));
        }
        if self.stored_format().await? >= STANDING_LISTS_FORMAT {
            at_stake.standing_lists = Some(self.log.history().standing_lists(hospital).count());
        }
        let last_changes = self.last_changes(&latest).await?.into_iter();
        let (names, rows) =
            last_changes.map(|(table, (name, rows))| ((table.clone(), name), (table, rows))).unzip();
        Ok(AtStake { last_changes: Some(names), last_rows: Some(rows), ..at_stake })
    }

    /// For each table, the first of the `latest` batches that has rows or deletions for it, and its padded rows there.
    async fn last_changes(
        self: &Arc<Self>,
        latest: &[Batch],
    ) -> Result<BTreeMap<String, (String, usize)>, Failure> {
        let mut last_changes = BTreeMap::new();
        for batches in latest.chunk_by(|a, b| a.manifest.schema == b.manifest.schema) {
            let recorded = match self.schema_of(&batches[0].manifest).await {
                // They wait under a first schema that has been replaced, and so cannot go in.
                Err(_) if batches.iter().all(|it| self.log.history().batch(&it.name).is_none()) => continue,
                recorded => recorded?,
            };
            let tables = &recorded.version.schema.tables;
            for batch in batches {
                let (rows, numbered) = (&batch.manifest.sizes.table_rows, tables.iter().enumerate());
                let with_deletions =
                    numbered.clone().chain(numbered.filter(|(_, it)| !it.row_key.is_empty()));
                for ((number, table), _) in with_deletions.zip(rows).filter(|it| *it.1 > 0) {
                    last_changes
                        .entry(table.name.clone())
                        .or_insert_with(|| (batch.name.name.clone(), rows[number]));
                }
            }
        }
        Ok(last_changes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// See journal/bugs/S5551.
    #[test]
    fn a_batch_is_listed_for_its_naming_however_many_have_followed_it() {
        let batch = |name: String, version, table_rows: [usize; 2]| {
            let mut batch = Batch { name: BatchName { hospital: 1, name }, ..Batch::default() };
            (batch.manifest.schema.version, batch.manifest.sizes.table_rows) = (version, table_rows.into());
            Arc::new(batch)
        };
        let nights = (0..3 * COMPARED_BATCHES).map(|night| batch(night.to_string(), 2, [16, 0]));
        let oldest = [batch("other table".into(), 2, [16, 16]), batch("other schema".into(), 1, [16, 0])];
        let (history, latest_first) = (History::default(), Vec::from_iter(nights.chain(oldest)));
        let stored = Earlier::new(&history, 1, &latest_first).stored(|_| true);
        assert!(stored[COMPARED_BATCHES..].iter().map(|it| &it.name).eq(["other table", "other schema"]));
    }
}
