package com.lumendome.web;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.Digest;
import com.lumendome.node.http.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * The files of the dashboard and the browser viewer, read from the jar once. Any thread may use it.
 *
 * <p>The viewer has no build step. Its page is instead given a list of all its modules, so that a
 * browser fetches them side by side, and each one's address holds its digest, so that a browser
 * keeps them for good.
 */
final class PageFiles {
  static final String VIEWER = "/viewer/";

  private static final String VIEWER_PAGE = VIEWER + "index.html";
  private static final String ENTRY = "app.js";
  private static final String STYLES = "viewer.css";
  private static final String UPLOT = "/uplot/";
  private static final String UPLOT_FOLDER = "/META-INF/resources/webjars/uplot/1.6.30/dist/";
  private static final Pattern IMPORT = Pattern.compile("(?m)^import [^;]*?'([^']+)';");

  /**
   * One file.
   *
   * @param version changes whenever its bytes do
   */
  record PageFile(byte[] plain, byte[] gzipped, String version) {
    static PageFile of(byte[] plain) {
      ByteArrayOutputStream gzipped = new ByteArrayOutputStream();
      try (OutputStream out = new GZIPOutputStream(gzipped)) {
        out.write(plain);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return new PageFile(
          plain, gzipped.toByteArray(), Digest.of(plain).toString().substring(0, 12));
    }
  }

  /** It holds only files that exist, so the jar bounds it. */
  private final Map<String, PageFile> byPath = new ConcurrentHashMap<>();

  private final String importMapSource;

  PageFiles() {
    Map<String, String> modules = new LinkedHashMap<>();
    addWithItsImports(ENTRY, modules);
    String importMap = Json.MAPPER.writeValueAsString(Map.of("imports", modules));
    byte[] digest =
        Digest.of(importMap.getBytes(UTF_8)).write(ByteBuffer.allocate(Digest.BYTES)).array();
    importMapSource = "'sha256-" + Base64.getEncoder().encodeToString(digest) + "'";
    String scripts =
        "<script type=\"importmap\">"
            + importMap
            + "</script>"
            + modules.values().stream()
                .map(url -> "<link rel=\"modulepreload\" href=\"" + url + "\">")
                .collect(Collectors.joining())
            + script(versioned(ENTRY));
    String page =
        text(VIEWER_PAGE).replace(script(ENTRY), scripts).replace(STYLES, versioned(STYLES));
    byPath.put(VIEWER_PAGE, PageFile.of(page.getBytes(UTF_8)));
  }

  /** By which a content security policy allows the one script that is inside the viewer's page. */
  String importMapSource() {
    return importMapSource;
  }

  Optional<PageFile> find(String path) {
    return Optional.ofNullable(byPath.computeIfAbsent(path, PageFiles::read));
  }

  private void addWithItsImports(String module, Map<String, String> modules) {
    if (modules.putIfAbsent("./" + module, versioned(module)) == null) {
      IMPORT
          .matcher(text(VIEWER + module))
          .results()
          .forEach(
              it -> addWithItsImports(URI.create(module).resolve(it.group(1)).toString(), modules));
    }
  }

  private String versioned(String name) {
    return "./" + name + "?" + find(VIEWER + name).orElseThrow().version;
  }

  private String text(String path) {
    return new String(find(path).orElseThrow().plain, UTF_8);
  }

  private static String script(String url) {
    return "<script type=\"module\" src=\"" + url + "\">";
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
