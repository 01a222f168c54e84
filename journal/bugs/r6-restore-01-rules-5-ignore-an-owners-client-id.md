# Under rules version 5, an owner key's `clientTranId` is ignored

State: fixed.

It was the cost of [an earlier fix](r6-ids-02-executed-transfer-is-rejected-after-return.md), which a review by a model listed as a bug. A transfer that was signed again with a new nonce and the same id executed again.

**Cause.** Those rules cannot store the id, and the gateway sent the request again without it.

**Fix.** The gateway sends nothing more. It answers -1007, because an attempt under version 6 may have executed, and says how to get that result: the same nonce and signature without the id.
That also ends the [overtaking](r6-clients2-06-pipelined-transfer-is-overtaken.md) of the second attempt.

**Rejected.** A final rejection, which is wrong for the repeat of an executed transfer. Forwarding only exact repeats: no reply of version 5 has the last nonce.

**Cost.** Under rules version 5 a program must omit the parameter, which 9953d830 accepted and ignored. The script of the earlier bug demanded the first reply; its adapted copy takes the unknown outcome too, as its description does, and then demands the first `tranId` without the id.

**Test.** `TransferReplayTest.refusesAnOwnersClientIdAndExecutesTheNextCallOfItsConnection`.
