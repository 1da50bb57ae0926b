//! When lists that are in the log come to name other rows. `crates/ingest/README.md` has the argument.
//!
//! That happens if a table with rows gets another patient column, and at stored format 3, before which a release may
//! have matched a `CHAR(n)` byte by byte, or passed over newer tables.
//! Neither the old timelines nor earlier rewrites can then be built on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trefoil_ingest::{Source, named_columns};
use trefoil_store::commit::PROPOSER;
use trefoil_store::upload::Failure;
use trefoil_store::{Batch, BatchKind, BatchName, Change, Manifest, RecordedSchema};

use super::Ledger;
use super::merge::STANDING_LISTS_FORMAT;
use super::parties::Request;
use super::sources::{Input, Reader};

/// Whether an earlier release may have missed rows that the lists of this `batch` name, in data under this `schema`.
/// A newer table counts only if they reach one of the `live` batches that has rows there.
fn may_have_missed(batch: &Input, schema: &RecordedSchema, live: &[(Input, bool)]) -> bool {
    let [own, now] =
        [batch.source().schema, &schema.version.schema].map(|it| named_columns(batch.source(), it));
    let was_passed_over = |table: &str| {
        own.iter().all(|(it, _)| it.name != table)
            && live.iter().any(|(it, _)| batch.reaches(it) && it.source().rows_of(table) > 0)
    };
    schema.format() < STANDING_LISTS_FORMAT
        && now.iter().any(|(table, column)| column.may_have_padding() || was_passed_over(&table.name))
}

/// Whether the lists of this `batch` may name other `stored` rows under the `new` schema than under the `old` one.
fn names_other_rows(
    batch: &Input,
    stored: &[Source<'_>],
    old: &RecordedSchema,
    new: &RecordedSchema,
) -> bool {
    let [before, after] = [old, new].map(|recorded| {
        let named = named_columns(batch.source(), &recorded.version.schema).into_iter();
        let mut names = Vec::from_iter(named.map(|(table, column)| (&table.name, column.name.clone())));
        names.retain(|(table, column)| {
            stored.iter().any(|it| it.rows_of(table) > 0)
                && old.version.schema.table(table).is_some_and(|it| it.column(column).is_some())
        });
        names.sort();
        names
    });
    before != after
}

impl Ledger {
    /// The same schema, as lists are matched under it: it says which columns still have the padding of a `CHAR(n)`. That
    /// follows from the entries of earlier versions, to which no later entry adds.
    pub(super) async fn for_lists(
        self: &Arc<Self>,
        recorded: Arc<RecordedSchema>,
    ) -> Result<Arc<RecordedSchema>, Failure> {
        if !recorded.version.schema.may_have_old_padding() {
            return Ok(recorded);
        }
        let mut filled_tables = BTreeMap::<_, BTreeSet<usize>>::new();
        for entry in self.log.history().after(0) {
            let Manifest { schema, sizes, .. } = &*entry.snapshot.manifest;
            for (table, &rows) in sizes.table_rows.iter().enumerate() {
                if rows > 0 && schema.version < recorded.id.version {
                    filled_tables.entry(*schema).or_default().insert(table);
                }
            }
        }
        let mut marked = Arc::unwrap_or_clone(recorded);
        for (id, tables) in filled_tables {
            let earlier = self.schema_named(id).await?;
            for table in tables {
                Arc::make_mut(&mut marked.version.schema)
                    .note_padding_of(&earlier.version.schema.tables[table]);
            }
        }
        Ok(marked.into())
    }

    /// The hospitals of the `wanted` batches whose lists may name other rows under `target` than in the newest snapshot, `parent`.
    pub(super) async fn rematched(
        self: &Arc<Self>,
        parent: &Manifest,
        target: &Arc<RecordedSchema>,
        wanted: impl Fn(&Batch) -> bool,
    ) -> Result<BTreeSet<u32>, Failure> {
        if parent.schema == target.id {
            return Ok(BTreeSet::new());
        }
        let old = self.for_lists(self.schema_of(parent).await?).await?;
        let mut reader = Reader::new(self, target);
        let batches = reader.live(&Change::default(), wanted).await?;
        let live = reader.live(&Change::default(), |_| true).await?;
        // The lists must reach the rows of superseded batches too, which the parent lacks.
        let superseded = {
            let history = self.log.history();
            history.superseded_batches().map(|(it, _)| it.clone()).collect()
        };
        let superseded = reader.logged(superseded).await?;
        let mut stored = Vec::from_iter(superseded.iter().map(Input::source));
        stored.push(Source { schema: &old.version.schema, sizes: &parent.sizes });
        let rematched = batches.iter().filter(|(batch, _)| {
            names_other_rows(batch, &stored, &old, target)
                || target.format() >= STANDING_LISTS_FORMAT && may_have_missed(batch, &old, &live)
        });
        Ok(rematched.filter_map(|(batch, _)| batch.hospital()).collect())
    }

    /// Whether the newest snapshot is of a format in which the lists of some `wanted` batch may have missed rows.
    pub(super) async fn has_doubtful_lists(
        self: &Arc<Self>,
        wanted: impl Fn(&Batch) -> bool,
    ) -> Result<bool, Failure> {
        let schema = self.schema_of(&self.newest_known().manifest).await?;
        if schema.format() >= STANDING_LISTS_FORMAT {
            return Ok(false);
        }
        let schema = self.for_lists(schema).await?;
        let is_known = |batch: &Batch| batch.manifest.schema.version <= schema.id.version;
        let mut reader = Reader::new(self, &schema);
        let batches = reader.live(&Change::default(), |it| is_known(it) && wanted(it)).await?;
        let live = reader.live(&Change::default(), |it| is_known(it) && !batches.is_empty()).await?;
        Ok(batches.iter().any(|(batch, _)| may_have_missed(batch, &schema, &live)))
    }

    /// Fails for a list of patients of which the log cannot tell whether they are erased.
    pub(super) async fn check_matched(self: &Arc<Self>, list: &BatchName) -> Result<(), Failure> {
        if !self.has_doubtful_lists(|it| it.name == *list && it.kind == BatchKind::Patients).await? {
            return Ok(());
        }
        let why = format!("an earlier release may have missed patients of {list}");
        Err(match self.stored_format().await? < STANDING_LISTS_FORMAT {
            true => Failure::Refused(format!("{why}. They are erased after `trefoil upgrade finalize`")),
            false => Failure::Unavailable(format!("{why}. The parties have yet to apply it again")),
        })
    }

    /// Waits a moment for the proposer's word that it has merged anew, which takes missed patients out of the answers.
    pub(super) async fn await_first_remerge(self: &Arc<Self>) -> Result<bool, Failure> {
        Ok(self.ask::<Option<u64>>(PROPOSER, &Request::Remerge(0)).await?.is_some())
    }

    /// The `change` as its entry has it. That goes by the `target`, since the parties do not hear at one moment that a
    /// format is finalized.
    pub(super) async fn marked(
        self: &Arc<Self>,
        change: Change,
        parent: &Manifest,
        target: &Arc<RecordedSchema>,
    ) -> Result<Change, Failure> {
        let rematches = target.format() >= STANDING_LISTS_FORMAT
            && !self.rematched(parent, target, |it| it.kind == BatchKind::Patients).await?.is_empty();
        let lists_stand = target.format() >= STANDING_LISTS_FORMAT && change.erases();
        Ok(Change { format: if lists_stand { STANDING_LISTS_FORMAT } else { 0 }, rematches, ..change })
    }
}
