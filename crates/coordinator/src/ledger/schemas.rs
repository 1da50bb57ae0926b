//! The versions of the schema that this party's data is stored under, and the one that comes next.
//!
//! The schema in force is that of the newest snapshot, and never simply the network file's. The file says what the
//! operators want. When all three parties' files want the same, a merge brings the data there, and its snapshot
//! puts the new version in force. Each party works that version out from its own file, so none can relabel data.
//!
//! Manifests name a schema's record by its digest. Every party keeps the records for ever, in its store beside the
//! shares that they describe, and fetches from the others any that it has lost.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use trefoil_protocol::schema::{self, Description, SchemaChange};
use trefoil_schema::{Definition, SchemaError, SchemaVersion, Sizes};
use trefoil_store::upload::Failure;
use trefoil_store::{BatchName, Depth, Files, Manifest, RecordedSchema, SchemaId, StoreError};

use super::merge::STANDING_LISTS_FORMAT;
use super::parties::Request;
use super::{Ledger, POLL, blocking};

/// A parsed schema with large code lists takes much memory, so only the last few that were used are kept.
const MAX_PARSED: usize = 6;

/// The schemas that one party knows.
pub struct Schemas {
    /// The network file's schema, as version 1. It is in force until there is a snapshot.
    first: Arc<RecordedSchema>,
    /// The records, named by their digests.
    files: Files,
    /// Those that have been written, or found sound, since the last scrub.
    verified: Mutex<BTreeSet<SchemaId>>,
    /// Those that no stored share is read by, and that no other party sent at the last try.
    given_up: Mutex<BTreeSet<SchemaId>>,
    /// The most recently used is last.
    parsed: Mutex<VecDeque<Arc<RecordedSchema>>>,
    /// Held while a schema is parsed, so that many queries do not do so at once.
    parsing: tokio::sync::Mutex<()>,
    targets: Mutex<Option<Targets>>,
    /// At the proposer: why the last merge for a new version was given up, until the next begins.
    last_failure: Mutex<Option<Failure>>,
}

/// The schemas under which this party would sign the snapshot after one with the schema `current`.
#[derive(Clone)]
pub(super) struct Targets {
    current: SchemaId,
    /// The stored format that the parties had finalized.
    pub(super) finalized: u32,
    /// The stored format in force.
    format: u32,
    /// The same version, in this release's layout.
    pub(super) unchanged: Arc<RecordedSchema>,
    /// The next version, if the network file asks for one.
    changed: Option<Result<Arc<RecordedSchema>, SchemaError>>,
    /// Whether that is a new first version, which no batch of this one could follow.
    starts_over: bool,
    /// The schemas of the standing lists of patients that the next version was compared with.
    lists: BTreeSet<SchemaId>,
}

impl Targets {
    fn new(current: Arc<RecordedSchema>, wanted: &Definition, finalized: u32) -> Result<Self, SchemaError> {
        // A network that began in a later format has no earlier release to go back to.
        let (version, format) = (&current.version, finalized.max(current.format()));
        let recorded = |it: SchemaVersion| Arc::new(RecordedSchema::in_format(it, format));
        let checked = |next: SchemaVersion| match next.check_before_format_3(version) {
            Err(why) if format < STANDING_LISTS_FORMAT => Err(why),
            _ => Ok(recorded(next)),
        };
        let changed = (!version.has_definition(wanted)).then(|| version.next(wanted).and_then(checked));
        let anew = recorded(version.laid_out_anew()?);
        let unchanged = if anew.id == current.id { current.clone() } else { anew };
        Ok(Self {
            current: current.id,
            finalized,
            format,
            unchanged,
            changed,
            starts_over: false,
            lists: BTreeSet::new(),
        })
    }

    /// The next version, if the network file asks for one that the data can follow.
    pub(super) fn next_version(&self) -> Option<&Arc<RecordedSchema>> {
        self.changed.as_ref()?.as_ref().ok()
    }

