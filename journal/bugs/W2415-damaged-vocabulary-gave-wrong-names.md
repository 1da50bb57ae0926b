# W2415. A flipped bit in the client's vocabulary gave a wrong name

**Found by** a model's reviews of OMOP and of the protocol.

**How it showed.** An answer had another name, with exit 0.

**Cause.** The client trusted its copy by length and time, which a failing disk does not change.

**Fix.** Each page is checked as it is read, and a damaged copy is fetched again. The cache never lies in the shared temporary folder. See [the design](../checked-vocabularies.md).

**Test.** `damage_gives_no_other_rows_and_always_asks_for_a_repair`, and `the_sample_loads_as_it_is_and_gives_postgresqls_answers`.
