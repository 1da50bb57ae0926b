# The bugs of 6f922d06 and later

67 are fixed, 4 are open in part, and 149 are open. All were found by models. A fixed bug's file in this folder names its test. [The known issues](../../docs/known-issues.md) name the tests of open ones.

## The testers' runs

| program | part | run | finds |
| --- | --- | --- | --- |
| 6f922d06 | the core, against the promises | 7,886 calls under 109 faults; no restores, S3, etcd or upgrades | L3000, B3001 |
| 6f922d06 | the clients | 201 comparisons of drivers, 2,532 random queries with parameters | W3020 to X3027 |
| 6f922d06 | the operators' tools | 11 switches and rollbacks, a change of keys on etcd with TLS | B3040 to B3044 |
| 5e940ca4 | the core, against the promises; the fixes of order, keys and lists | 4,108 calls under 42 faults, with no wrong answer or lost batch. The checker failed both loads: B2121, the load's own releases, two erased revisions that were not traced, a kept snapshot lost with two parties' disks, and five calls over 120 s at a load average of 100 | W3060 to B3066 |
| 5e940ca4 | the operators' tools; the fixes of backups and receipts | 18 switches between two real programs under load, 29 restores, 1,235 killed backups; no S3 or etcd | L3080 to W3085 |
| 5e940ca4 | the clients; the fixes of transactions and leases | 17 cases against PostgreSQL, 14 killed proxies, JDBC, pandas, R | L3100 to L3107 |

## Changed tests

| tests | why | checked by | verdict |
| --- | --- | --- | --- |
| the ledger's, restores, upgrades, cheating, traffic of corrections; the oracles' standing lists | the order of sending, lists that stand, stored format 3 | the testers of the core and of the operators' tools | as strict, or stricter |
| saved tables, recomputed results | a table and a ticket have claims of their own | the tester of the clients | as strict |
| the oracles' order within a snapshot; stamps in the transcripts of traffic | the order of sending | nobody yet | |
| two expectations in `policy::routine` | they showed cells that rest on five patients | nobody yet | |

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
| L2008 | open | A stale `--update` undoes later corrections |
| W2009 | fixed | A change from `CHAR(n)` to `VARCHAR(n)` changes answers |
| W2010 | fixed | A replacement brings deleted rows back |
| W2011 | open | The file of a replaced batch is taken again, with its withdrawn patients |
| W2012 | open | A stale file counts twice beside an `--update` |
| W2013 | open | A small stale table counts twice, though it has a declared key |
| W2014 | open | Stale exports pass in the check's blind spots (N10) |
| W2015 | open | A primary key counts twice across one hospital's batches (N4) |
| S2016 | fixed | A list misses a newer table in a replacement (N8) |
| S2017 | fixed | A list can be withdrawn while a replacement waits (N8) |
| S2018 | open | A list under a used name reports an erasure that did not happen |
| B2019 | fixed | With long texts, no withdrawal or update can be merged |
| B2020 | open in part | No patient can withdraw once one table's patient column is widened |
| L2021 | open | After a change of key, an `--update` can be neither repeated nor sent again |
| B2022 | open | One lost list blocks every hospital's withdrawals for good (N33) |
| S2023 | open | A resume token stays after a change of schema |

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
| S2112 | open | `reopen` takes the operator's word that withdrawals were repeated |
| S2113 | fixed | `--wait` says "erased" while checkpoints stay |
| S2114 | fixed | Half-written shares outlast an erasure, in stores and backups |
| S2115 | fixed | An interrupted backup keeps a withdrawn batch |
| S2116 | open | A bucket with versioning, or with suspended versioning, erases nothing, and nothing says so |
| S2117 | fixed | An erasure waits a further week for each change of schema |
| X2118 | fixed | On SeaweedFS, `--wait` takes minutes, or never ends |
| X2119 | fixed | `--wait` hangs when a rewrite is blocked |
| X2120 | fixed | A rewrite fails for ever in a network without rows |
| B2121 | open | Withdrawing a batch that a snapshot never had erases its revision |
| B2122 | open | After an accepted loss, every later backup fails |
| B2123 | fixed | `batches` hides lost shares behind lost snapshots |
| B2124 | fixed | `batches` reports tampering for ever after a restore and a change of schema |
| B2125 | open | A killed restore cannot be run again, or its late write stops the party |
| B2126 | open | A restore as root leaves a store that the node cannot open |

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
| L2215 | open in part | A finished result is lost with one party's disk (N31) |
| L2216 | fixed | A detached query on a saved table is lost in one party's fault |
| L2217 | fixed | A rebuilt party does not get its tickets back |
| W2218 | open in part | A temporary table takes over a lasting one, and cannot hide one of the schema's |
| W2219 | open | The client of e31de846 turns saved tables into views of the newest data |
| W2220 | open | A view changes its meaning with a column's type |
| W2221 | fixed | A script's last query ignores the time zone and the timeout |
| W2222 | fixed | A `NOT NULL` column takes a NULL |
| W2223 | fixed | A missing semicolon skips the next statement |
| W2224 | fixed | `RESET ALL` drops `--snapshot` |
| W2225 | open | `REFRESH TABLE` keeps the old `CURRENT_DATE`, and can forget a `DELETE` |
| W2226 | open | Views and `INSERT` compare no types, and other small differences (with N13) |
| X2227 | fixed | A long `COPY` with a missing parenthesis kills the proxy |
| X2228 | fixed | The proxy's memory grows with the square of a transaction's inserts |
| S2229 | fixed | A discarded result comes back (N9) |
| B2230 | fixed | Two stale views block every `CREATE` and `DROP` |
| B2231 | fixed | A table that is made from a changed stored table always exits 3 |
| B2232 | fixed | A rolled-back `CREATE` keeps its lease |
| B2233 | open | Beside a withdrawal, `CREATE TABLE` exits 2, and a query reports false damage |
| B2234 | open | asyncpg cannot insert a number |
| B2235 | open | A setting cannot share a text with its query in most clients |

