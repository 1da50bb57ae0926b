# S15. One party wrote into, filled, or wedged the honest audit logs

- **How it showed.** At each restart the honest parties copied queries under false names and studies, 256 MiB a pass. Two long accounts were joined into a
  record that could not be written, which stopped all queries.
- **Cause.** After a start one party's word was enough, and the researcher's signature covered only the request.
- **Fix.** The researcher signs name, snapshot, study and size, and the log keeps that with the certificates. One party's copy is taken only with this
  proof, and up to 32 MiB a day for each researcher. Anything else needs both others. All fields are bounded, and no record blocks the writing.
- **Test.** The tests of made-up logs and of a renamed study in `coordinator/src/tests/audit_logs.rs`, and `coordinator/src/audit/restore/tests.rs`.
- **Cost.** A query takes about 3 kB of log in place of 1.2. A query that an earlier release recorded is not copied back if two
  parties have lost both their copies; the audit then names the gap.
