# S4143. A bucket with soft deletion passed for one that erases

**Found by** a model that read Google Cloud Storage's manual. It was shown only on a mock.

**How it showed.** `withdraw --wait` would report an erasure, while the bucket kept the shares for a week.

**Cause.** Only versioning was asked about. We found no question about soft deletion that S3's keys can ask.

**Fix.** A server that names itself as Google's, by a header of its reply, confirms no erasure and takes no new store or backup, until `TREFOIL_SOFT_DELETE_IS_OFF` names that bucket. [U9](U9-an-unknown-server-confirmed-erasures.md) covers other vendors.

**B4144.** The question about versioning used a presigned URL, which a bucket's policy may forbid. It is now signed in a header, like every other request.

**Test.** `no_party_claims_a_bucket_that_keeps_versions` and `only_the_operator_s_statement_about_this_bucket_counts_and_none_for_seaweedfs` in `store/src/s3`.
