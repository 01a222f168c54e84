# lead-signature-encoding: Binance's SDK gets -1022 for some client order ids

State: fixed.

Found by an independent model tester.

**How it showed.** An order whose client order id had one of `~ ! ' ( )` got "Signature for this request is not valid", over REST and WebSocket.

**Cause.** That SDK signs the output of `encodeURIComponent`. It sends a form, which spells those characters and a space differently, or JSON, for which the gateway knew only the plain and the form spelling.

**Fix.** `SignedForms` also accepts a signature of that spelling. It decodes to the same parameters, so no other request becomes valid.

**Cost.** One more HMAC for a call with such a character.

**Tests.** `SignatureEncodingTest`, and "signs a client order id with any punctuation" in `binance-scenarios.js`.
