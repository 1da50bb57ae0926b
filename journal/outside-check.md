# The outside check of all promises: its earlier runs

These notes were written as the runs were made, oldest first, so what they call open or unexplained was so then.
[journal/fault-runs.md](fault-runs.md#the-outside-check-of-all-promises) has the totals, where each breach was fixed, and the latest runs.

[scripts/promises](../scripts/promises/README.md) judges a record against [the 80 promises](../scripts/promises/README.md). Somebody who wrote none of the fixes ran it at
commit `71e2cbc0`, once on each seed, with 8 to 10 minutes of load. Builds and tests shared the machine's 32 cores. **In 432 faults and 11,254 answers,
no batch was lost and no answer was wrong.** Four runs held every promise, and nine did not.

| seed | options | mean load | faults | answers | broken |
| --- | --- | --- | --- | --- | --- |
| 71001 | `--short-timers` | 282 | 26 | 280 | P35, P38 (a) |
| 71002 | `--policy guarded --no-standby --hours` | 275 | 24 | 405 | P35 (a), P41 (c) |
| 71003 | `--keys --short-timers` * | 274 | 24 | 427 | P35, P38 (a) |
| 71004 | `--policy guarded --servers` | 252 | 28 | 761 | P35, P38 (b) |
| 71005 | `--long-s 140` * | 247 | 16 | 349 | none |
| 71006 | `--policy guarded`, in the check's first form | 261 | 27 | 1,274 | P35, P38 (b) |
| 71007 | `--policy guarded --short-timers` | 300 | 31 | 1,175 | P35 (b) |
| 71008 | `--full-disks --no-standby` * | 302 | 42 | 923 | none |
| 71009 | `--servers --short-timers` | 298 | 39 | 603 | P75 (d) |
| 71010 | `--keys --short-timers` * | 219 | 35 | 1,057 | P36 (e) |
| 71011 | `--hours --short-timers` * | 219 | 50 | 1,034 | none |
| 71012 | `--policy guarded --full-disks` | 229 | 39 | 1,505 | P35 (b) |
| 71014 | `--policy guarded --no-standby --short-timers --hours` | 146 | 51 | 1,461 | none |

\* With `--faults`, for the kinds that the options are about.

- (a) These three shared four cores with other work. Merges of 2 s took up to 100 s, and calls up to 296 s.
- (b) One query, a join by sorting, took up to 190 s. Under a study it sends 110 MB in 1,112 rounds, and under the open policy 15 MB in 195. Alone it takes
  5 s. Here it often took 30 to 60 s, and faults made it begin again.
- (c) While no party had its store mounted, a kept snapshot was called lost, with exit 2. That has been [fixed](bugs/B46-unmounted-stores-pass-for-a-loss.md) since.
- (d) A party took 28 s to start, where 3 to 9 s are usual. In 28 more such starts that happened once: SeaweedFS, which had just started too, left one request unanswered for 20 s.
- (e) A party that had been put back on its earlier settings refused a certificate of its new root, with exit 2. That is right, and the check allowed it, but not yet in the words that `snapshots list` used.

Four more runs of 3 minutes, on seeds 71020 to 71023, held everything, and so did `suppression`. Seed 71024 unmounted all stores five times in a row. It showed (c) again, and broke
P35 and P63: a fetch waited out all five, and for a minute each audit that answered met one. Both were well afterwards.

By hand, once each: a detached sort outlasted a party's absence of 14 minutes (P28); of 140 queries of one researcher at once, 12 got exit 3 (P40); a 33rd ticket was
refused, and a result was there after 6.5 days and gone after 8 (P46). A coordinator that could not read its list of revoked keys let nobody in (P69), but told clients,
with exit 2, that their key had been revoked, which breaks P36. That has been [fixed](bugs/B120-unreadable-list-passes-for-a-revocation.md) too.

The check was repeated at `4a509527`, at a mean load of 68. **All six runs held every promise**, and so did `suppression`. At that load, (b) and (d) are not shown to be gone.

| seed | options | minutes | faults | answers |
| --- | --- | --- | --- | --- |
| 1799137133 | `--policy guarded --short-timers --full-disks` | 8 | 37 | 2,343 |
| 1799137134 | `--no-standby --hours --short-timers` * | 8 | 63 | 1,392 |
| 1799137135 | `--keys --short-timers` * | 8 | 54 | 1,388 |
| 1799137136 | `--servers` | 8 | 45 | 1,231 |
| 1799137137 | `--faults unmounted --catalogs 0` | 3 | 15 | 372 |
| 1799137970 | `--long-s 140` | 6 | 11 | 1,030 |

After further fixes it ran nine times more, for 8 minutes each: the first six at `e8d7dce5`, and the rest at `b8442965`. **In 294 faults and 7,272 answers, no batch was lost and
no answer was wrong.** Six runs held every promise, and so did `suppression`.

| seed | options | mean load | faults | answers | broken |
| --- | --- | --- | --- | --- | --- |
| 82001 | `--policy guarded --short-timers --full-disks` | 515 | 35 | 1,101 | none |
| 82002 | `--keys --short-timers` * | 515 | 27 | 538 | P63 (f), P75 (g) |
| 82003 | `--servers` | 515 | 26 | 465 | none |
| 82004 | `--long-s 140` | 319 | 17 | 298 | none |
| 82005 | `--no-standby --hours --short-timers` | 319 | 41 | 979 | P44 (h) |
| 82006 | `--keys` | 319 | 41 | 982 | none |
| 82007 | `--policy guarded --no-standby --hours --full-disks` | 231 | 38 | 1,372 | none |
| 82008 | `--short-timers` | 231 | 40 | 842 | none |
| 82009 | `--policy guarded --servers --short-timers` | 231 | 29 | 695 | P35 (i), P63 (f) |

- (f) While one party's catalog was slow, or its store out of reach, `audit` exited 4 for a query that it had yet to write down. That has been [fixed](bugs/B230-a-slow-catalog-passed-for-tampering.md) since.
- (g) After an old catalog, coordinators took up to 32 s to take charge. That has been [worked on](bugs/X252-a-start-wrote-record-by-record.md) since. One `status` also found two parties not ready with no fault near, which is not explained.
- (h) A detached query was ended after a batch of its snapshot had been withdrawn, and two hours had passed. With short timers that is the day for which [such a query may go on](../docs/researchers.md#7-keep-a-snapshot-for-a-paper).
  P44 has no such exception, so there it gives way to P8.
- (i) The join of (b) again, which is not fixed. Once it took 160 s, and once it ended with exit 3 after 243 s, 161 of them with no whole party away.

P28, P40 and P46 were checked by hand again at `e8d7dce5`, as above.

At `4c18789d`, with (f) fixed, two runs of 5 minutes held every promise, at a mean load of 163: seed 82010 with `--servers --short-timers`, and 82011 with `--policy guarded --short-timers` and faults
of disks and commits. They had 55 faults and 1,721 answers. That commit also took over a network of `8b0ad91` that was killed in a merge and a detached sort, and lost nothing.

At `61eb6b99`, six runs on the seeds 1799147915 to 1799147920 had 188 faults and 6,159 answers, at a mean load of 191. Four held every promise. In one a withdrawal took 133 s,
through 17 faults (P35), and in one `audit` exited 4 while no party had its store mounted (P63). At `4e350edd`, three runs on the seeds 1799149186 to 1799149188 had 151 faults
and 4,814 answers, and all held.

The check then got more kinds of fault and request, and ran at `4e350edd` again: for 8 minutes on each seed, at loads of 140 to 400. The first three runs are of its earlier form.
**In 412 faults and 9,713 answers, no batch was lost and no answer was wrong.**

| seed | options | faults | answers | broken |
| --- | --- | --- | --- | --- |
| 93001 | `--policy guarded --no-standby --hours --full-disks --short-timers` | 46 | 1,383 | P44 (h) |
| 93002 | `--keys --short-timers` * | 37 | 1,197 | none |
| 93003 | `--servers` | 42 | 770 | none |
| 93004 | `--policy guarded --short-timers` * | 32 | 817 | P41 (j), P62 (k) |
| 93005 | `--bad-disks --no-standby --short-timers` * | 32 | 716 | P35 (l) |
| 93006 | `--skew --policy guarded --short-timers` * | 38 | 1,050 | P35 (l), P44 (h, m) |
| 93007 | `--power-cuts --policy guarded --short-timers` * | 33 | 1,232 | P35 (i, l) |
| 93008 | `--long-s 140` | 14 | 257 | none |
| 93009 | `--bad-disks --encounters 40000` * | 33 | 565 | P63 (n), P35 and P75 (o) |
| 93010 | `--bad-disks --policy guarded` * | 33 | 551 | P35 (i, l), P38 (l) |
| 93011 | `--servers --policy guarded --short-timers` * | 39 | 520 | P35 (i, l) |
| 93012 | `--power-cuts --bad-disks --skew --no-standby --short-timers` | 33 | 655 | none |

- (j) After two parties had lost both disks, a hold did not come back from the third, since they had yet to repair its timeline (L330).
- (k) After losses in turn, all three audit logs had a result as stored that had been fetched (S350).
- (l) Withdrawals, uploads and changes of schema took up to 203 s. Faults made a merge anew begin from nothing, and later calls of `remerge` went first.
- (m) While one party's clock was nine days ahead, a withdrawal ended the queries on the snapshot before it at once.
- (n) A flipped bit in one catalog's audit record was believed, and `audit` exited 4 from then on. By hand, such a bit also lost a hold, and a stored result.
- (o) With ten times the rows, at a load of 180 to 400, a sort took up to 310 s and a slow link's query 290 s, and one test query of `status` ran out of time.

By hand, P28, P46 and P40's bound of 128 held as above, and a quota bound through nine lost disks (P60). A discarded result came back after each party in turn had gone back to a backup (P45),
and a spent budget after each party's clock in turn had been two days ahead (P56). Both have been fixed since (L331, S351).

Six more runs of eight minutes followed, at a mean load of about 95. The first three were at `208e7cef`, with some of the fixes of those bugs, and the others at `26084305`, with all of them.

| seed | options | faults | answers | broken |
| --- | --- | --- | --- | --- |
| 94001 | `--policy guarded --short-timers --skew` | 43 | 1,557 | none |
| 94002 | `--no-standby --hours --short-timers --bad-disks` | 52 | 964 | P41 (j) |
| 94003 | `--power-cuts --short-timers` | 39 | 1,251 | none |
| 94004 | `--policy guarded --no-standby --hours --short-timers --bad-disks` | 41 | 1,604 | none |
| 94005 | `--skew --short-timers`, with faults of disks, clocks and commits | 48 | 1,484 | none |
| 94006 | `--power-cuts --no-standby --skew` | 46 | 1,289 | none |

Six more runs of eight minutes were at `6bdbf087`. On `8675dc67`, which followed it, `suppression` held.

| seed | options | mean load | faults | answers | broken |
| --- | --- | --- | --- | --- | --- |
| 94011 | `--long-s 140` | 135 | 18 | 1,097 | none |
| 94012 | `--servers` | 144 | 39 | 852 | none |
| 94013 | `--policy guarded --short-timers --full-disks` | 156 | 48 | 1,584 | P41 (p) |
| 94014 | `--no-standby --hours --short-timers --bad-disks` | 81 | 48 | 1,006 | none |
| 94015 | `--policy guarded --skew --bad-disks --no-standby` | 86 | 49 | 1,430 | none |
| 94016 | `--keys --short-timers --faults 'keys\|disk\|commit'` | 85 | 51 | 1,403 | none |

- (p) Just after two parties had gone back to before a hold, a query on the kept snapshot exited 2, for under a second ([K400](bugs/K400-a-kept-snapshot-was-refused-while-parties-caught-up.md)).

Six more were at `74f9956c`, with eight minutes of load each, at a mean load average of 317: ten times more work than cores. `suppression` held too.

| seed | options | faults | answers | broken |
| --- | --- | --- | --- | --- |
| 95001 | `--policy guarded --short-timers --full-disks` | 32 | 1,309 | none |
| 95002 | `--servers` | 34 | 552 | none |
| 95003 | `--long-s 140` | 17 | 1,111 | none |
| 95004 | `--keys --short-timers --faults 'keys\|disk\|commit'` | 40 | 1,008 | none |
| 95005 | `--policy guarded --skew --power-cuts --no-standby --short-timers` | 34 | 1,067 | P38 |
| 95006 | `--no-standby --hours --short-timers --bad-disks --faults 'disk\|commit\|overlap\|everybody'` | 48 | 874 | none |

The breach is [X253](bugs/X253-a-study-s-join-is-slow.md). A study's join began 4 s before an outage ended, had not finished through two power cuts and four other faults, and exited 3 in the next outage, after 132 s.

## Stored tables, models, backups and upgrades

`--tables` and `--backups` were added by a model that wrote neither feature. All runs had both. Up to 168009 they were on `3d7873db`, then on `39cf88a9`, and the last two on `503d0e8d`. The load average was mostly 100 to 360 on 32 cores,
and the runs had low priority, so that a process got a twentieth to a fifth of a core.

| seed | options | faults | answers | broken |
| --- | --- | --- | --- | --- |
| 168001 | only the new faults | 11 | 236 | P75 |
| 168002 | `--corrections --policy guarded` | 26 | 748 | P35, P37 |
| 168003 | `--servers` | 26 | 321 | P35, P37, P75 |
| 168004 | `--power-cuts --short-timers` | 32 | 455 | |
| 168005 | `--full-disks --corrections --short-timers`, but no disk's turn came to be full | 17 | 357 | P35, P75 |
| 168006 | `--policy guarded --short-timers` | 19 | 249 | P35 |
| 168007 | `--servers` | 18 | 196 | P35, P75 |
| 168008 | `--policy guarded`, only the new faults | 13 | 644 | P75 |
| 168009 | `--full-disks`, four times full | 15 | 589 | P75 |
| 168010 | `--upgrades`, only switches | 14 | 574 | P57 and P62 (K1680), P75 |
| 168011 | `--upgrades --corrections --policy guarded` | 36 | 1,608 | P91 (K1682) |
| 168012 | `--upgrades --corrections --servers` | 24 | 955 | none; but the check expected etcd and S3 to switch too |
| 168013 | `--upgrades --corrections --power-cuts --short-timers` | 27 | 793 | P57 and P62 (K1680) |
| 168014 | `--corrections --policy guarded`, faults of disks and commits | 16 | 481 | P35 |
| 168015 | `--upgrades --servers` | 14 | 205 | P75 |

- No answer was wrong, and nothing was lost. P35, P37 and P75 go by the clock ([X253](bugs/X253-a-study-s-join-is-slow.md)): calls took up to 311 s, and coordinators lost their leases with no fault in force. With `--corrections`, P35 held in the three runs on a less busy machine, 168011 to 168013.
- Not explained: in 168003, for 75 s after everybody's restart, `discard` and `fetch` timed out at two parties, though a query had just been answered. A discard deletes from S3 under the tickets' one lock.
- Each run up to 168007 also reported P61, once for each answered query on a table. That was the check's fault: the client drops the last comment, which had the call's id. An alias has it now.

Of 84 new seeds of the simulator, two failed: [K1681](bugs/K1681-a-rotten-part-held-a-merge-up.md), which the reading below had missed. Of 5,900 queries of `judge random`, none was answered wrongly, and PostgreSQL could not answer 96.
Two were errors where it answers: `--class failing --seed 16812027`, of W74's kind, and `--class schemas --seed 16812041`, which compares a `CHAR(n)` with another text.

These were read, and nothing was found to break them: `bits/src/region.rs` and `plane/slab.rs`, `wire/src/mesh/records.rs`, `plan/src/late_counts.rs`, and the following.

| | why it holds |
| --- | --- |
| the proof, with six row variables | 31 / 2^64 for an attempt of any size, times 2^18 attempts, is under 2^-41. More gates can only have a job refused |
| a part that is swept | a part with rows is read by a later job of the merge, whose last job writes to the same folder, and that folder is recorded before the signature. A revision's signer looks again only for what the last job wrote |
| one seed for two tables | a job's id covers the commitments of all that it reads, so a part that is made again gives other seeds |
| the room for 65,536 groups | under a policy its flag is merged with every other failure. It counts hidden rows too, so it is one more way in which [a failure tells a bit](../docs/policy.md#what-it-does-not-stop) |
| `with_values_counted` | it gives an equal query, which the policy then judges as if it had been written so |

## Invitations, restores of several parties, finalizing, and models without a closed form

A model that wrote none of the product added these, and `totals`. Two or three runs shared eight cores of the 32, and the last four shared twelve. The load is the whole machine's mean, and "idle" is of those cores.
Runs had 8 minutes of load, and the first two had 3. `9cad2026` and `49d1fa9e` were release builds, and the others were `quick` builds, whose coordinator is not optimised.

| seed | commit | options | load | idle | faults | answers | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 184010 | `9cad2026` | `--tables --backups --upgrades --faults 'disks from'` | 88 | 41% | 17 | 1,104 | P11 ([K1840](bugs/K1840-batches-names-only-the-first-loss.md)); the check had expected a list, so it could not judge the last restore |
| 184011 | | `--keys --catalogs 0` | 89 | 26% | 22 | 707 | none |
| 184012 | | `--servers --tables` | 170 | 14% | 46 | 868 | P35 ([X1841](bugs/X1841-a-cox-model-outlasts-the-limit-under-faults.md)) |
| 184013 | | `--policy guarded --power-cuts --corrections --tables --short-timers` | 166 | 17% | 41 | 2,436 | none |
| 184014 | | `--backups --full-disks --corrections --short-timers`, mostly with their faults | 172 | 21% | 29 | 1,856 | P11 (K1840) |
| 184015 | | `--servers --policy guarded`, with restarts of S3, parties and everybody | 278 | 10% | 43 | 617 | none |
| 184016 | | `--keys --short-timers --bad-disks` | 336 | 2% | 34 | 1,140 | none |
| 184017 | | `--skew --no-standby --corrections --tables --short-timers` | 334 | 1% | 30 | 663 | none |
| 184018 | `18d551fa` | as the next | 333 | 0% | | | not judged: a slip in the check stopped it |
| 184019 | | `--upgrades --backups --policy guarded --corrections --faults 'switch\|backup\|results'` | 287 | 4% | 27 | 2,183 | P11 (K1840) |
| 184020 | | `--upgrades --power-cuts --backups --short-timers` | 292 | 4% | 34 | 1,366 | P11 (K1840) |
| 184021 | `bee67028` | `--upgrades --backups --policy guarded --corrections --tables --full-disks` | 436 | 0% | 24 | 866 | P35, P75 ([X1842](bugs/X1842-merges-starve-beside-other-programs.md)) |
| 184022 | | `--upgrades --servers --corrections --backups` | 403 | 3% | 24 | 384 | P35, P37, P75, P160 (X1842) |
| 184023 | | as 184021 | 145 | 3% | | | not judged: the check could not move an unreadable object |
| 184024 | | as 184022 | 167 | 10% | 37 | 461 | P36 ([K1843](bugs/K1843-totals-took-an-outage-for-a-refusal.md)); P35, P37, P75, mostly as a party took 47 s to come back on an empty etcd |
| 184025 | `49d1fa9e` | as 184021 | 180 | 9% | 34 | 2,262 | none |
| 184026 | | as 184022 | 180 | 9% | 36 | 1,043 | P36 (K1843); P35: five uploads took 144 s |
| 184027 | | `--power-cuts --tables --backups --short-timers` | 193 | 6% | 32 | 1,314 | P36 (K1843) |
| 184028 | | `--upgrades --tables`, with 11 switches from and to the real `9cad2026`, and its clients | 173 | 10% | 37 | 1,937 | P57, P62 (K1680, whose fix needs the new client); P91 ([K1845](bugs/K1845-a-rollback-cannot-restore-a-newer-ticket.md)) |

- No answer was wrong, and nothing was lost.
- P175 now asks for `reopen` if a witness has restarted ([K1820](bugs/K1820-an-image-of-a-disk-vouched-for-a-restore.md)). So changes of schema, which restart coordinators, wait during the restore that must need none. A further restore has such a restart, and must stay closed.
- The stall of 168003 did not come again in the 36 restarts of 184015, where no `discard` took over 18 s. It stays unexplained. A discard still lists and deletes results under the lock that a first `fetch` needs, so a slow S3 holds both up.

**`accept`** passed at `9cad2026`, with 100,000 encounters, at a load of 70 to 100: `history` (seed 184001; 132 s, 42 faults), `shape` (184002), `damage` (184003) and `stall` (184004; 1.9 and 1.7 times the usual wait).

**Why `history` is slow at 300,000** (seed 184005, stopped after 5 minutes: 45 to 60 s a batch, for 4 s at 100,000). The guesses were that merges back off, or begin again. The logs show neither: successors went on from 60 checkpoints.
But each batch, however small, has a second job after its merge of 105 MB and 125 rounds, taken to be that of the stored orders: 336 tasks, 855 MB and 1,550 rounds. A snapshot took 24 s with no fault.
A worker died about every 7 s, and the work that was lost with them doubled the job: 909 MB were wasted in one.

**The simulator** passed the 200 seeds from 1840000 at `9cad2026`. Of the 150 from 1841000 at `bee67028`, one failed ([K1844](bugs/K1844-slow-clocks-refuse-a-table.md)).

**`judge random`** gave no wrong answer in 10,800 queries: 1,000 `shapes` at `18d551fa`, and the rest at `bee67028`.

| class | first seed | queries | errors where PostgreSQL answers | PostgreSQL had no answer |
| --- | --- | --- | --- | --- |
| `shapes` | 18400000, 18410000 | 3,000 | | |
| `cohort` | 18420000 | 2,000 | | |
| `general` | 18430000 | 1,500 | | |
| `shapes --scale 10 --padding 400000` | 18440000 | 300 | | |
| `ties` | 18450000 | 1,000 | | |
| `failing` | 18460000 | 1,000 | 6 divisions by zero, such as in a row that a join or `NOT IN` drops. The five that were shrunk fail at `9cad2026` too | 210 |
| `schemas` | 18470000 | 1,000 | 4 refusals by name: `CHAR(n)`, and `STRING_AGG` with no bound | 39 |
| `shapes --min-cell 2 --scale 2` | 18480000 | 1,000, of which the policy declined 620 | | |
