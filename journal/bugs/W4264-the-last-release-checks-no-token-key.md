# W4264. The uploader of 0.3.0 did not check its token key

- **Found by** a model's test of the fix of W4140, with the program of 2fc72f49 against new nodes.
- **Cause.** The uploader compares its key with the signed check value, since no party can. That of 0.3.0 does not know the value, and was still served. Under a wrong key its patients counted twice.
- **Why it waited a release.** A refusal in 0.4.0 would have locked out every hospital on the day of the upgrade, also for its withdrawals.
- **Fix.** Coordinators serve no program older than 0.4.0, and the requests that only 0.3.0 sent are gone. What it has stored is read as before.
- **Test.** The test of versions in `wire/src/endpoint.rs` has a client from before the oldest version refused.