    /// The schema that a snapshot of these `sizes` is brought to by a merge of its own: the next version, or else the same
    /// one in a stored format that has the structures which the snapshot lacks.
    pub(super) fn wanted(&self, sizes: &Sizes) -> Option<SchemaId> {
        let lacks_structures = || {
            let schema = &self.unchanged.version.schema;
            let rebuilt = Sizes::sum(schema, sizes.table_rows.clone(), &[(schema, sizes)]);
            sizes.structures.is_empty() && !rebuilt.structures.is_empty()
        };
        let same = (self.unchanged.id != self.current && lacks_structures()).then_some(&self.unchanged);
        self.next_version().or(same).map(|schema| schema.id)
    }

    /// The one with this name. The proposer can choose between them, and can name no other.
    pub(super) fn find(&self, id: SchemaId, has_batches: bool) -> Option<&Arc<RecordedSchema>> {
        let next = self.next_version().filter(|_| !(self.starts_over && has_batches));
        [&self.unchanged].into_iter().chain(next).find(|schema| schema.id == id)
    }
}

impl Schemas {
    /// For a party whose store is at `location`, and whose network file has the schema `first`.
    pub fn open(location: &str, first: RecordedSchema) -> Result<Self, StoreError> {
        Ok(Self {
            first: first.into(),
            files: Files::schemas(location)?,
            verified: Mutex::default(),
            given_up: Mutex::default(),
            parsed: Mutex::default(),
            parsing: Default::default(),
            targets: Mutex::default(),
            last_failure: Mutex::default(),
        })
    }

    /// What the operators have signed, which need not be in force.
    pub(super) fn of_network_file(&self) -> &RecordedSchema {
        &self.first
    }

    /// The manifest of snapshot 0.
    pub(super) fn empty_manifest(&self) -> Manifest {
        Manifest::empty(&self.first)
    }

    pub(super) fn note_failure(&self, failure: Option<Failure>) {
        *self.last_failure.lock() = failure;
    }

    /// A record from this party's memory or store.
    pub(super) async fn record(&self, id: SchemaId) -> Result<Bytes, Failure> {
        if let Some(schema) = self.already_parsed(id) {
            return Ok(schema.record.clone());
        }
        self.stored_record(id).await?.ok_or_else(|| Failure::Unavailable(format!("it has no record of {id}")))
    }

    /// Stores the record of a schema that this party is about to sign for.
    pub(super) async fn store(&self, schema: &Arc<RecordedSchema>) -> Result<(), StoreError> {
        self.remember(schema.clone());
        if !self.lacking([schema.id].into()).await?.is_empty() {
            self.store_record(schema.id, &schema.record).await?;
        }
        Ok(())
    }

    /// Those of `ids` whose records are missing from the store, or damaged.
    async fn lacking(&self, ids: BTreeSet<SchemaId>) -> Result<Vec<SchemaId>, StoreError> {
        let (names, mut lacking) = (self.files.list().await?, Vec::new());
        for id in ids {
            let is_known_sound = names.contains(&id.digest.to_string()) && self.verified.lock().contains(&id);
            if !is_known_sound && self.stored_record(id).await?.is_none() {
                lacking.push(id);
            }
        }
        Ok(lacking)
    }

    async fn stored_record(&self, id: SchemaId) -> Result<Option<Bytes>, StoreError> {
        let record = self.files.get(&id.digest.to_string()).await?.filter(|record| id.matches(record));
        if record.is_some() {
            self.verified.lock().insert(id);
        } else {
            self.verified.lock().remove(&id);
        }
        Ok(record.map(Bytes::from))
    }

    async fn store_record(&self, id: SchemaId, record: &[u8]) -> Result<(), StoreError> {
        self.files.put(&id.digest.to_string(), record.to_vec()).await?;
        self.verified.lock().insert(id);
        Ok(())
    }

    fn already_parsed(&self, id: SchemaId) -> Option<Arc<RecordedSchema>> {
        if id == self.first.id {
            return Some(self.first.clone());
        }
        let found = self.parsed.lock().iter().find(|schema| schema.id == id).cloned()?;
        self.remember(found.clone());
        Some(found)
    }

    fn remember(&self, schema: Arc<RecordedSchema>) {
        let mut parsed = self.parsed.lock();
        parsed.retain(|other| other.id != schema.id);
        if parsed.len() == MAX_PARSED {
            parsed.pop_front();
        }
        parsed.push_back(schema);
    }
}

