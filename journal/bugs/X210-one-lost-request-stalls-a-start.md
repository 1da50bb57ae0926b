# X210. One request that S3 never answered held a coordinator up for half a minute

**How it showed.** In the check of promises (P75), a coordinator took 28 s to take charge behind a freshly started SeaweedFS. Its log had no line, and its probe said that the store
could be reached. Behind a relay that swallows one request, a start took 31 s or failed after 30, and a query or the release of a kept snapshot ended with exit 3.

**Cause.** The S3 client waits 30 s for any request, which is longer than it goes on retrying. A probe is another request, and shows nothing of that one.

**Fix.** A read or a write that has no answer after 2 s is sent once more, with a line in the log, and the earlier answer counts (`store/src/hedging.rs`). The first is not broken off, and a body
has its time at 64 KiB/s besides, so a slow transfer ends as before. A deletion is never sent twice, since a late one could take away a share that has been written since; a record's write waits
2 s at most for that of its old file. A coordinator that is elected and does not listen yet says so in its pings, and `status` names it.

**Test.** Those of `store/src/hedging.rs`, and `a_start_waits_for_one_read_and_status_says_so` in `trefoil/tests/breakages.rs`.

**Cost.** A store that is slower than 2 s gets small requests twice. A ping has a new field. A lost write of over 1.8 MB, a lost deletion and an answer that stops halfway still take 30 s to fail.
