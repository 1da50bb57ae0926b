# L203. A query or a hold lost its proof when its key was revoked

**How it showed.** By attacking the fix of [L84](L84-what-two-parties-lose-without-a-signature.md). A researcher's key was revoked, and two parties then lost their disks. That researcher's queries, which an auditor
most wants to see, stayed in one log alone, and their holds at one party. The retirement of two parties' roots does the same to everybody's.

**Cause.** One witness needs the researcher's signature, and that no longer counted.

**Fix.** The parties countersign such records too, as for [L120](L120-what-an-earlier-release-left-unsigned.md): at a start, and within minutes of a revocation.

**Test.** `so_do_those_of_a_researcher_whose_key_is_revoked` in `coordinator/src/tests/audit_logs.rs`, and `so_does_a_hold_whose_researcher_s_key_is_revoked`.

**Cost.** As for L120. The audit logs are compared in full once more after such a revocation.
