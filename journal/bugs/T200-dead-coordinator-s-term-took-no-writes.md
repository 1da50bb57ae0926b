# T200. A test failed now and then with "it takes no writes"

**How it showed.** `the_shares_of_dropped_snapshots_stay_while_nothing_is_withdrawn`, once, at a load of 200. Every test that goes on with the ledger of a
coordinator that it has killed was open to it.

**Cause.** A runtime that shuts down cancels its blocking tasks. A pulse that was under way took that for a failure of SQLite, and left the term marked as failing.

**Fix.** A call that is cancelled so does not return.

**Test.** `a_runtime_that_is_shut_down_does_not_pass_for_a_failing_catalog`.

**Cost.** None.
