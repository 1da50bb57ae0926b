# W3666. A batch of 6f922d06 was not known once a type had widened

**Found by** a model's test of upgrades.

**How it showed.** A `DECIMAL` gained a place. A file from before the upgrade then went in again under a new name, and counted twice.

**Cause.** That release's MACs cover each value in the units of its column's type. The uploader tallied the rows only under the newest types.

**Fix.** While such batches are compared, the uploader fetches their schemas, and tallies each retyped table once more under each. A tally counts only if the old types hold all its values exactly.

**Test.** `a_file_that_6f922d06_sent_is_stale_after_a_type_has_widened` in `trefoil/tests/releases.rs`.
