# S3183. The resume token of a refused try stays after a change of schema

**Found by** a model's test of the fixes of keys.

**How it shows.** An upload exits 3, is later refused for a key, and is sent otherwise under a new schema. The first token stays.

**Cause.** `ResumeToken::spend_for` knows only the try that a receipt names.

**Open.** No fix was tried. Tokens could be filed under a MAC of the name.
