//! How many patients of a new opt-out list its hospital had rows of. `crates/ingest/README.md` has the argument.
//!
//! The count is made once the list is in the log, from raw batches that have not yet been rewritten without its patients.
//! Nothing is opened. Each party keeps its shares of the count, and gives them to that hospital alone.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use trefoil_gates::rows::Shuffles;
use trefoil_ingest::{ListCount, RECENT_LISTS};
use trefoil_protocol::job::{Class, Delivery, JobSpec, Outcome, Sink};
use trefoil_store::upload::{CountShares, Failure, Reply};
use trefoil_store::{Batch, BatchKind, BatchName, Digest, History, Manifest, decode, encode};

use super::merge::Commit;
use super::parties::Request;
use super::proposer::random_number;
use super::running::Running;
use super::sources::{Input, Reader};
use super::{Ledger, POLL, blocking};
use crate::audit::DAY_S;

/// A list is counted within this time of its entry, or never. Its hospital's rewrites wait no longer for counts.
const TIME_LIMIT: Duration = Duration::from_secs(15 * 60);
/// A try fails if another list erases the timeline that it takes its seeds from.
const MAX_TRIES: usize = 4;
/// Fewer than a party lets run at once.
const COUNTS_AT_ONCE: usize = 4;
/// The plan has routes for each table group of each batch. Three years of nights in OMOP's tables are about 10,000.
const MAX_DATASETS: usize = 1 << 15;

/// A party keeps its shares for repeats of the command for at least so long.
pub(super) const KEPT_S: u64 = 30 * DAY_S;
const PREFIX: &str = "count/";
/// Each new count deletes up to so many old ones.
const DELETED_AT_ONCE: usize = 16;

/// A party's shares of a count, after the time at which it made them.
type Kept = (u64, CountShares);

/// The proposer's word to count.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct CountCommand {
    pub(super) list: BatchName,
    /// The snapshot whose timelines give the seeds of shuffles.
    pub(super) seeds: u64,
    pub(super) nonce: u64,
}

/// The counts of one party.
#[derive(Default)]
pub(super) struct Counts {
    /// Each gives the lineage of the shares that it has kept.
    pub(super) jobs: Running<Digest, CountCommand>,
    /// The recent lists whose counts have ended, and how. Only the proposer knows of other endings than a failed proof.
    ended: Mutex<BTreeMap<BatchName, Result<(), Failure>>>,
    /// At the proposer: since when each hospital has always had a count to come.
    busy_since: Mutex<BTreeMap<u32, Instant>>,
    has_news: Notify,
}

/// What the count of one list reads.
struct Subject {
    list: Batch,
    /// The batches of rows and the lists that were in force when it was added, with those that its refresh has superseded.
    earlier: Vec<Batch>,
    /// As in [`ListCount::recent`]. The hospital finds the same lists in its receipts.
    recent: Vec<Option<usize>>,
    /// That of the snapshot which has added it.
    manifest: Arc<Manifest>,
}

impl Subject {
    /// Fails if the count could no longer be what it was when the list was added.
    fn of(history: &History, name: &BatchName, now_s: u64) -> Result<Self, Failure> {
        let refuse = |why: &str| Err(Failure::Refused(why.into()));
        let Some((list, fate)) = history.batch(name).filter(|(list, _)| list.kind == BatchKind::Patients)
        else {
            return refuse("it is no opt-out list");
        };
        let (added, turn) = (fate.added.number, history.turn_of(list, 0));
        let snapshot = history.snapshot(added).expect("the log has the entry that has added a batch");
        if !is_recent(snapshot.time_s, now_s) {
            return refuse("no count was made in time, or it is no longer kept");
        }
        let earlier = history.batches_of(name.hospital).filter(|(batch, fate)| {
            let counts = batch.kind != BatchKind::Patients
                || history.stands(&batch.name) && history.turn_of(batch, 0) < turn;
            let was_in =
                history.was_in(&batch.name, added) || history.superseded_in(&batch.name) == Some(added);
            counts && was_in && fate.withdrawn.is_none_or(|it| it.number > added)
        });
        let earlier = Vec::from_iter(earlier.map(|(batch, _)| batch));
        let is_changed = |batch: &Batch| {
            !history.is_stored(&batch.name)
                || matches!(batch.kind, BatchKind::Rewritten { through, .. } if through >= turn)
        };
        if is_changed(list) || earlier.iter().copied().any(is_changed) {
            return refuse("your batches have been erased or withdrawn since, and no count was made before");
        }
        let datasets = earlier.iter().flat_map(|batch| &batch.manifest.datasets);
        if datasets.filter(|dataset| !dataset.chunks.is_empty()).count() > MAX_DATASETS {
            return refuse("you have too many batches; a refresh makes them one");
        }
        let lists = history.batches_of(name.hospital).filter(|(it, _)| it.kind == BatchKind::Patients);
        let lists = lists.filter(|(it, fate)| fate.added.number <= added && it.name != *name);
        let lists = BTreeSet::from_iter(lists.map(|(it, fate)| (fate.added.number, &it.name)));
        let recent = lists.iter().skip(lists.len().saturating_sub(RECENT_LISTS));
        let recent = recent.map(|(_, name)| earlier.iter().position(|it| it.name == **name)).collect();
        let earlier = earlier.into_iter().cloned().collect();
        Ok(Self { list: list.clone(), earlier, recent, manifest: snapshot.manifest.clone() })
    }
}

