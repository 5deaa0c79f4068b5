/** Drives a state machine from a thread of its own. */
@NullMarked
package com.lumendome.transport;

import org.jspecify.annotations.NullMarked;
