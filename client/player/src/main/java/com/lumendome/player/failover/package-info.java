/** When a player asks another site, and which one it moves to. */
@NullMarked
package com.lumendome.player.failover;

import org.jspecify.annotations.NullMarked;
