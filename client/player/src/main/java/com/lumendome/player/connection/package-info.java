/** Connections to sites, and what the player knows of each site. */
@NullMarked
package com.lumendome.player.connection;

import org.jspecify.annotations.NullMarked;
