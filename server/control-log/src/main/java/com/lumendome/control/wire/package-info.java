/** What nodes ask each other about the log, and both ends of its feed. */
@NullMarked
package com.lumendome.control.wire;

import org.jspecify.annotations.NullMarked;
