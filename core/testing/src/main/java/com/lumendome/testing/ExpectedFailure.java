package com.lumendome.testing;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Turns around the outcome of a test that is marked as a {@link KnownBug}. */
final class ExpectedFailure implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<@Nullable Void> test,
      ReflectiveInvocationContext<Method> call,
      ExtensionContext context)
      throws Throwable {
    KnownBug bug = call.getExecutable().getAnnotation(KnownBug.class);
    try {
      test.proceed();
    } catch (Throwable failure) {
      if (String.valueOf(failure.getMessage()).contains(bug.failsWith())) {
        return;
      }
      throw failure;
    }
    throw new AssertionError(
        "The test passes, but is marked as showing the open bug " + bug.journal());
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<@Nullable Void> test,
      ReflectiveInvocationContext<Method> call,
      ExtensionContext context)
      throws Throwable {
    interceptTestMethod(test, call, context);
  }
}
