# A pasted set list was refused or misread

**Found by** an independent model tester who replayed faults reported to other players.

**How it showed.** A bar or dot after the time stayed in the title, so a sale by title failed. Brackets, numbers and a time after the title were refused.

**Cause.** One pattern knew a bare time and a dash.

**Fix.** `SongLines` reads the usual forms. Times after the titles must begin at 0:00, since a record's sleeve has lengths there.

**Cost.** A typed title cannot begin with a lone mark, such as `|`.

**Test.** `SetListTest.aPastedListGivesItsTitlesAlone`.
