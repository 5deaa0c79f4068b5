/** Reads what earlier releases have stored or sold. */
@NullMarked
package com.lumendome.node.upgrade;

import org.jspecify.annotations.NullMarked;
