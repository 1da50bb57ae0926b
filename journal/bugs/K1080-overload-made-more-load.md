# K1080. Overload made more load

**How it showed.** At three times capacity, with coordinators short of processors, at most 11 of 243 queries were answered in 148 s, and planning began 2,178 times.

**Cause.** Planning ran inside a connection, which clients replaced after 0.6 s of silence. Every failure detector had a fixed wait. All jobs began at once. A party gave its jobs up 15 s after another's takeover.

**Fix.** See [overload](../overload.md).

**Test.** `a_query_whose_connection_is_replaced_is_planned_once`, the two tests of nodes that get "slower and slower", `jobs/availability.rs`, `scheduler/src/simulation/overload.rs`.
