# Files as people save them

**The problem.** Testers gave us captions, set lists and tables as editors, converters and spreadsheets write them. Patterns of our own misread or refused many, and each had been tested only on files that we wrote.

**The decision.** Libraries read what has a standard, and we decide only what a cell or a line means. Where it may mean two things, we refuse it and name the line.

| Input | Chosen | Passed over, on paper |
|---|---|---|
| Character references | jsoup, which has HTML's whole table | Commons Text, which knows only HTML 4's names |
| Tables | One `CsvRows` on Commons CSV, under the lab's `CsvTable`, the address ranges and set lists | `CsvTable` itself, which needs a header, and those two have none |
| A film's subtitles | The track's own format | Cleaning ffmpeg's SRT, in which a drawing and words look the same |
| Keys | Bouncy Castle's parser for the two older forms | Advice to convert, which each renewal would need again |

**What we do not guess.** Captions are never [shifted by an hour](bugs/captions-an-hour-late.md). A time after a title [may be a length](bugs/pasted-set-list-misread.md). A comma in a row [may belong to the title](bugs/spreadsheet-set-list-refused.md).

**A first idea that was wrong.** For a [half-written table](bugs/half-written-ranges.md), an address that the new table lacks was to keep its old answer. But a cut table can answer wrongly, by a wider range, so it is ranges that linger.

A set list is read line by line, so a quoted cell with a line break is refused. In return, typed and saved lines can be mixed.

**What a second try found.** The first reader took only the title's column from a heading. Of 46 rewritten copies of one set list, that with its columns reversed was refused, and a column of lengths would have passed for ends. The heading now names all three.
