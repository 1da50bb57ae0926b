# L6700. On S3 a late write replaced a confirmed share by one without a key

- **Found by** a model that tested [the sealing](../late-writes.md), which had caused it. No release had it.
- **How it showed.** A server stalled an upload's write. The coordinator gave up, and deleted the folder with the key. The client sent the object again, and exited 0. The first write then landed on the second. Once another party lost its disks, the batch was lost.
- **Cause.** Each try wrote other bytes to the same name. Before, writing an object again could only repair it.
- **Fix.** An object's key follows from its header, so all tries encrypt it alike. The claim is now a mask for that key. Each write also leaves its masked key under a name of its own, which a reader finds if the file's own mask is gone.
- **Not chosen.** With the try's number in the object's name, each read would need a listing. To spare the keys of unanswered writes would not cover an upload that an erasure has ended.
- **Test.** `no_late_write_harms_an_object_that_has_been_deleted_and_written_again`, which fails without the spare.
- **Cost.** A third file for each object on S3.
