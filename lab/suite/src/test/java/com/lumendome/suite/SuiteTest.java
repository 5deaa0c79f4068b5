package com.lumendome.suite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Shows the runner each way in which a test can go wrong, in a module made for the purpose. */
class SuiteTest {
  private static final String CLASS_PATH = System.getProperty("java.class.path");

  @TempDir Path root;

  @BeforeEach
  void makeModule() throws IOException {
    Files.createDirectories(root.resolve("m/target"));
    Files.createDirectories(root.resolve("lab/suite"));
    Files.writeString(root.resolve("m/target/classpath"), CLASS_PATH);
    Files.writeString(root.resolve("lab/suite/timings.txt"), "");
  }

  @Test
  void aFailureFailsTheRunNamesItsLogAndHidesNoOtherResult() throws IOException {
    compile("class A { @Test void bad() { Assertions.fail(\"oops\"); } @Test void good() {} }");
    compile("class B { @net.jqwik.api.Example void good() {} }");

    assertThat(run(1, "m"))
        .containsPattern("FAILED A#bad.*\n  log: .*/A-\\d/log.txt\n.*oops")
        .endsWith("\n2 passed, 1 failed\n");
  }

  @Test
  void aSkippedTestIsShownAndFailsOnlyCi() throws IOException {
    compile("class A { @Test void good() {} @Test @Disabled void off() {} }");
    compile("class B { @BeforeAll static void need() { Assumptions.abort(); } @Test void b() {} }");

    assertThat(run(0, "m")).contains("SKIPPED A#off").endsWith("2 skipped\n1 passed, 0 failed\n");
    assertThat(run(1, "m", "--ci"))
        .containsPattern("SKIPPED A#off.*\n  log: ")
        .as("the two, and four linters that have nothing to check here")
        .endsWith("\n1 passed, 6 failed\n");
  }

  @Test
  void aLinterThatFailsFailsTheRun() throws IOException {
    compile("class A { @Test void good() {} }");

    // None of the files that they check is here.
    assertThat(run(1, "m", "--ci")).contains("FAILED lint-shell").endsWith("1 passed, 4 failed\n");
  }

  @Test
  void aLaneThatEndsQuietlyBeforeItsTestsHaveRunFails() throws IOException {
    compile("class A { @Test void leaves() { System.exit(0); } }");

    assertThat(run(1, "m")).containsPattern("FAILED A#leaves\n.*\n  has no result");
  }

  @Test
  void aLaneThatDiesAfterItsTestsHavePassedFails() throws IOException {
    compile(
        """
        class A { @Test void good() {
          Runtime.getRuntime().addShutdownHook(new Thread(() -> Runtime.getRuntime().halt(9)));
        } }""");

    assertThat(run(1, "m")).contains("ended with status 9").endsWith("1 passed, 1 failed\n");
  }

  @Test
  void aTestThatHangsTimesOut() throws IOException {
    compile("class A { @Test void hangs() throws Exception { Thread.sleep(100_000); } }");

    assertThat(run(1, "m", "--patience-s=4")).contains("timed out", "FAILED A#hangs");
    assertThat(root.resolve("target/tests/A-1/log.txt")).content().contains("Full thread dump");
  }

  @Test
  void whatATestLeavesRunningIsKilled() throws IOException {
    compile(
        """
        class A { @Test void leaves() throws Exception {
          long pid = new ProcessBuilder("sleep", "100").start().pid();
          java.nio.file.Files.writeString(java.nio.file.Path.of("pid"), "" + pid);
        } }""");

    run(0, "m");

    long pid = Long.parseLong(Files.readString(root.resolve("m/pid")));
    // An orphan that nobody has reaped yet has no command any more.
    await().until(() -> ProcessHandle.of(pid).flatMap(left -> left.info().command()).isEmpty());
  }

  @Test
  void aLongClassIsSplitUnlessItsMethodsAreOrdered() throws IOException {
    String methods = "{ @Test void one() {} @Test void two() {} }";
    compile("class A " + methods);
    compile("@TestMethodOrder(MethodOrderer.MethodName.class) class B " + methods);
    Files.writeString(
        root.resolve("lab/suite/timings.txt"), "A#one 50\nA#two 50\nB#one 50\nB#two 50\n");

    assertThat(run(0, "A")).startsWith("2 jobs").endsWith("\n2 passed, 0 failed\n");
    assertThat(run(0, "B")).startsWith("1 jobs").endsWith("\n2 passed, 0 failed\n");
  }

  @Test
  void briefLogicGetsOneCoreAndWiringTwo() throws IOException {
    String hasCores =
        "{ @Test void has() { Assertions.assertEquals(%d, Runtime.getRuntime().availableProcessors()); } }";
    compile("@Tag(\"logic\") class A " + hasCores.formatted(1));
    compile("class B " + hasCores.formatted(2));

    assertThat(run(0, "m")).endsWith("\n2 passed, 0 failed\n");
  }

  @Test
  void aNameThatMatchesNothingIsRefused() throws IOException {
    compile("class A { @Test void one() {} }");

    assertThat(run(2, "A#one", "A#other")).contains("No test is named [A#other]");
  }

  private void compile(String source) throws IOException {
    Path file = root.resolve("Source.java");
    Files.writeString(file, "import org.junit.jupiter.api.*;\n" + source);
    String classes = root.resolve("m/target/test-classes").toString();
    ToolProvider javac = ToolProvider.findFirst("javac").orElseThrow();
    assertThat(javac.run(System.out, System.err, "-cp", CLASS_PATH, "-d", classes, "" + file))
        .isZero();
  }

  private String run(int status, String... arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    CommandLine suite = new CommandLine(new Suite(root, List.of("m")));
    assertThat(suite.setOut(writer).setErr(writer).execute(arguments))
        .as(output::toString)
        .isEqualTo(status);
    return output.toString();
  }
}
