# W2418. OMOP cohorts rest on assumptions that nothing checks (open)

**Found by** a model's reading of the documents.

**How it showed.** `--disjoint-periods` gives another cohort if periods do overlap. Repeated ids and second deaths are not noticed either.

**Cause.** The SQL of a cohort is cheap because it assumes these.

**Fix.** None was tried. A secret flag would let one person's rows decide between an answer and an error, which self-service forbids.

**Test.** `known_issue_periods_that_are_said_to_be_disjoint_are_not_checked`.
