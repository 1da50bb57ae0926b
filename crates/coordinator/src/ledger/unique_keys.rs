//! A `PRIMARY KEY` or `UNIQUE` key holds across one hospital's batches. `crates/ingest/README.md` has the argument.
//!
//! Whether a batch repeats a key depends on all that comes before it. So that is checked for each merge, on the very parent
//! and changes that the merge has, and no party begins the merge's jobs before it has seen every batch pass.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trefoil_gates::rows::Shuffles;
use trefoil_ingest::{KeyCheck, keyed_tables};
use trefoil_protocol::job::{Class, JobSpec, Sink};
use trefoil_schema::HOSPITAL_COLUMN;
use trefoil_store::upload::Failure;
use trefoil_store::{
    Batch, BatchName, Change, Dataset, Digest, Manifest, Position, RecordedSchema, SchemaId,
};
use trefoil_wire::PARTIES;

use super::check::{BitShares, open};
use super::intake::PendingChange;
use super::merge::{Commit, MergeCommand};
use super::parties::Request;
use super::sources::{Input, Reader};
use super::undoing::{Undoing, keys_gained};
use super::{Ledger, blocking};

/// What the check of a merge reads.
struct KeySources {
    /// Those of the hospitals that add rows with keys.
    new: Vec<Input>,
    /// The place of each in its entry.
    places: Vec<usize>,
    earlier: Vec<Input>,
    /// The hospitals whose rows are read from all their batches, and not from the timelines.
    whole: BTreeSet<u32>,
    timelines: Option<Input>,
    seeds: Option<Dataset>,
    undoing: Undoing,
}

/// A schema that gains a key, and the last change of each hospital whose rows then repeated it. The check is not made again
/// until all of those have changed.
#[derive(Default)]
pub(super) struct Repeating(parking_lot::Mutex<(SchemaId, BTreeMap<u32, Position>)>);

/// What one bit of the check is about.
#[derive(Clone)]
enum Judged {
    /// The withdrawal or replacement of this batch.
    Undoing(BatchName),
    Rows(Arc<Batch>),
    /// The stored rows of this hospital, under the keys that the schema gains.
    Stored(u32),
}

impl Judged {
    fn is(&self, pending: &PendingChange) -> bool {
        match self {
            Self::Undoing(name) => pending.withdrawn().as_ref() == Some(name),
            Self::Rows(batch) => pending.batch() == Some(batch),
            Self::Stored(_) => false,
        }
    }

    fn refusal(&self) -> Failure {
        Failure::Refused(match self {
            Self::Undoing(name) => format!(
                "{name} has deleted rows that cannot come back, since two of your rows would then share a PRIMARY KEY or \
                 UNIQUE key, so nothing was changed. First withdraw the later batch, or send its rows again with --update"
            ),
            Self::Rows(batch) => format!(
                "a row of {} has the PRIMARY KEY or a UNIQUE key of another of your rows, so nothing was added. \
                 Send rows that take the place of earlier ones with --update",
                batch.name
            ),
            Self::Stored(hospital) => format!(
                "rows of hospital {hospital} share a PRIMARY KEY or UNIQUE key that the schema gains, so it must refresh \
                 with an export that has each key once"
            ),
        })
    }
}

impl KeySources {
    fn datasets(&self) -> Vec<Dataset> {
        let batches = self.new.iter().chain(&self.earlier).flat_map(|it| &it.manifest.datasets);
        batches.chain(self.timelines.iter().flat_map(Input::rows)).chain(&self.seeds).cloned().collect()
    }

    fn graph(&self, target: &RecordedSchema) -> trefoil_gates::Graph {
        let check = KeyCheck {
            schema: &target.version.schema,
            batches: self.new.iter().chain(&self.earlier).map(Input::stamped).collect(),
            new: self.new.len(),
            whole: self.whole.clone(),
            timelines: self.timelines.as_ref().map(Input::source),
            guarded: self.undoing.guarded.clone(),
        };
        check.graph(if self.seeds.is_some() { Shuffles::WhereCheaper } else { Shuffles::Never })
    }
}

impl Input {
    /// Whether it adds keys to a table whose rows do not say, in a timeline, which hospital sent them.
    pub(super) fn has_keys_without_owners(&self, target: &RecordedSchema) -> bool {
        keyed_tables(&target.version.schema, self.source()).any(|it| it.column(HOSPITAL_COLUMN).is_none())
    }
}

