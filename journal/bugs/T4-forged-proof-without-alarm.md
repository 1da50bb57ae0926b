# T4: a forged proof raised no alarm in one run

**How it showed.** `an_altered_gate_or_proof_message_releases_nothing_wrong` once ended with nothing released and no alarm, on a very busy machine.

**Cause.** The test's own scheduler. After 0.6 s without its heartbeat a coordinator dials again, and the test dropped the new connection and
kept ordering on the old. The attempt was then never placed, and the cheat waited out one minute. A pause of 0.8 s that was put into that
heartbeat gave the same ending, in 62 s. The first failure left no log, so that it had this cause is likely and not proved.

Looking for it also found two ways in which the product could lose an alarm: X50 and X51.

**Fix.** The test's scheduler beats from the start, on the runtime that accepts its connections. It follows each new one, and says that open jobs are
active. At a load of several hundred, a worker can still be given up for its silence, and its order lost. So a run in which a connection
between honest nodes was given up is void, and begins again, eight times at most. That excuses only what did not get done. A result, a share or
an alarm that should not have come fails the test in any run (`assert_safe`), and so does any failure in a run that kept its connections.

**Test.** That test.

**Cost.** None.
