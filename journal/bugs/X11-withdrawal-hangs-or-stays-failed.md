# X11. A withdrawal hung after a restart, or stayed failed

**How it showed.** One that was first asked for over an hour before a restart never ended. One that had failed with exit 4 gave that failure for as long as its hospital asked.

**Cause.** The catalog had only the time of the first asking, and a new request kept the abandoned entry alive at a stage that nothing moved on. Only exit 3 expired.

**Fix.** A request replaces an abandoned entry. The stored time is renewed while the hospital asks. Every failure of a withdrawal expires after 20 s.

**Test.** The tests in `coordinator/src/ledger/intake.rs`.

**Cost.** A write to the catalog every six minutes for each change that waits.
