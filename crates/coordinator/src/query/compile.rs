//! From a query's text to this party's own plan for it.

use tokio::sync::oneshot;
use trefoil_plan::{Query as Plan, ResultLayout};
use trefoil_protocol::approval::Permit;
use trefoil_protocol::job::{Class, JobSpec, Sink};
use trefoil_protocol::planning::{STACK_BYTES, check_newest, plan};
use trefoil_protocol::query::Refusal;
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, Manifest};

use super::{Queries, Query};
use crate::jobs::Prepared;
use crate::ledger::Pinned;

impl Queries {
    /// Compiles on a thread of its own, where a panic harms no other query.
    pub(super) async fn compile(
        &self,
        query: &Query,
        snapshot: &Pinned,
        permit: Permit,
    ) -> Result<(Prepared, ResultLayout), Refusal> {
        let schema = self.ledger.schema_of(&snapshot.manifest).await?.version.schema.clone();
        let newest = self.ledger.pin_newest().await?.manifest.clone();
        let newest_schema = self.ledger.schema_of(&newest).await?;
        // Another party can put off a change of schema, but not the declarations that come with it.
        let pending = self.ledger.pending_schema(&newest).await?;
        let later_schemas =
            pending.into_iter().chain((newest.schema != snapshot.manifest.schema).then_some(newest_schema));
        let turn = self.compilers.take(&query.researcher).await;
        let (sql, links) = (query.request.sql.clone(), self.links);
        let Manifest { schema: schema_id, sizes, datasets, .. } = snapshot.manifest.clone();
        // The position covers the schema, except for snapshot 0, whose schema is the network file's.
        let label = Digest::of("trefoil query on a snapshot", &(query.label, snapshot.position, schema_id));
        let account = Digest::of("trefoil query's tries", &(&query.researcher, query.request.series()));
        let class = Class::Query(query.researcher.clone());
        let compile = move || {
            let _turn = turn;
            for later in later_schemas {
                check_newest(&schema, &later.version.schema, &sql, &permit)?;
            }
            let Plan { graph, result: layout, .. } = plan(&schema, &sizes, &sql, &permit, links)?;
            Ok((
                Prepared::new(JobSpec { label, account, graph, datasets, sink: Sink::Return, class }),
                layout,
            ))
        };

        let (done, compiled) = oneshot::channel();
        let thread = std::thread::Builder::new().name("compile".into()).stack_size(STACK_BYTES);
        thread.spawn(|| _ = done.send(compile())).map_err(|error| Failure::Unavailable(error.to_string()))?;
        let bug = "the planner failed on this query; please report it, and try another spelling";
        compiled.await.map_err(|_| Failure::Refused(bug.into()))?
    }
}
