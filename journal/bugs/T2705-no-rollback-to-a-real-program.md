# T2705. No test rolls back to an older program

**Found by** a model's review of the journal.

CI switches between copies of one build. A tester has since made six rollbacks to 6f922d06 under load, by hand.

**Fix.** `scripts/promises/run --upgrade-from OLDER --faults switch` begins on a real older program, switches back and forth under load, and finalizes. It needs both programs, so CI does not run it.

From 6f922d06 to 613f0580, seed 630102 made four upgrades and three rollbacks, five of them amid another fault. Every promise that was met held, with 668 answers.
