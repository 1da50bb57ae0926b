# B2420. One party's damaged vocabulary was called tampering

**Found by** a model's reviews of OMOP and of the protocol.

**How it showed.** Queries exited 4 after a flipped bit, and 2 after the file was emptied, until the hourly check.

**Cause.** The party planned with the damaged rows, and took an empty file for another format.

**Fix.** As for [W2415](W2415-damaged-vocabulary-gave-wrong-names.md). All damage is now `Unreadable`, on which the coordinator repairs its copy and plans again. That covers a retained snapshot's vocabulary too.

**Test.** `damage_gives_no_other_rows_and_always_asks_for_a_repair`, and `the_sample_loads_as_it_is_and_gives_postgresqls_answers`.
