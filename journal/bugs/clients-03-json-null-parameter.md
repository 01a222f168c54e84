# clients-03: a JSON null becomes the client order id "null"

State: fixed.

Found by two independent model testers (also as reports-02), one of them with Binance's SDK.

**How it showed.** Orders with `"newClientOrderId": null` were taken for retries of the first: each was answered `FILLED`, and
none was placed.

**Cause.** `Parameters.fromJson` turned every value that was no string into its JSON text. `false`, `{}` and `[]` became ids too,
also in the lists of a batch cancel.

**Fix.** All parameters pass through `Parameters`. A null is absent, like an empty text. A boolean is accepted only by a
choice, and an object or array by nothing. A WebSocket signature may cover a null or leave it out. A form or query string that
gives one parameter two values is refused; the first one used to win. The text `null` in a query string stays an ordinary id,
because nothing tells it from one.

**Cost.** Those inputs are now error -1130.

**Test.** `JsonParametersTest`.
