# W3023 (open). The shell drops lines that are typed ahead

- **Found by.** A model that tested the shell and the proxy.
- **How it showed.** A statement lost its second line.
- **Cause.** The editor dropped its buffer after each line.
- **Proposed fix, not tried.** Turn on rustyline's `buffer-redux`, and drop the buffer after an error.
- **Test.** None in the project yet.
