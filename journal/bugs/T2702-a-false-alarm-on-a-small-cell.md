# T2702. The outside check raises a false alarm

**Found by** a model's run of the outside check.

With seed 610108 it objects to a mask on a cell that is small.

**Cause.** Two queries of its load count patients by sex without suppression. The network rightly withheld a count of ten, and the check took that for a refusal.

**Fix.** Such an answer must be withheld just if PostgreSQL finds a count under 11. The error names no snapshot, so any counts that the call can have read.

**Test.** A short run of that seed under the default policy had such an answer, and held. The self-test forges one with no small cell, `withheld_without_a_small_cell`, which must be caught.
