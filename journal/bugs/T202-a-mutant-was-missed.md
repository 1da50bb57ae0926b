# T202. The mutant `rename` was missed, and uploads seemed to hang, on a busy machine

**How it showed.** In two of five runs at once, at a load of 200 to 300, uploads were ended after 60 s. A run ends its faults when that happens. `rename` is
caught only if two contents of one name are both acknowledged, and in one earlier run they were not.

**Cause.** The mutants allow half of the 120 s that are promised. Nothing hung. A withdrawal's merge took 30 to 40 s for lack of cores, and ran twice: after
several restarts a party had two earlier merges that it might have signed, refused a third when asked to sign it, and asked for an empty entry
([ARCHITECTURE.md](../../crates/store/README.md#deletion-needs-positive-evidence)). The log did not say so. The slowest upload that was followed was in after 92 s.

**Fix.** The limit stays. Every run sends other rows under a taken name before its first fault. The proposer logs why it calls a merge off.

**Test.** `crates/chaos/mutants SCRATCH rename`.

**Cost.** None. The lost merge is [X300](X300-a-merge-was-run-and-then-not-signed.md).
