package com.lumendome.system.project;

import static com.tngtech.archunit.base.DescribedPredicate.alwaysTrue;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.core.importer.Location;
import com.tngtech.archunit.junit.AnalyzeClasses;
import com.tngtech.archunit.junit.ArchTest;
import com.tngtech.archunit.lang.ArchRule;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;

@AnalyzeClasses(packages = "com.lumendome", importOptions = ModuleBoundariesTest.MainOnly.class)
class ModuleBoundariesTest {
  private static final String[] CLIENT = {
    "com.lumendome.media..",
    "com.lumendome.protocol..",
    "com.lumendome.player..",
    "com.lumendome.sample.."
  };
  private static final String[] LAB = {"com.lumendome.lab..", "com.lumendome.check.."};
  private static final String[] STATE_MACHINES = {
    "com.lumendome.player",
    "com.lumendome.player.buffer",
    "com.lumendome.player.clock",
    "com.lumendome.player.connection",
    "com.lumendome.player.failover",
    "com.lumendome.player.report",
    "com.lumendome.player.predict",
    "com.lumendome.auction",
    "com.lumendome.edge.cache.machine..",
    "com.lumendome.edge.site.."
  };

  static final class MainOnly implements ImportOption {
    @Override
    public boolean includes(Location location) {
      return !location.contains("test-classes");
    }
  }

  @ArchTest
  static final ArchRule MODULES_POINT_ONE_WAY =
      slices().matching("com.lumendome.(*)..").should().beFreeOfCycles();

  @ArchTest
  static final ArchRule THE_PACKAGES_OF_AN_EDGE_POINT_ONE_WAY =
      slices().matching("com.lumendome.edge.(**)").should().beFreeOfCycles();

  @ArchTest
  static final ArchRule THE_PACKAGES_OF_COMMANDS_POINT_ONE_WAY =
      slices().matching("com.lumendome.cli.(*)").should().beFreeOfCycles();

  /** So an application that brings its own transport can leave OkHttp out. */
  @ArchTest
  static final ArchRule THE_PLAYER_NEEDS_ONLY_THE_JDK =
      classes()
          .that()
          .resideInAnyPackage(CLIENT)
          .and()
          .haveNameNotMatching(".*\\.(OkHttpTransport|sample\\.HeardSound).*")
          .should()
          .onlyDependOnClassesThat()
          .resideInAnyPackage(
              CLIENT[0],
              CLIENT[1],
              CLIENT[2],
              CLIENT[3],
              "java..",
              "javax..",
              "org.jspecify..",
              "");

  @ArchTest
  static final ArchRule NO_SERVER_NEEDS_THE_LAB =
      noClasses()
          .that()
          .resideOutsideOfPackages(LAB)
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(LAB);

  /** Each of the four folders needs only itself and {@code core}, but the lab may need all. */
  @ArchTest
  static final ArchRule NO_SERVER_NEEDS_THE_PLAYER =
      noClasses()
          .that()
          .resideOutsideOfPackages(LAB)
          .and()
          .resideOutsideOfPackages(CLIENT)
          .should()
          .dependOnClassesThat()
          .resideInAPackage("com.lumendome.player..");

  @ArchTest
  static void noTwoClassesShareAName(JavaClasses classes) {
    assertThat(classes.stream().filter(JavaClass::isTopLevelClass).map(JavaClass::getSimpleName))
        .filteredOn(name -> !name.equals("package-info"))
        .doesNotHaveDuplicates();
  }

  @ArchTest
  static void noPackageHasOverThirtyFiles(JavaClasses classes) {
    assertThat(
            classes.stream()
                .filter(type -> type.isTopLevelClass() && !type.getName().endsWith("package-info"))
                .collect(groupingBy(JavaClass::getPackageName, counting())))
        .allSatisfy((name, files) -> assertThat(files).as(name).isLessThanOrEqualTo(30));
  }

  @ArchTest
  static final ArchRule THE_CHECKER_SHARES_NOTHING_WITH_WHAT_IT_JUDGES =
      slices()
          .matching("com.lumendome.(*)..")
          .should()
          .notDependOnEachOther()
          .ignoreDependency(resideOutsideOfPackage("com.lumendome.check.."), alwaysTrue());

  @ArchTest
  static final ArchRule STATE_MACHINES_HAVE_NO_SOCKETS_FILES_OR_THREADS =
      noClasses()
          .that()
          .resideInAnyPackage(STATE_MACHINES)
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(
              "io.netty..",
              "java.net..",
              "java.nio.file..",
              "java.nio.channels..",
              "java.util.concurrent",
              "java.time..");

  @ArchTest
  static final ArchRule STATE_MACHINES_ARE_HANDED_THE_TIME =
      noClasses()
          .that()
          .resideInAnyPackage(STATE_MACHINES)
          .or()
          .resideInAPackage("com.lumendome.seats..")
          .should()
          .callMethod(System.class, "nanoTime")
          .orShould()
          .callMethod(System.class, "currentTimeMillis");

  /** So a step of the wall clock cannot move a grant, a seat or a deadline. */
  @ArchTest
  static final ArchRule ONLY_TICKETS_KEYS_AND_THE_AGES_OF_FILES_READ_THE_WALL_CLOCK =
      noClasses()
          .that()
          .resideOutsideOfPackages("com.lumendome.lab..", "com.lumendome.cli..")
          .and()
          .haveNameNotMatching(
              ".*\\.(ClockExchange|CachedShowFolder|NodeTickets|TicketText|ViewingDesk|NodeTls|CertificateEnd|LiveConfig|KeyMaker|CopyLabel|TicketOffice|ShowingOffice|TraceServer|RestartWitness|RegistrarsTime|SitePlacement)")
          .should()
          .callMethod(System.class, "currentTimeMillis")
          .orShould()
          .callMethod(Instant.class, "now")
          .orShould()
          .callMethod(InstantSource.class, "system")
          .orShould()
          .callMethod(Clock.class, "systemUTC");
}
