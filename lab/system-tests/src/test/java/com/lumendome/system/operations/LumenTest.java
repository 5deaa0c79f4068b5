package com.lumendome.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.cli.Lumen;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.host.Causes;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

class LumenTest {
  @Test
  void aFileFailureNamesItsCauseHoweverItIsWrapped() {
    assertThat(Causes.describe(new AccessDeniedException("/a"))).isEqualTo("/a: permission denied");
    assertThat(Causes.describe(new UncheckedIOException(new NoSuchFileException("/a", "/b", null))))
        .isEqualTo("/a -> /b: no such file or folder");
    assertThat(Causes.describe(new CompletionException(new FileAlreadyExistsException("/a"))))
        .isEqualTo("/a: it already exists");
    assertThat(Causes.describe(new FileSystemException("/a", null, "Read-only file system")))
        .isEqualTo("/a: Read-only file system");
    assertThat(Causes.describe(new IOException("no keys", new NoSuchFileException("/a"))))
        .isEqualTo("no keys");
  }

  @Test
  void anErrorIsAFailedRunAndNotABrokenPromise() {
    Runnable overflow =
        () -> {
          throw new StackOverflowError();
        };
    StringWriter err = new StringWriter();
    CommandLine command =
        Lumen.commandLine()
            .addSubcommand("overflow", CommandSpec.wrapWithoutInspection(overflow))
            .setErr(new PrintWriter(err));

    assertThat(Lumen.run(command, "overflow")).isEqualTo(ExitStatus.FAILED);
    assertThat(err).hasToString("lumen: java.lang.StackOverflowError\n");
  }
}
