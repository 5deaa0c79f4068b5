package com.lumendome.cli;

import com.lumendome.cli.access.KeysCommand;
import com.lumendome.cli.access.RevokeCommand;
import com.lumendome.cli.access.RouteCommand;
import com.lumendome.cli.access.ShowingCommand;
import com.lumendome.cli.access.TicketCommand;
import com.lumendome.cli.cluster.ControlCommand;
import com.lumendome.cli.cluster.DrainCommand;
import com.lumendome.cli.cluster.InitCommand;
import com.lumendome.cli.cluster.MapCommand;
import com.lumendome.cli.cluster.StatusCommand;
import com.lumendome.cli.cluster.TargetsCommand;
import com.lumendome.cli.cluster.UpCommand;
import com.lumendome.cli.cluster.ValidateCommand;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.cli.common.Extension;
import com.lumendome.cli.nodes.DashboardCommand;
import com.lumendome.cli.nodes.EdgeCommand;
import com.lumendome.cli.nodes.OriginCommand;
import com.lumendome.cli.nodes.RegistrarCommand;
import com.lumendome.cli.rollout.RestartCommand;
import com.lumendome.cli.shows.AboutCommand;
import com.lumendome.cli.shows.PlanCommand;
import com.lumendome.cli.shows.PublishCommand;
import com.lumendome.cli.shows.ShowsCommand;
import com.lumendome.cli.shows.UnpublishCommand;
import com.lumendome.cli.shows.WarmCommand;
import com.lumendome.cli.traces.TracesCommand;
import com.lumendome.cli.upgrade.UpgradeCommand;
import com.lumendome.cli.viewings.ViewingsCommand;
import com.lumendome.host.Causes;
import com.lumendome.host.TypedInput;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Excerpt;
import com.lumendome.node.Node;
import com.lumendome.transport.http.HttpError;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code lumen} command: picks the subcommand, and turns failures into exit statuses. */
@Command(
    name = "lumen",
    description = "Streams 360-degree concert replays to a crowd.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    version = "Lumen Dome " + Node.VERSION)
public final class Lumen {
  private static final List<Class<?>> COMMANDS =
      List.of(
          DashboardCommand.class,
          InitCommand.class,
          UpCommand.class,
          ValidateCommand.class,
          StatusCommand.class,
          TargetsCommand.class,
          MapCommand.class,
          ViewingsCommand.class,
          PublishCommand.class,
          ShowsCommand.class,
          AboutCommand.class,
          TicketCommand.class,
          RouteCommand.class,
          ShowingCommand.class,
          RevokeCommand.class,
          UnpublishCommand.class,
          PlanCommand.class,
          WarmCommand.class,
          DrainCommand.class,
          RestartCommand.class,
          UpgradeCommand.class,
          ControlCommand.class,
          KeysCommand.class,
          OriginCommand.class,
          RegistrarCommand.class,
          TracesCommand.class,
          EdgeCommand.class,
          CommandLine.HelpCommand.class);

  private Lumen() {}

  public static void main(String[] args) {
    HostDefaults.override();
    int status = run(commandLineFor(args), args);
    if (status == ExitStatus.OK && System.out.checkError()) {
      System.err.println("lumen: the output could not be written");
      status = ExitStatus.FAILED;
    }
    System.exit(status);
  }

  public static int run(CommandLine command, String... args) {
    try {
      HostDefaults.checkReadable(args);
      return command.execute(args);
    } catch (BadInputException | Error e) {
      // Left to the JVM, it would exit with 1, which says that a promise was broken.
      return failed(e, command);
    }
  }

  public static CommandLine commandLine() {
    List<Class<?>> all = new ArrayList<>(COMMANDS);
    Extension.installed().ifPresent(more -> all.addAll(more.commands()));
    return commandLineOf(all);
  }

  /** Only the command that is named, since to read the options of all takes half a second. */
  private static CommandLine commandLineFor(String... args) {
    for (Class<?> type : COMMANDS) {
      Command command = type.getAnnotation(Command.class);
      if (args.length > 0 && args[0].equals(command.name()) && !command.helpCommand()) {
        return commandLineOf(List.of(type));
      }
    }
    return commandLine();
  }

  private static CommandLine commandLineOf(List<Class<?>> commands) {
    CommandLine lumen = new CommandLine(new Lumen());
    commands.forEach(lumen::addSubcommand);
    return lumen
        .registerConverter(OffsetDateTime.class, converter(TypedInput::time))
        .registerConverter(Path.class, converter(text -> TypedInput.path(text, Path.of(""))))
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setParameterExceptionHandler(Lumen::badOption)
        .setExecutionExceptionHandler((e, command, _) -> failed(e, command));
  }

  private static <T> CommandLine.ITypeConverter<T> converter(Function<String, T> reader) {
    return text -> {
      try {
        return reader.apply(text);
      } catch (BadInputException e) {
        throw new CommandLine.TypeConversionException(e.getMessage());
      }
    };
  }

  private static int badOption(ParameterException e, String[] args) {
    PrintWriter err = e.getCommandLine().getErr();
    err.println("lumen: " + Excerpt.of(String.valueOf(e.getMessage())));
    UnmatchedArgumentException.printSuggestions(e, err);
    err.println("See '" + e.getCommandLine().getCommandSpec().qualifiedName() + " --help'.");
    return ExitStatus.BAD_INPUT;
  }

  private static int failed(Throwable e, CommandLine command) {
    command.getErr().println("lumen: " + Excerpt.of(Causes.describe(e)));
    if (System.getenv("LUMEN_DEBUG") != null) {
      e.printStackTrace(command.getErr());
    }
    return e instanceof BadInputException
            || (e instanceof HttpError refusal && refusal.status() == 400)
            || Extension.installed().filter(more -> more.isBadInput(e)).isPresent()
        ? ExitStatus.BAD_INPUT
        : ExitStatus.FAILED;
  }
}
