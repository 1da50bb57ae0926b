# W4264 (open). The uploader of 0.3.0 does not check its token key

- **Found by** a model's test of the fix of W4140, with the program of 2fc72f49 against new nodes.
- **Cause.** The uploader compares its key with the signed check value, since no party can. That of 0.3.0 does not know the value, and is still served. Under a wrong key its patients count twice, as before.
- **The way round.** Every hospital upgrades its program. The changelog says so.
- **A fix** is for a coordinator to refuse hospitals of client version 29 while the schema has a check value. A test needs a client that can state that version.
  We did not make it. One upgraded hospital needs the value signed, and that would then lock out every other hospital of 0.3.0, also with the right key and for its withdrawals.
