/** The tiles that a player holds, from their first piece to their check. */
@NullMarked
package com.lumendome.player.buffer;

import org.jspecify.annotations.NullMarked;
