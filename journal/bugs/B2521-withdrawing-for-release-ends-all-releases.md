# B2521. Withdrawing the study "for release" ends all releases

**Found by** a model's review of the policy, on running nodes.

**How it showed.** After that slip, every `--for-release` query was refused.

**Cause.** The audit log's label for such results was looked up among the withdrawn studies.

**Fix.** The parties no longer look it up, which also heals a network that has the record. The command refuses a name that no study can have.

**Test.** `a_result_is_released_after_a_slip_of_the_steward_and_a_lost_ticket` in `trefoil/tests/stewards.rs`.
