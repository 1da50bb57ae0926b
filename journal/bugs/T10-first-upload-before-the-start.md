# T10: tests uploaded before their coordinators had started

**How it showed.** At a load of about 400, three tests failed at their first upload, with "Connection refused".

**Cause.** They did not wait for their nodes, and a client waits only 15 s.

**Fix.** `Cluster::start` waits until all three coordinators listen.

**Cost.** None.
