package com.lumendome.check;

import static com.lumendome.check.Promise.LINK_CAPACITY;
import static com.lumendome.check.record.Spans.FOREVER;

import com.lumendome.check.record.BadRecordException;
import com.lumendome.check.record.Cursor;
import com.lumendome.check.record.Faults;
import com.lumendome.check.record.Grant;
import com.lumendome.check.record.Incarnation;
import com.lumendome.check.record.MappedRecord;
import com.lumendome.check.record.Run;
import com.lumendome.check.record.RunClock;
import com.lumendome.check.record.SiteLines;
import com.lumendome.check.record.Word;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What one incarnation of a site says it promised. Grants stay in the file, behind a sparse index,
 * and any thread may look one up.
 */
final class RecordedGrants {
  /** Two bytes of index a grant, for a look-up that reads eight lines on average. */
  private static final int GRANTS_PER_MARK = 16;

  private final Incarnation incarnation;
  private final @Nullable MappedRecord file;
  private final long firstLine;

  private final RunClock clock = new RunClock();
  private long[] markNumbers = {};

  /** For each mark: the offset of its line, and the start and end of its tick. */
  private long[] marks = {};

  private long lastTickUs = -FOREVER;
  private long lastNumber = Long.MIN_VALUE;

  /** What is wrong with a log that is short or missing, unless a kill explains it. */
  private @Nullable BadRecordException gap;

  private final LongAccumulator lastSeenRunUs = new LongAccumulator(Math::max, -FOREVER);

  /** Grants that viewers held and the log lacks. */
  private final Queue<Grant> strays = new ConcurrentLinkedQueue<>();

  private RecordedGrants(Incarnation incarnation, @Nullable MappedRecord file, long firstLine) {
    this.incarnation = incarnation;
    this.file = file;
    this.firstLine = firstLine;
  }

  /** Stands for a log of which a power cut left nothing. */
  static RecordedGrants lost(Incarnation incarnation, Cursor namedAt) {
    RecordedGrants log = new RecordedGrants(incarnation, null, 0);
    log.gap = namedAt.error("no *.site file holds the log of " + incarnation);
    return log;
  }

  /** Returns null for a file that ends before it names its site. */
  static @Nullable RecordedGrants read(MappedRecord whole, Run run) {
    MappedRecord file = whole.wholeLines();
    if (file.size() == 0) {
      return null;
    }
    Cursor in = file.open();
    if (in.atEndOfFile()) {
      return null;
    }
    if (in.word() != Word.SITE) {
      throw in.error("expected 'site NAME INCARNATION'");
    }
    Incarnation incarnation = new Incarnation(run.site(in), in.incarnation());
    in.endLine();
    RecordedGrants log = new RecordedGrants(incarnation, file, in.offset());
    if (!log.index(in)) {
      log.gap = in.error("the log has no 'end', though run.txt does not list this site's kill");
    }
    return log;
  }

  /** Notes that the incarnation still ran at that time on the run clock. Any thread. */
  void ranAt(long runUs) {
    lastSeenRunUs.accumulate(runUs);
  }

  /** Only a kill after the incarnation was last seen explains a log that is short or missing. */
  void requireWhole(Faults faults) {
    if (gap != null && !faults.killedSince(incarnation.site().name(), lastSeenRunUs.get())) {
      throw gap;
    }
  }

  Incarnation incarnation() {
    return incarnation;
  }

  /** Compares a grant as its holder saw it with the log. */
  void compare(Grant held, Findings findings) {
    Grant logged = find(held.number());
    if (held.equals(logged)) {
      findings.kept(LINK_CAPACITY);
      return;
    }
    strays.add(held);
    if (gap != null && held.number() > lastNumber && held.fromUs() >= lastTickUs) {
      findings.excused(LINK_CAPACITY, Excuse.LOG_CUT_SHORT);
    } else {
      findings.broken(
          LINK_CAPACITY,
          "%s logged %s for %s".formatted(incarnation, logged == null ? "nothing" : logged, held));
    }
  }

