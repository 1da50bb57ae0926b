//! From a query's text to this party's own plan for it.

use tokio::sync::oneshot;
use trefoil_plan::{Disclosure, Options, PlanError, Query as Plan, ResultLayout};
use trefoil_schema::{Schema, Sizes};
use trefoil_store::Digest;
use trefoil_store::upload::Failure;
use trefoil_wire::Policy;

use super::{Queries, Query, Refusal};
use crate::jobs::{Class, JobSpec, Prepared, Sink};
use crate::ledger::Pinned;

/// Planners recurse over the query. Only the pages that are touched take memory.
pub(super) const STACK_BYTES: usize = 256 << 20;

impl Queries {
    /// Compiles on a thread of its own, where a panic harms no other query.
    pub(super) async fn compile(
        &self,
        query: &Query,
        snapshot: &Pinned,
    ) -> Result<(Prepared, ResultLayout), Refusal> {
        let turn = self.compilers.take(&query.researcher).await;
        let (schema, policy, sql) = (self.schema.clone(), self.policy, query.request.sql.clone());
        let (sizes, datasets) = (snapshot.sizes.clone(), snapshot.timelines.clone());
        let label = Digest::of("trefoil query on a snapshot", &(query.label, snapshot.position));
        let account = Digest::of("trefoil query's tries", &(&query.researcher, query.request.series()));
        let class = Class::Query(query.researcher.clone());
        let compile = move || {
            let _turn = turn;
            let Plan { graph, result: layout, .. } = plan(&schema, &sizes, &sql, policy)?;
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

pub(super) fn plan(schema: &Schema, sizes: &Sizes, sql: &str, policy: Policy) -> Result<Plan, Refusal> {
    let disclosure = match policy {
        Policy::Guarded { min_cell } => Some(Disclosure { min_cell, suppresses: false }),
        Policy::Open => None,
    };
    let query = trefoil_plan::compile(schema, sizes, sql, &Options { disclosure, ..Options::default() });
    query.map_err(|PlanError { message, span, help }| Refusal::Sql { message, span, help })
}
