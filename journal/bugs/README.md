# The bugs of 6f922d06 and later

621 are fixed, 36 are open in part, 16 are open, and 6 are limits of the design. All were found by models. A fixed bug's file in this folder names its test. [The known issues](../../docs/known-issues.md) name the tests of open ones.

## The testers' runs

| program | part | run | finds |
| --- | --- | --- | --- |
| 6f922d06 | the core, against the promises | 7,886 calls under 109 faults; no restores, S3, etcd or upgrades | L3000, B3001 |
| 6f922d06 | the clients | 201 comparisons of drivers, 2,532 random queries with parameters | W3020 to X3027 |
| 6f922d06 | the operators' tools | 11 switches and rollbacks, a change of keys on etcd with TLS | B3040 to B3044 |
| 5e940ca4 | the core, against the promises; the fixes of order, keys and lists | 4,108 calls under 42 faults, with no wrong answer or lost batch. The checker failed both loads: B2121, the load's own releases, two erased revisions that were not traced, a kept snapshot lost with two parties' disks, and five calls over 120 s at a load average of 100 | W3060 to B3066 |
| 5e940ca4 | the operators' tools; the fixes of backups and receipts | 18 switches between two real programs under load, 29 restores, 1,235 killed backups; no S3 or etcd | L3080 to W3085 |
| 5e940ca4 | the clients; the fixes of transactions and leases | 17 cases against PostgreSQL, 14 killed proxies, JDBC, pandas, R | L3100 to L3107 |
| 43d5ed10 | the fixes of files, tokens and stale exports | 277 random steps and 116 races on keys; no TLS or Parquet | L3120 to B3127 |
| 5be47b0b | the fixes of answers | 66 models against R, 24 queries against PostgreSQL, 16 damaged vocabularies; ATLAS and matching only read | W3140 to B3144 |
| 59f076d0 | the fixes of the policy | 519 generated queries, 40 old schemas, 8 old tickets; not S2509 or templates | W3160 to S3168 |
| 31502781 | the fixes of keys and old lists | 336 changes against a model, 56 uploads under 14 kills | S3180 to B3185 |
| 31502781 | the fixes of hangs | K1870 with a slow `fsync`, and large results under faults; the other fixes only read | B3200 to X3202 |
| 31502781 | the later fixes of tables and the shell | 48 known scripts, and cases against PostgreSQL; no JDBC | B3220 to W3226 |
| 31502781 | the later fixes of receipts and backups | 9 disasters with 90 repeats, 30 killed restores, 251 backups under load; no S3, etcd or drains | B3240 to L3242 |
| db03dc35 and before | the fixes of those finds; the simulator's locks | 29 queries against PostgreSQL, 624 planned; no token keys, console or faults | L3260, W3261 |
| 613f0580 | the core, against the promises | 16,574 calls under 133 faults in eight runs, with no wrong answer or lost batch. Two flags have only probable causes. Over half of the promises were not exercised | L3320 to L3323 |
| 613f0580 | the clients | 1,563 ATLAS definitions against Circe in Java, 36 matchings, 85 uploads; no JDBC, ODBC or R. The scripts of L2211, W2106, B2612 and B2420 were judged to be at fault, and equally strict copies pass | W3340 to B3344 |
| 613f0580 | the operators' tools | upgrades and rollbacks with 6f922d06, restores, changes of keys, floods and revocations, on S3 and etcd with TLS | B3360, B3361 |
| c929029e | the fixes of tables, and loans of results | 672 fetches under lost disks, kills and damage; no lying party | L3520 to W3524 |
| c929029e | the fixes of waits, files and models | stalls, saved plans, large results under faults; ten small fixes only read | W3540 to B3542 |
| c929029e | the fixes of corrections and backups | three cases on data of 6f922d06 | none |
| 4819ca24 | the fixes of errors in SQL | 1,200 joins and subqueries against PostgreSQL | W3560 to X3562 |
| 4819ca24 | the fixes of the policy, budgets and models | bursts at a budget's end, 26 honest models, earlier networks | S3580 to S3584 |
| after 4819ca24 | the fixes of corrections | 146 changes and 415 queries against a model; 1,115 calls under 21 faults, with two refused reads that were not traced. Not S2112, B3099, S2116 or L2103 | S3500, L3501 |
| 9cfd8cd5 | the fixes of lists and of errors in SQL | 163 queries, 6 histories of lists | none |
| f81ec9e0 | the core, against [all 218 promises](../last-check.md) | about 435 directed checks; 11,108 calls under 130 faults, with no wrong answer, lost batch or panic | B3640 to L3642 |
| f81ec9e0 | the operators' tools | upgrades from 6f922d06, 132 random steps of backups, etcd and S3 with TLS. One read of a released snapshot exited 3 after a switch, which 977 later reads did not repeat | S3660 to L3667 |
| f81ec9e0 | the clients | 158 variants of files and 110 other inputs, 111 random changes, 884 statements against PostgreSQL, JDBC, R, the guides' commands; no ODBC or asyncpg | S3680 to W3685 |
| 37049066 | the fixes of readiness, `finalize` and files | rebuilds, five old histories, a switch and its rollback, 60 files. For six small fixes only the scripts were run again | X3750, L3752 |
| 5eeb92ff | the fixes of lists and stale exports | 163 random corrections, 7 widenings, paused uploads; not S2116, S3663, W3681 or S3168 | L3770 to S3772 |
| 5eeb92ff | the fixes of the proxy and of SQL | 120 texts and 251 queries against PostgreSQL; W3524 and S3710 only read | B3780, B3781 |
| 5eeb92ff | the fixes of the policy | about 270 queries, 24 ATLAS definitions, 17 models; B3166 only read | S3790 to B3793 |
| 18ba8061 | the fixes of those finds, of backups and of tickets | 14 fixes on running nodes, one run for each case; B3820's race was not reached | none |
| 18ba8061 | the later fixes of the policy | about 70 joins against PostgreSQL, 24 ATLAS definitions; no console | B3840, S3841 |
| cc56a4d1 | the core, against the promises | 20,506 calls under 81 faults, most of them in one run that stalled (T3883). 79 promises held, 5 were broken, and 134 were not exercised | S3880 to T3883 |
| cc56a4d1 | the operators' tools | 132 checked answers in random histories, on folders and on S3 with etcd; no rollback, policy or TLS | S3890 to W3897 |
| cc56a4d1 | the clients | 7,525 statements against PostgreSQL, 622 cases in drivers, 364 transactions under 50 faults; no browser or ATLAS | W3900 to W3906 |
| 295a1301 | the core, against the promises | about 1,400 answers under about 170 faults, all right | S5500 to S5504 |
| 295a1301 | the clients | about 9,200 comparisons | S5520 to L5523 |
| 295a1301 | the operators' tools | 8,706 checked answers, all right | S5540 to S5551 |
| 77976b24 | the fixes of the policy, the planner and the readers | 115 queries by hand, 322 under extracts, 70 files, 31 lopsided changes; the fix of X5250 only read | S5560 to B5568 |
| 8f62fbeb | the fixes of order and of restores | 163 commands under kills and pauses, 6 restores, 36 new keys; no S3, etcd or rollback | S5580 to L5583 |
| 21a87523 | the fixes of erasure, and the count of a list | 448 steps in nine histories; no lost batches, restores or rewrites of several jobs | B5740 to S5742 |
| 21a87523 | an upgrade from 0.4.0, token keys, readiness | two upgrades with a rollback, one of them on etcd and SeaweedFS; 14 kinds of lost file, on folders | B5760 to W5763 |
| 21a87523 | the new saved tables | 17 histories that 0.4.0 began, five killed migrations, 84 sequences around `COPY`, 161 forms of SQL | W5780 to B5784 |
| 1351c0f7 | lists, restores and token keys | about 55 small networks, with no load or random faults | S6260 to B6266, S6267 |
| 1351c0f7 | merges under losses, and withdrawals that keep the orders up | small networks, and both arguments by reading | S6200, T6201 |
| 1351c0f7 | outputs, cuts and dealing | small networks with killed workers and a slow store | S6220, S6221 |
| 1351c0f7 | the new moves and plans | the argument by reading, and queries | T6240 |
| 03207f81 | the core, against the promises | 1,796 answers under 441 faults; no policy, restores, upgrades or cheating | W6520 to B6523 |
| 03207f81 | the clients and connectors | 435 queries on skewed data, 707 comparisons of saved tables, 96 variants of files; no JDBC, ODBC or R | B6540 to B6542 |
| 03207f81 | the operators' tools, [at full size](../faults-at-full-size.md) | 509 answers under power cuts, a rebuild, a restore, and an upgrade from 0.4.0 | B6500, B6501 |
| 64743004 | the fixes of late writes, revisions and memory | about 590 answers under faults, and an upgrade on SeaweedFS | L6700 to X6706 |
| 64743004 | the fixes of restores, lists and the policy | 876 uploads, 160 lists, 63 frames; no lying party | S6720 to B6727 |
| b91971a2 | the fixes of those finds | an upgrade, a backup and a restore on SeaweedFS; a return of erased shares only by reading | X6740, B6741 |

