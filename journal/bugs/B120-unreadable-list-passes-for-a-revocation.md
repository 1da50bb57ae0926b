# B120. A node that could not read its list of revoked keys told clients that theirs was revoked

**How it showed.** In the check of promises (P36). With the file gone, every client exited 2 with "our key has been revoked", until the file was back.

**Cause.** The TLS verifier sent one alert for a revoked key and for a list that it could not read.

**Fix.** The second has an alert of its own, and is an outage at both ends: exit 3. The node still lets nobody in.

**Test.** `a_list_that_cannot_be_read_is_an_outage_and_revokes_nobody` in `coordinator/src/tests/stolen_keys.rs`.

**Cost.** None.
