# The journal

One entry for each key decision: the problem, the options with their numbers, the choice, and the wrong guesses. An entry
tells how things stood when it was written. [ARCHITECTURE.md](../ARCHITECTURE.md) and [docs/](../docs/) tell how they stand now.

[bugs/](bugs/) has a file for each bug: how it showed, its cause, its fix and its test. L is lost data, W a wrong answer, C a wrong value on the way in or out, X a crash or
a hang, S security, B or K another broken promise, and T a fault of the tests.

## The whole system

- [status](status.md): what is done, measured and left.
- [circuits-as-data](circuits-as-data.md): why a job is one circuit, which a compiler cuts into tasks.
- [baseline](baseline.md): the first version that worked, and what later ones are measured against.
- [full-size](full-size.md): time, memory and disk at 75 million rows.
- [where-the-time-goes](where-the-time-goes.md): a load, a night and the hour at full size, beside the hardware's limit.
- [first-hour](first-hour.md): charges, messages, strata and founding, for a new user.
- [manual](manual.md): one page for each reader's job, and where the rest went.
- [reading-the-manual](reading-the-manual.md): where a newcomer stuck in a study, a correction and a restore.
- [earlier-benchmarks](earlier-benchmarks.md): the figures of earlier builds, with their plots.

## Gates and proofs

- [proof-flights](proof-flights.md): the proof of the gates, from 14 flights to 7, or 5.
- [one-proof](one-proof.md): one proof for a party's three roles, in half the time and always 5 flights.
- [gate-throughput](gate-throughput.md): what a verified product costs, and where the time goes.
- [huge-pages](huge-pages.md): the kernel's share of the wait, and a pool of planes that did not help.
- [short-stages](short-stages.md): stages that do not wait for gates which a later stage can finish.
- [sweeps](sweeps.md): free steps fused tile by tile, which gained little; and room in memory, which gained more.
- [tapes](tapes.md): every address fixed before the run, in place of the sweeps; and why it gained far less than its prototype.
- [processor-time](processor-time.md): a bit's cost against its limit; a cheaper proof, one region of huge pages, and a shuffle that was quadratic.
- [a-bit-at-full-size](a-bit-at-full-size.md): a bit's cost in the hour's queries, and a move's proof by a sumcheck.
- [joined-rounds](joined-rounds.md): two rounds of gates in one flight, for a third fewer flights.

## Circuits and operators

- [scan-trees](scan-trees.md): the shape of a scan's tree, which trades gates for rounds.
- [date-windows](date-windows.md): windows of days by scans, and the help that is stored for them.
- [narrow-copies](narrow-copies.md): the small tables kept a second time on their own, and moving a bit there and back.
- [blocks](blocks.md): patients padded to whole blocks in one timeline; what gains, what loses, and why there are no tiers. They have since been taken out.
- [fewer-scans](fewer-scans.md): waits between scans that algebra removes, and those that it does not.
- [cheaper-scans](cheaper-scans.md): thermometers, months, folds by kind, quotients by constants, and counting patients after a `LIMIT`.
- [within-a-patient](within-a-patient.md): steps through a window, one row of each pair, and why the days after a discharge stay dear.
- [planning-time](planning-time.md): fewer operations for wide numbers and for many alike scans.
- [grouped-counts](grouped-counts.md): counts, sums, maxima and percentiles by group, with no sort.
- [clustered-indexes](clustered-indexes.md): stored copies in the order of the hospital and of the widest code.
- [one-structure](one-structure.md): orders, sets, projections and indexes as one kind of structure, and where the next ones plug in.
- [stored-moves](stored-moves.md): a structure's permutation kept as two seeds and a list.
- [timeline-of-keys](timeline-of-keys.md): one row for each patient, and what moves there.
- [caps](caps.md): bounds on settings and on patients that padding pays for.
- [extracts](extracts.md): all rows of one cohort's patients, as a saved table.
- [counting-sort](counting-sort.md): many groups and narrow keys, without comparisons.
- [stored-orders](stored-orders.md): rows partitioned at night, so that a bit is counted once and not once for each group.
- [saved-cohorts](saved-cohorts.md): a saved table's shares are a cache of its SQL, as the policy has left it.
- [sets](sets.md): a query runs on only the tables, settings and years that it reads.
- [stored-ranks](stored-ranks.md): an order for each further index, kept as ranks and used through a fresh shuffle.
- [orders-by-default](orders-by-default.md): which indexes pay, where a night's disk went, and the policy's counts behind a join.
- [merge-disk](merge-disk.md): what a merge really keeps on the disk, and why it stores its rows before it derives anything.
- [review-of-orders](review-of-orders.md): what a model tried against stored orders and the seeds of merges.
- [arithmetic](arithmetic.md): exact fractions, division, products, and functions of one value.
- [models](models.md): regression in fixed point, in one circuit; matching; what each costs.
- [review-of-stored-tables](review-of-stored-tables.md): attacks on tables that are kept in shares.
- [review-of-models](review-of-models.md): leaks and wrong answers that a model found in `fit`, and what is still answered.
- [sorting](sorting.md): the cost of the merging network, and why three general queries missed their budget.
- [shuffle](shuffle.md): a sort that opens comparisons, in a graph that is fixed beforehand; a proof in place of MACs.
- [faster-move](faster-move.md): a shuffle's move, proved in two rounds by tables of inner products.
- [shorter-sorts](shorter-sorts.md): cheaper moves, and sorts of half the flights.

