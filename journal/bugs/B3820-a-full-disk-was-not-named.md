# B3820. An upload to a full disk could fail without naming it

- **Found by** the project's own test, on an overloaded machine.
- **How it showed.** The upload exited 3 with "that part was not expected".
- **Cause,** by reading. A part of an earlier offer met the full disk after the next offer, and dropped the batch.
- **Fix.** A part of a dropped batch gets the store's fault, if it has one.
- **Test.** `a_full_disk_refuses_uploads_and_shows_in_status_while_queries_go_on`, which meets that race only by chance.
