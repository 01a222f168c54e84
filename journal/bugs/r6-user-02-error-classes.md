# r6-user-02: CCXT raises a generic error for common rejections

State: fixed.

**Found by** a model tester, with CCXT on real processes.

**How it showed.** A stop that would fire at once, and an order beyond the margin, raised `ExchangeError`. By its source, freqtrade then skips its emergency exit.

**Cause.** CCXT uses its table of futures codes only for Binance's hosts. Elsewhere it matches general codes and exact texts. The test asserted the unused table.

**Fix.** If a reply has `"success": false`, CCXT selects the class by a JSON object in `msg`. Twelve codes use that form, with a general code of the right class inside. The outer `code` is unchanged, and `detail` has the plain text.

**Failed attempt.** Binance's exact texts gave -2018, -2019 and -2021 their classes, but hid the code from the exception, and CCXT has no text for most other classes.

**Cost.** For these codes, other clients show JSON as the message. The items of a batch keep the plain form.

**Test.** `Bots.checkErrorClasses` asserts what the real client throws with default settings. Other scenarios do so for -1008, -2022, -2028, -4116 and -4161, and `conformance-scenarios.js` compares the whole table with CCXT's.
