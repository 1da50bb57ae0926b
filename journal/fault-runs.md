# Past runs under faults

These runs used to be in the manual. [The guarantees](../docs/guarantees.md) and [the fault suite's README](../crates/chaos/README.md) say what holds today.
**Unless they name a later one, the figures are of `8b0ad91` or of earlier commits**, from before [the fixes](bugs/) that followed it. Where such a run says that every promise held, it means the eleven below, under its own faults.

## The promises

| | promise | name in the check | how the record shows a breach |
| --- | --- | --- | --- |
| 1 | An acknowledged batch is held durably by all three parties, and every query admitted later has it. A withdrawn one is in no later query. | `Durable` | A query names an older snapshot than some call that ended before it began; or a receipt is no longer true at the end. |
| 2 | A query reads one snapshot of acknowledged batches, never part of a batch. | `OneSnapshot` | A census of all four tables differs from the snapshot that it names; or it has a batch that was not yet sent. |
| 3 | A result equals the plaintext result. A fault that cannot be repaired ends in an error. | `RightAnswer` | An answer differs by one character from the one worked out in plain Rust. |
| 4 | What a party sends depends only on the query text, the padded sizes and the result. | `EqualTraffic` | One text on equal padded sizes gives two values of `bytes_sent`, whatever was retried; or equal row counts are padded differently. |
| 5 | A query may be delayed or refused, but is never silently cut short. | `NotCutShort` | An answer lacks its last rows; or a call fails after printing some. |
| 6 | The same name with the same content succeeds and adds nothing. With other content it is refused. | `OneContent` | Two contents are acknowledged under one name; or a repeat is refused. |
| 7 | No call hangs, and exit 3 means that the same call may be tried again. | `NoHang` | A call takes over 120 s, or is still refused 120 s after the last fault; or the network does not come back. |
| 8 | Exit 2 is for bad input and 4 for tampering. A crash or a bad disk is neither. | `ExitCodes` | Any other code than 0 and 3, but for a name that is taken. |
| 9 | A retained snapshot gives its own answers until it is released. It is never read after a batch of it is withdrawn. After patients have withdrawn, it is read without them under a new number. | `Kept` | A pinned query names another snapshot, is refused, or is answered after the withdrawal; or a hold is refused although there is room. |
| 10 | A detached query's result waits until it is discarded, unless a party loses a disk or is away for 15 minutes. Promises 1 to 5 hold for it as of its detaching. | `Detached` | A fetch is refused with no such fault; or is answered after a discard. |
| 11 | A drain fails no query. | `Drain` | Exit 3 from a query, a detach or a fetch while nodes are drained in turn. |

These are promised too, and are tested through those above, by causing the fault:

- A dead or slow worker's tasks run elsewhere. A standby or a restart takes over from a coordinator, the old one is
  fenced, and clients attach again.
- A party with an old or empty catalog catches up before it signs or answers. Missing or damaged objects are fetched
  from their other holder, and a party that has lost everything but its keys is rebuilt.
- A party never goes below a snapshot that it has given a receipt for, while its catalog or its store has a trace of it. If no party has the
  entries up to it, the network stops, and `status` says what to do.
- An upload that is interrupted and resumed counts once. A sort by shuffle is right, and its traffic is fixed, whatever is retried.
- A query that is cancelled leaves nothing running: at the end `status` must come to show none.
- Nothing is deleted because an old catalog lacks it. A full disk refuses uploads and harms nothing.

## That the suite can fail

The checker's own tests doctor a good record in each way that it has to notice. `crates/chaos/mutants SCRATCH` builds a
copy of the source with one bug for each promise but the last, and runs the suite against each:

| plant | the bug | caught as | breaches |
| --- | --- | --- | --- |
| `stale` | a coordinator keeps to an old snapshot | `Durable` | 41 |
| `torn` | one table group is read from an older snapshot | `OneSnapshot` | 21 |
| `window` | a date window is one day short | `RightAnswer` | 59 |
| `leak` | the count of bytes sent depends on the data | `EqualTraffic` | 3 |
| `short` | a result loses its last row after a retry | `NotCutShort` | 8 |
| `rename` | other rows are acknowledged under an old name | `OneContent` | 6 |
| `hang` | a client that has lost its coordinator waits for ever | `NoHang` | 8 |
| `alarm` | a crash is reported as tampering | `ExitCodes` | 31 |
| `unkept` | holds are not repaired after a catalog is lost | `Kept` | 25 |
| `undead` | a result outlasts its discarding | `Detached` | 10 |

The last two were planted together, in one run. At `aae6e307`, after all but one of the fixes, all ten were caught again as in the table.

## Results on separate machines

Nine virtual machines of two cores, three to a party, with 5 ms each way between parties, and a tenth for the
clients. Each party had a three-member etcd, SeaweedFS, a coordinator, a standby and three workers. Six hospitals and
three researchers worked for 30 minutes, on 100,000 rows that grew to 235,000. **All eight promises held through 202
faults**, 615 batches and 220 snapshots.

| fault | count | |
| --- | --- | --- |
| kill | 54 | a worker, a coordinator, an etcd member, the S3 server, or both of a party's coordinators |
| pause | 34 | a machine, a party, or both its coordinators, for 3 to 5 s |
| two-way partition | 29 | a machine from all or from one party, or party from party, for 3 to 20 s |
| one-way partition | 25 | for 4 or 5 s |
| power cut, dropping unsynced writes | 27 | 22 of one machine, 1 of a party, 4 of all nine |
| full disk | 15 | for 5 s |
| clock skew | 15 | an hour ahead or two days behind, for 4 s |
| machine replaced by an empty one | 3 | two of them held a party's whole store |

The first 197 were drawn at random, one at a time and about 3 s apart. The last five, with the replacements, were chosen.

| call | | calls | done | exit 3 | median | 95th percentile | longest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| query | no faults (60 s) | 105 | 105 | 0 | 0.62 s | 6.3 s | 7.0 s |
| | faults | 1,934 | 1,930 | 4 | 0.71 s | 10.3 s | 28.7 s |
| upload | no faults | 79 | 55 | 0 | 4.1 s | 11.3 s | 11.6 s |
| | faults | 965 | 648 | 15 | 7.3 s | 35.8 s | 97.2 s |
| withdrawal | no faults | 4 | 4 | 0 | 6.3 s | 9.3 s | 9.3 s |
| | faults | 41 | 38 | 3 | 18.7 s | 52.2 s | 98.1 s |

The other uploads were killed on purpose or rightly refused. A quarter of the researchers' queries sort, which takes
about 6 s and sets the percentile without faults. The data grew during the faults, and the machines' traffic went
through tunnels on their own cores, so these waits are only a guide.

That run was of an earlier build and suite, before promises 9 to 11, the audit log, the workers' roster and the last fix in
[the journal](fault-suite.md). A build with the last three went through 57 more faults of the same eight kinds,
and kept every promise, with no exit 3. Its 399 queries under faults took 0.62 s at the median, 13.5 s at the 95th
percentile and 48 s at most.

Three things about the servers around Trefoil came out of it:

- SeaweedFS goes on refusing some writes after its disk has been full, **until it is restarted**. Undoing a full
  disk therefore included that restart.
- Its folder was made synchronous (`chattr +S`) for the power cuts. That was not tried without.
- S3 refuses requests when its clock and a node's are far apart. Calls then wait, or end with exit 3.

## Results on one busy machine

These are of commit `8612508`. Each was run once, side by side with the others and with CI,
on 32 cores at a load average of about 65 to 110. **All eleven promises held.**

| `chaos local` | faults | drains | calls | exit 3 | longest query | longest upload | longest withdrawal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `--seed 1 --standby` | 33 | 12 | 1033 | 0 | 25.6 s | 34.9 s | 25.0 s |
| `--seed 12 --burst 3` | 33 | 6 | 819 | 0 | 32.8 s | 33.0 s | 16.9 s |
| `--seed 61` | 33 | 6 | 640 | 0 | 18.4 s | 92.2 s | 88.3 s |

The limit is 120 s, so the last run had little room.

A separate check against DuckDB passed beside them, on 100,000 encounters. With seed 74424338, 351 queries were all answered rightly
through 40 faults, and so were the cohort queries after one party's whole store was damaged. With seed 74424257 and no faults,
all 13 queries of the workload were right, and passed the comparison of traffic on other rows of the same sizes.

These runs had no partitions, power cuts, full disks, clock skew, etcd or S3. The suite has met those only on the earlier builds above.

## Dead, slow and lossy links

`scripts/cut-links` cuts each kind of link in turn with a packet filter, beside `chaos load`. `cut-links rehearse` does so on one machine, and
`crates/trefoil/tests/links.rs` has short cases for CI. [The journal](partial-failures.md) says how links are found and gone round.

This run is of commit `f3935f1`, on 15 virtual machines of two cores, with 5 ms each way between parties. Each party had a three-member etcd,
SeaweedFS, a coordinator, a standby and two workers, so going round a worker's link costs it half of its processors. Three hospitals, three
researchers and the suite's other clients worked without a pause, and the data grew throughout. Each cut was of one direction and lasted 90 s; a row covers it and the 15 s after.
A *gap* is a time in which no query was answered. A quarter of the queries sort, and later gaps of 4 s are also just several sorts at once.

| cut | answers | longest gap | longest query | longest upload | exit 3 | `status` names it |
| --- | --- | --- | --- | --- | --- | --- |
| none | 308 | 1.8 s | 3.2 s | 7.4 s | 0 | |
| worker to worker, in a party | 253 | 2.1 s | 5.2 s | 8.7 s | 0 | yes |
| worker to worker, between parties | 214 | 3.3 s | 9.3 s | 18.1 s | 0 | yes |
| the same, 20% lost | 205 | 4.0 s | 5.8 s | 16.4 s | 0 | yes |
| the same, held to 64 kbit/s | 211 | 2.5 s | 8.5 s | 17.4 s | 0 | no |
| worker to its coordinator | 214 | 3.1 s | 7.2 s | 13.3 s | 0 | yes |
| coordinator to its worker | 185 | 2.1 s | 10.1 s | 21.6 s | 0 | yes |
| worker to its store | 159 | 4.9 s | 13.3 s | 23.6 s | 0 | yes |
| coordinator to its store | 166 | 3.9 s | 7.2 s | 20.8 s | 0 | yes |
| coordinator to a member of its catalog | 170 | 4.6 s | 7.1 s | 16.7 s | 0 | no |
| coordinator to all of its catalog | 162 | 2.9 s | 8.6 s | 22.4 s | 0 | yes |
| coordinator to the scheduler's | 167 | 4.6 s | 9.4 s | 28.1 s | 0 | no |
| coordinator to coordinator, parties 1 and 2 | 109 | 3.8 s | 11.0 s | 27.6 s | 0 | yes |
| coordinator to coordinator, 20% lost | 173 | 2.8 s | 15.6 s | 27.4 s | 0 | no |
| everybody to the scheduler's coordinator | 146 | **5.7 s** | 20.1 s * | 27.1 s | 8 * | no |
| party 1 to party 2, all links | 20 | 91.6 s | 23.1 s | 48.7 s | 39 | yes, and exit 3 |
| a whole party to its store | 16 | 90.2 s | 32.1 s | 104.2 s | 35 | yes, and exit 3 |
| a whole party to its catalog | 29 | 86.1 s | 15.2 s | 1.3 s | 20 | yes, and exit 3 |

\* Calls that began in the last seconds of the pause, and ran into the next cut.

The last three cannot be gone round; most calls then ended with exit 3 after 10 to 20 s. Before this work, the first cut stopped everything for 109 s.
No answer was wrong and no batch was lost, but the run showed three faults, which were mended afterwards:

- **The check reported `Detached` broken five times**, for detached queries that gave up after 15 s of the cut between parties. They now wait 15 minutes.
- **One gap was over the 5 s that we aim at.** The standby took over after 2.9 s, and then read a day's audit log for 2.3 s, a page at a time. It now reads 16 at once.
- While a catalog was down, uploads waited for the whole cut, and a detaching took 89 s to fail.

The last four cuts were then made again for 90 s each, at commit `28642ab`, but only on one machine, whose load average was about 140 on 32 cores. Every promise
held. The gap at the takeover was 4.2 s, though there was one of 5.6 s a minute later. With the catalog down, the longest upload took 16 s to be refused, and with the store
down 47 s. On separate machines, [a later run](#an-independent-check) had a gap of 3.9 s, though with fewer queries in its audit log.

What remains weak:

- **A narrow link is not seen**, since the probes are small. Only the doubling of late tasks goes round it. On one busy machine that gave a gap of 6 s.
- A standby does not listen, so a link *into* it is not probed. After a takeover `status` does not name such a link.
- A party with no standby cannot go round a dead link of its coordinator.

### In simulation

The real scheduler runs among simulated workers in simulated time, and a failure replays from its seed (`crates/scheduler/src/simulation`).
In 10,000 runs of 30 steps each, workers were killed, paused and slowed, coordinators restarted, and links cut and healed. Every job
ended, with no task tried over 32 times. `TREFOIL_SEEDS=10000 cargo test --release -p trefoil-scheduler whichever_links` takes 35 minutes of one core.

**Whole parties are not simulated.** The coordinator and the workers still take their clocks, sockets, threads and randomness from the
system. The commit of snapshots has a checked model of its own, and all else is tested on real processes, where a seed does not fix the timing.

## Long jobs

By hand, once each, on a local network of a million encounters and a busy machine. The sort joins `medications` to `encounters` on
`encounter_id`. A killed worker was started again after 2 s, and what it had sent is not counted. After each outage the sort gave the
same answer as without one. The goal for a lost worker is 15% more time and bytes.

| fault | cost |
| --- | --- |
| a worker killed at 15, 35, 55, 70, 85 and 95% of a sort of 49 s (10 ms each way) | 1.04, 1.12, 1.11, 1.13, 1.02 and 0.99 times the time; at most 2.5% more bytes |
| party 0 killed for 30 s, in a sort of 89 s (20 ms) | 119 s, and 0.3% more bytes |
| party 1 paused for 40 s, in that sort | 123 s |
| party 2 killed for ten minutes, in that sort | 689 s, and 0.3% more bytes |
| the proposer's coordinator killed 25 s into a withdrawal of 81 s (40 ms) | 82 s |
| the proposer's whole party killed for ten minutes, in such a withdrawal | 686 s |

## A year of nights

`scripts/year` has 18 hospitals upload 38 rows each for 365 nights, with four queries after each, on one machine of 8 cores. The batches are tiny, so that
their number shows. Times are in seconds, and those in brackets are of commit `63f624c`. A restart is of all three coordinators.

| nights | batches | upload | query | withdrawal | restart | store, MB | coordinator's memory, MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 73 | 1,314 | 0.85 | 0.04 | 3.3 (12.4) | 0.45 (0.54) | 22 | 1,172 |
| 146 | 2,628 | 1.13 | 0.06 | 5.4 (28.5) | 0.56 (0.82) | 32 | 1,025 |
| 219 | 3,942 | 1.39 | 0.10 | 8.5 (46.7) | 0.69 (1.11) | 46 | 928 |
| 292 | 5,256 | 1.61 | 0.13 | 15.4 (66.9) | 0.68 (1.32) | 62 | 916 |
| 365 | 6,570 | 1.87 | 0.12 | 24.3 (92.7) | 0.87 (1.67) | 78 | 786 |

Uploads and queries grow with the rows. **A withdrawal still grows with the number of batches**: the same rows in 18 batches take 3.2 s, so each batch
costs 3 ms, where it cost 14. The store keeps every raw batch and both logs for good, of which the logs were 5 MB here.

The catalog does not grow. Coordinators compact etcd, which held 0.8 MB after the 21,000 writes of the run above, and the catalog keeps only the newest 128
entries of the snapshot log at most. That last change came after these runs, in which a year's log took 2 MB of the catalog; a test has it at 200 snapshots.

## An independent check

Somebody who wrote none of the code listed what the documents promise, recorded what clients sent and got back while nodes failed,
and checked the record. From the fifth row on, that took a driver of its own, which is not kept. It compares each answer with DuckDB's on
exactly the batches that the receipts put in the answer's snapshot, and checks promises 1 to 5, 7 and 8 in every run.

The figures are of commit `464d579`, where each run was made once and **every promise held**. Unless a row says otherwise,
its network had a quiet machine of 8 cores.

| promise | how it was checked | figures |
| --- | --- | --- |
| 1 to 11 | `chaos local --seed 1 --standby` and `--seed 2 --burst 3` | 66 faults and 18 drains; no exit 3 |
| 1 to 10, with etcd and S3 | `chaos load` on nine machines, 5 ms each way | 11 power cuts, 3 of them of all nine; 18 partitions; 2 pauses. The longest query took 22 s, and upload 42 s |
| a standby goes round a dead link | `chaos load` and `cut-links --only 9 10 13 14 --pause 15` on 15 machines | gaps of 1.7, 2.4 and 3.9 s, the last with everybody cut off from the scheduler's coordinator. Only calls that met the cut between parties ended with exit 3 |
| right answers and equal traffic, under both policies | a separate check against DuckDB, with kills, pauses and a damaged store | 59 faults and 473 queries, none refused |
| the snapshot log comes back | old and empty disks, at the next party as soon as an upload was acknowledged; lost and damaged pages; a catalog restored under its coordinator; two and three catalogs at once | 141 faults, 702 snapshots, 1,349 batches and 3,322 queries; no exit 3 |
| lost shares come back | 1.5 million encounters. Five times a party lost everything, each as soon as a query had been answered. Then two lost their timelines at once | an answer within 1.3 s of each start, and after 58 s for the two |
| changes of schema and `remerge` outlast faults, and so does a retained snapshot | one after another without a pause, beside uploads and withdrawals, while nodes were killed or paused, or lost their disks | 69 faults; 13 each of changes and new merges; 1,649 queries, none refused |
| a long query carries on, on its own snapshot | a sort of 3 million encounters that takes 13 to 15 s alone, with a merge beside it. A worker, the coordinators or everybody was killed, or a party was away for 25 or 40 s | 14 of 14 were right, with the `bytes_sent` of a calm run |
| a short detached query outlasts an absent party | each party in turn, for 30 s | 3 of 3 |
| every answered query is in the three audit logs | old, empty and damaged disks, at one party after another | 154 faults and 3,398 queries |
| a spent budget and a withdrawn study stay so | each party in turn lost its catalog, its store or both, under the default policy | 21 faults; all 302 tries were refused |

Most of these had first been run at `b6e31b7`. That run, and one after its mend, found two things:

- **Answered queries could leave all three audit logs.** A party did not know an old catalog from a sound one, and so put off copying the newest
  queries. When parties came back with old disks a few seconds apart, 10 queries were lost for good. Since `613f8d5`, a coordinator copies all that
  it lacks whenever it takes charge.
- **A query that arrives just as a snapshot is committed can be charged twice** to its researcher's budget. The parties then admit it on
  different snapshots, and the client sends it again. That was seen once. A query is now charged only when the three have agreed on its snapshot.

This check did not cover full disks, clock skew, forks, changes of keys, a party that is away for minutes, or more than 3 million encounters. Only the
second and third rows had etcd, S3 or separate machines. It did not look whether the test for room opens the same bit after a crash, nor at the
audit log after several catalogs were lost at once.

## The outside check of all promises

[scripts/promises](../scripts/promises/README.md) is a second check, with more kinds of fault and request than the suite. It compares each answer with PostgreSQL's, and judges
the record against 41 of [the 80 promises](../scripts/promises/README.md). The others rest on the tests that are named there. It was run by reviewers (models) that wrote none of the fixes,
once on each seed, on a machine of 32 cores that was busy with builds and tests.

At `8b0ad91`, 21 runs found eleven promises broken. Since the first fixes, at `71e2cbc0`, it has run 75 times, mostly for eight minutes.
**In those 2,700 faults and 77,597 answers, no batch was lost and no answer was wrong.** [The journal](outside-check.md) has the earlier runs.

### What it has found

All of these are fixed, but for the first. It does not show the other [known issues](../docs/known-issues.md).

| promise | what happened | bug |
| --- | --- | --- |
| P35, P38, P75 | **Open.** With several times more work than cores, merges and sorts took over 120 s, and up to 310 s. A test query of `status` ran out of time. Once, at a load of 515, `status` found two parties not ready with no fault near, which is not explained | [X253](bugs/X253-a-study-s-join-is-slow.md) |
| P15 | At `8b0ad91`, a quotient of a quotient was not PostgreSQL's | [W5](bugs/W5-quotient-of-a-quotient.md) |
| P35 | Uploads and withdrawals waited behind other merges, and a fetch for a lost snapshot | [X301](bugs/X301-a-withdrawal-waited-for-a-merge-anew.md), [K304](bugs/K304-later-merges-overtook-waiting-hospitals.md), [X87](bugs/X87-fetch-hangs-on-a-lost-snapshot.md) |
| P36 | A list of revoked keys that could not be read passed for a revocation (by hand) | [B120](bugs/B120-unreadable-list-passes-for-a-revocation.md) |
| P41 to P43 | A kept snapshot was lost or refused after disks were lost, unmounted or damaged, and a hold was refused at a commit | [L14](bugs/L14-kept-snapshots-lost-with-catalogs.md), [B9](bugs/B9-keep-refused-at-a-commit.md), [B46](bugs/B46-unmounted-stores-pass-for-a-loss.md), [L320](bugs/L320-a-flipped-bit-in-a-catalog-was-believed.md), [L330](bugs/L330-a-hold-was-skipped-for-a-missing-object.md), [K400](bugs/K400-a-kept-snapshot-was-refused-while-parties-caught-up.md) |
| P44 | A detached query was ended by restarts, by a withdrawal, or by one wrong clock | [L17](bugs/L17-detached-queries-lost-to-restarts.md), [X302](bugs/X302-a-withdrawal-ended-a-detached-query.md), [K303](bugs/K303-one-clock-ended-queries-on-a-withdrawn-batch.md) |
| P45 | A discarded result came back with old backups (by hand) | [L331](bugs/L331-a-discarded-result-came-back.md) |
| P56 to P58 | A spent budget or a withdrawn study came back after lost catalogs or wrong clocks, and a query was charged twice | [L15](bugs/L15-old-catalogs-undo-withdrawals-and-charges.md), [S17](bugs/S17-budget-comes-back-after-losses-in-turn.md), [S351](bugs/S351-a-wrong-clock-gave-a-budget-back.md), [B2](bugs/B2-query-charged-twice-at-a-commit.md) |
| P61, P62 | A query, or its fetch, was missing from the audit logs | [L16](bugs/L16-audit-loses-queries-to-an-old-store.md), [B5](bugs/B5-audit-wrong-about-shares-sent.md), [S350](bugs/S350-a-fetch-left-the-audit-logs.md) |
| P63 | `audit` exited 4 with no tampering | [B4](bugs/B4-audit-cries-tampering-after-a-lost-catalog.md), [B230](bugs/B230-a-slow-catalog-passed-for-tampering.md), [B300](bugs/B300-a-log-not-whole-yet-passed-for-tampering.md), [L320](bugs/L320-a-flipped-bit-in-a-catalog-was-believed.md) |
| P75 | A coordinator took half a minute to take charge | [X210](bugs/X210-one-lost-request-stalls-a-start.md), [X252](bugs/X252-a-start-wrote-record-by-record.md) |

### The latest runs

These are of `aae6e307`, with eight minutes of load each, at a mean load average of 296: nine times more work than cores. `suppression` held too.

| seed | options | faults | answers | broken |
| --- | --- | --- | --- | --- |
| 96001 | `--policy guarded --short-timers --full-disks` | 38 | 1,591 | none |
| 96002 | `--servers` | 39 | 748 | P35, P38 (a) |
| 96003 | `--long-s 140` | 14 | 1,454 | P35 (b) |
| 96004 | `--keys --short-timers --faults 'keys\|disk\|commit'` | 40 | 1,327 | none |
| 96005 | `--policy guarded --skew --power-cuts --no-standby --short-timers` | 42 | 1,310 | P38 (c) |
| 96006 | `--no-standby --hours --short-timers --bad-disks --faults 'disk\|commit\|overlap\|everybody'` | 43 | 1,036 | none |

- (a) The open one. Three uploads and a withdrawal succeeded after up to 152 s, 125 of them with no whole party away. Ten faults and two changes of schema kept beginning their merge again. Left alone, it took 11 s.
- (b) The check's own doing. It keeps a coordinator down by holding the lock that shows it to be alive, here twice for 140 s. `dev alter` waits 30 s for a coordinator that it has killed to let go of
  that lock. By hand, it took 1 s beside a dead coordinator and 6 s beside a paused one.
- (c) The open one. A study's join was begun again by one fault after another, and by changes of schema, and exited 3 after 131 s.

By hand, at `74f9956c`: a detached sort outlasted a party's absence of 14 minutes (P28); of 140 queries of one researcher at once, 21 got exit 3 for the bound of 128 (P40); a 33rd ticket was
refused, and a result was there after 6.5 days and gone after 8 (P46). The bound of 512 has never been reached.

## What the suite does not show

This is about `crates/chaos`. The outside check covers some of it, and [lists its own limits](../scripts/promises/README.md).

- **Cheating.** Its faults are accidents. Altered messages and false proofs are tested in `crates/mpc` and
  `crates/coordinator`.
- **Traffic on the wire.** `bytes_sent` is the parties' own count of protocol bytes. Timing is not compared.
- **Both copies of a share lost.** Nothing survives that, so the suite lets one store be restored before it harms the
  next. Rot in a raw batch is found only by a withdrawal, by other damage, or by the daily scrub.
- **Size and speed.** The tables have at most a few hundred thousand rows, and the disclosure policy is open.
- **Secondary indexes and projections** that only large tables get. They are planes in the same objects as the rest.
- **New keys.** A node gets them by a restart with new settings. The suite restarts nodes, but with the keys that they had.
- **Several catalogs that are old at once.** That is tested in `trefoil/tests/records.rs`.
- **The audit log** under load. Its restoration is tested in `trefoil/tests/real_network.rs`.
- **Erasure.** It sees that withdrawn rows are in no answer, but not that their shares leave the disks, an old copy included.
- **What a fault costs.** A merge that began again, or a resumed upload that sent everything again, would pass.
- **Counts that must outlast a crash:** quotas, and the tries of a job. Nor can it see that masks are fresh after a restart.
- **Slow timers,** at their real length, or with random faults. Only `--in-turn` shortens them.
- **Upgrades, the proxy, the shell and the console** under faults. It runs one release, by single commands.
