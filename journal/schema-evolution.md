# Schema evolution and message validation

## Problem

The release could not add a field. Encoders wrote the schema's version into every header, and the gateway and the engine
required exactly their own. Raising it would have rejected every released client, made every logged command malformed
on replay, and changed every output hash. Three hand-written validators also each listed the messages and their parts.

## Versions

| Option | Result |
| --- | --- |
| Write the schema's version and accept a range, as SBE intends | Released gateways and engines would reject every message of a new sender, and every output would need converting under rules version 2. Not built |
| Negotiate a version at login | It does not cover the log, and the gateway passes commands and events on unchanged. Not built |
| A header carries the last version that changed that message | Chosen. Unchanged messages keep their bytes. Receivers also accept the schema's version, which codecs generated by third parties write |

The engine removes later fields when it flushes its output buffer, and only under old rules, so no emitter has a branch
for it.

## One validator

The build generates the layouts with sbe-tool's parser. Reading SBE's intermediate representation at run time would have
put sbe-tool into the SDK.

Time for one message, over 1,024 mixed place, cancel and amend commands in native memory. Each row is one JVM that
alternates the released engine's validator and the new one, four rounds after a warm-up, on a loaded machine.

| New validator | Released | New |
| --- | --- | --- |
| A walk over the layout | 2.7-3.4 ns | 24.1-25.0 ns |
| With `RequestPatterns` in front, a bounds check for each read | 3.4-3.7 ns | 5.8-6.3 ns |
| The same with one bounds check (chosen) | 2.3-2.8 ns | 3.4-3.9 ns |

The guess that the walk would cost about 5 ns was wrong. The remaining nanosecond is about 0.3% of a command. The engine
benchmark could not resolve even the walk on that machine: the unchanged build ran at 1.8 to 3.2 million commands/s.

On mutated requests of every template, of which the released validator accepted 399,330, the two never disagreed.

## The upgrade test

`ReleaseUpgradeTest` runs the real release, because a recorded directory cannot show that two builds talk to each other.
Its set-up took 42 s with one JVM for each released command, and 24 s with the commands in a few JVMs. The longest gap
in its first run was 59 ms. Writing it showed that `upgrade run` left the registry on the old release.
