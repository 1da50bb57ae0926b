# X80. Sound queries were given up while the queue for planning moved

- **How it showed.** By reading: large plans are made one at a time, and a wait of 45 s ended in exit 3. Of queries that take 10 s each to plan, the sixth failed, with every node up.
- **Cause.** The limit of X3 was on the whole wait, and not on a wait in which nothing happens.
- **Fix.** The 45 s begin again with each plan that is made, up to 225 s in all. Texts that are refused draw nothing out.
- **Test.** `a_queue_that_moves_is_waited_in`.
- **Cost.** None. Beyond 225 s, or behind one plan that takes over 45 s, or after 45 s without room for a plan, a query still exits 3.
