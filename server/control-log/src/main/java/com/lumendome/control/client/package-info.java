/** How a command reads the log and proposes a change. */
@NullMarked
package com.lumendome.control.client;

import org.jspecify.annotations.NullMarked;
