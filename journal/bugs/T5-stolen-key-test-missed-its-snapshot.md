# T5: a test of a stolen signing key missed its snapshot

**How it showed.** `a_stolen_signing_key_gets_no_third_share` failed once with "it never came about".

**Cause.** It waited for a log of exactly two snapshots. But the forged second one names a share that nobody has, so the parties at once merge
anew, and the log has three. A test that was slow to look never saw two: with a pause of 12 s before looking, it found three. When it did pass,
it may have asked for the share after that snapshot had gone.

**Fix.** Party 0's worker is stopped first, so the forged snapshot stays the newest. Also, the cheat waits until the real proposer has heard that it
should wait, in place of half a second, and holds it until its coordinator is stopped.

**Test.** That test.

**Cost.** None.
