# The open bugs

Every bug on this page is open. All were found by models. Only those in [the known issues](../../docs/known-issues.md) have a `known_issue_` test.

## Fixes that have not landed

`journal/unlanded` has two gzipped patches against 6f922d06. None has passed CI or had an independent test. Delete each once it is applied.

- `fixes.patch` joins six lines of work, whose merge fails some tests. Its journal files name the tests.
  - Order of changes: L2002, W2005, S2006, S2017, L2104, W2106 to W2108, S2111, B2123, B2124, L3000.
  - Keys and lists: L2001, S2003, X2004, S2007, W2009, W2010, S2016, B2019, part of B2020.
  - Backups: L2101, S2102, most of L2103, L2105, W2110, S2113 to S2115, S2117, X2118 to X2120.
  - Leases: W2109, L2207 to L2211, part of L2215, L2216, L2217, S2229, X2607, L3041.
  - Transactions: L2201 to L2206, L2212 to L2214, part of W2218, W2221 to W2224, X2227, X2228, B2230 to B2232.
  - Policy: S2501, W2502, S2503 to S2506, S2509. Never run on nodes, and without documents or journal files.
- **It has a known hazard.** The fix of S2501 gives some stored schemas a patient column. `Schema::lists` follows from that column, and is part of stored batches' format. Keep the lists on the old notion first.
- It changes existing tests of restores, the proposer, upgrades, saved tables, recomputed results, cheating and traffic, and the oracles of chaos and `scripts/promises`. Nobody else has checked those.
- `answers.patch` is an incomplete draft for W2401 to W2411.

## The testers' runs, on 6f922d06

| part | run | finds |
| --- | --- | --- |
| the core, against the promises | 7,886 calls under 109 faults; no restores, S3, etcd or upgrades | L3000, B3001 |
| the clients | 201 comparisons of drivers, 2,532 random queries with parameters | W3020 to X3027 |
| the operators' tools | 11 switches and rollbacks, a change of keys on etcd with TLS | B3040 to B3044 |

## A hospital's changes

| | what happens |
| --- | --- |
| L2001 | `--replaces` with a `--delete` erases that whole table of the old batch: 100 visits become 0 |
| L2002 | A replacement that was cancelled is carried out by a later plain upload |
| S2003 | Lists, updates and deletions miss a padded `CHAR(n)` key, and the command says "erased" |
| X2004 | A narrow table panics every withdrawal and correction. New since e31de846 |
| W2005 | Changes that share a merge take effect in the order of their names |
| S2006 | An upload that exited 3 goes in after a later list, and brings its patient back |
| S2007 | The guide's nightly `--update` brings a withdrawn patient back (N1) |
| L2008 | A stale `--update` undoes later corrections |
| W2009 | A change from `CHAR(n)` to `VARCHAR(n)` changes answers |
| W2010 | A replacement brings deleted rows back |
| W2011 | The file of a replaced batch is taken again, with its withdrawn patients |
| W2012 | A stale file counts twice beside an `--update` |
| W2013 | A small stale table counts twice, though it has a declared key |
| W2014 | Stale exports pass in the check's blind spots (N10) |
| W2015 | A primary key counts twice across one hospital's batches (N4) |
| S2016 | A list misses a newer table in a replacement (N8) |
| S2017 | A list can be withdrawn while a replacement waits (N8) |
| S2018 | A list under a used name reports an erasure that did not happen |
| B2019 | With long texts, no withdrawal or update can be merged |
| B2020 | No patient can withdraw once one table's patient column is widened |
| L2021 | After a change of key, an `--update` can be neither repeated nor sent again |
| B2022 | One lost list blocks every hospital's withdrawals for good (N33) |
| S2023 | A resume token stays after a change of schema |

## Backups, restores and erasure

