# W3060. A list reached a new patient column only at a merge anew

**Found by** a model's test of the core.

**How it showed.** `remerge` changed an answer, and withdrawing the list changed it back.

**Cause.** The schema's merge converted the timelines without the lists, and the batches counted as rewritten.

**Fix.** That merge [rematches](../standing-lists.md#when-a-list-comes-to-name-other-rows).

**Test.** `a_list_reaches_a_column_once_it_becomes_the_patient_and_is_erased_from_it` in `trefoil/tests/list_reach.rs`.
