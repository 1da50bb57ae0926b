# X3202. A worker that held three large results could not rejoin

- **Found by** a model's test of the fixes of hangs.
- **How it showed.** After its coordinator had restarted, every query exited 3 for about 144 s.
- **Cause.** The worker's `Hello` had all its results, and passed the limit of a message. Results that settled together could overflow the connection's queue too.
- **Fix.** Results follow the hello one by one, and all news waits for room on the connection (`worker/src/outbox.rs`). A coordinator that has a result already keeps it meanwhile.
- **Test.** `a_worker_rejoins_with_more_results_than_fit_in_a_message`.
- **Cost.** None. No message has changed.
