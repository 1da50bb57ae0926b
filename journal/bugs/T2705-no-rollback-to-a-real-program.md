# T2705. No test rolls back to an older program

**Found by** a model's review of the journal.

CI switches between copies of one build. A tester has since made six rollbacks to 6f922d06 under load, by hand.

**Open.** No fix was tried, and it has no test.