impl Ledger {
    /// The schema by which the datasets of a signed or checked manifest are to be read.
    pub async fn schema_of(self: &Arc<Self>, manifest: &Manifest) -> Result<Arc<RecordedSchema>, Failure> {
        if manifest.format != Manifest::FORMAT {
            return Err(Failure::Refused(format!(
                "the data is in format {}, and this release of trefoil reads format {}",
                manifest.format,
                Manifest::FORMAT
            )));
        }
        self.schema_named(manifest.schema).await
    }

    pub(super) async fn schema_named(self: &Arc<Self>, id: SchemaId) -> Result<Arc<RecordedSchema>, Failure> {
        if let Some(schema) = self.parts.schemas.already_parsed(id) {
            return Ok(schema);
        }
        let record = self.record_from_anywhere(id).await?;
        let _turn = self.parts.schemas.parsing.lock().await;
        if let Some(schema) = self.parts.schemas.already_parsed(id) {
            return Ok(schema);
        }
        let schema = blocking(move || RecordedSchema::read(id, record)).await?;
        let schema = Arc::new(schema.map_err(|error| Failure::Refused(error.to_string()))?);
        self.parts.schemas.remember(schema.clone());
        Ok(schema)
    }

    /// The stored format in force: the one that was last finalized, or else the one in which the network began.
    ///
    /// It never falls, and waits until this party has caught up. Another party may hear of a rise a moment later.
    pub async fn stored_format(self: &Arc<Self>) -> Result<u32, Failure> {
        let manifest = self.pin_newest().await?.manifest;
        Ok(self.targets_after(&manifest).await?.format)
    }

    /// The version that this party's own network file asks for, if the snapshot with `manifest` has yet to change to it.
    pub(crate) async fn pending_schema(
        self: &Arc<Self>,
        manifest: &Manifest,
    ) -> Result<Option<Arc<RecordedSchema>>, Failure> {
        Ok(self.targets_after(manifest).await?.next_version().cloned())
    }

    /// Whether a batch may be encoded under this schema: it is in force, or has been since the first batch came. From
    /// then on every version admits all the rows of those before it, so a merge can convert the batch.
    pub(super) fn has_been_in_force(&self, id: SchemaId) -> bool {
        self.schemas_in_force().contains(&id)
    }

    /// All such schemas.
    pub(super) fn schemas_in_force(&self) -> BTreeSet<SchemaId> {
        let history = self.log.history();
        let before_batches =
            history.after(0).take_while(|it| it.snapshot.change.added.is_empty()).count() as u64;
        match history.head().number {
            0 => [self.parts.schemas.first.id].into(),
            _ => history
                .after(before_batches.saturating_sub(1))
                .map(|it| it.snapshot.manifest.schema)
                .collect(),
        }
    }

    /// Until then the network can take any schema, whatever empty entries its log has.
    pub(super) fn has_had_a_batch(&self) -> bool {
        self.log.history().batches().next().is_some()
    }

    /// What may follow a snapshot with this manifest, by this party's own network file.
    pub(super) async fn targets_after(self: &Arc<Self>, manifest: &Manifest) -> Result<Targets, Failure> {
        let (known, is_empty) = (self.parts.schemas.targets.lock().clone(), !self.has_had_a_batch());
        let finalized = self.parts.finalized_format.now();
        if let Some(targets) = known.filter(|it| {
            (it.current, it.finalized) == (manifest.schema, finalized)
                && (is_empty || !it.starts_over)
                && (it.changed.is_none() || self.standing_lists_by_schema().keys().eq(&it.lists))
        }) {
            return Ok(targets);
        }
        let (current, first) = (self.schema_of(manifest).await?, self.parts.schemas.first.clone());
        let turn = self.parts.schemas.parsing.lock().await;
        let (from, wanted) = (current.clone(), first.clone());
        let targets = blocking(move || Targets::new(from, &wanted.version.definition, finalized)).await?;
        let mut targets = targets.map_err(|error| Failure::Refused(error.to_string()))?;
        drop(turn);
        targets.unchanged = self.for_lists(targets.unchanged).await?;
        let lists = self.standing_lists_by_schema();
        if let Some(next) = targets.next_version().cloned() {
            targets.changed = Some(match self.stranded_list(&lists, &current, &next).await? {
                Some(why) => Err(why),
                None => Ok(self.for_lists(next).await?),
            });
        }
        targets.lists = lists.into_keys().collect();
        if is_empty && matches!(targets.changed, Some(Err(_))) {
            let first = RecordedSchema::in_format(first.version.clone(), targets.format);
            (targets.changed, targets.starts_over) = (Some(Ok(first.into())), true);
        }
        if let Some(Err(error)) = &targets.changed {
            tracing::error!(%error, "the network file's schema is not applied, and {} stays", targets.current);
        }
        *self.parts.schemas.targets.lock() = Some(targets.clone());
        Ok(targets)
    }

