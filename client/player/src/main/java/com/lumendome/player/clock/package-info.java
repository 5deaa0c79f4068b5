/** The playhead, and a showing's time as the player knows it. */
@NullMarked
package com.lumendome.player.clock;

import org.jspecify.annotations.NullMarked;
