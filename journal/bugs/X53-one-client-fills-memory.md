# X53: one client could fill a coordinator's memory

**How it showed.** By reading: a researcher could attach 512 connections to one large result, or fetch it on each, and read none.

**Cause.** Each connection could queue 256 MiB, and a message was encoded before it had room.

**Fix.** All of a client's connections share one bound in each direction. A message is encoded once it has room, and two stored results or pages of the audit log
are read for a client at a time. Eight share objects of one hospital arrive at a time, where 128 could.

**Test.** `all_of_a_clients_connections_share_one_bound_on_what_waits_for_it`.

**Cost.** A client's large results, or a hospital's large uploads, may wait for each other.
