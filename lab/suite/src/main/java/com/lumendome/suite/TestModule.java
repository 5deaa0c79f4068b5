package com.lumendome.suite;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.platform.engine.TestTag;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.engine.support.descriptor.ClassSource;
import org.junit.platform.launcher.TagFilter;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.TestPlan;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/** A module that Maven has built. The build leaves its dependencies in {@code target/classpath}. */
record TestModule(Path folder) {
  static final Map<String, String> JUNIT_SETTINGS =
      Map.of("jqwik.database", "", "jqwik.reporting.onlyfailures", "true");

  /** Their tests are logic unless tagged otherwise, and those of the other modules are wiring. */
  private static final Pattern OF_LOGIC =
      Pattern.compile(
          ".*/(core/\\w+|client/player|server/(auction|packager|seats|site)|lab/(checker|model|policies|simulator))");

  List<String> classPath() throws IOException {
    List<String> entries = new ArrayList<>();
    entries.add(testClasses().toString());
    entries.add(folder.resolve("target/classes").toString());
    entries.addAll(List.of(Files.readString(folder.resolve("target/classpath")).split(":", -1)));
    return entries;
  }

  /** Every test in the module, whatever its name, but the specimens that other tests run. */
  List<TestMethod> discover() throws IOException {
    List<URL> urls = new ArrayList<>();
    for (String entry : classPath()) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    Thread thread = Thread.currentThread();
    ClassLoader own = thread.getContextClassLoader();
    thread.setContextClassLoader(new URLClassLoader(urls.toArray(URL[]::new), own));
    try {
      TestPlan plan =
          LauncherFactory.create()
              .discover(
                  LauncherDiscoveryRequestBuilder.request()
                      .selectors(DiscoverySelectors.selectClasspathRoots(Set.of(testClasses())))
                      .filters(TagFilter.excludeTags("specimen"))
                      .configurationParameters(JUNIT_SETTINGS)
                      .build());
      List<TestMethod> found = new ArrayList<>();
      for (TestIdentifier engine : plan.getRoots()) {
        for (TestIdentifier container : plan.getChildren(engine)) {
          Class<?> type = ((ClassSource) container.getSource().orElseThrow()).getJavaClass();
          plan.getDescendants(container).stream()
              .filter(test -> plan.getChildren(test).isEmpty())
              .forEach(test -> found.add(method(type, test)));
        }
      }
      return found;
    } finally {
      thread.setContextClassLoader(own);
    }
  }

  private TestMethod method(Class<?> type, TestIdentifier test) {
    String name = test.getUniqueIdObject().getLastSegment().getValue().replaceFirst("\\(.*", "");
    return new TestMethod(test.getUniqueId(), type, name, kind(test.getTags()));
  }

  private TestKind kind(Set<TestTag> tags) {
    if (tags.contains(TestTag.create("alone"))) {
      return TestKind.TIMED;
    }
    boolean logic =
        tags.contains(TestTag.create("logic")) || OF_LOGIC.matcher(folder.toString()).matches();
    return logic && !tags.contains(TestTag.create("wiring")) ? TestKind.LOGIC : TestKind.WIRING;
  }

  private Path testClasses() {
    return folder.resolve("target/test-classes");
  }
}
