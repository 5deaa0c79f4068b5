# Back after a second link in one tab plays on with the second

**Found by** independent model testers of the clients: one by reading, and a later one in Chromium.

**How it showed.** A second link was opened in a tab, and Back was pressed. The second show played on, and took over the first one's history entry, so that a reload played it too.

**Cause.** The page removes the link from its address, so the two entries had the same one. Back then fires `popstate`, and the page listened only for `hashchange`.

**Fix.** The page reloads at `popstate`, which a new link fires too. It writes no progress into an entry of another ticket, since the last save comes after the entry has changed.

**Wrong guess.** A page that returns from the back-forward cache might have stale connections. Chromium did not keep the page there: after Back from another page it loaded afresh, and played.

**Cost.** None.

**Test.** `BrowserPageIT.backAndForwardGoOnWithTheShowOfThatLink`.
