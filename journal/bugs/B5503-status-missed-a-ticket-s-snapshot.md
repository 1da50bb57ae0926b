# B5503. `status` missed the loss of a ticket's snapshot

- **Found by** a model.
- **How it showed.** A party lost the timeline of a replaced snapshot that only a ticket kept, and was called ready. After another party's disks were replaced, one share had no holder.
- **Cause.** The rebuild fetched tickets' snapshots, but the listing and the scrub left them out.
- **Fixed.** All three go by [one inventory](../one-inventory.md), which has them.
- **Tests.** `a_party_that_is_called_ready_has_every_file_again`.
