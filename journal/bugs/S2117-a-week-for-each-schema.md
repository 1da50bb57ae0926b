# S2117. An erasure waited a week for each change of schema

- **Found by.** A model's review of the ledger.
- **How it showed.** Patients were still stored after nine days.
- **Cause.** A rewrite takes the lists of one schema, and the batch then rested.
- **Fix.** It rests only after a rewrite that has left no list behind.
- **Test.** `a_batch_does_not_rest_between_the_lists_of_two_schemas` in `coordinator/src/ledger/tests/erasure.rs`.
