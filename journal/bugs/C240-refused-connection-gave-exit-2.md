# C240. A refused connection gave exit 2, "nothing has changed", for a batch that went in

- **How it showed.** Somebody on the hospital's link, with no key, reset the connections once the shares had arrived, and answered new ones with a TLS alert. `upload` exited 2, and the
  rows were counted. A certificate that expired during the merge could do the same. The hospital might then have sent its rows again under another name.
- **Cause.** A hole in [C10](C10-exit-2-for-a-batch-that-is-in.md): two refused connections counted as two parties' refusals of the batch.
- **Fix.** Once a change is asked for, only a party's own reply is a refusal. Any failure of the connection is exit 3, with the advice to keep the name (`client/src/upload/party.rs`). Withdrawals take the same path.
- **Test.** `a_refused_connection_never_says_that_nothing_has_changed`.
- **Cost.** A hospital whose key is revoked during an upload gets exit 3 after 15 s, and exit 2 on its next try.
