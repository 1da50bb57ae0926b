# T20. The fixes in ed4d51c, which did not land

ed4d51c is mostly features and speed work on top of 8b0ad91, and CI refused it. One cause was that the protocol's version had not been recorded again
after a last change. The other was [T5](T5-stolen-key-test-missed-its-snapshot.md). These are the bugs that its journal, guides and tests name, and those seen in its changes to the
store, the ledger, the jobs and the wire. Its large changes to the planner, the scheduler and the proxy were not read line by line.

## Bugs that 8b0ad91 has

| bug | now |
| --- | --- |
| An upload hung when a party gave its receipt and came back with old disks | fixed: [X35](X35-upload-hangs-after-one-receipt.md) |
| A worker panicked on an object that was cut short in S3 | fixed: [X4](X4-unreadable-object-never-repaired.md) |
| A detached query was lost when two parties had stored its result, or after a withdrawal and a restart | fixed: [L17](L17-detached-queries-lost-to-restarts.md) |
| Queries that were logged under slow clocks were not copied back to an audit log | fixed: whole logs are compared at each start ([L16](L16-audit-loses-queries-to-an-old-store.md)) |
| An entry that no party could read gave empty answers | fixed: [L90](L90-unreadable-entry-passes-for-none.md), with ed4d51c's test |
| A query that met a commit was charged twice | fixed: [B2](B2-query-charged-twice-at-a-commit.md) |
| Checkpoints outlasted an erasure | fixed: [S19](S19-withdrawn-batch-stays.md) |
| A quotient of a quotient differed from PostgreSQL's | fixed: [W5](W5-quotient-of-a-quotient.md). ed4d51c's queries are in `behaviour/types.slt` |
| A division failed on a value that no row had, or in a row that its own conditions drop | fixed: [W13](W13-error-from-a-value-that-no-row-has.md), [W14](W14-errors-from-rows-that-are-not-taken.md). ed4d51c's queries are in `scans/sorted.sql` |
| The proxy accepted an unknown setting | fixed: [C13](C13-proxy-ignores-settings.md) |
| A party could backdate a query out of `audit --since` (named there, not mended) | fixed: [S13](S13-one-party-hides-a-query-by-its-time.md) |
| A number or text that outgrew its limit told of one row (likewise) | fixed: [S10](S10-one-row-raised-an-error.md) |
| `no_gate_is_taken_from_a_revoked_worker` stuck now and then | fixed: [T3](T3-gate-test-stuck.md) |
| `a_cheating_hospital_is_refused_alone` took "try again" from a network that had just started for its verdict | ed4d51c's form is taken over |
| A link that is narrow but alive is not seen | stays, as journal/fault-runs.md says. It costs time, and no answer |

## Bugs that came with its features

8b0ad91 has none of these: four leaks through saved tables, studies and rewritten snapshots; a client that asked the parties for more after it had opened a result;
a hang when a table was stored; a wrong month from a stored month; `backup` on etcd, which takes no empty key; results that the release before had stored and
it could not read; and five faults in how lists of withdrawn patients met refreshes, retained snapshots and detached queries.

## The simulator stays out

`crates/simulator` runs all nodes and clients as threads of one process, and replaces three dozen functions of the C library at link time.

- It needs shipped code changed: the command as a library, another source of randomness for keys, and a launcher in the fault suite's client.
- Queries are now planned in a child process ([X1](X1-short-text-exhausts-memory.md)), which its scheduler of threads and its clock do not reach.
- Its load and several of its scenarios use features that are not here, such as corrections and refreshes.

It found four bugs that the fault suite had passed many times, so it is worth porting. That is more than a small change.
