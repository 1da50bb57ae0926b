# T205. A test of a missed release failed now and then

**How it showed.** `nor_if_the_signature_comes_only_after_later_changes_and_a_restart` waited in vain, once.

**Cause.** The test keeps the signature of a release from party 1 for a while. If party 1 heard of party 0's later change in that time, it followed the other two, and took the hold back. Waiting for
that event made the test fail each time. A party stores the signature before it confirms a release, so no confirmed release is undone that way.

**Fix.** Party 1 is down while party 0 makes that change. What the test demands is the same.
