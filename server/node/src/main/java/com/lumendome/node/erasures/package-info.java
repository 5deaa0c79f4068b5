/** Deletes of viewers' data and of shows' traces, as the control log decides them. */
@NullMarked
package com.lumendome.node.erasures;

import org.jspecify.annotations.NullMarked;
