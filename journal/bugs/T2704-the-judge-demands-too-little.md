# T2704. The judge demands too little

**Found by** a model's review of the design.

It needs no least share of answers, does not compare the kinds of error, and mostly runs on an older layout.

**Open.** No fix was tried, and it has no test.
