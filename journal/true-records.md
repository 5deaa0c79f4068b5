# True records of viewings

Testers found four ways in which a viewing's figures were wrong. In each, one side reported what it could not know.

## Quality counted tiles that were never drawn

**Problem.** On a slow device the page showed a picture of 21.5 dB and recorded 29.9. The player scored its buffer, and a tile that arrives but finds no decoder in time is not on screen.

**Choice.** The level travels with each decoded frame, and the page hands the player the levels of its textures with each pose. A blank screen scores 20 dB, as a stall does. The panel's level and map show the same levels.

The Java library cannot see the screen. To ask applications for the drawn levels would have left every existing one wrong. So it scores the tiles whose due frame its streams have given to a decoder. That is still an upper bound, if the decoder is slow to give frames back. An application that decodes `frame()` by itself is scored by what `frame()` gave it.

**Tests.** `ReportingTest.theQualityIsThatOfWhatWasDrawnWhateverHasArrived`, `DecodeScheduleTest.tilesThatHaveArrivedAndFindNoDecoderDoNotCountAsDecoded` and `BrowserVideoIT.tilesThatArriveAndAreNeverDecodedCountInNeitherTheLevelNorTheRecord`.

## A viewing that the site ended lost its last report

**Problem.** A player reports at its first picture and then every 10 s. If a second device took the ticket over after 5 s, the first blurred half second stood for the whole viewing: 26 to 29 dB in place of 38 to 42.

| Option | Verdict |
|---|---|
| Report more often at first | Shrinks the error, and adds messages to every rush |
| Send the report with the rest of the trace, on a new standby | Serves only a superseded player. A revoked one cannot dial |
| Answer every goodbye with a report, on the same connection | Chosen. It covers every way in which a site ends a viewing, and needs no new message |

Only the last was built. The site already kept the socket for a second after a goodbye, and read nothing. It now reads one report in that time. It holds its closing frame back until then, since a browser sends nothing after that frame. A site of 0.6.1 ignores the report, and a player of 0.6.1 hangs up at once, as before.

We first thought to end the record at the goodbye and reopen it for the report. A connection that had not yet reported would then have left an estimated piece too, which could be added to the report's time. So the record ends at the report, or at the close.

With two Java players 5 s apart, six superseded viewings were recorded at 44.1 to 45.1 dB, beside 42.9 to 45.1 for two of their successors. On 0.6.1, two such viewings had no quality at all, since their only report came before play.

**Limit.** A device that crashes, or whose connection is dead, sends nothing. Its last seconds are estimated from its bids, and their quality from the earlier reports.

**Tests.** `ReportingTest.aGoodbyeIsAnsweredWithAReportOfAllThatWasPlayed`, `ViewingsTest.theReportThatAnswersAGoodbyeIsRecordedAndTheGoodbyeStaysTheEnding` and `MonitoringIT.aViewingThatTheSiteEndsIsRecordedWithItsLastReport`.

## A device's fault was put down to the site

**Problem.** A slow page in a browser with no decoder left a stall whose cause was `site`. There were two faults. The page bid before it knew that it could not play, so the site saw a viewer who waited. And the page's start was due 600 ms after its dial, even if its own thread was held up for longer than that.

| Option | Verdict |
|---|---|
| A new cause, `device`, which the player names | A new flag in reports, which sites of 0.6.1 refuse, for a wait that no site can act on |
| Let the site blame the time from its welcome to the first bid on the link | A page that is held up before its hello leaves would still be blamed on the site |
| Learn the decoders before dialing, and never bid for a show that cannot be played | Chosen. With no bid there is no record. The Java library does the same |
| Put the page's start off by the time for which its thread was held up | Chosen too. That time stays in the start-up time |

Only the chosen ones were built. The start is brought back once the picture has come, so no viewer waits for the allowance. It applies only to the page, whose deadline is its own choice. An application's deadline, and so promise 3, is as before.

**Tests.** `ReportingTest.aPlayerThatCannotShowTheFilmSendsNothingThatASiteCouldTakeForAStall`, `WebStartTest` and `BrowserVideoIT.aSlowPageThatCannotDecodeLeavesNoRecordOfAStall`.

## A showing that no site answered had no stall

Only the device's clock can tell the lobby from the show then. It now informs `stats()`, and nothing else. [The bug's file](bugs/unanswered-showing-has-no-stall.md) has the reasons.

## Preparing

`Viewing.prepare()` opens a player paused, so it dials, fills its buffer and sharpens its first picture while the application shows something else. The sample that records a view starts its decoders in that time. A first picture that is missing at `play()` is still a stall.

The page does not use it. It has no screen before the show, so to wait for two segments with no deadline would only have renamed its late starts. In a showing's lobby and in a background tab it already fills its buffer before its clock starts.
