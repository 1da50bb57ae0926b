# B2614. `status` was silent about a missing vocabulary

- **Found by** a model's review of operations.
- **How it showed.** Every query on the vocabulary exited 3, and `status` named nothing.
- **Cause.** A coordinator only logged that it could not get the file. Under the Helm chart it had no folder to write it to.
- **Fix.** `status` names the party and the cause. The chart mounts a folder for it.
- **Test.** `status_names_a_coordinator_that_cannot_get_the_vocabulary`.
