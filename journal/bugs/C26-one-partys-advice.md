# C26. One party could still advise a hospital to send its rows twice

**How it showed.** A party merged a batch, and ended the upload with "nothing was stored; choose another name". That was all the hospital read.

**Cause.** The fix of C10 answered such words in a refusal, and not in the other two kinds of failure.

**Fix.** Every upload that ends with exit 3 or 4 says last that the rows may be in, and that the name is to be kept.

**Test.** `one_partys_advice_is_never_the_last_word` in `coordinator/src/ledger/tests/one_partys_word.rs`.
