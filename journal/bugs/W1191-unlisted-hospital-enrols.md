# W1191. A hospital that the network file did not list enrolled, and then got "AccessDenied"

**Cause.** Only the nodes compared the number with the file, in the TLS handshake, which has no room for a reason.

**Fix.** `enrol finish` refuses, and names `--hospitals`. The alert is put in words too, since a node may still run with an older file.

**Test.** `a_hospital_that_the_network_file_does_not_list_is_told_so` in `trefoil/tests/network_file.rs`.
