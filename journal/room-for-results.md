# Room for plans and results is given out in one order

A coordinator bounds the memory of its queries' plans and results. A query needs that room at all three parties, and keeps it at one while it waits for the others. Three independent choices can deadlock ([X2601](bugs/X2601-large-results-deadlock.md)).

**The rule.** Party 0 gives room to the earliest query that fits. The other two ask it, and give room to the queries that have it there. All three rooms are equal, so what fits at party 0 soon fits at the others. A query under 256 KiB neither asks nor waits.

**Waiting holds no turn.** A query gives its planner back first. It keeps its plan only within a common 64 MiB, and is otherwise planned again. It keeps its snapshot, but ends when the erasure of that is due.

**An attached query waits while one in its way gets on**: that one's job runs or waits for its turn, its client takes its result, or it ends while jobs can run. After 45 s of none of these, the query exits 3 with the cause.
A detached query waits on, since every holder ends: an offer lasts five minutes, a job that stands still is given up, and a result waits an hour for its client.

**After a takeover** the parties may have chosen differently. Each has a spare room of the same size for that. Party 0 gives it to queries that have room at another party, and the others to queries that have room at party 0. What is in the spare room counts against the regular one, so it empties first.

**A corrupt party** can claim that every query has room, which fills the spare room and no more. If party 0 does not answer, or leaves another party's room unused for 20 s, that party chooses by itself, and the client's limit on the last party ends the query.
The question names a query's label, and the answer follows from public sizes and times, so neither discloses anything.

**The design that lost** had an unconfirmed offer give way to an earlier query. But a client can confirm an offer that has given way, so the cycle would come back among confirmed queries.
