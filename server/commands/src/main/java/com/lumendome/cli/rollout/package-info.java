/** Restarts and upgrades a fleet in waves, while it plays. */
@NullMarked
package com.lumendome.cli.rollout;

import org.jspecify.annotations.NullMarked;
