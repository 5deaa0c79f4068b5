/** Puts shows on disk before viewers want them, with what the viewers leave of the sources. */
@NullMarked
package com.lumendome.edge.cache.machine.placement;

import org.jspecify.annotations.NullMarked;
