# B2618. The Helm chart's limits, and other mismatches with outside services

- **Found by** a model's reading of the services' manuals.
- **Cause.** The planners together could use all the memory that the chart gave a coordinator. The chart's log level let the S3 client note every retry. A missing bucket was taken for missing files. `drain` did not find a node under systemd, and gave no hint.
- **Fix.** The chart gives a coordinator 12 GiB, and has the program's own log level. `NoSuchBucket` fails a read. `drain` names `systemctl stop`.
  `party coordinator` refuses a user or password in etcd's address, which was dropped without a word. Settings that have one still open.
- **Test.** `a_missing_bucket_does_not_pass_for_a_missing_file` and `a_password_for_etcd_is_refused_and_not_repeated`. The chart was not run.
- **Left.** The quick probe of a store cannot tell a missing bucket, since its answer has no body. The test write can.
  The chart sets no `podManagementPolicy`, since Kubernetes lets no upgrade change it. A merge's progress is one value in etcd, which is enough for some ten billion rows.
