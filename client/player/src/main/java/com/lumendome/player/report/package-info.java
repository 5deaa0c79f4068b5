/** What a player sends back: what its viewer got, and head traces. */
@NullMarked
package com.lumendome.player.report;

import org.jspecify.annotations.NullMarked;