    /// One of the standing lists of patients for each schema that has any.
    fn standing_lists_by_schema(&self) -> BTreeMap<SchemaId, BatchName> {
        let history = self.log.history();
        let standing = history.hospitals().flat_map(|hospital| history.standing_lists(hospital));
        standing.filter_map(|name| Some((history.batch(name)?.0.manifest.schema, name.clone()))).collect()
    }

    /// Why `next` may not follow `current`, if it would take a patient column from one of these `lists`.
    async fn stranded_list(
        self: &Arc<Self>,
        lists: &BTreeMap<SchemaId, BatchName>,
        current: &RecordedSchema,
        next: &RecordedSchema,
    ) -> Result<Option<SchemaError>, Failure> {
        for (&id, list) in lists {
            let own = self.schema_named(id).await?;
            if let Err(why) = next.version.check_reach_of(list, &own.version, &current.version) {
                return Ok(Some(why));
            }
        }
        Ok(None)
    }

    /// The schema that this party [wants](Targets::wanted) next. The proposer waits until all three name the same.
    pub(super) async fn wanted_schema(self: &Arc<Self>) -> Result<Option<SchemaId>, Failure> {
        let manifest = self.pin_newest().await?.manifest;
        let wanted = self.targets_after(&manifest).await?.wanted(&manifest.sizes);
        Ok(wanted.filter(|&it| self.repeats_under(it).is_none()))
    }

    /// How the network file's schema stands to the one named `current`.
    pub(crate) fn schema_change(&self, current: SchemaId) -> SchemaChange {
        let targets = self.parts.schemas.targets.lock().clone().filter(|targets| targets.current == current);
        match (targets.map(|targets| targets.changed), &*self.parts.schemas.last_failure.lock()) {
            _ if current == self.parts.schemas.first.id => SchemaChange::None,
            (Some(None), _) => SchemaChange::None,
            (Some(Some(Err(error))), _) => SchemaChange::Refused(error.to_string()),
            (Some(Some(Ok(next))), _) if let Some(why) = self.repeats_under(next.id) => {
                SchemaChange::Failed(why)
            }
            (Some(Some(Ok(_))), Some(failure)) => SchemaChange::Failed(failure.to_string()),
            (Some(Some(Ok(_))), None) | (None, _) => SchemaChange::Pending,
        }
    }

    /// Lists the store afresh, for the record of a schema in the log that it lacks.
    pub(crate) async fn lacks_a_schema(&self) -> Result<bool, StoreError> {
        let (schemas, logged) = (&self.parts.schemas, self.log.history().schemas());
        Ok(schemas.lacking(logged).await?.iter().any(|id| !schemas.given_up.lock().contains(id)))
    }

    /// Stores the record of every schema in the log, if need be from the other parties.
    pub(crate) async fn restore_schemas(self: &Arc<Self>, depth: Depth) -> Result<(), Failure> {
        let (schemas, logged) = (&self.parts.schemas, self.log.history().schemas());
        if depth == Depth::Contents {
            schemas.verified.lock().clear();
        }
        let mut given_up = BTreeSet::new();
        for id in schemas.lacking(logged).await? {
            match self.record_from_anywhere(id).await {
                Ok(record) => schemas.store_record(id, &record).await?,
                Err(failure) if self.needs_schema(id) => return Err(failure),
                Err(failure) => {
                    tracing::warn!(%failure, "a schema that is no longer in use has no record");
                    given_up.insert(id);
                }
            }
        }
        *schemas.given_up.lock() = given_up;
        Ok(())
    }

    fn needs_schema(&self, id: SchemaId) -> bool {
        let kept = &self.retained_numbers() | &self.ticketed_numbers();
        self.log.history().needed_schemas(kept).contains(&id)
    }

