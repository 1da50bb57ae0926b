//! From a query's text to this party's own plan for it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use trefoil_plan::{Query as Plan, ResultLayout, TableOptions};
use trefoil_protocol::job::{Class, JobSpec, Sink};
use trefoil_protocol::query::Refusal;
use trefoil_protocol::retention::RetentionRequest;
use trefoil_protocol::tables::{TableShares, may_read_stored};
use trefoil_sandbox::permit::Permit;
use trefoil_sandbox::planning::{check_newest, check_open, plan_with};
use trefoil_sandbox::{Limits, Work};
use trefoil_schema::{Schema, Sizes};
use trefoil_store::upload::Failure;
use trefoil_store::{ChunkSize, Dataset, Digest, Folder, Manifest, encode};
use trefoil_wire::{Links, PARTIES, Role};

use super::room::Reservation;
use super::tables::{Claim, Readable};
use super::turns::{MAX_WAIT, Turn};
use super::{Queries, Query};
use crate::jobs::Prepared;
use crate::ledger::Pinned;

/// Another party may take this many times as long to plan a query, on a slower machine or behind other queries.
const PLANNING_SKEW: u32 = 20;
const MAX_PLANNING_SKEW: Duration = Duration::from_secs(90);

/// Makes a query's job, in a child process.
#[derive(Clone, Serialize, Deserialize)]
pub struct Compile {
    sql: String,
    permit: Permit,
    schema: Arc<Schema>,
    later_schemas: Vec<Arc<Schema>>,
    closed_tables: BTreeMap<String, String>,
    sizes: Sizes,
    links: Links,
    label: Digest,
    account: Digest,
    datasets: Vec<Dataset>,
    class: Class,
    snapshot: u64,
    tables: Readable,
}

/// What comes of a [`Compile`].
#[derive(Serialize, Deserialize)]
pub struct Compiled {
    job: Prepared,
    layout: ResultLayout,
    charged_bits: u64,
    /// The saved tables that it reads, and the one that it makes, with blank commitments.
    read: Vec<Folder>,
    made: Option<(String, TableShares)>,
}

impl Work for Compile {
    const NAME: &str = "compile";
    type Output = Compiled;

    fn limits(&self) -> Limits {
        Limits::for_tables(&self.sizes)
    }

    fn run(self) -> Result<Compiled, Refusal> {
        let Compile {
            sql,
            permit,
            schema,
            later_schemas,
            closed_tables,
            sizes,
            links,
            label,
            account,
            datasets,
            class,
            snapshot,
            tables,
        } = self;
        for later in later_schemas {
            check_newest(&schema, &later, &sql, &permit)?;
        }
        check_open(&schema, &closed_tables, &sql)?;
        let stored =
            TableOptions::new(tables.iter().map(|(id, (layout, _))| (*id, layout.clone())).collect());
        let Plan { graph, result: layout, charged_bits, tables: used, .. } =
            plan_with(stored, &schema, &sizes, &sql, &permit, links)?;
        let datasets = used.datasets(datasets, |id| tables[id].1.clone());
        let (read, folder) =
            (used.read.iter().map(|id| tables[id].1.folder).collect(), Folder::Table { snapshot, id: label });
        let made = used.made.map(|(name, id, layout)| {
            let (planes, stage) = (&graph.outputs[0].indices, &graph.stages[graph.outputs[0].stage]);
            let size = ChunkSize { planes: planes.len(), rows: stage.program.output_lens()[planes[0]] };
            let dataset = Dataset { folder, size, chunks: vec![Default::default(); stage.chunks] };
            (name, TableShares { version: trefoil_wire::engine(), id, layout: encode(&layout), dataset })
        });
        // A party can have a table made again by claiming to have lost it, so all tries at one count together.
        let (sink, account) = made.as_ref().map_or((Sink::Return, account), |(_, table)| {
            (Sink::Store(folder), Digest::of("trefoil table's tries", &(&class, snapshot, table.id)))
        });
        let job = Prepared::new(JobSpec { label, account, graph, datasets, sink, class });
        job.check_size(u64::MAX).map_err(Failure::from)?;
        Ok(Compiled { job, layout, charged_bits, read, made })
    }
}

impl Queries {
    /// Compiles when it is the query's turn, and waits for the memory that its plan and its result take here.
    pub(super) async fn compile(
        &self,
        query: &Query,
        snapshot: &Pinned,
        permit: Permit,
        max_wait: Duration,
    ) -> Result<(Prepared, ResultLayout, u64, Reservation), Refusal> {
        let ((work, listed), began) = (self.work_for(query, snapshot, permit).await?, Instant::now());
        let (Compiled { job, layout, charged_bits, read, made }, turn) =
            self.recall_or_plan(query, &work, max_wait).await?;
        let is_recalled = turn.is_none();
        let tables = self.claim_tables(query, (job.id, work.snapshot), read, made).await?;
        drop(listed);
        let mut reservation = self.room.enqueue((query.label, job.id), &query.researcher, job.held_bytes());
        reservation.tables = tables;

        // A query that waits for room holds nothing that another waits for.
        let parked = self.room.park(job.plan_bytes());
        let job = (parked.is_some() || reservation.is_granted()).then_some(job);
        drop(turn);
        let (gets_on, can_run) = (|job| self.jobs.gets_on(job), || self.jobs.can_run());
        tokio::select! {
            biased;
            () = reservation.granted(|| self.room_elsewhere(query.label)) => {}
            failure = reservation.standstill(max_wait, gets_on, can_run) => return Err(failure.into()),
        }
        let mut job = match job {
            Some(job) => job,
            None => self.recall_or_plan(query, &work, max_wait).await?.0.job,
        };
        // Another party may have lost its saved plan.
        let skew = if is_recalled { MAX_PLANNING_SKEW } else { PLANNING_SKEW * began.elapsed() };
        job.planning_skew = MAX_PLANNING_SKEW.min(skew);
        Ok((job, layout, charged_bits, reservation))
    }

