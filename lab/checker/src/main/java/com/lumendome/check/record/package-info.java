/** Reads a run's record. */
@NullMarked
package com.lumendome.check.record;

import org.jspecify.annotations.NullMarked;
