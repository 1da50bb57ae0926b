# B3144. A vocabulary in a read-only folder no longer opened (open in part)

- **Found by.** A model's review of the fixes of studies.
- **How it showed.** A query failed with a bare "Permission denied".
- **Cause.** Since the fix of W2415 a vocabulary needs its pages' digests beside it, which the earlier release did not write.
- **Fix.** The error names the folder, and tells its owner to install the vocabulary again.
- **Still open.** Until then the vocabulary cannot be read.
- **Test.** `a_folder_that_cannot_be_written_is_named_with_the_way_out`, `known_issue_a_sound_file_does_not_open_if_its_digests_cannot_be_written`.