## Changed tests

| tests | why | checked by | verdict |
| --- | --- | --- | --- |
| the ledger's, restores, upgrades, cheating, traffic of corrections; the oracles' standing lists | the order of sending, lists that stand, stored format 3 | the testers of the core and of the operators' tools | as strict, or stricter |
| saved tables, recomputed results | a table and a ticket have claims of their own | the tester of the clients | as strict |
| the oracles' order within a snapshot; stamps in the transcripts of traffic | the order of sending | the tester of keys | right for the new rule. `scripts/promises` may raise a false alarm on calls that overlap |
| `policy::routine`, the test of division | they showed cells of a few patients | the testers of files and of the policy | weaker, so the old queries are asserted again |
| `schema/tests/restrictions.rs` | stored batches depend on the patient column | the same | weaker. Restored but for one case, which is S3168's known issue |
| the readings of files, `evolution.rs`, `against_copy.rs` | files with two readings and some changes of schema are refused | the testers of files and of keys | looser, with reason |
| stale exports, overtaken uploads, the cheat's arena, the oracles' excuse for B2121 | W2014, W2015, X3063, B2121 | the tester of keys | as strict, or stricter |
| `comparison.R`, the vocabulary's, `omop.rs` | W2402, W2409, W2415 | the tester of answers | as strict, but cached files are no longer counted |
| `queries_together_take_no_more_than_the_room` | X2602 | the tester of hangs | **weaker**: no wait has to end, which is X3201 |
| three of the proxy and of claims | B2235, W2218, L3103 | the tester of tables | as strict |
| the outline of clients' messages | one field shares another's bytes | the tester of keys | sound |
| the test of a retired key; older clients' samples | B3040, W2516 | the tester of backups | looser, with reason |
| `a_repeated_list_stands_just_if_it_did_at_first`, which is new | its setup was changed to avoid B3099 | nobody | |
| the simulator frees a killed process's locks; `the_table_follows_the_manual`; exit 3 for padded keys | X3300, W3140, B3184 | the last tester | as strict |
| B3125's test, which is new | L3260: its key is now unique | nobody | |
| tests that take a folder from a running node | deleting it raced with the repair, and failed CI | the tester of waits | as strict |
| floods, limits, the room | B3001, X3201 | the same | as strict; the room has its check again |
| recomputed results, claims, transactions | L2215, W2417, B3102 | the tester of tables | as strict, but K1682's no longer cover a new run after a switch |
| backups after a repair; `repeats_in_the_clear`; `NotPassed` in transcripts | B3240, W3400 | the tester of corrections | the first had lost a check, which is back. The last is a little looser |
| the judge's verdicts, floors and layouts | T2704 | the tester of SQL | stricter, once one loosening was undone |
| the outside check; `TicketNames` in transcripts; panics | T2701 to T2706 | the same | as strict or stricter, once two loosenings were undone. Traffic under a policy is now compared under a study |
| the cheat's arena; the random disasters, which replace an earlier test | the check of keys; issue 55 | the mender of the protocol's tests | the arena is as strict. The disasters are stricter on the whole, but a backup may now exit 3 |
| tests of traffic give queries no room for checkpoints; the fork's test picks a receipt by name; `histories` has a fixed seed | the first two failed now and then | the tester of 9cfd8cd5 | the same assertions, on fewer cases. T3741 has brought the checkpoints back |
| `unreached.slt` | W14, W74 | the mender of models and SQL | each outcome is PostgreSQL's. Two cases were weakened, whose originals are W200's known issue |
| the thousand models judge linear ones by exact fractions; the known issues of W14 and W74 use `SQRT` | R was off by up to 0.11 standard errors; the earlier queries now pass | the tester of the proxy | stricter; fair |
| overlapping periods; restored tickets | S3710, W3524 | the same | stricter, but the first now always saves its cohort |
| lists, repeats and restrictions; one schema in `uploads.rs`; threads in `more_updates_...`; the start of SeaweedFS | L3501, B2020, S3168, B3125, T3740 | the tester of lists | as strict, or stricter |
| the budget's tests; the old archives' setup | B3640; written once | the tester of readiness | as strict |
| two tests of the policy's costs | S2507 | the tester of the policy | weaker, and restored with the fix of B3793 |
| transcripts of traffic leave out an upload's comparisons after its first offer | W3700's fix repeats them by a timer | the tester of 18ba8061 | acceptable: the first replies are still compared. `NotPassed`, `HasLost` and `HasRoom` could still fail such a test by chance |
| most tests' uploads have a work folder of their own | they waited for each other's lock | the same | as strict |
| the outside check refuses `--upgrade-from` with `--corrections` | it took earlier lists as standing, and raised false alarms | the tester of 18ba8061 | **narrower**: such a run had shown L3665 and W3666 |
| the eight scripts of the replay's last bugs, S4001 to W4006, are replaced by `after_a_restore.rs` | two cannot set up without the replay, and the others can pass without reaching a query | the mender of B4665, who wrote neither | as strict or stricter: each test reopens, and compares the rows |
| the model of restores makes random walks in CI, and its search of every order is ignored | the new rules have millions of states | the tester of 8f62fbeb | **weaker.** The planted flaws are found by other walks than CI makes without them, and those had not ended after 70 s. The search has not ended for three changes |
| `repeats.rs` | U12: the old state can no longer be made | the same | stricter for new keys. **Nothing tests** a network that 0.4.0 left in the old state |
| `stolen_keys.rs` leaves out the service of starts | L5000 | the same | **slightly weaker**: it would miss a share on that service |
| the scripts of S5100, S5102, B5107 and X5105; the tests of restores and refreshes; the console's person-years | `--answer`, the order of changes, S5301 | the same | as strict, or stricter |
| the tests of readers, stores and erasure; the scripts of L5359 and L5566 | new refusals, U9, B5252 | the testers of 77976b24 and of erasure | as strict, or stricter. Most tests allow an unmatched list, and so would miss a wrong exit 5. The changes of chaos, the simulator and the arena were not read |
| token keys, lists, archives, etcd | S5540, S2301, X5401 | the tester of the upgrade | as strict |
| earlier notes, which real releases now wrote; `REPAIR TABLES` | the new notes, U31 | the tester of saved tables | as strict, or stricter |
| `a_constant_hides_no_large_cell` | it asked for the sum that S5562 masks | the mender of S5742 | right, and nearly as strict: its cap now lowers no value |

With load averages of 300 to 490 on 32 cores, five tests failed or timed out that pass on a quiet machine: the faults that never let up (X1842), the upgrade under load, the traffic of models, and two of the judge's.

## A hospital's changes

| | state | the bug |
| --- | --- | --- |
| L2001 | fixed | `--replaces` with a `--delete` erases that whole table of the old batch: 100 visits become 0 |
| L2002 | fixed | A replacement that was cancelled is carried out by a later plain upload |
| S2003 | fixed | Lists, updates and deletions miss a padded `CHAR(n)` key, and the command says "erased" |
| X2004 | fixed | A narrow table panics every withdrawal and correction. New since e31de846 |
| W2005 | fixed | Changes that share a merge take effect in the order of their names |
| S2006 | fixed | An upload that exited 3 goes in after a later list, and brings its patient back |
| S2007 | fixed | The guide's nightly `--update` brings a withdrawn patient back (N1) |
| L2008 | fixed | A stale `--update` undoes later corrections |
| W2009 | fixed | A change from `CHAR(n)` to `VARCHAR(n)` changes answers |
| W2010 | fixed | A replacement brings deleted rows back |
| W2011 | fixed | The file of a replaced batch is taken again, with its withdrawn patients |
| W2012 | fixed | A stale file counts twice beside an `--update` |
| W2013 | fixed | A small stale table counts twice, though it has a declared key |
| W2014 | fixed | Stale exports pass in the check's blind spots (N10) |
| W2015 | fixed | A primary key counts twice across one hospital's batches (N4) |
| S2016 | fixed | A list misses a newer table in a replacement (N8) |
| S2017 | fixed | A list can be withdrawn while a replacement waits (N8) |
| S2018 | fixed | A list under a used name reports an erasure that did not happen |
| B2019 | fixed | With long texts, no withdrawal or update can be merged |
| B2020 | fixed | No patient can withdraw once one table's patient column is widened |
| L2021 | fixed | After a change of key, an `--update` can be neither repeated nor sent again |
| B2022 | open in part | One lost list blocks every hospital's withdrawals for good (N33) |
| S2023 | fixed | A resume token stays after a change of schema |

