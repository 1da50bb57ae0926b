# B4666. An audit could name an omission before the forgery that explains it

- **Found by** repeated runs of `each_way_of_doctoring_a_log_is_found`, which failed about every second time. The runs of CI had passed it by chance.
- **Cause.** Since the audit reads the logs as streams, it checks queries in the order of their digests. A reworded query gives two findings, and either could come first. None was lost.
- **Fix.** Forgeries come first. The test is unchanged.