## SQL and planning

- [weights](weights.md): joins on the patient and another column, and what duplicates cost them.
- [fewer-wires](fewer-wires.md): compaction by blocks, shared sorts, and tiles by digits.
- [ranges-from-a-discharge](ranges-from-a-discharge.md): the first row after a computed day, without a sort.
- [totals-and-quotients](totals-and-quotients.md): shares of groups, and each patient's quotients.
- [needless-duplicates](needless-duplicates.md): choices between rows, and joins that list no pairs.
- [one-search](one-search.md): one search over a query's parts, in place of five nested retries.
- [lost-values](lost-values.md): one rule for the patients whose values do not reach a cell.
- [ways-into-a-value](ways-into-a-value.md): the same rule without a list of types, and a judge by brute force.
- [tables-as-versions](tables-as-versions.md): a saved table keeps its statements, and no text is taken apart again.
- [saved-tables-in-time](saved-tables-in-time.md): a saved table's drop, time zone, types and sources.
- [sql-front-end](sql-front-end.md): DataFusion's planner, behind a pass that respells the query.
- [scan-planner](scan-planner.md): a normal form in which joins on the patient become scans.
- [physical-plan](physical-plan.md): a plan that is a value, rules that are named, and a memo against ordered rewriting.
- [between-rows](between-rows.md): bands, tournaments and skipped peers: the conditions between two rows that used to sort.
- [spelling](spelling.md): queries that mean the same, and a grammar that checks that they cost the same; CTEs planned once.
- [sorting-within-keys](sorting-within-keys.md): a patient's rows in another order for a while, and totals of totals.
- [joins-within-a-key](joins-within-a-key.md): rules beside equalities, a sort of the projection alone, and the first pair of a join.
- [functions-by-tables](functions-by-tables.md): ages and periods by public tables, and a search that sorts when it is short of steps.
- [large-groups](large-groups.md): groups by a code or a provider without a second sort, and `NTILE` by binary search.
- [fewer-cliffs](fewer-cliffs.md): shorter keys for sorts within a patient, lookups of listed groups, narrow bands, and why bands and grouped sums stay dear.
- [no-listed-pairs](no-listed-pairs.md): duplicates that cannot matter, joins across keys as folds, pairs without a sort, and what the survey showed.
- [first-sight](first-sight.md): what each new set of cohort queries cost before anything was changed for it.
- [joins-by-sorting](joins-by-sorting.md): the other joins; which list their pairs, and which only sum them.
- [vocabulary](vocabulary.md): OMOP's concepts outside the schema, and the test of a long list of codes.
- [cohort-definitions](cohort-definitions.md): Circe's answer by scans, where observation periods overlap.
- [policy-rules](policy-rules.md): four rules in place of special cases, what self-service takes, and what a result is charged.
- [review-of-the-policy](review-of-the-policy.md): the old policy beside the new one, on data that differs in one patient.
- [disclosure-policy](disclosure-policy.md): why there are two sets of rules with a steward between them, and how cells are masked.
- [counting-patients](counting-patients.md): a lower bound on the patients in each cell. It hid large groups, and has been taken out.

## Uploads and storage

