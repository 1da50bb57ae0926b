# L3022 (open). Ctrl-D runs a half-typed statement

- **Found by.** A model that tested the shell and the proxy.
- **How it showed.** A `DELETE` ran without its `WHERE`.
- **Cause.** The end of a terminal's input was taken as a script's.
- **Proposed fix, not tried.** Drop the unfinished text when the input is a terminal.
- **Test.** None in the project yet.
