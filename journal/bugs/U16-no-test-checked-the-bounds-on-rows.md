# U16. No test checked the bounds that only size a counter or a sort

- **Found by** a model that read the journal. No wrong answer was known.
- **How it could show.** A false bound on a table's rows gives a wrong answer only once a counter overflows, which small tables seldom make it do. Nor had anybody followed each filter to see that `HeadSum` has no terms in the padding.
- **Fix.** An operator *claims* what it takes for granted (`gates/src/claims.rs`): the valid rows of each input of a sort, a join, a grouping and a total of pairs; the rows that a scan adds up; and that a sum by differences equals the sum in place.
  With `Options::checks_claims`, a plan has further outputs that say where a claim is broken. The judge sets that for nine data sets in thirteen, and panics on a broken claim. The parties build no such gate.
- **What it found.** No false bound. It raised one false alarm, for a window of one day, in rows that are not its targets and whose sums nothing reads.
- **Not claimed** are the rows in such a window, and the ranges of values, which the comparison with PostgreSQL meets at their ends. Extracts beside the network are in `judge/tests/extracts.rs`, under each `row_sets` and with too many rows.
- **Test.** `a_false_bound_on_rows_is_noticed` in `operators/src/faults.rs`.
