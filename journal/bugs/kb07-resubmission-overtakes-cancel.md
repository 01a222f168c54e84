# kb07: a resubmitted order executes after a later cancellation

State: fixed.

It was a documented limit.

**How it showed.** With `enableResubmission()`, a refused order was submitted again after a mass cancel that another thread had
sent meanwhile, and stayed open. A resubmitted mass cancel could likewise remove a later order.

**Cause.** A resubmission took a new sequence number, whatever had been submitted since.

**Fix.** `SubmissionOrder` sees every batch of the session. A batch is resubmitted only if it and all later ones are new orders,
or all are cancellations. The check and the submission are one task of the session thread. Otherwise the call ends with its
refusal or its `EXPIRED` result.

Two command line processes are two sessions. Until one has exited its command is in flight, and has no order relative to the
other, with or without resubmission.

**Cost.** A program with several threads sees refusals that used to be repeated.

**Test.** `ExchangeClientTest`: `doesNotResubmitAnOrderAfterALaterCancellation`,
`doesNotResubmitAnExpiredCancellationAfterALaterOrder`.
