# S2116. A bucket with versions erased nothing, in silence (open in part)

**Found by** a model's review of backups.

**How it showed.** A backup to such a bucket exited 0 and kept withdrawn shares. Suspending a store's versioning ended the warning of `status`, while its older objects still outlasted deletion.

**Cause.** A backup's location was not inspected, and a store was judged by one new write.

**Fix.** `backup` refuses the bucket. The probe also looks at the versions of the owner's mark, and of a file that it leaves once it has seen one.

**Open.** A party's own store with versions is only warned of, and `withdraw --wait` succeeds on it. Versioning that was on only between two probes goes unnoticed.

**Test.** `a_bucket_whose_versioning_is_suspended_is_noticed` and `known_issue_no_party_claims_a_bucket_that_keeps_versions` in `store/src/s3/hedging.rs`.
