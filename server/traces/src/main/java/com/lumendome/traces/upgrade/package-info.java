/** Reads the deletes that releases up to 0.6.1 kept outside the control log. */
@NullMarked
package com.lumendome.traces.upgrade;

import org.jspecify.annotations.NullMarked;
