# X260. The tests of S3 and etcd failed on a busy machine

**How it showed.** In 15 of 40 runs SeaweedFS did not start, since one of its ports was taken.

**Cause.** `store/tests/conformance.rs` had the kernel choose the ports, from the range that it gives to any other socket next.

**Fix.** They are chosen below that range, and below that of local networks.

**Test.** Those of that file. What they check is unchanged.

**Cost.** None.
