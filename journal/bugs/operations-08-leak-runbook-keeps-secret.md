# operations-08: the runbook for a leaked master secret keeps it during a rotation

State: fixed.

An independent model tester ran the runbook, `rotate` and `retire`, while a routine rotation was under way. The leaked new secret
stayed the current one, because `rotate` took every call before a `retire` for the repeat of an interrupted one.

`rotate` now always generates a secret. During a rotation it replaces the newer one and keeps the older, so a repeat after a
crash still cuts off nobody who has not changed over. Keeping the newer one instead would cut off every trader at such a repeat.
Refusing the second call would leave the leaked secret to anyone who runs both commands without reading the first one's error.

The cost: traders who have already changed over need their keys again after a second `rotate`, which says so.

`DeploymentTest.repeatsAnInterruptedRotationWithoutLosingASecret` shows it. It used to assert that the newer secret stays.
