# C334. An OMOP vocabulary's numbers were texts

**How it showed.** In `DRUG_STRENGTH`, the greatest `amount_value` of 100 and 20 was 20. So it was with `box_size`, and with `concept_id_1` and `concept_id_2` in `CONCEPT_RELATIONSHIP`, which could not be joined either.

**Cause.** `presets/omop/schema` knew only the numbers of `CONCEPT` and `CONCEPT_ANCESTOR`, and declared all else as `VARCHAR`.

**Fix.** It knows the model's others. A decimal gets as many digits as its values have.

**Test.** `the_numbers_of_a_vocabulary_are_not_compared_as_texts` in `trefoil/tests/omop.rs`.

**Cost.** A network that has such a table keeps its texts until its schema is changed.