| | what happens |
| --- | --- |
| L2101 | `restore` leaves out every revised snapshot |
| S2102 | A backup never erases a revised snapshot |
| L2103 | A batch that is in every backup is lost, since rewrites share it anew |
| L2104 | Once a key is retired, `batches` names no loss, and withdrawn patients are back |
| L2105 | A rewrite deletes a batch's shares before any store has its entry |
| W2106 | A batch that is sent again after a restore undoes later withdrawals and updates |
| W2107 | `batches` gives lost changes in the wrong order |
| W2108 | A restore undoes a replacement with no word: 190 rows for 90 |
| W2109 | After a restore, a saved table has another snapshot's rows |
| W2110 | A kept snapshot takes the newest schema and code lists when a patient leaves: 75 for 25 |
| S2111 | An erased patient returns when two parties are restored |
| S2112 | `reopen` takes the operator's word that withdrawals were repeated |
| S2113 | `--wait` says "erased" while checkpoints stay |
| S2114 | Half-written shares outlast an erasure, in stores and backups |
| S2115 | An interrupted backup keeps a withdrawn batch |
| S2116 | A bucket with versioning, or with suspended versioning, erases nothing, and nothing says so |
| S2117 | An erasure waits a further week for each change of schema |
| X2118 | On SeaweedFS, `--wait` takes minutes, or never ends |
| X2119 | `--wait` hangs when a rewrite is blocked |
| X2120 | A rewrite fails for ever in a network without rows |
| B2121 | Withdrawing a batch that a snapshot never had erases its revision |
| B2122 | After an accepted loss, every later backup fails |
| B2123 | `batches` hides lost shares behind lost snapshots |
| B2124 | `batches` reports tampering for ever after a restore and a change of schema |
| B2125 | A killed restore cannot be run again, or its late write stops the party |
| B2126 | A restore as root leaves a store that the node cannot open |

## Saved tables, leases and detached results

| | what happens |
| --- | --- |
| L2201 | A transaction that never commits is never undone |
| L2202 | `ROLLBACK` undoes nothing after another connection's write, and loses the table on a full disk |
| L2203 | A `DELETE` wipes rows that another connection has just inserted |
| L2204 | Confirmed inserts leave a table that no query can read |
| L2205 | So do confirmed deletions |
| L2206 | A rollback brings back a table whose snapshot is gone |
| L2207 | A new table erases another client's temporary table |
| L2208 | `snapshots release` erases saved tables with no word |
| L2209 | Making or dropping a table cuts the researcher's own lease, to as little as two days |
| L2210 | A lasting table gets less than its year |
| L2211 | A lease does not move to its revision, and the error's advice then erases the snapshot |
| L2212 | `READ ONLY` is ignored |
| L2213 | Ctrl-C does not fail the shell's transaction, and a script can miss it |
| L2214 | R's `dbWriteTable(overwrite = TRUE)` empties the table, and then fails |
| L2215 | A finished result is lost with one party's disk (N31) |
| L2216 | A detached query on a saved table is lost in one party's fault |
| L2217 | A rebuilt party does not get its tickets back |
| W2218 | A temporary table takes over a lasting one, and cannot hide one of the schema's |
| W2219 | The client of e31de846 turns saved tables into views of the newest data |
| W2220 | A view changes its meaning with a column's type |
| W2221 | A script's last query ignores the time zone and the timeout |
| W2222 | A `NOT NULL` column takes a NULL |
| W2223 | A missing semicolon skips the next statement |
| W2224 | `RESET ALL` drops `--snapshot` |
| W2225 | `REFRESH TABLE` keeps the old `CURRENT_DATE`, and can forget a `DELETE` |
| W2226 | Views and `INSERT` compare no types, and other small differences (with N13) |
| X2227 | A long `COPY` with a missing parenthesis kills the proxy |
| X2228 | The proxy's memory grows with the square of a transaction's inserts |
| S2229 | A discarded result comes back (N9) |
| B2230 | Two stale views block every `CREATE` and `DROP` |
| B2231 | A table that is made from a changed stored table always exits 3 |
| B2232 | A rolled-back `CREATE` keeps its lease |
| B2233 | Beside a withdrawal, `CREATE TABLE` exits 2, and a query reports false damage |
| B2234 | asyncpg cannot insert a number |
| B2235 | A setting cannot share a text with its query in most clients |

## Files and tokens

