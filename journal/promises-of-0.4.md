# The promises of 0.4.0, checked from outside

A model that had written none of Trefoil listed what the brief and the manual promise, and checked it with [the outside check](../scripts/promises/README.md) and with directed calls.
**No answer was wrong, nothing confirmed was lost, no withdrawn patient came back, and no node panicked.** The limit of 120 s on a call was broken in six of the eight loads that were judged. All figures are measured.

## What the check lacked

It judges what it says: each answer against PostgreSQL on just the batches that the receipts name. But refreshes could not run beside backups, had no opt-out list, and had no forgery in the self-test.
Nothing met caps, token keys, `REPAIR TABLES` or an upload's default wait. `--combined` adds all of those, and `--orders` gives it 303,000 rows. The two-minute form of CI has the load that it had, and passed.

**The signs of structures** are the plans of `explain`, for queries that were then answered on the same snapshot with the bytes that it had named. **The sign of a splice** is a merge's traffic in the proposer's log.
A spliced night sent 272 MB from a party, or up to 520 with updates. Other merges sent 716 MB or more. The check counts only nights under half of a `remerge`, so it misses some splices.

## The loads

The self-test caught all 91 forgeries of 486101. It had missed one in 486002, since the shares of superseded batches were not judged. With backups they now are.

All ran on three cores of a machine whose load was 50 to 370. Some shared those cores with another load, or with CI. The seeds 486008 and 486111 were chosen so that a refresh and an opt-out list come early.

| seed | build | options | faults | calls | answers | broken |
| --- | --- | --- | --- | --- | --- | --- |
| 486002 | 93b05b7f | `--combined --tables` | 20 | 3,585 | 1,272 | P8, by the check's fault |
| 486003 | | `--combined --orders` | 24 | | | not judged: B4860 kept the network closed |
| 486004 | | the same; 6 splices | 42 | 2,473 | 582 | P19, P35 |
| 486005 | | `--combined --tables --servers` | 27 | 1,519 | 511 | P35, P38 |
| 486006 | | `--combined --orders`; 4 splices | 25 | 2,114 | 476 | P35 |
| 486008 | | the same; 4 splices | 29 | 2,079 | 455 | P35 |
| 486101 | cfddd3a2 | `--combined --tables` | 27 | 2,626 | 910 | P35, P75 |
| 486111 | | `--combined --orders`; 1 splice | 20 | 1,774 | 367 | P35 |
| 486201 | the last | `--policy guarded --corrections --refreshes --backups`, two minutes | 14 | 900 | 385 | none |

- **P8.** The judge took a revision that no query had yet read for an ordinary snapshot. The run now reads each revision at its end.
- **P19** is [B4861](bugs/B4861-explain-counts-only-party-0.md). It was fixed by weakening the words, and the check now demands the exact bytes of party 0 only.
- **P35, P38.** Uploads took over 420 s at worst, and each went in at last. In 486004, 486008 and 486101, disks were lost faster than a merge could end, and [one finished merge was thrown away](bugs/X4862-a-finished-merge-is-thrown-away.md).
  In 486005 and 486006, two or three loads shared the cores, so a night of 12 s took 155 (X1842). A Cox model did not end in 420 s (X1841). 486111 ran beside CI, and its merges took up to 128 s. Its one query of 170 s was not traced. The limit was not changed.
- **P75** is [X4863](bugs/X4863-status-gave-up-on-a-busy-network.md), which is traced only in part.
- [B4860](bugs/B4860-an-interrupted-refresh-holds-up-reopen.md) is fixed, and its reproduction passes on the last build. If the hospitals are asked after a restore, the check now lets `reopen` and `confirm` wait for one whose refresh has begun.

113 directed calls on a small network did as the manual says, on 93b05b7f and on the last build, which is cfddd3a2 with the fix of L4881. Two expectations of the first run were the tester's slip of arithmetic.
16 more ran on cfddd3a2 with 270,000 rows.

