# W3682. Half a Shift_JIS character was dropped

- **Found by** a model's test of hospitals' files.
- **How it showed.** A file in Shift_JIS, Big5 or EUC-KR that ended within a character was taken without it.
- **Cause.** Those decoders of `encoding_rs` 0.8.35 forgot a first byte when they were given an empty buffer.
- **Fix.** The library is at 0.8.44.
- **Test.** `a_two_byte_character_that_is_cut_is_refused`.
