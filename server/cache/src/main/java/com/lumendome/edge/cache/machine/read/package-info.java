/** Pieces that go from the disk to a burst without entering the cache's memory. */
@NullMarked
package com.lumendome.edge.cache.machine.read;

import org.jspecify.annotations.NullMarked;