## Backups, restores and erasure

| | state | the bug |
| --- | --- | --- |
| L2101 | fixed | `restore` leaves out every revised snapshot |
| S2102 | fixed | A backup never erases a revised snapshot |
| L2103 | open in part | A batch that is in every backup is lost, since rewrites share it anew |
| L2104 | fixed | Once a key is retired, `batches` names no loss, and withdrawn patients are back |
| L2105 | fixed | A rewrite deletes a batch's shares before any store has its entry |
| W2106 | fixed | A batch that is sent again after a restore undoes later withdrawals and updates |
| W2107 | fixed | `batches` gives lost changes in the wrong order |
| W2108 | fixed | A restore undoes a replacement with no word: 190 rows for 90 |
| W2109 | fixed | After a restore, a saved table has another snapshot's rows |
| W2110 | fixed | A kept snapshot takes the newest schema and code lists when a patient leaves: 75 for 25 |
| S2111 | fixed | An erased patient returns when two parties are restored |
| S2112 | fixed | `reopen` takes the operator's word that withdrawals were repeated |
| S2113 | fixed | `--wait` says "erased" while checkpoints stay |
| S2114 | fixed | Half-written shares outlast an erasure, in stores and backups |
| S2115 | fixed | An interrupted backup keeps a withdrawn batch |
| S2116 | fixed | A bucket with versioning, or with suspended versioning, erases nothing, and nothing says so |
| S2117 | fixed | An erasure waits a further week for each change of schema |
| X2118 | fixed | On SeaweedFS, `--wait` takes minutes, or never ends |
| X2119 | fixed | `--wait` hangs when a rewrite is blocked |
| X2120 | fixed | A rewrite fails for ever in a network without rows |
| B2121 | fixed | Withdrawing a batch that a snapshot never had erases its revision |
| B2122 | fixed | After an accepted loss, every later backup fails |
| B2123 | fixed | `batches` hides lost shares behind lost snapshots |
| B2124 | fixed | `batches` reports tampering for ever after a restore and a change of schema |
| B2125 | fixed | A killed restore cannot be run again, or its late write stops the party |
| B2126 | fixed | A restore as root leaves a store that the node cannot open |

## Saved tables, leases and detached results

| | state | the bug |
| --- | --- | --- |
| L2201 | fixed | A transaction that never commits is never undone |
| L2202 | fixed | `ROLLBACK` undoes nothing after another connection's write, and loses the table on a full disk |
| L2203 | fixed | A `DELETE` wipes rows that another connection has just inserted |
| L2204 | fixed | Confirmed inserts leave a table that no query can read |
| L2205 | fixed | So do confirmed deletions |
| L2206 | fixed | A rollback brings back a table whose snapshot is gone |
| L2207 | fixed | A new table erases another client's temporary table |
| L2208 | fixed | `snapshots release` erases saved tables with no word |
| L2209 | fixed | Making or dropping a table cuts the researcher's own lease, to as little as two days |
| L2210 | fixed | A lasting table gets less than its year |
| L2211 | fixed | A lease does not move to its revision, and the error's advice then erases the snapshot |
| L2212 | fixed | `READ ONLY` is ignored |
| L2213 | fixed | Ctrl-C does not fail the shell's transaction, and a script can miss it |
| L2214 | fixed | R's `dbWriteTable(overwrite = TRUE)` empties the table, and then fails |
| L2215 | fixed | A finished result is lost with one party's disk (N31) |
| L2216 | fixed | A detached query on a saved table is lost in one party's fault |
| L2217 | fixed | A rebuilt party does not get its tickets back |
| W2218 | fixed | A temporary table takes over a lasting one, and cannot hide one of the schema's |
| W2219 | fixed | The client of e31de846 turns saved tables into views of the newest data |
| W2220 | fixed | A view changes its meaning with a column's type |
| W2221 | fixed | A script's last query ignores the time zone and the timeout |
| W2222 | fixed | A `NOT NULL` column takes a NULL |
| W2223 | fixed | A missing semicolon skips the next statement |
| W2224 | fixed | `RESET ALL` drops `--snapshot` |
| W2225 | fixed | `REFRESH TABLE` keeps the old `CURRENT_DATE`, and can forget a `DELETE` |
| W2226 | open in part | Views and `INSERT` compare no types, and other small differences (with N13) |
| X2227 | fixed | A long `COPY` with a missing parenthesis kills the proxy |
| X2228 | fixed | The proxy's memory grows with the square of a transaction's inserts |
| S2229 | fixed | A discarded result comes back (N9) |
| B2230 | fixed | Two stale views block every `CREATE` and `DROP` |
| B2231 | fixed | A table that is made from a changed stored table always exits 3 |
| B2232 | fixed | A rolled-back `CREATE` keeps its lease |
| B2233 | fixed | Beside a withdrawal, `CREATE TABLE` exits 2, and a query reports false damage |
| B2234 | fixed | asyncpg cannot insert a number |
| B2235 | fixed | A setting cannot share a text with its query in most clients |

## Files and tokens

| | state | the bug |
| --- | --- | --- |
| S2301 | fixed | A list without the token key, or with another, reports an erasure that did not happen |
| S2302 | fixed | A no-break space, or `.00`, gives another token, so the patient is not withdrawn |
| S2303 | fixed | `--token-key` sends record numbers unhashed |
| S2304 | fixed | `--postgresql` reads rows in the clear despite `PGSSLMODE` |
| L2305 | fixed | `--postgresql` uploads a table as empty while the warehouse reloads it |
| W2306 | fixed | Rounded identifiers are taken for exact: 5,000 patients become 6 |
| W2307 | fixed | Quoted codes become NULL, and marks for NULL are stored as values |
| W2308 | fixed | `--time-zone` has outdated rules, and none after 2099 |
| W2309 | fixed | `--time-zone` shifts times that have no zone, and is ignored after a pattern |
| W2310 | fixed | A folder's leftover part is uploaded |
| W2311 | fixed | pandas' index column is stored as NULL, on the program's own advice |
| W2312 | fixed | Backslash escapes are stored as they are spelled |
| W2313 | fixed | A UTF-16 file that is cut short is taken |
| X2314 | fixed | An upload hangs on a database that does not answer, and exits 2 if it is down |
| B2315 | fixed | Six ordinary files are refused, and no option settles them |

## SQL, models, the console and ATLAS

| | state | the bug |
| --- | --- | --- |
| W2401 | fixed | A filter renumbers matched pairs, so men get female controls |
| W2402 | fixed | The console counts patients who died before day 0 as at risk: a rate of 785 for 1,293 |
| W2403 | fixed | A linear model's interval is twenty times too narrow at some sizes |
| W2404 | fixed | Weighted and robust standard errors are wrong |
| W2405 | fixed | `log1p` of small values is 9.6 standard errors off |
| W2406 | fixed | ATLAS: a record whose adjusted end is before its start is kept |
| W2407 | fixed | ATLAS: "has a unit" and "has no unit" are both ignored |
| W2408 | fixed | ATLAS: four attributes read another date than in Circe, and a threshold is rounded the other way |
| W2409 | fixed | The console takes a missing trait for "no" |
| W2410 | fixed | The text of `fit --sql` moves to newer rows |
| W2411 | fixed | A curve by a logarithm has other groups' labels |
| W2412 | fixed | A timestamp's coefficient is a millionth of R's |
| W2413 | fixed | Times that differ only by rounding are not tied |
| W2414 | fixed | A chart hides the column that tells its rows apart |
| W2415 | fixed | A flipped bit in the client's vocabulary gives a wrong name |
| W2416 | fixed | A date that is looked up ignores its cast |
| W2417 | fixed | One ticket can give two answers, and `totals` can mix snapshots |
| W2418 | fixed | OMOP cohorts rest on ids that nothing checks |
| X2419 | fixed | `STRING_AGG` of a vocabulary's text panics the planner |
| B2420 | fixed | One party's damaged vocabulary is called tampering, and is not repaired |
| W14 | open in part | Rows that a join drops raise "division by zero": 6 of 1,000 |
| B2421 | fixed | `STRING_AGG` fails on rows that its `FILTER` drops |
| B2422 | fixed | A date plus a column's months fails after the year 9999 |
| W74 | open in part | A subquery that no row reaches raises its error |
| W393 | fixed | Odd constants are errors where PostgreSQL answers |
| W200 | open in part | Slips of syntax, failing constants and overflows are answered |
| B2423 | open in part | Long ATLAS definitions and scripts are refused |
| B2424 | open | Definitions are refused, or need a study, though the manual does not say so |
| B2425 | open in part | The manual's query for names is refused with `LEFT JOIN` or `OFFSET` |
| B2426 | fixed | `PROPENSITY` fails on a skewed covariate |
| B2427 | fixed | Formulas and listed functions refuse everyday forms |
| B2428 | fixed | The console calls a survival of 100% "masked" |