  void judgeLoad(double byteScale, Findings findings) {
    load().judge(incarnation, byteScale, findings);
  }

  /** For one of several machines. What a killed one never logged cannot be placed in time. */
  void addTo(SharedLinkLoad sum, Findings findings) {
    if (clock.isTied()) {
      sum.add(load(), clock);
    } else if (lastTickUs > -FOREVER) {
      throw new BadRecordException(
          incarnation + " shares its link, so its log needs 'clock' lines");
    } else if (!strays.isEmpty()) {
      findings.undecided(
          LINK_CAPACITY,
          "%s shares its link and logged no clock, so %d of its grants cannot be added to the others'"
              .formatted(incarnation, strays.size()));
    }
  }

  /** Sums the allotments and every grant that the log or a holder knows of. */
  private LinkLoad load() {
    LinkLoad load = new LinkLoad();
    strays.forEach(grant -> load.add(grant.fromUs(), grant.untilUs(), grant.bytes()));
    if (file != null) {
      Cursor in = file.at(firstLine);
      SiteLines lines = new SiteLines(in, -FOREVER, -FOREVER);
      Word word = nextWord(in);
      while (word == Word.TICK) {
        lines.tick();
        long tickBytes = lines.allottedBytes;
        for (word = nextWord(in); word == Word.GRANT; word = nextWord(in)) {
          Grant grant = lines.grant(in.number());
          if (grant.untilUs() == lines.untilUs) {
            tickBytes += grant.bytes();
          } else {
            load.add(grant.fromUs(), grant.untilUs(), grant.bytes());
          }
        }
        load.add(lines.fromUs, lines.untilUs, tickBytes);
      }
    }
    return load;
  }

  /** Returns whether the log has its last line. */
  private boolean index(Cursor in) {
    boolean complete = false;
    LongStream.Builder numbers = LongStream.builder();
    LongStream.Builder places = LongStream.builder();
    SiteLines lines = new SiteLines(in, -FOREVER, -FOREVER);
    long grants = 0;
    while (!in.atEndOfFile()) {
      long offset = in.offset();
      switch (in.word()) {
        case CLOCK -> clock.read(in);
        case TICK -> {
          lines.tick();
          lastTickUs = lines.fromUs;
        }
        case GRANT -> {
          long number = in.number();
          if (number <= lastNumber) {
            throw in.error("grant numbers must ascend");
          }
          lastNumber = lines.grant(number).number();
          if (grants++ % GRANTS_PER_MARK == 0) {
            numbers.add(number);
            places.add(offset).add(lines.fromUs).add(lines.untilUs);
          }
        }
        case END -> {
          in.endLastLine();
          complete = true;
        }
        default -> throw in.error("expected 'clock', 'tick', 'grant' or 'end'");
      }
    }
    markNumbers = numbers.build().toArray();
    marks = places.build().toArray();
    return complete;
  }

  private @Nullable Grant find(long number) {
    int found = Arrays.binarySearch(markNumbers, number);
    int mark = found >= 0 ? found : -found - 2;
    if (file == null || mark < 0 || number > lastNumber) {
      return null;
    }
    Cursor in = file.at(marks[3 * mark]);
    SiteLines lines = new SiteLines(in, marks[3 * mark + 1], marks[3 * mark + 2]);
    while (true) {
      if (nextWord(in) == Word.TICK) {
        lines.tick();
        continue;
      }
      long next = in.number();
      if (next >= number) {
        return next == number ? lines.grant(number) : null;
      }
      in.skipLine();
    }
  }

  private static Word nextWord(Cursor in) {
    while (!in.atEndOfFile()) {
      Word word = in.word();
      if (word != Word.CLOCK) {
        return word;
      }
      in.skipLine();
    }
    return Word.END;
  }
}
