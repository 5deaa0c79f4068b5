/** Reads what earlier releases kept beside the log. */
@NullMarked
package com.lumendome.control.history.upgrade;

import org.jspecify.annotations.NullMarked;