fn is_recent(time_s: u64, now_s: u64) -> bool {
    now_s.saturating_sub(time_s) < TIME_LIMIT.as_secs()
}

impl Ledger {
    /// The opt-out lists that may still be counted, as far as their time goes.
    fn recent_lists(&self) -> BTreeSet<BatchName> {
        let (history, now_s) = (self.log.history(), self.clock_s());
        let newest_first = (1..=history.head().number).rev().filter_map(|number| history.snapshot(number));
        let added = newest_first.take_while(|it| is_recent(it.time_s, now_s)).flat_map(|it| &it.change.added);
        let lists = added.filter(|batch| batch.kind == BatchKind::Patients);
        lists.map(|list| list.name.clone()).collect()
    }

    /// Names a list's count. After a restore, the same name may come again in another entry.
    fn count_name(&self, list: &BatchName) -> Digest {
        Digest::of("trefoil count", &(list, self.log.history().batch(list).map(|(_, fate)| fate.added)))
    }

    fn count_key(&self, list: &BatchName) -> String {
        format!("{PREFIX}{}", self.count_name(list))
    }

    pub(super) async fn kept_count(&self, list: &BatchName) -> Result<Option<CountShares>, Failure> {
        let cell = self.parts.term.catalog().get(&self.count_key(list)).await?;
        Ok(cell.and_then(|bytes| decode::<Kept>(&bytes)).map(|(_, shares)| shares))
    }

    pub(super) async fn keep_count(&self, list: &BatchName, kept: &Kept) -> Result<(), Failure> {
        let (key, value, cells) =
            (self.count_key(list), encode(kept), self.parts.term.catalog().list(PREFIX).await?);
        let is_old = |bytes: &[u8]| decode::<Kept>(bytes).is_none_or(|(time_s, _)| time_s + KEPT_S < kept.0);
        let old = cells.iter().filter(|(other, bytes)| *other != key && is_old(bytes)).take(DELETED_AT_ONCE);
        let writes = old.map(|(other, _)| (other.as_str(), None)).chain([(key.as_str(), Some(&value[..]))]);
        Ok(self.parts.term.write(&Vec::from_iter(writes)).await?)
    }
}

impl Commit {
    /// At the proposer: has all three parties count each new list.
    pub(super) async fn count_new_lists(self: &Arc<Self>) -> Infallible {
        let (mut grown, mut counting) = (self.ledger.log.subscribe(), FuturesUnordered::new());
        let mut begun = BTreeSet::new();
        loop {
            for list in self.lists_to_count() {
                if begun.len() < COUNTS_AT_ONCE && begun.insert(list.clone()) {
                    counting.push(async move {
                        let late = || Err(Failure::Unavailable("the count has taken too long".into()));
                        (timeout(TIME_LIMIT, self.have_counted(&list)).await.unwrap_or_else(|_| late()), list)
                    });
                }
            }
            tokio::select! {
                _ = grown.changed() => {}
                Some((ending, list)) = counting.next() => {
                    if let Err(failure) = &ending {
                        tracing::info!(%list, %failure, "the patients of a list are not counted");
                    }
                    begun.remove(&list);
                    self.counts.ended.lock().entry(list).or_insert(ending);
                    self.counts.has_news.notify_waiters();
                    self.erasures.wake();
                }
            }
        }
    }

    fn lists_to_count(&self) -> BTreeSet<BatchName> {
        let (mut lists, mut ended) = (self.ledger.recent_lists(), self.counts.ended.lock());
        ended.retain(|list, _| lists.remove(list));
        lists
    }

    /// At the proposer: the batches that are not to be rewritten or discarded yet, since a count has to read them first.
    pub(super) fn batches_to_count(&self) -> BTreeSet<BatchName> {
        let mut hospitals = BTreeSet::from_iter(self.lists_to_count().iter().map(|list| list.hospital));
        let mut busy_since = self.counts.busy_since.lock();
        busy_since.retain(|hospital, _| hospitals.contains(hospital));
        hospitals.retain(|&it| busy_since.entry(it).or_insert_with(Instant::now).elapsed() < TIME_LIMIT);
        drop(busy_since);
        let history = self.ledger.log.history();
        hospitals
            .into_iter()
            .flat_map(|it| history.batches_of(it))
            .map(|(batch, _)| batch.name.clone())
            .collect()
    }

