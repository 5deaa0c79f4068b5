package com.lumendome.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ModuleBundleTest {
  @Test
  void eachModuleComesOnceAndBeforeThoseThatImportIt() {
    Map<String, String> sources =
        Map.of(
            "app.js", "import { b } from './lib/b.js';\nimport { C, d } from './c.js';",
            "lib/b.js", "import { d } from '../c.js';\nexport const b = import.meta.url;",
            "c.js", "export class C {}\nexport async function d() {}");

    assertThat(ModuleBundle.of("app.js", path -> sources.getOrDefault(path, "")))
        .containsOnlyOnce("class C")
        .containsSubsequence(
            "return { C, d };",
            "const { d } = modules['c.js'];",
            "const b = new URL('lib/b.js', import.meta.url);",
            "const { b } = modules['lib/b.js'];");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "export let count = 0;",
        "export default 1;",
        "import { a as b } from './a.js';",
        "import { self } from './app.js';"
      })
  void whatWouldChangeItsMeaningIsRefused(String source) {
    assertThatThrownBy(() -> ModuleBundle.of("app.js", _ -> source))
        .hasMessageStartingWith("app.js ");
  }
}
