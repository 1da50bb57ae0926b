# W1190. A later network file reset the policy

**How it showed.** `network draft --replaces`, run to add a hospital, took the least cell from 20 to 11, restored the default budgets and dropped the steward.
The zeros and the declared links were reset too, and an open network became a guarded one.

**Cause.** Each option had a default of its own, and the replaced file gave only the version.

**Fix.** No option has a default. The draft starts from the file in force, or from the defaults if it is the first. A steward goes by `--remove-steward`,
or when a new key of the same name is added: keeping both would have kept a stolen key. Rules for a network without a policy were ignored, and are refused.
The other commands that replace a file were read for the same fault. One had it: `party worker` forgot `--link-mbit` at a renewal.

**Test.** `a_later_file_keeps_whatever_is_not_named` and the two after it, and `a_renewed_worker_keeps_the_speed_of_its_link`, in `trefoil/tests/network_file.rs`.
