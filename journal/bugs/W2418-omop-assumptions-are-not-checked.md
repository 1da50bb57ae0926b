# W2418. OMOP cohorts rest on assumptions that nothing checks (open in part)

**Found by** a model's reading of the documents.

**How it showed.** `--disjoint-periods` gives another cohort if periods do overlap. Repeated ids and second deaths are not noticed either.

**Cause.** The SQL of a cohort is cheap because it assumes these.

**Fix.** Where `--disjoint-periods` changes the SQL, `trefoil cohort` first counts the people whose periods overlap, by an ordinary query, and fails if it is shown any.

**Still open.** A count that the policy masks passes, so up to ten people can be misjudged. The console and `--sql` do not count. Ids and deaths are not checked. A secret flag would let one person's rows decide between an answer and an error, which self-service forbids.

**Tests.** `periods_that_are_said_to_be_disjoint_are_counted_first`, and `known_issue_periods_that_are_said_to_be_disjoint_are_not_checked`.
