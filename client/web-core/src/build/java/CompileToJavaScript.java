import java.io.File;
import org.teavm.backend.javascript.JSModuleType;
import org.teavm.diagnostics.DefaultProblemTextConsumer;
import org.teavm.diagnostics.Problem;
import org.teavm.tooling.TeaVMTool;
import org.teavm.vm.TeaVMOptimizationLevel;

/** Writes the page's module to the file that is named, and its worker's beside it. */
final class CompileToJavaScript {
  public static void main(String[] arguments) throws Exception {
    File script = new File(arguments[0]);
    script.delete(); // The build takes it for the sign that both are fresh.
    compile("WebWorkerCore", new File(script.getParentFile(), "decoding.js"));
    compile("WebCore", script);
  }

  /** A class, and all that it reaches. */
  private static void compile(String name, File script) throws Exception {
    TeaVMTool tool = new TeaVMTool();
    tool.setMainClass("com.lumendome.webcore." + name);
    tool.setTargetDirectory(script.getParentFile());
    tool.setTargetFileName(script.getName());
    tool.setJsModuleType(JSModuleType.ES2015);
    tool.setOptimizationLevel(TeaVMOptimizationLevel.ADVANCED);
    tool.setObfuscated(true); // Turn it off to read a stack trace.
    // Checks of indexes would triple the time that the view's tables take. A ByteBuffer has its
    // own.
    tool.setStrict(false);
    tool.generate();
    for (Problem problem : tool.getProblemProvider().getSevereProblems()) {
      DefaultProblemTextConsumer text = new DefaultProblemTextConsumer();
      problem.render(text);
      System.err.println(
          "The browser cannot run " + problem.getLocation().getMethod() + ": " + text.getText());
    }
    if (!tool.getProblemProvider().getSevereProblems().isEmpty()) {
      script.delete();
      System.exit(1);
    }
  }
}