    /// After each new snapshot, looks for records that this party lacks, and compares the network file with it.
    pub(super) async fn keep_schemas(self: &Arc<Self>) -> Infallible {
        let mut grown = self.log.subscribe();
        loop {
            let pass = async { self.restore_schemas(Depth::Names).await.and(self.wanted_schema().await) };
            match pass.await {
                Ok(_) => _ = timeout(60 * POLL, grown.changed()).await,
                Err(failure) => {
                    tracing::warn!(%failure, "cannot read or store the schemas of the snapshots");
                    sleep(POLL).await;
                }
            }
        }
    }

    /// Tells a client of the snapshot with this number, or of the newest.
    pub(crate) async fn describe(self: &Arc<Self>, number: Option<u64>) -> Result<schema::Reply, Failure> {
        let newest = self.pin_newest().await?;
        let described = |snapshot, manifest: &Manifest| {
            schema::Reply::Snapshot(Description {
                snapshot,
                schema: manifest.schema,
                table_rows: manifest.sizes.table_rows.clone(),
                sizes: trefoil_store::encode(&manifest.sizes).into(),
            })
        };
        match number {
            None => Ok(described(newest.position.number, &newest.manifest)),
            Some(number) => match self.log.history().snapshot(number) {
                Some(snapshot) => Ok(described(number, snapshot.readable())),
                None => Err(Failure::Refused(format!("snapshot {number} is not kept"))),
            },
        }
    }

    pub(crate) async fn schema_record(self: &Arc<Self>, id: SchemaId) -> Result<schema::Reply, Failure> {
        self.pin_newest().await?;
        self.parts.schemas.record(id).await.map(schema::Reply::Record)
    }

    async fn record_from_anywhere(self: &Arc<Self>, id: SchemaId) -> Result<Bytes, Failure> {
        if let Ok(record) = self.parts.schemas.record(id).await {
            return Ok(record);
        }
        for peer in self.peers() {
            match self.ask::<Bytes>(peer, &Request::SchemaRecord(id)).await {
                Ok(record) if id.matches(&record) => return Ok(record),
                Ok(_) => tracing::error!(peer, "a party has sent a false record of {id}"),
                Err(failure) => tracing::debug!(%failure, "cannot fetch the record of {id}"),
            }
        }
        Err(Failure::Unavailable(format!(
            "the record of {id} is missing here, and no other party has sent it"
        )))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_format_is_written_only_once_it_is_finalized_or_stored() {
        let ddl = include_str!("../../../../workload/schema.sql").into();
        let definition = Definition { ddl, hospitals: 18, capacities: Vec::new() };
        let wanted = Definition { hospitals: 19, ..definition.clone() };
        let first = SchemaVersion::first(definition).unwrap();
        for (stored, finalized, written) in [(1, 1, 1), (1, 2, 2), (2, 1, 2)] {
            let current = Arc::new(RecordedSchema::in_format(first.clone(), stored));
            let targets = Targets::new(current.clone(), &wanted, finalized).unwrap();
            assert_eq!(targets.unchanged.id == current.id, stored == written);
            assert_eq!(targets.next_version().unwrap().format(), written);
            assert_eq!(targets.format, written);
        }
    }

    #[test]
    fn a_network_keeps_the_format_in_which_it_began_through_every_version() {
        let ddl = "CREATE TABLE t (a INT)".into();
        let definition = Definition { ddl, hospitals: 2, capacities: Vec::new() };
        let wanted = Definition { hospitals: 3, ..definition.clone() };
        let (first, own) = (SchemaVersion::first(definition).unwrap(), trefoil_wire::Release::own().stored);
        for (began, format) in [(RecordedSchema::new(first.clone()), 1), (RecordedSchema::first(first), own)]
        {
            let targets = Targets::new(began.into(), &wanted, 1).unwrap();
            assert_eq!((targets.format, targets.unchanged.id), (format, targets.current));
            let next = targets.next_version().unwrap();
            let next = Arc::new(RecordedSchema::read(next.id, next.record.clone()).unwrap());
            assert_eq!(Targets::new(next.clone(), &wanted, 1).unwrap().format, format);
            assert_eq!(Targets::new(next, &wanted, own).unwrap().format, own);
        }
    }
}