- [spliced-night](spliced-night.md): a night's rows go in, and the old ones are not sorted again.
- [whole-nights](whole-nights.md): uploads that wait for a party, and one entry for all rewrites.
- [three-years](three-years.md): what grew with all of history, and what still does.
- [refresh](refresh.md): one full export in the place of all a hospital's batches.
- [after-a-restore](after-a-restore.md): a hospital sends its present state, and replays nothing.
- [places-from-the-start](places-from-the-start.md): a change has its place from its command's first start.
- [erasing-keys](erasing-keys.md): the keys of an erased patient's corrections, in jobs of a bounded size.
- [identifiers](identifiers.md): one check of patients and keys, and a count of whom a list has matched.
- [one-inventory](one-inventory.md): one list of all that a party's store must hold.
- [batch-check](batch-check.md): what a hospital sends, and what the parties check.
- [exports](exports.md): which spellings have one reading, how padding is told from prose, and keys in bounded memory.
- [large-uploads](large-uploads.md): sorting on the hospital's disk, and resuming without using a mask twice.
- [a-hospital-s-totals](a-hospital-s-totals.md): one fixed query for each table, and what a hospital's key can now learn.
- [corrections](corrections.md): updates, deletions and withdrawn patients, and the new number of a kept snapshot.
- [merging](merging.md): Batcher's odd-even network, in two passes over the data.
- [share-objects](share-objects.md): objects that are checked plane by plane, of which two in three are seeds.
- [manifests](manifests.md): stored data that says what it is, and how it follows a change of the schema.
- [switching releases](switching-releases.md): a version for clients, and an upgrade by agreement.
- [upgrades](upgrades.md): timelines and audit records that an older release wrote.
- [lost-results](lost-results.md): why a lost detached result is computed again, and not copied.
- [catalog](catalog.md): three calls on SQLite or etcd, and an election built on them.
- [snapshot-commit](snapshot-commit.md): a commit that survives old disks, and the model that checks it.
- [chained-commit](chained-commit.md): the same with a corrupt proposer, restored catalogs and old keys.

## Nodes and links

- [scheduler](scheduler.md): place early, keep no recovery code, and trust it with nothing.
- [overload](overload.md): telling slow nodes from dead ones, even shares, and merges that wait for each other.
- [busiest-hour](busiest-hour.md): who gets the processors, links and memory when queries overlap.
- [the-hour-with-caps](the-hour-with-caps.md): a new set at full size, which asks for more work than the machine has.
- [the-lane](the-lane.md): memory by promise, and a lane for expensive queries.
- [who-goes-first](who-goes-first.md): one line for long jobs, and why no order reaches the goal.
- [the-hour-at-full-size](the-hour-at-full-size.md): fewer checkpoints, no deferrals, and six trials of the runtime.
- [long-jobs-memory](long-jobs-memory.md): the hour with and without faults, more memory for long jobs, and no fewer turns.
- [long-jobs](long-jobs.md): checkpoints by time, long stages in pieces, and waiting for an absent party.
- [scale](scale.md): 300 workers and a billion rows, and the five things that broke.
- [billion-rows](billion-rows.md): the same again with partitions, the policy and a night.
- [ten-workers](ten-workers.md): 99 million rows on separate machines with etcd and S3, and what a billion will need.
- [a-billion-rows](a-billion-rows.md): two loads of a billion rows that did not end, and the goals measured on 24 workers a party.
- [separate-machines](separate-machines.md): the hour, the night and the load on 24 workers' machines, before and after, and what stands in the way.
- [uneven-machines](uneven-machines.md): a model of separate machines, and dealing each stage by speed and near its inputs.
- [full-links](full-links.md): windows by rank, which won behind narrow wires and not on separate machines, and a bound on unsent bytes.
- [who-holds-an-output](who-holds-an-output.md): settled outputs outlast silence, and suspicion follows each worker's heartbeats.
- [cuts](cuts.md): one rule for what queries and merges save, by the work that is at risk.
- [merges-outlast-a-repair](merges-outlast-a-repair.md): each party seals a merge's finished jobs.
- [costliest-plans](costliest-plans.md): a tenth set of queries, and the bits that cross between chunks.
- [against-0.4](against-0.4.md): the fixes and the work on speed, timed in turn with the release.
- [many-workers](many-workers.md): threads, odd chunks, routes as runs, and checks by workers.
- [shared-scans](shared-scans.md): why waiting queries do not share a scan.
- [links](links.md): threads for gates, an imitated delay, and 40 ms of entropy.
- [operating](operating.md): telling which party is slow, and stopping a node.
- [years](years.md): a full etcd, a log that only grows, and a withdrawal among 6,570 batches.
- [partial-failures](partial-failures.md): finding a dead link, going round it, and what "ready" means.
- [identity-and-audit](identity-and-audit.md): letting people in, and writing down what they ask.
- [revocation](revocation.md): a drafter who is not trusted, and getting revoked keys to every client.
- [format-versions](format-versions.md): a test that reads the source, and a fixture that is run.
- [audit-restoration](audit-restoration.md): copying lost queries from the other parties, and whose word to take.
- [postgresql-catalog](postgresql-catalog.md): what clients ask before they ask anything.
- [parameters](parameters.md): typing `$1` by the planner's rules, in PostgreSQL's order.
- [kept-and-detached](kept-and-detached.md): snapshots that are kept for a paper, and results that wait as shares.
- [certified-records](certified-records.md): all three sign before an event counts, and records end each other by name.
- [review-of-records-and-results](review-of-records-and-results.md): what a second reader broke in them, and what held.
- [console](console.md): a page with no build step, and a cohort builder whose SQL never sorts.

