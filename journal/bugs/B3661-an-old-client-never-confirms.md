# B3661. Nothing said that a hospital's old program cannot confirm

- **Found by** a model's test of the operators' tools.
- **How it showed.** A hospital ran `batches` with 6f922d06 after a restore, and `reopen` went on waiting for it.
- **Cause.** That program knows nothing of S2112's statement.
- **Fix.** The refusal, the manual and the changelog say to upgrade it first.
- **Test.** None, since only words have changed.
