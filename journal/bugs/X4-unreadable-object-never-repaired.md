# X4. An object that could not be read was never repaired

**How it showed.** With one bad sector, or one object for which S3 answered 500, every query failed, though the other holder had a sound copy. An object that was cut short in S3 made a worker panic.

**Cause.** Only a missing or short file counted as damaged. The scrub began again at its first error. S3 shortens a range at the end of an object, which the library did not expect.

**Fix.** A file that cannot be read is damaged if the store can write a new one and read it back. Pages, results and records are tried twice first. The scrub goes on, and returns to what it had to leave. The length of each range is checked.

**Test.** The tests in `store/src/shares.rs`, and `the_scrub_repairs_what_cannot_be_read_and_goes_on_past_what_it_cannot_repair` in `coordinator/src/ledger/tests/losses.rs`.

**Cost.** A failed read is followed by a small write. In S3, each failed read still takes its 20 s of retries.
