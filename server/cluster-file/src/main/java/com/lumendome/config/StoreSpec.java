package com.lumendome.config;

import com.lumendome.media.BadInputException;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Where shows lie, other than in the origins' folders.
 *
 * @param urls static HTTP servers or caches, which sites ask before the origins. None ends in '/'
 * @param s3 holds the shows in place of the origins' folders
 */
public record StoreSpec(List<URI> urls, Optional<Bucket> s3) {
  public static final StoreSpec NONE = new StoreSpec(List.of(), Optional.empty());

  /**
   * A place in S3-compatible storage.
   *
   * @param prefix of every key; empty, or ends in '/'
   * @param nameInHost whether requests name the bucket in their host, and not in their path
   */
  public record Bucket(
      URI endpoint, String region, String name, String prefix, boolean nameInHost) {}

  /** From the top of a cluster file. */
  static StoreSpec read(YamlValue root) {
    return new StoreSpec(
        root.items("show_urls").stream().map(url -> url.as(StoreSpec::url)).distinct().toList(),
        root.find("s3").map(StoreSpec::bucket));
  }

  void write(Map<String, Object> root) {
    if (!urls.isEmpty()) {
      root.put("show_urls", urls.stream().map(URI::toString).toList());
    }
    s3.ifPresent(
        bucket -> {
          Map<String, Object> entry = new LinkedHashMap<>();
          entry.put("endpoint", bucket.endpoint.toString());
          entry.put("region", bucket.region);
          entry.put("bucket", bucket.name);
          if (!bucket.prefix.isEmpty()) {
            entry.put("prefix", bucket.prefix);
          }
          if (bucket.nameInHost) {
            entry.put("addressing", "host");
          }
          root.put("s3", entry);
        });
  }

  private static Bucket bucket(YamlValue entry) {
    entry.only("endpoint", "region", "bucket", "prefix", "addressing");
    return new Bucket(
        entry.get("endpoint").as(StoreSpec::url),
        matching(entry.get("region"), "[A-Za-z0-9-]+", "a region is letters, digits and '-'"),
        matching(
            entry.get("bucket"),
            "[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]",
            "a bucket's name is 3 to 63 small letters, digits, '.' and '-'"),
        entry
            .find("prefix")
            .map(
                v ->
                    matching(
                        v,
                        "[\\w-][\\w.-]*(/[\\w-][\\w.-]*)*/?",
                        "a prefix is a path, such as lumen/shows"))
            .map(prefix -> prefix.endsWith("/") ? prefix : prefix + "/")
            .orElse(""),
        entry
            .find("addressing")
            .map(v -> matching(v, "path|host", "addressing is 'path' or 'host'").equals("host"))
            .orElse(false));
  }

  private static String matching(YamlValue value, String pattern, String rule) {
    if (!value.text().matches(pattern)) {
      throw value.error(rule);
    }
    return value.text();
  }

  private static URI url(String text) {
    try {
      URI url = new URI(text.replaceFirst("/+$", ""));
      if (text.matches("https?://[^?#]*")
          && url.getHost() != null
          && url.getUserInfo() == null
          && url.getPort() <= 65_535) {
        if (url.getScheme().equals("https")) {
          Address.checkNoFinalDot(url.getHost());
        }
        return url;
      }
    } catch (URISyntaxException e) {
      // Told below.
    }
    throw new BadInputException(
        "this takes an http or https address with no user, '?' or '#', such as https://cache.example.net/shows");
  }
}
