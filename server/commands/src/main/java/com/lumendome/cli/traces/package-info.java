/** The commands for head traces and their stores. */
@NullMarked
package com.lumendome.cli.traces;

import org.jspecify.annotations.NullMarked;