    /// Fails if the query cannot be planned, or lacks a saved table. It waits for no room.
    pub(super) async fn check_tables(
        &self,
        query: &Query,
        snapshot: &Pinned,
        permit: Permit,
    ) -> Result<(), Refusal> {
        let (work, _listed) = self.work_for(query, snapshot, permit).await?;
        let (Compiled { job, read, made, .. }, _turn) = self.plan_in_turn(query, &work, MAX_WAIT).await?;
        self.claim_tables(query, (job.id, work.snapshot), read, made).await?;
        Ok(())
    }

    /// Whether a query has room at each other party that answers.
    async fn room_elsewhere(&self, label: Digest) -> [Option<bool>; PARTIES] {
        let [next, last] = self.peers.call(RetentionRequest::HasRoom(label)).await;
        let mut by_party = [None, next, last];
        by_party.rotate_right(self.ledger.endpoint().party());
        by_party
    }

    /// The claim is on all tables that the plan may come to read.
    async fn work_for(
        &self,
        query: &Query,
        snapshot: &Pinned,
        permit: Permit,
    ) -> Result<(Compile, Option<Arc<Claim>>), Refusal> {
        let schema =
            self.vocabularies.attach(&self.ledger.schema_of(&snapshot.manifest).await?.version.schema);
        let newest = self.ledger.pin_newest().await?.manifest.clone();
        let newest_schema = self.ledger.schema_of(&newest).await?;
        // Another party can put off a change of schema, but not the declarations that come with it.
        let pending = self.ledger.pending_schema(&newest).await?;
        let later_schemas = pending
            .into_iter()
            .chain((newest.schema != snapshot.manifest.schema).then(|| newest_schema.clone()));
        let later_schemas = later_schemas.map(|later| later.version.schema.clone()).collect();
        let closed_tables = match Role::of_asker(&query.researcher) {
            Role::Hospital(_) => BTreeMap::new(),
            _ => self.ledger.tables_that_lists_miss(snapshot, &newest_schema.version.schema).await?,
        };
        let (sql, links) = (query.request.sql.clone(), self.links);
        let Manifest { schema: schema_id, sizes, datasets, .. } = snapshot.manifest.clone();
        // The position covers the schema, except for snapshot 0, whose schema is the network file's.
        let label = Digest::of("trefoil query on a snapshot", &(query.label, snapshot.position, schema_id));
        let account = Digest::of("trefoil query's tries", &(&query.researcher, query.request.series()));
        let class = Class::Query(query.researcher.clone());
        let (tables, claim) = match may_read_stored(&sql) {
            true => Some(self.readable_tables(&query.researcher, snapshot.position).await?),
            false => None,
        }
        .unzip();
        #[cfg(test)]
        super::tables::tests::hold_planning(&sql).await;
        let snapshot = snapshot.position.number;
        let work = Compile {
            sql,
            permit,
            schema,
            later_schemas,
            closed_tables,
            sizes,
            links,
            label,
            account,
            datasets,
            class,
            snapshot,
            tables: tables.unwrap_or_default(),
        };
        Ok((work, claim))
    }

    /// A plan that the last coordinator has saved takes no turn.
    async fn recall_or_plan(
        &self,
        query: &Query,
        work: &Compile,
        max_wait: Duration,
    ) -> Result<(Compiled, Option<Turn>), Refusal> {
        let inputs = || Digest::of("trefoil plan's inputs", &(trefoil_wire::engine(), work));
        let is_resumed = query.times_s.is_none()
            || query.confirmation.borrow().is_some()
            || query.trail().is_some_and(|trail| self.audit.has_inherited(trail.question()));
        if is_resumed
            && let Some((job, (layout, charged_bits, read, made))) = self.jobs.saved_plan(inputs()).await
        {
            return Ok((Compiled { job, layout, charged_bits, read, made }, None));
        }
        let began = Instant::now();
        let (mut it, turn) = self.plan_in_turn(query, work, max_wait).await?;
        it.job.save_as(inputs, &(&it.layout, it.charged_bits, &it.read, &it.made), began.elapsed());
        Ok((it, Some(turn)))
    }

    /// If the query reads a vocabulary that cannot be read here, it waits for the repair of that.
    async fn plan_in_turn(
        &self,
        query: &Query,
        work: &Compile,
        max_wait: Duration,
    ) -> Result<(Compiled, Turn), Refusal> {
        // Clients of the last release do not know that refusal.
        let for_clients = |refusal| match refusal {
            Refusal::NoVocabulary(_) => Failure::Unavailable(refusal.to_string()).into(),
            other => other,
        };
        match (self.planners.run(&query.researcher, work, max_wait).await, &work.schema.vocabulary) {
            (Err(refusal @ Refusal::NoVocabulary(_)), Some(vocabulary)) => {
                let repair = tokio::time::timeout(max_wait, self.vocabularies.repair(vocabulary.id));
                repair.await.map_err(|_| for_clients(refusal))??;
                let work = Compile { schema: self.vocabularies.attach(&work.schema), ..work.clone() };
                self.planners.run(&query.researcher, &work, max_wait).await.map_err(for_clients)
            }
            (planned, _) => planned.map_err(for_clients),
        }
    }
}