## Files and tokens

| | state | the bug |
| --- | --- | --- |
| S2301 | open | A list without the token key, or with another, reports an erasure that did not happen |
| S2302 | open | A no-break space, or `.00`, gives another token, so the patient is not withdrawn |
| S2303 | open | `--token-key` sends record numbers unhashed |
| S2304 | open | `--postgresql` reads rows in the clear despite `PGSSLMODE` |
| L2305 | open | `--postgresql` uploads a table as empty while the warehouse reloads it |
| W2306 | open | Rounded identifiers are taken for exact: 5,000 patients become 6 |
| W2307 | open | Quoted codes become NULL, and marks for NULL are stored as values |
| W2308 | open | `--time-zone` has outdated rules, and none after 2099 |
| W2309 | open | `--time-zone` shifts times that have no zone, and is ignored after a pattern |
| W2310 | open | A folder's leftover part is uploaded |
| W2311 | open | pandas' index column is stored as NULL, on the program's own advice |
| W2312 | open | Backslash escapes are stored as they are spelled |
| W2313 | open | A UTF-16 file that is cut short is taken |
| X2314 | open | An upload hangs on a database that does not answer, and exits 2 if it is down |
| B2315 | open | Six ordinary files are refused, and no option settles them |

## SQL, models, the console and ATLAS

