# W3124. A batch that 6f922d06 read in the wrong time zone is no longer known

**Found by** a model's test of the fixes of hospitals' files.

**How it shows.** Its repeat is refused as other rows. Under a new name it is taken, and counts twice.

**Cause.** The fixes of W2308 and W2309 give other times for the same file.

**Open.** The changelog says to replace such batches. Each MAC of 6f922d06 covers all columns of a table, the wrong times included, and nothing records the file itself.
So only a second reading by that release's rules could know the file. That would keep its table of zones and each of its misreadings in the program, and read every export twice, which a pipe does not allow. A `PRIMARY KEY` or `--update` stops the double count.

**Test.** `known_issue_a_file_whose_times_6f922d06_misread_is_not_known_as_stale` in `trefoil/tests/releases.rs`.
