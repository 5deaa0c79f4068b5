package com.lumendome.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows an open bug. It passes only while it fails for the stated reason, so
 * whoever fixes the bug must take the mark off, and the bug out of docs/known-issues.md.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
  /** The name of the bug's file in {@code journal/bugs}, without {@code .md}. */
  String journal();

  /** Text that the failure's message must contain. */
  String failsWith();
}