| | state | the bug |
| --- | --- | --- |
| W2401 | open | A filter renumbers matched pairs, so men get female controls |
| W2402 | open | The console counts patients who died before day 0 as at risk: a rate of 785 for 1,293 |
| W2403 | open | A linear model's interval is twenty times too narrow at some sizes |
| W2404 | open | Weighted and robust standard errors are wrong |
| W2405 | open | `log1p` of small values is 9.6 standard errors off |
| W2406 | open | ATLAS: a record whose adjusted end is before its start is kept |
| W2407 | open | ATLAS: "has a unit" and "has no unit" are both ignored |
| W2408 | open | ATLAS: four attributes read another date than in Circe, and a threshold is rounded the other way |
| W2409 | open | The console takes a missing trait for "no" |
| W2410 | open | The text of `fit --sql` moves to newer rows |
| W2411 | open | A curve by a logarithm has other groups' labels |
| W2412 | open | A timestamp's coefficient is a millionth of R's |
| W2413 | open | Times that differ only by rounding are not tied |
| W2414 | open | A chart hides the column that tells its rows apart |
| W2415 | open | A flipped bit in the client's vocabulary gives a wrong name |
| W2416 | open | A date that is looked up ignores its cast |
| W2417 | open | One ticket can give two answers, and `totals` can mix snapshots |
| W2418 | open | OMOP cohorts rest on ids that nothing checks |
| X2419 | open | `STRING_AGG` of a vocabulary's text panics the planner |
| B2420 | open | One party's damaged vocabulary is called tampering, and is not repaired |
| W14 | open | Rows that a join drops raise "division by zero": 6 of 1,000 |
| B2421 | open | `STRING_AGG` fails on rows that its `FILTER` drops |
| B2422 | open | A date plus a column's months fails after the year 9999 |
| W74 | open | A subquery that no row reaches raises its error |
| W393 | open | Odd constants are errors where PostgreSQL answers |
| W200 | open | Slips of syntax, failing constants and overflows are answered |
| B2423 | open | Long ATLAS definitions and scripts are refused |
| B2424 | open | Definitions are refused, or need a study, though the manual does not say so |
| B2425 | open | The manual's query for names is refused with `LEFT JOIN` or `OFFSET` |
| B2426 | open | `PROPENSITY` fails on a skewed covariate |
| B2427 | open | Formulas and listed functions refuse everyday forms |
| B2428 | open | The console calls a survival of 100% "masked" |

## The policy, and what parties learn

| | state | the bug |
| --- | --- | --- |
| S2501 | fixed | Declaring the patient's column sensitive lets one patient's token and diagnosis leave |
| W2502 | fixed | A small cell on the other side of a join drops a large row |
| S2503 | fixed | One row of constants unmasks a small count. New since e31de846 |
| S2504 | fixed | A column that is declared sensitive can be read in self-service |
| S2505 | fixed | A self-service median is one patient's value (N2). New since e31de846 |
| S2506 | fixed | One self-service query with a list reads one patient's value (N3). New since e31de846 |
| S2507 | open | A filter or `NOT IN` that drops one patient is not masked, unless it lies directly on a table |
| S2508 | open | Computed zeros pad a sum of one patient |
| S2509 | fixed | The client tells a party whether an answer was withheld, and how large it is |
| S2510 | open | A `ROLLUP` shows a total over a small row |
| S2511 | open | With hidden zeros, a few patients fail a query that none do not |
| S2512 | open | A finished ticket is fetched after the policy has been tightened, even with raw rows |
| S1234 | open | A day of self-service takes out 58,000 rows, where 8,000 were promised |
| S2513 | open | A model tells of a few patients |
| S2514 | open | A core dump has the signing key |
| S2515 | open | A key's thief can fill its holder's records; smaller holes |
| W2516 | open | In JSON, `masked_cells` names the wrong column |
| W2517 | open | A masked name puts its row in the wrong place |
| B2518 | open | `steward release` exits 2, and yet releases |
| B2519 | open | A template does not allow its own query |
| B2520 | open | Refused queries use up the budget |
| B2521 | open | Withdrawing the study "for release" ends all releases for good |
| B2522 | open | Two shapes that the page allows fail |

## Crashes, hangs, and failures with no fault

| | state | the bug |
| --- | --- | --- |
| X2601 | open | Queries with large results deadlock each other on an idle network |
| X2602 | open | Queries that wait for room fail after 45 s, and block cheap ones |
| X2603 | open | On a slow etcd with many records, a coordinator never starts |
| X2604 | open | On a slow store, a night of many hospitals, or a large batch, never goes in |
| X2605 | open | On a full disk, one long text or one restart stops all queries |
| K1870 | open | Queries exit 3 with "the audit log cannot be written", with no fault. It hit 14 of 100 in a busiest hour at full size. No write had failed, and about 40 GB were free: a record waits behind the sorts' writes for longer than `WRITE_TIMEOUT` |
| X2606 | open | `fetch` and `remerge` hang while a store is read-only |
| X2607 | fixed | One slow deletion blocks all tickets (N21) |
| X2608 | open | A query on a lost timeline stalls, and blames the store (N22) |
| X2609 | open | A worker in a crash loop fails sorts, beside a sound worker |
| X1842 | open | Merges starve beside other programs, and begin again at each takeover |
| X253 | open | A study's join passes 120 s under faults, since its planning begins again at each takeover |
| X1841 | open | So does a model |
| X2610 | open | A merge of 42,000 rows takes 4 GB on a worker of 1 GB |
| B2611 | open | A long query loses its checkpoints if their listing fails |
| B2612 | open | `log resolve` exits 0 without dropping a page that it cannot read |
| B2613 | open | The container's sources lack a file that the program needs |
| B2614 | open | `status` is silent about a missing vocabulary, for which the Helm chart has no folder |
| B2615 | open | A rebuilt party forgets its invited members |
| B2616 | open | A node cannot start over once its program's file is replaced |
| B2617 | open | Three small faults of the operators' commands |
| B2618 | open | The Helm chart's limits, and other mismatches with outside services |
| K1845 | open | After a rollback, a rebuilt party lacks newer tickets |

