# K1073. What S3 and SQLite were assumed to do

**How it showed.** By reading. A request had 30 s in all, so a chunk of 3,000 bits a row needed 13 MB/s. The region was `us-east-1` unless a variable said otherwise. Nothing noticed a bucket with versioning,
which defeats erasure, or a catalog on tmpfs or on NFS.

**Cause.** The libraries' defaults, and checks that covered the store's folder only.

**Fix.** A request is given up after 30 s in which no byte moves. Multipart uploads would have done too, but their abandoned parts are shares that no listing shows. The region is read from an AWS host's name.
`status` names versioning and a catalog in memory. A catalog on a file system that other machines can mount is refused: SQLite's locks are in shared memory, so a standby there would not be fenced.

**Test.** `a_transfer_is_given_up_only_when_it_stands_still`, `the_region_is_read_from_the_name_of_the_server`, `a_bucket_that_keeps_versions_is_noticed`, `a_catalog_in_memory_is_noticed`, `a_network_file_system_is_refused`.
Neither AWS, Ceph nor a real NFS mount was tried.
