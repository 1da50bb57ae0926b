# T12: the fault suite knew no snapshot that changes nothing

**How it showed.** It reported `Kept` broken when a released snapshot 12 could not be kept again.

**Cause.** 13 was an empty entry, made to free shares. The report was right: that refusal is [B26](B26-keep-refused-after-an-empty-entry.md).

**Fix.** The check takes a snapshot for replaced by the next one that adds a batch, or by a withdrawal. An empty entry excuses no refusal.

**Test.** `an_empty_entry_replaces_no_snapshot` in `chaos/src/check/tests.rs`.

**Cost.** None.
