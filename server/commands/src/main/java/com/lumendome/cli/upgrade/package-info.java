/** The end of an upgrade: the checks before the format's gate, and the imports after it. */
@NullMarked
package com.lumendome.cli.upgrade;

import org.jspecify.annotations.NullMarked;
