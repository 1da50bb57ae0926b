# W3025. The console ended a follow-up at another row's exit

**Found by** a model's test of the clients.

**How it showed.** A short episode within a long one ended the follow-up, and later events were missed.

**Cause.** The exit was the least of all the patient's rows.

**Fix.** Only a row that begins on day 0 gives the exit.

**Test.** `the_table_follows_the_manual`.