| | what happens |
| --- | --- |
| S2301 | A list without the token key, or with another, reports an erasure that did not happen |
| S2302 | A no-break space, or `.00`, gives another token, so the patient is not withdrawn |
| S2303 | `--token-key` sends record numbers unhashed |
| S2304 | `--postgresql` reads rows in the clear despite `PGSSLMODE` |
| L2305 | `--postgresql` uploads a table as empty while the warehouse reloads it |
| W2306 | Rounded identifiers are taken for exact: 5,000 patients become 6 |
| W2307 | Quoted codes become NULL, and marks for NULL are stored as values |
| W2308 | `--time-zone` has outdated rules, and none after 2099 |
| W2309 | `--time-zone` shifts times that have no zone, and is ignored after a pattern |
| W2310 | A folder's leftover part is uploaded |
| W2311 | pandas' index column is stored as NULL, on the program's own advice |
| W2312 | Backslash escapes are stored as they are spelled |
| W2313 | A UTF-16 file that is cut short is taken |
| X2314 | An upload hangs on a database that does not answer, and exits 2 if it is down |
| B2315 | Six ordinary files are refused, and no option settles them |

## SQL, models, the console and ATLAS

| | what happens |
| --- | --- |
| W2401 | A filter renumbers matched pairs, so men get female controls |
| W2402 | The console counts patients who died before day 0 as at risk: a rate of 785 for 1,293 |
| W2403 | A linear model's interval is twenty times too narrow at some sizes |
| W2404 | Weighted and robust standard errors are wrong |
| W2405 | `log1p` of small values is 9.6 standard errors off |
| W2406 | ATLAS: a record whose adjusted end is before its start is kept |
| W2407 | ATLAS: "has a unit" and "has no unit" are both ignored |
| W2408 | ATLAS: four attributes read another date than in Circe, and a threshold is rounded the other way |
| W2409 | The console takes a missing trait for "no" |
| W2410 | The text of `fit --sql` moves to newer rows |
| W2411 | A curve by a logarithm has other groups' labels |
| W2412 | A timestamp's coefficient is a millionth of R's |
| W2413 | Times that differ only by rounding are not tied |
| W2414 | A chart hides the column that tells its rows apart |
| W2415 | A flipped bit in the client's vocabulary gives a wrong name |
| W2416 | A date that is looked up ignores its cast |
| W2417 | One ticket can give two answers, and `totals` can mix snapshots |
| W2418 | OMOP cohorts rest on ids that nothing checks |
| X2419 | `STRING_AGG` of a vocabulary's text panics the planner |
| B2420 | One party's damaged vocabulary is called tampering, and is not repaired |
| W14 | Rows that a join drops raise "division by zero": 6 of 1,000 |
| B2421 | `STRING_AGG` fails on rows that its `FILTER` drops |
| B2422 | A date plus a column's months fails after the year 9999 |
| W74 | A subquery that no row reaches raises its error |
| W393 | Odd constants are errors where PostgreSQL answers |
| W200 | Slips of syntax, failing constants and overflows are answered |
| B2423 | Long ATLAS definitions and scripts are refused |
| B2424 | Definitions are refused, or need a study, though the manual does not say so |
| B2425 | The manual's query for names is refused with `LEFT JOIN` or `OFFSET` |
| B2426 | `PROPENSITY` fails on a skewed covariate |
| B2427 | Formulas and listed functions refuse everyday forms |
| B2428 | The console calls a survival of 100% "masked" |

## The policy, and what parties learn

| | what happens |
| --- | --- |
| S2501 | Declaring the patient's column sensitive lets one patient's token and diagnosis leave |
| W2502 | A small cell on the other side of a join drops a large row |
| S2503 | One row of constants unmasks a small count. New since e31de846 |
| S2504 | A column that is declared sensitive can be read in self-service |
| S2505 | A self-service median is one patient's value (N2). New since e31de846 |
| S2506 | One self-service query with a list reads one patient's value (N3). New since e31de846 |
| S2507 | A filter or `NOT IN` that drops one patient is not masked, unless it lies directly on a table |
| S2508 | Computed zeros pad a sum of one patient |
| S2509 | The client tells a party whether an answer was withheld, and how large it is |
| S2510 | A `ROLLUP` shows a total over a small row |
| S2511 | With hidden zeros, a few patients fail a query that none do not |
| S2512 | A finished ticket is fetched after the policy has been tightened, even with raw rows |
| S1234 | A day of self-service takes out 58,000 rows, where 8,000 were promised |
| S2513 | A model tells of a few patients |
| S2514 | A core dump has the signing key |
| S2515 | A key's thief can fill its holder's records; smaller holes |
| W2516 | In JSON, `masked_cells` names the wrong column |
| W2517 | A masked name puts its row in the wrong place |
| B2518 | `steward release` exits 2, and yet releases |
| B2519 | A template does not allow its own query |
| B2520 | Refused queries use up the budget |
| B2521 | Withdrawing the study "for release" ends all releases for good |
| B2522 | Two shapes that the page allows fail |

