# L2002. A plain upload carried out a replacement that was cancelled

**Found by** a model's review of earlier leads.

**How it showed.** After Ctrl-C, the upload was run without `--replaces`. It exited 0, and the 100 old rows were gone.

**Cause.** The first try still waited, and an entry took the oldest try under a name.

**Fix.** A newer try ends an older one. An upload says "replaced" whenever the log does.

**Test.** `a_newer_try_ends_a_replacement_that_was_cancelled` in `coordinator/src/ledger/tests/sequence.rs`.
