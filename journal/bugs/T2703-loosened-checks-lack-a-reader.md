# T2703. Checks were loosened before 6f922d06 with no second reader

**Found by** a model's review of the journal.

Somebody who did not write those changes has yet to compare them with what they replaced.

**Open.** No fix was tried, and it has no test.
