# Thermometers, and indexes that mean something

## The problem

`CREATE INDEX` meant something only once for each table. All else that a merge stored was guessed from column widths, so one unused column took
`comorbidity` from 109 gates a row to 252, and no network could ask for what its studies need. And a test of a code, a date or a prefix took 5 to 15 gates
in every row. [docs/indexes.md](../docs/indexes.md) says what was built.

Figures are gates for each of 75 million rows, by `costs --guarded [--block=4] [--schema=FILE]`, as geometric means over the 120 queries of
`workload/analysts` and `workload/first-sight/{1,2,3}`. The night is by `merge_costs 60000000`. The planner is that of 8b0ad91 throughout.

## What it gains and costs

| | the 120 | the analysts' 30 | a night, G gates | planes |
| --- | --- | --- | --- | --- |
| before | 292 | 146 | 527 | 519 |
| no further index declared | 281 | 141 | 541 | 583 |
| the workload's four indexes | 275 | 135 | 554 | 686 |
| before, in [blocks](blocks.md) of four | 264 | 125 | 633 | 528 |
| no further index, in blocks | 251 | 119 | 648 | 590 |
| **the four indexes, in blocks** | **245** | **112** | **662** | **693** |
| and an order by hospital, with the amounts (c056191) | 243 | 110 | 788 | 777 |

**Thermometers gain 7 to 10%, where the study had 11%.** The cheap queries gain a third (`recruitable_not_in` from 42 to 27, `age_bands_at_diagnosis` from 37 to 24), and the expensive
ones nothing. With no index declared, two of the 120 became 3% more expensive, and none lost more than 1% otherwise.

A test does not come down to one bit. A code of 10 or 12 bits takes two gates, a prefix of three letters five, and the table's tag one more.

| also counted, against 247 | the 120 | more planes | |
| --- | --- | --- | --- |
| digits of six bits for indexed numbers, and so one gate for a code | 244 | about 110 | a plane is 21 MB for the three parties, and twice that at night |
| digits of three, four or five bits for the date | 247 each | 20, 37, 78 | most ranges are whole years, and are tested on the year. Three it is |
| all seven bytes of `dx_code`, and not four | 247 | 66 | few queries test a whole code |
| the tag in the highest digit | 2% less, on paper | 37 | not built |
| each patient's least and greatest birth year, death date and so on, in all his rows | at most 3% less | 92 | not built: that is all that such scans cost |

Of the 120, three ask for a month or a quarter and one for a weekday. The month costs four planes, so every timeline has it, and the weekday needs an index.

## Timed

8b0ad91 against c056191, three runs each in turn, on 32 quiet cores of EPYC, with 20 million encounters and the analysts' 30 queries one at a time under the default policy.
Every answer was right. The new version has blocks, thermometers and the order by hospital. Figures are medians.

| | before | after |
| --- | --- | --- |
| bytes a row: mean; 90th percentile; worst | 20.1; 93; 159 | 15.1; 71; 106 |
| seconds: mean; 90th percentile; worst | 1.97; 7.4; 9.7 | 1.90; 6.3; 9.9 |
| `stay_and_charge_by_site`; `kaplan_meier`; `readmission_from_discharge`, s | 4.6; 7.4; 6.7 | 2.7; 5.8; 8.0 |
| first load; tuning; a night, s | 128; none; 48 | 132; 58; 70 |
| peak disk; peak memory, GiB | 13.2; 33 | 18.1; 33 |

**A quarter fewer bytes made a lone query only 3% faster.** At this size most of its time is its 210 rounds. Bytes are what queries wait for when they share the machine,
and that was not timed here.

The night grew as its gates did, 1.46 times for 1.49. So with the order by hospital it would take about 175 s at full size, and without it about 150, which is our limit.
That order takes 45% off one query of the 120. The one by type of encounter takes 40% off another, and half off `cost_by_exposure` of our nine. The workload keeps the one that it had.

## Where the knowledge lives

| option | |
| --- | --- |
| a planner rule that rewrites tests to stored columns | a rule for each spelling, and none for the comparisons that operators make themselves |
| further wires in each `Value`, as the year is | they would travel with the value through every move |
| **truth tables in the circuit builder** | chosen. Any gate within one digit is free, whoever asks for it. The stored products of two bits are its smallest case, and are gone as a kind |

Of a digit's 15 steps, four follow from its bits, so 11 are stored. All products of the bits would be as many, but a test for one value would then read five planes on average, and not two or three.

Tables share planes, so a structure is defined on planes and is right in all rows. The stored month nearly broke that. It is worked out from the stored year, which lies elsewhere for a
column that may be NULL, so another table's date in the same planes would have found a wrong month. It is now known by its year's wires too. This was found by reading.

At first `(drug_id)` asked for an order too. That cost the night 34 G gates and served no query, since `medications` is counted in its projection. So an order takes a second column.

An index on *any* expression would need the planner's types to lay out its planes, and its meaning would depend on the release. A condition is recorded as the codes at which it flips.

## What was counted and not built

**Tiers.** Each query's cost in blocks of four and of eight gives its part for rows and its part for blocks. Four tiers, at 1.25 rows and 0.10 blocks for each stored row, would then take 227 gates
for 245. That is 7%, before the stages that five plans would add, and all of it in queries about patients, which are already the cheap ones. The expensive ones would pay 12% more for the spare rows.

**Views by stored permutations.** An order *within each patient* is what the slowest queries lack. With the present planner, 8 of the 120 still sort each patient's rows and back, for up to 3,800 gates a row, and if
that were free the mean would fall by 10%. Sorts for totals are another 16%. So this is the larger gain, and the one for the tail. It needs either a new kind of stored object with a new argument, or stored ranks that a query
shuffles and opens. Ranks need a sort of the whole table each night, and a merge that reads uploads may not shuffle, so they need a second job as well. There was no time to have either attacked.
So an index that begins with the key gives only the patient's extremes for now.
