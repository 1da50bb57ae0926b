# S2514. A core dump has the signing key

**Found by** a model's review of open leads, on running nodes.

**How it showed.** An aborted coordinator left a core file with its key.

**Cause.** Only planning processes forbade dumps.

**Fix.** The program sets its limit on core files to zero as it starts. A system that pipes dumps to a collector must heed that limit.

**Test.** `no_node_can_dump_its_keys` in `trefoil/tests/stewards.rs`.
