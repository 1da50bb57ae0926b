# B5620. A retained snapshot that could never be made again gave exit 3

- **Found by** a model.
- **How it showed.** Patients had left a retained snapshot, and one of its batches was superseded and lost. Each query said that the snapshot was being made again.
- **Cause.** The message did not look at the batches.
- **Fixed.** It exits 2, and names the lost batch.
- **Tests.** `a_retained_snapshot_whose_superseded_batch_is_lost_is_not_said_to_be_made_again`.
