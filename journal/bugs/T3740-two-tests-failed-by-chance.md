# T3740. Two tests failed by chance on a busy machine

**Found by** models' runs of the tests.

**`more_updates_than_a_job_takes_count_no_row_twice_at_night_or_anew`** failed with "the connection was closed".

- **Cause.** A node hangs up on a caller that has not greeted it within 5 s, which keeps strangers from holding its seats. The test ran 32 hospitals' clients on one thread.
  With that thread's priority lowered, the nodes ended 166 handshakes so, the clients reported closed connections, and an upload gave up after its 15 s.
- **Fix.** The clients have 16 threads. The uploads and the assertions are the same, and so is the product.
- **Left.** An upload's 15 s include its first try. So a client that gets no processor for that long may exit 3 with no second one.

**`an_s3_server_loses_a_deletion`** failed since SeaweedFS exited 1 at its start.

- **Cause.** Not proved, since its log was thrown away. It binds ten ports some seconds after they were found free, and the marks that keep a port are seen only by processes with the same temporary folder.
- **Fix.** A server that ends at its start gets other ports, five times at most. A failed test prints the end of its log.
