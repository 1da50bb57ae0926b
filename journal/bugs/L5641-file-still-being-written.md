# L5641. A file that was still being written was taken for the whole table

- **Found by** a model's reading of the readers, after L5353.
- **How it showed.** A unit test appended to a file while it was read, and the reader took the rows so far.
- **Cause.** A text file has no mark of its end.
- **Fix.** A file is refused if its length or its time has changed when its last row is read. An exporter that pauses for all that time is not noticed, and nor is a file that was cut short earlier: many programs write no line end after the last row. The guard on a refresh's sizes is for those.
- **Test.** `a_file_that_is_still_being_written_is_refused`.
