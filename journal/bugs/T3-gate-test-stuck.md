# T3: a test of revoked workers stuck now and then

**How it showed.** `no_gate_is_taken_from_a_revoked_worker` waited out its minute in 4 runs of 600.

**Cause.** The thief's gate could go to a connection that was turned away in its handshake, so nothing arrived. And in the product,
a gate connection's key was checked only when a message came, so the idle one that had carried a gate before stayed open.

**Fix.** The reader checks the key every second while it waits. The test waits until the thief's connections are made, and sends once.
The test of the other direction now sends past its line, which that check may already have broken.

**Test.** That test, and `an_idle_connection_from_a_revoked_worker_is_closed`.

**Cost.** An idle reader wakes once a second.
