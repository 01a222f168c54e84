# r6-user-02: CCXT raises a generic error for common rejections

State: fixed.

**Found by** a model tester, with CCXT on real processes.

**How it showed.** A stop that would fire at once, and an order beyond the margin, raised `ExchangeError`. By its source, freqtrade then skips its emergency exit.

**Cause.** CCXT uses its table of futures codes only for Binance's hosts. Elsewhere it matches general codes and exact texts. The test asserted the unused table.

**Fix.** -2018, -2019 and -2021 have exactly Binance's text in `msg`, and the earlier text in `detail`.

**Cost.** CCXT leaves the code out of these errors' messages. -1008, -2022, -2023, -2025, -2027, -2028, -4116, -4131 and -4161 stay `ExchangeError` by default: CCXT has no text for most of their classes, and a match would hide the code that programs need. The example bot copies the table.

**Test.** `Bots.checkErrorClasses` asserts what the real client throws with default settings.
