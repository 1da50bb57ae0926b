# U9. Any unknown S3 server confirmed erasures

**Found by** a model that read the code.

**How it showed.** Soft deletion was noticed only on Google's servers. With any other vendor, `--wait` confirmed whatever the bucket kept.

**Cause.** The lack of versioning was taken as evidence.

**Fix.** Only folders and AWS are known to erase. Any other bucket needs the operator's statement. Without it, uploads, backups and restores go on, and erasures exit 3.

**Test.** `only_the_operator_s_statement_about_this_bucket_counts_and_none_for_seaweedfs` and `no_party_claims_a_bucket_that_keeps_versions` in `store/src/s3`.
