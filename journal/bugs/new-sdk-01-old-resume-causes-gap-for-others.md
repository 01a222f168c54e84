# new-sdk-01: a resume that is too old causes a gap for other resumes

State: fixed.

Found by an independent model tester. Release 4cf8e2c has it too.

**How it showed.** Beside one resume from an event that the operators no longer held, 35 of 40 resumes from recent events got `GAP`.

**Cause.** `SequencedStream` requested one replay from the lowest waiting sequence number, and reported its gap to every subscriber.

**Fix.** A refused replay is a gap only for the subscribers at or below the requested number. The next request starts at the median of
the others, and those below the median get a later one.

**Cost.** A burst that mixes lost and available resumes takes several requests. The test allows fewer than 30 for 100 distinct numbers.

**Test.** `FeedTest.sendsAGapOnlyToTheResumesWhoseEventsAreLost`.
