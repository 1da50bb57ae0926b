# T4660. Four planted bugs had lost their places

- **Found by** a model's review of changed tests.
- **How it showed.** `crates/chaos/mutants` stopped before it built anything, so nothing showed that the fault suite can fail.
- **Cause.** It finds each place by a line of the source. Three of those lines had changed, and CI never ran it.
- **Fix.** The places are named again, and the mutated source compiles. The mutants themselves were not run again.
- **Test.** `scripts/lint` runs `crates/chaos/mutants --check`.
