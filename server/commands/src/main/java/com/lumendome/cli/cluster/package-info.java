/** The commands that make, check, start, drain and restart a cluster. */
@NullMarked
package com.lumendome.cli.cluster;

import org.jspecify.annotations.NullMarked;
