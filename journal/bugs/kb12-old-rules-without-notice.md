# kb12: a restarted exchange stays on old rules without notice

State: fixed.

The manual had the limit: an exchange that is only restarted on a new build keeps its rules version, with that version's
faults. Nothing told the administrator.

The rules cannot change at a restart, because operators restart one at a time and must compute the same outputs. They change
at a handoff. The leader now raises an alarm while the rules are older than its build's, and names the command.

The fix has no cost. `ReleaseUpgradeTest` checks the alarm after a cold start from each release, and that a live upgrade
from each reaches the current rules and ends it.
