# r6-page-01: a double click acts twice

State: fixed.

**Found by** a model tester, in Chromium on real processes.

**How it showed.** Two clicks 150 to 400 ms apart, or two Enters, withdrew, deposited or ordered twice. On a row they also revoked the next key or closed the next position.

**Cause.** A button was disabled only until the reply, the form kept its values, and the next row moved under the pointer. A refresh of a table also enabled a pending row's button again.

**Fix.** One listener in `forms.js` drops a click that follows a button's click within 700 ms at the same position, whatever element is there by then. A form clears its numbers after a success. A row's button stays disabled until its outcome.

**Cost.** Deliberate clicks at one position must be 700 ms apart.

**Test.** `trading-page.test.js`: each use of `repeatInput`. It waits for the first click's effect, and then sends repeats with event times 100, 250 and 400 ms after that click, so it does not depend on the machine's speed.

**Failed attempt.** The test first waited with Playwright's trial click, which the page counted as a click.
