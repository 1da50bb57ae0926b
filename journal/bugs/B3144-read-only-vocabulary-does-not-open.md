# B3144. A vocabulary in a read-only folder no longer opened

- **Found by.** A model's review of the fixes of studies.
- **How it showed.** A query failed with a bare "Permission denied".
- **Cause.** Since the fix of W2415 a vocabulary needs its pages' digests beside it, which the earlier release did not write.
- **Fix.** A file without digests is hashed when it is opened, and they stay in memory if they cannot be written. That costs a reading of the whole file each time, until its owner installs it again.
- **Test.** `a_sound_file_opens_even_if_its_digests_cannot_be_written`.
