# B4782. After a restore, `dev up` waited without naming `reopen`

- **Found by** a model's test on running nodes.
- **How it showed.** It was silent for two minutes, and then pointed to the logs.
- **Fix.** After five seconds it prints what each party says is in the way, and its error repeats that. It still waits, since the operator can answer from another terminal.
- **Test.** `first_hour::dev_up_names_reopen_after_a_restore_and_a_query_is_answered_as_soon_as_that_has_ended`.
