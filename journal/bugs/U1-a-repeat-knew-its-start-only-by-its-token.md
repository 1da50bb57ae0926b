# U1 and U11. A repeat knew its start only by its resume token

- **Found by** a model that read the limits of L4261 and W4265.
- **How it showed.** The repeat of an interrupted refresh removed later uploads (U1), and that of an upload counted twice after a refresh (U11). It took another machine, another work folder, two days, or a first try that ended while it read its files.
- **Cause, fix and tests** are those of [L5000](L5000-a-refresh-that-exited-3-dropped-a-later-night.md) and [W5001](W5001-an-upload-that-exited-3-counted-twice.md).
- **A limit.** A first try that reached no party, and is repeated on another machine, comes last. Nobody whom the repeat can ask has heard of it.
