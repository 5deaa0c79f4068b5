/** What all commands share. */
@NullMarked
package com.lumendome.cli.common;

import org.jspecify.annotations.NullMarked;
