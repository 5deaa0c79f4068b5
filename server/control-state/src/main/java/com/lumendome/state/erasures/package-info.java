/** Deletes of viewers' data and of shows' traces, as the control log decides them. */
@NullMarked
package com.lumendome.state.erasures;

import org.jspecify.annotations.NullMarked;
