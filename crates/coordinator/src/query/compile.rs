//! From a query's text to this party's own plan for it.

use tokio::sync::oneshot;
use trefoil_plan::{Query as Plan, ResultLayout, TablePlan, table_settings};
use trefoil_protocol::approval::Permit;
use trefoil_protocol::job::{Class, JobSpec, Sink};
use trefoil_protocol::planning::{STACK_BYTES, check_newest, plan_table, plan_with_stored};
use trefoil_protocol::query::Refusal;
use trefoil_schema::Schema;
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, Folder, Manifest};

use super::stored_tables::{Draft, timelines_of};
use super::{Queries, Query};
use crate::jobs::Prepared;
use crate::ledger::Pinned;

/// A query's job, and what comes of it.
pub(super) struct Compiled {
    pub job: Prepared,
    /// It has no planes if the job stores a table.
    pub layout: ResultLayout,
    pub table: Option<Draft>,
}

impl Queries {
    /// Plans the query. If that takes a vocabulary which cannot be read here, it waits for its repair.
    pub(super) async fn compile(
        &self,
        query: &Query,
        snapshot: &Pinned,
        permit: Permit,
    ) -> Result<Compiled, Refusal> {
        let schema = self.ledger.schema_of(&snapshot.manifest).await?.version.schema.clone();
        match (self.compile_once(query, snapshot, permit.clone()).await, &schema.vocabulary) {
            (Err(Refusal::Failed(Failure::Unavailable(_))), Some(vocabulary)) => {
                self.vocabularies.repair(vocabulary.id).await?;
                self.compile_once(query, snapshot, permit).await
            }
            (outcome, _) => outcome,
        }
    }

    /// Compiles on a thread of its own, where a panic harms no other query.
    async fn compile_once(
        &self,
        query: &Query,
        snapshot: &Pinned,
        permit: Permit,
    ) -> Result<Compiled, Refusal> {
        let schema = self.ledger.schema_of(&snapshot.manifest).await?.version.schema.clone();
        let schema = self.vocabularies.attach(&schema);
        let newest = self.ledger.pin_newest().await?.manifest.clone();
        let newest_schema = self.ledger.schema_of(&newest).await?;
        // Another party can put off a change of schema, but not the declarations that come with it.
        let pending = self.ledger.pending_schema(&newest).await?;
        let later_schemas =
            pending.into_iter().chain((newest.schema != snapshot.manifest.schema).then_some(newest_schema));
        let turn = self.compilers.take(&query.researcher).await;
        let (sql, links) = (query.request.sql.clone(), self.links);
        let Manifest { schema: schema_id, sizes, mut datasets, .. } = snapshot.manifest.clone();
        let (owner, settings) = (query.researcher.clone(), table_settings(&sql));
        if permit.hospitals.is_some() && (settings.store.is_some() || !settings.read.is_empty()) {
            return Err(Failure::Refused(
                "stored tables have all hospitals' rows, so a study cannot use them".into(),
            )
            .into());
        }
        let stored = self.stored_tables.for_query(&owner, snapshot, &settings.read, &mut datasets).await?;
        let (number, timelines) = (snapshot.position.number, timelines_of(snapshot));
        // The position covers the schema, except for snapshot 0, whose schema is the network file's.
        let label = Digest::of(
            "trefoil query on a snapshot",
            &(query.label, snapshot.position, schema_id, &permit.hospitals),
        );
        let account = Digest::of("trefoil query's tries", &(&query.researcher, query.request.series()));
        let class = Class::Query(query.researcher.clone());
        let compile = move || {
            let _turn = turn;
            let job = |graph, sink| Prepared::new(JobSpec { label, account, graph, datasets, sink, class });
            if let Some(fingerprint) = settings.store {
                let TablePlan { graph, layout } =
                    plan_table(&schema, &sizes, &sql, fingerprint, &permit, links, stored)?;
                let (folder, fingerprint) = (Folder::Table(label), Digest(fingerprint));
                let table = Some(Draft { owner, fingerprint, snapshot: number, timelines, layout, folder });
                return Ok(Compiled {
                    job: job(graph, Sink::Store(folder)),
                    layout: ResultLayout::default(),
                    table,
                });
            }
            for later in later_schemas {
                // The declarations are the later schema's, and the concepts are those that the query will use.
                let vocabulary = schema.vocabulary.clone();
                let later = Schema { vocabulary, ..Schema::clone(&later.version.schema) };
                check_newest(&later, &sql, &permit)?;
            }
            let Plan { graph, result: layout, .. } =
                plan_with_stored(&schema, &sizes, &sql, &permit, links, stored)?;
            Ok(Compiled { job: job(graph, Sink::Return), layout, table: None })
        };

        let (done, compiled) = oneshot::channel();
        let thread = std::thread::Builder::new().name("compile".into()).stack_size(STACK_BYTES);
        thread.spawn(|| _ = done.send(compile())).map_err(|error| Failure::Unavailable(error.to_string()))?;
        let bug = "the planner failed on this query; please report it, and try another spelling";
        compiled.await.map_err(|_| Failure::Refused(bug.into()))?
    }
}