## Crashes, hangs, and failures with no fault

| | what happens |
| --- | --- |
| X2601 | Queries with large results deadlock each other on an idle network |
| X2602 | Queries that wait for room fail after 45 s, and block cheap ones |
| X2603 | On a slow etcd with many records, a coordinator never starts |
| X2604 | On a slow store, a night of many hospitals, or a large batch, never goes in |
| X2605 | On a full disk, one long text or one restart stops all queries |
| K1870 | Queries exit 3 with "the audit log cannot be written", with no fault. It hit 14 of 100 in a busiest hour at full size. No write had failed, and about 40 GB were free: a record waits behind the sorts' writes for longer than `WRITE_TIMEOUT` |
| X2606 | `fetch` and `remerge` hang while a store is read-only |
| X2607 | One slow deletion blocks all tickets (N21) |
| X2608 | A query on a lost timeline stalls, and blames the store (N22) |
| X2609 | A worker in a crash loop fails sorts, beside a sound worker |
| X1842 | Merges starve beside other programs, and begin again at each takeover |
| X253 | A study's join passes 120 s under faults, since its planning begins again at each takeover |
| X1841 | So does a model |
| X2610 | A merge of 42,000 rows takes 4 GB on a worker of 1 GB |
| B2611 | A long query loses its checkpoints if their listing fails |
| B2612 | `log resolve` exits 0 without dropping a page that it cannot read |
| B2613 | The container's sources lack a file that the program needs |
| B2614 | `status` is silent about a missing vocabulary, for which the Helm chart has no folder |
| B2615 | A rebuilt party forgets its invited members |
| B2616 | A node cannot start over once its program's file is replaced |
| B2617 | Three small faults of the operators' commands |
| B2618 | The Helm chart's limits, and other mismatches with outside services |
| K1845 | After a rollback, a rebuilt party lacks newer tickets |

## The tests

| | what happens |
| --- | --- |
| T2701 | Two of the four long tests of cheating and traffic fail, and CI runs none of them (N40) |
| T2702 | The outside check raises a false alarm on a cell that really is small (seed 610108) |
| T2703 | Checks were loosened with no second reader |
| T2704 | The judge passes if every query is declined, takes any error for any other, and mostly tests an old layout |
| T2705 | No test rolls back to a real older program |
| T2706 | CI never runs the outside check, nor any node on a timeline of the present format |
| T203 | About 53 guards fail no test when they are taken out |

## Found by later tests

| | what happens |
| --- | --- |
| L3000 | A list of patients that exited 3 goes in after a restart, and erases later rows |
| B3001 | Some of 70 uploads side by side exit 3 with no fault |
| W3020 | `EXECUTE` drops a `timestamptz` parameter's offset |
| W3021 | `CURRENT_DATE` hides a column named `date` |
| L3022 | Ctrl-D in the shell runs a half-typed statement |
| W3023 | The shell drops lines that are typed while a query runs |
| W3024 | The console splits a value at its comma |
| W3025 | The console ends a follow-up at another row's exit |
| B3026 | A script can ignore `--detach` and `--stats`, and spoil a Parquet file |
| X3027 | A script panics once its standard error is closed |
| B3040 | Leases, saved tables and discards exit 3 while two parties change keys |
| L3041 | A switch of releases ends a detached query on a stored table |
| X3042 | A party that is rebuilt with new keys never follows the release in force |
| L3043 | After a return to disk images, a backup deletes the only copy of later leases and audit records |
| B3044 | Draining a coordinator that has a standby fails `CREATE TABLE`, `explain` and `snapshots keep` |
