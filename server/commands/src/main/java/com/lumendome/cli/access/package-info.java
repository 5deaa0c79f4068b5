/** The commands for tickets, revocations and keys. */
@NullMarked
package com.lumendome.cli.access;

import org.jspecify.annotations.NullMarked;
