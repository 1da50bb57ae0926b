# X112. A researcher could keep 512 MiB of confirmations in a coordinator

- **How it showed.** By attacking the fix of X53. Each of 128 queries that waited to be planned kept a confirmation of up to 4 MiB, unchecked.
- **Cause.** The bound on a client's messages ends when they are decoded.
- **Fix.** The coordinator hangs up on a confirmation of over 16 KiB.
- **Test.** `a_swollen_confirmation_is_not_kept`.
- **Cost.** None.
