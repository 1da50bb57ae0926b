# X111. The signal for a paused coordinator could reach another process

- **How it showed.** By reading the fix of X22. With the `/proc` of another process namespace, the number in it names another process for `kill`. So does a number that is used again
  between the checks and the signal.
- **Cause.** The process was checked through `/proc`, and signalled by its number.
- **Fix.** Its folder in `/proc` is opened once. The checks read through that, and the signal is sent through it.
- **Test.** `a_number_that_means_another_process_here_ends_nobody`.
- **Cost.** It needs Linux 5.1. Any stopped `trefoil` that holds the catalog's lock is ended, an operator's command too; its write is rolled back.
