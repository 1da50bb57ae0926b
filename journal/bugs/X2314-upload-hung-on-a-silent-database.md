# X2314. An upload waited for ever for its database

**Found by** a model that followed up other reviews' leads.

**How it showed.** A paused server hung the command, and one that was down gave exit 2.

**Cause.** The blocking driver had no limits, and every problem counted as bad input.

**Fix.** One function waits, with a limit, and asks a silent server whether it is at work. Faults that may pass exit 3.

**Test.** `only_a_server_that_is_away_or_silent_is_worth_another_try` in `client/src/files/postgresql/tests.rs`.
