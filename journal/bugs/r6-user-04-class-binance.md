# r6-user-04: CCXT's class `binance` cannot load the markets

State: fixed.

**Found by** a model tester, with CCXT on real processes.

**How it showed.** With freqtrade's generated configuration, `loadMarkets` was error -1020.

**Cause.** That class also asks for spot, inverse and isolated margin markets.

**Fix.** Those three calls return empty lists.

**Cost.** None.

**Test.** `ccxt-scenarios.js`: "loads the markets with the class binance, as freqtrade's generated configuration does".
