# Planning time

## The problem

Planning is part of every wait, and no query should take over 0.3 s. About a quarter of `workload/` did.

A profile of the slow queries has no peak: a third builds circuits, a third cuts them into stages, and a sixth counts alternatives. Each costs about the same for every operation, 1.3 µs in all.
So the time is the number of operations, and the slow queries had half a million to three million. Those of the final graph are also hashed, sent to every worker, and compiled there.

## What we built

Times are of single runs of `costs --guarded` in the profile `quick`, on a machine with two or more runnable threads for each core. Read them as rough.

| change | query | ms before | after |
| --- | --- | --- | --- |
| wide numbers of a result in one wire (`circuits/src/packed_words.rs`) | `standardised_differences_for_inhalers` | 4,800 | 1,200 |
| | `kaplan_meier` | 1,700 | 620 |
| | `hypertension_prevalence_with_interval` | 2,400 | 860 |
| alike scans as lanes of one wire (`scan::before_of_each`), and counting depth first; not measured apart | `readmitted_within_thirty_days_people` | 1,600 | 990 |

A product of two numbers of 200 bits took over 100,000 operations on wires of a few rows. Packed, it takes about a thousand, most of them to unpack the result.
That costs gates on a few rows, and 3 to 8% more rounds in such a query, since constant bits no longer fold.

**The goal is missed.** Over the 324 queries outside `survey` and `held-out`, d4245a71 took 93 s of processor and had 115 over 0.3 s on that machine. With these changes it is 87 s and 103,
but that build also tries working sets and stored orders, each in a draft of its own.

Then, over the 330 queries of the three held-out sets and the analysts', both builds running at the same time on a busy machine: 65.5 s of processor became 55.2. That is two changes, not measured apart.
A charge is counted only when somebody asks for a cost, since most are taken back first. And the table of shared operations holds numbers, and no longer a copy of each.

## What is left

- Sorts that are built in order to be counted, and then lose. `opioid_and_antidepressant_overlap` builds 550,000 operations to choose a plan of 50,000. An estimate that could rule a sort out would help most.
- Further drafts repeat the whole search, where they could share its memo.
- The chosen plan is emitted twice, once in the scratch circuit.
- An operation takes about 110 bytes, so every pass over them misses the cache.

## Rounds

The mean of the queries that do not sort is 162, as before. A count of `n` rows has degree `n`, so it takes 27 rounds of two-input gates, and takes 33. We found nothing to gain short of wider gates.