## The policy, and what parties learn

| | state | the bug |
| --- | --- | --- |
| S2501 | fixed | Declaring the patient's column sensitive lets one patient's token and diagnosis leave |
| W2502 | fixed | A small cell on the other side of a join drops a large row |
| S2503 | fixed | One row of constants unmasks a small count. New since e31de846 |
| S2504 | fixed | A column that is declared sensitive can be read in self-service |
| S2505 | fixed | A self-service median is one patient's value (N2). New since e31de846 |
| S2506 | fixed | One self-service query with a list reads one patient's value (N3). New since e31de846 |
| S2507 | fixed | A filter or `NOT IN` that drops one patient is not masked, unless it lies directly on a table |
| S2508 | fixed | Computed zeros pad a sum of one patient |
| S2509 | fixed | The client tells a party whether an answer was withheld, and how large it is |
| S2510 | fixed | A `ROLLUP` shows a total over a small row |
| S2511 | fixed | With hidden zeros, a few patients fail a query that none do not |
| S2512 | fixed | A finished ticket is fetched after the policy has been tightened, even with raw rows |
| S1234 | fixed | A day of self-service takes out 58,000 rows, where 8,000 were promised |
| S2513 | a limit of the design | A model tells of a few patients |
| S2514 | fixed | A core dump has the signing key |
| S2515 | fixed | A key's thief can fill its holder's records; smaller holes |
| W2516 | fixed | In JSON, `masked_cells` names the wrong column |
| W2517 | fixed | A masked name puts its row in the wrong place |
| B2518 | fixed | `steward release` exits 2, and yet releases |
| B2519 | fixed | A template does not allow its own query |
| B2520 | fixed | Refused queries use up the budget |
| B2521 | fixed | Withdrawing the study "for release" ends all releases for good |
| B2522 | fixed | Two shapes that the page allows fail |

## Crashes, hangs, and failures with no fault

| | state | the bug |
| --- | --- | --- |
| X2601 | fixed | Queries with large results deadlock each other on an idle network |
| X2602 | fixed | Queries that wait for room fail after 45 s, and block cheap ones |
| X2603 | fixed | On a slow etcd with many records, a coordinator never starts |
| X2604 | fixed | On a slow store, a night of many hospitals, or a large batch, never goes in |
| X2605 | fixed | On a full disk, one long text or one restart stops all queries |
| K1870 | open in part | Queries exit 3 with "the audit log cannot be written", with no fault. It hit 14 of 100 in a busiest hour at full size. No write had failed, and about 40 GB were free: a record waits behind the sorts' writes for longer than `WRITE_TIMEOUT` |
| X2606 | fixed | `fetch` and `remerge` hang while a store is read-only |
| X2607 | fixed | One slow deletion blocks all tickets (N21) |
| X2608 | fixed | A query on a lost timeline stalls, and blames the store (N22) |
| X2609 | fixed | A worker in a crash loop fails sorts, beside a sound worker |
| X1842 | open in part | Merges starve beside other programs, and begin again at each takeover |
| X253 | open | A study's join passes 120 s under faults, since its planning begins again at each takeover |
| X1841 | open in part | So does a model |
| X2610 | fixed | A merge of 42,000 rows takes 4 GB on a worker of 1 GB |
| B2611 | fixed | A long query loses its checkpoints if their listing fails |
| B2612 | fixed | `log resolve` exits 0 without dropping a page that it cannot read |
| B2613 | fixed | The container's sources lack a file that the program needs |
| B2614 | fixed | `status` is silent about a missing vocabulary, for which the Helm chart has no folder |
| B2615 | fixed | A rebuilt party forgets its invited members |
| B2616 | fixed | A node cannot start over once its program's file is replaced |
| B2617 | fixed | Three small faults of the operators' commands |
| B2618 | fixed | The Helm chart's limits, and other mismatches with outside services |
| K1845 | fixed | After a rollback, a rebuilt party lacks newer tickets |

## The tests

| | state | the bug |
| --- | --- | --- |
| T2701 | open in part | Two of the four long tests of cheating and traffic fail, and CI runs none of them (N40) |
| T2702 | fixed | The outside check raises a false alarm on a cell that really is small (seed 610108) |
| T2703 | open in part | Checks were loosened with no second reader |
| T2704 | fixed | The judge passes if every query is declined, takes any error for any other, and mostly tests an old layout |
| T2705 | fixed | No test rolls back to a real older program |
| T2706 | fixed | CI never runs the outside check, nor any node on a timeline of the present format |
| T203 | open in part | About 53 guards fail no test when they are taken out |

## Found by later tests

