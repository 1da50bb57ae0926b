# X5003. Checks went to a worker whose link to the store was dead

- **Found by** a model.
- **How it showed.** `batches` had not ended after 130 s, and an upload took up to 36 s, while one of two workers could not reach S3.
- **Cause.** The choice of a worker for a check ignored its links, and a check that timed out did not count against it.
- **Fixed.** A worker gets no check while its link to the store is dead, nor for 30 s after one that took over 5 s and found nothing. The second rule covers a link that takes connections and carries no bytes. If no worker is left, the coordinator reads.
- **Test.** `no_check_goes_to_a_worker_that_cannot_read_the_store`.
