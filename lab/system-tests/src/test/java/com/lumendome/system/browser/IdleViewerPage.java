package com.lumendome.system.browser;

import com.lumendome.web.Dashboard;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The viewer's page with no ticket, in which a test runs the page's modules by themselves. */
final class IdleViewerPage implements AutoCloseable {
  private final Browser browser = new Browser();
  private final ScriptedSites sites;
  private final Dashboard dashboard;

  IdleViewerPage(Path folder) throws IOException {
    sites = new ScriptedSites(folder, 1, "s");
    dashboard = Dashboard.start(sites.clusterFile);
    browser.open(dashboard.link().resolve("/viewer/"));
  }

  /** The script is the body of an async function. */
  @Nullable Object run(String script, Object... arguments) {
    return browser.driver.executeScript("return (async () => {" + script + "})()", arguments);
  }

  @Override
  public void close() {
    try (browser;
        dashboard) {
      sites.close();
    }
  }
}
