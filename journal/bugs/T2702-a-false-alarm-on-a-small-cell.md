# T2702. The outside check raises a false alarm

**Found by** a model's run of the outside check.

With seed 610108 it objects to a mask on a cell that is small.

**Open.** No fix was tried, and it has no test.
