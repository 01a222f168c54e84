# r6-page-05: an account opens with a key that was never saved

State: fixed.

**Found by** a model tester, in Chromium on real processes.

**How it showed.** After a refused download and a reload, the key could not be saved, and the page took deposits. A second welcome tab failed with a storage error.

**Cause.** The page stored the key before the download, whose outcome a page cannot know.

**Fix.** Creating a key only saves its file. A key enters the browser only from a file. Other welcome tabs then open the account.

**Cost.** A new user chooses the saved file once.

**Test.** `trading-page.test.js`: "uses a new key only from its saved file, and opens it in each welcome tab".
