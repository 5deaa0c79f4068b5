/** Reads what earlier releases have stored or sold. */
@NullMarked
package com.lumendome.state.access.upgrade;

import org.jspecify.annotations.NullMarked;
