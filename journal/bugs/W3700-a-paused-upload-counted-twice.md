# W3700. An upload that was paused escaped the check for stale exports

**Found by** a model's reading of the manual, which listed it as a limit.

**How it showed.** An upload stood still for over 20 seconds, and the same file went in under another name. The first then went on. Both exited 0, and each row counted twice.

**Cause.** The parties stop listing a silent upload, so that one that was given up blocks no other. It compared itself only once, before it sent anything.

**Fix.** Until a party has taken the batch, the uploader offers it only after a comparison that is under 5 seconds old. That covers only the batches that are new since the first, and ends with exit 3.
The parties see the same requests whatever the rows are, and then an upload that stops, as at Ctrl-C. Having them end a silent upload instead would fail sound ones, and discard their shares.

That timer left a gap, and [U14](U14-an-offer-could-follow-an-old-comparison.md) has replaced it.

**Test.** `an_upload_that_was_paused_is_compared_with_those_that_went_ahead` in `trefoil/tests/repeats.rs`.
