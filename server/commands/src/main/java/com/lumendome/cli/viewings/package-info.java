/** The command that lists what viewers got. */
@NullMarked
package com.lumendome.cli.viewings;

import org.jspecify.annotations.NullMarked;
