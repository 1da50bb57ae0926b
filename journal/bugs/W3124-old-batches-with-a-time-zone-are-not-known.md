# W3124. A batch that 6f922d06 read in the wrong time zone is no longer known

**Found by** a model's test of the fixes of hospitals' files.

**How it shows.** Its repeat is refused as other rows. Under a new name it is taken, and counts twice.

**Cause.** The fixes of W2308 and W2309 give other times for the same file.

**Open.** The changelog says to replace such batches. Knowing them would need the old rules to be kept.