impl Ledger {
    /// Which hospitals' stored rows are known to repeat a key that this schema gains, if any are.
    pub(super) fn repeats_under(&self, schema: SchemaId) -> Option<String> {
        let (known, mut hospitals) = self.repeating.0.lock().clone();
        hospitals.retain(|&it, last| known == schema && self.log.history().last_change_by(it) == *last);
        let reason = |hospital| {
            let (record, now) = self.record_of(hospital);
            let remedy = match record.is_awaited(&now) {
                true => {
                    ". Since the restore it has to run `trefoil batches` first. If that reports no loss, and its export \
                     needs the new schema, all three operators name it in `trefoil reopen --without-hospitals`"
                }
                false => "",
            };
            (!record.must_refresh(&now)).then(|| format!("{}{remedy}", Judged::Stored(hospital).refusal()))
        };
        let reasons = Vec::from_iter(hospitals.into_keys().filter_map(reason));
        (!reasons.is_empty()).then(|| reasons.join("; "))
    }

    /// `None` if no key can repeat.
    async fn key_sources(
        self: &Arc<Self>,
        parent: &Manifest,
        change: &Change,
        target: &Arc<RecordedSchema>,
        anew: bool,
    ) -> Result<Option<KeySources>, Failure> {
        let (rematched, undoing) =
            (self.rematched(parent, target, |_| true).await?, self.undoing(parent, change, target).await?);
        let mut reader = Reader::new(self, target);
        let added = reader.added(change).await?;
        let keyed =
            added.iter().filter(|it| keyed_tables(&target.version.schema, it.source()).next().is_some());
        let mut hospitals = BTreeSet::from_iter(undoing.withdrawn.keys().copied());
        let (mut whole, mut standing) = (hospitals.clone(), BTreeSet::new());
        for (batch, hospital) in keyed.filter_map(|it| Some((it, it.hospital()?))) {
            let history = self.log.history();
            let is_first = history.live_batches_of(hospital).next().is_none();
            let own = Vec::from_iter(change.added.iter().filter(|it| it.name.hospital == hospital));
            // These rows meet no others, and the hospital has compared them with each other.
            let is_refresh = own.iter().all(|it| it.refresh.is_some());
            let knew_keys = keys_gained(&target.version.schema, batch.source().schema).is_empty();
            if knew_keys && (is_first && own.len() == 1 || is_refresh) {
                continue;
            }
            hospitals.insert(hospital);
            standing.extend(history.standing_lists(hospital).cloned());
            let withdraws = change.withdrawn.iter().any(|it| it.hospital == hospital && history.is_live(it));
            if anew
                || rematched.contains(&hospital)
                || is_first
                || is_refresh
                || withdraws
                || batch.has_keys_without_owners(target)
            {
                whole.insert(hospital);
            }
        }
        if hospitals.is_empty() {
            return Ok(None);
        }
        let added = added.into_iter().enumerate();
        let (places, new): (Vec<usize>, _) =
            added.filter(|(place, _)| hospitals.contains(&change.added[*place].name.hospital)).unzip();
        let earlier =
            reader.live(change, |it| whole.contains(&it.name.hospital) || standing.contains(&it.name));
        let earlier =
            earlier.await?.into_iter().filter_map(|(batch, stays)| stays.then_some(batch)).collect();
        let timelines =
            if whole == hospitals { None } else { Some(reader.read(parent.clone(), None).await?) };
        let seeds = parent.datasets.iter().find(|it| !anew && it.has_secret_salts()).cloned();
        Ok(Some(KeySources { new, places, earlier, whole, timelines, seeds, undoing }))
    }
}

impl MergeCommand {
    fn key_check_label(&self) -> Digest {
        Digest::of("trefoil key check", &self.first_label())
    }
}

impl Commit {
    /// Stops the check of a merge that is called off, unless it has ended here. Only then can a party have seen its bits.
    pub(super) fn abandon_key_check(&self, order: &MergeCommand) {
        if self.key_checks.result(&order.key_check_label()).is_none() {
            self.key_verdicts.stop(&order.first_label());
            self.key_checks.stop(&order.key_check_label());
        }
    }

