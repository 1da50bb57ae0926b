# S5502. Erased shares were back after a power cut

**Found by** a model that cut the power of real file systems.

**How it showed.** The power failed just after `--wait` had exited 0. Each party's disk then had the old shares again, until all three parties were back.

**Cause.** No deletion was synced, and the search read the kernel's cache.

**Fix.** The last step of `--wait` syncs the folders in which shares and checkpoints are deleted. It also follows each deletion of withdrawn rows. A backup's deletions are not synced.

**Test.** `no_deletion_is_called_erased_in_a_folder_that_cannot_be_synced` in `store/tests/conformance.rs`. No test of the project cuts a disk's power here.
