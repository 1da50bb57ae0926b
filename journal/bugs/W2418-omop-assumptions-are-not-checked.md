# W2418. OMOP cohorts rest on assumptions that nothing checks (open in part)

**Found by** a model's reading of the documents.

**How it showed.** `--disjoint-periods` gives another cohort if periods do overlap. Repeated ids and second deaths are not noticed either.

**Cause.** The SQL of a cohort is cheap because it assumes these.

**Fix.** Where `--disjoint-periods` changes the SQL, `trefoil cohort` and the console count the people whose periods overlap, by an ordinary query. If they are shown any, they fail once the rest has been asked ([S3710](S3710-a-second-query-told-of-the-first-answer.md)).

**Still open.** A count that the policy masks passes, so up to ten people can be misjudged. SQL that is printed or copied comes without the count. Ids and deaths are not checked. A secret flag would let one person's rows decide between an answer and an error, which self-service forbids.

**Tests.** `periods_that_are_said_to_be_disjoint_are_counted_first`, `the_console_checks_periods_that_are_said_to_be_disjoint`, and `known_issue_periods_that_are_said_to_be_disjoint_are_not_checked`.