## Testing and review

- [judge](judge.md): random queries over hostile data, at first compared with DuckDB.
- [postgresql-answers](postgresql-answers.md): PostgreSQL as the judge; its types, last digits and order at no cost; logarithms.
- [analysts-queries](analysts-queries.md): what 92 queries written by hand found.
- [fault-suite](fault-suite.md): judging clients' records by snapshot numbers, and the hangs that it found.
- [simulation](simulation.md): whole networks in simulated time, cut at the C library.
- [test-time](test-time.md): why the checks took half an hour, and what each remedy gained.
- [promises-of-0.4](promises-of-0.4.md): this release's promises under load and faults, and those that were not exercised.
- [faults-at-full-size](faults-at-full-size.md): power cuts, erasure and restores at 75 million rows.
- [late-writes](late-writes.md): permits and claims, by which no write outlasts an erasure.
- [one-account-of-memory](one-account-of-memory.md): where a worker's bytes were, and how attempts wait for them.
- [revisions-beside-merges](revisions-beside-merges.md): a retained snapshot that is made again while uploads go in.
- [branches-and-matches](branches-and-matches.md): what unions and outer joins told of a few patients.
- [last-check](last-check.md): a verdict on every promise, the long runs, and what the fixes of 6f922d06's bugs cost.
- [fault-runs](fault-runs.md): past runs under faults, on one machine and on many; dead links, long jobs, and a year of nights.
- [outside-check](outside-check.md): the earlier runs of the check of all promises, and what each broke.
- [fuzzing](fuzzing.md): four targets for an hour, and a budget of steps for the planner.
- [cheating-party](cheating-party.md): a relay with everybody's keys, which forges messages and records traffic.
- [floods-and-tries](floods-and-tries.md): floods, the count of tries for a whole query, new root keys, and weighted sums.
- [security-review](security-review.md): a complete break and its remedy; four readings, what they found, and the attacks that failed.
- [policy-attack](policy-attack.md): a third of 100,000 rows in one day's budget, and the rules that broke.
- [review-of-tapes](review-of-tapes.md): what a model tried against joined rounds and overlapping proofs.
- [review-of-corrections-and-sets](review-of-corrections-and-sets.md): what a model tried against erasure, corrections and partitions, and the five things that broke.
- [standing-lists](standing-lists.md): lists of patients that apply to later batches, and keys that match as in SQL.
- [backup](backup.md): copying by the log, and lineages by which a restored party knows whom to believe.
- [repeated-rows](repeated-rows.md): unique keys across batches, and stale files.
- [order-of-changes](order-of-changes.md): stamps from the hospital, and receipts that order the repeats after a restore.
- [backups-and-rewrites](backups-and-rewrites.md): what a backup keeps for the other parties' sake, and revisions under their own schema.
- [release](release.md): one reproducible build for the archive and the wheel.
- [claims-on-snapshots](claims-on-snapshots.md): leases of their own for saved tables, and tickets that save their snapshots.
- [transactions](transactions.md): changes that stay in memory until the commit, and tables that stay readable.
- [invitations](invitations.md): a registrar, and invitations that are on no disk.
- [review-of-the-splice-and-proofs](review-of-the-splice-and-proofs.md): what a model tried against the splice, the move's proof and the census of folders.
- [review-of-blocks-and-claims](review-of-blocks-and-claims.md): what a model tried against compaction by blocks, narrow weights, claims on tables and interrupted refreshes.
- [review-of-upgrades](review-of-upgrades.md): what a model tried against the switch of releases, also with restores.
- [review-of-backup](review-of-backup.md): what a model tried against backups and invitations.
