# A follower blames the archive for the leader's stalled engine

State: fixed.

**Found by** a model tester, with a build whose engine stalls.

**How it showed.** With only the leader's engine stalled, a follower advised "Start the archive" while both archives were ready. No other operator had taken over after 18 s, and logins failed.

**Cause.** `ArchivePin.findAlarm` gives that advice for any overdue entry. Raft and its heartbeats run on another thread than the engine, and no criterion of the leader's placement looked at execution.

**Fix.** A leader that executes nothing for five election timeouts while a follower is ahead hands over to that follower. A stalled follower is no successor. An input that stalls every engine moves nothing.
The archive's alarm ignores entries that are not verified, which no archive can have.

**Cost.** None without a stall.

**Test.** `ImpairedOperatorTest.leaderWithAStalledEngineIsReplacedAndDoesNotReturn` and `stallOfEveryEngineChangesNoLeader`; `ArchivePinTest` for the advice.
