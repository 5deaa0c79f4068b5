# Versions of a title

**Problem.** Independent model testers showed thirteen ways in which release 0.7.0 sold the wrong show, lost an edit, or refunded or counted the wrong version, nearly all with status 0. The catalogue knew shows by id and date. Which of them were one film, and which was made from which, each command worked out for itself or not at all.

## What was chosen

| Question | Answer | Owner |
|---|---|---|
| What does an id or a title stand for? | A `Version`: the show that tickets name, and all encodings of its film | `ShowCatalogue.version` |
| What was a show made from? | Its `CorrectionRecipe`s, in its entry and in its folder | `Lineage` |
| May a correction go on sale? | If its `Premise` holds in the commit | `CatalogueChange.Correct` |
| Whose are the notes? | The film's, under one title | `ShowNotes.share` |

## Options

None of these was timed. They were judged by the stories that they get wrong.

**A stored record for each version,** with its codecs and notes, was the plan on paper. But pairing is not a partition: two H.264 shows share a twin, and a retagged file joins two films into one show. Tickets, records and folders all name shows. So `Version` is computed from the entries, and a catalogue of 0.7.0 needs no new pairing.

**"A repair never changes what is on sale"** was the paper's rule, and needs no lineage. It fails where the manual leads: the uncut show is unpublished, so publishing its film for a rendition is no repair, and goes to the front. It also ends the documented way back to an earlier version. The rule is now that a film passes no correction of itself, and that a further codec moves nothing. A repair of an unrelated earlier film still makes that the newest, as the manual says.

**Ordering when the catalogue is read** would have left the dates alone. But `GET /v1/shows`, `warm` and the notices on earlier versions all order by date, and old and new nodes would disagree during an upgrade. So the commit places a show, by giving it the date of the one that it stays behind.

**No correction without the log** is the simplest rule. It would have stopped a studio that publishes and corrects with no cluster. And a request is left anyway when the log fails at the commit, or no origin holds the copy yet, so a request had to carry the premise. Given that, the studio's case costs one check.

**Copying the notes to a new encoding** was the first idea. It loses an edit when the older encoding is published again and comes back to the front. Edits are therefore written to all encodings.

**Refusing to cut a correction of 0.7.0 by title** was the paper's answer to its missing recipe. That proved needless: such a show's film digest is the digest of its source's film and its edits, so a repeat can be recognized exactly. What cannot be known is whether two films are related at all. At the gate each counts as made from up to 16 of its title's earlier films that are at least as long, which errs towards keeping what is on sale.

## Wrong guesses

- That corrections form a tree. Ids follow from content, so putting an earlier sound back, or an earlier title, gives the earlier id. A show has several recipes, they can form a circle, and a correction of what is on sale must come to the front with its source's notes even if it was sold before.
- That the newest entry of an unpublished title is the one last sold. Unpublishing dates an entry by its latest copy, and a mistake that was withdrawn earlier stays the newest.
- That any other AV1 encoding of a film is a twin. The first version of `Version` gave a title in AV1 alone its own earlier encoding as one. Rereading found it; the seeded test did not, since it compares only codecs.

## The seeded test

`RandomVersionsTest` plays 40 steps on the real catalogue, notes, `CorrectionSource` and `CarriedNotes`: publishes in two codecs and rates, cuts and sounds by title and id, edits, unpublishings, requests, and commands that overlap or never commit. After each it compares what is on sale, in which codecs, and every show's notes with a model. It has one title and no files; `CorrectionsIT` covers those.

It passes seeds 0 to 9,999, which take about four minutes on one core; CI plays 300. Getting there took two changes:

- **Seed 1748 found a bug.** Two chains of corrections gave the same AV1 show, the second with an H.264 show too. That was admitted first, did not yet know its film by the twin's name, and hid the twin's edits. A correction's show now takes its twin's films.
- **Seed 6565 was the model's mistake.** It took two such results for one version though they had no show in common, which nothing in the system can know. The test now leaves that commit out.

The test uses classes that release 0.7.0 lacks, so each rule was taken out in turn instead:

| Without | First seed to fail |
|---|---|
| Placing a film behind its corrections and its own place | 0 |
| The premise | 0 |
| The premise's notes | 8 |
| Recognizing a repeat | 1 |
| Inheriting notes | 0 |
| Sharing edits | 3 |
| Refusing an edit that a new version overtook | 21 |
| Carrying removals | 9 |
| Keeping the last version sold as the newest | 7 |
