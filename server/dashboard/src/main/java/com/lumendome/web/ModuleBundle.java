package com.lumendome.web;

import static java.util.stream.Collectors.joining;

import java.net.URI;
import java.util.HashSet;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * Joins the viewer's modules into one script, since a browser fetches only six files in a round
 * trip. Each keeps its own scope, and the script exports them all as {@code modules}, by path. It
 * takes only the forms of import and export that the viewer uses, and refuses any other.
 */
final class ModuleBundle {
  private static final Pattern IMPORT =
      Pattern.compile("(?m)^import (\\{ \\w+(?:, \\w+)* }) from '([^']+)';");
  private static final Pattern EXPORT =
      Pattern.compile("(?m)^export ((?:const|class|function|async function) (\\w+))");
  private static final Pattern OTHER_FORM = Pattern.compile("(?m)^(import|export)\\b.*");

  private final UnaryOperator<String> sources;
  private final Set<String> begun = new HashSet<>();
  private final Set<String> added = new HashSet<>();
  private final StringBuilder script = new StringBuilder("export const modules = {};\n");

  private ModuleBundle(UnaryOperator<String> sources) {
    this.sources = sources;
  }

  /** {@code sources} gives a module's text by its path from the script's folder. */
  static String of(String entry, UnaryOperator<String> sources) {
    ModuleBundle bundle = new ModuleBundle(sources);
    bundle.add(entry);
    return bundle.script.toString();
  }

  /** After those that it imports. */
  private void add(String path) {
    if (added.contains(path)) {
      return;
    }
    if (!begun.add(path)) {
      throw new IllegalStateException(path + " is in a cycle of imports");
    }
    String linked =
        IMPORT
            .matcher(sources.apply(path))
            .replaceAll(
                it -> {
                  String imported = URI.create(path).resolve(it.group(2)).toString();
                  add(imported);
                  return "const $1 = modules['" + imported + "'];";
                })
            .replace("import.meta.url", "new URL('" + path + "', import.meta.url)");
    String names = EXPORT.matcher(linked).results().map(it -> it.group(2)).collect(joining(", "));
    String body = EXPORT.matcher(linked).replaceAll("$1");
    var other = OTHER_FORM.matcher(body);
    if (other.find()) {
      throw new IllegalStateException(path + " cannot be bundled: " + other.group());
    }
    script.append(
        "modules['" + path + "'] = (() => {\n" + body + "\nreturn { " + names + " };\n})();\n");
    added.add(path);
  }
}
