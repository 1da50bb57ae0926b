# X110. A trickle of bytes drew each wait out twentyfold

- **How it showed.** By reading: a byte now and then, or word that a request was still arriving, made 8 s into 160.
- **Cause.** The fix of X5 asked whether a message was in transit, and not how much of it moved.
- **Fix.** A wait grows by no more than the bytes that were queued or have come would take at 8 KiB/s. The wait for a self-test's status does not grow at all.
- **Test.** `a_trickle_draws_no_wait_out`.
- **Cost.** A connection that carries under 8 KiB/s times out. A peer that really sends that much looks like a slow link, and still gets the twentyfold wait, except in a query (X77).