## The tests

| | state | the bug |
| --- | --- | --- |
| T2701 | open | Two of the four long tests of cheating and traffic fail, and CI runs none of them (N40) |
| T2702 | open | The outside check raises a false alarm on a cell that really is small (seed 610108) |
| T2703 | open | Checks were loosened with no second reader |
| T2704 | open | The judge passes if every query is declined, takes any error for any other, and mostly tests an old layout |
| T2705 | open | No test rolls back to a real older program |
| T2706 | open | CI never runs the outside check, nor any node on a timeline of the present format |
| T203 | open | About 53 guards fail no test when they are taken out |

## Found by later tests

| | state | the bug |
| --- | --- | --- |
| L3000 | fixed | A list of patients that exited 3 goes in after a restart, and erases later rows |
| B3001 | open | Some of 70 uploads side by side exit 3 with no fault |
| W3020 | open | `EXECUTE` drops a `timestamptz` parameter's offset |
| W3021 | open | `CURRENT_DATE` hides a column named `date` |
| L3022 | open | Ctrl-D in the shell runs a half-typed statement |
| W3023 | open | The shell drops lines that are typed while a query runs |
| W3024 | open | The console splits a value at its comma |
| W3025 | open | The console ends a follow-up at another row's exit |
| B3026 | open | A script can ignore `--detach` and `--stats`, and spoil a Parquet file |
| X3027 | open | A script panics once its standard error is closed |
| B3040 | open | Leases, saved tables and discards exit 3 while two parties change keys |
| L3041 | fixed | A switch of releases ends a detached query on a stored table |
| X3042 | open | A party that is rebuilt with new keys never follows the release in force |
| L3043 | open | After a return to disk images, a backup deletes the only copy of later leases and audit records |
| B3044 | open | Draining a coordinator that has a standby fails `CREATE TABLE`, `explain` and `snapshots keep` |
| W3060 | open | `remerge` changes answers once a table with rows gets a patient column |
| W3061 | open | After the upgrade, `remerge` undoes corrections on a key that had gone from `CHAR` to `VARCHAR` |
| S3062 | open | An old list that missed a padded key is still called erased |
| X3063 | open | Uploads hang behind a change that a lost batch blocks |
| L3064 | open | Withdrawing a list erases every kept snapshot since |
| S3065 | open | A list misses a new table whose patient column is of another kind |
| B3066 | open | A damaged receipt stops all uploads, and no remedy is named |
| L3080 | open | An old list that is repeated after a restore stands, and erases later rows |
| S3081 | open | After a restore to before `finalize`, a repeated list no longer stands |
| L3082 | open | A backup of 6f922d06 counts as none, so the others keep nothing for it |
| W3083 | open | A receipt of 6f922d06 lets a lost replacement be repeated as a plain upload |
| L3084 | open | After `--give-up`, `batches` says to withdraw a new batch of that name |
| W3085 | open | A lost update is repeated after later ones, and undoes them |
| L3100 | open | `REVERT TABLE` after a `DELETE` of nothing takes back the `INSERT` before it |
| B3101 | open | A table's lease from 6f922d06 never gives way to its `REFRESH` |
| B3102 | open | At the limit of leases, a transaction cannot replace a table |
| L3103 | open | Reading a table from 6f922d06 takes no lease for it |
| B3104 | open | An old table without a lease is refused |
| L3105 | open | An old client's table rests on a lease that a new client ends |
| L3106 | open | The console says "Done" of a transaction that it rolled back |
| L3107 | open | R's overwrite with too large a frame empties the table |
