# B3840. Self-service withheld a join of three tables along their keys

**Found by** a model's test of the fix of B3793. The fix of S2507 caused it, and 6f922d06 answers.

**How it showed.** Patients, encounters and medications, joined on the patient, the hospital and the encounter, were withheld though each cell had 500 patients.

**Cause.** The exact counts of the second join's dropped rows listed the first join's pairs. The stricter rule then needs 11 patients who lose all their pairs, and on clean data nobody does.

**Fix.** If all of a join's conditions are equalities, `keys_of` in `policy/src/filters.rs` counts on the distinct keys of a side that is itself a join. The counts stay exact.

**Cost.** Three queries of `workload/` are counted in this way, at the same gates a row as before.

**What is left.** Of 44 joins of the three tables, by their order and their conditions, 9 fell under the stricter rule at full size, and now 4 do.
One of those has a range of dates. Three join two tables on the patient alone, and then the third to a key of each: joining the pair that shares the hospital first avoids the rule.
The five that are now exact take 7,700 to 12,300 gates a row, where another order takes 1,200 to 2,600.

**Test.** `a_join_of_three_tables_along_their_keys_is_shown_unless_it_drops_the_rows_of_a_few` in `judge/tests/policy/dropped_rows.rs`. `oracle.rs` generates this join too.