| | state | the bug |
| --- | --- | --- |
| L3000 | fixed | A list of patients that exited 3 goes in after a restart, and erases later rows |
| B3001 | fixed | Some of 70 uploads side by side exit 3 with no fault |
| W3020 | fixed | `EXECUTE` drops a `timestamptz` parameter's offset |
| W3021 | fixed | `CURRENT_DATE` hides a column named `date` |
| L3022 | fixed | Ctrl-D in the shell runs a half-typed statement |
| W3023 | fixed | The shell drops lines that are typed while a query runs |
| W3024 | fixed | The console splits a value at its comma |
| W3025 | fixed | The console ends a follow-up at another row's exit |
| B3026 | fixed | A script can ignore `--detach` and `--stats`, and spoil a Parquet file |
| X3027 | fixed | A script panics once its standard error is closed |
| B3040 | fixed | Leases, saved tables and discards exit 3 while two parties change keys |
| L3041 | fixed | A switch of releases ends a detached query on a stored table |
| X3042 | fixed | A party that is rebuilt with new keys never follows the release in force |
| L3043 | fixed | After a return to disk images, a backup deletes the only copy of later leases and audit records |
| B3044 | fixed | Draining a coordinator that has a standby fails `CREATE TABLE`, `explain` and `snapshots keep` |
| W3060 | fixed | `remerge` changes answers once a table with rows gets a patient column |
| W3061 | fixed | After the upgrade, `remerge` undoes corrections on a key that had gone from `CHAR` to `VARCHAR` |
| S3062 | fixed | An old list that missed a padded key is still called erased |
| X3063 | fixed | Uploads hang behind a change that a lost batch blocks |
| L3064 | fixed | Withdrawing a list erases every kept snapshot since |
| S3065 | fixed | A list misses a new table whose patient column is of another kind |
| B3066 | fixed | A damaged receipt stops all uploads, and no remedy is named |
| L3080 | fixed | An old list that is repeated after a restore stands, and erases later rows |
| S3081 | fixed | After a restore to before `finalize`, a repeated list no longer stands |
| L3082 | fixed | A backup of 6f922d06 counts as none, so the others keep nothing for it |
| W3083 | fixed | A receipt of 6f922d06 lets a lost replacement be repeated as a plain upload |
| L3084 | fixed | After `--give-up`, `batches` says to withdraw a new batch of that name |
| W3085 | fixed | A lost update is repeated after later ones, and undoes them |
| L3100 | fixed | `REVERT TABLE` after a `DELETE` of nothing takes back the `INSERT` before it |
| B3101 | fixed | A table's lease from 6f922d06 never gives way to its `REFRESH` |
| B3102 | fixed | At the limit of leases, a transaction cannot replace a table |
| L3103 | fixed | Reading a table from 6f922d06 takes no lease for it |
| B3104 | fixed | An old table without a lease is refused |
| L3105 | fixed | An old client's table rests on a lease that a new client ends |
| L3106 | fixed | The console says "Done" of a transaction that it rolled back |
| L3107 | fixed | R's overwrite with too large a frame empties the table |
| B3099 | fixed | A lost batch cannot be repeated if its record of the schema is lost too |
| L3120 | fixed | A view or partition that was swapped was read as empty |
| S3121 | fixed | One mistaken list settled the token key |
| W3122 | fixed | `--backslashes escape` misread the text format |
| W3123 | fixed | `PGTZ` was ignored |
| W3124 | open | A batch that 6f922d06 read in the wrong time zone is no longer known |
| B3125 | fixed | Harmless repeats were refused as stale |
| W3126 | fixed | A quoted mark for NULL was stored because of a number |
| B3127 | fixed | Refused batches locked a hospital out |
| W3140 | fixed | The console left out patients who had no row for a trait |
| W3141 | fixed | The console treated each event of an undated table as a death |
| B3142 | fixed | A formula could not compare a Boolean with a text |
| W3143 | fixed | The logarithm of a very narrow column is off |
| B3144 | fixed | A vocabulary in a read-only folder no longer opened |
| W3160 | fixed | A join of groups on a label drops a large row |
| S3161 | fixed | `HAVING` unmasks a subtotal |
| S3162 | fixed | A join's own condition excludes one patient |
| S3163 | fixed | A score, or two lists, read one patient's value |
| B3164 | fixed | A count of other rows is masked as a subtotal |
| S3165 | fixed | A default in the first branch pads a sum |
| B3166 | fixed | Counting dropped rows refuses ordinary queries |
| B3167 | open | Medians and lists are dear in self-service |
| S3168 | fixed | Declaring the patient undoes another table's `sensitive` pattern |
| S3180 | fixed | A batch that repeated a key left its shares behind |
| L3181 | fixed | A lost batch that repeats a key cannot come again as it was |
| S3182 | fixed | A missed patient stays if their column has become a `VARCHAR` |
| S3183 | fixed | The resume token of a refused try stays after a change of schema |
| B3184 | fixed | `--wait` exited 2 for a list that had gone in |
| B3185 | open in part | After `finalize`, one lost batch can block every hospital |
| B3200 | fixed | `CREATE TABLE` and `--detach` exit 3 on a slow `fsync` |
| X3201 | fixed | A query waits for room behind a stuck one, and is not told |
| X3202 | fixed | A worker that holds three large results cannot rejoin |
| B3220 | fixed | A refresh was refused for a column that it did not read |
| W3221 | fixed | A table with its source's name was refreshed unchecked |
| W3222 | fixed | A view changed its rows with a scale or a padded width |
| L3223 | fixed | `DROP TABLE t, t` dropped a hidden table too |
| W3224 | open in part | Views and tables of 6f922d06 keep W2220 and W2225 |
| B3225 | fixed | No client could query once the parties had gone back |
| W3226 | fixed | Five small differences from PostgreSQL in the proxy |
| B3240 | fixed | Backups keep failing after a party has gone back to a disk image and is repaired |
| X3300 | fixed | A process that the simulator had killed kept its locks on files |
| X3601 | fixed | On busy cores a long result was encoded again and again |
| S3241 | fixed | The replacement of a given-up batch brings back deleted rows and withdrawn patients |
| L3242 | fixed | Repeating a withdrawn list erases a later batch's rows |
| L3260 | fixed | A stale `--update` takes a row of a shared key |
| W3261 | fixed | `--backslashes escape` stores pandas' missing texts as empty texts |
| L3320 | fixed | A refused batch kept its place, and an earlier deletion took its rows |
| L3321 | fixed | A repeat under a new schema undid the correction behind it |
| S3322 | fixed | An interrupted try's token stayed after a change of schema |
| L3323 | fixed | A lease was granted on a lost snapshot |
| W3340 | fixed | A category of INT96 times was moved to another zone |
| W3341 | fixed | A formula read a quoted number as a number |
| B3342 | fixed | `relevel` missed a padded level |
| W3343 | fixed | A text with a syntax error was committed in part |
| B3344 | fixed | A warehouse's self-signed certificate was refused |
| B3360 | fixed | `withdraw --wait` failed for many batches on a slow store |
| B3361 | fixed | With a slow catalog and store, draining a coordinator failed queries |
| W3400 | fixed | Withdrawing a deletion left two rows of one `PRIMARY KEY` |
| X3401 | fixed | Checks of keys held up all uploads for minutes |
| X3402 | open in part | The check of keys passed a worker's memory |
| B3410 | fixed | A batch with lost shares waited behind the uploads that it blocked |
| W3420 | fixed | A view over a replaced view missed a wider CHAR |
| W3430 | fixed | A join with one relabelled side drops a large row |
| B3440 | fixed | A record that could not be decoded counted as none |
| B3441 | fixed | A new coordinator opened jobs before it had read the counted tries |
| B3442 | fixed | A failed `--detach` hid the ticket that it left behind |
| W3450 | fixed | `a ~ b || c` had another answer than in PostgreSQL |
| S3470 | fixed | One patient's rows picked a cell of partners |
| L3520 | fixed | An earlier release's table never got its lease |
| W3521 | fixed | `public.t.n` was read from another `t` |
| L3522 | fixed | A large result on a slow store got no receipts |
| S3523 | fixed | The loan of a result's share left no trace |
| W3524 | fixed | A ticket that was fetched under 6f922d06 could give two answers |
| W3540 | fixed | Overlapping periods passed if nearly everybody had them |
| W3541 | fixed | A formula's condition equalled "true" |
| B3542 | fixed | The warehouse's verifier took two odd roots |
| S3583 | fixed | A little noise hides a small cell from a model's checks |
| S3584 | fixed | An earlier client stored identifiers beside a newer one's tokens |
| S3500 | fixed | A list missed a padded patient in a later `VARCHAR` table |
| L3501 | fixed | A change of indexes turned a list on other patients' rows |
| W3560 | fixed | `TRIM(LEADING s, '0')` trimmed both ends |
| B3561 | fixed | A guarded quotient of a constant 0 failed |
| X3562 | fixed | An unused CTE beside an untyped parameter was a fault |
| S3580 | fixed | A rate in HAVING, or an unread key, unmasks a subtotal |
| B3581 | fixed | Conditions above grouping sets lose answers |
| S3582 | fixed | Other spellings of a zero difference pad a sum |
| B3640 | fixed | A burst of queries starved on its own budget |
| L3641 | fixed | A rebuilt party was ready before it had its shares |
| L3642 | a limit of the design | A ticket is lost with two parties' disks |
| S3660 | fixed | One machine confirmed for a hospital whose other machine had found a loss |
| B3661 | fixed | Nothing said that a hospital's old program cannot confirm |
| S3662 | fixed | Within a partition, one patient's rows picked a cell of partners |
| S3663 | fixed | `status` missed versioning that began after the start |
| B3664 | fixed | The limit of 64 waiting batches was not stated |
| L3665 | fixed | `finalize` erased kept snapshots that no patient had to leave |
| W3666 | fixed | A batch of 6f922d06 was not known once a type had widened |
| L3667 | fixed | The changelog's step erased patients who had consented again |
| S3680 | fixed | A curly apostrophe gave another token |
| W3681 | fixed | A file and its copy in one batch counted twice |
| W3682 | fixed | Half a Shift_JIS character was dropped |
| W3683 | fixed | The advice on backslashes misread R's files |
| B3684 | fixed | An `INSERT` made the views of its table unreadable |
| W3685 | fixed | A duration became a number, and a date lost its month |
| W3700 | fixed | An upload that was paused escaped the check for stale exports |
| S3710 | fixed | `cohort --disjoint-periods` showed the parties whether periods overlap |
| B3720 | fixed | A join of three tables needed a study |
| W3730 | fixed | A large estimate lost its last digits |
| B3731 | fixed | A subquery's constant failed under a false `WHERE` |
| T3740 | fixed | Two tests failed by chance on a busy machine |
| T3741 | fixed | No cheat met a result's loan, and no compared query wrote checkpoints |
| X3750 | fixed | One old ticket kept all parties from being ready |
| L3752 | fixed | A rebuilt party was ready though it had failed to borrow its results |
| L3760 | fixed | A party on empty disks said that it had no backup |
| B3761 | fixed | Nothing said that a backup must be replaced after `--up-to` |
| B3762 | fixed | One damaged ticket asked for a restore |
| B3763 | fixed | A missing bucket was reported as a lack of privileges |
| L3770 | fixed | A stale update passed after a change of key, and took other rows out |
| B3771 | fixed | An upload's own first try made it stale |
| S3772 | fixed | The manual's repair took a presumed patient from the other tables |
| B3780 | fixed | `cohort --save case` was a syntax error |
| B3781 | open in part | A failing constant in a `UNION ALL` is raised under a false `WHERE` |
| S3790 | fixed | A join's condition dropped one patient's pair, and nothing was masked |
| S3791 | fixed | A third condition unmasked a join |
| B3792 | open | One patient with two rows fails a whole matching |
| B3793 | fixed | Self-service refused ordinary queries of readmissions |
| L3810 | fixed | A file of one column took `12.000` for 12 |
| B3820 | fixed | An upload to a full disk could fail without naming it |
| B3840 | fixed | Self-service withholds a join of three tables along their keys |
| S3841 | fixed | A `FILTER` within each patient's total drops one patient's row unmasked |
| T3850 | fixed | A repair undid the loss that a test had caused |
| T3851 | fixed | Tests of backups and disks could fail by chance |
| T3852 | fixed | Tests of lost results failed by chance |
| S3860 | fixed | Stored NULLs pad the few whose rows a cell's own `CASE` drops |
| S3861 | fixed | A correlated condition drops one patient's row from a subquery's total unmasked |
| X3870 | fixed | The judge did not end on one query |
| S3880 | fixed | `batches` saved no receipt for a change that it listed |
| L3881 | fixed | The replacement of a waiting batch was not checked for missing tables |
| B3882 | fixed | Two withdrawals of one merge could not be repeated |
| T3883 | fixed | With `--backups`, the outside check can wait for ever |
| S3890 | fixed | `reopen` did not await a hospital that had left |
| W3891 | fixed | A replacement lost its turn when the replaced batch was withdrawn on advice |
| L3892 | fixed | A lost update was refused after a change of its key |
| S3893 | fixed | A lost list matched nobody after a change of its type |
| L3894 | fixed | A kept snapshot was lost with its revision |
| S3895 | fixed | One table's patient column moved under a standing list |
| L3896 | fixed | A party whose store was emptied while it ran stayed ready |
| W3897 | fixed | A revision of 6f922d06 kept its wrong schema |
| W3900 | fixed | A console rule tested only each patient's first date |
| W3901 | fixed | A saved table escaped the check of the time zone |
| L3902 | fixed | R's overwrite lost the table if a column was refused |
| W3903 | fixed | `--postgresql` read a warehouse at two moments |
| W3904 | fixed | A list in parentheses lost its zeros, and `public.` found temporary tables |
| W3905 | fixed | A view changed its answer when a column became a `BIGINT` |
| W3906 | fixed | Rows without a patient became one member of a cohort |
| L3910 | fixed | A lost correction cannot go by a key whose schema is lost too |
| S3930 | fixed | After a restore, a machine that has only listed another machine's changes can bring withdrawn patients back |
| L3931 | fixed | Advice from listed receipts brings deleted rows back |
| B3932 | fixed | Listed receipts give wrong advice after a restore |
| S3933 | fixed | Advice from listed receipts brings a withdrawn patient back |
| S3962 | fixed | A list that was interrupted, and withdrawn before any listing, is lost unnoticed in a restore |
| L3941 | fixed | The hint to `REVERT TABLE` also follows a `DROP` that was rolled back, and following it removes the last `INSERT` |
| W3942 | fixed | `REVERT TABLE` can bring back an older table, and lose the one just dropped |
| B3944 | fixed | Plain timestamps of a saved table are refused outside UTC |
| B3945 | fixed | `REFRESH TABLE` is refused without need |
| W3946 | fixed | A saved `DATE_TRUNC` that is read in another time zone is a day off |
| W3948 | fixed | A nested union spares `1 / 0`, where PostgreSQL fails |
| B3950 | fixed | Self-service masks the console's comparison if a few patients enter twice |
| S3951 | fixed | A condition with a `LEFT JOIN` drops one patient's row unmasked |
| S3952 | fixed | Another condition with a `LEFT JOIN` drops one patient's row unmasked |
| B3953 | fixed | Self-service masks the counts of some saved ATLAS cohorts |
| B3853 | fixed | A coordinator that has been replaced refuses clients, who do not then ask its successor |

