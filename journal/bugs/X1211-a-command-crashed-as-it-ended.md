# X1211: a command crashed as it ended

**How it showed.** In one run of all tests, one client command of many thousands ended by a signal. The kernel's log had a fault in libc, at an instruction of `pthread_detach`.

**Cause.** `shutdown_background` tells the runtime's threads to exit, and detaches them. glibc reads a thread's descriptor after it has marked it as detached, when the thread may have freed its stack (glibc bug 19951).
The tests' large stacks are unmapped at once, which makes that likelier. This is by reading: the race was seen once, and no test repeats it.

**Fix.** The command leaves its runtime alone, since the process ends anyway.
