# S2116. A bucket with versions erased nothing, in silence

**Found by** a model's review of backups.

**How it showed.** A backup to such a bucket exited 0 and kept withdrawn shares. Suspending a store's versioning ended the warning of `status`, while its older objects still outlasted deletion.

**Cause.** A backup's location was not inspected, and a store was judged by one new write.

**Fix.** `backup`, `restore` and a coordinator with a new store refuse the bucket. A store that is in use still opens, so that it can be copied, but each proof of erasure checks it afresh, and `--wait` exits 3.
`withdraw --batch` and `--replaces` ask each party once the receipt is saved, and exit 3 too. Refusing the change itself would have kept the rows in the answers.
The bucket is now asked for its versioning. Probes with files were tried first, and missed a bucket on SeaweedFS whose versioning had been on only for a while.

**Test.** `no_party_claims_a_bucket_that_keeps_versions` in `store/src/s3/hedging.rs`, and `no_withdrawal_or_replacement_succeeds_in_a_bucket_that_has_had_versioning` and `no_erasure_is_confirmed_in_a_bucket_that_has_had_versioning` in `trefoil/tests/services.rs`.
