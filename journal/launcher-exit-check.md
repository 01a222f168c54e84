# A starting server was reported as exited

One run of `KeyRunbookTest` reported that a gateway had exited at its start, with an empty log. That run left no other evidence.

The launcher checks `--dir` in `/proc/PID/cmdline`, so that it never takes the server of a copied deployment for its own. It read that file in several calls, the first 8 KiB
and then the rest. A server starts as `setsid`, becomes `setpriv` and then `java`, and the file is empty during each change. So the launcher could get a prefix of the directory, such as
`/tmp`, and conclude that its own server had gone. The gateway starts last, and is checked within milliseconds. In the system tests its command line has about 8,400 bytes.

A loop that started such processes, with the directory at that boundary, and polled each for 4 ms:

| Read | Starts | Wrong directories | Exceptions for a missing argument |
| --- | --- | --- | --- |
| Several calls | 1,792 | 33 | 3 |
| One call | 1,862 | 0 | 0 |

That fits the symptom, but does not prove that it was the cause. A signal would also leave an empty log, so the launcher's error now has the exit code of a server that it started.
