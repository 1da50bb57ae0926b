# X3202. A worker that holds three large results cannot rejoin

**Found by** a model's test of the fixes of hangs.

**How it shows.** After its coordinator restarts, every query exits 3 for about 144 s. 6f922d06 has it too, and X2601's spare room may make it likelier.

**Cause.** By reading, the worker's `Hello` has all its results, and passes the limit of a frame.

**Open.** No fix was tried. The results could follow one by one.
