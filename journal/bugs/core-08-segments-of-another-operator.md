# core-08: an operator accepts another operator's log files

State: fixed.

An independent model tester copied the segments and the state file of one operator into another's directory. That operator
started without an alarm and voted.

A segment's tag is a checksum over its owner's id, so another operator's tag looked like the random bits of release 0.1.0.
The fallback for that release judges a log by its content, which is the same in one cluster.

The start now tries the tags of every operator in the deployment's cluster files, and names the one that matches. The
fallback applies only to clusters under rules version 2, since release 0.1.0 ran no other. `adopt-log` refuses such a log too.

Refusing every untagged log beside an `owner.toml` was the first idea. It would refuse an operator's own log of 0.1.0 after a
crash between writing that file and the first tagged segment.

The fix has no cost. `ForeignDiskTest.refusesSegmentsThatAnotherOperatorOfItsClusterWrote` shows it.
