# B3440. A record that could not be decoded counted as none

- **Found by** a model's review of the design, by reading.
- **How it could show.** A ticket's result was deleted, or a party answered in spite of a recorded gap. A damaged count of recomputations began again at zero.
- **Cause.** `Mirrored` skipped what it could not decode, and a field that earlier releases lack took its default after any error.
- **Fix.** A file with a sound checksum that cannot be decoded is an error, which names it. So is such a value in the catalog, unless the store has a copy to repair it from. A field is absent only if the bytes run out.
  Bytes after a value's end are still ignored: an earlier release reads a later one's records that way.
- **Test.** `a_record_that_cannot_be_decoded_does_not_pass_for_none` and `a_damaged_field_does_not_pass_for_an_absent_one`.
- **Cost.** A coordinator with such a record does not start.
