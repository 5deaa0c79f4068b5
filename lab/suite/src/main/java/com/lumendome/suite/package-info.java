/** Runs the linters and the tests side by side. See {@code docs/tasks/testing.md}. */
@NullMarked
package com.lumendome.suite;

import org.jspecify.annotations.NullMarked;
