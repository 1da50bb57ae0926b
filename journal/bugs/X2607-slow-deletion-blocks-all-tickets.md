# X2607: One slow deletion blocked all tickets

**Found by** a model's review of faults.

**How it showed.** While S3 left one deletion unanswered, other tickets' fetches and new detached queries waited.

**Cause.** A discard deleted its files under the lock that orders all changes of tickets.

**Fix.** The lock ends before the deletion begins, as in the sweep.

**Test.** `no_ticket_waits_for_the_deletion_of_another` in `coordinator/src/query/detached/mod.rs`.
