# One scan for several waiting queries

**The idea.** In the busiest hour queries overlap. In a plaintext system they would share one pass over the data, since
reading is the cost. Here the cost is gates, so the question is how many gates two queries have in common.

**How we found out.** The circuit builder makes equal operations once, so two queries compiled as one already share all
that they can. We compiled each of the 36 pairs of cohort queries as `SELECT * FROM (first) one, (second) other`, and counted
(`cargo run --release -p trefoil-plan --example costs`, at 75 million rows).

| | gates saved |
| --- | --- |
| over all pairs, weighted by the workload | 0.3% |
| the best pair, `late_adverse_event` and `new_users` | 1.5% |

What they share is the scan trees' products of stored flags. Every other gate depends on a query's own filter.

**Not built into the scheduler.** Joined queries would share their rounds too, but overlapping queries already fill each other's
waits. Against 0.3% stands that the cheap query would wait for the dear one, and that one failed proof would end both. Only two
copies of the same text would gain much, and that is a cache of results by another name.

The planes that queries read are shared already, in the workers' caches.
