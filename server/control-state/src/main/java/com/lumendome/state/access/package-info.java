/** Revocations and ticket keys, as the control log decides them. */
@NullMarked
package com.lumendome.state.access;

import org.jspecify.annotations.NullMarked;
