# C10. Exit 2, "nothing has changed", for a batch that was in

**How it showed.** One party refused the hospital and merged the batch all the same. An unwritable `--receipt` did it too, and a full standard output
gave a panic.

**Cause.** The first party's failure was the verdict, and outputs were opened after the commit.

**Fix.** The client first hears from all three, when a refusal has changed nothing. After that a refusal takes two parties, and one party's is exit 3,
with its words in quotes and the advice to keep the name (`client/src/upload/verdict.rs`). The receipt's file is checked first, and nothing that fails
after the commit changes the exit code.

**Test.** `one_partys_refusal_never_says_that_nothing_has_changed` in `coordinator/src/ledger/tests/one_partys_word.rs`, and
`an_output_that_fails_does_not_belie_what_happened` in `trefoil/tests/uploads.rs`.

**Cost.** One more round trip for an upload or a withdrawal.
