# kb28: many anonymous addresses can take all connections of a public port

State: open.

This is a documented limit.

**How it shows.** Once as many addresses as the port has connections hold one each, a client from any other address is refused before it can
authenticate.

**Cause.** `SourceQuota` evicts only from a source that holds at least two more connections than the new one's source.

**Fix.** No fix has been tried yet.

**Test.** `ConnectionQuotaTest.admitsANewAddressWhileOtherAddressesHoldEveryConnection` is an expected failure. It tests the quota, without
sockets.
