package com.lumendome.web;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.host.files.Gzip;
import com.lumendome.media.Digest;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The files of the dashboard and the browser viewer, read from the jar once. Any thread may use it.
 *
 * <p>In the viewer's page, the addresses of its script and its styles hold their digests, so that a
 * browser keeps them for good.
 */
final class PageFiles {
  static final String VIEWER = "/viewer/";

  private static final String VIEWER_PAGE = VIEWER + "index.html";
  private static final String BUNDLE = "bundle.js";
  private static final String STYLES = "viewer.css";
  private static final String UPLOT = "/uplot/";
  private static final String UPLOT_FOLDER = "/META-INF/resources/webjars/uplot/1.6.30/dist/";

  /**
   * One file.
   *
   * @param version changes whenever its bytes do
   */
  record PageFile(byte[] plain, byte[] gzipped, String version) {
    static PageFile of(byte[] plain) {

      return new PageFile(plain, Gzip.pack(plain), Digest.of(plain).toString().substring(0, 12));
    }
  }

  /** It holds only files that exist, so the jar bounds it. */
  private final Map<String, PageFile> byPath = new ConcurrentHashMap<>();

  PageFiles() {
    String page =
        text(VIEWER_PAGE).replace(BUNDLE, versioned(BUNDLE)).replace(STYLES, versioned(STYLES));
    byPath.put(VIEWER_PAGE, PageFile.of(page.getBytes(UTF_8)));
  }

  Optional<PageFile> find(String path) {
    return Optional.ofNullable(byPath.computeIfAbsent(path, PageFiles::read));
  }

  private String versioned(String name) {
    return "./" + name + "?" + find(VIEWER + name).orElseThrow().version;
  }

  private String text(String path) {
    return new String(find(path).orElseThrow().plain, UTF_8);
  }

  private static @Nullable PageFile read(String path) {
    String resource =
        path.startsWith(UPLOT)
            ? UPLOT_FOLDER + path.substring(UPLOT.length())
            : path.startsWith(VIEWER) ? path : "/dashboard" + path;
    try (InputStream file = PageFiles.class.getResourceAsStream(resource)) {
      return file == null ? null : PageFile.of(file.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
