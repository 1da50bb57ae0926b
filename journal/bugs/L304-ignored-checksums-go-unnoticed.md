# L304. A server that ignored checksums went unnoticed

**How it showed.** By attacking the fix of [L242](L242-broken-off-write-empties-an-object.md), which relies on the server to refuse a body that does not match. One that does not know CRC-64 may just ignore it.

**Cause.** Nothing tried that out.

**Fix.** When a coordinator takes charge, it sends one write whose body is replaced after the checksum was taken. If that is stored, `status` says so beside the other doubts about a store, and names the setting to try.
It is no refusal, since the harm also takes a server that stores a body shorter than was announced, and one that does neither is sound.

**Test.** `a_server_that_ignores_checksums_is_noticed` in `store/src/hedging.rs`. `s3_is_a_store` shows that SeaweedFS is not named for it.

**Cost.** One small write at each start.

No promise is broken: P80 is that a coordinator checks what it can of its store, and that `status` shows it.
