package com.lumendome.suite;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.w3c.dom.Element;
import org.w3c.dom.Node;
import org.w3c.dom.NodeList;
import org.xml.sax.SAXException;

/**
 * What became of one test, or of a linter.
 *
 * @param id JUnit's unique id; empty if JUnit did not report it
 * @param reason why it failed or was skipped
 */
record TestResult(String id, String name, Verdict verdict, String reason, double seconds) {
  enum Verdict {
    PASSED,
    SKIPPED,
    FAILED
  }

  /** Reads JUnit's XML reports in a folder. One that was cut short counts as a failure. */
  static List<TestResult> readAll(Path folder) throws IOException {
    List<TestResult> results = new ArrayList<>();
    try (DirectoryStream<Path> reports = Files.newDirectoryStream(folder, "TEST-*.xml")) {
      for (Path report : reports) {
        try {
          NodeList tests =
              DocumentBuilderFactory.newInstance()
                  .newDocumentBuilder()
                  .parse(report.toFile())
                  .getElementsByTagName("testcase");
          for (int i = 0; i < tests.getLength(); i++) {
            results.add(of((Element) tests.item(i)));
          }
        } catch (SAXException | ParserConfigurationException e) {
          results.add(failure(report.toString(), e.toString()));
        }
      }
    }
    return results;
  }

  static TestResult failure(String name, String reason) {
    return new TestResult("", name, Verdict.FAILED, reason, 0);
  }

  boolean isOf(TestMethod method) {
    return id.startsWith(method.id());
  }

  private static TestResult of(Element test) {
    Optional<String> failure = text(test, "failure").or(() -> text(test, "error"));
    Optional<String> skip = text(test, "skipped");
    return new TestResult(
        text(test, "system-out").orElse("").replaceFirst("(?s).*?unique-id: ([^\n]*).*", "$1"),
        test.getAttribute("classname").replaceFirst(".*[.]", "") + "#" + test.getAttribute("name"),
        failure.isPresent() ? Verdict.FAILED : skip.isPresent() ? Verdict.SKIPPED : Verdict.PASSED,
        failure.or(() -> skip).orElse(""),
        Double.parseDouble(test.getAttribute("time").replace(",", "")));
  }

  private static Optional<String> text(Element test, String tag) {
    return Optional.ofNullable(test.getElementsByTagName(tag).item(0)).map(Node::getTextContent);
  }
}