## By group

| promises | exercised by | found |
| --- | --- | --- |
| uploads, snapshots, receipts, stale exports | every load | held |
| corrections, withdrawals and erasure | every load. The limits of a minute and of a week were not timed | held |
| exact answers | every load, on about 25 texts | held |
| refresh | over 1,700 answers after one, on 93b05b7f. Ended lists, refusals and the refresh after a lossy restore only by directed calls | held |
| token keys | 19 uploads with another key or none, on 93b05b7f; hashing and lists by directed calls | held |
| caps | 22 uploads that a cap had doubled, on 93b05b7f, where the cap also changed under load | held |
| stored orders and moves, sets, projections, the timeline of keys | 232 answers on 93b05b7f, 65 of them just after a splice; 59 on cfddd3a2, none of them just after one | held |
| the spliced night | 14 nights on 93b05b7f, 5 with updates and deletions; 314 answers on them. One night on cfddd3a2 | held |
| extracts | about 500 answers on 93b05b7f. 30 answers in two small loads had been changed by a withdrawal and a repair. At the large size one repair was directed, through a refresh and a killed party | held |
| waiting uploads | 45 calls that met an absence, on 93b05b7f; by hand, an absence of 155 s | held |
| kills, pauses, cuts, lost disks | every load; etcd and S3 only in 486005 | right answers; P35 and P75 as above |
| leases, tickets, saved tables, the audit | every load; tables and a few models in three | held |
| backups and restores | every load; all three parties went back in all but 486005 | B4860 |
| policy and budgets | only the short load 486201 | held |

## Not exercised

- **The lane.** No query was expensive enough. Nor were overload's bounds, or the 15 minutes of patience.
- Secrecy, cheating and the proofs. Equal traffic was compared only between repeats of one query on one snapshot, which does not show that traffic is independent of the data.
- Upgrades, earlier releases' data, keys, enrolment, TLS to stores, deployment and ARM.
- The proxy, the console, OMOP, ATLAS, most forms of SQL, most models, and files other than plain CSV.
- Clustered indexes, the full size, and every published speed.
- Full, failing or unsynced disks, wrong clocks, and upload windows.
- A repair of an extract within a load that has structures. The loads met the two only apart.
- That superseded batches are deleted at last. Extracts under the policy. etcd and S3 with structures, or on the final build.

## The changed tests

These are all existing tests that changed between 93b05b7f and cfddd3a2, and two commits beside those. They were read, and not run.

| test | change | verdict |
| --- | --- | --- |
| the disasters' last backups (9e6b34e8) | two more rounds after a discard, where it took one | The equality of objects is as strict, but a backup may take one more round. guarantees.md said that a batch leaves at the next run, which is false of a discarded one |
| the sweep by the log (ec261563) | waits for the first census | as strict |
| the split tests of the console, the judge and the scheduler | the same seeds and queries, in parts | as strict, or stricter, since each floor now holds for each part |
| `policy/costs.rs` | two queries are exempt from the ratio | Weaker in the ratio. Their own bounds of 760 and 640 gates are under the 1,168 and 951 that it had allowed |
| `tests/replaced.rs` | allows an offer before the hang-up | Looser there, with reason (T4760). It is stricter after the hang-up |
| the fork in `restores.rs` | waits until no change is pending | The same assertions, but it no longer meets a pending batch beside a fork |
| what a compaction opens | tests the two ways of `compact` apart | as strict for the old way. The new way is tested without a payload |
| `isolation.rs`, `policy/generated.rs`, `pair_totals`, the test of S4443, the losses in `restores.rs`, the gates of joins | more cases, or tighter assertions | stricter |
| the operators' values, `gates/tests/compile.rs`, the judge's `plain.rs` | new signatures | as strict |
| `.config/nextest.toml` | stretches the deadlines of one new test | no existing test is affected |
