# S3322. An interrupted try's token stayed after a change of schema

**Found by** a model's check of a record of clients' requests.

**How it showed.** An upload was interrupted, the schema changed, and the same command went in. The first try's token stayed for two days.

**Cause and fix.** Those of [S3183](S3183-the-token-of-a-refused-try-stays.md), whose test covers it.
