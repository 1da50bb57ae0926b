# Stored orders in the default schema

## The problem

[Stored orders](stored-ranks.md) were built, but `workload/schema.sql` had none. Three took a night from 527 to 1,160 G gates, and the outputs that wait between its stages from
about 9 to 26 GB a party: some 95 GB of disk for three parties, against a goal of 65. The night's goal is 300 s, and it took 125 s without them.

All figures are counted at 75 million rows (`merge_costs 60000000`, `costs --guarded workload/survey/*.sql`), unless they say otherwise.

## Which indexes

| orders | the survey's weighted mean, gates a row | |
| --- | --- | --- |
| `encounter_id`, `dx_code`, `provider_id` | 595; 150 less than with none | taken |
| and `hospital_id` | 590 | |
| and `dx_group` | 593 | |
| and `drug_id` | 595 | two queries become dearer, since they leave the projection |
| and `enc_type` | 595 | |
| and `hospital_id`, alone and before `encounter_id` and `provider_id`; and `dx_group` | 12 less | it would about pay at 400 queries a day, but the night has no room |
| and the timeline's own order with ties broken by `encounter_id` (the ten queries, counted without their tie-breaker) | up to 14 less | not built. As a sort it is 3,900 gates a row at night (paper). As a third column of the first index it is 310, but changes every batch |

## Where the disk went

A stage's outputs are kept until the last task that reads *any* of them has settled. Gates run as early as they can, so everything was alive at once.

| change, each with those above it | GB a party at the worst moment | written for one order, GB a party | G gates | rounds |
| --- | --- | --- | --- | --- |
| at first | 26 | | 1,160 | 7,200 |
| the sorts take turns; all else that is derived waits for the last; public row numbers are not shuffled at the start | 14 | 27 | 1,160 | 13,200 |
| a sort is retraced to give the ranks; runs are told apart within the buckets; no stage is cut | 12 | 17 | 1,123 | 13,200 |
| rounds count three times | 12 | 17 | 1,161 | 8,000 |

The first column leaves out the last stage's outputs, which are the new timeline and no checkpoint. It is added up by hand from the stages.

**Retracing.** `unsort` used to shuffle each sorted row's old number, open it, and move there: 170 gates before the first wire. But the lists that the sort has opened say already where each row went.
Every query that sorts and moves back gains about 135 gates a row by that. A bucket's window is 2.2 times its rows, since its first rank is uncertain, so laying out two flags in place of 110 planes is most of the disk.

**One opening.** A placement opened its numbers again after dealing them. Each party can deal its own copy, which saves 29 of 170 gates.

**Waves.** The 128 tasks of a sort's buckets take 15 GB, and long jobs get 7. So they run in three waves, each of 3,600 rounds. A model of each stage, as the greater of its processor time and its waves, gave
273, 245, 210, 218 and 226 s with rounds weighed 1, 2, 3, 4 and 8 times. It gives 81 s for the night without orders, which took 125.

## At full size they missed

So the indexes are in `workload/indexes.sql`, and not in the default schema. Both runs had 60 million encounters, 32 cores, 5 ms, and about 80 GB of disk.

| | first load | night | most disk |
| --- | --- | --- | --- |
| goal | 900 s | 300 s | 65 GB |
| fe51d81c, which also stored a set | 680 s | failed after 465 s, at 83 GB; probably a full disk | 78 GB in the load |
| 7a9e5b94, with no set and 65 more planes | stopped after 820 s; its merge took 760 s after a restart | stopped before its end | 73 GB at that moment |

The second run says little. Its host withheld 16% and then 6% of the processors' time, and the 73 GB may include what the stopped load had left.
But nothing supports the count of 53 GB, or the model's 210 s. The processors were idle for a fifth of the time, and a ninth was the kernel's.

A stored set is cut from the finished planes. The timeline's last stage then has readers, and all its 12 GB a party are checkpointed. With the set's own shuffle that adds up to the first run's 78 GB.

## What did not work

- **Two narrow sorts side by side**, so that one works while the other sorts its splitters. Stages of one level and size are fused, so both samples went into one task, and the peak rose.
- **Leaving the patients' numbers out of the sort**, and bringing them through the ranks afterwards. It saved 1.5 GB in the sort, and left more than that waiting in stages that also held ranks.
- **One shuffle for all orders.** Comparisons by two keys under one permutation tell how the two orders relate. It is unsafe.
- **Keeping an order up** (paper). Old ranks must travel through the merge (235 gates each), and the new rows be found by the heads of blocks (900). But the odd-even network is not stable, so rows of one day change places, and
  an order must be the *stable* sort to stand in for one. Making the merge stable takes 680 more. The night would be 11,100 gates a row for 15,300, with a second mechanism, and loads and corrections would sort anyway.
- **Opening which rows are new**, to search only for those. Their ranks are then opened too.

## Queries

Behind a join that is not on the patient, the policy counts the *witnesses* of the matched groups: each group's least patient. That sorted the timeline by 27 bits, two or three times.

| change | |
| --- | --- |
| a cap on a count passes through a join across keys | its matches are counted and moved in 4 bits, not 26 |
| a group's least key is that of its first row | no scan for a minimum |
| the distinct keys of the only matches are counted at the rows that are matched | one bit goes the other way, and a scan counts |
| groups by an ordered column stay in the timeline | what reads them is a scan |
| the policy takes `COUNT(*)` of distinct patients as `COUNT(DISTINCT patient)` | no witnesses are counted for each patient |

| query | no orders | orders | with these |
| --- | --- | --- | --- |
| ever_had_a_bleed | 13,068 | 6,826 | 415 |
| uti_no_antibiotic_ordered | 10,473 | 6,028 | 563 |
| concept_set_with_exclusions | 11,673 | 5,346 | 399 |
| same_visit_panels_inpatient_af | 6,280 | 3,809 | 312 |

The least key first made `ever_had_a_bleed` twice as dear: the side of groups now had a key too, claimed to stay in place, and its pairs were listed.

Groups in a stored order sent each total back to the timeline. Now the keys follow the rows instead, if they have fewer bits than the totals.

The survey has few joins on the encounter alone, so we wrote 28 plain ones, and eleven cost over 2,000. Under the default policy:

| shape | before | after | by |
| --- | --- | --- | --- |
| `encounter_id IN (...)`, by 5 groups; by 18 | 2,983; 3,215 | 446; 933 | the matched rows are found for each group; a NULL partition is scanned in place, and takes no pass of a counting sort |
| patients, their visits, and fills on the encounter | 21,222 | 281 | a far side of several rows is split by its small columns |
| `ROW_NUMBER() = 1` by an indexed column | 2,940 | 292 | a scan for the least, in the order |
| a count of an `INTERSECT` or `EXCEPT` of encounter ids | 13,482 | 325 | a study's policy takes `COUNT(*)` of any distinct values as `COUNT(DISTINCT x)`. At first self-service did too, and showed a count that a test demands to be masked |
| a count of the groups of an indexed column | 461 | 173 | the second draft is tried from 200 gates on |

Still dear: such an `IN` below `GROUP BY patient_id HAVING` (5,058) or by 80 years (2,804); a `UNION` of encounter ids (2,411); drugs by the visit's diagnosis, joined on the encounter alone (10,509);
and a window of days in such a join (6,314). All but the union and the window are the policy's counts.
