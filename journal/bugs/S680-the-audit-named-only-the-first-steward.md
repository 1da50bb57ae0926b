# S680. The audit named only the first of two stewards

**How it showed.** In an attack on [S620](S620-one-witness-named-a-steward.md). Once a steward is no longer listed, a result that they released has to be released again. `audit` then named the first steward alone, though the result left on the word of the second.

**Cause.** Each log had both records, but an entry has room for one name.

**Fix.** `audit` takes the names from all records of a release, and judges each as before (`compare` in `client/src/audit.rs`).

**Test.** `a_result_that_was_released_again_names_both_stewards`, in that file.

**Cost.** None. A party that restores its log copies one name for each result, so a second is shown by the logs that have not been lost since.
