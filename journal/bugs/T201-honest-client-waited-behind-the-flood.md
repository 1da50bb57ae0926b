# T201. The test of floods failed at a load of 340

**How it showed.** An honest query got no answer in 15 s. On two fifths of a core, even the two parties that nobody floods seemed not to answer.

**Cause.** The honest clients shared two threads with the 3,660 attackers, and waited behind them before a byte was sent.

**Fix.** The attackers have two threads of their own. The flood and the limits are the same.

**Test.** `floods_and_slow_clients_stop_no_upload_and_no_query`, with half a core: it passed 4 times of 4, against 3 of 4 beside it. With less the flood fills
the processors, which is weakness 4 of [security.md](../../docs/security.md), and the test fails either way.
