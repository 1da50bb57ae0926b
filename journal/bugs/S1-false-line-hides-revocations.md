# S1. One false line silenced all later revocations

**How it showed.** After a line with a wrong digit, no later line reached a client, and a hospital sent a revoked key its shares. By reading, any
signed line also banned its key, whoever had signed it.

**Cause.** The whole file was given to a function that stops at the first false signature. And all keys in the file counted as the operator's own
word.

**Fix.** Each line is judged alone. A bare key is the operator's word, and a signed line is only its signer's. A line that is malformed, false or
under an unknown root counts for nothing, and the node's log and `status` name it. `party revoke` writes the bare key too, so that it outlasts the
root. A file with no line of the right form still lets nobody in.

**Test.** `a_line_of_the_file_is_its_signers_word_alone_and_affects_no_other` in `wire/src/revocation.rs`, and
`a_bad_line_hides_no_revocation_and_is_named` in `trefoil/tests/procedures.rs`.

**Cost.** A line that an earlier release wrote under a root that has since been retired needs its bare key added, and `status` says so. `Status` has a
new field.