## The bugs of 2fc72f49 and later

| | state | the bug |
| --- | --- | --- |
| S4001 | fixed | A machine that had only listed confirmed a restore |
| L4002 | fixed | A repeated list that had ended erased a later replacement |
| S4003 | fixed | A lost list was repeated after its patient column had moved |
| S4004 | fixed | A lost list was repeated before the move that had preceded it |
| L4005 | fixed | The advice withdrew a batch whose replacement could not come |
| W4006 | fixed | Listed receipts knew only the end of a list |
| L4007 | fixed | `REVERT TABLE` brought back an older table, and lost the one just dropped |
| W4008 | fixed | A console rule tested only the first date, if the table's key was the patient |
| W4009 | fixed | `REFRESH TABLE` onto an older snapshot narrowed a `BIGINT` |
| W4010 | fixed | A saved `DATE_TRUNC` was another moment in another time zone |
| S4011 | fixed | The condition of a `LEFT JOIN` dropped one patient's row unmasked |
| W4140 | fixed | Two hospitals' different token keys were both accepted |
| S4141 | fixed | `--postgresql` read a remote server in the clear |
| B4142 | fixed | `--postgresql` refused what `psql` takes |
| S4143 | fixed | A bucket with soft deletion passed for one that erases |
| W4145 | fixed | A code was stored with its spreadsheet's guard |
| W4160 | fixed | `REFRESH TABLE` kept the old definition of a table's source |
| L4161 | fixed | The console's second comparison replaced the first without asking |
| W4162 | fixed | A reload of the console left the chosen snapshot |
| W4163 | fixed | `REFRESH TABLE` fed a table its own rows |
| W4164 | fixed | `REFRESH TABLE` takes a query's own `WITH` for a source |
| L4165 | fixed | A refresh from an emptied or reused source cannot be taken back |
| W4166 | open in part | A table whose zone is not noted is read as filled in UTC |
| W4167 | fixed | An old table's temporary source is taken for a lasting one |
| L4168 | fixed | `REVERT TABLE` misses a dropped table after release 0.3.0 has used the notes |
| B4169 | fixed | Any word that is a zoned column's name counts as reading it |
| S4185 | a limit of the design | Another group's losses hide the one patient who loses a value |
| B4200 | fixed | A full etcd stayed full for ten minutes if one member was slow to compact |
| K4220 | fixed | A sum by setting within a cohort takes more gates than in 0.3.0 |
| S4260 | fixed | A refresh under a new token key brought a withdrawn patient back |
| L4261 | fixed | The repeat of an interrupted refresh undid a later change |
| W4262 | fixed | A line feed in a last text column made a second row |
| W4263 | fixed | Some guards for spreadsheets were still stored |
| W4264 | fixed | The uploader of 0.3.0 does not check its token key |
| W4265 | fixed | An interrupted upload counted twice after a refresh |
| B4266 | fixed | A lost superseded batch was to be uploaded again |
| B4267 | fixed | A refresh that was in could not be repeated after a table was added |
| S4269 | fixed | A refused refresh kept its shares past an erasure |
| B4280 | fixed | A refresh under a lost list's name leaves a step that is refused |
| B4281 | fixed | If a list's shares are lost, the advised refresh stays pending |
| B4282 | fixed | A hospital that has refreshed is said not to have |
| B4300 | fixed | A second order made a join more expensive |
| B4400 | fixed | A query was refused for want of room because others ran |
| B4401 | fixed | A long query went to disk on an idle network |
| B4402 | fixed | A job's branches were counted as sharing their memory |
| W4440 | fixed | A new unique key left stored duplicates, and no command said so |
| B4441 | fixed | A few patients' loss in one group masked that column in every group |
| B4442 | fixed | A short answer was said to have too many rows |
| S4443 | fixed | NULLs padded a count whose condition implies a value |
| B4460 | fixed | `REPAIR TABLES` said nothing of the tables that stayed unreadable |
| B4461 | fixed | `REFRESH EXTRACT` answered with the tag `REFRESH TABLE` |
| X4560 | fixed | A stage that stored and was read kept its checkpoints until the job ended |
| L4580 | fixed | A backup's inventory outgrew etcd, and backups then erased nothing |
| X4581 | fixed | After years of batches, `withdraw --wait` always failed |
| X4600 | fixed | Closing idle gate connections broke the peer's attempts |
| T4660 | fixed | Four planted bugs had lost their places |
| X4661 | open in part | After three years of batches, a night has not been shown to end |
| K4662 | fixed | A lost worker can cost a long job much of its work |
| B4663 | fixed | A test backed up only once after a discard |
| X4664 | fixed | A rewrite that is tried again leaves the first try's objects |
| B4665 | fixed | An extract's shares were said to be lost at a party that had lost no disk |
| B4666 | fixed | An audit could name an omission before the forgery that explains it |
| W4780 | fixed | An aggregate in a window's `FILTER` was answered |
| B4781 | fixed | A result with `HAVING` that had too many rows blamed a small cell first |
| B4782 | fixed | After a restore, `dev up` waited without naming `reopen` |
| B4783 | fixed | Just after `reopen`, a query exited 3 and asked for `reopen` |
| X4784 | fixed | Uploads wait for the revision that a query has asked for |
| X4785 | a limit of the design | A query's scratch outlived a restart of the network |
| B4786 | fixed | A `LIMIT` was advised where it saved nothing |
| B4787 | fixed | Two sessions that stored one table were told that the network files differ |
| B4700 | fixed | An expensive query left most cores idle while others waited for the lane |
| B4701 | fixed | Two long queries could wait for each other |
| T4760 | fixed | The test of a replaced coordinator failed when an offer came first |
| T4761 | fixed | The test of a fork waited for a batch that only some parties had pending |
| X4820 | fixed | A first load of over 24 large batches put most rows in order twice |
| B4860 | fixed | An interrupted refresh kept a party that was restored alone closed |
| B4861 | fixed | `explain` said "each party sends", and counted only party 0 |
| T4880 | fixed | A test raced the collector's own census |
| L4881 | fixed | An interrupted refresh could lapse although a withdrawal was lost |
| X4821 | fixed | A large merge waits for a few starved workers |
| X4862 | fixed | A finished merge is thrown away |
| X4863 | fixed | `status` gave up on a busy network |
| B4882 | fixed | An upload can fail just after `finalize` |

