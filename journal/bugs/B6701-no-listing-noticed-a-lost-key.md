# B6701. No listing noticed that a sealed object had lost its key

- **Found by** two models, one by reading and one on real processes. [The sealing](../late-writes.md) had caused it, and no release had it.
- **How it showed.** A bucket lost a batch's `*.key-*` files. `status` exited 0, and nothing was repaired. Once another party lost its disks, the batch was lost.
- **Cause.** A listing counted an object by its own file alone.
- **Fix.** A file that has the length of a sealed object, and no key beside it, counts as missing.
- **Test.** `a_sealed_object_is_read_by_a_header_from_before_its_repair_and_is_damaged_without_its_key`.