    async fn have_counted(self: &Arc<Self>, list: &BatchName) -> Result<(), Failure> {
        let mut tries = 0;
        loop {
            let counted = async {
                // An earlier coordinator has made it.
                if tries == 0 && self.ledger.kept_count(list).await?.is_some() {
                    return Ok(());
                }
                let order = CountCommand {
                    list: list.clone(),
                    seeds: self.ledger.head().number,
                    nonce: random_number(),
                };
                let lineages = self.ledger.poll_all::<Digest>(&Request::Count(order)).await?;
                let differ =
                    || Failure::Unavailable("the parties finished different runs of the count".into());
                lineages.iter().all(|it| *it == lineages[0]).then_some(()).ok_or_else(differ)
            };
            match counted.await {
                Err(Failure::Unavailable(_)) if tries + 1 < MAX_TRIES => sleep(POLL).await,
                ending => return ending,
            }
            tries += 1;
        }
    }

    /// The lineage of this party's shares, once it has kept them.
    pub(super) async fn poll_count(self: &Arc<Self>, order: CountCommand) -> Result<Option<Digest>, Failure> {
        // An earlier try that ended later would overwrite this one's shares.
        self.counts.jobs.stop_all(|other| other.list == order.list && *other != order);
        self.counts.jobs.check_room(&order, |_| true)?;
        self.counts.jobs.poll(order.clone(), 0, self.clone().count(order)).await
    }

    async fn count(self: Arc<Self>, order: CountCommand) -> Result<Digest, Failure> {
        let ledger = &self.ledger;
        let pinned = ledger.for_own_work(ledger.pin(order.seeds).await?);
        let Subject { list, earlier, recent, manifest } =
            Subject::of(&ledger.log.history(), &order.list, ledger.clock_s())?;
        let schema = ledger.for_lists(ledger.schema_of(&manifest).await?).await?;
        let inputs = Reader::new(ledger, &schema).logged([list].into_iter().chain(earlier).collect()).await?;
        let seeds = pinned.manifest.datasets.iter().find(|it| it.has_secret_salts());
        let datasets =
            Vec::from_iter(inputs.iter().flat_map(|it| &it.manifest.datasets).chain(seeds).cloned());
        if !self.repair.restore(&datasets).await? || self.repair.has_still_lost(&datasets).await {
            return Err(Failure::Refused("some shares that the count reads are lost".into()));
        }
        let shuffles = if seeds.is_some() { Shuffles::WhereCheaper } else { Shuffles::Never };
        let graph = blocking(move || {
            let earlier = inputs[1..].iter().map(Input::source).collect();
            ListCount { schema: &schema.version.schema, list: inputs[0].source(), earlier, recent }
                .graph(shuffles)
        });
        let (label, account) = (Digest::of("trefoil count", &order), ledger.count_name(&order.list));
        let job = JobSpec {
            label,
            account,
            graph: graph.await?,
            datasets,
            sink: Sink::Return,
            class: Class::Background,
        };
        let outcome = self.run_unless_lost(job).await;
        if let Err(tampered @ Failure::Tampered(_)) = &outcome {
            // The hospital hears of it even if the proposer is the cheat.
            self.counts.ended.lock().insert(order.list.clone(), Err(tampered.clone()));
        }
        let shares = shares_in(&outcome?);
        let shares = shares.ok_or_else(|| Failure::Unavailable("the count gave no shares".into()))?;
        ledger.keep_count(&order.list, &(ledger.clock_s(), shares.clone())).await?;
        self.counts.has_news.notify_waiters();
        Ok(shares.lineage)
    }

    /// Waits a moment for this party's shares of a count, which its hospital asks for.
    pub(super) async fn await_count(&self, list: &BatchName) -> Result<Reply, Failure> {
        self.ledger.await_caught_up().await?;
        let news = self.counts.has_news.notified();
        // The shares are kept before a count ends or its batches are rewritten. So they are looked for last.
        let obstacle = Subject::of(&self.ledger.log.history(), list, self.ledger.clock_s()).err();
        let obstacle = self.counts.ended.lock().get(list).cloned().and_then(Result::err).or(obstacle);
        Ok(match (self.ledger.kept_count(list).await?, obstacle) {
            (Some(shares), _) => Reply::Counted(shares),
            (None, Some(tampered @ Failure::Tampered(_))) => return Err(tampered),
            (None, Some(failure)) => Reply::NotCounted(failure.to_string()),
            (None, None) => {
                _ = timeout(POLL, news).await;
                Reply::Noted
            }
        })
    }
}

fn shares_in(outcome: &Outcome) -> Option<CountShares> {
    let Delivery::Shares([first, second]) = outcome.groups.first()?.first()? else { return None };
    let bits = first.planes()?.into_iter().zip(second.planes()?).map(|(a, b)| [a.get(0), b.get(0)]);
    Some(CountShares { lineage: outcome.lineage, bits: bits.collect() })
}