## The bugs of 295a1301 and later

K1524 and those with a U are older, and had not been listed.

| | state | the bug |
| --- | --- | --- |
| C1104 | fixed | The MACs of tables showed which tables had changed |
| K1524 | open in part | A sort of a billion rows takes many minutes |
| L5000 | fixed | A refresh that exited 3 dropped a later night when it was repeated |
| W5001 | fixed | An upload that exited 3 counted twice after a refresh |
| W5002 | fixed | Changes that waited for a party lost their order |
| X5003 | fixed | Checks went to a worker whose link to the store was dead |
| X5004 | fixed | `REPAIR TABLES` waited an hour for a revision that could not be made |
| B5005 | fixed | An upload did not wait for an absent party unless the other two named the same snapshot |
| B5006 | fixed | A withdrawal waited for the upload window behind its hospital's refresh |
| T5007 | fixed | The outside check called the refusal of too large an extract a breach |
| X5050 | fixed | A large batch could not be withdrawn if few rows stayed |
| X5051 | fixed | A small night crawled after a long opt-out list |
| X5052 | fixed | A low `join_rows` made millions of tasks |
| S5100 | fixed | A scheduled refresh answered a restore, and erased patients were back |
| L5101 | fixed | A hospital that had answered lost its rows to a late `reopen --without-hospitals` |
| S5102 | fixed | Ending a lost list blocked erasure, backups and retained snapshots for good |
| X5103 | fixed | A silent hospital's lost list kept the network closed |
| B5104 | fixed | `party start` could not replace a party's keys without locking its members out |
| X5105 | fixed | One hospital's refresh and `reopen --without-hospitals` waited for each other |
| W5106 | fixed | A refresh without the token key stored record numbers |
| B5107 | fixed | After a restore, a list that the refresh ended did not count as ended |
| L5108 | fixed | The third backup exited 0 although no two backups had a superseded batch |
| X5150 | fixed | A join under an extract panicked the workers of all three parties |
| W5151 | fixed | `REFRESH TABLE` forgot a `DELETE` |
| W5152 | fixed | A refresh of a chain depended on the order of its names |
| W5153 | fixed | A refresh read a view that is itself refused |
| B5154 | fixed | A table kept every table whose name was a word of its query |
| B5155 | fixed | The advised refresh of tables of two snapshots was refused |
| B5156 | fixed | An extract was replaced under itself |
| B5157 | fixed | `REPAIR TABLES` failed while a temporary table hid a lasting one |
| B5158 | fixed | The last of a chain of 17 stored tables was never stored again |
| W5159 | fixed | The proxy of 0.3.0 read a query under an extract that nobody had set |
| W5160 | fixed | A refresh left the extract out |
| B5161 | fixed | A parameter beside `MODE`, `ARG_MIN` or `ARG_MAX` had no type |
| B5200 | fixed | Beside other queries, a query of many minutes had no checkpoints |
| B5201 | fixed | One broken connection between two sound workers restarted a whole query |
| B5202 | fixed | A passing cut of a party's links cost a query outputs that nobody had lost |
| X5203 | fixed | A slow deletion of checkpoints stopped all jobs |
| X5250 | fixed | Two expensive queries and a long one waited for each other on idle workers |
| S5251 | fixed | After a hundred small nights of OMOP, nobody could be erased |
| B5252 | fixed | An open query kept every later snapshot |
| S5300 | fixed | The keys of an erased patient's updates and deletions stayed |
| S5301 | fixed | Person-time on dates showed one patient's days |
| S5302 | fixed | A cap on a required column took one patient's value unmasked |
| S5303 | fixed | `EXTRACT` of a computed date passed any weight |
| S5304 | fixed | `SET join_rows` read a masked count through an approval for one query |
| B5305 | fixed | One changed bit on a link was called a refusal |
| S5350 | fixed | Tokens that R had rounded withdrew nobody |
| S5351 | fixed | `--encoding` garbled a list in UTF-8 |
| S5352 | fixed | A patient column of text had none of the checks of identifiers |
| L5353 | fixed | The folder of a job that never committed was taken for the whole table |
| W5354 | fixed | `PGTZ` was refused or lost behind PgBouncer |
| S5355 | fixed | The empty file of a failed export counted as a list of nobody |
| B5356 | fixed | No option settled flags and dates that were floats, or HL7's times |
| W5357 | fixed | A console's code page was stored as control characters |
| L5358 | fixed | Two stray quotes swallowed the rows between them |
| L5359 | fixed | A foreign table was read as empty during a reload |
| B5360 | fixed | A window's frame of months or years is refused |
| S5361 | fixed | Row numbers in a list of one column were hashed with the identifiers |
| W5362 | fixed | A control character before a code was stored |
| S5400 | fixed | SeaweedFS kept the shares whose erasure was confirmed |
| X5401 | fixed | A renewed certificate for etcd was never read |
| B5402 | fixed | One failed listing failed every later `--wait` |
| S5403 | fixed | Old shares went one folder at a time |
| B5404 | fixed | One "503 Slow Down" failed a backup |
| S5500 | fixed | A batch that was sent again could outlast the list that applied to it |
| W5501 | fixed | The places of changes were lost with the three catalogs |
| S5502 | fixed | Erased shares were back after a power cut |
| B5503 | fixed | `status` missed the loss of a ticket's snapshot |
| S5504 | fixed | A paused worker writes after an erasure |
| W5521 | fixed | `SET intervalstyle = 'sql_standard'` was ignored |
| W5522 | fixed | A ticket skipped the check of the time zone |
| L5523 | fixed | Statements after a `COPY FROM` of the extended protocol were dropped |
| S5540 | fixed | A table that got a patient column kept its withdrawn patients |
| S5541 | fixed | A list by a new patient column missed superseded rows |
| S5542 | fixed | A new token key passed the lists of another enrolment |
| S5543 | fixed | Tokens that were sent without a key passed for those of any key |
| S5544 | fixed | The shares of dropped snapshots outlasted an erasure |
| S5545 | fixed | A file could lack the patient's column |
| L5546 | fixed | A folder passed for the result that it had lost |
| L5547 | fixed | A ready party lacked the records of its schemas |
| S5548 | fixed | A restore undid an erasure that `--wait` had confirmed |
| B5549 | fixed | A change of indexes moved the undeclared patient |
| W5550 | open in part | A stale export counted twice under another enrolment |
| S5551 | fixed | A list was compared with only 400 batches |
| S5560 | fixed | The default of `LEAD` or `LAG` showed one patient's days |
| S5561 | fixed | Rows that lost padded a patient's `MIN` or `MAX` |
| S5562 | fixed | Ties padded the way of `GREATEST` |
| B5563 | fixed | The year of a chosen or shifted timestamp was refused |
| L5564 | fixed | Stray quotes still swallowed rows |
| S5565 | fixed | A sorted list with R's row names withdrew nobody |
| L5566 | fixed | Row-level security behind a foreign table cut a refresh short |
| W5567 | fixed | A control character before a `CHAR`'s padding was stored |
| B5568 | fixed | Ordinary keys and a short file in GBK were refused |
| S5580 | fixed | Replacing all parties' disks in turn ended a steward's suspension |
| S5581 | fixed | An answer whose opt-outs named nobody passed for a lost list |
| X5582 | fixed | After a restore, a new key and the hospitals' answers waited for each other |
| L5583 | fixed | `scrub` read neither detached results nor their snapshots |
| B5620 | fixed | A retained snapshot that could never be made again gave exit 3 |
| B5621 | fixed | `party start` wrote over the folder of the same party of another network |
| L5640 | fixed | Row-level security hid rows from a refresh |
| L5641 | fixed | A file that was still being written was taken for the whole table |
| B5660 | fixed | An opt-out list waited for the upload window |
| S5661 | open | A key that names no stored row outlasts its patient's erasure |
| S5662 | open | SeaweedFS can forget a deletion in an outage of its own |
| B5680 | fixed | A deleted statement that the schema had outdated held up a repair |
| W5700 | fixed | A comparison opened with its first model |
| B5701 | fixed | Earlier runs were lined up by position |
| B5702 | fixed | A terminated demo left its nodes running |
| B5703 | open in part | Small faults of the console, and of a whole study |
| S5720 | fixed | A branch of a union brings one patient's value into a sum |
| B5740 | fixed | The guard of a refresh went by a small night |
| S5741 | fixed | A misspelled list that came with a refresh vouched for its second try |
| S5742 | fixed | A list overtook a waiting deletion, and the patient's key stayed |
| B5760 | open | Without any token key, a list or a refresh is refused beside old batches of another enrolment |
| B5761 | open in part | Under a second token key, a right list of 0.4.0 from another enrolment stopped all uploads |
| S5762 | fixed | Under the client of 0.4.0, a new token key passed a list that 0.5.0 had sent |
| W5763 | fixed | Declaring one table's patient stopped the hashing in another |
| W5780 | fixed | A list for other columns passed for unchanged |
| W5781 | fixed | Two sources with swapped names passed for unchanged |
| W5782 | fixed | A refresh skipped rows that a deletion had read |
| W5783 | fixed | A temporary view was refreshed on a table that it no longer read |
| B5784 | fixed | `REVERT TABLE` fails once if patients have left the dropped table's snapshot |
| B6040 | fixed | A worker that came back had lost its outputs |
| B6041 | fixed | Fetches dialled a silent holder in turn, and took minutes to fail |
| B6080 | fixed | After lost disks, the rewrite of a refresh had its hospital's uploads refused |
| T6081 | fixed | The outside check demanded an answer that the manual withholds |
| B6082 | fixed | Uploads could wait for a rewrite, a change of the schema and a revision in a row |
| S6120 | fixed | Replacing all parties' disks in turn ended a hospital's open steps |
| B6121 | fixed | After an interrupted statement, the parties can differ on whether a loss is made good |
| B6160 | fixed | Each task that shuffled read all its job's salts from the store |
| B6161 | open | A party's lost store costs a running job its cuts |
| X6162 | open | A count of joined pairs in one of two ranges uses up the planner's steps |
| S6200 | fixed | While a party has no worker, a merge's parts keep an abandoned upload's rows |
| T6201 | fixed | The tests of a merge's progress no longer meet a timeline that lacks its structures |
| S6220 | fixed | A finished query's checkpoints outlasted an erasure while its client stayed |
| S6221 | fixed | A slow write of a cut landed after its query had ended, and after an erasure |
| B6222 | fixed | One party's slow cut was blamed on the scheduler |
| T6223 | fixed | The storm of merges "with cuts" had next to none |
| T6240 | fixed | No test of a plan checks the places of the rows that a compaction drops |
| S6260 | fixed | New disks at all parties forget a reported list of a hospital without rows |
| S6261 | fixed | A retained snapshot answered with a withdrawn patient, after a table had got its patient column |
| S6262 | fixed | Rows from before the first check value escaped the fix of S5540 |
| S6263 | fixed | A refresh without the key passed a list, and stored bare record numbers |
| B6264 | fixed | After one list that matched nobody, right lists exit 5 |
| B6265 | open | A hospital's lists exit 5 until one of their patients has had a row |
| B6266 | fixed | A table stays closed if a hospital with a list has left the network |
| S6267 | fixed | An answer that gives up snapshots and names nobody makes good a list that is reported later |
| B6400 | fixed | Two starts at the same moment passed for a moved start |
| B6401 | fixed | A Ctrl-C at the start of a statement was heard only once that had ended |
| W6520 | a limit of the design | A deletion that was erased with its patient does not apply to a later replacement |
| S6521 | open in part | A key stayed in the shares if two erased patients had had it |
| B6523 | fixed | A resumed client dropped its finished answer, and blamed a sound party |
| B6540 | fixed | Padding hid a short refresh from its guard |
| X6541 | fixed | The notes grew with the square of a table's repeated `DELETE` and `INSERT` |
| B6542 | fixed | A few patients exactly at the cap withheld a capped sum |
| B6600 | fixed | A corrupt party's reports could fill the scheduler's memory |
| B6601 | fixed | A job that gave memory back dropped settled outputs |
| S6620 | fixed | One corrupt party could hide from a rebuilt party what was due |
| B6640 | fixed | A merge's cut filled a small store, and the merge never ended |
| S6680 | fixed | An outer join brought one patient's values in twice |
| L6700 | fixed | On S3 a late write replaced a confirmed share by one without a key |
| B6701 | fixed | No listing noticed that a sealed object had lost its key |
| T6703 | fixed | CI's last step named two profiles on a machine without a packet filter |
| B6704 | fixed | The manual promised too much of `hospital_rows` |
| B6705 | open in part | A night on wide rows takes a small worker past its bound |
| S6720 | fixed | A rare branch that was written twice still brought one patient's values in |
| B6721 | fixed | A script's last query still missed a Ctrl-C at its start |
| B6722 | open in part | A temporary table could not be named in the schema that lists it |
| S6723 | fixed | A snapshot that was retained while an answer was on its way kept an erased patient |
| B6724 | open in part | A frame of months on both sides could not be planned, and self-service masks some |
| B6725 | fixed | A revision of a withheld snapshot made all three parties not ready |
| S6726 | fixed | A condition within a patient's flag took the match of one patient |
| B6727 | open | A whole refresh can seem short on a machine that has no note of the last one |
| U1 | fixed | A repeat knew its start only by its resume token |
| U2 | fixed | A loss that was reported after `reopen` stopped no query |
| U3 | fixed | An interrupted upload outlasted an erasure |
| U4 | fixed | A new list that took the name of a lost and ended one passed for it |
| U5 | fixed | A restore brought a withdrawn study back, unless its steward remembered it in time |
| U6 | fixed | Disks were replaced on the word of a listing |
| U8 | open | If both honest parties go back to images of their disks, a withdrawal is undone until a receipt shows it |
| U9 | fixed | Any unknown S3 server confirmed erasures |
| U10 | fixed | A list passed over a table that had lost its patient column, and exited 0 |
| U12 | open in part | A new unique key was in force over rows that shared it |
| U13 | fixed | After a change of the token key, people counted twice and no answer said so |
| U14 | fixed | An offer could follow an old comparison, and a stale export counted twice |
| U15 | fixed | What W3905 and W3904 had left |
| U16 | fixed | No test checked the bounds that only size a counter or a sort |
| U17 | fixed | An outer join's condition, or a join on the patient, told of a few patients |
| U18 | a limit of the design | A binding cap shows its setting's count, and a stored move keeps one order |
| U19 | open in part | Clients together had no bound, and a hospital had no quota |
| U20 | fixed | An audit called a party's account restored although the party had lost nothing |
| U21 | fixed | Each lost disk called the merge off |
| U22 | open | An exchange between a thousand chunks is slow, or has not been shown to be quick |
| U23 | fixed | Healthy workers were suspected |
| U24 | open in part | A few faulty workers doubled the p95 |
| U25 | fixed | Workers passed `--memory-mib`, and coordinators had no bound |
| U26 | open in part | A standby took over from a coordinator that nobody had paused |
| U27 | open | Twenty billion rows cannot run, and repairs pass through the coordinators |
| U28 | open | A retry hides a search that ran out of steps, and caps lowered the default of `join_rows` |
| U29 | open in part | Failures that were seen once, and never traced |
| U30 | fixed | `explain` gave only party 0's bytes |
| U31 | open in part | A repair exited 0, and a replaced coordinator forgets its offers |
| U33 | open in part | Tests of faults were loosened |
| U34 | open in part | Some mechanisms had met no check |
