# lead-refused-receipt-ignored: an operator ignores every refusal of its receipt

State: fixed.

A model review suspected it. `ReceiptFile` took any refusal for the answer of release 0.1.0, which has no such route, so an operator would have credited deposits with no receipt and no
warning. No registry is known to send another refusal. Only `NOT_FOUND` is ignored now; any other delays deposits, with a warning.

Cost: none. `DepositRecoveryTest.ignoresOnlyTheRefusalOfARegistryWithoutReceipts` shows it.
