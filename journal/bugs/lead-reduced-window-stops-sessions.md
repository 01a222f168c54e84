# lead-reduced-window: a session stops while 2^27 results are stored

State: fixed.

An independent model reviewer found that two pages of the manual disagreed: the protocol promised a window of 16,384, and the trading rules reduced it to 32.

**How it showed,** from reading. While 2^27 results were stored, the engine ignored a frame that left its session with more than 32. The gateway resent it, reported an unknown outcome and closed the
connection. A frame of 33 commands met the same end after every login, and so did the cancels behind it. Results never expire, so 32 keys that confirm none could keep that up.

**Cause.** The limit used `WINDOW_FULL`, which gives the requests no outcome.

**Why the limit stays.** A full window for each of 4,194,303 sessions is 2^36 results, or 3 TB. Reserving windows at login would admit only 8,192 sessions.

**Fix.** Under rules version 4 a client may always use its whole window. A command whose result cannot be stored is skipped and answered with `NOT_EXECUTED`. A resend of a skipped number gets that answer
anyway, so nothing is stored, and the SDK of every release reports it as a refusal. The next frame's confirmation makes room again.

**Cost.** One comparison for each command; not measured. Earlier rules keep the bug.

**Tests.** `GlobalLimitsTest.refusesRequestsBeyondTheReducedWindowAndGoesOnAfterAConfirmation` sets the count of results. `reducesTheWindowWhileTooManyResultsAreStored` stores them, and runs only with
`-Dlucerna.fullSize=true`.