    /// Fails if a change of this order repeats a key. That change is refused, and the others wait for another merge.
    pub(super) async fn verify_keys(
        self: &Arc<Self>,
        (order, round): (&MergeCommand, u64),
        parent: &Manifest,
        change: &Change,
        target: &Arc<RecordedSchema>,
    ) -> Result<(), Failure> {
        let Some(sources) = self.ledger.key_sources(parent, change, target, order.anew).await? else {
            return Ok(());
        };
        let batches = sources.places.iter().map(|&place| Judged::Rows(change.added[place].clone().into()));
        let stored =
            |(hospital, name): (_, Option<_>)| name.map_or(Judged::Stored(hospital), Judged::Undoing);
        let judged = Vec::from_iter(sources.undoing.withdrawn.into_iter().map(stored).chain(batches));
        // The verdict outlasts the merge, which is called off as soon as one party has seen a batch fail. It may then
        // wait in vain for a party that has forgotten the order, so it takes no room from other tries.
        loop {
            self.key_verdicts.check_room(&order.label(), |_| false)?;
            let judging = self.clone().judge_keys(order.clone(), round, judged.clone());
            if self.key_verdicts.poll(order.label(), round, judging).await?.is_some() {
                return Ok(());
            }
            // An earlier round's verdict may have had the shares deleted that this one waits to read.
            if !self.ledger.intake.not_passed(order.pending_changes.clone()).is_empty() {
                return Err(Failure::Unavailable("a change of the merge no longer waits".into()));
            }
        }
    }

    async fn judge_keys(
        self: Arc<Self>,
        order: MergeCommand,
        round: u64,
        judged: Vec<Judged>,
    ) -> Result<(), Failure> {
        let look_up = |digest: &Digest| Some((*digest, self.ledger.intake.look_up(digest)?.0));
        let proposed = Vec::from_iter(order.pending_changes.iter().filter_map(look_up));
        let schema = order.schema;
        let shares: [Vec<BitShares>; PARTIES] = self.ledger.poll_all(&Request::Keys { order, round }).await?;
        if shares.iter().any(|bits| bits.len() != judged.len()) {
            return Err(Failure::Unavailable(
                "the parties have checked the keys of different batches".into(),
            ));
        }
        let (mut verdict, mut repeating) = (Ok(()), BTreeMap::new());
        for (bit, change) in judged.iter().enumerate() {
            if !open(&shares.each_ref().map(|bits| bits[bit]))? {
                continue;
            }
            if let &Judged::Stored(hospital) = change {
                // No query reads those rows until a refresh has superseded them, and that may need the new schema.
                let (record, now) = self.ledger.record_of(hospital);
                if record.must_refresh(&now) {
                    continue;
                }
                repeating.insert(hospital, self.ledger.log.history().last_change_by(hospital));
            }
            tracing::warn!(failure = %change.refusal(), "a change has failed the check of its keys");
            for (digest, pending) in proposed.iter().filter(|(_, it)| change.is(it)) {
                let tries = self.ledger.intake.changes_of(pending.name().hospital).0;
                for tried in tries.iter().filter(|it| it.digest == *digest) {
                    self.ledger.intake.end(digest, tried.rank.stamp, change.refusal()).await?;
                }
                if let Some(batch) = pending.batch() {
                    self.collector.discard(batch.folder()).await?;
                }
            }
            verdict = Err(Failure::Unavailable("a change of the merge has failed its check".into()));
        }
        if !repeating.is_empty() {
            *self.ledger.repeating.0.lock() = (schema, repeating);
        }
        self.ledger.repeats_under(schema).map_or(verdict, |why| Err(Failure::Refused(why)))
    }

    /// This party's shares of the bits of an order's check.
    pub(super) async fn poll_keys(
        self: &Arc<Self>,
        order: MergeCommand,
        round: u64,
    ) -> Result<Option<Vec<BitShares>>, Failure> {
        let (label, job) = (order.key_check_label(), order.job_name());
        // Only the proposer's own order sets a check going, and it may still be on its way here.
        if !self.merges.any(|it| *it == job) && !self.key_checks.any(|it| *it == label) {
            tokio::time::sleep(super::POLL / 50).await;
            return Ok(None);
        }
        self.key_checks.check_room(&label, |_| true)?;
        self.key_checks.poll(label, round, self.clone().check_keys(order, label)).await
    }

    async fn check_keys(
        self: Arc<Self>,
        order: MergeCommand,
        label: Digest,
    ) -> Result<Vec<BitShares>, Failure> {
        let parent = self.ledger.for_own_work(self.ledger.pin(order.parent.number).await?);
        let target = self.schema_for(&order, &parent).await?;
        let change =
            self.ledger.marked(self.change_for(&order, &parent)?.0, &parent.manifest, &target).await?;
        let Some(sources) = self.ledger.key_sources(&parent.manifest, &change, &target, order.anew).await?
        else {
            return Ok(Vec::new());
        };
        let datasets = sources.datasets();
        self.prepare_job(&order, &datasets).await?;
        let (graph, account) =
            (blocking(move || sources.graph(&target)).await?, self.account_for(order.parent));
        let job = JobSpec { label, account, graph, datasets, sink: Sink::Return, class: Class::Background };
        BitShares::all_of(&self.run_unless_lost(job).await?)
    }
}
