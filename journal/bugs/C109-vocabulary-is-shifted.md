# C109. A damaged OMOP vocabulary was shifted

**How it showed.** `1,Diabetes, type 2,E11` became a concept with the code ` type 2`. A quote that was never closed swallowed the later rows, and
`1_0` was 10.

**Cause.** `presets/omop/schema` dropped fields beyond the header's, and read as leniently as Python does.

**Fix.** Such a file is refused.

**Test.** `a_vocabulary_is_taken_as_it_is_or_not_at_all` in `trefoil/tests/omop.rs`.
